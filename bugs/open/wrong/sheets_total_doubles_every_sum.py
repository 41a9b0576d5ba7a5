"""A spreadsheet's last line of totals is loaded as a row under INFER, and every sum is doubled. Only a notice tells, which drivers do not show.

Promise: 81 and 190. Known: sheets_total_is_loaded_as_a_row, which is marked mended.
What happens: COPY succeeds, and the fees add up to 2,598.80 where the sheet says 1,299.40.
Cause: crates/load/src/delimited/totals.rs finds the line, and only remarks on it.
Mended once the load is refused, with a hint that names the way on, or the line is left out.
"""

import os
import lab
import psycopg

FILES, SHEET = f"{lab.LAB}/files", "plan,fee\nbasic,9.90\nfamily,40.00\nfleet,1249.50\n"
os.makedirs(FILES)

with lab.Cluster(flags=["--memory-mib", "1024", "--import-folder", FILES]) as cluster:
    sql = cluster.connect()

    def outcome(table, text):
        with open(f"{FILES}/{table}.csv", "w") as file:
            file.write(text)
        try:
            sql.execute(f"COPY {table} FROM '{FILES}/{table}.csv' (FORMAT csv, HEADER, INFER)")
        except psycopg.Error as error:
            print(f"{table}: {error.sqlstate}: {error}")
            return "refused" if error.sqlstate[:2] in ("22", "42") and error.diag.message_hint else "broken"
        print(f"{table}: the sum is {(total := lab.must(sql, f'SELECT sum(fee)::text FROM {table}')[0][0])}")
        return total

    assert outcome("plain", SHEET) == "1299.40", "the control fails"
    shows = any(
        [
            outcome(table, SHEET + last) not in ("1299.40", "refused")
            for table, last in [("named", "Total,1299.40\n"), ("unnamed", ",1299.40\n")]
        ]
    )
lab.verdict(shows, "a line of totals is loaded as a row")
