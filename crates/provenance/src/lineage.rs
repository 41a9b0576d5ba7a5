//! Lineage: which rows of a table fed some rows of a query's result.
//!
//! The query is rewritten so that each of its rows appears beside every row of the table that went into it, as in
//! Glavic and Alonso's Perm. Filters and joins just carry the table's columns along. An operator that looks at several
//! rows at once is run as it was, and its result is joined back to the rows that it looked at: a group to its members.
//! If nothing above needs what such an operator computes, it is left out, so a question about a group's key is a plain
//! filter that can reach the scan.
//!
//! A window's row is fed by its own input row, and not by the others in its frame. Nothing feeds a `NOT EXISTS`.

use std::collections::HashMap;

use algebra::{ColumnStatistics, Fresh, JoinKind, Plan, SortKey, Source, Sources};
use exact::{Column, Columns, Expr, Function, Result, Type};
use language::{FEEDS_NOTHING, Table};

use crate::twins::Twins;

/// The rows of `table` that fed the plan's, each as often as the table has it. The result is optimised.
///
/// The plan has been bound for tracing. `edited` turns a plan over the stored tables into one over the tables that are meant.
/// It `may_have_twins` unless [`test_for_twins`] has found none.
pub fn lineage(
    plan: &Plan,
    table: &Table,
    may_have_twins: bool,
    edited: impl Fn(Plan) -> Plan,
    sources: &Sources,
) -> Result<Plan> {
    let source = Source::Named(table.name.clone());
    let mut fresh = Fresh::after([plan]);
    let mut row: Vec<_> = table.columns.iter().map(|column| fresh.column(column.ty)).collect();
    let mut tracer = Tracer { source: &source, row: &row, fresh };
    if let Some(rows) = tracer.carried_through_a_limit(plan) {
        return algebra::optimize(edited(rows.keep(row)), sources);
    }
    let mut fresh = tracer.fresh;
    let mut twins = Twins { table, fresh: &mut fresh };
    let plan = twins.told_apart(plan.clone())?;
    let mut sizes = sources.clone();
    if twins.are_read_in(&plan) {
        row.push(fresh.column(Type::Int8));
        let twin_numbers = ColumnStatistics { distinct: 1, nullable: false, range: None };
        sizes.entry(source.clone()).and_modify(|statistics| statistics.columns.push(twin_numbers));
    }
    let mut tracer = Tracer { source: &source, row: &row, fresh };
    let branches = tracer.traced(&plan, &Columns::new());
    let mut fresh = tracer.fresh;

    // A row may have fed several, and two rows may be the same. So the traced rows only pick among the table's own.
    let own: Vec<_> = row.iter().map(|column| fresh.column(column.ty)).collect();
    let fed: Vec<_> = row.iter().map(|column| fresh.column(column.ty)).collect();
    let to_own: HashMap<_, _> = row.iter().copied().zip(own.iter().copied()).collect();
    // What is known of the stored rows need not hold of the edited ones.
    for column in sizes.values_mut().flat_map(|statistics| &mut statistics.columns) {
        (column.nullable, column.range) = (true, None);
    }
    let mut narrowing = vec![];
    let mut inputs = vec![];
    for branch in branches {
        let mut branch = branch.keep(row.clone());
        branch.walk_mut(&mut |node| {
            if let Plan::Scan { source: Source::Named(name), .. } = node {
                name.retain(|character| character != FEEDS_NOTHING);
            }
        });
        let mut conditions = conditions_on(&algebra::optimize(branch.clone(), &sizes)?, &row);
        conditions.rename(&to_own);
        narrowing.push(Expr::all(conditions.exprs().into_iter().cloned()));
        inputs.push(branch.renumbered(&mut fresh));
    }
    let rows = Plan::Scan { source, columns: own.iter().copied().enumerate().collect() };
    let traced = match inputs.is_empty() {
        true => Plan::Values { columns: fed.clone(), rows: vec![] },
        false => Plan::Union { inputs, columns: fed.clone() },
    };
    let rows = rows.filter(vec![Expr::any(narrowing)]).join(JoinKind::Semi, traced, same(&own, &fed));
    let rows =
        Twins { table, fresh: &mut fresh }.numbered(rows.keep(own[..table.columns.len()].to_vec()), may_have_twins)?;
    algebra::optimize(edited(rows), sources)
}

/// If [`lineage`] would number the table's twins, which takes a sort for each scan: a plan that has a row if there are any.
pub fn test_for_twins(plan: &Plan, table: &Table) -> Result<Option<Plan>> {
    let source = Source::Named(table.name.clone());
    let mut fresh = Fresh::after([plan]);
    let row: Vec<_> = table.columns.iter().map(|column| fresh.column(column.ty)).collect();
    let mut tracer = Tracer { source: &source, row: &row, fresh };
    if tracer.carried_through_a_limit(plan).is_some() {
        return Ok(None);
    }
    let mut twins = Twins { table, fresh: &mut tracer.fresh };
    let told_apart = twins.told_apart(plan.clone())?;
    twins.are_read_in(&told_apart).then(|| twins.any()).transpose()
}

/// A filter with those conditions of the plan that come straight after the scan of `row`, and cannot fail.
fn conditions_on(plan: &Plan, row: &[Column]) -> Plan {
    let mut found = vec![];
    plan.walk(&mut |node| {
        if let Plan::Filter { input, conditions } = node
            && matches!(**input, Plan::Scan { .. })
            && input.columns().iter().any(|column| row.contains(column))
        {
            found.extend(conditions.iter().filter(|condition| !condition.can_fail()).cloned());
        }
    });
    Plan::unit().filter(found)
}

fn same(left: &[Column], right: &[Column]) -> Vec<Expr> {
    let same = |(a, b): (&Column, &Column)| Expr::Call {
        function: Function::Same,
        args: vec![(*a).into(), (*b).into()],
        ty: Type::Bool,
    };
    left.iter().zip(right).map(same).collect()
}

struct Tracer<'a> {
    source: &'a Source,
    /// The columns that carry the table's row.
    row: &'a [Column],
    fresh: Fresh,
}

impl Tracer<'_> {
    fn carried_through_a_limit(&mut self, plan: &Plan) -> Option<Plan> {
        plan.contains(&|node| matches!(node, Plan::Limit { .. })).then(|| self.carried(plan))?
    }

    /// The plan with the table's row beside each of its own, if each comes from just one. A limit is then seen to take one
    /// of two rows that are alike, without the cost of numbering them.
    fn carried(&mut self, plan: &Plan) -> Option<Plan> {
        let input = match plan {
            Plan::Scan { .. } => return self.traced(plan, &Columns::new()).pop(),
            Plan::Keep { input, .. } => return self.carried(input),
            Plan::Filter { input, .. }
            | Plan::Extend { input, .. }
            | Plan::Sort { input, .. }
            | Plan::Limit { input, .. } => self.carried(input)?,
            _ => return None,
        };
        let mut operator = plan.clone();
        *operator.inputs_mut().remove(0) = input;
        if let Plan::Sort { keys, .. } = &mut operator {
            keys.extend(self.row.iter().copied().map(SortKey::ascending));
        }
        Some(operator)
    }

    /// For each scan of the table, the plan's rows beside those that fed them through that scan. Each result has the
    /// traced row and those of the plan's columns that are `needed`.
    fn traced(&mut self, plan: &Plan, needed: &Columns) -> Vec<Plan> {
        let with = |more: &mut dyn Iterator<Item = Column>| needed.iter().copied().chain(more).collect::<Columns>();
        let is_needed = plan.defines().iter().any(|column| needed.contains(column));
        match plan {
            Plan::Scan { source, columns } if source == self.source => {
                let scan =
                    Plan::Scan { source: source.clone(), columns: self.row.iter().copied().enumerate().collect() };
                vec![columns.iter().fold(scan, |scan, (position, own)| scan.extend(*own, self.row[*position].into()))]
            }
            Plan::Scan { .. } | Plan::Values { .. } => vec![],
            Plan::Keep { input, .. } | Plan::Sort { input, .. } => self.traced(input, needed),
            Plan::Extend { input, .. } | Plan::Aggregate { input, .. } | Plan::Window { input, .. } if !is_needed => {
                self.traced(input, needed)
            }
            Plan::Filter { input, .. }
            | Plan::Extend { input, .. }
            | Plan::Series { input, .. }
            | Plan::Vary { input, .. } => {
                let over = |input: Plan| plan.clone().map_inputs(|_| Ok(input.clone())).expect("nothing fails");
                self.traced(input, &with(&mut plan.reads().into_iter())).into_iter().map(over).collect()
            }
            Plan::Aggregate { input, keys, .. } => self.joined_back(plan, input, keys),
            Plan::Limit { input, .. } | Plan::Window { input, .. } => self.joined_back(plan, input, &input.columns()),
            Plan::Union { inputs, columns } => {
                let mut branches = vec![];
                for input in inputs {
                    let pairs: Vec<_> =
                        columns.iter().zip(input.columns()).filter(|(own, _)| needed.contains(own)).collect();
                    let renamed =
                        |rows: Plan| pairs.iter().fold(rows, |rows, (own, inner)| rows.extend(**own, (*inner).into()));
                    branches.extend(
                        self.traced(input, &pairs.iter().map(|(_, inner)| *inner).collect()).into_iter().map(renamed),
                    );
                }
                branches
            }
            Plan::Join { kind, left, right, on } => {
                let needed = with(&mut plan.reads().into_iter());
                let keeping_left = if *kind == JoinKind::Full { JoinKind::Left } else { *kind };
                let from_left = self.traced(left, &needed).into_iter();
                let mut branches: Vec<_> =
                    from_left.map(|rows| rows.join(keeping_left, (**right).clone(), on.clone())).collect();
                let from_right = self.traced(right, &needed).into_iter();
                branches.extend(from_right.filter_map(|rows| {
                    let left = (**left).clone();
                    match kind {
                        JoinKind::Anti => None,
                        JoinKind::Full => Some(rows.join(JoinKind::Left, left, on.clone())),
                        JoinKind::Mark(mark) => {
                            Some(left.join(JoinKind::Inner, rows, on.clone()).extend(*mark, true.into()))
                        }
                        _ => Some(left.join(JoinKind::Inner, rows, on.clone())),
                    }
                }));
                branches
            }
        }
    }

    /// The traced rows of the operator's input, each joined to the rows of its result that agree with it on `keys`.
    fn joined_back(&mut self, operator: &Plan, input: &Plan, keys: &[Column]) -> Vec<Plan> {
        let result = operator.renumbered(&mut self.fresh);
        let copies: HashMap<_, _> = operator.columns().into_iter().zip(result.columns()).collect();
        let on = same(keys, &keys.iter().map(|key| copies[key]).collect::<Vec<_>>());
        let joined = |rows: Plan| {
            let rows = rows.join(JoinKind::Inner, result.clone(), on.clone());
            operator.defines().into_iter().fold(rows, |rows, own| rows.extend(own, copies[&own].into()))
        };
        self.traced(input, &keys.iter().copied().collect()).into_iter().map(joined).collect()
    }
}
