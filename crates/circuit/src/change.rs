//! How a node's rows differ from its baseline's.

use std::sync::OnceLock;

use arrow::buffer::BooleanBuffer;
use exact::{Column, Columns, Vector, lanes};
use term_executor::factored::Table;

use crate::shared::new_names;
use crate::values::{ascending, differing, overwritten};

/// New values for more than one row in so many are kept as whole columns.
const PATCHED_ONE_IN: usize = 8;

/// Cheap to clone, but for its lists.
#[derive(Clone)]
pub struct Change {
    base: Table,
    /// The columns in which any row differs.
    pub altered: Columns,
    /// These two ascend, and have no row in common. A row that is gone keeps its old values.
    pub rows: Vec<u32>,
    pub gone: Vec<u32>,
    /// New rows, whose numbers follow the baseline's.
    pub tail: Table,
    patches: Vec<Patch>,
}

/// One altered column.
#[derive(Clone)]
struct Patch {
    column: Column,
    /// Some rows that ascend, and their values. None if there is only the whole.
    some: Option<(Vec<u32>, Vector)>,
    whole: OnceLock<Vector>,
}

impl Change {
    /// Of these rows at the baseline, so far in nothing.
    pub fn none(base: &Table) -> Change {
        let (base, tail) = (base.clone(), Table::new(0));
        Change { base, altered: Columns::new(), rows: vec![], gone: vec![], tail, patches: vec![] }
    }

    /// The same change to rows that have further columns.
    pub fn of(&self, base: &Table) -> Change {
        Change { base: base.clone(), ..self.clone() }
    }

    /// The same change to some of its columns, each under a new name.
    pub fn renamed(&self, base: &Table, names: &[(Column, Column)]) -> Change {
        let copies = |patch: &Patch| {
            Vec::from_iter(new_names(names, patch.column).into_iter().map(|column| Patch { column, ..patch.clone() }))
        };
        let patches = Vec::from_iter(self.patches.iter().flat_map(copies));
        Change {
            base: base.clone(),
            altered: patches.iter().map(|patch| patch.column).collect(),
            rows: self.rows_in(&names.iter().map(|(old, _)| *old).collect()),
            gone: self.gone.clone(),
            tail: self.tail.renamed(&|column| new_names(names, column)),
            patches,
        }
    }

    /// Those of its [rows](Change::rows) that differ in any of these columns.
    pub fn rows_in(&self, columns: &Columns) -> Vec<u32> {
        if self.altered.is_subset(columns) {
            return self.rows.clone();
        }
        let differ = |patch: &Patch| match &patch.some {
            Some((rows, _)) => rows.clone(),
            None => lanes::set_places(&differing(&self.base.vector(patch.column), &self.whole_of(patch))),
        };
        ascending(Vec::from_iter(self.patches(columns).map(differ)).concat(), self.base.rows)
    }

    pub fn count(&self) -> usize {
        self.rows.len() + self.gone.len() + self.tail.rows
    }

    /// With the whole columns that its readers may have it make.
    pub fn size_bytes(&self) -> usize {
        let numbers = size_of_val(&self.rows[..]) + size_of_val(&self.gone[..]);
        numbers + self.tail.size_bytes() + self.base.project(&self.altered).size_bytes()
    }

    fn patches<'a>(&'a self, columns: &'a Columns) -> impl Iterator<Item = &'a Patch> {
        self.patches.iter().filter(|patch| columns.contains(&patch.column))
    }

    fn whole_of(&self, Patch { column, some, whole }: &Patch) -> Vector {
        let make = || some.as_ref().map(|(rows, values)| overwritten(&self.base.vector(*column), rows, values));
        whole.get_or_init(|| make().expect("it has some values or all")).clone()
    }

    /// Those of the columns that it has, with their new values in all the baseline's rows.
    pub fn whole(&self, columns: &Columns) -> Table {
        let mut table = self.base.project(&(columns - &self.altered));
        table.columns.extend(self.patches(columns).map(|patch| (patch.column, self.whole_of(patch))));
        table
    }

    /// Likewise in some of them, at a cost that goes by those.
    pub fn take(&self, rows: &[u32], columns: &Columns) -> Table {
        let mut table = self.base.project(&(columns - &self.altered)).take(rows);
        for patch in self.patches(columns) {
            let values = match (&patch.some, patch.whole.get()) {
                (Some((own, values)), _) if own == rows => values.clone(),
                (Some((own, values)), None) if rows.len() * PATCHED_ONE_IN < self.base.rows => {
                    let (places, found) = matches(rows, own);
                    overwritten(&self.base.vector_at(patch.column, rows), &places, &values.take(&found))
                }
                _ => self.whole_of(patch).take(rows),
            };
            table.columns.push((patch.column, values));
        }
        table
    }

    /// Takes in the values that some columns now have in these rows, which are in any order and have not been given before.
    pub fn compare(&mut self, rows: &[u32], columns: impl IntoIterator<Item = (Column, Vector)>) {
        let is_all = rows.len() == self.base.rows && rows.is_sorted();
        let mut any = BooleanBuffer::new_unset(rows.len());
        for (column, values) in columns {
            let old = if is_all { self.base.vector(column) } else { self.base.vector_at(column, rows) };
            let differ = differing(&old, &values);
            if differ.count_set_bits() == 0 {
                continue;
            }
            any = &any | &differ;
            let earlier = self.patches.extract_if(.., |patch| patch.column == column).next();
            let (some, whole) = match earlier {
                _ if is_all => (None, values.into()),
                Some(earlier) => (None, overwritten(&self.whole_of(&earlier), rows, &values).into()),
                None if differ.count_set_bits() * PATCHED_ONE_IN > self.base.rows => {
                    (None, overwritten(&self.base.vector(column), rows, &values).into())
                }
                None => {
                    let mut places = lanes::set_places(&differ);
                    places.sort_by_key(|place| rows[*place as usize]);
                    (Some((lanes::take(rows, &places, 0).to_vec(), values.take(&places))), OnceLock::new())
                }
            };
            self.patches.push(Patch { column, some, whole });
            self.altered.insert(column);
        }
        let mut changed = lanes::take(rows, &lanes::set_places(&any), 0).to_vec();
        changed.append(&mut self.rows);
        self.rows = ascending(changed, self.base.rows);
    }
}

/// The places of the rows that are among some which ascend, and their places among those.
fn matches(rows: &[u32], among: &[u32]) -> (Vec<u32>, Vec<u32>) {
    let mut next = 0;
    let find = |(place, row): (u32, &u32)| {
        let is_at = |at: usize| {
            at <= among.len() && (at == 0 || among[at - 1] < *row) && among.get(at).is_none_or(|it| it >= row)
        };
        next =
            [next, next + 1].into_iter().find(|at| is_at(*at)).unwrap_or_else(|| among.partition_point(|it| it < row));
        (among.get(next) == Some(row)).then_some((place, next as u32))
    };
    (0..).zip(rows).filter_map(find).unzip()
}

/// How some rows differ from a baseline's, where nothing is known of where either came from.
pub fn difference(base: &Table, now: Table, columns: &Columns) -> Change {
    if base.rows == now.rows {
        let (mut change, all) = (Change::none(base), Vec::from_iter(0..base.rows as u32));
        change.compare(&all, columns.iter().map(|column| (*column, now.vector(*column))));
        // Where every column differs, the rows have probably only come in another order.
        if change.altered.len() < columns.len() || change.rows.len() <= 1 {
            return change;
        }
    }
    let (gone, new) = unmatched(base, &now, columns);
    Change { gone, tail: now.take(&new), ..Change::none(base) }
}

/// The rows of each table that are left once identical ones have been paired off.
pub fn unmatched(old: &Table, new: &Table, columns: &Columns) -> (Vec<u32>, Vec<u32>) {
    let classes = Table::concat(vec![old.project(columns), new.project(columns)], columns).classes(columns);
    let (ids, mut surplus) = (classes.all_ids(), vec![0_i64; classes.keys.rows]);
    let (old, new) = ids.split_at(old.rows);
    old.iter().for_each(|id| surplus[*id as usize] += 1);
    new.iter().for_each(|id| surplus[*id as usize] -= 1);
    let mut left_of = |ids: &[u32], sign: i64| {
        let mut is_left = |id: u32| {
            let is_surplus = surplus[id as usize] * sign > 0;
            surplus[id as usize] -= sign * i64::from(is_surplus);
            is_surplus
        };
        Vec::from_iter((0..).zip(ids).filter(|(_, id)| is_left(**id)).map(|(row, _)| row))
    };
    (left_of(old, 1), left_of(new, -1))
}
