//! What PostgreSQL tells apart among the keys of grouping sets, though it is bound to one expression here.
//!
//! A set that lacks the key `k % 2` makes that NULL wherever it is written, but still computes `mod(k, 2)` from `k`. So
//! among grouping sets, each spelling but the first is *marked*: an argument stands in one or more casts to its own type.
//! That argument can still be found among the keys. The marks are taken off once the keys have been found.
//!
//! `k / $1`, `k / $2` and `k / 60` are three spellings too, whatever the placeholders' values. So are the calls of two users'
//! functions and the body that they share. PostgreSQL tells all these apart only until it plans, and so do their marks.

use std::ops::ControlFlow;

use exact::{Expr, Function, Type};
use sqlparser::ast;

use super::Binder;
use super::character::TextType;
use super::naming::unparenthesized;
use super::types::declared;
use super::typing::Operand;
use crate::Name;

/// More than any name has.
const MARKS_A_PLACEHOLDER: usize = 3;
/// The functions that have a namesake or an operator, each with its number of marks.
const SECOND_NAMES: [(&str, usize); 14] = [
    ("abs", 1),
    ("ceiling", 1),
    ("char_length", 1),
    ("character_length", 2),
    ("current_timestamp", 1),
    ("log10", 1),
    ("mod", 1),
    ("pow", 2),
    ("power", 1),
    ("regexp_like", 1),
    ("starts_with", 1),
    ("strpos", 1),
    ("substr", 1),
    ("transaction_timestamp", 2),
];

impl Binder<'_> {
    /// The value of an expression, with the marks of its spelling where those matter.
    pub(super) fn with_spelling(&mut self, written: &ast::Expr, mut value: Expr) -> Expr {
        let marks = match self.may_be_key_of_sets() {
            true => marks_of(written) + self.marks_of_placeholders(written, &value),
            false => 0,
        };
        let test = match &mut value {
            Expr::Call { function: Function::Not, args, .. } => &mut args[0],
            other => other,
        };
        if let (Expr::Call { function, args, .. }, 1..) = (test, marks) {
            if let (Function::Cast, [now @ Expr::Literal(..)]) = (function, &mut args[..]) {
                // In further casts, the key `now()` would be found inside it.
                *now = Expr::Call { function: Function::Coalesce, args: vec![now.clone(); marks], ty: now.ty() };
            } else if let Some(arg) = args.iter_mut().find(|arg| !arg.columns().is_empty()) {
                (0..marks).for_each(|_| mark(arg));
            }
        }
        value
    }

    /// Calls that are bound alike from different placeholders get different numbers, beyond those of [`marks_of`].
    fn marks_of_placeholders(&mut self, written: &ast::Expr, value: &Expr) -> usize {
        let names = if self.typing.arguments.is_empty() { vec![] } else { placeholders_in(written) };
        if names.is_empty() || value.columns().is_empty() {
            return 0;
        }
        self.marks_among_alike(value, names)
    }

    /// A number for each `identity` of the calls that are bound to this value.
    fn marks_among_alike(&mut self, value: &Expr, identity: Vec<String>) -> usize {
        let alike = Vec::from_iter(self.calls_told_apart.iter().filter(|(call, _)| call == value));
        let (known, count) = (alike.iter().position(|(_, own)| *own == identity), alike.len());
        self.calls_told_apart.extend(known.is_none().then(|| (value.clone(), identity)));
        (known.unwrap_or(count) + 1) * MARKS_A_PLACEHOLDER
    }

    /// A function's body in the place of a call, which is another key than those words and than any call of another `identity`.
    pub(super) fn as_call(&mut self, mut body: Expr, identity: Vec<String>) -> Expr {
        if !body.columns().is_empty() {
            // The body may be just an argument that is a call itself, and their marks must not add up to those of a third.
            unmark_placeholders(&mut body);
            (0..self.marks_among_alike(&body, identity)).for_each(|_| mark(&mut body));
        }
        body
    }

    /// The value of a function's parameter, which is another key than an `earlier` parameter that has been given the same.
    pub(super) fn as_parameter(&self, mut value: Expr, earlier: &[Expr]) -> Expr {
        let twins = if self.may_be_key_of_sets() { earlier.iter().filter(|own| **own == value).count() } else { 0 };
        (0..twins).for_each(|_| mark(&mut value));
        value
    }

    /// The subject of a simple `CASE`, whose comparisons PostgreSQL never takes for keys, or of `AT TIME ZONE 'UTC'`, which
    /// it never takes for a cast.
    pub(super) fn as_subject(&self, mut value: Expr) -> Expr {
        if self.may_be_key_of_sets() && !value.columns().is_empty() {
            mark(&mut value);
        }
        value
    }

    /// The value before `ANY` or `ALL`. PostgreSQL reads `IN` alike only if that has several members, and widens none.
    pub(super) fn as_subject_of_array(&self, value: Operand, comparison: &Function, members: &[Operand]) -> Operand {
        let Operand::Typed(value) = value else { return value };
        let widest = members.iter().filter_map(Operand::ty).max();
        let is_widened = value.ty().is_integer() && widest.is_some_and(|ty| ty.is_integer() && ty < value.ty());
        let is_like_in = *comparison == Function::Equal && members.len() > 1 && !is_widened;
        Operand::Typed(if is_like_in { value } else { self.as_subject(value) })
    }

    /// How many plus signs and casts stand around an expression that has just been bound, of those that may do nothing
    /// here and yet make another expression in PostgreSQL.
    pub(super) fn casts_around(&self, expr: &ast::Expr) -> usize {
        match unparenthesized(expr) {
            ast::Expr::UnaryOp { op: ast::UnaryOperator::Plus, expr: inner } => 1 + self.casts_around(inner),
            ast::Expr::Cast { expr: inner, data_type, .. } => {
                let changes_limit = || self.declared_type(expr) != self.declared_type(inner);
                let counts = match declared(data_type) {
                    Ok((Type::Text, _)) => {
                        let from = self.text_type(inner);
                        changes_limit() || from == TextType::TextOrVarchar || from != self.text_type(expr)
                    }
                    Ok((ty, _)) => ty.is_numeric() && changes_limit(),
                    Err(_) => false,
                };
                usize::from(counts) + self.casts_around(inner)
            }
            _ => 0,
        }
    }
}

/// Those that a client gives, in the order in which they are written.
pub(super) fn placeholders_in(written: &ast::Expr) -> Vec<String> {
    let mut names = Vec::new();
    _ = ast::visit_expressions(written, |part| {
        if let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = part
            && name[1..].parse::<usize>().is_ok()
        {
            names.push(name.clone());
        }
        ControlFlow::<()>::Continue(())
    });
    names
}

fn marks_of(written: &ast::Expr) -> usize {
    match written {
        ast::Expr::Function(call) => {
            let name = Name::of_relation(&call.name).text;
            let name = name.trim_start_matches("pg_catalog.");
            SECOND_NAMES.iter().find(|(known, _)| *known == name).map_or(0, |(_, marks)| *marks)
        }
        ast::Expr::Substring { shorthand: true, .. }
        | ast::Expr::IsTrue(_)
        | ast::Expr::IsFalse(_)
        | ast::Expr::IsUnknown(_)
        | ast::Expr::IsNotTrue(_)
        | ast::Expr::IsNotFalse(_)
        | ast::Expr::IsNotUnknown(_) => 1,
        _ => 0,
    }
}

pub(super) fn mark(value: &mut Expr) {
    let inner = std::mem::replace(value, false.into());
    *value = Expr::Call { function: Function::Cast, ty: inner.ty(), args: vec![inner] };
}

pub(super) fn is_marked(value: &Expr) -> bool {
    matches!(value, Expr::Call { function: Function::Cast, args, ty } if args[0].ty() == *ty && !value.columns().is_empty())
}

/// Takes off a value's marks that stand for placeholders or calls. PostgreSQL plans with their values and bodies in their places.
pub(super) fn unmark_placeholders(value: &mut Expr) {
    loop {
        let mut inner = std::iter::successors(Some(&*value), |it| is_marked(it).then(|| &it.args()[0]));
        let Some(inner) = inner.nth(MARKS_A_PLACEHOLDER) else { return };
        *value = inner.clone();
    }
}

/// Takes off the marks.
pub(super) fn unmark(expr: &mut Expr) {
    governor::checkpoint();
    let Expr::Call { function, args, ty } = expr else { return };
    args.iter_mut().for_each(unmark);
    if *function == Function::Cast && args[0].ty() == *ty && !args[0].columns().is_empty() {
        *expr = args.remove(0);
    }
}

/// Whether PostgreSQL may cast an argument of the call just as one of the keys does: in `k + 0.5` it finds the key
/// `k::numeric`. We need no cast there.
pub(super) fn may_imply_key(call: &Expr, keys: &[Expr]) -> bool {
    let is_cast_by_key = |arg: &Expr| {
        let casts_it = |key: &Expr| matches!(key, Expr::Call { function: Function::Cast, args, .. } if args[0] == *arg);
        arg.ty().is_integer() && keys.iter().any(|key| key.ty().is_numeric() && casts_it(key))
    };
    let has_numeric = call.ty().is_numeric() || call.args().iter().any(|arg| arg.ty().is_numeric());
    has_numeric && call.args().iter().any(is_cast_by_key)
}
