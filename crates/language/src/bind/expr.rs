//! Expressions: operators and the forms that SQL spells with keywords.

use exact::{Code, Error, Expr, Function, Result, Type, Value};
use sqlparser::ast::{self, BinaryOperator, UnaryOperator};

use super::call::plain_arguments;
use super::character::comparable;
use super::misreading::Misreading;
use super::naming::{operands_of, position, unparenthesized};
use super::qualify::WrittenCosts;
use super::scope::Clause;
use super::types::{declared, declared_array};
use super::typing::{Operand, Untyped};
use super::{Binder, nested};
use crate::build::expr::{boolean_call, is_null, not};
use crate::limits::{MAX_EXPRESSION_DEPTH, too_complex};

/// Points an error at the expression, unless it already points somewhere.
pub(super) fn blame(expr: &ast::Expr) -> impl FnOnce(Error) -> Error {
    move |error| Error { position: error.position.or_else(|| position(expr)), ..error }
}

pub(super) fn not_if(negated: bool, condition: Expr) -> Expr {
    if negated { not(condition) } else { condition }
}

pub(super) fn comparison(op: &BinaryOperator) -> Option<Function> {
    Some(match op {
        BinaryOperator::Eq => Function::Equal,
        BinaryOperator::NotEq => Function::NotEqual,
        BinaryOperator::Lt => Function::Less,
        BinaryOperator::LtEq => Function::LessOrEqual,
        BinaryOperator::Gt => Function::Greater,
        BinaryOperator::GtEq => Function::GreaterOrEqual,
        _ => return None,
    })
}

impl Binder<'_> {
    /// An expression that stands alone, where a quoted literal is text.
    pub(super) fn expr(&mut self, expr: &ast::Expr) -> Result<Expr> {
        let operand = self.operand(expr)?;
        self.typing.typed(operand, Type::Text)
    }

    /// A boolean expression, as the argument of `construct`.
    pub(super) fn predicate(&mut self, expr: &ast::Expr, construct: &str) -> Result<Expr> {
        let operand = self.operand(expr)?;
        let condition = self.typing.typed(operand, Type::Bool)?;
        if condition.ty() != Type::Bool {
            let message = format!("argument of {construct} must be type boolean, not type {}", condition.ty().name());
            return Err(blame(expr)(Error::new(Code::TYPE_MISMATCH, message)));
        }
        Ok(condition)
    }

    pub(super) fn operand(&mut self, expr: &ast::Expr) -> Result<Operand> {
        governor::checkpoint();
        self.complexity.expression_depth += 1;
        let pluses_before = std::mem::take(&mut self.written_costs.pluses);
        let operand = match unparenthesized(expr) {
            // The innermost operand is no operator.
            _ if self.complexity.expression_depth > MAX_EXPRESSION_DEPTH + 1 => {
                Err(too_complex("operators inside one another", MAX_EXPRESSION_DEPTH))
            }
            ast::Expr::Value(literal) => self.literal(literal),
            ast::Expr::Collate { expr, collation } => match crate::Name::of_relation(collation).text.as_str() {
                "C" | "POSIX" | "default" | "pg_catalog.default" => self.operand(expr),
                other => {
                    Err(Error::unsupported(format_args!("collation \"{other}\"")).with_hint("Text sorts as in C."))
                }
            },
            other => self.compound(other).map(|value| self.with_spelling(other, value).into()),
        };
        self.complexity.expression_depth -= 1;
        if let Ok(Operand::Typed(condition)) = &operand
            && condition.ty() == Type::Bool
        {
            self.written_costs.note_pluses(condition);
        }
        self.written_costs.pluses.extend(pluses_before);
        operand.map_err(blame(expr))
    }

    pub(super) fn call<'e>(
        &mut self,
        function: Function,
        args: impl IntoIterator<Item = &'e ast::Expr>,
    ) -> Result<Expr> {
        let counts_spaces = matches!(function, Function::Like | Function::ILike | Function::OctetLength);
        let args = Vec::from_iter(args);
        let operand = |(place, arg)| if counts_spaces && place == 0 { self.padded(arg) } else { self.operand(arg) };
        let mut operands = args.iter().copied().enumerate().map(operand).collect::<Result<Vec<_>>>()?;
        if function == Function::NullIf && operands.iter().any(|it| it.ty().is_some_and(Type::is_character)) {
            operands =
                operands.into_iter().zip(args).map(|(it, arg)| self.as_character(it, arg)).collect::<Result<_>>()?;
        }
        let types: Vec<_> = operands.iter().map(Operand::ty).collect();
        let mut call = self.typing.apply(function, operands)?;
        if let Expr::Call { args, .. } = &mut call {
            for (arg, from) in args.iter_mut().zip(types) {
                if arg.literal().is_some() && from.is_some_and(|from| from.has_stable_cast_to(arg.ty())) {
                    *arg = self.held(arg.clone());
                }
            }
        }
        Ok(call)
    }

    pub(super) fn copy_operand(&mut self, operand: &Operand) -> Result<Operand> {
        match operand {
            Operand::Typed(expr) => self.builder.copy_expr(expr).map(Operand::Typed),
            untyped => Ok(untyped.clone()),
        }
    }

    fn compound(&mut self, expr: &ast::Expr) -> Result<Expr> {
        use ast::Expr as Ast;
        match expr {
            Ast::Identifier(name) => self.column(std::slice::from_ref(name)),
            Ast::CompoundIdentifier(path) => self.column(path),
            Ast::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => self.connective(expr, op),
            Ast::BinaryOp { left, op: BinaryOperator::Overlaps, right } => self.overlaps(left, right),
            Ast::BinaryOp { left, op, right } => self.binary(left, op, right),
            Ast::UnaryOp { op, expr } => self.unary(op, expr),
            Ast::IsNull(value) => Ok(Expr::all(self.typed_row(value)?.into_iter().map(is_null))),
            Ast::IsNotNull(value) => Ok(Expr::all(self.typed_row(value)?.into_iter().map(is_null).map(not))),
            Ast::IsTrue(value) => self.has_truth(value, true),
            Ast::IsNotTrue(value) => self.has_truth(value, true).map(not),
            Ast::IsFalse(value) => self.has_truth(value, false),
            Ast::IsNotFalse(value) => self.has_truth(value, false).map(not),
            Ast::IsUnknown(value) => self.predicate(value, "IS UNKNOWN").map(is_null),
            Ast::IsNotUnknown(value) => self.predicate(value, "IS NOT UNKNOWN").map(is_null).map(not),
            Ast::IsNotDistinctFrom(left, right) => self.compare(left, Function::Same, right),
            Ast::IsDistinctFrom(left, right) => self.compare(left, Function::Same, right).map(not),
            // DuckDB reads a table by ranges of pages. All rows count as being on the first.
            Ast::Between { expr, negated: false, low, high }
                if matches!(&**expr, Ast::Identifier(name) if name.value == "ctid")
                    && let Some((first, end)) = start_of_page(low).zip(start_of_page(high)) =>
            {
                Ok((first..end).contains(&0).into())
            }
            Ast::Between { expr, negated, low, high } => self.between(expr, *negated, low, high),
            Ast::InList { expr, list, negated } => Ok(not_if(*negated, self.in_list(expr, list)?)),
            Ast::InSubquery { expr, subquery, negated } => {
                Ok(not_if(*negated, self.any_row(expr, Function::Equal, subquery, "ANY")?))
            }
            Ast::AnyOp { left, compare_op, right, .. } => self.quantified(left, compare_op, right, false),
            Ast::AllOp { left, compare_op, right } => self.quantified(left, compare_op, right, true),
            Ast::Exists { subquery, negated } => Ok(not_if(*negated, self.exists(subquery)?)),
            Ast::Subquery(subquery) => self.scalar(subquery),
            Ast::Like { negated, any, expr: text, pattern, escape_char }
            | Ast::ILike { negated, any, expr: text, pattern, escape_char } => {
                let function = if matches!(expr, Ast::Like { .. }) { Function::Like } else { Function::ILike };
                match (quantifier(*any, pattern), escape_char) {
                    (Some((patterns, all)), None) => self.like_many(function, *negated, text, patterns, all),
                    (Some(_), Some(_)) => Err(Error::new(Code::SYNTAX, "syntax error at or near \"ESCAPE\"")),
                    (None, _) => Ok(not_if(*negated, self.like(function, text, pattern, escape_char.as_ref())?)),
                }
            }
            Ast::Case { operand, conditions, else_result, .. } => {
                let case = self.case(operand.as_deref(), conditions, else_result.as_deref());
                case.inspect(|case| self.folded_cases.iter_mut().for_each(|folded| folded.note(expr, case)))
            }
            Ast::Cast {
                kind: ast::CastKind::Cast | ast::CastKind::DoubleColon,
                expr,
                data_type,
                array,
                format: None,
            } => {
                let to = || declared(data_type).and_then(|ty| if *array { declared_array(ty) } else { Ok(ty) });
                if let Ast::Array(members) = unparenthesized(expr)
                    && to()?.0.member().is_some()
                {
                    return self.array_constructor(&members.elem, Some(to()?));
                }
                let operand = self.operand(expr)?;
                self.written_cast(operand, to()?)
            }
            Ast::TypedString(typed) => {
                let operand = self.literal(&typed.value)?;
                // Before a literal, `character` without a length takes any.
                let is_open = matches!(typed.data_type, ast::DataType::Char(None) | ast::DataType::Character(None));
                self.typing.cast(operand, if is_open { (Type::BPCHAR, None) } else { declared(&typed.data_type)? })
            }
            Ast::Interval(interval) => self.interval(interval),
            Ast::Function(function) => self
                .function_with_failure(function)
                .inspect(|value| self.folded_cases.iter_mut().for_each(|folded| folded.note(expr, value))),
            other => self.worded_function(other),
        }
    }

    /// A cast that the statement writes out.
    pub(super) fn written_cast(&mut self, operand: Operand, to: (Type, Option<u32>)) -> Result<Expr> {
        let is_idle = operand.ty() == Some(to.0);
        let is_stable = operand.ty().is_some_and(|from| from.has_stable_cast_to(to.0));
        let mut cast = self.typing.cast(operand, to)?;
        if is_stable && cast.columns().is_empty() {
            cast = self.held(cast);
        }
        if let Some(costs) = self.costs().filter(|_| !is_idle) {
            costs.note_cast(&cast, to.0);
        }
        Ok(cast)
    }

    /// Where to note what a part costs, if it is one of a change. Only those have their conditions ordered by that.
    pub(super) fn costs(&mut self) -> Option<&mut WrittenCosts> {
        (self.scopes.levels.last()?.clause == Clause::Scenario).then_some(&mut self.written_costs)
    }

    fn literal(&mut self, literal: &ast::ValueWithSpan) -> Result<Operand> {
        self.typing.literal(literal, self.scopes.current().clause)
    }

    fn column(&mut self, path: &[ast::Ident]) -> Result<Expr> {
        if let Some((earlier, value)) = self.scopes.parameter(path)? {
            return Ok(self.as_parameter(value.clone(), earlier));
        }
        let value = self.scopes.column(path)?;
        self.check_may_be_named(&path[path.len() - 1].value, &value)?;
        self.switches.note_relation(&path[..path.len() - 1], &self.scopes);
        self.switches.note_name(path, &value, &self.scopes);
        self.switches.note_scalar(path, &value, &self.scopes);
        self.reporter.note_name(path, &value, &self.scopes);
        Ok(value)
    }

    fn connective(&mut self, expr: &ast::Expr, op: &BinaryOperator) -> Result<Expr> {
        let (function, name) = if *op == BinaryOperator::And { (Function::And, "AND") } else { (Function::Or, "OR") };
        let operands = operands_of(expr, op).into_iter().map(|operand| self.predicate(operand, name));
        Ok(boolean_call(function, operands.collect::<Result<_>>()?))
    }

    fn binary(&mut self, left: &ast::Expr, op: &BinaryOperator, right: &ast::Expr) -> Result<Expr> {
        if let Some(comparison) = comparison(op) {
            return self.compare(left, comparison, right);
        }
        // The parser ends `LIKE` at the first string after `ESCAPE`.
        if let ast::Expr::Like { escape_char: Some(_), .. } | ast::Expr::ILike { escape_char: Some(_), .. } = left {
            return Err(Misreading::ComputedEscape.refusal());
        }
        let function = match op {
            BinaryOperator::Plus => Function::Add,
            BinaryOperator::Minus => Function::Subtract,
            BinaryOperator::Multiply => Function::Multiply,
            BinaryOperator::Divide => Function::Divide,
            BinaryOperator::Modulo => Function::Modulo,
            BinaryOperator::StringConcat => Function::Append,
            BinaryOperator::PGExp => Function::Power,
            BinaryOperator::PGStartsWith => Function::StartsWith,
            BinaryOperator::PGLikeMatch | BinaryOperator::PGNotLikeMatch => Function::Like,
            BinaryOperator::PGILikeMatch | BinaryOperator::PGNotILikeMatch => Function::ILike,
            BinaryOperator::PGRegexMatch | BinaryOperator::PGRegexNotMatch => {
                let operands = vec![self.padded(left)?, self.operand(right)?];
                let matches = self.typing.apply(Function::RegexLike, operands)?;
                return Ok(not_if(*op == BinaryOperator::PGRegexNotMatch, matches));
            }
            BinaryOperator::PGRegexIMatch | BinaryOperator::PGRegexNotIMatch => {
                let operands = vec![self.padded(left)?, self.operand(right)?, Expr::quoted("i", Type::Text)?.into()];
                let matches = self.typing.apply(Function::RegexLike, operands)?;
                return Ok(not_if(*op == BinaryOperator::PGRegexNotIMatch, matches));
            }
            other => nested::operator(other).ok_or_else(|| Error::unsupported(format_args!("operator {other}")))?,
        };
        let negated = matches!(op, BinaryOperator::PGNotLikeMatch | BinaryOperator::PGNotILikeMatch);
        Ok(not_if(negated, self.call(function, [left, right])?))
    }

    fn unary(&mut self, op: &UnaryOperator, operand: &ast::Expr) -> Result<Expr> {
        match (op, negated_number(operand)) {
            (UnaryOperator::Minus, Some(number)) => Expr::number(&number),
            (UnaryOperator::Minus, _) => self.call(Function::Negate, [operand]),
            (UnaryOperator::Plus, _) => match self
                .operand(operand)
                .and_then(|it| self.typing.typed(it, Type::Float8))?
            {
                value if value.ty().is_number() || value.ty().is_float() => {
                    if let Some(costs) = self.costs().filter(|_| !value.columns().is_empty()) {
                        costs.pluses.push(value.clone());
                    }
                    Ok(value)
                }
                value => Err(Error::new(Code::UNKNOWN_FUNCTION, format!("operator does not exist: + {}", value.ty()))),
            },
            (UnaryOperator::Not, _) => self.predicate(operand, "NOT").map(not),
            (UnaryOperator::PGAbs, _) => self.call(Function::Abs, [operand]),
            (other, _) => Err(Error::unsupported(format_args!("operator {other}"))),
        }
    }

    /// `INTERVAL '1 day'`, or `INTERVAL '3' MONTH`.
    fn interval(&mut self, interval: &ast::Interval) -> Result<Expr> {
        let Operand::Untyped(mut literal) = self.operand(&interval.value)? else {
            return Err(Error::new(Code::SYNTAX, "INTERVAL takes a quoted literal")
                .with_hint("To compute one, multiply: n * INTERVAL '1 day'."));
        };
        if let (Some(unit), Untyped { text: Some(text), .. }) = (&interval.leading_field, &mut literal) {
            // With anything but a whole number, the unit would also cut off the smaller fields.
            if interval.last_field.is_some() || text.trim().parse::<i64>().is_err() {
                let hint = "Put the units inside the quotes, as in INTERVAL '1 day 2 hours'.";
                return Err(Error::unsupported("this form of INTERVAL").with_hint(hint));
            }
            *text = format!("{text} {}", unit.to_string().to_lowercase());
        }
        self.typing.typed(Operand::Untyped(literal), Type::Interval)
    }

    fn has_truth(&mut self, condition: &ast::Expr, truth: bool) -> Result<Expr> {
        Ok(boolean_call(Function::Same, vec![self.predicate(condition, "IS")?, truth.into()]))
    }

    fn between(&mut self, value: &ast::Expr, negated: bool, low: &ast::Expr, high: &ast::Expr) -> Result<Expr> {
        let operand = self.operand(value)?;
        let copy = self.copy_operand(&operand)?;
        let with_low = self.compared_with((copy, value), low)?;
        let [to_low, to_high] = match negated {
            true => [Function::Less, Function::Greater],
            false => [Function::GreaterOrEqual, Function::LessOrEqual],
        };
        let with_low = self.typing.apply(to_low, with_low)?;
        // PostgreSQL binds the value anew for the second comparison.
        let operand = self.typing.as_settled(operand)?;
        let with_high = self.compared_with((operand, value), high)?;
        let both = [with_low, self.typing.apply(to_high, with_high)?];
        Ok(if negated { Expr::any(both) } else { Expr::all(both) })
    }

    /// The sides of a comparison whose left one has been bound.
    fn compared_with(&mut self, (left, written): (Operand, &ast::Expr), right: &ast::Expr) -> Result<Vec<Operand>> {
        let operand = self.operand(right)?;
        comparable([self.with_text_type(left, written), self.with_text_type(operand, right)])
    }

    fn like(
        &mut self,
        function: Function,
        text: &ast::Expr,
        pattern: &ast::Expr,
        escape: Option<&ast::ValueWithSpan>,
    ) -> Result<Expr> {
        let mut operands = vec![self.padded(text)?, self.operand(pattern)?];
        operands.extend(escape.map(|escape| self.literal(escape)).transpose()?);
        self.typing.apply(function, operands)
    }

    fn case(
        &mut self,
        subject: Option<&ast::Expr>,
        branches: &[ast::CaseWhen],
        otherwise: Option<&ast::Expr>,
    ) -> Result<Expr> {
        let subject = subject.map(|written| Result::<_>::Ok((self.expr(written)?, written))).transpose()?;
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        for branch in branches {
            conditions.push(match &subject {
                Some((subject, written)) => {
                    let copy = self.builder.copy_expr(subject)?;
                    let (left, right) = (self.as_subject(copy).into(), self.operand(&branch.condition)?);
                    let of_left = self.text_type(written).settled();
                    let operands = comparable([(left, of_left), self.with_text_type(right, &branch.condition)])?;
                    self.typing.apply(Function::Equal, operands)?
                }
                None => self.predicate(&branch.condition, "CASE/WHEN")?,
            });
            results.push(self.operand(&branch.result)?);
        }
        results.extend(otherwise.map(|otherwise| self.operand(otherwise)).transpose()?);
        // PostgreSQL looks at the type of `ELSE` first.
        results.rotate_right(otherwise.iter().count());
        let mut results = self.typing.unify(results, "CASE")?;
        results.rotate_left(otherwise.iter().count());
        let ty = results[0].ty();
        let otherwise = if otherwise.is_some() { results.pop() } else { Some(Expr::Literal(Value::Null, ty)) };
        let pairs = conditions.into_iter().zip(results).flat_map(|(condition, result)| [condition, result]);
        let case = Expr::call(Function::Case, pairs.chain(otherwise).collect())?;
        if let Some((costs, (subject, _))) = self.costs().zip(subject) {
            costs.note_case(&case, &subject);
        }
        Ok(case)
    }
}

/// The array after a `LIKE` that has `ANY` or `ALL`, and whether it has `ALL`.
fn quantifier(has_any: bool, pattern: &ast::Expr) -> Option<(&ast::Expr, bool)> {
    let ast::Expr::Function(call) = pattern else { return has_any.then_some((pattern, false)) };
    match (&*call.name.to_string(), &plain_arguments("LIKE", call).ok()?[..]) {
        (name @ ("any" | "some" | "all"), [array]) => Some((array, name == "all")),
        _ => None,
    }
}

/// The `n` of `'(n,0)'::tid`, which comes before that page's rows.
fn start_of_page(written: &ast::Expr) -> Option<u32> {
    let ast::Expr::Cast { expr, data_type, .. } = written else { return None };
    let ast::Expr::Value(literal) = &**expr else { return None };
    format!("{literal}::{data_type}").strip_prefix("'(")?.strip_suffix(",0)'::tid")?.parse().ok()
}

/// The opposite of a written number. Signs are part of a literal, so -2147483648 is an integer, and its opposite not.
pub(super) fn negated_number(written: &ast::Expr) -> Option<String> {
    match unparenthesized(written) {
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) => Some(format!("-{digits}")),
        ast::Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
            let number = negated_number(expr)?;
            Some(number.strip_prefix('-').map_or_else(|| format!("-{number}"), str::to_owned))
        }
        _ => None,
    }
}
