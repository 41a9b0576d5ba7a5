# json_agg(s) or to_jsonb(s) of a subquery that has a LEFT JOIN gives null for each row without a partner

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** So whole customers vanish from the JSON. [{"id": 1, "discount": 5}, null], where PostgreSQL has {"id": 2, "discount": null}. A view and a
function of a set do the same. Control: the same query in a WITH, whose columns are copied.

**Cause.** whole_row in language/src/bind/nested.rs takes a row for padded if any of its columns is in Binder::paddings. That list is never cut back when a
subquery ends, and the subquery's outputs are the same columns.

**Fix.** Each relation in scope carries its own presence: a column that the first join to pad it sets. A subquery is a new relation, and has none. A side without a column that tells is given one, so `FULL JOIN` and `ON true` are no longer refused.

**Test.** `dialect/whole_rows.sql`, and `whatif-bench fuzz --whole-rows`.

**Cost.** None. The column is pruned unless a whole row reads it.
