//! Schemas, views and temporary tables.

use session::Role;

use crate::changes::agrees_with_postgresql;
use crate::node::Node;

#[tokio::test]
async fn schemas_and_the_search_path_are_as_in_postgresql() {
    agrees_with_postgresql(
        r#"CREATE TABLE t AS SELECT 'public' AS s
        CREATE TABLE a.t (s text)
        CREATE SCHEMA a; CREATE SCHEMA "B b"; CREATE TABLE a (n int); CREATE SCHEMA IF NOT EXISTS a
        CREATE SCHEMA a
        CREATE SCHEMA pg_mine
        SET search_path = none, a, public
        SELECT * FROM t
        CREATE TABLE t AS SELECT 'é' || s AS s FROM t
        SELECT t.s, p.s, (SELECT a.t.s FROM a.t) FROM"t", public.t p
        WITH t AS (SELECT 1) SELECT * FROM t
        UPDATE t SET s = t.s || (SELECT count(*) FROM t)
        CREATE TEMP TABLE t AS SELECT 'temporary' AS s
        INSERT INTO t SELECT s FROM a.t
        SELECT * FROM t ORDER BY 1
        DROP TABLE t; ALTER TABLE t SET SCHEMA "B b"
        ALTER TABLE "B b".t SET SCHEMA "B b"; ALTER TABLE t SET SCHEMA public
        ALTER TABLE t SET SCHEMA "B b"
        ALTER TABLE t RENAME TO t
        SELECT * FROM t, "B b".t other
        SET search_path = "B b"
        SELECT * FROM a
        SELECT * FROM t
        SET search_path = none
        CREATE TABLE u (n int)
        RESET search_path; DROP SCHEMA "B b"
        DROP SCHEMA "B b" CASCADE; DROP SCHEMA a; DROP SCHEMA IF EXISTS a
        DROP SCHEMA a
        SELECT * FROM "B b".t"#,
    )
    .await;
}

#[tokio::test]
async fn the_search_path_is_read_as_in_postgresql() {
    agrees_with_postgresql(
        r#"CREATE SCHEMA a; CREATE SCHEMA "A"; CREATE SCHEMA "a, ""b"
        CREATE TABLE t AS SELECT 0 AS n; CREATE TABLE a.t AS SELECT 1 AS n
        CREATE TABLE "A".t AS SELECT 2 AS n; CREATE TABLE "a, ""b".t AS SELECT 3 AS n
        SET search_path = A, public
        SELECT * FROM t
        SET search_path = 'A', public
        SELECT * FROM t
        SET search_path = 'a, "b', public
        SELECT * FROM t
        SET search_path = 'a, public'
        SELECT * FROM t
        SET search_path = ''
        SELECT * FROM t
        SET search_path = public, pg_temp; CREATE TEMP TABLE t AS SELECT 4 AS n
        SELECT * FROM t
        DELETE FROM t
        SELECT * FROM pg_temp.t
        SET search_path = pg_temp, public; CREATE TABLE u AS SELECT * FROM t
        SELECT * FROM pg_temp.u
        SELECT * FROM public.u"#,
    )
    .await;
}

#[tokio::test]
async fn views_are_as_in_postgresql() {
    agrees_with_postgresql(
        "CREATE TABLE t AS SELECT n AS a, n * 10 AS b FROM generate_series(1, 5) n
        CREATE VIEW v (x) AS SELECT * FROM t WHERE a > 1 ORDER BY b DESC
        CREATE VIEW w AS SELECT * FROM v JOIN v other USING (b)
        CREATE VIEW w AS SELECT v.*, v.x + other.y AS total FROM v JOIN v other (y) USING (b)
        SELECT * FROM v LIMIT 2
        WITH t AS (SELECT 1), v AS (SELECT 2) SELECT * FROM w ORDER BY 1
        ALTER TABLE t ADD c int; ALTER TABLE t RENAME a TO z; ALTER TABLE t RENAME TO u; CREATE TABLE t (a text)
        ALTER VIEW v RENAME TO v2; DELETE FROM u WHERE z IN (SELECT max(x) FROM w)
        SELECT * FROM w ORDER BY 1
        CREATE OR REPLACE VIEW v2 AS SELECT z AS x FROM u
        CREATE OR REPLACE VIEW v2 AS SELECT z AS x, b, c FROM u
        SELECT * FROM w ORDER BY 1
        ALTER TABLE u DROP b
        TRUNCATE v2
        DROP TABLE v2
        DROP TABLE u
        DROP TABLE t
        CREATE OR REPLACE VIEW v2 AS SELECT x, b, total AS c FROM w
        SELECT * FROM w
        DROP VIEW v2 CASCADE
        SELECT * FROM w
        BEGIN; CREATE TEMP VIEW mine AS SELECT count(*) FROM u; SELECT * FROM mine
        ROLLBACK; SELECT * FROM mine",
    )
    .await;
}

#[tokio::test]
async fn an_error_points_at_what_the_client_wrote() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE SCHEMA s; SET search_path = s; CREATE TABLE t (a int); CREATE VIEW v AS SELECT * FROM t").await;
    let sql = "SELECT 1;\nSELECT *\n  FROM v,\n t WHERE nope";
    assert_eq!(client.error(sql).await.position, sql.find("nope").map(|at| at as u32 + 1));
}

#[tokio::test]
async fn a_view_never_shows_another_column_than_it_was_made_with() {
    for (change, wanted) in [
        ("ALTER TABLE t DROP a", "42703"),
        ("DROP TABLE t; CREATE TABLE t (b int, a int)", "42P01"),
        ("ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME TO u", "1"),
    ] {
        let node = Node::start().await;
        let mut ann = node.client();
        ann.run("CREATE TABLE t AS SELECT 1 AS a, 2 AS b; CREATE TEMP VIEW v AS SELECT a FROM t").await;
        assert_eq!(ann.code("CREATE CAPTURE c AS SELECT count(*) FROM v").await, "0A000");
        node.client().run(change).await;
        let outcome = ann.try_run("SELECT * FROM v").await.unwrap_or_else(|error| error.code.as_str().into());
        assert_eq!(outcome, wanted, "{change}");
    }
}

#[tokio::test]
async fn a_capture_reads_through_views_and_is_found_by_the_search_path() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE SCHEMA s; SET search_path = s").await;
    client.numbers("t", "BY (n)", 10, |_| 1).await;
    client.run("CREATE VIEW big AS SELECT * FROM t WHERE n >= 5").await;
    client
        .run("CREATE CAPTURE c AS SELECT n / 5 AS half, sum(k) FROM big GROUP BY 1 ALLOW (UPDATE t SET k; WHY NOT)")
        .await;
    client.run("CREATE SCENARIO twice AS (UPDATE t SET k = 2); SET undeclared = 'refuse'").await;
    for asked in [
        "WHAT IF (UPDATE t SET k = 2) SELECT * FROM c",
        "SELECT * FROM twice.c",
        "SELECT * FROM what_if('c', 'UPDATE t SET k = 2')",
    ] {
        assert_eq!(client.run(asked).await, "1|10", "{asked}");
    }
    assert_eq!(client.run("SELECT operators FROM why_not('c', 'half = 0')").await, r#"["n >= 5"]"#);
    assert_eq!(client.code("CREATE SCHEMA twice").await, "42P07");
    assert_eq!(client.code("CREATE SCENARIO s AS ()").await, "42P06");

    client.run("CREATE OR REPLACE VIEW big AS SELECT * FROM t WHERE n >= 8; RESET search_path").await;
    assert_eq!(client.run("ALTER CAPTURE s.c ALLOW (DELETE FROM s.t); SELECT * FROM s.c").await, "1|5");
    assert_eq!(client.run("REFRESH CAPTURE s.c; WHAT IF (DELETE FROM s.t WHERE n = 9) SELECT * FROM s.c").await, "1|1");
}

#[tokio::test]
async fn an_analyst_can_upload_a_list_that_nobody_else_sees() {
    let node = Node::start().await;
    let mut admin = node.client();
    admin.numbers("t", "BY (n)", 10, |_| 1).await;
    admin.run("CREATE CAPTURE c AS SELECT sum(k) FROM t ALLOW (DELETE FROM t)").await;
    let stored_bytes = admin.run("SELECT stored_bytes FROM whatif.nodes").await;

    let mut ada = node.client_as("ada", Role::Analyst);
    ada.run("CREATE TEMP TABLE leaving (n int)").await;
    ada.copy("COPY leaving FROM STDIN", "1\n2\n3\n").await.unwrap();
    assert_eq!(ada.run("WHAT IF (DELETE FROM t WHERE n IN (SELECT n FROM leaving)) SELECT * FROM c").await, "7");
    assert_eq!(ada.code("COPY leaving FROM '/etc/passwd'").await, "42501");
    assert_eq!(ada.code("ALTER TABLE leaving SET SCHEMA public").await, "0A000");
    assert_eq!(ada.code("CREATE CAPTURE mine AS SELECT count(*) FROM leaving").await, "0A000");
    assert_eq!(admin.code("SELECT * FROM pg_temp.leaving").await, "42P01");
    assert_eq!(ada.code("DISCARD TEMP; SELECT * FROM leaving").await, "42P01");
    admin.wait_for(&format!("SELECT stored_bytes <= {stored_bytes} FROM whatif.nodes"), "t").await;
}

#[tokio::test]
async fn drops_of_a_scenarios_tables_do_not_conflict() {
    let node = Node::start().await;
    let (mut one, mut other) = (node.client(), node.client());
    one.script(
        "CREATE TABLE a AS SELECT 1 AS n; CREATE TABLE b AS TABLE a;
        CREATE SCENARIO s AS (UPDATE a SET n = 2; UPDATE b SET n = 2);
        CREATE TABLE next_a AS TABLE a; CREATE TABLE next_b AS TABLE b;
        CREATE CAPTURE c AS SELECT count(*) FROM next_a, next_b;
        DROP TABLE a, b; ALTER TABLE next_a RENAME TO a; ALTER TABLE next_b RENAME TO b",
    )
    .await
    .unwrap();
    one.script("BEGIN; DROP TABLE a").await.unwrap();
    other.script("DROP TABLE b").await.unwrap();
    one.script("COMMIT").await.unwrap();
    assert_eq!(other.code("TABLE a").await, "42P01");
}
