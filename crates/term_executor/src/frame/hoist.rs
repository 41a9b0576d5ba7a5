//! Moves work from a frame's many rows to its dimensions' few.
//!
//! An expression whose columns all lie in one dimension is computed there. Two further steps bring most others to that
//! form. A condition on plain columns is itself a dimension, of two or three rows, with computed codes. And two small
//! dimensions can be *crossed* into one that holds every pair of their rows. So
//!
//! ```text
//! CASE WHEN kind = 'local' OR call_id < 5000 THEN 0.3 ELSE discount END
//! ```
//!
//! is tabulated over (kind, discount) × (false, true), and what is left for a term is to add a bit to its code.
//!
//! Dimensions that are too large to cross, or that are runs, are first *projected*: the few values that the expression
//! reads of them become a dimension of their own. Millions of customers have only some hundred plans between them.
//!
//! A dimension may hold rows that no term reaches, or that a `CASE` would have spared. So where computing fails, the
//! expression is not hoisted: the rows that really reach it then decide whether there is an error.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use exact::{Column, Expr, Function, Type, Value, Vector};

use super::ranges::RangeTest;
use super::{Codes, Digit, Frame, FrameOperator};
use crate::context::Context;
use crate::table::{Columns, Dimension, KeyGroups, Table};

/// Dimensions are crossed only if the result has this many times fewer rows than the frame.
const CROSS_SAVING: usize = 8;
/// A larger table would be slower to look up in than the expression is to compute.
const CROSS_ROWS_MAX: usize = 1 << 17;

/// What an expression's value depends on.
#[derive(Default)]
struct Factors<'a> {
    dimensions: Vec<usize>,
    conditions: Vec<&'a Expr>,
}

impl Frame {
    /// The same expression, with each largest part that a dimension can compute replaced by a column there.
    pub fn hoist(&mut self, expr: &Expr, context: &mut Context) -> Expr {
        let mut expr = expr.clone();
        for (column, value) in &self.deferred {
            expr.replace(&mut |part| (*part == Expr::Column(*column)).then(|| value.clone()));
        }
        self.fold_constants(&mut expr);
        self.hoist_parts(&mut expr, false, context);
        self.fold_constants(&mut expr);
        expr
    }

    /// A quotient that is rounded or compared further up stays where it is, since floats make light work of it there.
    fn hoist_parts(&mut self, expr: &mut Expr, is_rounded: bool, context: &mut Context) {
        if matches!(expr, Expr::Call { .. })
            && !(is_rounded && expr.is_quotient() && !expr.can_fail())
            && let Some(column) = self.tabulate(expr, context)
        {
            *expr = column.into();
        } else if let Expr::Call { args, ty, .. } = expr {
            let is_rounded = is_rounded || *ty != Type::Numeric;
            args.iter_mut().for_each(|arg| self.hoist_parts(arg, is_rounded, context));
        }
    }

    /// Crosses each condition that rows are filtered by with the one dimension that these factors lie in. The filter
    /// can then be made part of the factors.
    pub fn cross_filters(&mut self, factors: &Columns, keys: &Columns, context: &mut Context) {
        let filtered = |step: &FrameOperator| {
            if let FrameOperator::Filter(Expr::Column(column)) = step { Some(*column) } else { None }
        };
        for column in self.steps.iter().filter_map(filtered).collect::<Vec<_>>() {
            let homes: BTreeSet<usize> = factors.iter().filter_map(|factor| self.dimension_of(*factor)).collect();
            let (Some(&home), 1, Some(test)) = (homes.first(), homes.len(), self.dimension_of(column)) else {
                continue;
            };
            let (_, table) = &self.dimensions[home];
            let (codes, truths) = &self.dimensions[test];
            if home < test
                && matches!(codes.digit(), Some(Digit::Test(_)))
                && self.runs(home).is_none()
                && !keys.iter().any(|key| table.has(*key) || truths.has(*key))
                && self.may_cross(table.rows * truths.rows, context)
            {
                self.cross(home, test);
                context.trace.crossed += 1;
            }
        }
    }

    fn may_cross(&self, rows: usize, context: &Context) -> bool {
        rows <= CROSS_ROWS_MAX.min(self.live_rows() / context.thresholds().shrink(CROSS_SAVING))
    }

    fn fold_constants(&self, expr: &mut Expr) {
        expr.replace(&mut |part| self.constant_part(part).map(|value| Expr::Literal(value, part.ty())));
        // Simplifying drops branches, and must not drop an error with them.
        expr.replace(&mut |part| (!part.can_fail()).then(|| part.clone().simplify().ok()).flatten());
    }

    /// The value of an expression that the frame's columns show to be the same in all rows.
    fn constant_part(&self, part: &Expr) -> Option<Value> {
        match part {
            Expr::Column(column)
                if column.ty == Type::Bool
                    && let Some(index) = self.dimension_of(*column) =>
            {
                let vector = self.dimensions[index].1.source(*column).filter(|vector| vector.validity().is_none())?;
                let truths = vector.truths().count_set_bits();
                (truths == 0 || truths == vector.len).then_some(Value::Bool(truths > 0))
            }
            Expr::Column(column) => self.constant(*column).cloned(),
            Expr::Call { function: Function::IsNull, args, .. } if let [Expr::Column(column)] = args[..] => {
                self.is_never_null(column).then_some(Value::Bool(false))
            }
            _ => None,
        }
    }

    fn known(&self, expr: &Expr) -> Option<Column> {
        self.hoisted.iter().find(|(known, _)| known == expr).map(|(_, column)| *column)
    }

    fn tabulate(&mut self, whole: &Expr, context: &mut Context) -> Option<Column> {
        let mut expr = whole.clone();
        expr.replace(&mut |part| self.known(part).map(Expr::Column));
        if let Expr::Column(column) = expr {
            return Some(column);
        }
        let mut factors = Factors::default();
        self.find_factors(&expr, &mut factors)?;
        let Factors { mut dimensions, conditions } = factors;
        let conditions: Vec<Expr> = conditions.into_iter().cloned().collect();
        let digits: Vec<_> = conditions.iter().map(|condition| self.digit(condition)).collect();
        let truths = digits.iter().map(|(_, values)| values.len()).fold(1, usize::saturating_mul);
        match (&dimensions[..], &digits[..]) {
            ([_], []) | ([], [(Digit::Test(_), _)]) => {}
            ([], _) => return None,
            _ => {
                let names = self.make_crossable(&mut dimensions, &expr.columns(), truths, context)?;
                rename(&mut expr, &names);
            }
        }
        for (condition, (digit, values)) in conditions.into_iter().zip(digits) {
            let column = context.fresh.column(Type::Bool);
            let table = Table::flat(values.len(), [(column, Vector::from_values(values, Type::Bool))]);
            dimensions.push(self.add_dimension(digit.into(), table));
            self.hoisted.push((condition, column));
        }
        expr.replace(&mut |part| self.known(part).map(Expr::Column));
        let united = self.cross_all(dimensions, context);
        let column = self.dimensions[united].1.compute(expr, &mut context.fresh).ok()?;
        self.hoisted.push((whole.clone(), column));
        context.trace.hoisted += 1;
        Some(column)
    }

    /// Brings columns that lie in dimensions into one, if that has few rows. Gives it, and their names there.
    pub fn unite(&mut self, columns: &[Column], context: &mut Context) -> Option<(usize, Vec<Column>)> {
        let dimensions: BTreeSet<usize> =
            columns.iter().map(|column| self.dimension_of(*column)).collect::<Option<_>>()?;
        let mut dimensions = Vec::from_iter(dimensions);
        if dimensions.len() < 2 {
            return Some((*dimensions.first()?, columns.to_vec()));
        }
        let names = self.make_crossable(&mut dimensions, &columns.iter().copied().collect(), 1, context)?;
        let columns = columns.iter().map(|column| *names.get(column).unwrap_or(column)).collect();
        Some((self.cross_all(dimensions, context), columns))
    }

    /// Projects some of the dimensions, if all can then be crossed with each other and with a table of so many rows.
    /// Gives the new names of those of the columns `read` that are then in a projection.
    fn make_crossable(
        &mut self,
        dimensions: &mut [usize],
        read: &Columns,
        rows: usize,
        context: &mut Context,
    ) -> Option<BTreeMap<Column, Column>> {
        let tables = &self.dimensions;
        // Counting values must cost much less than crossing could save.
        let rows_max = self.live_rows() / context.thresholds().shrink(CROSS_SAVING);
        let size = |dimension: usize| tables[dimension].1.rows;
        let projected_sizes: BTreeMap<usize, LazyCell<usize, _>> = dimensions
            .iter()
            .map(|&own| (own, LazyCell::new(move || tables[own].1.combinations_max(read, rows_max))))
            .collect();
        let projected_size = |dimension: usize| *projected_sizes[&dimension];
        let mut to_project: Vec<usize> = dimensions.iter().copied().filter(|own| self.runs(*own).is_some()).collect();
        loop {
            let sizes =
                dimensions.iter().map(|own| if to_project.contains(own) { projected_size(*own) } else { size(*own) });
            if self.may_cross(sizes.fold(rows, usize::saturating_mul), context) {
                break;
            }
            let others = dimensions.iter().copied().filter(|own| !to_project.contains(own));
            to_project.push(others.max_by_key(|own| size(*own) / projected_size(*own).max(1))?);
        }
        drop(projected_sizes);
        let mut all_names = BTreeMap::new();
        for dimension in dimensions.iter_mut().filter(|own| to_project.contains(own)) {
            let (codes, table) = &self.dimensions[*dimension];
            let own = read.iter().filter(|column| table.has(**column));
            let names: BTreeMap<Column, Column> =
                own.map(|column| (*column, context.fresh.column(column.ty))).collect();
            let KeyGroups { ids, keys } = table.classes(read);
            let codes = ids.map_or_else(|| codes.clone(), |ids| codes.recoded(ids));
            *dimension = self.add_dimension(codes, keys.renamed(&|column| vec![names[&column]]));
            all_names.extend(names);
        }
        Some(all_names)
    }

    /// Makes one of some dimensions, and tells which it is.
    fn cross_all(&mut self, mut dimensions: Vec<usize>, context: &mut Context) -> usize {
        // From the last down, since each crossing takes the later of its two out of the list.
        dimensions.sort_unstable();
        for pair in dimensions.windows(2).rev() {
            self.cross(pair[0], pair[1]);
            context.trace.crossed += 1;
        }
        dimensions[0]
    }

    /// None if the expression needs more of a row than its codes and some conditions.
    fn find_factors<'a>(&self, expr: &'a Expr, factors: &mut Factors<'a>) -> Option<()> {
        if expr.ty() == Type::Bool && !expr.can_fail() {
            let columns = expr.columns();
            if !columns.is_empty() && columns.iter().all(|column| self.plain(*column).is_some()) {
                if !factors.conditions.contains(&expr) {
                    factors.conditions.push(expr);
                }
                return Some(());
            }
        }
        if let Expr::Column(column) = expr {
            let index = self.dimension_of(*column)?;
            if !factors.dimensions.contains(&index) {
                factors.dimensions.push(index);
            }
        }
        expr.args().iter().try_for_each(|arg| self.find_factors(arg, factors))
    }

    /// A condition on plain columns as a digit, and the value that each digit stands for.
    fn digit(&self, condition: &Expr) -> (Digit, &'static [Value]) {
        match RangeTest::new(condition, self) {
            Some(test) => (Digit::Test(test.by_row()), &[Value::Bool(false), Value::Bool(true)]),
            None => (Digit::Truth(condition.clone()), &[Value::Bool(false), Value::Bool(true), Value::Null]),
        }
    }

    fn cross(&mut self, earlier: usize, later: usize) {
        let (Codes(major_digits), major) = self.dimensions.remove(later);
        let (Codes(digits), table) = &mut self.dimensions[earlier];
        let (minors, majors) = (table.rows as u32, major.rows as u32);
        digits.extend(major_digits.into_iter().map(|(digit, radix)| (digit, radix * minors)));
        let minor = std::mem::replace(table, Table::new(table.rows * major.rows));
        let minor_codes = (0..minors).collect::<Vec<_>>().repeat(major.rows);
        let mut major_codes = Vec::with_capacity(table.rows);
        (0..majors).for_each(|code| major_codes.extend(std::iter::repeat_n(code, minor.rows)));
        table.dimensions = vec![Dimension::new(minor_codes.into(), minor), Dimension::new(major_codes.into(), major)];
    }
}

fn rename(expr: &mut Expr, names: &BTreeMap<Column, Column>) {
    expr.replace(&mut |part| {
        if let Expr::Column(column) = part { Some(Expr::Column(*names.get(column)?)) } else { None }
    });
}
