//! Marking the places in a plan where scenarios act.

use std::collections::{BTreeSet, HashMap};

use algebra::{Fresh, Plan, Source, Vary};
pub use algebra::{Row, over};
use exact::{Column, Expr, Result, Type};
use itertools::Itertools;
use language::{Action, Class, Declaration, Table};

use crate::build::{is_true, name, only_if};
use crate::classes::{Classes, Line, inserting, on_table};
use crate::footprint::{Access, Footprint};
use crate::lift::PRESENT;
use crate::resolution::Resolution;

pub fn positions(expr: &Expr) -> impl Iterator<Item = usize> + use<> {
    expr.columns().into_iter().map(|column| column.id as usize)
}

pub fn fresh_row(table: &Table, positions: &BTreeSet<usize>, fresh: &mut Fresh) -> Row {
    positions.iter().map(|&position| (position, fresh.column(table.columns[position].ty))).collect()
}

pub fn scan(source: Source, row: &Row) -> Plan {
    Plan::Scan { source, columns: row.clone().into_iter().collect() }
}

/// Replaces each scan of a table by what the declared classes can make of it.
pub fn introduce(plan: Plan, declaration: &Declaration) -> Result<Plan> {
    let mut fresh = Fresh::after([&plan]);
    let varied = plan.rewrite(&mut |node| {
        Ok(match &node {
            Plan::Scan { source: Source::Named(table), columns } if on_table(declaration, table).next().is_some() => {
                varied(&declaration.tables[table], columns, declaration, &mut fresh)
            }
            _ => node,
        })
    })?;
    // By a value that scenarios can set, it would make live what is otherwise fixed.
    let sets = |node: &Plan| matches!(node, Plan::Vary { vary, .. } if !vary.after.is_empty());
    Ok(varied.without_narrowings(|rows| rows.contains(&sets)))
}

fn varied(table: &Table, wanted: &[(usize, Column)], declaration: &Declaration, fresh: &mut Fresh) -> Plan {
    let used: BTreeSet<usize> = wanted.iter().map(|(position, _)| *position).collect();
    let classes = affecting(&used, on_table(declaration, &table.name).collect());
    let variable: BTreeSet<usize> = classes.iter().flat_map(|(_, class)| class.readable()).collect();
    let scoped = classes.iter().filter_map(|(_, class)| class.scope.as_ref()).flat_map(positions);
    let row = fresh_row(table, &used.iter().chain(&variable).copied().chain(scoped).collect(), fresh);

    let (mut plan, captured) = match inserting(declaration, &table.name) {
        Some(_) => with_inserted(table, &row, fresh),
        None => (scan(Source::Named(table.name.clone()), &row), None),
    };
    // Inserted rows arrive with all later statements applied, so they are in no class's scope here.
    let mut named = HashMap::new();
    let mut scope_of = |class: &Class| {
        let scope = class.scope.as_ref().map(|scope| is_true(over(scope, &row)));
        let conditions: Vec<Expr> = captured.map(Expr::from).into_iter().chain(scope).collect();
        let condition = (!conditions.is_empty()).then(|| Expr::all(conditions))?;
        Some(*named.entry(condition.clone()).or_insert_with(|| name(&mut plan, condition, fresh)))
    };
    let scopes: Vec<_> = classes.iter().map(|(index, class)| (*index, scope_of(class))).collect();

    let changes = |position: &usize| classes.iter().any(|(_, class)| class.settable().contains(position));
    let after = fresh_row(table, &used.iter().copied().filter(changes).collect(), fresh);
    let mut before = vec![];
    for position in variable {
        // Rows that no class can touch need not be told apart, so what only the statements read is blanked in them.
        let readers = classes.iter().zip(&scopes).filter(|((_, class), _)| class.readable().contains(&position));
        let in_scope: Option<Vec<Expr>> =
            readers.map(|((_, class), (_, scope))| class.scope.as_ref().and(*scope).map(Expr::from)).collect();
        let value = match in_scope {
            Some(scopes) if !after.contains_key(&position) => {
                only_if(Expr::any(scopes.into_iter().unique()), row[&position].into())
            }
            _ => row[&position].into(),
        };
        before.push((position, name(&mut plan, value, fresh)));
    }
    if !classes.is_empty() {
        let deletes = classes.iter().any(|(_, class)| class.action == Action::Delete);
        let after = after.clone().into_iter().collect();
        let vary = Vary { table: table.name.clone(), classes: scopes, before, after, deletes };
        plan = Plan::Vary { input: Box::new(plan), vary };
    }
    plan.rename(
        &wanted.iter().map(|(position, column)| (*after.get(position).unwrap_or(&row[position]), *column)).collect(),
    );
    plan.keep(wanted.iter().map(|(_, column)| *column).collect())
}

/// The `UPDATE` and `DELETE` classes that can change the `used` columns, directly or by changing what another such
/// class reads.
fn affecting<'a>(used: &BTreeSet<usize>, classes: Vec<(usize, &'a Class)>) -> Vec<(usize, &'a Class)> {
    let mut seen = used.clone();
    loop {
        let shows = |class: &Class| class.action == Action::Delete || class.settable().iter().any(|p| seen.contains(p));
        let found: Vec<_> = classes.iter().copied().filter(|(_, class)| shows(class)).collect();
        let known = seen.len();
        seen.extend(found.iter().flat_map(|(_, class)| class.readable()));
        if seen.len() == known {
            return found;
        }
    }
}

/// The table's rows and the inserted ones, with a column that is true in the former.
fn with_inserted(table: &Table, row: &Row, fresh: &mut Fresh) -> (Plan, Option<Column>) {
    let mut branch = |source, captured: bool| {
        let own = fresh_row(table, &row.keys().copied().collect(), fresh);
        scan(source, &own).extend(fresh.column(Type::Bool), captured.into())
    };
    let inputs =
        vec![branch(Source::Named(table.name.clone()), true), branch(Source::Inserted(table.name.clone()), false)];
    let captured = fresh.column(Type::Bool);
    (Plan::Union { inputs, columns: row.values().copied().chain([captured]).collect() }, Some(captured))
}

/// Takes out of each `Vary` what is not `live`, so that the table's variables grow coarser. A `Vary` with nothing live is
/// left whole: it goes into a term query, from which a scenario can still recompute the terms.
///
/// Also returns what was taken out: the plan is no longer right for a scenario that does any of that.
pub fn bind_to_baseline(
    plan: Plan,
    live: &Footprint,
    declaration: &Declaration,
    fresh: &mut Fresh,
) -> Result<(Plan, Footprint)> {
    let mut bound = Footprint::default();
    let plan = plan.rewrite(&mut |node| {
        let Plan::Vary { mut input, mut vary } = node else { return Ok(node) };
        let acting: Classes = vary.classes.iter().map(|(class, _)| Line::Edit(*class)).collect();
        let allowed = Footprint::of_classes(acting.clone(), declaration);
        let kept = live.within(&acting);
        if kept.classes.is_empty() || kept == allowed {
            return Ok(Plan::Vary { input, vary });
        }
        bound.classes.extend(&allowed.classes - &kept.classes);
        bound.accesses.extend(&allowed.accesses - &kept.accesses);

        vary.classes.retain(|(class, _)| kept.classes.contains(&Line::Edit(*class)));
        let classes = || vary.classes.iter().map(|(class, _)| *class);
        let deletes = classes().any(|class| declaration.classes[class].action == Action::Delete);
        let is_set = |position| match position {
            PRESENT => deletes,
            _ => classes().any(|class| kept.accesses.contains(&Access::Sets { class, position })),
        };
        let resolution = |position| match position {
            PRESENT => Some(Resolution::Full),
            _ => classes().filter_map(|class| kept.resolution(class, position)).reduce(Resolution::and),
        };
        let captured: Row = vary.before.iter().copied().collect();
        let mut before = vec![];
        for &(position, column) in &vary.before {
            if let Some(resolution) = resolution(position) {
                before.push((position, name(&mut input, resolution.stand_in(column)?, fresh)));
            }
        }
        let (after, unchanged): (Vec<_>, Vec<_>) = vary.after.iter().partition(|(position, _)| is_set(*position));
        let plan = Plan::Vary { input, vary: Vary { before, after, deletes: vary.deletes && deletes, ..vary } };
        Ok(unchanged.into_iter().fold(plan, |plan, (position, column)| plan.extend(column, captured[&position].into())))
    })?;
    Ok((plan, bound))
}
