# Under grouping sets, a key in another spelling is not found where PostgreSQL finds it

State: open
Class: wrong

**How it showed.** Under `GROUP BY ROLLUP (k, k + 2)`, we compute `k + (1 + 1)` from `k` in the subtotals. PostgreSQL has by then rewritten it to the key, and gives NULL. So it is with `k <> 1` beside the key `NOT k = 1`.
With `AT TIME ZONE 'UTC'` beside a cast it is the reverse. It takes a key whose columns are all keys too, and a second spelling of it.

**Cause.** PostgreSQL 15 looks for the keys after its planner has rewritten both sides, and we look for them among bound expressions.

**Fix.** None for these. Functions that have namesakes now carry their spelling, and nested `AND`s are read as PostgreSQL reads them (`function_is_taken_for_its_namesake_among_keys`).
Of 2,500 random queries that were aimed at this, that took the wrong ones from 30 to 3. The rest need the planner's rewrites copied exactly: our own folding of constants neither moves a `NOT` inwards nor
keeps a stable call apart from a constant. To refuse every key whose columns are keys too would stop `ROLLUP (date_trunc('month', day), day)`, which is common and right.

**Test.** `bugs/open/wrong/key_in_another_spelling.py`.

**Cost.** None.
