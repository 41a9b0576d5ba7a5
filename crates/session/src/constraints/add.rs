//! Adding constraints to a table, and naming them.

use std::collections::BTreeSet;
use std::sync::Arc;

use exact::{Code, Error, Expr, Function, Result, Type};
use itertools::Itertools;
use language::{CheckText, KeyKind, Like, Name, WrittenConstraint, WrittenRule, is_temporary, truncated};
use statement::Call;
use tables::{Constraint, Entry, Id, Kind, Rule, unknown};

use super::{BAD_DEFINITION, bare_name, own, primary_key, schema_of, serves};

const BAD_FOREIGN_KEY: Code = Code::new(b"42830");
const DUPLICATE: Code = Code::new(b"42710");
/// Of each table, and of its children.
const CONSTRAINTS_MAX: usize = 1000;

/// Adds those of one statement, in PostgreSQL's order, and holds the table's rows to them.
pub(crate) async fn add_all(
    call: &Call,
    mut entry: Entry,
    mut all: Vec<WrittenConstraint>,
    is_new: bool,
) -> Result<Entry> {
    all.sort_by_key(|written| match written.rule {
        WrittenRule::Check(_) if is_new => 0,
        WrittenRule::Key { kind: KeyKind::Primary, .. } if is_new => 1,
        WrittenRule::Key { .. } => 2,
        _ => 3,
    });
    let mut kept = Vec::<WrittenConstraint>::new();
    for written in all {
        match kept.iter_mut().find(|earlier| is_new && makes_needless(earlier, &written)) {
            Some(earlier) => earlier.name = earlier.name.take().or(written.name),
            None => kept.push(written),
        }
    }
    for written in &kept {
        entry = Box::pin(add(call, entry, written)).await?;
    }
    Ok(entry)
}

/// Those that `LIKE` takes from a table. As in PostgreSQL, a `CHECK` keeps its name, and no foreign key is copied.
pub(crate) fn copied(pattern: &Entry, like: &Like) -> Vec<WrittenConstraint> {
    let name_of = |id: &Id| pattern.column_ids().find(|it| it.1 == *id).expect("it has the column").0.to_owned();
    let copy = |own: &Constraint| {
        let (name, rule) = match &own.rule {
            Rule::Check { text, dates, .. } if like.has_checks => {
                (Some(own.name.clone()), WrittenRule::Check(CheckText::stored(text, *dates)))
            }
            &Rule::Key { kind, are_nulls_distinct } if like.has_keys => {
                let columns = own.columns.iter().map(|id| Name { text: name_of(id), ..like.table }).collect();
                (None, WrittenRule::Key { kind, columns, are_nulls_distinct })
            }
            _ => return None,
        };
        Some(WrittenConstraint { name, rule, is_enforced: own.is_enforced })
    };
    own(pattern).iter().filter_map(copy).collect()
}

/// A new table gets one key, however often it is declared.
fn makes_needless(earlier: &WrittenConstraint, later: &WrittenConstraint) -> bool {
    let key = |written: &WrittenConstraint| match &written.rule {
        WrittenRule::Key { columns, are_nulls_distinct, .. } => {
            Some((columns.iter().map(|it| it.text.clone()).collect_vec(), *are_nulls_distinct, written.is_enforced))
        }
        _ => None,
    };
    matches!(later.rule, WrittenRule::Key { kind: KeyKind::Unique, .. }) && key(earlier) == key(later)
}

async fn add(call: &Call, mut entry: Entry, written: &WrittenConstraint) -> Result<Entry> {
    let (is_enforced, own_name) = (written.is_enforced, bare_name(&entry).to_owned());
    let (columns, rule) = match &written.rule {
        WrittenRule::Check(check) => bound_check(call, &entry, check, is_enforced)?,
        WrittenRule::Key { kind, columns, are_nulls_distinct } => {
            if *kind == KeyKind::Primary && primary_key(&entry).is_some() {
                let message = format!("multiple primary keys for table \"{own_name}\" are not allowed");
                return Err(Error::new(BAD_DEFINITION, message));
            }
            entry.table.positions(columns)?;
            (ids_of(&entry, columns)?, Rule::Key { kind: *kind, are_nulls_distinct: *are_nulls_distinct })
        }
        WrittenRule::References { columns, parent, key, options } => {
            let parent = parent_named(call, &entry, parent).await?;
            let (columns, key) = (ids_of(&entry, columns)?, key_of(&parent, key, is_enforced)?);
            if columns.len() != key.len() {
                let message = "number of referencing and referenced columns for foreign key disagree";
                return Err(Error::new(BAD_FOREIGN_KEY, message));
            }
            (columns, Rule::References { parent: parent.link(), key, options: *options })
        }
    };
    let mut constraint = Constraint { name: String::new(), columns, rule, is_enforced };
    constraint.name = name_for(call, &entry, &constraint, written.name.as_deref()).await?;
    check_room(&entry, own(&entry).len())?;
    validate(call, &entry, &constraint, &entry).await?;
    if constraint.key_kind() == Some(KeyKind::Primary) {
        for position in entry.constrained().positions(&constraint.columns) {
            entry = forbid_nulls(call, entry, position).await?;
        }
    }
    if let Some(link) = constraint.parent().filter(|link| link.id != entry.id) {
        let parent = call.transaction.linked(link).await?.expect("it has been found").entry;
        let children = parent.constraints().map_or(&[][..], |it| &it.children);
        check_room(&parent, children.len())?;
        // Always a new version, which conflicts with any other write to it.
        let parent = parent.altered(parent.table.clone()).with_constraints(|constraints| {
            constraints.children.retain(|child| child.id != entry.id);
            constraints.children.push(entry.link());
        });
        call.transaction.put(parent, vec![]);
    }
    Ok(entry.with_constraints(|constraints| constraints.own.push(constraint)))
}

/// `SET NOT NULL`
pub(crate) async fn forbid_nulls(call: &Call, entry: Entry, position: usize) -> Result<Entry> {
    let mut table = entry.table.clone();
    let is_null = Expr::call(Function::IsNull, vec![table.column(position).into()])?;
    if entry.relations[0].statistics.rows > 0 && load::has_row(call, &entry, &is_null).await? {
        return Err(crate::alter::has_nulls(&table.columns[position].name, &table));
    }
    table.columns[position].not_null = true;
    Ok(entry.altered(table))
}

fn check_room(table: &Entry, count: usize) -> Result<()> {
    let message = || format!("\"{}\" has {count} constraints or children, and can have no more", table.table.name);
    if count < CONSTRAINTS_MAX { Ok(()) } else { Err(Error::new(Code::LIMIT_EXCEEDED, message())) }
}

pub(super) fn bound_check(call: &Call, entry: &Entry, check: &CheckText, is_enforced: bool) -> Result<(Vec<Id>, Rule)> {
    let dates = check.dates.unwrap_or(call.dates);
    let bound = check.bind(call.binder(&statement::Scope::default()).with_dates(dates), &entry.table, is_enforced);
    let condition = bound.map_err(|error| match error.code {
        Code::UNSUPPORTED if error.hint.is_none() => error.with_hint("A CHECK depends on nothing but its row."),
        _ => error,
    })?;
    let ids = entry.column_ids().map(|(_, id)| id).collect_vec();
    let columns = condition.columns().into_iter().map(|column| ids[column.id as usize]).collect();
    let text = check.with_columns_named(|name| name.to_owned())?;
    Ok((columns, Rule::Check { text, condition: condition.simplify()?, dates }))
}

/// A foreign key keeps rows in its parent from going, and tells which keys that has. So only an owner may add one.
async fn parent_named(call: &Call, child: &Entry, name: &Name) -> Result<Arc<Entry>> {
    if name.text == child.table.name {
        return Ok(Arc::new(child.clone()));
    }
    let parent = call.transaction.find(&name.text).await?.ok_or_else(|| unknown(Kind::Table, name))?.entry;
    parent.expect(Kind::Table).and_then(|()| parent.expect_writable()).map_err(|error| error.at(name.position))?;
    call.require_named(None, &parent).await?;
    if is_temporary(&child.table.name) != is_temporary(&name.text) {
        let kind = if is_temporary(&name.text) { "permanent" } else { "temporary" };
        return Err(Error::new(
            BAD_DEFINITION,
            format!("constraints on {kind} tables may reference only {kind} tables"),
        ));
    }
    Ok(parent)
}

/// The parent's columns that a foreign key refers to.
fn key_of(parent: &Entry, written: &[Name], is_enforced: bool) -> Result<Vec<Id>> {
    let name = bare_name(parent);
    let key = match primary_key(parent) {
        _ if !written.is_empty() => ids_of(parent, written)?,
        Some(primary) => primary.columns.clone(),
        None => {
            let message = format!("there is no primary key for referenced table \"{name}\"");
            return Err(Error::new(Code::UNKNOWN_OBJECT, message));
        }
    };
    if BTreeSet::from_iter(&key).len() < key.len() {
        return Err(Error::new(BAD_FOREIGN_KEY, "foreign key referenced-columns list must not contain duplicates"));
    } else if !own(parent).iter().any(|own| serves(own, &key, is_enforced)) {
        let message = format!("there is no unique constraint matching given keys for referenced table \"{name}\"");
        let hint = own(parent).iter().any(|own| serves(own, &key, false)).then_some("That key is NOT ENFORCED.");
        return Err(Error { hint: hint.map(str::to_owned), ..Error::new(BAD_FOREIGN_KEY, message) });
    }
    Ok(key)
}

/// Fails unless a table's types and rows suit the constraint. The table that is `being_altered` is not yet the transaction's.
pub(super) async fn validate(call: &Call, table: &Entry, constraint: &Constraint, being_altered: &Entry) -> Result<()> {
    if constraint.key_kind().is_some() && constraint.is_enforced {
        let positions = table.constrained().positions(&constraint.columns);
        if let Some(ty) = positions.into_iter().map(|at| table.table.columns[at].ty).find(|ty| !ty.is_comparable()) {
            let message = format!("data type {ty} has no default operator class for access method \"btree\"");
            return Err(Error::new(Code::UNKNOWN_OBJECT, message).with_hint("A key needs equality, which jsonb has."));
        }
    }
    if let Rule::References { parent, key, .. } = &constraint.rule {
        let parent = match parent.id == being_altered.id {
            true => Some(being_altered.constrained()),
            false => call.transaction.linked(parent).await?.map(|found| found.entry.constrained()),
        };
        let types = |of: &tables::Constrained, ids| {
            of.positions(ids).into_iter().map(|at| of.table.columns[at].ty).collect_vec()
        };
        let theirs = parent.map(|parent| types(&parent, key)).unwrap_or_default();
        for (own, theirs) in types(&table.constrained(), &constraint.columns).into_iter().zip(theirs) {
            let (code, hint) = if !can_refer(own, theirs) {
                (Code::TYPE_MISMATCH, "Its columns are of incompatible types")
            } else if constraint.is_enforced && (own == Type::Timestamptz) != (theirs == Type::Timestamptz) {
                (Code::UNSUPPORTED, "Whether its columns are equal would depend on each session's time zone")
            } else {
                continue;
            };
            let message = format!("foreign key constraint \"{}\" cannot be implemented", constraint.name);
            return Err(Error::new(code, message).with_hint(format!("{hint}: {} and {}.", own.name(), theirs.name())));
        }
    }
    if constraint.is_enforced {
        ::constraints::check_all_rows(call, table, constraint, being_altered).await
    } else {
        Ok(())
    }
}

fn can_refer(child: Type, parent: Type) -> bool {
    let families = [Type::is_integer, Type::is_moment, Type::is_float];
    families.iter().any(|is_of| is_of(child) && is_of(parent))
        || child.coercion(parent) == Some(exact::Coercion::Implicit)
}

/// The written name if it is free, or else PostgreSQL's. A key's is that of a relation there, and no other in its schema has it.
pub(super) async fn name_for(
    call: &Call,
    entry: &Entry,
    constraint: &Constraint,
    written: Option<&str>,
) -> Result<String> {
    let is_key = constraint.key_kind().is_some();
    let mut tables = call.transaction.for_listing().await?.entries().await?;
    tables.retain(|other| other.id != entry.id && other.kind() != Kind::Schema && schema_of(other) == schema_of(entry));
    let tables = || tables.iter().map(Arc::as_ref).chain([entry]);
    let is_relation = |name: &str| {
        tables()
            .any(|it| bare_name(it) == name || own(it).iter().any(|own| own.key_kind().is_some() && own.name == name))
    };
    if let Some(name) = written {
        let message = format!("constraint \"{name}\" for relation \"{}\" already exists", bare_name(entry));
        return match own(entry).iter().any(|own| own.name == name) {
            _ if is_key && is_relation(name) => {
                Err(Error::new(Code::DUPLICATE_RELATION, format!("relation \"{name}\" already exists")))
            }
            true => Err(Error::new(DUPLICATE, message)),
            false => Ok(name.to_owned()),
        };
    }
    let name_of = |id: &Id| entry.column_ids().find(|it| it.1 == *id).expect("it has the column").0;
    let columns = constraint.columns.iter().map(name_of).join("_");
    let (columns, label) = match constraint.rule {
        Rule::Key { kind: KeyKind::Primary, .. } => ("", "pkey"),
        Rule::Key { kind: KeyKind::Unique, .. } => (&*columns, "key"),
        Rule::Key { kind: KeyKind::Index, .. } => (&*columns, "idx"),
        Rule::Check { .. } => (if constraint.columns.len() == 1 { &*columns } else { "" }, "check"),
        Rule::References { .. } => (&*columns, "fkey"),
    };
    let labels = [label.to_owned()].into_iter().chain((1..).map(|number| format!("{label}{number}")));
    let is_taken = |name: &str| (is_key && is_relation(name)) || tables().flat_map(own).any(|own| own.name == name);
    Ok(labels
        .map(|label| joined_name(bare_name(entry), columns, &label))
        .find(|it| !is_taken(it))
        .expect("there is no end"))
}

/// The longer of the first two parts is cut, until the whole is short enough.
fn joined_name<'a>(mut table: &'a str, mut columns: &'a str, label: &str) -> String {
    loop {
        let name = [table, columns, label].iter().filter(|part| !part.is_empty()).join("_");
        if truncated(&name) == name {
            return name;
        }
        let longer = if table.len() > columns.len() { &mut table } else { &mut columns };
        *longer = &longer[..longer.floor_char_boundary(longer.len() - 1)];
    }
}

/// `CREATE UNIQUE INDEX IF NOT EXISTS`
pub(crate) async fn add_if_absent(call: &Call, entry: Entry, written: &WrittenConstraint) -> Result<Entry> {
    match Box::pin(add(call, entry.clone(), written)).await {
        Err(error) if error.code == Code::DUPLICATE_RELATION => {
            call.notice(format!("{}, skipping", error.message));
            Ok(entry)
        }
        added => added,
    }
}

fn ids_of(entry: &Entry, names: &[Name]) -> Result<Vec<Id>> {
    let ids = entry.column_ids().map(|(_, id)| id).collect_vec();
    names.iter().map(|name| Ok(ids[entry.table.position(name)?])).collect()
}
