//! How the catalog proves that it is whole, since neither etcd nor redb checks what it reads from its file.
//!
//! Names and values are covered by a *ledger*: the digest of them all, and the number of changes that made them. A
//! change does not rewrite it, which would make all writers take turns. It adds an entry of its own, with what it does
//! to the digest, and the controller adds the entries up from time to time:
//!
//! ```text
//! state/ledger          40 changes, digest a ^ b
//! state/ledger/7f-0     b ^ c                       41 changes, digest a ^ c
//! ```
//!
//! So a name that is missing, altered, or as it was before its last change shows. Every other record ends in a checksum
//! of its key and value, which a reader of the record ignores.

use bytes::Bytes;

use super::lineage::Lineage;
use super::record::{self, Ledger, Progress, Revision, is_binding};
use super::{Outcome, Transaction};
use crate::Result;
use crate::encoding::decode;

/// Comes before a checksum.
const CHECKSUM_MAGIC: &[u8; 8] = b"\xc1checked";
const CHECKSUM_BYTES: usize = size_of::<u64>();
/// How many entries the controller lets gather, and the most that it adds up at once.
const ENTRIES_KEPT: usize = 32;
const ENTRIES_ADDED_MAX: usize = 100;

/// The same in every version of the program.
pub fn checksum(key: &str, value: &[u8]) -> u64 {
    let hash =
        blake3::Hasher::new().update(&(key.len() as u64).to_le_bytes()).update(key.as_bytes()).update(value).finalize();
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// A record as it is stored.
pub(crate) fn with_checksum(key: &str, value: &[u8]) -> Bytes {
    [value, &CHECKSUM_MAGIC[..], &checksum(key, value).to_le_bytes()].concat().into()
}

/// The transaction as it is sent.
pub(crate) fn with_checksums(mut transaction: Transaction) -> Transaction {
    for (key, value) in transaction.changes.iter_mut().filter(|(key, _)| !is_binding(key)) {
        if let Some(value) = value {
            *value = with_checksum(key, value);
        }
    }
    transaction
}

/// Takes the checksums off what was found, or gives a key that fails its own.
pub(crate) fn strip_checksums(outcome: &mut Outcome) -> Result<(), String> {
    for (key, stored) in &mut outcome.found {
        let Some((marked, sum)) = stored.value.split_last_chunk::<CHECKSUM_BYTES>() else { continue };
        let Some(value) = marked.strip_suffix(CHECKSUM_MAGIC) else { continue };
        if checksum(key, value) != u64::from_le_bytes(*sum) {
            return Err(format!("the record {key:?} fails its checksum"));
        }
        stored.value = stored.value.slice(..value.len());
    }
    Ok(())
}

/// The ledger, and what it should agree with.
#[derive(Default)]
pub(crate) struct Audit {
    ledger: Ledger,
    ledger_stamp: Revision,
    entries: Vec<(String, u64)>,
    epoch: u64,
    /// Of the names and values that were found.
    digest: u64,
    pub lineage: Lineage,
}

impl Audit {
    /// The outcome must have the whole state, [`record::STATE_STAMP`] and [`record::EPOCH`].
    pub fn of(outcome: &Outcome) -> Result<Audit> {
        let mut audit = Audit {
            ledger: outcome.get(record::LEDGER)?.unwrap_or_default(),
            ledger_stamp: outcome.stamp(record::LEDGER),
            epoch: outcome.get(record::EPOCH)?.unwrap_or(0),
            lineage: Lineage::of(outcome)?,
            ..Audit::default()
        };
        for (key, stored) in &outcome.found {
            if is_binding(key) {
                audit.digest ^= checksum(key, &stored.value);
            } else if key.starts_with(record::LEDGER_ENTRIES) {
                audit.entries.push((key.clone(), decode(&stored.value)?));
            }
        }
        Ok(audit)
    }

    pub fn changes(&self) -> u64 {
        self.ledger.changes + self.entries.len() as u64
    }

    pub fn is_whole(&self) -> bool {
        self.digest == sum(&self.entries) ^ self.ledger.digest
    }

    pub fn progress(&self) -> Progress {
        Progress { epoch: self.epoch, changes: self.changes(), proposers: self.lineage.enacted() }
    }

    /// Adds the entries up, if that is due. What is enacted meanwhile has its own entry. It must not reach a catalog that
    /// has forgotten what was audited.
    pub fn tidying(&self) -> Option<Transaction> {
        if self.entries.len() <= ENTRIES_KEPT {
            return None;
        }
        let (added, left) = self.entries.split_at(self.entries.len().min(ENTRIES_ADDED_MAX));
        let ledger = Ledger { changes: self.ledger.changes + added.len() as u64, digest: self.digest ^ sum(left) };
        let tidying = Transaction::default().expect(record::LEDGER, self.ledger_stamp).put(record::LEDGER, &ledger);
        Some(added.iter().fold(tidying, |tidying, (key, _)| tidying.set(key, None)))
    }
}

fn sum(entries: &[(String, u64)]) -> u64 {
    entries.iter().fold(0, |sum, (_, entry)| sum ^ entry)
}

impl Transaction {
    /// Changes a name or a value, which the transaction must expect to be `old`.
    pub fn bind(mut self, key: &str, old: Option<&Bytes>, new: Option<Bytes>) -> Transaction {
        self.ledger_entry ^= old.into_iter().chain(&new).fold(0, |sum, value| sum ^ checksum(key, value));
        self.set(key, new)
    }
}
