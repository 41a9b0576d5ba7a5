//! Random tables and expressions, which favour the edges of every representation.

use exact::{Column, Expr, Function, Interval, Numeric, Type, Value, Vector};
use itertools::Itertools;
use rand::prelude::*;

const fn decimal(precision: u8, scale: u16) -> Type {
    Type::Decimal { precision: Some(precision), scale }
}

pub const TYPES: &[Type] = &[
    Type::Bool,
    Type::Int2,
    Type::Int4,
    Type::Int4,
    Type::Int8,
    decimal(4, 3),
    decimal(10, 2),
    decimal(18, 6),
    decimal(38, 0),
    decimal(38, 20),
    Type::Numeric,
    Type::Numeric,
    Type::Text,
    Type::Text,
    Type::Date,
    Type::Timestamp,
    Type::Timestamptz,
    Type::Interval,
    Type::Time,
    Type::Uuid,
];

const DAY: i64 = 86_400_000_000;

const TEXTS: &[&str] = &[
    "",
    " ",
    "a",
    "ab",
    "Ab c",
    "a%",
    "%b%",
    "_b%c",
    "a_",
    "é€x",
    " pad ",
    "12",
    "-1.50",
    "1e2",
    "t",
    "2026-03-01",
    "a,b,,c",
    ",",
    "longer than twelve bytes",
    "longer than twelve bites",
    "%t%e%s",
    "a\\%",
    "it's \"q\"\n",
];
pub const UNITS: &[&str] = &[
    "microseconds",
    "milliseconds",
    "second",
    "minute",
    "hour",
    "day",
    "week",
    "month",
    "quarter",
    "year",
    "decade",
    "century",
    "millennium",
];
pub const FIELDS: &[&str] = &["dow", "isodow", "doy", "isoyear", "epoch"];
pub const PATTERNS: &[&str] = &[
    "YYYY-MM-DD",
    "yyyy-\"Q\"q",
    "Mon YY",
    "FMMonth FMDD, YYYY",
    "DAY Dy dy D ID DDD",
    "IYYY-IW WW W",
    "HH24:MI:SS.MS US",
    "FMHH12 am SSSS",
    "month MON YYY Y",
    "FMMS FMUS FMYYYY",
    "",
];
const NAMED: &[&str] = &[
    "age",
    "coalesce",
    "nullif",
    "greatest",
    "least",
    "abs",
    "round",
    "trunc",
    "ceil",
    "floor",
    "sign",
    "div",
    "power",
    "make_date",
    "concat",
    "concat_ws",
    "length",
    "octet_length",
    "lower",
    "upper",
    "initcap",
    "substr",
    "left",
    "right",
    "btrim",
    "ltrim",
    "rtrim",
    "replace",
    "translate",
    "strpos",
    "split_part",
    "starts_with",
    "reverse",
    "ascii",
    "chr",
];
const OPERATORS: &[Function] = {
    use Function::*;
    &[And, Or, Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual, Same, Append, Like, ILike]
};
const ARITHMETIC: &[Function] =
    &[Function::Add, Function::Subtract, Function::Multiply, Function::Divide, Function::Modulo];

/// A signed number of up to this many digits.
fn digits(rng: &mut StdRng, most: u32) -> String {
    let count = rng.random_range(1..=most) as usize;
    let digits = match rng.random_range(0..8) {
        0 => "9".repeat(count),
        1 => format!("{}{}", [1, 5].choose(rng).unwrap(), "0".repeat(count - 1)),
        _ => (0..count).map(|_| rng.random_range('0'..='9')).collect(),
    };
    if rng.random_bool(0.3) { format!("-{digits}") } else { digits }
}

/// `size` limits the digits, so that some columns stay within each kernel's reach.
pub fn value(rng: &mut StdRng, ty: Type, size: u32) -> Value {
    let number = |rng: &mut StdRng, most: u32| digits(rng, size.min(most)).parse::<i64>().unwrap();
    match ty {
        Type::Bool => Value::Bool(rng.random()),
        _ if ty.is_integer() => {
            let range = ty.digit_range().unwrap();
            Value::Int(digits(rng, size.min(20)).parse::<i128>().unwrap().clamp(*range.start(), *range.end()) as i64)
        }
        Type::Decimal { precision, scale } => {
            let most = size.min(precision.map_or(size, u32::from));
            Value::Numeric(Numeric { digits: digits(rng, most).parse().unwrap(), scale })
        }
        Type::Numeric => {
            let scale = rng.random_range(0..=size.min(30)) as u16;
            Value::Numeric(Numeric { digits: digits(rng, size).parse().unwrap(), scale })
        }
        _ if ty.is_float() => Value::Float((number(rng, 6) as f64 / 4.0).to_bits()),
        Type::Date => Value::Date(20_510 + number(rng, 6) as i32),
        Type::Timestamp | Type::Timestamptz => {
            Value::Timestamp((20_510 + number(rng, 6)) * 86_400_000_000 + number(rng, 11))
        }
        Type::Interval => {
            let mut field = |most| if rng.random() { number(rng, most) } else { 0 };
            Value::Interval(Interval { months: field(3) as i32, days: field(3) as i32, micros: field(12) })
        }
        Type::Time => Value::Timestamp(*[number(rng, 11).abs() % DAY, 0, DAY].choose(rng).unwrap()),
        Type::Uuid => Value::parse(&format!("{:032x}", (number(rng, 2) as u128).rotate_right(4)), ty).unwrap(),
        _ => Value::Text((*TEXTS.choose(rng).unwrap()).into()),
    }
}

pub fn values(rng: &mut StdRng, ty: Type, rows: usize) -> Vec<Value> {
    let (size, nulls) = (*[1, 2, 4, 9, 15, 19, 45].choose(rng).unwrap(), *[0.0, 0.2].choose(rng).unwrap());
    (0..rows).map(|_| if rng.random_bool(nulls) { Value::Null } else { value(rng, ty, size) }).collect()
}

/// The values as a vector that has been sliced, with other values lying under its NULLs.
pub fn vector(rng: &mut StdRng, values: &[Value], ty: Type) -> Vector {
    let offset = rng.random_range(0..10);
    let padded = || std::iter::repeat_n(&Value::Null, offset).chain(values);
    let filled: Vec<Value> =
        padded().map(|given| if given.is_null() { value(rng, ty, 3) } else { given.clone() }).collect();
    let nulls = padded().map(|value| !value.is_null()).collect();
    Vector::from_values(&filled, ty).masked(Some(&nulls)).slice(offset, values.len())
}

/// An expression, with the SQL from which PostgreSQL is to work out the same casts and types.
#[derive(Clone)]
pub struct Written {
    pub expr: Expr,
    pub sql: String,
}

fn literal(value: Value, ty: Type) -> Written {
    let sql = if ty == Type::Text && !value.is_null() { value.to_sql(ty) + "::text" } else { value.to_sql(ty) };
    let expr = if let Value::Numeric(number) = value { number.into() } else { Expr::Literal(value, ty) };
    Written { expr, sql }
}

/// An expression over columns `c0`, `c1`, … of [`TYPES`].
pub fn expression(rng: &mut StdRng, depth: u32) -> Written {
    Calls { rng, depth }.call(None)
}

struct Calls<'a> {
    rng: &'a mut StdRng,
    depth: u32,
}

type Wanted = Option<fn(Type) -> bool>;

impl Calls<'_> {
    fn argument(&mut self, wanted: Wanted) -> Written {
        if self.depth > 0 && self.rng.random_bool(0.5) {
            return Calls { rng: self.rng, depth: self.depth - 1 }.call(wanted);
        }
        let fitting = TYPES.iter().zip(0..).filter(|(ty, _)| wanted.is_none_or(|wanted| wanted(**ty)));
        let (&ty, id) = fitting.choose(self.rng).unwrap();
        match self.rng.random_range(0..40) {
            0 => literal(Value::Null, ty),
            1..12 => literal(value(self.rng, ty, 3), ty),
            _ => Written { expr: Column { id, ty }.into(), sql: format!("c{id}") },
        }
    }

    fn arguments(&mut self, count: usize, wanted: Wanted) -> Vec<Written> {
        (0..count).map(|_| self.argument(wanted)).collect()
    }

    fn word(&mut self, words: &[&str]) -> Written {
        literal(Value::Text((*words.choose(self.rng).unwrap()).into()), Type::Text)
    }

    fn small(&mut self) -> Written {
        literal(Value::Int(self.rng.random_range(-3..9)), Type::Int4)
    }

    /// Tries calls until one is well typed.
    fn call(&mut self, wanted: Wanted) -> Written {
        loop {
            let written = self.attempt().filter(|written| wanted.is_none_or(|wanted| wanted(written.expr.ty())));
            if let Some(written) = written {
                return written;
            }
        }
    }

    fn attempt(&mut self) -> Option<Written> {
        let (number, text, boolean): (Wanted, Wanted, Wanted) =
            (Some(Type::is_number), Some(|ty| ty == Type::Text), Some(|ty| ty == Type::Bool));
        let temporal: Wanted = Some(is_temporal);
        let family = *[number, number, number, text, boolean, temporal, None].choose(self.rng)?;
        let pick = |rng: &mut StdRng, functions: &[Function]| functions.choose(rng).cloned();
        let (function, args) = match self.rng.random_range(0..24) {
            0..4 => (pick(self.rng, ARITHMETIC)?, self.arguments(2, number)),
            4..6 => (pick(self.rng, ARITHMETIC)?, vec![self.argument(temporal), self.argument(None)]),
            6..9 => (pick(self.rng, OPERATORS)?, self.arguments(2, family)),
            9 => (pick(self.rng, &[Function::Not, Function::IsNull, Function::Negate])?, self.arguments(1, None)),
            10 | 11 => {
                let mut args: Vec<Written> =
                    [boolean, family, boolean, family, family].map(|of| self.argument(of)).into();
                args.drain(..*[0, 2].choose(self.rng)?);
                (Function::Case, args)
            }
            12 | 13 => return self.cast(family),
            14 => {
                let arg = self.argument(family);
                let count = self.rng.random_range(1..12);
                (Function::In(values(self.rng, arg.expr.ty(), count).into()), vec![arg])
            }
            15 => (Function::DateTrunc, vec![self.word(UNITS), self.argument(temporal)]),
            16 => (Function::Extract, vec![self.word(&[UNITS, FIELDS].concat()), self.argument(temporal)]),
            17 => (Function::ToChar, vec![self.argument(temporal), self.word(PATTERNS)]),
            18 => (
                pick(self.rng, &[Function::Round, Function::Truncate, Function::Power])?,
                vec![self.argument(number), self.small()],
            ),
            19 => {
                let function = pick(self.rng, &[Function::PadLeft, Function::PadRight, Function::Repeat])?;
                let args = [self.argument(text), self.small(), self.argument(text)];
                (function, args[..self.rng.random_range(2..=3)].into())
            }
            _ => {
                let function = Function::named(NAMED.choose(self.rng)?).unwrap();
                let count = self.rng.random_range(1..=3);
                let mut args = self.arguments(count, family);
                // Large places and powers would make numbers of thousands of digits.
                let grows = matches!(function, Function::Round | Function::Truncate | Function::Power);
                let from = if grows { 1 } else { self.rng.random_range(1..=3) };
                args.iter_mut().skip(from).for_each(|arg| *arg = self.small());
                (function, args)
            }
        };
        let sql = call_sql(&function, &args);
        Some(Written { expr: Expr::call(function, args.into_iter().map(|arg| arg.expr).collect()).ok()?, sql })
    }

    fn cast(&mut self, family: Wanted) -> Option<Written> {
        let (arg, ty) = (self.argument(family), *TYPES.choose(self.rng)?);
        // Odd texts are read as dates and intervals by a test of their own.
        if arg.expr.ty() == Type::Text && is_temporal(ty) {
            return None;
        }
        Some(Written { expr: arg.expr.cast(ty).ok()?, sql: format!("CAST({} AS {ty})", arg.sql) })
    }
}

fn is_temporal(ty: Type) -> bool {
    ty.is_moment() || matches!(ty, Type::Interval | Type::Time)
}

pub fn call_sql(function: &Function, args: &[Written]) -> String {
    let sql: Vec<&str> = args.iter().map(|arg| arg.sql.as_str()).collect();
    match (function, function.operator()) {
        (_, Some(symbol)) => format!("({} {symbol} {})", sql[0], sql[1]),
        (Function::Not | Function::Negate, _) => format!("({} {})", function.name(), sql[0]),
        (Function::IsNull, _) => format!("({} IS NULL)", sql[0]),
        (Function::In(members), _) => {
            format!("({} IN ({}))", sql[0], members.iter().map(|member| member.to_sql(args[0].expr.ty())).join(", "))
        }
        (Function::Case, _) => {
            let branches = sql.chunks_exact(2).map(|branch| format!("WHEN {} THEN {}", branch[0], branch[1])).join(" ");
            format!("CASE {branches} ELSE {} END", sql[sql.len() - 1])
        }
        (Function::MakeArray, _) => format!("ARRAY[{}]", sql.join(", ")),
        (Function::Element | Function::Slice, _) => format!("({})[{}]", sql[0], sql[1..].join(":")),
        (Function::Quantified { test, is_for_all }, _) => {
            format!("({} {} {} ({}))", sql[0], test.name(), if *is_for_all { "ALL" } else { "ANY" }, sql[1])
        }
        (Function::Extract, _) => format!("pg_catalog.extract({})", sql.join(", ")),
        _ => format!("{}({})", function.name(), sql.join(", ")),
    }
}
