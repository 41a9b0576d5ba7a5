//! From a distribution key to its shard.

use exact::Vector;

/// The shard that each value of a distribution key belongs to. Equal values agree, whatever their types.
pub fn shards_of(keys: &Vector, shards: u32) -> Vec<u32> {
    key_hashes(keys).into_iter().map(|hash| shard_of(hash, shards)).collect()
}

/// The shard that a key with this hash belongs to.
pub fn shard_of(hash: u64, shards: u32) -> u32 {
    ((u128::from(hash) * u128::from(shards)) >> 64) as u32
}

/// A hash of each key, on which equal values of any types agree.
pub fn key_hashes(keys: &Vector) -> Vec<u64> {
    let mut hashes = vec![0; keys.len];
    keys.mix_hashes(&mut hashes);
    hashes
}
