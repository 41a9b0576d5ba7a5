//! TPC-H's 22 queries under scenarios, at a small scale. `whatif-bench tpch --scale 1` times them.

use bench::{Service, tpch};

use crate::WHATIF;

fn agrees_with_postgresql(nodes: usize) {
    let mut problems = Vec::new();
    tpch::run(&Service::start(WHATIF, nodes).unwrap(), 0.01, &[], |measurement| {
        problems.extend(measurement.problem.is_some().then(|| measurement.to_string()));
    })
    .unwrap();
    assert!(problems.is_empty(), "{}", problems.join("\n"));
}

#[test]
fn on_one_node() {
    agrees_with_postgresql(1);
}

#[test]
fn on_a_cluster() {
    agrees_with_postgresql(5);
}
