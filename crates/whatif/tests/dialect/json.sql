-- jsonb: its text, its digits and its order of keys
SELECT '{"bb": 1.50, "a": [1e2, -0.0, "é\n"], "c": {}, "a": null}'::jsonb, '{"bb": 1.50,  "a": 1, "a": 2}'::json::text
SELECT '{"a": }'::jsonb
SELECT '"\u0000"'::jsonb
SELECT id, jsonb_build_object('k', k, 'x', x, 's', s, 'd', d, 'list', ARRAY[id, k]) FROM a
SELECT id, json_build_object('k', k, 'x', x, s || '!', d)::text FROM a WHERE s IS NOT NULL
SELECT jsonb_build_object(s, 1) FROM a
SELECT jsonb_build_object('a')
SELECT id, jsonb_build_array(k, x, NULL, 'text'), json_build_array(k, x)::text, to_jsonb(s), to_json(d)::text FROM a
SELECT to_jsonb(a), row_to_json(a)::text, to_jsonb(a.*) - 'd' FROM a
SELECT a.id, to_jsonb(b) FROM a LEFT JOIN b ON a.k = b.k
SELECT jsonb_pretty(jsonb_build_object('a', ARRAY[k, id], 'b', '{}'::jsonb)), jsonb_strip_nulls(to_jsonb(a)) FROM a
-- Parts
SELECT j -> 'x', j ->> 's', j -> 'none', j #> '{l,1}', j #>> ARRAY['l', '-1'], j['l'][0], j -> 'l' -> -1 FROM (SELECT jsonb_build_object('x', x, 's', s, 'l', ARRAY[id, k]) AS j FROM a) t
SELECT jsonb_typeof(to_jsonb(a) -> 'x'), jsonb_extract_path_text(to_jsonb(a), 'k'), jsonb_array_length(jsonb_build_array(k, x)) FROM a
SELECT k, sum((j ->> 'x')::numeric), sum((j -> 'id')::integer) FROM (SELECT k, to_jsonb(a) AS j FROM a) t GROUP BY k
SELECT (to_jsonb(a) -> 's')::integer FROM a WHERE id = 1
SELECT (to_jsonb(a) ->> 's')::integer FROM a
SELECT jsonb_array_length(to_jsonb(a)) FROM a
SELECT id FROM a WHERE to_jsonb(a) @> '{"k": 2}' OR '{"x": 1.5}' <@ to_jsonb(a)
SELECT id, j ? 'x', j ?| '{k,s}', j ?& ARRAY['k', 'd'] FROM (SELECT id, jsonb_strip_nulls(to_jsonb(a)) AS j FROM a) t
SELECT to_jsonb(a) || '{"k": 0}', to_jsonb(a) - '{k,s}'::text[], jsonb_build_array(k, x) - 0, to_jsonb(a) #- '{d}' FROM a
SELECT jsonb_set(to_jsonb(c), '{z}', to_jsonb(k)), jsonb_insert(jsonb_build_array(k, z), '{1}', 'true') FROM c
-- Equality and order are of values, not of text
SELECT count(*) FROM b GROUP BY to_jsonb(y)
SELECT count(DISTINCT jsonb_build_object('y', y)) FROM b
SELECT a.id, b.id FROM a JOIN b ON to_jsonb(a.x) = to_jsonb(b.y)
SELECT id, rank() OVER (ORDER BY jsonb_build_array(x, s)) FROM a
SELECT j FROM (SELECT to_jsonb(x) FROM a UNION ALL SELECT to_jsonb(s) FROM a UNION ALL SELECT to_jsonb(c) FROM c UNION ALL SELECT to_jsonb(ok) FROM c) t(j) ORDER BY j
SELECT id FROM a WHERE to_jsonb(x) IN ('1.5', '0', 'null')
SELECT to_json(k) = to_json(id) FROM a
SELECT DISTINCT to_json(k) FROM a
SELECT id FROM a ORDER BY to_json(k)
SELECT to_json(k) FROM a UNION SELECT to_json(k) FROM b
SELECT max(to_jsonb(k)) FROM a
-- Aggregates
SELECT k, jsonb_agg(x ORDER BY id), json_agg(s ORDER BY id DESC)::text FROM a GROUP BY k
SELECT jsonb_agg(a ORDER BY id), jsonb_agg(DISTINCT k), jsonb_agg(id) FILTER (WHERE id > 9) FROM a
SELECT json_agg(t ORDER BY id)::text FROM (SELECT id, x FROM a) t
SELECT json_agg(v ORDER BY n)::text FROM (VALUES (1, ARRAY[1]), (2, NULL), (3, ARRAY[2])) t (n, v)
SELECT k, jsonb_object_agg(id, x), json_object_agg(id, s ORDER BY id)::text FROM a GROUP BY k
SELECT jsonb_object_agg(k, x) FROM a
SELECT id, (SELECT jsonb_agg(t ORDER BY b.id, t) FROM b WHERE b.k = a.k) FROM a
-- Sets
SELECT id, key, value FROM a, jsonb_each(to_jsonb(a) - 'd')
SELECT id, e.* FROM a CROSS JOIN LATERAL json_each_text(to_json(a)) WITH ORDINALITY e(name, shown, place)
SELECT id, e, value FROM a, jsonb_array_elements(jsonb_build_array(k, x)) e
SELECT sum(e::numeric) FROM a, jsonb_array_elements_text(jsonb_build_array(k, x)) e
SELECT id, e ->> 'k' FROM a LEFT JOIN LATERAL jsonb_array_elements(CASE WHEN k > 1 THEN jsonb_build_array(a) END) e ON true
SELECT id, jsonb_object_keys(jsonb_strip_nulls(to_jsonb(a))) FROM a
SELECT id FROM a WHERE EXISTS (SELECT FROM jsonb_each_text(to_jsonb(a)) WHERE value = '2')
SELECT r.* FROM a, jsonb_to_record(to_jsonb(a)) AS r(x numeric, d date, none text)
SELECT * FROM jsonb_to_recordset('[{"a": 1, "b": [1, 2]}, {"a": "2"}]') AS r(a integer, b integer[])
SELECT jsonb_array_elements(to_jsonb(a)) FROM a
SELECT key FROM a, jsonb_each(to_jsonb(id))

-- Every field of every record is converted, whichever the query reads
SELECT a FROM jsonb_to_recordset('[{"a": 1, "b": "2"}, {"a": 2, "b": "x"}]') x (a int, b int)
SELECT sum(b) FROM jsonb_to_recordset('[{"a": 1, "b": "2"}, {"a": 2, "b": "x"}]') x (a int, b int) WHERE a = 1
SELECT a FROM json_to_recordset('[{"a": 1}, {"a": 1, "b": "x"}]') x (a int, b int) LIMIT 1
SELECT a FROM json_to_recordset('[{"a": 1, "b": "x"}]') x (a int, b int) LIMIT 0
SELECT count(*) FROM jsonb_to_recordset('[1]') x (a int)
SELECT count(*) FROM json_to_record('[1]') x (a int)
SELECT a FROM jsonb_to_record('{"a": 1, "b": "long"}') x (a int, b varchar(2))
SELECT EXISTS (SELECT FROM jsonb_to_recordset('[{"a": 1}, {"a": "x"}]') x (a int))
WITH w AS (SELECT * FROM jsonb_to_recordset('[{"a": 1, "b": "x"}]') x (a int, b int)) SELECT a FROM w
SELECT id, r.k FROM a, jsonb_to_record(to_jsonb(a)) r (k int, s int)
SELECT id, r.k FROM a, jsonb_to_record(to_jsonb(a)) r (k int, s int) WHERE a.s IS NULL
SELECT id, r.k FROM a LEFT JOIN jsonb_to_recordset(jsonb_build_array(to_jsonb(a))) r (k int, s int) ON r.k > 1
SELECT id, r.k FROM a LEFT JOIN jsonb_to_recordset(jsonb_build_array(to_jsonb(a))) r (k int, x numeric) ON r.k > 1
SELECT id, (SELECT count(*) FROM jsonb_to_recordset(jsonb_build_array(to_jsonb(a))) r (s int)) FROM a
SELECT id, (SELECT count(*) FROM jsonb_to_recordset(jsonb_build_array(to_jsonb(a))) r (s int)) FROM a WHERE s IS NULL
SELECT sum(r.k) FROM a, jsonb_to_record(jsonb_build_object('k', k, 'x', x)) r (k int, x numeric(3,2))
SELECT sum(r.k) FROM a, jsonb_to_record(jsonb_build_object('k', k, 'x', x)) r (k int, x numeric(4,2))
