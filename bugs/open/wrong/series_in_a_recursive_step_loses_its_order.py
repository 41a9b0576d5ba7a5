"""The rows that a recursion's step makes of a list or a series come sorted by value. Known from journal/recursion.md.

Promise: 132 and 12. PostgreSQL has one order for them.
What happens: a walk through a JSON document whose children are 9 and 5 gives {1,5,9}, and LIMIT 2 takes 5.
Cause: give_order in algebra/src/recursion/order.rs hands on the seed's order and the round, and no place within the step.
Control: a step that gives one row.
"""

import lab

TABLES = (
    """CREATE TABLE bundles (tree jsonb); INSERT INTO bundles VALUES ('{"id": 1, "parts": [{"id": 9}, {"id": 5}]}')"""
)
WALK = "WITH RECURSIVE walk (node) AS (SELECT tree FROM bundles UNION ALL SELECT jsonb_array_elements(node -> 'parts') FROM walk) "
SERIES = "WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL SELECT g FROM r, generate_series(n + 3, n + {}, -1) g WHERE n = 0) SELECT array_agg(n)::text FROM r"

assert not lab.differences(TABLES, [SERIES.format(3)]), "the control fails"
count = lab.differences(
    TABLES,
    [
        WALK + "SELECT array_agg(node ->> 'id')::text FROM walk",
        WALK + "SELECT node ->> 'id' FROM walk LIMIT 2",
        SERIES.format(1),
    ],
)
lab.verdict(count > 0, "a step's series loses its order")
