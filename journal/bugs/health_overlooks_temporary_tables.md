# Health was 0 while a temporary table's files lacked copies

State: mended
Class: faults
Found by: a reader of the code

**How it showed.** Found by reading. With a temporary table's files removed from one disk, or from all, `under_replicated` stayed 0, so
an operator could go on to the next disk.

**Cause.** Each node counted what the names say that it owes, and no name lists those files.

**Fix.** A session tells each of its writes which files its tables have (`Write::set_in_use`), and its node counts their copies when it is
audited. They show in that node's `missing_copies`. What a load or an open block has staged is not counted until it commits.

**Test.** `health_counts_the_copies_of_what_an_open_write_has_in_use` in `simulation/keeping.rs`, and
`health_misses_the_files_of_a_temporary_table_for_as_long_as_it_has_them` in `whatif/tests/it/cluster.rs`.

**Cost.** For each look at health, a node whose sessions have temporary files asks their holders about them.
