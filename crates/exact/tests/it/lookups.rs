//! A lookup by columns finds what a search of the rows would.

use exact::{Batch, Column, Expr, Function, KeyIndex, Mapping, Type, Value};
use itertools::Itertools;
use proptest::prelude::{ProptestConfig, any, proptest};
use rand::prelude::*;

use crate::generate::{TYPES, values, vector};

fn check(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let types = Vec::from_iter((0..rng.random_range(1..4)).map(|_| *TYPES.choose(rng).unwrap()));
    let pools = Vec::from_iter(types.iter().map(|ty| values(rng, *ty, 9)));
    let draw = |rng: &mut StdRng, count: usize| -> Vec<Vec<Value>> {
        (0..count).map(|_| pools.iter().map(|pool| pool.choose(rng).unwrap().clone()).collect()).collect()
    };
    let columns = |rng: &mut StdRng, rows: &[Vec<Value>]| {
        let column =
            |(place, ty): (usize, &Type)| vector(rng, &rows.iter().map(|row| row[place].clone()).collect_vec(), *ty);
        types.iter().enumerate().map(column).collect_vec()
    };
    let count = *[1, 5, 200].choose(rng).unwrap();
    let (drawn, asked) = (draw(rng, count), draw(rng, 100));
    let keys = drawn.iter().unique().cloned().collect_vec();
    let place_of = |key: &Vec<Value>| keys.iter().position(|own| own == key);

    let index = KeyIndex::new(columns(rng, &drawn), drawn.len());
    assert_eq!(index.count(), keys.len());
    assert!(index.numbers().iter().map(|number| Some(*number as usize)).eq(drawn.iter().map(place_of)));
    assert!(index.distinct(0).values().eq(drawn.iter().map(|row| row[0].clone()).unique()));

    let ty = *TYPES.choose(rng).unwrap();
    let found = values(rng, ty, keys.len());
    let mapping = Mapping::new(KeyIndex::new(columns(rng, &keys), keys.len()), &vector(rng, &found, ty), ty);
    let args = (0..).zip(&types).map(|(id, ty)| Column { id, ty: *ty }.into()).collect();
    let lookup = Expr::Call { function: Function::Lookup(mapping), args, ty };
    let expected =
        asked.iter().map(|key| place_of(key).map_or(Value::Null, |place| found[place].clone())).collect_vec();
    let asked = Batch { rows: asked.len(), columns: columns(rng, &asked) };
    let at_once = lookup.evaluate(asked.rows, &|column| asked.columns[column.id as usize].clone()).unwrap();
    assert_eq!(at_once.values().collect_vec(), expected);
    let singly = asked.values().map(|row| lookup.evaluate_row(&|column| row[column.id as usize].clone()).unwrap());
    assert_eq!(singly.collect_vec(), expected);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]
    #[test]
    fn a_lookup_equals_a_search(seed in any::<u64>()) {
        check(seed);
    }
}
