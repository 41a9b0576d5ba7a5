//! The writes that a recovery finds open.
//!
//! A recovered log may have every change that was acknowledged, and yet lack a swap that the lost voters have. If those were only
//! cut off, they go on to enact it, and their side may be the one that is kept. Some of that write's files lie only on this side.
//!
//! No swap is sent before four logs have its write's record (`commit::write`), so the recovered log has that record. Whatever
//! becomes of the write here, it is *undecided* until every member is back or retired. It counts as open meanwhile, so its files
//! stay and keep their copies. The controller also holds the versions from before, any of which that swap may take up.

use std::collections::BTreeSet;

use crate::catalog::record::{self, WriteRecord, WriteState};
use crate::catalog::{Outcome, Transaction};
use crate::encoding::decode;
use crate::{Result, WriteId};

/// Notes them, given all keys of a catalog that has lost voters. It must be run before any is replaced: until then nothing of an
/// interrupted write is collected.
pub(crate) fn note(catalog: &Outcome) -> Result<Transaction> {
    let mut writes: BTreeSet<WriteId> = catalog.get(record::UNDECIDED)?.unwrap_or_default();
    // The failure may be in this log alone.
    let may_swap = |write: WriteRecord| write.state == WriteState::Running || write.was_interrupted();
    let open = catalog.under(record::WRITES).filter(|(_, stored)| decode(&stored.value).map_or(true, may_swap));
    writes.extend(open.map(|(_, stored)| WriteId(stored.created)));
    Ok(if writes.is_empty() { Transaction::default() } else { Transaction::default().put(record::UNDECIDED, &writes) })
}
