# `INFER` refuses a NaN beside a file of `bigint`s whose range is unknown

State: open
Class: refused
Found by: a tester (a model) of the last mends to trace, questions, lakes and views

**How it showed.** A folder had a column as floats with a NaN in one file, and as `bigint` in another that was empty or all NULL. It got `0A000`, where 0.4 loaded it.

**Cause.** [No integer may be rounded](infer_rounds_integers_beside_a_float_file.md), so the column is a `numeric` unless the statistics show that a float holds them. A row group without values has no range.

**Fix.** None yet. Create the table first.

**Test.** `bugs/open/refused/infer_refuses_a_nan_beside_a_file_of_no_integers.py` is expected to fail.

**Cost.** None.
