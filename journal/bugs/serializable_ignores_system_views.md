# `SERIALIZABLE` commits although a system view that it read has changed

State: open
Class: wrong

**How it showed.** Two transactions each found `whatif.tables` empty and made a table. Both committed.

**Cause.** Reads are noted by the name of a stored relation, view or scenario. A system view lists names, and notes none.

**Fix.** None yet. `serializable_ignores_views_and_scenarios` does not reach it: it needs a check on the whole list of
names.

**Test.** `bugs/open/wrong/serializable_ignores_system_views.py`.

**Cost.** None.
