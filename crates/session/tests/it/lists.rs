//! Tables and captures with so many files that most are in the lists of their shards.

use crate::node::{Client, Node};

const LAYOUT: &str = "(n int, day int, note text) DISTRIBUTED BY (n) PARTITION BY day";
const ROWS: &str = "SELECT n, n / 50, 'plain' FROM generate_series(0, 3999) n";

/// With a table `t` of 80 files in each shard.
async fn start() -> (Node, Client) {
    let node = Node::start().await;
    let mut client = node.client();
    client.run(&format!("CREATE TABLE t {LAYOUT}; INSERT INTO t {ROWS}")).await;
    let manifest = node.engine.cluster().lookup("t").await.unwrap().unwrap();
    assert!(manifest.trees().len() == 1 && manifest.segments().len() <= 256);
    (node, client)
}

#[tokio::test]
async fn a_table_in_lists_is_changed_as_a_temporary_one_is() {
    let (_node, mut client) = start().await;
    client.run(&format!("CREATE TEMPORARY TABLE twin {LAYOUT}; INSERT INTO twin {ROWS}")).await;
    let twice = "INSERT INTO @ SELECT n, n / 10, 'twice' FROM generate_series(1000, 1599) n;".repeat(2);
    for change in [
        "DELETE FROM @ WHERE day IN (3, 70)",
        "UPDATE @ SET n = n + 5000 WHERE n % 331 = 0",
        &format!("BEGIN; {twice} COMMIT"),
        "ALTER TABLE @ ADD COLUMN a int DEFAULT 7",
        "BEGIN; DELETE FROM @ WHERE day = 120; UPDATE @ SET a = 8 WHERE day = 9; DELETE FROM @ WHERE n % 97 = 0; COMMIT",
        "BEGIN; INSERT INTO @ VALUES (1, 1, 'x', 9); ALTER TABLE @ ADD COLUMN b int DEFAULT 2; COMMIT",
        "BEGIN; DELETE FROM @ WHERE day < 60; ROLLBACK",
        "UPDATE @ SET b = a + b WHERE a > 7 OR day = 20",
        "DELETE FROM @ WHERE day <> 1",
        "DELETE FROM @",
    ] {
        let mut rows = vec![];
        for table in ["t", "twin"] {
            client.run(&change.replace('@', table)).await;
            rows.push(client.run(&format!("SELECT * FROM {table} ORDER BY n, day, note")).await);
        }
        assert!(rows[0] == rows[1], "{change}");
    }
}

#[tokio::test]
async fn an_update_keeps_the_rows_that_were_appended_and_listed_meanwhile() {
    let (node, mut client) = start().await;
    client.run("BEGIN; DELETE FROM t WHERE day < 10").await;
    node.client().run(&format!("INSERT INTO t {ROWS}")).await;
    assert_eq!(client.run("COMMIT; SELECT count(*), count(*) FILTER (WHERE day < 10) FROM t").await, "7500|500");
}

#[tokio::test]
async fn late_rows_are_merged_with_listed_files() {
    let (_node, mut client) = start().await;
    let files = client.run("SELECT segments FROM whatif.tables").await;
    for _ in 0..5 {
        client.run(&format!("INSERT INTO t {ROWS} WHERE n < 50")).await;
    }
    client.wait_for("SELECT segments FROM whatif.tables", &files).await;
    assert_eq!(client.run("SELECT count(*), count(*) FILTER (WHERE day = 0) FROM t").await, "4250|300");
}

#[tokio::test]
async fn a_pin_keeps_listed_files_until_a_purge_leaves_their_values_in_no_list() {
    let (node, mut client) = start().await;
    client.run(&format!("INSERT INTO t {}", ROWS.replace("'plain'", "CASE WHEN n < 50 THEN 'xyzzy-secret' END"))).await;
    client.run("CREATE CAPTURE c AS SELECT sum(n) FROM t ALLOW (UPDATE t SET n BY ())").await;
    assert_eq!(client.run("SELECT pinned_bytes FROM whatif.tables").await, "0");
    client.run("DELETE FROM t WHERE note LIKE 'xyzzy%'").await;
    assert_eq!(client.run("SELECT pinned_bytes BETWEEN 1 AND bytes / 50 FROM whatif.tables").await, "t");
    assert_eq!(client.run("WHAT IF (DELETE FROM t WHERE n >= 50) SELECT * FROM c").await, "2450");
    assert!(node.has_on_disk("xyzzy-secret"));
    client.run("PURGE TABLE t").await;
    let began = std::time::Instant::now();
    while node.has_on_disk("xyzzy-secret") {
        assert!(began.elapsed().as_secs() < 25, "an erased value is still on the disk");
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
}

#[tokio::test]
async fn no_purge_is_said_to_be_whole_while_another_tables_list_is_lost() {
    let (node, mut client) = start().await;
    client.run("CREATE TABLE other (n int); PURGE TABLE other").await;
    let cluster = node.engine.cluster();
    let tree = cluster.lookup("t").await.unwrap().unwrap().trees()[0];
    let chunk = cluster.lists(tree, 0).await.unwrap().last().unwrap().links[0].list;
    std::fs::remove_file(node.file_of(chunk)).unwrap();
    assert_eq!(client.try_run("PURGE TABLE other").await.unwrap_err().code, exact::Code::PURGED_IN_PART);
    assert_eq!(client.run("SELECT name FROM whatif.unreadable").await, "t");
    client.run("DROP TABLE t; PURGE TABLE other").await;
}
