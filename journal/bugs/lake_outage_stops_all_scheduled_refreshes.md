# While S3 is unavailable, captures of ordinary tables are no longer refreshed on their schedule

State: mended
Class: faults
Found by: a tester (a model) of lakes and files

**How it showed.** Two scheduled captures read a lake that answers 503. A third, of an ordinary table, stayed stale with no `refresh_error`.

**Cause.** `Keeper::look` in `session/src/upkeep.rs` asks for a lake's fingerprint while it holds one of its node's two turns, and a 503 is retried for three minutes.

**Fix.** A look takes no turn, and refreshes take turns only with those that read the same buckets ([the design](../schedules-and-shares.md)).

**Test.** `copy_s3::a_lake_that_is_out_stops_no_schedule_of_another_capture` in `session`.

**Cost.** A node may coordinate two refreshes for each set of buckets.
