//! Rows that a statement has read, as lists and lookups in its expressions.

use std::cmp::Reverse;

use exact::{Expr, Function, Type, Value};
use foldhash::{HashMap, HashSet};

/// A longer text costs a lookup more than a number does.
const SHORT_BYTES_MAX: usize = 32;

/// Rows that have been read, and how a row of the changed table finds its own among them.
pub(crate) struct Constants {
    key: Vec<Expr>,
    /// Each is a key and then its values. No key comes twice.
    rows: Vec<Vec<Value>>,
}

/// True if the key's values are those of one of the rows, and otherwise false or NULL. Scans skip shards and files by it.
pub fn is_among(key: Vec<Expr>, rows: Vec<Vec<Value>>) -> Expr {
    Constants::new(key, rows).has_key()
}

impl Constants {
    /// Of the rows with one key the least is kept, so that asking twice gives the same.
    pub fn new(key: Vec<Expr>, mut rows: Vec<Vec<Value>>) -> Constants {
        let order = |a: &[Value], b: &[Value]| {
            a.iter().zip(b).map(|(a, b)| a.compare(b)).find(|order| order.is_ne()).unwrap_or(std::cmp::Ordering::Equal)
        };
        rows.sort_unstable_by(|a, b| order(a, b));
        let mut seen = HashSet::default();
        rows.retain(|row| seen.insert(row[..key.len()].to_vec()));
        Constants { key, rows }
    }

    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    /// [`Constants::has_key`], and the same values for only the rows that meet it.
    ///
    /// The lookup of each value has its own copy of the keys, which may be all of a wide row. Once a row is known to be
    /// among these, a few columns tell which it is.
    pub fn into_found(mut self) -> (Expr, Constants) {
        let (condition, telling, width) = (self.has_key(), self.telling_columns(), self.key.len());
        for row in &mut self.rows {
            *row = telling.iter().map(|place| &row[*place]).chain(&row[width..]).cloned().collect();
        }
        (condition, Constants { key: telling.iter().map(|place| self.key[*place].clone()).collect(), rows: self.rows })
    }

    /// Some of the key's columns in which no two rows agree. Long texts are tried last, and before them those with few values.
    fn telling_columns(&self) -> Vec<usize> {
        let mut places = Vec::from_iter(0..self.key.len());
        if places.len() <= 1 {
            return places;
        }
        let values = |place: usize| self.rows.iter().inspect(|_| governor::checkpoint()).map(move |row| &row[place]);
        let is_long = |value: &Value| matches!(value, Value::Text(text) if text.len() > SHORT_BYTES_MAX);
        places.sort_by_cached_key(|at| (values(*at).any(is_long), Reverse(HashSet::from_iter(values(*at)).len())));
        // Rows have the same number here as long as they agree in the columns so far.
        let (mut groups, mut group_count) = (vec![0; self.rows.len()], 0);
        places.retain(|place| {
            if group_count == self.rows.len() {
                return false;
            }
            let mut finer = HashMap::default();
            for (group, value) in groups.iter_mut().zip(values(*place)) {
                let next = finer.len();
                *group = *finer.entry((*group, value)).or_insert(next);
            }
            std::mem::replace(&mut group_count, finer.len()) < finer.len()
        });
        places
    }

    /// True if the row's key is there, and otherwise false or NULL.
    pub fn has_key(&self) -> Expr {
        if self.rows.is_empty() {
            return false.into();
        }
        let listed = |(place, key): (usize, &Expr)| {
            let values = || self.rows.iter().map(|row| &row[place]);
            (!key.ty().has_synonyms() && !values().any(Value::is_null)).then(|| {
                let mut seen = HashSet::default();
                let members = values().filter(|value| seen.insert(*value)).cloned().collect();
                Expr::Call { function: Function::In(members), args: vec![key.clone()], ty: Type::Bool }
            })
        };
        if let [only] = &self.key[..]
            && let Some(list) = listed((0, only))
        {
            return list;
        }
        // A lookup by several columns skips no shard or file, and a list of one column's values does.
        let may_skip = !self.key.iter().any(Expr::can_fail);
        let columns = self.key.iter().enumerate().filter(|(_, key)| may_skip && !key.has_parameter());
        Expr::all(columns.filter_map(listed).chain([self.lookup(|_| Value::Bool(true), Type::Bool)]))
    }

    /// The value at this place after the key, or NULL.
    pub fn value(&self, place: usize, ty: Type) -> Expr {
        self.lookup(|row| row[self.key.len() + place].clone(), ty)
    }

    fn lookup(&self, value: impl Fn(&[Value]) -> Value, ty: Type) -> Expr {
        if self.key.is_empty() || self.rows.is_empty() {
            return Expr::Literal(self.rows.first().map_or(Value::Null, |row| value(row)), ty);
        }
        let rows = self.rows.iter().inspect(|_| governor::checkpoint());
        let pairs = Vec::from_iter(rows.map(|row| (row[..self.key.len()].to_vec(), value(row))));
        Expr::Call { function: Function::Lookup(pairs.into()), args: self.key.clone(), ty }
    }
}

#[cfg(test)]
mod tests {
    use exact::{Bounds, Column};

    use super::*;

    #[test]
    fn a_key_of_two_columns_rules_out_files_by_their_bounds() {
        let key = Vec::from_iter((0..2).map(|id| Column { id, ty: Type::Int8 }.into()));
        let condition = Constants::new(key, vec![vec![Value::Int(5), Value::Int(70)]]).has_key();
        let among =
            |greatest| condition.bounds(&|_| Bounds::between(Value::Int(1), Value::Int(greatest), false)).decided();
        assert_eq!([among(9), among(99)], [Some(false), None]);
    }

    #[test]
    fn a_row_that_is_there_is_found_by_few_columns() {
        let column = |id| Column { id, ty: Type::Int8 };
        let row = |n: i64| Vec::from([7, n % 2, n % 10, n % 5, n / 10, n * n].map(Value::Int));
        let all = Constants::new((0..5).map(|id| column(id).into()).collect(), (0..60).map(row).collect());
        let (condition, found) = all.into_found();
        assert_eq!(found.key, [column(2).into(), column(4).into()]);
        let at = |expr: &Expr, n| expr.evaluate_row(&|column| row(n)[column.id as usize].clone()).unwrap();
        for n in 0..60 {
            assert_eq!([at(&condition, n), at(&found.value(0, Type::Int8), n)], [Value::Bool(true), Value::Int(n * n)]);
        }
        assert_ne!(at(&condition, 60), Value::Bool(true));
    }

    #[test]
    fn a_long_text_is_no_key_where_a_number_will_do() {
        let [note, id] = [(0, Type::Text), (1, Type::Int8)].map(|(id, ty)| Expr::from(Column { id, ty }));
        let row = |n: i64| vec![Value::Text(n.to_string().repeat(99).as_str().into()), Value::Int(n)];
        assert_eq!(Constants::new(vec![note, id.clone()], (0..9).map(row).collect()).into_found().1.key, [id]);
    }
}
