//! A mistyped scenario must not pass for one without impact.

use bench::{Connection, Service};

use crate::WHATIF;

const TABLES: &str = "
    CREATE TABLE prices (service text, zone integer, price integer) DISTRIBUTED REPLICATED;
    CREATE TABLE uses (id integer, service text, zone integer, units integer) DISTRIBUTED BY (id);
    CREATE TABLE stock (id integer);
    INSERT INTO prices VALUES ('voice', 1, 2), ('roam', 5, 7), ('data', 9, 1);
    INSERT INTO stock VALUES (1);
    INSERT INTO uses SELECT n, CASE WHEN n = 149999 THEN 'roam' ELSE 'voice' END, 1, n % 7 FROM generate_series(1, 150000) n";
const QUERY: &str = "SELECT sum(units * price) FROM uses JOIN prices USING (service)";

fn notices(connection: &mut Connection, sql: &str) -> Vec<String> {
    connection.execute(sql).unwrap();
    connection.notices.iter().filter(|notice| !notice.contains("is rerun")).cloned().collect()
}

#[test]
fn a_statement_that_picks_no_row_is_told_the_nearest_value() {
    let service = Service::start(WHATIF, 3).unwrap();
    let connection = &mut service.connect(1).unwrap();
    connection.execute(TABLES).unwrap();
    connection.execute(&format!("CREATE CAPTURE wide AS {QUERY} ALLOW (ALL)")).unwrap();
    connection.execute(&format!("CREATE CAPTURE bare AS {QUERY}")).unwrap();
    let roaming = "changes no row; the nearest service to 'roaming' is 'roam'";
    let cases = [
        ("UPDATE prices SET price = 0 WHERE zone > 0 AND service = 'roaming'", format!("UPDATE prices {roaming}")),
        ("UPDATE uses SET units = 0 WHERE units > 1 AND service = 'roaming'", format!("UPDATE uses {roaming}")),
        (
            "DELETE FROM prices WHERE zone = 7",
            "DELETE FROM prices changes no row; the nearest zone to 7 is 5 or 9".into(),
        ),
        ("DELETE FROM prices WHERE zone = 5 AND service = 'data'", "DELETE FROM prices changes no row".into()),
        (
            "DELETE FROM prices WHERE zone > 1; DELETE FROM prices WHERE zone = 5",
            "DELETE FROM prices changes no row; the nearest zone to 5 is 1".into(),
        ),
        ("UPDATE prices SET price = 0 WHERE service = 'roam'", String::new()),
        ("UPDATE uses SET units = 0 WHERE service = 'roam'", String::new()),
        ("UPDATE prices SET zone = price; DELETE FROM prices WHERE zone = 7", String::new()),
        ("INSERT INTO prices VALUES ('sms', 3, 1); DELETE FROM prices WHERE service = 'sms'", String::new()),
        ("UPDATE uses SET service = 'sms' WHERE id = 1; DELETE FROM uses WHERE service = 'sms'", String::new()),
    ];
    for (statements, expected) in &cases {
        for select in ["TABLE wide", "TABLE bare", QUERY] {
            let sql = format!("WHAT IF ({statements}) {select}");
            assert_eq!(notices(connection, &sql).join("\n"), *expected, "{sql}");
        }
    }
    connection.execute(&format!("CREATE SCENARIO typo AS ({})", cases[0].0)).unwrap();
    assert_eq!(notices(connection, "TABLE typo.wide"), [&*cases[0].1]);
    connection.execute("DROP TABLE prices").unwrap();
    assert_eq!(notices(connection, &format!("WHAT IF ({}) TABLE wide", cases[2].0)), [&*cases[2].1]);
}

#[test]
fn a_named_scenario_is_checked_and_says_what_it_does_in_vain() {
    let service = Service::start(WHATIF, 1).unwrap();
    let connection = &mut service.connect(0).unwrap();
    connection.execute(TABLES).unwrap();
    connection.execute(&format!("CREATE CAPTURE bare AS {QUERY}")).unwrap();
    connection.execute("CREATE SCENARIO clear AS (DELETE FROM stock)").unwrap();
    let in_vain = "\"stock\", so changing it in scenario \"clear\" has no effect";
    assert_eq!(
        notices(connection, "WHAT IF (SCENARIO clear) TABLE bare"),
        [format!("nothing that is asked reads {in_vain}")]
    );
    assert_eq!(notices(connection, "TABLE clear.bare"), [format!("\"bare\" does not read {in_vain} on that capture")]);
    assert!(notices(connection, "WHAT IF (SCENARIO clear) SELECT * FROM bare, stock").is_empty());

    for (statement, code) in [
        ("UPDATE prices SET prize = 1", Some("42703")),
        ("DELETE FROM stock; DELETE FROM prices WHERE zone IN (SELECT ident FROM stock)", Some("42703")),
        ("UPDATE prices SET price = service + 1", Some("42883")),
        ("UPDATE prices SET price = price * $factor", None),
    ] {
        let outcome = connection.run(&format!("CREATE SCENARIO faulty AS ({statement})")).unwrap();
        assert_eq!(outcome.err().map(|failure| failure.code).as_deref(), code, "{statement}");
    }
}

#[test]
fn neither_a_statements_question_nor_a_sweep_floods_the_client() {
    let service = Service::start(WHATIF, 1).unwrap();
    let connection = &mut service.connect(0).unwrap();
    connection.execute("CREATE TABLE t AS SELECT 1 AS id; CREATE TABLE u AS TABLE t").unwrap();
    connection.execute("CREATE CAPTURE c AS SELECT sum(id) FROM t ALLOW (ALL)").unwrap();
    for (table, select) in [("t", "TABLE c"), ("t", "TABLE t"), ("u", "TABLE c"), ("u", "TABLE t")] {
        let asking = format!("UPDATE t SET id = (SELECT * FROM (WHAT IF () TABLE {table}) q)");
        let sql = format!("WHAT IF (DELETE FROM {table} WHERE id = 9; {asking}) {select}");
        let miss = format!("DELETE FROM {table} changes no row; the nearest id to 9 is 1");
        assert_eq!(notices(connection, &sql), [miss], "{sql}");
    }
    let swept = notices(connection, "WHAT IF (DELETE FROM t WHERE id = $k) SWEEP $k FROM 1 TO 300 STEP 1 TABLE c");
    assert_eq!(swept[10..], ["DELETE FROM t changes no row at further points too"]);
}
