//! Changing a table in lots, where what the statement takes from other tables does not fit in memory as lookups.
//!
//! Those rows are read once, and held as vectors. Stored rows have no identity, so a later lot could take a row that an earlier one has changed for
//! one of its own. The changed rows are therefore withheld from the table until the last lot is done.

use capture::ask;
use dataflow::Batches;
use edits::Divisible;
use exact::{Code, Error, Result, Vector};
use futures::{StreamExt, TryStreamExt, stream};
use load::Loader;
use statement::Call;
use tables::{Entry, NewFiles, shard_of};
use term_executor::Batch;

/// A lot's lookups are to take one in this many parts of what is left of the memory for results.
const LOT_ONE_IN: usize = 2;
/// Each reads the table again.
const LOTS_MAX: usize = 1000;

/// `rows` are those of the change. Gives the count of its pairs, and of the rows that it has changed.
pub(crate) async fn change_in_lots(
    call: &Call,
    loader: &Loader,
    before: &Entry,
    change: &Divisible<'_>,
    mut rows: Batches,
) -> Result<(u64, u64)> {
    let (transit, table) = (&call.dataflow.node.transit, &before.table.name);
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
    let lots = (bytes * LOT_ONE_IN).div_ceil(room_bytes.max(1)).min(LOTS_MAX) as u32;
    let (mut pairs, mut changed, mut withheld, key_width) = (0, 0, NewFiles::default(), change.key_width);
    let rows_of = |lot| {
        let own = stream::iter(held.batches().to_vec()).map(move |batch| Ok(part(&batch, key_width, lot, lots)));
        ask::batch(call, own.boxed(), change.rows.columns())
    };
    for lot in 0..lots {
        let matched = (change.edits_of)(rows_of(lot).await?);
        pairs += matched.pairs;
        for edit in matched.edits {
            changed += load::edit_withholding(call, loader, &*latest(call, table).await?, edit, &mut withheld).await?;
        }
    }
    if !withheld.files.is_empty() {
        call.transaction.put(latest(call, table).await?.appended(&withheld), withheld.staged);
    }
    // The table may be its own child, so this waits for the last lot.
    if constraints::is_restricted(call, before).await? {
        for lot in 0..lots {
            for edit in (change.edits_of)(rows_of(lot).await?).edits {
                constraints::check_restricted(call, before, &edit).await?;
            }
        }
    }
    Ok((pairs, changed))
}

/// The version that the statement has made so far of a table that it changes.
pub(crate) async fn latest(call: &Call, table: &str) -> Result<std::sync::Arc<Entry>> {
    Ok(call.transaction.find(table).await?.expect("it was there").entry)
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
