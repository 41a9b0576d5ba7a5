# A CSV without a header that lacks its last column, under a folder such as month=3, is loaded with its fields in the wrong columns. 0.6 gives 22P04

State: mended
Class: wrong
Found by: a tester of the fixes of loads (a model)

**How it showed.** The table has gained `tax` since the file (id, month, fee) was written. The month becomes the fee and the fee the tax, with no notice.

**Cause.** eef100fd. crates/load/src/delimited/header.rs, `read`, takes any shortage of fields for the folder's column, wherever that stands, though the field
in its place has the folder's value.

**Fix.** The count of fields decides nothing. Only under `INFER` do folders give columns to a text without a header, and only the last ones, where `INFER` puts
them.

**Test.** `a_new_field_never_takes_the_place_of_a_folders_value` in `load_folders.rs`.

**Cost.** None.
