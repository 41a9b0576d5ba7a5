//! Columns, literals, operators and subqueries.

use std::cmp::Ordering;

use exact::{Code, Error, Function, Result, Value};
use language::{Argument, operands_of};
use sqlparser::ast::{self, AccessExpr, BinaryOperator, Expr, UnaryOperator};

use super::coerce::common_type;
use super::{Compiler, Frame, Relation, Scalar, Scope};
use crate::pg_catalog::types::{PgType, array_of, text};

type Test = fn(Ordering) -> bool;

impl Compiler {
    pub(super) fn scalar(&self, expr: &Expr, scope: &Scope) -> Result<Scalar> {
        match self.nested(|| self.compile(expr, scope)) {
            Err(error) if [Code::UNSUPPORTED, Code::UNKNOWN_FUNCTION, Code::UNKNOWN_OBJECT].contains(&error.code) => {
                Ok(Scalar::new(PgType::named("unknown"), move |_| Err(error.clone())))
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
            Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => scalar(inner)?,
            Expr::Value(literal) => self.literal(&literal.value)?,
            Expr::Identifier(name) => self.column(std::slice::from_ref(name), scope)?,
            Expr::CompoundIdentifier(path) => self.column(path, scope)?,
            Expr::CompoundFieldAccess { root, access_chain } => self.access(root, access_chain, scope)?,
            Expr::Cast { expr, data_type, .. } => self.coerce(scalar(expr)?, PgType::declared(data_type)?)?,
            Expr::TypedString(typed) => {
                self.coerce(self.literal(&typed.value.value)?, PgType::declared(&typed.data_type)?)?
            }
            Expr::Interval(ast::Interval { value, leading_field: None, .. }) => {
                self.coerce_to(scalar(value)?, "interval")?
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
                let same = test(self.unify(vec![scalar(left)?, scalar(right)?])?, |values| values[0] == values[1]);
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
                not_if(*negated, self.quantified(scalar(expr)?, "=", self.array_of_rows(subquery, scope)?, true)?)
            }
            Expr::AnyOp { left, compare_op, right, .. } | Expr::AllOp { left, compare_op, right } => {
                let array = if let Expr::Subquery(query) = &**right {
                    self.array_of_rows(query, scope)?
                } else {
                    scalar(right)?
                };
                self.quantified(scalar(left)?, &symbol(compare_op), array, matches!(expr, Expr::AnyOp { .. }))?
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
            Expr::Exists { subquery, negated } => {
                let Relation { rows, .. } = self.query(subquery, Some(scope))?;
                let exists = move |frame: &Frame| Ok(Value::Bool(!rows(Some(frame))?.is_empty()));
                not_if(*negated, Scalar::new(PgType::named("bool"), exists))
            }
            Expr::Subquery(query) => only_value(self.single_column(query, scope)?),
            Expr::Array(array) => {
                let members = self.unify(self.scalars(&array.elem, scope)?)?;
                let ty = common_type(members.iter().map(|member| member.ty));
                Scalar::computed(array_type(ty), members, move |members| Ok(array_of(members, ty.held_as())))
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
            let place = values[1].digits().and_then(|index| usize::try_from(index - 1).ok());
            let members = ty.members_of(&values[0])?;
            Ok(place.and_then(|place| members.get(place)).cloned().unwrap_or(Value::Null))
        }))
    }

    pub(super) fn operator(&self, left: Scalar, symbol: &str, right: Scalar) -> Result<Scalar> {
        if let Some(holds) = comparison(symbol) {
            let compare = move |values: &[Value]| Ok(Value::Bool(holds(values[0].compare(&values[1]))));
            return Ok(Scalar::strict(PgType::named("bool"), self.unify(vec![left, right])?, compare));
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
            "&" => return self.call_named("int8and", inputs),
            _ => return Err(Error::unsupported(format_args!("operator {symbol}"))),
        };
        Ok(not_if(symbol.starts_with('!'), self.exact(function, inputs)?))
    }

    /// `value op ANY (array)`, or `ALL`.
    fn quantified(&self, value: Scalar, symbol: &str, array: Scalar, is_any: bool) -> Result<Scalar> {
        let array = if array.ty.member().is_some() { array } else { self.coerce(array, array_type(value.ty))? };
        let ty = array.ty;
        let pair = [value.ty, member_type(ty)?];
        let value = if pair[0].is_unknown() { self.coerce(value, pair[1])? } else { value };
        let compared = self.operator(Scalar::column(value.ty, 0), symbol, Scalar::column(pair[1], 1))?;
        Ok(Scalar::computed(PgType::named("bool"), vec![value, array], move |values| {
            let compare = |member| compared.value(&Frame { row: &[values[0].clone(), member], outer: None });
            let members = ty.members_of(&values[1])?.into_iter();
            if values[1].is_null() { Ok(Value::Null) } else { decide(members.map(compare), is_any) }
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

    fn single_column(&self, query: &ast::Query, scope: &Scope) -> Result<Relation> {
        let relation = self.query(query, Some(scope))?;
        match relation.columns.len() {
            1 => Ok(relation),
            _ => Err(Error::new(Code::SYNTAX, "subquery must return only one column")),
        }
    }

    /// `ARRAY(query)`
    pub(super) fn array_of_rows(&self, query: &ast::Query, scope: &Scope) -> Result<Scalar> {
        let Relation { columns, rows, is_fixed } = self.single_column(query, scope)?;
        let ty = columns[0].ty;
        let array = move |frame: &Frame| Ok(array_of(&rows(Some(frame))?.concat(), ty.held_as()));
        let array = Scalar { is_constant: is_fixed, ..Scalar::new(array_type(ty), array) };
        Ok(Scalar::computed(array.ty, vec![array], |values| Ok(values[0].clone())))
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
fn decide(truths: impl Iterator<Item = Result<Value>>, decisive: bool) -> Result<Value> {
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

fn only_value(Relation { columns, rows, .. }: Relation) -> Scalar {
    Scalar::new(columns[0].ty, move |frame| match &rows(Some(frame))?[..] {
        [] => Ok(Value::Null),
        [row] => Ok(row[0].clone()),
        _ => Err(Error::new(Code::CARDINALITY, "more than one row returned by a subquery used as an expression")),
    })
}

pub(super) fn array_type(member: PgType) -> PgType {
    member.array().unwrap_or_else(|| PgType::named("_text"))
}

pub(super) fn member_type(array: PgType) -> Result<PgType> {
    let member = array.member().or(array.is_unknown().then_some(array));
    member.ok_or_else(|| Error::unsupported(format_args!("using a value of type {} as an array", array.name())))
}
