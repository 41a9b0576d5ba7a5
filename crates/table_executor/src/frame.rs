//! A batch on its way through expressions.

use std::cell::{LazyCell, OnceCell};

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::compute::FilterBuilder;
use exact::{Column, Expr, Result, Vector, lanes};

use crate::failure::ours;

/// Rows whose columns change form only on demand: one that no expression reads stays in Arrow, and one that only
/// expressions read never gets there.
pub(crate) struct Frame {
    pub rows: usize,
    slots: Vec<Slot>,
    /// For each table that the rows were looked up in, their places there.
    places: Vec<ScalarBuffer<u32>>,
}

/// Has at least one of its forms.
#[derive(Clone)]
struct Slot {
    column: Column,
    array: Option<ArrayRef>,
    vector: OnceCell<Vector>,
    /// Which of the frame's places lead to its values, and the values that they lead into.
    looked_up: Option<(usize, Vector)>,
}

impl Slot {
    fn new(column: Column) -> Slot {
        Slot { column, array: None, vector: OnceCell::new(), looked_up: None }
    }
}

impl Frame {
    pub fn new(batch: &RecordBatch, columns: &[Column]) -> Frame {
        let slot = |(&column, array): (&Column, &ArrayRef)| Slot { array: Some(array.clone()), ..Slot::new(column) };
        Frame { rows: batch.num_rows(), slots: columns.iter().zip(batch.columns()).map(slot).collect(), places: vec![] }
    }

    /// Gives each row the values at its place in these columns.
    pub fn attach(&mut self, places: ScalarBuffer<u32>, columns: &[(Column, Vector)]) {
        for (column, values) in columns {
            self.slots.push(Slot { looked_up: Some((self.places.len(), values.clone())), ..Slot::new(*column) });
        }
        self.places.push(places);
    }

    /// Some of the rows, with only the columns that were looked up.
    pub fn looked_up(&self, rows: &[u32]) -> Frame {
        let slot = |slot: &Slot| Some(Slot { looked_up: Some(slot.looked_up.clone()?), ..Slot::new(slot.column) });
        let places = self.places.iter().map(|places| lanes::take(places, rows, 0)).collect();
        Frame { rows: rows.len(), slots: self.slots.iter().filter_map(slot).collect(), places }
    }

    fn slot(&self, column: Column) -> &Slot {
        let slot = self.slots.iter().find(|slot| slot.column.id == column.id);
        slot.unwrap_or_else(|| panic!("the plan reads {column:?}, which its input lacks"))
    }

    pub fn vector(&self, column: Column) -> Vector {
        let slot = self.slot(column);
        let convert = || match &slot.looked_up {
            Some((table, values)) => values.take(&self.places[*table]),
            None => Vector::from_arrow(slot.array.as_deref().expect("a slot has one form"), column.ty),
        };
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
            Expr::Column(other) => Slot { column, ..self.slot(*other).clone() },
            _ => Slot { vector: self.evaluate(value)?.into(), ..Slot::new(column) },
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
        let kept = LazyCell::new(|| {
            let mut kept = Vec::with_capacity(rows);
            kept.extend(chosen.set_indices_u32());
            kept
        });
        for slot in &mut self.slots {
            match (&slot.array, slot.vector.take()) {
                _ if slot.looked_up.is_some() => {}
                (Some(array), _) => slot.array = Some(predicate.filter(array).map_err(ours)?),
                (None, vector) => slot.vector = vector.expect("a slot has one form").take(&kept).into(),
            }
        }
        self.places.iter_mut().for_each(|places| *places = lanes::take(places, &kept, 0));
        self.rows = rows;
        Ok(())
    }
}
