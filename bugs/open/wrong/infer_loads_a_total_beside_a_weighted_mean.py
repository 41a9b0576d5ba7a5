"""COPY … INFER still loads an exact total if another of its numbers is a weighted mean or a maximum, and JSON's amounts stay text if one is "0" and another "0.00". So in 0.6.

The sum of fees is then doubled, and their maximum is 9.90 beside 100.5.
Promise: docs/loading.md. A line that is the sum of the others, and is called a total or is alone without a label, gets 22P04. Amounts do not become text.
Cause: 49ed94f8. `Summary::adds_up` (crates/load/src/totals.rs) wants every other number to be a sum or a plain mean, and `has_twins` (json/inference.rs) takes any two spellings for versions.
Control: the same files without the other number, and with one spelling.
"""

import os
import lab

os.makedirs(FILES := f"{lab.LAB}/files")
with lab.Cluster(flags=["--memory-mib", "512", "--import-folder", FILES]) as cluster:
    sql = cluster.connect()

    def load(text, options, query):
        with open(f"{FILES}/sheet", "w") as file:
            file.write(text)
        print(
            got := lab.run(
                sql, f"DROP TABLE IF EXISTS t; COPY t FROM '{FILES}/sheet' ({options}, INFER); SELECT {query} FROM t"
            )
        )
        return got

    is_refused = lambda text: "22P04" in load(text, "FORMAT csv, HEADER", "sum(fee)")
    is_number = lambda *fees: (
        load("".join(f'{{"fee": "{fee}"}}\n' for fee in fees), "FORMAT json", "max(fee)") != [("9.90",)]
    )
    assert is_refused("plan,fee\na,10\nb,30\n,40\n") and is_number("0.00", "9.90", "100.5"), "the control fails"
    right = [
        is_refused("plan,fee,rate\na,10,0.1\nb,30,0.2\n,40,0.175\n"),
        is_refused("plan,fee,longest\na,10,5\nb,30,90\nc,5,7\nTotal all plans,45,90\n"),
        is_number("0", "0.00", "9.90", "100.5"),
    ]
lab.verdict(not all(right), "INFER loads a total, or makes amounts text")
