# A `PURGE` that gets `40003` can stay half done

State: mended
Class: security
Found by: the promise check

**How it showed.** `bugs/history.py`, seed 8002 on seven nodes, at 9ab4a00. The table's older versions were gone, nothing was
pending, and its capture still held the deleted row two minutes later. Only `unpurged` in `whatif.captures` would have told.

**Cause.** The error of the first commit was passed on as it was (`session/src/purge/`). If that commit then took effect, nothing
refreshed the captures.

**Fix.** The node stays behind until the commit is settled, and refreshes the captures if it was made. They are in
`whatif.pending` from before the commit until then. A purge that finds a capture refreshed by another meanwhile is content,
so it can still be sent again at any time. If that node stops, see `purge_in_doubt_dies_with_its_node`.

**Test.** `contention::a_purge_that_takes_effect_in_doubt_is_pending_until_its_captures_are_refreshed`.

**Cost.** Two more transactions of the catalog for each capture of a purged table. A capture can be refreshed after
the statement has ended.
