//! Calls of aggregates, and of `grouping`.

use exact::{Code, Error, Expr, Fold, Function, OrderedSet, Result, Type, Value, WindowCall, WindowFunction};
use sqlparser::ast::{self, DuplicateTreatment, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::Binder;
use super::call::{argument_list, arguments, plain_arguments};
use super::gather::{gathers, with_piece};
use super::nested::{array_of, check_comparable};
use super::scope::{Clause, GROUPING_ARGUMENT};
use crate::build::aggregate::AggregateFunction;
use crate::build::expr::is_null;
use crate::build::regression::{self, is_of_pairs};
use crate::build::window::OrderItem;

/// PostgreSQL's aggregates that we lack.
const OTHERS: &str = "bit_and bit_or bit_xor range_agg range_intersect_agg";

/// The most arguments of `grouping`, whose result has a bit for each.
const MAX_GROUPING_ARGUMENTS: usize = 31;

/// Where an aggregate's own argument and filter stand.
pub(super) const AGGREGATE_ARGUMENT: Clause = Clause::Row("the argument of an aggregate");

/// An aggregate that needs its values in order, by its name.
pub(super) fn ordered_set_named(name: &str, call: &ast::Function) -> Option<OrderedSet> {
    Some(match name {
        "percentile_disc" => OrderedSet::PercentileDisc,
        "percentile_cont" => OrderedSet::PercentileCont,
        "mode" => OrderedSet::Mode,
        _ if gathers(name) => OrderedSet::StringAgg { distinct: is_distinct(call) },
        _ => return None,
    })
}

pub(crate) fn is_aggregate(name: &str) -> bool {
    AggregateFunction::named(name).is_some()
        || is_of_pairs(name)
        || gathers(name)
        || matches!(name, "percentile_disc" | "percentile_cont" | "mode")
}

pub(super) fn is_distinct(call: &ast::Function) -> bool {
    matches!(&call.args, FunctionArguments::List(list) if list.duplicate_treatment == Some(DuplicateTreatment::Distinct))
}

/// The error for a function that has no form with these arguments.
pub(super) fn no_such_function(name: &str, arguments: &str) -> Error {
    Error::new(Code::UNKNOWN_FUNCTION, format!("function {name}({arguments}) does not exist"))
}

impl Binder<'_> {
    /// A call without `OVER`, if the name is an aggregate's.
    pub(super) fn aggregate(&mut self, name: &str, call: &ast::Function) -> Result<Option<Expr>> {
        let value = self.aggregate_value(name, call)?;
        if let Some((peers, value)) = self.switches.peers().zip(value.as_ref()) {
            peers.note(value, &ast::Expr::Function(call.clone()));
        }
        Ok(value)
    }

    fn aggregate_value(&mut self, name: &str, call: &ast::Function) -> Result<Option<Expr>> {
        if let Some(function) = AggregateFunction::named(name) {
            let argument = self.inside_aggregate(|binder| binder.aggregate_argument(function, name, call))?;
            let aggregates = &mut self.scopes.current().aggregates;
            let value = function.over_folds(argument.clone(), is_distinct(call), &mut |fold| {
                let own = (fold.argument == argument && fold.distinct == is_distinct(call)).then_some(fold.fold);
                let column = aggregates.fold(&mut self.builder, fold);
                if let Some((peers, fold)) = self.switches.peers().zip(own) {
                    peers.note_fold(column, fold, call);
                }
                column
            });
            value.map(Some)
        } else if is_of_pairs(name) {
            let pair = self.inside_aggregate(|binder| binder.pair(name, call))?;
            let aggregates = &mut self.scopes.current().aggregates;
            regression::over_folds(name, pair, &mut |fold| aggregates.fold(&mut self.builder, fold)).map(Some)
        } else if let Some(function) = ordered_set_named(name, call) {
            let (order, bound) = match function {
                OrderedSet::StringAgg { .. } => self.inside_aggregate(|binder| binder.gathering(name, call))?,
                _ => self.within_group(function, name, call)?,
            };
            let is_open = function == OrderedSet::StringAgg { distinct: false };
            let fractions = bound.arguments.get(1).filter(|it| !gathers(name) && it.ty().member().is_some()).cloned();
            let (written, array) = (with_piece(name, call), array_of(bound.ty));
            let add = |binder: &mut Self, fraction: Option<Expr>| {
                let mut bound = bound.clone();
                fraction.into_iter().for_each(|fraction| bound.arguments[1] = fraction);
                let aggregates = &mut binder.scopes.current().aggregates;
                let (stand_in, result) = aggregates.ordered_set(&mut binder.builder, order.clone(), bound);
                binder
                    .switches
                    .peers()
                    .into_iter()
                    .for_each(|peers| peers.note_ordered_set(&written, is_open, stand_in));
                Expr::from(result)
            };
            let Some(fractions) = fractions else { return Ok(Some(add(self, None))) };
            // An array of percentiles is NULL where any one of them would be for want of rows.
            let Some(fractions) = self.listed_members(fractions)? else { return Ok(Some(Expr::null(array?))) };
            let has_none = is_null(add(self, Some(Expr::integer(0))));
            let percentiles = Vec::from_iter(fractions.into_iter().map(|fraction| add(self, Some(fraction))));
            let all = match percentiles.is_empty() {
                true => Expr::quoted("{}", array.clone()?)?,
                false => Expr::call(Function::MakeArray, percentiles)?,
            };
            Expr::call(Function::Case, vec![has_none, Expr::null(array?), all]).map(Some)
        } else if name == "grouping" {
            let keys = plain_arguments(name, call)?;
            if !(1..=MAX_GROUPING_ARGUMENTS).contains(&keys.len()) {
                return Err(Error::new(Code::new(b"54023"), "GROUPING must have from 1 to 31 arguments"));
            }
            // They are bound just as the keys that they have to equal.
            let bind = |binder: &mut Self| keys.into_iter().map(|key| binder.expr(key)).collect();
            let keys = self.inside_aggregate(|binder| binder.in_clause(GROUPING_ARGUMENT, bind))?;
            Ok(Some(self.scopes.current().aggregates.grouping(&mut self.builder, keys).into()))
        } else if OTHERS.split(' ').any(|other| other == name) {
            Err(Error::unsupported(format_args!("aggregate {name}")).with_hint(
                "The aggregates are count, sum, avg, min, max, variance, stddev, corr, covar_…, regr_…, bool_and, bool_or, percentile_disc, \
                 percentile_cont, mode, string_agg, array_agg, json_agg, jsonb_agg, json_object_agg and jsonb_object_agg.",
            ))
        } else {
            Ok(None)
        }
    }

    /// The members of an array of fractions, unless it is NULL.
    fn listed_members(&self, array: Expr) -> Result<Option<Vec<Expr>>> {
        let member = array.ty().innermost();
        match self.typing.simplified(array)? {
            Expr::Literal(Value::Null, _) => Ok(None),
            Expr::Literal(array, _) => {
                Ok(Some(array.members(member).into_iter().map(|it| Expr::Literal(it, member)).collect()))
            }
            Expr::Call { function: Function::MakeArray, args, .. } => Ok(Some(args)),
            _ if self.typing.describing => Ok(None),
            _ => Err(Error::unsupported("an array of fractions whose length is not constant")),
        }
    }

    /// Binds what an aggregate computes for each row.
    fn inside_aggregate<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.check_aggregate_allowed()?;
        let mentioned = self.scopes.mentions.len();
        let bound = self.in_clause(AGGREGATE_ARGUMENT, bind)?;
        self.scopes.mark_before_grouping(mentioned);
        let columns: Vec<_> = self.scopes.mentions[mentioned..].iter().map(|mention| mention.column).collect();
        let (own, outer) = self.scopes.levels.split_last().expect("aggregates are allowed in this level");
        if columns.iter().all(|column| own.scope.name_of(*column).is_none())
            && columns.iter().any(|column| outer.iter().any(|level| level.scope.name_of(*column).is_some()))
        {
            let hint = "Compute it in a subquery in FROM, and refer to its column.";
            return Err(Error::unsupported("an outer query's aggregate inside a subquery").with_hint(hint));
        }
        Ok(bound)
    }

    fn check_aggregate_allowed(&mut self) -> Result<()> {
        let message = match self.scopes.current().clause {
            Clause::Result => return Ok(()),
            AGGREGATE_ARGUMENT => "aggregate function calls cannot be nested".to_owned(),
            Clause::Row(place) | Clause::Plain(place) => format!("aggregate functions are not allowed in {place}"),
            Clause::Scenario | Clause::Lateral => "aggregate functions are not allowed here".to_owned(),
            Clause::Question => {
                return Err(Error::new(Code::GROUPING, "aggregate functions are not allowed in WHERE")
                    .with_hint("The condition is over the capture's output: use the name of the aggregate's column."));
            }
        };
        Err(Error::new(Code::GROUPING, message))
    }

    /// The value to fold: NULL for a row that `FILTER` leaves out.
    pub(super) fn aggregate_argument(
        &mut self,
        function: AggregateFunction,
        name: &str,
        call: &ast::Function,
    ) -> Result<Expr> {
        let star = matches!(&call.args, FunctionArguments::List(list)
            if list.duplicate_treatment.is_none() && list.args == [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]);
        let value = match function {
            AggregateFunction::Plain(Fold::Count) if star && call.within_group.is_empty() => true.into(),
            _ if star => return Err(no_such_function(name, "")),
            _ => {
                let [argument] = arguments(name, call)?[..] else {
                    return Err(no_such_function(name, "…").with_hint("It takes one argument."));
                };
                let operand = self.operand(argument)?;
                let preferred = match function {
                    AggregateFunction::Dispersion { .. } => Type::Float8,
                    _ if function.takes(Type::Text) => Type::Text,
                    _ => Type::Bool,
                };
                self.typing.typed(operand, preferred)?
            }
        };
        let adds_up = matches!(function, AggregateFunction::Plain(Fold::Sum) | AggregateFunction::Average);
        let value = if adds_up && value.ty() == Type::Time { value.cast(Type::Interval)? } else { value };
        if !function.takes(value.ty()) {
            return Err(no_such_function(name, value.ty().name()));
        }
        if is_distinct(call) {
            check_comparable(value.ty())?;
        }
        let value = self.unless_failing(value);
        let value = if call.filter.is_some() { self.typing.simplified(value)? } else { value };
        Ok(only_where(self.aggregate_filter(call)?.as_ref(), value))
    }

    /// The same for an aggregate of two numbers.
    pub(super) fn pair(&mut self, name: &str, call: &ast::Function) -> Result<[Expr; 2]> {
        if is_distinct(call) {
            return Err(Error::unsupported(format_args!("DISTINCT in {name}")));
        }
        let mut values = vec![];
        for written in arguments(name, call)? {
            let operand = self.operand(written)?;
            let value = self.typing.typed(operand, Type::Float8)?;
            values.push(self.ordered_argument(call, value)?);
        }
        let filter = self.aggregate_filter(call)?;
        match &values[..] {
            [y, x] if values.iter().all(|it| it.ty().is_number() || it.ty().is_float()) => {
                Ok([y, x].map(|value| only_where(filter.as_ref(), value.clone())))
            }
            _ => Err(no_such_function(name, &Vec::from_iter(values.iter().map(|it| it.ty().name())).join(", "))),
        }
    }

    /// A call. If it is an aggregate with a constant that fails, then it is the call's value that fails to be folded. So it
    /// does even if the filter is never true, but not in a branch that is dropped.
    pub(super) fn function_with_failure(&mut self, call: &ast::Function) -> Result<Expr> {
        let of_outer_call = self.failing_constant.take();
        let value = self.function(call)?;
        Ok(with_failure(std::mem::replace(&mut self.failing_constant, of_outer_call), value))
    }

    /// An aggregate's argument, or NULL if a constant in it fails. That is kept for [`Binder::function_with_failure`].
    fn unless_failing(&mut self, value: Expr) -> Expr {
        let Some(constant) = self.failing_constant_in(&value) else { return value };
        self.failing_aggregates += 1;
        self.failing_constant.get_or_insert(constant);
        Expr::null(value.ty())
    }

    /// The constant on which folding this value fails.
    pub(super) fn failing_constant_in(&self, value: &Expr) -> Option<Expr> {
        let error = self.typing.simplified(value.clone()).err()?;
        let fails_alike = |part: &&Expr| (*part).clone().simplify().is_err_and(|own| own.message == error.message);
        let mut constant = value;
        while let Some(part) = constant.args().iter().find(fails_alike) {
            constant = part;
        }
        constant.columns().is_empty().then(|| constant.clone())
    }

    /// As [`Binder::unless_failing`], for an aggregate that needs an order. Its argument stays as it was written, since stored plans have it so.
    pub(super) fn ordered_argument(&mut self, call: &ast::Function, value: Expr) -> Result<Expr> {
        let value = self.unless_failing(value);
        if call.filter.is_some() {
            self.typing.simplified(value.clone())?;
        }
        Ok(value)
    }

    pub(super) fn aggregate_filter(&mut self, call: &ast::Function) -> Result<Option<Expr>> {
        call.filter.as_ref().map(|filter| self.predicate(filter, "FILTER")).transpose()
    }

    /// `percentile_disc(0.5) WITHIN GROUP (ORDER BY x)`, and its kin.
    fn within_group(
        &mut self,
        function: OrderedSet,
        name: &str,
        call: &ast::Function,
    ) -> Result<(Vec<OrderItem>, WindowCall)> {
        if call.within_group.is_empty() {
            return Err(Error::new(
                Code::new(b"42809"),
                format!("WITHIN GROUP is required for ordered-set aggregate {name}"),
            ));
        }
        let (direct, clauses) = argument_list(name, call)?;
        if call.within_group.len() > 1
            || direct.len() != usize::from(function != OrderedSet::Mode)
            || !clauses.is_empty()
            || is_distinct(call)
        {
            return Err(no_such_function(name, "…"));
        }
        let order = self.inside_aggregate(|binder| {
            let untyped_as = if matches!(function, OrderedSet::PercentileCont) { Type::Float8 } else { Type::Text };
            let item = binder.order_item_as(&call.within_group[0], untyped_as)?;
            let value = binder.ordered_argument(call, item.value)?;
            Ok(OrderItem { value: only_where(binder.aggregate_filter(call)?.as_ref(), value), ..item })
        })?;
        let mut arguments = vec![order.value.clone()];
        for fraction in direct {
            let fraction = self.in_clause(AGGREGATE_ARGUMENT, |binder| binder.operand(fraction))?;
            arguments.push(self.typing.typed(fraction, Type::Float8)?);
        }
        let is_real = |value: &Expr| value.ty().is_number() || value.ty().is_float();
        let ty = match (function, order.value.ty()) {
            (OrderedSet::PercentileCont, _) if is_real(&order.value) => Type::Float8,
            (OrderedSet::PercentileCont, ty) if ty != Type::Interval => return Err(no_such_function(name, ty.name())),
            (_, ty) => ty,
        };
        if !arguments[1..].iter().map(|it| it.ty().innermost()).all(|ty| ty.is_number() || ty.is_float()) {
            return Err(no_such_function(name, arguments[1].ty().name()));
        }
        Ok((vec![order], WindowCall::new(WindowFunction::OrderedSet(function), arguments, ty)))
    }
}

/// The value, but NULL for a row that does not pass the filter.
pub(super) fn only_where(filter: Option<&Expr>, value: Expr) -> Expr {
    let ty = value.ty();
    match filter {
        Some(filter) => Expr::Call { function: Function::Case, args: vec![filter.clone(), value, Expr::null(ty)], ty },
        None => value,
    }
}

/// A value that fails to be folded as this constant does.
pub(super) fn with_failure(constant: Option<Expr>, value: Expr) -> Expr {
    only_where(constant.map(is_null).as_ref(), value)
}
