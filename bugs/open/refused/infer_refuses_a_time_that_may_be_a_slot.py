"""A daily load with INFER refuses some American times, which their column holds exactly.

Promise: 81. docs/loading.md: 42804 is for "a value that its column would round or cut off". Version 0.4 loads them.
What happens: a timestamptz that was inferred from `10:00+01:00` refuses `22:00-05:00`.
Cause: `check_text` (lake/src/kept.rs) cannot tell it from a night's slot. The other cases are mended.
"""
import pathlib

import lab

CASES = [("numeric", "-0.5", "+1.25"), ("timestamptz", "2026-03-01 10:00+01:00", "2026-03-02 10:00-05:00"),
         ("float8", "1e+22", "1e+23"), ("timestamptz", "2026-03-01 10:00+01:00", "2026-03-02 22:00-05:00")]


def load(table, value):
    pathlib.Path(path := f"{lab.LAB}/day.csv").write_text(f"x\n{value}\n")
    print(value, outcome := lab.run(db, f"COPY {table} FROM '{path}' (FORMAT csv, HEADER, INFER)"))
    return not lab.failed(outcome)


with lab.Cluster(flags=["--memory-mib", "1024", "--import-folder", lab.LAB]) as cluster:
    lab.must(db := cluster.connect(), "CREATE TABLE of_float8 (x float8)")
    assert all(load(f"of_{ty}", first) for ty, first, _ in CASES * 2), "the control fails"
    count = sum(not load(f"of_{ty}", later) for ty, _, later in CASES)
lab.verdict(count, f"{count} of {len(CASES)} later files are refused for a value that would not change")
