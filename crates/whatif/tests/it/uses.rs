//! What a statement reads through its functions, views and scenarios counts as what it names does: for rights, and for transactions.

use bench::{Connection, Service};

use crate::WHATIF;
use crate::access::refusal;
use crate::raw::{self, Raw};
use crate::rights::{Company, assert_denied, company, value};

#[test]
fn a_refresh_takes_no_definition_that_the_captures_owner_may_not_use() {
    let Company { mut admin, mut ann, mut bob, service: _service } = company(1);
    admin.execute("CREATE FUNCTION price(x numeric) RETURNS numeric RETURN x + 1").unwrap();
    admin.execute("CREATE VIEW priced AS SELECT price(spent) FROM customers").unwrap();
    admin.execute("GRANT SELECT ON customers, priced TO ann, bob").unwrap();
    ann.execute("CREATE CAPTURE public.hers AS SELECT sum(price) FROM priced; GRANT SELECT ON hers TO bob").unwrap();
    admin.execute("CREATE OR REPLACE FUNCTION price(x numeric) RETURNS numeric RETURN x + 2").unwrap();
    for right in ["SELECT ON priced FROM ann", "EXECUTE ON FUNCTION price FROM PUBLIC"] {
        admin.execute(&format!("REVOKE {right}")).unwrap();
        assert_denied(&mut ann, &["REFRESH CAPTURE hers"]);
        assert_denied(&mut admin, &["REFRESH CAPTURE hers"]);
        admin.execute(&format!("GRANT {}", right.replace("FROM", "TO"))).unwrap();
    }
    admin.execute("DROP SCHEMA ann; DROP ROLE ann; REVOKE SELECT ON priced FROM bob").unwrap();
    assert_denied(&mut admin, &["REFRESH CAPTURE hers"]);
    assert_eq!(value(&mut bob, "TABLE hers"), "33.00");
    admin.execute("GRANT SELECT ON priced TO bob; REFRESH CAPTURE hers").unwrap();
    assert_eq!(value(&mut bob, "TABLE hers"), "36.00");
}

#[test]
fn a_line_that_is_added_later_follows_its_function() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    let open = |regions| format!("CREATE OR REPLACE FUNCTION is_open(r text) RETURNS boolean RETURN r IN ({regions})");
    admin.execute(&open("'north', 'south'")).unwrap();
    admin.execute("CREATE CAPTURE total AS SELECT sum(spent) FROM customers; GRANT SELECT ON total TO ann").unwrap();
    admin.execute("ALTER CAPTURE total ALLOW (UPDATE customers SET spent BY (region) WHERE is_open(region))").unwrap();
    let southern = "WHAT IF (UPDATE customers SET spent = 0 WHERE region = 'south') TABLE total";
    let is_stale = "SELECT stale::text FROM whatif.captures WHERE name = 'total'";
    assert_eq!([value(&mut ann, southern), value(&mut admin, is_stale)], ["10.00", "false"]);
    admin.execute(&open("'north'")).unwrap();
    assert_eq!(value(&mut admin, is_stale), "true");
    admin.execute("REFRESH CAPTURE total").unwrap();
    assert_eq!(value(&mut admin, is_stale), "false");
    assert_denied(&mut ann, &[southern]);
}

#[test]
fn a_call_needs_nothing_of_the_overloads_that_it_does_not_mean() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    admin
        .execute(
            "CREATE TABLE own AS SELECT 2 AS n; GRANT SELECT ON own TO ann;
             CREATE FUNCTION fee(x integer) RETURNS integer RETURN x * 2;
             CREATE FUNCTION fee(x text) RETURNS integer RETURN 4242; REVOKE EXECUTE ON FUNCTION fee(text) FROM PUBLIC;
             CREATE FUNCTION fee(x date) RETURNS integer RETURN (SELECT count(*) + 4242 FROM customers)",
        )
        .unwrap();
    assert_denied(&mut ann, &["SELECT fee('a')", "SELECT fee(current_date)", "SELECT fee(current_date) WHERE false"]);
    ann.execute("CREATE SCENARIO twice AS (UPDATE own SET n = fee(n))").unwrap();
    ann.execute("CREATE CAPTURE hers AS SELECT sum(fee(n)) FROM own WHERE n > 2 ALLOW (SCENARIO twice; WHY NOT)")
        .unwrap();
    admin.execute("REFRESH CAPTURE ann.hers").unwrap();
    assert_eq!(value(&mut ann, "WHAT IF (SCENARIO twice) TABLE hers"), "8");
    assert_eq!(value(&mut ann, "SELECT bool_or(stale)::text FROM whatif.captures"), "false");
    assert_eq!(
        value(&mut ann, "SELECT relaxed_sql FROM why_not('hers', 'sum = 4')"),
        "SELECT sum(public.fee(n)) FROM public.own"
    );
    // Nobody gets another kind of error by typing what stands for such an overload.
    assert_eq!(refusal(&mut ann, r#"SELECT f("as withheld"('f() RETURNS integer', '40003', 'x', ''))"#), "42601");
}

#[test]
fn a_description_quotes_no_forbidden_function_at_any_depth() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    admin
        .execute("CREATE FUNCTION salt() RETURNS text RETURN 'pepper'; REVOKE ALL ON FUNCTION salt FROM PUBLIC")
        .unwrap();
    admin.execute("GRANT SELECT ON sales TO ann").unwrap();
    let deep = "SELECT * FROM answer('SELECT * FROM answer(''SELECT salt()::integer'') a') b";
    for sql in [
        "SELECT salt()::integer",
        deep,
        &format!("SWEEP $n IN (1, 2) {deep} WHERE $n > 0"),
        "SELECT * FROM what_if('sales', 'UPDATE customers SET spent = salt()::numeric')",
        "SELECT * FROM why_not('sales', 'true', 'UPDATE customers SET spent = salt()::numeric')",
    ] {
        let described = format!("{:?}", ann.describe(sql).err());
        assert!(described.contains("permission denied for function"), "{sql}: {described}");
        assert_denied(&mut ann, &[sql]);
    }
    ann.describe("TABLE customers").unwrap();
}

#[test]
fn an_analyst_takes_no_name_that_a_function_or_its_body_has() {
    let Company { mut admin, mut bob, service: _service, .. } = company(1);
    for kind in ["CAPTURE \"fee(integer)\" AS SELECT 1", "SCENARIO \"fee()\" AS (DELETE FROM customers)"] {
        assert_eq!(refusal(&mut bob, &format!("CREATE {kind}")), "42939");
    }
    bob.execute("CREATE CAPTURE \"fee(in euros)\" AS SELECT 1; CREATE CAPTURE his AS SELECT 7 AS n").unwrap();
    admin
        .execute("CREATE SCHEMA billing; CREATE FUNCTION billing.fee(x integer) RETURNS integer RETURN x * 2")
        .unwrap();
    assert_eq!(value(&mut admin, "SET search_path = public, billing; SELECT fee(1)"), "2");

    admin
        .execute(
            "CREATE TABLE shown AS SELECT 'north' AS region;
             CREATE FUNCTION shown() RETURNS text LANGUAGE sql AS 'SELECT region FROM shown';
             CREATE FUNCTION seven() RETURNS integer LANGUAGE sql AS 'SELECT n FROM his';
             CREATE VIEW names AS SELECT name FROM customers WHERE region = shown();
             GRANT SELECT ON names, shown TO bob",
        )
        .unwrap();
    admin.execute("CREATE SCENARIO moved AS (UPDATE customers SET region = (SELECT region FROM shown))").unwrap();
    assert_eq!([value(&mut bob, "TABLE names"), value(&mut admin, "SELECT seven()")], ["Zebulon", "7"]);
    admin.execute("DROP TABLE shown").unwrap();
    bob.execute("CREATE CAPTURE shown AS SELECT 'south' AS region").unwrap();
    assert_eq!([refusal(&mut bob, "TABLE names"), refusal(&mut admin, "TABLE names")], ["42P01"; 2]);
    assert_eq!(refusal(&mut admin, "WHAT IF (SCENARIO moved) TABLE customers"), "42P01");
    admin.execute("CREATE VIEW gone AS SELECT 1 AS n; CREATE TABLE \"sales (date)\" (n integer)").unwrap();
    for name in ["gone", "future"] {
        admin
            .execute(&format!("CREATE SCENARIO of_{name} AS (UPDATE customers SET id = (SELECT n FROM {name}))"))
            .unwrap();
        admin.execute("DROP VIEW IF EXISTS gone").unwrap();
        bob.execute(&format!("CREATE CAPTURE {name} AS SELECT 666 AS n")).unwrap();
        assert_eq!(refusal(&mut admin, &format!("WHAT IF (SCENARIO of_{name}) TABLE customers")), "42P01");
        bob.execute(&format!("DROP CAPTURE {name}")).unwrap();
    }
    admin.execute("CREATE OR REPLACE CAPTURE shown AS SELECT 'west' AS region").unwrap();
    assert_eq!(value(&mut admin, "TABLE names"), "Zebulon III");
}

#[test]
fn a_stored_text_takes_a_capture_or_a_scenario_only_from_its_first_maker_or_a_trusted_one() {
    let Company { mut admin, mut ann, mut bob, service: _service } = company(1);
    let tables = "CREATE TABLE plans AS SELECT 10 AS n; GRANT SELECT ON plans TO ann, bob; CREATE SCHEMA b; GRANT ALL ON SCHEMA b TO PUBLIC";
    admin.execute(tables).unwrap();
    admin.execute("CREATE CAPTURE takings AS SELECT sum(n) AS n FROM plans ALLOW (ALL)").unwrap();
    admin.execute("SET search_path = public, b").unwrap();
    let make = |maker: &mut Connection, schema: &str, n: u32| {
        maker.execute(&format!("CREATE SCENARIO spring AS (UPDATE plans SET n = {n})")).unwrap();
        maker.execute(&format!("CREATE CAPTURE {schema}.source AS SELECT {n} AS n ALLOW (WHY NOT)")).unwrap();
    };
    make(&mut ann, "public", 11);
    let (items, mut questions) = (
        [
            "spring.takings",
            "(WHAT IF (SCENARIO spring) TABLE takings)",
            "(WHAT IF () TABLE spring.takings)",
            "what_if('takings', 'SCENARIO spring')",
            "what_if('takings', 'UPDATE plans SET n = (TABLE source)')",
            "what_if('source')",
            "answer('TABLE source')",
            "answer('TABLE spring.takings')",
            "answer('SELECT * FROM (WHAT IF () SELECT * FROM what_if(''source'')) q')",
            "(WHAT IF () SELECT * FROM answer('TABLE source') a)",
        ],
        vec!["SELECT expected()".to_owned(), "SELECT quoted()".into(), "TABLE summer.takings".into()],
    );
    admin.execute("CREATE FUNCTION expected() RETURNS bigint RETURN (TABLE spring.takings)").unwrap();
    admin.execute("CREATE FUNCTION quoted() RETURNS bigint LANGUAGE sql AS 'TABLE spring.takings'").unwrap();
    admin.execute("CREATE SCENARIO summer AS (SCENARIO spring)").unwrap();
    for (place, item) in items.iter().enumerate() {
        admin.execute(&format!("CREATE VIEW v{place} AS SELECT n FROM {item} q")).unwrap();
        admin.execute(&format!("CREATE SCENARIO s{place} AS (UPDATE plans SET n = (SELECT n FROM {item} q))")).unwrap();
        questions.extend([format!("TABLE v{place}"), format!("WHAT IF (SCENARIO s{place}) TABLE plans")]);
    }
    let answers = |admin: &mut Connection, right: Result<&str, &str>| {
        for question in &questions {
            let answer = admin.run(question).unwrap();
            let answer = answer.as_ref().map(|it| it.scalar().unwrap()).map_err(|failure| &*failure.code);
            assert_eq!(answer, right, "{question}");
        }
    };
    answers(&mut admin, Ok("11"));
    for (is_bob, schema, right) in
        [(true, "public", Err("42P01")), (true, "b", Err("42P01")), (false, "public", Ok("12"))]
    {
        admin.execute("DROP SCENARIO spring").and_then(|_| admin.execute("DROP CAPTURE source")).unwrap();
        make(if is_bob { &mut bob } else { &mut ann }, schema, 12);
        answers(&mut admin, right);
    }
}

#[test]
fn a_function_in_an_insert_sees_the_rows_that_its_transaction_has_inserted() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut db = service.connect(0).unwrap();
    db.execute(
        "CREATE TABLE plans (id integer PRIMARY KEY); CREATE TABLE counts (n bigint);
         CREATE FUNCTION next_id() RETURNS integer LANGUAGE sql AS 'SELECT coalesce(max(id), 0) + 1 FROM plans';
         CREATE FUNCTION counted() RETURNS bigint RETURN (SELECT count(*) FROM counts)",
    )
    .unwrap();
    let inserts = |ids: &[&str]| String::from_iter(ids.iter().map(|id| format!("INSERT INTO plans VALUES ({id});")));
    db.execute(&format!(
        "BEGIN; {} INSERT INTO counts VALUES (next_id())",
        inserts(&["1", "2", "3", "next_id()", "5", "6"])
    ))
    .unwrap();
    let ids = "COMMIT; SELECT string_agg(id::text, '' ORDER BY id) || (TABLE counts) FROM plans";
    assert_eq!(value(&mut db, ids), "1234567");
    assert_eq!(refusal(&mut db, &inserts(&["7", "8", "counted() + 7"])), "23505");
}

#[test]
fn a_portal_keeps_the_rows_that_its_function_had_at_its_bind() {
    let service = Service::start(WHATIF, 1).unwrap();
    let setup = "CREATE TABLE calls AS SELECT 1 AS id; CREATE FUNCTION calls() RETURNS bigint RETURN (SELECT count(*) FROM calls)";
    service.connect(0).unwrap().execute(setup).unwrap();
    let mut client = Raw::connect(&service.addresses()[0]);
    client.exchange(&[raw::query("BEGIN")], b'Z');
    client.exchange(
        &[raw::parse("", "SELECT calls() * 1111", &[]), raw::bind("held", "", false, &[]), raw::sync()],
        b'Z',
    );
    client.exchange(&[raw::query("INSERT INTO calls VALUES (2); INSERT INTO calls VALUES (3)")], b'Z');
    let replies = client.exchange(&[raw::execute("held", 0), raw::sync()], b'Z');
    assert!(replies[0].ends_with("1111"), "{replies:?}");
}

#[test]
fn a_serializable_insert_has_read_what_its_scenarios_and_functions_have() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut both: [Connection; 2] = [0, 0].map(|node| service.connect(node).unwrap());
    let cut = "UPDATE plans SET fee = fee - (SELECT count(*) FROM cuts)";
    for sql in [
        "CREATE TABLE plans AS SELECT 100 AS fee; CREATE TABLE cuts (fees bigint)",
        "CREATE FUNCTION cuts() RETURNS bigint RETURN (SELECT count(*) FROM cuts)",
        "CREATE CAPTURE takings AS SELECT sum(fee) AS fees FROM plans ALLOW (ALL)",
        &format!("CREATE SCENARIO agreed AS ({cut})"),
    ] {
        both[0].execute(sql).unwrap();
    }
    for (insert, outcome) in [
        ("INSERT INTO cuts TABLE agreed.takings", Some("40001")),
        (&format!("INSERT INTO cuts SELECT * FROM what_if('takings', '{cut}')"), Some("40001")),
        ("SET LOCAL scenario = agreed; INSERT INTO cuts TABLE takings", Some("40001")),
        ("INSERT INTO cuts VALUES (cuts())", Some("40001")),
        ("INSERT INTO cuts SELECT * FROM what_if('takings', 'UPDATE plans SET fee = 1')", None),
    ] {
        both.iter_mut()
            .for_each(|db| drop(db.execute(&format!("BEGIN ISOLATION LEVEL SERIALIZABLE; {insert}")).unwrap()));
        both[0].execute("COMMIT").unwrap();
        assert_eq!(both[1].run("COMMIT").unwrap().err().map(|failure| failure.code).as_deref(), outcome, "{insert}");
    }
}

#[test]
fn a_serializable_call_has_read_which_functions_it_could_mean() {
    let service = Service::start(WHATIF, 1).unwrap();
    let [mut one, mut other] = [0, 0].map(|node| service.connect(node).unwrap());
    one.execute("CREATE SCHEMA own; CREATE TABLE bills (amount numeric); SET search_path = own, public").unwrap();
    one.execute("CREATE FUNCTION public.fee(x numeric) RETURNS numeric RETURN 10").unwrap();
    for (made, outcome) in [("fee(x integer)", Some("40001")), ("own.fee(x integer)", Some("40001")), ("fees()", None)]
    {
        one.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO bills VALUES (fee(3))").unwrap();
        other.execute(&format!("CREATE FUNCTION {made} RETURNS numeric RETURN 20")).unwrap();
        assert_eq!(one.run("COMMIT").unwrap().err().map(|failure| failure.code).as_deref(), outcome, "{made}");
    }
}

#[test]
fn a_description_goes_by_the_rights_of_now() {
    let Company { mut admin, mut bob, service: _service, .. } = company(1);
    admin
        .execute("CREATE FUNCTION salt() RETURNS text RETURN 'pepper'; REVOKE ALL ON FUNCTION salt FROM PUBLIC")
        .unwrap();
    admin.execute("GRANT EXECUTE ON FUNCTION salt TO analysts").unwrap();
    for (change, is_allowed) in [("GRANT analysts TO bob", true), ("REVOKE analysts FROM bob", false)] {
        admin.execute(change).unwrap();
        assert_eq!(bob.describe("SELECT salt()").is_ok(), is_allowed, "{change}");
    }
    admin.execute("GRANT EXECUTE ON FUNCTION salt TO bob").unwrap();
    bob.execute("BEGIN; SELECT salt()").unwrap();
    admin.execute("REVOKE EXECUTE ON FUNCTION salt FROM bob").unwrap();
    assert!(format!("{:?}", bob.describe("SELECT salt()").err()).contains("permission denied"));
}

#[test]
fn an_added_line_means_what_a_refresh_would_make_of_it() {
    let Company { mut admin, service: _service, .. } = company(1);
    let allow = "ALTER CAPTURE c ALLOW (UPDATE t SET fee IN (0, top()) WHERE recent(at))";
    for sql in [
        "CREATE TABLE t AS SELECT 10 AS fee, now() AS at; CREATE CAPTURE c AS SELECT sum(fee) FROM t",
        "SET TIME ZONE 'America/New_York'; CREATE FUNCTION top() RETURNS integer IMMUTABLE RETURN 100",
        "CREATE FUNCTION recent(x timestamptz) RETURNS boolean RETURN x >= '2026-01-01 00:00'",
        allow,
        "CREATE FUNCTION recent(x integer) RETURNS boolean RETURN x = 987654",
        allow,
    ] {
        admin.execute(sql).unwrap();
    }
    let is_stale = "SELECT stale::text FROM whatif.captures WHERE name = 'c'";
    assert_eq!(value(&mut admin, is_stale), "false");
    assert_eq!(
        value(
            &mut admin,
            &format!("CREATE OR REPLACE FUNCTION top() RETURNS integer IMMUTABLE RETURN 15; COMMIT; {is_stale}")
        ),
        "true"
    );
    let described = format!("{:?}", admin.execute("REFRESH CAPTURE c; DESCRIBE CAPTURE c").unwrap().rows);
    assert!(described.contains("WHERE recent(at)") && !described.contains("987654"), "{described}");
}
