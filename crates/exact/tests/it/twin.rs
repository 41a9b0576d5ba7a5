//! Each fast path against the plain one.

use arrow::array::AsArray;
use arrow::buffer::BooleanBuffer;
use exact::{Accumulator, Aggregate, Builder, Column, Expr, Fold, Function, Numeric, Result, Type, Value, Vector};
use proptest::prelude::{ProptestConfig, any, proptest};
use rand::prelude::*;

use crate::generate::{self, TYPES};

fn all(vector: &Vector) -> Vec<Value> {
    vector.values().collect()
}

fn check_expression(expr: &Expr, table: &[Vec<Value>], rng: &mut StdRng) {
    let by_row = |row: usize| expr.evaluate_row(&|column| table[column.id as usize][row].clone());
    let expected: Vec<Result<Value>> = (0..table[0].len()).map(by_row).collect();
    let vectors: Vec<Vector> = table.iter().zip(TYPES).map(|(values, ty)| generate::vector(rng, values, *ty)).collect();
    let bounds = expr.bounds(&|column| vectors[column.id as usize].bounds());
    let sound: BooleanBuffer = expected.iter().map(Result::is_ok).collect();
    if sound.count_set_bits() < sound.len() {
        assert!(expr.can_fail() && bounds.can_fail, "{expr} was said not to fail");
        assert!(expr.evaluate(sound.len(), &|column| vectors[column.id as usize].clone()).is_err(), "{expr} must fail");
    }
    let expected: Vec<Value> = expected.into_iter().flatten().collect();
    let got = expr.evaluate(expected.len(), &|column| vectors[column.id as usize].filter(&sound));
    let got = got.unwrap_or_else(|error| panic!("{expr}: {error}"));
    assert_eq!((got.ty, all(&got)), (expr.ty(), expected.clone()), "{expr}");
    assert_eq!(all(&Vector::from_arrow(&got.to_arrow(), got.ty)), expected, "{expr} through Arrow");
    for vector in vectors.iter().chain([&got]) {
        let present = || vector.values().filter(|value| !value.is_null());
        let ends = present().min_by(Value::compare).zip(present().max_by(Value::compare));
        let are_equal =
            |(a, b): ((Value, Value), (Value, Value))| a.0.compare(&b.0).is_eq() && a.1.compare(&b.1).is_eq();
        assert!(
            vector.extremes().zip(ends.clone()).map_or(ends.is_none() && vector.extremes().is_none(), are_equal),
            "{vector:?}"
        );
    }
    for (value, bounds) in expected.iter().flat_map(|value| [(value, bounds.clone()), (value, got.bounds())]) {
        let inside = |(min, max): &(Value, Value)| min.compare(value).is_le() && max.compare(value).is_ge();
        let allowed = if value.is_null() { bounds.nullable } else { bounds.range.as_ref().is_none_or(inside) };
        assert!(allowed, "{expr} gave {value:?}, outside {bounds:?}");
        if let (Value::Numeric(number), Type::Decimal { precision, scale }) = (value, got.ty) {
            assert!(
                number.scale == scale && precision.is_none_or(|most| number.digit_count() <= most.into()),
                "{expr}"
            );
        }
    }
}

/// The aggregate as repeated `+`, `least` or `greatest`.
fn fold_plainly(aggregate: &Aggregate, values: impl Iterator<Item = Value>) -> Value {
    let values = values.filter(|value| !value.is_null());
    let ty = aggregate.argument.ty();
    let (function, carrier) = match aggregate.fold {
        Fold::Count => return Value::Int(values.count() as i64),
        Fold::Sum => (Function::Add, if ty.is_number() { Type::Numeric } else { ty }),
        Fold::Min => (Function::Least, ty),
        Fold::Max => (Function::Greatest, ty),
    };
    let step = |sum: Value, next: Value| {
        // Of equal arguments the first wins.
        let args = if next.is_preferred_to(&sum) { [next, sum] } else { [sum, next] };
        let args = args.map(|arg| Expr::Literal(arg, carrier)).into();
        Expr::call(function.clone(), args).unwrap().evaluate_row(&|_| Value::Null).unwrap()
    };
    let folded = values.map(|value| value.cast(ty, carrier).unwrap()).reduce(step).unwrap_or(Value::Null);
    folded.cast(carrier, aggregate.ty).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, max_shrink_iters: 0, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn vectors_and_bounds_agree_with_rows(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let rows = *[1, 7, 64, 150].choose(rng).unwrap();
        let table: Vec<Vec<Value>> = TYPES.iter().map(|ty| generate::values(rng, *ty, rows)).collect();
        for depth in [0, 0, 0, 0, 1, 1, 1, 2, 2, 3] {
            let expr = generate::expression(rng, depth).expr;
            check_expression(&expr, &table, rng);
        }
    }

    #[test]
    fn rounded_quotients_agree_with_rounding_twice(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let table: Vec<Vec<Value>> = TYPES.iter().map(|ty| generate::values(rng, *ty, 70)).collect();
        let number = |rng: &mut StdRng| {
            let (&ty, id) = TYPES.iter().zip(0..).filter(|(ty, _)| ty.is_number()).choose(rng).unwrap();
            if rng.random_bool(0.3) { Expr::Literal(generate::value(rng, ty, 4), ty) } else { Column { id, ty }.into() }
        };
        let dividend = number(rng).cast(Type::Numeric).unwrap();
        let quotient = Expr::call(Function::Divide, vec![dividend, number(rng)]).unwrap();
        for function in [Function::Round, Function::Truncate, Function::Floor, Function::Ceil] {
            check_expression(&Expr::call(function, vec![quotient.clone()]).unwrap(), &table, rng);
        }
        let places = Expr::integer(rng.random_range(-2..12));
        check_expression(&Expr::call(Function::Round, vec![quotient.clone(), places]).unwrap(), &table, rng);
        check_expression(&quotient.cast(Type::decimal(Some(10), 2)).unwrap(), &table, rng);
    }

    #[test]
    fn accumulators_agree_with_folding_values(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (ty, group_count) = (*TYPES.choose(rng).unwrap(), rng.random_range(1..5));
        for fold in [Fold::Count, Fold::Sum, Fold::Min, Fold::Max] {
            let Ok(aggregate) = Aggregate::new(fold, Column { id: 0, ty }.into(), false) else { continue };
            let (mut accumulator, mut seen) = (Accumulator::new(&aggregate), Vec::new());
            for rows in [0, 3, 40, 9] {
                let values = generate::values(rng, ty, rows);
                let mut groups: Vec<u32> = (0..rows).map(|_| rng.random_range(0..group_count)).collect();
                let vector = generate::vector(rng, &values, ty);
                if rows > 0 && rng.random() {
                    groups.sort_unstable();
                    let runs = groups.chunk_by(u32::eq).map(|run| run[0]);
                    let ends: Vec<u32> = runs.clone().map(|run| groups.partition_point(|own| *own <= run) as u32).collect();
                    accumulator.update_runs(&vector, &ends, &runs.collect::<Vec<_>>(), group_count as usize).unwrap();
                } else {
                    accumulator.update(&vector, &groups, group_count as usize).unwrap();
                }
                seen.extend(groups.into_iter().zip(values));
            }
            let of_group = |group| seen.iter().filter(move |(of, _)| *of == group).map(|(_, value)| value.clone());
            let expected: Vec<Value> = (0..=group_count).map(|group| fold_plainly(&aggregate, of_group(group))).collect();
            let parts = [accumulator.take(1).unwrap(), accumulator.take(group_count as usize).unwrap()];
            assert_eq!(all(&Vector::concat(&parts, aggregate.ty)), expected, "{fold:?} of {ty}");
        }
    }

    #[test]
    fn keys_sort_as_numbers_and_keep_their_scales(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut numbers = generate::values(rng, Type::Numeric, 20);
        let extreme = ["0", "0.000", "1e-300", "-1e-70", "1e70", "-25e300", "1.5", "1.50", "-1.5000000000000000000000000000"];
        numbers.extend(extreme.choose_multiple(rng, 2).map(|text| Value::Numeric(Numeric::parse(text).unwrap())));
        numbers.retain(|number| !number.is_null());
        let together = Vector::from_values(&numbers, Type::Numeric).to_arrow();
        assert_eq!(all(&Vector::from_arrow(&together, Type::Numeric)), numbers);
        let keys: Vec<&[u8]> = together.as_binary_view().iter().flatten().collect();
        let scale = |number: &Value| number.to_numeric().unwrap().scale;
        for (a, a_key) in numbers.iter().zip(&keys) {
            assert_eq!(Vector::constant(a.clone(), Type::Numeric, 1).to_arrow().as_binary_view().value(0), *a_key);
            assert!(a.to_numeric().unwrap().digit_count() > 23 || scale(a) > 60 || a_key.len() <= 12);
            for (b, b_key) in numbers.iter().zip(&keys) {
                assert_eq!(a_key.cmp(b_key), a.compare(b).then(scale(a).cmp(&scale(b))), "{a:?} {b:?}");
            }
        }
    }

    #[test]
    fn rows_survive_every_way_of_moving_them(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let ty = *TYPES.choose(rng).unwrap();
        let values = generate::values(rng, ty, 70);
        let vector = generate::vector(rng, &values, ty);
        let rows: Vec<u32> = (0..90).map(|_| rng.random_range(0..70)).collect();
        let taken: Vec<Value> = rows.iter().map(|row| values[*row as usize].clone()).collect();
        let parts = [vector.take(&rows), Vector::constant(Value::Null, ty, 1), Vector::constant(values[0].clone(), ty, 1)];
        assert_eq!(all(&Vector::concat(&parts, ty)), [taken, vec![Value::Null, values[0].clone()]].concat());

        let (mut builder, mut hashes) = (Builder::new(ty, 8), vec![0; 70]);
        vector.mix_hashes(&mut hashes);
        for (row, value) in values.iter().enumerate() {
            let mut text = Vec::new();
            if vector.write_text(row, &mut text) { builder.push(&text).unwrap() } else { builder.push_null() }
            assert_eq!(text, value.to_text(ty).unwrap_or_default().into_bytes());
            assert_eq!(hashes[row], value.canonical().stable_hash());
        }
        assert_eq!(all(&builder.finish()), values);
    }
}

#[test]
fn hashes_ignore_type_and_scale_and_never_change() {
    let hash = |text, ty| Value::parse(text, ty).unwrap().stable_hash();
    assert_eq!(hash("7", Type::Int2), hash("7.000", Type::Numeric));
    assert_eq!(hash("2026-03-01", Type::Date), hash("2026-03-01", Type::Timestamp));
    assert_eq!(hash("0", Type::Int8), 0xe220_a839_7b1d_cdaf);
}
