"""json_agg(s) or to_jsonb(s) of a subquery that has a LEFT JOIN gives null for each row without a partner. So whole customers vanish from the JSON.

Promise: 12 and 119. This is the usual way to get a query's rows as JSON, and the way that docs/json.md advises for outer joins.
What happens: [{"id": 1, "discount": 5}, null], where PostgreSQL has {"id": 2, "discount": null}. A view and a function of a set do the same.
Cause: whole_row in language/src/bind/nested.rs takes a row for padded if any of its columns is in Binder::paddings. That list is never cut back
when a subquery ends, and the subquery's outputs are the same columns.
Control: the same query in a WITH, whose columns are copied.
"""

import lab

ROWS = "SELECT id, discount FROM customers LEFT JOIN discounts USING (id)"
TABLES = f"""CREATE TABLE customers (id integer); INSERT INTO customers VALUES (1), (2);
CREATE TABLE discounts (id integer, discount integer); INSERT INTO discounts VALUES (1, 5); CREATE VIEW terms AS {ROWS}"""

assert not lab.differences(TABLES, [f"WITH s AS ({ROWS}) SELECT jsonb_agg(s ORDER BY id)::text FROM s"]), (
    "the control fails"
)
count = lab.differences(
    TABLES, [f"SELECT jsonb_agg(s ORDER BY id)::text FROM ({ROWS}) s", "SELECT row_to_json(terms)::text FROM terms"]
)
lab.verdict(count > 0, "a row that is there is taken for NULL")
