# An analyst's capture still decides what an administrator's scenario gives, unless the absent name was that of a table when it was stored

State: open
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** Bob, who has no right at all, makes captures under free names. The administrator's scenarios then set his number, where they read a table
that is yet to be made, a dropped view, a dropped capture, or a dropped table inside `answer('…')`.

**Cause.** `Writer::asked` (crates/tables/src/write_out.rs) calls `check_maker` only for a binding whose columns have ids. A name without a binding goes through
the end of `item_for`, and one in a string through `write_out_asked`: neither checks.

**Fix.** None yet.

**Test.** `bugs/open/security/analysts_capture_stands_in_for_a_scenarios_view.py`, which is expected to fail.
