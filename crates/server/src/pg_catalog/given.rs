//! The rows of the tables in the schema `given`, from which `definitions.sql` makes the catalog.
//!
//! An object's id is a hash of its name, so that it is the same in each query and on every node.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use exact::{Code, Error, Result, Type, Value};
use language::{PUBLIC, Privilege, TEMPORARY_SCHEMA, TableColumn, quote};
use session::{ADMINISTRATOR, Entry, Grant, Kind, PREDEFINED_ROLES, User};

use super::definitions::DEFINITIONS;
use super::interpreter::Row;
use super::types::{PgType, array_of, text};
use super::{Effect, Surroundings};
use crate::activity::{Activity, Signal};

/// PostgreSQL's own objects have the ids below.
const FIRST_ID: i64 = 16_384;
/// Those that PostgreSQL gives them.
const SYSTEM_SCHEMAS: [(&str, i64); 3] = [("pg_catalog", 11), (PUBLIC, 2200), ("information_schema", 13_000)];
const ADMINISTRATOR_ID: i64 = 10;
const VARCHAR_ID: u32 = 1043;

/// What one query may ask about, and what it has asked to be done.
pub struct Given {
    around: Surroundings,
    /// By name.
    roles: BTreeMap<String, i64>,
    /// By name. A named scenario is one too, and the system's have no entry.
    schemas: BTreeMap<String, (i64, Option<Arc<Entry>>)>,
    relations: Vec<Listed>,
    pub effects: RefCell<Vec<Effect>>,
}

/// A table, a view, or a capture; also under a named scenario.
struct Listed {
    id: i64,
    schema: String,
    name: String,
    entry: Arc<Entry>,
}

/// Gives out ids. If two names have one hash, the later takes the next.
#[derive(Default)]
struct Ids(HashSet<i64>);

impl Ids {
    fn of(&mut self, kind: &str, name: &str) -> i64 {
        let hash = blake3::hash(format!("{kind} {name}").as_bytes());
        let first =
            FIRST_ID + i64::from(u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is longer")) >> 2);
        (first..).find(|id| self.0.insert(*id)).expect("there are more ids than names")
    }
}

impl Given {
    pub fn new(around: Surroundings) -> Given {
        let mut ids = Ids::default();
        let mut roles = BTreeMap::from([(ADMINISTRATOR.to_owned(), ADMINISTRATOR_ID)]);
        let named = around.roles.iter().map(|role| role.user.name.as_str()).chain(PREDEFINED_ROLES);
        for name in named.chain(around.entries.iter().map(|entry| entry.owner.as_str())) {
            roles.entry(name.to_owned()).or_insert_with(|| ids.of("role", name));
        }
        let mut schemas: BTreeMap<_, _> = SYSTEM_SCHEMAS.map(|(name, id)| (name.to_owned(), (id, None))).into();
        let mut relations = vec![];
        for entry in &around.entries {
            let is_schema = matches!(entry.kind(), Kind::Schema | Kind::Scenario);
            let (schema, name) = if is_schema { (entry.shown_name(), "") } else { schema_and_name(entry) };
            let (_, own_entry) = schemas.entry(schema.to_owned()).or_insert_with(|| (ids.of("schema", schema), None));
            if is_schema {
                *own_entry = Some(entry.clone());
            } else {
                let id = ids.of("relation", &entry.table.name);
                relations.push(Listed { id, schema: schema.to_owned(), name: name.to_owned(), entry: entry.clone() });
            }
        }
        let mut given = Given { around, roles, schemas, relations, effects: RefCell::default() };
        given.list_under_scenarios(&mut ids);
        given
    }

    /// Each scenario that the user may use has the captures that are found without a schema, or else are in `public`.
    fn list_under_scenarios(&mut self, ids: &mut Ids) {
        let path = [&self.around.search_path[..], &[PUBLIC.to_owned()]].concat();
        let mut captures: Vec<_> = self.first_of_each_name(&path).into_values().collect();
        captures.retain(|listed| listed.entry.kind() == Kind::Capture);
        let scenarios = self.around.entries.iter().filter(|entry| entry.kind() == Kind::Scenario);
        let mut listed = vec![];
        for schema in scenarios.filter(|entry| self.around.user.may_see(entry)).map(|entry| &entry.table.name) {
            for Listed { name, entry, .. } in &captures {
                let id = ids.of("relation", &format!("{schema}.{name}"));
                listed.push(Listed { id, schema: schema.clone(), name: name.clone(), entry: entry.clone() });
            }
        }
        self.relations.extend(listed);
    }

    fn first_of_each_name(&self, path: &[String]) -> BTreeMap<&str, &Listed> {
        let mut first = BTreeMap::new();
        for schema in path.iter().rev() {
            first.extend(self.relations.iter().filter(|it| it.schema == *schema).map(|it| (it.name.as_str(), it)));
        }
        first
    }

    /// The rows of a table in `definitions.sql`. Any other relation has none.
    pub fn rows(&self, name: &str) -> Result<Vec<Row>> {
        let Surroundings { settings, roles, sessions, .. } = &self.around;
        Ok(match name {
            "given.session" => vec![self.session()],
            "given.settings" => settings.iter().map(|(name, value)| vec![text(name), text(value)]).collect(),
            "given.roles" => self.roles.iter().map(|(name, id)| self.role(name, *id)).collect(),
            "given.members" => {
                let memberships =
                    roles.iter().flat_map(|role| role.member_of.iter().map(move |it| (&role.user.name, it)));
                let ids = |member: &str, role: &str| {
                    [member, role].map(|name| self.roles.get(name).map_or(Value::Null, |id| Value::Int(*id)))
                };
                memberships
                    .map(|(member, it)| [&ids(member, &it.role)[..], &[Value::Bool(it.has_admin_option)]].concat())
                    .collect()
            }
            "given.schemas" => {
                self.schemas.iter().map(|(name, (id, entry))| self.schema(name, *id, entry.as_deref())).collect()
            }
            "given.relations" => self.system_relations().chain(self.own_relations()).collect(),
            "given.columns" => self.relations.iter().flat_map(columns).collect(),
            "given.grants" => self.relations.iter().flat_map(grants).collect(),
            "given.inputs" => self.inputs(),
            "given.types" => {
                let columns = &DEFINITIONS.shapes[name].columns;
                let parsed = |fields: &[&str]| {
                    fields.iter().zip(columns).map(|(field, (_, ty))| Value::parse(field, ty.held_as())).collect()
                };
                PgType::all().map(parsed).collect::<Result<_>>()?
            }
            "given.activity" => sessions.iter().map(|session| self.activity(session)).collect(),
            _ => vec![],
        })
    }

    fn session(&self) -> Row {
        let Surroundings { user, signed_in, pid, search_path, settings, .. } = &self.around;
        let postgres = settings.iter().find(|(name, _)| name == "server_version").map_or("", |(_, version)| version);
        let existing: Row = search_path.iter().filter(|schema| self.schemas.contains_key(*schema)).map(text).collect();
        vec![
            text(&user.name),
            self.roles.get(&user.name).map_or(Value::Null, |id| Value::Int(*id)),
            text(signed_in),
            Value::Int((*pid).into()),
            time(SystemTime::now()),
            text(format!("PostgreSQL {postgres} (whatif {})", env!("CARGO_PKG_VERSION"))),
            array_of(&existing, Type::Text),
        ]
    }

    fn role(&self, name: &str, id: i64) -> Row {
        let role = self.around.roles.iter().find(|role| role.user.name == name);
        let is_administrator = role.is_some_and(|role| role.user.is_administrator);
        vec![
            Value::Int(id),
            text(name),
            Value::Bool(is_administrator),
            Value::Bool(role.is_some_and(|it| it.can_sign_in)),
        ]
    }

    fn schema(&self, name: &str, id: i64, entry: Option<&Entry>) -> Row {
        let owner = entry.map_or(ADMINISTRATOR_ID, |entry| self.roles[&entry.owner]);
        vec![
            Value::Int(id),
            text(name),
            Value::Int(owner),
            entry.map_or(Value::Null, acl),
            entry.map_or(Value::Null, comment),
        ]
    }

    fn system_relations(&self) -> impl Iterator<Item = Row> {
        DEFINITIONS.shapes.iter().filter_map(|(whole_name, shape)| {
            let (id, kind) = shape.oid?;
            let (schema, name) = whole_name.split_once('.')?;
            let mut row =
                vec![Value::Int(id), Value::Int(self.schemas[schema].0), text(schema), text(name), text(kind)];
            row.extend([ADMINISTRATOR_ID, shape.columns.len() as i64, 0, 0].map(Value::Int));
            row.extend([schema == "pg_catalog", true].map(Value::Bool));
            Some([row, vec![Value::Null; 3]].concat())
        })
    }

    fn own_relations(&self) -> impl Iterator<Item = Row> {
        let visible = self.first_of_each_name(&[&[TEMPORARY_SCHEMA.to_owned()], &self.around.search_path[..]].concat());
        self.relations.iter().map(move |Listed { id, schema, name, entry }| {
            let kind = if entry.kind() == Kind::View { "v" } else { "r" };
            let rows = entry.version().map_or(-1, |_| entry.relations[0].statistics.rows as i64);
            let bytes: u64 = entry.relations.iter().map(|relation| relation.bytes()).sum();
            let is_visible = visible.get(name.as_str()).is_some_and(|first| first.id == *id);
            let mut row =
                vec![Value::Int(*id), Value::Int(self.schemas[schema].0), text(schema), text(name), text(kind)];
            row.extend(
                [self.roles[&entry.owner], entry.table.columns.len() as i64, rows, bytes as i64].map(Value::Int),
            );
            row.extend([is_visible, self.around.user.may_see(entry)].map(Value::Bool));
            row.extend([
                acl(entry),
                comment(entry),
                entry.view().map_or(Value::Null, |view| text(format!("{};", view.query))),
            ]);
            row
        })
    }

    fn inputs(&self) -> Vec<Row> {
        // Backwards, so that a capture is found as itself, and not under a scenario.
        let ids: HashMap<_, _> =
            self.relations.iter().rev().map(|listed| (&listed.entry.table.name, listed.id)).collect();
        let inputs = self.relations.iter().flat_map(|reader| {
            let inputs = reader.entry.view().into_iter().flat_map(|view| &view.inputs);
            inputs.filter_map(|input| Some(vec![Value::Int(reader.id), Value::Int(*ids.get(&input.name)?)]))
        });
        inputs.collect()
    }

    /// As in PostgreSQL, others' sessions show little more than their users.
    fn activity(&self, Activity { node, status, usage }: &Activity) -> Row {
        let number = |number: Option<u128>| number.map_or(Value::Null, |number| Value::Int(number as i64));
        let mut row =
            vec![Value::Int(status.pid.into()), text(&status.user), text(&status.application_name), text(node)];
        row.extend([usage.map(|it| it.memory_bytes as u128), usage.map(|it| it.cpu_time.as_millis())].map(number));
        if !self.has_say_over(&status.user) {
            return [row, vec![text("<insufficient privilege>")], vec![Value::Null; 7]].concat();
        }
        let query = status.query.as_ref();
        row.extend([text(query.map_or("", |query| &query.text)), text(status.client.ip().to_string())]);
        row.extend([Value::Int(status.client.port().into()), time(status.started_at)]);
        row.extend([
            query.map_or(Value::Null, |query| time(query.started_at)),
            time(status.changed_at),
            text(&status.state),
        ]);
        row.push(number(query.map(|query| query.id.into())));
        row
    }

    fn has_say_over(&self, user: &str) -> bool {
        self.around.user.is_administrator || self.around.user.name == user
    }

    /// Whether a role has any of some privileges on an object, or is a member of another. NULL if either does not exist.
    pub fn has_privilege(&self, role: i64, object: i64, privileges: &str) -> Value {
        let role_named = |wanted| self.roles.iter().find(|(_, id)| **id == wanted).map(|(name, _)| name);
        let Some(name) = role_named(role) else { return Value::Null };
        let listed = self.around.roles.iter().find(|role| role.user.name == *name);
        let user = listed.map_or_else(|| User::named(name), |role| role.user.clone());
        let is_asked =
            |privilege: &&Privilege| privileges.to_uppercase().split(',').any(|it| it.trim() == privilege.to_string());
        let relations = self.relations.iter().map(|listed| (listed.id, Some(&listed.entry)));
        let mut objects = relations.chain(self.schemas.values().map(|(id, entry)| (*id, entry.as_ref())));
        match (objects.find(|(id, _)| *id == object).and_then(|(_, entry)| entry), role_named(object)) {
            (Some(entry), _) => {
                Value::Bool(Privilege::all_on(entry.kind()).iter().filter(is_asked).any(|it| user.may(*it, entry)))
            }
            (None, Some(other)) => Value::Bool(user.can_act_as(other)),
            (None, None) => Value::Bool([Privilege::Select, Privilege::Usage].iter().any(|it| is_asked(&it))),
        }
    }

    /// `set_config`
    pub fn set(&self, name: &str, value: &str, is_local: bool) {
        self.effects.borrow_mut().push(Effect::Set { name: name.to_lowercase(), value: value.to_owned(), is_local });
    }

    /// `pg_cancel_backend` and `pg_terminate_backend`. False if there is no such session.
    pub fn signal(&self, pid: i64, ends_session: bool) -> Result<bool> {
        let mut statuses = self.around.sessions.iter().map(|session| &session.status);
        let Some(status) = statuses.find(|status| i64::from(status.pid) == pid) else { return Ok(false) };
        if !self.has_say_over(&status.user) {
            return Err(Error::new(Code::NOT_PERMITTED, "only an administrator can stop another user's session"));
        }
        self.effects.borrow_mut().push(Effect::Signal(Signal {
            pid: status.pid,
            user: status.user.clone(),
            ends_session,
        }));
        Ok(true)
    }
}

fn schema_and_name(entry: &Entry) -> (&str, &str) {
    entry.table.name.split_once('.').unwrap_or((PUBLIC, &entry.table.name))
}

fn time(time: SystemTime) -> Value {
    Value::Timestamp(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64)
}

/// A capture or a scenario that has none is told from a table or a schema by its kind.
fn comment(entry: &Entry) -> Value {
    let kind = matches!(entry.kind(), Kind::Capture | Kind::Scenario).then(|| entry.kind().to_string());
    entry.annotations.comment.clone().or(kind).map_or(Value::Null, text)
}

fn columns(Listed { id, entry, .. }: &Listed) -> impl Iterator<Item = Row> {
    entry.table.columns.iter().zip(1..).map(move |(column, number)| {
        let (ty, modifier) = type_and_modifier(column);
        let default = if column.default.is_null() { Value::Null } else { text(default_text(column)) };
        let comment = entry.annotations.column_comments.get(&column.name).map_or(Value::Null, text);
        let mut row = vec![Value::Int(*id), Value::Int(number), text(&column.name), Value::Int(ty.into())];
        row.extend([Value::Int(modifier.into()), Value::Bool(column.not_null), default, comment]);
        row
    })
}

fn default_text(column: &TableColumn) -> String {
    let written = column.default.to_text(column.ty).unwrap_or_default();
    match column.ty {
        Type::Bool => (written == "t").to_string(),
        ty if ty.is_number() || ty.is_float() => written,
        ty => format!("{}::{}", language::string_literal(&written), ty.name()),
    }
}

/// The modifier tells a length, or a precision and a scale.
fn type_and_modifier(column: &TableColumn) -> (u32, i32) {
    let oid = column.ty.oid_and_size().0;
    match (column.ty, column.max_chars) {
        (Type::Char { chars }, _) => (oid, chars as i32 + 4),
        (_, Some(chars)) => (VARCHAR_ID, chars as i32 + 4),
        (Type::Decimal { precision: Some(digits), scale }, _) => {
            (oid, (i32::from(digits).max(scale.into()) << 16 | i32::from(scale)) + 4)
        }
        _ => (oid, -1),
    }
}

/// With the owner's own, which go without saying.
fn all_grants(entry: &Entry) -> impl Iterator<Item = Grant> {
    let own =
        |it: &Privilege| Grant { grantee: entry.owner.clone(), privilege: *it, grantor: None, is_grantable: true };
    Privilege::all_on(entry.kind()).iter().map(own).chain(entry.annotations.grants.iter().cloned())
}

fn grants(Listed { id, entry, .. }: &Listed) -> impl Iterator<Item = Row> {
    all_grants(entry).map(move |Grant { grantee, privilege, grantor, is_grantable }| {
        let grantee = if grantee == PUBLIC { text("PUBLIC") } else { text(grantee) };
        let grantor = text(grantor.as_ref().unwrap_or(&entry.owner));
        vec![Value::Int(*id), grantor, grantee, text(privilege.to_string()), Value::Bool(is_grantable)]
    })
}

/// `{whatif=rawdD/whatif,ann=r*/whatif}`, or NULL if nothing has been granted.
fn acl(entry: &Entry) -> Value {
    let mut items: Vec<(_, String)> = vec![];
    for Grant { grantee, privilege, grantor, is_grantable } in all_grants(entry) {
        let letter = match privilege {
            Privilege::Select => "r",
            Privilege::Insert => "a",
            Privilege::Update => "w",
            Privilege::Delete => "d",
            Privilege::Truncate => "D",
            Privilege::Usage => "U",
            Privilege::Create => "C",
        };
        let letters = [letter, if is_grantable && grantee != entry.owner { "*" } else { "" }].concat();
        let parties = (
            if grantee == PUBLIC { String::new() } else { quote(&grantee) },
            quote(grantor.as_ref().unwrap_or(&entry.owner)),
        );
        match items.iter_mut().find(|(known, _)| *known == parties) {
            Some((_, known)) => known.push_str(&letters),
            None => items.push((parties, letters)),
        }
    }
    let items: Row =
        items.iter().map(|((grantee, grantor), letters)| text(format!("{grantee}={letters}/{grantor}"))).collect();
    if entry.annotations.grants.iter().next().is_none() { Value::Null } else { array_of(&items, Type::Text) }
}
