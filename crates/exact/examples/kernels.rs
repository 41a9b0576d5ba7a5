//! Nanoseconds a row for typical expressions: `cargo run --release -p exact --example kernels`.

use std::hint::black_box;
use std::time::Instant;

use exact::Function::*;
use exact::{Accumulator, Aggregate, Column, Expr, Fold, Function, Numeric, Type, Value, Vector};
use rand::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROWS: usize = 4096;
const ROUNDS: usize = 300;

/// Prints the quickest round, since the machine may be busy.
fn time<T>(name: &str, mut work: impl FnMut() -> T) {
    let round = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    };
    println!("{:8.2}  {name}", (0..ROUNDS).map(round).min().unwrap().as_nanos() as f64 / ROWS as f64);
}

fn call<const N: usize>(function: Function, args: [&Expr; N]) -> Expr {
    Expr::call(function, args.map(Expr::clone).into()).unwrap()
}

fn main() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut table = Vec::new();
    let mut column = |ty: Type, value: &dyn Fn(i64) -> Value, below: i64| {
        table.push(Vector::from_values(&(0..ROWS).map(|_| value(rng.random_range(0..below))).collect::<Vec<_>>(), ty));
        Expr::from(Column { id: table.len() as u32 - 1, ty })
    };
    let seconds = column(Type::Int4, &Value::Int, 7200);
    let id = column(Type::Int8, &Value::Int, 15_000_000);
    let rate = column(Type::decimal(Some(10), 6), &|digits| Value::Numeric(Numeric::new(digits, 6)), 9000);
    let discount = column(Type::decimal(Some(4), 3), &|digits| Value::Numeric(Numeric::new(digits, 3)), 1000);
    let started = column(Type::Timestamp, &|second| Value::Timestamp((1_767_225_600 + second) * 1_000_000), 31_536_000);
    let kind = column(Type::Text, &|code| Value::Text(["local", "national", "roaming"][code as usize].into()), 3);
    let n = |text: &str| Expr::number(text).unwrap();
    let word = |text: &str| Expr::quoted(text, Type::Text).unwrap();

    let charge = call(Multiply, [&call(Multiply, [&seconds, &rate]), &call(Subtract, [&n("1"), &discount])]);
    let short = call(Less, [&seconds, &n("3000")]);
    let mixed = call(Case, [&short, &rate, &n("0")]);
    let minutes = call(Divide, [&seconds, &n("60.0")]);
    let excess = call(Greatest, [&n("0"), &call(Subtract, [&seconds, &n("600")])]);
    let expressions = [
        charge.clone(),
        call(Or, [&call(And, [&call(Equal, [&kind, &word("local")]), &short]), &call(Less, [&id, &n("5000000")])]),
        short.clone(),
        call(Equal, [&kind, &word("local")]),
        call(Round, [&call(Multiply, [&excess, &rate]), &n("2")]),
        call(Least, [&n("1"), &call(Add, [&discount, &n("0.25")])]).cast(discount.ty()).unwrap(),
        mixed.clone(),
        minutes.clone(),
        call(Multiply, [&call(Ceil, [&minutes]), &n("60")]),
        call(Modulo, [&id, &n("200")]),
        call(Divide, [&id, &call(Add, [&seconds, &n("1")])]),
        call(In((0..500).map(|member| Value::Int(member * 29_989)).collect()), [&id]),
        call(DateTrunc, [&word("month"), &started]).cast(Type::Date).unwrap(),
        call(Extract, [&word("year"), &started]),
        call(Like, [&kind, &word("%a%l")]),
        call(Upper, [&kind]),
        call(Append, [&kind, &id]),
        call(Add, [&started, &Expr::quoted("1 hour", Type::Interval).unwrap()]),
    ];
    let evaluate = |expr: &Expr| expr.evaluate(ROWS, &|column| table[column.id as usize].clone()).unwrap();
    for expr in &expressions {
        time(&expr.to_string(), || evaluate(expr));
    }
    for (fold, argument, group_count) in [
        (Fold::Sum, &charge, 200),
        (Fold::Sum, &charge, 1),
        (Fold::Sum, &mixed, 200),
        (Fold::Max, &charge, 200),
        (Fold::Count, &id, 200),
    ] {
        let (values, groups) =
            (evaluate(argument), (0..ROWS).map(|_| rng.random_range(0..group_count)).collect::<Vec<u32>>());
        let mut accumulator = Accumulator::new(&Aggregate::new(fold, argument.clone(), false).unwrap());
        time(&format!("{fold:?} of {} into {group_count}", argument.ty()), || {
            accumulator.update(&values, &groups, group_count as usize)
        });
    }
    for expr in [&id, &discount, &charge, &started, &mixed] {
        let (vector, ty) = (evaluate(expr), expr.ty());
        let (array, texts) = (vector.to_arrow(), vector.cast(Type::Text).unwrap());
        time(&format!("{ty} to Arrow"), || vector.to_arrow());
        time(&format!("{ty} from Arrow"), || Vector::from_arrow(&array, ty));
        time(&format!("{ty} from text"), || texts.cast(ty));
    }
}
