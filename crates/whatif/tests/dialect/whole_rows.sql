-- A relation's row is NULL just where a join beside it has found none.
SELECT jsonb_agg(r ORDER BY id, y)::text FROM (SELECT a.id, y::integer FROM a LEFT JOIN b USING (id)) r
SELECT to_jsonb(j)::text FROM ((SELECT id FROM a) l LEFT JOIN (SELECT k AS id, z FROM c) r USING (id)) j
SELECT a.id, to_jsonb(r)::text FROM a LEFT JOIN (SELECT c.k, b.t FROM c LEFT JOIN b ON b.id = c.k) r ON r.k = a.id
SELECT a.id, to_jsonb(c)::text, to_jsonb(n)::text FROM a LEFT JOIN (c LEFT JOIN nothing n ON n.k = c.k) ON c.k = a.id
SELECT to_jsonb(l)::text, to_jsonb(c)::text FROM (SELECT id FROM a) l FULL JOIN c ON c.k = l.id
SELECT to_jsonb(l)::text, c.k FROM (SELECT id FROM a) l RIGHT JOIN c ON c.k = l.id
SELECT id, row_to_json(r)::text FROM a LEFT JOIN LATERAL (SELECT z FROM c WHERE c.k = a.id) r ON true
SELECT id, to_jsonb(c)::text FROM a LEFT JOIN c ON c.k IS NOT DISTINCT FROM a.k
SELECT id, to_jsonb(c)::text FROM a, c WHERE c.k = a.id
SELECT id, (SELECT to_jsonb(c.*)::text) FROM a LEFT JOIN c ON c.k = a.id OR c.z = a.id
