# An upload with a bad value is said to be `committed_in_part`, though nothing was committed

State: mended
Class: wrong
Found by: a tester (a model) of clients

**How it showed.** A lone `COPY … FROM STDIN` at `/api/copy`, with `x` for a number, got 500 and the flag. It should get 400, and the table was empty.

**Cause.** `Session::execute` sets `has_committed` when the copy begins, before it has read any data.

**Fix.** It is set once the copy has finished.

**Test.** `http::a_request_is_one_transaction_or_says_that_it_was_not`.

**Cost.** None.
