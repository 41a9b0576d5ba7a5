//! Keys of every width, and what happens when memory runs out.

use std::collections::HashMap;

use algebra::{Fresh, JoinKind, Plan, SortKey, Source};
use exact::{Aggregate, Code, Expr, Fold, Function, Numeric, Type, Value};
use futures::{StreamExt, TryStreamExt};
use proptest::prelude::*;
use table_executor::Inputs;

use crate::random::call;
use crate::{RUNTIME, Rows, bag, executor, input, run};

const SMALL_MEMORY_BYTES: usize = 2 << 20;
const MANY: i64 = 300_000;

fn table(types: &[Type], rows: &Rows, batch_rows: usize, fresh: &mut Fresh) -> (Plan, Inputs) {
    let source = Source::Named("t".into());
    let columns = types.iter().map(|ty| fresh.column(*ty)).enumerate().collect();
    (Plan::Scan { source: source.clone(), columns }, Inputs::from([(source, input(rows, types, batch_rows))]))
}

fn counted(scan: Plan, additive: bool, fresh: &mut Fresh) -> Plan {
    let aggregates = vec![(fresh.column(Type::Int8), Aggregate::count_rows())];
    Plan::Aggregate { keys: scan.columns(), input: Box::new(scan), aggregates, additive }
}

/// Each of `MANY` rows twice, far apart.
fn large_table(fresh: &mut Fresh) -> (Plan, Inputs) {
    let row = |n: i64| vec![Value::Int(n % MANY), Value::Text(format!("customer number {}", n % MANY).into())];
    table(&[Type::Int8, Type::Text], &(0..2 * MANY).map(row).collect(), 4096, fresh)
}

fn integer() -> impl Strategy<Value = i64> {
    prop_oneof![-2..3_i64, -70_000..70_000_i64, any::<i64>(), Just(i64::MIN), Just(i64::MAX)]
}

fn row() -> impl Strategy<Value = Vec<Value>> {
    let number = |digits, scale| Value::Numeric(Numeric { digits, scale });
    let power = |base: i64, exponent| Numeric { digits: base.into(), scale: 0 }.digits.pow(exponent);
    let columns = vec![
        integer().prop_map(Value::Int).boxed(),
        any::<bool>().prop_map(Value::Bool).boxed(),
        "[ab]{0,2}(, and then a long tail)?".prop_map(|text| Value::Text(text.into())).boxed(),
        (integer(), 1..3_u32).prop_map(move |(base, exponent)| number(power(base, exponent), 2)).boxed(),
        (integer(), 1..4_u32).prop_map(move |(base, exponent)| number(power(base, exponent), 0)).boxed(),
        (-2..3_i64, 0..2_u16).prop_map(move |(digits, scale)| number((digits * 10).into(), scale)).boxed(),
    ];
    columns.into_iter().map(|values| prop_oneof![1 => Just(Value::Null), 6 => values]).collect::<Vec<_>>()
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

    #[test]
    fn keys_survive_packing_and_repacking(rows in prop::collection::vec(row(), 0..30), batch_rows in 1..6_usize) {
        let (wide, unbounded) = (Type::Decimal { precision: Some(38), scale: 2 }, Type::Decimal { precision: None, scale: 0 });
        let types = [Type::Int8, Type::Bool, Type::Text, wide, unbounded, Type::Numeric];
        let rows: Rows = rows.iter().chain(rows.iter().rev().step_by(2)).cloned().collect();
        let mut fresh = Fresh::default();
        let (scan, inputs) = table(&types, &rows, batch_rows, &mut fresh);
        let mut counts = HashMap::new();
        rows.into_iter().for_each(|row| *counts.entry(row).or_insert(0) += 1);
        let expected = counts.into_iter().map(|(row, count)| [row, vec![Value::Int(count)]].concat()).collect();
        prop_assert_eq!(bag(run(&executor(1 << 30).0, &counted(scan, false, &mut fresh), &inputs, 1)?), bag(expected));
    }
}

#[test]
fn groups_that_outgrow_memory_are_spilled_and_merged() {
    let (mut fresh, (executor, _dir)) = (Fresh::default(), executor(SMALL_MEMORY_BYTES));
    let (scan, inputs) = large_table(&mut fresh);
    let rows = run(&executor, &counted(scan, false, &mut fresh), &inputs, 1).unwrap();
    assert_eq!(rows.len() as i64, MANY);
    assert!(rows.iter().all(|row| row[2] == Value::Int(2)));
    assert_eq!(executor.reserved_bytes(), 0);
}

#[test]
fn additive_groups_that_outgrow_memory_come_in_parts() {
    let (mut fresh, (executor, _dir)) = (Fresh::default(), executor(SMALL_MEMORY_BYTES));
    let (scan, inputs) = large_table(&mut fresh);
    let rows = run(&executor, &counted(scan, true, &mut fresh), &inputs, 1).unwrap();
    assert_eq!(rows.len() as i64, 2 * MANY);
}

/// Keys and arguments widen as the rows go on, and there are rows enough to be folded in several goes.
#[test]
fn groups_that_outgrow_the_cache_are_folded_a_part_at_a_time() {
    let decimal = Type::Decimal { precision: Some(38), scale: 0 };
    let types = [Type::Int8, Type::Text, Type::Bool, Type::Int8, decimal, Type::Bool];
    let row = |n: i64| {
        let random = |salt: i64, span: i64| ((n * salt).wrapping_mul(n ^ 0x61c8_8646_80b5_83eb) >> 20).rem_euclid(span);
        let or_null = |value, salt| if random(salt, 7) == 0 { Value::Null } else { value };
        let (key, large) = (random(3, 20_000) - n / 50, i128::from(random(5, 1000) - 500) << (n / 9000));
        vec![
            or_null(Value::Int(if n > 3 * MANY - 9 { i64::MIN + key.abs() } else { key }), 7),
            Value::Text(format!("kind {}", random(11, 3)).into()),
            or_null(Value::Bool(n > MANY && random(13, 2) == 0), 17),
            or_null(Value::Int(random(19, 1 + n) - n / 2), 23),
            Value::Numeric(Numeric { digits: large.into(), scale: 0 }),
            or_null(Value::Bool(random(29, 2) == 0), 31),
        ]
    };
    let (mut fresh, (executor, _dir)) = (Fresh::default(), executor(1 << 30));
    let (scan, inputs) = table(&types, &(0..3 * MANY).map(row).collect(), 5000, &mut fresh);
    let columns = scan.columns();
    let folds = [(Fold::Count, 3), (Fold::Sum, 3), (Fold::Min, 3), (Fold::Sum, 4), (Fold::Max, 4), (Fold::Max, 5)];
    let aggregates = folds.map(|(fold, at)| Aggregate::new(fold, columns[at].into(), false).unwrap());
    let mut aggregates = Vec::from_iter(aggregates.into_iter().chain([Aggregate::count_rows()]));
    let mut grouped = |aggregates: &[Aggregate]| {
        let aggregates = aggregates.iter().map(|aggregate| (fresh.column(aggregate.ty), aggregate.clone()));
        run(&executor, &scan.clone().aggregate(columns[..3].to_vec(), aggregates.collect()), &inputs, 1).unwrap()
    };
    let in_parts = grouped(&aggregates);
    // A text cannot wait packed, so with this the groups stay in one table.
    aggregates.push(Aggregate::new(Fold::Min, columns[1].into(), false).unwrap());
    let mut in_one = grouped(&aggregates);
    in_one.iter_mut().for_each(|row| _ = row.pop());
    assert!(in_parts != in_one, "parts give their groups in another order");
    assert!(bag(in_parts) == bag(in_one));
}

#[test]
fn an_aggregate_that_has_met_no_row_is_parted_too() {
    let (mut fresh, (executor, _dir)) = (Fresh::default(), executor(1 << 30));
    let row = |n: i64| vec![Value::Int(n * n % 299_993)];
    let (left, mut inputs) = table(&[Type::Int8], &(1..MANY).map(row).collect(), 4096, &mut fresh);
    let (source, columns) = (Source::Named("side".into()), [(); 2].map(|()| fresh.column(Type::Int8)));
    let side = [-1, -2, -3].map(|key| vec![Value::Int(key), if key == -1 { Value::Int(7) } else { Value::Null }]);
    inputs.insert(source.clone(), input(&side, &[Type::Int8; 2], usize::MAX));
    let (keys, right) = (left.columns(), Plan::Scan { source, columns: columns.into_iter().enumerate().collect() });
    let joined = left.join(JoinKind::Left, right, vec![call(Function::Equal, [keys[0].into(), columns[0].into()])]);
    let least = (fresh.column(Type::Int8), Aggregate::new(Fold::Min, columns[1].into(), false).unwrap());
    let rows = run(&executor, &joined.aggregate(keys, vec![least]), &inputs, 1).unwrap();
    assert!(rows.len() > 140_000 && rows.iter().all(|row| row[1].is_null()));
}

#[test]
fn a_sort_that_outgrows_memory_spills() {
    let (mut fresh, (executor, _dir)) = (Fresh::default(), executor(4 * SMALL_MEMORY_BYTES));
    let (scan, inputs) = large_table(&mut fresh);
    let keys = vec![SortKey { column: scan.columns()[0], descending: false, nulls_first: false }];
    let rows = run(&executor, &Plan::Sort { input: Box::new(scan), keys }, &inputs, 1).unwrap();
    assert!(rows.iter().map(|row| row[0].clone()).eq((0..2 * MANY).map(|n| Value::Int(n / 2))));
}

#[test]
fn joins_that_outgrow_memory_spill() {
    let (executor, _dir) = executor(8 * SMALL_MEMORY_BYTES);
    let mut fresh = Fresh::default();
    let (scan, inputs) = large_table(&mut fresh);
    let other = scan.renumbered(&mut fresh);
    let on = call(Function::Equal, [scan.columns()[1].into(), other.columns()[1].into()]);
    let kinds =
        [(JoinKind::Inner, 4), (JoinKind::Left, 4), (JoinKind::Full, 4), (JoinKind::Semi, 2), (JoinKind::Anti, 0)];
    for (kind, rows_a_key) in kinds {
        let count = vec![(fresh.column(Type::Int8), Aggregate::count_rows())];
        let plan = scan.clone().join(kind, other.clone(), vec![on.clone()]).aggregate(vec![], count);
        assert_eq!(run(&executor, &plan, &inputs, 1), Ok(vec![vec![Value::Int(rows_a_key * MANY)]]), "{kind:?}");
        assert_eq!(executor.reserved_bytes(), 0);
    }
}

#[test]
fn distinct_values_that_outgrow_memory_spill() {
    let (executor, _dir) = executor(SMALL_MEMORY_BYTES);
    let mut fresh = Fresh::default();
    let (scan, inputs) = large_table(&mut fresh);
    let distinct = scan.columns().into_iter().map(|column| Aggregate::new(Fold::Count, column.into(), true).unwrap());
    let counts = distinct.chain([Aggregate::count_rows()]).map(|count| (fresh.column(Type::Int8), count)).collect();
    let rows = run(&executor, &scan.aggregate(vec![], counts), &inputs, 1);
    assert_eq!(rows, Ok(vec![[MANY, MANY, 2 * MANY].map(Value::Int).into()]));
}

#[test]
fn a_window_that_fits_is_not_refused_for_its_own_sorts() {
    let mut fresh = Fresh::default();
    let row = |n: i64| vec![Value::Int(n * 7919 % MANY), Value::Int(n)];
    let (scan, inputs) = table(&[Type::Int8; 2], &(0..MANY).map(row).collect(), 4096, &mut fresh);
    let by = |place: usize| vec![SortKey { column: scan.columns()[place], descending: false, nulls_first: false }];
    let window = algebra::Window { partition: vec![], order: by(0), tie_breakers: vec![], calls: vec![] };
    let plan = Plan::Sort { keys: by(1), input: Box::new(Plan::Window { input: Box::new(scan.clone()), window }) };
    // The window alone counts 27.5 MiB.
    let (executor, _dir) = executor(28 << 20);
    let statement = scheduler::Account::current();
    let counting = executor.run(plan.into(), inputs, Default::default()).map_ok(|rows| rows.num_rows());
    let counts: Vec<_> = RUNTIME.block_on(statement.govern(counting.try_collect())).unwrap();
    assert_eq!(counts.iter().sum::<usize>(), MANY as usize);
}

#[test]
fn what_cannot_spill_is_refused() {
    let (executor, _dir) = executor(SMALL_MEMORY_BYTES);
    let mut fresh = Fresh::default();
    let (scan, inputs) = large_table(&mut fresh);
    let window = algebra::Window { partition: vec![], order: vec![], tie_breakers: vec![], calls: vec![] };
    let one_partition = Plan::Window { input: Box::new(scan), window };
    assert_eq!(run(&executor, &one_partition, &inputs, 1).unwrap_err().code, Code::OUT_OF_MEMORY);
}

#[test]
fn an_error_keeps_its_code_through_a_join_and_other_tasks() {
    let (mut fresh, (executor, _dir)) = (Fresh::default(), executor(1 << 30));
    let (scan, inputs) = table(&[Type::Int4], &vec![vec![Value::Int(0)]], 1, &mut fresh);
    let other = scan.renumbered(&mut fresh);
    let key = call(Function::Divide, [Expr::integer(1), other.columns()[0].into()]);
    let on = call(Function::Equal, [scan.columns()[0].into(), key]);
    let error = run(&executor, &scan.join(JoinKind::Inner, other, vec![on]), &inputs, 2).unwrap_err();
    assert_eq!(error.code, Code::DIVISION_BY_ZERO);
}

#[test]
fn dropping_the_stream_frees_its_memory() {
    let (mut fresh, (executor, _dir)) = (Fresh::default(), executor(1 << 30));
    let (scan, inputs) = large_table(&mut fresh);
    let mut batches = executor.run(counted(scan, false, &mut fresh).into(), inputs, Default::default());
    RUNTIME.block_on(batches.next()).unwrap().unwrap();
    assert!(executor.reserved_bytes() > 0);
    drop(batches);
    assert_eq!(executor.reserved_bytes(), 0);
}

proptest! {
    /// Keys far apart are hashed, and those close together are places in an array.
    #[test]
    fn looking_up_finds_keys_however_far_apart(
        keys in prop::collection::hash_set(prop::option::of(integer()), 1..200),
        wanted in prop::collection::vec(prop::option::of(integer()), 0..200),
        span in prop::sample::select(vec![50, i64::MAX]),
        kind in prop::sample::select(vec![JoinKind::Inner, JoinKind::Left]),
    ) {
        let key = |key: &Option<i64>| key.map_or(Value::Null, |key| Value::Int(key % span));
        let keys: std::collections::HashSet<Value> = keys.iter().map(key).collect();
        let side: Rows = keys.iter().zip(0..).map(|(key, n)| vec![key.clone(), Value::Int(n)]).collect();
        let rows: Rows = wanted.iter().map(key).chain(keys).map(|key| vec![key]).collect();
        let mut fresh = Fresh::default();
        let (left, inputs) = table(&[Type::Int8], &rows, 64, &mut fresh);
        let (source, columns) = (Source::Named("side".into()), [(); 2].map(|()| fresh.column(Type::Int8)));
        let on = Expr::call(Function::Equal, vec![left.columns()[0].into(), columns[0].into()])?;
        let right = Plan::Scan { source: source.clone(), columns: columns.into_iter().enumerate().collect() };
        let plan = left.join(kind, right, vec![on]);
        let mut inputs = inputs;
        inputs.insert(source.clone(), input(&side, &[Type::Int8; 2], 64));
        let tables = [(Source::Named("t".into()), rows), (source, side)].into();
        prop_assert_eq!(bag(run(&executor(1 << 30).0, &plan, &inputs, 1)?), bag(crate::naive::interpret(&plan, &tables)?));
    }
}
