//! Two forms of calls that PostgreSQL refuses, and that texts of format 4 may have. Each has only one possible meaning.
//!
//! - `row_to_json(i)` of a function of one column is an object of that column.
//! - Under grouping sets, a function's body may be read from a key that is its call.
//!
//! A call is **tolerated** if it is marked as that of such a text, or if it is in a capture, whose text has no mark.

use exact::{Code, Columns, Expr, Result, Type};
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::Binder;
use super::naming::unparenthesized;

#[derive(Default)]
pub(super) struct Tolerance {
    /// What tolerated calls in `FROM` give.
    pub results: Columns,
    /// Whether a tolerated call has been told apart from its body.
    pub has_marked_call: bool,
    /// Whether such calls are to be taken for their bodies.
    pub takes_calls_for_bodies: bool,
}

impl Binder<'_> {
    /// Binds a whole plan, and again with tolerated calls taken for their bodies if it reads what is no key.
    pub(super) fn with_calls_for_bodies_if_needed<T>(&mut self, bind: impl Fn(&mut Self) -> Result<T>) -> Result<T> {
        let (typing, first_switch) = (self.typing.clone(), self.subqueries.first_switch);
        match bind(self) {
            Err(error)
                if [Code::GROUPING, Code::UNSUPPORTED].contains(&error.code) && self.tolerance.has_marked_call =>
            {
                self.start_again(typing, first_switch);
                self.tolerance.takes_calls_for_bodies = true;
                let bound = bind(self);
                self.tolerance.takes_calls_for_bodies = false;
                bound.map_err(|_| error)
            }
            bound => bound,
        }
    }

    /// The argument of a `row_to_json`, if that is a tolerated call in `FROM` that has one column.
    pub(super) fn row_of_one_column(&mut self, call: &ast::Function) -> Result<Option<Expr>> {
        let FunctionArguments::List(list) = &call.args else { return Ok(None) };
        let path = match &list.args[..] {
            [FunctionArg::Unnamed(FunctionArgExpr::Expr(it))]
                if let ast::Expr::Identifier(name) = unparenthesized(it) =>
            {
                vec![name.clone()]
            }
            [FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(name))] => {
                name.0.iter().filter_map(|part| part.as_ident().cloned()).collect()
            }
            _ => return Ok(None),
        };
        let Ok([(name, Expr::Column(column))]) = self.scopes.qualified(&path).map(Vec::as_slice) else {
            return Ok(None);
        };
        // A column of the relation's name goes first.
        let is_meant = *name != path[0].value && self.scopes.look_up(&path) == Ok(&(*column).into());
        (is_meant && self.tolerance.results.contains(column)).then(|| self.object_of_row(&path, Type::Json)).transpose()
    }
}
