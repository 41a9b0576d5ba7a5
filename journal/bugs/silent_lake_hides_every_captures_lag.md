# While one lake does not answer, `/metrics` has no capture's lag

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** `whatif.captures` had two captures as behind, and the scrape had no series for either.

**Cause.** The scrape waited 2 s for the lags, and those wait 3 s for a lake.

**Fix.** The scrape's limit is the lake's and 2 s more.

**Test.** `bugs/mended/silent_lake_hides_every_captures_lag.py`.

**Cost.** A scrape takes 3 s while a lake is silent.
