//! Against a real PostgreSQL: the same text for each value, the same type, or the same SQLSTATE.

use exact::{Accumulator, Aggregate, Code, Column, Expr, Fold, Function, Result, Type, Value, Vector};
use itertools::Itertools;
use oracle::Oracle;
use postgres::Client;
use rand::prelude::*;

use crate::generate::{self, TYPES};

const ROWS: usize = 12;

/// Runs a query of one value, and tells its type and text, or its SQLSTATE.
const ATTEMPT: &str = "
    CREATE FUNCTION attempt(query text) RETURNS text LANGUAGE plpgsql AS $$
    DECLARE outcome text;
    BEGIN
        EXECUTE 'SELECT pg_typeof(v) || '': '' || CASE WHEN v IS NULL THEN ''NULL'' ELSE format(''%s'', v) END
                 FROM (' || query || ' OFFSET 0) q(v)' INTO outcome;
        RETURN outcome;
    EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE;
    END $$";

pub struct Referee {
    client: Client,
    pub differences: Vec<String>,
    _oracle: Oracle,
}

impl Referee {
    pub fn start() -> Referee {
        let oracle = Oracle::start().unwrap();
        let mut client = oracle.client().unwrap();
        client.batch_execute(ATTEMPT).unwrap();
        Referee { client, differences: Vec::new(), _oracle: oracle }
    }

    fn fill(&mut self, rng: &mut StdRng) -> Vec<Vec<Value>> {
        let table: Vec<Vec<Value>> = TYPES.iter().map(|ty| generate::values(rng, *ty, ROWS)).collect();
        let columns = TYPES.iter().enumerate().map(|(id, ty)| format!("c{id} {ty}")).join(", ");
        let row =
            |row: usize| format!("({row}, {})", table.iter().zip(TYPES).map(|(of, ty)| of[row].to_sql(*ty)).join(", "));
        let rows = (0..ROWS).map(row).join(", ");
        let sql =
            format!("DROP TABLE IF EXISTS t; CREATE TABLE t (id integer, {columns}); INSERT INTO t VALUES {rows}");
        self.client.batch_execute(&sql).unwrap();
        table
    }

    pub fn attempt(&mut self, query: &str) -> String {
        self.client.query_one("SELECT attempt($1)", &[&query]).unwrap().get(0)
    }

    pub fn compare(&mut self, query: &str, ours: Result<Value>, ty: Type) {
        let theirs = self.attempt(query);
        let ours = match ours {
            Ok(value) => format!("{}: {}", ty.name(), value.to_text(ty).unwrap_or("NULL".into())),
            Err(error) => error.code.as_str().into(),
        };
        if ours != theirs {
            self.differences.push(format!("{query}\n    we: {ours}\n    PostgreSQL: {theirs}"));
        }
    }

    pub fn finish(self) {
        assert!(
            self.differences.is_empty(),
            "{} differ:\n{}",
            self.differences.len(),
            self.differences.iter().take(40).join("\n")
        );
    }
}

/// `EXACT_ROUNDS` asks for a longer search.
pub fn rounds() -> std::ops::Range<u64> {
    0..std::env::var("EXACT_ROUNDS").map_or(30, |rounds| rounds.parse().unwrap())
}

#[test]
fn random_expressions() {
    let mut referee = Referee::start();
    for seed in rounds() {
        let rng = &mut StdRng::seed_from_u64(seed);
        let table = referee.fill(rng);
        for depth in [0, 0, 0, 1, 2].repeat(40) {
            let written = generate::expression(rng, depth);
            let (ty, known) = (written.expr.ty(), referee.differences.len());
            let simplified = written.expr.simplify();
            for row in 0..ROWS {
                let input = |column: Column| Vector::from_values(&table[column.id as usize][row..=row], column.ty);
                let ours = simplified.clone().and_then(|expr| expr.evaluate(1, &input)).map(|vector| vector.value(0));
                let refused = ours.as_ref().is_err_and(|error| error.code == Code::UNSUPPORTED);
                if !refused && referee.differences.len() == known {
                    referee.compare(&format!("SELECT {} FROM t WHERE id = {row}", written.sql), ours, ty);
                }
            }
        }
    }
    referee.finish();
}

#[test]
fn aggregates() {
    // For these, the binder decides which aggregates exist.
    let is_folded = |ty| !matches!(ty, Type::Bool | Type::Uuid | Type::Time);
    let mut referee = Referee::start();
    for seed in rounds() {
        let table = referee.fill(&mut StdRng::seed_from_u64(seed));
        for ((&ty, values), id) in TYPES.iter().zip(&table).zip(0..).filter(|((ty, _), _)| is_folded(**ty)) {
            let run = |fold| {
                let aggregate = Aggregate::new(fold, Column { id, ty }.into(), false)?;
                let mut accumulator = Accumulator::new(&aggregate);
                accumulator.update(&Vector::from_values(values, ty), &[0; ROWS], 1)?;
                Ok(Expr::Literal(accumulator.take(1)?.value(0), aggregate.ty))
            };
            let average = run(Fold::Sum).and_then(|sum: Expr| {
                let exact = sum.ty().as_numeric();
                Expr::call(Function::Divide, vec![sum.cast(exact)?, run(Fold::Count)?])
            });
            let results = [Fold::Count, Fold::Sum, Fold::Min, Fold::Max].map(run).into_iter().chain([average]);
            // Of equal numbers PostgreSQL keeps the last, and we the one with the most places.
            let order = if ty == Type::Numeric { format!(" ORDER BY scale(c{id})") } else { String::new() };
            for (name, result) in ["count", "sum", "min", "max", "avg"].iter().zip(results) {
                let ty = result.as_ref().map_or(ty, Expr::ty);
                referee.compare(
                    &format!("SELECT {name}(c{id}{order}) FROM t"),
                    result.and_then(|expr| expr.evaluate_row(&|_| Value::Null)),
                    ty,
                );
            }
        }
    }
    referee.finish();
}

/// A numeric of up to 20 digits, now and then negative, zero, next to 1 or a round number.
fn some_numeric(rng: &mut StdRng) -> String {
    let length = *[1, 1, 2, 3, 4, 6, 9, 20].choose(rng).unwrap();
    let digits: String = (0..length).map(|_| rng.random_range('0'..='9')).collect();
    let sign = if rng.random_ratio(1, 6) { "-" } else { "" };
    match rng.random_range(0..10) {
        0 => format!("{sign}1.{}{digits}", "0".repeat(rng.random_range(0..12))),
        1 => format!("0.{}{digits}", "9".repeat(rng.random_range(0..12))),
        2 => format!("{sign}{digits}e{}", rng.random_range(-40..40)),
        3 => format!("{sign}{}", ["0", "1", "2", "4", "10", "100", "0.5", "0.25", "0.9", "1.1"].choose(rng).unwrap()),
        _ => format!("{sign}{digits}e{}", rng.random_range(-length - 2..=2 - length)),
    }
}

impl Referee {
    fn compare_call(&mut self, name: &str, numerics: &[String]) {
        let arguments = numerics.iter().map(|text| Expr::quoted(text, Type::Numeric).unwrap()).collect();
        let ours = Expr::call(Function::named(name).unwrap(), arguments).unwrap().evaluate_row(&|_| Value::Null);
        // Only results of thousands of digits are refused.
        if ours.as_ref().is_err_and(|error| error.code == Code::UNSUPPORTED)
            && numerics[1].parse::<f64>().unwrap().abs() > 100.0
        {
            return;
        }
        let arguments = numerics.iter().map(|text| format!("'{text}'::numeric")).join(", ");
        self.compare(&format!("SELECT {name}({arguments})"), ours, Type::Numeric);
    }
}

#[test]
fn roots_logarithms_and_powers() {
    let mut referee = Referee::start();
    for seed in rounds() {
        let rng = &mut StdRng::seed_from_u64(seed);
        let calls = [("sqrt", 1), ("exp", 1), ("ln", 1), ("log", 1), ("log", 2), ("power", 2), ("power", 2)];
        for (name, count) in calls.repeat(30) {
            referee.compare_call(name, &(0..count).map(|_| some_numeric(rng)).collect_vec());
        }
    }
    referee.finish();
}

/// Round numbers have powers that end, and some end just at a half, where only the same steps round the same way.
#[test]
fn powers_of_round_numbers() {
    let mut referee = Referee::start();
    let digits =
        itertools::iproduct!(0..8, 0..3, [1, 9]).map(|(twos, fives, odd)| (1 << twos) * 5_i32.pow(fives) * odd);
    for (digits, places, halves) in itertools::iproduct!(digits, 0..4, -40..=40) {
        referee.compare_call("power", &[format!("{digits}e-{places}"), format!("{}", f64::from(halves) / 2.0)]);
    }
    referee.finish();
}

/// Spellings to read as each type, with `|` between them.
const SPELLINGS: &[(Type, &str)] = &[
    (Type::Bool, "t|TRUE| yes |on|o|of|n|0|1|2||tru|falsey"),
    (Type::Int2, "32767|32768|-32768| +5 |1.0||-|1e2|99999999999999999999|1 2|40000.5"),
    (Type::Numeric, ".5|5.|.|-0.00|+1.50e1|1e-3|1E+3|1e|e1| 7 |1.2.3|1e200000|1e-20000|--1|0e5|000.100"),
    (Type::Decimal { precision: Some(4), scale: 2 }, "99.994|99.995|-99.995|0.005|-0.004|1e2|7"),
    (
        Type::Date,
        "2026-02-29|2024-02-29|2026-3-1|20260301|2026/03/01|3/1/2026|3/1/26|13/1/2026|March 1, 2026|1 Mar 2026\
        |2026-Mar-01|2026-03-01 23:59:59-08|0001-01-01 BC|0000-01-01|4714-11-23 BC|5874897-12-31|epoch|2026-13-01|soon||2026-03",
    ),
    (
        Type::Timestamp,
        "2026-03-01|2026-03-01T10:20|2026-03-01 24:00:00|2026-03-01 24:00:01|2026-03-01 10:20:60|2026-03-01 10:61\
        |2026-03-01 10:20:30.1234565|2026-03-01 10:20:30.9999999|2026-03-01 12:05 am|2026-03-01 1:05 PM|2026-03-01 13:05 PM\
        |2026-02-28 23:30:00-02|2026-03-01 10:20:30Z|0044-03-15 12:00:00 BC|300000-01-01",
    ),
    (
        Type::Timestamptz,
        "2026-02-28 23:30:00-02|2026-03-01 00:10+0530|2026-03-01 00:10:00 +05:30|2026-03-01 10:00 UTC\
        |2026-03-01 10:00+16|2026-03-01+02",
    ),
    (
        Type::Interval,
        "1 day|90|1.5 months|-1.5 weeks|1.3 years|1 year 2 mons -3 days +04:05:06.7|3 days ago|1-2|-1-2|2 10:00|-00:30\
        |1h 30m|0.5 hours|@ 2 decades|P1Y2M3DT4H5M6S|P2W|1 day 1 day|day||1 quarter|3000000000 days|100:00|1 ms 5 us|1:75|1:30.5|1-12",
    ),
    (
        Type::Time,
        "10:20|24:00|24:00:01|23:59:60|10:61|1:05 PM|12:00 am|10:20:30.1234565|10:20+02|10:20+16|2026-03-01 10:20|2026-02-30 10:20|2026-03-01|10|",
    ),
    (
        Type::Uuid,
        "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11|{a0eebc999c0b4ef8bb6d6bb9bd380a11}|a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a11\
        |a0e-ebc999c0b4ef8bb6d6bb9bd380a11|a0eebc999c0b4ef8bb6d6bb9bd380a11-|+0eebc999c0b4ef8bb6d6bb9bd380a11|a0ee|",
    ),
    (Type::Float4, "1.5|0.1|1e6|33554448|134217776|100000|1e-5|1e39|NaN|-Infinity|x"),
    (Type::Float8, "0.1|37424479521013776|1e23|-9007199254740994|5e22|1e15|123456789012345|0.0001|-0|1e400|1e-400|inf"),
];

#[test]
fn input_and_output_functions() {
    let mut referee = Referee::start();
    for (ty, spellings) in SPELLINGS {
        for text in spellings.split('|') {
            referee.compare(&format!("SELECT '{text}'::{ty}"), Value::parse(text, *ty), *ty);
            let loaded = Vector::from_values(&[Value::Text(text.into())], Type::Text).cast(*ty);
            assert_eq!(loaded.map(|vector| vector.value(0)), Value::parse(text, *ty));
        }
    }
    referee.finish();
}

#[test]
fn binary_and_json() {
    let mut referee = Referee::start();
    let rng = &mut StdRng::seed_from_u64(0);
    let random = TYPES.repeat(20).into_iter().map(|ty| (generate::value(rng, ty, 30), ty)).collect_vec();
    let spelled = SPELLINGS
        .iter()
        .flat_map(|(ty, texts)| texts.split('|').flat_map(|text| Value::parse(text, *ty)).map(|value| (value, *ty)));
    for (value, ty) in random.into_iter().chain(spelled) {
        let sql = format!("({})::{ty}", value.to_sql(ty));
        let json = value.to_json(ty, Default::default()).unwrap();
        referee.compare(&format!("SELECT to_json({sql})"), Value::parse(&json, Type::Json), Type::Json);
        referee.compare(&format!("SELECT to_jsonb({sql})"), Value::parse(&json, Type::Jsonb), Type::Jsonb);
        let send = referee
            .client
            .query_one("SELECT typsend::text FROM pg_type WHERE oid = $1", &[&ty.oid_and_size().0])
            .unwrap();
        let sent: Vec<u8> =
            referee.client.query_one(&format!("SELECT {}({sql})", send.get::<_, &str>(0)), &[]).unwrap().get(0);
        let mut ours = Vec::new();
        value.write_binary(ty, &mut ours);
        assert_eq!((ours, Value::from_binary(&sent, ty)), (sent, Ok(value)), "{sql}");
    }
    referee.finish();
}

/// The expressions on which DataFusion's own arithmetic differs from PostgreSQL's.
#[test]
fn where_datafusion_differs() {
    use Function::*;
    let number = |text| Expr::number(text).unwrap();
    let quoted = |text, ty| Expr::quoted(text, ty).unwrap();
    let call = |function, args: &[Expr]| Expr::call(function, args.into()).unwrap();
    let big = "99999999999999999999";
    let beside_decimal = Equal.untyped_argument(1, &[Some(number("1.00").ty()), None]);
    let (day, month) = (quoted("2026-03-01", Type::Date), quoted("month", Type::Text));
    let cases = [
        ("2147483647 + 1".into(), call(Add, &[number("2147483647"), number("1")])),
        (format!("{big} * {big}"), call(Multiply, &[number(big), number(big)])),
        ("100 / 60.0".into(), call(Divide, &[number("100"), number("60.0")])),
        ("0.9 * 3".into(), call(Multiply, &[number("0.9"), number("3")])),
        ("power(1.05, 12)".into(), call(Power, &[number("1.05"), number("12")])),
        ("2.7::int".into(), number("2.7").cast(Type::Int4).unwrap()),
        ("2.7::int = 3".into(), call(Equal, &[number("2.7").cast(Type::Int4).unwrap(), number("3")])),
        ("0.1234567890123::numeric".into(), number("0.1234567890123").cast(Type::Numeric).unwrap()),
        ("1.00 = '1.004'".into(), call(Equal, &[number("1.00"), quoted("1.004", beside_decimal)])),
        (
            "date_trunc('month', timestamp '2026-02-28 23:30-02')".into(),
            call(DateTrunc, &[month.clone(), quoted("2026-02-28 23:30-02", Type::Timestamp)]),
        ),
        ("date '2026-03-01' + interval '5 hours'".into(), call(Add, &[day.clone(), quoted("5 hours", Type::Interval)])),
        (
            "extract(month FROM date '2026-03-01') / 2".into(),
            call(Divide, &[call(Extract, &[month, day.clone()]), number("2")]),
        ),
        ("to_char(date '2026-03-01', 'YYYY-MM')".into(), call(ToChar, &[day, quoted("YYYY-MM", Type::Text)])),
        (
            "1 NOT IN (2, NULL) OR false".into(),
            Expr::any([call(Not, &[call(In(vec![Value::Int(2), Value::Null].into()), &[number("1")])]), false.into()]),
        ),
    ];
    let mut referee = Referee::start();
    for (sql, expr) in cases {
        let sql: String = sql;
        referee.compare(&format!("SELECT {sql}"), expr.evaluate_row(&|_| Value::Null), expr.ty());
    }
    referee.finish();
}

#[test]
fn a_numeric_that_is_no_number_is_refused() {
    assert_eq!(Value::parse("NaN", Type::Numeric).unwrap_err().code, Code::UNSUPPORTED);
}
