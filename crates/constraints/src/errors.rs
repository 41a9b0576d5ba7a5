//! PostgreSQL's errors. Only the detail has values, and only for a user who may read the table that they come from.

use std::sync::Arc;

use exact::{Code, Error, Type, Value, Violation};
use itertools::Itertools;
use tables::{Constrained, Constraint, Id, Rule};

use crate::Tables;

/// So much is shown of each value of a failing row.
const VALUE_BYTES_MAX: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Occasion {
    Statement,
    /// The constraint or its column is new, and the rows are old.
    Alteration,
}

/// A constraint of a table, and what breaks it.
pub(crate) struct Breach {
    pub table: Arc<Constrained>,
    pub constraint: Constraint,
    pub finding: Finding,
}

/// The keys of a foreign key are in the `types` in which they were compared.
pub(crate) enum Finding {
    /// The row, if it may be shown.
    Fails(Option<Vec<Value>>),
    Repeated(Vec<Value>),
    MixesNulls,
    Lacked {
        parent: Arc<Constrained>,
        key: Vec<Value>,
        types: Vec<Type>,
    },
    StillUsed {
        parent: Arc<Constrained>,
        key: Vec<Value>,
        types: Vec<Type>,
    },
}

impl Breach {
    pub async fn into_error(self, tables: &dyn Tables, occasion: Occasion) -> Error {
        let Breach { table, constraint: Constraint { name, columns, rule, .. }, finding } = self;
        let (own, is_new) = (bare_name(&table), occasion == Occasion::Alteration);
        let of_child = format!("insert or update on table \"{own}\" violates foreign key constraint \"{name}\"");
        let (code, message, detail) = match finding {
            Finding::Fails(_) if is_new => {
                let message = format!("check constraint \"{name}\" of relation \"{own}\" is violated by some row");
                (Code::CHECK_FAILED, message, None)
            }
            Finding::Fails(row) => {
                let message = format!("new row for relation \"{own}\" violates check constraint \"{name}\"");
                (
                    Code::CHECK_FAILED,
                    message,
                    row.map(|row| format!("Failing row contains ({}).", shown_row(&table, &row))),
                )
            }
            Finding::Repeated(key) => {
                let (message, how) = match is_new {
                    true => (format!("could not create unique index \"{name}\""), "is duplicated"),
                    false => (format!("duplicate key value violates unique constraint \"{name}\""), "already exists"),
                };
                let key = tables.may_quote(&table).await.then(|| shown_key(&table, &columns, &key, None));
                (Code::NOT_UNIQUE, message, key.map(|key| format!("Key{key} {how}.")))
            }
            Finding::MixesNulls => {
                let detail = "MATCH FULL does not allow mixing of null and nonnull key values.";
                (Code::FOREIGN_KEY, of_child, Some(detail.to_owned()))
            }
            Finding::Lacked { parent, key, types } => {
                let key = tables.may_quote(&table).await.then(|| shown_key(&table, &columns, &key, Some(&types)));
                let (key, parent) = (key.unwrap_or_default(), bare_name(&parent));
                (Code::FOREIGN_KEY, of_child, Some(format!("Key{key} is not present in table \"{parent}\".")))
            }
            Finding::StillUsed { parent, key, types } => {
                let Rule::References { key: columns, .. } = &rule else { unreachable!("it is a foreign key") };
                let key = tables.may_quote(&parent).await.then(|| shown_key(&parent, columns, &key, Some(&types)));
                let (key, parent) = (key.unwrap_or_default(), bare_name(&parent));
                let message = format!(
                    "update or delete on table \"{parent}\" violates foreign key constraint \"{name}\" on table \"{own}\""
                );
                (Code::FOREIGN_KEY, message, Some(format!("Key{key} is still referenced from table \"{own}\".")))
            }
        };
        let violation = Violation { table: table.table.name.clone(), constraint: name, detail };
        Error { violation: Some(Box::new(violation)), ..Error::new(code, message) }
    }
}

fn bare_name(table: &Constrained) -> &str {
    table.table.name.rsplit('.').next().unwrap_or_default()
}

/// With a space before it. A foreign key's names are not quoted.
fn shown_key(table: &Constrained, columns: &[Id], key: &[Value], compared_in: Option<&[Type]>) -> String {
    let columns = Vec::from_iter(table.positions(columns).into_iter().map(|at| &table.table.columns[at]));
    let mut names =
        columns.iter().map(|it| if compared_in.is_some() { it.name.clone() } else { language::quote(&it.name) });
    let mut values = key.iter().zip(&columns).enumerate().map(|(place, (value, column))| {
        let ty = compared_in.map_or(column.ty, |types| types[place]);
        value.cast(ty, column.ty).map_or_else(|_| shown(value, ty), |value| shown(&value, column.ty))
    });
    format!(" ({})=({})", names.join(", "), values.join(", "))
}

fn shown_row(table: &Constrained, row: &[Value]) -> String {
    let clipped = |text: String| match text.len() > VALUE_BYTES_MAX {
        true => format!("{}...", &text[..text.floor_char_boundary(VALUE_BYTES_MAX)]),
        false => text,
    };
    row.iter().zip(&table.table.columns).map(|(value, column)| clipped(shown(value, column.ty))).join(", ")
}

fn shown(value: &Value, ty: Type) -> String {
    value.to_text(ty).unwrap_or_else(|| "null".to_owned())
}
