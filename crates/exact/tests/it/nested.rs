//! JSON, arrays, ranges and `character`: every call that takes or gives one is held to PostgreSQL by its value, and its kernel to its definition.

use exact::{Code, Column, Expr, Function, Type, Value, Vector};
use itertools::Itertools;
use rand::prelude::*;

use crate::functions::{self, is_our_own};
use crate::generate::{self, TYPES, Written, call_sql};
use crate::postgresql::{Referee, rounds};

const KEYS: [&str; 9] = ["a", "b", "ab", "0", "1", "-1", "é", "", "a|\u{1}\\\u{2}\""];
const NUMBERS: [&str; 14] = [
    "0",
    "-0.0",
    "1",
    "1.0",
    "1.00",
    "10",
    "-1",
    "-1.50",
    "-1.5",
    "0.001",
    "2E2",
    "1.5e-30",
    "-12e70",
    "123456789.000000001",
];
const ROWS: usize = 20;

pub fn types() -> Vec<Type> {
    let members = TYPES.iter().copied().chain([Type::Float4, Type::Float8, Type::Json, Type::Jsonb, Type::BPCHAR]);
    let arrays = members.filter_map(Type::array).chain([Type::decimal(Some(4), 3).declared_array()]);
    let others = [Type::Json, Type::Jsonb, Type::BPCHAR, Type::Character(3), Type::Character(4)];
    others.into_iter().chain(Type::ranges()).chain(arrays).unique().collect()
}

pub fn is_among_them(ty: Type) -> bool {
    ty.is_nested() || ty.is_coded()
}

/// Its bounds are often equal to one another's, or neighbours.
fn range(rng: &mut StdRng, ty: Type) -> Value {
    let bounds: &[&str] = match ty.innermost() {
        Type::Numeric => &["", "-1.5", "0", "1", "1.0", "1.00", "2.5", ""],
        of if of.is_integer() => &["", "-11", "-1", "0", "1", "2", "10", ""],
        Type::Date => &["", "0044-03-15 BC", "2026-02-27", "2026-02-28", "2026-03-01", ""],
        _ => &["", "1969-12-31 23:59:59.5", "2026-03-01", "2026-03-01 00:00:00.000001", ""],
    };
    let lower = rng.random_range(0..bounds.len() - 1);
    let upper = rng.random_range(lower.max(1)..bounds.len());
    let (open, close) = (['[', '('].choose(rng).unwrap(), [']', ')'].choose(rng).unwrap());
    Value::parse(&format!("{open}{},{}{close}", bounds[lower], bounds[upper]), ty).unwrap()
}

fn json(rng: &mut StdRng, depth: u32) -> String {
    let string = |rng: &mut StdRng| {
        Value::Text((*KEYS.choose(rng).unwrap()).into()).to_json(Type::Text, Default::default()).unwrap()
    };
    let (count, comma) = (rng.random_range(0..4), *[",", " ,\n "].choose(rng).unwrap());
    match rng.random_range(0..if depth == 0 { 4 } else { 10 }) {
        0 => (*["null", "true", "false"].choose(rng).unwrap()).into(),
        1 => string(rng),
        2 | 3 => (*NUMBERS.choose(rng).unwrap()).into(),
        4..7 => format!("[{}]", (0..count).map(|_| json(rng, depth - 1)).join(comma)),
        _ => format!("{{ {}}}", (0..count).map(|_| format!("{}: {}", string(rng), json(rng, depth - 1))).join(comma)),
    }
}

/// From so few that they often meet.
pub fn value(rng: &mut StdRng, ty: Type) -> Value {
    let read = |rng: &mut StdRng, texts: &[&str]| Value::parse(texts.choose(rng).unwrap(), ty).unwrap();
    match ty {
        _ if rng.random_ratio(1, 12) => Value::Null,
        Type::Json | Type::Jsonb => Value::parse(&json(rng, 2), ty).unwrap(),
        _ if let Some(member) = ty.member() => {
            Value::array((0..rng.random_range(0..4)).map(|_| value(rng, member)), member).unwrap()
        }
        Type::Range(_) => range(rng, ty),
        Type::Character(_) => read(rng, &["", " ", "a", "a ", "a           ", "a\t", " a", "é|", "é| ", "1", "a b"]),
        Type::Text if rng.random_ratio(1, 8) => read(rng, &["a ", "[]", "(]", "[1,2]", "empty"]),
        Type::Text if rng.random_ratio(3, 4) => read(rng, &KEYS),
        Type::Int2 | Type::Int4 | Type::Int8 => Value::Int(rng.random_range(-2..4)),
        Type::Numeric => read(rng, &NUMBERS),
        Type::Float4 | Type::Float8 => read(rng, &["0", "-0", "1.5", "-1.5", "1e20", "NaN", "-Infinity"]),
        Type::Interval => read(rng, &["1 month", "30 days", "720 hours", "-1 day", "0"]),
        _ => generate::value(rng, ty, 1),
    }
}

/// Those that take or give one of these types.
pub fn signatures(function: &Function) -> Vec<Vec<Type>> {
    let scalars = [Type::Bool, Type::Int2, Type::Int4, Type::Numeric, Type::Float8, Type::Text, Type::Timestamptz];
    let scalars = [&scalars[..], &[Type::Date, Type::Timestamp]].concat();
    let many =
        [Type::Bool, Type::Int4, Type::Text, Type::Jsonb, Type::Text.declared_array(), Type::Int4.declared_array()];
    let mut all = functions::signatures(function, &[&types()[..], &scalars].concat(), &many);
    let gives_one =
        |types: &[Type]| functions::typed_call(function, types).is_some_and(|call| is_among_them(call.ty()));
    all.retain(|types| types.iter().copied().any(is_among_them) || gives_one(types));
    // The binder keeps the spaces for these, and cuts a text before it is cast to a length.
    all.retain(|types| match function {
        Function::Like | Function::ILike | Function::OctetLength => !types[0].is_character(),
        Function::Quantified { test, .. } => test.is_comparison() || !types[0].is_character(),
        Function::Cast => !matches!(types[1], Type::Character(1..)),
        _ => true,
    });
    // The binder refuses these for `json`, whose bytes only plans compare.
    let compares = function.is_comparison()
        || matches!(function, Function::Same | Function::NullIf | Function::Greatest | Function::Least);
    all.retain(|types| !compares || types.iter().all(|ty| ty.is_comparable()));
    all.retain(|types| function.clone().overload(&types.iter().copied().map(Some).collect_vec()) == *function);
    all
}

#[test]
fn calls_give_what_postgresql_gives() {
    let mut referee = Referee::start();
    for function in functions::functions() {
        let (signatures, known) = (signatures(&function), referee.differences.len());
        for seed in rounds().filter(|_| !signatures.is_empty()) {
            let rng = &mut StdRng::seed_from_u64(seed);
            // Most of what there is to get wrong is in `jsonb`.
            let of_jsonb =
                signatures.iter().filter(|types| types[0] == Type::Jsonb).choose(rng).filter(|_| rng.random());
            let types = of_jsonb.unwrap_or_else(|| signatures.choose(rng).unwrap());
            check(&mut referee, rng, &function, types);
        }
        referee.differences.truncate(known + 2);
    }
    referee.finish();
}

fn check(referee: &mut Referee, rng: &mut StdRng, function: &Function, types: &[Type]) {
    let mut table = types.iter().map(|ty| (0..ROWS).map(|_| value(rng, *ty)).collect_vec()).collect_vec();
    let mut args = vec![];
    for (id, (values, ty)) in table.iter_mut().zip(types).enumerate() {
        let is_constant = rng.random_ratio(1, 3);
        *values = if is_constant { vec![values[0].clone(); ROWS] } else { values.clone() };
        let expr =
            if is_constant { Expr::Literal(values[0].clone(), *ty) } else { Column { id: id as u32, ty: *ty }.into() };
        args.push(Written { expr, sql: format!("c{id}") });
    }
    let Some(call) = functions::call(function, args.iter().map(|arg| arg.expr.clone()).collect()) else { return };
    let by_rows =
        (0..ROWS).map(|row| call.evaluate_row(&|column| table[column.id as usize][row].clone())).collect_vec();

    let sound = (0..ROWS as u32).filter(|row| by_rows[*row as usize].is_ok()).collect_vec();
    let input = |column: Column| Vector::from_values(&table[column.id as usize], column.ty).take(&sound);
    let vector = call.evaluate(sound.len(), &input).unwrap_or_else(|error| panic!("{call}: {error}"));
    let expected = by_rows.iter().flatten().cloned().collect_vec();
    assert_eq!(Vector::from_arrow(&vector.to_arrow(), call.ty()).values().collect_vec(), expected, "{call}");
    let bounds = call.bounds(&|column| input(column).bounds());
    let is_within = |value: &Value| {
        bounds.range.as_ref().is_none_or(|(min, max)| min.compare(value).is_le() && max.compare(value).is_ge())
    };
    assert!(expected.iter().all(|value| if value.is_null() { bounds.nullable } else { is_within(value) }), "{call}");
    assert!(sound.len() == ROWS || call.can_fail(), "{call}");

    let sql = if *function == Function::Cast { format!("c0::{}", types[1]) } else { call_sql(function, &args) };
    for (row, ours) in by_rows.into_iter().enumerate().take(if is_our_own(function) { 0 } else { 5 }) {
        let mut spelled =
            types.iter().enumerate().map(|(id, ty)| format!("({})::{ty} AS c{id}", table[id][row].to_sql(*ty)));
        if !ours.as_ref().is_err_and(|error| error.code == Code::UNSUPPORTED) {
            referee.compare(&format!("SELECT {sql} FROM (SELECT {} OFFSET 0) t", spelled.join(", ")), ours, call.ty());
        }
    }
}

/// A vector of few different values has a function computed once for each.
#[test]
fn calls_never_see_what_lies_under_a_null() {
    const MANY_ROWS: usize = 64;
    let rng = &mut StdRng::seed_from_u64(0);
    for function in functions::functions() {
        for types in signatures(&function).choose_multiple(rng, 12) {
            let varying = rng.random_range(0..types.len());
            let few = [Value::Null, value(rng, types[varying]), value(rng, types[varying])];
            let args = types.iter().enumerate().map(|(place, ty)| match place == varying {
                true => Column { id: 0, ty: *ty }.into(),
                false => Expr::Literal(value(rng, *ty), *ty),
            });
            let Some(call) = functions::call(&function, args.collect()) else { continue };
            let Ok(results) = few.iter().map(|it| call.evaluate_row(&|_| it.clone())).collect::<Result<Vec<_>, _>>()
            else {
                continue;
            };
            let rows = (0..MANY_ROWS as u32).map(|row| row % 3).collect_vec();
            let vector = call.evaluate(MANY_ROWS, &|column| Vector::from_values(&few, column.ty).take(&rows)).unwrap();
            assert_eq!(
                vector.values().collect_vec(),
                results.into_iter().cycle().take(MANY_ROWS).collect_vec(),
                "{call}"
            );
        }
    }
}

/// Keys, sorts and shards go by these bytes and hashes alone.
#[test]
fn canonical_bytes_sort_as_the_values_do() {
    let mut referee = Referee::start();
    for (ty, seed) in types().into_iter().filter(|ty| ty.is_comparable()).chain([Type::Jsonb; 20]).zip(0..) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let values = (0..60).map(|_| value(rng, ty)).filter(|value| !value.is_null()).collect_vec();
        let canonical = Expr::call(Function::Canonical, vec![Column { id: 0, ty }.into()]).unwrap();
        let vector = Vector::from_values(&values, ty);
        let keys = canonical.evaluate(values.len(), &|_| vector.clone()).unwrap();
        let keys = keys.values().map(|key| key.to_text(Type::Text)).collect_vec();
        let ranks = keys.iter().map(|key| keys.iter().filter(|other| *other < key).count() + 1).join(" ");
        let rows =
            values.iter().enumerate().map(|(place, value)| format!("({place}, {})", value.to_sql(ty))).join(", ");
        let ranked = format!("SELECT place, rank() OVER (ORDER BY v) FROM (VALUES {rows}) t(place, v)");
        let query = format!("SELECT string_agg(rank::text, ' ' ORDER BY place) FROM ({ranked}) t");
        referee.compare(&query, Ok(Value::Text(ranks.into())), Type::Text);
        let hashes = vector.hashes();
        for (a, b) in (0..values.len()).tuple_combinations() {
            assert_eq!(values[a].compare(&values[b]), keys[a].cmp(&keys[b]));
            assert!(keys[a] != keys[b] || hashes[a] == values[b].stable_hash());
        }
        for value in values {
            let spelled = Expr::call(Function::Spelled, vec![Expr::Literal(value.clone(), ty)]);
            assert!(
                spelled
                    .into_iter()
                    .all(|text| text.unspelled(ty).unwrap().evaluate_row(&|_| Value::Null) == Ok(value.clone()))
            );
        }
    }
    referee.finish();
}

#[test]
fn texts_and_binary_forms_are_postgresql_s() {
    const JSON: &str = r#"|{|[1,]|01|1.|.5|+1|1e|-|"a|"\x"|"\u00"|"\u0000"|"\ud83d"|"\ud83d\ude00"|"\ude00x"|tru|truex|1 2|{"a" 1}|{a: 1}|'a'|NaN| 1 |1e131071|1e131072|1e-16384|-0|-0.0e-2|{"b": 1, "a": 2, "b": 3}|"\/\b\u007f""#;
    const ARRAYS: &str = r#"{}| { } |{a, b c ,NULL,"NULL",nULL}|{"a\"b",\,,a\ }|{a,}|{,}|{"a"b}|{a"b"}|{a|a|{a}x|{""}|[1:2]={a,b}|[2]={a,b}|[1:3]={a,b}|"#;
    const RANGES: &str = r#" EMPTY |emptyx|[1,2]| ( 1 , 2 ) |[,]|["1",\2)|["",2)|[ ,2)|[1,2|[1,2,3]|[2,1]|(1,1]|[1]|1,2|[1,2]x|["1,2]|[1,2147483647]|"#;
    let mut referee = Referee::start();
    let ranges = Type::ranges().filter(|ty| ty.innermost().is_number()).map(|ty| (ty, RANGES));
    let others = [(Type::Json, JSON), (Type::Jsonb, JSON), (Type::Text.declared_array(), ARRAYS)];
    for (ty, texts) in others.into_iter().chain(ranges) {
        for text in texts.split('|') {
            referee.compare(&format!("SELECT $${text}$$::{ty}"), Value::parse(text, ty), ty);
        }
    }
    let rng = &mut StdRng::seed_from_u64(0);
    for ty in types().repeat(8) {
        let (value, mut ours) = (value(rng, ty), Vec::new());
        let send = match ty {
            Type::Array(_) => "array_".to_owned(),
            Type::Range(_) => "range_".to_owned(),
            Type::Character(_) => "bpchar".to_owned(),
            _ => format!("{ty}_"),
        };
        let hex = value.write_binary(ty, &mut ours).then(|| ours.iter().map(|byte| format!("{byte:02x}")).join(""));
        let query = format!("SELECT encode({send}send({}), 'hex')", value.to_sql(ty));
        referee.compare(&query, Ok(hex.map_or(Value::Null, |hex| Value::Text(hex.into()))), Type::Text);
        assert!(value.is_null() || Value::from_binary(&ours, ty) == Ok(value));
    }
    referee.finish();
}

#[test]
fn a_value_has_limits_on_its_depth_and_size() {
    let nested = |depth: usize| "[".repeat(depth) + &"]".repeat(depth);
    let code = |outcome: exact::Result<Value>| outcome.unwrap_err().code.as_str().to_owned();
    for ty in [Type::Json, Type::Jsonb] {
        let deepest = Value::parse(&nested(1000), ty).unwrap();
        assert_eq!(deepest.to_text(ty).unwrap(), nested(1000));
        assert_eq!([1001, 1_000_000].map(|depth| code(Value::parse(&nested(depth), ty))), ["54001"; 2]);
        let wrap = Function::named(&format!("{ty}_build_array")).unwrap();
        assert_eq!(
            code(Expr::call(wrap, vec![Expr::Literal(deepest, ty)]).unwrap().evaluate_row(&|_| Value::Null)),
            "54001"
        );
        assert_eq!(code(Value::parse(&format!("\"{}\"", "a".repeat(1 << 24)), ty)), "54000");
    }
    // A number counts with the zeros that it would show.
    let huge = ["1e131000"; 130].join(",");
    assert_eq!(code(Value::parse(&format!("[{huge}]"), Type::Jsonb)), "54000");
}
