//! `generate_series`, in `FROM` and in the select list.

use algebra::Plan;
use exact::{Coercion, Column, Error, Expr, Result, Series, Type, WindowFunction};
use itertools::Itertools;
use sqlparser::ast::{self, FunctionArg};

use super::Binder;
use super::aggregate::no_such_function;
use super::call::{plain_arguments, positional};
use super::scope::{Clause, Columns, Scope};
use super::typing::Operand;
use crate::build::expr::substitute;
use crate::build::window::WindowKeys;

pub(super) const GENERATE_SERIES: &str = "generate_series";

pub(super) fn set_outside_from(place: &str) -> Error {
    Error::unsupported(format_args!("a function that returns a set in {place}"))
        .with_hint("Call it in FROM, and refer to its column.")
}

/// A series that is made only for the rows that `DISTINCT ON` picks.
pub(super) struct PostponedSeries {
    column: Column,
    series: Series,
    /// The targets that read it, with their places.
    targets: Vec<(usize, Expr)>,
    /// What else those and the series read. They are the last of the query's values.
    inputs: Vec<Column>,
}

impl Binder<'_> {
    /// PostgreSQL makes the series last if a `DISTINCT ON` has an `ORDER BY`, and none of their `keys` reads it. Then this
    /// takes it out of the values, with those that read it.
    pub(super) fn postpone_series(
        &mut self,
        pending: &mut Option<(Column, Series)>,
        values: &mut Vec<Expr>,
        keys: Vec<usize>,
    ) -> Result<Option<PostponedSeries>> {
        let reads = |value: &Expr, column: &Column| self.subqueries.columns_read(value).contains(column);
        let is_last = |(column, _): &mut (Column, Series)| {
            !keys.is_empty() && keys.iter().all(|key| !reads(&values[*key], column))
        };
        let Some((column, series)) = pending.take_if(is_last) else { return Ok(None) };
        let readers = values.iter_mut().enumerate().filter(|(_, value)| reads(value, &column));
        let targets: Vec<_> = readers.map(|(place, value)| (place, std::mem::replace(value, true.into()))).collect();
        let exprs = targets.iter().map(|(_, value)| value).chain([&series.start, &series.stop, &series.step]);
        let inputs: Vec<_> = exprs.flat_map(Expr::columns).filter(|input| *input != column).unique().collect();
        if self.switches.is_relaxing() {
            // Relaxed SQL breaks ties by sorting by every column, which would have the series made first.
            return Err(set_outside_from("the select list of a sorted DISTINCT ON that WHY NOT relaxes"));
        } else if inputs.iter().any(|input| reads(&(*input).into(), &column)) {
            return Err(set_outside_from("a test of a subquery in the select list of a sorted DISTINCT ON"));
        }
        values.extend(inputs.iter().copied().map(Expr::from));
        Ok(Some(PostponedSeries { column, series, targets, inputs }))
    }

    /// Makes the series, and puts the targets that read it among the `columns` of the query's values.
    pub(super) fn add_postponed_series(
        &mut self,
        plan: &mut Plan,
        columns: &mut Vec<Column>,
        postponed: PostponedSeries,
    ) {
        let PostponedSeries { column, mut series, targets, inputs } = postponed;
        let computed = columns.split_off(columns.len() - inputs.len());
        let computed = inputs.into_iter().zip(computed.into_iter().map(Expr::from)).collect();
        let (places, mut values): (Vec<_>, Vec<_>) = targets.into_iter().unzip();
        for expr in values.iter_mut().chain([&mut series.start, &mut series.stop, &mut series.step]) {
            substitute(expr, &computed);
        }
        *plan = plan.take().series(column, series);
        for (place, column) in places.into_iter().zip(self.builder.materialize(plan, values)) {
            columns[place] = column;
        }
    }

    /// Its arguments may read the items to its left, with or without `LATERAL`.
    pub(super) fn series_in_from(
        &mut self,
        arguments: &[FunctionArg],
        with_ordinality: bool,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Plan, Columns)> {
        let arguments = positional(GENERATE_SERIES, arguments)?;
        let mut series =
            self.within(Scope::default(), Clause::Row("functions in FROM"), |binder| binder.series(&arguments))?;
        let ends = [&mut series.start, &mut series.stop, &mut series.step];
        let input = self.subqueries.attach(&mut self.builder, Plan::unit(), ends)?;
        let value = self.builder.column(series.start.ty());
        let mut plan = input.series(value, series);
        let mut columns = vec![(alias.map_or(GENERATE_SERIES, |alias| &alias.name.value).to_owned(), value)];
        if with_ordinality {
            let number;
            (plan, number) = self.builder.ranked(plan, WindowFunction::RowNumber, &WindowKeys::default(), &[])?;
            columns.push(("ordinality".to_owned(), number));
        }
        let plan = plan.keep(columns.iter().map(|(_, column)| *column).collect());
        Ok((plan, columns.into_iter().map(|(name, column)| (name, column.into())).collect()))
    }

    /// A column stands in for it until the query's rows are grouped and have their windows.
    pub(super) fn series_in_select_list(&mut self, call: &ast::Function) -> Result<Expr> {
        if self.scopes.current().clause != Clause::Result {
            return Err(set_outside_from("this place"));
        }
        let series = self.series(&plain_arguments(GENERATE_SERIES, call)?)?;
        match self
            .scopes
            .current()
            .series
            .get_or_insert_with(|| (self.builder.column(series.start.ty()), series.clone()))
        {
            (column, known) if *known == series => Ok((*column).into()),
            _ => Err(set_outside_from("a select list that has another series")),
        }
    }

    fn series(&mut self, arguments: &[&ast::Expr]) -> Result<Series> {
        let mut operands = arguments.iter().map(|argument| self.operand(argument)).collect::<Result<Vec<_>>>()?;
        let types: Vec<_> = operands.iter().filter_map(Operand::ty).collect();
        let unknown = || no_such_function(GENERATE_SERIES, &types.iter().map(|ty| ty.name()).join(", "));
        if operands.len() == 2 {
            operands.push(Expr::integer(1).into());
        }
        let [start, stop, step] = <[Operand; 3]>::try_from(operands).map_err(|_| unknown())?;
        let widest = types.iter().copied().filter(|ty| *ty != Type::Interval).max();
        let (ty, step_type) = match widest {
            Some(Type::Int2 | Type::Int4) if !types.contains(&Type::Interval) => (Type::Int4, Type::Int4),
            Some(Type::Int8) => (Type::Int8, Type::Int8),
            Some(ty) if ty.is_numeric() => (Type::Numeric, Type::Numeric),
            Some(Type::Timestamp) => (Type::Timestamp, Type::Interval),
            _ => (Type::Timestamptz, Type::Interval),
        };
        let zone = if ty == Type::Timestamptz { self.typing.dates.zone } else { Default::default() };
        let mut argument = |operand: Operand, ty: Type| match self.typing.typed(operand, ty)? {
            value if value.ty().coercion(ty) == Some(Coercion::Implicit) => self.typing.dates.cast(value, ty),
            _ => Err(unknown()),
        };
        Ok(Series { start: argument(start, ty)?, stop: argument(stop, ty)?, step: argument(step, step_type)?, zone })
    }
}
