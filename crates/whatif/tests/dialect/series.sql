SELECT * FROM generate_series(1, 5)
SELECT g, n, generate_series.* FROM generate_series(10, 1, -4) g, generate_series(1::bigint, 2) AS named(n), generate_series(7, 7)
SELECT * FROM generate_series(5, 1), pg_catalog.generate_series(1, NULL) other
SELECT n::text FROM generate_series(1, 2, 0.25) n
SELECT * FROM generate_series(2147483646, 2147483647) UNION ALL SELECT * FROM generate_series(9223372036854775806, 9223372036854775807)
SELECT * FROM generate_series(TIMESTAMP '2024-01-31', '2024-05-01', '1 month')
SELECT * FROM generate_series(DATE '2024-03-02', DATE '2024-02-27', INTERVAL '-36 hours') WITH ORDINALITY
SELECT * FROM generate_series(9, 1, -3) WITH ORDINALITY AS listed(value, place)
SELECT day::date, count(id) FROM generate_series((SELECT max(d) - 3 FROM a), (SELECT max(d) FROM a), '1 day') day LEFT JOIN a ON d = day GROUP BY 1
SELECT id, n, x / n FROM a, generate_series(1, k) n
SELECT id, n FROM a LEFT JOIN LATERAL generate_series(2, k) n ON n <> id
SELECT id, n FROM a JOIN generate_series(1, a.k) n ON n = id
SELECT id, place FROM a CROSS JOIN LATERAL generate_series(k, 1, -1) WITH ORDINALITY AS countdown(n, place) WHERE n = 1
SELECT id, (SELECT sum(n) FROM generate_series(1, k) n) FROM a
SELECT count(*), sum(n) FROM generate_series(1, 100000) n WHERE n % 7 = 0
SELECT * FROM generate_series(10, 1, -1) LIMIT 2
SELECT generate_series(1, 3)
SELECT id, 10 * generate_series(1, k) AS tens, rank() OVER (ORDER BY id) FROM a ORDER BY 1, 2 LIMIT 7
SELECT k, generate_series(1, count(*)) FROM a GROUP BY k
SELECT * FROM generate_series(1, 3, 0)
SELECT * FROM generate_series(DATE '2024-01-01', DATE '2024-01-03')
SELECT * FROM generate_series(1)
SELECT id FROM a WHERE generate_series(1, 2) = 1
