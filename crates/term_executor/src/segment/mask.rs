//! Terms that a segment still has, and that no longer count.

use exact::{Column, Expr, Function, Members, Type, Value};
use serde::{Deserialize, Serialize};

/// The terms with one of some keys in a column. It spares storing all the others again when these go.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mask {
    pub position: usize,
    /// Other than NULL.
    keys: Members,
    has_null: bool,
}

impl Mask {
    /// For the column at this position, which has no synonyms.
    pub fn new(position: usize, keys: impl IntoIterator<Item = Value>) -> Mask {
        let (nulls, mut keys): (Vec<_>, Vec<_>) = keys.into_iter().partition(Value::is_null);
        keys.sort_by(Value::compare);
        keys.dedup();
        Mask { position, keys: keys.into(), has_null: !nulls.is_empty() }
    }

    /// Each once.
    pub fn keys(&self) -> impl Iterator<Item = Value> {
        self.keys.iter().cloned().chain(self.has_null.then_some(Value::Null))
    }

    /// True in the terms that still count, given their keys.
    pub(crate) fn lets_pass(&self, key: Column) -> Expr {
        let test = |function, args| Expr::Call { function, args, ty: Type::Bool };
        if self.keys.is_empty() {
            let is_masked = Expr::all([test(Function::IsNull, vec![key.into()]), self.has_null.into()]);
            return test(Function::Not, vec![is_masked]);
        }
        let is_listed = test(Function::In(self.keys.clone()), vec![key.into()]);
        test(Function::Not, vec![test(Function::Coalesce, vec![is_listed, self.has_null.into()])])
    }
}
