//! The values that some changed rows have, and the other rows that share them.

use algebra::{Distribution, Estimate, JoinKind, Plan, same_value_as};
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type, Value, Vector};
use itertools::Itertools;

use super::Refresh;
use super::restrict::{Listed, outside, restricted};
use crate::build::{is_empty, is_null, same};
use crate::rows::Rows;

/// A condition lists no more values than this, and gives their range instead.
const LISTED_MAX: u64 = 100_000;
/// A holder is sent only its own part of a list of distribution keys. Beside such a list, no other is worth sending that is longer than this.
const SENT_TO_ALL_MAX: usize = 256;
/// Rows are narrowed down by so many conditions, each of which must leave no more than this share.
const CONDITIONS_MAX: usize = 3;
const SHARE_LEFT_MAX: f64 = 0.5;

/// Different combinations of some values.
#[derive(Clone)]
pub(super) struct Keys {
    /// Over the rows that are looked for.
    pub values: Vec<Expr>,
    rows: Rows,
    /// Gives the same rows.
    held: Plan,
    /// The condition for just these, if they are a list.
    listed: Option<Expr>,
}

impl Keys {
    pub fn count(&self) -> usize {
        self.rows.count
    }

    /// The same combinations, of other values that have the same types.
    pub fn of(self, values: Vec<Expr>) -> Keys {
        let listed = self.listed.map(|_| Listed::of(&self.rows.columns[0], true).has(&values[0]));
        Keys { values, listed, ..self }
    }

    /// Some of its values, in each combination.
    pub fn project(&self, values: &[Expr]) -> Option<Rows> {
        let column = |value| Some(self.rows.columns[self.values.iter().position(|own| own == value)?].clone());
        Some(Rows { count: self.rows.count, columns: values.iter().map(column).collect::<Option<_>>()? })
    }

    /// The plan's rows that have none of the combinations.
    pub fn others(&self, plan: Plan) -> Plan {
        match &self.listed {
            _ if self.count() == 0 => plan,
            Some(listed) => outside(plan, std::slice::from_ref(listed)),
            None => self.joined(plan, JoinKind::Anti),
        }
    }

    fn joined(&self, plan: Plan, kind: JoinKind) -> Plan {
        let on = self.values.iter().zip(self.held.columns()).map(|(value, own)| same(value.clone(), own.into()));
        plan.join(kind, self.held.clone(), on.collect())
    }
}

impl Refresh<'_> {
    /// From the first columns of rows that differ in them.
    pub(super) fn keys(&mut self, mut rows: Rows, values: Vec<Expr>) -> Result<Keys> {
        rows.columns.truncate(values.len());
        let columns = Vec::from_iter(values.iter().map(|value| self.fresh.column(value.ty())));
        let is_list = matches!(&columns[..], [one] if !one.ty.has_synonyms())
            && rows.count as u64 <= self.thresholds.shrink(LISTED_MAX);
        let listed = is_list.then(|| Listed::of(&rows.columns[0], true).has(&values[0]));
        Ok(Keys { held: self.held(rows.clone(), &columns)?, values, rows, listed })
    }

    /// From rows that may repeat.
    pub(super) fn distinct_keys(&mut self, rows: &Rows, values: Vec<Expr>) -> Result<Keys> {
        let mut numbering = ::keys::numbering::Keys::new(rows.count);
        rows.columns.iter().filter(|_| rows.count > 0).for_each(|column| numbering.push_vector(column));
        self.keys(rows.take(&numbering.number().firsts), values)
    }

    /// Those that the rows of these parts have.
    pub(super) async fn keys_in(&mut self, parts: Vec<Plan>, values: Vec<Expr>) -> Result<Keys> {
        let columns = Vec::from_iter(values.iter().map(|value| self.fresh.column(value.ty())));
        let named =
            |part| columns.iter().zip(&values).fold(part, |part: Plan, (own, value)| part.extend(*own, value.clone()));
        let all = self.together(parts.into_iter().map(named).collect(), &columns);
        let rows = self.run(all.aggregate(columns, vec![])).await?;
        self.keys(rows, values)
    }

    /// The plan's rows that have one of the combinations.
    pub(super) fn among(&self, plan: Plan, keys: &Keys) -> Plan {
        match &keys.listed {
            Some(listed) if keys.count() > 0 => restricted(plan, vec![listed.clone()]),
            _ => keys.joined(self.around(plan, keys), JoinKind::Semi),
        }
    }

    /// Those rows and perhaps more, by conditions that let scans skip the rest.
    pub(super) fn around(&self, plan: Plan, keys: &Keys) -> Plan {
        if keys.count() == 0 || is_empty(&plan) {
            return Plan::Values { columns: plan.columns(), rows: vec![] };
        }
        let estimate = Estimate::of(&plan, self.editor.sources());
        let is_home = |value: &Expr| same_value_as(value).is_some_and(|column| self.is_distributed_by(&plan, column));
        let has_home = self.editor.nodes().is_some_and(|nodes| nodes > 1) && keys.values.iter().any(is_home);
        let condition = |(value, column): (&Expr, &Vector)| {
            let listed = (!value.ty().has_synonyms()).then(|| Listed::of(column, true))?;
            let share = Some(listed.count() as f64 / estimate.distinct(value)).filter(|it| *it <= SHARE_LEFT_MAX)?;
            if listed.count() as u64 <= self.thresholds.shrink(LISTED_MAX) {
                let is_sent_whole = listed.count() > self.thresholds.shrink(SENT_TO_ALL_MAX) && !is_home(value);
                return (!(has_home && is_sent_whole)).then(|| (share, listed.has(value)));
            }
            let present = column.values().filter(|value| has_ranges(column.ty) && !value.is_null());
            let (least, greatest) = present.minmax_by(Value::compare).into_option()?;
            Some((share, between(value, least, greatest, column.validity().is_some())))
        };
        let conditions = keys.values.iter().zip(&keys.rows.columns).filter_map(condition);
        let conditions = conditions.sorted_by(|a, b| a.0.total_cmp(&b.0)).take(CONDITIONS_MAX);
        restricted(plan, conditions.map(|(_, condition)| condition).collect())
    }

    fn is_distributed_by(&self, plan: &Plan, column: Column) -> bool {
        plan.contains(&|operator| {
            let Plan::Scan { source, columns } = operator else { return false };
            let distribution = self.editor.sources().get(source).map(|it| &it.distribution);
            matches!(distribution, Some(Distribution::Sharded { key: Some(key), .. }) if columns.contains(&(*key, column)))
        })
    }

    /// How many rows the plan has, and conditions for the ranges that some of these columns have in them.
    pub(super) async fn ranges(&mut self, plan: Plan, columns: &[Column]) -> Result<(u64, Vec<Expr>)> {
        let columns = Vec::from_iter(columns.iter().filter(|column| has_ranges(column.ty)).map(|it| Expr::from(*it)));
        let mut aggregates = vec![Aggregate::count_rows()];
        for (column, fold) in columns.iter().cartesian_product([Fold::Count, Fold::Min, Fold::Max]) {
            aggregates.push(Aggregate::new(fold, column.clone(), false)?);
        }
        let aggregates = aggregates.into_iter().map(|own| (self.fresh.column(own.ty), own)).collect();
        let row = self.run(plan.aggregate(vec![], aggregates)).await?;
        let mut values = row.columns.iter().map(|column| column.value(0));
        let rows = values.next().expect("they are counted");
        let condition = |(column, (count, least, greatest))| between(column, least, greatest, count != rows);
        let conditions = columns.iter().zip(values.tuples()).map(condition).collect();
        Ok((rows.digits().expect("a count is never NULL") as u64, conditions))
    }

    /// The places of those stored terms that `pick` leaves. It is given a scan of these columns.
    pub(super) async fn places(
        &mut self,
        columns: &[(usize, Column)],
        pick: impl FnOnce(&Self, Plan) -> Plan,
    ) -> Result<Rows> {
        let (left, places) = (self.editor.left(), [(); 2].map(|()| self.fresh.column(Type::Int8)));
        let stored = self.scan(&left, columns.iter().copied().chain((self.query.columns().len()..).zip(places)));
        self.run(pick(self, stored).keep(places.into())).await
    }

    /// Takes out the stored terms that have one of the combinations, or all of them, and gives a scan of these columns of theirs.
    pub(super) async fn take(&mut self, columns: &[(usize, Column)], keys: Option<&Keys>) -> Result<Plan> {
        let places = match keys {
            Some(keys) => Some(self.places(columns, |this, stored| this.among(stored, keys)).await?),
            None => None,
        };
        let taken = self.editor.take(places.as_ref());
        Ok(self.scan(&taken, columns.iter().copied()))
    }
}

fn has_ranges(ty: Type) -> bool {
    ty.is_integer() || ty.is_moment()
}

fn between(value: &Expr, least: Value, greatest: Value, has_null: bool) -> Expr {
    let end = |(function, end)| Expr::Call {
        function,
        args: vec![value.clone(), Expr::Literal(end, value.ty())],
        ty: Type::Bool,
    };
    let within = Expr::all([(Function::GreaterOrEqual, least), (Function::LessOrEqual, greatest)].map(end));
    Expr::any([within].into_iter().chain(has_null.then(|| is_null(value.clone()))))
}
