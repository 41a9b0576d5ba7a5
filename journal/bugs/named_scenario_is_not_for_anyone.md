# The reference says that anyone can use a named scenario, but it takes a grant

State: open
Class: refused
Found by: a tester (a model) of access

**How it showed.** A user who may read the table gets `42501` until she has `USAGE` of the scenario, as `docs/access.md` says.

**Cause.** "Anyone can use it" in `docs/sql.md` is probably older than grants.

**Fix.** None yet. That sentence is mistaken, and should be corrected.

**Way round.** Grant `USAGE`.

**Test.** `bugs/open/refused/named_scenario_is_not_for_anyone.py`.

**Cost.** None.
