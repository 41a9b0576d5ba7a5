# WHY NOT says `no_source` of an account that an inner join to `unnest` drops, though making that join a left one gives the row

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** "Even with everything relaxed, no row has name = 'cy'". cy is in `accounts`, with no add-ons. `trace()` gives no row at all.

**Cause.** crates/language/src/bind/relax.rs, `inner_join`: a join gets a switch only if its ON has a key equality, and that of a lateral join lies inside its
right side.

**Fix.** A lateral join that can drop a row is an operator, called `JOIN alias`. `DISTINCT ON`, `EXCEPT`, `INTERSECT` and other joins without keys are [last resorts](../last-resorts-of-why-not.md).

**Test.** `whatever_removes_a_row_explains_it` in `relaxed_sql.rs`. The brute force of `whatif-bench why-not` knows all these operators.

**Cost.** One more switch for each such join. A `no_source` of a query with a last resort reads the pinned tables.
