//! Arithmetic in floats, aimed at the values where floats are least sure: halves, whole numbers and equal sides.

use std::sync::Arc;

use exact::{
    Aggregate, Column, Definition, Digit, Engine, Expr, Floats, Fold, Function, Grain, Kernel, Numeric, Operand,
    Outline, Ties, Type, Value, Vector,
};
use proptest::prelude::{ProptestConfig, any, proptest};
use rand::prelude::*;

const ROWS: usize = 700;
const TYPES: [Type; 5] = [
    Type::Int4,
    Type::Int8,
    Type::Decimal { precision: Some(24), scale: 2 },
    Type::Decimal { precision: Some(24), scale: 4 },
    Type::Numeric,
];
/// Products of these make halves often, and quotients by some of them never end.
const FACTORS: [i64; 12] = [0, 1, 1, 2, 3, 5, 5, 6, 15, 25, 60, 125];

fn call<const N: usize>(function: Function, args: [Expr; N]) -> Expr {
    Expr::call(function, args.into()).unwrap()
}

/// Round numbers, and their neighbours. Some columns are so large that a neighbour is the same float.
fn column(rng: &mut StdRng, ty: Type) -> Vec<Value> {
    let zeros = if ty == Type::Int4 { 0 } else { *[0, 0, 0, 1, 2, 7, 11, 14].choose(rng).unwrap() };
    let has_nulls = rng.random_bool(0.2);
    let signs: &[i64] = if rng.random() { &[1] } else { &[1, -1] };
    let least = rng.random_range(0..2);
    let value = |_| {
        let round: i64 = FACTORS[least..].choose_multiple(rng, 2).chain(signs.choose(rng)).product();
        let digits = round * 10_i64.pow(zeros) + if zeros > 0 { rng.random_range(-1..2) } else { 0 };
        match ty {
            _ if has_nulls && rng.random_bool(0.1) => Value::Null,
            Type::Numeric => Value::Numeric(Numeric::new(digits, rng.random_range(0..3))),
            Type::Decimal { scale, .. } => Value::Numeric(Numeric::new(digits, scale)),
            _ => Value::Int(digits),
        }
    };
    (0..ROWS).map(value).collect()
}

fn constant(rng: &mut StdRng) -> Expr {
    Numeric::new(*FACTORS[1..].choose(rng).unwrap(), rng.random_range(0..3)).into()
}

fn number(rng: &mut StdRng, depth: u32) -> Expr {
    use Function::*;
    if depth == 0 {
        let id = rng.random_range(0..TYPES.len());
        return if rng.random_bool(0.25) { constant(rng) } else { Column { id: id as u32, ty: TYPES[id] }.into() };
    }
    let mut operand = || {
        let depth = rng.random_range(0..depth);
        number(rng, depth)
    };
    let [a, b, c] = [operand(), operand(), operand()];
    match rng.random_range(0..14) {
        // Exact in some rows only.
        12.. => {
            let quotient = call(Divide, [a.cast(Type::Numeric).unwrap(), constant(rng)]);
            let bound = if rng.random() { Expr::integer(0) } else { b };
            call([Greatest, Least, Coalesce].choose(rng).unwrap().clone(), [quotient, bound])
        }
        // Divided and multiplied again, a tie comes back a little to one side.
        0..3 => {
            let by = if rng.random() { constant(rng) } else { b };
            call(Multiply, [call(Multiply, [call(Divide, [a.cast(Type::Numeric).unwrap(), by.clone()]), c]), by])
        }
        3 => rounded(rng, a),
        4 => call(Case, [condition(rng, depth - 1), a, b]),
        5 => call([Negate, Abs].choose(rng).unwrap().clone(), [a]),
        6 => call([Greatest, Least, Coalesce, NullIf].choose(rng).unwrap().clone(), [a, b]),
        7 => call([Divide, Divide, Modulo, Quotient].choose(rng).unwrap().clone(), [a, b]),
        _ => call([Add, Subtract, Multiply].choose(rng).unwrap().clone(), [a, b]),
    }
}

fn rounded(rng: &mut StdRng, number: Expr) -> Expr {
    use Function::*;
    let number = number.cast(Type::Numeric).unwrap();
    let number = match number {
        Expr::Call { function: Cast, ref args, .. } if args[0].ty().is_numeric() => args[0].clone(),
        other => other,
    };
    match rng.random_range(0..6) {
        0 => call([Floor, Ceil].choose(rng).unwrap().clone(), [number]),
        1 => number.cast(*[Type::Int4, Type::Int8, Type::decimal(Some(12), 1)].choose(rng).unwrap()).unwrap(),
        2 => call(Truncate, [number, Expr::integer(rng.random_range(0..5))]),
        _ => call(Round, [number, Expr::integer(rng.random_range(0..5))]),
    }
}

fn condition(rng: &mut StdRng, depth: u32) -> Expr {
    use Function::*;
    match rng.random_range(0..8) {
        0 => call(IsNull, [number(rng, depth)]),
        1 => call([And, Or].choose(rng).unwrap().clone(), [condition(rng, 0), call(Not, [condition(rng, depth)])]),
        _ => {
            let comparison = [Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual].choose(rng).unwrap().clone();
            call(comparison, [number(rng, depth), number(rng, 0)])
        }
    }
}

/// Every column is read from the same few rows, some of them by runs.
fn check(expr: &Expr, table: &[Vec<Value>], rng: &mut StdRng) {
    let by_row = |row: u32| expr.evaluate_row(&|column| table[column.id as usize][row as usize].clone());
    let all: Vec<_> = (0..ROWS as u32).map(by_row).collect();
    let vectors: Vec<_> = table.iter().zip(TYPES).map(|(values, ty)| Vector::from_values(values, ty)).collect();
    let whole = expr.evaluate(ROWS, &|column| vectors[column.id as usize].clone());
    assert_eq!(whole.is_ok(), all.iter().all(Result::is_ok), "{expr}");

    let sound: Vec<u32> = (0..ROWS as u32).filter(|row| all[*row as usize].is_ok()).collect();
    let mut codes = vec![];
    let mut ends = vec![];
    for &code in &sound {
        codes.extend(std::iter::repeat_n(code, if rng.random_bool(0.01) { 600 } else { rng.random_range(1..3) }));
        ends.push(codes.len() as u32);
    }
    if codes.is_empty() {
        return;
    }
    let forms = TYPES.map(|_| rng.random_range(0..3));
    let input = |column: Column| vectors[column.id as usize].take(&codes);
    let operand = |column: Column| {
        let floats = Arc::new(Floats::of(&vectors[column.id as usize]).unwrap());
        match forms[column.id as usize] {
            0 => Operand::Coded(floats, &codes),
            1 => Operand::Runs(floats, &sound, &ends),
            _ => Operand::Each(input(column)),
        }
    };
    let got = expr.evaluate_factored(codes.len(), &input, &operand).unwrap_or_else(|error| panic!("{expr}: {error}"));
    let range = got.bounds().range;
    for (value, &code) in got.values().zip(&codes) {
        let row: Vec<_> = table.iter().map(|values| &values[code as usize]).collect();
        assert_eq!(Ok(&value), all[code as usize].as_ref().map_err(drop), "{expr} of {row:?}");
        let is_inside = |(min, max): &(Value, Value)| min.compare(&value).is_le() && max.compare(&value).is_ge();
        assert!(value.is_null() || range.as_ref().is_none_or(is_inside), "{expr}");
    }
    for fold in [Fold::Count, Fold::Sum, Fold::Min, Fold::Max] {
        let ties = if rng.random() { Ties::Settled } else { Ties::Doubtful };
        let Ok(aggregate) = Aggregate::new(fold, expr.clone(), false) else { continue };
        for engine in [Engine::Interpreter, Engine::MachineCode { rows: codes.len() }] {
            check_kernel(&aggregate, &vectors, &codes, ties, engine);
        }
    }
}

/// Has a kernel aggregate these rows of the table, each as a group of its own, with the values looked up once a cell.
fn check_kernel(aggregate: &Aggregate, table: &[Vector], codes: &[u32], ties: Ties, engine: Engine) {
    let [code, row] = [100, 101].map(|id| Column { id, ty: Type::Int8 });
    let mut define = |column: Column| match table.get(column.id as usize) {
        Some(vector) => Some(Definition::LookedUp(Arc::new(Floats::of(vector)?), code)),
        None if column == code => Some(Definition::Narrow(Outline::fixed((0, table[0].len as i64), 0), Grain::Cell)),
        None => Some(Definition::Narrow(Outline::fixed((0, codes.len() as i64), 0), Grain::Row)),
    };
    let slot = Digit { value: row.into(), least: 0, count: codes.len() as u64 };
    let mut totals = Kernel::new(&mut define, ties).into_totals(&[slot], &[aggregate], codes.len(), engine).unwrap();
    for (codes, start) in codes.chunks(333).zip((0..).step_by(333)) {
        let mut feed = |column, _, out: &mut [f64]| {
            let out = exact::narrow_mut(out);
            (0..codes.len()).for_each(|at| out[at] = if column == code { codes[at] } else { start + at as u32 });
        };
        totals.add(codes.len(), &mut feed, &mut |slots, groups| {
            *groups = slots.iter().map(|slot| *slot as u32).collect();
            start as usize + codes.len()
        });
    }
    let sure = exact::lanes::set_places(&totals.reached(codes.len()));
    if totals.has(0) && !sure.is_empty() {
        totals.retain(&sure);
        let input = |column: Column| table[column.id as usize].take(codes).take(&sure);
        let expected = aggregate.of_one_row().unwrap().evaluate(sure.len(), &input).unwrap();
        let difference = totals.result(0).unwrap().values().zip(expected.values()).find(|(got, own)| got != own);
        assert_eq!(difference, None, "{:?} of {}", aggregate.fold, aggregate.argument);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn floats_change_no_digit(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let table = TYPES.map(|ty| column(rng, ty));
        for depth in [1, 1, 1, 2, 2, 3] {
            let computed = number(rng, depth);
            for expr in [rounded(rng, computed.clone()), condition(rng, depth), computed] {
                check(&expr, &table, rng);
            }
        }
    }
}

#[test]
fn a_tie_after_a_division_falls_where_postgresql_puts_it() {
    // 1/60 is rounded up and 5/60 down, so one second costs just over half a cent, and five just under two and a half.
    let seconds = Column { id: 0, ty: Type::Int4 };
    let [sixty, rate] = ["60.0", "0.005"].map(|text| Expr::number(text).unwrap());
    let minutes = call(Function::Divide, [seconds.into(), sixty]);
    let charge = call(Function::Multiply, [call(Function::Multiply, [minutes, rate]), Expr::integer(60)]);
    let charge = call(Function::Round, [charge, Expr::integer(2)]);
    let all = Vector::narrow((0..200).collect(), Type::Int4, None);
    let operand = |_| Operand::Each(all.clone());
    let charges = charge.evaluate_factored(all.len, &|_| unreachable!("all of it is fused"), &operand).unwrap();
    let cents = |seconds| charges.value(seconds).digits().unwrap();
    assert_eq!([1, 3, 5].map(cents), [1, 2, 2]);
}

#[test]
fn a_date_is_compared_with_a_timestamp_at_its_midnight() {
    const DAY: i64 = 86_400_000_000;
    let [day, moment] = [(0, Type::Date), (1, Type::Timestamp)].map(|(id, ty)| Column { id, ty });
    // Only the earlier moments are exact as floats.
    for first in [20_000, 2_000_000] {
        let days = Vector::narrow((first..first + 99).collect(), day.ty, None);
        let moments = Vector::narrow((first..first + 99).map(|day| day * DAY + day % 3 - 1).collect(), moment.ty, None);
        let operand = |column| Operand::Each(if column == day { days.clone() } else { moments.clone() });
        let is_later = call(Function::Greater, [moment.into(), day.into()]);
        let truths = is_later.evaluate_factored(99, &|_| unreachable!("all of it is fused"), &operand).unwrap();
        assert!(truths.values().eq((first..first + 99).map(|day| Value::Bool(day % 3 == 2))));
    }
}

#[test]
fn durations_of_vectors_are_those_of_their_rows() {
    let rng = &mut StdRng::seed_from_u64(1);
    let ends = [0, 1].map(|id| Column { id, ty: Type::Timestamp });
    let between = call(Function::Subtract, ends.map(Expr::from));
    let month = Expr::Literal(Value::Interval(exact::Interval::parse("1 mon -1 day").unwrap()), Type::Interval);
    let epoch = call(Function::Extract, [Expr::Literal(Value::Text("epoch".into()), Type::Text), between.clone()]);
    let legal = Type::Timestamp.digit_range().unwrap();
    // The second pair is too far apart for an interval.
    for moments in [[0, 29 * 86_400_000_000, -1], [*legal.start() as i64, *legal.end() as i64, 0]] {
        let moment =
            |rng: &mut StdRng| moments.get(rng.random_range(0..4)).map_or(Value::Null, |own| Value::Timestamp(*own));
        let vectors = ends.map(|end| Vector::from_values(&Vec::from_iter((0..ROWS).map(|_| moment(rng))), end.ty));
        for expr in [&epoch, &call(Function::LessOrEqual, [between.clone(), month.clone()])] {
            let by_row = (0..ROWS).map(|row| expr.evaluate_row(&|end| vectors[end.id as usize].value(row)).ok());
            let at_once = expr.evaluate(ROWS, &|end| vectors[end.id as usize].clone());
            assert_eq!(at_once.ok().map(|all| Vec::from_iter(all.values())), by_row.collect());
        }
    }
}

#[test]
fn a_value_that_an_exact_one_has_replaced_is_not_doubtful() {
    use Function::*;
    let litres = Column { id: 0, ty: Type::Int4 };
    let [sixty, half, seven, zero] = ["60.0", "0.5", "7", "0"].map(|text| Expr::number(text).unwrap());
    let beyond = call(Subtract, [call(Divide, [litres.into(), sixty]), half.clone()]);
    let is_small = call(Less, [litres.into(), Expr::integer(30)]);
    let clamped = call(Greatest, [beyond.clone(), zero.clone()]);
    let all = [1, 29, 97, 1001];
    let is_positive = |number: Expr| call(Greater, [number, zero.clone()]);
    for number in [
        call(Ceil, [call(Divide, [clamped.clone(), litres.into()])]),
        call(Multiply, [clamped.clone(), half]),
        call(Floor, [call(Least, [clamped, seven])]),
        call(Truncate, [call(Case, [is_small, zero.clone(), beyond])]),
    ] {
        let mut define = |_| Some(Definition::Narrow(Outline::fixed((1, 1001), 0), Grain::Row));
        let (mut kernel, condition) = (Kernel::new(&mut define, Ties::Doubtful), is_positive(number));
        kernel.filter(&condition).unwrap();
        let mut feed = |_, _, out: &mut [f64]| exact::narrow_mut(out)[..all.len()].copy_from_slice(&all);
        let (passing, doubtful) = kernel.into_sieve(Engine::Interpreter).sift(all.len(), &mut feed);
        assert_eq!((passing[0], doubtful[0]), (0b1100, 0), "{condition}");
    }
}
