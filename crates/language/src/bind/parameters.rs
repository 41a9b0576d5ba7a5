//! The parameters of the function whose body is being bound.
//!
//! As in PostgreSQL, a name is a column, else a relation's row, else a parameter, and `$1` is always the parameter. A parameter is no
//! column, even where its argument is one: it is not found by `*`, and does not make an aggregate belong to the caller's query.

use exact::{Code, Error, Expr, Result};
use sqlparser::ast;

use super::character::TextType;
use super::scope::{Scopes, find};

pub(super) struct Parameters {
    /// Without its schema. It may be written before a parameter's name.
    pub function: String,
    pub names: Vec<Option<String>>,
    pub values: Vec<Expr>,
    pub text_types: Vec<TextType>,
    /// Whether the function is yet to be stored. Only then is a name refused that is a parameter's and a row's, outside a function of JSON.
    /// So a stored body that has such a name is of format 4, where it meant the parameter.
    pub is_new: bool,
}

/// The `n` of a `$n`, which a [body](crate::function::with_named_placeholders) has as a quoted name.
fn number_in(name: &str) -> Option<usize> {
    name.strip_prefix('$')?.parse().ok()
}

impl Scopes {
    /// Whether this is what a body has for `$n`, which names no column.
    pub(super) fn is_numbered_parameter(&self, name: &str) -> bool {
        self.parameters.is_some() && number_in(name).is_some()
    }

    /// If the name means a parameter, the values of those before it, and then its own.
    pub(super) fn parameter(&self, path: &[ast::Ident]) -> Result<Option<(&[Expr], &Expr)>> {
        let Some(Parameters { function, names, values, is_new, .. }) = &self.parameters else { return Ok(None) };
        let place_of = |name: &ast::Ident| names.iter().position(|own| own.as_ref() == Some(&name.value));
        let place = match path {
            [name] if let Some(number) = number_in(&name.value) => {
                let unknown = || Error::new(Code::UNKNOWN_PARAMETER, format!("there is no parameter {}", name.value));
                Some(number.checked_sub(1).filter(|place| *place < values.len()).ok_or_else(unknown)?)
            }
            [name] if !is_new && self.means_a_row(name) => place_of(name),
            [name] if place_of(name).is_some() && self.means_a_row(name) => {
                let (function, name) = (crate::quote(function), crate::quote(&name.value));
                return Err(Error::unsupported(format_args!("the whole row of {name} outside a function of JSON"))
                    .with_hint(format!(
                        "A table's name goes before a parameter's. For that, write {function}.{name}."
                    )));
            }
            [name] => place_of(name).filter(|_| !self.has_column(name) && self.relation(path).is_err()),
            [qualifier, name] if qualifier.value == *function => {
                let columns = self.qualified(&path[..1]);
                place_of(name).filter(|_| !columns.is_ok_and(|columns| find(columns, &name.value) != Ok(None)))
            }
            _ => None,
        };
        Ok(place.map(|place| (&values[..place], &values[place])))
    }

    /// Absent unless the name means a parameter.
    pub(super) fn text_type_of_parameter(&self, path: &[ast::Ident]) -> Option<TextType> {
        let (before, _) = self.parameter(path).ok()??;
        Some(self.parameters.as_ref()?.text_types[before.len()])
    }

    /// Whether a bare name stands for the row of a relation, and that is no function of one column.
    pub(super) fn means_a_row(&self, name: &ast::Ident) -> bool {
        !self.has_column(name) && self.relation(std::slice::from_ref(name)).is_ok_and(|relation| !relation.is_scalar)
    }

    fn has_column(&self, name: &ast::Ident) -> bool {
        self.levels.iter().any(|level| find(&level.scope.columns, &name.value) != Ok(None))
    }
}
