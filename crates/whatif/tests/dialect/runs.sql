-- The rows that are made from one row come together, and in their own order. Where PostgreSQL would sort the rows to group
-- them, and so shuffle them, only one key is taken.
SELECT id, array_agg(m)::text FROM a, unnest(ARRAY[9, id, 4, k]) m GROUP BY id
SELECT id, string_agg(m, ',') FROM a, string_to_table('z,' || s || ',b', ',') m GROUP BY id
SELECT id, jsonb_agg(m)::text FROM a, jsonb_array_elements(jsonb_build_array(30, x, 10)) m GROUP BY id
SELECT id, json_agg(m)::text FROM a, json_array_elements(json_build_array(30, id, 10)) m GROUP BY id
SELECT id, array_agg(m)::text FROM (SELECT id, unnest(ARRAY[9, id, 4]) AS m FROM a) s GROUP BY id
WITH s AS (SELECT id, m FROM a, generate_series(id + 2, id, -1) m) SELECT id, array_agg(m)::text FROM s GROUP BY id
SELECT id, array_agg(m)::text FROM a LEFT JOIN unnest(CASE WHEN id > 1 THEN ARRAY[9, id, 4] END) m ON true GROUP BY id
SELECT id, array_agg(m)::text FROM a LEFT JOIN unnest(ARRAY[9, id, 4]) m ON m <> 2 GROUP BY id
SELECT id, array_agg(m * 10 + n)::text FROM a, unnest(ARRAY[9, id]) m, unnest(ARRAY[m, 0, 7]) n GROUP BY id
SELECT id, array_agg(m)::text FROM a, generate_series(id + 2, id, -1) WITH ORDINALITY g (m, n) GROUP BY id
SELECT id, array_agg(m)::text FROM a CROSS JOIN LATERAL (VALUES (9), (id), (4)) v (m) GROUP BY id
SELECT id, array_agg(m)::text FROM a, LATERAL (SELECT 9 AS m UNION ALL SELECT id) v GROUP BY id
SELECT id, array_agg(m)::text FROM a, unnest(ARRAY[9, 2, 4]) m WHERE id = 2 GROUP BY id
SELECT id, array_agg(m)::text FROM a CROSS JOIN (SELECT id AS m FROM b ORDER BY id DESC) s WHERE id < 5 GROUP BY id
SELECT a.id, array_agg(m)::text FROM a, LATERAL (SELECT b.id AS m FROM b WHERE a.id > 0 ORDER BY 1 DESC) s WHERE a.id = 5 GROUP BY 1
SELECT a.id, array_agg(m)::text FROM a, LATERAL (SELECT b.id AS m FROM b WHERE b.k = a.k ORDER BY b.id DESC) s GROUP BY 1
SELECT a.id, array_agg(m)::text FROM a, LATERAL (SELECT b.id AS m FROM b WHERE b.id > a.id ORDER BY 1 DESC LIMIT 3) s WHERE a.id = 1 GROUP BY 1
SELECT a.id, array_agg(m)::text FROM a, LATERAL (SELECT m FROM unnest(ARRAY[9, a.id, 4]) m WHERE m > 1) s GROUP BY 1
SELECT a.id, array_agg(m)::text FROM a, b, unnest(ARRAY[9, b.id, 4]) m WHERE a.id = b.id AND b.y = 1.5 GROUP BY 1
SELECT id, array_agg(m)::text, sum(m) FROM a, unnest(ARRAY[9, id, 4]) m WHERE id = 2 GROUP BY ROLLUP (id)
SELECT id, m, row_number() OVER (), lag(m) OVER () FROM a, unnest(ARRAY[9, id, 4]) m WHERE id = 5
SELECT DISTINCT ON (id) id, m FROM a, unnest(ARRAY[9, id, 4]) m WHERE id = 2 ORDER BY id
SELECT m FROM a, unnest(ARRAY[9, id, 4]) m WHERE id = 5 LIMIT 4
SELECT m FROM a LEFT JOIN unnest(ARRAY[9, id, 4]) m ON true WHERE id = 2 OFFSET 1
SELECT id, (SELECT m FROM b, unnest(ARRAY[9, 1, 4]::bigint[] || b.id) m WHERE b.id = a.id AND m >= 4 LIMIT 1) FROM a
SELECT ARRAY(SELECT unnest(ARRAY[9, id, 4]) FROM a WHERE id = 5)::text
SELECT array_agg(m)::text FROM (SELECT id FROM a ORDER BY id DESC) s, unnest(ARRAY[9, id, 4]) m
SELECT array_agg(m)::text FROM (SELECT max(id) FROM a) s, unnest(ARRAY[9, max, 4]) m
SELECT array_agg(id)::text FROM (SELECT 1) one, (SELECT id FROM a ORDER BY id DESC) s
SELECT array_agg(m)::text FROM (SELECT unnest(ARRAY[9, id]) AS m FROM a WHERE id = 2 UNION ALL SELECT 0) s
-- An aggregate's own order is not its neighbour's.
SELECT array_agg(id)::text, array_agg(DISTINCT s)::text FROM (SELECT * FROM a ORDER BY id DESC) a
SELECT string_agg(s, ',' ORDER BY s), string_agg(s, ',') FROM (SELECT * FROM a ORDER BY id DESC) a
SELECT id, array_agg(m)::text, jsonb_agg(m ORDER BY m)::text FROM a, unnest(ARRAY[9, id, 4]) m WHERE id = 5 GROUP BY id
-- A round keeps the order of the one before, whatever its step computes.
WITH RECURSIVE r (id, n) AS ((SELECT id, 0 FROM a ORDER BY id DESC) UNION ALL SELECT id, n + 1 + (SELECT count(*) FROM b WHERE b.id < n)::integer FROM r WHERE n < 2) SELECT array_agg(id)::text FROM r
WITH RECURSIVE r (id, n, z) AS ((SELECT id, 0, 0 FROM a ORDER BY id DESC) UNION ALL SELECT id, n + 1, (SELECT z FROM c WHERE c.k <= id ORDER BY k DESC LIMIT 1) FROM r WHERE n < 1) SELECT id, n FROM r LIMIT 7
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n * 10 + g FROM r, generate_series(3 + n - n, 1, -2) g WHERE n < 500) SELECT array_agg(n)::text FROM r
WITH RECURSIVE r (n) AS (VALUES (2), (1), (2) UNION ALL SELECT unnest(ARRAY[n * 10 + 7, n * 10]) FROM r WHERE n < 50) SELECT array_agg(n)::text FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT unnest(ARRAY[n + 2, n + 1]) FROM r WHERE n < 6) SELECT array_agg(n)::text FROM r
WITH RECURSIVE r (n) AS (SELECT id FROM a WHERE id = 2 UNION ALL SELECT n * 10 + m FROM r, LATERAL (VALUES (n % 2 + 7), (0)) v (m) WHERE n < 50) SELECT n FROM r LIMIT 5
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT v.m FROM r, (VALUES (9), (5), (7)) v (m) WHERE n = 1) SELECT array_agg(n)::text FROM r
SELECT id, (WITH RECURSIVE r (n) AS (SELECT id UNION ALL SELECT unnest(ARRAY[n * 10 + 7, n * 10]) FROM r WHERE n < 30) SELECT array_agg(n)::text FROM r) FROM a
-- A run outlasts any join, and a window or a sort whose keys do not read its members.
SELECT array_agg(m)::text FROM (SELECT id FROM a WHERE id = 1) o LEFT JOIN (SELECT id, m FROM a, unnest(ARRAY[9, id, 4]) m) s USING (id)
SELECT array_agg(m)::text FROM (SELECT id FROM a WHERE id = 1) o JOIN (SELECT id, unnest(ARRAY[9, id, 4]) AS m FROM a) s ON s.id = o.id
SELECT array_agg(m)::text FROM (SELECT id, m FROM a, unnest(ARRAY[9, id, 4]) m) s RIGHT JOIN (SELECT id FROM a WHERE id = 1) o USING (id)
SELECT array_agg(m)::text FROM (SELECT id, m FROM a, unnest(ARRAY[9, id, 4]) m WHERE id = 2) s FULL JOIN (SELECT max(k) FROM nothing) o ON max = s.id
SELECT array_agg(m)::text FROM (SELECT m, count(*) OVER (PARTITION BY id) AS n FROM a, unnest(ARRAY[9, id, 4]) m WHERE id = 2) s WHERE n > 1
SELECT id, array_agg(m)::text FROM (SELECT id, m FROM a, unnest(ARRAY[9, id, 4]) m WHERE id < 3 ORDER BY id) s GROUP BY id
SELECT array_agg(m ORDER BY id DESC)::text FROM a, unnest(ARRAY[9, id, 4]) m WHERE id = 2
SELECT m, row_number() OVER (ORDER BY id) FROM a, unnest(ARRAY[9, id, 4]) m WHERE id = 2
SELECT DISTINCT ON (k) m FROM a, unnest(ARRAY[9, id, 4]) m WHERE id = 1 ORDER BY k, id
SELECT id, unnest(ARRAY[9, id, 4]) FROM a ORDER BY id LIMIT 4
SELECT id, unnest(ARRAY[9, id, 4]) FROM a ORDER BY 1 DESC
SELECT unnest(ARRAY['z', s, 'b']), count(*) FROM a WHERE s > '' GROUP BY s ORDER BY s OFFSET 1
SELECT array_agg(m)::text FROM (SELECT unnest(ARRAY[9, id, 4]) AS m FROM a ORDER BY id) s
SELECT a.id, m FROM a, LATERAL (SELECT id AS m FROM b WHERE b.id > a.id ORDER BY 1 DESC LIMIT 2) s WHERE a.id < 3 ORDER BY a.id
SELECT id, unnest(ARRAY[9, id, 4]) AS m FROM a WHERE id < 3 ORDER BY id, m
-- A client's limit takes any rows whose runs are not empty.
SELECT m FROM a, unnest(ARRAY[9, 2, 4]) m WHERE id = 5 AND m > id - 3 LIMIT 1
SELECT m, g FROM a, unnest(ARRAY[9, 2]) m, generate_series(7, 7) g WHERE id = 3 AND g > id LIMIT 1
SELECT count(*) FROM (SELECT id FROM a JOIN (VALUES (9), (2)) v (m) ON m < id LIMIT 3) s
-- A subquery's column is computed only for the rows that get to it.
SELECT id, array_agg(CASE WHEN id <> 2 THEN q * m END)::text FROM (SELECT id, 6 / (id - 2) AS q FROM a WHERE id < 4) s, generate_series(1, 2) m GROUP BY id
SELECT array_agg(q * m)::text FROM (SELECT id, 6 / (id - 2) AS q FROM a WHERE id < 3) s CROSS JOIN unnest(ARRAY[9, 4]) m JOIN (SELECT 1 AS id) o USING (id)
SELECT m FROM (SELECT id, 6 / (id - 2) AS q FROM a) s, unnest(ARRAY[9, 4]) m WHERE id = 2 AND CASE WHEN id <> 2 THEN q > m ELSE true END LIMIT 1
SELECT id, array_agg(m)::text FROM a CROSS JOIN (SELECT id AS m FROM b ORDER BY id DESC) s GROUP BY id
