//! The rows about relations and their columns.

use std::collections::HashMap;

use exact::{Result, Type, Value};
use language::{Kind, Mention, Rewritten, TableColumn, quote_relation};
use tables::{Rule, View};

use super::constraints::of_table;
use super::listing::{Definition, Listed, Listing, schema_and_name};
use crate::interpreter::{Row, push_row};
use crate::types::{PgType, modifier_of, text};

/// The most that is shown of a default. A few bytes can stand for a number of many thousand digits.
const DEFAULT_BYTES_MAX: usize = 4096;
/// Of all defaults together. The rest are cut off at [`DEFAULT_BYTES_MIN`].
const DEFAULTS_BYTES_MAX: usize = 1 << 20;
const DEFAULT_BYTES_MIN: usize = 32;

/// `given.relations`
pub fn relations(given: &super::Given) -> Result<Vec<Row>> {
    let listing = given.listing();
    let by_id = by_id(listing);
    let row = |(whole, listed): (&String, &Listed)| {
        governor::checkpoint();
        let (schema, name) = schema_and_name(whole);
        let (kind, width) = match &listed.definition {
            Definition::System(shape) => (shape.oid.map_or("r", |(_, kind)| kind), shape.columns.len()),
            Definition::Stored(entry) => {
                (if entry.kind() == Kind::View { "v" } else { "r" }, entry.table.columns.len())
            }
        };
        let of_kind = |kind| listed.entry().filter(|entry| entry.kind() == kind);
        let stored = listed.entry().into_iter().flat_map(|entry| &entry.relations);
        let comment = listed.entry().and_then(|entry| entry.annotations.comment.as_deref());
        let has_children = listed.entry().and_then(|it| it.constraints()).is_some_and(|it| !it.children.is_empty());
        Ok(vec![
            Value::Int(listed.id),
            Value::Int(listing.schemas[schema].id),
            text(schema),
            text(name),
            text(kind),
            Value::Int(listed.owner),
            Value::Int(width as i64),
            Value::Int(
                of_kind(Kind::Table).and_then(|it| it.relations.first()).map_or(-1, |it| it.statistics.rows as i64),
            ),
            Value::Int(stored.map(|relation| relation.bytes() as i64).sum()),
            Value::Bool(listing.shows(whole)),
            comment.or(of_kind(Kind::Capture).map(|_| "capture")).map_or(Value::Null, text),
            listed
                .entry()
                .and_then(|entry| entry.view())
                .map_or(Value::Null, |view| text(definition(view, &by_id) + ";")),
            given.acl(listed.entry().map(|entry| &**entry))?,
            Value::Int(of_table(listed).filter(|(own, _)| matches!(own.rule, Rule::Check { .. })).count() as i64),
            Value::Bool(of_table(listed).any(|(own, _)| own.key_kind().is_some())),
            Value::Bool(has_children || of_table(listed).any(|(own, _)| own.parent().is_some())),
        ])
    };
    let mut rows: Vec<Row> = listing.relations.iter().map(row).collect::<Result<_>>()?;
    for (whole, table) in &listing.relations {
        for (key, [_, id]) in of_table(table).filter(|(own, _)| own.key_kind().is_some()) {
            let schema = schema_and_name(whole).0;
            let mut row =
                vec![Value::Int(id), Value::Int(listing.schemas[schema].id), text(schema), text(&key.name), text("i")];
            row.extend([table.owner, key.columns.len() as i64, 0, 0].map(Value::Int));
            row.extend([
                Value::Bool(listing.path.iter().any(|it| it == schema)),
                Value::Null,
                Value::Null,
                Value::Null,
            ]);
            push_row(&mut rows, [row, vec![Value::Int(0), Value::Bool(false), Value::Bool(false)]].concat())?;
        }
    }
    Ok(rows)
}

/// The stored relations with their whole names, by their entries' ids.
type ById<'a> = HashMap<u64, (&'a String, &'a Listed)>;

fn by_id(listing: &Listing) -> ById<'_> {
    let own = listing.relations.iter().filter_map(|(whole, listed)| {
        listed.entry().filter(|entry| entry.table.name == *whole).map(|entry| (entry.id.0, (whole, listed)))
    });
    own.collect()
}

/// As it was written, but with the names that its inputs have now.
fn definition(view: &View, by_id: &ById) -> String {
    let names = view.inputs.iter().filter_map(|input| Some((&input.name, by_id.get(&input.id.0)?.0)));
    let renamed: HashMap<_, _> = names.filter(|(then, now)| then != now).collect();
    let mentions = if renamed.is_empty() { vec![] } else { Mention::all_in(&view.query).unwrap_or_default() };
    let replacements = mentions.into_iter().filter_map(|mention| {
        let item = mention.replaced_by(quote_relation(renamed.get(&mention.name)?));
        Some((mention, item))
    });
    Rewritten::new(&view.query, replacements.collect()).text
}

/// `given.inputs`
pub fn inputs(listing: &Listing) -> Vec<Row> {
    let by_id = by_id(listing);
    let of_reader = listing.relations.values().flat_map(|reader| {
        let inputs = reader.entry().and_then(|entry| entry.view()).into_iter().flat_map(|view| &view.inputs);
        inputs.filter_map(|input| Some(vec![Value::Int(reader.id), Value::Int(by_id.get(&input.id.0)?.1.id)]))
    });
    of_reader.collect()
}

/// `given.columns`
pub fn columns(listing: &Listing) -> Result<Vec<Row>> {
    let mut rows = vec![];
    let mut room_bytes = DEFAULTS_BYTES_MAX;
    for Listed { id, definition, .. } in listing.relations.values() {
        let mut numbers = 1..;
        let mut push = |name: &str,
                        (ty, modifier): (PgType, i64),
                        is_not_null,
                        default: Option<String>,
                        comment: Option<&str>| {
            let [id, number, ty, modifier] =
                [*id, numbers.next().unwrap_or(0), ty.oid().into(), modifier].map(Value::Int);
            let (default, comment) = (default.map_or(Value::Null, text), comment.map_or(Value::Null, text));
            push_row(&mut rows, vec![id, number, text(name), ty, modifier, Value::Bool(is_not_null), default, comment])
        };
        match definition {
            Definition::System(shape) => {
                shape.columns.iter().try_for_each(|(name, ty)| push(name, (*ty, -1), false, None, None))
            }
            Definition::Stored(entry) => entry.table.columns.iter().enumerate().try_for_each(|(position, column)| {
                let default = shown_default(column, room_bytes.clamp(DEFAULT_BYTES_MIN, DEFAULT_BYTES_MAX));
                let shown_bytes = default.as_ref().map_or(0, String::len);
                room_bytes = room_bytes.saturating_sub(shown_bytes.saturating_sub(DEFAULT_BYTES_MIN));
                push(&column.name, type_and_modifier(column), column.not_null, default, entry.column_comment(position))
            }),
        }?;
    }
    Ok(rows)
}

/// As PostgreSQL shows it if it is a bare number, or is written in the column's own type.
fn shown_default(column: &TableColumn, bytes_max: usize) -> Option<String> {
    // A number is shown as it was written, in the narrowest of PostgreSQL's types for a literal.
    let (text, ty) = match column.unrounded_default.as_ref().and_then(|number| number.to_text(Type::Numeric)) {
        Some(text) if text.parse::<i32>().is_ok() => (text, Type::Int4),
        Some(text) if text.parse::<i64>().is_ok() => (text, Type::Int8),
        Some(text) => (text, Type::Numeric),
        // Each writer converts it in a time zone of its own.
        None if let Some((moment, ty)) = &column.uncast_default
            && [*ty, column.ty].contains(&Type::Timestamptz) =>
        {
            (moment.to_text(*ty)?, *ty)
        }
        None if let Some((text, _)) = column.zoned_default.as_ref().filter(|(text, _)| text.len() <= bytes_max) => {
            return Some(text.clone());
        }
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
        _ if ty.is_character() => format!("'{}'::bpchar", text.trim_end_matches(' ').replace('\'', "''")),
        _ => format!(
            "'{}'::{}",
            text.replace('\'', "''"),
            match ty {
                Type::Text if is_varchar => "character varying".into(),
                Type::Array(_) if is_varchar => "character varying[]".into(),
                _ => ty.undeclared().to_string(),
            }
        ),
    })
}

/// The modifier tells a length, or a precision and a scale.
fn type_and_modifier(column: &TableColumn) -> (PgType, i64) {
    match (column.ty, column.max_chars) {
        (Type::Array(_), Some(chars)) => (PgType::named("_varchar"), i64::from(chars) + 4),
        (_, Some(chars)) => (PgType::named("varchar"), i64::from(chars) + 4),
        (Type::Array(_), None) if column.is_varchar == Some(true) => (PgType::named("_varchar"), -1),
        _ if column.is_varchar == Some(true) => (PgType::named("varchar"), -1),
        (ty, _) => (PgType::of(ty), modifier_of(ty).into()),
    }
}
