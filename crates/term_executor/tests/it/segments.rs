//! The stored format.

use algebra::{Fresh, Plan, Source};
use exact::{Aggregate, Expr, Fold, Function, Numeric, Type, Value, Vector};
use proptest::prelude::{any, prop, proptest};
use rand::prelude::*;
use term_executor::{Batch, Encoder, Inputs, Layout, Part, Terms};

use crate::random::{self, TYPES, table};
use crate::twin;
use crate::{Rows, batch, encode, layout, rows, run, sorted, stored};

fn decode(segments: Vec<bytes::Bytes>, width: usize) -> Rows {
    let positions: Vec<_> = (0..width).collect();
    let batches = segments.into_iter().flat_map(|bytes| Terms::open(bytes).unwrap().decode(&positions));
    batches.flat_map(|batch| rows(&batch.unwrap())).collect()
}

fn integers(values: impl Iterator<Item = i64>) -> Vector {
    Vector::narrow(values.collect(), Type::Int8, None)
}

proptest! {
    #[test]
    fn rows_come_back_as_they_went_in(seed: u64, size in 0..3000_usize) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let rows = table(rng, size);
        assert!(sorted(decode(encode(&rows, &TYPES, &random::layout(rng)), TYPES.len())) == sorted(rows));
    }

    #[test]
    fn integers_of_any_width_come_back(values in prop::collection::vec(any::<i64>(), 0..2500), shift in 0..64, sort: bool) {
        let mut values: Vec<i64> = values.into_iter().map(|value| value >> shift).collect();
        if sort {
            values.sort_unstable();
        }
        let rows: Rows = values.into_iter().map(|value| vec![Value::Int(value)]).collect();
        assert!(decode(encode(&rows, &[Type::Int8], &layout(&[&[0]], 0)), 1) == rows);
    }

    #[test]
    fn numbers_of_any_places_and_width_come_back(seed: u64) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut rows = Rows::new();
        // Each stretch may need another form than those before it.
        for _ in 0..rng.random_range(1..5) {
            let bits = *[4, 40, 63, 64, 100, 127].choose(rng).unwrap();
            let places = *[0, 2, 7, 30, 2000].choose(rng).unwrap();
            let nulls = *[0.0, 0.0, 0.1, 1.0].choose(rng).unwrap();
            for _ in 0..rng.random_range(1..1500) {
                let number = Numeric::new(rng.random::<i128>() >> (127 - bits), rng.random_range(0..=places));
                rows.push(vec![if rng.random_bool(nulls) { Value::Null } else { Value::Numeric(number) }]);
            }
        }
        assert!(decode(encode(&rows, &[Type::Numeric], &Layout::default()), 1) == rows);
    }

    #[test]
    fn damaged_bytes_never_panic(seed: u64) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let sound = encode(&table(rng, 1500), &TYPES, &random::layout(rng)).remove(0);
        for _ in 0..40 {
            let mut bytes = sound.to_vec();
            for _ in 0..rng.random_range(1..4) {
                // Half of the damage goes to the end, where the header is.
                let from = if rng.random() { 0 } else { bytes.len().saturating_sub(500) };
                let place = rng.random_range(from..bytes.len());
                bytes[place] = if rng.random() { rng.random() } else { bytes[place] ^ 1 << rng.random_range(0..8) };
            }
            if let Ok(terms) = Terms::open(bytes.into()) {
                use_every_column(terms);
            }
        }
        assert!(Terms::open(sound.slice(..rng.random_range(0..sound.len()))).is_err());
    }
}

fn use_every_column(terms: Terms) {
    let positions: Vec<_> = (0..terms.types().len()).collect();
    terms.decode(&positions).flatten().flat_map(|batch| batch.columns).for_each(|vector| drop(vector.to_arrow()));

    let mut fresh = Fresh::default();
    let columns: Vec<_> = terms.types().iter().map(|ty| fresh.column(*ty)).collect();
    let sums = columns.iter().filter_map(|column| Aggregate::new(Fold::Sum, (*column).into(), false).ok());
    let scan = Plan::Scan { source: Source::Terms(0), columns: columns.iter().copied().enumerate().collect() };
    let plan = scan.aggregate(
        columns.iter().skip(1).take(4).copied().collect(),
        sums.map(|sum| (fresh.column(sum.ty), sum)).collect(),
    );
    drop(run(&plan, &Inputs::from([(Source::Terms(0), vec![Part::Terms(terms)])])));
}

#[test]
fn a_long_stream_is_cut_into_small_segments() {
    const ROWS: usize = 5 << 20;
    let rng = &mut StdRng::seed_from_u64(1);
    let owners: Vec<i64> = (0..ROWS).map(|_| rng.random_range(0..4000)).collect();
    let columns = vec![
        integers((0..ROWS as i64).map(|row| row * 8 + rng.random_range(0..8))),
        integers(owners.iter().map(|owner| owner * 1_000_003)),
        integers(owners.iter().map(|owner| owner % 200)),
        integers(owners.iter().map(|owner| owner * 7)),
    ];
    let mut encoder = Encoder::new(&[Type::Int8; 4], &layout(&[&[0, 1, 2]], 0));
    let mut segments = encoder.push(&Batch { rows: ROWS, columns });
    let (last, summary) = encoder.finish();
    segments.extend(last);

    assert_eq!(segments.len(), 2);
    // Four bits for the id's differences, twelve for the owner, and none for the loose column that follows from it.
    assert!(segments.iter().map(|bytes| bytes.len()).sum::<usize>() * 8 < ROWS * 17);
    assert_eq!(summary.rows, ROWS as u64);
    for (statistics, distinct) in summary.columns().iter().zip([ROWS, 4000, 200, 4000]) {
        assert!((0.9..1.1).contains(&(statistics.distinct as f64 / distinct as f64)), "{statistics:?}");
    }
}

#[test]
fn numbers_of_mixed_places_are_packed() {
    let rng = &mut StdRng::seed_from_u64(3);
    let number = |_| vec![Value::Numeric(Numeric::new(rng.random_range(0..1 << 20), rng.random_range(2..4)))];
    let rows: Rows = (0..50_000).map(number).collect();
    let segments = encode(&rows, &[Type::Numeric], &Layout::default());
    // 24 bits for the digits and one for the places.
    assert!(segments[0].len() * 8 < rows.len() * 26);
    assert!(decode(segments, 1) == rows);
}

#[test]
fn terms_are_sorted_by_the_keys_of_the_runs() {
    let rng = &mut StdRng::seed_from_u64(2);
    // With few days they are part of the runs' dimension, with more they have their own, and with many they are plain.
    for (ty, days) in [(Type::Int8, 3), (Type::Text, 3), (Type::Int8, 300), (Type::Text, 1 << 30)] {
        let owner = |id: i64| if ty == Type::Text { Value::Text(id.to_string().into()) } else { Value::Int(id) };
        let row = |_| {
            let amount = if rng.random_bool(0.1) { Value::Null } else { Value::Int(rng.random_range(0..9)) };
            vec![owner(rng.random_range(0..500)), Value::Int(rng.random_range(-days..days)), amount]
        };
        let rows: Rows = (0..30_000).map(row).collect();
        let decoded = decode(encode(&rows, &[ty, Type::Int8, Type::Int8], &layout(&[&[0], &[1], &[2]], 2)), 3);
        assert!(decoded.is_sorted_by(|a, b| a[0].compare(&b[0]).then(a[1].compare(&b[1])).is_le()));
        assert!(sorted(decoded) == sorted(rows));
    }
}

/// Ids that ascend but for one step back, each with an owner.
fn owned_ids(rng: &mut StdRng) -> Rows {
    let row = |row: i64| {
        let id = row % 100_000 * 5 + rng.random_range(0..5);
        [id, rng.random_range(0..36_000), rng.random_range(0..9)].map(Value::Int).into()
    };
    (0..130_001).map(row).collect()
}

#[test]
fn sorted_terms_keep_their_ids() {
    let rng = &mut StdRng::seed_from_u64(3);
    let (terms, types, layout) = (owned_ids(rng), [Type::Int8; 3], layout(&[&[1]], 1));
    let segments = encode(&terms, &types, &layout);
    assert!(segments[0].len() < terms.len() * 4, "the id is as small as in its own order");
    let decoded = decode(segments, 3);
    assert!(decoded.is_sorted_by(|a, b| a[1].compare(&b[1]).is_le()));
    assert!(sorted(decoded) == sorted(terms.clone()));

    let inputs = Inputs::from([(Source::Terms(0), stored(&terms, &types, &layout))]);
    let tables = [(Source::Terms(0), terms)].into();
    let mut fresh = Fresh::default();
    let [id, owner, amount] = types.map(|ty| fresh.column(ty));
    let scan = Plan::Scan { source: Source::Terms(0), columns: vec![(0, id), (1, owner), (2, amount)] };
    let call = |function, args: &[Expr]| Expr::call(function, args.to_vec()).unwrap();
    let compared = |function, value| call(function, &[id.into(), Expr::integer(value)]);
    let mut listed = |count| {
        let members = (0..count).map(|_| Value::Int(rng.random_range(0..500_000))).collect();
        call(Function::In(members), &[id.into()])
    };
    let between = |low, high| Expr::all([compared(Function::Greater, low), compared(Function::Less, high)]);
    // Each with whether a filter by it must skip most terms.
    let conditions = [
        (listed(200), true),
        (listed(9000), true),
        (between(140_000, 140_100), true),
        (between(140_000, 145_000), true),
        (compared(Function::Greater, 499_000), true),
        (compared(Function::Less, 0), true),
        (compared(Function::Less, 222_222), false),
        (call(Function::Not, &[listed(100)]), false),
        (call(Function::Equal, &[compared(Function::Modulo, 3), Expr::integer(1)]), true),
        (call(Function::NotEqual, &[compared(Function::Modulo, 3), Expr::integer(1)]), false),
    ];
    for (condition, skips) in conditions {
        let mut sum = |input: Plan, argument| {
            let sum = Aggregate::new(Fold::Sum, argument, false).unwrap();
            input.aggregate(vec![owner], vec![(fresh.column(sum.ty), sum)])
        };
        let chosen = call(Function::Case, &[condition.clone(), amount.into(), Expr::integer(1)]);
        let plans = [sum(scan.clone().filter(vec![condition]), id.into()), sum(scan.clone(), chosen)];
        for (plan, skips) in plans.iter().zip([skips, false]) {
            let answer = run(plan, &inputs).unwrap();
            assert!(sorted(rows(&answer.batch)) == sorted(twin::run(plan, &tables).unwrap()), "{plan}");
            assert_eq!(answer.trace.terms_skipped > 0, skips, "{plan}");
        }
    }
}

#[test]
fn damaged_runs_never_panic() {
    let rng = &mut StdRng::seed_from_u64(4);
    let sound = encode(&owned_ids(rng), &[Type::Int8; 3], &layout(&[&[1]], 1)).remove(0);
    for _ in 0..50 {
        let mut bytes = sound.to_vec();
        let from = if rng.random() { 0 } else { bytes.len() - 10_000 };
        bytes[rng.random_range(from..sound.len())] = rng.random();
        Terms::open(bytes.into()).into_iter().for_each(use_every_column);
    }
}

#[test]
fn summaries_merge() {
    let summary = |values: &[Value]| {
        let mut encoder = Encoder::new(&[Type::Int4], &Layout::default());
        encoder.push(&batch(&values.iter().map(|value| vec![value.clone()]).collect::<Rows>(), &[Type::Int4]));
        encoder.finish().1
    };
    let mut all = summary(&[Value::Int(5), Value::Int(7), Value::Int(5)]);
    assert!(!all.columns()[0].nullable);
    [summary(&[]), summary(&[Value::Null]), summary(&[Value::Int(7), Value::Int(-2)])]
        .iter()
        .for_each(|part| all.merge(part));
    let statistics = &all.columns()[0];
    assert_eq!((all.rows, statistics.distinct, statistics.nullable), (6, 4, true));
    assert_eq!(statistics.range, Some((Value::Int(-2), Value::Int(7))));
}

#[test]
fn more_memory_makes_larger_segments() {
    let rows = (1 << 22) + 5000;
    let column = |value: fn(i64) -> i64| exact::Vector::narrow((0..rows as i64).map(value).collect(), Type::Int8, None);
    let batch =
        term_executor::Batch { rows, columns: vec![column(|row| row % 1000), column(|row| -row), column(|row| row)] };
    let layout = Layout { dimensions: vec![vec![0]], runs: vec![0, 1] };
    let encoder = |memory_bytes| term_executor::Encoder::new(&[Type::Int8; 3], &layout).within(memory_bytes);
    assert_eq!(encoder(1 << 20).push(&batch).len(), 1);
    let mut roomy = encoder(1 << 40);
    assert!(roomy.push(&batch).is_empty());
    let mut expected = (0..1000).flat_map(|key| (key..rows).step_by(1000).rev().map(|row| row as i64));
    for own in Terms::open(roomy.finish().0.unwrap()).unwrap().decode(&[1, 2]) {
        let own = own.unwrap();
        let pairs = expected.by_ref().take(own.rows).map(|row| (Value::Int(-row), Value::Int(row)));
        assert!(own.columns[0].values().zip(own.columns[1].values()).eq(pairs));
    }
    assert_eq!(expected.next(), None);
}
