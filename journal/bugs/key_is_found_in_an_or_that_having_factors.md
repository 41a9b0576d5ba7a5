# Under grouping sets, `HAVING` took a key's value where PostgreSQL has taken the key apart

State: mended
Class: wrong
Found by: not recorded

**How it showed.** Under `GROUP BY k, id, ROLLUP (k = 1 AND id = 1 OR k = 1 AND id = 2)`, a `HAVING` of the same `OR` dropped the subtotals, which PostgreSQL keeps.
The fix of `key_in_another_spelling` spread this to an `OR` in another spelling than the key's, which had been right.

**Cause.** Before PostgreSQL looks for keys in a condition, it takes what all operands of an `OR` have in common out of it.

**Fix.** We do the same to the form that is compared (`factored` in `bind/planned.rs`), and a key that is lost by it is computed from its columns. One that only appears by it is refused with `0A000`.
Of 1,000 random conditions that were aimed at this, 71 gave other rows than PostgreSQL before. Now none does, and 3 are refused.

**Test.** `dialect/groupings.sql` and `golden/texts_that_are_easily_misread.slt`.

**Cost.** `HAVING k > 1 AND b OR k > 1 AND e` is refused under `ROLLUP (b OR e)`.
