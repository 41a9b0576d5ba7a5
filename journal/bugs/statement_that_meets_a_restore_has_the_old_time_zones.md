# A statement that begins just as a `RESTORE` commits has the old time zones

State: mended
Class: wrong
Found by: a tester (a model) of the later fixes to dates, views and loads

**How it showed.** The backup was from a cluster with later rules. A waiting client's first answer was an hour off, and only the next got `55000`.

**Cause.** `Session::call` heeds the edition before the statement's snapshot is taken, which may be the first news of the restore.

**Fix.** A transaction heeds the edition again after each name that it looks up.

**Test.** `a_transaction_is_held_to_the_edition_that_its_snapshot_brings` in `tables/src/time_zones.rs`.

**Cost.** A look into memory for each name.
