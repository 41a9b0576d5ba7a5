# A folder table drops a later folder's offset, or its leading zeros beside the same number

State: mended
Class: wrong
Found by: a tester (a model) of the mends of lakes, CSV and the migration

**How it showed.** `10:00:00+02:00` was 10:00 in a `timestamp`, and `007` was one value with `7`. It came with [the mend
of `month=01`](month_01_breaks_a_folder_table.md), and was in no release.

**Cause.** A column kept its type for any text that parsed as that.

**Fix.** It does not if a folder has an offset, or two folders would be one integer. It gets `55000` until `REFRESH
COLUMNS`.

**Test.** `test_a_later_folder_loses_neither_its_offset_nor_what_tells_it_apart` in
`crates/whatif/tests/clients/lakes/test_names_and_types.py`.

**Cost.** A table with both `month=1` and `month=01` needs `REFRESH COLUMNS`, and then has texts.
