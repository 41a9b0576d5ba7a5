//! A slice of the fuzzer for `WHY NOT`. `whatif-bench why-not` runs any other seeds.

use bench::Campaign;
use bench::why_not::{self, Verdict};

use crate::WHATIF;

#[test]
fn explanations_are_those_of_brute_force() {
    let campaign = Campaign { binary: WHATIF.into(), nodes: 1, threads: 4, seeds: 0..150 };
    let tally = why_not::run(&campaign, |seed, script| {
        println!("seed {seed}:\n{script}");
        Ok(())
    });
    let tally = tally.unwrap();
    assert!(!tally.contains_key(&Verdict::Difference), "{tally:?}");
    for verdict in [Verdict::Present, Verdict::NoSource, Verdict::Explained(1), Verdict::Explained(3)] {
        assert!(tally.get(&verdict).is_some_and(|counts| !counts.contains(&0)), "no {verdict:?} in {tally:?}");
    }
}
