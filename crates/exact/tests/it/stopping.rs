//! No call can keep a thread for long: it is refused, or it can be stopped midway.

use std::time::Duration;

use exact::{Code, Column, Expr, Function, Type, Value, Vector};
use governor::Scope;

fn repeated(text: &str, count: usize) -> Expr {
    Expr::Literal(Value::Text(text.repeat(count).into()), Type::Text)
}

fn fold(function: Function, args: Vec<Expr>) -> exact::Result<Expr> {
    Expr::call(function, args)?.simplify()
}

#[test]
fn a_call_that_would_take_hours_is_stopped_midway() {
    let text = || repeated("a", 10_000_000);
    let late_match = |last: &str| Expr::Literal(Value::Text(("b".repeat(10_000_000) + last).into()), Type::Text);
    let pattern = Expr::Literal(Value::Text(format!("%{}b%", "_".repeat(1_000_000)).into()), Type::Text);
    let noise = (0..4_000_000_u64)
        .map(|n| if n.wrapping_mul(n).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 63 == 0 { 'a' } else { 'b' });
    let noise = Expr::Literal(Value::Text(String::from_iter(noise).into()), Type::Text);
    for (function, args) in [
        (Function::RegexLike, vec![noise, repeated("a([ab]{250}){10}[^ab]", 1)]),
        (Function::Translate, vec![text(), late_match("c"), repeated("c", 1)]),
        (Function::Trim, vec![text(), late_match("a")]),
        (Function::Like, vec![text(), pattern]),
    ] {
        let scope = Scope::new(Default::default());
        std::thread::scope(|threads| {
            let call = threads.spawn(|| scope.run(|| fold(function, args)));
            std::thread::sleep(Duration::from_millis(200));
            scope.abandon();
            assert!(call.join().unwrap().is_err());
        });
    }
}

#[test]
fn a_replacement_searches_once_however_many_groups_it_names() {
    let args = vec![repeated("a", 1_000_000), repeated("(b*)(a*)", 1), repeated(r"\1", 1_000_000)];
    assert_eq!(fold(Function::RegexReplace, args).unwrap().literal(), Some(&Value::Text("".into())));
}

#[test]
fn values_do_not_grow_without_bound() {
    let huge = || Expr::number("1e100000").unwrap();
    assert_eq!(fold(Function::Multiply, vec![huge(), huge()]).err().map(|error| error.code), Some(Code::OUT_OF_RANGE));
    let long = || repeated("a", 10_000_000);
    for (function, args) in [
        (Function::Append, vec![long(), long()]),
        (Function::Replace, vec![long(), repeated("a", 1), repeated("a", 2)]),
        (Function::Concat, vec![long(), long()]),
    ] {
        let made = Expr::call(function, args).unwrap().evaluate_row(&|_| Value::Null);
        assert_eq!(made.err().map(|error| error.code), Some(Code::new(b"54000")));
    }
    let column = Expr::Column(Column { id: 0, ty: Type::Text });
    let texts = Vector::from_values(&[long().literal().unwrap().clone()], Type::Text);
    let made = Expr::call(Function::Append, vec![column.clone(), column]).unwrap().evaluate(1, &|_| texts.clone());
    assert_eq!(made.err().map(|error| error.code), Some(Code::new(b"54000")));
}

#[test]
fn only_a_large_copy_is_stopped() {
    let doubled = |times| (0..times).fold(Expr::from(true), |expr, _| Expr::all([expr.clone(), expr]));
    for (expr, is_stopped) in [(doubled(4), false), (doubled(12), true)] {
        let scope = Scope::new(Default::default());
        let copy = scope.run(|| {
            scope.abandon();
            expr.clone()
        });
        assert_eq!(copy.is_err(), is_stopped);
    }
}
