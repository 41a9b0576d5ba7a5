//! A batch on its way through expressions.

use std::cell::OnceCell;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::FilterBuilder;
use exact::{Column, Expr, Result, Vector};

use crate::failure::ours;

/// Rows whose columns change form only on demand: one that no expression reads stays in Arrow, and one that only
/// expressions read never gets there.
pub(crate) struct Frame {
    pub rows: usize,
    slots: Vec<Slot>,
}

/// Has at least one of its two forms.
struct Slot {
    column: Column,
    array: Option<ArrayRef>,
    vector: OnceCell<Vector>,
}

impl Frame {
    pub fn new(batch: &RecordBatch, columns: &[Column]) -> Frame {
        let slot = |(&column, array): (&Column, &ArrayRef)| Slot {
            column,
            array: Some(array.clone()),
            vector: OnceCell::new(),
        };
        Frame { rows: batch.num_rows(), slots: columns.iter().zip(batch.columns()).map(slot).collect() }
    }

    fn slot(&self, column: Column) -> &Slot {
        let slot = self.slots.iter().find(|slot| slot.column.id == column.id);
        slot.unwrap_or_else(|| panic!("the plan reads {column:?}, which its input lacks"))
    }

    pub fn vector(&self, column: Column) -> Vector {
        let slot = self.slot(column);
        let convert = || Vector::from_arrow(slot.array.as_deref().expect("a slot has one form"), column.ty);
        slot.vector.get_or_init(convert).clone()
    }

    pub fn array(&self, column: Column) -> ArrayRef {
        self.slot(column).array.clone().unwrap_or_else(|| self.vector(column).to_arrow())
    }

    pub fn evaluate(&self, expr: &Expr) -> Result<Vector> {
        expr.evaluate(self.rows, &|column| self.vector(column))
    }

    pub fn extend(&mut self, column: Column, value: &Expr) -> Result<()> {
        let slot = match value {
            Expr::Column(other) => {
                let Slot { array, vector, .. } = self.slot(*other);
                Slot { column, array: array.clone(), vector: vector.clone() }
            }
            _ => Slot { column, array: None, vector: self.evaluate(value)?.into() },
        };
        self.slots.push(slot);
        Ok(())
    }

    /// Keeps the rows that are `chosen`, of the columns that are `live`.
    pub fn filter(&mut self, chosen: BooleanBuffer, live: &[Column]) -> Result<()> {
        self.slots.retain(|slot| live.contains(&slot.column));
        let rows = chosen.count_set_bits();
        if rows == self.rows {
            return Ok(());
        }
        let predicate = FilterBuilder::new(&BooleanArray::new(chosen.clone(), None)).optimize().build();
        for slot in &mut self.slots {
            match (&slot.array, slot.vector.take()) {
                (Some(array), _) => slot.array = Some(predicate.filter(array).map_err(ours)?),
                (None, vector) => slot.vector = vector.expect("a slot has one form").filter(&chosen).into(),
            }
        }
        self.rows = rows;
        Ok(())
    }
}
