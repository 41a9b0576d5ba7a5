# A CSV under month=3 that has gained the field `fee_per_month` stores that as the month

State: mended
Class: wrong
Found by: a tester of the fixes of loads (a model)

**How it showed.** So does 0.6: the fix covers only other names. The month is 25, with no error or notice, with INFER too.

**Cause.** crates/load/src/delimited/header.rs, `columns`: `is_hinted` holds for any name that has the column's word.

**Fix.** Only the column's own name, or a list of columns, keeps a folder from giving its value.

**Test.** `a_new_field_never_takes_the_place_of_a_folders_value` in `load_folders.rs`.

**Cost.** None.
