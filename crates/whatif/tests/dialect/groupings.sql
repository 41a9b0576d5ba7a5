-- Grouping sets.
SELECT k, s, sum(x), count(*), avg(id), max(d) FROM a GROUP BY ROLLUP (k, s)
SELECT k, t, sum(y), grouping(k), grouping(t, k) FROM b GROUP BY CUBE (k, t)
SELECT k, id, count(*) FROM a GROUP BY GROUPING SETS ((k), (id), (), (k, id), (k), ())
SELECT k, id, s, count(*) FROM a GROUP BY k, ROLLUP ((id, s)), GROUPING SETS ((), s)
SELECT k, id, s, count(*) FROM a GROUP BY GROUPING SETS (ROLLUP (k, (id, s)), CUBE (s), id)
SELECT k, count(*), sum(k), count(DISTINCT k) FROM nothing GROUP BY ROLLUP (k)
SELECT k, count(*) FROM nothing GROUP BY GROUPING SETS ((k), (k))
SELECT count(*) FROM nothing GROUP BY GROUPING SETS ((), ())
SELECT count(*) FROM a GROUP BY ()
SELECT k FROM a GROUP BY ROLLUP (k)
SELECT k, count(DISTINCT t), sum(DISTINCT id), count(*), sum(k), count(DISTINCT k) FROM b GROUP BY ROLLUP (k)
SELECT round(y, 3), count(*) FROM b GROUP BY ROLLUP (y)
SELECT k + 1 AS next, coalesce(s, 'all'), sum(id) FROM a GROUP BY ROLLUP (next, s) HAVING k + 1 IS NULL OR grouping(s) = 1
SELECT 'every' AS label, k, sum(id) FROM a GROUP BY ROLLUP (1, 2)
SELECT k, sum(x) FROM a GROUP BY ROLLUP (k) ORDER BY grouping(k) DESC, k
SELECT * FROM (SELECT k, s, sum(id) FROM a GROUP BY ROLLUP (k, s)) totals WHERE k IS NULL
SELECT k, grouping(k) FROM a GROUP BY k
SELECT k, s, rank() OVER (PARTITION BY grouping(k) + grouping(s), CASE WHEN grouping(s) = 0 THEN k END ORDER BY sum(id)) FROM a GROUP BY ROLLUP (k, s)
SELECT id, (SELECT count(*) FROM (SELECT t FROM b WHERE b.k = a.k GROUP BY ROLLUP (t)) groups) FROM a
SELECT k, (SELECT count(*) FROM b WHERE b.k = a.k) FROM a GROUP BY ROLLUP (k)
SELECT grouping(id) FROM a GROUP BY ROLLUP (k)
SELECT id FROM a GROUP BY ROLLUP (k)
SELECT k FROM a WHERE grouping(k) = 0 GROUP BY k
-- Aggregates of ordered values.
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY x), percentile_disc(0) WITHIN GROUP (ORDER BY s), percentile_disc(1) WITHIN GROUP (ORDER BY d DESC) FROM a
SELECT k, percentile_cont(0.3) WITHIN GROUP (ORDER BY x), percentile_cont(0.25) WITHIN GROUP (ORDER BY id DESC), sum(x) FROM a GROUP BY k
SELECT percentile_cont(0.4) WITHIN GROUP (ORDER BY d - TIMESTAMP '2024-01-01'), percentile_disc(NULL) WITHIN GROUP (ORDER BY id) FROM a
SELECT percentile_disc(0.07) WITHIN GROUP (ORDER BY n) FROM generate_series(1, 100) n
SELECT mode() WITHIN GROUP (ORDER BY k), mode() WITHIN GROUP (ORDER BY k DESC), mode() WITHIN GROUP (ORDER BY s) FILTER (WHERE id < 5) FROM a
SELECT mode() WITHIN GROUP (ORDER BY k), percentile_disc(0.5) WITHIN GROUP (ORDER BY k), string_agg(k::text, '') FROM nothing
SELECT k, ok, percentile_disc(0.5) WITHIN GROUP (ORDER BY z), mode() WITHIN GROUP (ORDER BY ok), count(*), count(DISTINCT z) FROM c GROUP BY CUBE (k, ok)
SELECT k, percentile_disc(0.5) WITHIN GROUP (ORDER BY k), count(*) FROM nothing GROUP BY ROLLUP (k)
SELECT p, percentile_disc(p) WITHIN GROUP (ORDER BY x) FROM a, generate_series(0, 1, 0.25) p GROUP BY p
SELECT id, (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY b.id) FROM b WHERE b.k = a.k) FROM a
SELECT percentile_disc(1.5) WITHIN GROUP (ORDER BY id) FROM a
SELECT percentile_disc(x) WITHIN GROUP (ORDER BY id) FROM a
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY s) FROM a
SELECT k, string_agg(s, ', ' ORDER BY id DESC), string_agg(id::text, NULL ORDER BY x, id), count(*) FROM a GROUP BY k
SELECT string_agg(DISTINCT t, '+'), string_agg(DISTINCT t, '' ORDER BY t DESC), string_agg(t, id::text ORDER BY id, t) FILTER (WHERE id > 1) FROM b
SELECT k, string_agg(t, '' ORDER BY t) FROM b GROUP BY ROLLUP (k)
SELECT string_agg(s, '/') FROM (SELECT s FROM a ORDER BY x DESC, id) sorted
SELECT string_agg(id, ',') FROM a
SELECT string_agg(DISTINCT s, ',' ORDER BY id) FROM a
-- Each output column is a key of its own.
SELECT k AS p, k AS q, count(*) FROM a GROUP BY GROUPING SETS (p, q)
SELECT k + 1 AS p, k + 1 AS q, k + 1 AS r, grouping(k + 1), count(*) FROM a GROUP BY ROLLUP (1, 2)
SELECT 'x' AS p, 'x' AS q, count(*) FROM a GROUP BY CUBE (p, q)
SELECT 'all' AS source, count(*) FROM a GROUP BY ROLLUP (source) UNION ALL SELECT 'none', 0
SELECT 1 + 1 AS two, (1 + 1) * 2 AS four, count(*) FROM a GROUP BY ROLLUP (1)
SELECT coalesce(to_char(DATE '2026-01-01', 'YYYY'), 'all') AS year, count(*) FROM a GROUP BY ROLLUP (to_char(DATE '2026-01-01', 'YYYY'))
SELECT coalesce(concat('a', 'b'), 'all') AS source, count(*) FROM a GROUP BY ROLLUP (concat('a', 'b'))
SELECT (id + 1) * 2 AS n, count(*) FROM a GROUP BY ROLLUP ((id + 1) * 2)
SELECT (k) + 1 AS n, id, s, (x)::text AS t, count(*) FROM a GROUP BY k, CUBE ((k) + 1, (id, s), (x)::text)
SELECT (k) + 1 AS n, (id) * 2 AS m, count(*) FROM a GROUP BY GROUPING SETS ((k) + 1, (), ROLLUP ((id) * 2))
SELECT count(*) FROM a GROUP BY ROLLUP ((SELECT max(z) FROM c WHERE c.k = a.k))
-- A key that is a constant is NULL inside other expressions only if it may depend on the clock or on a setting.
SELECT DATE '2026-01-01' + 1 IS NULL, count(*) FROM a GROUP BY ROLLUP (DATE '2026-01-01' + 1)
SELECT current_date IS NULL, now() IS NULL, count(*) FROM a GROUP BY CUBE (current_date, now())
SELECT k, current_date > DATE '2000-01-01', count(*) FILTER (WHERE d < current_date) FROM a WHERE d < now() GROUP BY ROLLUP (k)
SELECT coalesce(to_char(now(), 'YYYY'), '') > '', count(*) FROM a GROUP BY ROLLUP (to_char(now(), 'YYYY'))
SELECT coalesce(extract(year FROM DATE '2026-01-01'), 0), count(*) FROM a GROUP BY ROLLUP (extract(year FROM DATE '2026-01-01'))
SELECT date_trunc('year', DATE '2026-02-01') IS NULL, count(*) FROM a GROUP BY ROLLUP (date_trunc('year', DATE '2026-02-01'))
SELECT INTERVAL '1 day' * 2 IS NULL, count(*) FROM a GROUP BY ROLLUP (INTERVAL '1 day' * 2)
SELECT TIMESTAMPTZ '2026-01-01'::date IS NULL, count(*) FROM a GROUP BY ROLLUP (TIMESTAMPTZ '2026-01-01'::date)
SELECT TIMESTAMPTZ '2026-01-02' - DATE '2026-01-01' IS NULL, count(*) FROM a GROUP BY ROLLUP (TIMESTAMPTZ '2026-01-02' - DATE '2026-01-01')
SELECT CASE WHEN false THEN k ELSE 1 END IS NULL, count(*) FROM a GROUP BY ROLLUP (CASE WHEN false THEN k ELSE 1 END)
-- Values that differ only in their sign are distinct.
SELECT variance(DISTINCT id - 3), stddev_pop(DISTINCT x), var_pop(DISTINCT k) FILTER (WHERE id > 1), stddev(DISTINCT -id) FROM a
SELECT k, var_samp(DISTINCT id - 2), var_pop(DISTINCT id * 0) FROM b GROUP BY ROLLUP (k)
-- A subquery, and the opposite of a test, read a key's columns and not the key.
SELECT id, (SELECT a.k + 1 FROM c LIMIT 1) AS next, k + 1 IN (SELECT 2) AS is_two FROM a GROUP BY id, ROLLUP (k + 1, k)
SELECT k IS NOT NULL AS p, s NOT LIKE 'o%' AS q, NOT k = 1 AS r FROM a GROUP BY ROLLUP ((k, s), (k IS NULL, s LIKE 'o%', k = 1))
-- The arguments of grouping are keys, whatever they read.
SELECT grouping(d < current_date), grouping(mod(k, 2)), count(*) FROM a GROUP BY ROLLUP (d < current_date, mod(k, 2))
-- Another spelling is another expression.
SELECT mod(k, 2) AS m, k % 2 + 1 AS n, abs(k) AS p, @ k AS q FROM a GROUP BY ROLLUP (k, k % 2, abs(k))
SELECT substr(s, 2) AS p, char_length(s) AS q, strpos(s, 'o') AS r FROM a GROUP BY ROLLUP (s, (substring(s FROM 2), length(s), position('o' IN s)))
SELECT CASE k WHEN 1 THEN 'one' END AS p, CASE k + 1 WHEN 2 THEN 'two' END AS q FROM a GROUP BY ROLLUP (k, k = 1, k + 1)
SELECT current_timestamp IS NULL AS p, transaction_timestamp() IS NULL AS q, now() IS NULL AS r FROM a GROUP BY ROLLUP (now(), current_timestamp)
SELECT abs(x), ceiling(abs(x)), sum(abs(x)), rank() OVER (ORDER BY abs(x)) FROM a GROUP BY ROLLUP (abs(x)) HAVING abs(x) > 0
-- A cast to the type that a value has makes no other key.
SELECT k, s, d, count(*) FROM a GROUP BY GROUPING SETS ((k::integer, s::text), (k, d), (s, d::date))
-- A key may be an AND or an OR.
SELECT count(*) > 1 OR (k > 1 OR id > 3) AS any_holds FROM a GROUP BY k > 1 OR id > 3
-- An AND takes over the operands of an AND inside it, which is then no key.
SELECT id > 0 AND k BETWEEN 1 AND 2 AS p, k BETWEEN 1 AND 2 AND true AS q FROM a GROUP BY ROLLUP (id, k, k BETWEEN 1 AND 2)
SELECT (k > 1 AND id > 2) AND true AS p FROM a GROUP BY ROLLUP (id, k, k > 1 AND id > 2)
-- An output column is the key that has the same casts.
SELECT t::text AS p, t, count(*) FROM b GROUP BY GROUPING SETS (t, 1)
SELECT t::text AS p, t, count(*) FROM b GROUP BY GROUPING SETS (t, (2, k))
SELECT t::text AS p, t, count(*) FROM b GROUP BY GROUPING SETS (t::text, (2, k))
SELECT grouping(rank() OVER ()) FROM a GROUP BY ROLLUP (k)
-- Keys are found after the constants have been folded, and each NOT has been moved inwards.
SELECT k + (1 + 1) AS p, coalesce(NULL, k + 2) + 1 AS q, k + 2::bigint AS r FROM a GROUP BY k, ROLLUP (k + 2)
SELECT x + 2 AS p, x + 2.0 AS q, x * (1.0 + 1.0) AS r, x * 2.0::numeric(5,1) AS t FROM a GROUP BY x, ROLLUP ((x + 2::numeric, x * 2.0))
SELECT k <> 1 AS p, k = 1 AS q, NOT k >= 2 AS r, (k < 2) = false AS t FROM a GROUP BY k, ROLLUP ((NOT k = 1, k < 2))
SELECT NOT (k = 1 OR id > 2) AS p, id > 0 AND NOT (k = 1 OR id > 2) AS q FROM a GROUP BY k, id, ROLLUP (k <> 1 AND id <= 2)
SELECT k IS NOT DISTINCT FROM 1 AS p, NOT ok IS TRUE AS q, ok IS DISTINCT FROM true AS r FROM c GROUP BY k, ok, ROLLUP ((k IS DISTINCT FROM 1, ok IS NOT TRUE))
SELECT count(*) FROM a GROUP BY k, ROLLUP (k BETWEEN 1 AND 2) HAVING k BETWEEN 1 AND 2
SELECT m AT TIME ZONE 'UTC' AS p, m::timestamptz IS NULL AS q FROM (SELECT d::timestamp AS m FROM a) moments GROUP BY m, ROLLUP (m::timestamptz)
SELECT date_trunc('month', d AT TIME ZONE 'UTC') AS p, timezone('UTC', d) AS q FROM a GROUP BY d, ROLLUP (d AT TIME ZONE 'UTC')
SELECT k + (1 + 1) FROM a GROUP BY ROLLUP (k + 2)
SELECT k + 2 AS p, id % 2::bigint AS q FROM b GROUP BY k, id, ROLLUP ((coalesce(NULL, k + 2), id % 2))
SELECT id IN (1, 2) AS p, k IN (1, 2) AS q, k < 2 AS r FROM b GROUP BY id, k, ROLLUP ((id = ANY (ARRAY[1, 2]), k = ANY (ARRAY[1, 2]), k < ANY (ARRAY[2, 3])))
-- What the operands of an OR in HAVING have in common is taken out of it before the keys are looked for.
SELECT count(*) FROM a GROUP BY k, ROLLUP (k < 2 OR (k < 2) = true) HAVING k > 0 AND (k < 2 OR NOT k >= 2)
SELECT k, count(*) FROM a GROUP BY k, id, ROLLUP (k = 1 AND id = 1 OR k = 1 AND id = 2) HAVING k = 1 AND id = 1 OR k = 1 AND id = 2
SELECT k, count(*) FROM a GROUP BY k, id, ROLLUP (k = 1 AND id = 1) HAVING k = 1 AND id = 1 OR k = 1 AND id > 2
SELECT k, count(*) FROM a GROUP BY k, id, ROLLUP (k = 1 AND id = 1 OR id = 3) HAVING k = 1 AND id = 1 OR id = 3
-- A key that has a subquery is found only where it is all of an output column or of a sort key.
SELECT k IN (SELECT 1) AS p, k, count(*) FROM a GROUP BY ROLLUP (1, 2) HAVING (k IN (SELECT 1)) IS NOT NULL
SELECT k + (SELECT 1) AS p, coalesce(k + (SELECT 1), 0) AS q, k FROM a GROUP BY ROLLUP (k, k + (SELECT 1))
SELECT k, count(*) OVER (PARTITION BY k + (SELECT 1)) AS p, count(k + (SELECT 1)) OVER () AS q FROM a GROUP BY ROLLUP (k, k + (SELECT 1))
-- One key may be listed twice, and so may two that are planned alike.
SELECT k + 2 AS p, count(*) FROM a GROUP BY GROUPING SETS ((k + 2, id), ((a.k + 2)), ())
SELECT k <> 1 AS p, NOT k = 1 AS q, count(*) FROM a GROUP BY ROLLUP (k <> 1, NOT k = 1)
-- Before HAVING is factored it loses each AND that has a NULL. A key under another test is not factored.
SELECT k, count(*) FROM a GROUP BY k, id, ROLLUP (k = 1 AND id = 1) HAVING k = 1 AND id = 1 OR id = 2 AND NULL
SELECT k, count(*) FROM a GROUP BY k, id, ROLLUP (k = 1 AND id = 1) HAVING k = 1 AND id = 1 AND NULL OR (k = 1 AND id = 1) IS NULL
SELECT k, count(*) FROM a GROUP BY k, id, ROLLUP (k = 1 AND id = 1) HAVING (k = 1 AND id = 1) OR (k = 1 AND (k = 1 AND id = 1) IS NULL)
