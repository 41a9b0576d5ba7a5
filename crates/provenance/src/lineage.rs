//! Lineage: which rows of a table fed some rows of a query's result.
//!
//! The query is rewritten so that each of its rows appears beside every row of the table that went into it, as in
//! Glavic and Alonso's Perm. Filters and joins just carry the table's columns along. An operator that looks at several
//! rows at once is run as it was, and its result is joined back to the rows that it looked at: a group to its members.
//! If nothing above needs what such an operator computes, it is left out, so a question about a group's key is a plain
//! filter that can reach the scan.
//!
//! A window's row is fed by its own input row, and by those that its calls read. The latter are traced in two steps: from the result to
//! the window's rows, and from the rows of their frames to the table. Nothing feeds a `NOT EXISTS`.

use std::collections::HashMap;

use algebra::{ColumnStatistics, Fresh, JoinKind, Plan, SortKey, Source, Sources};
use exact::{Column, Columns, Expr, Function, Result, Type};
use language::{FEEDS_NOTHING, Table};

use crate::frames::Frame;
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
    crate::rounds::check_can_be_traced(plan)?;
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
    // What is known of the stored rows need not hold of the edited ones.
    for column in sizes.values_mut().flat_map(|statistics| &mut statistics.columns) {
        (column.nullable, column.range) = (true, None);
    }
    let mut tracer = Tracer { source: &source, row: &row, fresh };
    let branches = tracer.traced_with_frames(&plan, &used_in(plan.clone()), &sizes)?;
    let mut fresh = tracer.fresh;

    // A row may have fed several, and two rows may be the same. So the traced rows only pick among the table's own.
    let own: Vec<_> = row.iter().map(|column| fresh.column(column.ty)).collect();
    let fed: Vec<_> = row.iter().map(|column| fresh.column(column.ty)).collect();
    let to_own: HashMap<_, _> = row.iter().copied().zip(own.iter().copied()).collect();
    let mut narrowing = vec![];
    let mut inputs = vec![];
    for branch in branches {
        let branch = with_plain_names(branch.keep(row.clone()));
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

fn with_plain_names(mut plan: Plan) -> Plan {
    plan.walk_mut(&mut |node| {
        if let Plan::Scan { source: Source::Named(name), .. } = node {
            name.retain(|character| character != FEEDS_NOTHING);
        }
    });
    plan
}

/// The columns, at any depth, on which the plan's rows depend.
fn used_in(plan: Plan) -> Columns {
    let mut used = Columns::from_iter(plan.columns());
    algebra::prune(plan).walk(&mut |node| used.extend(node.reads()));
    used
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

pub(crate) struct Tracer<'a> {
    pub source: &'a Source,
    /// The columns that carry the table's row.
    pub row: &'a [Column],
    pub fresh: Fresh,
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

    /// Plans that have all the rows which fed the plan's, also through the frames of the windows whose results are `used`.
    fn traced_with_frames(&mut self, plan: &Plan, used: &Columns, sizes: &Sources) -> Result<Vec<Plan>> {
        let (mut branches, mut frames) = (self.traced(plan, &Columns::new()), vec![]);
        plan.walk(&mut |node| frames.extend(Frame::all_of(node, used)));
        frames.retain(|frame| frame.input.sources().contains(self.source));
        for frame in frames {
            let Some(rows) = self.rows_read_through(&frame, plan, sizes)? else { continue };
            let used = used_in(frame.input.clone().keep(frame.read.iter().copied().collect()));
            branches.extend(self.traced_with_frames(&rows, &used, sizes)?);
        }
        Ok(branches)
    }

    /// The rows in the frames of those of a window's rows that fed the plan's. These are traced as if they were a table's.
    fn rows_read_through(&mut self, frame: &Frame, plan: &Plan, sizes: &Sources) -> Result<Option<Plan>> {
        let (spanned, ends) = frame.with_spans(&mut self.fresh)?;
        let (source, columns, mut above) = (Source::Terms(0), spanned.columns(), plan.clone());
        above.walk_mut(&mut |node| {
            if matches!(node, Plan::Window { window, .. } if window == frame.window) {
                let own = node.columns();
                let columns = columns.iter().copied().enumerate().filter(|(_, column)| own.contains(column)).collect();
                *node = Plan::Scan { source: source.clone(), columns };
            }
        });
        let row = Vec::from_iter(columns.iter().map(|column| self.fresh.column(column.ty)));
        let mut tracer = Tracer { source: &source, row: &row, fresh: self.fresh.clone() };
        let branches = tracer.traced(&above, &Columns::new());
        self.fresh = tracer.fresh;

        let in_row: HashMap<_, _> = columns.iter().copied().zip(row.iter().copied()).collect();
        let keys = &frame.window.partition;
        let (mut spans, mut partitions) = (vec![], vec![]);
        for branch in branches {
            let mut branch = with_plain_names(branch.keep(row.clone()));
            let mut conditions = conditions_on(&algebra::optimize(branch.clone(), sizes)?, &row);
            conditions.rename(&in_row.iter().map(|(own, carried)| (*carried, *own)).collect());
            let is_on_keys = |condition: &&Expr| condition.columns().iter().all(|column| keys.contains(column));
            partitions.push(Expr::all(conditions.exprs().into_iter().filter(is_on_keys).cloned()));
            branch.walk_mut(&mut |node| match node {
                Plan::Scan { source: own, columns } if *own == source => {
                    let rows = spanned.renumbered(&mut self.fresh);
                    let copies = rows.columns();
                    let rows = columns.iter().fold(rows, |rows, (at, column)| rows.extend(*column, copies[*at].into()));
                    *node = rows.keep(node.columns());
                }
                _ => {}
            });
            for ends in &ends {
                let span = keys.iter().chain(ends).map(|column| in_row[column]);
                let (rows, copies) = span.fold((branch.clone(), vec![]), |(rows, copies), column| {
                    let copy = self.fresh.column(column.ty);
                    (rows.extend(copy, column.into()), [copies, vec![copy]].concat())
                });
                spans.push(rows.keep(copies).renumbered(&mut self.fresh));
            }
        }
        (!spans.is_empty()).then(|| frame.rows_in(spans, Expr::any(partitions), &mut self.fresh)).transpose()
    }

    /// For each scan of the table, the plan's rows beside those that fed them through that scan. Each result has the
    /// traced row and those of the plan's columns that are `needed`.
    pub(crate) fn traced(&mut self, plan: &Plan, needed: &Columns) -> Vec<Plan> {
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
            Plan::Limit { input, .. } if plan.is_fence() => {
                self.traced(input, needed).into_iter().map(Plan::fenced).collect()
            }
            Plan::Recursion { inputs, recursion } => {
                Vec::from_iter(self.through_rounds(plan, inputs, recursion).expect("its step has been closed before"))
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
        let joined = self.joiner(operator, keys);
        self.traced(input, &keys.iter().copied().collect()).into_iter().map(joined).collect()
    }

    /// What gives rows the other columns that the operator defines, from the rows of its result that agree with them on `keys`.
    pub(crate) fn joiner(&mut self, operator: &Plan, keys: &[Column]) -> impl Fn(Plan) -> Plan + use<> {
        let result = operator.renumbered(&mut self.fresh);
        let copies: HashMap<_, _> = operator.columns().into_iter().zip(result.columns()).collect();
        let on = same(keys, &keys.iter().map(|key| copies[key]).collect::<Vec<_>>());
        let others = Vec::from_iter(operator.defines().into_iter().filter(|own| !keys.contains(own)));
        move |rows: Plan| {
            let rows = rows.join(JoinKind::Inner, result.clone(), on.clone());
            others.iter().fold(rows, |rows, own| rows.extend(*own, copies[own].into()))
        }
    }
}
