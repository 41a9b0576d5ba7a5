//! What makes one long value of another. The map travels so, and needs to know nothing of it.
//!
//! A patch names both values by their digests. So it can be applied to no other, and gives the very bytes that the
//! catalog has, or nothing.

use std::collections::HashMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::ledger::checksum;

/// A shorter stretch that the two values share is not found.
const BLOCK_BYTES: usize = 64;
/// The map changes once a second at most, and a node that is further behind has lost its lease anyway.
const PATCHES_KEPT: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Patch {
    from: u64,
    to: u64,
    /// Each is some new bytes, and then the start and length of some old ones.
    pieces: Vec<(Bytes, usize, usize)>,
}

/// The last few patches of a value, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Patches(Vec<Patch>);

pub(super) fn digest(value: &[u8]) -> u64 {
    checksum("", value)
}

impl Patch {
    fn between(old: &[u8], new: &[u8]) -> Patch {
        let blocks: HashMap<&[u8], usize> = old.chunks_exact(BLOCK_BYTES).zip((0..).step_by(BLOCK_BYTES)).collect();
        let (mut pieces, mut covered, mut at) = (Vec::new(), 0, 0);
        while let Some(block) = new.get(at..at + BLOCK_BYTES) {
            let Some(&start) = blocks.get(block) else {
                at += 1;
                continue;
            };
            let length = old[start..].iter().zip(&new[at..]).take_while(|(old, new)| old == new).count();
            pieces.push((Bytes::copy_from_slice(&new[covered..at]), start, length));
            at += length;
            covered = at;
        }
        pieces.push((Bytes::copy_from_slice(&new[covered..]), 0, 0));
        Patch { from: digest(old), to: digest(new), pieces }
    }

    fn apply(&self, old: &[u8]) -> Option<Bytes> {
        let mut new = Vec::with_capacity(old.len());
        for (added, start, length) in &self.pieces {
            new.extend_from_slice(added);
            new.extend_from_slice(old.get(*start..)?.get(..*length)?);
        }
        (digest(&new) == self.to).then(|| new.into())
    }

    fn bytes(&self) -> usize {
        self.pieces.iter().map(|(added, ..)| added.len() + size_of::<u64>()).sum()
    }
}

impl Patches {
    /// With one more. The oldest go while all together would save little over the value itself.
    pub fn extended(&self, old: &[u8], new: &[u8]) -> Patches {
        let patch = Patch::between(old, new);
        let is_next = self.0.last().is_some_and(|last| last.to == patch.from);
        let mut patches = Patches(if is_next { self.0.clone() } else { Vec::new() });
        patches.0.push(patch);
        patches.trimmed(new)
    }

    /// With those that have led on to this value.
    pub fn followed_by(&self, later: Patches, value: &[u8]) -> Patches {
        Patches([self.0.clone(), later.0].concat()).trimmed(value)
    }

    fn trimmed(mut self, value: &[u8]) -> Patches {
        while self.0.len() > PATCHES_KEPT || self.0.iter().map(Patch::bytes).sum::<usize>() > value.len() / 4 {
            self.0.remove(0);
        }
        self
    }

    /// Those that lead on from the value with this digest, if they reach back so far.
    pub fn since(&self, digest: u64) -> Option<Patches> {
        Some(Patches(self.0[self.0.iter().rposition(|patch| patch.from == digest)?..].to_vec()))
    }

    pub fn apply(&self, old: &Bytes) -> Option<Bytes> {
        self.0.iter().try_fold(old.clone(), |value, patch| patch.apply(&value))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_patch_gives_the_new_value_and_is_about_as_long_as_the_change(
            old in prop::collection::vec(any::<u8>(), 0..5000),
            edits in prop::collection::vec((any::<u16>(), 0..20usize, prop::collection::vec(any::<u8>(), 0..20)), 0..5),
        ) {
            let mut new = old.clone();
            for (at, removed, added) in &edits {
                let at = usize::from(*at) % (new.len() + 1);
                new.splice(at..new.len().min(at + removed), added.clone());
            }
            let patch = Patch::between(&old, &new);
            prop_assert_eq!(patch.apply(&old), Some(new.clone().into()));
            prop_assert!(patch.bytes() <= (edits.len() + 1) * 3 * BLOCK_BYTES);
            let other = Vec::from_iter(old.iter().map(|byte| !byte));
            prop_assert!(patch.apply(&other).is_none_or(|value| value == new));
        }
    }
}
