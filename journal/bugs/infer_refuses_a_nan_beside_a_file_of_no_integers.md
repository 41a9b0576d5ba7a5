# `INFER` refuses a NaN beside a file of `bigint`s whose range is unknown

State: mended
Class: refused
Found by: a tester (a model) of the last mends to trace, questions, lakes and views

**How it showed.** A folder had a column as floats with a NaN in one file, and as `bigint` in another that was empty or all NULL. It got `0A000`, where 0.4 loaded it.

**Cause.** [No integer may be rounded](infer_rounds_integers_beside_a_float_file.md), so the column is a `numeric` unless the statistics show that a float holds them. A row group without values has no range.

**Fix.** A row group whose footer has no range is read.

**Test.** `test_floats_stay_floats_beside_a_footer_without_a_range` in `whatif/tests/clients/lakes/test_names_and_types.py`.

**Cost.** `INFER` reads the `bigint` columns of a file without statistics twice.
