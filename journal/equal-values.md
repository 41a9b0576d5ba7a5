# Which of equal values a group shows

## The problem

`min` and `max` kept the last of equal values, and a key is a `min`. Shards answer in any order, so a rerun showed now `0` and now `-0`. Over a sorted subquery PostgreSQL has one outcome, and we had another. With intervals that moves a date.

## What was chosen

**Without an order,** the folds prefer a spelling (`Value::is_preferred_to`). Both prefer the same, since a capture computes `min(x * rate)` from either end of `x`. That makes them independent of order, so the rewrite that
steadied them in a `WITH` query that is used twice is gone. The machine code had its own rule, by which `min` took the fewest places. A scenario's patched totals now compare spellings too.

**With an order,** the value is folded as a text: its rank, its row's place, and its spelling. The window that was tried before ran out of memory. A new fold would have needed both executors, levels and refreshes.

- Only the keys that `ORDER BY` names count. Ours also break ties by every column, which a capture would have had to keep.
- `max(x * rate)` over 100,000 sorted calls first took 100,019 terms, where it had 21. The places now fold by themselves, which leaves a term for each `x`: 22 here.
- A `UNION ALL` of tables counts as unordered, since PostgreSQL may read them side by side.
