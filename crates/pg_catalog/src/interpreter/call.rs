//! Functions. One is looked for in `definitions.sql`, then here, and then among the engine's.

use exact::{Code, Error, Expr, Function, Result, Type, Value};
use language::Name;
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArguments, TrimWhereField};

use super::{Column, Compiler, Frame, Scalar, Scope};
use crate::definitions::{self, DEFINITIONS};
use crate::limits;
use crate::types::{PgType, array_of, as_integer, as_str, text};

/// Without the schema.
pub(super) fn function_name(name: &ast::ObjectName) -> String {
    Name::of_relation(name).text.rsplit('.').next().unwrap_or_default().to_owned()
}

/// A `*` is left out.
pub(super) fn arguments_of(arguments: &[FunctionArg]) -> Result<Vec<&ast::Expr>> {
    let arguments = arguments.iter().filter_map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(Ok(expr)),
        FunctionArg::Unnamed(FunctionArgExpr::Wildcard) => None,
        _ => Some(Err(Error::unsupported("this kind of argument on pg_catalog"))),
    });
    arguments.collect()
}

impl Compiler {
    pub(super) fn call(&self, call: &ast::Function, scope: &Scope) -> Result<Scalar> {
        let reads_before = scope.reads.borrow().len();
        let inputs = match &call.args {
            FunctionArguments::None => vec![],
            FunctionArguments::Subquery(query) => return self.array_of_rows(query, scope),
            FunctionArguments::List(list) => self.scalars(arguments_of(&list.args)?, scope)?,
        };
        match self.derived(call, &inputs, scope, reads_before)? {
            Some(derived) => Ok(derived),
            None => self.call_named(&function_name(&call.name), inputs),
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
            ast::Expr::Trim { expr, trim_where, trim_what, trim_characters } => {
                let function = match trim_where {
                    Some(TrimWhereField::Leading) => Function::TrimLeft,
                    Some(TrimWhereField::Trailing) => Function::TrimRight,
                    _ => Function::Trim,
                };
                (
                    function,
                    self.scalars(
                        [&**expr].into_iter().chain(trim_what.as_deref()).chain(trim_characters.iter().flatten()),
                        scope,
                    )?,
                )
            }
            ast::Expr::Position { expr, r#in } => (Function::Position, self.scalars([&**r#in, &**expr], scope)?),
            ast::Expr::AtTimeZone { timestamp, time_zone } => {
                (Function::TimeZone, self.scalars([&**time_zone, &**timestamp], scope)?)
            }
            ast::Expr::Ceil { expr, .. } => (Function::Ceil, vec![self.scalar(expr, scope)?]),
            ast::Expr::Floor { expr, .. } => (Function::Floor, vec![self.scalar(expr, scope)?]),
            ast::Expr::Extract { field, expr, .. } => {
                let field =
                    Scalar::constant(PgType::named("text"), text(field.to_string().to_lowercase().trim_matches('\'')));
                (Function::Extract, vec![field, self.scalar(expr, scope)?])
            }
            _ => return Err(Error::unsupported("this kind of expression, in a query on pg_catalog,")),
        };
        self.exact(function, inputs)
    }

    pub(super) fn call_named(&self, name: &str, inputs: Vec<Scalar>) -> Result<Scalar> {
        let overloads = DEFINITIONS.functions.get(name).into_iter().flatten();
        match overloads.filter(|it| it.parameters.len() >= inputs.len()).min_by_key(|it| it.parameters.len()) {
            Some(function) => self.defined(name, function, inputs),
            None => self.built_in(name, inputs),
        }
    }

    fn defined(&self, name: &str, function: &definitions::Function, mut inputs: Vec<Scalar>) -> Result<Scalar> {
        inputs.resize(function.parameters.len(), Scalar::constant(PgType::named("unknown"), Value::Null));
        let inputs = inputs.into_iter().zip(&function.parameters).map(|(input, (_, ty))| match ty.name() {
            kind @ ("regrole" | "regnamespace") if input.ty.is_string() || input.ty.is_unknown() => {
                let kind = if kind == "regrole" && name.ends_with("_privilege") { "grantee" } else { kind };
                self.call_named(&format!("{kind}_named"), vec![input])
            }
            _ => self.coerce(input, *ty),
        });
        let inputs = inputs.collect::<Result<_>>()?;
        let parameters = function.parameters.iter().map(|(name, ty)| Column::new(name, *ty)).collect();
        let body = self.defining(|| self.scalar(&function.body, &Scope::new(parameters, None)))?;
        let body = self.coerce(body, function.returns)?;
        Ok(Scalar::computed(body.ty, inputs, move |row| body.value(&Frame { row, outer: None })))
    }

    fn built_in(&self, name: &str, inputs: Vec<Scalar>) -> Result<Scalar> {
        let typed = |types: &[&str]| -> Result<Vec<_>> {
            inputs.iter().zip(types).map(|(input, ty)| self.coerce_to(input.clone(), ty)).collect()
        };
        let of_text = |returns, compute: fn(&str) -> Result<Value>| {
            Ok(Scalar::strict(PgType::named(returns), typed(&["text"])?, move |values| compute(as_str(&values[0]))))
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
                    Ok(if values[0].compare(&values[1]).is_eq() { Value::Null } else { values[0].clone() })
                }))
            }
            ("pg_typeof", [value]) => Ok(Scalar::constant(PgType::named("regtype"), Value::Int(value.ty.oid().into()))),
            ("quote_ident", [_]) => of_text("text", |name| Ok(text(language::quote(name)))),
            ("format", [_, ..]) => {
                let inputs: Vec<_> = inputs.into_iter().map(|input| self.shown(input)).collect::<Result<_>>()?;
                let types: Vec<_> = inputs.iter().map(|input| input.ty.held_as()).collect();
                let dates = self.given.dates();
                Ok(Scalar::computed(PgType::named("text"), inputs, move |values| {
                    let texts = values.iter().zip(&types).map(|(value, ty)| dates.text_of(value, *ty));
                    formatted(texts.collect::<Result<Vec<_>>>()?.into_iter())
                }))
            }
            ("to_regtype", [_]) => of_text("regtype", |name| {
                Ok(PgType::spelled(name).map_or(Value::Null, |ty| Value::Int(ty.oid().into())))
            }),
            ("parse_ident", [_]) => of_text("_text", |name| {
                let invalid =
                    || Error::new(Code::BAD_ARGUMENT, format!("string is not a valid identifier: \"{name}\""));
                array_of(
                    &language::split_names(name, '.').ok_or_else(invalid)?.iter().map(text).collect::<Vec<_>>(),
                    Type::Text,
                )
            }),
            ("age", [since]) => {
                self.exact(Function::Age, vec![self.call_named("current_date", vec![])?, since.clone()])
            }
            ("to_regclass", [_]) => Ok(Scalar::strict(PgType::named("regclass"), typed(&["text"])?, move |values| {
                Ok(given.listing().id_of(as_str(&values[0])).ok().flatten().map_or(Value::Null, Value::Int))
            })),
            ("has_privilege", [_, _, _]) => {
                Ok(Scalar::strict(PgType::named("bool"), typed(&["oid", "oid", "text"])?, move |values| {
                    Ok(given.has_privilege(as_integer(&values[0]), as_integer(&values[1]), as_str(&values[2])))
                }))
            }
            ("current_setting", [_] | [_, _]) => {
                let inputs = typed(&["text", "bool"])?;
                let read = move |values: &[Value]| {
                    if values.iter().any(Value::is_null) {
                        return Ok(Value::Null);
                    }
                    let may_lack = values.get(1) == Some(&Value::Bool(true));
                    given
                        .setting(as_str(&values[0]))
                        .map(text)
                        .or_else(|error| if may_lack { Ok(Value::Null) } else { Err(error) })
                };
                // After a `set_config` it must not be computed ahead of that.
                Ok(match self.effects.get() {
                    0 => Scalar::computed(PgType::named("text"), inputs, read),
                    _ => self.effect("text", inputs, read),
                })
            }
            ("set_config", [_, _, _]) => Ok(self.effect("text", typed(&["text", "text", "bool"])?, move |values| {
                if values[0].is_null() {
                    return Err(Error::new(Code::new(b"22004"), "SET requires parameter name"));
                }
                let value = (!values[1].is_null()).then(|| as_str(&values[1]));
                given.set(as_str(&values[0]), value, values[2] == Value::Bool(true)).map(text)
            })),
            ("pg_cancel_backend" | "pg_terminate_backend", [_, ..]) => {
                let ends_session = name == "pg_terminate_backend";
                Ok(self.effect("bool", typed(&["int4"])?, move |values| match &values[0] {
                    Value::Null => Ok(Value::Null),
                    pid => given.signal(as_integer(pid), ends_session).map(Value::Bool),
                }))
            }
            _ if let Some(call) = self.on_arrays(name, &inputs)? => Ok(call),
            _ => self.exact(Function::named(name).map_err(|error| Error { hint: None, ..error })?, inputs),
        }
    }

    /// A call that does something, and so is made only when a row reaches it, even if its inputs are constant or NULL.
    fn effect(&self, returns: &str, inputs: Vec<Scalar>, act: impl Fn(&[Value]) -> Result<Value> + 'static) -> Scalar {
        self.effects.update(|count| count + 1);
        let inputs = inputs.into_iter().map(|input| Scalar { is_constant: false, ..input }).collect();
        Scalar::computed(PgType::named(returns), inputs, move |values| {
            limits::check_memory().and_then(|()| act(values))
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
        let call = self.given.dates().call(function, columns)?;
        Ok(Scalar::computed(PgType::of(call.ty()), typed, move |values| {
            limits::bounded(call.evaluate_row(&|column| values[column.id as usize].clone()))
        }))
    }
}

/// `format`, without positions or widths. The first argument is the pattern.
fn formatted(mut arguments: impl Iterator<Item = Option<String>>) -> Result<Value> {
    let Some(pattern) = arguments.next().flatten() else { return Ok(Value::Null) };
    let mut next = || arguments.next().ok_or_else(|| Error::new(Code::BAD_ARGUMENT, "too few arguments for format()"));
    let no_name = || Error::new(Code::new(b"22004"), "null values cannot be formatted as an SQL identifier");
    let mut characters = pattern.chars();
    let mut result = String::new();
    while let Some(character) = characters.next() {
        result += &match (character == '%').then(|| characters.next()) {
            None | Some(Some('%')) => character.to_string(),
            Some(Some('s')) => next()?.unwrap_or_default(),
            Some(Some('I')) => language::quote(&next()?.ok_or_else(no_name)?),
            Some(Some('L')) => next()?.map_or("NULL".to_owned(), |it| language::string_literal(&it)),
            Some(_) => return Err(Error::unsupported("this specifier of format()")),
        };
        limits::check_length(result.len())?;
    }
    Ok(text(result))
}
