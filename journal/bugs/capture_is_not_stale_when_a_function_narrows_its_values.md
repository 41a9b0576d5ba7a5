# A capture is not `stale` when the function that bounds a line's values has changed

State: mended
Class: security
Found by: a tester (a model) of the change to rights

**How it showed.** Under `SET fee IN (0, top())`, grantees kept the old value in silence.

**Cause.** Only the query's plan and the scopes were compared with today's.

**Fix.** The lists and ranges of values, and the parameters, are compared too.

**Test.** `uses.rs` (`an_added_line_means_what_a_refresh_would_make_of_it`).

**Cost.** A schedule stops for such a change, as for any other of a function.
