# Under grouping sets, a key in another spelling was not found where PostgreSQL finds it

State: mended
Class: wrong
Found by: not recorded

**How it showed.** Under `GROUP BY ROLLUP (k, k + 2)`, we computed `k + (1 + 1)` from `k` in the subtotals. PostgreSQL has by then rewritten it to the key, and gives NULL. So it was with `k <> 1` beside the key `NOT k = 1`.
With `AT TIME ZONE 'UTC'` beside a cast it was the reverse.

**Cause.** PostgreSQL 15 looks for the keys after its planner has rewritten both sides, and we looked for them among bound expressions.

**Fix.** Keys are compared in the planner's form (`bind/planned.rs`, `bind/over_groups.rs`): constants folded but for stable calls, each `NOT` moved inwards, `b = true` as `b`, and nested `AND`s merged.
`AT TIME ZONE 'UTC'`, `IS NOT TRUE` and an `ANY` that is no `IN` carry their spelling. Of 8,000 random queries that were aimed at this, 1,217 gave other rows than PostgreSQL before, and 12 after.
In 6 of those PostgreSQL reads a column that is no key from any row, which `docs/sql.md` now says. The others are `one_key_is_listed_in_two_spellings`.

**Test.** `dialect/groupings.sql`.

**Cost.** A stored capture whose subtotals had the mistake binds to another plan, so it is rerun until it is refreshed. `d AT TIME ZONE 'UTC'` under `ROLLUP (d::timestamptz)` alone now gets `42803`, as in PostgreSQL.
