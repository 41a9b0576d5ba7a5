# An analyst whose `SELECT` was revoked reads the table again once it is dropped, if she has a transaction open

State: mended
Class: security
Found by: a tester (a model) of the operator's tools

**How it showed.** `sources()` on her own capture gave her every column.

**Cause.** What a capture keeps of a dropped table is for its owner. But "dropped" came from today's names, and the pin from the older snapshot.

**Fix.** `Call::pinned` refuses a version whose table has been dropped since the snapshot, as a query of the table itself does.

**Test.** `an_old_snapshot_shows_no_dropped_table_to_the_owner_of_its_capture` in `whatif/tests/it/revocations.rs`.

**Cost.** One more look-up for an analyst's rerun.
