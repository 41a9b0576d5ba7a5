//! Each row of the table of functions, held to what PostgreSQL and we compute from the edges of every type that it takes.

use exact::{Bounds, Code, Column, Expr, Function, Type, Value};
use itertools::Itertools;
use rand::prelude::*;

use crate::generate::{self, FIELDS, PATTERNS, TYPES, UNITS, Written, call_sql};
use crate::nested;
use crate::postgresql::{Referee, rounds};

/// Calls of more than two arguments are tried with these alone.
const COMMON_TYPES: [Type; 7] =
    [Type::Bool, Type::Int4, Type::Numeric, Type::Float8, Type::Text, Type::Timestamp, Type::Interval];
const CALLS_A_ROUND: usize = 8;
const WORDS: &[&str] = &["UTC", "Europe/Paris", "(", "(b)", "\\", "i", "g", "YYYY", "2026"];

/// Those that PostgreSQL lacks are held to our own results alone.
pub fn is_our_own(function: &Function) -> bool {
    use Function::*;
    matches!(function, Draw | Canonical | OnlyRow | Root | Hash | Spelled | Place | Unpadded | Padded | Fails)
        || matches!(function, RowToJson | JsonElements | JsonPairs | JsonKeyAt | JsonValueAt | FromJson(_))
        || matches!(function, NotNull(_) | Presumed(_) | Varchar { .. })
}

pub fn functions() -> Vec<Function> {
    let members = [vec![Value::Int(1)], vec![Value::Int(1), Value::Null]].map(|list| Function::In(list.into()));
    let checks = [Function::NotNull("c".into()), Function::Presumed("".into())];
    let varchars = [false, true].map(|cut| Function::Varchar { chars: 2, cut });
    let tests = [(Function::Equal, false), (Function::Less, true), (Function::Like, false)];
    let quantified = tests.map(|(test, is_for_all)| Function::Quantified { test: test.into(), is_for_all });
    let conversions = [Type::Int4, Type::Jsonb, Type::Text.declared_array()].map(Function::FromJson);
    let holding = members.into_iter().chain(checks).chain(varchars).chain(quantified).chain(conversions);
    Function::PLAIN.iter().cloned().chain(holding).collect()
}

fn all_types() -> Vec<Type> {
    TYPES.iter().copied().chain([Type::Float4, Type::Float8]).unique().collect()
}

fn column(place: usize, ty: Type) -> Expr {
    Column { id: place as u32, ty }.into()
}

/// A cast's last type is its result's.
pub fn call(function: &Function, mut args: Vec<Expr>) -> Option<Expr> {
    match (function, &args[..]) {
        (Function::Cast, [_, to]) => Some(to.ty()).and_then(|to| args.remove(0).cast(to).ok()),
        (Function::In(_), [arg]) | (Function::OnlyRow, [arg, _]) if !arg.ty().is_integer() => None,
        (Function::Spelled, [_, places @ ..]) if places.iter().any(|place| place.ty() != Type::Text) => None,
        (Function::Place, [_, order @ ..]) if order.iter().any(|it| it.literal().is_none_or(Value::is_null)) => None,
        // Only the planner makes it, and without the binder's help.
        (Function::Fails, [_]) => Some(Expr::Call { function: Function::Fails, args, ty: Type::Bool }),
        // The binder spells these otherwise, or gives them no other number of arguments.
        (Function::Case, [_]) | (Function::Like | Function::ILike, [_, _, _]) => None,
        (Function::And | Function::Or, args) if args.len() != 2 => None,
        _ => Expr::call(function.clone(), args).ok(),
    }
}

pub fn typed_call(function: &Function, types: &[Type]) -> Option<Expr> {
    let argument = |(place, ty): (usize, &Type)| if *ty == Type::Bool { true.into() } else { column(place, *ty) };
    call(function, types.iter().enumerate().map(argument).collect())
}

/// Those of one or two arguments have types among the `few`, and the others among the `many`.
pub fn signatures(function: &Function, few: &[Type], many: &[Type]) -> Vec<Vec<Type>> {
    let of_length =
        |length| std::iter::repeat_n(if length > 2 { many } else { few }.to_vec(), length).multi_cartesian_product();
    let longest = [vec![Type::Int4; 5], vec![Type::Float8]].concat();
    (1..=4)
        .flat_map(of_length)
        .chain((*function == Function::MakeTimestamp).then_some(longest))
        .filter(|types| typed_call(function, types).is_some())
        .collect()
}

fn edges(ty: Type) -> &'static [&'static str] {
    match ty {
        Type::Int2 => &["0", "-1", "32767", "-32768"],
        Type::Int4 => &["0", "-1", "2147483647", "-2147483648"],
        Type::Int8 => &["0", "-1", "9223372036854775807", "-9223372036854775808"],
        Type::Float4 => &["0", "-1", "3e38", "1e-44", "NaN", "Infinity"],
        Type::Float8 => &["0", "-1", "1e308", "1e-320", "NaN", "-Infinity"],
        Type::Date => &["4000-01-01 BC", "5874897-12-31"],
        Type::Timestamp | Type::Timestamptz => &["4000-01-01 BC", "294000-12-31 23:59:59"],
        Type::Interval => &["0", "178000000 years", "-2147483648 days", "2562047788 hours"],
        _ if ty.is_numeric() => &["0", "0.5", "-0.5"],
        _ => &[],
    }
}

fn value(rng: &mut StdRng, ty: Type) -> Value {
    match rng.random_range(0..10) {
        0 => Value::Null,
        _ if nested::is_among_them(ty) => nested::value(rng, ty),
        1..4 if let Some(edge) = edges(ty).choose(rng) => Value::parse(edge, ty).unwrap(),
        1..6 if ty == Type::Text => {
            Value::Text((*[UNITS, FIELDS, PATTERNS, WORDS].choose(rng).unwrap().choose(rng).unwrap()).into())
        }
        _ => generate::value(rng, ty, if ty.is_numeric() { 40 } else { 3 }),
    }
}

/// What the table has said of a call, and its outcome belies.
fn belied(expr: &Expr, function: &Function, values: &[Value], is_null: Result<bool, ()>) -> Option<&'static str> {
    let of_column = |column: Column| Bounds { nullable: values[column.id as usize].is_null(), ..Bounds::ANY };
    let args = if *function == Function::Cast { &values[..1] } else { values };
    match is_null {
        Err(()) if !expr.can_fail() => Some("cannot fail"),
        Ok(true) if !expr.bounds(&of_column).nullable => Some("is not NULL"),
        Ok(false) if function.is_strict() && args.iter().any(Value::is_null) => Some("is strict"),
        _ => None,
    }
}

fn check(referee: &mut Referee, rng: &mut StdRng, function: &Function, types: &[Type]) {
    let values = types.iter().map(|ty| value(rng, *ty)).collect_vec();
    // Some calls can fail only with other constants.
    let argument = |(place, (value, ty)): (usize, (&Value, &Type))| Written {
        expr: if rng.random() { Expr::Literal(value.clone(), *ty) } else { column(place, *ty) },
        sql: format!("c{place}"),
    };
    let args = values.iter().zip(types).enumerate().map(argument).collect_vec();
    let Some(expr) = call(function, args.iter().map(|arg| arg.expr.clone()).collect()) else { return };
    let sql = if *function == Function::Cast { format!("c0::{}", types[1]) } else { call_sql(function, &args) };
    let spelled = |(place, (value, ty)): (usize, (&Value, &Type))| format!("({})::{ty} AS c{place}", value.to_sql(*ty));
    let query = format!(
        "SELECT {sql} FROM (SELECT {} OFFSET 0) t",
        values.iter().zip(types).enumerate().map(spelled).join(", ")
    );

    let ours = expr.evaluate_row(&|column| values[column.id as usize].clone());
    let is_refused = ours.as_ref().is_err_and(|error| error.code == Code::UNSUPPORTED);
    let mut claim = belied(&expr, function, &values, ours.as_ref().map(Value::is_null).map_err(drop));
    let mut outcome = format!("we: {ours:?}");
    if claim.is_none() && !is_our_own(function) && !is_refused {
        let theirs = referee.attempt(&query);
        // A range's brackets give a syntax error when they are computed.
        let our_code = ours.as_ref().err().map_or("", |error| error.code.as_str());
        claim = match theirs.split_once(": ") {
            Some((ty, _)) if ty != expr.ty().name() => Some("has another type"),
            None if theirs.starts_with("42") && (theirs != our_code || theirs != "42601") => Some("takes these types"),
            shown => belied(&expr, function, &values, shown.map(|(_, value)| value == "NULL").ok_or(())),
        };
        outcome = format!("PostgreSQL: {theirs}");
    }
    referee
        .differences
        .extend(claim.map(|claim| format!("{query}\n    the table says that it {claim}\n    {outcome}")));
}

#[test]
fn every_row_holds() {
    let mut referee = Referee::start();
    for function in functions() {
        let families = [signatures(&function, &all_types(), &COMMON_TYPES), nested::signatures(&function)];
        assert!(families.iter().any(|signatures| !signatures.is_empty()), "no call of {function:?} was tried");
        let known = referee.differences.len();
        for seed in rounds() {
            let rng = &mut StdRng::seed_from_u64(seed);
            for (signatures, calls) in families.iter().zip([CALLS_A_ROUND, 2]).filter(|(all, _)| !all.is_empty()) {
                for _ in 0..calls {
                    let types = signatures.choose(rng).unwrap();
                    check(&mut referee, rng, &function, types);
                }
            }
        }
        referee.differences.truncate(known + 2);
    }
    referee.finish();
}
