//! Columns, literals and operators.

use std::cmp::Ordering;

use exact::{Code, Error, Function, Result, Value};
use language::{Argument, operands_of};
use sqlparser::ast::{self, AccessExpr, BinaryOperator, Expr, UnaryOperator};

use super::arrays::member_type;
use super::coerce::common_type;
use super::{Compiler, Scalar, Scope};
use crate::types::{PgType, array_of, text};

type Test = fn(Ordering) -> bool;

impl Compiler {
    pub(super) fn scalar(&self, expr: &Expr, scope: &Scope) -> Result<Scalar> {
        match self.nested(|| self.compile(expr, scope)) {
            Err(error) if [Code::UNSUPPORTED, Code::UNKNOWN_FUNCTION, Code::UNKNOWN_OBJECT].contains(&error.code) => {
                Ok(Scalar::failing(error))
            }
            compiled => compiled,
        }
    }

    pub(super) fn scalars<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>, scope: &Scope) -> Result<Vec<Scalar>> {
        exprs.into_iter().map(|expr| self.scalar(expr, scope)).collect()
    }

    pub(super) fn condition(&self, expr: &Expr, scope: &Scope) -> Result<Scalar> {
        self.coerce_to(self.scalar(expr, scope)?, "bool")
    }

    fn compile(&self, expr: &Expr, scope: &Scope) -> Result<Scalar> {
        let scalar = |expr: &Expr| self.scalar(expr, scope);
        let is = |value: Scalar, wanted: Value| test(vec![value], move |values| values[0] == wanted);
        let is_truth =
            |value: &Expr, truth| Result::<Scalar>::Ok(is(self.condition(value, scope)?, Value::Bool(truth)));
        Ok(match expr {
            Expr::Nested(inner) | Expr::UnaryOp { op: UnaryOperator::Plus, expr: inner } => scalar(inner)?,
            Expr::Collate { expr, collation } => match super::call::function_name(collation).as_str() {
                "C" | "POSIX" | "default" => scalar(expr)?,
                other => return Err(Error::unsupported(format_args!("collation \"{other}\""))),
            },
            Expr::Value(literal) => self.literal(&literal.value)?,
            Expr::Identifier(name) => self.column(std::slice::from_ref(name), scope)?,
            Expr::CompoundIdentifier(path) => self.column(path, scope)?,
            Expr::CompoundFieldAccess { root, access_chain } => self.access(root, access_chain, scope)?,
            Expr::Cast { expr, data_type, .. } => self.cast(scalar(expr)?, data_type)?,
            Expr::TypedString(typed) => self.cast(self.literal(&typed.value.value)?, &typed.data_type)?,
            Expr::Interval(ast::Interval { value, leading_field: None, .. }) => {
                self.coerce_to(scalar(value)?, "interval")?
            }
            Expr::Interval(ast::Interval { value, leading_field: Some(unit), last_field: None, .. }) => {
                let one = Scalar::constant(PgType::named("text"), text(format!("1 {unit}").to_lowercase()));
                self.operator(self.coerce_to(scalar(value)?, "int4")?, "*", self.coerce_to(one, "interval")?)?
            }
            Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
                let operands = operands_of(expr, op).into_iter().map(|operand| self.condition(operand, scope));
                connective(operands.collect::<Result<_>>()?, *op == BinaryOperator::Or)
            }
            Expr::BinaryOp { left, op, right } => self.operator(scalar(left)?, &symbol(op), scalar(right)?)?,
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => not_if(true, self.condition(expr, scope)?),
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => self.exact(Function::Negate, vec![scalar(expr)?])?,
            Expr::IsNull(value) => is(scalar(value)?, Value::Null),
            Expr::IsNotNull(value) => not_if(true, is(scalar(value)?, Value::Null)),
            Expr::IsTrue(value) => is_truth(value, true)?,
            Expr::IsFalse(value) => is_truth(value, false)?,
            Expr::IsNotTrue(value) => not_if(true, is_truth(value, true)?),
            Expr::IsNotFalse(value) => not_if(true, is_truth(value, false)?),
            Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => {
                let same = test(self.unify(vec![scalar(left)?, scalar(right)?])?, |values| {
                    values[0].compare(&values[1]).is_eq()
                });
                not_if(matches!(expr, Expr::IsDistinctFrom(..)), same)
            }
            Expr::Between { expr, negated, low, high } => {
                let value = scalar(expr)?;
                let ends =
                    [self.operator(value.clone(), ">=", scalar(low)?)?, self.operator(value, "<=", scalar(high)?)?];
                not_if(*negated, connective(ends.into(), false))
            }
            Expr::InList { expr, list, negated } => {
                let value = scalar(expr)?;
                let matches = list.iter().map(|member| self.operator(value.clone(), "=", scalar(member)?));
                not_if(*negated, connective(matches.collect::<Result<_>>()?, true))
            }
            Expr::InSubquery { expr, subquery, negated } => {
                not_if(*negated, self.among_rows(scalar(expr)?, "=", subquery, true, scope)?)
            }
            Expr::AnyOp { left, compare_op, right, .. } | Expr::AllOp { left, compare_op, right } => {
                let (value, symbol, is_any) = (scalar(left)?, symbol(compare_op), matches!(expr, Expr::AnyOp { .. }));
                match &**right {
                    Expr::Subquery(query) => self.among_rows(value, &symbol, query, is_any, scope)?,
                    array => self.among_members(value, &symbol, scalar(array)?, is_any)?,
                }
            }
            Expr::Like { negated, any: false, expr: value, pattern, escape_char }
            | Expr::ILike { negated, any: false, expr: value, pattern, escape_char } => {
                let function = if matches!(expr, Expr::Like { .. }) { Function::Like } else { Function::ILike };
                let mut inputs = vec![scalar(value)?, scalar(pattern)?];
                inputs.extend(escape_char.as_ref().map(|escape| self.literal(&escape.value)).transpose()?);
                not_if(*negated, self.exact(function, inputs)?)
            }
            Expr::Case { operand, conditions, else_result, .. } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref(), scope)?
            }
            Expr::Exists { subquery, negated } => not_if(*negated, self.exists(subquery, scope)?),
            Expr::Subquery(query) => self.only_value(query, scope)?,
            Expr::Array(array) => {
                let members = self.unify(self.scalars(&array.elem, scope)?)?;
                let ty = common_type(members.iter().map(|member| member.ty));
                Scalar::computed(ty.array(), members, move |members| array_of(members, ty.held_as()))
            }
            Expr::Function(call) => self.call(call, scope)?,
            other => self.worded_call(other, scope)?,
        })
    }

    fn literal(&self, literal: &ast::Value) -> Result<Scalar> {
        let untyped =
            |written: Option<&String>| Scalar::constant(PgType::named("unknown"), written.map_or(Value::Null, text));
        Ok(match literal {
            ast::Value::Null => untyped(None),
            ast::Value::Boolean(truth) => Scalar::constant(PgType::named("bool"), Value::Bool(*truth)),
            ast::Value::Number(digits, _) => {
                let number = exact::Expr::number(digits)?;
                Scalar::constant(PgType::of(number.ty()), number.literal().expect("it is a literal").clone())
            }
            ast::Value::Placeholder(name) => {
                let argument = name[1..].parse::<usize>().ok().and_then(|number| number.checked_sub(1));
                match argument.and_then(|place| self.arguments.get(place)) {
                    Some(Argument::Typed(value, ty)) => Scalar::constant(PgType::of(*ty), value.clone()),
                    Some(Argument::Pending(Some(ty))) => Scalar::constant(PgType::of(*ty), Value::Null),
                    Some(Argument::Pending(None)) => Scalar { argument, ..untyped(None) },
                    Some(Argument::Untyped(written)) => untyped(written.as_ref()),
                    Some(Argument::Array(written, ty)) => {
                        self.coerce(untyped(written.as_ref()), PgType::of(*ty).array())?
                    }
                    Some(Argument::Character(written)) => {
                        Scalar::constant(PgType::named("text"), text(written.trim_end_matches(' ')))
                    }
                    Some(Argument::Varchar(written)) => Scalar::constant(PgType::named("text"), text(written)),
                    None => return Err(Error::new(Code::UNKNOWN_PARAMETER, format!("there is no parameter {name}"))),
                }
            }
            other => untyped(Some(&other.clone().into_string().ok_or_else(|| Error::unsupported(other))?)),
        })
    }

    fn column(&self, path: &[ast::Ident], scope: &Scope) -> Result<Scalar> {
        let (name, qualifiers) = path.split_last().expect("a name has a part");
        match scope.find(qualifiers.last().map(|table| table.value.as_str()), &name.value)? {
            Some(column) => Ok(column),
            None if matches!(name.value.as_str(), "tableoid" | "xmin") => Err(Error::unsupported("a system column")),
            None if qualifiers.is_empty() && name.value.starts_with("current_") => self.call_named(&name.value, vec![]),
            None => {
                let path: Vec<_> = path.iter().map(|part| part.value.as_str()).collect();
                let error = Error::new(Code::UNKNOWN_COLUMN, format!("column \"{}\" does not exist", path.join(".")));
                Err(error.at(name.span.start.column as u32))
            }
        }
    }

    /// `table.column[index]`, or `(array)[index]`.
    fn access(&self, root: &Expr, chain: &[AccessExpr], scope: &Scope) -> Result<Scalar> {
        // The only records are those of `_pg_expandarray`.
        if let [AccessExpr::Dot(Expr::Identifier(field))] = chain
            && let Some(place) = ["x", "n"].iter().position(|name| *name == field.value)
        {
            let (record, ty) = (self.scalar(root, scope)?, PgType::named("_int4"));
            if record.ty == ty {
                let field =
                    move |values: &[Value]| Ok(ty.members_of(&values[0])?.get(place).cloned().unwrap_or(Value::Null));
                return Ok(Scalar::strict(PgType::named("int4"), vec![record], field));
            }
        }
        let (AccessExpr::Subscript(ast::Subscript::Index { index }), before) =
            chain.split_last().expect("it has a link")
        else {
            return Err(Error::unsupported("a field of a record, or a slice of an array"));
        };
        let part = |expr: &Expr| if let Expr::Identifier(name) = expr { Some(name.clone()) } else { None };
        let dotted = before.iter().map(|link| if let AccessExpr::Dot(name) = link { part(name) } else { None });
        let array = match std::iter::once(part(root)).chain(dotted).collect::<Option<Vec<_>>>() {
            Some(path) => self.column(&path, scope)?,
            None if before.is_empty() => self.scalar(root, scope)?,
            None => return Err(Error::unsupported("an array of two dimensions")),
        };
        let ty = array.ty;
        let inputs = vec![array, self.coerce_to(self.scalar(index, scope)?, "int4")?];
        Ok(Scalar::strict(member_type(ty)?, inputs, move |values| {
            let place = values[1].digits().and_then(|index| usize::try_from(index - i128::from(!ty.is_vector())).ok());
            let members = ty.members_of(&values[0])?;
            Ok(place.and_then(|place| members.get(place)).cloned().unwrap_or(Value::Null))
        }))
    }

    pub(super) fn operator(&self, left: Scalar, symbol: &str, right: Scalar) -> Result<Scalar> {
        if let Some(holds) = comparison(symbol) {
            let compare = move |values: &[Value]| Ok(Value::Bool(holds(values[0].compare(&values[1]))));
            let sides = self.unify(vec![left, right])?;
            if sides[0].ty.is_vector() && holds(Ordering::Less) != holds(Ordering::Greater) {
                return Err(Error::unsupported("the order of vectors"));
            }
            return Ok(Scalar::strict(PgType::named("bool"), sides, compare));
        }
        let mut inputs = vec![left, right];
        let function = match symbol.trim_start_matches('!') {
            "+" => Function::Add,
            "-" => Function::Subtract,
            "*" => Function::Multiply,
            "/" => Function::Divide,
            "%" => Function::Modulo,
            "||" if inputs.iter().any(|input| input.ty.member().is_some()) => {
                return self.call_named("array_cat", inputs);
            }
            "||" => Function::Append,
            "~~" => Function::Like,
            "~~*" => Function::ILike,
            "~" => Function::RegexLike,
            "~*" => {
                inputs.push(Scalar::constant(PgType::named("text"), text("i")));
                Function::RegexLike
            }
            ">>" => return self.on_bits(inputs, |a, b| a >> (b & 63)),
            "^" => Function::Power,
            "^@" => Function::StartsWith,
            _ if let Some(function) = Function::PLAIN.iter().find(|it| it.operator() == Some(symbol)) => {
                function.clone()
            }
            "&" => return self.on_bits(inputs, |a, b| a & b),
            "|" => return self.on_bits(inputs, |a, b| a | b),
            _ => return Err(Error::unsupported(format_args!("operator {symbol}"))),
        };
        Ok(not_if(symbol.starts_with('!'), self.exact(function, inputs)?))
    }

    fn on_bits(&self, inputs: Vec<Scalar>, compute: fn(i64, i64) -> i64) -> Result<Scalar> {
        let inputs = self.unify(inputs)?;
        Ok(Scalar::strict(inputs[0].ty, inputs, move |values| match values {
            [Value::Int(a), Value::Int(b)] => Ok(Value::Int(compute(*a, *b))),
            _ => Err(Error::unsupported("an operator on the bits of anything but integers")),
        }))
    }

    fn case(
        &self,
        subject: Option<&Expr>,
        branches: &[ast::CaseWhen],
        otherwise: Option<&Expr>,
        scope: &Scope,
    ) -> Result<Scalar> {
        let subject = subject.map(|subject| self.scalar(subject, scope)).transpose()?;
        let condition = |branch: &ast::CaseWhen| match &subject {
            Some(subject) => self.operator(subject.clone(), "=", self.scalar(&branch.condition, scope)?),
            None => self.condition(&branch.condition, scope),
        };
        let conditions = branches.iter().map(condition).collect::<Result<Vec<_>>>()?;
        let results =
            self.unify(self.scalars(branches.iter().map(|branch| &branch.result).chain(otherwise), scope)?)?;
        Ok(Scalar::new(results[0].ty, move |frame| {
            for (condition, result) in conditions.iter().zip(&results) {
                if condition.holds(frame)? {
                    return result.value(frame);
                }
            }
            results.get(conditions.len()).map_or(Ok(Value::Null), |otherwise| otherwise.value(frame))
        }))
    }
}

/// As it is written, and without the schema of `OPERATOR(pg_catalog.~)`.
pub(super) fn symbol(operator: &BinaryOperator) -> String {
    match operator {
        BinaryOperator::PGCustomBinaryOperator(path) => path.last().cloned().unwrap_or_default(),
        other => other.to_string(),
    }
}

fn comparison(symbol: &str) -> Option<Test> {
    Some(match symbol {
        "=" => Ordering::is_eq,
        "<>" | "!=" => Ordering::is_ne,
        "<" => Ordering::is_lt,
        "<=" => Ordering::is_le,
        ">" => Ordering::is_gt,
        ">=" => Ordering::is_ge,
        _ => return None,
    })
}

fn test(inputs: Vec<Scalar>, holds: impl Fn(&[Value]) -> bool + 'static) -> Scalar {
    Scalar::computed(PgType::named("bool"), inputs, move |values| Ok(Value::Bool(holds(values))))
}

fn not_if(negated: bool, condition: Scalar) -> Scalar {
    let not = |values: &[Value]| Ok(Value::Bool(values[0] == Value::Bool(false)));
    if negated { Scalar::strict(condition.ty, vec![condition], not) } else { condition }
}

/// `OR`, or else `AND`.
fn connective(operands: Vec<Scalar>, is_or: bool) -> Scalar {
    Scalar::new(PgType::named("bool"), move |frame| decide(operands.iter().map(|operand| operand.value(frame)), is_or))
}

/// `decisive` as soon as one is. Otherwise NULL if one is, and the opposite if none.
pub(super) fn decide(truths: impl Iterator<Item = Result<Value>>, decisive: bool) -> Result<Value> {
    let mut verdict = Value::Bool(!decisive);
    for truth in truths {
        governor::checkpoint();
        match truth? {
            Value::Bool(truth) if truth == decisive => return Ok(Value::Bool(decisive)),
            Value::Null => verdict = Value::Null,
            _ => {}
        }
    }
    Ok(verdict)
}
