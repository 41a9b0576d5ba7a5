//! Circuits against the plans that they stand for, on random open plans, tables and scenarios.

mod follow;
mod idioms;
mod leaves;
mod narrow;
mod plans;
mod work;

use std::collections::BTreeMap;

use algebra::{Edits, Plan, Thresholds};
use circuit::{Circuit, Rule};
use exact::{Result, Value};
use proptest::prelude::{ProptestConfig, proptest};
use rand::prelude::*;
use term_executor::{Batch, Inputs, Limits, Outcome};

use crate::plans::{Drawer, PARAMETERS};

const SCENARIOS: usize = 6;

fn limits(thresholds: Thresholds) -> Limits {
    Limits { memory_bytes: 1 << 30, thresholds }
}

fn sorted(batch: &Batch) -> Vec<Vec<Value>> {
    let row = |row| Vec::from_iter(batch.columns.iter().map(|column| column.value(row)));
    let mut rows = Vec::from_iter((0..batch.rows).map(row));
    rows.sort_by_cached_key(|row| format!("{row:?}"));
    rows
}

fn scanned(open: &Plan, edits: &Edits, leaves: &Inputs) -> Result<Batch> {
    rows_of(&edits.fill(open.clone())?, leaves)
}

fn rows_of(plan: &Plan, leaves: &Inputs) -> Result<Batch> {
    match term_executor::run(plan, leaves, limits(Thresholds::FULL))? {
        Outcome::Answered(answer) => Ok(answer.batch),
        Outcome::Declined(_) => panic!("the plan is too large"),
    }
}

/// What a circuit's outcome is held to. It may lack only a statement's error in a column that nothing reads, which is raised when the
/// scenario is admitted (`golden/failing_value_that_nothing_reads.slt`).
fn expected<T>(ours: &Result<T>, open: &Plan, edits: &Edits, leaves: &Inputs) -> Result<Batch> {
    match scanned(open, edits, leaves) {
        Err(error) if !ours.as_ref().is_err_and(|own| own.code == error.code) => {
            rows_of(&algebra::prune(edits.fill(open.clone())?), leaves)
        }
        whole => whole,
    }
}

/// Gives the names of the rules that its scenarios have used.
fn check(seed: u64) -> Vec<String> {
    let mut drawer = Drawer::new(StdRng::seed_from_u64(seed));
    let (leaves, open) = (drawer.leaves(), algebra::prune(drawer.plan()));
    let limits = limits(Thresholds::shrunk_by(*[1, 30, 1000, 1 << 20].choose(&mut drawer.rng).unwrap()));
    compare(seed, drawer, (&open, leaves), limits)
}

/// The same for a join after a series.
fn check_series(seed: u64) -> Vec<String> {
    let mut drawer = Drawer::new(StdRng::seed_from_u64(seed));
    let (leaves, open) = (drawer.leaves(), algebra::prune(drawer.join_after_series()));
    let limits = limits(Thresholds::shrunk_by(*[1, 100, 1000, 1 << 20].choose(&mut drawer.rng).unwrap()));
    compare(seed, drawer, (&open, leaves), limits)
}

/// Under some scenarios that it draws.
fn compare(seed: u64, mut drawer: Drawer, (open, mut leaves): (&Plan, Inputs), limits: Limits) -> Vec<String> {
    let baseline = Edits { parameters: PARAMETERS.to_vec(), ..Edits::default() };
    let circuit = match Circuit::build(open, &PARAMETERS, &leaves, limits) {
        Err(error) => {
            assert!(scanned(open, &baseline, &leaves).is_err(), "seed {seed}: {error:?}\n{open}");
            return vec![];
        }
        Ok(circuit) => circuit,
    };
    let mut rules = vec![];
    for _ in 0..SCENARIOS {
        let edits = drawer.edits();
        drawer.change_rows_in_memory(&mut leaves);
        let context = || format!("seed {seed}, {:?}\n{open}\n{}", limits.thresholds, edits.fill(open.clone()).unwrap());
        let ours = circuit.answer(&edits, &leaves, limits);
        let theirs = expected(&ours, open, &edits, &leaves);
        match (ours, theirs) {
            (Ok((ours, report)), Ok(theirs)) => {
                assert!(sorted(&ours) == sorted(&theirs), "{}\n{report}", context());
                rules.extend(report.work.into_iter().flat_map(|work| work.rules));
            }
            (Err(ours), Err(theirs)) => assert_eq!(ours.code, theirs.code, "{}", context()),
            (ours, theirs) => panic!("{:?} against {:?}: {}", ours.err(), theirs.err(), context()),
        }
    }
    rules
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn a_circuit_gives_the_rows_of_its_plan(seed: u64) {
        check(seed);
    }
}

#[test]
fn a_first_match_fails_in_the_test_of_a_later_candidate() {
    for seed in chosen(150) {
        let mut drawer = Drawer::new(StdRng::seed_from_u64(seed));
        drawer.divides = true;
        let (leaves, rows) = (drawer.leaves(), drawer.table(0));
        let open = algebra::prune(drawer.first_match(rows));
        compare(seed, drawer, (&open, leaves), limits(Thresholds::shrunk_by([1, 1 << 20][seed as usize % 2])));
    }
}

/// `SEEDS=10..20` runs those.
fn chosen(count: u64) -> impl Iterator<Item = u64> {
    let seeds = std::env::var("SEEDS").unwrap_or(format!("0..{count}"));
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).inspect(|seed| println!("seed {seed}"))
}

#[test]
fn chosen_seeds_reach_every_rule() {
    const USES_MIN: usize = 10;
    let mut uses = BTreeMap::from_iter(Rule::ALL.iter().map(|rule| (rule.name(), 0)));
    let of_leaves = chosen(600).chain(leaves::RARE_SEEDS).flat_map(leaves::check);
    let of_series = chosen(200).flat_map(check_series);
    let of_leaves = of_leaves.chain(chosen(60).flat_map(leaves::check_large_dimension));
    chosen(1000).flat_map(check).chain(of_leaves).chain(of_series).for_each(|rule| *uses.get_mut(&*rule).unwrap() += 1);
    println!("{uses:#?}");
    assert!(std::env::var("SEEDS").is_ok() || uses.values().all(|uses| *uses >= USES_MIN));
}
