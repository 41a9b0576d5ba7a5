//! Functions. One is looked for in `definitions.sql`, then here, and then among the engine's.

use exact::{Code, Error, Expr, Function, Result, Type, Value};
use language::Name;
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArguments, TrimWhereField};

use super::expr::{array_type, member_type};
use super::{Column, Compiler, Frame, Scalar, Scope};
use crate::limits;
use crate::pg_catalog::definitions::{self, DEFINITIONS};
use crate::pg_catalog::types::{PgType, array_of, text};

const VALUE_BYTES_MAX: usize = 128 << 10;

/// Without the schema.
pub(super) fn function_name(name: &ast::ObjectName) -> String {
    Name::of_relation(name).text.rsplit('.').next().unwrap_or_default().to_owned()
}

/// A `*` is left out.
pub(super) fn arguments_of(arguments: &[FunctionArg]) -> impl Iterator<Item = &ast::Expr> {
    arguments.iter().filter_map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    })
}

impl Compiler {
    pub(super) fn call(&self, call: &ast::Function, scope: &Scope) -> Result<Scalar> {
        let name = function_name(&call.name);
        let inputs = match &call.args {
            FunctionArguments::None => vec![],
            FunctionArguments::Subquery(query) => return self.array_of_rows(query, scope),
            FunctionArguments::List(list) => self.scalars(arguments_of(&list.args), scope)?,
        };
        match self.derived(&name, call, &inputs, scope)? {
            Some(derived) => Ok(derived),
            None => self.call_named(&name, inputs),
        }
    }

    /// The functions that SQL spells with keywords.
    pub(super) fn worded_call(&self, expr: &ast::Expr, scope: &Scope) -> Result<Scalar> {
        let (function, inputs) = match expr {
            ast::Expr::Substring { expr, substring_from, substring_for, .. } => {
                let mut inputs =
                    self.scalars([expr].into_iter().chain(substring_from).chain(substring_for).map(|it| &**it), scope)?;
                if substring_from.is_none() {
                    inputs.insert(1, Scalar::constant(PgType::named("int4"), Value::Int(1)));
                }
                (Function::Substring, inputs)
            }
            ast::Expr::Trim { expr, trim_where, trim_what, .. } => {
                let function = match trim_where {
                    Some(TrimWhereField::Leading) => Function::TrimLeft,
                    Some(TrimWhereField::Trailing) => Function::TrimRight,
                    _ => Function::Trim,
                };
                (function, self.scalars([&**expr].into_iter().chain(trim_what.as_deref()), scope)?)
            }
            ast::Expr::Position { expr, r#in } => (Function::Position, self.scalars([&**r#in, &**expr], scope)?),
            ast::Expr::Extract { field, expr, .. } => {
                let field = Scalar::constant(PgType::named("text"), text(field.to_string().to_lowercase()));
                (Function::Extract, vec![field, self.scalar(expr, scope)?])
            }
            _ => return Err(Error::unsupported("this kind of expression, in a query on pg_catalog,")),
        };
        self.exact(function, inputs)
    }

    pub(super) fn call_named(&self, name: &str, inputs: Vec<Scalar>) -> Result<Scalar> {
        let overloads = DEFINITIONS.functions.get(name).into_iter().flatten();
        match overloads.filter(|it| it.parameters.len() >= inputs.len()).min_by_key(|it| it.parameters.len()) {
            Some(function) => self.defined(function, inputs),
            None => self.built_in(name, inputs),
        }
    }

    fn defined(&self, function: &definitions::Function, mut inputs: Vec<Scalar>) -> Result<Scalar> {
        inputs.resize(function.parameters.len(), Scalar::constant(PgType::named("unknown"), Value::Null));
        let inputs = inputs.into_iter().zip(&function.parameters).map(|(input, (_, ty))| self.coerce(input, *ty));
        let inputs = inputs.collect::<Result<_>>()?;
        let parameters = function.parameters.iter().map(|(name, ty)| Column::new(name, *ty)).collect();
        let body = self.coerce(self.scalar(&function.body, &Scope::new(parameters, None))?, function.returns)?;
        Ok(Scalar::computed(body.ty, inputs, move |row| body.value(&Frame { row, outer: None })))
    }

    fn built_in(&self, name: &str, inputs: Vec<Scalar>) -> Result<Scalar> {
        let typed = |types: &[&str]| -> Result<Vec<_>> {
            inputs.iter().zip(types).map(|(input, ty)| self.coerce_to(input.clone(), ty)).collect()
        };
        let of_text = |returns, compute: fn(&str) -> Value| {
            Ok(Scalar::strict(PgType::named(returns), typed(&["text"])?, move |values| Ok(compute(as_str(&values[0])))))
        };
        let given = self.given.clone();
        match (name, &inputs[..]) {
            ("coalesce", [_, ..]) => {
                let inputs = self.unify(inputs)?;
                Ok(Scalar::new(inputs[0].ty, move |frame| {
                    let mut values = inputs.iter().map(|input| input.value(frame));
                    values.find(|value| *value != Ok(Value::Null)).unwrap_or(Ok(Value::Null))
                }))
            }
            ("nullif", [_, _]) => {
                let inputs = self.unify(inputs)?;
                Ok(Scalar::computed(inputs[0].ty, inputs, |values| {
                    Ok(if values[0] == values[1] { Value::Null } else { values[0].clone() })
                }))
            }
            ("pg_typeof", [value]) => Ok(Scalar::constant(PgType::named("regtype"), Value::Int(value.ty.oid().into()))),
            ("quote_ident", [_]) => of_text("text", |name| text(language::quote(name))),
            ("format", [_, ..]) => {
                let inputs = inputs.into_iter().map(|input| self.coerce_to(input, "text")).collect::<Result<_>>()?;
                Ok(Scalar::computed(PgType::named("text"), inputs, formatted))
            }
            ("to_regtype", [_]) => {
                of_text("regtype", |name| PgType::spelled(name).map_or(Value::Null, |ty| Value::Int(ty.oid().into())))
            }
            ("parse_ident", [_]) => of_text("_text", |name| array_of(&name_parts(name), Type::Text)),
            ("int8and", [_, _]) => Ok(Scalar::strict(PgType::named("int4"), typed(&["int8", "int8"])?, |values| {
                Ok(Value::Int(as_integer(&values[0]) & as_integer(&values[1])))
            })),
            ("has_privilege", [_, _, _]) => {
                Ok(Scalar::strict(PgType::named("bool"), typed(&["oid", "oid", "text"])?, move |values| {
                    Ok(given.has_privilege(as_integer(&values[0]), as_integer(&values[1]), as_str(&values[2])))
                }))
            }
            ("set_config", [_, _, _]) => {
                Ok(Scalar::strict(PgType::named("text"), typed(&["text", "text", "bool"])?, move |values| {
                    given.set(as_str(&values[0]), as_str(&values[1]), values[2] == Value::Bool(true));
                    Ok(values[1].clone())
                }))
            }
            ("pg_cancel_backend" | "pg_terminate_backend", [_, ..]) => {
                let ends_session = name == "pg_terminate_backend";
                Ok(Scalar::strict(PgType::named("bool"), typed(&["int4"])?, move |values| {
                    given.signal(as_integer(&values[0]), ends_session).map(Value::Bool)
                }))
            }
            ("array_cat" | "array_to_string" | "cardinality" | "string_to_array", [_, ..]) => {
                self.on_arrays(name, inputs)
            }
            ("array_length" | "array_upper" | "array_lower" | "array_position", [_, _]) => self.on_arrays(name, inputs),
            _ => {
                let lacking = || Error::new(Code::UNKNOWN_FUNCTION, format!("function {name} does not exist here"));
                self.exact(Function::named(name).map_err(|_| lacking())?, inputs)
            }
        }
    }

    fn on_arrays(&self, name: &str, mut inputs: Vec<Scalar>) -> Result<Scalar> {
        let ty = inputs.iter().map(|input| input.ty).find(|ty| ty.member().is_some()).unwrap_or(PgType::named("_text"));
        let member = member_type(ty)?;
        let held = member.held_as();
        let integer = |compute: fn(&[Value], &[Value]) -> Option<usize>, inputs| {
            Scalar::strict(PgType::named("int4"), inputs, move |values| {
                Ok(compute(&ty.members_of(&values[0])?, values).map_or(Value::Null, |number| Value::Int(number as i64)))
            })
        };
        Ok(match (name, inputs.len()) {
            ("cardinality", _) => integer(|members, _| Some(members.len()), inputs),
            ("array_length" | "array_upper", _) => {
                integer(|members, _| Some(members.len()).filter(|it| *it > 0), inputs)
            }
            ("array_lower", _) => integer(|members, _| members.first().map(|_| 1), inputs),
            ("array_position", _) => {
                inputs[1] = self.coerce(inputs[1].clone(), member)?;
                integer(|members, values| Some(members.iter().position(|member| *member == values[1])? + 1), inputs)
            }
            ("array_cat", 2) => {
                let is_array = [0, 1].map(|side| inputs[side].ty.member().is_some() || inputs[side].ty.is_unknown());
                Scalar::computed(ty, inputs, move |values| {
                    let members = |side: usize| {
                        if is_array[side] { ty.members_of(&values[side]) } else { Ok(vec![values[side].clone()]) }
                    };
                    let all = [members(0)?, members(1)?].concat();
                    if values.iter().all(Value::is_null) { Ok(Value::Null) } else { bounded(array_of(&all, held)) }
                })
            }
            ("array_to_string", 2..) => Scalar::strict(PgType::named("text"), inputs, move |values| {
                let members: Vec<_> =
                    ty.members_of(&values[0])?.iter().filter_map(|member| member.to_text(held)).collect();
                joined(&members, as_str(&values[1]))
            }),
            ("string_to_array", 2) => Scalar::strict(array_type(PgType::named("text")), inputs, |values| {
                let parts = as_str(&values[0]).split(as_str(&values[1])).filter(|_| !as_str(&values[0]).is_empty());
                bounded(array_of(&parts.map(text).collect::<Vec<_>>(), Type::Text))
            }),
            _ => return Err(Error::new(Code::UNKNOWN_FUNCTION, format!("function {name} takes other arguments"))),
        })
    }

    /// One of the engine's functions or operators.
    pub(super) fn exact(&self, function: Function, inputs: Vec<Scalar>) -> Result<Scalar> {
        let types: Vec<_> = inputs.iter().map(|input| (!input.ty.is_unknown()).then(|| input.ty.held_as())).collect();
        let mut typed = vec![];
        let mut columns = vec![];
        for (place, input) in inputs.into_iter().enumerate() {
            let input = match types[place] {
                Some(_) => self.shown(input)?,
                None => self.coerce(input, PgType::of(function.untyped_argument(place, &types)))?,
            };
            let ty = input.ty.held_as();
            let constant = input.is_constant.then(|| input.value(&super::NO_ROW).ok()).flatten();
            columns
                .push(constant.map_or(exact::Column { id: place as u32, ty }.into(), |value| Expr::Literal(value, ty)));
            typed.push(input);
        }
        let call = Expr::call(function, columns)?;
        Ok(Scalar::computed(PgType::of(call.ty()), typed, move |values| {
            bounded(call.evaluate_row(&|column| values[column.id as usize].clone())?)
        }))
    }
}

fn bounded(value: Value) -> Result<Value> {
    check_length(as_str(&value).len()).map(|()| value)
}

fn check_length(bytes: usize) -> Result<()> {
    if bytes <= VALUE_BYTES_MAX {
        return Ok(());
    }
    Err(limits::exceeded(format!("a query on pg_catalog can make values of {} KiB", VALUE_BYTES_MAX >> 10)))
}

pub(super) fn joined(parts: &[String], separator: &str) -> Result<Value> {
    check_length(parts.iter().map(|part| part.len() + separator.len()).sum())?;
    Ok(text(parts.join(separator)))
}

/// `format`, without positions or widths.
fn formatted(values: &[Value]) -> Result<Value> {
    let Value::Text(pattern) = &values[0] else { return Ok(Value::Null) };
    let mut arguments = values[1..].iter();
    let mut next = || arguments.next().ok_or_else(|| Error::new(Code::BAD_ARGUMENT, "too few arguments for format()"));
    let mut characters = pattern.chars();
    let mut result = String::new();
    while let Some(character) = characters.next() {
        result += &match (character == '%').then(|| characters.next()) {
            None | Some(Some('%')) => character.to_string(),
            Some(Some('s')) => as_str(next()?).to_owned(),
            Some(Some('I')) => language::quote(as_str(next()?)),
            Some(Some('L')) => {
                next()?.to_text(Type::Text).map_or("NULL".to_owned(), |it| language::string_literal(&it))
            }
            Some(_) => return Err(Error::unsupported("this specifier of format()")),
        };
        check_length(result.len())?;
    }
    Ok(text(result))
}

/// `sales."Calls"` has two.
fn name_parts(name: &str) -> Vec<Value> {
    let unquoted = |part: &str| match part.strip_prefix('"').and_then(|part| part.strip_suffix('"')) {
        Some(inside) => text(inside.replace("\"\"", "\"")),
        None => text(part.to_lowercase()),
    };
    name.split('.').map(str::trim).map(unquoted).collect()
}

pub(super) fn as_str(value: &Value) -> &str {
    if let Value::Text(text) = value { text } else { "" }
}

pub(super) fn as_integer(value: &Value) -> i64 {
    if let Value::Int(number) = value { *number } else { 0 }
}
