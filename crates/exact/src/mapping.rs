//! A table of constants in which [`crate::Function::Lookup`] finds a value by its key.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Bounds, KeyIndex, Type, Value, Vector};

/// One value for each of some keys. Several mappings may share those.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Written", into = "Written")]
pub struct Mapping(Arc<Keyed>);

/// The keys' columns, and then the values.
type Written = Vec<(Type, Vec<Value>)>;

struct Keyed {
    keys: KeyIndex,
    /// In the order of the keys, and then the NULL of one that is not there.
    values: Vector,
}

impl Mapping {
    /// The keys have at least one column, and no two of them may be the same.
    pub fn new(keys: KeyIndex, values: &Vector, ty: Type) -> Mapping {
        let values = Vector::concat(&[values.clone(), Vector::from_values(&[Value::Null], ty)], ty);
        Mapping(Arc::new(Keyed { keys, values }))
    }

    /// The key's value, or NULL.
    pub(crate) fn get(&self, key: &[Value]) -> Value {
        let column = |(value, own): (&Value, &Vector)| Vector::constant(value.clone(), own.ty, 1);
        self.get_all(&Vec::from_iter(key.iter().zip(self.0.keys.columns()).map(column))).value(0)
    }

    /// [`Mapping::get`] for each row.
    pub(crate) fn get_all(&self, key: &[Vector]) -> Vector {
        self.0.values.take(&self.0.keys.find(key))
    }

    pub(crate) fn bounds(&self) -> Bounds {
        self.0.values.bounds()
    }

    fn columns(&self) -> impl Iterator<Item = Vector> {
        self.0.keys.columns().iter().cloned().chain([self.0.values.slice(0, self.0.values.len - 1)])
    }
}

impl From<Written> for Mapping {
    fn from(written: Written) -> Mapping {
        let mut columns = Vec::from_iter(written.iter().map(|(ty, values)| Vector::from_values(values, *ty)));
        let values = columns.pop().expect("a mapping has values");
        Mapping::new(KeyIndex::new(columns, values.len), &values, values.ty)
    }
}

impl From<Mapping> for Written {
    fn from(mapping: Mapping) -> Written {
        mapping.columns().map(|column| (column.ty, column.values().collect())).collect()
    }
}

impl PartialEq for Mapping {
    fn eq(&self, other: &Mapping) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
            || self.0.keys.columns().len() == other.0.keys.columns().len()
                && self.columns().zip(other.columns()).all(|(a, b)| a.ty == b.ty && a.values().eq(b.values()))
    }
}

impl Eq for Mapping {}

/// Expressions are hashed often and mappings may be long, so this reads only the first value.
impl Hash for Mapping {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.0.values.len, self.0.values.value(0)).hash(state);
    }
}

impl std::fmt::Debug for Mapping {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Written::from(self.clone()).fmt(f)
    }
}
