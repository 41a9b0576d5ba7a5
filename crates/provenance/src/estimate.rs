//! What is known of a plan's columns before it has run.
//!
//! How far terms fold depends on how many combinations their keys take. Multiplying the keys' distinct counts is
//! hopeless (a customer's id, region and segment together take no more values than the id alone), so each column is
//! traced to the table that it comes from, and the columns of one table are capped by its rows.

use std::collections::{BTreeMap, HashMap};

use algebra::{ColumnStatistics, JoinKind, Plan, Source, cycle_of};
use exact::{Bounds, Column, Expr, Fold, Function, Type, Value};
use serde::{Deserialize, Serialize};

use crate::registry::Registry;

/// What is assumed of a source about which nothing is known.
const UNKNOWN_ROWS: u64 = 10;
const MICROS_A_DAY: f64 = 86_400e6;
/// For sizes: what a sum takes, what a text takes, and what a column takes even if it has no rows.
const COEFFICIENT_BITS: f64 = 16.0;
const TEXT_BYTES: f64 = 32.0;
const COLUMN_BYTES: u64 = 1500;

/// One scan of a table in the captured query. Larger tables sort later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    pub rows: u64,
    scan: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnEstimate {
    /// An estimate; infinite for the result of an aggregate, whose values hardly repeat.
    pub distinct: f64,
    /// How far apart the least and the greatest value are likely to be. For dates and timestamps, in days.
    span: Option<f64>,
    /// Whether its values are of any length.
    is_text: bool,
    /// False only if no scenario can make it NULL.
    pub nullable: bool,
    /// The largest table that it is computed from. Aggregates have none.
    pub origin: Option<Origin>,
    /// For a coefficient that is the least or the greatest value among a term's rows, which of the two.
    pub end: Option<Fold>,
}

impl ColumnEstimate {
    const NOTHING: ColumnEstimate =
        ColumnEstimate { distinct: f64::INFINITY, span: None, is_text: false, nullable: true, origin: None, end: None };

    fn scanned(statistics: &ColumnStatistics, origin: Origin) -> ColumnEstimate {
        let span = statistics.range.as_ref().and_then(|(low, high)| Some(magnitude(high)? - magnitude(low)?));
        let distinct = statistics.distinct.max(1) as f64;
        ColumnEstimate {
            distinct,
            span,
            nullable: statistics.nullable,
            origin: Some(origin),
            ..ColumnEstimate::NOTHING
        }
    }
}

/// What is known of every column in a plan, as it is at the top.
#[derive(Default)]
pub struct Estimates(HashMap<Column, ColumnEstimate>);

impl Estimates {
    pub fn of(plan: &Plan, registry: &Registry) -> Estimates {
        let mut estimates = Estimates::default();
        estimates.learn(plan, registry);
        estimates
    }

    pub fn column(&self, column: Column) -> &ColumnEstimate {
        self.0.get(&column).unwrap_or(&ColumnEstimate::NOTHING)
    }

    fn learn(&mut self, plan: &Plan, registry: &Registry) {
        plan.inputs().into_iter().for_each(|input| self.learn(input, registry));
        let learned: Vec<(Column, ColumnEstimate)> = match plan {
            Plan::Scan { source: Source::Terms(id), columns } => columns
                .iter()
                .map(|(position, column)| (*column, registry.get(*id).columns[*position].clone()))
                .collect(),
            Plan::Scan { source, columns } => {
                let statistics = registry.sources.get(source);
                let scan = columns.first().map_or(0, |(_, column)| column.id);
                let origin = Origin { rows: statistics.map_or(UNKNOWN_ROWS, |statistics| statistics.rows), scan };
                let known = |position: usize| match statistics {
                    Some(statistics) => ColumnEstimate::scanned(&statistics.columns[position], origin),
                    None => ColumnEstimate { distinct: 1.0, ..ColumnEstimate::NOTHING },
                };
                columns.iter().map(|(position, column)| (*column, known(*position))).collect()
            }
            Plan::Extend { column, value, .. } => vec![(*column, self.expr(value))],
            Plan::Vary { vary, .. } => {
                let before = |position| vary.before.iter().find(|(at, _)| at == position).map(|(_, column)| *column);
                let after = vary.after.iter().filter_map(|(position, after)| Some((*after, before(position)?)));
                after
                    .map(|(after, before)| (after, ColumnEstimate { nullable: true, ..self.column(before).clone() }))
                    .collect()
            }
            Plan::Join { kind: JoinKind::Mark(mark), .. } => {
                vec![(*mark, ColumnEstimate { distinct: 2.0, ..ColumnEstimate::NOTHING })]
            }
            Plan::Join { kind: JoinKind::Left, right, .. } => self.padded(right),
            Plan::Join { kind: JoinKind::Full, .. } => self.padded(plan),
            Plan::Union { inputs, columns } => {
                let branches: Vec<_> = inputs.iter().map(Plan::columns).collect();
                let at = |position: usize| self.either(branches.iter().map(|branch| self.column(branch[position])));
                columns.iter().enumerate().map(|(position, column)| (*column, at(position))).collect()
            }
            Plan::Aggregate { keys, aggregates, additive, .. } => {
                let known = |aggregate: &exact::Aggregate| ColumnEstimate {
                    nullable: aggregate.fold != Fold::Count
                        && (keys.is_empty() || self.expr(&aggregate.argument).nullable),
                    end: (*additive && matches!(aggregate.fold, Fold::Min | Fold::Max)).then_some(aggregate.fold),
                    ..ColumnEstimate::NOTHING
                };
                aggregates.iter().map(|(column, aggregate)| (*column, known(aggregate))).collect()
            }
            _ => vec![],
        };
        for (column, estimate) in learned {
            self.0.insert(column, ColumnEstimate { is_text: column.ty.is_held_as_text(), ..estimate });
        }
    }

    fn padded(&self, plan: &Plan) -> Vec<(Column, ColumnEstimate)> {
        plan.columns()
            .into_iter()
            .map(|column| (column, ColumnEstimate { nullable: true, ..self.column(column).clone() }))
            .collect()
    }

    fn either<'k>(&self, branches: impl Iterator<Item = &'k ColumnEstimate>) -> ColumnEstimate {
        branches.fold(ColumnEstimate { distinct: 1.0, nullable: false, ..ColumnEstimate::NOTHING }, |all, branch| {
            ColumnEstimate {
                distinct: all.distinct.max(branch.distinct),
                span: all.span.or(branch.span),
                nullable: all.nullable || branch.nullable,
                origin: all.origin.max(branch.origin),
                ..ColumnEstimate::NOTHING
            }
        })
    }

    pub fn expr(&self, expr: &Expr) -> ColumnEstimate {
        if let Expr::Column(column) = expr {
            return self.column(*column).clone();
        }
        let columns = expr.columns();
        let inputs = self.either(columns.iter().map(|column| self.column(*column)));
        let has_parameter = expr.contains(&|part| matches!(part, Expr::Parameter(..)));
        let bounds = |column| Bounds { nullable: self.column(column).nullable, ..Bounds::ANY };
        ColumnEstimate {
            distinct: self.distinct(expr).min(self.combinations(columns)),
            span: self.span(expr),
            nullable: has_parameter || expr.bounds(&bounds).nullable,
            ..inputs
        }
    }

    fn distinct(&self, expr: &Expr) -> f64 {
        let Expr::Call { function, args, ty } = expr else {
            return if let Expr::Column(column) = expr { self.column(*column).distinct } else { 1.0 };
        };
        let is_whole = ty.is_integer() || *ty == Type::Date || matches!(ty, Type::Decimal { scale: 0, .. });
        let bound = match (function, &args[..]) {
            _ if *ty == Type::Bool => Some(2.0),
            (Function::DateTrunc | Function::Extract, [Expr::Literal(Value::Text(field), _), moment]) => {
                let periods = self.span(moment).zip(days_in(field)).map(|(span, days)| span / days + 1.0);
                let cycle = cycle_of(field).filter(|_| *function == Function::Extract);
                periods.into_iter().chain(cycle).reduce(f64::min)
            }
            (Function::Case, _) => {
                let arms = args.chunks(2).map(|arm| self.distinct(&arm[arm.len() - 1])).sum::<f64>();
                let is_discrete =
                    is_whole || matches!(args.last(), Some(Expr::Call { function: Function::DateTrunc, .. }));
                return clamped_span(args).filter(|_| is_discrete).map_or(arms, |span| arms.min(span + 1.0));
            }
            (Function::Floor | Function::Ceil, _) => self.span(expr).map(|span| span + 1.0),
            _ => self.span(expr).filter(|_| is_whole).map(|span| span + 1.0),
        };
        args.iter().map(|arg| self.distinct(arg)).product::<f64>().min(bound.unwrap_or(f64::INFINITY))
    }

    fn span(&self, expr: &Expr) -> Option<f64> {
        use Function::*;
        let Expr::Call { function, args, .. } = expr else {
            return if let Expr::Column(column) = expr { self.column(*column).span } else { Some(0.0) };
        };
        let size = |expr: &Expr| Some(magnitude(expr.literal()?)?.abs());
        match (function, &args[..]) {
            (Cast | Floor | Ceil | Round | Truncate | Negate | Abs, [value, ..]) | (DateTrunc, [_, value]) => {
                self.span(value)
            }
            (Add | Subtract, [a, b]) => Some(self.span(a)? + self.span(b)?),
            (Multiply, [a, b]) => size(b).zip(self.span(a)).or(size(a).zip(self.span(b))).map(|(by, span)| by * span),
            (Divide, [value, divisor]) => Some(self.span(value)? / size(divisor).filter(|size| *size > 0.0)?),
            (Modulo, [_, divisor]) => size(divisor),
            _ => None,
        }
    }

    /// How many combinations of values the columns might take.
    pub fn combinations(&self, columns: impl IntoIterator<Item = Column>) -> f64 {
        combinations(columns.into_iter().map(|column| self.column(column)))
    }
}

/// How many combinations of values the columns might take.
pub fn combinations<'a>(columns: impl IntoIterator<Item = &'a ColumnEstimate>) -> f64 {
    by_origin(columns).into_values().product()
}

/// The combinations of each table's columns.
fn by_origin<'a>(columns: impl IntoIterator<Item = &'a ColumnEstimate>) -> BTreeMap<Option<Origin>, f64> {
    let mut tables = BTreeMap::new();
    for column in columns {
        let product = tables.entry(column.origin).or_insert(1.0);
        *product *= column.distinct;
        *product = column.origin.map_or(*product, |origin| product.min(origin.rows.max(1) as f64));
    }
    tables
}

/// An estimate of the bytes that so many terms with these columns take.
///
/// Columns from one table are stored once for each combination of their values if those repeat, and each term then has
/// a code. Otherwise each term has each column.
pub fn expected_bytes(terms: u64, columns: &[ColumnEstimate]) -> u64 {
    let terms = terms as f64;
    let bits = |column: &ColumnEstimate| match column.distinct.is_finite() {
        true => column.distinct.min(terms).max(1.0).log2(),
        false => COEFFICIENT_BITS,
    };
    let mut total_bits = 0.0;
    for (origin, combinations) in by_origin(columns) {
        let row_bits: f64 = columns.iter().filter(|column| column.origin == origin).map(bits).sum();
        total_bits += (terms * row_bits).min(terms * combinations.max(1.0).log2() + combinations * row_bits);
    }
    let texts = columns.iter().filter(|column| column.is_text).map(|column| column.distinct.min(terms));
    (total_bits / 8.0 + texts.sum::<f64>() * TEXT_BYTES) as u64 + COLUMN_BYTES * columns.len() as u64
}

/// Where a value lies on a line. Dates and timestamps share one, in days.
fn magnitude(value: &Value) -> Option<f64> {
    match value {
        Value::Int(value) => Some(*value as f64),
        Value::Date(days) => Some(f64::from(*days)),
        Value::Timestamp(micros) => Some(*micros as f64 / MICROS_A_DAY),
        Value::Numeric(number) => Some(i128::try_from(&number.digits).ok()? as f64 / 10_f64.powi(number.scale.into())),
        _ => None,
    }
}

/// For `CASE WHEN x < … THEN low WHEN x > … THEN high ELSE x END`, how far apart those two are.
fn clamped_span(case: &[Expr]) -> Option<f64> {
    use Function::{Greater, Less};
    let [Expr::Call { function: Less, .. }, low, Expr::Call { function: Greater, .. }, high, _] = case else {
        return None;
    };
    let end = |end: &Expr| magnitude(end.clone().simplify().ok()?.literal()?);
    Some((end(high)? - end(low)?).abs())
}

fn days_in(field: &str) -> Option<f64> {
    Some(match field {
        "year" => 365.0,
        "quarter" => 91.0,
        "month" => 30.0,
        "week" => 7.0,
        "day" => 1.0,
        "hour" => 1.0 / 24.0,
        _ => return None,
    })
}
