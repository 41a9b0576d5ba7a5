//! A left join without conditions to a series that reads its left side, as `WHY NOT` makes of a join to `unnest`.
//!
//! A [domain](super::domain) would split each list before any condition has seen its row, though `WHERE` may be what keeps a value that is
//! no list away. So the series stays on top of the rows. One that would be empty has one step instead, in which all its columns are NULL.

use algebra::build::{choose, is_true, only_if};
use algebra::{JoinKind, Plan};
use exact::{Column, Expr, Function, Result, Series, Type};

use super::{Decorrelator, depends, is_one_series};

impl Decorrelator<'_> {
    /// As [`Decorrelator::dependent_join`], for a left join.
    pub fn padded_join(&mut self, mut left: Plan, mut right: Plan, on: Vec<Expr>) -> Result<Plan> {
        if !(on.is_empty() && is_one_series(&right) && depends(&right, &left.columns())) {
            return self.dependent_join(left, JoinKind::Left, right, on);
        }
        self.hold_checks(&mut left, &mut right, None)?;
        Ok(self.padded_series(left, right)?.0)
    }

    /// Also gives the column that tells whether a row's series has any step.
    fn padded_series(&mut self, mut rows: Plan, plan: Plan) -> Result<(Plan, Column)> {
        Ok(match plan {
            Plan::Series { column, series: Series { start, stop, step, zone }, .. } => {
                let [origin, still, stride] = match step.ty() {
                    Type::Interval => ["2000-01-01", "0 days", "1 day"],
                    _ => ["0", "0", "1"],
                };
                let (origin, still) = (Expr::quoted(origin, start.ty())?, Expr::quoted(still, step.ty())?);
                let test = |function, one: &Expr, other: &Expr| Expr::call(function, vec![one.clone(), other.clone()]);
                // A step of nothing is left to fail.
                let has_steps = Expr::any([
                    Expr::all([
                        test(Function::GreaterOrEqual, &step, &still)?,
                        test(Function::LessOrEqual, &start, &stop)?,
                    ]),
                    Expr::all([
                        test(Function::LessOrEqual, &step, &still)?,
                        test(Function::GreaterOrEqual, &start, &stop)?,
                    ]),
                ]);
                let has_steps = self.builder.compute(&mut rows, is_true(has_steps));
                let series = Series {
                    start: choose(has_steps.into(), start, origin.clone()),
                    stop: choose(has_steps.into(), stop, origin),
                    step: choose(has_steps.into(), step.clone(), Expr::quoted(stride, step.ty())?),
                    zone,
                };
                let place = self.builder.column(column.ty);
                (rows.series(place, series).extend(column, only_if(has_steps.into(), place.into())), has_steps)
            }
            Plan::Extend { input, column, value } => {
                let (rows, has_steps) = self.padded_series(rows, *input)?;
                (rows.extend(column, only_if(has_steps.into(), value)), has_steps)
            }
            Plan::Keep { input, columns } => {
                let own = rows.columns();
                let (rows, has_steps) = self.padded_series(rows, *input)?;
                (rows.keep([own, columns, vec![has_steps]].concat()), has_steps)
            }
            Plan::Sort { input, .. } => self.padded_series(rows, *input)?,
            _ => unreachable!("it is one series"),
        })
    }
}
