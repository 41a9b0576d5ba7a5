# An upload with a bad value is said to be `committed_in_part`, though nothing was committed

State: open
Class: wrong
Found by: a tester (a model) of clients

**How it showed.** A lone `COPY … FROM STDIN` at `/api/copy`, with `x` for a number, got 500 and the flag. It should get 400, and the table was empty.

**Cause.** `Session::execute` sets `has_committed` when the copy begins, before it has read any data.

**Fix.** None yet. Set it when something commits.

**Way round.** Put `SELECT 1;` before the `COPY`.

**Test.** `bugs/open/wrong/failed_upload_says_committed_in_part.py`.

**Cost.** None.
