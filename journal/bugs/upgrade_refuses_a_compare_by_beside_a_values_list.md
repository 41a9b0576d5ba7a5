# The upgrade from 0.4 refuses a sound `COMPARE BY` beside an unrelated list of names

State: open
Class: refused
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** A view and a scenario that also have `(VALUES …) v (p, r)` get `55000`. It came with 3e701a62.

**Cause.** `may_go_by_place` counts any list of names, and `is_in_doubt` ignores `BY`.

**Fix.** None was tried.

**Test.** `bugs/open/refused/upgrade_refuses_a_compare_by_beside_a_values_list.py`, with 0.4's program in `EARLIER`.

**Cost.** None.
