# A short query on `pg_catalog` is planned for ever, and keeps all others out

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** Thirty nested calls of `coalesce` outlasted every timeout.

**Cause.** DataFusion's planner copies subtrees and has no checkpoint, and the plan's size was checked only afterwards.

**Fix.** The syntax tree is weighed first, with each part counted as often as it may be copied. Planning a call is also
a checkpoint.

**Test.** `the_catalogs_engine_is_given_only_what_it_computes_rightly_and_within_bounds` in
`whatif/tests/it/protocol.rs`.

**Cost.** Such a query gets `53200`.
