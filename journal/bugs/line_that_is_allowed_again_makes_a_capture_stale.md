# The same `ALTER CAPTURE … ALLOW` makes a capture `stale`, once its function has gained an overload

State: mended
Class: wrong
Found by: a tester (a model) of the change to rights

**How it showed.** As the title says. It was never released.

**Cause.** The line was a duplicate as it was written, and new as it was written out, so the capture's two texts had different classes.

**Fix.** Only the lines that the definition lacks are written out and added.

**Test.** `uses.rs` (`an_added_line_means_what_a_refresh_would_make_of_it`).

**Cost.** To send a line again does not renew its function. `REFRESH CAPTURE` does.
