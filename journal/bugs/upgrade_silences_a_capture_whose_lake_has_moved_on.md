# An accepted capture got `WI001` once its lake had let a file go

State: mended
Class: refused
Found by: a tester (a model) of the migration to format 3

**How it showed.** After `ACCEPT`, even its plain `SELECT` was refused.

**Cause.** An accepted capture is rerun where its tables are there. A lake's pin is there, and only the scan finds its files gone.

**Fix.** An accepted capture of a lake answers from its terms.

**Test.** `migration_from_0_4::a_doubt_is_listed_and_ends_only_by_a_refresh_or_an_acceptance`.

**Cost.** None.
