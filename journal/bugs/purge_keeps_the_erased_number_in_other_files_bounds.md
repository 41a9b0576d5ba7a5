# An erased number stayed in the bounds of other files through every `PURGE`

State: mended
Class: security
Found by: a tester (a model) of access

**How it showed.** After a `DELETE` and a `PURGE`, the greatest card number was still in the table's manifest.

**Cause.** A load cut each batch into its shards' parts, and each part kept the whole batch's limits, which were stored as its file's bounds.
`PURGE` tightened only the bounds of columns with a NULL.

**Fix.** Files get [their own extremes](copy_of_a_view_shows_a_value_that_it_hides.md), and say so in `File::has_own_bounds`. `PURGE` reads every file that does not, and
replaces all its bounds.

**Test.** `bounds::a_purged_number_is_in_no_other_files_bounds`, and on a folder of 0.4.0 `migration_from_0_4::a_purge_takes_an_erased_number_out_of_the_bounds_that_were_stored`.

**Cost.** The first `PURGE` of an older table reads all its columns but the texts. Later ones read none, where they used to read each that had a NULL.
