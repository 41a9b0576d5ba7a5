//! The server's functions that the library lacks, or answers with made-up values.

use std::collections::{HashMap, HashSet};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{AsArray, ListBuilder, StringArray, StringBuilder};
use arrow::datatypes::DataType;
use datafusion::common::{DataFusionError, Result, plan_err};
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature, Volatility, create_udf,
};
use exact::{Code, Error, Type, Value};
use language::{TEMPORARY_SCHEMA, is_temporary};
use session::{Role, User};

use super::Query;
use super::bounds::guarded;
use super::context::Identities;
use super::results::texts;
use super::settings::MAX_INDEX_KEYS;
use super::subqueries::{DEFAULT_OF, IS_ONE_ROW};
use super::visibility::{Path, RELATION_ID, RELATION_NAME};

/// Those whose answers depend on who asks, and when.
pub fn for_query(query: &Query, identities: &Arc<Identities>) -> Vec<ScalarUDF> {
    let settings = query.settings.iter().map(|(name, value)| (name.to_ascii_lowercase(), value.clone()));
    let settings: HashMap<_, _> = settings.chain([(MAX_INDEX_KEYS.0.into(), MAX_INDEX_KEYS.1.into())]).collect();
    let version = format!(
        "PostgreSQL {} (whatif {})",
        settings.get("server_version").map_or("", String::as_str),
        env!("CARGO_PKG_VERSION")
    );
    let [owners, comments, types, relations, columns] = [(); 5].map(|()| identities.clone());
    let [named, searched] = schemas_in_path(query);
    let path = Path::of(query);
    let is_visible = move |oid: &str| Some(path.shows(relations.names.get(oid)?, &relations).to_string());
    vec![
        constant("current_schema", DataType::Utf8, named.first().map(String::as_str)),
        current_schemas(named, searched),
        lookup("pg_table_is_visible", DataType::Boolean, is_visible),
        constant("version", DataType::Utf8, Some(&version)),
        constant("session_user", DataType::Utf8, Some(&query.user.name)),
        constant("pg_backend_pid", DataType::Int32, Some(&query.pid.to_string())),
        constant("pg_encoding_to_char", DataType::Utf8, Some("UTF8")),
        constant("pg_is_in_recovery", DataType::Boolean, Some("false")),
        constant("pg_type_is_visible", DataType::Boolean, Some("true")),
        constant("pg_collation_is_visible", DataType::Boolean, Some("true")),
        constant("pg_function_is_visible", DataType::Boolean, Some("true")),
        constant("col_description", DataType::Utf8, None),
        constant("shobj_description", DataType::Utf8, None),
        constant("pg_get_indexdef", DataType::Utf8, None),
        constant("pg_get_constraintdef", DataType::Utf8, None),
        constant("pg_get_serial_sequence", DataType::Utf8, None),
        constant("pg_table_size", DataType::Int64, None),
        constant("pg_size_pretty", DataType::Utf8, None),
        current_setting(settings),
        relation_id(Path::of(query), identities.clone()),
        relation_name(Path::of(query), identities.clone()),
        has_schema_privilege(query, identities.clone()),
        has_privilege("has_table_privilege", query, identities.clone()),
        has_privilege("has_any_column_privilege", query, identities.clone()),
        // An expression is stored as its text.
        lookup("pg_get_expr", DataType::Utf8, |stored| Some(stored.to_owned())),
        of_texts(DEFAULT_OF, DataType::Utf8, Volatility::Stable, move |column| {
            Ok(columns.defaults.get(&column.join(".")).cloned())
        }),
        of_text(IS_ONE_ROW, DataType::Boolean, Volatility::Stable, |count| match count {
            "0" | "1" => Ok(Some("true".to_owned())),
            _ => {
                let message = "more than one row returned by a subquery used as an expression";
                Err(DataFusionError::External(Error::new(Code::new(b"21000"), message).into()))
            }
        }),
        lookup("pg_get_userbyid", DataType::Utf8, move |oid| Some(owners.owner(oid.parse().ok()?).to_owned())),
        lookup("obj_description", DataType::Utf8, move |oid| comments.comments.get(oid).cloned()),
        lookup("to_regtype", DataType::Int32, move |name| types.types.get(name).cloned()),
    ]
}

fn relation_id(path: Path, identities: Arc<Identities>) -> ScalarUDF {
    of_text(RELATION_ID, DataType::Int32, Volatility::Stable, move |name| {
        path.id_of(name, &identities).map_err(|error| DataFusionError::External(error.into()))
    })
}

fn relation_name(path: Path, identities: Arc<Identities>) -> ScalarUDF {
    of_text(RELATION_NAME, DataType::Utf8, Volatility::Stable, move |relation| {
        let id = path.id_of(relation, &identities).map_err(|error| DataFusionError::External(error.into()))?;
        Ok(id.map(|id| path.name_of(id, &identities)))
    })
}

fn current_setting(settings: HashMap<String, String>) -> ScalarUDF {
    of_texts("current_setting", DataType::Utf8, Volatility::Stable, move |arguments| {
        let name = arguments.first().copied().unwrap_or_default();
        let may_be_missing = arguments.get(1).map(|text| Value::parse(text, Type::Bool)).transpose();
        let may_be_missing = may_be_missing.map_err(|error| DataFusionError::External(error.into()))?;
        match settings.get(&name.to_ascii_lowercase()) {
            None if may_be_missing != Some(Value::Bool(true)) => {
                let message = format!("unrecognized configuration parameter \"{name}\"");
                Err(DataFusionError::External(Error::new(Code::UNKNOWN_OBJECT, message).into()))
            }
            value => Ok(value.cloned()),
        }
    })
}

/// Of an optional user, a relation and a list of privileges. Analysts can read all, and write only their temporary tables.
fn has_privilege(name: &'static str, query: &Query, identities: Arc<Identities>) -> ScalarUDF {
    let (path, asker) = (Path::of(query), query.user.name.clone());
    privilege(name, "select", query, identities.clone(), move |user, relation| {
        let id = path.id_of(relation, &identities).ok().flatten();
        user.name == asker && id.and_then(|id| identities.names.get(&id)).is_some_and(|whole| is_temporary(whole))
    })
}

/// The same, of a schema. Analysts can use any, and make tables only in their own.
fn has_schema_privilege(query: &Query, identities: Arc<Identities>) -> ScalarUDF {
    privilege("has_schema_privilege", "usage", query, identities, |_, schema| schema == TEMPORARY_SCHEMA)
}

/// Everybody has the `common` privilege. An administrator has all, and so has a user on an object that `is_own`.
fn privilege(
    name: &'static str,
    common: &'static str,
    query: &Query,
    identities: Arc<Identities>,
    is_own: impl Fn(&User, &str) -> bool + Send + Sync + 'static,
) -> ScalarUDF {
    let (asker, users) = (query.user.clone(), query.contents.users.clone());
    of_texts(name, DataType::Boolean, Volatility::Stable, move |arguments| {
        let named = |name: &str| [&asker].into_iter().chain(&users).find(|user| user.name == name);
        // As `pg_roles` numbers them, or else as `pg_class` does.
        let numbered = |oid: usize| users.get(oid.wrapping_sub(1)).or_else(|| named(identities.owner(oid)));
        let (user, object, privileges) = match *arguments {
            [user, object, privileges] => (named(user).or_else(|| numbered(user.parse().ok()?)), object, privileges),
            [object, privileges] => (Some(&asker), object, privileges),
            _ => return plan_err!("{name} takes an object and a privilege"),
        };
        let is_common = privileges.split(',').any(|privilege| privilege.trim().eq_ignore_ascii_case(common));
        let has_all = |user: &User| user.role == Role::Administrator || is_own(user, object);
        Ok(Some((is_common || user.is_some_and(has_all)).to_string()))
    })
}

/// The schemas that exist of those which the search path names, and all that are searched.
fn schemas_in_path(query: &Query) -> [Vec<String>; 2] {
    let listed = query.contents.listing.iter().filter_map(|it| Some(it.table.name.split_once('.')?.0));
    let mut left: HashSet<_> = listed.chain(["public", "pg_catalog", "information_schema"]).collect();
    // As the first, it is where tables are made, and so counts while it is empty.
    let first = query.search_path.iter().find(|schema| *schema == TEMPORARY_SCHEMA || left.contains(schema.as_str()));
    left.extend(first.map(String::as_str));
    let named: Vec<_> = query.search_path.iter().filter(|schema| left.remove(schema.as_str())).cloned().collect();
    let implied = [TEMPORARY_SCHEMA, "pg_catalog"].into_iter().filter(|schema| left.contains(schema));
    let searched = implied.map(str::to_owned).chain(named.iter().cloned()).collect();
    [named, searched]
}

fn current_schemas(named: Vec<String>, searched: Vec<String>) -> ScalarUDF {
    let find = move |args: &[ColumnarValue]| {
        let mut lists = ListBuilder::new(StringBuilder::new());
        for with_implied in ColumnarValue::values_to_arrays(args)?[0].as_boolean() {
            let schemas = with_implied.map(|with_implied| if with_implied { &searched } else { &named });
            lists.append_option(schemas.map(|schemas| schemas.iter().map(Some)));
        }
        Ok(ColumnarValue::Array(Arc::new(lists.finish())))
    };
    let returns = DataType::new_list(DataType::Utf8, true);
    guarded(create_udf("current_schemas", vec![DataType::Boolean], returns, Volatility::Immutable, Arc::new(find)))
}

fn constant(name: &'static str, returns: DataType, value: Option<&str>) -> ScalarUDF {
    let value = value.map(str::to_owned);
    lookup(name, returns, move |_| value.clone())
}

fn lookup(
    name: &'static str,
    returns: DataType,
    find: impl Fn(&str) -> Option<String> + Send + Sync + 'static,
) -> ScalarUDF {
    of_text(name, returns, Volatility::Stable, move |text| Ok(find(text)))
}

/// A function of the text of its first argument, which is empty if there is none. Its result is given as text too.
pub fn of_text(
    name: &'static str,
    returns: DataType,
    volatility: Volatility,
    find: impl Fn(&str) -> Result<Option<String>> + Send + Sync + 'static,
) -> ScalarUDF {
    of_texts(name, returns, volatility, move |arguments| find(arguments.first().copied().unwrap_or_default()))
}

/// The same, of all its arguments.
fn of_texts(
    name: &'static str,
    returns: DataType,
    volatility: Volatility,
    find: impl Fn(&[&str]) -> Result<Option<String>> + Send + Sync + 'static,
) -> ScalarUDF {
    let signature = Signature::one_of(vec![TypeSignature::Nullary, TypeSignature::VariadicAny], volatility);
    ScalarUDF::new_from_impl(Lookup { name, returns, signature, find: Box::new(find) })
}

type Find = dyn Fn(&[&str]) -> Result<Option<String>> + Send + Sync;

/// A function of the texts of its arguments. It is null if one of them is.
struct Lookup {
    name: &'static str,
    returns: DataType,
    signature: Signature,
    find: Box<Find>,
}

impl ScalarUDFImpl for Lookup {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.returns.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let column = |argument: &ColumnarValue| {
            texts(&argument.to_array(call.number_rows)?).map_err(|error| DataFusionError::External(error.into()))
        };
        let columns = call.args.iter().map(column).collect::<Result<Vec<_>>>()?;
        let found = (0..call.number_rows).map(|row| {
            let arguments: Option<Vec<_>> = columns.iter().map(|column| column[row].as_deref()).collect();
            arguments.map_or(Ok(None), |arguments| (self.find)(&arguments))
        });
        let found: StringArray = found.collect::<Result<_>>()?;
        Ok(ColumnarValue::Array(arrow::compute::cast(&found, &self.returns)?))
    }
}

impl std::fmt::Debug for Lookup {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.name)
    }
}

impl PartialEq for Lookup {
    fn eq(&self, other: &Lookup) -> bool {
        self.name == other.name
    }
}

impl Eq for Lookup {}

impl Hash for Lookup {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}
