# Under grouping sets, a key in another spelling is taken for the key

State: open
Class: wrong

**How it showed.** Under `GROUP BY ROLLUP (k, k % 2)`, `mod(k, 2)` is NULL in the subtotals. To PostgreSQL it is another expression, which it computes from `k`.
So it is with `substr` and `substring`, `now()` and `current_timestamp`, and `CASE k WHEN 1` beside the key `k = 1`. With a cast that PostgreSQL adds and we do not need, as in `k + 0.5` beside the key `k::numeric`, it is the reverse.
It takes a key whose columns are all keys too, and a second spelling of it.

**Cause.** Keys are found among bound expressions, in which spellings that compute the same are one.

**Fix.** None yet, and none was built. To compare the written forms would not do, since PostgreSQL does take `BETWEEN` and `IN` for the comparisons that they stand for.
To refuse every such key would stop `ROLLUP (date_trunc('month', day), day)`, which is common and right. Bound calls would have to carry their spelling.

**Test.** `bugs/open/wrong/key_in_another_spelling.py`.

**Cost.** None.
