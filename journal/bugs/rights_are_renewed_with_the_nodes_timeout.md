# Every user but `whatif` got `WI002` after the node's timeout, whatever the session's was

State: mended
Class: faults
Found by: not recorded

**How it showed.** With two of three voters paused and `unreachable_timeout = '120s'`, an analyst's `SELECT` got `WI002` after 10 s, against P44.

**Cause.** A user's rights are looked up before each statement. `Cluster::value`, which does that, ignored the bound that its `Cluster` had been given. The script of
`catalog_query_ignores_unreachable_timeout` asked only as `whatif`, whose rights cannot change.

**Fix.** It waits as long as that bound says.

**Test.** The analyst's statement in `bugs/mended/clusters/catalog_query_ignores_unreachable_timeout.py`.

**Cost.** None.
