"""Of equal values from several rounds of a recursion, a group shows the one with the most places, and PostgreSQL the first.

Promise: "PostgreSQL defines every answer" (docs/sql.md).
Cause: a recursion's rows count as having no order, though every plan of PostgreSQL's gives them round by round.
"""

from lab import differences, verdict

TABLES = "CREATE TABLE t (x numeric); INSERT INTO t VALUES (1.0)"
ROUNDS = "WITH RECURSIVE w AS (SELECT 0 AS n, x FROM t UNION ALL SELECT n + 1, x * 1.0 FROM w WHERE n < 2)"

assert not differences(TABLES, [f"{ROUNDS} SELECT x::text FROM (SELECT * FROM w ORDER BY n) s GROUP BY x"]), "the control"
verdict(differences(TABLES, [f"{ROUNDS} SELECT x::text FROM w GROUP BY x"]), "a later round's spelling is shown")
