//! The rows about constraints. As in PostgreSQL, each unique key also has an index, which is a relation.

use exact::{Result, Type, Value};
use language::{KeyKind, quote, quote_relation, quote_with_schema};
use tables::{Constraint, Entry, Id, Rule};

use super::listing::{Listed, Listing, schema_and_name};
use crate::interpreter::{Row, push_row};
use crate::types::{array_of, text};

/// A table's, each with its id and that of its index.
pub(super) fn of_table(table: &Listed) -> impl Iterator<Item = (&Constraint, [i64; 2])> {
    let own = table.entry().and_then(|entry| entry.constraints()).into_iter().flat_map(|it| &it.own);
    own.zip(table.constraint_ids.iter().copied())
}

/// `given.constraints`
pub fn constraints(listing: &Listing) -> Result<Vec<Row>> {
    let mut rows = vec![];
    for (whole, table) in &listing.relations {
        for (constraint, [id, index]) in of_table(table) {
            let entry = table.entry().expect("it has constraints");
            let (numbers, names) = columns(entry, &constraint.columns)?;
            let mut row = vec![Value::Int(id), Value::Int(table.id), text(&constraint.name), numbers];
            row.extend([
                Value::Bool(constraint.is_enforced),
                array_of(&Vec::from_iter(names.iter().map(text)), Type::Text)?,
            ]);
            let (names, mark) = (names.join(", "), if constraint.is_enforced { "" } else { " NOT ENFORCED" });
            let (kind, definition, rest) = match &constraint.rule {
                Rule::Key { kind, are_nulls_distinct } => {
                    let nulls = if *are_nulls_distinct { "" } else { " NULLS NOT DISTINCT" };
                    let on = |table: String| {
                        text(format!(
                            "CREATE UNIQUE INDEX {} ON {table} USING btree ({names}){nulls}",
                            quote(&constraint.name)
                        ))
                    };
                    let rest = vec![Value::Int(index), Value::Bool(*are_nulls_distinct), on(quote_with_schema(whole))];
                    let rest = [rest, vec![on(shown_name(listing, whole))]].concat();
                    match kind {
                        KeyKind::Primary => ("p", format!("PRIMARY KEY ({names})"), rest),
                        KeyKind::Unique => ("u", format!("UNIQUE{nulls} ({names})"), rest),
                        KeyKind::Index => ("i", String::new(), rest),
                    }
                }
                Rule::Check { text: condition, .. } => (
                    "c",
                    format!("CHECK ({condition})"),
                    [vec![Value::Null; 4], vec![text(format!("({condition})"))]].concat(),
                ),
                Rule::References { parent, key, options } => {
                    let mut all = listing.relations.iter().chain(&listing.hidden);
                    let is_parent = |(_, it): &(_, &Listed)| it.entry().is_some_and(|it| it.id == parent.id);
                    let Some((name, parent)) = all.find(is_parent) else { continue };
                    let (numbers, theirs) = columns(parent.entry().expect("it is stored"), key)?;
                    let serves = |own: &Constraint| {
                        own.key_kind().is_some()
                            && own.columns.len() == key.len()
                            && key.iter().all(|it| own.columns.contains(it))
                    };
                    let index = of_table(parent).find(|(own, _)| serves(own)).map_or(0, |(_, [_, index])| index);
                    let flags = [options.is_full, options.restricts_update, options.restricts_delete];
                    let clauses = flags.iter().zip([" MATCH FULL", " ON UPDATE RESTRICT", " ON DELETE RESTRICT"]);
                    let clauses: String = clauses.filter_map(|(has, clause)| has.then_some(clause)).collect();
                    let (name, theirs) = (shown_name(listing, name), theirs.join(", "));
                    let rest =
                        [vec![Value::Int(index)], vec![Value::Null; 4], vec![Value::Int(parent.id), numbers]].concat();
                    let rest = rest.into_iter().chain(flags.map(Value::Bool)).collect();
                    ("f", format!("FOREIGN KEY ({names}) REFERENCES {name}({theirs}){clauses}"), rest)
                }
            };
            row.extend([text(kind), text(definition + mark)].into_iter().chain(rest));
            row.resize(crate::definitions::DEFINITIONS.shapes["given.constraints"].columns.len(), Value::Null);
            push_row(&mut rows, row)?;
        }
    }
    Ok(rows)
}

fn shown_name(listing: &Listing, whole: &str) -> String {
    if listing.shows(whole) { quote(schema_and_name(whole).1) } else { quote_relation(whole) }
}

/// The array of their numbers, and their quoted names.
fn columns(table: &Entry, ids: &[Id]) -> Result<(Value, Vec<String>)> {
    let found = ids.iter().filter_map(|id| (1..).zip(table.column_ids()).find(|(_, own)| own.1 == *id));
    let (numbers, names): (Vec<_>, _) = found.map(|(number, (name, _))| (Value::Int(number), quote(name))).unzip();
    Ok((array_of(&numbers, Type::Int2)?, names))
}
