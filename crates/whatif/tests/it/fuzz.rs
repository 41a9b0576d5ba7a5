//! A slice of the differential fuzzer. `whatif-bench fuzz` runs any other seeds.

use std::ops::Range;

use bench::Campaign;
use bench::fuzz::{self, Options, WAYS};

use crate::WHATIF;

fn agrees_with_postgresql(nodes: usize, threads: usize, seeds: Range<u64>) {
    let campaign = Campaign { binary: WHATIF.into(), nodes, threads, seeds };
    let options = Options { campaign, picky: false, max_alike: 1 };
    let report = fuzz::run(&options, |finding| {
        println!("seed {}:\n{}", finding.seed, finding.psql_script);
        Ok(())
    });
    let report = report.unwrap();
    assert_eq!(report.differences(), 0, "{report}");
    assert!(WAYS.iter().all(|way| report.ways.contains_key(way)), "a way was never taken:\n{report}");
}

#[test]
fn random_scenarios_on_one_node() {
    agrees_with_postgresql(1, 4, 0..600);
}

#[test]
fn random_scenarios_on_a_cluster() {
    agrees_with_postgresql(5, 1, 600..700);
}
