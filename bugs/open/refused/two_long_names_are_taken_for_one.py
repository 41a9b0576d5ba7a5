"""INFER says that a file has one column twice, where two names only agree in their first 63 bytes.

Promise: docs/loading.md: a load that fails names the cause.
What happens: 42701, with no word of the 63 bytes.
Cause: `column` (load/src/files/inference.rs) cuts the names before it looks for duplicates.
"""
import pathlib

import lab


def load(table, prefix):
    pathlib.Path(path := f"{lab.LAB}/{table}.csv").write_text(f"{prefix}a,{prefix}b\n1,2\n")
    print(outcome := lab.run(db, f"COPY {table} FROM '{path}' (FORMAT csv, HEADER, INFER)"))
    return outcome


with lab.Cluster(flags=["--memory-mib", "1024", "--import-folder", lab.LAB]) as cluster:
    db = cluster.connect()
    assert not lab.failed(load("short", "x")), "the control fails"
    outcome = load("long", "x" * 70)
lab.verdict(lab.failed(outcome) and "63" not in outcome, "the refusal names a false cause")
