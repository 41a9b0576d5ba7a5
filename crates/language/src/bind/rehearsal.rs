//! Giving placeholders their types in PostgreSQL's order.
//!
//! A placeholder without a type gets it from its first use. PostgreSQL binds a `SELECT`'s windows after all its other
//! clauses, and the subquery of `IN` before the value. We need a call's window when we bind the call, and number the
//! operators of `WHY NOT` as they are written. So a statement in which such a placeholder has several uses is first
//! *rehearsed*: another binder goes through it in PostgreSQL's order, and only the types that it has settled are kept.

use std::collections::HashSet;
use std::ops::ControlFlow;

use exact::Result;
use sqlparser::ast;

use super::Binder;
use super::typing::INCONSISTENT_TYPES;
use crate::parse::is_shallow;

impl Binder<'_> {
    /// Settles the types of the placeholders as `bind` would in PostgreSQL's order.
    pub(super) fn rehearse<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<()> {
        if self.is_rehearsal || !self.typing.has_untyped_arguments() {
            return Ok(());
        }
        let mut rehearsal = Binder { typing: self.typing.clone(), is_rehearsal: true, ..self.another() };
        // Whatever else is wrong with the statement is reported when it is bound for good.
        if let Err(error) = bind(&mut rehearsal)
            && error.code == INCONSISTENT_TYPES
        {
            return Err(error);
        }
        self.typing.settle_as(rehearsal.typing);
        Ok(())
    }

    /// Whether the window is left to [`Binder::bind_postponed_windows`]. One of the `WINDOW` clause has a `name`.
    pub(super) fn postpones(&mut self, name: Option<&str>, window: &ast::WindowSpec) -> bool {
        let postpones = self.is_rehearsal && is_shallow(window);
        if postpones {
            self.scopes.current().postponed_windows.push((name.map(str::to_owned), window.clone()));
        }
        postpones
    }

    /// Of each window, PostgreSQL binds the order first, then the partition, and then the frame.
    pub(super) fn bind_postponed_windows(&mut self) -> Result<()> {
        for (name, window) in std::mem::take(&mut self.scopes.current().postponed_windows) {
            for item in &window.order_by {
                self.order_item(item)?;
            }
            let definition = self.bound_window(&window)?;
            self.scopes.current().named_windows.extend(name.map(|name| (name, definition)));
        }
        Ok(())
    }
}

/// Whether some placeholder stands in the query more than once.
pub(super) fn repeats_a_placeholder(query: &ast::Query) -> bool {
    let mut seen = HashSet::new();
    let found = ast::visit_expressions(query, |expr| match expr {
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. })
            if !seen.insert(name.clone()) =>
        {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}
