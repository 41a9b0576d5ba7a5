//! `ORDER BY`, `LIMIT` and `OFFSET`.

use algebra::{Plan, SortKey};
use exact::{Code, Column, Columns, Error, Expr, Function, Result, Type, WindowFunction};
use itertools::Itertools;
use sqlparser::ast::{self, LimitClause, OrderByKind};

use super::Binder;
use super::expr::blame;
use super::naming::{limit_position, tail_position};
use super::nested::check_comparable;
use super::query::BoundQuery;
use super::scope::{Clause, Scope};
use super::select::Target;
use crate::OperatorKind;
use crate::build::expr::{bigint, boolean_call, canonical, is_null};
use crate::build::inherit::{
    Order, Origin, Twins, is_listed, is_sorted, limit_branches, limit_runs, open_members, order_for_reader,
};
use crate::build::window::{OrderItem, WindowKeys};
use crate::limits::{MAX_COLUMNS, too_complex};

/// What takes a query's rows.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Consumer {
    /// It is given the rows once, so a `LIMIT` of rows that have no order may pick any.
    Client,
    /// It is asked many times, so a `LIMIT` must pick the same rows each time.
    Capture,
    /// A query around this one, which may compute it several times.
    #[default]
    Query,
}

/// What follows a query's body.
#[derive(Default)]
pub(super) struct OrderAndLimit<'q> {
    pub order: &'q [ast::OrderByExpr],
    offset: Option<&'q ast::Expr>,
    /// `FETCH FIRST ROW ONLY` has no expression.
    count: Option<Option<&'q ast::Expr>>,
    /// Whether the rows that are tied with the last one are taken too.
    with_ties: bool,
    pub consumer: Consumer,
    /// Where [`Wording`](crate::Wording) finds the clause again.
    position: Option<u32>,
    limit_position: Option<u32>,
}

impl<'q> OrderAndLimit<'q> {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty() && !self.limits()
    }

    fn limits(&self) -> bool {
        self.offset.is_some() || self.count.is_some()
    }

    /// Whether it has no order of its own, and the one in which these rows come shows in the result.
    fn inherits_order(&self, rows: &Plan) -> bool {
        let order = Order::of(rows);
        // A series over a table gives its runs in order as it streams, and a client may be given any of those.
        let is_streamed =
            self.consumer == Consumer::Client && order.origin == Origin::Nothing && !order.is_through_a_join;
        match self.order.is_empty() {
            true if self.limits() => order.shows() && !is_streamed,
            true => self.consumer != Consumer::Query && order.origin == Origin::Sort,
            false => false,
        }
    }

    /// Whether the order in which these rows come decides what a limit takes, or may decide something further out.
    pub fn hands_on_order(&self, rows: &Plan) -> bool {
        match self.limits() {
            true => self.inherits_order(rows),
            false => self.order.is_empty() && self.consumer == Consumer::Query && is_sorted(rows),
        }
    }

    /// Whether a query further out may take these rows in the order in which they are listed.
    pub fn hands_on_list(&self, rows: &Plan) -> bool {
        self.is_empty() && self.consumer == Consumer::Query && is_listed(rows)
    }

    /// Whether the way in which its ties are broken can decide which rows a query gives.
    pub fn shows_ties(&self) -> bool {
        !self.with_ties && (self.limits() || self.consumer == Consumer::Query)
    }

    /// Its items, as an order of the columns at the `places` that they name.
    fn items(&self, columns: &[Column], places: &[usize]) -> Vec<OrderItem> {
        self.order.iter().zip(places).map(|(item, place)| directed(columns[*place].into(), item)).collect()
    }

    pub fn of(query: &'q ast::Query, consumer: Consumer) -> Result<OrderAndLimit<'q>> {
        let order = match query.order_by.as_ref().map(|order| &order.kind) {
            Some(OrderByKind::Expressions(keys)) if keys.len() > MAX_COLUMNS => {
                return Err(too_complex("sort keys", MAX_COLUMNS));
            }
            Some(OrderByKind::Expressions(keys)) => keys.as_slice(),
            Some(OrderByKind::All(_)) => return Err(Error::unsupported("ORDER BY ALL")),
            None => &[],
        };
        let (mut count, offset) = match &query.limit_clause {
            Some(LimitClause::LimitOffset { limit, offset, .. }) => {
                (limit.as_ref().map(Some), offset.as_ref().map(|offset| &offset.value))
            }
            Some(LimitClause::OffsetCommaLimit { .. }) => return Err(Error::unsupported("LIMIT #,#")),
            None => (None, None),
        };
        if let Some(fetch) = &query.fetch {
            if fetch.percent {
                return Err(Error::unsupported("FETCH with PERCENT"));
            } else if fetch.with_ties && order.is_empty() {
                return Err(Error::new(Code::SYNTAX, "WITH TIES cannot be specified without ORDER BY clause"));
            } else if count.replace(fetch.quantity.as_ref()).is_some() {
                return Err(Error::new(Code::SYNTAX, "multiple LIMIT clauses not allowed"));
            }
        }
        Ok(OrderAndLimit {
            order,
            offset,
            count,
            with_ties: query.fetch.as_ref().is_some_and(|fetch| fetch.with_ties),
            consumer,
            position: tail_position(query),
            limit_position: limit_position(query),
        })
    }
}

impl Binder<'_> {
    /// Applies the tail to `VALUES`, a set operation or a query in parentheses.
    pub(super) fn order_result(&mut self, rows: BoundQuery, tail: &OrderAndLimit) -> Result<BoundQuery> {
        if tail.is_empty() && !tail.inherits_order(&rows.plan) {
            return Ok(rows);
        }
        let (columns, former_names) = (rows.columns(), rows.former_names());
        let width = columns.len();
        let mut targets: Vec<_> =
            columns.iter().map(|(name, value)| Target::new(name.clone(), value.clone())).collect();
        let keys = self.within(Scope::of(None, columns), Clause::Plain("ORDER BY"), |binder| {
            binder.sort_targets(tail.order.iter().map(|item| &item.expr), &mut targets, width)
        })?;
        let mut plan = rows.plan;
        let names: Vec<_> = targets[..width].iter().map(|target| target.name.clone()).collect();
        let columns = self.builder.materialize(&mut plan, targets.into_iter().map(|target| target.value).collect());
        Ok(BoundQuery::named(self.finish(plan, &columns, width, &keys, tail)?, names).with_former_names(former_names))
    }

    /// An item of an `ORDER BY` that sorts by an expression, and never by a target's name or number.
    pub(super) fn order_item(&mut self, item: &ast::OrderByExpr) -> Result<OrderItem> {
        self.order_item_as(item, Type::Text)
    }

    /// The same, where one without a type takes this.
    pub(super) fn order_item_as(&mut self, item: &ast::OrderByExpr, ty: Type) -> Result<OrderItem> {
        let operand = self.operand(&item.expr)?;
        let value = self.typing.typed(operand, ty)?;
        check_comparable(value.ty()).map(|()| directed(value, item))
    }

    /// The target that each key names. One that is not among the first `width`, the select list, is added after them.
    pub(super) fn sort_targets<'e>(
        &mut self,
        keys: impl IntoIterator<Item = &'e ast::Expr>,
        targets: &mut Vec<Target>,
        width: usize,
    ) -> Result<Vec<usize>> {
        let mut places = Vec::new();
        for key in keys {
            places.push(match Target::find(&targets[..width], key, "ORDER BY")? {
                Some(place) => place,
                None => {
                    let value = self.expr(key)?;
                    targets.iter().position(|target| target.value == value).unwrap_or_else(|| {
                        targets.push(Target::new(String::new(), value));
                        targets.len() - 1
                    })
                }
            });
            check_comparable(targets[places[places.len() - 1]].value.ty()).map_err(blame(key))?;
        }
        Ok(places)
    }

    /// Notes the `DISTINCT ON` of the `SELECT` at this position, if its `ORDER BY` lacks some of its keys and it inherits
    /// no order. Relaxed SQL then sorts by those keys too, unless that would change what a limit takes.
    pub(super) fn note_unordered_picks(
        &mut self,
        at: u32,
        plan: &Plan,
        width: usize,
        on: &[usize],
        places: &[usize],
        tail: &OrderAndLimit,
    ) {
        let inherits = decides_picks(plan, places);
        if let Some(notes) = self.switches.notes()
            && !(inherits || on.iter().all(|place| places.contains(place)))
            && (places.is_empty() || !tail.limits())
        {
            notes.unordered_picks.push((at, width));
        }
    }

    /// Of the rows that agree on the columns at the places `on`, keeps the first in the order of those at `places`. The `SELECT` is `at`
    /// this position.
    pub(super) fn distinct_on(
        &mut self,
        (plan, at): (Plan, u32),
        columns: &[Column],
        width: usize,
        on: &[usize],
        places: &[usize],
        tail: &OrderAndLimit,
    ) -> Result<Plan> {
        let leading = places.iter().take_while(|place| on.contains(place)).count();
        if leading < places.len() && !on.iter().all(|place| places[..leading].contains(place)) {
            let message = "SELECT DISTINCT ON expressions must match initial ORDER BY expressions";
            return Err(blame(&tail.order[leading].expr)(Error::new(Code::new(b"42P10"), message)));
        }
        if on.iter().all(|place| places.contains(place)) {
            self.switches.note_ties(tail.position, width);
        }
        let partition = on.iter().map(|place| columns[*place].into()).collect();
        let mut keys = WindowKeys { partition, order: tail.items(columns, places).split_off(leading) };
        // Ties are broken as relaxed SQL spells it out, unless a query further in has asked for an order.
        if keys.order.is_empty() && !places.is_empty() && !decides_picks(&plan, places) {
            keys.order = self.tie_breakers_among(&plan, &columns[..width]);
        }
        let (plan, number) = self.builder.ranked(plan, WindowFunction::RowNumber, &keys, columns)?;
        let is_first = boolean_call(Function::LessOrEqual, vec![number.into(), bigint(1)]);
        let switch = self.switches.removal(OperatorKind::DistinctOn, Some(at), "DISTINCT ON");
        Ok(plan.filter(vec![Expr::any(switch.into_iter().chain([is_first]))]))
    }

    fn tie_breakers_among(&self, plan: &Plan, columns: &[Column]) -> Vec<OrderItem> {
        let with_values = self.builder.with_values(plan, columns.to_vec());
        with_values.into_iter().map(|column| OrderItem::ascending(column.into())).collect()
    }

    /// Sorts by the columns at `places` and then by the others among the first `width`, limits, and keeps only those. The
    /// [members of runs](unsorted_members) come last, in their own order.
    pub(super) fn finish(
        &mut self,
        mut plan: Plan,
        columns: &[Column],
        width: usize,
        places: &[usize],
        tail: &OrderAndLimit,
    ) -> Result<Plan> {
        let [offset, mut count] = self.offset_and_count(tail)?;
        let order = tail.items(columns, places);
        if tail.with_ties {
            plan = self.first_with_ties(plan, order.clone(), &offset, &count)?;
            count = Expr::null(Type::Int8);
        }
        let mut keys = Vec::new();
        let is_inherited = tail.inherits_order(&plan);
        if is_inherited {
            if tail.consumer == Consumer::Client && tail.count.is_some() && tail.offset.is_none() {
                limit_branches(&mut plan, &count);
                limit_runs(&mut plan, &count, &mut self.builder)?;
            }
            let read = columns.iter().copied().collect();
            keys = order_for_reader(&mut plan, read, Twins::Together, &mut self.builder);
        }
        if is_inherited || !order.is_empty() || (tail.limits() && tail.consumer != Consumer::Client) {
            let members = unsorted_members(&plan, columns, width, places);
            let (later, others): (Vec<_>, Vec<_>) = (self.tie_breakers_among(&plan, &columns[..width]).into_iter())
                .partition(|item| !item.value.columns().is_disjoint(&members));
            let written = Vec::from_iter(order.iter().map(|item| item.value.clone()));
            let of_runs = match members.is_empty() {
                true => vec![],
                false => {
                    order_for_reader(&mut plan, columns.iter().copied().collect(), Twins::Together, &mut self.builder)
                }
            };
            let of_runs = of_runs.into_iter().map(|SortKey { column, descending, nulls_first }| OrderItem {
                value: column.into(),
                descending,
                nulls_first,
            });
            for OrderItem { value, descending, nulls_first } in
                order.into_iter().chain(others).chain(of_runs).chain(later).unique_by(|item| item.value.clone())
            {
                let is_written = written.contains(&value);
                let column = self.builder.materialize(&mut plan, vec![canonical(value)])[0];
                if is_written {
                    self.builder.tie_breakers.remove(&column);
                } else if keys.iter().all(|key: &SortKey| key.column != column) {
                    self.builder.tie_breakers.insert(column);
                }
                keys.push(SortKey { column, descending, nulls_first });
            }
            // Ties show where a limit cuts through them, which may be one of a query further out.
            if is_inherited && tail.limits() {
                self.switches.note_inherited_order();
            } else if !is_inherited && tail.shows_ties() {
                self.switches.note_ties(tail.position, width);
            }
        }
        if let Some(first) = keys.first().map(|key| key.column) {
            let (whole, tie_breakers) = (&mut self.builder.whole, &self.builder.tie_breakers);
            if tail.order.is_empty() && tail.count.is_some() {
                whole.unasked_sorts.insert(first);
            } else if !tail.order.is_empty() && !tail.limits() && tail.consumer == Consumer::Query && plan.can_fail() {
                let written = keys.iter().map(|key| key.column).filter(|key| !tie_breakers.contains(key));
                whole.idle_sorts.insert(first, written.collect());
            }
            plan = Plan::Sort { input: Box::new(plan), keys: keys.into_iter().unique_by(|key| key.column).collect() };
        }
        if tail.limits() {
            plan = Plan::Limit { input: Box::new(plan), offset, count };
        }
        Ok(plan.keep(columns[..width].to_vec()))
    }

    /// The rows up to the last that a limit takes, and that row's peers.
    fn first_with_ties(&mut self, plan: Plan, order: Vec<OrderItem>, offset: &Expr, count: &Expr) -> Result<Plan> {
        let keys = WindowKeys { partition: Vec::new(), order };
        let (plan, rank) = self.builder.ranked(plan, WindowFunction::Rank, &keys, &[])?;
        let offset = Expr::call(Function::Coalesce, vec![offset.clone(), bigint(0)])?;
        let after_offset = Expr::call(Function::Subtract, vec![rank.into(), offset])?;
        let is_reached = boolean_call(Function::LessOrEqual, vec![after_offset, count.clone()]);
        let takes_any = boolean_call(Function::Greater, vec![count.clone(), bigint(0)]);
        Ok(plan.filter(vec![Expr::any([is_null(count.clone()), Expr::all([takes_any, is_reached])])]))
    }

    /// NULL for one that is absent.
    pub(super) fn offset_and_count(&mut self, tail: &OrderAndLimit) -> Result<[Expr; 2]> {
        let offset = self.row_count(tail.offset, "OFFSET")?;
        let count = match tail.count {
            None => return Ok([offset, Expr::null(Type::Int8)]),
            Some(None) => bigint(1),
            Some(count) => self.row_count(count, "LIMIT")?,
        };
        Ok(self.switches.droppable_limit(tail.limit_position, [offset, count]))
    }

    fn row_count(&mut self, written: Option<&ast::Expr>, clause: &'static str) -> Result<Expr> {
        let Some(written) = written else { return Ok(Expr::null(Type::Int8)) };
        let operand = self.within(Scope::default(), Clause::Plain(clause), |binder| binder.operand(written))?;
        let count = self.typing.typed(operand, Type::Int8)?;
        let error = if !count.columns().is_empty() {
            Error::unsupported(format_args!("a column in {clause}"))
        } else if !count.ty().is_number() && !count.ty().is_float() {
            let message = format!("argument of {clause} must be type bigint, not type {}", count.ty().name());
            Error::new(Code::TYPE_MISMATCH, message)
        } else {
            match self.typing.estimated(count.cast(Type::Int8)?)? {
                Expr::Literal(exact::Value::Int(..0), _) => {
                    let code = if clause == "LIMIT" { b"2201W" } else { b"2201X" };
                    Error::new(Code::new(code), format!("{clause} must not be negative"))
                }
                count => return Ok(count),
            }
        };
        Err(blame(written)(error))
    }
}

/// The members of runs that keep their order under an `ORDER BY` of the columns at these places. The first `width` columns are shown.
pub(super) fn unsorted_members(rows: &Plan, columns: &[Column], width: usize, sorted_by: &[usize]) -> Columns {
    if sorted_by.is_empty() {
        return Columns::new();
    }
    open_members(rows, &sorted_by.iter().map(|place| columns[*place]).collect(), &columns[..width])
}

/// Whether a `DISTINCT ON` that is sorted by the targets at these places takes the first of tied rows as they come.
pub(super) fn decides_picks(rows: &Plan, sorted_by: &[usize]) -> bool {
    let order = Order::of(rows);
    order.origin == Origin::Sort || order.has_runs || (sorted_by.is_empty() && order.shows())
}

/// The value, in the direction that the item gives.
fn directed(value: Expr, item: &ast::OrderByExpr) -> OrderItem {
    let descending = item.options.asc == Some(false);
    OrderItem { value, descending, nulls_first: item.options.nulls_first.unwrap_or(descending) }
}
