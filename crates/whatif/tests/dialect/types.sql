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
