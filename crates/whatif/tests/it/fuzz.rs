//! A slice of the differential fuzzer. `whatif-bench fuzz` runs any other seeds.

use std::ops::Range;

use bench::Campaign;
use bench::fuzz::{self, Options, Report, Shapes, Step, Verdict, WAYS};

use crate::WHATIF;

/// Few cases reach these, so a chosen one is held to them.
const SELDOM_TAKEN: [&str; 2] = ["Bracketed", "the day of"];
/// No seed is known to reach it. `level_cache` has a test of it.
const NEVER_DRAWN: &str = "the hour of";
const WITH_CIRCUITS: [&str; 4] = ["In circuits", "once, by 1 circuit", "within the last plan", "Not wired"];
/// Of the scenarios that have rows, circuits are to answer one in so many.
const WIRED_ONE_IN: u64 = 10;

fn without_differences(nodes: usize, threads: usize, seeds: Range<u64>, shapes: Shapes) -> Report {
    // Only the optimised program leaves enough of the fuzzer's patience for a cluster's cases, or for seed 16.
    let optimised = std::env::var("WHATIF_OPTIMISED").ok().filter(|_| nodes > 1 || seeds.contains(&16));
    let campaign = Campaign { binary: optimised.as_deref().unwrap_or(WHATIF).into(), nodes, threads, seeds };
    let options = Options { campaign, picky: false, max_alike: 1, shapes };
    let report = fuzz::run(&options, |finding| {
        println!("seed {}:\n{}", finding.seed, finding.psql_script);
        Ok(())
    });
    let report = report.unwrap();
    assert_eq!(report.differences(), 0, "{report}");
    assert!(!report.has_too_many_fallbacks(), "{report}");
    report
}

fn agrees_with_postgresql(nodes: usize, threads: usize, seeds: Range<u64>, shapes: Shapes) {
    let report = without_differences(nodes, threads, seeds, shapes);
    let changes = report.count(|step, verdict| step == Step::Change && *verdict == Verdict::SameRows);
    assert!(!shapes.with_changes || changes >= report.cases, "too few changes were made:\n{report}");
    // A circuit that a scenario did without is mostly there by the time that it is explained.
    // Few results are large enough to stay in their shards. `circuits` has a test of those.
    let is_rare = |way: &str| {
        way.contains("only the keys")
            || way.contains("Not wired")
            || (way.contains("within the last") && report.cases < 600)
    };
    let mut expected = WAYS
        .iter()
        .filter(|way| !is_rare(way) && !SELDOM_TAKEN.contains(way) && **way != NEVER_DRAWN)
        .filter(|way| !shapes.without_circuits || !WITH_CIRCUITS.contains(way))
        // With circuits, few scenarios are scanned.
        .filter(|way| shapes.without_circuits || **way != "Factorised");
    assert!(expected.all(|way| report.ways.contains_key(way)), "a way was never taken:\n{report}");
    let with_rows = report.count(|step, verdict| step == Step::Scenario && *verdict == Verdict::SameRows);
    assert!(shapes.without_circuits || report.ways["In circuits"] >= with_rows / WIRED_ONE_IN, "{report}");
}

#[test]
fn random_scenarios_without_circuits() {
    agrees_with_postgresql(1, 4, 0..600, Shapes { without_circuits: true, ..Shapes::default() });
}

#[test]
fn random_scenarios_on_one_node() {
    agrees_with_postgresql(1, 4, 0..600, Shapes::default());
}

#[test]
fn random_scenarios_on_a_cluster() {
    agrees_with_postgresql(5, 1, 600..700, Shapes::default());
}

#[test]
fn random_changes_and_refreshes_on_a_cluster() {
    agrees_with_postgresql(3, 2, 2000..2070, Shapes { with_changes: true, ..Shapes::default() });
}

#[test]
fn wide_scenarios_on_one_node() {
    agrees_with_postgresql(1, 4, 3000..3150, Shapes { wide: true, ..Shapes::default() });
}

#[test]
fn json_and_arrays_on_a_cluster() {
    without_differences(3, 2, 9000..9016, Shapes { nested: true, ..Shapes::default() });
}

#[test]
fn totals_over_bills_on_one_node() {
    agrees_with_postgresql(1, 4, 4000..4150, Shapes { bills: true, ..Shapes::default() });
}

/// Or refusals and errors would pass for agreement.
fn mostly_has_rows(report: Report) {
    let answered = report.count(|step, verdict| step == Step::PlainQuery && *verdict == Verdict::SameRows);
    assert!(answered * 2 > report.cases, "{report}");
    println!("{report}");
}

#[test]
fn recursive_queries_with_changes_on_a_cluster() {
    mostly_has_rows(without_differences(
        3,
        2,
        6000..6040,
        Shapes { recursive: true, with_changes: true, ..Shapes::default() },
    ));
}

#[test]
fn functions_in_sql_on_one_node() {
    mostly_has_rows(without_differences(1, 4, 7000..7080, Shapes { functions: true, ..Shapes::default() }));
}

#[test]
fn inherited_orders_and_whole_rows_on_one_node() {
    mostly_has_rows(without_differences(
        1,
        4,
        7100..7120,
        Shapes { orders: true, whole_rows: true, ..Shapes::default() },
    ));
}

#[test]
fn a_case_that_takes_the_seldom_ways() {
    let report = without_differences(1, 1, 4245..4246, Shapes { bills: true, ..Shapes::default() });
    assert!(SELDOM_TAKEN.iter().all(|way| report.ways.contains_key(way)), "{report}");
}

#[test]
fn a_change_of_a_table_that_only_an_unused_view_reads() {
    without_differences(1, 1, 21300152..21300153, Shapes { wide: true, with_changes: true, ..Shapes::default() });
}

#[test]
fn points_that_share_an_answer_without_rows() {
    without_differences(1, 1, 65137..65138, Shapes { wide: true, ..Shapes::default() });
}

#[test]
fn wide_changes_on_one_node() {
    agrees_with_postgresql(1, 5, 3150..3270, Shapes { wide: true, with_changes: true, ..Shapes::default() });
}

#[test]
fn all_and_lines_that_combine_on_a_cluster() {
    agrees_with_postgresql(3, 2, 5000..5120, Shapes { generous: true, ..Shapes::default() });
}
