//! Random choices that replay.

use std::ops::Range;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

/// These, unless `SEEDS` names others, as in `SEEDS=1000..2000`.
pub fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(range) = std::env::var("SEEDS") else { return usual };
    let (first, end) = range.split_once("..").expect("SEEDS is a range");
    first.parse().unwrap()..end.parse().unwrap()
}

pub fn pick<T: Copy>(rng: &mut StdRng, choices: &[T]) -> T {
    *choices.choose(rng).unwrap()
}
