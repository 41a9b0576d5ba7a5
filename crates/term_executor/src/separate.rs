//! Brings together the rows of each partition, where those lie in several frames.
//!
//! A window or an aggregate can be a step of a frame only for partitions that lie wholly in it. A shard is mostly one
//! segment, but a scenario may insert rows, and a large shard has several segments. So the keys of all frames' key
//! ranges are compared. The key ranges that share theirs are taken out, and put together a *slice* of the keys at a
//! time, which bounds the memory and keeps the work in the cache.

use arrow::buffer::ScalarBuffer;
use exact::{Column, Data, Expr, Function, Result, Type, Vector, lanes};

use crate::context::Context;
use crate::frame::{Frame, KeyRanges};
use crate::numbering::{Keys, Numbered};
use crate::run::Sink;
use crate::table::{Columns, KeyGroups, Table, set_rows};

/// About how many rows a slice has, unless that would make more slices than this.
const SLICE_ROWS: usize = 1 << 17;
const SLICES_MAX: usize = 64;
/// The slice of the keys that only one frame has.
const ALONE: i64 = -1;

/// An operator that needs whole partitions.
pub trait Partitioned {
    /// Its rows for a frame whose key ranges hold whole partitions.
    fn stream(&self, frame: Frame, key_ranges: &KeyRanges, context: &mut Context) -> Frame;

    /// What it needs of a frame that may hold only parts of partitions. That includes the keys.
    fn part(&self, frame: Frame, context: &mut Context) -> Result<Table>;

    /// Its rows for some such tables, which together hold whole partitions.
    fn merge(&self, parts: Vec<Table>, context: &mut Context) -> Result<Table>;
}

/// All of an operator's input.
#[derive(Default)]
pub struct Gathered {
    pub frames: Vec<(Frame, KeyRanges)>,
    /// The [parts](Partitioned::part) of the frames that have no key ranges.
    pub parts: Vec<Table>,
}

impl Gathered {
    /// Yields the operator's rows.
    pub fn finish(mut self, operator: &impl Partitioned, context: &mut Context, sink: Sink) -> Result<()> {
        let Some((_, largest)) = self.frames.iter().max_by_key(|(frame, _)| frame.live_rows()) else {
            return if self.parts.is_empty() {
                Ok(())
            } else {
                sink(operator.merge(self.parts, context)?.into(), context)
            };
        };
        let keys = largest.keys.clone();
        for (frame, _) in self.frames.extract_if(.., |(_, key_ranges)| key_ranges.keys != keys) {
            operator.part(frame, context).and_then(|part| context.hold(part, &mut self.parts))?;
        }
        self.parts.retain(|part| part.rows > 0);
        if let ([(frame, key_ranges)], []) = (&self.frames[..], &self.parts[..]) {
            return sink(operator.stream(frame.clone(), key_ranges, context), context);
        }
        if self.parts.is_empty() && self.lie_apart(&keys) {
            return self.frames.into_iter().try_for_each(|(frame, key_ranges)| {
                context.for_segment(|context| sink(operator.stream(frame, &key_ranges, context), context))
            });
        }

        let column = context.fresh.column(Type::Int8);
        let (slices, are_any_alone) = self.assign_slices(&keys, column, context)?;
        if slices == 0 && !are_any_alone.contains(&true) {
            // There is no row, and yet there has to be a frame.
            let (frame, key_ranges) = &self.frames[0];
            return sink(operator.stream(frame.clone(), key_ranges, context), context);
        }
        for (frame, _) in self.frames.iter().zip(are_any_alone).filter(|(_, any)| *any).map(|(frame, _)| frame) {
            context.for_segment(|context| {
                let mut alone = frame.part_where(&is_slice(column, ALONE)?, context);
                // Filtering may have rearranged the frame.
                let rows = match alone.key_ranges(&keys).filter(|key_ranges| key_ranges.keys == keys) {
                    Some(key_ranges) => operator.stream(alone, &key_ranges, context),
                    None => operator.merge(vec![operator.part(alone, context)?], context)?.into(),
                };
                sink(rows, context)
            })?;
        }
        context.trace.slices_merged += slices as u64;
        (0..slices).try_for_each(|slice| {
            context.for_segment(|context| {
                let parts = self.parts_in(operator, column, slice, context)?;
                sink(operator.merge(parts, context)?.into(), context)
            })
        })
    }

    /// Whether one of the keys alone shows that no two frames share a key range, as the customer does for the months of
    /// several shards. Only a key that has far fewer values than there are key ranges is worth the look.
    fn lie_apart(&self, keys: &Columns) -> bool {
        let key_ranges: usize = self.frames.iter().map(|(_, key_ranges)| key_ranges.count()).sum();
        keys.iter().any(|key| {
            let of =
                |(frame, own): &(Frame, KeyRanges)| frame.dimensions[own.dimension].1.source(*key).map(without_repeats);
            let Some(values) = self.frames.iter().map(of).collect::<Option<Vec<_>>>() else { return false };
            let count: usize = values.iter().map(|own| own.len).sum();
            if keys.len() > 1 && count * 2 > key_ranges {
                return false;
            }
            let mut all = Keys::new(count);
            all.push_vector(&Vector::concat(&values, key.ty));
            let (Numbered { ids, firsts }, mut start) = (all.number(), 0);
            values.iter().all(|own| {
                start += own.len;
                ids[start - own.len..start].iter().all(|id| firsts[*id as usize] as usize >= start - own.len)
            })
        })
    }

    /// Gives every frame and part a column with each row's slice. Tells how many slices there are, and for each frame
    /// whether it has a key range in none.
    fn assign_slices(&mut self, keys: &Columns, column: Column, context: &mut Context) -> Result<(i64, Vec<bool>)> {
        let count = self.frames.len();
        let rows: Vec<_> = self
            .frames
            .iter()
            .map(|(frame, _)| frame.live_rows())
            .chain(self.parts.iter().map(|part| part.rows))
            .collect();
        // A frame that cannot skip the other slices runs whole for each.
        let slices_max =
            if self.frames.iter().all(|(frame, key_ranges)| frame.can_skip(key_ranges)) { SLICES_MAX } else { 1 };
        let slice_rows = context.thresholds().shrink(SLICE_ROWS).max(rows.iter().sum::<usize>() / slices_max + 1);
        let dimensions =
            self.frames.iter_mut().map(|(frame, key_ranges)| &mut frame.dimensions[key_ranges.dimension].1);
        let tables: Vec<&mut Table> = dimensions.chain(&mut self.parts).collect();
        let classes: Vec<KeyGroups> = tables.iter().map(|table| table.classes(keys)).collect();
        let all = context.concat(classes.iter().map(|own| own.keys.clone()).collect(), keys)?.classes(keys);
        let all_ids = all.all_ids();
        let mut rest = &all_ids[..];
        let ids: Vec<_> = classes.iter().map(|own| rest.split_off(..own.keys.rows).expect("all are there")).collect();

        // By key: how many tables have it, counting a part as two, and about how many rows.
        let mut uses = vec![(0, 0); all.keys.rows];
        for (index, (ids, rows)) in ids.iter().zip(rows).enumerate() {
            for id in *ids {
                uses[*id as usize].0 += if index < count { 1 } else { 2 };
                uses[*id as usize].1 += rows.div_ceil(ids.len()).max(1);
            }
        }
        let mut shared_rows = 0;
        let mut slices = 0;
        let slice = |(tables, rows): (usize, usize)| {
            if tables < 2 {
                return ALONE;
            }
            slices += i64::from(shared_rows == 0);
            shared_rows = Some(shared_rows + rows).filter(|rows| *rows < slice_rows).unwrap_or(0);
            slices - 1
        };
        let slice_of: Vec<i64> = uses.into_iter().map(slice).collect();

        let mut are_any_alone = vec![];
        for ((table, classes), ids) in tables.into_iter().zip(&classes).zip(ids) {
            let by_class: ScalarBuffer<i64> = lanes::take(&slice_of, ids, ALONE);
            are_any_alone.push(by_class.contains(&ALONE));
            table
                .columns
                .push((column, Vector::narrow(lanes::take(&by_class, &classes.all_ids(), ALONE), column.ty, None)));
        }
        Ok((slices, are_any_alone))
    }

    fn parts_in(
        &self,
        operator: &impl Partitioned,
        column: Column,
        slice: i64,
        context: &mut Context,
    ) -> Result<Vec<Table>> {
        let mut parts = vec![];
        for (frame, _) in &self.frames {
            parts.push(operator.part(frame.part_where(&is_slice(column, slice)?, context), context)?);
        }
        for part in &self.parts {
            let truths = is_slice(column, slice)?.evaluate(part.rows, &|column| part.vector(column))?.truths();
            parts.push(part.take(&set_rows(&truths)));
        }
        Ok(parts)
    }
}

/// The same values, perhaps without those that equal the next.
fn without_repeats(vector: &Vector) -> Vector {
    let (Data::Narrow { values, .. }, None, 2..) = (&vector.data, &vector.nulls, vector.len) else {
        return vector.clone();
    };
    let changes = lanes::test_pairs(&values[..vector.len - 1], &values[1..], |own, next| own != next);
    vector.take(&[&set_rows(&changes)[..], &[changes.len() as u32]].concat())
}

fn is_slice(column: Column, slice: i64) -> Result<Expr> {
    Expr::call(Function::Equal, vec![column.into(), Expr::integer(slice)])
}
