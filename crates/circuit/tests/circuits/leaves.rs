//! Sorted leaves, with terms enough for several blocks, long cells, indexes and slices.

use algebra::{Edit, Edits, Fresh, JoinKind, Source, Thresholds};
use circuit::Circuit;
use exact::{Aggregate, Code, Expr, Fold, Function};
use rand::prelude::*;
use term_executor::{Inputs, Layout, Part};

use crate::plans::{Drawer, TYPES, call, int, positions, segment, value};
use crate::work::table;
use crate::{compare, limits, scanned};

/// They reach slices by keys, a dimension that is nearly constant in each cell, and masked terms that are sorted.
pub const RARE_SEEDS: [u64; 3] = [679, 1205, 2641];

/// Gives the names of the rules that its scenarios have used.
pub fn check(seed: u64) -> Vec<String> {
    let mut drawer = Drawer::of_many_terms(StdRng::seed_from_u64(seed));
    let (leaves, open) = (drawer.leaves(), algebra::prune(drawer.pass_into_groups()));
    let limits = limits(Thresholds::shrunk_by(*[1, 4, 30, 100, 1000].choose(&mut drawer.rng).unwrap()));
    compare(seed, drawer, (&open, leaves), limits)
}

/// The same where each of many customers has one of a few plans, and the groups leave too few terms to sort them by that.
pub fn check_large_dimension(seed: u64) -> Vec<String> {
    let mut drawer = Drawer::new(StdRng::seed_from_u64(seed));
    let row = |id: i64| {
        let customer = id * 7919 % 1500;
        let numbers = [id, customer, customer % 37, customer % 5, id % 11, id % 9, id % 19];
        Vec::from_iter(TYPES.into_iter().zip(numbers).map(|(ty, number)| value(ty, number)))
    };
    let (mut leaves, layout) = (drawer.leaves(), Layout { dimensions: vec![vec![1, 2, 3]], runs: vec![1] });
    leaves.insert(Source::Terms(0), vec![Part::Terms(segment(&Vec::from_iter((0..6000).map(row)), &layout))]);
    let (calls, plans) = (drawer.table(0), drawer.table(1));
    let (ours, theirs) = (calls.columns(), plans.columns());
    let kind = if drawer.chance(0.5) { JoinKind::Inner } else { JoinKind::Left };
    let pairs = calls.join(kind, plans, vec![call(Function::Equal, [ours[2].into(), theirs[0].into()])]);
    let charge = call(Function::Multiply, [ours[4].into(), drawer.number(&theirs, true)]);
    let sums = [charge, ours[1].into()].map(|argument| Aggregate::new(Fold::Sum, argument, false).unwrap());
    let sums = sums.map(|own| (drawer.fresh.column(own.ty), own)).into();
    let open = algebra::prune(pairs.aggregate(vec![ours[6]], sums));
    compare(seed, drawer, (&open, leaves), limits(Thresholds::shrunk_by(2)))
}

#[test]
fn a_row_fails_before_the_filter_that_drops_it() {
    let (mut leaves, mut fresh, limits) = (Inputs::new(), Fresh::default(), limits(Thresholds::FULL));
    let calls = table(0, 20_000, 10, &mut leaves, &mut fresh);
    let (has, remainder) = (calls.columns(), |by: Expr| call(Function::Modulo, [int(1000), by]));
    let (value, is_dropped) = (fresh.column(has[6].ty), |column: Expr| call(Function::Equal, [column, int(3)]));
    let sum = Aggregate::new(Fold::Sum, value.into(), false).unwrap();
    let rows =
        calls.extend(value, remainder(has[6].into())).filter(vec![algebra::build::not(is_dropped(has[2].into()))]);
    let most = Aggregate::new(Fold::Max, has[5].into(), false).unwrap();
    let open = rows.aggregate(vec![has[1]], [sum, most].map(|own| (fresh.column(own.ty), own)).into());
    let circuit = Circuit::build(&open, &[], &leaves, limits).unwrap();
    let third = Expr::from(positions()[2]);
    for set in [(6, int(0)), (5, remainder(call(Function::Subtract, [third.clone(), int(3)])).cast(has[5].ty).unwrap())]
    {
        let edit = Edit::Update { set: vec![set], condition: is_dropped(third.clone()) };
        let edits = Edits { statements: vec![(0, edit)], ..Edits::default() };
        assert_eq!(scanned(&open, &edits, &leaves).unwrap_err().code, Code::new(b"22012"));
        assert_eq!(circuit.answer(&edits, &leaves, limits).unwrap_err().code, Code::new(b"22012"));
    }
}
