# Of equal values from a recursion, a group shows a later round's

State: mended
Class: wrong
Found by: the fuzzer's seed 25095, with `--recursive`

**How it showed.** A group's key was 3009.61960000 where PostgreSQL shows 3009.619600. The values are equal, and came from different rounds.
Worse were its kin: over a countdown, `array_agg` gave the values in ascending order, and a subquery's `LIMIT` took the last rounds' rows.

**Cause.** A recursion's rows counted as having no order. Every plan of PostgreSQL's gives them round by round.

**Fix.** They count as sorted, [by the round and then as the seed's rows](../recursion.md#the-order-of-its-rows).

**Test.** `dialect/recursions.sql`, and the end of `golden/recursive_queries.slt`.

**Cost.** A query that shows a recursion's rows without `ORDER BY` sorts them, so a cursor over one that never ends gets `53400`.
