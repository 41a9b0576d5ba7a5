# `SERIALIZABLE` overlooks a change to the grants or comments of a table that it has read

State: mended
Class: wrong
Found by: a tester (a model) of the promises

**How it showed.** Two transactions each looked that a user lacked one table, and granted her the other. Both committed.

**Cause.** A table's definition was compared by its kind, owner and columns alone.

**Fix.** Whatever was read of a name includes its owner and annotations.

**Test.** `a_serializable_writer_has_read_the_grants_and_comments_of_what_it_has_read` in `session/tests/it/overlaps.rs`.

**Cost.** A serializable writer gets `40001` beside a `GRANT` on a table that it has read.
