# A `PURGE` that gets `40003` can stay half done

State: open
Class: security

**How it showed.** `bugs/history.py`, seed 8002 on seven nodes, at 9ab4a00. The table's older versions were gone, nothing was
pending, and its capture still held the deleted row two minutes later. Only `unpurged` in `whatif.captures` would have told.

**Cause.** The error of the first commit is passed on as it is (`session/src/purge.rs`). If that commit then takes effect, nothing
refreshes the captures.

**Fix.** In part: the error now says that the purge is unfinished and is to be sent again, as `WI004` does. Nothing
finishes it by itself, and that has not been tried.

**Test.** `bugs/open/security/purge_in_doubt_stays_half_done.py`.

**Cost.** None.
