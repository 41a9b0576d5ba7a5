-- Joins on inequalities: open and closed ends, NULLs, bands that nest, and sides that fail
SELECT a.id, b.id FROM a JOIN b ON a.id >= b.id AND a.id < b.id + 2
SELECT a.id, b.id FROM a JOIN b ON a.k = b.k AND b.y < a.x
SELECT a.id, b.id FROM a JOIN b ON a.x BETWEEN b.k AND b.y AND a.id <> b.id
SELECT a.id, b.id FROM a JOIN b ON b.id > a.k AND b.id <= a.id
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k >= b.id AND a.k <= b.id + 1
SELECT a.id, b.id FROM a LEFT JOIN b ON a.id > b.k AND a.id < 9 - b.id
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k IS NOT DISTINCT FROM b.k AND a.id >= b.id
SELECT a.id, other.id FROM a JOIN a other ON a.d >= other.d AND a.d < other.d + INTERVAL '40 days'
SELECT count(*) FROM a JOIN b ON a.id * 1e19 > b.id::numeric(5,0)
SELECT count(*) FROM a JOIN b ON 1 / (a.id - 2) < b.id
SELECT count(*) FROM a JOIN b ON a.id < 1 / (b.id - 2)
