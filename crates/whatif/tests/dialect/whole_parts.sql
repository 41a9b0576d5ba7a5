-- What PostgreSQL computes though no row needs it. Of the rows of `a`, those with an `id` up to 3 have a text that is no integer.
SELECT id FROM a, jsonb_to_record(to_jsonb(a)) r (s int) ORDER BY id DESC LIMIT 1
SELECT id FROM a, jsonb_to_record(to_jsonb(a)) r (s int) WHERE id = 2 LIMIT 1
SELECT id FROM a, jsonb_to_record(to_jsonb(a)) r (s int) WHERE id = 4 LIMIT 1
SELECT id FROM a, jsonb_to_record(to_jsonb(a)) r (s int) WHERE id = 4 ORDER BY d LIMIT 1
SELECT id FROM a, jsonb_to_record(jsonb_build_object('n', 100000 * (id - 1))) r (n smallint) WHERE id < 3 LIMIT 2
SELECT 1 FROM a, jsonb_to_record(jsonb_build_object('n', 100000 * (id - 1))) r (n smallint) WHERE id < 3 LIMIT 1
SELECT id FROM a LEFT JOIN jsonb_to_record(to_jsonb(a)) r (s int) ON true
SELECT count(*) FROM a LEFT JOIN jsonb_to_record(to_jsonb(a)) r (s int) ON id > 3
SELECT id FROM a LEFT JOIN jsonb_to_record(to_jsonb(a)) r (s int) ON false
SELECT id FROM a LEFT JOIN jsonb_to_record(to_jsonb(a)) r (s int) ON true WHERE id = 4
SELECT id FROM a LEFT JOIN LATERAL (SELECT count(*) FROM jsonb_to_record(to_jsonb(a)) r (s int)) l ON true
WITH w AS MATERIALIZED (SELECT id, 1 / (id - 2) AS q FROM a) SELECT id FROM w WHERE id = 2 LIMIT 1
WITH w AS MATERIALIZED (SELECT id, 1 / (id - 2) AS q FROM a) SELECT id FROM w WHERE id = 1 LIMIT 1
-- No condition moves into a recursion.
WITH RECURSIVE r (id, n, q) AS (SELECT id, 0, 0 FROM a UNION ALL SELECT id, n + 1, 6 / (id - 2) FROM r WHERE n < 2) SELECT sum(q) FROM r WHERE id = 1
WITH RECURSIVE r (id, n, q) AS (SELECT id, 0, 0 FROM a UNION ALL SELECT id, n + 1, 6 / (id - 2) FROM r WHERE n < 2) SELECT q FROM r JOIN c ON c.k = r.id WHERE c.k < 2
WITH RECURSIVE r (id, n, q) AS (SELECT id, 0, 0 FROM a UNION ALL SELECT id, n + 1, 6 / (id - 2) FROM r WHERE n < 2) SELECT q FROM r WHERE id = 1 ORDER BY n LIMIT 1
WITH RECURSIVE r (id, n, q) AS (SELECT id, 0, 6 / (id - 2) FROM a UNION ALL SELECT id, n + 1, q FROM r WHERE n < 2) SELECT n FROM r WHERE id > 2
WITH RECURSIVE r (id, n, q) AS (SELECT id, 0, 0 FROM a UNION ALL SELECT id, n + 1, 6 / (id - 2) FROM r WHERE n < 2) SELECT q FROM r WHERE id = 1 LIMIT 1
WITH RECURSIVE r (id, n, q) AS (SELECT id, 0, 0 FROM a UNION ALL SELECT id, n + 1, 6 / (id - 2) FROM r WHERE n < 2) SELECT (SELECT sum(q) FROM r WHERE id = 1) FROM nothing
WITH RECURSIVE r (id, k, n) AS (SELECT id, k, 0 FROM a UNION ALL SELECT id, k, n + 6 / coalesce(k - 2, 1) FROM r WHERE n = 0 AND id <> 3) SELECT sum(n) FROM r WHERE id = 1
SELECT id, (WITH RECURSIVE r (n, q) AS (SELECT 0, 0 UNION ALL SELECT n + 1, 6 / (id - 2) FROM r WHERE n < 2) SELECT sum(q) FROM r) FROM a WHERE id <> 2
-- Nor into the whole parts of its step.
WITH RECURSIVE w AS MATERIALIZED (SELECT id, 6 / (id - 3) AS q FROM a), r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r JOIN w ON id = n WHERE n < 2) SELECT n FROM r
WITH RECURSIVE w AS (SELECT id, 6 / (id - 3) AS q FROM a), r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r JOIN w ON id = n WHERE n < 2) SELECT n FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r JOIN a ON id = n, jsonb_to_record(to_jsonb(a)) f (s int)) SELECT n FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r, jsonb_to_record(jsonb_build_object('v', n * 10000)) f (v smallint) WHERE n < 4) SELECT n FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r, jsonb_to_record(jsonb_build_object('v', n * 10000)) f (v smallint) WHERE n < 5) SELECT n FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r LEFT JOIN jsonb_to_record(jsonb_build_object('v', n * 10000)) f (v smallint) ON true WHERE n < 5) SELECT n FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r, jsonb_to_record(jsonb_build_object('v', n * 10000)) f (v smallint) WHERE n < 5) SELECT n FROM r LIMIT 2
-- A step runs once after an empty seed.
WITH RECURSIVE r (n) AS (SELECT k FROM nothing UNION (SELECT n + 1 FROM r WHERE n < 7 UNION SELECT id FROM a WHERE id > 3)) SELECT n FROM r
WITH RECURSIVE r (n) AS (SELECT id FROM b WHERE id = 7 UNION (SELECT n + 1 FROM r WHERE n < 9 UNION ALL SELECT 8)) SELECT sum(n) FROM r
WITH RECURSIVE r (n) AS (SELECT k FROM nothing UNION ALL SELECT n + 1 / (id - 2) FROM r, a) SELECT n FROM r
SELECT id, (WITH RECURSIVE r (n) AS (SELECT id WHERE id > 8 UNION (SELECT n + 1 FROM r WHERE n < 4 UNION SELECT id)) SELECT count(*) FROM r) FROM a
