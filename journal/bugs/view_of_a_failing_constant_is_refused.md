# A view whose query has a constant that fails could not be made

State: mended
Class: refused
Found by: the fuzzer

**How it showed.** `CREATE VIEW v AS SELECT 1 / 0` got `22012`. PostgreSQL makes the view, and fails whoever reads it.
`whatif-bench fuzz --wide` found it, at seed 3024.

**Cause.** The query was bound as if it were to run, which folds its constants.

**Fix.** If that raises an error about a value, the view's columns are found as for a `Describe`, with nothing computed.

**Test.** `crates/whatif/tests/golden/view_of_a_failing_constant.slt`, and that seed in `wide_scenarios_on_one_node`.

**Cost.** None.
