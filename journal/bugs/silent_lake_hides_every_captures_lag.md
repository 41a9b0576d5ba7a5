# While one lake does not answer, `/metrics` has no `whatif_capture_behind_*` at all, also for captures of ordinary tables

State: open
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** While a lake's store answered 503, `whatif.captures` had two captures behind. The scrape succeeded with no series for either, so no alert could go off.

**Cause.** `metrics` in `server/src/http/monitoring.rs` gives `Engine::lags` 2 s, and takes a timeout for no captures. That waits up to 3 s for lakes.

**Fix.** None yet. Report each capture by itself, and count one whose lake is silent as behind.

**Way round.** Alert on the absence of the series too.

**Test.** `bugs/open/wrong/silent_lake_hides_every_captures_lag.py`.

**Cost.** None.
