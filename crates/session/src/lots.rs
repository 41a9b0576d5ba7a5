//! Changing a table in lots, where what the statement takes from other tables does not fit in memory as lookups.
//!
//! Those rows are read once, and held as vectors. Stored rows have no identity, so a later lot could take a row that an earlier one has changed for
//! one of its own. The changed rows are therefore withheld from the table until the last lot is done.

use std::sync::Arc;

use capture::ask;
use constraints::{Draft, Made};
use dataflow::{Batches, Held};
use edits::{Divisible, Matched};
use exact::{Code, Error, Result, Vector};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use load::Loader;
use statement::Call;
use tables::shard_of;
use term_executor::Batch;

use crate::returned::Returned;

/// A lot's lookups are to take one in this many parts of what is left of the memory for results.
const LOT_ONE_IN: usize = 2;
/// Each reads the table again.
const LOTS_MAX: usize = 1000;

/// `rows` are those of the change. Gives the count of its pairs, and of the rows that it has changed.
pub(crate) async fn change_in_lots(
    call: &Call,
    loader: &Loader,
    draft: &mut Draft,
    change: Divisible,
    mut rows: Batches,
    returned: &mut Returned,
) -> Result<(u64, u64)> {
    let transit = &call.dataflow.node.transit;
    // They are counted only once their source has let go of its own copy.
    let (mut batches, mut room_bytes) = (vec![], Some(transit.limit_bytes()));
    while let Some(left) = room_bytes
        && let Some(batch) = rows.try_next().await?
    {
        room_bytes = left.checked_sub(batch.size_bytes());
        batches.push(batch);
    }
    drop(rows);
    let room_bytes = room_bytes.ok_or_else(|| too_large(transit.limit_bytes()))?;
    let (mut held, bytes) = (transit.hold(), batches.iter().map(ask::bytes_as_values).sum::<usize>());
    batches.into_iter().try_for_each(|batch| held.push(batch))?;
    let count = (bytes * LOT_ONE_IN).div_ceil(room_bytes.max(1)).min(LOTS_MAX) as u32;
    let (lots, mut pairs, mut changed) = (Arc::new(Lots { call: call.clone(), change, held, count }), 0, 0);
    for lot in 0..count {
        let matched = lots.matched(lot).await?;
        pairs += matched.pairs;
        for (place, inlined) in matched.edits.into_iter().enumerate() {
            let (lots, table) = (lots.clone(), draft.table());
            let again = async move { Ok(lots.matched(lot).await?.edits.swap_remove(place).edit) };
            let edit = returned.gather_of_edit(call, &table, inlined).await?;
            changed += load::edit_withholding(call, loader, draft, edit, Made::Again(again.boxed())).await?;
        }
    }
    Ok((pairs, changed))
}

/// A change with all of its rows.
struct Lots {
    call: Call,
    change: Divisible,
    held: Held,
    count: u32,
}

impl Lots {
    async fn matched(&self, lot: u32) -> Result<Matched> {
        let (key_width, count) = (self.change.key_width, self.count);
        let own = stream::iter(self.held.batches().to_vec()).map(move |batch| Ok(part(&batch, key_width, lot, count)));
        Ok((self.change.edits_of)(ask::batch(&self.call, own.boxed(), self.change.rows.columns()).await?))
    }
}

fn too_large(limit_bytes: usize) -> Error {
    let message = format!("out of memory: the statement's keys and new values pass {} MiB", limit_bytes >> 20);
    Error::new(Code::OUT_OF_MEMORY, message).with_hint("Nothing was changed. Change a part of the rows at a time.")
}

fn part(batch: &Batch, key_width: usize, lot: u32, lots: u32) -> Batch {
    let mut hashes = vec![0; batch.rows];
    batch.columns[..key_width].iter().for_each(|column| column.mix_hashes(&mut hashes));
    let own = Vec::from_iter((0..batch.rows).filter(|row| shard_of(hashes[*row], lots) == lot));
    // Not by `take`, which would share, and so count, the texts of all lots.
    let copy =
        |column: &Vector| Vector::from_values(&Vec::from_iter(own.iter().map(|row| column.value(*row))), column.ty);
    Batch { rows: own.len(), columns: batch.columns.iter().map(copy).collect() }
}
