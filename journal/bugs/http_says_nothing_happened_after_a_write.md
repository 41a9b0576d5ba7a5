# HTTP answers 503, "nothing happened", after a write of the same request has committed

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** Sending the request again doubled the rows.

**Cause.** Each statement committed by itself, and the status went by the code alone.

**Fix.** A request is one transaction. If a part has had to commit sooner, any later error has the status 500 and
`committed_in_part`. A request that ends inside `BEGIN` with writes gets `25001`, and no longer 200. `53100`, `53200`
and `XX001` get 500, as documented.

**Test.** `a_request_is_one_transaction_or_says_that_it_was_not` in `whatif/tests/it/http.rs`.

**Cost.** A request of several statements is no longer tried again by the node after a conflict.
