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

/// The least and the greatest hash that belong to a shard, as `exact::Function::Hash` gives them.
pub fn hashes_of(shard: u32, shards: u32) -> [i64; 2] {
    let start = |shard: u32| (u128::from(shard) << 64).div_ceil(u128::from(shards));
    [start(shard), start(shard + 1) - 1].map(|hash| i64::MIN.wrapping_add_unsigned(hash as u64))
}

/// A hash of each key, on which equal values of any types agree.
pub fn key_hashes(keys: &Vector) -> Vec<u64> {
    let mut hashes = vec![0; keys.len];
    keys.mix_hashes(&mut hashes);
    hashes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hashes_of_a_shard_end_where_its_neighbours_begin() {
        for shards in [1, 3, 7, 64] {
            for shard in 0..shards {
                let [least, greatest] = hashes_of(shard, shards).map(|end| end.abs_diff(i64::MIN));
                let home = |hash: Option<u64>| hash.map(|hash| shard_of(hash, shards));
                assert_eq!([home(Some(least)), home(Some(greatest))], [Some(shard); 2]);
                assert_eq!(home(least.checked_sub(1)), shard.checked_sub(1));
                assert_eq!(home(greatest.checked_add(1)), Some(shard + 1).filter(|next| *next < shards));
            }
        }
    }
}
