//! Computing a subquery of a select list in `FROM` only for the rows that the outer query reads it for.
//!
//! ```sql
//! SELECT q FROM (SELECT d, (SELECT max(x) FROM u WHERE u.id = 10 / t.d) AS q FROM t) s WHERE d <> 0
//! ```
//!
//! PostgreSQL [pulls up](super::pull_up) that select list, and so never divides by zero. We have joined the subquery by
//! the time that we see the outer query. So a column with a subquery that can fail keeps its *recipe*, which is its value
//! as it was before that join. Where the outer query has dropped rows, or reads the column behind a guard, it follows the
//! recipe again. The first join is pruned if nothing else reads it.
//!
//! A *plain* value that can fail has a recipe too, for where the outer query's own subqueries or its outer joins hide it
//! from the optimiser and from [`super::pull_up`].

use std::collections::HashMap;

use algebra::{JoinKind, Plan};
use exact::{Column, Columns, Expr, Result};

use super::decorrelate::SubqueryKind;
use super::expr::{is_null_when_padded, substitute};
use super::repeatable::unsteady_columns;
use super::{PlanBuilder, defined_in};

/// An expression whose subqueries are not yet joined to anything.
#[derive(Clone)]
pub struct Recipe {
    pub value: Expr,
    /// Each with the column that stands in for it, in `value` or in what another of them asks.
    pub subqueries: Vec<(Column, Plan, SubqueryKind)>,
    /// Whether only the value itself can fail, and no join of a subquery, even in the recipe of a column that it reads.
    pub is_plain: bool,
}

/// Where a column is read.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Use {
    EveryRow,
    Guarded,
    /// Inside a subquery that is guarded, or in what is compared with its rows.
    InGuardedSubquery,
}

/// What a plan does to its rows after it has computed a column.
#[derive(Clone, Copy, Default)]
struct Since {
    drops_rows: bool,
    tests_existence: bool,
    /// Whether a filter reads the column, so that its first computation stays in any case.
    filters_by_it: bool,
    /// Whether the column is on the side of a left join that is padded.
    pads: bool,
}

impl Recipe {
    /// Makes it read other columns.
    pub(super) fn rename(&mut self, renamed: &HashMap<Column, Column>) {
        let columns = renamed.iter().map(|(old, new)| (*old, Expr::from(*new))).collect();
        substitute(&mut self.value, &columns);
        for (stand_in, rows, kind) in &mut self.subqueries {
            *stand_in = renamed.get(stand_in).copied().unwrap_or(*stand_in);
            rows.rename(renamed);
            kind.expr_mut().into_iter().for_each(|asked| substitute(asked, &columns));
        }
    }

    /// Whether it is NULL where the row is that the plan computes `column` from.
    fn is_strict(&self, plan: &Plan, column: Column) -> bool {
        let is_there = |node: &Plan| {
            matches!(node, Plan::Extend { input, column: defined, .. }
            if *defined == column && is_null_when_padded(&self.value, &input.columns()))
        };
        self.subqueries.is_empty() && plan.contains(&is_there)
    }

    fn columns_read(&mut self) -> Columns {
        let mut read = self.value.columns();
        for (_, rows, kind) in &mut self.subqueries {
            rows.walk(&mut |node| read.extend(node.exprs().into_iter().flat_map(Expr::columns)));
            read.extend(kind.expr_mut().into_iter().flat_map(|asked| asked.columns()));
            defined_in(rows).iter().for_each(|own| _ = read.remove(own));
        }
        read
    }
}

impl PlanBuilder {
    /// Has a column of the plan keep its recipe, and gives the column that does.
    pub fn keep_recipe(&mut self, plan: &mut Plan, mut column: Column, recipe: Recipe) -> Column {
        if self.ignores_recipes || recipe.value == column.into() {
            return column;
        } else if !recipe.subqueries.is_empty() {
            // It may be a column of a join, and a recipe holds from where its column is computed.
            self.pullable.insert(column);
            column = self.compute(plan, column.into());
        }
        self.recipes.insert(column, recipe);
        column
    }

    /// The recipes that these columns have.
    pub fn recipes_of(&self, columns: impl IntoIterator<Item = Column>) -> impl Iterator<Item = &Recipe> {
        columns.into_iter().filter_map(|column| self.recipes.get(&column))
    }

    /// Has these columns computed only where they are defined.
    pub fn forget_recipes(&mut self, columns: &[Column]) {
        columns.iter().for_each(|column| _ = self.recipes.remove(column));
    }

    /// A copy of the recipe of a column of `plan`, if following it could spare some rows. The plan then hands on all
    /// that the recipe reads.
    pub(super) fn recipe_for(&mut self, plan: &mut Plan, column: Column, usage: Use) -> Result<Option<Recipe>> {
        let Some(recipe) = self.recipes.get(&column) else { return Ok(None) };
        let spares_rows = hand_on(plan, column, &Columns::new()).is_some_and(|since| match recipe.is_plain {
            // On a padded row the column is NULL, so the value has to be too.
            _ if since.pads => recipe.is_plain && recipe.is_strict(plan, column),
            true => usage == Use::InGuardedSubquery || (since.drops_rows && since.tests_existence),
            false => !since.filters_by_it && (usage != Use::EveryRow || since.drops_rows),
        });
        if !spares_rows || !self.has_copies_to_spare() {
            return Ok(None);
        }
        let (mut recipe, mut widened) = (recipe.clone(), plan.clone());
        let read = recipe.columns_read();
        hand_on(&mut widened, column, &read);
        let visible = widened.columns();
        if defined_in(plan).iter().any(|own| read.contains(own) && !visible.contains(own)) {
            return Ok(None);
        }
        self.count_copy_of(&recipe.value)?;
        *plan = widened;
        self.has_followed_a_recipe = true;
        let mut renamed = HashMap::new();
        for (stand_in, rows, _) in &mut recipe.subqueries {
            let copy = self.copy_plan(rows)?;
            self.computed_twice.extend([&*rows, &copy].into_iter().flat_map(unsteady_columns));
            renamed.extend(rows.columns().into_iter().zip(copy.columns()));
            renamed.insert(*stand_in, self.column(stand_in.ty));
            *rows = copy;
        }
        recipe.rename(&renamed);
        Ok(Some(recipe))
    }
}

/// Has the plan hand on those columns that are `read` from where it computes `column`. None, if its rows are not the ones
/// that the column was computed for.
fn hand_on(plan: &mut Plan, column: Column, read: &Columns) -> Option<Since> {
    let dropping = |since: Since| Since { drops_rows: true, ..since };
    match plan {
        Plan::Extend { column: defined, .. } if *defined == column => Some(Since::default()),
        Plan::Extend { input, .. } => hand_on(input, column, read),
        Plan::Filter { input, conditions } => {
            let since = dropping(hand_on(input, column, read)?);
            let reads_it = conditions.iter().any(|condition| condition.columns().contains(&column));
            Some(Since { filters_by_it: since.filters_by_it || reads_it, ..since })
        }
        Plan::Keep { input, .. } if read.is_empty() => hand_on(input, column, read),
        Plan::Keep { input, columns } => {
            let since = hand_on(input, column, read)?;
            let hidden = input.columns().into_iter().filter(|own| read.contains(own) && !columns.contains(own));
            columns.extend(hidden.collect::<Vec<_>>());
            Some(since)
        }
        Plan::Join { kind: JoinKind::Full, .. } => None,
        Plan::Join { kind, left, .. } if left.columns().contains(&column) => {
            let since = hand_on(left, column, read)?;
            Some(Since {
                drops_rows: since.drops_rows || !matches!(kind, JoinKind::Left | JoinKind::Mark(_)),
                tests_existence: since.tests_existence || kind.is_existence_test(),
                ..since
            })
        }
        Plan::Join { kind: JoinKind::Inner, right, .. } => hand_on(right, column, read).map(dropping),
        Plan::Join { kind: JoinKind::Left, right, .. } => {
            hand_on(right, column, read).map(|since| Since { pads: true, ..dropping(since) })
        }
        _ => None,
    }
}
