//! What `ON CONFLICT` does with each row that an `INSERT` proposes.
//!
//! PostgreSQL goes through the rows in order, and looks each up among those that are stored by then. Here the stored keys that any of them
//! has are read once, and the walk is made in memory. Each row is followed by its place, as in [`language::PROPOSED`].

use algebra::{Plan, Source};
use exact::{Code, Error, Expr, Function, Result, Value};
use foldhash::{HashMap, HashSet};
use language::{Table, UniqueKey};

use crate::inline::Reader;
use crate::is_among;

type Row = Vec<Value>;
/// Which of the keys, and its value.
type Meeting = (usize, Option<Row>);

/// The proposed rows, by what they meet.
#[derive(Default)]
pub struct Conflicts {
    /// Those that meet nothing, and are to be inserted.
    pub new: Vec<Row>,
    /// For each stored row that is met, the last that meets it.
    last: HashMap<Meeting, Row>,
    /// The one before that. If it updates the stored row, it has to free its key.
    pub last_but_one: Vec<Row>,
    /// The others that meet a stored row. If one of them updated it, a later one would be refused.
    pub earlier: Vec<Row>,
    /// Whether one meets a row that the statement itself inserts.
    pub has_repeat: bool,
}

impl Conflicts {
    pub async fn of(proposed: Vec<Row>, table: &Table, keys: &[UniqueKey], reader: &impl Reader) -> Result<Conflicts> {
        let mut stored = vec![];
        for key in keys {
            let wanted = proposed.iter().filter_map(|row| value_of(table, key, row)).collect();
            stored.push(HashSet::from_iter(reader.rows(stored_among(table, key, wanted)?).await?));
        }
        let (mut conflicts, mut last_but_one) = (Conflicts::default(), HashMap::default());
        let mut inserted = vec![HashSet::default(); keys.len()];
        for row in proposed {
            governor::checkpoint();
            let values = Vec::from_iter(keys.iter().map(|key| value_of(table, key, &row)));
            let first_in = |sets: &[HashSet<Row>]| {
                values.iter().zip(sets).position(|(value, set)| value.as_ref().is_some_and(|value| set.contains(value)))
            };
            if let Some(key) = first_in(&stored) {
                let meeting = (key, values[key].clone());
                let before = conflicts.last.insert(meeting.clone(), row);
                conflicts.earlier.extend(before.and_then(|row| last_but_one.insert(meeting, row)));
            } else if first_in(&inserted).is_some() {
                conflicts.has_repeat = true;
            } else {
                inserted.iter_mut().zip(values).for_each(|(set, value)| set.extend(value));
                conflicts.new.push(row);
            }
        }
        Ok(Conflicts { last_but_one: last_but_one.into_values().collect(), ..conflicts })
    }

    /// Takes in the pairs of a `DO UPDATE` for [`Conflicts::last_but_one`]. Where a key is freed, the last row that has it is new.
    pub fn free_keys(&mut self, pairs: &[Row], table: &Table, key: &UniqueKey) -> Result<()> {
        for pair in pairs {
            let updated = Conflicts::updated_in(pair, table);
            let mut stored = updated.to_vec();
            key.positions.iter().zip(pair).for_each(|(position, old)| stored[*position] = old.clone());
            let freed = value_of(table, key, &stored);
            if freed == value_of(table, key, updated) {
                return Err(Conflicts::second_time());
            }
            self.new.push(self.last.remove(&(0, freed)).expect("a key is met last once"));
        }
        Ok(())
    }

    /// The new row, and its place, with which a pair of a `DO UPDATE` ends.
    pub fn updated_in<'p>(pair: &'p [Value], table: &Table) -> &'p [Value] {
        &pair[pair.len() - table.columns.len() - 1..]
    }

    /// For each stored row that still has its key, the last that meets it.
    pub fn take_last(&mut self) -> Vec<Row> {
        std::mem::take(&mut self.last).into_values().collect()
    }

    /// The error of a `DO UPDATE` that comes to a row which the statement has inserted or updated.
    pub fn second_time() -> Error {
        Error::new(Code::CARDINALITY, "ON CONFLICT DO UPDATE command cannot affect row a second time").with_hint(
            "Ensure that no rows proposed for insertion within the same command have duplicate constrained values.",
        )
    }
}

/// A row's key, in a form that is identical wherever it is equal. Absent if a NULL makes it differ from all others.
fn value_of(table: &Table, key: &UniqueKey, row: &[Value]) -> Option<Row> {
    let value = |position: &usize| match table.columns[*position].ty.has_synonyms() {
        true => row[*position].canonical(),
        false => row[*position].clone(),
    };
    let values = Vec::from_iter(key.positions.iter().map(value));
    (!key.are_nulls_distinct || !values.iter().any(Value::is_null)).then_some(values)
}

/// Those of these keys that the table has, in the same form.
fn stored_among(table: &Table, key: &UniqueKey, wanted: Vec<Row>) -> Result<Plan> {
    let columns = key.positions.iter().map(|position| (*position, table.column(*position))).collect();
    let mut rows = Plan::Scan { source: Source::Named(table.name.clone()), columns };
    let mut fresh = algebra::Fresh::after([&rows]);
    let mut values = vec![];
    for column in rows.columns() {
        values.push(if column.ty.has_synonyms() { fresh.column(column.ty) } else { column });
        if column.ty.has_synonyms() {
            rows = rows.extend(values[values.len() - 1], Expr::call(Function::Canonical, vec![column.into()])?);
        }
    }
    Ok(rows.filter(vec![is_among(values.iter().copied().map(Expr::from).collect(), wanted)]).keep(values))
}
