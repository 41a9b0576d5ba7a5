//! What a level's plans presume of the data, besides that some columns have no NULL.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};

use algebra::{Plan, Source, Sources};
use exact::{Bounds, Column, Expr, Value};
use serde::{Deserialize, Serialize};

thread_local! {
    static NOTED: RefCell<Option<Vec<Premise>>> = const { RefCell::new(None) };
}

/// Something that was true when a level was cut, and without which it may answer wrongly.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Premise {
    /// This query over the tables has no rows. It looks for a key that repeats.
    Empty(Plan),
    /// The ranges of the sources' columns prove something of a value.
    Proved(Proof),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proof {
    claim: Claim,
    value: Expr,
    /// Each reads only those before it.
    columns: Vec<(Column, RangeOrigin)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Claim {
    NeverFails,
    NeverNegative,
    Between(Value, Value),
}

/// What a column has the range of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum RangeOrigin {
    Stored(Source, usize),
    Computed(Expr),
}

/// Where the ranges of a plan's columns come from, each with the number of those that were known before it.
#[derive(Default)]
pub(crate) struct Origins(HashMap<Column, (usize, RangeOrigin)>);

impl Claim {
    fn follows_from(&self, bounds: &Bounds) -> bool {
        match (self, &bounds.range) {
            (Claim::NeverFails, _) => !bounds.can_fail,
            (_, None) => false,
            (Claim::NeverNegative, Some((least, _))) => least.compare(&Value::Int(0)).is_ge(),
            (Claim::Between(low, high), Some(own)) => own.0.compare(low).is_ge() && own.1.compare(high).is_le(),
        }
    }
}

impl Origins {
    pub fn add_stored(&mut self, column: Column, source: &Source, position: usize) {
        self.0.insert(column, (self.0.len(), RangeOrigin::Stored(source.clone(), position)));
    }

    pub fn add_computed(&mut self, column: Column, value: &Expr) {
        self.0.insert(column, (self.0.len(), RangeOrigin::Computed(value.clone())));
    }

    /// Whether a value's bounds prove the claim. If they do, that is noted as a premise.
    pub fn prove(&self, claim: Claim, value: &Expr, bounds: &Bounds) -> bool {
        if !claim.follows_from(bounds) {
            return false;
        }
        NOTED.with_borrow_mut(|noted| {
            let Some(noted) = noted else { return };
            let (mut columns, mut wanted) = (BTreeMap::new(), Vec::from_iter(value.columns()));
            while let Some(column) = wanted.pop() {
                if let Some((nth, origin)) = self.0.get(&column)
                    && columns.insert((*nth, column), (column, origin.clone())).is_none()
                    && let RangeOrigin::Computed(value) = origin
                {
                    wanted.extend(value.columns());
                }
            }
            let reads_data = columns.values().any(|(_, origin)| matches!(origin, RangeOrigin::Stored(..)));
            let premise =
                Premise::Proved(Proof { claim, value: value.clone(), columns: columns.into_values().collect() });
            if reads_data && !noted.contains(&premise) {
                noted.push(premise);
            }
        });
        true
    }
}

impl Premise {
    /// All that some work on this thread proves from ranges.
    pub(crate) fn proved_by<T>(work: impl FnOnce() -> T) -> (T, Vec<Premise>) {
        NOTED.set(Some(vec![]));
        (work(), NOTED.take().expect("such work is not nested"))
    }
}

impl Proof {
    /// Whether it fails with these sources' ranges. One that reads other sources is taken to hold.
    pub fn fails_with(&self, sources: &Sources) -> bool {
        let mut ranges = HashMap::new();
        let bounds = |value: &Expr, ranges: &HashMap<Column, Option<(Value, Value)>>| {
            value.bounds(&|column| Bounds { range: ranges.get(&column).cloned().flatten(), ..Bounds::ANY })
        };
        for (column, origin) in &self.columns {
            let range = match origin {
                RangeOrigin::Stored(source, _) if !sources.contains_key(source) => return false,
                RangeOrigin::Stored(source, at) => sources[source].columns[*at].range.clone(),
                RangeOrigin::Computed(value) => bounds(value, &ranges).range,
            };
            ranges.insert(*column, range);
        }
        !self.claim.follows_from(&bounds(&self.value, &ranges))
    }
}
