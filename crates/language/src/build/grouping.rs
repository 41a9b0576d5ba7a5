//! `GROUP BY`, with grouping sets and the aggregates that need their values in order.
//!
//! Several sets are one grouping of more rows. Each row is paired with every set, and the keys that the set lacks are
//! made NULL. So that this multiplies little, the rows are first grouped by all the keys. For `ROLLUP (region, plan)`:
//!
//! ```sql
//! SELECT CASE WHEN set IN (0, 1) THEN region END, CASE WHEN set IN (0) THEN plan END, sum(subtotal)
//! FROM (SELECT region, plan, sum(amount) AS subtotal FROM bills GROUP BY 1, 2), (VALUES (0), (1), (2)) sets(set)
//! GROUP BY set, 1, 2
//! ```
//!
//! The table is read once, and a capture folds its terms under the inner grouping as it would under any other.

use std::collections::BTreeSet;

use algebra::{JoinKind, Plan};
use exact::{Aggregate, Code, Column, Error, Expr, Fold, Function, Members, Result, Type, Value, WindowCall};

use super::PlanBuilder;
use super::expr::{any_value, boolean_call, is_null};
use super::synonyms::with_values;
use super::window::{OrderItem, WindowKeys, Windows};

/// The aggregates of one query.
#[derive(Default)]
pub struct Aggregates {
    pub folds: Vec<(Column, Aggregate)>,
    /// Each gives its result in one row of the group, from which one of the folds picks it up.
    pub ordered_sets: Windows,
    /// The calls of `grouping`, each with its arguments.
    pub groupings: Vec<(Column, Vec<Expr>)>,
}

/// The keys of `GROUP BY`, and which of them each set has.
#[derive(Default)]
pub struct GroupingSets {
    pub keys: Vec<Expr>,
    /// For each key, the place of the output column that it is, if it is one. Only that tells equal keys apart.
    pub outputs: Vec<Option<usize>>,
    /// The other spellings that keys were listed in, each with its key.
    pub respelt: Vec<(Expr, Expr)>,
    /// There is at least one.
    pub sets: Vec<BTreeSet<usize>>,
}

impl Aggregates {
    /// Whether the query has none.
    pub fn is_empty(&self) -> bool {
        self.folds.is_empty() && self.groupings.is_empty()
    }

    /// The column of a fold. One that is written twice is computed once.
    pub fn fold(&mut self, builder: &mut PlanBuilder, aggregate: Aggregate) -> Column {
        if let Some((column, _)) = self.folds.iter().find(|(_, known)| *known == aggregate) {
            return *column;
        }
        let column = builder.column(aggregate.ty);
        self.folds.push((column, aggregate));
        column
    }

    /// The columns of an aggregate over a group's rows in this order: below the groups, and above them.
    pub fn ordered_set(
        &mut self,
        builder: &mut PlanBuilder,
        order: Vec<OrderItem>,
        call: WindowCall,
    ) -> (Column, Column) {
        let result = self.ordered_sets.add(builder, &WindowKeys { partition: Vec::new(), order }, call, None);
        (result, self.fold(builder, any_value(result.into())))
    }

    /// The column of `grouping` of these keys.
    pub fn grouping(&mut self, builder: &mut PlanBuilder, keys: Vec<Expr>) -> Column {
        if let Some((column, _)) = self.groupings.iter().find(|(_, known)| *known == keys) {
            return *column;
        }
        let column = builder.column(Type::Int4);
        self.groupings.push((column, keys));
        column
    }

    /// Whether the result of one is among these columns.
    pub fn has_result_among(&self, read: &[Column]) -> bool {
        let mut own =
            self.folds.iter().map(|(column, _)| column).chain(self.groupings.iter().map(|(column, _)| column));
        own.any(|column| read.contains(column))
    }

    /// What is computed for each row.
    pub fn arguments_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.folds.iter_mut().map(|(_, fold)| &mut fold.argument).chain(self.ordered_sets.exprs_mut())
    }
}

impl GroupingSets {
    /// For each set, what `grouping` of these keys is: a bit for each, which is 1 if the set lacks it.
    pub fn bit_masks(&self, arguments: &[Expr]) -> Result<Vec<Expr>> {
        let places: Option<Vec<usize>> =
            arguments.iter().map(|argument| self.keys.iter().position(|key| key == argument)).collect();
        let message = "arguments to GROUPING must be grouping expressions of the associated query level";
        let places = places.ok_or_else(|| Error::new(Code::GROUPING, message))?;
        let mask = |set: &BTreeSet<usize>| places.iter().fold(0, |mask, key| mask * 2 + i64::from(!set.contains(key)));
        Ok(self.sets.iter().map(mask).map(Expr::integer).collect())
    }
}

/// Some columns that have one value for each set.
type BySet = Vec<(Column, Vec<Expr>)>;

impl PlanBuilder {
    /// The groups, with the columns of the aggregates and of `by_set`. Also gives the column that shows each key.
    pub fn group(
        &mut self,
        mut plan: Plan,
        grouping: GroupingSets,
        mut aggregates: Aggregates,
        by_set: BySet,
    ) -> Result<(Plan, Vec<Column>)> {
        let GroupingSets { keys, sets, .. } = grouping;
        let mut keys = self.materialize(&mut plan, keys);
        if sets.len() == 1 && aggregates.ordered_sets.is_empty() {
            return self.group_by_columns(plan, keys, sets, aggregates, by_set);
        }
        let (values, shown) = self.spell_ahead(&mut plan, &mut keys, &mut aggregates.folds);
        let (groups, mut keys) = self.group_by_columns(plan, keys, sets, aggregates, by_set)?;
        let mut groups = with_values(groups, values);
        for (key, shown) in keys.iter_mut().zip(shown).filter_map(|(key, shown)| Some((key, shown?))) {
            let args = vec![is_null((*key).into()), Expr::null(key.ty), shown.into()];
            *key = self.compute(&mut groups, Expr::call(Function::Case, args)?);
        }
        Ok((groups, keys))
    }

    fn group_by_columns(
        &mut self,
        mut plan: Plan,
        keys: Vec<Column>,
        sets: Vec<BTreeSet<usize>>,
        mut aggregates: Aggregates,
        by_set: BySet,
    ) -> Result<(Plan, Vec<Column>)> {
        if sets.len() == 1 {
            aggregates.ordered_sets.partition_by(&keys);
            let rows = self.windows(plan, aggregates.ordered_sets, &[])?;
            let (groups, keys) = self.group_by_value(rows, &keys, aggregates.folds);
            return Ok((
                by_set.into_iter().fold(groups, |groups, (column, mut values)| groups.extend(column, values.remove(0))),
                keys,
            ));
        }

        let Aggregates { mut folds, mut ordered_sets, .. } = aggregates;
        let mut of_no_rows = vec![Value::Null; folds.len()];
        if ordered_sets.is_empty() {
            plan = self.subtotals(plan, keys.clone(), &mut folds, &mut of_no_rows);
        }
        let mut labels = vec![(0..sets.len() as i64).map(Expr::integer).collect()];
        labels.extend(by_set.iter().map(|(_, values)| values.clone()));
        let label_row = |set: usize| labels.iter().map(|values: &Vec<Expr>| values[set].clone()).collect::<Vec<_>>();
        let mut all_keys: Vec<_> = labels.iter().map(|_| self.column(Type::Int4)).collect();
        let table_of_sets = Plan::Values { columns: all_keys.clone(), rows: (0..sets.len()).map(label_row).collect() };
        plan = plan.join(JoinKind::Inner, table_of_sets, Vec::new());
        for (place, key) in keys.iter().enumerate() {
            let value = masked(*key, place, &sets, all_keys[0])?;
            all_keys.extend(self.materialize(&mut plan, vec![value]));
        }
        ordered_sets.partition_by(&all_keys);
        plan = self.windows(plan, ordered_sets, &[])?;

        // The empty set has its group even if there is no row. A row that adds nothing to any fold sees to that.
        let neutral_row = |set: usize| {
            let nulls = keys.iter().map(|key| Expr::null(key.ty));
            let arguments = folds
                .iter()
                .zip(&of_no_rows)
                .map(|((_, fold), value)| Expr::Literal(value.clone(), fold.argument.ty()));
            label_row(set).into_iter().chain(nulls).chain(arguments).collect()
        };
        let rows: Vec<Vec<Expr>> = (0..sets.len()).filter(|set| sets[*set].is_empty()).map(neutral_row).collect();
        if !rows.is_empty() {
            let values =
                all_keys.iter().copied().map(Expr::from).chain(folds.iter().map(|(_, fold)| fold.argument.clone()));
            let own = self.materialize(&mut plan, values.collect());
            let neutral = Plan::Values { columns: own.iter().map(|column| self.column(column.ty)).collect(), rows };
            plan = self.union(vec![plan.keep(own), neutral]);
            all_keys = plan.columns();
            let arguments = all_keys.split_off(labels.len() + keys.len());
            folds.iter_mut().zip(arguments).for_each(|((_, fold), argument)| fold.argument = argument.into());
        }
        let (groups, mut labels) = self.group_by_value(plan, &all_keys, folds);
        let keys = labels.split_off(1 + by_set.len());
        let named = by_set.iter().zip(&labels[1..]);
        Ok((named.fold(groups, |groups, ((column, _), label)| groups.extend(*column, (*label).into())), keys))
    }

    /// Groups by all keys, and changes the folds into those that merge such groups. The argument of a `DISTINCT` fold
    /// becomes a further key. A count that has become a sum gets 0 as its argument's value `of_no_rows`.
    fn subtotals(
        &mut self,
        mut plan: Plan,
        mut keys: Vec<Column>,
        folds: &mut [(Column, Aggregate)],
        of_no_rows: &mut [Value],
    ) -> Plan {
        let mut partials = Vec::new();
        for ((_, fold), neutral) in folds.iter_mut().zip(of_no_rows) {
            if fold.distinct {
                let value = self.materialize(&mut plan, vec![fold.argument.clone()])[0];
                keys.extend((!keys.contains(&value)).then_some(value));
                fold.argument = value.into();
                continue;
            } else if fold.fold == Fold::Count {
                *neutral = Value::Int(0);
            }
            let partial = self.column(fold.ty);
            let merge = fold.merge(partial.into());
            partials.push((partial, std::mem::replace(fold, merge)));
        }
        plan.aggregate(keys, partials)
    }
}

/// The key at this place, but NULL where the set whose number is in `set_number` lacks it.
fn masked(key: Column, place: usize, sets: &[BTreeSet<usize>], set_number: Column) -> Result<Expr> {
    let having: Members =
        sets.iter().zip(0..).filter(|(set, _)| set.contains(&place)).map(|(_, number)| Value::Int(number)).collect();
    if having.len() == sets.len() {
        return Ok(key.into());
    }
    let has_key = boolean_call(Function::In(having), vec![set_number.into()]);
    Expr::call(Function::Case, vec![has_key, key.into(), Expr::null(key.ty)])
}
