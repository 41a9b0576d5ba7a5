# A line that ALTER CAPTURE … ALLOW has added keeps its function's old definition through every REFRESH, so a scope that was narrowed stays wide

State: mended
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** Once the scope's function leaves out the south, a grantee is refused on the capture that was made with the line, and still changes the
south's fees on the one that was given it later.

**Cause.** `alter` (crates/capture/src/build/refresh.rs) puts the lines into `Origin::definition` with their functions written out.

**Fix.** The definition gets the lines as written, and only the text over tables gets them written out. The migration takes definitions out of the lines of 0.6.
A capture was also not `stale` when only a scope's function had changed, so a schedule would have kept the wide scope in silence. Scopes are now compared beside the query's plan.

**Test.** `uses.rs` (`a_line_that_is_added_later_follows_its_function`).

**Cost.** A schedule stops when a scope's function changes, as it does for one in the query.
