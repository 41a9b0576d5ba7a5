//! Rights are checked where rows are read, and a cursor or a commit rests on all that was checked.

use std::time::Duration;

use crate::access::{refusal, sign_in};
use crate::governing::eventually;
use crate::refresh::is_in_a_file;
use crate::rights::{Company, SECRET, assert_denied, company, value};

#[test]
fn no_scenario_reaches_a_table_through_a_right_that_is_for_a_view_or_a_write() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    admin.execute("CREATE VIEW total AS SELECT sum(spent) FROM sales; GRANT SELECT ON northern, total TO ann").unwrap();
    admin.execute("GRANT INSERT, UPDATE ON customers TO ann").unwrap();
    ann.execute("CREATE CAPTURE one AS SELECT 1 AS x").unwrap();
    ann.execute("CREATE SCENARIO s AS (DELETE FROM customers WHERE name = region AND id = spent)").unwrap();
    let reference = r#"whatif."customers of s #0/1""#;
    let mut refused = vec![];
    for beside in ["", "answer('SELECT 1') q,", "(WHAT IF (SCENARIO s) SELECT 1) q,"] {
        for scenario in [
            "DELETE FROM customers WHERE name = 'Zebulo'".to_owned(),
            "UPDATE customers SET id = name::integer".to_owned(),
            format!("DELETE FROM {reference} WHERE name = 'Zebulo'"),
        ] {
            let asked = format!("{beside} what_if('one', $${scenario}$$) w");
            refused.push(format!("SELECT 1 FROM northern, {asked}"));
            refused.push(format!("INSERT INTO customers SELECT x FROM {asked}"));
        }
        let asked = format!("{beside} what_if('one', $$DELETE FROM {reference} WHERE false$$) w");
        refused.push(format!("SELECT r.name FROM northern, {reference} r, {asked}"));
        refused.push(format!("INSERT INTO customers SELECT r.name::integer FROM {reference} r, {asked}"));
    }
    refused.push("SELECT * FROM total, what_if('sales', 'UPDATE customers SET spent = 0') w".into());
    for sql in refused {
        let Err(failure) = ann.run(&sql).unwrap() else { panic!("{sql} is answered") };
        assert!(
            ["42501", "42P01"].contains(&&*failure.code) && !failure.message.contains(SECRET),
            "{sql}: {failure:?}"
        );
    }
    // A capture has the table as its own, and nothing that the view lends is involved.
    admin.execute("GRANT SELECT ON sales TO ann").unwrap();
    let doubled = "SELECT sum(w.spent) FROM northern, what_if('sales', 'UPDATE customers SET spent = spent * 2') w";
    assert_eq!(value(&mut ann, doubled), "60.00");
}

#[test]
fn a_cursor_and_a_commit_rest_on_every_right_by_which_rows_were_read() {
    let Company { mut admin, service, .. } = company(1);
    admin.execute("CREATE ROLE readers; GRANT SELECT ON sales TO PUBLIC; GRANT SELECT ON customers TO ann").unwrap();
    admin.execute("CREATE TABLE copied (n bigint); GRANT INSERT ON copied TO PUBLIC").unwrap();
    admin.execute("CREATE USER grace PASSWORD 'x' ADMINISTRATOR; GRANT pg_read_all_data TO bob").unwrap();
    admin.execute("CREATE USER cy PASSWORD 'x' IN ROLE readers; GRANT SELECT ON customers TO readers").unwrap();
    let mut begun = vec![];
    for (user, role) in [("ann", "none"), ("bob", "none"), ("grace", "none"), ("cy", "readers")] {
        for rows in [
            "customers",
            "sources('sales', 'customers', 'true')",
            "(WHAT IF (DELETE FROM customers WHERE id = 1) SELECT * FROM customers) q",
            "what_if('sales', 'DELETE FROM customers WHERE id = 1')",
        ] {
            let [mut reader, mut writer] = [(); 2].map(|()| sign_in(&service, user, Some("x")).unwrap());
            reader.execute(&format!("SET ROLE {role}; BEGIN; DECLARE k CURSOR FOR SELECT * FROM {rows}")).unwrap();
            reader.execute("RESET ROLE; SELECT 1").unwrap();
            writer.execute(&format!("SET ROLE {role}; BEGIN; INSERT INTO copied SELECT count(*) FROM {rows}")).unwrap();
            begun.push((format!("{user} on {rows}"), reader, writer));
        }
    }
    let mut asker = sign_in(&service, "ann", Some("x")).unwrap();
    let declared = "WHAT IF (UPDATE customers SET spent = 0 WHERE region = 'north') SELECT sum(spent) FROM sales";
    asker.execute(&format!("BEGIN; DECLARE k CURSOR FOR {declared}")).unwrap();
    admin.execute("REVOKE SELECT ON customers FROM ann; REVOKE pg_read_all_data FROM bob").unwrap();
    admin.execute("ALTER USER grace ANALYST; REVOKE readers FROM cy").unwrap();
    std::thread::sleep(Duration::from_millis(600));
    for (case, mut reader, mut writer) in begun {
        for (connection, sql) in [(&mut reader, "FETCH ALL FROM k"), (&mut writer, "COMMIT")] {
            assert_eq!(connection.run(sql).unwrap().err().map(|it| it.code).as_deref(), Some("42501"), "{case}: {sql}");
        }
    }
    assert_eq!(value(&mut asker, "FETCH ALL FROM k"), "20.00");
}

#[test]
fn an_old_snapshot_shows_no_dropped_table_to_the_owner_of_its_capture() {
    let Company { mut admin, mut bob, service: _service, .. } = company(1);
    admin.execute("GRANT SELECT ON customers TO bob").unwrap();
    bob.execute("CREATE CAPTURE heads AS SELECT count(*) FROM customers").unwrap();
    bob.execute("BEGIN; TABLE heads").unwrap();
    admin.execute("REVOKE SELECT ON customers FROM bob; DROP TABLE customers CASCADE").unwrap();
    assert_denied(&mut bob, &["SELECT * FROM sources('heads', 'customers', 'true')"]);
}

#[test]
fn work_on_a_dropped_table_is_judged_by_its_last_grants() {
    let Company { mut admin, service, .. } = company(1);
    admin.execute("CREATE TABLE copied (n bigint); GRANT INSERT ON copied TO PUBLIC").unwrap();
    // So many that a commit has only digests for the last.
    let tables = Vec::from_iter((100..160).map(|number| format!("t{number}")));
    admin.execute(&String::from_iter(tables.iter().map(|it| format!("CREATE TABLE {it} AS SELECT 1 AS n;")))).unwrap();
    admin.execute(&format!("GRANT ALL ON {} TO ann, bob", tables.join(", "))).unwrap();
    let cases = [
        ("t100", "ann", false),
        ("t100", "bob", true),
        ("t158", "ann", false),
        ("t159", "ann", true),
        ("t101", "ann", false),
        ("t102", "ann", true),
    ];
    let begun = cases.map(|(table, user, _)| {
        let [mut reader, mut writer] = [(); 2].map(|()| sign_in(&service, user, Some("x")).unwrap());
        reader.execute(&format!("BEGIN; DECLARE k CURSOR FOR TABLE {table}")).unwrap();
        writer.execute(&format!("BEGIN; INSERT INTO copied TABLE {table}")).unwrap();
        [(reader, "FETCH ALL FROM k"), (writer, "COMMIT")]
    });
    admin.execute("REVOKE SELECT ON t100, t158 FROM ann").unwrap();
    admin.execute("BEGIN; REVOKE SELECT ON t101 FROM ann; SAVEPOINT s").unwrap();
    admin.execute("REVOKE SELECT ON t102 FROM ann; DROP TABLE t102; ROLLBACK TO s").unwrap();
    admin.execute(&format!("DROP TABLE {}; CREATE TABLE t100 (n integer); COMMIT", tables.join(", "))).unwrap();
    std::thread::sleep(Duration::from_millis(600));
    for ((table, user, goes_on), ends) in cases.into_iter().zip(begun) {
        for (mut connection, sql) in ends {
            let code = connection.run(sql).unwrap().err().map(|it| it.code);
            assert_eq!(code.as_deref(), (!goes_on).then_some("42501"), "{user} on {table}: {sql}");
        }
    }
}

#[test]
fn an_old_snapshot_shows_no_table_that_was_moved_out_of_reach_or_given_away_and_dropped() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    admin.execute("CREATE SCHEMA closed").unwrap();
    let codes = [["ALTER TABLE t SET SCHEMA closed", "SELECT 1"], ["ALTER TABLE t OWNER TO bob", "DROP TABLE t"]].map(
        |steps| {
            admin.execute("CREATE TABLE t AS SELECT 1 AS n; ALTER TABLE t OWNER TO ann").unwrap();
            ann.execute("ROLLBACK; BEGIN; TABLE t").unwrap();
            steps.iter().for_each(|step| _ = admin.execute(step).unwrap());
            ann.run("TABLE t").unwrap().err().map(|it| it.code).unwrap_or_default()
        },
    );
    assert_eq!(codes, ["42501"; 2]);
}

#[test]
fn a_role_outlasts_reset_all_and_null_resets_a_setting() {
    let Company { mut admin, service: _service, .. } = company(1);
    for (statements, user) in [
        ("SET ROLE ann; RESET ALL", "ann"),
        ("BEGIN; SET LOCAL ROLE bob; RESET ALL", "bob"),
        ("COMMIT", "ann"),
        ("SELECT set_config('role', NULL, false)", "whatif"),
        ("SET ROLE ann", "ann"),
        ("DISCARD ALL", "whatif"),
    ] {
        admin.execute(statements).unwrap();
        assert_eq!(value(&mut admin, "SELECT current_user"), user, "{statements}");
    }
    admin.execute("CREATE SCENARIO free AS (UPDATE customers SET spent = 0)").unwrap();
    for (call, returned, sales) in [
        ("'scenario', 'free', NULL", "free", "0"),
        ("'scenario', NULL, true", "", "0"),
        ("'scenario', NULL, false", "", "2"),
    ] {
        assert_eq!(value(&mut admin, &format!("SELECT set_config({call})")), returned);
        assert_eq!(value(&mut admin, "SELECT count(*) FROM sales"), sales, "{call}");
    }
    admin.execute("SET search_path = elsewhere").unwrap();
    assert_eq!(value(&mut admin, "SELECT set_config('search_path', NULL, false)"), r#""$user", public"#);
    assert_eq!(refusal(&mut admin, "SELECT set_config(NULL, 'x', false)"), "22004");
}

#[test]
fn a_broken_view_keeps_its_text_to_itself() {
    let Company { mut admin, mut bob, service: _service, .. } = company(1);
    admin.execute("CREATE TABLE other (a integer)").unwrap();
    admin
        .execute("CREATE VIEW deal AS SELECT * FROM (WHAT IF (DELETE FROM other) SELECT a + 4711 FROM other) q")
        .unwrap();
    admin.execute("DROP TABLE other").unwrap();
    let failure = format!("{:?}", bob.run("TABLE deal").unwrap().unwrap_err());
    assert!(failure.contains("deal") && !failure.contains("4711"), "{failure}");
}

#[test]
fn a_held_cursor_on_a_comparison_keeps_no_purged_row_on_the_disk() {
    let Company { mut admin, mut ann, service, .. } = company(1);
    const ERASED: &str = "zQ8#kW2!vB7%";
    admin.execute(&format!("CREATE TABLE people AS SELECT '{ERASED}' AS name; GRANT SELECT ON sales TO ann")).unwrap();
    let scenario = "WHAT IF (UPDATE customers SET spent = spent * 2)";
    let swept = "WHAT IF (UPDATE customers SET spent = $n) SWEEP $n IN (1, 2) SELECT * FROM sales";
    let queries =
        ["COMPARE SELECT 1", &format!("{scenario} COMPARE TABLE sales"), swept, &format!("{scenario} TABLE sales")];
    for (number, query) in queries.iter().enumerate() {
        ann.execute(&format!("BEGIN; TABLE sales; DECLARE k{number} CURSOR WITH HOLD FOR {query}; COMMIT")).unwrap();
    }
    assert!(is_in_a_file(&service.data(0).join("store"), ERASED));
    admin.execute("DELETE FROM people; PURGE TABLE people").unwrap();
    eventually("the row is on no disk", || !is_in_a_file(&service.data(0).join("store"), ERASED));
    assert_eq!(ann.execute("FETCH ALL FROM k2").unwrap().rows.len(), 6);
}
