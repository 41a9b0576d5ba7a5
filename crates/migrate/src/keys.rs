//! The catalog's own keys: the ledger, the records of writes, and the proposals that still wait. Those of later formats than 1
//! stay as they are. No I/O.
//!
//! Version 0.2 kept no ledger, so in format 1 a change of its was an excuse for names that do not match their digest. This
//! is judged here for the last time. It takes a sign of that version which damage does not make, and three stamps whose
//! counts are as its changes leave them: it wrote only the first, 0.2.1 the first two, and later versions all.

use std::collections::BTreeMap;

use bytes::Bytes;
use cluster::migration::{self, Proposal, Stored, WriteState, checksum};
use exact::{Error, Result};
use serde::Deserialize;
use tables::{UNREADABLE, encode};

use crate::v1::decode;
use crate::{convert, v2};

const STAMPS: [&str; 3] = ["stamp", "state/stamp", "state/countersign"];
const MIXED: &str = "state/mixed";
const OBSOLETE: [&str; 3] = [STAMPS[1], STAMPS[2], MIXED];
const LEDGER: &str = "state/ledger";
const LEDGER_ENTRIES: &str = "state/ledger/";
const HEARTBEATS: &str = "heartbeats/";
const PROPOSALS: &str = "state/proposals/";
const WRITES: &str = "state/writes/";
/// What the later versions took for the count of a key that a lone node of 0.2 had written.
const UNCOUNTED: u64 = 1 << 48;

type Keys = BTreeMap<String, Stored>;
type Changes = Vec<(String, Option<Bytes>)>;

#[derive(Default, Deserialize)]
#[cfg_attr(test, derive(serde::Serialize))]
struct Ledger {
    changes: u64,
    digest: u64,
    /// How far the first two stamps were apart when the digest was taken.
    unrecorded: u64,
    /// The same for the last two. Version 0.2.1 does not say.
    unsigned: Option<u64>,
}

#[derive(Deserialize)]
#[cfg_attr(test, derive(serde::Serialize))]
struct Heartbeat {
    /// False up to version 0.2.1, which may have replaced a heartbeat of 0.2 without setting [`MIXED`].
    #[serde(default)]
    stamps_mixed: bool,
}

#[derive(Deserialize)]
struct WriteRecord {
    name: String,
    note: Bytes,
    coordinator: String,
    state: WriteState,
    /// Absent in version 0.2, which stored the whole message of a failure.
    other_keys: Option<Vec<String>>,
}

/// See [`migration::ConvertKeys`].
pub(crate) fn convert(keys: &Keys) -> Result<Changes, String> {
    match keys.get(migration::MAP).map(|map| format::version_of(&map.value)) {
        Some(v2::FORMAT..) => Ok(vec![]),
        _ => changes(keys).map_err(|error| error.message),
    }
}

fn changes(keys: &Keys) -> Result<Changes> {
    let mut changes = Vec::from(OBSOLETE.map(|key| (key.to_owned(), None)));
    changes.push((LEDGER.into(), Some(encode(&ledger(keys)?))));
    for (key, stored) in under(keys, WRITES) {
        changes.push((key.clone(), Some(write_record(&stored.value)?)));
    }
    for (key, stored) in under(keys, PROPOSALS) {
        changes.push((key.clone(), Some(encode(&proposal(stored, keys)?))));
    }
    Ok(changes)
}

fn under<'a>(keys: &'a Keys, prefix: &'a str) -> impl Iterator<Item = (&'a String, &'a Stored)> {
    keys.iter().filter(move |(key, _)| key.starts_with(prefix))
}

fn is_binding(key: &str) -> bool {
    key.starts_with("state/names/") || key.starts_with("state/values/")
}

/// One that the names and values match, together with the entries, which stay.
fn ledger(keys: &Keys) -> Result<migration::Ledger> {
    let old: Ledger = keys.get(LEDGER).map(|stored| decode(&stored.value)).transpose()?.unwrap_or_default();
    let bindings = keys.iter().filter(|(key, _)| is_binding(key));
    let mut digest = bindings.fold(0, |digest, (key, stored)| digest ^ checksum(key, &stored.value));
    for (_, entry) in under(keys, LEDGER_ENTRIES) {
        digest ^= decode::<u64>(&entry.value)?;
    }
    let is_excused = has_sign_of_0_2(keys) && has_stamps_of_0_2(keys, &old);
    if digest != old.digest && !is_excused {
        return Err(Error::new(UNREADABLE, "its names do not match their digest"));
    }
    // What version 0.2 did counts as one change, so that a catalog from before it is behind.
    Ok(migration::Ledger { changes: old.changes + u64::from(is_excused), digest })
}

fn has_sign_of_0_2(keys: &Keys) -> bool {
    let is_early = |stored: &Stored| decode::<Heartbeat>(&stored.value).is_ok_and(|it| !it.stamps_mixed);
    keys.contains_key(MIXED) || under(keys, HEARTBEATS).any(|(_, stored)| is_early(stored))
}

/// Earlier versions only ever widen the gaps between the stamps, while a lost write of either narrows one.
fn has_stamps_of_0_2(keys: &Keys, ledger: &Ledger) -> bool {
    let [all, recorded, signed] = STAMPS.map(|key| match keys.get(key) {
        None => 0,
        // A lone node of 0.2 leaves every key that it writes at one count, and the first stamp must pass the others.
        Some(Stored { version: 0 | UNCOUNTED, stamp, .. }) if key == STAMPS[0] => UNCOUNTED + stamp,
        Some(Stored { version: 0, .. }) => UNCOUNTED,
        Some(stored) => stored.version,
    });
    let unrecorded = all.wrapping_sub(recorded);
    let changes = ledger.changes + under(keys, LEDGER_ENTRIES).count() as u64;
    let unsigned = ledger.unsigned.filter(|_| signed < UNCOUNTED);
    // Version 0.2.1 may have noted changes that were since forgotten.
    let has_lower_bound = unsigned.is_some() && all < UNCOUNTED;
    unrecorded != ledger.unrecorded
        && (changes.max(signed + unsigned.unwrap_or(0))..=all).contains(&recorded)
        && (unrecorded > ledger.unrecorded || !has_lower_bound)
}

fn write_record(stored: &[u8]) -> Result<Bytes> {
    let WriteRecord { name, note, coordinator, state, other_keys } = decode(stored)?;
    // A write of a value has no note.
    let note = decode(&note).map_or(note, |note| encode(&convert::note(note)));
    let (may_quote_a_row, other_keys) = (other_keys.is_none(), other_keys.unwrap_or_default());
    Ok(encode(&migration::WriteRecord { name, note, coordinator, state, other_keys, may_quote_a_row }))
}

/// With an entry for the ledger, which one of version 0.2 lacks. Its locks keep its keys as they are until it is enacted.
fn proposal(stored: &Stored, keys: &Keys) -> Result<Proposal> {
    let mut proposal: Proposal = decode(&stored.value)?;
    proposal.changes.retain(|(key, _)| !OBSOLETE.contains(&key.as_str()));
    let mut entry = 0;
    for (key, new) in &mut proposal.changes {
        if key.starts_with(WRITES) {
            *new = new.as_deref().map(write_record).transpose()?;
        } else if is_binding(key) {
            let values = keys.get(key).map(|old| &old.value).into_iter().chain(new.as_ref());
            entry = values.fold(entry, |entry, value| entry ^ checksum(key, value));
        }
    }
    if !proposal.changes.iter().any(|(key, _)| key.starts_with(LEDGER_ENTRIES)) {
        proposal.changes.push((format!("{LEDGER_ENTRIES}proposed-{}", stored.created), Some(encode(&entry))));
    }
    Ok(proposal)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::v1;

    const VALUE: &str = "state/values/key";

    fn put(keys: &mut Keys, key: &str, value: Bytes, version: u64) {
        keys.insert(key.into(), Stored { value, created: 7, stamp: 7, version });
    }

    /// Its ledger has three changes and these gaps, and does not match its one value.
    fn unmatched(counts: [u64; 3], [unrecorded, unsigned]: [u64; 2], sign: Option<&str>) -> Keys {
        let mut keys = Keys::new();
        put(&mut keys, VALUE, "changed".into(), 1);
        put(&mut keys, LEDGER, v1::encode(&Ledger { changes: 3, digest: 1, unrecorded, unsigned: Some(unsigned) }), 1);
        put(&mut keys, "heartbeats/late", v1::encode(&Heartbeat { stamps_mixed: true }), 1);
        sign.iter().for_each(|key| put(&mut keys, key, v1::encode(&Heartbeat { stamps_mixed: false }), 1));
        STAMPS.iter().zip(counts).for_each(|(key, count)| put(&mut keys, key, Bytes::new(), count));
        keys
    }

    #[test]
    fn a_change_by_0_2_gets_into_the_ledger() {
        for (counts, sign) in [([11, 10, 10], MIXED), ([11, 10, 10], "heartbeats/early"), ([0, 0, 0], MIXED)] {
            let ledger = ledger(&unmatched(counts, [0, 0], Some(sign))).unwrap();
            assert_eq!((ledger.changes, ledger.digest), (4, checksum(VALUE, b"changed")));
        }
    }

    #[test]
    fn damage_does_not_pass_for_such_a_change() {
        assert!(convert(&unmatched([11, 10, 10], [0, 0], None)).is_err());
        for gaps @ [unrecorded, unsigned] in [[0, 0], [2, 0], [0, 2], [1, 1]] {
            let [all, recorded] = [10 + unsigned + unrecorded, 10 + unsigned];
            for counts in [[all, recorded, 10], [all - 1, recorded, 10], [all, recorded - 1, 10], [all, 1, 10]] {
                assert!(convert(&unmatched(counts, gaps, Some(MIXED))).is_err(), "{counts:?} after {gaps:?}");
            }
        }
    }

    #[test]
    fn a_proposal_of_0_2_gets_its_entry() {
        let mut keys = unmatched([11, 10, 10], [0, 0], Some(MIXED));
        let changes = vec![(VALUE.to_owned(), Some("proposed".into()))];
        put(&mut keys, PROPOSALS, v1::encode(&Proposal { changes, is_suspended: false, was_resumed: false }), 1);
        let (key, entry) = proposal(&keys[PROPOSALS], &keys).unwrap().changes.pop().unwrap();
        assert!(key.starts_with(LEDGER_ENTRIES));
        assert_eq!(entry, Some(encode(&(checksum(VALUE, b"changed") ^ checksum(VALUE, b"proposed")))));
    }
}
