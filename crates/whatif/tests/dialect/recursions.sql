-- A recursion's rows come round by round, and within a round as the rows of the seed that they stem from.
WITH RECURSIVE w AS (SELECT 0 AS n, y FROM b WHERE id = 1 UNION ALL SELECT n + 1, y * 1.0 FROM w WHERE n < 2) SELECT y::text FROM w GROUP BY y
WITH RECURSIVE w AS (SELECT 0 AS n, 1.000 AS y UNION ALL SELECT n + 1, round(y, 2 - n) FROM w WHERE n < 2) SELECT min(y)::text AS least, max(y)::text AS most FROM w
WITH RECURSIVE w AS (SELECT 0 AS n, y FROM b WHERE id = 1 UNION ALL SELECT n + 1, y * 1.0 FROM w WHERE n < 2) SELECT y::text FROM (SELECT DISTINCT y FROM w) d
WITH RECURSIVE w (n) AS (SELECT max(k) FROM a UNION ALL SELECT n - 1 FROM w WHERE n > 0) SELECT n FROM w LIMIT 2
WITH RECURSIVE w (n) AS (SELECT max(k) FROM a UNION SELECT n - 1 FROM w WHERE n > 0) SELECT sum(n) FROM (SELECT n FROM w OFFSET 1 LIMIT 2) s
WITH RECURSIVE w (n) AS (SELECT max(k) FROM a UNION SELECT n - 1 FROM w WHERE n > 0) SELECT string_agg(n::text, '>'), array_agg(n), jsonb_agg(n) FROM w
WITH RECURSIVE w (n) AS (SELECT max(k) FROM a UNION ALL SELECT n - 1 FROM w WHERE n > 0) SELECT n, row_number() OVER (), lag(n) OVER () FROM w
WITH RECURSIVE w (n) AS (SELECT max(k) FROM a UNION ALL SELECT n - 1 FROM w WHERE n > 0) SELECT DISTINCT ON (n > 100) n FROM w
WITH RECURSIVE w (n) AS (SELECT max(k) FROM a UNION ALL SELECT n - 1 FROM w WHERE n > 0) SELECT (SELECT n FROM w WHERE n < 4 LIMIT 1), ARRAY(SELECT n FROM w)
WITH RECURSIVE w (n) AS (VALUES (3), (1), (2) UNION ALL SELECT n + 10 FROM w WHERE n < 20) SELECT array_agg(n) FROM w
WITH RECURSIVE w (n) AS (VALUES (3), (1), (3), (2), (4) UNION SELECT n % 2 + 10 FROM w) SELECT array_agg(n) FROM w
WITH RECURSIVE w (n) AS ((SELECT id FROM a ORDER BY x DESC, id) UNION ALL SELECT -n FROM w WHERE n > 0) SELECT array_agg(n) FROM w
WITH RECURSIVE w (y) AS (VALUES (2.0), (1.00), (1.0), (2.00) UNION SELECT round(y) FROM w) SELECT string_agg(y::text, ' ') FROM w
WITH RECURSIVE u (n) AS (SELECT 3 UNION ALL SELECT n - 1 FROM u WHERE n > 1), w (n) AS (SELECT n FROM u UNION ALL SELECT n * 10 FROM w WHERE n < 10) SELECT array_agg(n) FROM w
WITH RECURSIVE w (n) AS (SELECT 9 UNION ALL SELECT n - 1 FROM w WHERE n > 7) SELECT array_agg(n) FROM (SELECT n FROM w UNION ALL SELECT 20) s
SELECT id, (WITH RECURSIVE up (n) AS (SELECT a.k UNION ALL SELECT n - 1 FROM up WHERE n > 0) SELECT string_agg(n::text, '/') FROM up) FROM a
SELECT id, (WITH RECURSIVE up (n) AS (VALUES (9), (8) UNION SELECT n - 2 * a.k FROM up WHERE n > 4) SELECT n FROM up OFFSET 2 LIMIT 1) FROM a
WITH RECURSIVE never AS (SELECT count(*) FROM a HAVING avg(k) = NULL ORDER BY 1 LIMIT 2), w AS (SELECT id, id - id AS n FROM a UNION ALL SELECT 12, n / n FROM w) SELECT y.id FROM w x LEFT JOIN w y ON true WHERE x.id IN (SELECT z.id FROM a CROSS JOIN never JOIN w z ON a.id = z.id)
