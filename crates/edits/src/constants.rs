//! Rows that a statement has read, as lists and lookups in its expressions.

use std::cmp::Reverse;

use exact::{Batch, Data, Expr, Function, KeyIndex, Mapping, Type, Value, Vector};

/// A longer text costs a lookup more than a number does.
const SHORT_BYTES_MAX: usize = 32;

/// Rows that have been read, and how a row of the changed table finds its own among them.
pub(crate) struct Constants {
    key: Vec<Expr>,
    /// No key comes twice.
    keys: KeyIndex,
    values: Batch,
}

/// True if the key's values are those of one of the rows, and otherwise false or NULL. Scans skip shards and files by it.
pub fn is_among(key: Vec<Expr>, rows: Vec<Vec<Value>>) -> Expr {
    let rows = Batch::from_rows(&rows, key.iter().map(Expr::ty));
    Constants::new(key, rows).has_key()
}

impl Constants {
    /// Each row is a key and then its values. Of those with one key the least is kept, so that asking twice gives the same.
    pub fn new(key: Vec<Expr>, all: Batch) -> Constants {
        let (keys, values) = all.columns.split_at(key.len());
        let keys = KeyIndex::new(keys.to_vec(), all.rows);
        if keys.count() == all.rows {
            return Constants { key, keys, values: Batch { rows: all.rows, columns: values.to_vec() } };
        }
        let is_less = |a: u32, b: u32| {
            let mut orders = values.iter().map(|column| column.value(a as usize).compare(&column.value(b as usize)));
            orders.find(|order| order.is_ne()).is_some_and(|order| order.is_lt())
        };
        let mut least = vec![];
        for (number, row) in keys.numbers().iter().zip(0..) {
            match least.get_mut(*number as usize) {
                None => least.push(row),
                Some(known) if is_less(row, *known) => *known = row,
                Some(_) => {}
            }
        }
        Constants::new(key, all.take(&least))
    }

    pub fn row_count(&self) -> usize {
        self.values.rows
    }

    /// [`Constants::has_key`], and the same values for only the rows that meet it.
    ///
    /// The lookup of each value travels with its own copy of the keys, which may be all of a wide row. Once a row is known to be
    /// among these, a few columns tell which it is.
    pub fn into_found(self) -> (Expr, Constants) {
        let (condition, telling) = (self.has_key(), self.telling_columns());
        if telling.len() == self.key.len() {
            return (condition, self);
        }
        let (key, keys) = telling.iter().map(|at| (self.key[*at].clone(), self.keys.columns()[*at].clone())).unzip();
        (condition, Constants { key, keys: KeyIndex::new(keys, self.row_count()), values: self.values })
    }

    /// Some of the key's columns in which no two rows agree. Long texts are tried last, and before them those with few values.
    fn telling_columns(&self) -> Vec<usize> {
        let (mut places, columns, rows) = (Vec::from_iter(0..self.key.len()), self.keys.columns(), self.row_count());
        if places.len() <= 1 {
            return places;
        }
        let is_long = |column: &Vector| match &column.data {
            Data::Text(texts) => texts.iter().flatten().any(|text| text.len() > SHORT_BYTES_MAX),
            _ => false,
        };
        places.sort_by_cached_key(|at| (is_long(&columns[*at]), Reverse(self.keys.distinct(*at).len)));
        let (mut telling, mut told) = (vec![], 0);
        places.retain(|place| {
            if told == rows {
                return false;
            }
            telling.push(columns[*place].clone());
            let count = KeyIndex::new(telling.clone(), rows).count();
            let tells_more = std::mem::replace(&mut told, count) < count;
            telling.truncate(telling.len() - usize::from(!tells_more));
            tells_more
        });
        places
    }

    /// True if the row's key is there, and otherwise false or NULL.
    pub fn has_key(&self) -> Expr {
        if self.row_count() == 0 {
            return false.into();
        }
        let listed = |(place, key): (usize, &Expr)| {
            (!key.ty().has_synonyms() && self.keys.columns()[place].validity().is_none()).then(|| {
                let mut members = Vec::from_iter(self.keys.distinct(place).values());
                members.sort_unstable_by(Value::compare);
                Expr::Call { function: Function::In(members.into()), args: vec![key.clone()], ty: Type::Bool }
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
        let is_there = Vector::constant(Value::Bool(true), Type::Bool, self.row_count());
        Expr::all(columns.filter_map(listed).chain([self.lookup(&is_there, Type::Bool)]))
    }

    /// The value at this place after the key, or NULL.
    pub fn value(&self, place: usize, ty: Type) -> Expr {
        self.lookup(&self.values.columns[place], ty)
    }

    fn lookup(&self, values: &Vector, ty: Type) -> Expr {
        if self.key.is_empty() || values.len == 0 {
            return Expr::Literal(values.values().next().unwrap_or(Value::Null), ty);
        }
        Expr::Call {
            function: Function::Lookup(Mapping::new(self.keys.clone(), values, ty)),
            args: self.key.clone(),
            ty,
        }
    }
}

#[cfg(test)]
mod tests {
    use exact::{Bounds, Column};

    use super::*;

    #[test]
    fn a_key_of_two_columns_rules_out_files_by_their_bounds() {
        let key = Vec::from_iter((0..2).map(|id| Column { id, ty: Type::Int8 }.into()));
        let condition = is_among(key, vec![vec![Value::Int(5), Value::Int(70)]]);
        let among =
            |greatest| condition.bounds(&|_| Bounds::between(Value::Int(1), Value::Int(greatest), false)).decided();
        assert_eq!([among(9), among(99)], [Some(false), None]);
    }

    #[test]
    fn a_row_that_is_there_is_found_by_few_columns() {
        let column = |id| Column { id, ty: Type::Int8 };
        let row = |n: i64| Vec::from([7, n % 2, n % 10, n % 5, n / 10, n * n].map(Value::Int));
        let all = Constants::new(
            (0..5).map(|id| column(id).into()).collect(),
            Batch::from_rows(&Vec::from_iter((0..60).map(row)), [Type::Int8; 6]),
        );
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
        assert_eq!(
            Constants::new(
                vec![note, id.clone()],
                Batch::from_rows(&Vec::from_iter((0..9).map(row)), [Type::Text, Type::Int8])
            )
            .into_found()
            .1
            .key,
            [id]
        );
    }
}
