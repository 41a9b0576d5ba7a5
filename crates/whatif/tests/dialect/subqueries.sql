SELECT id, k IN (SELECT k FROM b), k NOT IN (SELECT k FROM b WHERE k > 0), k IN (SELECT k FROM nothing) FROM a
SELECT id FROM a WHERE k NOT IN (SELECT k FROM b)
SELECT id FROM a WHERE k NOT IN (SELECT k FROM nothing)
SELECT id FROM a WHERE k NOT IN (SELECT k FROM b WHERE b.id >= a.id AND b.id < 8) OR id = 1
SELECT id, k > ALL (SELECT k FROM c WHERE k < 3), x < ANY (SELECT y FROM b WHERE b.k = a.k) FROM a
SELECT id, (id, k) IN (SELECT id, k FROM b), (id, k) NOT IN (SELECT id, k FROM b) FROM a
SELECT id FROM a WHERE (SELECT min(k) FROM c) IN (SELECT k FROM b WHERE b.id = a.id)
SELECT id, (SELECT count(*) + 1 FROM b WHERE b.k = a.k), (SELECT coalesce(sum(y), x) FROM b WHERE b.k = a.k AND a.id > 1) FROM a
SELECT id, (SELECT count(*) FROM b WHERE b.k < a.k), (SELECT sum(y * a.x) FROM b), (SELECT a.id + 1) FROM a
SELECT id, (SELECT count(*) FROM b WHERE b.k = a.k HAVING count(*) < 2) FROM a
SELECT id, (SELECT count(*) FROM b WHERE b.k = a.k GROUP BY b.k) FROM a
SELECT id, (SELECT y FROM b WHERE b.k = a.k) FROM a
SELECT id, CASE WHEN k = 2 THEN (SELECT y FROM b WHERE b.k = a.k) END FROM a
SELECT id, (SELECT sum(10 / z) FROM c WHERE c.k = a.k) FROM a WHERE k <> 2
SELECT id, (SELECT y FROM b WHERE b.k = a.k ORDER BY y DESC LIMIT 1), (SELECT t FROM b WHERE b.id > a.id ORDER BY id, t LIMIT 1 OFFSET 1) FROM a
SELECT id FROM a WHERE EXISTS (SELECT 1 / 0 FROM b WHERE b.k = a.k LIMIT 1)
SELECT id FROM a WHERE EXISTS (SELECT count(*) FROM b WHERE b.k = a.k)
SELECT id FROM a WHERE EXISTS (SELECT k FROM b WHERE b.k = a.k GROUP BY k HAVING count(*) > a.id)
SELECT id FROM a WHERE EXISTS (SELECT FROM b WHERE b.k = a.k AND NOT EXISTS (SELECT FROM c WHERE c.k = b.k AND c.z > a.id * 6))
SELECT id FROM a WHERE id IN (SELECT k FROM c WHERE z > a.id UNION SELECT a.k UNION ALL VALUES (a.k + 1))
SELECT id, (SELECT count(*) FROM b LEFT JOIN c ON c.k = b.k AND c.k = a.k) FROM a
SELECT id, (SELECT count(*) FROM (SELECT k FROM b WHERE id > a.id) p FULL JOIN c ON c.k = p.k) FROM a
SELECT id, (SELECT count(*) FROM c WHERE c.k::numeric < b.y) FROM b
SELECT k, (SELECT count(*) FROM b WHERE b.k = a.k), sum((SELECT count(*) FROM c WHERE c.k = a.id)) FROM a GROUP BY k
SELECT k FROM a GROUP BY k HAVING max(id) IN (SELECT id FROM b WHERE b.k = a.k)
SELECT (SELECT max(z) FROM c WHERE c.k = a.k) AS top, count(*) FROM a GROUP BY 1
SELECT id FROM a ORDER BY (SELECT count(*) FROM b WHERE b.k = a.k), id
SELECT a.id, b.id FROM a LEFT JOIN b ON b.k = a.k AND b.id IN (SELECT k FROM c) AND EXISTS (SELECT FROM c WHERE c.k = a.id)
SELECT a.id, b.y FROM a LEFT JOIN b ON b.k = a.k AND b.y = (SELECT max(y) FROM b m WHERE m.k = a.k)
SELECT a.id, b.y FROM a LEFT JOIN b ON b.k = a.k AND EXISTS (SELECT FROM c WHERE c.k = b.id AND c.k = a.id)
SELECT a.id, b.id FROM a JOIN b ON EXISTS (SELECT FROM c WHERE c.k = a.k AND c.k = b.k)
SELECT id, n FROM a, LATERAL (SELECT count(*) AS n FROM b WHERE b.k = a.k) q
SELECT a.id, q.* FROM a LEFT JOIN LATERAL (SELECT id, t FROM b WHERE b.k = a.k ORDER BY 1 DESC, 2 LIMIT 2) q ON true
SELECT a.id, q.* FROM a CROSS JOIN LATERAL (SELECT x * 2 AS twice, k) q
SELECT id FROM a WHERE x > (SELECT avg(x) FROM a) AND id = (SELECT id FROM b WHERE id = 2 GROUP BY id)
-- A lateral subquery sees the tables to its left from inside its own joins and subqueries.
SELECT a.id, l.n FROM a, LATERAL (SELECT count(*) AS n FROM b JOIN c ON c.k = b.k AND c.k = a.k) l
SELECT a.id, l.n FROM a JOIN LATERAL (SELECT count(*) AS n FROM (SELECT k FROM b WHERE b.k = a.k) s LEFT JOIN c ON c.k = s.k AND z > a.id) l ON true
SELECT id, (SELECT sum(n) FROM a i, LATERAL (SELECT count(*) AS n FROM b JOIN c ON c.k = b.k AND c.z > x) l WHERE i.k = a.k) FROM a
SELECT 1 FROM a, (SELECT count(*) FROM b JOIN c ON c.k = a.k) l
-- A window is keyed by a column of the outer query.
SELECT id, (SELECT sum(y) OVER (PARTITION BY a.k) FROM b WHERE b.id = 3), (SELECT lag(a.x, 0) OVER (ORDER BY a.id) FROM b WHERE b.id = 3) FROM a
SELECT id, (SELECT string_agg(t, a.s ORDER BY a.k, t) FROM b), (SELECT row_number() OVER (ORDER BY a.k)) FROM a
-- A call is misplaced on the left of IN.
SELECT sum(x) IN (SELECT y FROM b), count(*) FROM a GROUP BY 1
SELECT k FROM a GROUP BY k HAVING rank() OVER (ORDER BY k) <= ALL (SELECT k FROM b)
SELECT rank() OVER (ORDER BY k) IN (SELECT k FROM b) FROM a GROUP BY 1
SELECT count(*) OVER (PARTITION BY rank() OVER (ORDER BY k) IN (SELECT k FROM b)) FROM a
SELECT bool_or(rank() OVER (ORDER BY k) IN (SELECT k FROM b)) OVER () FROM a
-- A guard keeps rows from a subquery.
SELECT k, CASE WHEN z <> 0 THEN (SELECT max(id) FROM a WHERE a.id = 30 / z) END FROM c
SELECT k FROM c WHERE z = 0 OR EXISTS (SELECT FROM a WHERE a.id = 30 / z)
SELECT k, CASE WHEN z <> 0 THEN 30 / z IN (SELECT id FROM a) END, z = 0 OR (k, 30 / z) NOT IN (SELECT k, id FROM a) FROM c
SELECT k, CASE WHEN z = 0 THEN 0 WHEN 30 / z <> 10 THEN (SELECT sum(id / (z - 3)) FROM a WHERE a.id > c.k) END FROM c
SELECT k, CASE WHEN z > 99 THEN (SELECT sum(10 / z) FROM c) END, coalesce(k, z, (SELECT 1 / z FROM c WHERE k = 2 AND ok IS NULL)) FROM c
SELECT k, CASE WHEN z > 99 THEN k IN (SELECT 10 / z FROM c) END, id > 0 OR EXISTS (SELECT FROM c i WHERE 10 / i.z = a.k) FROM a JOIN c USING (k)
SELECT id, CASE WHEN id > 99 THEN (SELECT max(n) FROM (SELECT 1 / count(*) AS n FROM c WHERE 1 / z > 0) s) END FROM a
SELECT k, CASE WHEN z = 3 THEN (SELECT sum(10 / z) FROM c) END FROM c
SELECT k, CASE WHEN z = 3 THEN (SELECT sum(10 / z) FROM c WHERE z > 0) END FROM c
-- No condition fails on a row that a materialised query has left out.
WITH w AS MATERIALIZED (SELECT * FROM c WHERE k IN (SELECT k FROM c WHERE ok)) SELECT k FROM w WHERE 10 / z > 0
WITH w AS (SELECT * FROM c JOIN (VALUES (1), (4)) v(k) USING (k)) SELECT p.k FROM w p, w q WHERE 10 / p.z > 0
WITH w AS MATERIALIZED (SELECT * FROM c JOIN (VALUES (1), (4)) v(k) USING (k)) SELECT * FROM (SELECT 10 / z AS q FROM w UNION ALL SELECT 1) s WHERE q > 0
-- What is computed twice is made independent of the order of rows.
WITH w AS (SELECT k, max(y) AS top, min(y::float8) AS low, max(y * INTERVAL '1 day') AS span FROM b WHERE id > 1 GROUP BY k) SELECT * FROM w WHERE top >= (SELECT min(top) FROM w)
SELECT y + 0.000, (SELECT count(*) FROM c WHERE z > y) FROM (SELECT DISTINCT -y AS y FROM b ORDER BY 1 LIMIT 3) s
SELECT k, CASE WHEN z <> 0 THEN (SELECT max(id) FROM a WHERE id = 30 / z) IN (SELECT id FROM b) END FROM c
-- No row asks for the subquery: at all, or under the scenario.
SELECT (SELECT sum(1 / z) FROM c), k IN (SELECT 1 / z FROM c) FROM nothing
SELECT id, (SELECT 1 / z FROM c WHERE k = 2 AND ok IS NULL) FROM a WHERE id + k > 99 UNION ALL SELECT k, z FROM c
SELECT id, (SELECT sum(1 / (z - 5)) FROM c) FROM b WHERE id = 7
SELECT id FROM b WHERE id + k = 10 AND id > ALL (SELECT 1 / (z - 5) FROM c)
SELECT k, CASE WHEN z <> 0 THEN (SELECT count(*) FROM generate_series(1, 4, z)) END, CASE WHEN z > 99 THEN (SELECT count(*) FROM c, generate_series(1, 4, z)) END FROM c
SELECT k, CASE WHEN z <> 0 THEN (SELECT max(n) FROM (SELECT ntile(z) OVER () AS n FROM a) w) END FROM c
SELECT k, CASE WHEN k < 2 THEN (SELECT percentile_disc(c.k) WITHIN GROUP (ORDER BY id) FROM a) END FROM c
SELECT c.k, a.id FROM c LEFT JOIN a ON z <> 0 AND a.id > (SELECT min(id / z) FROM b)
SELECT c.k, l.n FROM c, LATERAL (SELECT CASE WHEN z <> 0 THEN (SELECT max(30 / z + b.id) FROM b WHERE b.k = a.k) END AS n FROM a) l
SELECT k, (SELECT count(*) FROM a WHERE z = 0 OR EXISTS (SELECT FROM b WHERE b.id = 30 / z)) FROM c
SELECT id, id > ALL ((SELECT k FROM b WHERE b.id < 3) UNION (SELECT 2)) AS above, id = ANY ((SELECT k FROM c) ORDER BY 1 LIMIT 1) AS least FROM a

-- A column of a subquery in FROM is computed only for the rows that it is read for.
SELECT k, CASE WHEN z <> 0 THEN q END FROM (SELECT k, z, (SELECT sum(id / z) FROM a WHERE a.k = c.k) AS q FROM c) s
SELECT k, CASE WHEN z <> 0 THEN q END FROM (SELECT k, z, (SELECT max(id) FROM a WHERE id = 30 / z) AS q FROM c) s
SELECT k, q, rank() OVER (ORDER BY q) FROM (SELECT k, z, (SELECT sum(id / z) FROM a WHERE a.k = c.k) AS q FROM c) s WHERE z <> 0
SELECT k FROM (SELECT k, z, (SELECT sum(id / z) FROM a WHERE a.k = c.k) AS q FROM c) s WHERE z = 0 OR q > 0
WITH w AS (SELECT k, z, q + 1 AS r FROM (SELECT k, z, (SELECT sum(id / z) FROM a WHERE a.k = c.k) AS q FROM c) s) SELECT sum(r) FILTER (WHERE z > 0) FROM w
SELECT k, CASE WHEN z <> 0 THEN (SELECT count(*) FROM b WHERE b.id > q) END FROM (SELECT k, z, (SELECT sum(id / z) FROM a WHERE a.k = c.k) AS q FROM c) s
SELECT k, CASE WHEN z <> 0 THEN q IN (SELECT id FROM b) END FROM (SELECT k, z, 30 / z AS q FROM c) s
SELECT q FROM (SELECT k, 30 / z AS q FROM c) s WHERE k IN (SELECT id FROM b WHERE id <> 2)
SELECT id, q FROM (SELECT id FROM b WHERE id <> 2) b LEFT JOIN (SELECT k, 30 / z AS q FROM c) s ON k = id
SELECT id, CASE WHEN id > 0 THEN q END FROM b LEFT JOIN (SELECT id, k + 30 / coalesce(id, 0) AS q FROM a) s USING (id)

-- A correlated subquery sees only the rows that match an outer one.
SELECT id, (SELECT count(*) FROM c WHERE c.k = b.id AND 30 / z > 1) FROM b WHERE id <> 2
SELECT id, CASE WHEN id <> 2 THEN (SELECT count(*) FROM c WHERE c.k = b.id AND 30 / z > 1) END FROM b
SELECT id, (SELECT count(*) FROM c WHERE c.z > b.id AND 30 / z > 1) FROM b
SELECT id FROM b WHERE id <> 2 AND 3 IN (SELECT 30 / z FROM c WHERE c.k = b.id)
SELECT (SELECT sum(1 / z) FROM c) FROM a LIMIT 0
SELECT id, (SELECT sum(r) FROM (SELECT k, sum(30 / z) AS r FROM c GROUP BY k) w WHERE k > b.id) FROM b WHERE id > 1
SELECT id, (SELECT count(*) FROM (SELECT DISTINCT k, 30 / z AS r FROM c) w WHERE k = b.id AND r > 2) FROM b WHERE id <> 2
SELECT id, CASE WHEN id <> 2 THEN (SELECT max(r) FROM (SELECT k, sum(30 / z) OVER (PARTITION BY k) AS r FROM c) w WHERE k = b.id) END FROM b
SELECT id, (SELECT max(r) FROM (SELECT k, 30 / z AS r FROM c UNION SELECT k, 1 FROM c) w WHERE k = b.id) FROM b WHERE id <> 2
SELECT id, 3 NOT IN (SELECT 30 / z FROM c WHERE c.k + 1 = b.id + 1) FROM b WHERE id <> 2
SELECT id, (SELECT sum(30 / z) FROM c WHERE z <> 0 AND 30 / z = b.id) + (SELECT max(30 / z) FROM c WHERE k = b.id) FROM b WHERE id <> 2

-- Nor is it run for a row that a condition further out drops.
SELECT q FROM (SELECT z, (SELECT sum(id / z) FROM a) AS q FROM c UNION ALL SELECT 7, 7) s WHERE z > 0
SELECT id, q FROM b LEFT JOIN (SELECT k, z, (SELECT sum(id / z) FROM a) AS q FROM c) s ON s.k = b.id AND z + 1 > 1
SELECT q FROM (SELECT id, (SELECT sum(r) FROM (SELECT DISTINCT k, 30 / z AS r FROM c) w WHERE k = b.id) AS q FROM b UNION ALL SELECT 7::bigint, 7) s WHERE id + 1 <> 3
SELECT q FROM c, LATERAL (SELECT sum(id / z) AS q FROM a) s WHERE z > 0
SELECT q FROM c LEFT JOIN LATERAL (SELECT id / z AS q FROM a ORDER BY 1 LIMIT 2) s ON true WHERE z > 0
SELECT q FROM (SELECT z, sum((SELECT sum(id / z) FROM a)) AS q FROM c GROUP BY z) s WHERE z > 0


-- Arithmetic in a test of existence
SELECT id, EXISTS (SELECT FROM c WHERE c.k = a.k AND 3 - c.z * a.id < -20) FROM a
SELECT id FROM a WHERE NOT EXISTS (SELECT FROM a other WHERE other.d + INTERVAL '30 days' <= a.d)
SELECT id FROM a WHERE EXISTS (SELECT FROM c WHERE c.k = a.k AND c.z * 1000000000 < -a.id)
