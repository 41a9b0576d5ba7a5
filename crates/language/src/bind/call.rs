//! Calls of functions, by name and in SQL's worded forms.

use exact::{Code, Coercion, Error, Expr, Function, Result, Type, Value};
use itertools::Itertools;
use sqlparser::ast::{
    self, CeilFloorKind, DateTimeField, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
    TrimWhereField,
};

use super::Binder;
use super::aggregate::{is_aggregate, no_such_function};
use super::nested::json_rule;
use super::series::GENERATE_SERIES;
use super::sets::returns_parts;
use super::typing::Operand;
use super::window::window_function_named;
use crate::Name;

const INTERVAL_UNITS: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];

impl Binder<'_> {
    pub(super) fn function(&mut self, call: &ast::Function) -> Result<Expr> {
        let name = Name::of_relation(&call.name).text;
        let name = name.strip_prefix("pg_catalog.").unwrap_or(&name);
        if call.null_treatment.is_some() {
            return Err(Error::new(
                Code::SYNTAX,
                "syntax error: PostgreSQL has neither IGNORE NULLS nor RESPECT NULLS",
            ));
        } else if let FunctionArguments::List(list) = &call.args
            && super::inline::has_definitions(&list.args)
        {
            return self.inlined(call, &list.args);
        } else if super::inline::is_definition(call) {
            return self.checked_definition(call);
        } else if let Some(window) = &call.over {
            return self.window_function(name, call, window);
        } else if let Some(aggregate) = self.aggregate(name, call)? {
            return Ok(aggregate);
        } else if window_function_named(name).is_some() {
            return Err(match call.within_group.is_empty() {
                true => Error::new(Code::new(b"42809"), format!("window function {name} requires an OVER clause")),
                false => Error::unsupported(format_args!("{name} WITHIN GROUP")),
            });
        } else if name == GENERATE_SERIES {
            return self.series_in_select_list(call);
        } else if returns_parts(name) {
            return self.parts_in_select_list(name, call);
        } else if let ("array", FunctionArguments::Subquery(query)) = (name, &call.args) {
            return self.array_of_rows(query);
        } else if let Some(value) = self.json_function(name, call)? {
            return Ok(value);
        } else if name == "substr" {
            let operands = plain_arguments(name, call)?.into_iter().map(|argument| self.operand(argument));
            let operands = operands.collect::<Result<_>>()?;
            return self.substr(operands);
        } else if name == "make_interval" {
            return self.make_interval(call);
        } else if name == "make_timestamptz" {
            return self.make_timestamptz(&plain_arguments(name, call)?);
        } else if super::variadic::NAMES.contains(&name) {
            return self.variadic(name, &plain_arguments(name, call)?);
        } else if let Some(ty) = type_of_present(call) {
            return self.present(ty);
        } else if matches!(name, "current_timestamp" | "localtimestamp") {
            return Err(Error::unsupported(format_args!("{name} with a precision")));
        } else if let Some(since) = start_of_age_today(call) {
            let operands = vec![self.present(Type::Date)?.into(), self.operand(since)?];
            return self.typing.apply(Function::Age, operands);
        }
        if let Some(ty) = type_of_cast_named(name)
            && let [argument] = plain_arguments(name, call)?[..]
        {
            let operand = self.operand(argument)?;
            return self.written_cast(operand, (ty, None));
        }
        self.call(Function::named(name)?, plain_arguments(name, call)?)
    }

    pub(super) fn worded_function(&mut self, expr: &ast::Expr) -> Result<Expr> {
        use ast::Expr as Ast;
        const WHOLE: CeilFloorKind = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);
        match expr {
            Ast::Extract { field, expr, .. } => {
                let field = match field {
                    DateTimeField::Custom(name) => name.value.to_lowercase(),
                    known => known.to_string().to_lowercase(),
                };
                let operands = vec![Expr::Literal(Value::Text(field.into()), Type::Text).into(), self.operand(expr)?];
                self.typing.apply(Function::Extract, operands)
            }
            Ast::Ceil { expr, field } if *field == WHOLE => self.call(Function::Ceil, [&**expr]),
            Ast::Floor { expr, field } if *field == WHOLE => self.call(Function::Floor, [&**expr]),
            Ast::Position { expr, r#in } => self.call(Function::Position, [&**r#in, &**expr]),
            Ast::Substring { expr, substring_from, substring_for, shorthand, .. } => {
                if substring_from.is_none() && substring_for.is_none() {
                    return Err(no_such_function(if *shorthand { "substr" } else { "substring" }, "text"));
                }
                let mut operands = vec![self.operand(expr)?];
                operands.push(match substring_from {
                    Some(from) => self.operand(from)?,
                    None => Expr::integer(1).into(),
                });
                operands.extend(substring_for.as_ref().map(|count| self.operand(count)).transpose()?);
                if *shorthand { self.substr(operands) } else { self.typing.apply(Function::Substring, operands) }
            }
            Ast::Trim { trim_where, trim_what, expr, trim_characters } => {
                let function = match trim_where {
                    Some(TrimWhereField::Leading) => Function::TrimLeft,
                    Some(TrimWhereField::Trailing) => Function::TrimRight,
                    _ => Function::Trim,
                };
                let characters = trim_what.as_deref().into_iter().chain(trim_characters.iter().flatten());
                self.call(function, std::iter::once(&**expr).chain(characters))
            }
            Ast::AtTimeZone { timestamp, time_zone } => self.at_time_zone(timestamp, time_zone),
            Ast::SimilarTo { .. } => Err(Error::unsupported("SIMILAR TO").with_hint("Use LIKE or ~.")),
            Ast::Array(array) => self.array_constructor(&array.elem, None),
            Ast::CompoundFieldAccess { root, access_chain } => self.subscripted(root, access_chain),
            Ast::Tuple(_) => Err(Error::unsupported("a row value outside a comparison")),
            Ast::Overlay { .. } => Err(Error::unsupported("function overlay")),
            _ => Err(Error::unsupported("this kind of expression")),
        }
    }

    /// Unlike `substring`, it has no form with a pattern.
    fn substr(&mut self, operands: Vec<Operand>) -> Result<Expr> {
        let types = std::iter::once(Type::Text).chain(std::iter::repeat(Type::Int4));
        let typed = operands.into_iter().zip(types).map(|(operand, ty)| self.typing.typed(operand, ty));
        let arguments = typed.collect::<Result<Vec<_>>>()?;
        if arguments.iter().skip(1).any(|position| position.ty().is_string()) {
            let types = arguments.iter().map(|argument| argument.ty().name()).join(", ");
            return Err(no_such_function("substr", &types).with_hint("For a pattern, call substring."));
        }
        Expr::call(Function::Substring, arguments)
    }

    /// The sum of so many of each unit. Its arguments are given by place or by name.
    fn make_interval(&mut self, call: &ast::Function) -> Result<Expr> {
        let unknown = || {
            Error::new(Code::UNKNOWN_FUNCTION, "function make_interval does not take these arguments").with_hint(
                format!("It takes {}, each at most once. All but the last are integers.", INTERVAL_UNITS.join(", ")),
            )
        };
        let FunctionArguments::List(list) = &call.args else { return Err(unknown()) };
        let (mut sum, mut unused) = (Expr::quoted("0", Type::Interval)?, INTERVAL_UNITS.to_vec());
        let mut counts = Vec::new();
        for (place, argument) in list.args.iter().enumerate() {
            let (unit, count) = match argument {
                FunctionArg::Unnamed(count) => (INTERVAL_UNITS.get(place).copied(), count),
                FunctionArg::ExprNamed { name: ast::Expr::Identifier(name), arg, .. }
                | FunctionArg::Named { name, arg, .. } => (Some(name.value.as_str()), arg),
                FunctionArg::ExprNamed { .. } => return Err(unknown()),
            };
            let (Some(at), FunctionArgExpr::Expr(count)) = (unused.iter().position(|it| Some(*it) == unit), count)
            else {
                return Err(unknown());
            };
            let (unit, count) = (unused.remove(at), self.operand(count)?);
            let ty = if unit == "secs" { Type::Numeric } else { Type::Int4 };
            let count = self.typing.typed(count, ty)?;
            if count.ty().coercion(if unit == "secs" { Type::Float8 } else { ty }) != Some(Coercion::Implicit) {
                return Err(unknown());
            }
            counts.push(count.clone().cast(if unit == "secs" { Type::Float8 } else { ty })?);
            let part =
                Expr::call(Function::Multiply, vec![count, Expr::quoted(&format!("1 {unit}"), Type::Interval)?])?;
            sum = Expr::call(Function::Add, vec![sum, part])?;
        }
        if let Some(costs) = self.costs() {
            costs.note_call(&sum, &counts);
        }
        Ok(sum)
    }

    /// The instant of what `make_timestamp` gives, in the session's zone or in one that comes last.
    fn make_timestamptz(&mut self, arguments: &[&ast::Expr]) -> Result<Expr> {
        let (fields, zone) = arguments.split_at(if arguments.len() == 7 { 6 } else { arguments.len() });
        let clock = self.call(Function::MakeTimestamp, fields.iter().copied())?;
        let [zone] = zone else { return self.typing.dates.cast(clock, Type::Timestamptz) };
        let operands = vec![self.operand(zone)?, clock.into()];
        self.typing.apply(Function::TimeZone, operands)
    }

    /// `moment AT TIME ZONE zone`. For UTC that is just a cast, which is quicker and keeps bounds.
    fn at_time_zone(&mut self, moment: &ast::Expr, zone: &ast::Expr) -> Result<Expr> {
        match self.call(Function::TimeZone, [zone, moment])? {
            Expr::Call { mut args, ty, .. } if args[0].literal() == Some(&Value::Text("UTC".into())) => {
                self.as_subject(args.remove(1)).cast(ty)
            }
            call => Ok(call),
        }
    }

    /// The time at which the transaction began, or the capture was made.
    fn present(&self, ty: Type) -> Result<Expr> {
        let now = self.typing.now.ok_or_else(|| Error::unsupported("the current time in this place"))?;
        Ok(self.held(self.typing.dates.cast(Expr::Literal(Value::Timestamp(now), Type::Timestamptz), ty)?))
    }
}

/// Whether [`Binder::function`] has a rule of its own for the calls of this name.
pub(crate) fn has_own_rule(name: &str) -> bool {
    const OTHERS: &str = "array cube current_date current_timestamp localtimestamp make_interval make_timestamptz now rollup row \
        substr transaction_timestamp grouping";
    is_aggregate(name)
        || window_function_named(name).is_some()
        || name == GENERATE_SERIES
        || returns_parts(name)
        || super::variadic::NAMES.contains(&name)
        || json_rule(name).is_some()
        || type_of_cast_named(name).is_some()
        || OTHERS.split(' ').any(|other| other == name)
}

/// The type of a call that gives the current time, if it is one.
pub(crate) fn type_of_present(call: &ast::Function) -> Option<Type> {
    let name = Name::of_relation(&call.name).text;
    let name = name.strip_prefix("pg_catalog.").unwrap_or(&name);
    match name {
        _ if call.over.is_some() || !plain_arguments(name, call).ok()?.is_empty() => None,
        "now" | "current_timestamp" | "transaction_timestamp" => Some(Type::Timestamptz),
        "localtimestamp" => Some(Type::Timestamp),
        "current_date" => Some(Type::Date),
        _ => None,
    }
}

/// The argument of an `age` that is measured up to the current date, if it is one.
pub(crate) fn start_of_age_today(call: &ast::Function) -> Option<&ast::Expr> {
    let name = Name::of_relation(&call.name).text;
    let is_age = name.strip_prefix("pg_catalog.").unwrap_or(&name) == "age" && call.over.is_none();
    if is_age && let [since] = plain_arguments("age", call).ok()?[..] { Some(since) } else { None }
}

/// The arguments of a call that has none of an aggregate's trimmings.
pub(super) fn plain_arguments<'c>(name: &str, call: &'c ast::Function) -> Result<Vec<&'c ast::Expr>> {
    let distinct = matches!(&call.args, FunctionArguments::List(list) if list.duplicate_treatment.is_some());
    if distinct || call.filter.is_some() {
        let message = format!("DISTINCT or FILTER specified, but {name} is not an aggregate function");
        return Err(Error::new(Code::new(b"42809"), message));
    }
    arguments(name, call)
}

/// The arguments of a call that has no `ORDER BY`.
pub(super) fn arguments<'c>(name: &str, call: &'c ast::Function) -> Result<Vec<&'c ast::Expr>> {
    match argument_list(name, call)? {
        (arguments, []) if call.within_group.is_empty() => Ok(arguments),
        _ => Err(odd_call(name)),
    }
}

/// A call's arguments, and the clauses that follow them inside its parentheses.
pub(super) fn argument_list<'c>(
    name: &str,
    call: &'c ast::Function,
) -> Result<(Vec<&'c ast::Expr>, &'c [FunctionArgumentClause])> {
    match &call.args {
        FunctionArguments::None => Ok((Vec::new(), &[])),
        FunctionArguments::List(list) => Ok((positional(name, &list.args)?, &list.clauses)),
        FunctionArguments::Subquery(_) => Err(odd_call(name)),
    }
}

/// Arguments that are expressions without names.
pub(super) fn positional<'c>(name: &str, arguments: &'c [FunctionArg]) -> Result<Vec<&'c ast::Expr>> {
    let arguments = arguments.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => Ok(argument),
        _ => Err(odd_call(name)),
    });
    arguments.collect()
}

fn odd_call(name: &str) -> Error {
    Error::unsupported(format_args!("this way of calling {name}"))
}

/// For a cast that is written as a call, such as `date(x)`.
pub(super) fn type_of_cast_named(name: &str) -> Option<Type> {
    match name {
        "date" => Some(Type::Date),
        "text" => Some(Type::Text),
        "int2" => Some(Type::Int2),
        "int4" => Some(Type::Int4),
        "int8" => Some(Type::Int8),
        "float8" => Some(Type::Float8),
        "json" => Some(Type::Json),
        "jsonb" => Some(Type::Jsonb),
        _ => None,
    }
}
