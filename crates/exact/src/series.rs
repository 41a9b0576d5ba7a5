//! `generate_series`.

use serde::{Deserialize, Serialize};

use crate::{Code, Column, Error, Expr, Function, Interval, Result, TimeZone, Type, Value, Vector, scalar};

/// The values from `start` to `stop`. Each is the one before plus `step`, so a month after the 28th is the 28th, even if
/// the series began on the 31st. There are none if any of the three is NULL.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Series {
    /// It has the values' type.
    pub start: Expr,
    pub stop: Expr,
    pub step: Expr,
    /// On whose calendar a `timestamptz` takes its steps.
    #[serde(default, skip_serializing_if = "TimeZone::is_utc")]
    pub zone: TimeZone,
}

/// The series of several rows, part of the way through.
pub struct SeriesCursor {
    starts: Vector,
    stops: Vector,
    steps: Vector,
    add: Function,
    row: usize,
    /// The row's next value, once its series has begun.
    next: Option<Value>,
}

impl Series {
    /// One that no time zone bears on.
    pub fn new(start: Expr, stop: Expr, step: Expr) -> Series {
        Series { start, stop, step, zone: TimeZone::UTC }
    }

    /// Begins the series of these rows, whose columns `input` gives.
    pub fn begin(&self, rows: usize, input: &dyn Fn(Column) -> Vector) -> Result<SeriesCursor> {
        Ok(SeriesCursor {
            starts: self.start.evaluate(rows, input)?,
            stops: self.stop.evaluate(rows, input)?,
            steps: self.step.evaluate(rows, input)?,
            add: match self.zone.is_utc() {
                true => Function::Add,
                false => Function::Local(self.zone.into(), Box::new(Function::Add)),
            },
            row: 0,
            next: None,
        })
    }
}

impl SeriesCursor {
    /// Up to `most` further values, and the row that each belongs to. None, once there are no more.
    pub fn advance(&mut self, most: usize) -> Result<Option<(Vec<u32>, Vector)>> {
        let (mut rows, mut values) = (Vec::new(), Vec::new());
        while self.row < self.starts.len && values.len() < most {
            self.advance_in_row(most, &mut values)?;
            rows.resize(values.len(), self.row as u32);
            if self.next.is_none() {
                self.row += 1;
            }
        }
        Ok((!rows.is_empty()).then(|| (rows, Vector::from_values(&values, self.starts.ty))))
    }

    /// Leaves a next value only if it stops for want of room.
    fn advance_in_row(&mut self, most: usize, values: &mut Vec<Value>) -> Result<()> {
        let mut value = self.next.take().unwrap_or_else(|| self.starts.value(self.row));
        let stop = self.stops.value(self.row);
        let step = self.steps.value(self.row);
        if value.is_null() || stop.is_null() || step.is_null() {
            return Ok(());
        }
        let zero = if self.steps.ty == Type::Interval { Value::Interval(Interval::default()) } else { Value::Int(0) };
        let direction = step.compare(&zero);
        if direction.is_eq() {
            return Err(Error::new(Code::BAD_ARGUMENT, "step size cannot equal zero"));
        }
        let ty = if self.starts.ty.is_number() { Type::Numeric } else { self.starts.ty };
        while value.compare(&stop) != direction {
            if values.len() == most {
                self.next = Some(value);
                break;
            }
            let next = match (&value, &step) {
                (Value::Int(value), Value::Int(step)) => value.checked_add(*step).map(Value::Int),
                _ => Some(scalar::apply(&self.add, &[value.clone(), step.clone()], &[ty, self.steps.ty], ty)?),
            };
            values.push(value);
            let Some(next) = next else { break };
            value = next;
        }
        Ok(())
    }
}
