//! A table of constants in which [`crate::Function::Lookup`] finds a value by its key.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::{Bounds, Data, Type, Value, Vector};

/// One value for each of some keys. Keys match by identity, NULLs too. Indexes are built on first use.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Pairs", into = "Pairs")]
pub struct Mapping(Arc<Indexed>);

type Pairs = Vec<(Vec<Value>, Value)>;

struct Indexed {
    pairs: Pairs,
    by_key: OnceLock<HashMap<Vec<Value>, u32>>,
    /// For keys of one column that a vector holds as 64-bit digits.
    by_digits: OnceLock<HashMap<i64, u32>>,
    /// The values in order, and then the NULL of a key that is not there.
    values: OnceLock<Vector>,
}

impl Mapping {
    /// How many keys it has.
    pub fn key_count(&self) -> usize {
        self.0.pairs.len()
    }

    /// The key's value, or NULL.
    pub(crate) fn get(&self, key: &[Value]) -> Value {
        self.0.pairs.get(self.place(key) as usize).map_or(Value::Null, |(_, value)| value.clone())
    }

    /// [`Mapping::get`] for each row. Every call must give the same types.
    pub(crate) fn get_all(&self, key: &[Vector], ty: Type) -> Vector {
        let places: Vec<u32> = match key {
            [column @ Vector { data: Data::Narrow { values, .. }, .. }] => {
                let index = self.by_digits();
                let of_null = self.place(&[Value::Null]);
                let place = |(row, digits)| match column.is_null(row) {
                    true => of_null,
                    false => index.get(digits).copied().unwrap_or(self.absent()),
                };
                values.iter().enumerate().map(place).collect()
            }
            _ => {
                let place = |row| self.place(&key.iter().map(|column| column.value(row)).collect::<Vec<_>>());
                (0..key[0].len).map(place).collect()
            }
        };
        self.values(ty).take(&places)
    }

    pub(crate) fn bounds(&self, ty: Type) -> Bounds {
        self.values(ty).bounds()
    }

    fn absent(&self) -> u32 {
        self.key_count() as u32
    }

    fn place(&self, key: &[Value]) -> u32 {
        let keys = || self.0.pairs.iter().inspect(|_| governor::checkpoint()).map(|(key, _)| key.clone());
        let index = self.0.by_key.get_or_init(|| keys().zip(0..).collect());
        index.get(key).copied().unwrap_or(self.absent())
    }

    fn by_digits(&self) -> &HashMap<i64, u32> {
        let digits = |((key, _), place): (&(Vec<Value>, Value), u32)| Some((key[0].digits()?.try_into().ok()?, place));
        self.0.by_digits.get_or_init(|| self.0.pairs.iter().zip(0..).filter_map(digits).collect())
    }

    fn values(&self, ty: Type) -> &Vector {
        self.0.values.get_or_init(|| {
            let values: Vec<_> = self.0.pairs.iter().map(|(_, value)| value.clone()).chain([Value::Null]).collect();
            Vector::from_values(&values, ty)
        })
    }
}

/// No two of the keys may be the same.
impl From<Pairs> for Mapping {
    fn from(pairs: Pairs) -> Mapping {
        Mapping(Arc::new(Indexed {
            pairs,
            by_key: OnceLock::new(),
            by_digits: OnceLock::new(),
            values: OnceLock::new(),
        }))
    }
}

impl From<Mapping> for Pairs {
    fn from(mapping: Mapping) -> Pairs {
        mapping.0.pairs.clone()
    }
}

impl PartialEq for Mapping {
    fn eq(&self, other: &Mapping) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0.pairs == other.0.pairs
    }
}

impl Eq for Mapping {}

/// Expressions are hashed often and mappings may be long, so this reads only the ends.
impl Hash for Mapping {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.key_count(), self.0.pairs.first(), self.0.pairs.last()).hash(state);
    }
}

impl std::fmt::Debug for Mapping {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.pairs.fmt(f)
    }
}
