//! Changes that read other tables, through `FROM`, `USING`, subqueries or `INSERT … SELECT`.
//!
//! Each becomes the query that finds its rows. The changed table is scanned first, and everything else is joined to it.

use std::collections::{BTreeMap, BTreeSet};

use algebra::{JoinKind, Plan};
use exact::{Column, Expr, Function, Result};
use sqlparser::ast;

use super::Binder;
use super::change::{checked_for_null, inserted_positions};
use super::order::Consumer;
use super::qualify::in_order_of_cost;
use super::scope::{Clause, Scope};
use super::typing::Operand;
use crate::build::decorrelate::Decorrelator;
use crate::build::inherit::{Twins, inherited_order, is_listed, is_sorted};
use crate::syntax::{Inserted, Step, Verb};
use crate::{Declaration, Effect, Insert, JoinedChange, Table};

impl Binder<'_> {
    pub(super) fn joined_change(&mut self, step: &Step, table: &Table) -> Result<JoinedChange> {
        self.start_plan();
        self.rehearse(|binder| binder.joined_change(step, table))?;
        self.scopes.mentions.clear();
        let mut row = match step.returns_rows() {
            true => self.row_of(table),
            false => table.columns.iter().map(|column| self.builder.column(column.ty)).collect(),
        };
        let mut returned = None;
        let (rows, effect) = match &step.verb {
            Verb::Update { set, from, condition } => {
                let (mut rows, scope) = self.changed_rows(step, table, &row, from, condition.as_ref())?;
                let set = self.within(scope.clone(), Clause::Scenario, |binder| binder.assignments(set, table))?;
                let (positions, values): (Vec<_>, _) = set.into_iter().unzip();
                let set = Vec::from_iter(positions.into_iter().zip(self.computed(&mut rows, values)?));
                returned = self.returned(step, table, &mut rows, scope, (&row, &set))?;
                (rows, Effect::Update(set))
            }
            Verb::Delete { using, condition } => {
                let (mut rows, scope) = self.changed_rows(step, table, &row, using, condition.as_ref())?;
                returned = self.returned(step, table, &mut rows, scope, (&row, &[]))?;
                (rows, Effect::Delete)
            }
            Verb::Insert(insert) => {
                row.clear();
                let mut rows = self.new_rows(insert, table)?;
                // Of two rows with one key the first is stored, and `RETURNING` lists them as they came.
                if (step.conflict_target().is_some() || step.returns_rows()) && (is_sorted(&rows) || is_listed(&rows)) {
                    let columns = rows.columns();
                    let keys = inherited_order(&mut rows, Twins::Together, &mut self.builder);
                    rows = Plan::Sort { input: Box::new(rows), keys }.keep(columns);
                }
                (rows, Effect::Insert)
            }
            Verb::Merge(_) => unreachable!("a MERGE is more than one change"),
            Verb::Set(_) | Verb::Scenario => unreachable!("a SET changes no table, and names are written out first"),
        };
        let is_mentioned = |position: &usize| self.scopes.mentions.iter().any(|used| used.column == row[*position]);
        let mut reads = BTreeSet::from_iter((0..row.len()).filter(is_mentioned));
        let mut needed = match &effect {
            Effect::Update(set) => set.iter().map(|(_, column)| *column).collect(),
            Effect::Delete => vec![],
            Effect::Insert => rows.columns(),
        };
        needed.extend(returned.iter().flat_map(|it| &it.columns));
        let rows = self.finish_plan_for(rows, needed.clone())?;
        // `*` and a whole row mention no column.
        if returned.is_some() && !self.typing.describing {
            algebra::prune(rows.clone().keep(needed)).walk(&mut |node| {
                if let Plan::Scan { columns, .. } = node {
                    reads.extend(columns.iter().filter(|(at, column)| row.get(*at) == Some(column)).map(|(at, _)| *at));
                }
            });
        }
        let reads = reads.into_iter().collect();
        Ok(JoinedChange { table: table.name.clone(), effect, rows, row, reads, position: step.position, returned })
    }

    /// For a `SET` with subqueries: the parameter's place, and a plan for its one value. Absent if the capture lacks it.
    pub fn joined_setting(&mut self, step: &Step, of: &Declaration) -> Result<Option<(usize, Plan)>> {
        let place = of.parameters.iter().position(|parameter| parameter.name == step.target.text);
        let (Some(place), Verb::Set(Some(written))) = (place, &step.verb) else { return Ok(None) };
        let parameter = &of.parameters[place];
        let bind = |binder: &mut Self| {
            binder.start_plan();
            let operand = binder.within(Scope::default(), Clause::Scenario, |binder| binder.operand(written))?;
            let value = binder.typing.cast(operand, (parameter.ty, parameter.max_chars))?.cast(parameter.ty)?;
            let mut plan = Plan::unit();
            let columns = binder.computed(&mut plan, vec![value])?;
            binder.finish_plan(plan.keep(columns))
        };
        self.at_point_of(step, |binder| binder.with_recipes_if_they_fit(bind))
            .map(|plan| Some((place, plan)))
            .map_err(|error| step.blame(error))
    }

    /// The rows that pass `WHERE`, joined to the tables of `FROM` or `USING`, and the names that they bring.
    pub(super) fn changed_rows(
        &mut self,
        step: &Step,
        table: &Table,
        row: &[Column],
        from: &[ast::TableWithJoins],
        condition: Option<&ast::Expr>,
    ) -> Result<(Plan, Scope)> {
        let shown = self.relations.shown(&table.name);
        let (mut rows, sources) = self.scan_with_lacking(&table.name, row, shown.unwrap_or_default());
        let named: Vec<_> = match shown {
            Some(shown) => shown.iter().map(|it| &it.name).zip(&sources).collect(),
            None => table.columns.iter().map(|own| &own.name).zip(row).collect(),
        };
        let (named, row) = (named.into_iter().map(|(name, column)| (name.clone(), (*column).into())), rows.columns());
        let named = Vec::from_iter(named);
        let former = self.former_in_scan(&table.name, table, &rows, &named);
        let mut scope = Scope::of_target(step, named).with_former(former);
        self.declarations.set_text_types(table, |position| row[position]);
        let mut conditions = Vec::new();
        let (items, others) = self.listed_sources(from, &mut conditions)?;
        scope.append(others)?;
        let conjuncts = self.within(scope.clone(), Clause::Scenario, |binder| binder.conjuncts(condition, "WHERE"))?;
        conditions.extend(conjuncts.into_iter().map(|conjunct| conjunct.bound));

        let with_subqueries: Vec<_> = conditions.extract_if(.., |own| self.subqueries.has_subquery(own)).collect();
        let reads_only_row = |condition: &Expr| condition.columns().iter().all(|column| row.contains(column));
        let (own, on): (Vec<_>, Vec<_>) = conditions.into_iter().partition(reads_only_row);
        rows = rows.filter(vec![in_order_of_cost(self.typing.estimated(Expr::all(own))?, &self.written_costs)]);
        let mut items = items.into_iter();
        if let Some(first) = items.next() {
            let mut decorrelator = Decorrelator::new(&mut self.builder);
            let others = items
                .try_fold(first, |left, right| decorrelator.dependent_join(left, JoinKind::Inner, right, vec![]))?;
            rows = rows.join(JoinKind::Inner, others, on);
        }
        Ok((self.subqueries.filter(&mut self.builder, rows, with_subqueries)?, scope))
    }

    /// Adds a column for each value, with the subqueries that it needs. As in PostgreSQL, all are computed before any is
    /// checked for NULL.
    pub(super) fn computed(&mut self, rows: &mut Plan, mut values: Vec<Expr>) -> Result<Vec<Column>> {
        *rows = self.subqueries.attach(&mut self.builder, rows.take(), &mut values)?;
        for value in &mut values {
            let unchecked = match value {
                Expr::Call { function: Function::NotNull(_), args, .. } => &mut args[0],
                _ => value,
            };
            *unchecked = self.builder.compute(rows, unchecked.clone()).into();
        }
        let checked = |value| if let Expr::Column(column) = value { column } else { self.builder.compute(rows, value) };
        Ok(values.into_iter().map(checked).collect())
    }

    /// The rows that an `INSERT` adds, with all the table's columns.
    fn new_rows(&mut self, insert: &Insert, table: &Table) -> Result<Plan> {
        match &insert.rows {
            Inserted::Query(query) => {
                let mut query = self.rows(query, Consumer::Query)?;
                // A column that this version of the table lacks can take only its own values, which are sure to fit.
                while insert.columns.is_empty()
                    && let Some(place) = query.outputs.len().checked_sub(1).filter(|last| *last >= table.columns.len())
                    && let Some(Err(lack)) =
                        self.relations.shown(&table.name).and_then(|all| Some(&all.get(place)?.position))
                {
                    if !self.copies_lacking(&query.plan, query.outputs[place].column, &(table.name.clone(), place)) {
                        return Err(lack.clone());
                    }
                    query.outputs.pop();
                }
                let positions = inserted_positions(insert, table, [query.outputs.len()].into_iter())?;
                let mut given = Vec::new();
                for (position, output) in positions.into_iter().zip(query.outputs) {
                    let operand = output.untyped.map_or(Operand::Typed(output.column.into()), Operand::Untyped);
                    let column = &table.columns[position];
                    given.push((position, checked_for_null(self.typing.assign(operand, column)?, column)));
                }
                self.completed(query.plan, given, table)
            }
            Inserted::Values(rows) => {
                let positions = inserted_positions(insert, table, rows.iter().map(Vec::len))?;
                let mut inputs = Vec::new();
                for written in rows.iter() {
                    let given = self.within(Scope::default(), Clause::Scenario, |binder| {
                        binder.given_values(&positions, written, table)
                    })?;
                    inputs.push(self.completed(Plan::unit(), given, table)?);
                }
                let columns = table.columns.iter().map(|column| self.builder.column(column.ty)).collect();
                Ok(Plan::Union { inputs, columns })
            }
        }
    }

    /// One row of `VALUES`, each with its position in the table.
    pub(super) fn given_values(
        &mut self,
        positions: &[usize],
        written: &[Option<ast::Expr>],
        table: &Table,
    ) -> Result<Vec<(usize, Expr)>> {
        let given = self.given(written.iter().map(Option::as_ref))?;
        let value = |(position, given): (&usize, _)| Ok((*position, self.stored(given, &table.columns[*position])?));
        positions.iter().zip(given).map(value).collect()
    }

    /// Whole rows of the table: the values that are `given` for some positions, and defaults for the others.
    pub(super) fn completed(&mut self, mut rows: Plan, given: Vec<(usize, Expr)>, table: &Table) -> Result<Plan> {
        let mut given = BTreeMap::from_iter(given);
        let value = |(position, column)| given.remove(&position).map_or_else(|| self.stored_value(None, column), Ok);
        let values = table.columns.iter().enumerate().map(value).collect::<Result<Vec<_>>>()?;
        let columns = self.computed(&mut rows, values)?;
        Ok(rows.keep(columns))
    }
}
