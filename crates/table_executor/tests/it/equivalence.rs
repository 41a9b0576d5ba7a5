//! Random plans give the same rows however they are run. `PROPTEST_CASES` sets how many are tried.

use std::collections::HashSet;

use algebra::{Distribution, Goal, Plan, Runs, Source, Staged, Thresholds, optimize, stage};
use exact::{Result, Value};
use proptest::prelude::*;

use crate::naive::{Tables, interpret};
use crate::random::{Case, TYPES, case, fill_in};
use crate::scanning::files;
use crate::{Rows, bag, executor, input, run_with};
use table_executor::Options;

const SHARDS: usize = 3;
const SHARD_HASHES: u64 = u64::MAX / SHARDS as u64 + 1;

/// The same sources as a planner would see them if they were huge, and some of their columns had few values all the same.
fn with_many_rows(sources: &algebra::Sources, mut seed: u64) -> algebra::Sources {
    let mut sources = sources.clone();
    for statistics in sources.values_mut() {
        statistics.rows *= 10_000_000;
        for column in &mut statistics.columns {
            seed = seed.rotate_right(1);
            column.distinct = if seed.is_multiple_of(2) { column.distinct } else { statistics.rows };
        }
    }
    sources
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, max_shrink_iters: 0, ..Default::default() })]

    #[test]
    fn the_executor_agrees_with_the_interpreter(
        seed: u64,
        parallelism in 1..=3_usize,
        divisor in prop::sample::select(vec![1, 10_000, 10_000_000, u64::MAX]),
        from_files: bool,
    ) {
        let Case { plan, tables, sources } = case(seed);
        let expected = bag(interpret(&fill_in(plan.clone()), &tables)?);
        let plan = fill_in(if seed.is_multiple_of(3) { plan } else { optimize(plan, &sources)? });
        let input = |rows| if from_files { files(rows, &TYPES, 5, 2).0 } else { input(rows, &TYPES, 4) };
        let inputs = tables.iter().map(|(source, rows)| (source.clone(), input(rows))).collect();
        let thresholds = Thresholds::shrunk_by(divisor);
        let options = Options { parallelism, statistics: sources, thresholds, ..Options::default() };
        let rows = run_with(&executor(1 << 30).0, &plan, &inputs, options);
        prop_assert_eq!(rows.map(bag), Ok(expected), "\n{}", plan);
    }

    #[test]
    fn optimising_changes_no_rows(seed: u64) {
        optimises_rightly(seed);
    }

    #[test]
    fn stages_give_the_rows_of_the_whole_plan(seed: u64, store: bool, shuffle: bool) {
        let mut case = case(seed);
        let plan = fill_in(case.plan.take());
        let plan = if seed.is_multiple_of(3) { plan } else { optimize(plan, &case.sources)? };
        let goal = if store { Goal::Store } else { Goal::Answer };
        let (sources, gather_rows_max) = match (shuffle, seed % 2) {
            (false, _) => (case.sources.clone(), u64::MAX),
            (true, 0) => (case.sources.clone(), 1),
            (true, _) => (with_many_rows(&case.sources, seed), 1_000_000),
        };
        let staged = stage(plan.clone(), &sources, goal, gather_rows_max, 1, Thresholds::FULL)?;
        staged.stages.iter().for_each(|stage| is_well_formed(&stage.plan));
        prop_assert!(store || staged.distribution == Distribution::Replicated);

        let shards = run_stages(&staged, &case)?;
        if let Distribution::Sharded { key: Some(key), split } = &staged.distribution {
            for (shard, rows) in shards.iter().enumerate() {
                let placed = |row: &Vec<Value>| home(&row[*key], split).is_none_or(|home| home == shard);
                prop_assert!(rows.iter().all(placed), "a row is in the wrong shard\n{}", staged);
            }
        }
        prop_assert_eq!(bag(shards.concat()), bag(interpret(&plan, &case.tables)?), "\n{}\n{}", plan, staged);
    }
}

#[test]
fn a_join_that_reads_no_left_column_stays_with_those_that_read_it() {
    optimises_rightly(7_559_527_866_335_597_748);
}

fn optimises_rightly(seed: u64) {
    let Case { plan, tables, sources } = case(seed);
    let better = optimize(plan.clone(), &sources).unwrap();
    is_well_formed(&better);
    assert_eq!(better.columns(), plan.columns());
    let rows = |plan: &Plan| interpret(&fill_in(plan.clone()), &tables).map(bag);
    assert_eq!(rows(&better), rows(&plan), "\n{plan}\n{better}");
}

/// Each column is defined once, and read only where it is present: also where no row would show it.
fn is_well_formed(plan: &Plan) {
    plan.walk(&mut |node| {
        let present: Vec<_> = node.inputs().into_iter().flat_map(Plan::columns).collect();
        assert!(node.reads().iter().all(|column| present.contains(column)), "{plan}");
    });
    let mut defined = HashSet::new();
    plan.walk(&mut |node| assert!(node.defines().iter().all(|column| defined.insert(column.id)), "{plan}"));
}

/// The shard that a value must be in, if there is one.
fn home(value: &Value, split: &[Value]) -> Option<usize> {
    (!split.iter().any(|heavy| heavy.compare(value).is_eq())).then(|| (value.stable_hash() / SHARD_HASHES) as usize)
}

fn deal(rows: &Rows, distribution: &Distribution, shard: usize) -> Rows {
    let held = |(number, row): &(usize, &Vec<Value>)| match distribution {
        Distribution::Replicated => true,
        Distribution::Sharded { key, split } => {
            key.and_then(|key| home(&row[key], split)).unwrap_or(number % SHARDS) == shard
        }
    };
    rows.iter().enumerate().filter(held).map(|(_, row)| row.clone()).collect()
}

/// The rows of each run of the last stage.
fn run_stages(staged: &Staged, case: &Case) -> Result<Vec<Rows>> {
    let mut whole = case.tables.clone();
    whole.retain(|source, _| case.sources[source].distribution == Distribution::Replicated);
    let shard = |shard: usize| {
        let own =
            case.tables.iter().map(|(name, rows)| (name.clone(), deal(rows, &case.sources[name].distribution, shard)));
        let least = shard as u64 * SHARD_HASHES;
        let hashes =
            [least, least.saturating_add(SHARD_HASHES - 1)].map(|end| Value::Int(i64::MIN.wrapping_add_unsigned(end)));
        let first = vec![vec![]; usize::from(shard == 0)];
        own.chain([(Source::FirstShard, first), (Source::OwnHashes, vec![hashes.to_vec()])]).collect()
    };
    let mut shards: Vec<Tables> = (0..SHARDS).map(shard).collect();
    let mut runs = vec![];
    for (number, stage) in staged.stages.iter().enumerate() {
        let result = Source::Stage(number as u32);
        runs = match &stage.runs {
            Runs::Once => vec![interpret(&stage.plan, &whole)?],
            _ => shards.iter().map(|tables| interpret(&stage.plan, tables)).collect::<Result<_>>()?,
        };
        if let Runs::PerShard { combine: Some(combine) } = &stage.runs {
            let some = runs.split_off(1).concat();
            runs.push(interpret(combine, &Tables::from([(result.clone(), some)]))?);
        }
        let distribution = match stage.runs {
            Runs::Shuffled { key } => Distribution::Sharded { key: Some(key), split: vec![] },
            _ => Distribution::Replicated,
        };
        for (shard, tables) in shards.iter_mut().enumerate() {
            tables.insert(result.clone(), deal(&runs.concat(), &distribution, shard));
        }
        whole.extend((distribution == Distribution::Replicated).then(|| (result, runs.concat())));
    }
    Ok(runs)
}
