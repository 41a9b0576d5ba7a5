# Under INFER, a later Parquet file's list [1.5, 2.49] is stored as {2,2}, with no error and no notice

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** The first day's fees are whole, so pyarrow writes a list of integers and INFER makes a bigint[]. The next day's fractions are rounded into
it. The same values in a plain column get 42804.

**Cause.** crates/lake/src/kept.rs. `wider` knows no array, so `check_foreign` and `check_text` never look inside a list or a struct.

**Fix.** `check_foreign` and `check_text` (`lake/src/kept.rs`) call themselves on the parts of a list, so a member is held to what a column is. So are the
nanoseconds of a struct's field, and Spark's timestamps at any depth.

**Test.** `a_later_value_that_an_inferred_type_would_change_is_refused` and `no_member_of_a_list_is_rounded_in_a_text_either` in `load_inferred.rs`;
`infer_cuts_no_nanoseconds_off_a_field_of_a_struct` in `load_parquet.rs`; `test_nested.py`.

**Cost.** Under `INFER` a list's members are converted twice.
