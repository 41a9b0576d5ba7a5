# Hashing on keys that can fail

`ON a.region = b.region AND a.day + 1 = b.day` [took time by the square of its rows](bugs/inner_join_on_a_computed_key_is_quadratic.md). A hash table needs the key of every row,
and `a.kind = b.kind AND a.code::int = b.n` must not fail on a code whose kind has no partner.

| Option | Why not |
|---|---|
| Hash on every key, as PostgreSQL's hash join does | Queries that are answered today would fail. |
| The same, only where the pairs are many | An error would hang on an estimate, and a scenario could differ from its rerun. |
| Prove from the columns' ranges that the key cannot fail | It does nothing for a cast of text. |
| A key that is NULL where it fails | It loses the errors of rows that do have a partner. |
| Try the quick plan, and the slow one after an error | Rows may have left by then, and one bad row makes it quadratic again. |

Those were weighed and not built. What was built (`algebra/src/stage/failing_keys.rs`) leaves the filter where it is, and only keeps the join from making pairs that the filter would reject without an error.
A row whose key fails meets all rows of its coarse key, as before. So the estimate decides only the time.

It is a rewrite of stages, after the planner has chosen what to shuffle. So both executors have it, and no stored plan does. Its one new function, `fails`, travels only between nodes.

Seventeen statements over 100,000 rows a side (months, casts, two computed sides, three tables, groups, captures, scenarios, a refresh and a `MERGE`) each took under a second on a build with little optimisation.

At first it went by the estimate of the pairs alone. A tester (a model) then showed three joins that were still quadratic: on one common value, on keys that follow from each other, and on a computed key of few values.
So it is now also done whenever each side is expected to have 2,000 rows. What is left is a side that is wrongly thought smaller.
