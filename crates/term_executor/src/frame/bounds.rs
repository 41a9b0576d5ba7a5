//! What can be known of a frame's values without reading its rows.

use std::collections::BTreeMap;

use exact::{Bounds, Column, Expr, Function, Type, Value, Vector};

use super::{ByRow, Frame, FrameOperator, Plain};
use crate::integers;

impl Frame {
    /// What is known of an expression's values in the rows that get through the steps.
    pub(super) fn bounds(&self, value: &Expr) -> Bounds {
        let (mut read, mut computed) = (value.columns(), vec![]);
        for step in self.steps.iter().rev() {
            if let FrameOperator::Extend(column, value) = step
                && read.remove(column)
            {
                read.extend(value.columns());
                computed.push((*column, value));
            }
        }
        let stored = |column: Column| match self.plain(column) {
            _ if column.ty != Type::Numeric && integers::limit(column.ty).is_none() => None,
            Some(Plain::Stored(stored)) => stored.bounds(),
            Some(Plain::LoadOrdered(load_ordered)) => load_ordered.column.bounds(),
            Some(Plain::Memory(vector)) => Some(vector.bounds()),
            None => Some(self.dimensions[self.dimension_of(column)?].1.source(column)?.bounds()),
        };
        let mut known = BTreeMap::from_iter(read.into_iter().map(|own| (own, stored(own).unwrap_or(Bounds::ANY))));
        for (column, value) in computed.into_iter().rev() {
            known.insert(column, Bounds { can_fail: false, ..self.bounds_from(value, &known) });
        }
        self.bounds_from(value, &known)
    }

    /// Ranges say nothing of a `scale`, so each of those is taken for a column with bounds of its own.
    fn bounds_from(&self, value: &Expr, known: &BTreeMap<Column, Bounds>) -> Bounds {
        let (mut value, mut scales) = (value.clone(), vec![]);
        value.replace(&mut |part| {
            let Expr::Call { function: Function::Scale, args, ty } = part else { return None };
            let most = self.places_max(&args[0], &mut BTreeMap::new()).unwrap_or(u16::MAX);
            let range = Some((Value::Int(0), Value::Int(most.into())));
            scales.push(Bounds { range, ..self.bounds_from(&args[0], known) });
            Some(Column { id: u32::MAX - scales.len() as u32, ty: *ty }.into())
        });
        value.bounds(&|column| {
            known.get(&column).unwrap_or_else(|| &scales[(u32::MAX - column.id) as usize - 1]).clone()
        })
    }

    fn places_max(&self, value: &Expr, known: &mut BTreeMap<Column, u16>) -> Option<u16> {
        use Function::*;
        match value {
            _ if value.ty() != Type::Numeric => {
                (value.ty().is_number() || value.ty() == Type::Bool).then(|| value.ty().scale())
            }
            Expr::Literal(value, ty) => Vector::constant(value.clone(), *ty, 1).digits_scale(),
            Expr::Column(column) if let Some(places) = known.get(column) => Some(*places),
            &Expr::Column(column) => {
                let places = match (self.by_row(column), self.dimension_of(column)) {
                    (Some(ByRow::Stored(stored)), _) => stored.places.as_ref()?.0,
                    (Some(ByRow::Memory(vector)), _) => vector.digits_scale()?,
                    (None, Some(dimension)) => self.dimensions[dimension].1.source(column)?.digits_scale()?,
                    (None, None) => self.places_max(self.computed(column)?, known)?,
                };
                Some(*known.entry(column).or_insert(places))
            }
            Expr::Call { function: Multiply, args, .. } => {
                args.iter().try_fold(0, |sum, arg| self.places_max(arg, known)?.checked_add(sum))
            }
            Expr::Call {
                function: Add | Subtract | Negate | Abs | Cast | Case | Coalesce | NullIf | Greatest | Least,
                args,
                ..
            } => args.iter().try_fold(0, |most, arg| Some(self.places_max(arg, known)?.max(most))),
            _ => None,
        }
    }
}
