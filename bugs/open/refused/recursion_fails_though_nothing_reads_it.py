"""A recursive query's step fails where PostgreSQL never runs it, since a condition beside it is never true.

Promise: "PostgreSQL defines every answer" (docs/sql.md).
Cause: not traced. It is the fuzzer's seed 25020 with `--recursive`.
"""

from lab import differences, verdict

TABLES = """CREATE TABLE a (id bigint, k bigint, n numeric(19,0));
INSERT INTO a VALUES (16, 4, 7327294096109128305), (17, 2, -2)"""
QUERY = """WITH RECURSIVE never AS (SELECT count(*) FROM a HAVING avg(n::integer) = NULL::numeric(6,3) ORDER BY 1 LIMIT 2),
w AS (SELECT 0 AS zero, k AS id, n - n AS n FROM a UNION ALL SELECT zero, 12::bigint, n / n FROM w)
SELECT y.id FROM w x LEFT JOIN w y ON true WHERE x.id IN (SELECT z.id FROM a CROSS JOIN never JOIN w z ON a.id = z.id)"""

verdict(differences(TABLES, [QUERY]), "a step fails that PostgreSQL does not run")
