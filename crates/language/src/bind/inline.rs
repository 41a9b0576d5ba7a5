//! Calls of [users' functions](crate::function), whose bodies are bound in their place.

use algebra::{JoinKind, Plan};
use exact::{Code, Coercion, Error, Expr, Function, Result, Type};
use itertools::Itertools;
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr};

use super::Binder;
use super::aggregate::no_such_function;
use super::call::plain_arguments;
use super::character::TextType;
use super::order::Consumer;
use super::overloads::{self, Candidate, Spelled};
use super::parameters::Parameters;
use super::scope::{Clause, Columns, Scope};
use super::typing::Operand;
use crate::build::decorrelate::{Decorrelator, SubqueryKind};
use crate::build::expr::{is_null, not};
use crate::build::inherit::nested_loop_side;
use crate::function::{CARRIERS, DEFINITION, RANKS, TRIAL, WITHHELD};
use crate::{FunctionParameter, Name, Returns, Signature, parse};

const BODY: Clause = Clause::Row("this body of a function");

/// In PostgreSQL, a `VOLATILE` function sees the rows that its statement has changed so far. Here all see the table as it was.
#[derive(Default)]
pub(super) struct Volatility {
    /// The table of the change that is being bound.
    changed: Option<String>,
    /// The outermost such function around what is being bound.
    function: Option<String>,
}

impl Volatility {
    pub fn check_read_of(&self, table: &Name) -> Result<()> {
        let Some(function) = self.function.as_ref().filter(|_| self.changed.as_ref() == Some(&table.text)) else {
            return Ok(());
        };
        let what = format!("a VOLATILE function that reads the table which its statement changes, as {function} does,");
        Err(Error::unsupported(what)
            .with_hint("Declare it STABLE, and it sees the table as it was before the statement."))
    }
}

struct Definition<'q> {
    name: String,
    signature: Signature,
    /// Absent inside itself, and if it is withheld.
    body: Option<&'q ast::Expr>,
    /// Why it is withheld.
    refusal: Option<Error>,
    defaults: Vec<&'q ast::Expr>,
    /// Whether it stands alone, to be checked before it is stored.
    is_new: bool,
    /// Whether its call is [tolerated](super::tolerance).
    is_tolerated: bool,
}

/// The call that carries a definition, if the argument is one.
pub(crate) fn definition_in(argument: &FunctionArg) -> Option<&ast::Function> {
    let FunctionArg::Unnamed(FunctionArgExpr::Expr(ast::Expr::Function(call))) = argument else { return None };
    is_definition(call).then_some(call)
}

pub(super) fn is_definition(call: &ast::Function) -> bool {
    matches!(&call.name.0[..], [name] if name.as_ident().is_some_and(|it| CARRIERS.contains(&&*it.value)))
}

pub(super) fn has_definitions(arguments: &[FunctionArg]) -> bool {
    arguments.first().and_then(definition_in).is_some()
}

impl<'q> Definition<'q> {
    fn of(call: &'q ast::Function) -> Result<Definition<'q>> {
        let mut parts = plain_arguments(DEFINITION, call)?.into_iter();
        let Some(ast::Expr::Value(heading)) = parts.next() else { return Err(malformed()) };
        let (name, signature) = parse::heading(&heading.value.clone().into_string().ok_or_else(malformed)?)?;
        if Name::of_relation(&call.name).text == WITHHELD {
            let refusal = Some(refusal_in(parts).ok_or_else(malformed)?);
            return Ok(Definition {
                name,
                signature,
                body: None,
                refusal,
                defaults: vec![],
                is_new: false,
                is_tolerated: false,
            });
        }
        let (body, defaults) = (parts.next(), Vec::from_iter(parts));
        if body.is_some() && defaults.len() != signature.defaults() {
            return Err(malformed());
        }
        Ok(Definition { name, signature, body, refusal: None, defaults, is_new: false, is_tolerated: false })
    }

    /// The parameter that each argument is for, if it can take them.
    fn places(&self, arguments: &[(Option<&str>, Operand)]) -> Option<Vec<usize>> {
        let parameters = &self.signature.parameters;
        let place = |(at, (name, operand)): (usize, &(Option<&str>, Operand))| {
            let at = if name.is_some() { parameters.iter().position(|it| it.name.as_deref() == *name)? } else { at };
            let ty = parameters.get(at)?.ty;
            operand.ty().is_none_or(|own| is_of(own, ty) || own.coercion(ty) == Some(Coercion::Implicit)).then_some(at)
        };
        let places: Vec<_> = arguments.iter().enumerate().map(place).collect::<Option<_>>()?;
        let is_filled = |at: usize| places.contains(&at) || parameters[at].default.is_some();
        (places.iter().all_unique() && (0..parameters.len()).all(is_filled)).then_some(places)
    }

    /// The first rule for definitions that are not ranked, as those of a text that was stored in format 4. It never finds a call ambiguous
    /// that was not so then. It takes the most arguments as they are, then the most to a preferred type, and a quoted literal rather as text.
    fn fit(&self, arguments: &[(Option<&str>, Operand)], places: &[usize]) -> [usize; 4] {
        let mut fit = [0; 4];
        for ((_, operand), place) in arguments.iter().zip(places) {
            let ty = self.signature.parameters[*place].ty;
            let is_preferred = matches!(ty, Type::Float8 | Type::Text | Type::Timestamptz);
            match operand.ty() {
                Some(own) if is_of(own, ty) => fit[0] += 1,
                Some(_) => fit[1] += usize::from(is_preferred),
                None if ty == Type::Text => fit[2] += 1,
                None => fit[3] += usize::from(is_preferred),
            }
        }
        fit
    }

    fn body(&self) -> Result<&'q ast::Expr> {
        self.refusal.clone().map_or(Ok(()), Err)?;
        self.body.ok_or_else(|| {
            Error::unsupported(format_args!("a function that calls itself, as {} does,", self.name))
                .with_hint("Write its body with WITH RECURSIVE.")
        })
    }

    fn mismatch(&self) -> Error {
        let message = format!("return type mismatch in function declared to return {}", self.signature.result());
        Error::new(Code::new(b"42P13"), message)
    }
}

fn malformed() -> Error {
    Error::new(Code::SYNTAX, "this is no function's definition")
}

/// Removes the first carrier if it has this name, and gives its arguments.
fn take_numbers(carriers: &mut Vec<&ast::Function>, name: &str) -> Result<Option<Vec<usize>>> {
    if carriers.first().is_none_or(|first| Name::of_relation(&first.name).text != name) {
        return Ok(None);
    }
    let number = |argument: &ast::Expr| match argument {
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) => digits.parse().ok(),
        _ => None,
    };
    let numbers = plain_arguments(name, carriers.remove(0))?.into_iter().map(number);
    numbers.collect::<Option<_>>().map(Some).ok_or_else(malformed)
}

/// The error that a [withheld](Signature::withheld) definition has after its heading.
fn refusal_in<'q>(parts: impl Iterator<Item = &'q ast::Expr>) -> Option<Error> {
    let text = |part: &ast::Expr| if let ast::Expr::Value(it) = part { it.value.clone().into_string() } else { None };
    let [code, message, hint] = parts.map(text).collect::<Option<Vec<_>>>()?.try_into().ok()?;
    let code: &[u8; 5] = code.as_bytes().try_into().ok()?;
    let error = Error::new(Code::new(code.iter().all(u8::is_ascii_alphanumeric).then_some(code)?), message);
    Some(Error { hint: Some(hint).filter(|hint| !hint.is_empty()), ..error }).filter(Signature::can_withhold_for)
}

/// The parameter that an argument names.
fn name_of(argument: &FunctionArg) -> Option<&str> {
    match argument {
        FunctionArg::ExprNamed { name: ast::Expr::Identifier(name), .. } | FunctionArg::Named { name, .. } => {
            Some(&name.value)
        }
        _ => None,
    }
}

fn is_of(own: Type, ty: Type) -> bool {
    own.undeclared() == ty
}

fn has_query(expr: &ast::Expr) -> bool {
    let is_one = |part: &ast::Expr| {
        matches!(part, ast::Expr::Subquery(_) | ast::Expr::Exists { .. } | ast::Expr::InSubquery { .. })
    };
    ast::visit_expressions(expr, |part| {
        if is_one(part) { std::ops::ControlFlow::Break(()) } else { std::ops::ControlFlow::Continue(()) }
    })
    .is_break()
}

/// How many of the values are NULL. It computes them all, as PostgreSQL does for a function that it has to call.
fn count_of_nulls<'e>(values: impl IntoIterator<Item = &'e Expr>) -> Result<Expr> {
    values.into_iter().try_fold(Expr::integer(0), |sum, value| {
        Expr::call(Function::Add, vec![sum, is_null(value.clone()).cast(Type::Int4)?])
    })
}

impl Binder<'_> {
    /// A call in an expression.
    pub(super) fn inlined(&mut self, call: &ast::Function, arguments: &[FunctionArg]) -> Result<Expr> {
        let (definition, values) = self.best_definition(arguments)?;
        let name = &definition.name;
        if call.over.is_some() || call.filter.is_some() || !call.within_group.is_empty() {
            return Err(Error::new(
                Code::new(b"42809"),
                format!("{name} is neither an aggregate nor a window function"),
            ));
        } else if !matches!(definition.signature.returns, Returns::Value(_)) {
            return Err(super::series::set_outside_from("an expression"));
        }
        let of_arguments = Vec::from_iter(values.iter().flat_map(|value| self.subqueries.stand_ins(value)));
        let is_marked =
            self.may_be_key_of_sets() && !(definition.is_tolerated && self.tolerance.takes_calls_for_bodies);
        self.tolerance.has_marked_call |= is_marked && definition.is_tolerated;
        let identity = is_marked.then(|| {
            let names = arguments.iter().filter_map(name_of).map(str::to_owned);
            [name.clone(), format!("{} {values:?}", arguments.len())].into_iter().chain(names).collect()
        });
        let value = self.value_of(&definition, values)?;
        self.declarations.set_result_type(call, TextType::declared(definition.signature.result_is_varchar(0)));
        let is_a_key = self.scopes.current().has_group_by;
        let mut own = self.subqueries.stand_ins(&value);
        own.retain(|stand_in| !of_arguments.contains(stand_in));
        for (number, stand_in) in own.iter().enumerate() {
            self.subqueries.note_inlined(*stand_in, is_a_key.then(|| format!("{number} {call}")));
        }
        // A body with a subquery is told apart by the text of its call.
        Ok(match identity.filter(|_| own.is_empty()) {
            Some(identity) => self.as_call(value, identity),
            None => value,
        })
    }

    /// A call in `FROM`, whose arguments may read the items to its left.
    pub(super) fn inlined_in_from(
        &mut self,
        arguments: &[FunctionArg],
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Plan, Columns)> {
        self.without_marks(|binder| {
            binder.within(Scope::default(), Clause::Row("functions in FROM"), |binder| {
                let (definition, values) = binder.best_definition(arguments)?;
                let (plan, columns) = binder.rows_of(&definition, values)?;
                for (at, column) in columns.iter().enumerate() {
                    let ty = TextType::declared(definition.signature.result_is_varchar(at));
                    column.columns().into_iter().for_each(|column| binder.declarations.set_text_type(column, ty));
                }
                if definition.is_tolerated {
                    binder.tolerance.results.extend(columns.iter().flat_map(Expr::columns));
                }
                let names = match definition.signature.returns {
                    Returns::Table(columns) => columns.into_iter().map(|(name, _)| name).collect(),
                    _ => vec![alias.map_or(definition.name, |alias| alias.name.value.clone())],
                };
                Ok((plan, names.into_iter().zip(columns).collect()))
            })
        })
    }

    /// A definition that stands alone is only checked.
    pub(super) fn checked_definition(&mut self, call: &ast::Function) -> Result<Expr> {
        let definition = Definition { is_new: true, ..Definition::of(call)? };
        let parameters = &definition.signature.parameters;
        (parameters.len() - definition.defaults.len()..parameters.len())
            .try_for_each(|at| self.default_of(&definition, at).map(drop))?;
        self.rows_of(&definition, parameters.iter().map(|parameter| Expr::null(parameter.ty)).collect())?;
        Ok(Expr::null(Type::Text))
    }

    /// The definition that fits the other arguments best, and the values of its parameters.
    fn best_definition<'q>(&mut self, arguments: &'q [FunctionArg]) -> Result<(Definition<'q>, Vec<Expr>)> {
        let mut carriers = Vec::from_iter(arguments.iter().map_while(definition_in));
        let arguments = &arguments[carriers.len()..];
        let (first_number, ranks) = (take_numbers(&mut carriers, TRIAL)?, take_numbers(&mut carriers, RANKS)?);
        let is_tolerated = ranks.as_ref().is_some_and(Vec::is_empty) || self.typing.parameters.is_some();
        let ranks = ranks.unwrap_or_default();
        let definitions: Vec<_> = carriers.iter().copied().map(Definition::of).try_collect()?;
        for (carrier, it) in carriers.iter().zip(&definitions) {
            self.reporter.note_offered(carrier, &it.name, &it.signature);
        }
        let name = definitions.first().ok_or_else(malformed)?.name.clone();
        let mut given = Vec::<(Option<&str>, Operand)>::new();
        let mut types = vec![];
        for argument in arguments {
            let (name, value) = match argument {
                FunctionArg::Unnamed(_) if given.iter().any(|(name, _)| name.is_some()) => {
                    return Err(Error::new(Code::SYNTAX, "positional argument cannot follow named argument"));
                }
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => (None, value),
                FunctionArg::ExprNamed {
                    name: ast::Expr::Identifier(name), arg: FunctionArgExpr::Expr(value), ..
                }
                | FunctionArg::Named { name, arg: FunctionArgExpr::Expr(value), .. } => (Some(&*name.value), value),
                _ => return Err(Error::unsupported(format_args!("this way of calling {name}"))),
            };
            let operand = self.operand(value)?;
            let is_varchar = self.is_varchar_argument(&operand, value);
            types.push(operand.ty().map(|ty| Spelled { ty: ty.undeclared(), is_varchar }));
            given.push((name, operand));
        }
        let fitting = definitions.into_iter().enumerate().filter_map(|(number, definition)| {
            let places = definition.places(&given)?;
            let spelled = |&FunctionParameter { ty, is_varchar, .. }: &FunctionParameter| Spelled { ty, is_varchar };
            let types = places.iter().map(|place| spelled(&definition.signature.parameters[*place])).collect();
            Some(Candidate {
                rank: ranks.get(number).copied().unwrap_or(0),
                types,
                function: (number, places, definition),
            })
        });
        let fitting = match ranks.is_empty() {
            true => fitting.max_set_by_key(|Candidate { function: (_, places, it), .. }| it.fit(&given, places)),
            false => fitting.collect(),
        };
        let mut best = overloads::best(fitting, &types);
        let types = || given.iter().map(|(_, operand)| operand.ty().map_or("unknown", Type::name)).join(", ");
        let (number, places, definition) =
            best.pop().map(|it| it.function).ok_or_else(|| no_such_function(&name, &types()))?;
        if !best.is_empty() {
            let error = Error::new(Code::new(b"42725"), format!("function {name}({}) is not unique", types()));
            return Err(error.with_hint("Cast its arguments."));
        }
        if let (Some(choices), Some([first])) = (self.choices, first_number.as_deref()) {
            choices.note(first.saturating_add(number));
        }
        self.reporter.note_chosen(carriers[number], &name);
        let definition = Definition { is_tolerated, ..definition };
        definition.body()?;
        let mut values = vec![];
        for (at, parameter) in definition.signature.parameters.iter().enumerate() {
            values.push(match places.iter().position(|place| *place == at) {
                Some(argument) => self.typing.cast(given[argument].1.clone(), (parameter.ty, None))?,
                None => self.default_of(&definition, at)?,
            });
        }
        Ok((definition, values))
    }

    fn default_of(&mut self, definition: &Definition, at: usize) -> Result<Expr> {
        let parameters = &definition.signature.parameters;
        let written = definition.defaults[at + definition.defaults.len() - parameters.len()];
        let default = self.apart(None, Clause::Plain("a default"), |binder| binder.operand(written))?;
        let mismatch = || {
            Error::new(Code::TYPE_MISMATCH, format!("argument of DEFAULT must be type {}", parameters[at].ty.name()))
        };
        self.assigned(default, parameters[at].ty)?.ok_or_else(mismatch)
    }

    /// Absent if that takes a cast which has to be written.
    fn assigned(&mut self, operand: Operand, ty: Type) -> Result<Option<Expr>> {
        let can_be = |own: Type| is_of(own, ty) || own.coercion(ty).is_some_and(|it| it <= Coercion::Assignment);
        operand.ty().is_none_or(can_be).then(|| self.typing.cast(operand, (ty, None))).transpose()
    }

    /// Binds something that sees no names but these parameters. `WHY NOT` relaxes nothing in it. Whether what goes in or comes out
    /// is a `varchar` or a `text` depends on the signature alone.
    fn apart<T>(
        &mut self,
        parameters: Option<Parameters>,
        clause: Clause,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let around = std::mem::take(&mut self.switches);
        let text_types = self.declarations.take_text_types();
        let bound = self.sealed(|binder| {
            binder.scopes.parameters = parameters;
            binder.within(Scope::default(), clause, bind)
        });
        self.declarations.restore_text_types(text_types);
        self.switches = around;
        bound
    }

    /// The same for a body, with these values of its parameters.
    fn in_body<T>(
        &mut self,
        (definition, values): (&Definition, &[Expr]),
        clause: Clause,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let around = self.volatility.function.clone();
        self.volatility.function =
            around.clone().or_else(|| definition.signature.is_volatile().then(|| definition.name.clone()));
        let names = definition.signature.parameters.iter().map(|parameter| parameter.name.clone()).collect();
        let text_types = definition.signature.parameters.iter().map(|it| TextType::declared(it.is_varchar)).collect();
        let (function, is_new) = (definition.name.clone(), definition.is_new);
        let parameters = Parameters { function, names, values: values.to_vec(), text_types, is_new };
        let bound = self.apart(Some(parameters), clause, bind);
        self.volatility.function = around;
        bound
    }

    /// Binds a part of a statement that may have changed some rows of this table by the time that PostgreSQL computes it.
    pub(super) fn while_changing<T>(
        &mut self,
        table: Option<&Name>,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let around = std::mem::replace(&mut self.volatility.changed, table.map(|name| name.text.clone()));
        let bound = bind(self);
        self.volatility.changed = around;
        bound
    }

    fn value_of(&mut self, definition: &Definition, mut values: Vec<Expr>) -> Result<Expr> {
        let (body, Returns::Value(ty)) = (definition.body()?, &definition.signature.returns) else {
            unreachable!("it returns a value")
        };
        let is_query = has_query(body);
        if is_query && values.iter().any(|value| self.subqueries.has_subquery(value)) {
            // A subquery has one place in the plan, and the body may read it in several.
            let mut plan = self.computed_first(&mut values)?;
            let mut value = self.value_of(definition, values)?;
            plan = self.subqueries.attach(&mut self.builder, plan, [&mut value])?;
            let column = self.builder.compute(&mut plan, value);
            return Ok(self.stand_in(column.ty, plan.keep(vec![column]), SubqueryKind::Scalar(column.into())).into());
        }
        let clause = match self.scopes.current().clause {
            place @ (Clause::Question | Clause::Scenario | Clause::Plain(_)) => place,
            _ => BODY,
        };
        let result = self.in_body((definition, &values), clause, |binder| binder.operand(body))?;
        let mut value = self.assigned(result, *ty)?.ok_or_else(|| definition.mismatch())?;
        let failing = Vec::from_iter(values.iter().filter(|value| value.can_fail()));
        let condition = match (definition.signature.is_strict && !values.is_empty(), failing.is_empty()) {
            (true, true) => Some(Expr::all(values.iter().cloned().map(is_null).map(not))),
            (true, false) => Some(Expr::call(Function::Equal, vec![count_of_nulls(&values)?, Expr::integer(0)])?),
            (false, false) if is_query => {
                Some(Expr::call(Function::GreaterOrEqual, vec![count_of_nulls(failing)?, Expr::integer(0)])?)
            }
            (false, _) => None,
        };
        if let Some(condition) = condition {
            let null = Expr::null(value.ty());
            value = Expr::call(Function::Case, vec![condition, value, null])?;
        }
        self.builder.count_copy_of(&value).map(|()| value)
    }

    /// One row that has the values, whose columns they become.
    fn computed_first(&mut self, values: &mut Vec<Expr>) -> Result<Plan> {
        let mut plan = self.subqueries.attach(&mut self.builder, Plan::unit(), values.iter_mut())?;
        *values = self.builder.materialize(&mut plan, std::mem::take(values)).into_iter().map(Expr::from).collect();
        Ok(plan)
    }

    fn rows_of(&mut self, definition: &Definition, mut values: Vec<Expr>) -> Result<(Plan, Vec<Expr>)> {
        let (types, query) = match (&definition.signature.returns, definition.body()?) {
            (Returns::Value(_), _) => {
                let mut value = vec![self.value_of(definition, values)?];
                return Ok((self.computed_first(&mut value)?, value));
            }
            (Returns::SetOf(ty), ast::Expr::Subquery(query)) => (vec![*ty], query),
            (Returns::Table(columns), ast::Expr::Subquery(query)) => (columns.iter().map(|it| it.1).collect(), query),
            _ => return Err(definition.mismatch()),
        };
        let is_strict = definition.signature.is_strict;
        let is_guarded = is_strict || values.iter().any(|value| self.subqueries.has_subquery(value));
        let first = is_guarded.then(|| self.computed_first(&mut values)).transpose()?;
        let rows = self.in_body((definition, &values), BODY, |binder| binder.rows(query, Consumer::Query))?;
        if rows.outputs.len() != types.len() {
            return Err(definition.mismatch());
        }
        let mut results = vec![];
        for (output, ty) in rows.outputs.into_iter().zip(types) {
            let own = output.untyped.map_or_else(|| Operand::Typed(output.column.into()), Operand::Untyped);
            results.push(self.assigned(own, ty)?.ok_or_else(|| definition.mismatch())?);
        }
        let mut plan = rows.plan;
        if let Some(first) = first {
            let first = first.filter(values.into_iter().filter(|_| is_strict).map(is_null).map(not).collect());
            plan = nested_loop_side(&first, plan, &[]);
            plan = Decorrelator::new(&mut self.builder).dependent_join(first, JoinKind::Inner, plan, vec![])?;
        }
        let columns = self.builder.materialize(&mut plan, results);
        // A function's results have no limits, whichever columns its body hands on.
        columns.iter().for_each(|column| self.declarations.set(*column, None));
        Ok((plan, columns.into_iter().map(Expr::from).collect()))
    }
}
