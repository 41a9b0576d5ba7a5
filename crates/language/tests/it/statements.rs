//! Our own statements, and the errors that name a mistake.

use exact::{Type, Value};
use language::{Action, Argument, Binder, Command, Domain, Format, parse};

use crate::{capture, check, tables};

#[test]
fn a_bare_select_is_only_a_scan_of_what_any_other_would_give() {
    let bind = |text: &str| {
        let Command::Select { select, .. } = parse(text)?.remove(0).command else { panic!("{text} is no query") };
        Binder::new(&tables(), &[]).query(&select).map(|query| (select.relations(), query.fields, query.plan))
    };
    for name in ["a", "B", "\"a\"", "\"A\"", "nope", "public.a"] {
        let (bare, other) = (format!("select * from {name};"), format!("select * from {name} offset null"));
        let outline = |text| bind(text).map(|(relations, fields, plan)| (relations, fields, plan.sources()));
        assert_eq!(outline(&bare), outline(&other));
    }
    assert!(bind("SELECT * FROM a").unwrap().2.inputs().is_empty());
}

#[test]
fn an_error_has_its_code_and_points_at_its_cause() {
    // The caret stands before the character at fault.
    for (code, marked) in [
        ("42601", "SELECT 'é';\nSELECT 1 ^2 3"),
        ("42601", "WHAT IF (UPDATE a SET k = 1) ^DELETE"),
        ("42601", "SET ^$n = 1"),
        ("42703", "SELECT id,\n  ^kk FROM a"),
        ("42703", "WHAT IF (UPDATE a SET ^nope = 1) SELECT 1"),
        ("42803", "SELECT sum(x), ^x FROM a"),
        ("42804", "WHAT IF (UPDATE a SET k = ^s) SELECT 1"),
        ("42P01", "CREATE CAPTURE q AS SELECT 1 ALLOW (DELETE FROM ^nope)"),
        ("42P02", "CREATE CAPTURE q AS SELECT ^$n"),
        ("42701", "CREATE TABLE t (x text, ^x date)"),
        ("22003", "WHAT IF (UPDATE a SET x = ^10000 WHERE false) SELECT 1"),
        ("22001", "INSERT INTO a (id, s) VALUES (1, ^'long')"),
        ("22023", "CREATE CAPTURE q AS SELECT 1 ALLOW (SET $n int DEFAULT ^0 BETWEEN 1 AND 3)"),
        ("0A000", "CREATE TABLE t (x ^interval)"),
        ("0A000", "WHAT IF (UPDATE a SET k = 1 ^RETURNING k) TABLE a"),
        ("0A000", "SELECT ^bit_and(k) OVER () FROM a"),
        ("42P20", "SELECT 1 FROM a WHERE ^rank() OVER () = 1"),
        ("0A000", "SELECT ^random()"),
        (
            "0A000",
            "SELECT ^first_value(k) OVER (ORDER BY x ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING EXCLUDE TIES) FROM a",
        ),
        ("WI001", "WHAT IF (SET ^$nope = 1) SELECT 1"),
    ] {
        let error = check(&marked.replace('^', ""), &[]).expect_err(marked);
        let position = marked.chars().position(|c| c == '^').map(|at| at as u32 + 1);
        assert_eq!((error.code.as_str(), error.position), (code, position), "{marked}: {error}");
        assert!(code != "WI001" || error.hint.is_some(), "{marked}");
    }
}

#[test]
fn a_capture_computes_with_floats_but_does_not_add_them_up() {
    capture("CREATE CAPTURE q AS SELECT f, count(f), max(f * 2), sum(f::numeric) FROM a WHERE f > 0 GROUP BY 1")
        .unwrap();
    for query in ["SELECT sum(f) FROM a", "SELECT sum(f) OVER () FROM a", "SELECT avg(k * f) FROM a"] {
        assert_eq!(capture(&format!("CREATE CAPTURE q AS {query}")).unwrap_err().code.as_str(), "0A000", "{query}");
    }
}

#[test]
fn allow_declares_classes_and_parameters() {
    let text = "CREATE CAPTURE q AS SELECT k FROM a ALLOW (
        UPDATE a SET k IN (1, '2'), x BY (s) WHERE id < 5; DELETE FROM public.b;; SET $N int DEFAULT -1 IN (-1, 2);)";
    let declaration = capture(text).unwrap().declaration;
    let [update, delete] = &declaration.classes[..] else { panic!("{declaration:?}") };
    assert_eq!(update.text, "UPDATE a SET k IN (1, '2'), x BY (s) WHERE id < 5");
    assert_eq!(
        update.action,
        Action::Update(vec![(1, Domain::List(vec![Value::Int(1), Value::Int(2)])), (2, Domain::Any)])
    );
    assert_eq!((&update.by[..], &delete.by[..]), (&[3][..], &[0, 1, 2][..]));
    assert_eq!((&*declaration.parameters[0].name, &declaration.parameters[0].default), ("n", &Value::Int(-1)));
    assert_eq!(Vec::from_iter(declaration.tables.keys()), ["a", "b"]);
}

#[test]
fn inserted_rows_get_defaults_and_are_rounded() {
    let Command::Insert(insert) = parse("INSERT INTO a (s, id) VALUES (DEFAULT, 2.5)").unwrap().remove(0).command
    else {
        panic!()
    };
    let tables = tables();
    let row = Binder::new(&tables, &[]).insert(&insert).unwrap().remove(0);
    let shown: Vec<_> =
        row.iter().zip(&tables["a"].columns).filter_map(|(value, column)| value.to_text(column.ty)).collect();
    assert_eq!(shown, ["3", "1.01"]);
    assert_eq!(check("INSERT INTO a (k) VALUES (1)", &[]).unwrap_err().code.as_str(), "23502");
}

#[test]
fn placeholders_take_their_types_from_their_places() {
    let text = "WHAT IF (UPDATE a SET x = x * $1 WHERE id IN ($2, 3); SET $n = $3; INSERT INTO a VALUES ($4)) \
                SELECT $5 FROM a LIMIT $6";
    let types = check(text, &vec![Argument::Pending(None); 6]).unwrap();
    assert_eq!(types, [Type::Numeric, Type::Int4, Type::Date, Type::Int4, Type::Text, Type::Int8]);
}

#[test]
fn relations_leave_out_with_queries() {
    let text =
        "WITH a AS (SELECT * FROM a), w AS (SELECT * FROM a, v) SELECT (SELECT 1 FROM w, whatif.nodes) FROM public.b";
    assert_eq!(Vec::from_iter(parse(text).unwrap()[0].relations()), ["a", "b", "v", "whatif.nodes"]);
}

#[test]
fn copy_takes_old_and_new_options() {
    for options in ["WITH CSV HEADER DELIMITER AS ';' NULL 'x'", "(FORMAT 'csv', HEADER on, DELIMITER ';', NULL 'x')"] {
        let Command::CopyFrom(copy) = parse(&format!("COPY a (k) FROM STDIN {options}")).unwrap().remove(0).command
        else {
            panic!()
        };
        let given = copy.options;
        assert_eq!(
            (given.format, given.header, given.delimiter, given.null.as_deref().unwrap()),
            (Format::Csv, language::Header::Present, b';', "x")
        );
    }
}
