# Ten rows of a keyed join to a view that unnests a list now sort the whole join, if there is an OFFSET (even 0), a further join, or the join is FULL

State: open
Class: slow
Found by: a tester of the fixes of orders and side checks (a model)

**How it showed.** New in 32076cd8: the program before it answers each within half a second, and PostgreSQL in milliseconds. Now each passes its timeout.
Control: the first page, without OFFSET.

**Cause.** `nested_loop_side` (language/src/build/inherit/mod.rs) now marks a keyed side that has runs, so a client's LIMIT inherits an order. `limit_runs`
spares the sort only without OFFSET (bind/order.rs), without a full join, and if no condition reads two sides (inherit/first_rows.rs).

**Fix.** None yet.

**Test.** `bugs/long/slow/page_of_a_join_to_a_list_sorts_the_whole_join.py`, which is expected to fail.
