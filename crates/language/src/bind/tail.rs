//! Statements whose rows are stored, with the clauses that only those have: `ON CONFLICT DO UPDATE` and `RETURNING`. Their
//! subqueries read the tables as they are before the statement.

use algebra::{JoinKind, Plan, SortKey, Source};
use exact::{Column, Expr, Function, Result, Type};

use super::Binder;
use super::declared::Declared;
use super::scope::{Clause, Columns, Scope};
use crate::syntax::{Step, Verb, When};
use crate::{BoundMerge, BoundWrite, Field, Name, Query, Returned, Table};

/// The source from which these queries read the rows of an `INSERT`, which have all of the table's columns
/// and then a `bigint` that orders them as they were proposed. No relation has that name.
pub const PROPOSED: &str = "\u{1}proposed rows";

/// The positions of a table's columns in which no two rows may agree.
#[derive(Clone, Default)]
pub struct UniqueKey {
    pub positions: Vec<usize>,
    pub are_nulls_distinct: bool,
}

impl Binder<'_> {
    /// What a statement is to store in this table. `key` is the one that its `ON CONFLICT` names.
    pub fn write(&mut self, step: &Step, table: &Table, key: &UniqueKey) -> Result<BoundWrite> {
        self.typing.is_one_statement = true;
        Ok(match &step.verb {
            Verb::Merge(merge) => BoundWrite::Merge(self.merge(step, merge, table)?),
            Verb::Insert(_) => BoundWrite::Insert {
                proposed: self.change(step, table)?,
                on_conflict: self.update_on_conflict(step, table, key)?,
                returning: step.returns_rows().then(|| self.returning_of_insert(step, table)).transpose()?,
            },
            _ => BoundWrite::Edit(self.change(step, table)?),
        })
    }

    /// What `DO UPDATE` does to the stored rows that have the key of a proposed one, if the statement has that. Each pair ends with
    /// the whole new row, and the place of the proposed one.
    fn update_on_conflict(&mut self, step: &Step, table: &Table, key: &UniqueKey) -> Result<Option<BoundMerge>> {
        let update = step.tail.on_conflict.as_ref().and_then(|clause| clause.update.as_ref());
        let Some(Verb::Update { set, condition, .. }) = update else { return Ok(None) };
        self.in_any_way(step, |binder| {
            binder.start_plan();
            let mut row = binder.row_of(table);
            let (stored, mut scope) = binder.changed_rows(step, table, &row, &[], None)?;
            let (proposed, excluded, place) = binder.proposed(table);
            let test = if key.are_nulls_distinct { Function::Equal } else { Function::Same };
            let on =
                key.positions.iter().map(|at| Expr::call(test.clone(), vec![row[*at].into(), excluded[*at].1.clone()]));
            let pairs = stored.join(JoinKind::Inner, proposed, on.collect::<Result<_>>()?);
            scope.append(Scope::of(Some(Name { text: "excluded".into(), position: step.position }), excluded))?;

            let when = When { position: step.position, condition: condition.clone(), action: None };
            let (mut pairs, choice) = binder.chosen(pairs, &scope, &[when], &[Some(0)])?;
            let set = binder.within(scope, Clause::Scenario, |binder| binder.assignments(set, table))?;
            let (set, values): (Vec<_>, Vec<_>) = set.into_iter().unzip();
            let computed = binder.computed(&mut pairs, values)?;
            let old_key = Vec::from_iter(key.positions.iter().map(|position| row[*position].into()));
            set.iter().zip(&computed).for_each(|(position, column)| row[*position] = *column);
            let values = old_key
                .into_iter()
                .chain([choice])
                .chain(computed.into_iter().chain(row).chain([place]).map(Expr::from));
            let columns = binder.builder.materialize(&mut pairs, values.collect());
            let (pairs, reads) = (binder.finish_plan(pairs.keep(columns))?, key.positions.clone());
            Ok(Some(BoundMerge { pairs, reads, actions: vec![set.clone()], set, inserted: vec![] }))
        })
    }

    fn returning_of_insert(&mut self, step: &Step, table: &Table) -> Result<Query> {
        self.in_any_way(step, |binder| {
            binder.start_plan();
            let (mut rows, named, place) = binder.proposed(table);
            let Returned { fields, columns, .. } = binder.returning(step, &mut rows, Scope::of_target(step, named))?;
            let rows = Plan::Sort { input: Box::new(rows), keys: vec![SortKey::ascending(place)] };
            Ok(Query { fields, plan: binder.finish_plan(rows.keep(columns))? })
        })
    }

    /// Adds the `RETURNING` of an `UPDATE` or a `DELETE`, if it has one, to the rows that it changes. `scope` has the names of the
    /// stored `row`, of which some positions are `set` to other columns.
    pub(super) fn returned(
        &mut self,
        step: &Step,
        table: &Table,
        rows: &mut Plan,
        mut scope: Scope,
        (row, set): (&[Column], &[(usize, Column)]),
    ) -> Result<Option<Returned>> {
        if !step.returns_rows() {
            return Ok(None);
        }
        let new = self.row_of(table);
        for &(position, value) in set {
            *rows = rows.take().extend(new[position], value.into());
            scope.replace(row[position], new[position]);
        }
        self.returning(step, rows, scope).map(Some)
    }

    fn returning(&mut self, step: &Step, rows: &mut Plan, scope: Scope) -> Result<Returned> {
        let targets = self.within(scope, Clause::Row("RETURNING"), |binder| binder.targets(&step.tail.returning))?;
        let has_subquery = targets.iter().any(|target| self.subqueries.has_subquery(&target.value));
        let columns = self.computed(rows, targets.iter().map(|target| target.value.clone()).collect())?;
        let fields =
            targets.into_iter().map(|it| Field { declared: it.declared, ..Field::new(it.name, it.value.ty()) });
        Ok(Returned { fields: fields.collect(), columns, has_subquery })
    }

    /// A new column for each of the table's, which is declared as that is.
    pub(super) fn row_of(&mut self, table: &Table) -> Vec<Column> {
        let row = Vec::from_iter(table.columns.iter().map(|column| self.builder.column(column.ty)));
        row.iter().zip(&table.columns).for_each(|(column, own)| self.declarations.set(*column, Declared::of(own)));
        self.declarations.set_text_types(table, |position| row[position]);
        row
    }

    /// The rows of [`PROPOSED`], their names, and the column that orders them.
    fn proposed(&mut self, table: &Table) -> (Plan, Columns, Column) {
        let (row, place) = (self.row_of(table), self.builder.column(Type::Int8));
        let named = table.columns.iter().zip(&row).map(|(own, column)| (own.name.clone(), (*column).into())).collect();
        (self.builder.scan(Source::Named(PROPOSED.into()), [row, vec![place]].concat(), &[]), named, place)
    }
}
