//! What there is, with its object ids, and which relation a bare name stands for.
//!
//! That has to be the one that a statement would read (`tables::SearchPath`), since clients ask here for the types of what they
//! then select. An object id is a hash of an entry's id, or else of a name,
//! so that it is the same in each query and on every node.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use exact::{Code, Error, Result};
use language::{Kind, TEMPORARY_SCHEMA, in_schema, split_names, truncated};
use statement::PREDEFINED_ROLES;
use tables::Entry;

use crate::Surroundings;
use crate::definitions::{DEFINITIONS, Shape};

/// PostgreSQL's own objects have the ids below.
const FIRST_ID: i64 = 16_384;
/// With the ids that PostgreSQL gives them.
const SYSTEM_SCHEMAS: [(&str, i64); 3] = [("pg_catalog", 11), ("public", 2200), ("information_schema", 13_000)];
const ADMINISTRATOR_ID: i64 = 10;
/// Each scenario lists each capture again, until so many columns have been. Those of later scenarios are left out.
const SCENARIO_COLUMNS_MAX: usize = 20_000;

/// As one session sees it. All is by name.
#[derive(Default)]
pub struct Listing {
    /// With the owners who are users no longer.
    pub roles: BTreeMap<String, i64>,
    /// A named scenario is one too.
    pub schemas: BTreeMap<String, Schema>,
    pub relations: BTreeMap<String, Listed>,
    /// Those on which the user has no privilege. They are in no list, but their names are found.
    pub hidden: BTreeMap<String, Listed>,
    pub functions: Vec<Listed>,
    /// With the schemas that are searched without being named.
    pub path: Vec<String>,
    taken_ids: HashSet<i64>,
}

pub struct Schema {
    pub id: i64,
    pub owner: i64,
    pub is_scenario: bool,
    pub entry: Option<Arc<Entry>>,
}

pub struct Listed {
    pub id: i64,
    pub owner: i64,
    pub definition: Definition,
    /// For each of a table's constraints, its id and that of an index.
    pub constraint_ids: Vec<[i64; 2]>,
    /// Whether it is another analyst's capture, which comes after all else of its name.
    is_doubted: bool,
}

pub enum Definition {
    System(&'static Shape),
    /// A table, a view, or a capture; also under a named scenario.
    Stored(Arc<Entry>),
}

impl Listed {
    pub fn entry(&self) -> Option<&Arc<Entry>> {
        if let Definition::Stored(entry) = &self.definition { Some(entry) } else { None }
    }
}

impl Listing {
    pub fn of(around: &Surroundings) -> Listing {
        let Surroundings { user, entries, search_path, .. } = around;
        let users = Vec::from_iter(around.users.iter().map(|role| &role.user));
        let implied = [TEMPORARY_SCHEMA, "pg_catalog"].map(str::to_owned);
        let implied = implied.into_iter().filter(|schema| !search_path.contains(schema));
        let mut listing = Listing { path: implied.chain(search_path.iter().cloned()).collect(), ..Listing::default() };
        listing.add_system();
        listing.roles.extend(users.first().map(|first| (first.name.clone(), ADMINISTRATOR_ID)));
        users.iter().chain([&user]).map(|user| &*user.name).chain(PREDEFINED_ROLES).for_each(|it| _ = listing.role(it));
        let administrators = Vec::from_iter(users.iter().filter(|other| other.is_administrator()));
        let is_trusted = |owner| user.has(owner) || administrators.iter().any(|it| it.is(owner));
        let public = Entry::first_public();
        for entry in [&public].into_iter().chain(entries) {
            let (name, owner) = (&entry.table.name, listing.role(&around.shown(&entry.owner)));
            if matches!(entry.kind(), Kind::Schema | Kind::Scenario) {
                let schema = listing.schema(name.trim_end_matches('.'));
                (schema.owner, schema.is_scenario) = (owner, entry.kind() == Kind::Scenario);
                schema.entry = Some(entry.clone());
            } else if entry.kind() == Kind::Function {
                listing.schema(schema_and_name(name).0);
                let id = new_id(&mut listing.taken_ids, "function", &entry.id.0.to_string());
                let definition = Definition::Stored(entry.clone());
                listing.functions.push(Listed { id, owner, definition, constraint_ids: vec![], is_doubted: false });
            } else {
                listing.add(name, entry, owner, entry.kind() == Kind::Capture && !is_trusted(&entry.owner));
            }
        }
        listing.add_under_scenarios();
        let is_hidden = |whole: &String, listed: &mut Listed| {
            let schema = listing.schemas[schema_and_name(whole).0].entry.as_ref();
            listed.entry().into_iter().chain(schema).any(|entry| !user.may_see(entry))
        };
        listing.functions.retain(|function| {
            let name = function.entry().map_or("", |entry| &entry.table.name);
            let schema = listing.schemas[schema_and_name(name).0].entry.as_ref();
            function.entry().into_iter().chain(schema).all(|entry| user.may_see(entry))
        });
        listing.hidden = listing.relations.extract_if(.., is_hidden).collect();
        listing
    }

    fn add_system(&mut self) {
        let owner = ADMINISTRATOR_ID;
        self.schemas = SYSTEM_SCHEMAS
            .map(|(name, id)| (name.to_owned(), Schema { id, owner, is_scenario: false, entry: None }))
            .into();
        for (name, shape) in &DEFINITIONS.shapes {
            let listed = |(id, _)| Listed {
                id,
                owner,
                definition: Definition::System(shape),
                constraint_ids: vec![],
                is_doubted: false,
            };
            self.relations.extend(shape.oid.map(|oid| (name.clone(), listed(oid))));
        }
    }

    fn add(&mut self, whole: &str, entry: &Arc<Entry>, owner: i64, is_doubted: bool) {
        self.schema(schema_and_name(whole).0);
        let identity = if whole == entry.table.name { entry.id.0.to_string() } else { whole.to_owned() };
        let id = new_id(&mut self.taken_ids, "relation", &identity);
        let definition = Definition::Stored(entry.clone());
        let names =
            entry.constraints().into_iter().flat_map(|it| &it.own).map(|own| format!("{identity} {}", own.name));
        let ids = |name: String| ["constraint", "index"].map(|kind| new_id(&mut self.taken_ids, kind, &name));
        let constraint_ids = names.map(ids).collect();
        self.relations.insert(whole.to_owned(), Listed { id, owner, definition, constraint_ids, is_doubted });
    }

    /// Each scenario has the captures that are found without a schema.
    fn add_under_scenarios(&mut self) {
        let entries = self.relations.iter().filter_map(|(whole, listed)| Some((whole, listed.entry()?)));
        let captures = entries.filter(|(whole, entry)| entry.kind() == Kind::Capture && self.shows(whole));
        let captures: Vec<_> = captures.map(|(_, entry)| entry.clone()).collect();
        let columns: usize = captures.iter().map(|capture| capture.table.columns.len()).sum();
        let scenarios = self.schemas.iter().filter(|(_, schema)| schema.is_scenario).map(|(name, _)| name.clone());
        for scenario in scenarios.take(SCENARIO_COLUMNS_MAX / columns.max(1)).collect::<Vec<_>>() {
            for capture in &captures {
                let owner = self.relations[&capture.table.name].owner;
                self.add(&in_schema(&scenario, schema_and_name(&capture.table.name).1), capture, owner, false);
            }
        }
    }

    fn role(&mut self, name: &str) -> i64 {
        *self.roles.entry(name.to_owned()).or_insert_with(|| new_id(&mut self.taken_ids, "role", name))
    }

    fn schema(&mut self, name: &str) -> &mut Schema {
        let new = || Schema {
            id: new_id(&mut self.taken_ids, "schema", name),
            owner: ADMINISTRATOR_ID,
            is_scenario: false,
            entry: None,
        };
        self.schemas.entry(name.to_owned()).or_insert_with(new)
    }

    /// Whether the relation of this whole name is found without its schema.
    pub fn shows(&self, whole: &str) -> bool {
        self.find(schema_and_name(whole).1).is_some_and(|(found, _)| found == whole)
    }

    fn named(&self, whole: &str) -> Option<(&String, &Listed)> {
        self.relations.get_key_value(whole).or_else(|| self.hidden.get_key_value(whole))
    }

    /// What a bare name stands for, after its whole name.
    fn find(&self, bare: &str) -> Option<(&String, &Listed)> {
        let existing = self.path.iter().filter_map(|schema| self.named(&in_schema(schema, bare)));
        existing.min_by_key(|(_, listed)| listed.is_doubted)
    }

    /// The id that `'written'::regclass` stands for. Absent for a relation that may exist without being listed.
    pub fn id_of(&self, written: &str) -> Result<Option<i64>> {
        let parts = split_names(written, '.').unwrap_or_default();
        let (schema, found) = match parts.iter().map(|part| truncated(part)).collect::<Vec<_>>()[..] {
            [name] => (None, self.find(name).map(|(_, listed)| listed)),
            [schema, name] | ["whatif", schema, name] => {
                (Some(schema), self.named(&in_schema(schema, name)).map(|it| it.1))
            }
            _ => return Err(Error::new(Code::new(b"42602"), "invalid name syntax")),
        };
        let is_partly_listed = |name| name == "whatif" || self.schemas.get(name).is_some_and(|it| it.is_scenario);
        if found.is_none() && !schema.is_some_and(is_partly_listed) {
            return Err(Error::new(Code::UNKNOWN_RELATION, format!("relation \"{}\" does not exist", parts.join("."))));
        }
        Ok(found.map(|listed| listed.id))
    }
}

/// If two names have one hash, the later takes the next.
fn new_id(taken: &mut HashSet<i64>, kind: &str, name: &str) -> i64 {
    governor::checkpoint();
    let hash = blake3::hash(format!("{kind} {name}").as_bytes());
    let first = FIRST_ID + i64::from(u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is longer")) >> 2);
    (first..).find(|id| taken.insert(*id)).expect("there are more ids than names")
}

pub fn schema_and_name(whole: &str) -> (&str, &str) {
    whole.split_once('.').unwrap_or(("public", whole))
}
