//! Typed expressions.

use std::fmt;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{Columns, Function, Type, Value};

/// A column of a plan. Its number is unique in the plan, so expressions keep their meaning wherever they are moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Column {
    pub id: u32,
    pub ty: Type,
}

#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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

/// A rewrite that uses an operand twice doubles the tree, so copying is where memory goes. A large copy can be stopped. A small one
/// cannot, and so may be made while something is half changed.
impl Clone for Expr {
    fn clone(&self) -> Expr {
        fn copy(expr: &Expr, calls: &mut usize) -> Expr {
            const CALLS_A_CHECKPOINT: usize = 1024;
            match expr {
                Expr::Column(column) => Expr::Column(*column),
                Expr::Literal(value, ty) => Expr::Literal(value.clone(), *ty),
                Expr::Parameter(place, ty) => Expr::Parameter(*place, *ty),
                Expr::Call { function, args, ty } => {
                    *calls += 1;
                    if calls.is_multiple_of(CALLS_A_CHECKPOINT) {
                        governor::checkpoint();
                    }
                    Expr::Call {
                        function: function.clone(),
                        args: args.iter().map(|arg| copy(arg, calls)).collect(),
                        ty: *ty,
                    }
                }
            }
        }
        copy(self, &mut 0)
    }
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

    /// Its value, if it is a literal.
    pub fn literal(&self) -> Option<&Value> {
        if let Expr::Literal(value, _) = self { Some(value) } else { None }
    }

    pub(crate) fn literal_text(&self) -> Option<&str> {
        if let Expr::Literal(Value::Text(text), _) = self { Some(text) } else { None }
    }

    pub fn args(&self) -> &[Expr] {
        match self {
            Expr::Call { args, .. } => args,
            _ => &[],
        }
    }

    /// Whether this expression, or any inside it, passes the test.
    pub fn contains(&self, test: &impl Fn(&Expr) -> bool) -> bool {
        governor::checkpoint();
        test(self) || self.args().iter().any(|arg| arg.contains(test))
    }

    /// Calls `visit` on this expression and all inside it, outermost first.
    pub fn walk<'a>(&'a self, visit: &mut impl FnMut(&'a Expr)) {
        governor::checkpoint();
        visit(self);
        self.args().iter().for_each(|arg| arg.walk(visit));
    }

    /// Whether it has at most so many nodes. A rewrite that copies operands asks this of what it makes, and declines otherwise.
    pub fn fits(&self, nodes_max: usize) -> bool {
        fn left(expr: &Expr, nodes: usize) -> Option<usize> {
            expr.args().iter().try_fold(nodes.checked_sub(1)?, |nodes, arg| left(arg, nodes))
        }
        left(self, nodes_max).is_some()
    }

    /// The columns that it reads.
    pub fn columns(&self) -> Columns {
        let mut columns = Columns::new();
        self.walk(&mut |expr| {
            if let Expr::Column(column) = expr {
                columns.insert(*column);
            }
        });
        columns
    }

    /// Replaces the outermost parts for which `with` has a replacement, which must be of the same type.
    pub fn replace(&mut self, with: &mut impl FnMut(&Expr) -> Option<Expr>) {
        governor::checkpoint();
        if let Some(replacement) = with(self) {
            *self = replacement;
        } else if let Expr::Call { args, .. } = self {
            args.iter_mut().for_each(|arg| arg.replace(with));
        }
    }

    /// Whether its value can change when `part` is replaced by an equal value, as `paid + part` does from 1 month to
    /// 30 days, and `part::text` from 1.5 to 1.50. It errs towards yes.
    pub fn tells_synonyms_apart(&self, part: &Expr) -> bool {
        use Function::*;
        let Expr::Call { function, args, ty } = self else { return false };
        let on_numbers = ty.is_number() && args.iter().all(|arg| arg.ty().is_number());
        let goes_by_value = match function {
            Same | IsNull | In(_) | Case | Coalesce | NullIf | Greatest | Least | Canonical | Negate => true,
            Add | Subtract => on_numbers || *ty == Type::Interval,
            Multiply | Modulo | Quotient | Abs | Sign | Round | Truncate | Ceil | Floor | Cast => on_numbers,
            _ => function.is_comparison(),
        };
        let may_be_respelled = |arg: &Expr| arg.ty().has_synonyms() && arg.contains(&|inner| inner == part);
        args.iter().any(|arg| (!goes_by_value && may_be_respelled(arg)) || arg.tells_synonyms_apart(part))
    }

    pub fn has_parameter(&self) -> bool {
        self.contains(&|part| matches!(part, Expr::Parameter(..)))
    }

    /// Whether some row could make it raise an error.
    pub fn can_fail(&self) -> bool {
        self.contains(&Expr::call_can_fail)
    }
}

/// The most members of an `IN` list that are shown.
const MAX_MEMBERS_SHOWN: usize = 8;

/// SQL for a person to read, with columns as `#id`.
impl fmt::Display for Expr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (function, args, ty) = match self {
            Expr::Column(column) => return write!(f, "#{}", column.id),
            Expr::Literal(Value::Null, _) => return f.write_str("NULL"),
            Expr::Literal(value, ty) if ty.is_number() => return f.write_str(&value.to_text(*ty).unwrap_or_default()),
            Expr::Literal(value, ty) => return f.write_str(&value.to_sql(*ty)),
            Expr::Parameter(index, _) => return write!(f, "${}", index + 1),
            Expr::Call { function, args, ty } => (function, args, ty),
        };
        let operand = |arg: &Expr| match arg {
            Expr::Call { function, .. } if function.is_infix() => format!("({arg})"),
            _ => arg.to_string(),
        };
        match (function, function.operator()) {
            (_, Some(symbol)) => write!(f, "{}", args.iter().map(operand).format(&format!(" {symbol} "))),
            (Function::Local(dates, function), _) => {
                write!(f, "{}", Expr::Call { function: (**function).clone(), args: args.clone(), ty: *ty })?;
                if dates.zone.is_utc() { f.write_str(" unless ambiguous") } else { write!(f, " in {}", dates.zone) }
            }
            (Function::Not, _) => write!(f, "NOT {}", operand(&args[0])),
            (Function::Negate, _) => write!(f, "-{}", operand(&args[0])),
            (Function::IsNull, _) => write!(f, "{} IS NULL", operand(&args[0])),
            (Function::Cast, _) => write!(f, "{}::{ty}", operand(&args[0])),
            (Function::Among(roster), _) => write!(f, "{} IN (keys of {})", operand(&args[0]), roster.name),
            (Function::In(members), _) => {
                let shown =
                    members.iter().take(MAX_MEMBERS_SHOWN).map(|value| Expr::Literal(value.clone(), args[0].ty()));
                let more = if members.len() > MAX_MEMBERS_SHOWN { ", …" } else { "" };
                write!(f, "{} IN ({}{more})", operand(&args[0]), shown.format(", "))
            }
            (Function::MakeArray, _) => write!(f, "ARRAY[{}]", args.iter().format(", ")),
            (Function::Element | Function::Slice, _) => write!(f, "({})[{}]", args[0], args[1..].iter().format(":")),
            (Function::Quantified { test, is_for_all }, _) => {
                let quantifier = if *is_for_all { "ALL" } else { "ANY" };
                write!(f, "({} {} {quantifier} ({}))", operand(&args[0]), test.name(), args[1])
            }
            (Function::Case, _) => {
                f.write_str("CASE")?;
                args.chunks_exact(2).try_for_each(|branch| write!(f, " WHEN {} THEN {}", branch[0], branch[1]))?;
                write!(f, " ELSE {} END", args[args.len() - 1])
            }
            _ => write!(f, "{}({})", function.name(), args.iter().format(", ")),
        }
    }
}
