# Over sorted rows, some groups show another of equal values than PostgreSQL

State: mended
Class: wrong
Found by: a tester (a model) who wrote none of the code, on real processes

**How it showed.** Under `ROLLUP`, or beside a percentile or an ordered `string_agg`, 30 days became 1 month, and so 3 March became 1 March. Also, `HAVING length(x::text) < 5` on a key counted 3 rows where PostgreSQL counts 2.

**Cause.** The order was looked for just beneath the last aggregate, and those forms put subtotals, a union or a window in between. PostgreSQL tests a `HAVING` without aggregates on each row.

**Fix.** Groups that are made in several steps give each value its place before the first (`spell_ahead`). A `HAVING` that tells equal keys apart is also tested on the rows.

**Test.** The end of `golden/equal_values.slt`.

**Cost.** Only such groups over ordered rows fold texts.
