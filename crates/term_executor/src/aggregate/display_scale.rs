//! What a sum needs besides its digits: whether it is NULL, and how many places it shows.
//!
//! `sum(CASE WHEN c THEN price ELSE 0 END)` shows two places if any of its rows does, and none otherwise. Taking NULL as
//! fewer places than none, both questions ask for a maximum over the rows. Where a dimension decides a row's places and
//! they have few values, that maximum can be read off sums: for each value, count the rows that show as many or more.

use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use exact::{Column, Data, Type, Vector, lanes};

use crate::integers::Integers;
use crate::table::Table;

/// The places of NULL.
pub const NULL: i64 = -1;
/// Each value but the least takes a lane.
const VALUES_MAX: usize = 4;

/// The places that each row shows.
#[derive(Clone)]
pub enum DisplayScale {
    Always(i64),
    /// A dimension, and the places for each of its rows, which are not all the same.
    ByCode(usize, ScalarBuffer<i64>),
}

/// Some of a dimension's rows.
pub type Mask = (usize, BooleanBuffer);

impl DisplayScale {
    fn by_code(dimension: usize, places: ScalarBuffer<i64>) -> DisplayScale {
        let (least, most) = lanes::extremes(&places);
        if least == most { DisplayScale::Always(least) } else { DisplayScale::ByCode(dimension, places) }
    }

    /// Of a column in a dimension, or without one of a plain column, whose rows must then all be alike.
    pub fn of(vector: &Vector, dimension: Option<usize>) -> Option<DisplayScale> {
        let display = match &vector.data {
            Data::Scaled(scaled) => DisplayScale::by_code(dimension.unwrap_or(0), Integers::of(&scaled.places)?.values),
            _ => DisplayScale::Always(vector.ty.scale().into()),
        };
        match vector.validity() {
            Some(nulls) => {
                DisplayScale::choose(&(dimension?, nulls.into_inner()), &display, &DisplayScale::Always(NULL))
            }
            None => (dimension.is_some() || matches!(display, DisplayScale::Always(_))).then_some(display),
        }
    }

    /// None if the two depend on different dimensions. The result is NULL where either is.
    pub fn with(&self, other: &DisplayScale, combine: impl Fn(i64, i64) -> i64 + Copy) -> Option<DisplayScale> {
        let strict = move |a: i64, b: i64| if a.min(b) == NULL { NULL } else { combine(a, b) };
        Some(match (self, other) {
            (DisplayScale::Always(a), DisplayScale::Always(b)) => DisplayScale::Always(strict(*a, *b)),
            (DisplayScale::ByCode(dimension, a), &DisplayScale::Always(b)) => {
                DisplayScale::by_code(*dimension, lanes::map(a, move |a| strict(a, b)))
            }
            (DisplayScale::Always(_), DisplayScale::ByCode(..)) => other.with(self, combine)?,
            (DisplayScale::ByCode(dimension, a), DisplayScale::ByCode(same, b)) => {
                (dimension == same).then(|| DisplayScale::by_code(*dimension, lanes::map_pairs(a, b, strict)))?
            }
        })
    }

    /// `yes` in the mask's rows and `no` in the others. None if either depends on another dimension.
    pub fn choose((dimension, mask): &Mask, yes: &DisplayScale, no: &DisplayScale) -> Option<DisplayScale> {
        let mut places = no.over(*dimension, mask.len())?.to_vec();
        let chosen = yes.over(*dimension, mask.len())?;
        mask.set_indices().for_each(|code| places[code] = chosen[code]);
        Some(DisplayScale::by_code(*dimension, places.into()))
    }

    fn over(&self, dimension: usize, codes: usize) -> Option<ScalarBuffer<i64>> {
        match self {
            DisplayScale::Always(places) => Some(vec![*places; codes].into()),
            DisplayScale::ByCode(own, places) => (*own == dimension).then(|| places.clone()),
        }
    }

    /// The rows that are not NULL, if some are and some are not.
    pub fn present(&self) -> Option<Mask> {
        let DisplayScale::ByCode(dimension, places) = self else { return None };
        let present = lanes::test(places, |places| places != NULL);
        (present.count_set_bits() < present.len()).then_some((*dimension, present))
    }

    /// The fewest places, and each greater number with the rows that show at least so many. None if those are many.
    pub fn steps(&self) -> Option<(i64, Vec<(i64, Mask)>)> {
        let (dimension, places) = match self {
            DisplayScale::Always(places) => return Some((*places, vec![])),
            DisplayScale::ByCode(dimension, places) => (*dimension, places),
        };
        let (least, most) = lanes::extremes(places);
        let (mut steps, mut below) = (vec![], least);
        while below < most {
            (steps.len() + 1 < VALUES_MAX).then_some(())?;
            let above = lanes::test(places, move |places| places > below);
            below = lanes::extremes(&lanes::map(places, move |places| if places > below { places } else { most })).0;
            steps.push((below, (dimension, above)));
        }
        Some((least, steps))
    }
}

/// How to put a sum together from its lanes.
pub struct Parts {
    pub digits: Column,
    pub least_places: i64,
    /// Ascending places, each with the count of the rows that show at least so many.
    pub steps: Vec<(i64, Column)>,
}

impl Parts {
    /// Takes its columns out of the table.
    pub fn assemble(&self, ty: Type, table: &mut Table) -> Vector {
        let (fixed, len) = (table.vector(self.digits), table.rows);
        let mut places = ScalarBuffer::from(vec![self.least_places; len]);
        for &(step, count) in &self.steps {
            let counts = Integers::of(&table.vector(count)).expect("counts are integers").values;
            places = lanes::map_pairs(&places, &counts, move |places, count| if count > 0 { step } else { places });
        }
        table
            .columns
            .retain(|(column, _)| *column != self.digits && self.steps.iter().all(|(_, count)| count != column));
        let nulls = Some(NullBuffer::new(lanes::test(&places, |places| places != NULL)));
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        if ty != Type::Numeric {
            return Vector { nulls, ..fixed };
        }
        let places = Vector::narrow(lanes::map(&places, |places| places.max(0)), Type::Int4, None);
        Vector::scaled(fixed, places, nulls)
    }
}
