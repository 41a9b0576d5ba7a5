-- What columns are called.
SELECT 1, 'a', NULL, true, 1.5, -2147483648, 2147483648, -(3)
SELECT id::text, 1::int, '1'::numeric(4,1), DATE '2024-01-01', INTERVAL '1 day', 'ab'::varchar(1), (id), a.k, public.a.s FROM a
SELECT CASE WHEN id > 1 THEN x END, CASE id WHEN 1 THEN 0 ELSE x END, coalesce(x, 0), nullif(k, 1), abs(x)::int FROM a
SELECT extract(year FROM d), substring(s FROM 2 FOR 1), substr(s, 2), substring(s FOR 2), position('o' IN s), ceil(x), ceiling(x), floor(x) FROM a
SELECT trim(s), trim(LEADING 'o' FROM s), trim(TRAILING 'e' FROM s), trim(BOTH 'o' FROM s), ltrim(s, 'o'), s || id FROM a
SELECT trim(BOTH FROM s), trim(LEADING FROM s), trim(FROM s) FROM a
SELECT (SELECT max(k) FROM b), (SELECT 1 AS one), (SELECT 2), EXISTS (SELECT 1), NOT EXISTS (SELECT 1), (VALUES (4)), (SELECT * FROM nothing)
SELECT ID AS "Mixed Case", K kay, "s" FROM A
SELECT id AS order, k AS from, x AS year, s AS value, d AS date FROM a
SELECT date, year, month, value, name, key, type, time, position, count, status, level FROM (SELECT 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12) q(date, year, month, value, name, key, type, time, position, count, status, level)
SELECT top, sample, offset_, start, filter, interval, timestamp, text, format, view, index, source, rank, period, final, prior, match, convert, extract, floor, struct, map, exists FROM (SELECT 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23) q(top, sample, offset_, start, filter, interval, timestamp, text, format, view, index, source, rank, period, final, prior, match, convert, extract, floor, struct, map, exists)
SELECT sort.id, cluster.k, top.z FROM a sort, b cluster, c top WHERE sort.id = cluster.id AND top.k = 4
SELECT q.*, * FROM (SELECT id, k FROM a) q(first)
SELECT * FROM (VALUES (1, 'a'), (2.5, NULL), (NULL, 'c')) v
VALUES (2, '2024-01-01'), (1, DATE '2023-01-01') ORDER BY column1
WITH a AS (SELECT id + 1 AS id FROM a), w(n) AS (SELECT id FROM a) SELECT * FROM w, w AS v WHERE w.n < v.n
WITH w AS MATERIALIZED (SELECT k FROM a) SELECT * FROM (WITH w AS (SELECT k + 1 AS k FROM w) SELECT * FROM w) q
TABLE c

-- What names refer to.
SELECT k AS id FROM a ORDER BY id, a.id
SELECT k + 1 AS j, count(*) FROM a GROUP BY j ORDER BY j DESC
SELECT id / 2 AS id, count(*) FROM a GROUP BY id
SELECT (k + 1) * 2, count(*) FROM a GROUP BY k + 1
SELECT k, s FROM a GROUP BY (k, s)
SELECT 1 FROM a GROUP BY ()
SELECT s FROM a ORDER BY x DESC NULLS LAST, id

-- Mistakes.
SELECT k FROM a, b
SELECT nope FROM a
SELECT a.nope FROM a
SELECT q.id FROM a
SELECT a.id FROM a q
SELECT * FROM nope
SELECT * FROM a, a
SELECT * FROM a, (SELECT a.id) q
SELECT * FROM a, b JOIN c ON c.k = a.k
SELECT * FROM a q(a, b, c, d, e, f)
SELECT id FROM a GROUP BY k
SELECT id, count(*) FROM a
SELECT (SELECT max(y) FROM b WHERE b.id = a.id) FROM a GROUP BY k
SELECT count(*) FROM a GROUP BY 1
SELECT id FROM a WHERE count(*) > 1
SELECT sum(count(*)) FROM a
SELECT id FROM a ORDER BY 2
SELECT id, k AS id FROM a ORDER BY id
SELECT DISTINCT id FROM a ORDER BY k
SELECT id FROM a WHERE k
SELECT id FROM a WHERE s = 1
SELECT id FROM a WHERE id = 'x'
SELECT CASE WHEN true THEN id ELSE d END FROM a
SELECT sum(s) FROM a
SELECT min(ok) FROM c
SELECT nope(1)
SELECT 1::nope
SELECT id FROM a LIMIT -1
SELECT id FROM a UNION SELECT id, k FROM b
SELECT id FROM a UNION SELECT t FROM b
SELECT (SELECT id, k FROM a)
SELECT id FROM a WHERE id IN (SELECT id, k FROM b)
SELECT *
SELECT id FROM a WHERE
SELECT id, FROM a
SELECT 1 / 0 FROM nothing
-- A name has at most 63 bytes.
SELECT nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnna FROM (SELECT id AS nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnb FROM a) s
WITH nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnna AS (SELECT id AS "éééééééééééééééééééééééééééééééééééééééé" FROM a) SELECT nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnb.* FROM nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnc
SELECT nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnna FROM (SELECT id AS nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnna, k AS nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnb FROM a) s
