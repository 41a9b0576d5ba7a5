# Under INFER, a later Parquet file's list [1.5, 2.49] is stored as {2,2}, with no error and no notice

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** The first day's fees are whole, so pyarrow writes a list of integers and INFER makes a bigint[]. The next day's fractions are rounded into
it. The same values in a plain column get 42804.

**Cause.** crates/lake/src/kept.rs. `wider` knows no array, so `check_foreign` and `check_text` never look inside a list or a struct.

**Fix.** None yet.

**Test.** `bugs/open/wrong/infer_rounds_the_members_of_a_list.py`, which is expected to fail.
