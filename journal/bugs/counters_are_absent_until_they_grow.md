# The counters to alert on were missing from `/metrics` until they first grew

State: mended
Class: faults
Found by: a reader of the documents

**How it showed.** A new node had no `whatif_damaged_segments_total`. A series that begins at 1 has no `increase`, so its first damaged file raised no alert.

**Cause.** A counter was made when it first counted.

**Fix.** Those that count trouble begin at 0.

**Test.** `operations::statements_are_counted_and_logged_with_their_user`.

**Cost.** None.
