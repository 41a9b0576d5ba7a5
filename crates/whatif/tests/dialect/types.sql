-- char(n): its padding is shown, and never compared
SELECT id, s::char(5), s::char(2), s::char, id::char(3), length(s::char(5)), octet_length(s::char(5)), s::char(5) || '|' FROM a
SELECT id, s::char(5) = 'one', s::char(5) = 'one      ', s::char(3) < 'onerous', s::char(5) IN ('one ', 'two'), s::char(5) = s FROM a
SELECT id, s::char(5) LIKE 'one', s::char(5) LIKE 'one%', s::char(5) ~ 'e$', s::char(5) ~* 'E $', regexp_like(s::char(5), 'e$') FROM a
SELECT id, concat(s::char(5), '|'), concat_ws('-'::char(2), s::char(5), k), upper(s::char(5)), lpad(s::char(5), 6, '*') FROM a
SELECT id, coalesce(s::char(5), 'none '), nullif(s::char(5), 'one'), CASE WHEN k = 1 THEN s::char(4) ELSE s::char(6) END FROM a
SELECT s::char(4), count(*), min(s::char(6)), string_agg(s::char(4), ',') FROM a GROUP BY 1 ORDER BY 1
SELECT count(*), count(DISTINCT v) FROM (SELECT s::char(4) FROM a UNION ALL SELECT s::char(6) FROM a) u(v)
SELECT id, CASE WHEN k = 1 THEN s ELSE s::char(6) END, CASE WHEN k = 1 THEN s::char(6) ELSE s END, char 'abc' FROM a
SELECT id, s::char(5) = ANY (ARRAY['one', 'two']), s::char(5) = ANY ('{"one "}') FROM a
SELECT a.id, b.id FROM a JOIN b ON a.k::char(2) = b.k::char(5)
SELECT id FROM a WHERE k::char(2) IN (SELECT k::text FROM b)
SELECT id, substring(s::char(5) FROM '.$'), k::char(3)::integer, 'a '::bpchar FROM a

-- uuid
SELECT id, md5(s)::uuid, md5(s)::uuid::text, md5(s)::uuid > '{A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11}' FROM a ORDER BY 2, 1
SELECT md5(k::text)::uuid, count(*) FROM a GROUP BY 1
SELECT a.id, b.id FROM a JOIN b ON md5(a.k::text)::uuid = md5(b.k::text)::uuid
SELECT s::uuid FROM a
SELECT min(md5(s)::uuid) FROM a
SELECT md5(s)::uuid = s FROM a

-- time
SELECT id, TIME '22:30' + k * INTERVAL '1 hour', TIME '01:00' - k * INTERVAL '1 day 50 min', d + TIME '08:15:00.5' FROM a
SELECT id, (d + x * INTERVAL '7 hours')::time, (d + k * INTERVAL '5 hours')::time BETWEEN '08:00' AND '18:00' FROM a
SELECT id, (x * INTERVAL '1 hour')::time - TIME '03:00', extract(hour FROM (x * INTERVAL '1 hour')::time) FROM a
SELECT (k * INTERVAL '5 hours')::time, min((x * INTERVAL '1 hour')::time), avg((id * INTERVAL '1 hour')::time) FROM a GROUP BY 1
SELECT a.id, b.id FROM a JOIN b ON (a.k * INTERVAL '1 hour')::time = (b.k * INTERVAL '25 hours')::time
SELECT id, TIME '24:00', date_part('epoch', TIME '10:00' + k * INTERVAL '1 min'), TIME '10:00' * k FROM a
SELECT extract(day FROM (k * INTERVAL '1 hour')::time) FROM a
SELECT d::time FROM a
