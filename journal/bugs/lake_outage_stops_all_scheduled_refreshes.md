# While S3 is unavailable, captures of ordinary tables are no longer refreshed on their schedule

State: open
Class: faults
Found by: a tester (a model) of lakes and files

**How it showed.** Two scheduled captures read a lake that answers 503. A third, of an ordinary table, stayed stale with no `refresh_error`.

**Cause.** `Keeper::look` in `session/src/upkeep.rs` asks for a lake's fingerprint while it holds one of its node's two turns, and a 503 is retried for three minutes.

**Fix.** None yet. Hold no turn while waiting for an outside store.

**Way round.** Send `REFRESH CAPTURE`.

**Test.** `bugs/open/faults/lake_outage_stops_all_scheduled_refreshes.py`.

**Cost.** None.
