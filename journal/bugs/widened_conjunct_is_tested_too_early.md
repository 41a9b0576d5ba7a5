# A change whose `WHERE` widens an integer could succeed where PostgreSQL fails

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `DELETE … WHERE 10 / z > 1 AND id::bigint > b` raised no division by zero, since the second conjunct had dropped that row.

**Cause.** Every widening was counted as free, and PostgreSQL counts one that is written out or that a function needs.

**Fix.** The binder notes the casts that are written, and `bind/qualify.rs` knows where PostgreSQL has an operator for mixed types. Some 95 forms were held to PostgreSQL. What remains is in `rewritten_conjunct_has_another_cost`.

**Test.** `golden/cost_of_conjuncts.slt`.

**Cost.** None.
