# A line that ALTER CAPTURE … ALLOW has added keeps its function's old definition through every REFRESH, so a scope that was narrowed stays wide

State: open
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** Once the scope's function leaves out the south, a grantee is refused on the capture that was made with the line, and still changes the
south's fees on the one that was given it later.

**Cause.** `alter` (crates/capture/src/build/refresh.rs) puts the lines into `Origin::definition` with their functions written out.

**Fix.** None yet.

**Test.** `bugs/open/security/added_line_keeps_its_old_function_after_a_refresh.py`, which is expected to fail.
