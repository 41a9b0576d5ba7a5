//! A circuit that has followed its terms against one that is built from them afresh.

use std::collections::BTreeMap;

use algebra::{Edits, Source, Thresholds};
use circuit::{Backlog, Circuit, Drift, Need};
use proptest::prelude::{ProptestConfig, proptest};
use rand::prelude::*;
use term_executor::{Inputs, Layout, Mask, Part, RowNumbers, Terms};

use crate::plans::{Drawer, PARAMETERS, TYPES, segment};
use crate::{expected, limits, sorted};

const SCENARIOS: usize = 5;

fn rows_of(terms: &Terms) -> Vec<Vec<exact::Value>> {
    let batches = terms.decode(&Vec::from_iter(0..TYPES.len()));
    batches.flat_map(|batch| sorted(&batch.unwrap())).collect()
}

/// What a refresh leaves of a source: each segment is kept, is masked in part, or is merged into a new layer. So are some `others`.
fn refreshed(parts: &[Part], others: &[Part], rng: &mut StdRng) -> (Vec<Part>, Drift) {
    let (mut now, mut drift, mut layer) = (vec![], Drift::default(), vec![]);
    let share = *[0.0, 0.01, 0.1, 0.6].choose(rng).unwrap();
    let terms_of = |part: &Part| if let Part::Terms(terms) = part { terms.clone() } else { unreachable!() };
    for terms in parts.iter().map(terms_of) {
        let (all, live) = (RowNumbers::from_iter(0..terms.places() as u32), terms.frame(&[]).unwrap().live().rows());
        let (going, staying): (Vec<u32>, Vec<u32>) = live.into_iter().partition(|_| rng.random_bool(share));
        let only = |places: Vec<u32>| terms.clone().without(Mask::from(&all - RowNumbers::from_iter(places)));
        if rng.random_bool(0.2) {
            layer.extend(rows_of(&only(staying)));
            drift.removed.push(Part::Terms(terms));
        } else {
            now.push(Part::Terms(only(staying)));
            drift.removed.push(Part::Terms(only(going)));
        }
    }
    let share = *[0.0, 0.01, 0.1, 0.6].choose(rng).unwrap();
    layer.extend(others.iter().flat_map(|part| rows_of(&terms_of(part))).filter(|_| rng.random_bool(share)));
    drift.added.extend((!layer.is_empty()).then(|| Part::Terms(segment(&layer, &Layout::default()))));
    now.extend(drift.added.iter().cloned());
    (now, drift)
}

fn check(seed: u64) {
    let mut drawer = Drawer::new(StdRng::seed_from_u64(seed));
    let (built_from, open) = (drawer.leaves(), algebra::prune(drawer.plan()));
    let limits = limits(Thresholds::shrunk_by(*[1, 30, 1000, 1 << 20].choose(&mut drawer.rng).unwrap()));
    let Ok(circuit) = Circuit::build(&open, &PARAMETERS, &built_from, limits) else { return };

    let (others, mut now, mut given, mut drifts) =
        (drawer.leaves(), built_from.clone(), Inputs::new(), BTreeMap::new());
    for source in (0..3).map(Source::Terms) {
        let (parts, drift) = refreshed(&built_from[&source], &others[&source], &mut drawer.rng);
        let need = circuit.need(&source);
        drifts.extend((need != Need::Current).then(|| (source.clone(), drift)));
        given.extend(match need {
            Need::None => None,
            Need::AsBuilt => Some((source.clone(), built_from[&source].clone())),
            Need::Current => Some((source.clone(), parts.clone())),
        });
        now.insert(source, parts);
    }
    let in_memory = Source::Terms(3);
    given.insert(in_memory.clone(), now[&in_memory].clone());
    let follow = |earlier: &Backlog, drifts: &BTreeMap<Source, Drift>| {
        circuit.follow(earlier, drifts, &given, limits).unwrap().expect("each scan has a leaf")
    };
    // Another version has lost other terms, and some of the same.
    let mut rng = StdRng::seed_from_u64(!seed);
    let other_drift = |source: &Source| (source.clone(), refreshed(&built_from[source], &others[source], &mut rng).1);
    let earlier = follow(&Backlog::default(), &drifts.keys().map(other_drift).collect());
    let backlog = follow(&earlier, &drifts);
    assert_eq!(follow(&backlog, &drifts).searched_for, 0, "seed {seed}");
    let afresh = Circuit::build(&open, &PARAMETERS, &now, limits);

    for turn in 0..SCENARIOS {
        let edits =
            if turn == 0 { Edits { parameters: PARAMETERS.to_vec(), ..Edits::default() } } else { drawer.edits() };
        drawer.change_rows_in_memory(&mut now);
        given.insert(in_memory.clone(), now[&in_memory].clone());
        let context = || format!("seed {seed}, {:?}\n{open}\n{}", limits.thresholds, edits.fill(open.clone()).unwrap());
        let ours = circuit.answer_with(&backlog, &edits, &given, limits);
        let theirs = match &afresh {
            Ok(afresh) => afresh.answer(&edits, &now, limits).map(|(rows, _)| rows),
            Err(_) => expected(&ours, &open, &edits, &now),
        };
        match (ours, theirs) {
            (Ok((ours, report)), Ok(theirs)) => assert!(sorted(&ours) == sorted(&theirs), "{}\n{report}", context()),
            (Err(ours), Err(theirs)) => assert_eq!(ours.code, theirs.code, "{}", context()),
            (ours, theirs) => panic!("{:?} against {:?}: {}", ours.err(), theirs.err(), context()),
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn a_followed_circuit_gives_the_rows_of_one_built_afresh(seed: u64) {
        check(seed);
    }
}

#[test]
fn chosen_seeds() {
    crate::chosen(300).for_each(check);
}
