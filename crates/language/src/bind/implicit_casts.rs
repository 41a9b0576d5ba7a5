//! Writing a `CHECK`'s implicit casts out, before one of its columns gets another type.
//!
//! PostgreSQL keeps a condition with the casts that the columns' first types called for, and binds that again:
//!
//! ```text
//! round(seconds) / 2 <> 1        round(seconds::double precision) / 2::double precision <> 1::double precision
//! ```
//!
//! So the condition still rounds half to even once `seconds` is a `numeric`. We keep a text, and so add those casts to the text.

use std::ops::ControlFlow;

use exact::{Error, Result, Type, Value};
use sqlparser::ast::{self, BinaryOperator, VisitMut, VisitorMut};

use super::Binder;
use super::character::TextType;
use super::scope::{CHECK, Scope};
use super::typing::Operand;
use crate::{Table, parse, quote, string_literal};

impl Binder<'_> {
    /// The condition's text with the implicit casts around the table's columns at these positions.
    pub(crate) fn with_implicit_casts(&mut self, text: &str, table: &Table, retyped: &[usize]) -> Result<String> {
        let mut condition = parse::expression(text)?;
        self.typing.quoted = Some(Default::default());
        self.check_of_row(&condition, table, true)?;
        let (writer, mut has_changed) = (CastWriter { binder: self, table, retyped }, false);
        _ = ast::visit_expressions_mut(&mut condition, |parent| {
            has_changed |= writer.cast_operands(parent);
            ControlFlow::<()>::Continue(())
        });
        if !has_changed {
            return Ok(text.to_owned());
        }
        let condition = with_own_quotes(condition);
        let printed = condition.to_string();
        if parse::expression(&printed).is_ok_and(|again| with_own_quotes(again) == condition) {
            return Ok(printed);
        }
        Err(Error::unsupported("a change of type under this CHECK")
            .with_hint("Drop the constraint, and add it again as it is meant for the new type."))
    }
}

struct CastWriter<'a, 'b> {
    /// It has bound the whole condition, and noted the types of its quoted literals.
    binder: &'a Binder<'b>,
    table: &'a Table,
    retyped: &'a [usize],
}

impl CastWriter<'_, '_> {
    /// Absent for a part that means nothing by itself, such as a row.
    fn bound(&self, part: &ast::Expr) -> Option<Operand> {
        let mut binder = self.binder.another();
        binder.declarations.set_text_types(self.table, |position| self.table.column(position));
        let row = Scope::of_table(&self.table.name, self.table);
        binder.within(row, CHECK, |binder| binder.operand(part)).ok()
    }

    /// Absent unless it is a column of texts.
    fn text_type(&self, operand: &Option<Operand>) -> Option<TextType> {
        let Some(Operand::Typed(exact::Expr::Column(column))) = operand else { return None };
        let own = &self.table.columns[column.id as usize];
        (column.ty == Type::Text).then(|| TextType::of(own, own.max_chars))
    }

    /// Tells whether it has added a cast.
    fn cast_operands(&self, parent: &mut ast::Expr) -> bool {
        let (mut parts, joint) =
            self.comparisons_in(parent).unwrap_or_else(|| (vec![parent.clone()], BinaryOperator::Or));
        let mut has_changed = false;
        for part in &mut parts {
            has_changed |= self.cast_own_operands(part) | self.as_array(part);
        }
        if !has_changed {
            return false;
        } else if let [only] = &mut parts[..] {
            std::mem::swap(parent, only);
            return true;
        }
        let joined = parts.into_iter().reduce(|left, right| binary(left, joint.clone(), right));
        *parent = ast::Expr::Nested(joined.expect("there is a comparison").into());
        true
    }

    /// Writes a list of several members as the array that PostgreSQL makes of it, which keeps its type whatever its subject gets.
    /// Tells whether it has.
    fn as_array(&self, part: &mut ast::Expr) -> bool {
        let ast::Expr::InList { expr, list, negated } = &*part else { return false };
        let is_retyped = |column: &exact::Column| self.retyped.contains(&(column.id as usize));
        let reads_retyped = matches!(self.bound(expr), Some(Operand::Typed(it)) if it.columns().iter().any(is_retyped));
        let (left, right) =
            (enclosed(expr).into(), ast::Expr::Array(ast::Array { elem: list.clone(), named: true }).into());
        let array = match negated {
            true => ast::Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right },
            false => ast::Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, is_some: false },
        };
        // There are no arrays of some types.
        let is_one = list.len() > 1 && reads_retyped && self.bound(&array).is_some();
        if is_one {
            *part = ast::Expr::Nested(array.into());
        }
        is_one
    }

    /// The comparisons that PostgreSQL makes of a `BETWEEN` or an `IN`, each with casts of its own, and what joins them.
    /// Of a list, only several members that read no column stay together.
    fn comparisons_in(&self, parent: &ast::Expr) -> Option<(Vec<ast::Expr>, BinaryOperator)> {
        use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
        let compared = |subject: &ast::Expr, op, other: &ast::Expr| binary(enclosed(subject), op, enclosed(other));
        match parent {
            ast::Expr::Between { expr, negated, low, high } => {
                let (to_low, to_high, joint) = if *negated { (Lt, Gt, Or) } else { (GtEq, LtEq, And) };
                Some((vec![compared(expr, to_low, low), compared(expr, to_high, high)], joint))
            }
            ast::Expr::InList { expr, list, negated } if self.bound(expr).is_some() => {
                let reads =
                    |it: &ast::Expr| matches!(self.bound(it), Some(Operand::Typed(it)) if !it.columns().is_empty());
                let (mut apart, constants): (Vec<_>, Vec<_>) = list.iter().cloned().partition(reads);
                let mut parts = vec![];
                match constants.len() {
                    _ if apart.is_empty() => return None,
                    0 | 1 => apart.clone_from(list),
                    _ => parts.push(ast::Expr::InList { expr: expr.clone(), list: constants, negated: *negated }),
                }
                let (op, joint) = if *negated { (NotEq, And) } else { (Eq, Or) };
                parts.extend(apart.iter().map(|member| compared(expr, op.clone(), member)));
                Some((parts, joint))
            }
            _ => None,
        }
    }

    fn cast_own_operands(&self, parent: &mut ast::Expr) -> bool {
        let is_row = matches!(parent, ast::Expr::Tuple(_));
        let is_retyped = |column: &exact::Column| self.retyped.contains(&(column.id as usize));
        let whole = match self.bound(parent) {
            _ if matches!(parent, ast::Expr::Cast { .. } | ast::Expr::Nested(_)) => return false,
            Some(Operand::Typed(whole)) if whole.columns().iter().any(is_retyped) => Some(whole),
            _ if is_row => None,
            _ => return false,
        };
        let mut operands = vec![];
        each_operand(parent, |operand| operands.push(self.bound(operand)));
        let types = Vec::from_iter(operands.iter().flatten().filter_map(Operand::ty));
        let result = whole.as_ref().map(exact::Expr::ty);
        // An operator or a function converts numbers to the type of its result, and a comparison to that of its widest side.
        let number = match (result, types.iter().copied().filter(|ty| width(*ty) > 0).max_by_key(|ty| width(*ty))) {
            // A `real` is compared with a `double precision`, unless with several members of a list.
            (Some(Type::Bool), Some(Type::Float4)) if !matches!(&*parent, ast::Expr::InList { list, .. } if list.len() > 1) => {
                Some(Type::Float8)
            }
            (Some(Type::Bool), widest) => widest,
            _ => result,
        };
        // No operator takes a `varchar`, and each takes integers of any two widths.
        let is_operator = !matches!(
            parent,
            ast::Expr::Function(_) | ast::Expr::Case { .. } | ast::Expr::Array(_) | ast::Expr::Tuple(_)
        );
        let is_converted = |from: Type, to: Type| {
            let widens =
                !is_operator && from.is_integer() && to.is_integer() && from != to && from.common(to) == Some(to);
            widens || (1..width(to)).contains(&width(from))
        };
        let varchars =
            Vec::from_iter(operands.iter().map(|operand| self.text_type(operand) == Some(TextType::Varchar)));
        let as_integers = Vec::from_iter(varchars.iter().map(|is_varchar| is_varchar.then_some(Type::Int4)));
        let takes_any_type = !is_operator && (is_row || self.bound(&with_casts(parent, &as_integers)).is_some());
        let has_character = types.iter().any(|ty| ty.innermost().is_character());
        let is_comparison = is_comparison(parent);
        let has_text = operands.iter().any(|operand| self.text_type(operand) == Some(TextType::Text));
        let implied = |(operand, is_varchar): (&Option<Operand>, &bool)| match operand.as_ref()? {
            _ if *is_varchar => (!takes_any_type).then_some(if has_character { Type::BPCHAR } else { Type::Text }),
            Operand::Untyped(literal) => Some(self.binder.typing.quoted.as_ref()?.get(&literal.position)?.ty()),
            Operand::Typed(value) if is_comparison && has_text && value.ty().is_character() => Some(Type::Text),
            Operand::Typed(value) => number.filter(|number| is_converted(value.ty(), *number)),
        };
        let mut casts = Vec::from_iter(operands.iter().zip(&varchars).map(implied));
        for (place, operand) in operands.iter().enumerate() {
            let binds_as =
                |ty| self.bound(&with_casts(parent, &[vec![None; place], vec![Some(ty)]].concat())).is_some();
            let ty = operand.as_ref().and_then(Operand::ty);
            // The subject of a `CASE` is kept as it is written, and so is all but a quoted literal that it is compared with.
            if let ast::Expr::Case { operand: Some(_), conditions, .. } = &*parent
                && (place == 0 || (place % 2 == 1 && place < 2 * conditions.len() && ty.is_some()))
            {
                casts[place] = None;
            } else if ty == Some(Type::Int2) && binds_as(Type::Int4) && !binds_as(Type::Int8) {
                // Its place takes an `integer`.
                casts[place] = Some(Type::Int4);
            }
        }
        // The binder knows better where a place takes its operand as it is, as does that of 2 in `round(x, 2)`.
        let keeps_meaning = |casts: &[Option<Type>]| {
            let Some(whole) = &whole else { return true };
            let Some(Operand::Typed(cast)) = self.bound(&with_casts(parent, casts)) else { return false };
            // Beside a `character`, the type of a string decides whether its trailing spaces count.
            let is_string =
                |(cast, is_varchar): (&Option<Type>, &bool)| cast.is_some_and(|ty| *is_varchar || ty == Type::Text);
            let may_count_spaces = has_character && !is_comparison && casts.iter().zip(&varchars).any(is_string);
            cast.ty().undeclared() == whole.ty().undeclared()
                && (!may_count_spaces || cast.simplify().ok() == whole.clone().simplify().ok())
        };
        if !keeps_meaning(&casts) {
            let mut kept = vec![None; casts.len()];
            for (place, cast) in casts.into_iter().enumerate().filter(|(_, cast)| cast.is_some()) {
                kept[place] = cast;
                kept[place] = cast.filter(|_| keeps_meaning(&kept));
            }
            casts = kept;
        }
        *parent = with_casts(parent, &casts);
        casts.iter().any(Option::is_some)
    }
}

fn is_comparison(expr: &ast::Expr) -> bool {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    matches!(expr, ast::Expr::BinaryOp { op: Eq | NotEq | Lt | LtEq | Gt | GtEq, .. })
        || matches!(expr, ast::Expr::IsDistinctFrom(..) | ast::Expr::IsNotDistinctFrom(..))
}

fn binary(left: ast::Expr, op: BinaryOperator, right: ast::Expr) -> ast::Expr {
    ast::Expr::BinaryOp { left: left.into(), op, right: right.into() }
}

/// In parentheses, if it needs those as an operand.
fn enclosed(operand: &ast::Expr) -> ast::Expr {
    match operand.clone() {
        simple @ (ast::Expr::Identifier(_) | ast::Expr::Value(_) | ast::Expr::Nested(_)) => simple,
        other => ast::Expr::Nested(Box::new(other)),
    }
}

/// A number is converted implicitly to a type of a greater width. Other values have none.
fn width(ty: Type) -> u8 {
    [ty.is_integer(), ty.is_numeric(), ty.is_float()]
        .iter()
        .zip(1..)
        .find(|(is_it, _)| **is_it)
        .map_or(0, |(_, width)| width)
}

/// With each of its operands cast to the type that is given for it.
fn with_casts(parent: &ast::Expr, casts: &[Option<Type>]) -> ast::Expr {
    let (mut parent, mut casts) = (parent.clone(), casts.iter());
    each_operand(&mut parent, |operand| {
        let Some(Some(ty)) = casts.next() else { return };
        let mut cast = parse::expression(&Value::Null.to_sql(ty.undeclared())).expect("every type has a name");
        let ast::Expr::Cast { expr, .. } = &mut cast else { unreachable!("NULL is written with a cast") };
        **expr = enclosed(operand);
        *operand = cast;
    });
    parent
}

/// Visits the expressions that stand directly in this one.
fn each_operand(parent: &mut ast::Expr, visit: impl FnMut(&mut ast::Expr)) {
    struct Operands<F> {
        depth: usize,
        visit: F,
    }
    impl<F: FnMut(&mut ast::Expr)> VisitorMut for Operands<F> {
        type Break = ();

        fn pre_visit_expr(&mut self, _: &mut ast::Expr) -> ControlFlow<()> {
            self.depth += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
            self.depth -= 1;
            if self.depth == 1 {
                (self.visit)(expr);
            }
            ControlFlow::Continue(())
        }
    }
    _ = parent.visit(&mut Operands { depth: 0, visit });
}

/// `sqlparser` would not double a quote that follows a backslash or another quote, so names and strings are quoted here.
/// It would also print two signs as the start of a comment.
fn with_own_quotes(mut condition: ast::Expr) -> ast::Expr {
    _ = ast::visit_expressions_mut(&mut condition, |part| {
        match part {
            ast::Expr::Identifier(name) if name.quote_style.is_some() => *name = ast::Ident::new(quote(&name.value)),
            ast::Expr::UnaryOp { expr, .. } if matches!(**expr, ast::Expr::UnaryOp { .. }) => {
                **expr = ast::Expr::Nested(expr.clone());
            }
            ast::Expr::Value(literal) => {
                if let ast::Value::SingleQuotedString(text) = &literal.value {
                    literal.value = ast::Value::Placeholder(string_literal(text));
                }
            }
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
    condition
}
