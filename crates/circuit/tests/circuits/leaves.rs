//! Sorted leaves, with terms enough for several blocks, long cells, indexes and slices.

use algebra::{Edit, Edits, Fresh, Thresholds};
use circuit::Circuit;
use exact::{Aggregate, Code, Expr, Fold, Function};
use rand::prelude::*;
use term_executor::Inputs;

use crate::plans::{Drawer, call, int, positions};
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
