//! An earlier version of a table, read with the columns of today. And the reverse, for [a stored text](AsStored).
//!
//! A scan shows all of today's columns in their places, so a `*`, an alias and an outer name mean what they would on the table itself.
//! A column that the version cannot give is an error only if the finished plan depends on it.

use std::collections::BTreeMap;

use algebra::{JoinKind, Plan, Source};
use exact::{Column, Error, Expr, Result, Type};

use super::Binder;
use super::scope::{Columns, Scope};
use crate::{AsStored, Table, TableColumn};

/// Until its plan is finished, a scan has such a column at this position, plus its place among those shown.
const FIRST_LACKING: usize = 1 << 32;
/// The same for one that only a stored text has, plus its place among the [`Lost`].
const FIRST_LOST: usize = 2 * FIRST_LACKING;

/// The errors of the columns that stored texts have, and their items lack.
#[derive(Default)]
pub(super) struct Lost {
    errors: Vec<Error>,
    /// Whether one's type is not known, and what it is then taken for, if not for a text.
    is_untyped: bool,
    stand_in: Option<Type>,
    /// Those that are in no scan, each with its error's place. To name one is to need it.
    unscanned: BTreeMap<Column, usize>,
}

/// One of the columns that a relation shows in `FROM`.
#[derive(Clone)]
pub struct Shown {
    pub name: String,
    pub ty: Type,
    pub not_null: bool,
    /// Of the relation's own column that has its values, or why none has.
    pub position: Result<usize>,
    /// The error for calling it by its name, whether or not its values are needed.
    pub if_named: Option<Error>,
}

impl Shown {
    pub fn of(column: &TableColumn, position: Result<usize>) -> Shown {
        Shown { name: column.name.clone(), ty: column.ty, not_null: column.not_null, position, if_named: None }
    }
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
                column = self.builder.compute(&mut plan, self.typing.dates.cast(column.into(), *ty)?);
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

    /// Fails if a name has been found to mean this value, which is that of a column that must not be [named](Shown::if_named).
    pub(super) fn check_may_be_named(&self, name: &str, value: &Expr) -> Result<()> {
        let Expr::Column(column) = value else { return Ok(()) };
        let shown = self.builder.lacking.get(column).and_then(|(of, place)| self.relations.shown(of)?.get(*place));
        shown.filter(|it| it.name == name).and_then(|it| it.if_named.clone()).map_or(Ok(()), Err)
    }

    /// The row that a plain change of this relation sees, and the errors of the columns that it lacks. Those are numbered after the table's own.
    pub(super) fn changed_row(&self, name: &str, table: &Table) -> (Columns, Vec<Error>) {
        let Some(shown) = self.relations.shown(name) else { return (Scope::row_of(table), vec![]) };
        if !self.relations.is_stored_name(name) {
            let own = shown.iter().filter_map(|it| it.position.as_ref().ok());
            return (own.map(|at| (table.columns[*at].name.clone(), table.column(*at).into())).collect(), vec![]);
        }
        let (mut row, mut lacking) = (Columns::new(), vec![]);
        for Shown { name, ty, position, .. } in shown {
            let column = position.as_ref().map(|position| table.column(*position)).unwrap_or_else(|error| {
                lacking.push(error.clone());
                Column { id: (table.columns.len() + lacking.len() - 1) as u32, ty: *ty }
            });
            row.push((name.clone(), column.into()));
        }
        (row, lacking)
    }

    /// The `stored` columns of a relation that has these `now`. Its plan gains those that are lost.
    pub(super) fn as_stored(&mut self, plan: &mut Plan, now: &Columns, stored: &AsStored) -> Result<Columns> {
        let (mut columns, mut lost) = (Columns::new(), vec![]);
        let now = stored.before_renames(now);
        for (name, ty) in &stored.columns {
            // Namesakes go by their order, while there are as many.
            let found = Vec::from_iter(now.iter().filter(|it| it.0 == *name));
            if found.len() == stored.columns.iter().filter(|it| it.0 == *name).count() {
                columns.push(found[columns.iter().filter(|it| it.0 == *name).count()].clone());
                continue;
            }
            let (column, error) =
                (self.builder.column(ty.or(self.lost.stand_in).unwrap_or(Type::Text)), stored.lost(name));
            self.lost.is_untyped |= ty.is_none();
            let place = self.lost.errors.iter().position(|known| *known == error).unwrap_or_else(|| {
                self.lost.errors.push(error);
                self.lost.errors.len() - 1
            });
            self.builder.lacking.insert(column, Default::default());
            lost.push((FIRST_LOST + place, column));
            columns.push((name.clone(), column.into()));
        }
        let mut node = plan;
        while !lost.is_empty() {
            node = match node {
                Plan::Scan { columns, .. } => {
                    columns.extend(lost);
                    break;
                }
                Plan::Keep { input, columns } => {
                    columns.extend(lost.iter().map(|(_, column)| *column));
                    input
                }
                Plan::Sort { input, .. } | Plan::Extend { input, .. } => input,
                // No scan can carry them through a view's operators.
                rows => {
                    *rows =
                        lost.iter().fold(rows.take(), |rows, (_, column)| rows.extend(*column, Expr::null(column.ty)));
                    self.lost
                        .unscanned
                        .extend(lost.into_iter().map(|(position, column)| (column, position - FIRST_LOST)));
                    break;
                }
            };
        }
        Ok(columns)
    }

    /// Binds a whole plan. An error of types may come from a lost column's stand-in, so others are tried.
    pub(super) fn with_fitting_stand_ins<T>(&mut self, bind: impl Fn(&mut Self) -> Result<T>) -> Result<T> {
        let (typing, first_switch) = (self.typing.clone(), self.subqueries.first_switch);
        let first = bind(self);
        if !self.lost.is_untyped || !first.as_ref().is_err_and(AsStored::may_come_from_a_type) {
            return first;
        }
        for ty in [Type::Int4, Type::Date, Type::Timestamp, Type::Bool, Type::Interval, Type::Uuid] {
            self.start_again(typing.clone(), first_switch);
            self.lost.stand_in = Some(ty);
            let bound = bind(self);
            self.lost.stand_in = None;
            if bound.as_ref().err().is_none_or(AsStored::is_lost) {
                return bound;
            }
        }
        first
    }

    /// Whether a column of the plan has only the values of the `lacking` one at this place in this relation, or a NULL that fits it.
    pub(super) fn copies_lacking(&self, plan: &Plan, column: Column, lacking: &(String, usize)) -> bool {
        let pads = |node: &Plan| match node {
            Plan::Join { kind: JoinKind::Left, right, .. } => right.columns().contains(&column),
            Plan::Join { kind: JoinKind::Full, .. } => node.columns().contains(&column),
            _ => false,
        };
        if self.relations.shown(&lacking.0).is_some_and(|all| all[lacking.1].not_null) && plan.contains(&pads) {
            return false;
        }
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
        if let Some(place) = self.scopes.mentions.iter().find_map(|used| self.lost.unscanned.get(&used.column)) {
            return Err(self.lost.errors[*place].clone());
        }
        let is_lacking = |(position, _): &(usize, Column)| *position >= FIRST_LACKING;
        if !plan.contains(&|node| matches!(node, Plan::Scan { columns, .. } if columns.iter().any(is_lacking))) {
            return Ok(plan);
        }
        algebra::prune(plan.clone().keep(needed)).rewrite(&mut |node| {
            if let Plan::Scan { source: Source::Named(name), columns } = &node
                && let Some((position, _)) = columns.iter().find(|column| is_lacking(column))
            {
                if let Some(place) = position.checked_sub(FIRST_LOST) {
                    return Err(self.lost.errors[place].clone());
                }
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
