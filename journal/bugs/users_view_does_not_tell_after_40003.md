# After `40003` a change to a user, or probably to a view, can take effect though the system views showed no sign of it

State: open
Class: wrong

**How it showed.** `bugs/history.py` with seeds 7003 on seven nodes and 7001 on five, at 17f28e6. `pg_roles` showed the
old role, and the new one ten seconds later. Two more of its six reports were of tables, whose column `pending` that
recorder does not read.

**Cause.** A proposal that lacks a fourth voter waits, and is never withdrawn. Only tables and captures are shown as
pending. It is what remains of `system_views_do_not_tell_after_40003`.

**Fix.** None has been tried.

**Test.** `bugs/open/wrong/users_view_does_not_tell_after_40003.py`.

**Cost.** None.
