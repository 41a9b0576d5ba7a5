# While others insert single rows, a `REFRESH` of several captures does its work, then cannot commit, and fails

State: open
Class: crash
Found by: a tester (a model) of changing data

**How it showed.** On three nodes, one `REFRESH` of 24 captures lost 200 swaps to six clients who inserted into their table. After over a minute it got `40001`. Now and then it wins.

**Cause.** Any append defeats the `Change::Keep` of `Publication::decide` in `tables/src/pins.rs`, and each attempt stages every manifest again. `publish` takes no `Turn`.

**Fix.** None yet. Take a turn, as a transaction does that keeps losing.

**Way round.** Refresh fewer captures at once, or pause the inserts.

**Test.** `bugs/open/crash/inserts_keep_a_refresh_from_committing.py`.

**Cost.** None.
