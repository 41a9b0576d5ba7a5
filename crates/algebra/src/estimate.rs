//! Guesses at how many rows a plan gives. They choose among plans that are all right, so they may be wrong.

use std::collections::HashMap;

use exact::{Column, Expr, Function, Value};

use crate::{JoinKind, Plan, Sources, join_keys};

/// The rows of a source of which nothing is known.
const UNKNOWN_ROWS: f64 = 10.0;
/// The share of rows that pass a condition of which nothing is known.
const UNKNOWN_SHARE: f64 = 1.0 / 3.0;
/// So many that no share of them is rounded up to one row.
const MANY_ROWS: f64 = 1e15;
/// How many a recursion is taken to have.
const ROUNDS: f64 = 10.0;
const PATTERN_SHARE: f64 = 0.1;
const NULL_SHARE: f64 = 0.05;

/// About how many rows the plan gives.
pub fn estimate_rows(plan: &Plan, sources: &Sources) -> f64 {
    Estimate::of(plan, sources).rows
}

/// What a plan's rows should be like.
#[derive(Clone, Debug)]
pub struct Estimate {
    /// At least 1.
    pub rows: f64,
    columns: HashMap<Column, Spread>,
}

#[derive(Clone, Copy, Debug)]
struct Spread {
    distinct: f64,
    range: Option<(f64, f64)>,
}

impl Estimate {
    /// The estimate for a plan over these sources.
    pub fn of(plan: &Plan, sources: &Sources) -> Estimate {
        let of = |plan| Estimate::of(plan, sources);
        match plan {
            Plan::Scan { source, columns } => {
                let Some(statistics) = sources.get(source) else { return Estimate::new(UNKNOWN_ROWS) };
                let mut estimate = Estimate::new(statistics.rows as f64);
                for (position, column) in columns {
                    let Some(statistics) = statistics.columns.get(*position) else { continue };
                    let range = statistics.range.as_ref().and_then(|(low, high)| magnitude(low).zip(magnitude(high)));
                    estimate.columns.insert(*column, Spread { distinct: statistics.distinct.max(1) as f64, range });
                }
                estimate
            }
            Plan::Values { rows, .. } => {
                // Said now, or a join would make them as many as its own rows.
                let mut estimate = Estimate::new(rows.len() as f64);
                let spread = Spread { distinct: estimate.rows, range: None };
                estimate.columns.extend(plan.columns().into_iter().map(|column| (column, spread)));
                estimate
            }
            Plan::Filter { input, conditions } => conditions.iter().fold(of(input), Estimate::filtered),
            Plan::Extend { input, column, value } => {
                let mut estimate = of(input);
                estimate.columns.insert(*column, estimate.spread(value));
                estimate
            }
            Plan::Keep { input, .. } | Plan::Sort { input, .. } | Plan::Window { input, .. } => of(input),
            Plan::Series { input, column, series } => {
                let mut estimate = of(input);
                let range = literal(&series.start).and_then(magnitude).zip(literal(&series.stop).and_then(magnitude));
                let steps = range.zip(literal(&series.step).and_then(magnitude));
                let length = steps.map_or(UNKNOWN_ROWS, |((start, stop), step)| (stop - start) / step + 1.0);
                let length = if length.is_finite() { length.max(1.0) } else { 1.0 };
                estimate.columns.insert(*column, Spread { distinct: length, range });
                estimate.rows *= length;
                estimate
            }
            Plan::Vary { input, vary } => {
                let mut estimate = of(input);
                for (position, after) in &vary.after {
                    if let Some((_, before)) = vary.before.iter().find(|(other, _)| other == position) {
                        estimate.columns.insert(*after, estimate.spread(&(*before).into()));
                    }
                }
                estimate
            }
            Plan::Join { kind, left, right, on } => of(left).joined(*kind, of(right), on, &left.columns()),
            Plan::Aggregate { input, keys, .. } => {
                let input = of(input);
                let groups = keys.iter().map(|key| input.distinct(&(*key).into())).product::<f64>().min(input.rows);
                input.with_rows(groups)
            }
            Plan::Union { inputs, columns } => {
                let branches: Vec<_> = inputs.iter().map(|input| (of(input), input)).collect();
                let mut estimate = Estimate::new(branches.iter().map(|(branch, _)| branch.rows).sum());
                if let Some((largest, plan)) = branches.iter().max_by(|a, b| a.0.rows.total_cmp(&b.0.rows)) {
                    let spreads = plan.columns().into_iter().map(|column| largest.spread(&column.into()));
                    estimate.columns.extend(columns.iter().copied().zip(spreads));
                }
                estimate
            }
            Plan::Recursion { inputs, recursion } => {
                let seed = of(&inputs[0]);
                let mut estimate =
                    Estimate::new(inputs[1..].iter().map(|input| of(input).rows).fold(seed.rows * ROUNDS, f64::max));
                let carried = recursion
                    .partition
                    .iter()
                    .map(|at| (recursion.columns[*at], seed.spread(&recursion.rows[0][*at].into())));
                estimate.columns.extend(carried);
                estimate
            }
            Plan::Limit { input, count, .. } => {
                let input = of(input);
                let count = literal(count).and_then(magnitude).unwrap_or(f64::INFINITY).min(input.rows);
                input.with_rows(count)
            }
        }
    }

    fn new(rows: f64) -> Estimate {
        Estimate { rows: rows.max(1.0), columns: HashMap::new() }
    }

    fn with_rows(mut self, rows: f64) -> Estimate {
        self.rows = rows.max(1.0);
        self.columns.values_mut().for_each(|spread| spread.distinct = spread.distinct.min(self.rows));
        self
    }

    /// The rows of an inner join on these pairs of this side's and the other's expressions.
    pub(crate) fn matches(&self, other: &Estimate, keys: &[(&Expr, &Expr)]) -> f64 {
        let mut ours = 1.0;
        let mut theirs = 1.0;
        let mut finest = 1.0_f64;
        for (our, their) in keys {
            let our = self.distinct(our);
            let their = other.distinct(their);
            (ours, theirs, finest) = (ours * our, theirs * their, finest.max(our).max(their));
        }
        // Keys of several columns are seldom independent: take them as the key of the side that has fewer.
        let together = f64::min(ours, self.rows).min(f64::min(theirs, other.rows));
        self.rows * other.rows / finest.max(together)
    }

    fn joined(mut self, kind: JoinKind, right: Estimate, on: &[Expr], left_columns: &[Column]) -> Estimate {
        let (keys, rest) = join_keys(on, left_columns);
        let pairs: Vec<_> = keys.iter().map(|key| (&key.left, &key.right)).collect();
        let mut matches = self.matches(&right, &pairs);
        let found = pairs.iter().map(|(ours, theirs)| right.distinct(theirs) / self.distinct(ours)).fold(1.0, f64::min);
        self.columns.extend(right.columns);
        matches *= rest.iter().map(|condition| self.share(condition)).product::<f64>();
        let matched = matches.min(self.rows * found);
        let rows = match kind {
            JoinKind::Inner => matches,
            JoinKind::Left => matches.max(self.rows),
            JoinKind::Full => matches.max(self.rows).max(right.rows),
            JoinKind::Semi => matched,
            JoinKind::Anti => (self.rows - matched).max(self.rows * UNKNOWN_SHARE),
            JoinKind::Mark(_) => self.rows,
        };
        self.with_rows(rows)
    }

    /// A comparison also narrows its column, so that the two ends of a range are not taken as independent.
    fn filtered(mut self, condition: &Expr) -> Estimate {
        let share = self.share(condition);
        if let [Expr::Column(column), ..] = condition.args() {
            let range = self.narrowed(condition).map(|(_, narrowed)| narrowed);
            if let Some(spread) = self.columns.get_mut(column).filter(|_| condition.columns().len() == 1) {
                *spread = Spread { distinct: (spread.distinct * share).max(1.0), range: range.or(spread.range) };
            }
        }
        let rows = self.rows * share;
        self.with_rows(rows)
    }

    /// The share of rows for which the condition is true.
    pub fn share(&self, condition: &Expr) -> f64 {
        let Expr::Call { function, args, .. } = condition else {
            return literal(condition).map_or(0.5, |value| f64::from(*value == Value::Bool(true)));
        };
        let equal = || 1.0 / args.iter().map(|arg| self.distinct(arg)).fold(1.0, f64::max);
        match function {
            Function::And => {
                let rows = Estimate { rows: MANY_ROWS, ..self.clone() };
                args.iter().fold(rows, Estimate::filtered).rows / MANY_ROWS
            }
            Function::Or => 1.0 - args.iter().map(|arg| 1.0 - self.share(arg)).product::<f64>(),
            Function::Not => (1.0 - self.share(&args[0])).max(NULL_SHARE),
            Function::IsNull => NULL_SHARE,
            Function::Equal | Function::Same => equal(),
            Function::NotEqual => (1.0 - equal()).max(NULL_SHARE),
            Function::In(members) => (members.len() as f64 * equal()).min(1.0),
            Function::Among(roster) => roster.found_share(),
            Function::Like | Function::ILike | Function::StartsWith => PATTERN_SHARE,
            _ => match self.narrowed(condition) {
                Some(((low, high), (from, to))) if low < high => {
                    ((to - from) / (high - low)).max(1.0 / self.distinct(&args[0]))
                }
                _ => UNKNOWN_SHARE,
            },
        }
    }

    /// The range of a value before and after it is compared with a constant.
    fn narrowed(&self, condition: &Expr) -> Option<((f64, f64), (f64, f64))> {
        let Expr::Call { function, args, .. } = condition else { return None };
        let [value, bound] = args.as_slice() else { return None };
        let (low, high) = self.spread(value).range.filter(|(low, high)| low <= high)?;
        let bound = magnitude(literal(bound)?)?.clamp(low, high);
        match function {
            Function::Less | Function::LessOrEqual => Some(((low, high), (low, bound))),
            Function::Greater | Function::GreaterOrEqual => Some(((low, high), (bound, high))),
            _ => None,
        }
    }

    /// About how many different values the expression has.
    pub fn distinct(&self, expr: &Expr) -> f64 {
        self.spread(expr).distinct
    }

    fn spread(&self, expr: &Expr) -> Spread {
        let unknown = |distinct: f64| Spread { distinct: distinct.min(self.rows), range: None };
        match expr {
            Expr::Column(column) => self.columns.get(column).copied().unwrap_or(unknown(self.rows)),
            Expr::Literal(..) | Expr::Parameter(..) => unknown(1.0),
            Expr::Call { ty: exact::Type::Bool, .. } => unknown(2.0),
            Expr::Call { function: Function::Cast | Function::Canonical, args, .. } => {
                let spread = self.spread(&args[0]);
                let days = spread.range.map(|(low, high)| (high - low) / MICROS_A_DAY + 1.0);
                let days = days.filter(|_| expr.ty() == exact::Type::Date).unwrap_or(f64::INFINITY);
                Spread { distinct: spread.distinct.min(days), ..spread }
            }
            Expr::Call { function: function @ (Function::DateTrunc | Function::Extract), args, .. } => {
                let source = self.spread(&args[1]);
                let periods = source.range.zip(literal(&args[0]).and_then(period_micros));
                let periods = periods.map_or(f64::INFINITY, |((low, high), period)| (high - low) / period + 1.0);
                let cycle = match (function, literal(&args[0])) {
                    (Function::Extract, Some(Value::Text(field))) => cycle_of(field),
                    _ => None,
                };
                let range = source.range.filter(|_| *function == Function::DateTrunc);
                Spread { distinct: cycle.into_iter().fold(source.distinct.min(periods), f64::min), range }
            }
            Expr::Call { function: Function::Modulo, args, ty } if ty.is_integer() => {
                let divisor = literal(&args[1]).and_then(magnitude).map_or(f64::INFINITY, f64::abs);
                unknown((self.distinct(&args[0]) * self.distinct(&args[1])).min(divisor).max(1.0))
            }
            Expr::Call { function: Function::Case, args, .. } => {
                unknown(args.chunks(2).filter_map(<[_]>::last).map(|branch| self.distinct(branch)).sum())
            }
            Expr::Call { .. } => unknown(expr.columns().into_iter().map(|c| self.distinct(&c.into())).product()),
        }
    }
}

const MICROS_A_DAY: f64 = 86_400e6;

fn period_micros(field: &Value) -> Option<f64> {
    let Value::Text(field) = field else { return None };
    let days = match &**field {
        "year" => 365.25,
        "quarter" => 91.3,
        "month" => 30.4,
        "week" => 7.0,
        "day" | "dow" | "isodow" | "doy" => 1.0,
        "hour" => 1.0 / 24.0,
        _ => return None,
    };
    Some(days * MICROS_A_DAY)
}

/// How many values a field of a date takes before it begins again.
pub fn cycle_of(field: &str) -> Option<f64> {
    Some(match field {
        "quarter" => 4.0,
        "dow" | "isodow" => 7.0,
        "month" => 12.0,
        "hour" => 24.0,
        "day" => 31.0,
        "week" => 53.0,
        "minute" => 60.0,
        "doy" => 366.0,
        _ => return None,
    })
}

fn literal(expr: &Expr) -> Option<&Value> {
    match expr {
        Expr::Literal(value, _) => Some(value),
        _ => None,
    }
}

/// Where a value lies on a line. Dates and timestamps share one.
fn magnitude(value: &Value) -> Option<f64> {
    match value {
        Value::Int(value) | Value::Timestamp(value) => Some(*value as f64),
        Value::Interval(span) => {
            Some((f64::from(span.months) * 30.0 + f64::from(span.days)) * MICROS_A_DAY + span.micros as f64)
        }
        Value::Date(days) => Some(f64::from(*days) * MICROS_A_DAY),
        Value::Numeric(number) => Some(i128::try_from(&number.digits).ok()? as f64 / 10_f64.powi(number.scale.into())),
        _ => None,
    }
}
