//! Typed expressions.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Function, Result, Type, Value, Vector};

/// A column of a plan. Its number is unique in the plan, so expressions keep their meaning wherever they are moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Column {
    pub id: u32,
    pub ty: Type,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expr {
    Column(Column),
    Literal(Value, Type),
    /// A capture's parameter, by its place in the declaration. It is replaced by a literal before evaluation.
    Parameter(usize, Type),
    Call {
        function: Function,
        args: Vec<Expr>,
        ty: Type,
    },
}

impl From<Column> for Expr {
    fn from(column: Column) -> Expr {
        Expr::Column(column)
    }
}

impl From<bool> for Expr {
    fn from(value: bool) -> Expr {
        Expr::Literal(Value::Bool(value), Type::Bool)
    }
}

impl Expr {
    /// Types a call by PostgreSQL's rules, casting the arguments as it would. Casts are made by [`Expr::cast`].
    pub fn call(function: Function, args: Vec<Expr>) -> Result<Expr> {
        todo!("{function:?} {args:?}")
    }

    /// The expression as a value of `ty`; itself, if it is one.
    pub fn cast(self, ty: Type) -> Result<Expr> {
        todo!("{ty}")
    }

    pub fn null(ty: Type) -> Expr {
        Expr::Literal(Value::Null, ty)
    }

    /// The conjunction of boolean expressions; true, if there are none.
    pub fn all(conditions: impl IntoIterator<Item = Expr>) -> Expr {
        Expr::connect(Function::And, conditions.into_iter().collect())
    }

    /// The disjunction of boolean expressions; false, if there are none.
    pub fn any(conditions: impl IntoIterator<Item = Expr>) -> Expr {
        Expr::connect(Function::Or, conditions.into_iter().collect())
    }

    fn connect(function: Function, mut args: Vec<Expr>) -> Expr {
        match args.len() {
            0 => Expr::from(function == Function::And),
            1 => args.remove(0),
            _ => Expr::Call { function, args, ty: Type::Bool },
        }
    }

    pub fn ty(&self) -> Type {
        match self {
            Expr::Column(column) => column.ty,
            Expr::Literal(_, ty) | Expr::Parameter(_, ty) | Expr::Call { ty, .. } => *ty,
        }
    }

    pub fn args(&self) -> &[Expr] {
        match self {
            Expr::Call { args, .. } => args,
            _ => &[],
        }
    }

    /// Whether this expression, or any inside it, passes the test.
    pub fn contains(&self, test: &impl Fn(&Expr) -> bool) -> bool {
        test(self) || self.args().iter().any(|arg| arg.contains(test))
    }

    /// Calls `visit` on this expression and all inside it, outermost first.
    pub fn walk<'a>(&'a self, visit: &mut impl FnMut(&'a Expr)) {
        visit(self);
        self.args().iter().for_each(|arg| arg.walk(visit));
    }

    /// The columns that it reads.
    pub fn columns(&self) -> BTreeSet<Column> {
        let mut columns = BTreeSet::new();
        self.walk(&mut |expr| {
            if let Expr::Column(column) = expr {
                columns.insert(*column);
            }
        });
        columns
    }

    /// Replaces the outermost parts for which `with` has a replacement, which must be of the same type.
    pub fn replace(&mut self, with: &mut impl FnMut(&Expr) -> Option<Expr>) {
        if let Some(replacement) = with(self) {
            *self = replacement;
        } else if let Expr::Call { args, .. } = self {
            args.iter_mut().for_each(|arg| arg.replace(with));
        }
    }

    /// Whether the outermost call can raise an error for some values of its arguments' types.
    pub fn call_can_fail(&self) -> bool {
        todo!()
    }

    /// Whether some row could make it raise an error.
    pub fn can_fail(&self) -> bool {
        self.contains(&Expr::call_can_fail)
    }

    /// Computes its constant parts, and drops the branches that they decide. A part that fails is an error, as it is
    /// in PostgreSQL's planner, whether or not a row would reach it.
    pub fn simplify(self) -> Result<Expr> {
        todo!()
    }

    /// Its value for each of `rows` rows, whose columns `input` supplies.
    pub fn evaluate(&self, rows: usize, input: &dyn Fn(Column) -> Vector) -> Result<Vector> {
        todo!("{rows} {:?}", input as *const _)
    }
}

/// SQL for a person to read, with columns as `#id`.
impl std::fmt::Display for Expr {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{self:?}")
    }
}
