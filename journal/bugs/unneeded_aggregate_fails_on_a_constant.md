# A constant fails in a filtered aggregate that PostgreSQL drops

State: open
Class: refused
Found by: not recorded

**How it showed.** `CASE WHEN false THEN sum(1 / 0) FILTER (WHERE k > 0) END` gets `22012`, and NULL in PostgreSQL. So does such an aggregate in a subquery's unread column. Version 0.2.2 failed on those too.
But it answered `string_agg((1 / 0)::text, ',') FILTER (WHERE false)` in such a `CASE`, which now fails.

**Cause.** A filtered aggregate's arguments are folded as they are bound, before it is known whether anything reads it. The fix of [`filter_hides_the_error_of_a_constant_order`](filter_hides_the_error_of_a_constant_order.md) extended that to `string_agg` and the ordered-set aggregates.

**Fix.** None was tried. That fix was kept, since without it every such aggregate that is read misses its error. Leave out the aggregate.

**Test.** `bugs/open/refused/unneeded_aggregate_fails_on_a_constant.py`.

**Cost.** None.
