//! An aggregate's results once some rows have been taken out of its groups, and others put in.
//!
//! | Aggregate | Result | Not sure if |
//! |---|---|---|
//! | a count, an exact sum | before − removed + added | the removed rows had a sum's last place, and no other is known to |
//! | an extreme | the better of before and added | the removed rows had it, and no added row reaches it |
//! | a sum of floats or intervals | | any other value is left |
//!
//! Where no other value is left, it is that of the added rows. A group that is not sure has all its rows read again.

use algebra::build::{choose, is_true, not};
use arrow::buffer::BooleanBuffer;
use exact::{Accumulator, Aggregate, Column, Data, Expr, Fold, Function, Result, Type, Value, Vector, lanes};
use keys::integers;

use crate::values::differing;

/// One aggregate's values for some groups. They are NULL, counts too, where there was no row.
pub struct Terms {
    pub before: Vector,
    pub removed: Vector,
    pub added: Vector,
}

fn call<const N: usize>(function: Function, args: [Expr; N]) -> Result<Expr> {
    Expr::call(function, args.into())
}

pub fn or_zero(value: Expr) -> Result<Expr> {
    let zero = Expr::integer(0).cast(value.ty())?;
    Ok(Expr::Call { function: Function::Coalesce, ty: value.ty(), args: vec![value, zero] })
}

/// Counts, with zero for NULL.
pub fn counted(counts: Vector) -> Result<Vector> {
    if counts.validity().is_none() {
        return Ok(counts);
    }
    or_zero(Column { id: 0, ty: counts.ty }.into())?.evaluate(counts.len, &|_| counts.clone())
}

impl Terms {
    fn names(&self) -> [Expr; 3] {
        [0, 1, 2].map(|id| Column { id, ty: self.before.ty }.into())
    }

    fn evaluate(&self, expr: &Expr) -> Result<Vector> {
        expr.evaluate(self.before.len, &|column| [&self.before, &self.removed, &self.added][column.id as usize].clone())
    }

    /// Whether [`Terms::sum`] is the aggregate's result in all groups, whatever other values they have.
    pub fn is_plain_sum(&self, aggregate: &Aggregate) -> bool {
        let is_fixed = aggregate.fold == Fold::Sum && aggregate.ty.is_number() && aggregate.ty != Type::Numeric;
        aggregate.fold == Fold::Count || (is_fixed && self.added.validity().is_none())
    }

    pub fn sum(&self) -> Result<Vector> {
        let limit = integers::limit(self.before.ty).unwrap_or(0) / 3;
        if let [Some(before), Some(removed), Some(added)] = [&self.before, &self.removed, &self.added].map(|own| {
            let Vector { data: Data::Narrow { values, min, max }, nulls: None, .. } = own else { return None };
            (-limit <= *min && *max <= limit).then_some(values)
        }) {
            let sums = lanes::map_pairs(&lanes::map_pairs(before, removed, |a, b| a - b), added, |a, b| a + b);
            return Ok(Vector::narrow(sums, self.before.ty, None));
        }
        let [before, removed, added] = self.names().map(or_zero);
        let sum = call(Function::Add, [call(Function::Subtract, [before?, removed?])?, added?])?;
        self.evaluate(&sum.cast(self.before.ty)?)
    }

    /// Of a count: the groups in which some value has not been removed.
    pub fn have_others(&self) -> Result<BooleanBuffer> {
        let [before, removed, _] = self.names();
        Ok(self.evaluate(&call(Function::Greater, [before, or_zero(removed)?])?)?.truths())
    }

    /// Of a sum: the groups in which it showed so many places.
    pub fn showed(&self, places: &Value) -> Result<BooleanBuffer> {
        let [before, ..] = self.names();
        let scale = call(Function::Scale, [before])?;
        let places = Expr::Literal(places.clone(), scale.ty());
        Ok(self.evaluate(&call(Function::Equal, [scale, places])?)?.truths())
    }

    /// Of any aggregate but a count: its results, and which of them are not sure.
    pub fn result(&self, aggregate: &Aggregate, have_others: &BooleanBuffer) -> Result<(Vector, BooleanBuffer)> {
        let ([before, removed, added], len) = (self.names(), self.before.len);
        let (values, unsure) = match aggregate.fold {
            Fold::Sum if aggregate.ty == Type::Numeric => {
                let [before, removed, added] = [before, removed, added].map(|sum| call(Function::Scale, [sum]));
                let before = before?;
                let had_last = call(Function::Equal, [removed?, before.clone()])?;
                let lacks_last = call(Function::Less, [or_zero(added?)?, before])?;
                (self.sum()?, self.evaluate(&Expr::all([had_last, lacks_last]))?.truths())
            }
            Fold::Sum if aggregate.ty.is_number() => (self.sum()?, BooleanBuffer::new_unset(len)),
            Fold::Min | Fold::Max => {
                let better = if aggregate.fold == Fold::Min { Function::Less } else { Function::Greater };
                let had_it = is_true(call(Function::Equal, [removed, before.clone()])?);
                let is_lost = choose(had_it, not(is_true(call(better, [added, before])?)), false.into());
                let all = Vec::from_iter(0..len as u32);
                let mut both = Accumulator::new(&aggregate.merge(Expr::null(aggregate.ty)));
                [&self.before, &self.added].into_iter().try_for_each(|values| both.update(values, &all, len))?;
                let unsure = &self.evaluate(&is_lost)?.truths() & &differing(&self.before, &self.added);
                (both.take(len)?, unsure)
            }
            _ => (self.added.clone(), BooleanBuffer::new_set(len)),
        };
        Ok((Vector::select(have_others, &values, &self.added), &unsure & have_others))
    }
}
