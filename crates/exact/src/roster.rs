//! A list that an expression names and does not carry.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Code, Error, Expr, Function, Type, Value};

const MILLION: i64 = 1_000_000;

/// The keys that some rows of one version of a table have. They may be millions, so whoever computes with them reads only
/// those that its own rows can meet, and puts a [`Function::In`] in the place of the [`Function::Among`]. None is NULL.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    /// The table's, for a person to read.
    pub name: Arc<str>,
    /// Says where the keys are, to the layer that wrote it.
    pub recipe: Arc<[u8]>,
    /// A guess at how many of a million values that are tested are among them.
    pub found_in_a_million: u32,
}

impl Roster {
    pub fn found_share(&self) -> f64 {
        f64::from(self.found_in_a_million) / MILLION as f64
    }

    /// A condition that holds for about as many keys, for counting in a sample.
    pub fn likeness(&self, key: Expr) -> Expr {
        let number = |number: i64| Expr::Literal(Value::Int(number), Type::Int8);
        let call = |function, args| Expr::Call { function, args, ty: Type::Int8 };
        let place = call(Function::Modulo, vec![call(Function::Hash, vec![key]), number(MILLION)]);
        let args = vec![call(Function::Abs, vec![place]), number(self.found_in_a_million.into())];
        Expr::Call { function: Function::Less, args, ty: Type::Bool }
    }

    /// For one who computes with it as it is. That is only ever a shortcut.
    pub(crate) fn unread(&self) -> Error {
        Error::new(Code::DECLINED, format!("the keys of \"{}\" are not at hand", self.name))
    }
}

impl Expr {
    pub fn has_roster(&self) -> bool {
        self.contains(&|part| matches!(part, Expr::Call { function: Function::Among(_), .. }))
    }
}
