//! Changes to a few rows under one idiom. Only these take the sharpest rules, which random plans and scenarios seldom do.

use algebra::{Edit, Edited, Edits, Fresh, JoinKind, Plan, Thresholds};
use circuit::Circuit;
use exact::{Aggregate, Expr, Fold, Function};
use rand::prelude::*;

use crate::plans::{Drawer, PARAMETERS, TYPES, call, int, positions, value};
use crate::{SCENARIOS, chosen, limits, scanned, sorted};

fn plan(drawer: &mut Drawer, seed: u64) -> Plan {
    let rows = drawer.table(0);
    let own = rows.columns();
    match seed % 4 {
        // Its only whole number is unique, so no peers hide where a stretch ends.
        0 => drawer.numbered(rows.keep(vec![own[0], own[3], own[4]])),
        1 => drawer.first_match(rows),
        2 => {
            let (side, kind) = (drawer.table(2), if drawer.chance(0.5) { JoinKind::Left } else { JoinKind::Inner });
            drawer.tested_join(rows, kind, side)
        }
        // Groups that hand their sums on, through a join that a scenario may make fan out.
        _ => {
            let (side, sum) = (drawer.table(1), Aggregate::new(Fold::Sum, own[6].into(), false).unwrap());
            let on = call(Function::Equal, [own[1].into(), side.columns()[0].into()]);
            rows.aggregate(vec![own[1]], vec![(drawer.fresh.column(sum.ty), sum)]).join(JoinKind::Left, side, vec![on])
        }
    }
}

fn edits(rng: &mut StdRng) -> Edits {
    let mut edits = Edits { parameters: PARAMETERS.to_vec(), ..Edits::default() };
    for _ in 0..rng.random_range(1..4) {
        let (table, ids) = *[(0, 300), (0, 300), (1, 5), (2, 4)].choose(rng).unwrap();
        let condition = call(Function::Equal, [positions()[0].into(), int(rng.random_range(0..ids))]);
        let mut row = Vec::from_iter(TYPES.iter().map(|ty| value(*ty, rng.random_range(0..12))));
        row[0] = value(TYPES[0], rng.random_range(0..ids));
        match rng.random_range(0..8) {
            0 => edits.statements.push((table, Edit::Delete { condition })),
            1 => {
                let rows = Edited::values(TYPES.into_iter(), &[row], &mut Fresh::default());
                edits.inserted.entry(table.to_string()).or_default().push(rows.plan);
            }
            _ => {
                let places = (0..TYPES.len()).filter(|_| rng.random_bool(0.35));
                let set = places.map(|at| (at, Expr::Literal(row[at].clone(), TYPES[at]))).collect();
                edits.statements.push((table, Edit::Update { set, condition }));
            }
        }
    }
    edits
}

#[test]
fn narrow_changes_give_the_rows_of_the_plan() {
    for seed in chosen(1000) {
        let mut drawer = Drawer::new(StdRng::seed_from_u64(seed));
        let (leaves, open) = (drawer.leaves(), algebra::prune(plan(&mut drawer, seed)));
        let limits = limits(Thresholds::shrunk_by(*[4, 30, 1000].choose(&mut drawer.rng).unwrap()));
        let circuit = Circuit::build(&open, &PARAMETERS, &leaves, limits).unwrap();
        for edits in (0..SCENARIOS).map(|_| edits(&mut drawer.rng)) {
            let (ours, report) = circuit.answer(&edits, &leaves, limits).unwrap();
            let theirs = scanned(&open, &edits, &leaves).unwrap();
            assert!(sorted(&ours) == sorted(&theirs), "seed {seed}\n{}\n{report}", edits.fill(open.clone()).unwrap());
        }
    }
}
