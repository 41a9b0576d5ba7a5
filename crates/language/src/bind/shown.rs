//! An earlier version of a table, read with the columns of today.
//!
//! A scan shows all of today's columns in their places, so a `*`, an alias and an outer name mean what they would on the table itself.
//! A column that the version cannot give is an error only if the finished plan depends on it.

use algebra::{Plan, Source};
use exact::{Column, Expr, Result, Type};

use super::Binder;

/// Until its plan is finished, a scan has such a column at this position, plus its place among those shown.
const FIRST_LACKING: usize = 1 << 32;

/// One of the columns that a relation shows in `FROM`.
#[derive(Clone)]
pub struct Shown {
    pub name: String,
    pub ty: Type,
    /// Of the relation's own column that has its values, or why none has.
    pub position: Result<usize>,
}

impl Binder<'_> {
    /// The rows of a relation whose own columns are `scanned`, and the name and the value of each that it shows.
    pub(super) fn scan_as_shown(
        &mut self,
        name: &str,
        scanned: &[Column],
        shown: &[Shown],
    ) -> Result<(Plan, Vec<(String, Expr)>)> {
        let (mut plan, sources) = self.scan_with_lacking(name, scanned, shown);
        let mut named = vec![];
        for (Shown { name, ty, .. }, mut column) in shown.iter().zip(sources) {
            if column.ty != *ty {
                column = self.builder.compute(&mut plan, Expr::from(column).cast(*ty)?);
            }
            named.push((name.clone(), column.into()));
        }
        Ok((plan, named))
    }

    /// The same, with the scan's column for each that is shown, in the relation's own type.
    pub(super) fn scan_with_lacking(&mut self, name: &str, scanned: &[Column], shown: &[Shown]) -> (Plan, Vec<Column>) {
        let (mut columns, mut sources) = (Vec::from_iter(scanned.iter().copied().enumerate()), vec![]);
        for (place, Shown { ty, position, .. }) in shown.iter().enumerate() {
            let source = position.as_ref().map_or_else(|_| self.builder.column(*ty), |position| scanned[*position]);
            if position.is_err() {
                columns.push((FIRST_LACKING + place, source));
                self.builder.lacking.insert(source, (name.to_owned(), place));
            }
            sources.push(source);
        }
        (Plan::Scan { source: Source::Named(name.to_owned()), columns }, sources)
    }

    /// Whether a column of the plan has only the values of the `lacking` one at this place in this relation.
    pub(super) fn copies_lacking(&self, plan: &Plan, column: Column, lacking: &(String, usize)) -> bool {
        self.builder.lacking.get(&column) == Some(lacking)
            || plan.contains(&|node| {
                let Plan::Union { inputs, columns } = node else { return false };
                let in_all =
                    |at: usize| inputs.iter().all(|input| self.copies_lacking(input, input.columns()[at], lacking));
                columns.iter().position(|own| *own == column).is_some_and(in_all)
            })
    }

    /// The plan with NULL for the columns that its relations lack. It fails if its rows or their `needed` columns depend on one.
    pub(super) fn without_lacking_columns(&self, mut plan: Plan, needed: Vec<Column>) -> Result<Plan> {
        let is_lacking = |(position, _): &(usize, Column)| *position >= FIRST_LACKING;
        if !plan.contains(&|node| matches!(node, Plan::Scan { columns, .. } if columns.iter().any(is_lacking))) {
            return Ok(plan);
        }
        algebra::prune(plan.clone().keep(needed)).rewrite(&mut |node| {
            if let Plan::Scan { source: Source::Named(name), columns } = &node
                && let Some((position, _)) = columns.iter().find(|column| is_lacking(column))
            {
                self.relations.shown(name).expect("it was scanned as shown")[position - FIRST_LACKING]
                    .position
                    .clone()?;
            }
            Ok(node)
        })?;
        plan.walk_mut(&mut |node| {
            if let Plan::Scan { columns, .. } = node {
                let lacking = Vec::from_iter(columns.extract_if(.., |column| is_lacking(column)));
                *node =
                    lacking.iter().fold(node.take(), |rows, (_, column)| rows.extend(*column, Expr::null(column.ty)));
            }
        });
        Ok(plan)
    }
}
