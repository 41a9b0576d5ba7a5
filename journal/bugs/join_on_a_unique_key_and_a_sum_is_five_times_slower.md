# A join on a unique key and a sum takes four to ten times as long as it did

State: open
Class: slow
Found by: a tester (a model) of the later fixes to questions and joins

**How it showed.** `a.id = b.id AND a.x + a.y = b.x + b.y` over a million rows a side takes 1.2 s, and took 0.3 s. Two million on 512 MiB take 4.8 s for 0.46.

**Cause.** [Hashing on keys that can fail](inner_join_on_a_computed_key_is_quadratic.md) doubles both sides, whenever each has 2,000 rows.

**Fix.** Going by the estimate of pairs left skewed joins quadratic. It should be left out only where a key is known to be unique.
No table's key is: the planner does not read constraints, and `distinct` is an estimate. An error of 2% in a million rows can hide one value with 400 million pairs.

By reading, doubling is not all of it: `Series` makes three lanes for each row, a `Value` at a time, before a filter drops one. The outer lanes only ever raise errors, so a row needs the other side's lane
only if a key fails there. A draft searched each side that is a plain scan for such a key first (a mark join to its first failing row), and gave each row a series of just the lanes that it needs. It compiled, but was neither tested nor timed, and is not here.

**Test.** `bugs/long/slow/join_on_a_unique_key_and_a_sum_is_five_times_slower.py`.

**Cost.** None.
