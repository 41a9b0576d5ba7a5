-- What there is
SELECT nspname FROM pg_namespace WHERE nspname !~ '^pg_t' ORDER BY 1
SELECT nspname, relname, relkind, relnatts, relpersistence, relhasindex, pg_table_is_visible(c.oid), obj_description(c.oid, 'pg_class') FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname IN ('public', 'sales') ORDER BY 1, 2
SELECT attrelid::regclass, attname, attnum, atttypid, atttypmod, attlen, attnotnull, atthasdef, format_type(atttypid, atttypmod), col_description(attrelid, attnum) FROM pg_attribute WHERE attrelid IN ('plans'::regclass, 'sales."Calls"'::regclass) AND attnum > 0 ORDER BY attrelid::regclass::text, attnum
SELECT table_name, column_name, ordinal_position, is_nullable, column_default, data_type, character_maximum_length, numeric_precision, numeric_precision_radix, numeric_scale, datetime_precision, udt_name FROM information_schema.columns WHERE table_schema IN ('public', 'sales') AND table_name <> 'cheap' ORDER BY 1, 3
SELECT table_schema, table_name, table_type FROM information_schema.tables WHERE table_schema !~ '^(pg_|information)' ORDER BY 1, 2
SELECT view_name, table_name FROM information_schema.view_table_usage WHERE view_schema = 'public'
SELECT schemaname, tablename FROM pg_tables WHERE schemaname = 'sales' UNION SELECT schemaname, viewname FROM pg_views WHERE schemaname = 'public' ORDER BY 2
SELECT DISTINCT refobjid::regclass FROM pg_depend d JOIN pg_rewrite r ON r.oid = d.objid WHERE ev_class = 'cheap'::regclass AND refobjid <> ev_class
SELECT obj_description('sales'::regnamespace, 'pg_namespace'), to_regclass('nothing'), to_regclass('PLANS'), to_regtype('integer'), 'character varying(3)'::regtype::oid, 1700::regtype
SELECT typname, typtype, rngsubtype FROM pg_type JOIN pg_range ON rngtypid = oid ORDER BY 1
SELECT typname, typlen, typreceive, typarray::regtype FROM pg_type WHERE oid = ANY ('{16,23,1043,1700}') ORDER BY oid
SELECT pg_size_pretty(size) FROM (VALUES (0::bigint), (10240), (20000000), (30000000000)) AS sizes (size)
SELECT * FROM pg_index WHERE indrelid = 'plans'::regclass

-- Rights
SELECT r.rolname, r.rolcanlogin, ARRAY(SELECT b.rolname FROM pg_auth_members m JOIN pg_roles b ON m.roleid = b.oid WHERE m.member = r.oid) FROM pg_roles r WHERE rolname LIKE 'an%' ORDER BY 1
SELECT has_table_privilege('ann', 'plans', 'SELECT'), has_table_privilege('ann', 'plans', 'update, delete'), has_schema_privilege('ann', 'sales', 'USAGE'), has_schema_privilege('ann', 'public', 'CREATE'), pg_has_role('ann', current_user, 'MEMBER')
SET search_path = sales, nothing, public; SELECT current_schema(), current_schemas(true), (current_schemas(false))[2], '"Calls"'::regclass
RESET search_path; SELECT set_config('our.own', 'x', false)
SELECT current_setting('our.own')

-- The language
SELECT relname, count(*), count(DISTINCT atttypid), sum(attnum), max(attname), bool_or(attnotnull), string_agg(attname, ',' ORDER BY attnum DESC), array_agg(attlen ORDER BY attnum) FILTER (WHERE attlen > 0) FROM pg_class c, pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND relname IN ('plans', 'Calls', 'cheap') GROUP BY 1 HAVING count(*) > 2 ORDER BY 1
SELECT count(*), max(relname), array_agg(relname) FROM pg_class WHERE false
SELECT attname, description FROM pg_attribute LEFT JOIN pg_description ON objoid = attrelid AND objsubid = attnum AND attnum > 1 WHERE attrelid = 'plans'::regclass AND attnum > 0 ORDER BY description DESC NULLS LAST, 1 LIMIT 3 OFFSET 0
SELECT attname FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum WHERE attrelid = 'plans'::regclass AND attnum > 0 AND adnum IS NULL ORDER BY 1
SELECT DISTINCT ON (attnotnull) attname, row_number() OVER (PARTITION BY attnotnull ORDER BY attnum DESC) FROM pg_attribute WHERE attrelid = 'plans'::regclass AND attnum > 0 ORDER BY attnotnull, attnum
SELECT relname, last.attname FROM pg_class c, LATERAL (SELECT attname FROM pg_attribute WHERE attrelid = c.oid ORDER BY attnum DESC LIMIT 1) last WHERE relname IN ('plans', 'cheap') AND EXISTS (SELECT FROM pg_namespace n WHERE n.oid = relnamespace AND NOT EXISTS (SELECT 1 FROM pg_index WHERE indrelid = c.oid)) ORDER BY 1
SELECT attname, (WITH RECURSIVE n (i) AS (SELECT attnum::int UNION ALL SELECT i - 1 FROM n WHERE i > 1) SELECT sum(i) FROM n) FROM pg_attribute WHERE attrelid = 'plans'::regclass AND attnum > 0 ORDER BY 1
WITH RECURSIVE n (i) AS (SELECT 1 FROM pg_am WHERE amname = 'heap' UNION ALL SELECT i + 1 FROM n WHERE i < 4) SELECT i, i NOT IN (1, NULL), i <> ALL (ARRAY[2, 3]), i IN (SELECT 2) FROM n
SELECT unnest(ARRAY['a b', NULL, '']), generate_series(1, 2), array_to_string(ARRAY[1, NULL, 3] || 4, '-'), ARRAY['a b', NULL, '', 'null', 'x"y'] FROM pg_am WHERE amname = 'heap'
SELECT nspname, relname, format('%I.%I %L %s%%', nspname, relname, relname, relnatts) FROM pg_class c JOIN pg_type t ON t.oid = 16 RIGHT JOIN pg_namespace n ON n.oid = relnamespace AND relname = 'Calls' WHERE nspname = 'sales'
SELECT amname FROM pg_am WHERE amname IN ('heap', 'btree') EXCEPT SELECT 'heap'
SELECT CASE amtype WHEN 't' THEN NULL ELSE 1 END, coalesce(NULL, amname), upper(amname) || 1, amname::text COLLATE "C" OPERATOR(pg_catalog.~) '^h', 7 / 2.0 FROM pg_am WHERE amname = 'heap'

-- Errors
SELECT nothing FROM pg_class
SELECT oid FROM pg_class, pg_namespace
SELECT * FROM pg_catalog.nothing
SELECT 'nothing'::regclass
SELECT nothing(oid) FROM pg_class
SELECT (SELECT oid FROM pg_class)
SELECT 1 / (relnatts - relnatts) FROM pg_class
SELECT relname FROM pg_class ORDER BY 2
SELECT relname, count(*) FROM pg_class
SELECT x.* FROM pg_class
SELECT relname FROM pg_class LIMIT -1
SELECT current_setting('nothing')
SELECT now()::bool FROM pg_class
SELECT 16777216 * 16777216 * 16777216 FROM pg_class
SELECT 100::numeric(2,1), version()

-- Values are the engine's
SELECT current_schemas(true), 0.1 + 0.2, 1.005::numeric(4,2), 'abc'::varchar(2), 7::numeric(4,1), INTERVAL '3' DAY
SELECT 2.5::int, ceil(2.5), +oid::int, 260 >> 2, DATE '2026-01-01' = TIMESTAMP '2026-01-01 10:00', trim('xax', 'x') FROM pg_am WHERE oid = 2
SELECT TIMESTAMPTZ '2026-03-04 05:06:07+00' AT TIME ZONE 'Europe/Paris' FROM pg_am WHERE oid = 2
SELECT DISTINCT '1 day'::interval FROM pg_class
SELECT count(DISTINCT n), nullif(1.0, 1.00), 1.0 IS DISTINCT FROM 1.00, sum(9223372036854775807) FROM (VALUES (1.0), (1.00)) v (n), pg_am WHERE oid = 2
SELECT '{01, 2}'::int[], array_to_string(ARRAY['a', NULL], ',', '?'), array_length(ARRAY[1], 2), string_to_array('ab', ''), ARRAY['plans'::regclass] FROM pg_am WHERE oid = 2
SELECT generate_series(5, 1, -2), format('%s', true) FROM pg_am WHERE oid = 2

-- Joins, sets and windows
SELECT * FROM (VALUES ('a', 1), ('b', 2)) l (x, k) RIGHT JOIN (SELECT amname, oid::int AS k FROM pg_am WHERE oid < 404) r USING (k) ORDER BY 1
SELECT * FROM (VALUES ('a', 1), ('b', 2)) l (x, k) NATURAL JOIN (SELECT amname, oid::int AS k FROM pg_am) r
SELECT n, x, amname FROM generate_series(1, 2) n, (VALUES ('a', 1), ('b', 2)) l (x, k) FULL JOIN (SELECT * FROM pg_am WHERE oid < 404) r ON k = oid::int ORDER BY 1, 2, 3
SELECT x, amname FROM (VALUES ('a', 1), ('b', 2)) l (x, k) FULL JOIN (SELECT * FROM pg_am WHERE oid < 404) r ON k = oid::int WHERE x IS DISTINCT FROM 'b' ORDER BY 1, 2
SELECT *, l.k, r.k FROM (VALUES ('a', 1), ('b', 2)) l (x, k) FULL JOIN (SELECT amname, oid::int AS k FROM pg_am) r USING (k) WHERE k < 404 ORDER BY 1
SELECT 1 FROM pg_am WHERE oid < 404 EXCEPT ALL SELECT 1
SELECT 1 FROM pg_am WHERE oid < 404 INTERSECT ALL SELECT 1
SELECT attname, rank() OVER (ORDER BY attlen), dense_rank() OVER (ORDER BY attlen), sum(attnum) OVER (ORDER BY attlen), count(*) OVER () FROM pg_attribute WHERE attrelid = 'plans'::regclass AND attnum > 0 ORDER BY 1
SELECT amname FROM pg_am ORDER BY oid FETCH FIRST ROW ONLY
SELECT 2 IN (SELECT NULL::int), NULL::int IN (SELECT 1 WHERE false), 2.0 IN (SELECT 2), 2 > ALL (SELECT 1) FROM pg_am WHERE oid = 2
WITH RECURSIVE two AS (SELECT 1 AS n UNION ALL SELECT 2) SELECT n FROM two, pg_am WHERE oid = 2 ORDER BY 1
WITH pg_description AS (SELECT 1) SELECT obj_description(oid, 'pg_class') FROM pg_class WHERE relname = 'plans'
SELECT column_name FROM information_schema.columns WHERE table_name = 'pg_namespace' ORDER BY ordinal_position

-- Only the rows within a limit have effects
SELECT set_config('our.last', amname, false), CASE WHEN oid = 0 THEN upper(set_config('our.own', 'y', false)) END FROM pg_am ORDER BY oid LIMIT 1
SELECT current_setting('our.last'), current_setting('our.own')

-- A relation stays the same through a rename
SELECT set_config('our.id', 'plans'::regclass::oid::text, false) IS NULL; ALTER TABLE plans RENAME TO tariffs
SELECT current_setting('our.id')::oid::regclass, table_name, pg_get_viewdef('cheap') LIKE '%tariffs%' FROM information_schema.view_table_usage WHERE view_name = 'cheap'
SELECT set_config('statement_timeout', '120000', true), current_setting('statement_timeout'), set_config('DateStyle', 'iso, us', true)
