//! How little a circuit computes.

use algebra::{Edit, Edits, Fresh, JoinKind, Plan, Source, Thresholds, Vary};
use circuit::Circuit;
use exact::{Aggregate, Expr, Fold, Function, Value};
use term_executor::{Inputs, Layout, Part};

use crate::plans::{TYPES, call, int, positions, segment, value};
use crate::{limits, scanned, sorted};

const CALLS: i64 = 60_000;
const CUSTOMERS: i64 = 3_000;

/// Rows whose second column has so many values, in runs.
fn table(id: u32, rows: i64, keys: i64, leaves: &mut Inputs, fresh: &mut Fresh) -> Plan {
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

    let (edits, limits) =
        (Edits { statements: vec![(table_number, edit)], ..Edits::default() }, limits(Thresholds::FULL));
    let (rows, report) = Circuit::build(&open, &[], &leaves, limits).unwrap().answer(&edits, &leaves, limits).unwrap();
    assert_eq!(sorted(&rows), sorted(&scanned(&open, &edits, &leaves).unwrap()));
    report.work.iter().filter(|work| work.node < report.nodes).map(|work| work.recomputed).sum()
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
