-- Making arrays
SELECT ARRAY[id, k], ARRAY[x, 1], ARRAY[s, 'a b', NULL, 'NULL'], ARRAY[d], ARRAY[]::integer[], '{1.50, NULL}'::numeric[] FROM a
SELECT ARRAY[]
SELECT ARRAY[id, s] FROM a
SELECT '{1,a}'::integer[]
SELECT ARRAY[x]::integer[], ARRAY[id]::text[], ARRAY[s]::varchar(2)[]::text, ARRAY[x]::numeric(5,1)[], ARRAY[s]::text FROM a
SELECT ARRAY[id] || k, k || ARRAY[id], ARRAY[id] || ARRAY[k, 0], ARRAY[s] || '{z}', array_append(NULL, k), array_cat(ARRAY[id], NULL) FROM a
SELECT array_remove(ARRAY[id, k], 1), array_replace(ARRAY[id, k], NULL, 0), array_position(ARRAY[id, k], 2), array_positions(ARRAY[id, k], 5) FROM a
SELECT string_to_array(s, 'w'), array_to_string(ARRAY[s, NULL, 'z'], '-', '?'), regexp_split_to_array(s, '[nw]'), (regexp_match(s, '(.)(o)'))[1] FROM a
SELECT id, ARRAY(SELECT b.id FROM b WHERE b.k = a.k ORDER BY b.id DESC) FROM a
-- Parts
SELECT l[1], l[k], l[0], l[2:], l[:k], l[4:2], cardinality(l), array_length(l[9:], 1), array_upper(l, 1) FROM (SELECT k, ARRAY[x, id, k] AS l FROM a) t
SELECT t.l[2] FROM (SELECT ARRAY[s, d::text] AS l FROM a) t
SELECT k[1] FROM a
-- Membership
SELECT id, 2 = ANY (ARRAY[id, k]), 2 <> ALL (ARRAY[id, k]), x > ALL ('{0,1}'), k < ANY ('{}'::integer[]), k = ANY (NULL::integer[]) FROM a
SELECT a.id, t.id FROM a JOIN (SELECT id, ARRAY[k, id] AS l FROM b) t ON a.k = ANY (t.l)
SELECT id FROM a WHERE k = ANY (ARRAY(SELECT k FROM c))
SELECT id, s LIKE ANY ('{o%,%o}'), s NOT ILIKE ALL (ARRAY['O%', d::text]) FROM a
SELECT id, ARRAY[id, k] && '{2,9}', ARRAY[id, k] @> ARRAY[1], ARRAY[x] <@ '{1.5,0}' FROM a
SELECT ARRAY[id] && ARRAY[s] FROM a
-- Equality and order
SELECT count(*) FROM b GROUP BY ARRAY[y]
SELECT a.id, b.id FROM a JOIN b ON ARRAY[a.x] = ARRAY[b.y]
SELECT DISTINCT ARRAY[k, id] AS l FROM a ORDER BY l DESC
SELECT min(ARRAY[k, id]), max(ARRAY[s]), count(DISTINCT ARRAY[k]) FROM a
SELECT ARRAY[k] FROM a EXCEPT SELECT ARRAY[k] FROM b
-- Aggregates
SELECT k, array_agg(x ORDER BY id), array_agg(DISTINCT s), array_agg(d ORDER BY d DESC NULLS LAST) FILTER (WHERE id > 1) FROM a GROUP BY k
SELECT array_agg(k), cardinality(array_agg(k)) FROM nothing
SELECT k, (array_agg(t ORDER BY id DESC, t))[1] FROM b GROUP BY k
SELECT percentile_disc(ARRAY[0.25, 0.5, NULL]) WITHIN GROUP (ORDER BY x), percentile_cont('{0.5,1}'::float8[]) WITHIN GROUP (ORDER BY k) FROM a
-- Sets
SELECT id, member FROM a, unnest(ARRAY[k, id]) member
SELECT id, u.* FROM a, unnest(ARRAY[x], ARRAY[s, 'z']) WITH ORDINALITY u
SELECT id, u FROM a LEFT JOIN unnest(string_to_array(s, NULL)) u ON u > 'o'
SELECT id, unnest(ARRAY[k, id]), unnest(ARRAY[s]) FROM a
SELECT k, sum(part) FROM (SELECT k, unnest(array_agg(x)) AS part FROM a GROUP BY k) t GROUP BY k
SELECT id, place FROM a, generate_subscripts(string_to_array(s, 'w'), 1) place
SELECT id FROM a WHERE k IN (SELECT unnest(ARRAY[id, 2]))
SELECT id, (SELECT max(u) FROM unnest(ARRAY[k, id]) u) FROM a
SELECT b.id, place FROM unnest('{3,1,9}'::integer[]) WITH ORDINALITY u(k, place) JOIN b USING (k)
SELECT id, string_to_table(s, 'n'), regexp_split_to_table(s, 'w') FROM a
SELECT unnest(k) FROM a
-- A path that keeps a recursive query from going round
WITH RECURSIVE r AS (SELECT id, k, ARRAY[id] AS path FROM a UNION ALL SELECT a.id, a.k, path || a.id FROM r JOIN a ON a.id = r.k WHERE a.id <> ALL (path)) SELECT path FROM r
WITH RECURSIVE r AS (SELECT jsonb_build_array(k, ARRAY[x]) AS j FROM a UNION SELECT e FROM r, jsonb_array_elements(CASE WHEN jsonb_typeof(j) = 'array' THEN j END) e) SELECT count(*) FROM r
WITH RECURSIVE r AS (SELECT to_json(k) AS j FROM a UNION SELECT j FROM r) SELECT count(*) FROM r
