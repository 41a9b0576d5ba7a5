//! Tables' versions, and the captures that pin them.

use std::time::Duration;

use session::Role;

use crate::node::{Client, Node};

const CAPTURE: &str = "CREATE CAPTURE c AS\nSELECT sum(k) FROM t\nALLOW (\n  UPDATE t SET k BY ()\n)";
const STATE: &str = "SELECT stale FROM whatif.captures WHERE state = 'committed'";

async fn start() -> (Node, Client) {
    let node = Node::start().await;
    let mut client = node.client();
    client.numbers("t", "BY (n)", 1000, |_| 1).await;
    client.run(CAPTURE).await;
    (node, client)
}

#[tokio::test]
async fn a_capture_is_stale_from_a_change_until_its_refresh() {
    let (node, mut client) = start().await;
    assert_eq!(client.run("SELECT definition, stale FROM whatif.captures").await, format!("{CAPTURE}|f"));
    let captured_at = client.run("SELECT captured_at FROM whatif.captures").await;
    client.run("INSERT INTO t VALUES (0, 5)").await;
    assert_eq!(client.run(STATE).await, "t");
    assert_eq!(client.run("SELECT * FROM c").await, "1000");
    assert_eq!(node.client_as("ada", Role::Analyst).code("REFRESH CAPTURE c").await, "42501");
    assert_eq!(client.run("REFRESH CAPTURE c; WHAT IF (UPDATE t SET k = k * 2) SELECT * FROM c").await, "2010");
    let since = format!("SELECT stale, captured_at > '{captured_at}' FROM whatif.captures");
    assert_eq!(client.run(&since).await, "f|t");
}

#[tokio::test]
async fn a_rename_makes_a_capture_stale_only_if_its_refresh_would_find_another_table() {
    let (_node, mut client) = start().await;
    client.run("ALTER TABLE t RENAME TO u").await;
    assert_eq!(client.run(STATE).await, "f");
    client.run("CREATE TABLE t (n integer)").await;
    assert_eq!(client.run(STATE).await, "t");
    client.run("DROP TABLE t; ALTER TABLE u RENAME TO t").await;
    client.run("ALTER CAPTURE c REFRESH EVERY '1 day'").await;
    client.run("ALTER TABLE t RENAME TO u; CREATE TABLE t (n integer)").await;
    assert_eq!(client.run(STATE).await, "t");
    client.run("DROP TABLE t").await;
    assert_eq!(client.run(STATE).await, "f");
    client.run("INSERT INTO u VALUES (0, 5)").await;
    assert_eq!(client.run(STATE).await, "t");
}

#[tokio::test]
async fn the_present_of_a_capture_is_when_it_was_last_made_or_refreshed() {
    let (_node, mut client) = start().await;
    let is_current = "SELECT at = captured_at, at < now() FROM timed, whatif.captures WHERE name = 'timed'";
    client.run("CREATE CAPTURE timed AS SELECT max(now()) AS at FROM t ALLOW (WHY NOT)").await;
    let made = client.run("SELECT * FROM timed").await;
    assert_eq!(client.run(is_current).await, "t|t");
    assert_eq!(client.run("WHAT IF (DELETE FROM t WHERE n = 1) SELECT * FROM timed").await, made);
    assert!(client.run("WHY NOT timed WHERE at IS NOT NULL").await.contains(&format!("max('{made}'::timestamptz)")));
    assert_eq!(client.run("ALTER CAPTURE timed ALLOW (DELETE FROM t); SELECT * FROM timed").await, made);
    assert_ne!(client.run("REFRESH CAPTURE timed; SELECT * FROM timed").await, made);
    assert_eq!(client.run(is_current).await, "t|t");
}

#[tokio::test]
async fn the_present_stands_still_in_a_transaction() {
    let (_node, mut client) = start().await;
    let began = client.run("BEGIN; SELECT now()").await;
    assert_eq!(client.run("SELECT current_timestamp").await, began);
    client.run("COMMIT").await;
    assert_ne!(client.run("SELECT now()").await, began);
}

#[tokio::test]
async fn a_refresh_has_the_values_that_were_bound_to_the_definition() {
    let (_node, mut client) = start().await;
    let create = &language::parse("CREATE CAPTURE few AS SELECT count(*) FROM t WHERE n < $1").unwrap()[0];
    let notices: session::Notices = std::sync::Arc::new(drop);
    client.session.execute(create, &[language::Argument::Untyped(Some("7".into()))], &notices).await.unwrap();
    assert_eq!(client.run("INSERT INTO t VALUES (0, 0); REFRESH CAPTURE few; SELECT * FROM few").await, "8");
}

#[tokio::test]
async fn a_refresh_that_fails_leaves_the_capture_as_it_was() {
    let (_node, mut client) = start().await;
    client.run("DROP TABLE t").await;
    assert_eq!(client.code("REFRESH CAPTURE c").await, "42P01");
    assert_eq!(client.run("WHAT IF (UPDATE t SET k = 2) SELECT * FROM c").await, "2000");
    client.numbers("t", "REPLICATED", 10, |_| 1).await;
    assert_eq!(client.run(STATE).await, "t");
    assert_eq!(client.run("REFRESH CAPTURE c; SELECT * FROM c").await, "10");
}

#[tokio::test]
async fn more_classes_are_captured_from_the_pinned_version_until_the_table_is_dropped() {
    let (_node, mut client) = start().await;
    client.run("TRUNCATE t; ALTER CAPTURE c ALLOW (DELETE FROM t BY (n))").await;
    assert_eq!(client.run("WHAT IF (DELETE FROM t WHERE n < 10) SELECT * FROM c").await, "990");
    assert_eq!(client.run(STATE).await, "t");
    client.run("DROP TABLE t; CREATE TABLE t (n bigint, k bigint)").await;
    assert_eq!(client.code("ALTER CAPTURE c ALLOW (INSERT INTO t)").await, "WI001");
}

#[tokio::test]
async fn a_version_keeps_its_space_for_as_long_as_it_is_pinned() {
    for letting_go in ["DROP CAPTURE c", "REFRESH CAPTURE c", "DROP TABLE t"] {
        let (_node, mut client) = start().await;
        let noise: String = (0..100_000u64)
            .map(|n| format!("{}\t1\n", n.wrapping_mul(0x9e37_79b9_7f4a_7c15).swap_bytes() >> 1))
            .collect();
        client.copy("COPY t FROM STDIN", noise).await.unwrap();
        client.run("REFRESH CAPTURE c; TRUNCATE t").await;
        assert_eq!(client.run("SELECT bytes, pinned_bytes > 500000 FROM whatif.tables").await, "0|t");
        client.run(letting_go).await;
        client.wait_for("SELECT stored_bytes < 100000 FROM whatif.nodes", "t").await;
    }
}

#[tokio::test]
async fn a_load_that_runs_keeps_no_other_table() {
    let node = Node::start().await;
    let mut client = node.client();
    client.numbers("dropped", "BY (n)", 1000, |n| n).await;
    client.run("CREATE TABLE loaded (n int)").await;
    let stored_bytes = client.run("SELECT stored_bytes FROM whatif.nodes").await;
    let mut loader = node.client();
    let _running = loader.start_copy("COPY loaded FROM STDIN").await.unwrap();
    client.run("DROP TABLE dropped").await;
    client.wait_for(&format!("SELECT stored_bytes < {stored_bytes} / 2 FROM whatif.nodes"), "t").await;
}

#[tokio::test]
async fn a_customer_who_is_erased_is_on_no_disk() {
    // The greatest of all names, and so in the statistics too.
    const ERASED: &str = "zQ8#kW2!vB7%";
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE calls (name text, seconds int) DISTRIBUTED BY (name)").await;
    client.run("INSERT INTO calls SELECT 'customer ' || n, 1 FROM generate_series(1, 1000) n").await;
    client.run(&format!("INSERT INTO calls SELECT '{ERASED}', 1 FROM generate_series(1, 30000)")).await;
    client
        .run("CREATE CAPTURE c AS SELECT name, sum(seconds) FROM calls GROUP BY 1 ALLOW (DELETE FROM calls; WHY NOT)")
        .await;
    client.run(&format!("DELETE FROM calls WHERE name = '{ERASED}'")).await;
    assert!(node.has_on_disk(ERASED));
    assert_eq!(node.client_as("ada", Role::Analyst).code("PURGE TABLE calls").await, "42501");
    assert_eq!(client.run("PURGE TABLE calls; SELECT sum(sum) FROM c").await, "1000");
    assert_eq!(client.run(STATE).await, "f");
    let collecting = async {
        while node.has_on_disk(ERASED) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), collecting).await.unwrap();
}

#[tokio::test]
async fn a_purge_names_the_capture_that_it_cannot_refresh() {
    let (_node, mut client) = start().await;
    client.run("ALTER TABLE t DROP k").await;
    assert!(client.error("PURGE TABLE t").await.message.contains("capture \"c\" may still hold deleted rows"));
    assert_eq!(client.code("ALTER CAPTURE c ALLOW (INSERT INTO t)").await, "WI001");
}

#[tokio::test]
async fn partitions_never_share_a_file() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t (day date) DISTRIBUTED REPLICATED PARTITION BY date_trunc('month', day)").await;
    client.run(&"INSERT INTO t VALUES ('2026-01-05'), ('2026-02-05'), (NULL), ('2026-01-06');".repeat(6)).await;
    client.wait_for("SELECT segments, rows FROM whatif.tables", "3|24").await;
}

#[tokio::test]
async fn a_purge_that_is_done_in_part_says_so_and_shows_what_is_left() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE calls AS SELECT 7 AS id; CREATE TABLE plans AS SELECT 1 AS plan").await;
    client
        .run("CREATE CAPTURE broken AS SELECT id FROM calls, plans; CREATE CAPTURE fine AS SELECT id FROM calls")
        .await;
    assert_eq!(client.code("DROP TABLE plans; DELETE FROM calls; PURGE TABLE calls").await, "WI004");
    assert_eq!(client.run("SELECT name FROM whatif.captures WHERE unpurged").await, "broken");
    client.run("DROP CAPTURE broken; PURGE TABLE calls").await;
}

#[tokio::test]
async fn a_purge_turns_no_capture_to_what_has_taken_a_name() {
    let node = Node::start().await;
    let mut client = node.client();
    let swaps = [
        ("TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u", "u", "3"),
        ("TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME x TO b", "t", "2"),
    ];
    for (swap, purged, by_name) in swaps {
        client.run("CREATE TABLE t AS SELECT 1 AS a, 2 AS b; CREATE TABLE u AS SELECT 3 AS a, 4 AS b").await;
        client.run("CREATE CAPTURE c AS SELECT a FROM t").await;
        client.run(&format!("ALTER {swap}")).await;
        client.run(&format!("PURGE TABLE {purged}")).await;
        assert_eq!(client.run("SELECT * FROM c").await, "1");
        assert_eq!(client.run("SELECT count(*) FROM whatif.captures WHERE unpurged").await, "0");
        client.run(&format!("REFRESH CAPTURE c; PURGE TABLE {purged}")).await;
        assert_eq!(client.run("SELECT * FROM c").await, by_name);
        client.run("DROP CAPTURE c; DROP TABLE t, u").await;
    }
    // A view may stand in for a table under its old name.
    client.run("CREATE TABLE t AS SELECT 1 AS a; CREATE CAPTURE c AS SELECT a FROM t").await;
    client.run("ALTER TABLE t RENAME TO u; CREATE VIEW t AS SELECT * FROM u; DELETE FROM u; PURGE TABLE u").await;
    assert_eq!(client.run("SELECT count(*) FROM c").await, "0");
}

#[tokio::test]
async fn a_purge_turns_no_capture_to_another_view() {
    let node = Node::start().await;
    let mut client = node.client();
    for (change, is_refused) in [
        ("ALTER VIEW v RENAME TO x; ALTER VIEW w RENAME TO v", false),
        ("CREATE OR REPLACE VIEW v AS SELECT a * 10 AS a FROM t", false),
        ("ALTER TABLE t ADD b integer; ALTER VIEW v RENAME TO x; ALTER VIEW w RENAME TO v", false),
        ("ALTER TABLE t ADD b integer; CREATE OR REPLACE VIEW v AS SELECT a * 10 AS a FROM t", false),
        ("ALTER TABLE t ADD b integer", false),
        ("ALTER TABLE t ADD b integer; CREATE OR REPLACE VIEW v AS TABLE t", false),
        (
            "DROP VIEW v; ALTER TABLE t ALTER a TYPE numeric USING a * 2; CREATE VIEW v AS SELECT a / 2 AS a FROM t",
            true,
        ),
        (
            "ALTER TABLE t RENAME a TO b; ALTER TABLE t RENAME TO x; ALTER TABLE x RENAME TO t; ALTER TABLE t RENAME b TO a",
            false,
        ),
    ] {
        client.run("CREATE TABLE t AS SELECT generate_series(1, 2) AS a; CREATE TABLE u AS SELECT 200 AS a").await;
        client
            .run("CREATE VIEW v AS TABLE t; CREATE VIEW w AS TABLE u; CREATE CAPTURE c AS SELECT sum(a) FROM v")
            .await;
        client.run(&format!("{change}; DELETE FROM t WHERE a = 2")).await;
        let purged = client.try_run("PURGE TABLE t").await;
        assert_eq!(purged.is_err_and(|error| error.code.as_str() == "WI004"), is_refused, "{change}");
        assert_eq!(client.run("TABLE c").await, if is_refused { "3" } else { "1" }, "{change}");
        client.run("DROP CAPTURE c; DROP TABLE t, u CASCADE").await;
    }
}

#[tokio::test]
async fn a_purge_follows_no_view_that_gives_a_name_another_meaning() {
    let cases = [
        ("t", "ALTER TABLE t RENAME TO raw; CREATE VIEW t AS SELECT cents AS price FROM raw", "raw"),
        (
            "v",
            "ALTER TABLE t RENAME price TO old; PURGE TABLE t; ALTER TABLE t RENAME cents TO price;
             CREATE OR REPLACE VIEW v AS SELECT price FROM t",
            "t",
        ),
    ];
    for (read, change, purged) in cases {
        let node = Node::start().await;
        let mut client = node.client();
        client.run("CREATE TABLE t AS SELECT 3 AS price, 300 AS cents; CREATE VIEW v AS SELECT price FROM t").await;
        client.run(&format!("CREATE CAPTURE c AS SELECT sum(price) FROM {read}")).await;
        client.run(change).await;
        client.run(&format!("PURGE TABLE {purged}")).await;
        assert_eq!(client.run("TABLE c").await, "3", "{change}");
    }
}

#[tokio::test]
async fn no_notice_denies_a_change_that_reaches_the_answer() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE p AS SELECT 10 AS price; CREATE TABLE z AS SELECT 1 AS x").await;
    let through_a_question =
        "WHAT IF (UPDATE z SET x = 5; UPDATE p SET price = (SELECT x FROM answer('TABLE z'))) TABLE p";
    assert!(client.notices_of(through_a_question).await.is_empty());
    let notices = client.notices_of("WHAT IF (UPDATE p SET price = 5) SELECT * FROM p, answer('TABLE z')").await;
    assert!(matches!(&notices[..], [notice] if notice.ends_with("no effect on that question")), "{notices:?}");
    let notices = client.notices_of("WHAT IF (UPDATE z SET x = 5) TABLE p").await;
    assert!(matches!(&notices[..], [notice] if notice.ends_with("no effect")), "{notices:?}");
}

#[tokio::test]
async fn a_scenario_finds_a_table_that_has_forgotten_its_name() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t0 AS SELECT 10 AS a").await;
    client.run("CREATE SCENARIO s AS (UPDATE t0 SET a = a * 2)").await;
    let renames: Vec<_> = (0..65).map(|n| format!("ALTER TABLE t{n} RENAME TO t{}", n + 1)).collect();
    client.run(&renames.join("; ")).await;
    client.run("CREATE CAPTURE c AS SELECT sum(a) FROM t65 ALLOW (UPDATE t65 SET a)").await;
    assert_eq!(client.run("TABLE s.c").await, "20");
    assert_eq!(client.run("WHAT IF (SCENARIO s) TABLE t65").await, "20");
}

#[tokio::test]
async fn a_purge_lets_no_bare_name_pass_to_another_table() {
    let node = Node::start().await;
    let mut client = node.client();
    for (from, rename) in [
        ("t WHERE EXISTS (SELECT FROM u WHERE k = 2)", "k TO renamed"),
        ("t WHERE NOT EXISTS (SELECT FROM u WHERE a = 4)", "b TO a"),
        ("t LEFT JOIN (u NATURAL JOIN t other) ON true WHERE u.b IS NULL", "k TO renamed"),
        ("t, u WHERE t.k = 1", "k TO renamed"),
    ] {
        client.run("CREATE TABLE t AS SELECT 1 AS k, 3 AS a; CREATE TABLE u AS SELECT 2 AS k, 4 AS b").await;
        client.run(&format!("CREATE CAPTURE c AS SELECT count(*) FROM {from}")).await;
        client.run(&format!("ALTER TABLE u RENAME {rename}")).await;
        client.run("PURGE TABLE u").await;
        assert_eq!(client.run("SELECT * FROM c").await, "1", "{from}");
        client.run("DROP CAPTURE c; DROP TABLE t, u").await;
    }
}

#[tokio::test]
async fn a_purge_of_a_temporary_table_succeeds_only_if_its_older_files_go() {
    let node = Node::start().await;
    let mut client = node.client();
    let make = "CREATE TEMP TABLE t AS SELECT 1 AS id, n FROM generate_series(1, 2) n";
    for statement in [make, "DELETE FROM t WHERE n = 1", "PURGE TABLE t", "DROP TABLE t"] {
        client.run(statement).await;
    }
    client.run(&format!("BEGIN; {make}; DELETE FROM t WHERE n = 1; COMMIT")).await;
    assert_eq!(client.code("PURGE TABLE t").await, "WI004");
}

#[tokio::test]
async fn neither_a_bound_nor_a_failure_keeps_a_value_that_was_erased() {
    const PHONE: i64 = 447700900123;
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t (phone bigint, name text) DISTRIBUTED REPLICATED").await;
    client.run(&format!("INSERT INTO t VALUES (5, '1'), ({PHONE}, 'Jane Roe'), (6, '2')")).await;
    assert_eq!(client.code("CREATE CAPTURE c AS SELECT sum(name::bigint) FROM t").await, "22P02");
    assert_eq!(client.run("SELECT reason FROM whatif.captures").await, "invalid input syntax for type bigint");
    // As version 0.2 would have stored it.
    node.engine.cluster().begin("old", Default::default()).await.unwrap().fail("bad value: Jane Roe").await;
    client.run("UPDATE t SET phone = NULL WHERE name = 'Jane Roe'; PURGE TABLE t").await;
    assert!(!format!("{:?}", node.engine.cluster().writes().await.unwrap()).contains("Jane"));
    let manifest = node.engine.cluster().lookup("t").await.unwrap().unwrap();
    assert!(!manifest.body().windows(8).any(|bytes| bytes == PHONE.to_be_bytes()));
    assert_eq!(client.run("SELECT count(*) FROM t WHERE phone = 6 OR phone IS NULL").await, "2");
}

#[tokio::test]
async fn a_purge_leaves_no_failure_of_version_0_2_in_the_free_pages_of_a_lone_catalog() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t AS SELECT 1 AS a").await;
    for _ in 0..30 {
        let write = node.engine.cluster().begin("old", Default::default()).await.unwrap();
        write.fail(&format!("bad value: {}", "Jane Roe ".repeat(100))).await;
    }
    client.run("PURGE TABLE t").await;
    assert!(!node.has_on_disk("Jane Roe"));
    assert_eq!(client.run("INSERT INTO t VALUES (2); PURGE TABLE t; SELECT sum(a) FROM t").await, "3");
}

#[tokio::test]
async fn each_statement_is_counted_once_however_it_is_asked() {
    let node = Node::start().await;
    let mut client = node.client();
    let set_up = "CREATE TABLE t (k integer, v integer); INSERT INTO t VALUES (1, 10), (2, 20);
        CREATE CAPTURE c AS SELECT sum(v) FROM t ALLOW (UPDATE t SET v WHERE k = 1); SET count_changes = on";
    client.script(set_up).await.unwrap();
    for (sql, times) in [
        ("WHAT IF (UPDATE t SET v = 0 WHERE v = 20) SELECT * FROM c", 1),
        ("WHAT IF (UPDATE t SET v = 0 WHERE k = 1) SWEEP $x FROM 1 TO 9 SELECT sum * $x FROM c", 1),
        (
            "WHAT IF (UPDATE t SET v = 0 WHERE k = 1; UPDATE t SET v = 1 WHERE k = 1) COMPARE STEPWISE SELECT * FROM c",
            2,
        ),
    ] {
        let notices = client.notices_of(sql).await;
        assert_eq!(notices.iter().filter(|notice| *notice == "UPDATE t changes 1 row").count(), times, "{sql}");
    }
}
