-- Floats
SELECT id, x::float8 * 1.1, x::real * 1.1, x::real * 1.1::real, x::real / 3, -x::real, abs(x::float8), +x::real FROM a
SELECT id, x::float8 > 1.5, (x / 3)::real = x / 3, x::real BETWEEN 0 AND '1.5', x::real IN (1.5, 2.25), k IN (1::float8, 2) FROM a
SELECT id, round(x::float8), ceil(x::real), floor(x::float8), trunc(-x::float8), sign(x::float8), round(k), ceil(id), sign(k) FROM a
SELECT id, power(k, 3), 2 ^ id, sqrt(id), exp(k), ln(id), log(id), power(x, 2::float8), power(id, -k), round('2.5') FROM a
SELECT id, (x::float8 * 1.1)::numeric, (x::real / 3)::numeric(8,3), (x::float8 * 3)::integer, (x::float8 / 7)::text FROM a
SELECT id, nullif(x::real, 1.5), nullif(k, 1::real), greatest(x::real, 2), least(k, 1.5::float8), coalesce(x::float8, 9) FROM a
SELECT id, width_bucket(id, 0, 5, 3), width_bucket(x::float8, 3, -4, 7), width_bucket(k, 1, 2, 4) FROM a
SELECT id, INTERVAL '1 day' * x::float8, INTERVAL '1 mon' / id::real, to_timestamp(id * 1e9 + x) FROM a
SELECT k, sum((x::float8 * 1.1)::numeric(8,2)), max(x::float8 * k), count(DISTINCT x::real) FROM a GROUP BY 1
SELECT count(*), count(DISTINCT x::float8 * 0) FROM a GROUP BY x::float8 * 0
SELECT a.id, b.id FROM a JOIN b ON a.x::float8 * 0 = b.y::real * 0 AND a.k::real = b.k
SELECT id, rank() OVER (ORDER BY x::float8 * 0), rank() OVER (ORDER BY (x::float8 * 'inf') DESC) FROM a
SELECT id, x::float8 * 'Infinity' AS f, x::float8 * 'Infinity' > 1e300, x::float8 * 'inf' = 'NaN' FROM a ORDER BY 2, 1
SELECT id FROM a WHERE x::float8 * 0 IN (SELECT y::float8 FROM b)
SELECT id FROM a ORDER BY id LIMIT 1.5::float8
SELECT id, round(percent_rank() OVER (ORDER BY x)::numeric, 2), cume_dist() OVER (ORDER BY x) * 100 FROM a
SELECT round(percentile_cont(0.3) WITHIN GROUP (ORDER BY x)::numeric, 2) FROM a
SELECT 1 / x::float8 FROM a
SELECT x::float8 * 1e308 FROM a
SELECT id::real * 1e38::real FROM a
SELECT id::float8 * 1e-300 * 1e-300 FROM a
SELECT (id::float8 * 1e-300)::real FROM a
SELECT (id::float8 * 1e10)::integer FROM a
SELECT sqrt(x::float8) FROM a
SELECT ln(x::float8) FROM a
SELECT power(x::float8, 0.5) FROM a
SELECT exp(id * 1000) FROM a
SELECT round(x::float8, 2) FROM a
SELECT x::float8 % 2 FROM a

-- Dates and times
SELECT id, date_part('year', d), date_part('hour', d), date_part('epoch', d), date_part('dow', d), date_part('quarter', d) = 1 FROM a
SELECT id, date_part(u, d + x * INTERVAL '17.123457 s'), date_part(u, x * INTERVAL '14 mons 3 days 1.000001 s') FROM a, (VALUES ('second'), ('ms'), ('us'), ('epoch'), ('day')) v (u)
SELECT date_part('nonsense', d) FROM a
SELECT id, d < current_date, d < now(), localtimestamp = current_timestamp, now()::date - current_date, age(d) > INTERVAL '1 day' FROM a
SELECT id, z, d::timestamp AT TIME ZONE z, d AT TIME ZONE z, timezone(z, d::timestamptz + INTERVAL '6 mons') FROM a, (VALUES ('Europe/Paris'), ('america/new_york'), ('Asia/Kolkata'), ('Australia/Lord_Howe'), ('Etc/GMT+5'), ('GMT')) v (z)
SELECT t, t::timestamp AT TIME ZONE 'America/New_York', t::timestamptz AT TIME ZONE 'America/New_York' FROM (VALUES ('2024-03-10 02:30'), ('2024-03-10 07:00'), ('2024-11-03 01:30'), ('2024-11-03 05:59:59.5'), ('1800-01-01'), ('2345-03-11 06:30'), ('2345-03-11 07:30'), ('2100-11-07 01:30'), ('9999-07-01'), ('0100-01-01 BC')) v (t)
SELECT d AT TIME ZONE 'Mars/Olympus' FROM a
SELECT id, to_date(to_char(d, p), p), to_timestamp(to_char(d + INTERVAL '13:14:15', p), p) FROM a, (VALUES ('YYYY-MM-DD'), ('YYYYMMDD'), ('DD Mon YY'), ('Month DD, YYYY'), ('mm/yyyy'), ('YYYY-MM-DD"T"HH24:MI:SS'), ('DDMM')) v (p)
SELECT t, to_date(t, 'YYYY-MM-DD') FROM (VALUES ('2024/1/2'), (' 2024  1 - 2 x'), ('2024'), (''), ('24-00-00'), ('-44-03-15'), ('20240-1-1')) v (t)
SELECT to_date('2023-02-29', 'YYYY-MM-DD')
SELECT to_date('2023-x', 'YYYY-MM-DD')
SELECT to_date('20231', 'YYYYMMDD')
SELECT to_date('20231301', 'YYYYMMDD')

-- Hashes and regular expressions
SELECT id, md5(s), md5(concat(id, '-', x)) FROM a
SELECT id, s ~ '^t', s ~* 'O$', s !~ 'n|w', s !~* '[A-N]', s ~ '', regexp_like(s, 'ONE', 'i'), s ~ 'o.*?e' FROM a
SELECT t, p, t ~ p, t ~* p, regexp_substr(t, p), regexp_replace(t, p, '<\&>'), regexp_replace(t, p, '-', 'gi') FROM (VALUES ('abcd'), ('Ab 12-3.5'), (''), ('é_É ]x{')) v (t), (VALUES ('a|ab|abc'), ('b*'), ('a?(ab)?'), ('\d+(\.\d{1,2})?'), ('[^[:alpha:]\s]+'), ('[]x-]'), ('\m\w'), ('\w\M|\y'), ('é'), ('x{'), ('^|$'), ('[[:upper:]].'), ('\W\S'), ('(?:b|c){2,}'), ('[^a-c]')) w (p)
SELECT id, substring(s FROM '[aeiou].'), substring(s FROM '^.(.*).$'), substring(s, 'x'), regexp_replace(s, '(.)(.*)', '\2\\\1\3\q') FROM a
SELECT s ~ '(' FROM a
SELECT s ~ 'a**' FROM a
SELECT s ~ '[b-a]' FROM a
SELECT s ~ 'a{2,1}' FROM a
SELECT id ~ '1' FROM a
SELECT INTERVAL '1 day' * (x::float8 * 'NaN') FROM a
SELECT INTERVAL '0' * (id::float8 * 'Infinity') FROM a
SELECT substr(s, '2'), substr(s, '1', '2'), "substr"(s, '2') FROM a
SELECT substr(s, s) FROM a
SELECT @ id - 10, @ -id, + id * 2 ^ 2, trim(TRAILING FROM s, 'eo'), trim(LEADING s, 'ot'), trim(FROM s), trim(BOTH 'o' FROM s) FROM a
SELECT id FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.k = a.k) IS NULL
SELECT id * 1_000 FROM a
SELECT INTERVAL '3' days, INTERVAL '3' day AS one
SELECT 33554448::real::text AS r, 2e23::float8::text AS d, 2097152.25::real::text AS tie, 0.00012::float8::text AS small, (-1e15)::float8::text AS large
SELECT s ~ 'o' || 'n', s ~~ 'o' || '%', s::text COLLATE "C" < 'p' FROM a
SELECT TIMESTAMPTZ '2026-03-01 10:30 +05:99'
SELECT INTERVAL $$3$$ days, INTERVAL E'3' hours
SELECT s.isnull FROM (SELECT 1 AS isnull) s
SELECT t, t::timestamptz, t::timestamp, t::date FROM (VALUES ('2024-04-01 00:00 America/New_York'), ('2024-03-10 02:30:00.5  america/new_york'), ('2024-11-03T01:30 America/New_York'), ('2024-07-01 Etc/GMT+5'), ('Jan 5 2024 3:04 pm America/Port-au-Prince')) v (t)
SELECT TIMESTAMPTZ '2024-04-01 00:00 Mars/Olympus'
SELECT TIMESTAMPTZ '2024-04-01 00:00+00 Europe/Paris'
