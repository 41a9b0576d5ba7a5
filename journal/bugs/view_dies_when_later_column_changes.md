# Dropping or retyping a column that a view has never seen breaks the view for good

State: mended
Class: refused
Found by: the readers of version 0.2

**How it showed.** It got `42P01` from then on.

**Cause.** The table's structure moved on, and the view's record of it did not.

**Fix.** The views follow in the same commit.

**Test.** `the_parts_of_one_alteration_go_in_postgresqls_order` in `session/tests/it/changes.rs`.

**Cost.** None.
