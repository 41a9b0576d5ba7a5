-- What pg_catalog and information_schema hold. A relation of PostgreSQL's that has no view here is empty, and a column that
-- a view leaves out is blank.

-- What there is. The module `given` makes the rows.

CREATE TABLE given.session (user_name name, signed_in name, pid int4, began_at timestamptz, clock timestamptz, version text);
CREATE TABLE given.path (named name[], searched name[]);
CREATE TABLE given.settings (name text, setting text, unit text);
CREATE TABLE given.roles (id oid, name name, is_administrator bool, is_listed bool, can_sign_in bool, is_pending bool);
CREATE TABLE given.members (member oid, role oid, has_admin_option bool);
CREATE TABLE given.schemas (id oid, name name, owner oid, comment text, acl aclitem[], is_permitted bool);
CREATE TABLE given.relations (
  id oid, namespace oid, schema_name name, name name, kind "char", owner oid, width int2, tuples int8, bytes int8,
  is_visible bool, comment text, definition text, acl aclitem[], checks int2, has_index bool, has_foreign_key bool);
-- The kind 'i' is that of a unique index, which to PostgreSQL is no constraint.
CREATE TABLE given.constraints (
  id oid, relation oid, name name, columns int2[], is_enforced bool, quoted_columns text[], kind "char", definition text,
  index_id oid, are_nulls_distinct bool, index_definition text, pretty_index_definition text, condition text,
  parent oid, parent_columns int2[], is_full bool, restricts_update bool, restricts_delete bool);
CREATE TABLE given.columns (
  relation oid, number int2, name name, type oid, modifier int4, is_not_null bool, default_value text, comment text);
CREATE TABLE given.grants (relation oid, grantor name, grantee name, privilege text, is_grantable bool);
CREATE TABLE given.functions (
  id oid, namespace oid, schema_name name, name name, owner oid, is_visible bool, is_strict bool, volatility "char",
  returns_set bool, result_type oid, parameters int2, defaults int2, parameter_names text[], arguments text,
  identity_arguments text, result text, is_quoted bool, body text, definition text, comment text, acl aclitem[]);
CREATE TABLE given.inputs (reader oid, input oid);
CREATE TABLE given.types (
  id oid, name name, sql_name text, member oid, array_type oid, category "char", kind "char", length int2, is_by_value bool,
  is_preferred bool, delimiter "char", input text, output text, receive text, send text, alignment "char", storage "char",
  collation_id oid);
CREATE TABLE given.activity (
  pid int4, usename name, application_name text, node text, memory_bytes int8, cpu_ms int8, query text, query_id int8,
  query_start timestamptz, client_addr text, client_port int4, backend_start timestamptz, state_change timestamptz, state text);

-- pg_catalog

CREATE VIEW pg_catalog.pg_namespace AS
SELECT id AS oid, name AS nspname, owner AS nspowner, acl AS nspacl FROM given.schemas WHERE is_permitted;

-- No relation has pages, or DuckDB would read it by ranges of them.
CREATE VIEW pg_catalog.pg_class AS
SELECT id AS oid, name AS relname, namespace AS relnamespace, owner AS relowner, kind AS relkind, width AS relnatts,
       tuples AS reltuples, acl AS relacl, 0 AS relpages, 0 AS relallvisible, checks AS relchecks, true AS relispopulated,
       has_index AS relhasindex, has_foreign_key AS relhastriggers, CASE kind WHEN 'i' THEN 403 ELSE 0 END AS relam,
       'd' AS relreplident, CASE schema_name WHEN 'pg_temp' THEN 't' ELSE 'p' END AS relpersistence
FROM given.relations;

CREATE VIEW pg_catalog.pg_attribute AS
SELECT relation AS attrelid, c.name AS attname, type AS atttypid, number AS attnum, modifier AS atttypmod, length AS attlen,
       is_not_null AS attnotnull, default_value IS NOT NULL AS atthasdef, is_by_value AS attbyval, alignment AS attalign,
       storage AS attstorage, collation_id AS attcollation, -1 AS attstattarget, 0 AS attndims, -1 AS attcacheoff,
       0 AS attinhcount, true AS attislocal
FROM given.columns c JOIN given.types t ON t.id = type;

CREATE VIEW pg_catalog.pg_language AS SELECT 14 AS oid, 'sql' AS lanname, 10 AS lanowner, true AS lanpltrusted;

CREATE VIEW pg_catalog.pg_proc AS
SELECT id AS oid, name AS proname, namespace AS pronamespace, owner AS proowner, 14 AS prolang, 'f' AS prokind, 100 AS procost,
       is_strict AS proisstrict, returns_set AS proretset, volatility AS provolatile, 'u' AS proparallel, parameters AS pronargs,
       defaults AS pronargdefaults, result_type AS prorettype, parameter_names AS proargnames, acl AS proacl,
       CASE WHEN is_quoted THEN body ELSE '' END AS prosrc
FROM given.functions;

CREATE VIEW information_schema.routines AS
SELECT current_database() AS specific_catalog, schema_name AS specific_schema, name || '_' || id AS specific_name,
       current_database() AS routine_catalog, schema_name AS routine_schema, name AS routine_name, 'FUNCTION' AS routine_type,
       CASE result_type WHEN 2249 THEN 'record' ELSE format_type(result_type) END AS data_type, 'SQL' AS routine_body,
       body AS routine_definition, 'SQL' AS external_language, 'INVOKER' AS security_type
FROM given.functions;

CREATE VIEW pg_catalog.pg_attrdef AS
SELECT row_number() OVER () AS oid, relation AS adrelid, number AS adnum, default_value AS adbin
FROM given.columns WHERE default_value IS NOT NULL;

CREATE VIEW pg_catalog.pg_constraint AS
SELECT c.id AS oid, c.name AS conname, namespace AS connamespace, c.kind AS contype, is_enforced AS convalidated,
       relation AS conrelid, coalesce(index_id, 0) AS conindid, coalesce(parent, 0) AS confrelid,
       CASE restricts_update WHEN true THEN 'r' WHEN false THEN 'a' ELSE ' ' END AS confupdtype,
       CASE restricts_delete WHEN true THEN 'r' WHEN false THEN 'a' ELSE ' ' END AS confdeltype,
       CASE is_full WHEN true THEN 'f' WHEN false THEN 's' ELSE ' ' END AS confmatchtype,
       true AS conislocal, 0 AS coninhcount, c.kind <> 'c' AS connoinherit, columns AS conkey, parent_columns AS confkey,
       condition AS conbin
FROM given.constraints c JOIN given.relations r ON r.id = relation WHERE c.kind <> 'i';

CREATE VIEW pg_catalog.pg_index AS
SELECT index_id AS indexrelid, relation AS indrelid, cardinality(columns) AS indnatts, cardinality(columns) AS indnkeyatts,
       true AS indisunique, NOT are_nulls_distinct AS indnullsnotdistinct, kind = 'p' AS indisprimary, true AS indimmediate,
       true AS indisvalid, true AS indisready, true AS indislive, columns AS indkey,
       ARRAY(SELECT 0 FROM unnest(columns)) AS indoption, ARRAY(SELECT 0 FROM unnest(columns)) AS indclass,
       ARRAY(SELECT 0 FROM unnest(columns)) AS indcollation
FROM given.constraints WHERE index_definition IS NOT NULL;
CREATE VIEW pg_catalog.pg_indexes AS
SELECT schema_name AS schemaname, r.name AS tablename, c.name AS indexname, index_definition AS indexdef
FROM given.constraints c JOIN given.relations r ON r.id = relation WHERE index_definition IS NOT NULL;

CREATE VIEW pg_catalog.pg_description AS
SELECT id AS objoid, 1259 AS classoid, 0 AS objsubid, comment AS description FROM given.relations WHERE comment IS NOT NULL
UNION ALL SELECT relation, 1259, number, comment FROM given.columns WHERE comment IS NOT NULL
UNION ALL SELECT id, 1255, 0, comment FROM given.functions WHERE comment IS NOT NULL
UNION ALL SELECT id, 2615, 0, comment FROM given.schemas WHERE comment IS NOT NULL AND is_permitted;

-- In PostgreSQL it is a view's rule that depends on its inputs. Here the rule has the view's own id.
CREATE VIEW pg_catalog.pg_rewrite AS
SELECT id AS oid, '_RETURN' AS rulename, id AS ev_class, '1' AS ev_type, 'O' AS ev_enabled, true AS is_instead
FROM given.relations WHERE definition IS NOT NULL;
CREATE VIEW pg_catalog.pg_depend AS
SELECT 2618 AS classid, reader AS objid, 0 AS objsubid, 1259 AS refclassid, input AS refobjid, 0 AS refobjsubid, 'n' AS deptype
FROM given.inputs
UNION ALL SELECT 2618, oid, 0, 1259, oid, 0, 'i' FROM pg_rewrite;

CREATE VIEW pg_catalog.pg_type AS
SELECT id AS oid, name AS typname, 11 AS typnamespace, 10 AS typowner, length AS typlen, is_by_value AS typbyval,
       kind AS typtype, category AS typcategory, is_preferred AS typispreferred, true AS typisdefined, delimiter AS typdelim,
       member AS typelem, array_type AS typarray, input AS typinput, output AS typoutput, receive AS typreceive, send AS typsend,
       alignment AS typalign, storage AS typstorage, -1 AS typtypmod, 0 AS typndims, collation_id AS typcollation
FROM given.types;
CREATE VIEW pg_catalog.pg_range AS
SELECT id AS rngtypid, 0 AS rngcollation,
       CASE id WHEN 3904 THEN 23 WHEN 3906 THEN 1700 WHEN 3908 THEN 1114 WHEN 3910 THEN 1184 WHEN 3912 THEN 1082 ELSE 20 END AS rngsubtype
FROM given.types WHERE kind = 'r';

-- The column pending is ours.
CREATE VIEW pg_catalog.pg_roles AS
SELECT id AS oid, name AS rolname, is_administrator AS rolsuper, true AS rolinherit, is_administrator AS rolcreaterole,
       can_sign_in AS rolcanlogin, -1 AS rolconnlimit, '********' AS rolpassword, is_pending AS pending
FROM given.roles WHERE is_listed;
CREATE VIEW pg_catalog.pg_auth_members AS
SELECT role AS roleid, member, 10 AS grantor, has_admin_option AS admin_option FROM given.members;
CREATE VIEW pg_catalog.pg_group AS
SELECT name AS groname, id AS grosysid, ARRAY(SELECT member FROM given.members WHERE role = id) AS grolist
FROM given.roles WHERE is_listed AND NOT can_sign_in;
CREATE VIEW pg_catalog.pg_user AS
SELECT name AS usename, id AS usesysid, is_administrator AS usesuper, '********' AS passwd FROM given.roles WHERE can_sign_in;

CREATE VIEW pg_catalog.pg_database AS
SELECT 5 AS oid, current_database() AS datname, 10 AS datdba, 6 AS encoding, 'c' AS datlocprovider, true AS datallowconn,
       -1 AS datconnlimit, 1663 AS dattablespace, 'C' AS datcollate, 'C' AS datctype;
CREATE VIEW pg_catalog.pg_tablespace AS SELECT 1663 AS oid, 'pg_default' AS spcname, 10 AS spcowner;
CREATE VIEW pg_catalog.pg_am AS
SELECT * FROM (VALUES (2, 'heap', 't'), (403, 'btree', 'i')) AS am (oid, amname, amtype);
CREATE VIEW pg_catalog.pg_collation AS
SELECT oid, collname, 11 AS collnamespace, 10 AS collowner, 'c' AS collprovider, true AS collisdeterministic,
       -1 AS collencoding, 'C' AS collcollate, 'C' AS collctype
FROM (VALUES (100, 'default'), (950, 'C'), (951, 'POSIX')) AS c (oid, collname);
CREATE VIEW pg_catalog.pg_settings AS
SELECT * FROM given.settings;
CREATE VIEW pg_catalog.pg_timezone_names AS SELECT 'UTC' AS name, 'UTC' AS abbrev, '0'::interval AS utc_offset;

CREATE VIEW pg_catalog.pg_tables AS
SELECT schema_name AS schemaname, name AS tablename, pg_get_userbyid(owner) AS tableowner, has_index AS hasindexes,
       has_foreign_key AS hastriggers
FROM given.relations WHERE kind = 'r';
CREATE VIEW pg_catalog.pg_views AS
SELECT schema_name AS schemaname, name AS viewname, pg_get_userbyid(owner) AS viewowner, definition
FROM given.relations WHERE kind = 'v';
CREATE VIEW pg_catalog.pg_stat_user_tables AS
SELECT id AS relid, schema_name AS schemaname, name AS relname, tuples AS n_live_tup, 0 AS n_dead_tup
FROM given.relations WHERE kind = 'r' AND schema_name NOT IN ('pg_catalog', 'information_schema');

-- The columns node, memory_bytes and cpu_ms are ours.
CREATE VIEW pg_catalog.pg_stat_activity AS
SELECT a.*, 5 AS datid, current_database() AS datname, r.id AS usesysid, 'client backend' AS backend_type,
       NULL AS backend_xid, NULL AS backend_xmin
FROM given.activity a LEFT JOIN given.roles r ON r.name = usename;

-- Functions in FROM, whose rows are the same whatever their arguments

CREATE VIEW function.pg_options_to_table AS SELECT NULL::text AS option_name, NULL::text AS option_value WHERE false;
CREATE VIEW function.pg_partition_tree AS SELECT 0::oid AS relid, 0::oid AS parentrelid, true AS isleaf, 0 AS level WHERE false;
CREATE VIEW function.pg_get_keywords AS
SELECT * FROM (VALUES ('allow', 'R', false, 'reserved', 'requires AS')) AS k (word, catcode, barelabel, catdesc, baredesc);

-- information_schema

CREATE VIEW information_schema.information_schema_catalog_name AS SELECT current_database() AS catalog_name;

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, name AS schema_name, pg_get_userbyid(owner) AS schema_owner
FROM given.schemas WHERE is_permitted;

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, name AS table_name,
       CASE WHEN schema_name = 'pg_temp' THEN 'LOCAL TEMPORARY' WHEN kind = 'v' THEN 'VIEW' ELSE 'BASE TABLE' END AS table_type,
       CASE kind WHEN 'v' THEN 'NO' ELSE 'YES' END AS is_insertable_into, 'NO' AS is_typed
FROM given.relations WHERE kind <> 'i';

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, name AS table_name, definition AS view_definition,
       'NONE' AS check_option, 'NO' AS is_updatable, 'NO' AS is_insertable_into
FROM given.relations WHERE kind = 'v';

CREATE VIEW information_schema.view_table_usage AS
SELECT current_database() AS view_catalog, v.schema_name AS view_schema, v.name AS view_name,
       current_database() AS table_catalog, t.schema_name AS table_schema, t.name AS table_name
FROM given.inputs JOIN given.relations v ON v.id = reader JOIN given.relations t ON t.id = input;

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, r.name AS table_name, c.name AS column_name,
       number AS ordinal_position, default_value AS column_default, CASE WHEN is_not_null THEN 'NO' ELSE 'YES' END AS is_nullable,
       CASE WHEN sql_name LIKE '%[]' THEN 'ARRAY' ELSE sql_name END AS data_type, _pg_char_max_length(type, modifier) AS character_maximum_length,
       _pg_numeric_precision(type, modifier) AS numeric_precision, _pg_numeric_scale(type, modifier) AS numeric_scale,
       CASE WHEN t.name = 'numeric' THEN 10 WHEN category = 'N' THEN 2 END AS numeric_precision_radix,
       CASE WHEN t.name = 'date' THEN 0 WHEN category IN ('D', 'T') THEN 6 END AS datetime_precision,
       current_database() AS udt_catalog, 'pg_catalog' AS udt_schema, t.name AS udt_name, number AS dtd_identifier,
       'NO' AS is_self_referencing, 'NO' AS is_identity, 'NO' AS identity_cycle, 'NEVER' AS is_generated,
       CASE r.kind WHEN 'v' THEN 'NO' ELSE 'YES' END AS is_updatable
FROM given.relations r JOIN given.columns c ON relation = r.id JOIN given.types t ON t.id = type;

CREATE VIEW information_schema.table_constraints AS
SELECT current_database() AS constraint_catalog, schema_name AS constraint_schema, c.name AS constraint_name,
       current_database() AS table_catalog, schema_name AS table_schema, r.name AS table_name,
       CASE c.kind WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE' WHEN 'f' THEN 'FOREIGN KEY' ELSE 'CHECK' END AS constraint_type,
       'NO' AS is_deferrable, 'NO' AS initially_deferred, CASE WHEN is_enforced THEN 'YES' ELSE 'NO' END AS enforced,
       CASE WHEN c.kind <> 'u' THEN NULL WHEN are_nulls_distinct THEN 'YES' ELSE 'NO' END AS nulls_distinct
FROM given.constraints c JOIN given.relations r ON r.id = relation WHERE c.kind <> 'i';
CREATE VIEW information_schema.check_constraints AS
SELECT current_database() AS constraint_catalog, schema_name AS constraint_schema, c.name AS constraint_name,
       '(' || condition || ')' AS check_clause
FROM given.constraints c JOIN given.relations r ON r.id = relation WHERE c.kind = 'c';
CREATE VIEW information_schema.key_column_usage AS
SELECT current_database() AS constraint_catalog, schema_name AS constraint_schema, c.name AS constraint_name,
       current_database() AS table_catalog, schema_name AS table_schema, r.name AS table_name, a.name AS column_name,
       place AS ordinal_position,
       (SELECT array_position(k.columns, c.parent_columns[place]) FROM given.constraints k
        WHERE k.index_id = c.index_id AND k.kind <> 'f') AS position_in_unique_constraint
FROM given.constraints c JOIN given.relations r ON r.id = c.relation CROSS JOIN generate_subscripts(c.columns, 1) AS place
     JOIN given.columns a ON a.relation = c.relation AND a.number = c.columns[place]
WHERE c.kind IN ('p', 'u', 'f');
CREATE VIEW information_schema.referential_constraints AS
SELECT current_database() AS constraint_catalog, r.schema_name AS constraint_schema, c.name AS constraint_name,
       CASE WHEN k.name IS NOT NULL THEN current_database() END AS unique_constraint_catalog,
       p.schema_name AS unique_constraint_schema, k.name AS unique_constraint_name,
       CASE WHEN c.is_full THEN 'FULL' ELSE 'NONE' END AS match_option,
       CASE WHEN c.restricts_update THEN 'RESTRICT' ELSE 'NO ACTION' END AS update_rule,
       CASE WHEN c.restricts_delete THEN 'RESTRICT' ELSE 'NO ACTION' END AS delete_rule
FROM given.constraints c JOIN given.relations r ON r.id = c.relation
     LEFT JOIN given.constraints k ON k.index_id = c.index_id AND k.kind IN ('p', 'u') LEFT JOIN given.relations p ON p.id = k.relation
WHERE c.kind = 'f';
-- These two have a foreign key's parent.
CREATE VIEW information_schema.constraint_column_usage AS
SELECT current_database() AS table_catalog, t.schema_name AS table_schema, t.name AS table_name, a.name AS column_name,
       current_database() AS constraint_catalog, r.schema_name AS constraint_schema, c.name AS constraint_name
FROM given.constraints c JOIN given.relations r ON r.id = c.relation JOIN given.relations t ON t.id = coalesce(parent, c.relation)
     JOIN given.columns a ON a.relation = t.id AND a.number = ANY (coalesce(parent_columns, c.columns))
WHERE c.kind <> 'i';
CREATE VIEW information_schema.constraint_table_usage AS
SELECT current_database() AS table_catalog, t.schema_name AS table_schema, t.name AS table_name,
       current_database() AS constraint_catalog, r.schema_name AS constraint_schema, c.name AS constraint_name
FROM given.constraints c JOIN given.relations r ON r.id = c.relation JOIN given.relations t ON t.id = coalesce(parent, c.relation)
WHERE c.kind IN ('p', 'u', 'f');

CREATE VIEW information_schema.table_privileges AS
SELECT grantor, grantee, current_database() AS table_catalog, schema_name AS table_schema,
       name AS table_name, privilege AS privilege_type, CASE WHEN is_grantable THEN 'YES' ELSE 'NO' END AS is_grantable,
       CASE privilege WHEN 'SELECT' THEN 'YES' ELSE 'NO' END AS with_hierarchy
FROM given.grants JOIN given.relations ON id = relation
WHERE grantee = 'PUBLIC' OR grantee IN (SELECT role_name FROM information_schema.enabled_roles)
   OR grantor IN (SELECT role_name FROM information_schema.enabled_roles);
CREATE VIEW information_schema.role_table_grants AS
SELECT * FROM information_schema.table_privileges
WHERE grantee <> 'PUBLIC' OR grantor IN (SELECT role_name FROM information_schema.enabled_roles);
CREATE VIEW information_schema.column_privileges AS
SELECT grantor, grantee, p.table_catalog, table_schema, table_name, column_name, privilege_type, is_grantable
FROM information_schema.table_privileges p JOIN information_schema.columns c USING (table_schema, table_name)
WHERE privilege_type IN ('SELECT', 'INSERT', 'UPDATE');
CREATE VIEW information_schema.role_column_grants AS
SELECT * FROM information_schema.column_privileges
WHERE grantee <> 'PUBLIC' OR grantor IN (SELECT role_name FROM information_schema.enabled_roles);

CREATE VIEW information_schema.enabled_roles AS SELECT name AS role_name FROM given.roles WHERE pg_has_role(id, 'USAGE');
CREATE VIEW information_schema.applicable_roles AS
SELECT m.name AS grantee, r.name AS role_name, CASE WHEN has_admin_option THEN 'YES' ELSE 'NO' END AS is_grantable
FROM given.members JOIN given.roles m ON m.id = member JOIN given.roles r ON r.id = role WHERE pg_has_role(member, 'USAGE');
CREATE VIEW information_schema.administrable_role_authorizations AS
SELECT * FROM information_schema.applicable_roles WHERE is_grantable = 'YES';

-- The session

CREATE FUNCTION current_database() RETURNS name RETURN 'whatif';
CREATE FUNCTION current_catalog() RETURNS name RETURN current_database();
CREATE FUNCTION current_user() RETURNS name RETURN (SELECT user_name FROM given.session);
CREATE FUNCTION current_role() RETURNS name RETURN current_user;
CREATE FUNCTION user() RETURNS name RETURN current_user;
CREATE FUNCTION session_user() RETURNS name RETURN (SELECT signed_in FROM given.session);
CREATE FUNCTION current_schemas(with_implicit bool) RETURNS name[] RETURN (
  SELECT CASE WHEN with_implicit THEN searched ELSE named END FROM given.path);
CREATE FUNCTION current_schema() RETURNS name RETURN (current_schemas(false))[1];
CREATE FUNCTION version() RETURNS text RETURN (SELECT s.version FROM given.session s);
CREATE FUNCTION now() RETURNS timestamptz RETURN (SELECT began_at FROM given.session);
CREATE FUNCTION current_timestamp() RETURNS timestamptz RETURN now();
CREATE FUNCTION current_date() RETURNS date RETURN now();
CREATE FUNCTION localtimestamp() RETURNS timestamp RETURN now();
CREATE FUNCTION transaction_timestamp() RETURNS timestamptz RETURN now();
CREATE FUNCTION clock_timestamp() RETURNS timestamptz RETURN (SELECT clock FROM given.session);
CREATE FUNCTION pg_backend_pid() RETURNS int4 RETURN (SELECT pid FROM given.session);
CREATE FUNCTION pg_my_temp_schema() RETURNS oid RETURN coalesce(to_regnamespace('pg_temp'), 0);
CREATE FUNCTION pg_is_other_temp_schema(wanted oid) RETURNS bool RETURN false;
CREATE FUNCTION pg_is_in_recovery() RETURNS bool RETURN false;
CREATE FUNCTION pg_encoding_to_char(encoding int4) RETURNS name RETURN 'UTF8';
CREATE FUNCTION pg_client_encoding() RETURNS name RETURN 'UTF8';
-- No snapshot can be shared. DuckDB takes an empty name for that, and an error would fail its transaction.
CREATE FUNCTION pg_export_snapshot() RETURNS text RETURN '';
-- There are no such locks to release.
CREATE FUNCTION pg_advisory_unlock_all() RETURNS text RETURN '';

-- Names and ids

CREATE FUNCTION to_regnamespace(written text) RETURNS regnamespace RETURN (
  SELECT id FROM given.schemas WHERE name = (parse_ident(written))[1]);
CREATE FUNCTION to_regrole(written text) RETURNS regrole RETURN (
  SELECT id FROM given.roles WHERE name = (parse_ident(written))[1]);
CREATE FUNCTION name_of_regclass(wanted oid) RETURNS text RETURN coalesce((
  SELECT CASE WHEN is_visible THEN '' ELSE quote_ident(schema_name) || '.' END || quote_ident(name)
  FROM given.relations WHERE id = wanted), CASE wanted WHEN 0 THEN '-' ELSE wanted::text END);
CREATE FUNCTION name_of_regnamespace(wanted oid) RETURNS text RETURN (
  SELECT quote_ident(name) FROM given.schemas WHERE id = wanted);
CREATE FUNCTION name_of_regrole(wanted oid) RETURNS text RETURN quote_ident(pg_get_userbyid(wanted));
CREATE FUNCTION name_of_regtype(wanted oid) RETURNS text RETURN format_type(wanted);
CREATE FUNCTION quote_literal(string text) RETURNS text RETURN CASE WHEN string IS NOT NULL THEN format('%L', string) END;
CREATE FUNCTION array_remove(members text[], unwanted text) RETURNS text[] RETURN ARRAY(
  SELECT member FROM unnest(members) AS member WHERE member IS DISTINCT FROM unwanted);
CREATE FUNCTION pg_get_userbyid(wanted oid) RETURNS name RETURN (SELECT name FROM given.roles WHERE id = wanted);
CREATE FUNCTION pg_table_is_visible(wanted oid) RETURNS bool RETURN (SELECT is_visible FROM given.relations WHERE id = wanted);
CREATE FUNCTION pg_type_is_visible(wanted oid) RETURNS bool RETURN true;
CREATE FUNCTION pg_function_is_visible(wanted oid) RETURNS bool RETURN (SELECT is_visible FROM given.functions WHERE id = wanted);
CREATE FUNCTION pg_get_function_result(wanted oid) RETURNS text RETURN (SELECT result FROM given.functions WHERE id = wanted);
CREATE FUNCTION pg_get_function_arguments(wanted oid) RETURNS text RETURN (SELECT arguments FROM given.functions WHERE id = wanted);
CREATE FUNCTION pg_get_function_identity_arguments(wanted oid) RETURNS text RETURN (
  SELECT identity_arguments FROM given.functions WHERE id = wanted);
CREATE FUNCTION pg_get_function_sqlbody(wanted oid) RETURNS text RETURN (
  SELECT body FROM given.functions WHERE id = wanted AND NOT is_quoted);
CREATE FUNCTION pg_get_functiondef(wanted oid) RETURNS text RETURN (SELECT definition FROM given.functions WHERE id = wanted);
CREATE FUNCTION pg_collation_is_visible(wanted oid) RETURNS bool RETURN true;

-- Descriptions

CREATE FUNCTION format_type(wanted oid, modifier int4) RETURNS text RETURN CASE WHEN wanted = 0 THEN '-'
  WHEN wanted = 1042 AND modifier = -1 THEN 'bpchar' WHEN wanted = 1014 AND modifier = -1 THEN 'bpchar[]' ELSE (
  SELECT replace(sql_name, '[]', '') || coalesce('(' || CASE ltrim(name, '_')
    WHEN 'numeric' THEN _pg_numeric_precision(1700, modifier) || ',' || _pg_numeric_scale(1700, modifier)
    ELSE _pg_char_max_length(CASE name WHEN '_varchar' THEN 1043 ELSE id END, modifier)::text END || ')', '')
    || CASE WHEN sql_name LIKE '%[]' THEN '[]' ELSE '' END
  FROM given.types WHERE id = wanted) END;
CREATE FUNCTION _pg_char_max_length(type oid, modifier int4) RETURNS int4 RETURN
  CASE WHEN type IN (1042, 1043) AND modifier > 0 THEN modifier - 4 END;
CREATE FUNCTION _pg_numeric_precision(type oid, modifier int4) RETURNS int4 RETURN CASE type
  WHEN 21 THEN 16 WHEN 23 THEN 32 WHEN 20 THEN 64 WHEN 700 THEN 24 WHEN 701 THEN 53
  WHEN 1700 THEN (nullif(modifier, -1) - 4) / 65536 END;
CREATE FUNCTION _pg_numeric_scale(type oid, modifier int4) RETURNS int4 RETURN
  CASE WHEN type IN (20, 21, 23) THEN 0 WHEN type = 1700 THEN (nullif(modifier, -1) - 4) % 65536 END;
CREATE FUNCTION pg_get_expr(expression text, relation oid, is_pretty bool) RETURNS text RETURN expression;
CREATE FUNCTION pg_get_viewdef(wanted regclass, layout text) RETURNS text RETURN (
  SELECT definition FROM given.relations WHERE id = wanted);
CREATE FUNCTION obj_description(wanted oid, catalog_name name) RETURNS text RETURN (
  SELECT description FROM pg_description WHERE objoid = wanted AND objsubid = 0);
CREATE FUNCTION col_description(wanted oid, number int4) RETURNS text RETURN (
  SELECT description FROM pg_description WHERE objoid = wanted AND objsubid = number);
CREATE FUNCTION shobj_description(wanted oid, catalog_name name) RETURNS text RETURN NULL;
CREATE FUNCTION pg_get_serial_sequence(relation text, column_name text) RETURNS text RETURN NULL;
CREATE FUNCTION pg_get_indexdef(wanted oid, number int4, is_pretty bool) RETURNS text RETURN (
  SELECT CASE WHEN number > 0 THEN coalesce(quoted_columns[number], '') WHEN is_pretty THEN pretty_index_definition ELSE index_definition END
  FROM given.constraints WHERE index_id = wanted AND kind <> 'f');
CREATE FUNCTION pg_get_constraintdef(wanted oid, is_pretty bool) RETURNS text RETURN (
  SELECT CASE WHEN kind <> 'c' OR is_pretty THEN definition
    ELSE 'CHECK (' || condition || CASE WHEN is_enforced THEN ')' ELSE ') NOT ENFORCED' END END
  FROM given.constraints WHERE id = wanted);
CREATE FUNCTION pg_get_partkeydef(wanted oid) RETURNS text RETURN NULL;
CREATE FUNCTION pg_relation_is_publishable(wanted regclass) RETURNS bool RETURN false;
CREATE FUNCTION pg_tablespace_location(wanted oid) RETURNS text RETURN '';

-- Sizes, of one copy

CREATE FUNCTION pg_relation_size(wanted regclass, fork text) RETURNS int8 RETURN (
  SELECT bytes FROM given.relations WHERE id = wanted);
CREATE FUNCTION pg_table_size(wanted regclass) RETURNS int8 RETURN pg_relation_size(wanted);
CREATE FUNCTION pg_total_relation_size(wanted regclass) RETURNS int8 RETURN pg_relation_size(wanted);
CREATE FUNCTION pg_indexes_size(wanted regclass) RETURNS int8 RETURN 0;
CREATE FUNCTION pg_database_size(wanted text) RETURNS int8 RETURN (SELECT sum(bytes) FROM given.relations);
CREATE FUNCTION pg_tablespace_size(wanted text) RETURNS int8 RETURN pg_database_size(wanted);
CREATE FUNCTION pg_size_pretty(bytes numeric) RETURNS text RETURN CASE
  WHEN bytes < 10240 THEN bytes || ' bytes'
  WHEN bytes < 10485248 THEN round(bytes / 1024) || ' kB'
  WHEN bytes < 10736893952 THEN round(bytes / 1048576) || ' MB'
  ELSE round(bytes / 1073741824) || ' GB' END;

-- Privileges

-- A parameter of one of these types takes an id, or else a name just as it is: not folded, and never read as a number.
CREATE FUNCTION regrole_named(wanted name) RETURNS regrole RETURN quote_ident(wanted)::regrole;
CREATE FUNCTION grantee_named(wanted name) RETURNS regrole RETURN
  CASE WHEN wanted = 'public' THEN 0::oid ELSE regrole_named(wanted)::oid END;
-- The temporary schema is 0 until it is made.
CREATE FUNCTION regnamespace_named(wanted text) RETURNS regnamespace RETURN
  coalesce((SELECT id FROM given.schemas WHERE name = wanted), CASE WHEN wanted = 'pg_temp' THEN 0 END);
CREATE FUNCTION current_role_id() RETURNS oid RETURN (SELECT id FROM given.roles WHERE name = current_user);
CREATE FUNCTION has_table_privilege(who regrole, wanted regclass, privileges text) RETURNS bool RETURN
  has_privilege(who, wanted, privileges);
CREATE FUNCTION has_table_privilege(wanted regclass, privileges text) RETURNS bool RETURN
  has_table_privilege(current_role_id(), wanted, privileges);
CREATE FUNCTION has_any_column_privilege(who regrole, wanted regclass, privileges text) RETURNS bool RETURN
  has_table_privilege(who, wanted, privileges);
CREATE FUNCTION has_any_column_privilege(wanted regclass, privileges text) RETURNS bool RETURN
  has_table_privilege(wanted, privileges);
CREATE FUNCTION has_column_privilege(who regrole, wanted regclass, column_name text, privileges text) RETURNS bool RETURN
  has_table_privilege(who, wanted, privileges);
CREATE FUNCTION has_column_privilege(wanted regclass, column_name text, privileges text) RETURNS bool RETURN
  has_table_privilege(wanted, privileges);
CREATE FUNCTION has_schema_privilege(who regrole, wanted regnamespace, privileges text) RETURNS bool RETURN
  wanted = 0 OR (SELECT name = 'pg_temp' OR has_privilege(who, id, privileges) FROM given.schemas WHERE id = wanted);
CREATE FUNCTION has_schema_privilege(wanted regnamespace, privileges text) RETURNS bool RETURN
  has_schema_privilege(current_role_id(), wanted, privileges);
CREATE FUNCTION has_database_privilege(who regrole, wanted text, privileges text) RETURNS bool RETURN (
  SELECT (is_administrator AND id = who) OR privileges ~* '(^|,) *(connect|temp|temporary) *(,|$)'
  FROM given.roles WHERE id = who OR who = 0 LIMIT 1);
CREATE FUNCTION has_database_privilege(wanted text, privileges text) RETURNS bool RETURN
  has_database_privilege(current_role_id(), wanted, privileges);
CREATE FUNCTION pg_has_role(who regrole, wanted regrole, privileges text) RETURNS bool RETURN
  has_privilege(who, wanted, privileges);
CREATE FUNCTION pg_has_role(wanted regrole, privileges text) RETURNS bool RETURN pg_has_role(current_role_id(), wanted, privileges);
