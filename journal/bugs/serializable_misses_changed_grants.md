# `SERIALIZABLE` overlooks a change to the grants or comments of a table that it has read

State: mended
Class: wrong
Found by: a tester (a model) of the promises

**How it showed.** Two transactions each looked that a user lacked one table, and granted her the other. Both committed.

**Cause.** A table's definition was compared by its kind, owner and columns alone.

**Fix.** Whatever was read of a name includes its owner and annotations. A second tester showed that a read by a function such as `has_table_privilege` or `to_regclass` was not noted at all. Each of the server's functions now counts as a listing, unless it is known to tell nothing of relations.

**Test.** `a_serializable_writer_has_read_the_grants_and_comments_of_what_it_has_read` in `session/tests/it/overlaps.rs`, and `writes::pg_catalog_takes_part_in_transactions`.

**Cost.** A serializable writer gets `40001` beside a `GRANT` on a table that it has read.
