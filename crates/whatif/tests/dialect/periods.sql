-- Ranges, OVERLAPS, and dates in a zone. `exact`'s tests hold each function to PostgreSQL.
SELECT id, daterange(d, d + k), daterange(d, d + k, '[]')::text, numrange(x, NULL, '(]'), int4range(k, id, '()'), tsrange(d, NULL), tstzrange(NULL, d) FROM a WHERE id <> 4
SELECT a.id, b.id FROM a JOIN b ON y <@ numrange(x, x + 5, '(]')
SELECT r, count(*), lower(r), upper(r), isempty(r), upper_inf(r), lower_inc(r) FROM (SELECT int4range(k, NULL) * '[2,5]' AS r FROM a) ranged GROUP BY r ORDER BY r
SELECT id, r && '[2,3)', r << '[3,)', r >> '(,2)', r &< '[1,3]', r &> '[2,3)', r -|- '[3,4)', r @> 2, r @> '[1,2)', r - '[2,)', range_merge(r, '[9,10)') FROM (SELECT id, int4range(k, k + 2) AS r FROM a) ranged
SELECT count(DISTINCT numrange(y, NULL)), jsonb_agg(numrange(y, 9) ORDER BY id, y) FROM b
SELECT int4range(id, k) FROM a
SELECT int4range(id, id + 1) + '[9,10)' FROM a
SELECT numrange(1, 2) @> 1
SELECT daterange(d, d) = tsrange(d, d) FROM a
SELECT min(int4range(k, NULL)) FROM a
SELECT '[1,2'::int4range
SELECT one.id, other.id, (one.d, one.d + one.k) OVERLAPS (other.d + other.k - 2, other.d) FROM a one, a other
SELECT id, (d, k * interval '1 month') OVERLAPS ('2024-02-29 12:00'::timestamp, interval '1 day'), NOT (d, d) OVERLAPS (d, '2024-02-01') FROM a
SELECT (time '23:00', interval '2 hours') OVERLAPS (time '02:00', time '03:00')
SELECT (1, 2) OVERLAPS (3, 4)
SELECT id, date_trunc('day', d + interval '3 hours', 'America/Denver'), date_trunc('hour', d, 'Asia/Kathmandu'), date_trunc('month', d, CASE k WHEN 1 THEN 'Pacific/Auckland' ELSE 'UTC' END) FROM a
SELECT date_trunc('hour', '2026-10-25 00:30+00'::timestamptz + n * interval '1 hour', 'Europe/Lisbon') FROM generate_series(0, 2) n
SELECT date_trunc('day', d, 'Europe/Nowhere') FROM a
SELECT id, make_timestamp(2024, id, 1, k, 0, 1.5), make_timestamptz(2024, id, 1, 24, 0, 0), make_timestamptz(2024, id, 1, 0, 0, 0, 'Europe/Lisbon') FROM a
SELECT make_timestamp(2024, 1, 1, 24, 0, 1)

-- A literal after the name of a type that is no keyword
SELECT daterange '[2024-01-01,2024-02-01]', int4range E'(1,3]', numrange $$[1.5,)$$, bpchar 'a '
SELECT id FROM a WHERE tstzrange '[2024-02-01,)' @> d::timestamptz AND NOT tsrange 'empty' @> d::timestamp
SELECT int8range '[2,1]'
SELECT no_such_type 'a'
