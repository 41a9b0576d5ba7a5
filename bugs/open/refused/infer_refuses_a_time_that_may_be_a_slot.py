"""A daily load with INFER refuses signed amounts and American times, which their columns hold exactly.

Promise: 81. docs/loading.md: 42804 is for "a value that its column would round or cut off". Version 0.4 loads all.
What happens: `+1.25` is refused for a numeric, though no telephone number has a fraction. A timestamptz that was
inferred from `10:00+01:00` refuses `10:00-05:00`, which as a slot would end before it starts. And a double refuses
`1e+23`, which is how Python prints one. The hints advise to make the column a text or a numeric.
Cause: `check_text` (lake/src/kept.rs) refuses whatever `Shape::of` (shape.rs) would take for a text in a first file.
A float without a point is compared with its printed form, which is 9.999999999999999e+22 here.
"""
import pathlib

import lab

CASES = [("numeric", "-0.5", "+1.25"), ("timestamptz", "2026-03-01 10:00+01:00", "2026-03-02 10:00-05:00"),
         ("float8", "1e+22", "1e+23")]


def load(table, value):
    pathlib.Path(path := f"{lab.LAB}/day.csv").write_text(f"x\n{value}\n")
    print(value, outcome := lab.run(db, f"COPY {table} FROM '{path}' (FORMAT csv, HEADER, INFER)"))
    return not lab.failed(outcome)


with lab.Cluster(flags=["--memory-mib", "1024", "--import-folder", lab.LAB]) as cluster:
    lab.must(db := cluster.connect(), "CREATE TABLE of_float8 (x float8)")
    assert all(load(f"of_{ty}", first) for ty, first, _ in CASES * 2), "the control fails"
    count = sum(not load(f"of_{ty}", later) for ty, _, later in CASES)
lab.verdict(count, f"{count} of {len(CASES)} later files are refused for a value that would not change")
