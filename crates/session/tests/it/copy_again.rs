//! Loading a folder again.

use std::fs;

use crate::node::{Client, Node};

const NUMBERS: &str = "SELECT n FROM t ORDER BY 1";

/// A node with a table, and the statement that loads a folder into it. The folder has the files 1 and 2, each with that number.
async fn start() -> (Node, Client, String) {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t (n int)").await;
    fs::create_dir(node.import("t")).unwrap();
    (1..=2).for_each(|n| add_file(&node, n));
    let copy = format!("COPY t FROM '{}'", node.import("t").display());
    (node, client, copy)
}

fn add_file(node: &Node, n: u32) {
    fs::write(node.import(&format!("t/{n}")), format!("{n}\n")).unwrap();
}

#[tokio::test]
async fn only_new_files_are_taken_until_the_table_is_truncated() {
    let (node, mut client, copy) = start().await;
    assert_eq!(client.run(&copy).await, "COPY 2");
    assert_eq!(client.run(&copy).await, "COPY 0");
    add_file(&node, 3);
    client
        .run("DELETE FROM t; ALTER TABLE t ALTER n TYPE bigint; ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME TO t")
        .await;
    client.run(&copy.replace("/t'", "/*/*'")).await;
    assert_eq!(client.run(NUMBERS).await, "3");
    assert_eq!(client.run(&copy.replace("/t'", "/t/3'")).await, "COPY 1");
    assert_eq!(client.run(&format!("{copy} (FORCE)")).await, "COPY 3");
    client.run("TRUNCATE t").await;
    assert_eq!(client.run(&copy).await, "COPY 3");
}

#[tokio::test]
async fn a_load_that_fails_or_is_rolled_back_leaves_its_files_new() {
    let (node, mut client, copy) = start().await;
    fs::write(node.import("t/3"), "3\nthree\n").unwrap();
    let error = client.error(&copy).await;
    assert!(error.message.contains("/t/3") && error.message.contains("line 2"), "{error}");
    add_file(&node, 3);
    client.run(&format!("BEGIN; {copy}; ROLLBACK")).await;
    client.run(&format!("BEGIN; SAVEPOINT s; {copy}; ROLLBACK TO s; {copy}; {copy}; COMMIT")).await;
    assert_eq!(client.run(NUMBERS).await, "1\n2\n3");
}

#[tokio::test]
async fn a_file_that_has_changed_is_an_error_unless_it_is_passed_over() {
    let (node, mut client, copy) = start().await;
    client.run(&copy).await;
    fs::write(node.import("t/2"), "2\n22\n").unwrap();
    add_file(&node, 3);
    assert_eq!(client.code(&copy).await, "55000");
    assert_eq!(client.run(&format!("{copy} (IGNORE_CHANGED)")).await, "COPY 1");
    client.run(&format!("DELETE FROM t WHERE n = 2; {}; {copy}", copy.replace("/t'", "/t/2'"))).await;
    assert_eq!(client.run(NUMBERS).await, "1\n2\n3\n22");
}

#[tokio::test]
async fn of_loads_that_race_only_one_takes_each_file() {
    let (node, mut first, copy) = start().await;
    let mut second = node.client();
    first.run(&format!("BEGIN; {copy}")).await;
    second.run(&copy).await;
    assert_eq!(first.code("COMMIT").await, "40001");

    // Loads of other files, and changes, do not conflict, and all files are remembered.
    (3..=5).for_each(|n| add_file(&node, n));
    first.run(&format!("BEGIN; DELETE FROM t WHERE n = 1; {}", copy.replace("/t'", "/t/3*'"))).await;
    second.run(&copy.replace("/t'", "/t/4*'")).await;
    second.run(&format!("BEGIN; {}", copy.replace("/t'", "/t/5*'"))).await;
    first.run("COMMIT").await;
    second.run("COMMIT").await;

    add_file(&node, 6);
    futures::future::join_all((0..6).map(async |_| node.client().run(&copy).await)).await;
    assert_eq!(first.run(NUMBERS).await, "2\n3\n4\n5\n6");
}
