//! Tables' versions, and the captures that pin them.

use std::time::Duration;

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
    assert_eq!(node.analyst("ada").code("REFRESH CAPTURE c").await, "42501");
    assert_eq!(client.run("REFRESH CAPTURE c; WHAT IF (UPDATE t SET k = k * 2) SELECT * FROM c").await, "2010");
    let since = format!("SELECT stale, captured_at > '{captured_at}' FROM whatif.captures");
    assert_eq!(client.run(&since).await, "f|t");
}

#[tokio::test]
async fn a_capture_tells_how_far_behind_it_is_and_can_refresh_itself() {
    const LAG: &str = "SELECT behind > '0', behind_rows, refresh_every FROM whatif.captures WHERE state = 'committed'";
    let (node, mut client) = start().await;
    assert_eq!(client.run(LAG).await, "f|0|NULL");
    client.run("INSERT INTO t VALUES (0, 5), (1, 5); ALTER CAPTURE c REFRESH EVERY '1 day'").await;
    assert_eq!(client.run(LAG).await, "t|2|1 day");
    assert_eq!(node.analyst("ada").code("ALTER CAPTURE c REFRESH MANUALLY").await, "42501");
    assert_eq!(client.code("ALTER CAPTURE c REFRESH EVERY '0 s'").await, "22023");

    client.run("ALTER CAPTURE c REFRESH EVERY INTERVAL '1 second'").await;
    client.wait_for("SELECT * FROM c", "1010").await;
    // It goes on trying while its table is away, and keeps its schedule when it is refreshed.
    client.run("ALTER TABLE t RENAME TO away; INSERT INTO away VALUES (0, 1)").await;
    assert_eq!(client.run(LAG).await, "t|NULL|00:00:01");
    client.run("ALTER TABLE away RENAME TO t").await;
    client.wait_for("SELECT * FROM c", "1011").await;
    client.run("ALTER CAPTURE c REFRESH MANUALLY").await;
    assert_eq!(client.run(LAG).await, "f|0|NULL");
}

#[tokio::test]
async fn refreshes_at_the_same_time_all_succeed() {
    let (node, mut client) = start().await;
    client.run("INSERT INTO t VALUES (0, 5)").await;
    let refresh = async |_| node.client().run("REFRESH CAPTURE c; SELECT * FROM c").await;
    assert_eq!(futures::future::join_all((0..4).map(refresh)).await, ["1005"; 4]);
}

#[tokio::test]
async fn a_capture_keeps_no_column_that_it_cannot_read() {
    const SECRET: &str = "zQ8#kW2!vB7%";
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE calls (id int, note text, seconds int, kind int) DISTRIBUTED BY (id)").await;
    client.run(&format!("INSERT INTO calls SELECT n, '{SECRET}', n, n % 2 FROM generate_series(1, 1000) n")).await;
    let capture = "CAPTURE c AS SELECT sum(seconds) FROM calls WHERE kind = 0 ALLOW (UPDATE calls SET seconds BY (id))";
    assert!(client.run(&format!("EXPLAIN CREATE {capture}")).await.ends_with("|calls (id, seconds)"));
    // With these, the table's own files stand for its variables.
    client.run(&format!("SET shrink_thresholds = 10000; CREATE {capture}; DROP TABLE calls")).await;
    let collecting = async {
        while node.has_on_disk(SECRET) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), collecting).await.unwrap();
    assert_eq!(client.run("WHAT IF (UPDATE calls SET seconds = 0 WHERE id > 4) SELECT * FROM c").await, "6");
    // This fails on a row that only the variables have.
    assert_eq!(client.code("WHAT IF (UPDATE calls SET seconds = 1 / (id - 7)) SELECT * FROM c").await, "22012");
}

#[tokio::test]
async fn expiring_a_month_rewrites_no_other() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t (n int, day date) DISTRIBUTED BY (n) PARTITION BY date_trunc('month', day)").await;
    client.run("INSERT INTO t SELECT n, DATE '2026-01-01' + n % 90 FROM generate_series(1, 9000) n").await;
    // The capture pins the files as they were, so any that was written again would count twice.
    client.run("CREATE CAPTURE c AS SELECT count(*) FROM t").await;
    let bytes = client.run("SELECT bytes FROM whatif.tables").await;
    assert_eq!(client.run("DELETE FROM t WHERE day < '2026-02-01'").await, "DELETE 3100");
    assert_eq!(client.run("SELECT bytes + pinned_bytes FROM whatif.tables").await, bytes);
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
    let on_all =
        ["BACKUP TO 's3://b'", "SHOW BACKUPS IN 's3://b'", "RESTORE FROM 's3://b'", "ALTER CLUSTER SET shards 9"];
    for statement in on_all.into_iter().chain(["PURGE TABLE calls"]) {
        assert_eq!(node.analyst("ada").code(statement).await, "42501");
    }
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
async fn of_a_primary_key_only_not_null_is_enforced() {
    let node = Node::start().await;
    let mut client = node.client();
    let columns = "a int, b int UNIQUE CHECK (b > 0) REFERENCES u (b) ON DELETE RESTRICT, CONSTRAINT k PRIMARY KEY (a)";
    client.run(&format!("CREATE TABLE t ({columns}); INSERT INTO t VALUES (1, 0), (1, 0)")).await;
    assert_eq!(client.code("INSERT INTO t VALUES (NULL, 1)").await, "23502");
    assert_eq!(client.code("CREATE TABLE v (a int REFERENCES t ON DELETE CASCADE)").await, "0A000");
}
