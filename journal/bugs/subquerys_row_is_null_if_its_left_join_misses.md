# json_agg(s) or to_jsonb(s) of a subquery that has a LEFT JOIN gives null for each row without a partner

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** So whole customers vanish from the JSON. [{"id": 1, "discount": 5}, null], where PostgreSQL has {"id": 2, "discount": null}. A view and a
function of a set do the same. Control: the same query in a WITH, whose columns are copied.

**Cause.** whole_row in language/src/bind/nested.rs takes a row for padded if any of its columns is in Binder::paddings. That list is never cut back when a
subquery ends, and the subquery's outputs are the same columns.

**Fix.** None yet.

**Test.** `bugs/open/wrong/subquerys_row_is_null_if_its_left_join_misses.py`, which is expected to fail.
