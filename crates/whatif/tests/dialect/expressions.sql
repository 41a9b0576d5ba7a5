SELECT id, k IS DISTINCT FROM 1 AND id > 2, k IS NOT DISTINCT FROM NULL OR id = 1 FROM a
SELECT ok IS TRUE, ok IS NOT TRUE, ok IS FALSE, ok IS NOT FALSE, ok IS UNKNOWN, ok IS NOT UNKNOWN, NOT ok = false FROM c
SELECT k ISNULL, k NOTNULL, (k, z) IS NULL, (k, z) IS NOT NULL FROM c
SELECT -2 ^ 2.0, -id % 3, - -id, 2 * -id, -x::int, +id, 1 - -1, 2+-3, id*-1, id<-1, id>=-1, id=-1, id<>-1, id/-1 FROM a
SELECT id BETWEEN 2 AND 4, x NOT BETWEEN 0 AND 2, d BETWEEN '2024-01-01' AND '2024-02-29' AND k = 1 FROM a
SELECT id IN (1, 2.0, 3.5), k NOT IN (1, NULL), x IN (0, 1.5, '2.250'), s IN ('one', 'it''s'), k IN (id, 2, 1 + 4), id IN (3000000000, 1) FROM a
SELECT d IN ('2024-01-31', TIMESTAMP '2024-02-29 00:00'), '1' IN (id, k), NULL IN (1, 2), x IN (1, 2, -4) FROM a
SELECT y IN (1.5, 7), k IN ('1', '2'), t NOT IN ('x', 'z') FROM b
SELECT id = ANY (ARRAY[1, 2]), k <> ALL (ARRAY[1, NULL]), id > ALL ('{1,2}'), s = ANY ('{one, "it''s", NULL}'), id = ANY ('{}'), id = SOME ('{1,5}'::int[]), k = ANY (NULL) FROM a
SELECT (id, k) = (1, 1), (id, k) <> (1, 1), (id, k) < (3, 3), (k, id) >= (1, 2), (id, k) IN ((1, 1), (4, 4)), (id, k) IS DISTINCT FROM (4, NULL) FROM a
SELECT s LIKE 'o%', s NOT ILIKE 'O%', s LIKE 'it#''s' ESCAPE '#', s ~~ 't_o', s COLLATE "C" < 'p', s || 'x' LIKE '%e' || 'x' FROM a
SELECT d + INTERVAL '1' MONTH, d - INTERVAL '90' DAY, d + INTERVAL '1 year 2 hours' * 2, d + 1, d - '2024-01-01', date(d + INTERVAL '1 hour') FROM a
SELECT d + INTERVAL '1' YEAR < DATE '2025-02-01', d::timestamp AT TIME ZONE 'UTC', date_trunc('month', d)::date FROM a
SELECT x::numeric, x::numeric(3,1), id::numeric / 3, CAST(x AS integer), '1.005'::numeric(4,2), x = '1.504', x + '0.001', 1e2, .5, 5., 1.5e-3 FROM a
SELECT E'a\tb', $$it's$$, U&'\0041', 'a' < 'B'
SELECT CASE WHEN id = 1 THEN '1.5' ELSE x END, CASE WHEN id = 1 THEN NULL END, coalesce(NULL, k, '7'), greatest(x, k, NULL) FROM a
SELECT CASE WHEN z <> 0 THEN 10 / z END, CASE WHEN false THEN 1 / 0 ELSE 1 END FROM c
SELECT count(*), count(k), count(DISTINCT k), avg(id), avg(DISTINCT k), sum(x) FILTER (WHERE k = 1), count(*) FILTER (WHERE false), min(s), max(d) FROM a
SELECT bool_and(ok), bool_or(ok), every(z > 0), count(NULL), count(1), sum(ALL z) FROM c
SELECT count(DISTINCT y), sum(DISTINCT y), avg(DISTINCT y / 3), count(DISTINCT y / 3) FROM b
SELECT y, count(*) FROM b GROUP BY y ORDER BY y
SELECT DISTINCT y FROM b
SELECT count(*), sum(k), avg(k) FROM nothing
SELECT 1 FROM nothing HAVING true
SELECT k FROM a GROUP BY k HAVING sum(x) > 1 ORDER BY max(id)
SELECT 'all', 7 AS seven, count(*) FROM a GROUP BY 1, seven
SELECT age(d, DATE '1999-03-31'), age('2024-02-29 12:00', d), age(d + INTERVAL '1 hour', TIMESTAMP '2023-01-31 13:00'), extract(year FROM age(d, '1980-02-29')) FROM a
SELECT date_bin('7 days', d, '2024-02-05'), date_bin('90 minutes', d + INTERVAL '100 minutes', TIMESTAMP '2001-01-01') FROM a
SELECT date_bin('0 days', d, d) FROM a
SELECT d + make_interval(days => id), make_interval(1, k, secs => x), make_interval(), d + INTERVAL '1 month - 1 day' FROM a
SELECT make_interval(days => x) FROM a
SELECT width_bucket(x, 0, 2.25, 3), width_bucket(x, 2.25, -4, id), width_bucket(id, 0.5, '7', 4) FROM a
SELECT width_bucket(x, 0, k - 1, 3) FROM a
SELECT k, variance(x), var_samp(id), var_pop(x), stddev(x), stddev_samp(id), stddev_pop(x / 7), stddev(id) FILTER (WHERE id > 1) FROM a GROUP BY k
SELECT variance(id), stddev(y), stddev_pop(id * 1000000007), (SELECT var_pop(k) FROM nothing) FROM b
-- A quoted literal in a list takes its type from the value and the constants, never from a member that reads a column.
SELECT id FROM a WHERE d IN ('2024-03-01 10:00', d + interval '9 days')
SELECT id FROM a WHERE d IN ('2024-03-01 10:00', TIMESTAMP '2024-01-31', d + interval '9 days')
SELECT id FROM a WHERE d NOT IN ('2024-03-01 10:00', '2024-01-31 10:00', d + interval '9 days')
SELECT id FROM a WHERE '2024-03-01 10:00' IN (d, d + interval '9 days')
SELECT id FROM a WHERE id IN ('1.5', x)
SELECT id FROM a WHERE id IN ('1.0', 2.0, x)
SELECT id FROM a WHERE d IN ('2024-03-01 10:00', (SELECT max(d) + interval '9 days' FROM a other))
SELECT id FROM a WHERE d IN ('2024-03-01 10:00', (SELECT max(d) + interval '9 days' FROM a other WHERE other.k = a.k))
SELECT d FROM a GROUP BY d HAVING d IN ('2024-03-01 10:00', max(d) + interval '9 days')
SELECT id FROM a WHERE d + interval '0' = ANY (ARRAY['2024-03-01 10:00', DATE '2020-01-01'])
SELECT id FROM a WHERE d = ANY (ARRAY['2024-03-01'])
SELECT id FROM a WHERE d BETWEEN '2024-03-01 10:00' AND d + interval '1 hour'
SELECT coalesce(d, '2024-03-01 10:00'), nullif(d, '2024-03-01 10:00'), least(d, '2024-03-01 10:00', d + interval '1 day') FROM a
SELECT CASE d WHEN '2024-03-01 10:00' THEN 1 WHEN d + interval '1 day' THEN 2 END FROM a
-- Equal values that are not the same.
SELECT DATE '2024-01-31' + span FROM (VALUES (interval '1 month'), (interval '1 month') EXCEPT ALL VALUES (interval '30 days')) v(span)
SELECT n::text FROM (VALUES (1.5::numeric), (1.5), (0.125) EXCEPT ALL VALUES (1.50)) v(n)
SELECT sum(1 / 0) FILTER (WHERE false) FROM a
SELECT n, width_bucket(n * 0.25, -2, 1.5, 3), width_bucket(n * 1.0, -7, 7.001, 9999), width_bucket(n * 1.0, 5, -5, 10000), width_bucket(nullif(n, 3) * 1.0, 0, 1e14, 7) FROM generate_series(-12, 12) n
-- What a backslash protects in an array is neither white space nor NULL. Only ASCII has white space.
SELECT s = ANY('{ one\ , t\wo , \NULL}'), 'a ' = ANY('{a\ }'), 'a' = ANY(E'{a\u00a0}'), 1 = ANY('{ }') FROM a
SELECT width_bucket(n::numeric, 0, 1000000000000000000, 10), width_bucket(9, -1e45, 100, 2), width_bucket(1 / 3.0 * 3, 0, 1, 10) FROM (VALUES (999999999999999999), (999999999999999000)) v (n)
-- A pattern that ends in its escape character is an error only for a text that gets so far.
SELECT id, s LIKE 'x\', s LIKE 'one\', s ILIKE '%E\', s LIKE ANY (ARRAY['two\', 'o%']), s LIKE 'one%\', s LIKE '%_____\', s LIKE 'one!' ESCAPE '!' FROM a
SELECT s LIKE 'on\' FROM a
SELECT s LIKE '%____\' FROM a
SELECT s LIKE ANY (ARRAY['x', 't%o\', '%w\']) FROM a
SELECT id, to_char(x, 'FM$999,999,990.00'), to_char(-x, '9G999D9'), to_char(k, '000"th"'), to_char(x * 1000, '99.9%'), to_char(x / 100, 'FM9.99'), trim_scale(x * 1.00), trim_scale(k) FROM a
SELECT id, format('%s: 100%% of %s on %3$s, %1$s %s', id, x, d), format('plain'), format('%s|%s|%s', k > 1, NULL, 'x'::char(3)), num_nonnulls(k, x, NULL, 'x'), num_nulls(d, k) FROM a
SELECT format('%s %s', id) FROM a
