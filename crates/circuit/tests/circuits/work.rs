//! How little a circuit computes.

use algebra::{Edit, Edits, Fresh, JoinKind, Plan, SortKey, Source, Thresholds, Vary, Window};
use circuit::{Circuit, Report, Rule};
use exact::{Aggregate, Column, Expr, Fold, Function, Series, Type, Value, WindowCall, WindowFunction};
use term_executor::{Inputs, Layout, Part};

use crate::plans::{TYPES, call, int, positions, segment, value};
use crate::{limits, scanned, sorted};

const CALLS: i64 = 60_000;
const CUSTOMERS: i64 = 3_000;

/// Rows whose second column has so many values, in runs.
pub fn table(id: u32, rows: i64, keys: i64, leaves: &mut Inputs, fresh: &mut Fresh) -> Plan {
    let row = |id: i64| {
        let rest = TYPES[2..].iter().map(|ty| value(*ty, 1 + id % 7));
        Vec::from_iter([Value::Int(id), Value::Int(id * keys / rows)].into_iter().chain(rest))
    };
    let terms = segment(&Vec::from_iter((0..rows).map(row)), &Layout { dimensions: vec![vec![1]], runs: vec![1] });
    leaves.insert(Source::Terms(id), vec![Part::Terms(terms)]);
    let [before, after] = [(); 2].map(|_| Vec::from_iter(TYPES.iter().map(|ty| fresh.column(*ty)).enumerate()));
    let (scan, columns) =
        (Plan::Scan { source: Source::Terms(id), columns: before.clone() }, after.iter().map(|it| it.1).collect());
    let vary = Vary { table: id.to_string(), classes: vec![(id as usize, None)], before, after, deletes: true };
    Plan::Vary { input: Box::new(scan), vary }.keep(columns)
}

/// How many rows are computed again when the table with this number gets the edit. The plan is the largest bill of each region.
fn recomputed(table_number: usize, edit: Edit) -> u64 {
    let (mut leaves, mut fresh) = (Inputs::new(), Fresh::default());
    let calls = table(0, CALLS, CUSTOMERS, &mut leaves, &mut fresh);
    let customers = table(1, CUSTOMERS, 100, &mut leaves, &mut fresh);
    let (call_has, customer_has) = (calls.columns(), customers.columns());
    let mut fold = |fold, argument: Expr| {
        let aggregate = Aggregate::new(fold, argument, false).unwrap();
        (fresh.column(aggregate.ty), aggregate)
    };
    let bill = fold(Fold::Sum, call(Function::Multiply, [call_has[6].into(), customer_has[4].into()]));
    let largest = fold(Fold::Max, bill.0.into());
    let on = call(Function::Equal, [call_has[1].into(), customer_has[0].into()]);
    let bills = calls.join(JoinKind::Inner, customers, vec![on]).aggregate(customer_has[..2].to_vec(), vec![bill]);
    let open = algebra::prune(bills.aggregate(vec![customer_has[1]], vec![largest]));
    recomputed_by(&open, &leaves, table_number, edit)
}

fn recomputed_by(open: &Plan, leaves: &Inputs, table_number: usize, edit: Edit) -> u64 {
    let report = report_of(open, leaves, (table_number, edit), Thresholds::FULL);
    report.work.iter().filter(|work| work.node < report.nodes).map(|work| work.recomputed).sum()
}

fn report_of(open: &Plan, leaves: &Inputs, statement: (usize, Edit), thresholds: Thresholds) -> Report {
    let (edits, limits) = (Edits { statements: vec![statement], ..Edits::default() }, limits(thresholds));
    let (rows, report) = Circuit::build(open, &[], leaves, limits).unwrap().answer(&edits, leaves, limits).unwrap();
    assert_eq!(sorted(&rows), sorted(&scanned(open, &edits, leaves).unwrap()));
    report
}

fn of_row(id: i64) -> Expr {
    call(Function::Equal, [positions()[0].into(), int(id)])
}

#[test]
fn one_customers_price_reaches_only_her_calls() {
    let price = Expr::Literal(value(TYPES[4], 50), TYPES[4]);
    let count = recomputed(1, Edit::Update { set: vec![(4, price)], condition: of_row(77) });
    assert!((20..100).contains(&count), "{count}");
}

#[test]
fn so_does_her_move_to_another_group_or_her_leaving() {
    for edit in [Edit::Update { set: vec![(1, int(9))], condition: of_row(77) }, Edit::Delete { condition: of_row(77) }]
    {
        let count = recomputed(1, edit);
        assert!((1..200).contains(&count), "{count}");
    }
}

#[test]
fn a_call_that_keeps_its_value_goes_no_further() {
    let count = recomputed(0, Edit::Update { set: vec![(6, positions()[6].into())], condition: of_row(77) });
    assert!(count <= 20, "{count}");
}

fn raised(position: usize, by: i64, id: i64) -> Edit {
    let value = call(Function::Add, [positions()[position].into(), int(by)]);
    Edit::Update { set: vec![(position, value)], condition: of_row(id) }
}

fn total(rows: Plan, value: Expr, fresh: &mut Fresh) -> Plan {
    let sum = Aggregate::new(Fold::Sum, value, false).unwrap();
    rows.aggregate(vec![], vec![(fresh.column(sum.ty), sum)])
}

fn ranked(rows: Plan, key: Column, fresh: &mut Fresh) -> (Plan, Column) {
    let rank = fresh.column(Type::Int8);
    let calls = vec![(rank, WindowCall::new(WindowFunction::Rank, vec![], Type::Int8))];
    (rows.window(Window { order: vec![SortKey::ascending(key)], calls, ..Window::default() }), rank)
}

#[test]
fn a_change_to_all_units_is_not_searched_and_counts_their_terms() {
    const ROWS: i64 = 132_000;
    let (mut leaves, mut fresh) = (Inputs::new(), Fresh::default());
    let calls = table(0, ROWS, CUSTOMERS, &mut leaves, &mut fresh);
    let (call_has, place) = (calls.columns(), fresh.column(Type::Int8));
    let window = Window {
        partition: vec![call_has[1]],
        order: vec![SortKey::ascending(call_has[0])],
        calls: vec![(place, WindowCall::new(WindowFunction::Rank, vec![], Type::Int8))],
        ..Window::default()
    };
    // So that they are worth units.
    let thresholds = Thresholds::shrunk_by(2);
    let value = call(Function::Multiply, [place.into(), call_has[6].into()]);
    let open = algebra::prune(total(calls.window(window), value, &mut fresh));
    let condition = call(Function::Less, [call(Function::Modulo, [positions()[0].into(), int(8)]), int(3)]);
    let twice = call(Function::Add, [positions()[6].into(), positions()[6].into()]);
    let edit = |condition| (0, Edit::Update { set: vec![(6, twice.clone())], condition });

    let few = report_of(&open, &leaves, edit(of_row(77)), thresholds);
    assert!(few.work.iter().any(|work| work.kind == "by units" && work.recomputed < 100), "{few}");
    let many = report_of(&open, &leaves, edit(condition), thresholds);
    let recomputed: u64 = many.work.iter().map(|work| work.recomputed).sum();
    assert!(many.trace.sieves == 0 && recomputed >= ROWS as u64, "{many}{}", many.trace);
}

#[test]
fn an_edited_bound_reaches_only_the_calls_whose_first_band_may_change() {
    let (mut leaves, mut fresh) = (Inputs::new(), Fresh::default());
    let (calls, bands) = (table(0, CALLS, CUSTOMERS, &mut leaves, &mut fresh), table(1, 7, 7, &mut leaves, &mut fresh));
    let (call_has, band_has) = (calls.columns(), bands.columns());
    let pairs =
        calls.join(JoinKind::Inner, bands, vec![call(Function::Greater, [call_has[1].into(), band_has[6].into()])]);
    let least = (fresh.column(Type::Int8), Aggregate::new(Fold::Min, band_has[0].into(), false).unwrap());
    let open = total(pairs.aggregate(vec![call_has[0]], vec![least.clone()]), least.0.into(), &mut fresh);
    let count = recomputed_by(&open, &leaves, 1, raised(6, 2, 0));
    assert!((40..60).contains(&count), "{count}");
}

fn has_used(report: &Report, rule: Rule) -> bool {
    report.work.iter().any(|work| work.rules.contains(rule.name()))
}

#[test]
fn a_changed_prefix_does_not_make_all_prefixes_again() {
    let (mut leaves, mut fresh) = (Inputs::new(), Fresh::default());
    let calls = table(0, CALLS, CUSTOMERS, &mut leaves, &mut fresh);
    let deck = table(1, CUSTOMERS, 100, &mut leaves, &mut fresh);
    let (call_has, deck_has, length) = (calls.columns(), deck.columns(), fresh.column(Type::Int8));
    let prefix = call(Function::Add, [call_has[0].into(), length.into()]);
    let prefixes = calls.series(length, Series::new(int(0), int(7), int(1)));
    let pairs = prefixes.join(JoinKind::Inner, deck, vec![call(Function::Equal, [prefix, deck_has[0].into()])]);
    let charge = call(Function::Multiply, [call_has[6].into(), deck_has[6].into()]);
    let open = algebra::prune(total(pairs, charge, &mut fresh));
    // So that the prefixes are more than a circuit copies.
    let thresholds = Thresholds::shrunk_by(8);
    let all = Edit::Update { set: vec![(6, int(9))], condition: true.into() };
    for edit in [raised(6, 1, 77), raised(0, 40_000, 77), Edit::Delete { condition: of_row(77) }, all] {
        let report = report_of(&open, &leaves, (1, edit), thresholds);
        assert!(report.trace.rows_materialised < CALLS as u64 / 4, "{report}{}", report.trace);
    }
}

#[test]
fn partners_that_outnumber_the_rows_are_not_searched_for() {
    let (mut leaves, mut fresh) = (Inputs::new(), Fresh::default());
    let calls = table(0, CALLS, CUSTOMERS, &mut leaves, &mut fresh);
    let customers = table(1, CUSTOMERS, 100, &mut leaves, &mut fresh);
    let (call_has, id) = (calls.columns(), customers.columns()[0]);
    let pairs = customers.join(JoinKind::Left, calls, vec![call(Function::Equal, [id.into(), call_has[1].into()])]);
    let open = algebra::prune(total(pairs, call_has[6].into(), &mut fresh));
    let is_searched = |condition| {
        has_used(&report_of(&open, &leaves, (0, Edit::Delete { condition }), Thresholds::FULL), Rule::JoinedPartners)
    };
    assert!(is_searched(call(Function::Less, [positions()[0].into(), int(50)])));
    assert!(!is_searched(call(Function::Less, [positions()[6].into(), int(5)])));
}

#[test]
fn a_row_that_moves_reaches_only_the_ranks_that_it_passes() {
    let (mut leaves, mut fresh) = (Inputs::new(), Fresh::default());
    let calls = table(0, CALLS, CUSTOMERS, &mut leaves, &mut fresh);
    let id = calls.columns()[0];
    let (ranked, rank) = ranked(calls, id, &mut fresh);
    let count = recomputed_by(&total(ranked, rank.into(), &mut fresh), &leaves, 0, raised(0, 30, 777));
    assert!((30..100).contains(&count), "{count}");
}

#[test]
fn a_part_that_is_read_twice_is_computed_once() {
    let (mut leaves, mut fresh) = (Inputs::new(), Fresh::default());
    let calls = table(0, CALLS, CUSTOMERS, &mut leaves, &mut fresh);
    let seconds = calls.columns()[6];
    let once = total(calls, seconds.into(), &mut fresh);
    let twice = once.renumbered(&mut fresh).join(JoinKind::Inner, once, vec![]);
    let edit = Edit::Update { set: vec![(6, int(9))], condition: true.into() };
    assert!(recomputed_by(&twice, &leaves, 0, edit) < CALLS as u64 + 10);
}

#[test]
fn a_carried_balance_is_followed_only_for_the_customer_who_changes() {
    let (mut leaves, mut fresh) = (Inputs::new(), Fresh::default());
    let customers = table(1, CUSTOMERS, 100, &mut leaves, &mut fresh);
    let (seed, theirs) = (customers.renumbered(&mut fresh), customers.columns());
    let [start, id, month, balance, next, carried] = [(); 6].map(|()| fresh.column(Type::Int8));
    let (own, previous) = (seed.columns(), Source::Named("the last round".into()));
    let step = Plan::Scan { source: previous.clone(), columns: vec![(0, id), (1, month), (2, balance)] }
        .filter(vec![call(Function::Less, [month.into(), int(12)])])
        .join(JoinKind::Inner, customers, vec![call(Function::Equal, [id.into(), theirs[0].into()])])
        .extend(next, call(Function::Add, [month.into(), int(1)]))
        .extend(carried, call(Function::Add, [balance.into(), theirs[6].into()]));
    let (seed, step) =
        (seed.extend(start, int(0)).keep(vec![own[0], start, own[2]]), step.keep(vec![id, next, carried]));
    let ledger = Plan::recursion(seed, step, &previous, false, &mut fresh).unwrap();
    let balance = ledger.columns()[2];
    let count = recomputed_by(&total(ledger, balance.into(), &mut fresh), &leaves, 1, raised(6, 1, 77));
    assert!((12..60).contains(&count), "{count}");
}
