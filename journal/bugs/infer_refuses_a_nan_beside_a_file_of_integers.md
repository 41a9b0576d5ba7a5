# `INFER` refuses a NaN or an infinity if another file has the column as integers

State: mended
Class: refused
Found by: a tester (a model) of the mends of lakes, CSV and the migration

**How it showed.** The load got `0A000`. It came with [the mend of rounded
integers](infer_rounds_integers_beside_a_float_file.md), and was in no release.

**Cause.** A `bigint` beside a float always became a `numeric`, which has neither.

**Fix.** It stays a `double precision` where the files' statistics show that no integer is beyond 2⁵³.

**Test.** `test_floats_beside_small_integers_are_loaded_as_floats` in
`crates/whatif/tests/clients/lakes/test_names_and_types.py`.

**Cost.** An external table has a `numeric` there, since later files may have larger integers, and fails on a NaN. It
was refused altogether before.
