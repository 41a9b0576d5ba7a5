//! Aggregates. There are four: `avg` is a sum over a count, `FILTER` is a `CASE`, and `count(*)` counts `true`.

use serde::{Deserialize, Serialize};

use crate::{Accumulator, Code, Error, Expr, Function, Result, Type, Value, Vector, kernel};

/// How many more digits a sum has room for than its values. No query gets through 10^15 rows.
const SUM_DIGITS: u32 = 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fold {
    Count,
    Sum,
    Min,
    Max,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    pub fold: Fold,
    pub argument: Expr,
    pub distinct: bool,
    /// The result's type. A sum of `bigint`s is a decimal in SQL, but a sum of counts may be given `Int8` here.
    pub ty: Type,
}

impl Aggregate {
    /// Types an aggregate by PostgreSQL's rules.
    pub fn new(fold: Fold, argument: Expr, distinct: bool) -> Result<Aggregate> {
        let (name, of) = (format!("{fold:?}").to_lowercase(), argument.ty());
        let ty = match (fold, of.as_numeric()) {
            (Fold::Count, _) => Type::Int8,
            (Fold::Min | Fold::Max, _) | (_, Type::Numeric | Type::Interval) => of,
            _ if of.is_float() => of,
            _ if matches!(of, Type::Int2 | Type::Int4) => Type::Int8,
            (_, Type::Decimal { precision, scale }) => {
                Type::decimal(precision.map(|digits| u32::from(digits) + SUM_DIGITS), scale)
            }
            _ => return Err(Error::new(Code::UNKNOWN_FUNCTION, format!("function {name}({of}) does not exist"))),
        };
        Ok(Aggregate { fold, argument, distinct, ty })
    }

    pub fn count_rows() -> Aggregate {
        Aggregate { fold: Fold::Count, argument: true.into(), distinct: false, ty: Type::Int8 }
    }

    /// Whether the order of its values can show, as it does in a sum of floats.
    pub fn depends_on_order(&self) -> bool {
        self.fold == Fold::Sum && self.ty.is_float()
    }

    /// Its result for a group of one row.
    pub fn of_one_row(&self) -> Result<Expr> {
        if self.fold != Fold::Count {
            return self.argument.clone().cast(self.ty);
        }
        let [none, one] = [0, 1].map(|count| Expr::Literal(Value::Int(count), self.ty));
        Expr::call(Function::Case, vec![Expr::call(Function::IsNull, vec![self.argument.clone()])?, none, one])
    }

    /// Its result for each run of its argument's values. `ends` has the row after each run's last. Not for `DISTINCT`.
    pub fn of_runs(&self, values: &Vector, ends: &[u32]) -> Result<Vector> {
        match self.fold {
            Fold::Count => {}
            _ if ends.len() == values.len => return values.cast(self.ty),
            _ if let Some(folded) = kernel::fold_runs(self.fold, values, ends) => return folded.cast(self.ty),
            _ => {}
        }
        let mut accumulator = Accumulator::new(self);
        accumulator.update_runs(values, ends, &Vec::from_iter(0..ends.len() as u32), ends.len())?;
        accumulator.take(ends.len())
    }

    /// Its result for each of so many groups, all of which have a value among these.
    pub fn of_groups(&self, values: &Vector, groups: &[u32], count: usize) -> Result<Vector> {
        if self.fold == Fold::Sum
            && let Some(sums) = kernel::sum_groups(values, groups, count)
        {
            return sums.cast(self.ty);
        }
        let mut accumulator = Accumulator::new(self);
        accumulator.update(values, groups, count)?;
        accumulator.take(count)
    }

    /// As [`Aggregate::of_runs`], but a run is `width` groups, whose values are interleaved.
    pub fn of_interleaved(&self, values: &Vector, width: usize, ends: &[u32]) -> Result<Vector> {
        if let Some(folded) = kernel::fold_interleaved(self.fold, values, width, ends) {
            return folded.cast(self.ty);
        }
        let mut groups = Vec::with_capacity(values.len);
        for (end, first) in ends.iter().zip((0..).step_by(width)) {
            while groups.len() < *end as usize {
                groups.extend(first..first + width as u32);
            }
        }
        self.of_groups(values, &groups, ends.len() * width)
    }

    /// The aggregate that makes the whole from this one's results on parts of the rows. It has the same type, but
    /// where there are no parts at all it is NULL, even for a count. Not for `DISTINCT`.
    pub fn merge(&self, partial: Expr) -> Aggregate {
        assert!(!self.distinct, "distinct aggregates have no partial results");
        let fold = if self.fold == Fold::Count { Fold::Sum } else { self.fold };
        Aggregate { fold, argument: partial, distinct: false, ty: self.ty }
    }
}
