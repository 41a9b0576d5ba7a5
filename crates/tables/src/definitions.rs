//! A bound on all stored definitions together.
//!
//! Every node keeps every manifest in memory, at several times its encoded size, and reads them all again when it starts. No
//! statement can be stopped to free that, so a definition that there is no room for is not committed. The node that
//! commits goes by its own limit of memory.

use cluster::{Names, Snapshot};
use exact::{Code, Error, Result};
use language::Kind;

use crate::entry::{Entry, Found};
use crate::pins::is_pin;

/// Of the node's limit, for the encoded definitions.
const ALL_ONE_IN: usize = 16;
/// For what any name takes besides its definition.
const NAME_BYTES: usize = 1 << 10;
/// A table or a view of up to this size is not checked. Only administrators make those, and every write commits one.
const UNCHECKED_BYTES: usize = 16 << 10;

/// That of one manifest, kept with it.
struct Size(usize);

/// Fails if the definitions would be too large once these entries have their names. What does not grow is never refused.
pub(crate) async fn check_room<'a>(names: &Names, entries: impl IntoIterator<Item = &'a Entry>) -> Result<()> {
    let mut growth_bytes = 0;
    let mut owner = None;
    for entry in entries {
        let bytes = entry.definition_bytes() + NAME_BYTES;
        if bytes > UNCHECKED_BYTES || matches!(entry.kind(), Kind::Capture | Kind::Scenario) {
            let replaced_bytes = stored(names, &entry.table.name).await.map_or(0, |(_, bytes)| bytes);
            // A refreshed capture differs a little.
            if bytes > replaced_bytes + NAME_BYTES {
                growth_bytes += bytes - replaced_bytes;
                owner = Some(&entry.owner);
            }
        }
    }
    let Some(owner) = owner else { return Ok(()) };
    let names = names.without_doubts();
    let mut own_bytes = growth_bytes;
    let mut others_bytes = 0;
    for name in Vec::from_iter(names.starting_with("").filter(|name| !is_pin(name))) {
        match stored(&names, name).await {
            Some((found, bytes)) if found.entry.owner == *owner => own_bytes += bytes,
            Some((_, bytes)) => others_bytes += bytes,
            None => {}
        }
    }
    // Each user leaves at least half as much as they take, so nobody can keep the others out.
    let bytes_max = (scheduler::memory_limit() / ALL_ONE_IN).saturating_sub(others_bytes) / 3 * 2;
    if own_bytes <= bytes_max {
        return Ok(());
    }
    let message = format!("the definitions that {owner} has stored would take more than {} kB", bytes_max >> 10);
    Err(Error::new(Code::LIMIT_EXCEEDED, message)
        .with_hint("Every node keeps them in memory. Drop some captures or scenarios, or raise --memory-mib."))
}

/// What a name stands for, and its size. One that cannot be read must not keep others from being made.
async fn stored(names: &Names, name: &str) -> Option<(Found, usize)> {
    let found = Found::among(names, name).await.ok()??;
    let measure = |_: &Snapshot| Result::<_>::Ok(Size(found.entry.definition_bytes() + NAME_BYTES));
    let bytes = found.snapshot.as_ref()?.parsed(measure).ok()?.0;
    Some((found, bytes))
}
