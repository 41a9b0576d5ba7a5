//! Dimensions that are made as a plan needs them.
//!
//! Anything with few possible values is a [`Digit`]: a condition, a whole number in a narrow range, or the values that
//! some columns of a dimension take together. Millions of customers have only some hundred plans between them. Digits
//! are *crossed* into a new dimension, with a row for every combination, whose code each term computes. The same digits
//! number an aggregate's groups.

use std::collections::BTreeMap;

use arrow::buffer::NullBuffer;
use exact::{Bounds, Column, Digit, Expr, Type, Vector, lanes};
use itertools::Itertools;

use super::{Codes, Frame, Plain};
use crate::context::Context;
use crate::integers::{self, Integers};
use crate::numbering::{Keys, Numbered};
use crate::table::{Columns, Dimension, Table};

/// A new dimension must have this many times fewer rows than the frame.
const CROSS_SAVING: usize = 8;
/// A larger table would be slower to look up in than the expression is to compute.
const CROSS_ROWS_MAX: usize = 1 << 17;

/// That one key does not decide another mostly shows within so many rows.
const COMPARED_ROWS: usize = 4096;

/// A digit, and what its numbers stand for.
pub struct Factor {
    pub digit: Digit,
    meaning: Meaning,
}

enum Meaning {
    Rows(Table),
    /// The value itself, and whether the last number is NULL.
    Value(Column, bool),
}

impl Factor {
    /// A column of a frame that has the number of a row of this table.
    pub fn of_rows(numbers: Column, table: Table) -> Factor {
        let digit = Digit { value: numbers.into(), least: 0, count: table.rows as u64 };
        Factor { digit, meaning: Meaning::Rows(table) }
    }

    /// Gives each row of a table the columns that its number stands for. That is what `number` makes of its slot.
    pub fn attach_to<T: Copy>(&self, table: &mut Table, slots: &[T], number: impl Fn(T) -> i64 + Copy) {
        match self.meaning {
            Meaning::Rows(ref rows) => table.attach(lanes::map(slots, move |slot| number(slot) as u32), rows.clone()),
            Meaning::Value(column, nullable) => {
                let (least, last) = (self.digit.least, self.digit.count as i64 - 1 - i64::from(nullable));
                let nulls = nullable.then(|| NullBuffer::new(lanes::test(slots, move |slot| number(slot) <= last)));
                let values = lanes::map(slots, move |slot| least + number(slot).min(last));
                let integers = Integers { values, nulls: nulls.filter(|nulls| nulls.null_count() > 0) };
                table.columns.push((column, integers.into_vector(column.ty, (least, least + last))));
            }
        }
    }

    /// A row for each number.
    fn table(&self) -> Table {
        if let Meaning::Rows(table) = &self.meaning {
            return table.clone();
        }
        let mut table = Table { distinct: true, ..Table::new(self.digit.count as usize) };
        self.attach_to(&mut table, &Vec::from_iter(0..self.digit.count as i64), |same| same);
        table
    }
}

impl Frame {
    /// A value as a digit that stands for this column. None unless it is made of integers and raises no error.
    pub fn value_factor(&self, value: &Expr, name: Column) -> Option<Factor> {
        integers::limit(value.ty())?;
        let Bounds { range, nullable, can_fail: false } = self.bounds(value) else { return None };
        let (least, most) = match range {
            _ if value.ty() == Type::Bool => (0, 1),
            Some((min, max)) => (integers::of_value(&min, name.ty)?, integers::of_value(&max, name.ty)?),
            None => return None,
        };
        let (least, most) = self.zone_of(value).unwrap_or((least, most));
        let count = most.checked_sub(least)?.checked_add(1 + i64::from(nullable))?.try_into().ok()?;
        Some(Factor { digit: Digit { value: value.clone(), least, count }, meaning: Meaning::Value(name, nullable) })
    }

    /// If it is a stored column and some rows have been dropped: its range in the others, by the zone maps.
    fn zone_of(&self, value: &Expr) -> Option<(i64, i64)> {
        let (Expr::Column(column), strips) = (value, &self.kept.as_ref()?.strips) else { return None };
        let Plain::Stored(stored) = self.plain(*column)? else { return None };
        let (start, end) = (strips.first()?.span().start, strips.last()?.span().end);
        stored.is_simple().then(|| stored.values.range_of(start, end - start))
    }

    /// Those of the columns that lie in a dimension, as one digit.
    pub fn dimension_factor(&mut self, dimension: usize, columns: &Columns, context: &mut Context) -> Factor {
        let table = &mut self.dimensions[dimension].1;
        let own: Columns = columns.iter().copied().filter(|column| table.has(*column)).collect();
        let home = table.home(&own);
        let (classes, numbers) = (home.classes(&own), context.fresh.column(Type::Int8));
        home.columns.push((numbers, Vector::narrow(lanes::map(&classes.all_ids(), i64::from), numbers.ty, None)));
        Factor::of_rows(numbers, classes.keys)
    }

    /// Makes dimensions of those keys that are plain and in memory, as the rows of another stage are, unless they are small
    /// digits already. Keys that another decides join its dimension, so that they add nothing to the slots.
    pub fn factor_keys(&mut self, keys: &Columns, context: &mut Context) -> exact::Result<()> {
        let mut loose = vec![];
        for &key in keys.iter().filter(|key| self.constant(**key).is_none() && self.live_rows() * 2 > self.rows) {
            if let Some(Plain::Memory(values)) = self.plain(key) {
                loose.push((
                    self.value_factor(&key.into(), key).map_or(u64::MAX, |own| own.digit.count),
                    key,
                    values.clone(),
                ));
            }
        }
        if loose.iter().map(|(count, ..)| *count).fold(1, u64::saturating_mul) <= self.rows.max(1) as u64 {
            return Ok(());
        }
        context.claim(self.rows, 1)?;
        let number = |(_, key, values): (u64, Column, Vector)| {
            let mut own = Keys::new(values.len);
            own.push_vector(&values);
            (own.number(), key, values)
        };
        let mut loose = Vec::from_iter(loose.into_iter().map(number).sorted_by_key(|(own, ..)| own.firsts.len()));
        while let Some((Numbered { ids, firsts }, key, values)) = loose.pop() {
            let is_decided = |(other, ..): &mut (Numbered, _, _)| {
                let by_id = lanes::take(&other.ids, &firsts, 0);
                ids.chunks(COMPARED_ROWS)
                    .zip(other.ids.chunks(COMPARED_ROWS))
                    .all(|(ids, own)| lanes::take(&by_id, ids, 0) == *own)
            };
            let decided = loose.extract_if(.., is_decided).map(|(_, key, values)| (key, values));
            let columns = decided.chain([(key, values)]).map(|(key, values)| (key, values.take(&firsts)));
            let table = Table { distinct: true, ..Table::flat(firsts.len(), columns) };
            self.plain.retain(|(column, _)| !table.has(*column));
            self.add_dimension(Codes::Memory(ids.into()), table);
        }
        Ok(())
    }

    /// The most rows that a new dimension may have.
    fn crossed_rows_max(&self, context: &Context) -> usize {
        CROSS_ROWS_MAX.min(self.live_rows() / context.thresholds().shrink(CROSS_SAVING))
    }

    /// At most how many combinations of values these columns have. None if one is no digit.
    pub fn combinations_max(&self, columns: &Columns) -> Option<usize> {
        let classes = self.dimensions.iter().map(|(_, own)| own.combinations_max(columns, self.live_rows()));
        let mut plain =
            columns.iter().filter(|own| self.dimension_of(**own).is_none() && self.constant(**own).is_none());
        plain.try_fold(classes.fold(1, usize::saturating_mul), |product, &column| {
            Some(product.saturating_mul(self.value_factor(&column.into(), column)?.digit.count as usize))
        })
    }

    /// A column of some dimension with the same values, if those are few.
    pub(super) fn in_dimension(&mut self, value: &Expr, context: &mut Context) -> Option<Column> {
        match value {
            Expr::Column(column) if self.dimension_of(*column).is_some() => return Some(*column),
            _ if let Some(column) = self.known(value) => return Some(column),
            _ if self.crossed_rows_max(context) == 0 => return None,
            _ => {}
        }
        let column = context.fresh.column(value.ty());
        let factor = self.value_factor(value, column)?;
        (factor.digit.count <= self.crossed_rows_max(context) as u64).then(|| {
            self.add_dimension(Codes::Mixed(vec![factor.digit.clone()]), factor.table());
            self.hoisted.push((value.clone(), column));
            column
        })
    }

    /// The same for a column. If the dimension is new, values that no term has are NULL there.
    pub fn occurring_in_dimension(&mut self, column: Column, context: &mut Context) -> Option<Column> {
        let Some(Plain::Stored(stored)) = self.plain(column).cloned() else {
            return self.dimension_of(column).map(|_| column);
        };
        let name = context.fresh.column(column.ty);
        let factor = self.value_factor(&column.into(), name)?;
        let mut table = (factor.digit.count <= self.crossed_rows_max(context) as u64).then(|| factor.table())?;
        let mut occurs = vec![false; table.rows];
        stored.for_each_integer(|all| {
            all.iter()
                .for_each(|value| occurs[(value.abs_diff(factor.digit.least) as usize).min(table.rows - 1)] = true)
        });
        table = Table::flat(table.rows, [(name, table.vector(name).masked(Some(&occurs.into())))]);
        self.add_dimension(Codes::Mixed(vec![factor.digit]), table);
        Some(name)
    }

    /// Brings columns into one dimension, if that has few rows. Gives it, and their names there.
    pub fn unite(&mut self, columns: &[Column], context: &mut Context) -> Option<(usize, Vec<Column>)> {
        let columns: Vec<Column> =
            columns.iter().map(|column| self.in_dimension(&(*column).into(), context)).collect::<Option<_>>()?;
        let homes = Vec::from_iter(columns.iter().filter_map(|column| self.dimension_of(*column)).unique());
        if let [only] = homes[..] {
            return Some((only, columns));
        }
        let (mut factors, mut rows, read) = (vec![], 1, Columns::from_iter(columns.iter().copied()));
        for home in homes {
            let factor = self.dimension_factor(home, &read, context);
            rows = Some(rows * factor.digit.count as usize).filter(|rows| *rows <= self.crossed_rows_max(context))?;
            factors.push(factor);
        }
        let names = BTreeMap::from_iter(read.iter().map(|column| (*column, context.fresh.column(column.ty))));
        let (mut crossed, mut radix) = (Table { distinct: true, ..Table::new(rows) }, 1);
        for factor in &factors {
            let table = factor.table().renamed(&|column| vec![names[&column]]);
            let period = Vec::from_iter((0..table.rows as u32).flat_map(|code| std::iter::repeat_n(code, radix)));
            radix = period.len();
            let table = Table { distinct: true, ..table };
            crossed.dimensions.push(Dimension::new(period.repeat(rows.checked_div(radix)?).into(), table));
        }
        context.trace.crossed += factors.len().saturating_sub(1) as u64;
        let codes = Codes::Mixed(factors.into_iter().map(|factor| factor.digit).collect());
        Some((self.add_dimension(codes, crossed), columns.iter().map(|column| names[column]).collect()))
    }
}
