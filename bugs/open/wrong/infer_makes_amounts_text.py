"""One `n/a` makes INFER store a column of amounts as text, so 9.90 is the dearest fee. Only a notice tells, which drivers do not show.

Promise: 176 and 190. Known: infer_makes_amounts_text_without_a_notice, which is marked mended.
What happens: COPY succeeds. Among the amounts, max(fee) is 9.90 and not 1249.50.
Cause: crates/load/src/files/typing.rs, `notice`, finds the value and the option that reads it, and only remarks on them.
Mended once the load is refused, naming the value, or the amounts compare as numbers.
"""

import os
import lab

FILES, SHEET = f"{lab.LAB}/files", "plan,fee\nbasic,9.90\nfamily,40.00\nfleet,1249.50\nstaff,n/a\n"
os.makedirs(FILES)
with open(f"{FILES}/fees.csv", "w") as file:
    file.write(SHEET)

with lab.Cluster(flags=["--memory-mib", "1024", "--import-folder", FILES]) as cluster:
    sql = cluster.connect()

    def dearest(table, options):
        outcome = lab.run(sql, f"COPY {table} FROM '{FILES}/fees.csv' (FORMAT csv, HEADER, INFER{options})")
        if not lab.failed(outcome):
            outcome = lab.must(sql, f"SELECT max(fee)::text FROM {table} WHERE plan <> 'staff'")[0][0]
        print(f"INFER{options}: {outcome}")
        return outcome

    assert dearest("told", ", NULL 'n/a'") == "1249.50", "the control fails"
    outcome = dearest("untold", "")
lab.verdict(
    outcome != "1249.50" and not (lab.failed(outcome) and "n/a" in outcome),
    "amounts are stored as text, and sort by their letters",
)
