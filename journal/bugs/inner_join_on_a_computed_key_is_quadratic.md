# An inner join on a coarse key and a computed one takes time by the square of its rows

State: open
Class: crash
Found by: a tester (a model) of the promises

**How it showed.** `ON a.region = b.region AND a.day + 1 = b.day`, on 100,000 rows a side, passed a timeout of 5 s. The same `LEFT JOIN` did not.

**Cause.** `Forest::join` (`algebra/src/optimize/order.rs`) takes a key that can fail only for want of another, since it would be computed for rows that match nothing.

**Fix.** None. To hash on it would raise errors for such rows, and a form that gives NULL would lose those of the rows that do match.

**Way round.** Store the computed key in a column.

**Test.** `bugs/open/crash/inner_join_on_a_computed_key_is_quadratic.py`.

**Cost.** None.
