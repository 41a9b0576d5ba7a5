//! A slice of the model test of names. `whatif-bench histories` runs any other seeds.

use std::ops::Range;

use bench::Campaign;
use bench::histories::{self, Options};

use crate::WHATIF;

fn agrees_with_the_model(nodes: usize, threads: usize, seeds: Range<u64>) {
    let campaign = Campaign { binary: WHATIF.into(), nodes, threads, seeds };
    let report = histories::run(&Options { campaign, earlier: None, max_alike: 1 }, |seed, script| {
        println!("seed {seed}:\n{script}");
        Ok(())
    });
    let report = report.unwrap();
    assert!(report.faults.is_empty(), "{report}");
    assert!(report.answered_percent() > 60.0, "too few questions were answered:\n{report}");
}

#[test]
fn random_histories_on_one_node() {
    agrees_with_the_model(1, 4, 0..200);
}

#[test]
fn random_histories_through_every_node_of_a_cluster() {
    agrees_with_the_model(3, 1, 200..215);
}
