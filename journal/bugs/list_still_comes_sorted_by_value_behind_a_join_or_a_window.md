# array_agg over unnest still sorts a list by value if the view with the list is a join's right side, or a window or an ORDER BY of the row's key lies between. 0.6 too

State: open
Class: wrong
Found by: a tester of the fixes of orders and explanations (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** Order::of (build/inherit/mod.rs) drops the runs of a keyed join's right side, and those under a Sort or a Window.

**Fix.** None yet.

**Test.** `bugs/open/wrong/list_still_comes_sorted_by_value_behind_a_join_or_a_window.py`, which is expected to fail.
