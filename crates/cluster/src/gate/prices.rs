//! What each shape of work has lately cost.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::Shape;
use super::demand::Rate;

/// The weight of the latest cost. A shape's cost jumps when it gains or loses a circuit.
const LATEST: f64 = 0.4;
const SHAPES_MAX: usize = 8192;
/// When there are too many, only those that were seen within this time stay.
const KEPT_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Prices(BTreeMap<Shape, Price>);

struct Price {
    mean: Duration,
    load: Rate,
}

impl Prices {
    pub fn of(&self, shape: Shape) -> Option<Duration> {
        self.0.get(&shape).map(|price| price.mean)
    }

    /// The share of the time that a statement's shapes have lately taken.
    pub fn load_of(&self, statement: u64, now: Instant) -> f64 {
        let shapes = Shape { statement, size: 0 }..=Shape { statement, size: u8::MAX };
        self.0.range(shapes).map(|(_, price)| price.load.get(now)).sum()
    }

    pub fn learn(&mut self, shape: Shape, cost: Duration, now: Instant) {
        if self.0.len() >= SHAPES_MAX {
            self.0.retain(|_, price| !price.load.is_older_than(KEPT_FOR, now));
            if self.0.len() > SHAPES_MAX / 2 {
                self.0.clear();
            }
        }
        let price = self.0.entry(shape).or_insert(Price { mean: cost, load: Rate::default() });
        price.mean = price.mean.mul_f64(1.0 - LATEST) + cost.mul_f64(LATEST);
        price.load.add(cost.as_secs_f64(), now);
    }
}
