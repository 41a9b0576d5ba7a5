//! Snapshots, and writes that commit together.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use session::BlockStatus;

use crate::node::{Client, Node};

const ALL: &str = "SELECT a FROM t ORDER BY 1";

/// Two clients, and a table with the row 1.
async fn start() -> (Node, Client, Client) {
    let node = Node::start().await;
    node.client().run("CREATE TABLE t (a integer) DISTRIBUTED REPLICATED; INSERT INTO t VALUES (1)").await;
    let (ann, bob) = (node.client(), node.client());
    (node, ann, bob)
}

#[tokio::test]
async fn a_block_reads_tables_and_captures_as_they_were_at_its_first_query() {
    let (_node, mut ann, mut bob) = start().await;
    bob.run("CREATE CAPTURE c AS SELECT sum(a) FROM t").await;
    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    bob.run("INSERT INTO t VALUES (2)").await;
    ann.run("SELECT 1").await;
    bob.run("INSERT INTO t VALUES (3); REFRESH CAPTURE c; DROP TABLE t; CREATE TABLE u (a integer)").await;
    assert_eq!(ann.run(ALL).await, "1\n2");
    assert_eq!(ann.run("SELECT * FROM c").await, "1");
    assert_eq!(ann.code("SELECT * FROM u").await, "42P01");
    assert_eq!(ann.run("ROLLBACK; SELECT * FROM c").await, "6");
}

#[tokio::test]
async fn writes_show_to_their_own_block_at_once_and_to_others_together() {
    let (_node, mut ann, mut bob) = start().await;
    ann.run("BEGIN; INSERT INTO t VALUES (2); CREATE TABLE u (b integer)").await;
    ann.copy("COPY u FROM STDIN", "5\n6\n").await.unwrap();
    let both = "SELECT sum(a * b) FROM t, u";
    assert_eq!(ann.run(both).await, "33");
    assert_eq!(bob.run(ALL).await, "1");
    assert_eq!(bob.code(both).await, "42P01");
    ann.run("COMMIT").await;
    assert_eq!(bob.run(both).await, "33");
}

#[tokio::test]
async fn a_rollback_undoes_writes_back_to_its_savepoint() {
    let (_node, mut ann, _) = start().await;
    ann.run("BEGIN; INSERT INTO t VALUES (2); SAVEPOINT s; TRUNCATE t; DROP TABLE t").await;
    assert_eq!(ann.code(ALL).await, "42P01");
    assert_eq!(ann.code("SELECT 1").await, "25P02");
    assert_eq!(ann.run(&format!("ROLLBACK TO s; COMMIT; {ALL}")).await, "1\n2");

    ann.run("BEGIN; INSERT INTO t VALUES (3)").await;
    assert_eq!(ann.code("CREATE CAPTURE c AS SELECT sum(a) FROM t").await, "25001");
    assert_eq!(ann.run("COMMIT").await, "ROLLBACK");
    assert_eq!(ann.run(ALL).await, "1\n2");
}

#[tokio::test]
async fn appends_conflict_with_no_change_of_rows() {
    for (first, second, rows) in [
        ("INSERT INTO t VALUES (2)", "INSERT INTO t VALUES (3)", "1\n2\n3"),
        (
            "INSERT INTO t VALUES (2)",
            "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; INSERT INTO t VALUES (3)",
            "1\n2\n3",
        ),
        ("TRUNCATE t", "INSERT INTO t VALUES (3)", "3"),
        ("INSERT INTO t VALUES (2)", "UPDATE t SET a = a + 10", "2\n11"),
        ("INSERT INTO t VALUES (2)", "TRUNCATE t; INSERT INTO t VALUES (3)", "2\n3"),
    ] {
        let (_node, mut ann, mut bob) = start().await;
        ann.run(&format!("BEGIN; {second}")).await;
        bob.run(first).await;
        assert_eq!(ann.run(&format!("COMMIT; {ALL}")).await, rows, "{first}, then {second}");
    }
}

#[tokio::test]
async fn rows_that_were_appended_meanwhile_are_kept_even_if_they_were_merged_with_old_ones() {
    let (_node, mut ann, mut bob) = start().await;
    ann.run("BEGIN; TRUNCATE t").await;
    bob.run(&"INSERT INTO t VALUES (10);".repeat(5)).await;
    bob.wait_for("SELECT segments FROM whatif.tables", "1").await;
    assert_eq!(ann.run("COMMIT; SELECT count(*), sum(a) FROM t").await, "5|50");
}

#[tokio::test]
async fn the_second_of_two_conflicting_commits_changes_nothing() {
    for (first, second) in [
        ("TRUNCATE t", "TRUNCATE t"),
        ("UPDATE t SET a = 2", "DELETE FROM t"),
        ("ALTER TABLE t ADD b integer", "INSERT INTO t VALUES (3)"),
        ("INSERT INTO t VALUES (3)", "ALTER TABLE t ADD b integer"),
        ("DROP TABLE t; CREATE TABLE t (a integer)", "INSERT INTO t VALUES (3)"),
        ("CREATE TABLE u (a integer)", "CREATE TABLE u (a integer)"),
        ("INSERT INTO t VALUES (3)", "CREATE TABLE u AS TABLE t; DROP TABLE t; ALTER TABLE u RENAME TO t"),
        ("UPDATE t SET a = 2", "CREATE TABLE u AS TABLE t; DROP TABLE t"),
        (
            "INSERT INTO t VALUES (3)",
            "CREATE TABLE u AS TABLE t; ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t",
        ),
        ("INSERT INTO t VALUES (2)", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SELECT * FROM t"),
    ] {
        let (_node, mut ann, mut bob) = start().await;
        ann.run(&format!("BEGIN; {second}; CREATE TABLE also (a integer)")).await;
        bob.run(first).await;
        assert_eq!(ann.code("COMMIT").await, "40001", "{first}, then {second}");
        assert_eq!(ann.session.block_status(), BlockStatus::Idle);
        assert_eq!(ann.code("SELECT * FROM also").await, "42P01");
    }
}

#[tokio::test]
async fn statements_that_commit_by_themselves_are_tried_again() {
    let (node, ..) = start().await;
    let racing = (0..6).map(async |_| node.client().run("TRUNCATE t; CREATE TABLE IF NOT EXISTS u (a integer)").await);
    futures::future::join_all(racing).await;
}

#[tokio::test]
async fn the_statements_of_one_message_are_one_transaction() {
    let (_node, mut ann, _) = start().await;
    ann.script("INSERT INTO t VALUES (2); SELECT 1 / 0").await.unwrap_err();
    ann.script("SET TRANSACTION READ ONLY; INSERT INTO t VALUES (2)").await.unwrap_err();
    assert_eq!(ann.session.block_status(), BlockStatus::Idle);
    assert_eq!(ann.run(ALL).await, "1");
    ann.script("INSERT INTO t VALUES (2); CREATE CAPTURE c AS SELECT sum(a) FROM t; INSERT INTO t VALUES (4)")
        .await
        .unwrap();
    assert_eq!(ann.run("SELECT c.sum, sum(a) FROM c, t GROUP BY 1").await, "3|7");
}

#[tokio::test]
async fn of_two_overlapping_changes_that_would_break_a_dependency_the_second_fails() {
    for pair in [
        ["CREATE VIEW w AS SELECT * FROM v", "ALTER VIEW v RENAME TO old; CREATE VIEW v AS SELECT 2 AS n"],
        ["CREATE VIEW w AS SELECT * FROM t", "DROP TABLE t"],
        ["CREATE VIEW w AS SELECT * FROM t", "ALTER TABLE t ALTER a TYPE text"],
        ["CREATE VIEW w AS SELECT * FROM t", "ALTER TABLE t RENAME TO u"],
        ["CREATE TABLE s.u (a integer)", "DROP SCHEMA s"],
        ["ALTER TABLE t SET SCHEMA s", "DROP SCHEMA s CASCADE"],
    ] {
        for [first, second] in [pair, [pair[1], pair[0]]] {
            let (_node, mut ann, mut bob) = start().await;
            bob.run("CREATE SCHEMA s; CREATE VIEW v AS SELECT 1 AS n").await;
            ann.run(&format!("BEGIN; {second}")).await;
            bob.run(first).await;
            assert_eq!(ann.code("COMMIT").await, "40001", "{first}, then {second}");
        }
    }
    let (_node, mut ann, mut bob) = start().await;
    ann.run("BEGIN; CREATE VIEW w AS SELECT * FROM t").await;
    bob.run("INSERT INTO t VALUES (2); ALTER TABLE t ADD b text").await;
    assert_eq!(ann.run("COMMIT; SELECT sum(a) FROM w").await, "3");
}

#[tokio::test]
async fn a_serializable_transaction_depends_on_the_views_and_scenarios_that_it_read() {
    for (read, change) in [
        ("outer_view", "CREATE OR REPLACE VIEW v AS SELECT 2::bigint AS sum"),
        ("s.c", "CREATE OR REPLACE SCENARIO s AS (UPDATE t SET a = 3)"),
    ] {
        let (_node, mut ann, mut bob) = start().await;
        bob.run("CREATE VIEW v AS SELECT 1::bigint AS sum; CREATE VIEW outer_view AS SELECT * FROM v").await;
        bob.run("CREATE CAPTURE c AS SELECT sum(a) FROM t ALLOW (UPDATE t SET a)").await;
        bob.run("CREATE SCENARIO s AS (UPDATE t SET a = 2)").await;
        ann.run(&format!("BEGIN ISOLATION LEVEL SERIALIZABLE; CREATE TABLE log AS SELECT * FROM {read}")).await;
        bob.run(change).await;
        assert_eq!(ann.code("COMMIT").await, "40001", "{read}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bare_name_finds_its_schema_in_the_snapshot_that_it_is_read_from() {
    let (node, mut writer, _) = start().await;
    writer.run("CREATE SCHEMA draft; CREATE VIEW rates AS SELECT 'good' AS state").await;
    let is_done = Arc::new(AtomicBool::new(false));
    let readers = [(); 4].map(|()| {
        let (mut reader, is_done) = (node.client(), is_done.clone());
        tokio::spawn(async move {
            reader.run("SET search_path = draft, public").await;
            while !is_done.load(Ordering::Relaxed) {
                assert_eq!(reader.run("SELECT state FROM rates").await, "good");
                tokio::task::yield_now().await;
            }
        })
    });
    let replace = |state| format!("CREATE OR REPLACE VIEW rates AS SELECT '{state}' AS state");
    for _ in 0..60 {
        writer.script(&format!("CREATE VIEW draft.rates AS SELECT 'good' AS state; {}", replace("bad"))).await.unwrap();
        writer.script(&format!("DROP VIEW draft.rates; {}", replace("good"))).await.unwrap();
    }
    is_done.store(true, Ordering::Relaxed);
    futures::future::try_join_all(readers).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_of_inserts_does_not_starve_a_slower_commit() {
    let (node, mut ann, mut bob) = start().await;
    ann.run("CREATE TABLE calls AS SELECT g AS id, 1 AS seconds FROM generate_series(1, 1000) g").await;
    ann.run("BEGIN; INSERT INTO t VALUES (7); UPDATE calls SET seconds = 0 WHERE id = 7").await;
    let is_done = Arc::new(AtomicBool::new(false));
    let feeders = [(); 6].map(|()| {
        let (mut feeder, is_done) = (node.client(), is_done.clone());
        tokio::spawn(async move {
            let mut rows = 0;
            while !is_done.load(Ordering::Relaxed) {
                feeder.run("INSERT INTO calls SELECT g, 1 FROM generate_series(2001, 2020) g").await;
                rows += 20;
            }
            rows
        })
    });
    bob.wait_for("SELECT count(*) > 1400 FROM calls", "t").await;
    ann.run("COMMIT").await;
    is_done.store(true, Ordering::Relaxed);
    let fed: u64 = futures::future::try_join_all(feeders).await.unwrap().into_iter().sum();
    assert_eq!(bob.run("SELECT sum(seconds) FROM calls").await, (999 + fed).to_string());
}

#[tokio::test]
async fn a_table_is_pending_while_a_write_to_it_may_yet_take_effect() {
    let (_node, mut ann, mut bob) = start().await;
    let look = "SELECT rows, pending FROM whatif.tables";
    ann.run("BEGIN; INSERT INTO t VALUES (2)").await;
    assert_eq!(bob.run(look).await, "1|t");
    ann.run("COMMIT").await;
    assert_eq!(bob.run(look).await, "2|f");
}

#[tokio::test]
async fn a_capture_is_stale_as_the_transaction_sees_it() {
    let (_node, mut ann, mut bob) = start().await;
    let look = "SELECT stale, (TABLE c) FROM whatif.captures";
    ann.run("CREATE CAPTURE c AS SELECT count(*) FROM t").await;
    ann.run("INSERT INTO t VALUES (2)").await;
    bob.run("BEGIN; TABLE t").await;
    ann.run("REFRESH CAPTURE c").await;
    assert_eq!(bob.run(look).await, "t|1");
    bob.run("COMMIT").await;
    assert_eq!(bob.run(look).await, "f|2");
}

#[tokio::test]
async fn a_capture_that_commits_after_the_snapshot_is_listed_as_running() {
    let (_node, mut ann, mut bob) = start().await;
    let look = "SELECT name, state FROM whatif.captures";
    bob.run("BEGIN; TABLE t").await;
    ann.run("CREATE CAPTURE c AS SELECT count(*) FROM t").await;
    assert_eq!(bob.run(look).await, "c|running");
    bob.run("COMMIT").await;
    assert_eq!(bob.run(look).await, "c|committed");
}

#[tokio::test]
async fn a_serializable_copy_checks_the_schemas_that_it_has_looked_in() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE SCHEMA empty; CREATE SCHEMA sales; CREATE TABLE sales.calls (id integer)").await;
    client.run("SET search_path = empty, sales, public; SET default_transaction_isolation = serializable").await;
    assert_eq!(client.copy("COPY calls FROM STDIN", "1\n2\n").await, Ok(2));
}

#[tokio::test]
async fn a_serializable_transaction_has_read_what_decided_a_constraint_for_it() {
    let node = Node::start().await;
    let (mut ann, mut bob) = (node.client(), node.client());
    let tables = "DROP TABLE IF EXISTS contracts, plans, log; CREATE TABLE plans (id int PRIMARY KEY); INSERT INTO plans VALUES (1), (2);
        CREATE TABLE contracts (plan int REFERENCES plans); CREATE TABLE log (n int)";
    let sign = "INSERT INTO contracts VALUES (2)";
    for (look, is_undone, other, outcome) in [
        ("WHAT IF (DELETE FROM plans WHERE id = 2) TABLE plans", false, sign, "40001"),
        ("DELETE FROM plans WHERE id = 2", true, sign, "40001"),
        ("INSERT INTO contracts VALUES (3)", true, "INSERT INTO plans VALUES (3)", "40001"),
        ("INSERT INTO plans VALUES (1)", true, "DELETE FROM plans", "40001"),
        ("ALTER TABLE plans ADD CHECK (id < 3)", true, "INSERT INTO plans VALUES (3)", "40001"),
        ("CREATE TABLE copied (LIKE plans INCLUDING ALL)", false, "ALTER TABLE plans ADD CHECK (id > 0)", "40001"),
        ("DELETE FROM plans WHERE id = 2; INSERT INTO plans VALUES (2)", false, sign, "40001"),
        (&format!("{sign}; DELETE FROM contracts"), false, "DELETE FROM plans", "40001"),
        (&format!("{sign}; TRUNCATE contracts"), false, "DELETE FROM plans", "40001"),
        (&format!("{sign}; DROP TABLE contracts"), false, "DELETE FROM plans", "40001"),
        // The commit checks these again.
        (
            &format!("{sign}; TABLE log; INSERT INTO contracts SELECT 1"),
            false,
            "INSERT INTO plans VALUES (4)",
            "COMMIT",
        ),
        (
            "INSERT INTO plans VALUES (3); SAVEPOINT later; ROLLBACK TO later",
            false,
            "INSERT INTO plans VALUES (4)",
            "COMMIT",
        ),
    ] {
        ann.run(&format!("{tables}; BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s")).await;
        _ = ann.try_run(look).await;
        if is_undone {
            ann.run("ROLLBACK TO s").await;
        }
        ann.run("INSERT INTO log VALUES (1)").await;
        bob.run(other).await;
        assert_eq!(ann.try_run("COMMIT").await.unwrap_or_else(|error| error.code.as_str().into()), outcome, "{look}");
    }
}
