# A rebuild of an empty table by `DELETE` and `COPY` beside a `NEW_FILES` load leaves each file in it twice

State: mended
Class: wrong
Found by: a tester (a model) of commits and rights

**How it showed.** Both committed, though in either order each file would have been there once.

**Cause.** A `DELETE` that finds no row rewrites nothing, so the rebuild was merged as a plain load that came later.

**Fix.** Two overlapping loads of a file conflict if either has taken it for new, whichever commits first.

**Test.** `loads_that_overlap_a_rebuild_take_each_file_once` in `session/tests/it/overlaps.rs`.

**Cost.** A plain load in a transaction block gets `40001` if `NEW_FILES` has taken one of its files meanwhile.
