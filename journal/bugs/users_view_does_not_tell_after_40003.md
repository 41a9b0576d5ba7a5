# After `40003` a change to a user, or probably to a view, can take effect though the system views showed no sign of it

State: mended
Class: wrong
Found by: the promise check

**How it showed.** `bugs/history.py` with seeds 7003 on seven nodes and 7001 on five, at 17f28e6. `pg_roles` showed the
old role, and the new one ten seconds later. Two more of its six reports were of tables, whose column `pending` that
recorder does not read.

**Cause.** A proposal that lacks a fourth voter waits, and is never withdrawn. Only tables and captures are shown as
pending. It is what remains of `system_views_do_not_tell_after_40003`.

**Fix.** One rule for every kind of name: `whatif.pending` lists whatever a running write or a waiting proposal may yet
change, and once a name is not there, every later statement tells the truth (`commit/pending.rs`). The error's hint says
so, and `pg_roles` has a column `pending` as `whatif.tables` does. The other listings have no sign of their own.

Two more holes had to be closed for that, both of a swap that is still on its way to the catalog. A change to a user had
no record, so nothing showed or fenced it; it is now a write like any other. And a write's record had only the first of
its names; it now lists all before the swap is sent.

**Test.** `simulation::pending`, `contention::a_name_is_pending_while_a_write_to_it_may_yet_take_effect` and
`writes::pg_catalog_takes_part_in_transactions`.

**Cost.** A new view, and a new column. One more transaction of the catalog for a commit of several names, and two for a
change to a user. A query on `pg_roles` takes a heartbeat, and so is refused without the catalog.
