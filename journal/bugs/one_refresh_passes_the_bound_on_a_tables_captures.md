# One `REFRESH` of many captures takes a table past its bound on captures

State: mended
Class: refused
Found by: a tester (a model) of the core

**How it showed.** After a reload, one refresh brought 500 captures to a table that had 950. `REVOKE`, `PURGE` and `DROP TABLE` then got `53400`.

**Cause.** Each new pin was weighed without the others of its commit.

**Fix.** They are weighed together.

**Test.** `a_table_with_as_many_captures_as_it_takes_can_be_revoked_and_dropped` in `session/tests/it/overlaps.rs`.

**Cost.** None.
