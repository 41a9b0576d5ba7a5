//! The catalog's relations. The library derives them from Arrow schemas, which know no owner, precision or length, so
//! some are corrected here from the engine's listing.

use std::cell::Cell;
use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::catalog::{CatalogProvider, MemTable, MemorySchemaProvider, SchemaProvider};
use datafusion::common::Result;
use datafusion::config::Dialect;
use datafusion::execution::FunctionRegistry;
use datafusion::execution::context::SQLOptions;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::physical_plan::execute_stream;
use datafusion::prelude::{DataFrame, SessionConfig, SessionContext};
use datafusion::sql::parser::Statement;
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use datafusion_pg_catalog::setup_pg_catalog;
use datafusion_pg_catalog::sql::PostgresCompatibilityParser;
use exact::{Type, Value};
use futures::TryStreamExt;
use language::TableColumn;
use session::{Kind, Listed, Role, User};

use super::dates::{TruncatedDates, at_utc};
use super::intervals::{ComparedIntervals, by_lengths};
use super::patterns::StoppablePatterns;
use super::results::texts;
use super::rewrite::rewrite;
use super::sessions::{self, Signals};
use super::spelling::SpeltTimes;
use super::{Contents, Query, bounds, functions, settings};
use crate::access::DATABASE;
use crate::users::ADMINISTRATOR;

const MEMORY_BYTES_MAX: usize = 128 << 20;
const RESULT_BYTES_MAX: usize = 64 << 20;
/// The most that is shown of a default. Whole, a long one would pass the bound on a value, and fail every query.
const DEFAULT_BYTES_MAX: usize = 4096;
/// Of all defaults together, since they are parsed as part of one text. The rest are cut off at [`DEFAULT_BYTES_MIN`].
const DEFAULTS_BYTES_MAX: usize = 1 << 20;
const DEFAULT_BYTES_MIN: usize = 32;
/// Owners are numbered from here, as PostgreSQL's own users are.
const FIRST_OWNER_OID: usize = 16_384;
const VARCHAR_OID: i32 = 1043;

/// Each relation, and the query that makes it. `declared` has a row for each column in the listing, and
/// `users` one for each user.
const DERIVED: [(&str, &str); 11] = [
    (
        "pg_catalog.pg_roles",
        "SELECT (row_number() OVER ())::int AS oid, name AS rolname, is_administrator AS rolsuper, true AS rolinherit,
                is_administrator AS rolcreaterole, false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication,
                -1::int AS rolconnlimit, NULL::text AS rolvaliduntil, false AS rolbypassrls, pending
         FROM users",
    ),
    (
        "pg_catalog.pg_class",
        "SELECT c.* REPLACE (coalesce(d.owner, c.relowner) AS relowner, coalesce(d.kind, c.relkind) AS relkind),
                NULL::text AS reloptions
         FROM pg_catalog.pg_class c LEFT JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
         LEFT JOIN declared d ON d.namespace = n.nspname AND d.relation = c.relname AND d.position = 1",
    ),
    (
        "pg_catalog.pg_attribute",
        "SELECT a.* REPLACE (coalesce(d.type, a.atttypid) AS atttypid, coalesce(d.modifier, a.atttypmod) AS atttypmod,
                             coalesce(d.preset <> '', false) AS atthasdef)
         FROM pg_catalog.pg_attribute a JOIN pg_catalog.pg_class c ON c.oid = a.attrelid
         LEFT JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
         LEFT JOIN declared d ON d.namespace = n.nspname AND d.relation = c.relname AND d.position = a.attnum",
    ),
    (
        "pg_catalog.pg_attrdef",
        "SELECT (row_number() OVER ())::int AS oid, c.oid AS adrelid, d.position::smallint AS adnum, d.preset AS adbin
         FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
         JOIN declared d ON d.namespace = n.nspname AND d.relation = c.relname WHERE d.preset <> ''",
    ),
    (
        "pg_catalog.pg_views",
        "SELECT namespace AS schemaname, relation AS viewname, NULL::text AS viewowner, NULL::text AS definition
         FROM declared WHERE kind = 'v' AND position = 1",
    ),
    (
        "pg_catalog.pg_tables",
        "SELECT t.* FROM pg_catalog.pg_tables t
         LEFT JOIN pg_catalog.pg_views v ON v.schemaname = t.schemaname AND v.viewname = t.tablename
         WHERE v.viewname IS NULL",
    ),
    (
        "pg_catalog.pg_database",
        "SELECT * REPLACE ('C' AS datcollate, 'C' AS datctype, 'c' AS datlocprovider) FROM pg_catalog.pg_database
         WHERE datname = current_database()",
    ),
    (
        "pg_catalog.pg_stat_user_tables",
        // No statistics are kept, so they are all NULL.
        "SELECT s.* REPLACE (c.oid AS relid, n.nspname AS schemaname, c.relname AS relname,
                             NULL::timestamptz AS last_seq_scan, NULL::timestamptz AS last_idx_scan,
                             NULL::timestamptz AS last_vacuum, NULL::timestamptz AS last_autovacuum,
                             NULL::timestamptz AS last_analyze, NULL::timestamptz AS last_autoanalyze)
         FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
         LEFT JOIN pg_catalog.pg_stat_user_tables s ON s.relid = c.oid
         WHERE c.relkind = 'r' AND n.nspname NOT IN ('pg_catalog', 'information_schema', 'whatif')",
    ),
    (
        "information_schema.schemata",
        "SELECT current_database() AS catalog_name, nspname AS schema_name FROM pg_catalog.pg_namespace",
    ),
    (
        "information_schema.tables",
        "SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
                CASE relkind WHEN 'v' THEN 'VIEW' ELSE 'BASE TABLE' END AS table_type
         FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace",
    ),
    (
        "information_schema.columns",
        "SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
                attname AS column_name, attnum::int AS ordinal_position, adbin AS column_default,
                CASE WHEN attnotnull THEN 'NO' ELSE 'YES' END AS is_nullable, format_type(atttypid, -1) AS data_type,
                CASE WHEN atttypid = 1043 THEN atttypmod - 4 END AS character_maximum_length,
                CASE WHEN atttypid = 1700 AND atttypmod > 0 THEN (atttypmod - 4) / 65536 END AS numeric_precision,
                CASE WHEN atttypid = 1700 AND atttypmod > 0 THEN (atttypmod - 4) % 65536 END AS numeric_scale,
                typname AS udt_name
         FROM pg_catalog.pg_attribute a JOIN pg_catalog.pg_class c ON c.oid = a.attrelid
         JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace JOIN pg_catalog.pg_type t ON t.oid = a.atttypid
         LEFT JOIN pg_catalog.pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum",
    ),
];

/// What functions need to know of object ids, which they handle as text.
#[derive(Default)]
pub struct Identities {
    owners: Vec<String>,
    /// The whole name of each relation.
    pub names: HashMap<String, String>,
    /// By whole name.
    pub relations: HashMap<String, String>,
    pub comments: HashMap<String, String>,
    /// By the relation's id and the column's number, with a dot between them.
    pub defaults: HashMap<String, String>,
    /// By name.
    pub types: HashMap<String, String>,
}

impl Identities {
    /// The name of the user with this id.
    pub fn owner(&self, oid: usize) -> &str {
        oid.checked_sub(FIRST_OWNER_OID).and_then(|index| self.owners.get(index)).map_or(ADMINISTRATOR, String::as_str)
    }
}

/// A DataFusion session that has the catalog's relations.
pub struct Context {
    session: SessionContext,
    catalog: Arc<dyn CatalogProvider>,
    /// The library's own `pg_catalog`. It keeps a relation's id from one listing to the next.
    library: Arc<dyn SchemaProvider>,
    parser: PostgresCompatibilityParser,
    shown: Option<Contents>,
    identities: Arc<Identities>,
}

impl Context {
    /// With nothing listed yet.
    pub fn new() -> Result<Context> {
        let config = SessionConfig::new()
            .with_default_catalog_and_schema(DATABASE, "public")
            .with_target_partitions(1)
            .with_batch_size(bounds::BATCH_ROWS)
            // Without one, `now()` and a `timestamptz` are taken for times that have no zone.
            .set_str("datafusion.execution.time_zone", "+00:00")
            .set_bool("datafusion.execution.enable_recursive_ctes", false)
            // It takes room for as many groups as a LIMIT allows, at the start.
            .set_bool("datafusion.optimizer.enable_topk_aggregation", false);
        let runtime = RuntimeEnvBuilder::new()
            .with_memory_limit(MEMORY_BYTES_MAX, 1.0)
            .with_disk_manager_builder(DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled));
        let mut session = SessionContext::new_with_config_rt(config, runtime.build_arc()?);
        setup_pg_catalog(&session, DATABASE, EmptyContextProvider).map_err(|error| *error)?;
        session.register_udf(at_utc());
        bounds::guard_functions(&session);
        session.register_function_rewrite(Arc::new(StoppablePatterns))?;
        session.register_function_rewrite(Arc::new(TruncatedDates))?;
        session.register_function_rewrite(Arc::new(SpeltTimes))?;
        session.register_function_rewrite(Arc::new(ComparedIntervals))?;
        let catalog = session.catalog(DATABASE).expect("it is the default catalog");
        let library = catalog.schema("pg_catalog").expect("it was just set up");
        let parser = PostgresCompatibilityParser::new();
        Ok(Context { session, catalog, library, parser, shown: None, identities: Arc::default() })
    }

    /// Makes the relations describe these contents, unless they do already.
    pub async fn show(&mut self, contents: &Contents) -> Result<()> {
        if self.shown.as_ref() == Some(contents) {
            return Ok(());
        }
        let listing = &contents.listing;
        self.shown = None;
        let [public, pg_catalog, information] = [(); 3].map(|()| Arc::new(MemorySchemaProvider::new()));
        let mut schemas = HashMap::from([
            ("public", public),
            ("pg_catalog", pg_catalog.clone()),
            ("information_schema", information),
        ]);
        for Listed { table, kind, .. } in listing {
            // A named scenario shows as a schema.
            let (schema, name) =
                if *kind == Kind::Scenario { (&*table.name, "") } else { schema_and_name(&table.name) };
            let schema = schemas.entry(schema).or_default();
            if matches!(kind, Kind::Schema | Kind::Scenario) {
                continue;
            }
            let fields = table.columns.iter().map(|c| Field::new(&c.name, shown_type(c.ty), !c.not_null));
            let empty = MemTable::try_new(Arc::new(Schema::new(fields.collect::<Vec<_>>())), vec![vec![]])?;
            schema.register_table(name.to_owned(), Arc::new(empty))?;
        }
        for name in self.library.table_names() {
            if let Some(table) = self.library.table(&name).await? {
                pg_catalog.register_table(name, table)?;
            }
        }
        // Only when they are full, since queries that are running may list them.
        for dropped in self.catalog.schema_names().iter().filter(|name| !schemas.contains_key(name.as_str())) {
            self.catalog.deregister_schema(dropped, true)?;
        }
        for (name, schema) in schemas {
            self.catalog.register_schema(name, schema)?;
        }
        self.derive(contents).await?;
        self.identities = Arc::new(self.identify(listing).await?);
        self.shown = Some(contents.clone());
        Ok(())
    }

    async fn derive(&self, contents: &Contents) -> Result<()> {
        let declared = declared(contents);
        for (name, sql) in DERIVED {
            let (schema, batches) = collect(self.plan_sql(&format!("{declared} {sql}")).await?).await?;
            self.replace_table(name, schema, batches)?;
        }
        Ok(())
    }

    fn replace_table(&self, name: &str, schema: SchemaRef, batches: Vec<RecordBatch>) -> Result<()> {
        self.session.deregister_table(name)?;
        self.session.register_table(name, Arc::new(MemTable::try_new(schema, vec![batches])?)).map(drop)
    }

    async fn identify(&self, listing: &[Listed]) -> Result<Identities> {
        let relations = "FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace";
        let whole_name = "CASE nspname WHEN 'public' THEN '' ELSE nspname || '.' END || relname";
        let relations = self.pairs(&format!("SELECT {whole_name}, c.oid {relations}")).await?;
        let captures = listing.iter().filter(|listed| listed.kind == Kind::Capture);
        let captures = captures.filter_map(|listed| relations.get(&listed.table.name));
        Ok(Identities {
            names: relations.iter().map(|(name, oid)| (oid.clone(), name.clone())).collect(),
            owners: listing.iter().map(|listed| listed.owner.clone()).collect(),
            comments: captures.map(|oid| (oid.clone(), "capture".to_owned())).collect(),
            defaults: self.pairs("SELECT concat(adrelid, '.', adnum), adbin FROM pg_catalog.pg_attrdef").await?,
            types: self.pairs("SELECT typname, oid FROM pg_catalog.pg_type").await?,
            relations,
        })
    }

    async fn pairs(&self, sql: &str) -> Result<HashMap<String, String>> {
        let (_, batches) = collect(self.plan_sql(sql).await?).await?;
        let column = |batch: &RecordBatch, index| texts(batch.column(index)).into_iter().flatten().flatten();
        Ok(batches.iter().flat_map(|batch| column(batch, 0).zip(column(batch, 1))).collect())
    }

    /// Looks up the query's names. When it runs, its calls that stop sessions are noted in `signals`.
    pub async fn plan(&mut self, query: &Query, signals: &Signals) -> Result<DataFrame> {
        for function in
            functions::for_query(query, &self.identities).into_iter().chain(sessions::functions(query, signals))
        {
            self.session.register_udf(function);
        }
        if let Some(library) = self.library.table("pg_settings").await? {
            let rows = settings::view(query, library.schema())?;
            self.replace_table("pg_catalog.pg_settings", rows.schema(), vec![rows])?;
        }
        let activity = sessions::view(query)?;
        self.replace_table(&format!("pg_catalog.{}", sessions::VIEW), activity.schema(), vec![activity])?;
        let state = self.session.state();
        let plan = state.statement_to_plan(Statement::Statement(Box::new(rewrite(&self.parser, query)?))).await?;
        bounds::check_size(&plan)?;
        Ok(DataFrame::new(state, by_lengths(plan)?))
    }

    async fn plan_sql(&self, sql: &str) -> Result<DataFrame> {
        let state = self.session.state();
        let plan = state.statement_to_plan(state.sql_to_statement(sql, &Dialect::Generic)?).await?;
        Ok(DataFrame::new(state, plan))
    }
}

/// All the rows of a query that only reads.
pub async fn collect(planned: DataFrame) -> Result<(SchemaRef, Vec<RecordBatch>)> {
    let read_only = SQLOptions::new().with_allow_ddl(false).with_allow_dml(false).with_allow_statements(false);
    read_only.verify_plan(planned.logical_plan())?;
    let operators = bounds::guard_operators(planned.create_physical_plan().await?)?;
    let mut stream = execute_stream(operators, Arc::new(planned.task_ctx()))?;
    let mut batches = vec![];
    let mut bytes = 0;
    while let Some(batch) = stream.try_next().await? {
        bytes += batch.get_array_memory_size();
        if bytes > RESULT_BYTES_MAX {
            return datafusion::common::resources_err!("the result is too large");
        }
        batches.push(batch);
    }
    Ok((stream.schema(), batches))
}

fn schema_and_name(name: &str) -> (&str, &str) {
    name.split_once('.').unwrap_or(("public", name))
}

/// As a `WITH` clause, since a table would list itself.
fn declared(Contents { listing, users, pending_users }: &Contents) -> String {
    let quoted = |name: &str| format!("'{}'", name.replace('\'', "''"));
    let row = |User { name, role }: &User| {
        format!("({}, {}, {})", quoted(name), *role == Role::Administrator, pending_users.contains(name))
    };
    let users: Vec<_> = users.iter().map(row).collect();
    let room_bytes = &Cell::new(DEFAULTS_BYTES_MAX);
    let columns = listing.iter().zip(FIRST_OWNER_OID..).flat_map(|(Listed { table, kind, .. }, owner)| {
        let (schema, name) = schema_and_name(&table.name);
        let kind = if *kind == Kind::View { "'v'" } else { "'r'" };
        table.columns.iter().zip(1..).map(move |(column, position)| {
            let (oid, modifier) = oid_and_modifier(column);
            let preset = shown_default(column, room_bytes.get().clamp(DEFAULT_BYTES_MIN, DEFAULT_BYTES_MAX));
            let [name, schema, preset] = [name, schema, &preset.unwrap_or_default()].map(quoted);
            room_bytes.set(room_bytes.get().saturating_sub(preset.len().saturating_sub(DEFAULT_BYTES_MIN)));
            format!(", ({name}, {owner}, {position}, {oid}, {modifier}, {schema}, {kind}, {preset})")
        })
    });
    format!(
        "WITH declared AS (
           SELECT column1 AS relation, column2::int AS owner, column3 AS position, column4::int AS type,
                  column5::int AS modifier, column6 AS namespace, column7 AS kind, column8 AS preset
           FROM (VALUES ('', 0, 0, 0, 0, '', '', ''){})),
         users AS (SELECT column1 AS name, column2 AS is_administrator, column3 AS pending FROM (VALUES {}))",
        columns.collect::<String>(),
        users.join(", ")
    )
}

/// As PostgreSQL shows it if it is a bare number, or is written in the column's own type.
fn shown_default(column: &TableColumn, bytes_max: usize) -> Option<String> {
    // A number is shown as it was written, in the narrowest of PostgreSQL's types for a literal.
    let (text, ty) = match column.unrounded_default.as_ref().and_then(|number| number.to_text(Type::Numeric)) {
        Some(text) if text.parse::<i32>().is_ok() => (text, Type::Int4),
        Some(text) if text.parse::<i64>().is_ok() => (text, Type::Int8),
        Some(text) => (text, Type::Numeric),
        None => (column.default.to_text(column.ty)?, column.ty),
    };
    let is_varchar = column.max_chars.is_some() || column.is_varchar == Some(true);
    // It is left unfinished, so that nobody can take it for the whole.
    if text.len() > bytes_max {
        return Some(format!("'{}…", text[..text.floor_char_boundary(bytes_max)].replace('\'', "''")));
    }
    Some(match column.default {
        Value::Bool(truth) => truth.to_string(),
        Value::Int(_) | Value::Numeric(_) | Value::Float(_)
            if text.bytes().all(|c| c.is_ascii_digit() || c == b'.') && (ty == Type::Int4 || text.contains('.')) =>
        {
            text
        }
        _ => format!("'{}'::{}", text.replace('\'', "''"), if is_varchar { "character varying" } else { ty.name() }),
    })
}

fn oid_and_modifier(column: &TableColumn) -> (i32, i32) {
    let oid = column.ty.oid_and_size().0 as i32;
    match (column.ty, column.max_chars) {
        (_, Some(chars)) => (VARCHAR_OID, chars as i32 + 4),
        (Type::Decimal { precision: Some(digits), scale }, _) => {
            (oid, (i32::from(digits) << 16 | i32::from(scale)) + 4)
        }
        _ => (oid, -1),
    }
}

/// The type under which the library is shown a column. It knows only the widest of Arrow's decimals.
fn shown_type(ty: exact::Type) -> DataType {
    match ty.arrow() {
        DataType::Decimal64(precision, scale) => DataType::Decimal128(precision, scale),
        other => other,
    }
}
