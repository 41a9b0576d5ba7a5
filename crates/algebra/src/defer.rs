//! Carrying a number through a plan in place of a small table's columns.
//!
//! Joining calls to customers copies each customer's columns to hundreds of rows, only for a grouping or an encoder to
//! find out again, row by row, that they are the same. Instead the customers are read first and their distinct values
//! numbered. The join hands on that number, and whoever takes the result has the dictionary that explains it.

use exact::{Column, Columns, Expr, Function, Type, Value};

use crate::{Fresh, JoinKind, Plan, Source, Sources, estimate_rows};

/// How many times more rows the other side of a join must have.
const USES_PER_ROW_MIN: f64 = 4.0;

/// The small side of a join.
pub struct Lookup {
    /// Gives the columns that the narrowed plan still needs, and then the deferred ones.
    pub plan: Plan,
    /// Where the narrowed plan reads the former, followed by an `integer` that numbers the latter's distinct values.
    /// The number 0 must stand for NULL in all of them.
    pub source: Source,
    /// The places of the deferred columns among the original plan's. If there are none, there is no number either: the
    /// side is only read first, so that the executor has it at hand.
    pub positions: Vec<usize>,
}

struct Deferrer<'a> {
    outputs: Vec<Column>,
    deferrable: &'a [Column],
    sources: &'a Sources,
    fits: &'a dyn Fn(&Plan) -> bool,
    fresh: Fresh,
    /// Each with the column that holds its number.
    lookups: Vec<(Lookup, Option<Column>)>,
}

/// The plan with its remaining columns in their order, and then a number for each lookup. Only sides of joins that
/// `fit` in memory are deferred, and only `deferrable` columns.
pub fn defer(
    mut plan: Plan,
    deferrable: &[Column],
    sources: &Sources,
    fits: &dyn Fn(&Plan) -> bool,
) -> (Plan, Vec<Lookup>) {
    let mut deferrer =
        Deferrer { outputs: plan.columns(), deferrable, sources, fits, fresh: Fresh::after([&plan]), lookups: vec![] };
    deferrer.descend(&mut plan, Columns::new());
    let mut columns = deferrer.outputs.clone();
    deferrer.substitute(&mut columns, &Columns::new());
    (plan.keep(columns), deferrer.lookups.into_iter().map(|(lookup, _)| lookup).collect())
}

impl Deferrer<'_> {
    /// Follows the streamed side down. The operators above compute with the columns in `read`.
    fn descend(&mut self, plan: &mut Plan, read: Columns) {
        let mut below: Columns = plan.exprs().into_iter().flat_map(Expr::columns).collect();
        below.extend(&read);
        match plan {
            Plan::Filter { input, .. } | Plan::Extend { input, .. } => self.descend(input, below),
            Plan::Keep { input, columns } | Plan::Aggregate { input, keys: columns, .. } => {
                below.extend(columns.iter().filter(|column| !self.outputs.contains(column)));
                self.descend(input, below);
                self.substitute(columns, &read);
            }
            Plan::Join { kind, left, right, .. } if *kind != JoinKind::Full => {
                let is_small =
                    estimate_rows(right, self.sources) * USES_PER_ROW_MIN <= estimate_rows(left, self.sources);
                self.descend(left, below.clone());
                if matches!(kind, JoinKind::Inner | JoinKind::Left)
                    && is_small
                    && (self.fits)(right)
                    && let Some((found, number)) = self.look_up(right, &below)
                {
                    let args = vec![found.into(), Expr::Literal(Value::Int(0), Type::Int4)];
                    *plan =
                        plan.take().extend(number, Expr::Call { function: Function::Coalesce, args, ty: Type::Int4 });
                }
            }
            _ => {}
        }
    }

    /// Replaces the side by a scan. Returns the number as the scan has it, and as the plan's top will.
    fn look_up(&mut self, side: &mut Plan, read: &Columns) -> Option<(Column, Column)> {
        let own = side.columns();
        let is_deferred = |column: &Column| own.contains(column) && self.deferrable.contains(column);
        let positions: Vec<usize> = (0..self.outputs.len()).filter(|at| is_deferred(&self.outputs[*at])).collect();
        let deferred: Vec<Column> = positions.iter().map(|at| self.outputs[*at]).collect();
        let is_one_number = matches!(deferred[..], [column] if !column.ty.is_held_as_text());
        // Real stages are numbered from 0 up.
        let source = Source::Stage(u32::MAX - self.lookups.len() as u32);
        if deferred.is_empty() || is_one_number {
            let scan = Plan::Scan { source: source.clone(), columns: own.into_iter().enumerate().collect() };
            self.lookups.push((Lookup { plan: std::mem::replace(side, scan), source, positions: vec![] }, None));
            return None;
        }
        let needed: Vec<Column> = own.into_iter().filter(|column| read.contains(column)).collect();
        let found = self.fresh.column(Type::Int4);
        let number = self.fresh.column(Type::Int4);
        let scan =
            Plan::Scan { source: source.clone(), columns: needed.iter().copied().chain([found]).enumerate().collect() };

        let mut plan = std::mem::replace(side, scan);
        let mut columns = needed;
        for column in deferred {
            let copy = self.fresh.column(column.ty);
            plan = plan.extend(copy, column.into());
            columns.push(copy);
        }
        self.lookups.push((Lookup { plan: plan.keep(columns), source, positions }, Some(number)));
        Some((found, number))
    }

    /// Puts the numbers found so far in the place of the columns that they stand for, unless those are `read` above.
    fn substitute(&self, columns: &mut Vec<Column>, read: &Columns) {
        for (lookup, number) in &self.lookups {
            columns.retain(|column| {
                read.contains(column) || lookup.positions.iter().all(|at| self.outputs[*at] != *column)
            });
            columns.extend(*number);
        }
    }
}
