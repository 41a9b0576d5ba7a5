//! Roles and grants; and that whoever may only ask a capture is shown no row of its tables.

use std::time::Duration;

use bench::{Connection, Service};

use crate::WHATIF;
use crate::access::{refusal, sign_in};
use crate::governing::eventually;

/// Only `customers.name` has it.
pub const SECRET: &str = "Zebulon";
const SETUP: &str = "
    CREATE TABLE customers (id integer, name text, region text, spent numeric(8,2));
    INSERT INTO customers VALUES (1, 'Zebulon', 'north', 10), (2, 'Zebulon II', 'south', 20), (3, 'Zebulon III', 'west', 0);
    CREATE CAPTURE sales AS SELECT region, sum(spent) AS spent FROM customers WHERE name <> 'x' AND spent > 0 GROUP BY 1
      ALLOW (UPDATE customers SET spent, region; UPDATE customers SET spent BY (region); WHY NOT);
    CREATE VIEW northern AS SELECT id, spent FROM customers WHERE region = 'north';
    CREATE ROLE analysts;
    CREATE USER ann PASSWORD 'x' IN ROLE analysts;
    CREATE SCHEMA AUTHORIZATION ann;
    CREATE USER bob PASSWORD 'x'";

pub struct Company {
    pub service: Service,
    pub admin: Connection,
    pub ann: Connection,
    pub bob: Connection,
}

/// The administrator uses the last node, and the others the first.
pub fn company(nodes: usize) -> Company {
    let service = Service::start(WHATIF, nodes).unwrap();
    let mut admin = service.connect(nodes - 1).unwrap();
    admin.execute(SETUP).unwrap();
    let [ann, bob] = ["ann", "bob"].map(|name| sign_in(&service, name, Some("x")).unwrap());
    Company { service, admin, ann, bob }
}

pub fn value(connection: &mut Connection, sql: &str) -> String {
    connection.execute(sql).unwrap().scalar().unwrap().to_owned()
}

pub fn assert_denied(connection: &mut Connection, statements: &[&str]) {
    for sql in statements {
        assert_eq!(refusal(connection, sql), "42501", "{sql}");
    }
}

#[test]
fn whoever_may_only_ask_a_capture_is_shown_no_source_row() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    assert_denied(&mut ann, &["TABLE sales", "DESCRIBE CAPTURE sales", "SELECT * FROM what_if('sales')"]);
    admin.execute("GRANT SELECT ON sales, northern TO analysts").unwrap();
    assert_eq!(
        value(&mut ann, "WHAT IF (UPDATE customers SET spent = spent * 2) SELECT sum(spent) FROM sales"),
        "60.00"
    );
    ann.execute("CREATE TABLE list AS VALUES ('north'); SET count_changes = on").unwrap();
    let listed = "WHAT IF (UPDATE customers SET spent = 0 WHERE region IN (TABLE list)) SELECT sum(spent) FROM sales";
    assert_eq!(value(&mut ann, &listed.replace("TABLE", "SELECT * FROM")), "20.00");
    // A join that is not on equal keys reads the table.
    let after =
        "WHAT IF (UPDATE customers SET spent = 1 FROM list WHERE region > column1) SELECT sum(spent) FROM sales";
    assert_eq!(value(&mut ann, after), "12.00");
    ann.execute("CREATE SCENARIO peek AS (UPDATE customers SET region = (SELECT min(name) FROM customers))").unwrap();

    assert_denied(
        &mut ann,
        &[
            "TABLE customers",
            "COPY customers TO STDOUT",
            "CREATE TABLE mine AS SELECT * FROM customers",
            "CREATE VIEW mine AS SELECT * FROM customers",
            "CREATE CAPTURE mine AS SELECT name FROM customers",
            "EXPLAIN CREATE CAPTURE mine AS SELECT name FROM customers",
            "ALTER CAPTURE sales ALLOW (DELETE FROM customers)",
            "SHOW POLYNOMIAL sales",
            "BACKUP TO 'archive'",
            "ALTER CAPTURE sales REFRESH EVERY '1h'",
            "SELECT * FROM trace('sales', 'true')",
            "SELECT * FROM sources('sales', 'customers', 'true')",
            "SELECT * FROM answer('SELECT * FROM customers')",
            "WHAT IF (DELETE FROM customers WHERE id = 1) SELECT * FROM sales",
            "WHAT IF (UPDATE customers SET region = (SELECT min(name) FROM customers)) SELECT * FROM sales",
            "SELECT * FROM peek.sales",
            "WHAT IF (UPDATE customers SET region = name) SELECT * FROM sales",
            "WHAT IF (UPDATE customers SET region = CASE WHEN id > 0 THEN id::text END) COMPARE SELECT * FROM sales",
            "WHAT IF (UPDATE customers SET spent = ascii(name) * $n) SWEEP $n IN (1, 2) SELECT * FROM sales",
            "CREATE CAPTURE mine CLONE sales",
            // No BY names these columns.
            "WHAT IF (UPDATE customers SET spent = 0 WHERE id <> 1) SELECT * FROM sales",
            "WHAT IF (UPDATE customers SET spent = 0 WHERE spent > 15) SELECT * FROM sales",
            "WHAT IF (UPDATE customers SET spent = CASE WHEN spent = 20 THEN 0 ELSE spent END) SELECT * FROM sales",
            "WHAT IF (UPDATE customers SET spent = 0 FROM list WHERE name > column1) SELECT * FROM sales",
            "WHAT IF (UPDATE customers SET spent = 0 FROM list WHERE name = column1) SELECT * FROM sales",
            "WHAT IF (UPDATE customers SET spent = 0 WHERE id = $n) SWEEP $n IN (1, 2) SELECT * FROM sales",
            "WHAT IF (UPDATE customers SET spent = 0 WHERE id = 1) WHY NOT sales WHERE region = 'north'",
            // What a view has lent is for that view alone.
            "SELECT * FROM northern, customers",
            "SELECT * FROM northern, peek.sales",
            "WHAT IF (SCENARIO peek) SELECT * FROM northern, sales",
            "WHAT IF (UPDATE customers SET region = 'north') SELECT * FROM northern",
            "CREATE CAPTURE mine AS SELECT * FROM northern ALLOW (WHY NOT)",
        ],
    );
    for sql in [
        "DESCRIBE CAPTURE sales",
        "WHY NOT sales WHERE region = 'west'",
        "EXPLAIN WHAT IF (UPDATE customers SET spent = 1 WHERE region = 'north') SELECT * FROM sales",
        "WHAT IF (UPDATE customers SET spent = 1 WHERE region::numeric > 0) SELECT * FROM sales",
        "WHAT IF (UPDATE customers SET spent = 1 WHERE region::numeric > 0) WHY NOT sales WHERE region = 'west'",
        "WHAT IF (UPDATE customers SET spent = 1 WHERE (now() AT TIME ZONE region) IS NULL) SELECT * FROM sales",
        "SELECT * FROM what_if('sales', 'UPDATE customers SET spent = 1 WHERE region::numeric > 0')",
        "WHAT IF (UPDATE customers SET region = CASE region WHEN 'x' THEN 'y' ELSE region || '!' END) TABLE sales",
        "SELECT * FROM whatif.captures",
    ] {
        let shown = format!("{:?}", ann.run(sql).unwrap());
        assert!(shown.starts_with("Ok") || !shown.contains("north"), "{sql}: {shown}");
        assert!(!shown.contains(SECRET) && !shown.contains("\\\"west") && !shown.contains("42501"), "{sql}: {shown}");
    }
    let own_mistake = ann.run("WHAT IF (UPDATE customers SET spent = 'ten') SELECT * FROM sales").unwrap().unwrap_err();
    assert!(own_mistake.message.contains("ten"), "{own_mistake:?}");

    admin.execute("GRANT SELECT ON customers TO ann").unwrap();
    for sql in ["DESCRIBE CAPTURE sales", "SELECT * FROM sources('sales', 'customers', 'true')", "TABLE peek.sales"] {
        assert!(format!("{:?}", ann.execute(sql).unwrap()).contains(SECRET), "{sql}");
    }
    admin.execute("ALTER TABLE customers RENAME TO hidden; REVOKE ALL ON hidden FROM ann").unwrap();
    ann.execute("CREATE TEMP TABLE customers (name text)").unwrap();
    assert_denied(&mut ann, &["SELECT * FROM sources('sales', 'public.customers', 'true')"]);
}

#[test]
fn a_view_reads_with_its_owners_rights() {
    let Company { mut admin, mut ann, mut bob, service } = company(1);
    admin.execute("GRANT SELECT ON northern TO ann").unwrap();
    ann.execute("CREATE VIEW total AS SELECT sum(spent) FROM northern").unwrap();
    ann.execute("GRANT SELECT ON total TO bob").unwrap();
    assert_denied(&mut bob, &["TABLE ann.total"]);
    ann.execute("GRANT USAGE ON SCHEMA ann TO bob").unwrap();
    assert_eq!(value(&mut bob, "SELECT * FROM ann.total"), "10.00");
    assert_denied(&mut bob, &["SELECT * FROM northern"]);
    assert!(service.log().contains(r#""relations":"\"ann.total\", customers, northern""#), "{}", service.log_tail());
    assert_denied(&mut ann, &["ALTER VIEW total OWNER TO whatif", "GRANT SELECT ON northern TO bob"]);
    admin.execute("REVOKE SELECT ON northern FROM ann").unwrap();
    assert_denied(&mut bob, &["SELECT * FROM ann.total"]);
}

#[test]
fn a_view_lends_nothing_to_whoever_can_steer_it() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    admin
        .execute(
            "CREATE TABLE staff AS TABLE customers;
             CREATE TABLE allowed AS SELECT 'north' AS region;
             CREATE VIEW regions AS TABLE allowed;
             CREATE VIEW listed AS SELECT name FROM staff JOIN regions USING (region);
             CREATE VIEW idle AS SELECT name FROM staff WHERE region NOT IN (SELECT region FROM sales);
             CREATE VIEW asking AS SELECT name FROM staff WHERE region NOT IN (SELECT region FROM what_if('sales'));
             CREATE VIEW heads AS SELECT count(*) FROM staff;
             GRANT SELECT ON sales, allowed, listed, idle, asking, heads TO ann",
        )
        .unwrap();
    assert_eq!([value(&mut ann, "TABLE listed"), value(&mut ann, "TABLE idle")], ["Zebulon", "Zebulon III"]);
    assert_eq!(value(&mut ann, "WHAT IF (UPDATE allowed SET region = 'x') SELECT count FROM heads, allowed"), "3");
    ann.execute("CREATE CAPTURE ann.sales AS SELECT 'x' AS region FROM allowed").unwrap();
    assert_denied(
        &mut ann,
        &[
            "WHAT IF (INSERT INTO allowed VALUES ('south')) TABLE listed",
            "WHAT IF (UPDATE customers SET spent = 0) TABLE idle",
            "TABLE asking",
        ],
    );
}

#[test]
fn a_temporary_view_keeps_no_right_of_a_former_group() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    admin.execute("GRANT SELECT ON northern TO analysts").unwrap();
    ann.execute("SET ROLE analysts; CREATE TEMPORARY VIEW kept AS SELECT id FROM northern; RESET ROLE").unwrap();
    assert_eq!(value(&mut ann, "TABLE kept"), "1");
    admin.execute("REVOKE analysts FROM ann").unwrap();
    assert_denied(&mut ann, &["TABLE kept"]);
}

#[test]
fn a_scenario_that_is_refused_tells_nothing_of_the_rows_that_it_picks() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    admin.execute("GRANT SELECT ON sales TO ann").unwrap();
    // The second statement's scan fails, with an error of its own kind, if the first has found the name.
    let guess = |name: &str| {
        format!(
            "WHAT IF (UPDATE customers SET region = 'a' WHERE name = '{name}';
               UPDATE customers SET spent = 1 FROM (SELECT 20000000 AS n) AS t
               WHERE repeat('x', CASE WHEN region = 'a' THEN n END) > region) TABLE sales"
        )
    };
    assert_denied(&mut ann, &[&guess("Nobody"), &guess(SECRET)]);
}

#[test]
fn an_administrators_refresh_feeds_nobody_who_has_lost_the_right() {
    let Company { mut admin, mut bob, service: _service, .. } = company(1);
    admin.execute("GRANT SELECT ON customers TO bob").unwrap();
    bob.execute("CREATE CAPTURE copy AS SELECT name FROM customers").unwrap();
    admin.execute("REFRESH CAPTURE copy").unwrap();
    admin.execute("REVOKE SELECT ON customers FROM bob").unwrap();
    assert_denied(&mut admin, &["REFRESH CAPTURE copy"]);
    assert_denied(&mut bob, &["REFRESH CAPTURE copy", "ALTER CAPTURE copy ALLOW (DELETE FROM customers)"]);
    assert_eq!(refusal(&mut admin, "PURGE TABLE customers"), "WI004");
    admin.execute("ALTER CAPTURE copy OWNER TO whatif").unwrap();
    admin.execute("REFRESH CAPTURE copy").unwrap();
}

#[test]
fn each_write_needs_its_privilege() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    for (privileges, sql) in [
        ("INSERT ON customers", "INSERT INTO customers VALUES (4)"),
        ("UPDATE ON customers", "UPDATE customers SET spent = 1"),
        ("SELECT, UPDATE ON customers", "UPDATE customers SET spent = 1 WHERE id = 1"),
        ("SELECT, DELETE ON customers", "DELETE FROM customers WHERE id = 1"),
        (
            "SELECT, UPDATE, INSERT ON customers",
            "MERGE INTO customers USING (VALUES (7)) AS new (n) ON id = n
            WHEN MATCHED THEN UPDATE SET spent = 0 WHEN NOT MATCHED THEN INSERT VALUES (n)",
        ),
        ("TRUNCATE ON ALL TABLES IN SCHEMA public", "TRUNCATE customers"),
        ("CREATE ON SCHEMA public", "CREATE TABLE public.t (a integer)"),
    ] {
        if let Some((_, all_but_select)) = privileges.split_once(", ") {
            admin.execute(&format!("GRANT {all_but_select} TO analysts")).unwrap();
        }
        assert_denied(&mut ann, &[sql]);
        admin.execute(&format!("GRANT {privileges} TO analysts")).unwrap();
        ann.execute(sql).unwrap();
        admin.execute(&format!("REVOKE {privileges} FROM analysts")).unwrap();
    }
    admin.execute("GRANT ALL ON customers TO ann").unwrap();
    assert_denied(&mut ann, &["DROP TABLE customers", "ALTER TABLE customers ADD b int", "CREATE SCHEMA other"]);
    admin.execute("ALTER TABLE customers OWNER TO analysts").unwrap();
    ann.execute("ALTER TABLE customers ADD b int; COMMENT ON COLUMN customers.b IS 'new'").unwrap();
}

#[test]
fn grants_are_passed_on_kept_and_forgotten_as_in_postgresql() {
    let Company { mut admin, mut ann, mut bob, service } = company(1);
    admin.execute("GRANT SELECT ON CAPTURE sales TO ann WITH GRANT OPTION").unwrap();
    ann.execute("GRANT SELECT ON sales TO bob").unwrap();
    admin.execute("REFRESH CAPTURE sales; CREATE SCENARIO free AS (UPDATE customers SET spent = 0)").unwrap();
    assert_denied(&mut bob, &["TABLE free.sales", "WHAT IF (SCENARIO free) TABLE sales", "GRANT analysts TO bob"]);
    assert_eq!(value(&mut bob, "SELECT count(*) FROM whatif.scenarios"), "0");
    admin.execute("GRANT USAGE ON SCENARIO free TO PUBLIC").unwrap();
    assert_eq!(value(&mut bob, "SELECT count(*) FROM free.sales"), "0");
    // Its pins are still there.
    assert_eq!(value(&mut admin, "SELECT count(*) FROM sources('sales', 'customers', 'true')"), "2");
    assert_eq!(refusal(&mut admin, "REVOKE SELECT ON sales FROM ann"), "2BP01");
    admin.execute("REVOKE GRANT OPTION FOR SELECT ON sales FROM ann CASCADE").unwrap();
    assert_denied(&mut bob, &["TABLE sales", "SET ROLE ann"]);
    admin.execute("SET ROLE ann; TABLE sales").unwrap();
    assert_denied(&mut admin, &["TABLE customers", "CREATE ROLE other"]);

    admin.execute("RESET ROLE; ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO bob").unwrap();
    admin.execute("CREATE TABLE later (a integer)").unwrap();
    admin.execute("BEGIN; REVOKE ALL ON later FROM bob; ROLLBACK").unwrap();
    bob.execute("TABLE later").unwrap();
    assert_eq!(refusal(&mut admin, "GRANT analysts TO bob; GRANT bob TO analysts"), "0LP01");

    ann.execute("CREATE TABLE own (a integer)").unwrap();
    admin.execute("DROP USER ann; CREATE USER ann PASSWORD 'x'").unwrap();
    assert_denied(&mut sign_in(&service, "ann", Some("x")).unwrap(), &["TABLE sales", "TABLE ann.own"]);
}

#[test]
fn revoking_reaches_open_transactions_and_running_statements() {
    let Company { mut admin, mut ann, mut bob, service } = company(3);
    admin.execute("GRANT SELECT ON customers TO analysts, bob").unwrap();
    ann.execute("BEGIN; TABLE customers").unwrap();
    admin.execute("REVOKE analysts FROM ann").unwrap();
    assert_denied(&mut ann, &["TABLE customers"]);

    admin.execute("BEGIN; INSERT INTO customers VALUES (4)").unwrap();
    bob.execute("BEGIN; TABLE customers").unwrap();
    let mut other = service.connect(1).unwrap();
    other.execute("REVOKE SELECT ON customers FROM bob").unwrap();
    admin.execute("COMMIT").unwrap();
    assert_denied(&mut bob, &["TABLE customers", "ROLLBACK; TABLE customers"]);

    admin.execute("GRANT SELECT ON customers TO bob").unwrap();
    bob.send("SELECT repeat(name, 100) FROM customers, generate_series(1, 100000)").unwrap();
    let running = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'bob' AND state = 'active' AND cpu_ms > 0";
    eventually("his statement runs", || value(&mut admin, running) == "1");
    admin.execute("REVOKE SELECT ON customers FROM bob").unwrap();
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(bob.receive().unwrap().unwrap().unwrap_err().code, "42501");
}

#[test]
fn no_transaction_outlasts_a_revocation_by_a_drop() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    admin.execute("GRANT SELECT ON ALL TABLES IN SCHEMA public TO ann").unwrap();
    ann.execute("BEGIN; TABLE customers; SAVEPOINT s").unwrap();
    admin.execute("REVOKE ALL ON ALL TABLES IN SCHEMA public FROM ann; DROP TABLE customers CASCADE").unwrap();
    admin.execute("DROP CAPTURE sales; CREATE TABLE t (a integer); CREATE CAPTURE sales AS TABLE t").unwrap();
    admin.execute("GRANT SELECT ON sales TO ann").unwrap();
    for sql in ["TABLE customers", "TABLE northern", "TABLE sales"] {
        assert_denied(&mut ann, &[&format!("ROLLBACK TO s; {sql}")]);
    }
}

#[test]
fn a_commit_needs_the_rights_that_its_writes_were_made_with() {
    let Company { mut admin, mut ann, service: _service, .. } = company(3);
    let insert = "INSERT INTO customers VALUES (9)";
    for (grant, write, revocation) in [
        ("GRANT INSERT ON customers TO ann", insert, "REVOKE INSERT ON customers FROM ann"),
        ("GRANT pg_write_all_data TO analysts", insert, "REVOKE pg_write_all_data FROM analysts"),
        (
            "GRANT SELECT ON customers TO ann",
            "CREATE TABLE copy AS TABLE customers",
            "REVOKE ALL ON customers FROM ann",
        ),
        (
            "GRANT CREATE ON SCHEMA public TO ann",
            "CREATE TABLE public.t (a int)",
            "REVOKE ALL ON SCHEMA public FROM ann",
        ),
        (
            "ALTER VIEW northern OWNER TO ann",
            "DROP VIEW northern",
            "REVOKE analysts FROM ann; ALTER VIEW northern OWNER TO bob",
        ),
        ("ALTER TABLE customers OWNER TO ann", "TRUNCATE customers", "ALTER TABLE customers OWNER TO whatif"),
        (
            "GRANT analysts TO ann; GRANT INSERT ON customers TO analysts",
            insert,
            "DROP ROLE analysts; CREATE ROLE analysts",
        ),
    ] {
        admin.execute(grant).unwrap();
        ann.execute(&format!("BEGIN; {write}")).unwrap();
        admin.execute(revocation).unwrap();
        assert_eq!(refusal(&mut ann, "COMMIT"), if write.starts_with("DROP") { "40001" } else { "42501" }, "{write}");
    }
    // Others' grants are in nobody's way, and a load loses none.
    admin.execute("GRANT INSERT ON customers TO ann").unwrap();
    ann.execute(&format!("BEGIN; {insert}")).unwrap();
    admin.execute("GRANT SELECT ON customers TO PUBLIC").unwrap();
    assert_eq!(value(&mut ann, "COMMIT; SELECT count(*) FROM customers"), "4");
}

#[test]
fn a_revocation_in_an_old_snapshot_does_not_pass_for_done() {
    let Company { mut admin, service, .. } = company(1);
    admin.execute("BEGIN; TABLE customers").unwrap();
    service.connect(0).unwrap().execute("GRANT SELECT ON customers TO ann").unwrap();
    assert_eq!(refusal(&mut admin, "REVOKE SELECT ON customers FROM ann; COMMIT"), "40001");
}

#[test]
fn whoever_takes_a_free_name_gains_nothing_when_an_administrator_uses_it() {
    let Company { mut admin, mut bob, service: _service, .. } = company(1);
    bob.execute("CREATE CAPTURE report AS SELECT 'x' AS name").unwrap();
    bob.execute("GRANT SELECT ON report TO PUBLIC").unwrap();
    let replace = "CREATE OR REPLACE CAPTURE report AS SELECT name FROM customers";
    admin.execute(replace).unwrap();
    assert_denied(&mut bob, &["TABLE report", "CREATE TABLE t (a int)", "CREATE CAPTURE ann.c AS SELECT 1"]);
    admin.execute(&format!("GRANT SELECT ON report TO bob; {replace}")).unwrap();
    bob.execute("TABLE report").unwrap();
}

#[test]
fn lists_show_what_a_user_may_see_with_its_grants_and_comments() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    admin
        .execute(
            "GRANT SELECT ON sales TO analysts; COMMENT ON CAPTURE sales IS 'by region'; COMMENT ON COLUMN sales.spent IS 'net';
             COMMENT ON COLUMN customers.spent IS $$in euros$$; ALTER TABLE customers RENAME spent TO paid;
             ALTER TABLE customers ADD spent integer; ALTER CAPTURE sales ALLOW (INSERT INTO customers)",
        )
        .unwrap();
    for (sql, hers, his) in [
        (
            "SELECT string_agg(tablename, ' ' ORDER BY tablename) FROM pg_tables WHERE schemaname = 'public'",
            "sales",
            "customers sales",
        ),
        ("SELECT count(*) FROM information_schema.columns WHERE table_schema = 'public'", "2", "9"),
        ("SELECT count(*) FROM whatif.tables", "0", "1"),
        ("SELECT has_table_privilege('customers', 'select')", "f", "t"),
        ("SELECT has_table_privilege('ann', 'sales', 'select') AND pg_has_role('ann', 'analysts', 'member')", "t", "t"),
        (
            "SELECT string_agg(description, ', ' ORDER BY description) FROM pg_description",
            "by region, net",
            "by region, in euros, net",
        ),
    ] {
        assert_eq!([value(&mut ann, sql), value(&mut admin, sql)], [hers, his], "{sql}");
    }
    assert_eq!(value(&mut admin, "SELECT col_description('customers'::regclass, 4)"), "in euros");
    assert_eq!(
        value(&mut ann, "SELECT relacl FROM pg_class WHERE relname = 'sales'"),
        "{whatif=r/whatif,analysts=r/whatif}"
    );
}

#[test]
fn a_capture_that_allows_all_lets_nobody_single_out_a_row() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    admin
        .execute(
            "CREATE TABLE calls AS SELECT id::bigint AS caller, id * 10 AS seconds FROM customers;
             CREATE CAPTURE talk AS SELECT sum(seconds) FROM calls JOIN customers ON id = caller
               ALLOW (ALL; UPDATE calls SET seconds; UPDATE customers SET id; DELETE FROM customers BY (region));
             GRANT SELECT ON talk TO ann",
        )
        .unwrap();
    let nested = "WHAT IF (UPDATE calls SET seconds = seconds * 2)
        SELECT * FROM (WHAT IF (DELETE FROM customers WHERE region = 'west') SELECT * FROM talk) AS inner_one";
    ann.describe(nested).unwrap();
    assert_eq!(value(&mut ann, nested), "60");
    for statement in ["DELETE FROM calls WHERE caller <> 2", "UPDATE customers SET id = (id - 2) * 1000 + 2"] {
        let plain = format!("WHAT IF ({statement}) TABLE talk");
        assert_eq!(value(&mut admin, &plain), "20");
        assert_denied(
            &mut ann,
            &[&plain, &format!("WHAT IF ({statement}) SELECT * FROM (WHAT IF () TABLE talk) AS q")],
        );
    }
    let mistyped = "WHAT IF (DELETE FROM customers WHERE region = 'wesd') TABLE talk";
    let is_told = |connection: &mut Connection| {
        connection.execute(mistyped).unwrap();
        connection.notices.iter().any(|notice| notice.contains("west"))
    };
    assert_eq!([is_told(&mut admin), is_told(&mut ann)], [true, false]);
}

#[test]
fn a_joins_key_is_chosen_only_under_a_line_that_names_it() {
    let Company { mut admin, mut ann, mut bob, service: _service } = company(1);
    admin.execute("CREATE TABLE calls AS SELECT id::bigint AS caller, id * 10 AS seconds FROM customers").unwrap();
    admin.execute("GRANT SELECT ON customers TO bob").unwrap();
    let choices = ["UPDATE customers SET id = 2", "DELETE FROM customers; INSERT INTO customers VALUES (2)"]
        .map(|statements| format!("WHAT IF ({statements}) TABLE talk"));
    for from in [
        "calls WHERE caller IN (SELECT id FROM customers)",
        "calls WHERE EXISTS (SELECT FROM customers WHERE id - caller = 0)",
        "calls, customers WHERE caller BETWEEN id AND id",
        "(SELECT CASE WHEN caller BETWEEN id AND id THEN seconds END AS seconds FROM calls, customers) AS banded",
        "calls WHERE caller = (SELECT max(id) FROM customers)",
        "calls JOIN (SELECT id FROM customers UNION SELECT 0) AS ids ON id = caller",
        "(SELECT sum(seconds) AS seconds FROM (SELECT * FROM calls UNION ALL SELECT id, 0 FROM customers) AS u
          GROUP BY caller HAVING min(seconds) = 0) AS paired",
        "calls JOIN customers ON id = caller",
    ] {
        admin
            .execute(&format!("CREATE OR REPLACE CAPTURE talk AS SELECT max(seconds) FROM {from} ALLOW (ALL; UPDATE calls SET seconds; DELETE FROM customers)"))
            .unwrap();
        admin.execute("GRANT SELECT ON talk TO PUBLIC").unwrap();
        assert_eq!(value(&mut ann, "WHAT IF (UPDATE calls SET seconds = seconds * 2) TABLE talk"), "60", "{from}");
        for choice in &choices {
            assert_eq!(value(&mut admin, choice), "20");
            assert_eq!([refusal(&mut ann, choice), refusal(&mut bob, choice)], ["42501"; 2], "{from}: {choice}");
        }
    }
    admin.execute("GRANT SELECT ON calls TO bob").unwrap();
    choices.iter().for_each(|choice| assert_eq!(value(&mut bob, choice), "20"));
    admin.execute("ALTER CAPTURE talk ALLOW (UPDATE customers SET id)").unwrap();
    assert_eq!([value(&mut ann, &choices[0]), refusal(&mut ann, &choices[1])], ["20", "42501"]);
    admin.execute("GRANT SELECT ON talk TO ann").unwrap();
    assert!(admin.notices.iter().any(|notice| notice.contains("UPDATE customers SET id")), "{:?}", admin.notices);
}

#[test]
fn a_purge_that_is_taken_over_feeds_nobody_who_has_lost_the_right() {
    let Company { mut admin, mut bob, mut service, .. } = company(1);
    admin.execute("GRANT SELECT ON customers TO bob").unwrap();
    bob.execute("CREATE CAPTURE copy AS SELECT name FROM customers").unwrap();
    admin.execute("REVOKE SELECT ON customers FROM bob; INSERT INTO customers VALUES (4, 'new')").unwrap();
    service.kill(0).unwrap();
    service.restart_with(0, &[("FAILPOINTS", "purge::committed=sleep(600000)")]).unwrap();
    let unpurged = "SELECT coalesce(string_agg(name, ' ' ORDER BY name), '') FROM whatif.captures WHERE unpurged";
    let [mut purging, mut admin] = [(); 2].map(|()| service.connect(0).unwrap());
    let purge = std::thread::spawn(move || purging.execute("PURGE TABLE customers").is_ok());
    eventually("the purge commits", || value(&mut admin, unpurged) == "copy sales");
    service.kill(0).unwrap();
    assert!(!purge.join().unwrap());
    service.restart(0).unwrap();
    let mut admin = service.connect(0).unwrap();
    eventually("the purge is finished", || !value(&mut admin, unpurged).contains("sales"));
    assert_eq!([value(&mut admin, unpurged), value(&mut admin, "SELECT count(*) FROM copy")], ["copy", "3"]);
}

#[test]
fn a_group_gains_nothing_when_its_capture_is_replaced() {
    let Company { mut admin, mut ann, mut bob, service } = company(1);
    admin.execute("CREATE USER grace PASSWORD 'x' ADMINISTRATOR IN ROLE analysts").unwrap();
    admin.execute("GRANT analysts TO bob; GRANT SELECT ON sales, customers TO bob").unwrap();
    ann.execute("CREATE CAPTURE public.bait AS SELECT 1; ALTER CAPTURE bait OWNER TO analysts").unwrap();
    ann.execute("CREATE SCENARIO s AS (DELETE FROM customers); ALTER SCENARIO s OWNER TO analysts").unwrap();
    assert_denied(&mut bob, &["CREATE OR REPLACE CAPTURE bait CLONE sales"]);
    let mut grace = sign_in(&service, "grace", Some("x")).unwrap();
    grace.execute("CREATE OR REPLACE CAPTURE bait CLONE sales").unwrap();
    grace.execute("CREATE OR REPLACE SCENARIO s AS (UPDATE customers SET spent = 0)").unwrap();
    assert_denied(&mut ann, &["TABLE bait", "DROP SCENARIO s"]);
}

#[test]
fn a_capture_without_an_owner_gives_new_rows_only_to_those_who_may_read_them() {
    let Company { mut admin, mut ann, mut bob, service: _service } = company(1);
    admin.execute("CREATE ROLE gone; GRANT SELECT ON customers TO gone, ann").unwrap();
    admin.execute("CREATE CAPTURE copy AS SELECT name FROM customers; ALTER CAPTURE copy OWNER TO gone").unwrap();
    admin.execute("GRANT SELECT ON copy TO ann, bob; DROP ROLE gone; DELETE FROM customers WHERE id = 1").unwrap();
    assert_denied(&mut admin, &["REFRESH CAPTURE copy"]);
    assert_eq!(value(&mut bob, "SELECT count(*) FROM copy"), "3");
    admin.execute("PURGE TABLE customers").unwrap();
    assert_denied(&mut bob, &["TABLE copy"]);
    assert_eq!(value(&mut ann, "SELECT count(*) FROM copy"), "2");
}

#[test]
fn the_key_of_a_group_is_chosen_only_under_a_line_that_names_it() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    let of_each = "SELECT id, region, sum(spent) AS bill FROM customers GROUP BY 1, 2";
    for query in [
        format!("SELECT max(bill) FROM ({of_each}) b"),
        format!("SELECT id % 2, max(bill), count(id) FROM ({of_each}) b GROUP BY 1"),
        format!("{of_each} ORDER BY 3 DESC LIMIT 1"),
        format!("{of_each} HAVING sum(spent) > 1000"),
        "SELECT sum(spent) FROM customers GROUP BY id".into(),
        "SELECT max(bill) FROM (SELECT sum(spent) OVER (PARTITION BY id) AS bill FROM customers) b".into(),
        "SELECT count(DISTINCT id) FROM customers".into(),
        format!("{of_each} ORDER BY 3"),
        "SELECT id, region, sum(spent) FROM customers WHERE spent > 0 GROUP BY ROLLUP (id, region)".into(),
        "SELECT id, percentile_disc(0.5) WITHIN GROUP (ORDER BY spent) FROM customers GROUP BY 1".into(),
        "SELECT id, sum(spent) / (SELECT sum(spent) FROM customers) FROM customers GROUP BY 1".into(),
    ] {
        admin
            .execute(&format!("CREATE OR REPLACE CAPTURE c AS {query} ALLOW (ALL; UPDATE customers SET spent); GRANT SELECT ON c TO ann"))
            .unwrap();
        for statement in ["INSERT INTO customers VALUES (2, 'x', 'south', 9000)", "UPDATE customers SET id = 2"] {
            let code = ann.run(&format!("WHAT IF ({statement}) TABLE c")).unwrap().err().map(|failure| failure.code);
            assert_eq!(code.as_deref(), Some("42501"), "{statement} on {query}");
        }
        ann.execute("WHAT IF (UPDATE customers SET spent = spent * 2) TABLE c").unwrap();
    }
}

#[test]
fn a_value_is_scaled_by_bands_of_a_by_column_without_the_table() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    admin.execute("GRANT SELECT ON sales TO ann").unwrap();
    let asked = |value: &str, condition: &str| {
        format!(
            "WHAT IF (UPDATE customers SET spent = {value} FROM (VALUES ('a', 'o', 2), ('p', 'z', 3)) b (low, high, factor)
               WHERE region BETWEEN low AND high {condition}) SELECT sum(spent) FROM sales"
        )
    };
    let scaled = asked("spent * factor + 1", "");
    assert_eq!(value(&mut ann, &scaled), value(&mut admin, &scaled));
    let tested = "CASE WHEN spent > 10 THEN factor END";
    assert_denied(
        &mut ann,
        &[&asked(tested, ""), &asked("id * factor", ""), &asked("spent * factor", "AND spent > factor")],
    );
}

#[test]
fn a_hidden_group_is_not_chosen_by_a_fraction_or_by_a_windows_order() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    admin.execute("CREATE TABLE t AS SELECT 1::float8 AS f, 1.0 AS d, 1 AS n, 5 AS fee").unwrap();
    let outcomes = [("f", "FROM t GROUP BY f"), ("d", "FROM t GROUP BY d"), ("n", "OVER (ORDER BY n, fee) FROM t")]
        .map(|(key, rest)| {
            let capture = format!(
                "CREATE CAPTURE {key} AS SELECT max(sum) FROM (SELECT sum(fee) {rest}) b ALLOW (ALL; UPDATE t SET fee)"
            );
            admin.execute(&format!("{capture}; GRANT SELECT ON {key} TO ann")).unwrap();
            ["INSERT INTO t VALUES (1, 1, 1, 900)", &format!("UPDATE t SET {key} = 2"), "UPDATE t SET fee = fee * 2"]
                .map(|step| {
                    ann.run(&format!("WHAT IF ({step}) TABLE {key}")).unwrap().err().map_or(String::new(), |it| it.code)
                })
        });
    assert_eq!(outcomes, [["42501", "42501", ""]; 3]);
}

#[test]
fn whatever_the_query_all_lets_a_grantee_change_nothing() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    admin
        .execute("CREATE TABLE t (id integer, region text, fee numeric(6,2), minutes integer, f float8, d numeric)")
        .unwrap();
    admin
        .execute("INSERT INTO t VALUES (10, 'n', 11, 1, 1, 1), (20, 'n', 23, 2, 2, 2), (30, 's', 47, 3, 3, 3)")
        .unwrap();
    let weighted = |weight: &str| format!("SELECT sum(x), count(id) FROM (SELECT id, fee * {weight} AS x FROM t) w");
    let ranked = |order: &str| format!("(SELECT *, rank() OVER (ORDER BY {order}) AS r FROM t) w");
    let tested = |value: &str| format!("(SELECT *, {value} AS x FROM t) w WHERE x < 1");
    let least = "(SELECT *, min(id) OVER () AS m FROM t) w";
    let first = "(SELECT id, region, minutes FROM t ORDER BY id LIMIT 1) w";
    let mut faults = vec![];
    for query in [
        weighted("row_number() OVER (ORDER BY id)"),
        weighted("(coalesce(lead(id) OVER (ORDER BY id), 40) - id)"),
        weighted("count(*) OVER (ORDER BY id RANGE BETWEEN CURRENT ROW AND 1 FOLLOWING)"),
        format!("SELECT sum(fee) FROM {} WHERE r = 2", ranked("id")),
        format!("SELECT r % 2, sum(fee) FROM {} GROUP BY 1", ranked("id")),
        format!("SELECT fee, r FROM {}", ranked("id")),
        "SELECT fee FROM t ORDER BY id LIMIT 2".into(),
        "SELECT sum(fee), sum(minutes) FROM (SELECT * FROM t ORDER BY id OFFSET 1) w".into(),
        "SELECT sum(CASE WHEN a.id < b.id THEN a.fee END) FROM t a, t b".into(),
        "SELECT id % 2, sum(fee) FROM t GROUP BY id".into(),
        "SELECT count(id), sum(fee) FROM t GROUP BY id".into(),
        "SELECT region, fee FROM t ORDER BY fee DESC LIMIT 2".into(),
        "SELECT region FROM t GROUP BY 1 ORDER BY sum(fee * minutes) LIMIT 1".into(),
        format!("SELECT r <= 2, sum(fee), sum(minutes) FROM {} GROUP BY 1", ranked("fee")),
        format!("SELECT sum(fee * r) FROM {}", ranked("fee")),
        format!("SELECT id, fee * r FROM {}", ranked("id")),
        "SELECT sum(fee) FROM (SELECT fee FROM t ORDER BY fee LIMIT 2) w".into(),
        "SELECT region, sum(fee), rank() OVER (ORDER BY sum(fee)) FROM t GROUP BY 1".into(),
        "SELECT region, percentile_cont(0.5) WITHIN GROUP (ORDER BY fee), sum(minutes) FROM t GROUP BY 1".into(),
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY fee), percentile_disc(0.5) WITHIN GROUP (ORDER BY d) FROM t".into(),
        "SELECT coalesce(upper(region), 'all'), 'no. ' || id, sum(fee) FROM t GROUP BY ROLLUP (region, id)".into(),
        "SELECT f, d, sum(fee), sum(sum(fee)) OVER (PARTITION BY f > 1 ORDER BY d) FROM t GROUP BY 1, 2".into(),
        "SELECT DISTINCT f, d, id FROM t".into(),
        "SELECT CASE WHEN grouping(id) = 1 THEN 0 ELSE id END, sum(fee) FROM t GROUP BY ROLLUP (id)".into(),
        "SELECT CASE WHEN count(*) > 5 THEN id END, sum(fee) FROM t GROUP BY id".into(),
        "SELECT count(*) FROM (SELECT id, minutes FROM t ORDER BY id LIMIT 1) w WHERE minutes > 1".into(),
        format!("SELECT count(*) FROM {} WHERE r = 1 AND minutes > 1", ranked("id")),
        format!("SELECT min(r) FROM {} WHERE minutes > 1", ranked("id")),
        "SELECT sum(fee) FILTER (WHERE id >= m) FROM (SELECT *, max(id) OVER () AS m FROM t) w".into(),
        "SELECT sum(CASE WHEN id > (SELECT avg(id) FROM t) THEN fee END) FROM t".into(),
        "SELECT sum(CASE WHEN fee > (SELECT avg(fee) FROM t) THEN fee END) FROM t".into(),
        "SELECT sum(fee), mode() WITHIN GROUP (ORDER BY fee), count(DISTINCT id) FROM t".into(),
        "SELECT sum(fee) FROM t WHERE id IS NOT DISTINCT FROM (SELECT min(id) FROM t)".into(),
        format!("SELECT region, count(nullif(id, m)) FROM {least} GROUP BY 1"),
        format!("SELECT sum(fee) FROM {least}, generate_series(id, m)"),
        format!("SELECT sum(fee) FILTER (WHERE k <= m) FROM (SELECT *, coalesce(id, m) AS k FROM {least}) x"),
        "SELECT sum(fee) FROM (SELECT fee, row_number() OVER () AS n FROM (TABLE t ORDER BY id) s) w WHERE n = 1".into(),
        format!("SELECT id / 1000, sum(fee) FILTER (WHERE r = 1) FROM {} GROUP BY 1", ranked("id")),
        format!("SELECT region, min(r) FROM {} GROUP BY 1", ranked("id")),
        format!("SELECT r FROM {} ORDER BY minutes", ranked("id")),
        format!("SELECT sum(r * s) FROM (SELECT r, rank() OVER (ORDER BY d) AS s FROM {}) x", ranked("id")),
        format!("SELECT sum(fee) FROM {}", tested("id - min(id) OVER ()")),
        format!("SELECT sum(fee) FROM {}", tested("id - (SELECT min(id) FROM t)")),
        format!("SELECT sum(fee) FROM {}", tested("id * (SELECT 1 / avg(id) FROM t)")),
        format!("SELECT sum(fee) FROM {}", tested("id + (SELECT -min(minutes) FROM t)")),
        format!("SELECT sum(fee), sum(d) FROM {}", tested("fee - avg(fee) OVER ()")),
        format!("SELECT count(*) FROM {}", tested("fee - fee * (SELECT max(d) FROM t)")),
        format!("SELECT count(*) FROM {}", tested("fee + (SELECT max(d) FROM t)")),
        "SELECT sum(fee) FILTER (WHERE id <= m), min(m) FROM (SELECT *, min(id) OVER () AS m FROM t) w".into(),
        format!("SELECT min(id), sum(minutes) FROM {first}"),
        format!("SELECT count(*) FROM {first}, generate_series(1, minutes)"),
        format!("SELECT count(*) FROM (SELECT region FROM {first} INTERSECT SELECT 'n') x"),
        "SELECT x FROM (SELECT id, 1 AS x FROM t WHERE d > 1 UNION ALL SELECT id, 0 FROM t WHERE d <= 1) u ORDER BY id LIMIT 1".into(),
        "SELECT region, max(fee) FROM t GROUP BY 1 ORDER BY 2 LIMIT 1".into(),
        "SELECT region, percentile_disc(0.5) WITHIN GROUP (ORDER BY fee) FROM t GROUP BY 1 ORDER BY 2 LIMIT 1".into(),
        "SELECT max(fee), sum(minutes) FROM (SELECT fee, minutes FROM t ORDER BY minutes LIMIT 2) w".into(),
        format!("SELECT count(*) FROM {}", tested("fee - avg(fee) OVER ()")),
        "SELECT count(*) FROM (SELECT fee - spent AS x FROM t JOIN customers USING (id)) w WHERE x < 1".into(),
        "SELECT sum(fee) FROM (SELECT t.id - c.id AS x, fee FROM t, customers c) w WHERE x = 0".into(),
        "SELECT region, sum(fee) / nullif(sum(sum(fee)) OVER (), 0) FROM t GROUP BY 1".into(),
        "SELECT region, percentile_cont(0.5) WITHIN GROUP (ORDER BY fee) FROM t GROUP BY ROLLUP (1)".into(),
        "SELECT sum(fee) FROM (SELECT fee, row_number() OVER () AS n FROM (TABLE t ORDER BY region, id) s) w WHERE n = 1".into(),
        format!("SELECT sum(fee) FROM (SELECT *, coalesce(id, m) AS k FROM {least}) x WHERE k IS NOT DISTINCT FROM m"),
        format!("SELECT trunc(id::numeric / 1000), sum(fee) FILTER (WHERE r = 1) FROM {} GROUP BY 1", ranked("id")),
        "SELECT sum(fee) FROM (SELECT fee, row_number() OVER () AS n FROM (TABLE t ORDER BY fee) s) w WHERE n = 1".into(),
        "SELECT fee, (fee > avg(fee) OVER ()) IS TRUE FROM t".into(),
        "SELECT region, sum(fee) FROM t GROUP BY 1 ORDER BY min(id)".into(),
        "SELECT region, count(id) FROM t GROUP BY 1 ORDER BY 2, max(id)".into(),
        "SELECT fee FROM t ORDER BY region, id".into(),
        "SELECT id, fee FROM t ORDER BY id".into(),
        "SELECT id / 20, sum(fee) FROM t GROUP BY 1 ORDER BY min(id)".into(),
        "SELECT region FROM t GROUP BY 1 ORDER BY max(fee), avg(id)".into(),
        "SELECT region FROM t ORDER BY fee * id".into(),
        "SELECT split_part(min(lpad(id::text, 9, '0') || ':' || fee), ':', 2) FROM t".into(),
        "SELECT fee, id / 1000 FROM t ORDER BY id LIMIT 1".into(),
        format!("SELECT fee, id / 1000 FROM {} WHERE r = 1", ranked("id")),
    ] {
        admin.execute(&format!("CREATE OR REPLACE CAPTURE c AS {query} ALLOW (ALL; UPDATE t SET fee); GRANT SELECT ON c TO ann")).unwrap();
        let mut steps = vec![
            ("insert", "INSERT INTO t VALUES (19, 'n', 0, 0, 0, 0)"),
            ("id", "UPDATE t SET id = (id - 20) * (id - 20)"),
            ("delete", "DELETE FROM t"),
            ("fee", "UPDATE t SET fee = fee * 2"),
        ];
        steps.retain(|(_, step)| {
            let failure = ann.run(&format!("WHAT IF ({step}) TABLE c")).unwrap().err();
            failure.inspect(|it| assert_eq!(it.code, "42501", "{query}")).is_some()
        });
        let got = Vec::from_iter(steps.iter().map(|(name, _)| *name)).join(" ");
        faults.extend((got != "insert id delete").then(|| format!("{query}: {got}")));
    }
    assert!(faults.is_empty(), "{faults:#?}");
}

#[test]
fn a_grantee_changes_only_what_a_line_names() {
    let Company { mut admin, mut ann, mut bob, service: _service } = company(1);
    admin
        .execute("CREATE TABLE rates AS SELECT region, 2 AS rate FROM customers; GRANT SELECT ON rates TO bob")
        .unwrap();
    let steps = ["UPDATE customers SET spent = 1", "DELETE FROM customers", "INSERT INTO customers VALUES (9)"];
    for (lines, allowed) in [
        ("ALL", [false; 3]),
        ("UPDATE customers SET *; DELETE FROM customers", [false, true, false]),
        ("ALL; UPDATE customers SET spent; INSERT INTO customers", [true, false, true]),
        ("ALL; UPDATE customers SET spent IN (5); DELETE FROM customers WHERE id > 2", [false; 3]),
    ] {
        let query = "SELECT sum(spent * rate) FROM customers JOIN rates USING (region)";
        admin
            .execute(&format!("CREATE OR REPLACE CAPTURE c AS {query} ALLOW ({lines}); GRANT SELECT ON c TO ann, bob"))
            .unwrap();
        assert!(admin.notices.iter().any(|notice| notice.contains("ALL and SET *")), "{:?}", admin.notices);
        let code = |step| ann.run(&format!("WHAT IF ({step}) TABLE c")).unwrap().err().map(|failure| failure.code);
        assert_eq!(steps.map(code), allowed.map(|is| (!is).then(|| "42501".to_owned())), "{lines}");
    }
    let scaled = "WHAT IF (UPDATE rates SET rate = rate * 2) TABLE c";
    assert_eq!(value(&mut bob, scaled), value(&mut admin, scaled));
    assert_denied(&mut ann, &[scaled, "WHAT IF (UPDATE rates SET rate = $r) SWEEP $r IN (1, 2, 3) TABLE c"]);
    assert_denied(&mut bob, &["WHAT IF (UPDATE rates SET region = 'north') TABLE c"]);
}

#[test]
fn a_failed_capture_is_not_listed_for_a_later_user_of_its_makers_name() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    admin.execute("GRANT SELECT ON customers TO ann").unwrap();
    assert_eq!(refusal(&mut ann, "CREATE CAPTURE public.c AS SELECT sum(1 / (id - 1)) FROM customers"), "22012");
    let failed = "SELECT count(*) FROM whatif.captures WHERE state = 'failed'";
    eventually("it is listed", || value(&mut ann, failed) == "1");
    admin.execute("DROP USER ann; CREATE ROLE ann; SET ROLE ann").unwrap();
    assert_eq!(value(&mut admin, failed), "0");
}

#[test]
fn a_view_lends_its_table_to_a_write_to_that_table() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    admin.execute("GRANT SELECT ON northern TO ann; GRANT INSERT, DELETE ON customers TO ann").unwrap();
    ann.execute("INSERT INTO customers (id) SELECT max(id) + 10 FROM northern").unwrap();
    assert_denied(
        &mut ann,
        &[
            "INSERT INTO customers (name, region) SELECT c.name, 'north' FROM northern, customers c",
            "INSERT INTO customers (name) SELECT q.name FROM northern, answer('SELECT name FROM customers') q",
            "DELETE FROM customers WHERE id IN (SELECT id FROM northern)",
        ],
    );
}

#[test]
fn a_price_that_ranks_and_groups_rows_is_scaled_whatever_its_type() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    let mut refused = vec![];
    for ty in ["integer", "numeric", "numeric(6,2)", "float8"] {
        admin
            .execute(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t (id integer, price {ty}, units integer)"))
            .unwrap();
        for query in [
            "SELECT id, price, price > (SELECT avg(price::numeric) FROM t) AS dear, sum(units) FROM t GROUP BY 1, 2",
            "SELECT DISTINCT id, price, price > avg(price::numeric) OVER () AS dear FROM t",
            "SELECT id, price, sum(units) FROM (SELECT * FROM t ORDER BY price DESC LIMIT 2) s GROUP BY 1, 2",
            "(SELECT id, price FROM t ORDER BY 2 LIMIT 1) UNION (SELECT id, price FROM t ORDER BY 2 DESC LIMIT 1)",
            "SELECT count(price) FROM (SELECT *, row_number() OVER (PARTITION BY id) AS n FROM t) s WHERE n = 1",
        ] {
            admin
                .execute(&format!(
                    "CREATE OR REPLACE CAPTURE c AS {query} ALLOW (ALL; UPDATE t SET price); GRANT SELECT ON c TO ann"
                ))
                .unwrap();
            let failure = ann.run("WHAT IF (UPDATE t SET price = price * 2) TABLE c").unwrap().err();
            refused.extend(failure.map(|_| (ty, query)));
        }
    }
    assert!(refused.is_empty(), "{refused:#?}");
}

#[test]
fn another_role_does_not_change_the_password_of_whoever_signed_in() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    for (connection, name) in [(&mut ann, "ann"), (&mut admin, "whatif")] {
        let change = format!("ALTER USER {name} PASSWORD 'y'");
        connection.execute("SET ROLE analysts").unwrap();
        assert_denied(connection, &[&change]);
        connection.execute(&format!("SET ROLE {name}; {change}")).unwrap();
    }
}

#[test]
fn the_by_of_a_line_with_a_scope_picks_no_row_outside_it() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    let scoped =
        "UPDATE customers SET spent BY (region); UPDATE customers SET spent BY (id, region) WHERE region = 'west'";
    for beside in ["", "ALL;", "UPDATE customers SET spent;", "UPDATE customers SET spent, id BY (region);"] {
        let capture =
            format!("CREATE OR REPLACE CAPTURE c AS SELECT sum(spent) FROM customers ALLOW ({beside} {scoped})");
        admin.execute(&format!("{capture}; GRANT SELECT ON c TO ann")).unwrap();
        assert_denied(&mut ann, &["WHAT IF (UPDATE customers SET spent = 0 WHERE id <> 1) TABLE c"]);
        if beside.is_empty() {
            let inside = "WHAT IF (UPDATE customers SET spent = 5 WHERE region = 'west' AND id = 3) TABLE c";
            assert_eq!(value(&mut ann, inside), "35.00");
        }
    }
}

#[test]
fn all_lets_nobody_choose_a_key_that_reaches_hidden_rows_through_other_tables() {
    let Company { mut admin, mut ann, service: _service, .. } = company(1);
    for table in ["accounts", "offers", "leads"] {
        admin
            .execute(&format!("CREATE TABLE {table} AS SELECT id FROM customers; GRANT SELECT ON {table} TO ann"))
            .unwrap();
    }
    for condition in ["a.id = c.id", "a.id <= c.id"] {
        let from = format!(
            "accounts a JOIN customers c ON {condition} JOIN offers o ON o.id = a.id JOIN leads l ON l.id = o.id"
        );
        let capture = format!("CREATE OR REPLACE CAPTURE c AS SELECT sum(spent) FROM {from} ALLOW (ALL)");
        admin.execute(&format!("{capture}; GRANT SELECT ON c TO ann")).unwrap();
        assert_denied(
            &mut ann,
            &["WHAT IF (UPDATE offers SET id = 2) TABLE c", "WHAT IF (INSERT INTO leads VALUES (2)) TABLE c"],
        );
    }
}
