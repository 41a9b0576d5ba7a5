//! The rows of the tables in the schema `given`, from which `definitions.sql` makes the catalog, and the functions that need
//! more than those rows.

mod constraints;
mod functions;
mod listing;
mod relations;
mod rights;

use std::cell::{OnceCell, RefCell};
use std::collections::HashSet;
use std::time::{SystemTime, UNIX_EPOCH};

use exact::{Code, Error, Result, Type, Value};
use language::TEMPORARY_SCHEMA;
use statement::{Role, Settings};

use self::listing::{Listing, Schema};
use crate::definitions::DEFINITIONS;
use crate::interpreter::Row;
use crate::types::{PgType, array_of, text};
use crate::{Effect, ListedSession, Surroundings};

/// PostgreSQL writes these settings with capitals.
const CAPITALISED: [&str; 3] = ["DateStyle", "IntervalStyle", "TimeZone"];

/// What one query may ask about, and what it has asked to be done.
pub struct Given {
    around: Surroundings,
    listing: OnceCell<Listing>,
    /// With what the query has set so far.
    settings: RefCell<Settings>,
    pub effects: RefCell<Vec<Effect>>,
}

impl Given {
    pub fn new(around: Surroundings) -> Given {
        Given {
            settings: RefCell::new(Settings::clone(&around.settings)),
            around,
            listing: OnceCell::new(),
            effects: RefCell::default(),
        }
    }

    pub fn listing(&self) -> &Listing {
        self.listing.get_or_init(|| Listing::of(&self.around))
    }

    /// The rows of a table in `definitions.sql`. Any other relation has none.
    pub fn rows(&self, name: &str) -> Result<Vec<Row>> {
        Ok(match name {
            "given.session" => vec![self.session()?],
            "given.path" => vec![self.path()?],
            "given.settings" => self.settings.borrow().in_units().map(setting).collect(),
            "given.roles" => self.listing().roles.iter().map(|(name, id)| self.role(name, *id)).collect(),
            "given.schemas" => self.listing().schemas.iter().map(|it| self.schema(it)).collect::<Result<_>>()?,
            "given.members" => self.members(),
            "given.grants" => self.grants(),
            "given.relations" => relations::relations(self)?,
            "given.columns" => relations::columns(self.listing())?,
            "given.constraints" => constraints::constraints(self.listing())?,
            "given.functions" => functions::functions(self)?,
            "given.inputs" => relations::inputs(self.listing()),
            "given.types" => {
                let columns = &DEFINITIONS.shapes[name].columns;
                let parsed = |fields: &[&str]| {
                    fields.iter().zip(columns).map(|(field, (_, ty))| Value::parse(field, ty.held_as())).collect()
                };
                PgType::all().map(parsed).collect::<Result<_>>()?
            }
            "given.activity" => self.around.sessions.iter().map(|session| self.activity(session)).collect(),
            _ => vec![],
        })
    }

    fn session(&self) -> Result<Row> {
        let version = format!("PostgreSQL {} (whatif {})", self.setting("server_version")?, env!("CARGO_PKG_VERSION"));
        Ok(vec![
            text(&self.around.user.name),
            text(&self.around.signed_in),
            Value::Int(self.around.pid.into()),
            Value::Timestamp(self.around.began_at),
            time(SystemTime::now()),
            text(version),
        ])
    }

    /// The schemas that exist of those which the search path names, and all that are searched.
    fn path(&self) -> Result<Row> {
        let path = || self.around.search_path.iter().map(String::as_str);
        let mut left: HashSet<_> = self.listing().schemas.keys().map(String::as_str).collect();
        // As the first, it is where tables are made, and so counts while it is empty.
        left.extend(path().find(|schema| *schema == TEMPORARY_SCHEMA || left.contains(schema)));
        let named: Row = path().filter(|schema| left.remove(schema)).map(text).collect();
        let implied = [TEMPORARY_SCHEMA, "pg_catalog"].into_iter().filter(|schema| left.contains(schema));
        let searched: Row = implied.map(text).chain(named.iter().cloned()).collect();
        [named, searched].iter().map(|schemas| array_of(schemas, Type::Text)).collect()
    }

    fn role(&self, name: &String, id: i64) -> Row {
        let user = self.around.role_named(name);
        let is_administrator = user.is_some_and(|role| role.user.is_administrator());
        // A predefined role is listed once it has a member.
        let exists = user.is_some() || self.around.users.iter().flat_map(|it| &it.member_of).any(|of| of.0 == *name);
        let truths = [
            is_administrator,
            exists,
            user.is_some_and(|role| role.can_sign_in),
            self.around.pending_users.contains(name),
        ];
        [Value::Int(id), text(name)].into_iter().chain(truths.map(Value::Bool)).collect()
    }

    fn schema(&self, (name, Schema { id, owner, is_scenario, entry }): (&String, &Schema)) -> Result<Row> {
        let comment =
            entry.as_ref().and_then(|it| it.annotations.comment.as_deref()).or(is_scenario.then_some("scenario"));
        let is_permitted = Value::Bool(entry.as_ref().is_none_or(|entry| self.around.user.may_see(entry)));
        let (acl, comment) = (self.acl(entry.as_deref())?, comment.map_or(Value::Null, text));
        Ok(vec![Value::Int(*id), text(name), Value::Int(*owner), comment, acl, is_permitted])
    }

    /// As in PostgreSQL, others' sessions show little more than their users.
    fn activity(&self, session: &ListedSession) -> Row {
        let ListedSession { pid, user, application_name, node, client, query, .. } = session;
        let mut row = vec![Value::Int((*pid).into()), text(user), text(application_name), text(node)];
        row.extend([session.memory_bytes, session.cpu_ms].map(|number| number.map_or(Value::Null, Value::Int)));
        if !self.has_say_over(user) {
            return [row, vec![text("<insufficient privilege>")], vec![Value::Null; 7]].concat();
        }
        row.extend(match query {
            Some((id, written, started_at)) => [text(written), Value::Int(*id as i64), time(*started_at)],
            None => [text(""), Value::Null, Value::Null],
        });
        row.extend([text(client.ip().to_string()), Value::Int(client.port().into())]);
        row.extend([time(session.started_at), time(session.changed_at), text(&session.state)]);
        row
    }

    fn has_say_over(&self, user: &str) -> bool {
        self.around.user.role == Role::Administrator || self.around.user.name == user
    }

    /// `current_setting`
    pub fn setting(&self, name: &str) -> Result<String> {
        let is_once_set = self.around.custom_names.contains(&name.to_ascii_lowercase());
        let value = self.settings.borrow().get(name).map(str::to_owned);
        value.or_else(|unknown| if is_once_set || self.has_set(name) { Ok(String::new()) } else { Err(unknown) })
    }

    /// With the day first, a date whose order matters is refused.
    pub fn dates(&self) -> exact::Dates {
        self.settings.borrow().dates().unambiguous()
    }

    fn has_set(&self, name: &str) -> bool {
        self.effects
            .borrow()
            .iter()
            .any(|it| matches!(it, Effect::Set { name: set, .. } if set.eq_ignore_ascii_case(name)))
    }

    /// `set_config`. Gives the new value, as `SHOW` would.
    pub fn set(&self, name: &str, value: Option<&str>, is_local: bool) -> Result<String> {
        match value {
            Some(value) => self.settings.borrow_mut().set(name, value)?,
            None => self.settings.borrow_mut().reset(name, &self.around.initial_settings)?,
        }
        let effect = Effect::Set { name: name.to_ascii_lowercase(), value: value.map(str::to_owned), is_local };
        self.effects.borrow_mut().push(effect);
        self.setting(name)
    }

    /// `pg_cancel_backend` and `pg_terminate_backend`. False if there is no such session.
    pub fn signal(&self, pid: i64, ends_session: bool) -> Result<bool> {
        let found = self.around.sessions.iter().find(|session| i64::from(session.pid) == pid);
        let Some(ListedSession { pid, user, .. }) = found else { return Ok(false) };
        if !self.has_say_over(user) {
            return Err(Error::new(Code::NOT_PERMITTED, "only an administrator can stop another user's session"));
        }
        self.effects.borrow_mut().push(Effect::Signal { pid: *pid, user: user.clone(), ends_session });
        Ok(true)
    }
}

fn setting((name, value, unit): (&str, String, Option<&str>)) -> Row {
    let name = CAPITALISED.into_iter().find(|it| it.eq_ignore_ascii_case(name)).unwrap_or(name);
    vec![text(name), text(value), unit.map_or(Value::Null, text)]
}

fn time(time: SystemTime) -> Value {
    Value::Timestamp(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64)
}
