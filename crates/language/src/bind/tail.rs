//! `ON CONFLICT DO UPDATE` and `RETURNING`. Each is a query over the tables as they are before the statement.

use algebra::{JoinKind, Plan, Source};
use exact::{Column, Expr, Function, Result};

use super::Binder;
use super::declared::Declared;
use super::scope::{Clause, Columns, Scope};
use crate::syntax::{Step, Verb, When};
use crate::{BoundMerge, Field, Name, Query, Table};

/// The source from which these queries read the rows of an `INSERT`, which have all of the table's columns. No relation has that name.
pub const PROPOSED: &str = "\u{1}proposed rows";

type Assignments = Vec<(Column, Expr)>;

/// The positions of a table's columns in which no two rows may agree.
#[derive(Clone, Default)]
pub struct UniqueKey {
    pub positions: Vec<usize>,
    pub are_nulls_distinct: bool,
}

impl Binder<'_> {
    /// What `DO UPDATE` does to the stored rows that have the key of a proposed one, if the statement has that. Each pair ends with the whole new row.
    pub fn update_on_conflict(&mut self, step: &Step, table: &Table, key: &UniqueKey) -> Result<Option<BoundMerge>> {
        let update = step.tail.on_conflict.as_ref().and_then(|clause| clause.update.as_ref());
        let Some(Verb::Update { set, condition, .. }) = update else { return Ok(None) };
        self.in_any_way(step, |binder| {
            binder.start_plan();
            let mut row = binder.row_of(table);
            let (stored, mut scope) = binder.changed_rows(step, table, &row, &[], None)?;
            let (proposed, excluded) = binder.proposed(table);
            let test = if key.are_nulls_distinct { Function::Equal } else { Function::Same };
            let on =
                key.positions.iter().map(|at| Expr::call(test.clone(), vec![row[*at].into(), excluded[*at].1.clone()]));
            let pairs = stored.join(JoinKind::Inner, proposed, on.collect::<Result<_>>()?);
            scope.append(Scope::of(Some(Name { text: "excluded".into(), position: step.position }), excluded))?;

            let when = When { condition: condition.clone(), action: None };
            let (mut pairs, choice) = binder.chosen(pairs, &scope, &[when], &[Some(0)])?;
            let set = binder.within(scope, Clause::Scenario, |binder| binder.assignments(set, table))?;
            let (set, values): (Vec<_>, Vec<_>) = set.into_iter().unzip();
            let computed = binder.computed(&mut pairs, values)?;
            let old_key = Vec::from_iter(key.positions.iter().map(|position| row[*position].into()));
            set.iter().zip(&computed).for_each(|(position, column)| row[*position] = *column);
            let values = old_key.into_iter().chain([choice]).chain(computed.into_iter().chain(row).map(Expr::from));
            let columns = binder.builder.materialize(&mut pairs, values.collect());
            let (pairs, reads) = (binder.finish_plan(pairs.keep(columns))?, key.positions.clone());
            Ok(Some(BoundMerge { pairs, reads, actions: vec![set.clone()], set, inserted: vec![] }))
        })
    }

    /// What `RETURNING` gives, if the statement has that. An `INSERT` has to be given the rows that it has stored. Any other finds its rows again, and
    /// gives one for each partner that a row has in `FROM` or `USING`, if it reads the partners.
    pub fn returning(&mut self, step: &Step, table: &Table) -> Result<Option<Query>> {
        if !step.returns_rows() {
            return Ok(None);
        }
        self.in_any_way(step, |binder| {
            binder.start_plan();
            let (mut rows, scope, set) = binder.written_rows(step, table)?;
            let targets =
                binder.within(scope, Clause::Row("RETURNING"), |binder| binder.targets(&step.tail.returning))?;
            let (new, values): (Vec<_>, Vec<_>) = set.into_iter().unzip();
            if let Plan::Join { kind: kind @ JoinKind::Inner, right, .. } = &mut rows {
                let partners = right.columns();
                let needs_partner = |value: &Expr| {
                    binder.subqueries.has_subquery(value) || value.columns().iter().any(|it| partners.contains(it))
                };
                if !values.iter().chain(targets.iter().map(|target| &target.value)).any(needs_partner) {
                    *kind = JoinKind::Semi;
                }
            }
            for (column, value) in new.into_iter().zip(binder.computed(&mut rows, values)?) {
                rows = rows.extend(column, value.into());
            }
            let columns = binder.computed(&mut rows, targets.iter().map(|target| target.value.clone()).collect())?;
            let fields =
                targets.into_iter().map(|it| Field { declared: it.declared, ..Field::new(it.name, it.value.ty()) });
            Ok(Some(Query { fields: fields.collect(), plan: binder.finish_plan(rows.keep(columns))? }))
        })
    }

    /// The rows that the statement writes, their names as it leaves them, and the new columns among those, which have yet to be computed.
    fn written_rows(&mut self, step: &Step, table: &Table) -> Result<(Plan, Scope, Assignments)> {
        let (set, from, condition) = match &step.verb {
            Verb::Update { set, from, condition } => (&set[..], from, condition),
            Verb::Delete { using, condition } => (&[][..], using, condition),
            _ => {
                let (rows, named) = self.proposed(table);
                return Ok((rows, Scope::of_target(step, named), vec![]));
            }
        };
        let row = self.row_of(table);
        let (rows, mut scope) = self.changed_rows(step, table, &row, from, condition.as_ref())?;
        let set = self.within(scope.clone(), Clause::Scenario, |binder| binder.assignments(set, table))?;
        let new = self.row_of(table);
        set.iter().for_each(|(position, _)| scope.replace(row[*position], new[*position]));
        Ok((rows, scope, set.into_iter().map(|(position, value)| (new[position], value)).collect()))
    }

    /// A new column for each of the table's, which is declared as that is.
    fn row_of(&mut self, table: &Table) -> Vec<Column> {
        let row = Vec::from_iter(table.columns.iter().map(|column| self.builder.column(column.ty)));
        row.iter().zip(&table.columns).for_each(|(column, own)| self.declarations.set(*column, Declared::of(own)));
        self.declarations.set_text_types(table, |position| row[position]);
        row
    }

    fn proposed(&mut self, table: &Table) -> (Plan, Columns) {
        let row = self.row_of(table);
        let named = table.columns.iter().zip(&row).map(|(own, column)| (own.name.clone(), (*column).into())).collect();
        (self.builder.scan(Source::Named(PROPOSED.into()), row, &[]), named)
    }
}
