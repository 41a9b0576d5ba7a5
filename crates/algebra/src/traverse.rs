//! Walking over plans, and copying them.

use std::collections::{BTreeSet, HashMap};

use exact::{Column, Columns, Expr, Result, ZoneRules};

use crate::{Fresh, JoinKind, Plan, Source, Window};

/// The shared and the mutable accessor differ only in their references.
macro_rules! inputs {
    ($plan:expr, $iter:ident, $unbox:ident) => {{
        let (left, right, many) = match $plan {
            Plan::Scan { .. } | Plan::Values { .. } => (None, None, [].$iter()),
            Plan::Filter { input, .. }
            | Plan::Extend { input, .. }
            | Plan::Keep { input, .. }
            | Plan::Aggregate { input, .. }
            | Plan::Window { input, .. }
            | Plan::Series { input, .. }
            | Plan::Sort { input, .. }
            | Plan::Limit { input, .. }
            | Plan::Vary { input, .. } => (Some(input.$unbox()), None, [].$iter()),
            Plan::Join { left, right, .. } => (Some(left.$unbox()), Some(right.$unbox()), [].$iter()),
            Plan::Union { inputs, .. } | Plan::Recursion { inputs, .. } => (None, None, inputs.$iter()),
        };
        left.into_iter().chain(right).chain(many)
    }};
}

macro_rules! exprs {
    ($plan:expr, $iter:ident, $exprs:ident) => {
        match $plan {
            Plan::Values { rows, .. } => rows.$iter().flatten().collect(),
            Plan::Filter { conditions, .. } | Plan::Join { on: conditions, .. } => conditions.$iter().collect(),
            Plan::Extend { value, .. } => vec![value],
            Plan::Aggregate { aggregates, .. } => {
                aggregates.$iter().map(|(_, exact::Aggregate { argument, .. })| argument).collect()
            }
            Plan::Window { window, .. } => window.calls.$iter().flat_map(|(_, call)| call.$exprs()).collect(),
            Plan::Series { series: exact::Series { start, stop, step, .. }, .. } => vec![start, stop, step],
            Plan::Limit { offset, count, .. } => vec![offset, count],
            _ => vec![],
        }
    };
}

impl Plan {
    /// The plans that this operator reads, the left one first.
    pub fn inputs(&self) -> Vec<&Plan> {
        self.each_input().collect()
    }

    /// As [`Plan::inputs`].
    pub fn inputs_mut(&mut self) -> Vec<&mut Plan> {
        self.each_input_mut().collect()
    }

    /// As [`Plan::inputs`], without a list.
    pub fn each_input(&self) -> impl Iterator<Item = &Plan> {
        governor::checkpoint();
        inputs!(self, iter, as_ref)
    }

    pub(crate) fn each_input_mut(&mut self) -> impl Iterator<Item = &mut Plan> {
        governor::checkpoint();
        inputs!(self, iter_mut, as_mut)
    }

    /// This operator's own expressions.
    pub fn exprs(&self) -> Vec<&Expr> {
        exprs!(self, iter, exprs)
    }

    /// As [`Plan::exprs`].
    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        exprs!(self, iter_mut, exprs_mut)
    }

    /// The columns of its inputs that this operator itself looks at.
    pub fn reads(&self) -> Columns {
        let mut columns = Columns::new();
        self.add_reads(&mut columns);
        columns
    }

    pub(crate) fn add_reads(&self, columns: &mut impl Extend<Column>) {
        for expr in self.exprs() {
            expr.walk(&mut |part| {
                if let Expr::Column(column) = part {
                    columns.extend([*column]);
                }
            });
        }
        match self {
            Plan::Keep { columns: keys, .. } | Plan::Aggregate { keys, .. } => columns.extend(keys.iter().copied()),
            Plan::Sort { keys, .. } => columns.extend(keys.iter().map(|key| key.column)),
            Plan::Window { window, .. } => columns.extend(window.sort_keys().iter().map(|key| key.column)),
            Plan::Vary { vary, .. } => columns.extend(vary.reads()),
            Plan::Recursion { recursion, .. } => columns.extend(recursion.rows.iter().flatten().copied()),
            Plan::Union { inputs, .. } => columns.extend(inputs.iter().flat_map(Plan::columns)),
            _ => {}
        }
    }

    /// Calls `visit` on every operator, parents first.
    pub fn walk<'a>(&'a self, visit: &mut impl FnMut(&'a Plan)) {
        visit(self);
        self.each_input().for_each(|input| input.walk(visit));
    }

    /// Calls `visit` on every operator, parents last.
    pub fn walk_mut(&mut self, visit: &mut impl FnMut(&mut Plan)) {
        self.each_input_mut().for_each(|input| input.walk_mut(visit));
        visit(self);
    }

    /// Whether any operator passes the test.
    pub fn contains(&self, test: &impl Fn(&Plan) -> bool) -> bool {
        test(self) || self.each_input().any(|input| input.contains(test))
    }

    /// The same operator over other inputs.
    pub fn map_inputs(mut self, mut map: impl FnMut(Plan) -> Result<Plan>) -> Result<Plan> {
        for input in self.each_input_mut() {
            *input = map(input.take())?;
        }
        Ok(self)
    }

    /// Rewrites every operator, parents last.
    pub fn rewrite(self, rule: &mut impl FnMut(Plan) -> Result<Plan>) -> Result<Plan> {
        let plan = self.map_inputs(|input| input.rewrite(rule))?;
        rule(plan)
    }

    /// Moves the plan out, leaving an empty one.
    pub fn take(&mut self) -> Plan {
        std::mem::replace(self, Plan::Values { columns: vec![], rows: vec![] })
    }

    /// All that it scans, at any depth.
    pub fn sources(&self) -> BTreeSet<Source> {
        let mut sources = BTreeSet::new();
        self.walk(&mut |plan| {
            if let Plan::Scan { source, .. } = plan {
                sources.insert(source.clone());
            }
        });
        sources
    }

    /// These rules, and those of the time zones that it may look up.
    pub fn zone_rules(&self, mut rules: ZoneRules) -> ZoneRules {
        self.walk(&mut |plan| {
            plan.exprs().into_iter().for_each(|expr| rules.include(expr));
            match plan {
                Plan::Recursion { recursion, .. } => rules = recursion.step.zone_rules(std::mem::take(&mut rules)),
                Plan::Series { series, .. } => rules.include_zone(series.zone),
                Plan::Window { window, .. } => {
                    window.calls.iter().for_each(|(_, call)| rules.include_zone(call.frame.zone))
                }
                _ => {}
            }
        });
        rules
    }

    /// Whether it makes a date of a text with the month first.
    pub fn reads_month_first(&self) -> bool {
        let reads = |plan: &Plan| plan.exprs().into_iter().any(|expr| expr.contains(&Expr::reads_month_first));
        self.contains(&|plan| reads(plan) || plan.step().is_some_and(Plan::reads_month_first))
    }

    /// The same plan as it is run for a session with these settings. With the day first, each such cast refuses a text whose order matters.
    pub fn for_reader(mut self, dates: exact::Dates) -> Plan {
        if dates.is_day_first() {
            self.walk_mut(&mut |plan| plan.exprs_mut().into_iter().for_each(Expr::refuse_ambiguous_dates));
            self.each_step_mut(&mut |step| *step = step.take().for_reader(dates));
        }
        self
    }

    /// The same plan with new numbers for all columns that it defines, so that it can stand beside the original.
    pub fn renumbered(&self, fresh: &mut Fresh) -> Plan {
        let mut renamed = vec![];
        self.walk(&mut |plan| renamed.extend(plan.defines().into_iter().map(|old| (old, fresh.column(old.ty)))));
        renamed.sort_by_key(|(old, _)| *old);
        // Of a column that is defined twice, the later number counts.
        let name = |column| {
            let (old, new) = renamed[..renamed.partition_point(|(old, _)| *old <= column)].last()?;
            (*old == column).then_some(*new)
        };
        let mut copy = self.clone();
        copy.walk_mut(&mut |plan| plan.rename_own(&name));
        copy
    }

    /// Renames columns wherever they are defined or used.
    pub fn rename(&mut self, renamed: &HashMap<Column, Column>) {
        self.walk_mut(&mut |plan| plan.rename_own(&|column| renamed.get(&column).copied()));
    }

    /// The same for this operator alone.
    pub(crate) fn rename_own(&mut self, name: &impl Fn(Column) -> Option<Column>) {
        for expr in self.exprs_mut() {
            expr.replace(&mut |expr| {
                if let Expr::Column(column) = expr { name(*column).map(Expr::Column) } else { None }
            });
        }
        for column in self.named_columns_mut() {
            *column = name(*column).unwrap_or(*column);
        }
    }

    /// The columns that this operator names outside its expressions.
    fn named_columns_mut(&mut self) -> Vec<&mut Column> {
        match self {
            Plan::Scan { columns, .. } => columns.iter_mut().map(|(_, column)| column).collect(),
            Plan::Values { columns, .. } | Plan::Keep { columns, .. } | Plan::Union { columns, .. } => {
                columns.iter_mut().collect()
            }
            Plan::Extend { column, .. }
            | Plan::Series { column, .. }
            | Plan::Join { kind: JoinKind::Mark(column), .. } => vec![column],
            Plan::Window { window: Window { partition, order, tie_breakers, calls }, .. } => {
                let keys = order.iter_mut().chain(tie_breakers).map(|key| &mut key.column);
                partition.iter_mut().chain(keys).chain(calls.iter_mut().map(|(column, _)| column)).collect()
            }
            Plan::Aggregate { keys, aggregates, .. } => {
                keys.iter_mut().chain(aggregates.iter_mut().map(|(column, _)| column)).collect()
            }
            Plan::Recursion { recursion, .. } => {
                let keys = recursion.keys.iter_mut().map(|key| &mut key.column);
                recursion.columns.iter_mut().chain(recursion.rows.iter_mut().flatten()).chain(keys).collect()
            }
            Plan::Sort { keys, .. } => keys.iter_mut().map(|key| &mut key.column).collect(),
            Plan::Vary { vary, .. } => {
                let values = vary.before.iter_mut().chain(&mut vary.after).map(|(_, column)| column);
                values.chain(vary.classes.iter_mut().filter_map(|(_, scope)| scope.as_mut())).collect()
            }
            Plan::Filter { .. } | Plan::Join { .. } | Plan::Limit { .. } => vec![],
        }
    }
}
