SELECT id, k IN (SELECT k FROM b), k NOT IN (SELECT k FROM b WHERE k > 0), k IN (SELECT k FROM nothing) FROM a
SELECT id FROM a WHERE k NOT IN (SELECT k FROM b)
SELECT id FROM a WHERE k NOT IN (SELECT k FROM nothing)
SELECT id FROM a WHERE k NOT IN (SELECT k FROM b WHERE b.id >= a.id AND b.id < 8) OR id = 1
SELECT id, k > ALL (SELECT k FROM c WHERE k < 3), x < ANY (SELECT y FROM b WHERE b.k = a.k) FROM a
SELECT id, (id, k) IN (SELECT id, k FROM b), (id, k) NOT IN (SELECT id, k FROM b) FROM a
SELECT id FROM a WHERE (SELECT min(k) FROM c) IN (SELECT k FROM b WHERE b.id = a.id)
SELECT id, (SELECT count(*) + 1 FROM b WHERE b.k = a.k), (SELECT coalesce(sum(y), x) FROM b WHERE b.k = a.k AND a.id > 1) FROM a
SELECT id, (SELECT count(*) FROM b WHERE b.k < a.k), (SELECT sum(y * a.x) FROM b), (SELECT a.id + 1) FROM a
SELECT id, (SELECT count(*) FROM b WHERE b.k = a.k HAVING count(*) < 2) FROM a
SELECT id, (SELECT count(*) FROM b WHERE b.k = a.k GROUP BY b.k) FROM a
SELECT id, (SELECT y FROM b WHERE b.k = a.k) FROM a
SELECT id, CASE WHEN k = 2 THEN (SELECT y FROM b WHERE b.k = a.k) END FROM a
SELECT id, (SELECT sum(10 / z) FROM c WHERE c.k = a.k) FROM a WHERE k <> 2
SELECT id, (SELECT y FROM b WHERE b.k = a.k ORDER BY y DESC LIMIT 1), (SELECT t FROM b WHERE b.id > a.id ORDER BY id, t LIMIT 1 OFFSET 1) FROM a
SELECT id FROM a WHERE EXISTS (SELECT 1 / 0 FROM b WHERE b.k = a.k LIMIT 1)
SELECT id FROM a WHERE EXISTS (SELECT count(*) FROM b WHERE b.k = a.k)
SELECT id FROM a WHERE EXISTS (SELECT k FROM b WHERE b.k = a.k GROUP BY k HAVING count(*) > a.id)
SELECT id FROM a WHERE EXISTS (SELECT FROM b WHERE b.k = a.k AND NOT EXISTS (SELECT FROM c WHERE c.k = b.k AND c.z > a.id * 6))
SELECT id FROM a WHERE id IN (SELECT k FROM c WHERE z > a.id UNION SELECT a.k UNION ALL VALUES (a.k + 1))
SELECT id, (SELECT count(*) FROM b LEFT JOIN c ON c.k = b.k AND c.k = a.k) FROM a
SELECT id, (SELECT count(*) FROM (SELECT k FROM b WHERE id > a.id) p FULL JOIN c ON c.k = p.k) FROM a
SELECT id, (SELECT count(*) FROM c WHERE c.k::numeric < b.y) FROM b
SELECT k, (SELECT count(*) FROM b WHERE b.k = a.k), sum((SELECT count(*) FROM c WHERE c.k = a.id)) FROM a GROUP BY k
SELECT k FROM a GROUP BY k HAVING max(id) IN (SELECT id FROM b WHERE b.k = a.k)
SELECT (SELECT max(z) FROM c WHERE c.k = a.k) AS top, count(*) FROM a GROUP BY 1
SELECT id FROM a ORDER BY (SELECT count(*) FROM b WHERE b.k = a.k), id
SELECT a.id, b.id FROM a LEFT JOIN b ON b.k = a.k AND b.id IN (SELECT k FROM c) AND EXISTS (SELECT FROM c WHERE c.k = a.id)
SELECT a.id, b.y FROM a LEFT JOIN b ON b.k = a.k AND b.y = (SELECT max(y) FROM b m WHERE m.k = a.k)
SELECT a.id, b.y FROM a LEFT JOIN b ON b.k = a.k AND EXISTS (SELECT FROM c WHERE c.k = b.id AND c.k = a.id)
SELECT a.id, b.id FROM a JOIN b ON EXISTS (SELECT FROM c WHERE c.k = a.k AND c.k = b.k)
SELECT id, n FROM a, LATERAL (SELECT count(*) AS n FROM b WHERE b.k = a.k) q
SELECT a.id, q.* FROM a LEFT JOIN LATERAL (SELECT id, t FROM b WHERE b.k = a.k ORDER BY 1 DESC, 2 LIMIT 2) q ON true
SELECT a.id, q.* FROM a CROSS JOIN LATERAL (SELECT x * 2 AS twice, k) q
SELECT id FROM a WHERE x > (SELECT avg(x) FROM a) AND id = (SELECT id FROM b WHERE id = 2 GROUP BY id)

-- Rows that are not in a subquery, with NULLs on either side; arithmetic in a test of existence
SELECT id, (k, x) IN (SELECT k, y FROM b), (k, x) NOT IN (SELECT k, y FROM b WHERE k IS NOT NULL) FROM a
SELECT id FROM a WHERE (id, k, x) NOT IN (SELECT id, k, y FROM b WHERE b.id >= a.id)
SELECT id, EXISTS (SELECT FROM c WHERE c.k = a.k AND 3 - c.z * a.id < -20) FROM a
SELECT id FROM a WHERE NOT EXISTS (SELECT FROM a other WHERE other.d + INTERVAL '30 days' <= a.d)
SELECT id FROM a WHERE EXISTS (SELECT FROM c WHERE c.k = a.k AND c.z * 1000000000 < -a.id)
