//! Transactions, settings, roles and cancelling.

use engine::{Role, Transaction};
use exact::Type;

use crate::node::Node;

pub const ENDLESS: &str = "SELECT count(*) FROM t a, t b, t c WHERE a.n + b.n + c.n < a.k * b.k - c.k";

#[tokio::test]
async fn a_transaction_takes_reads_and_refuses_writes() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t (a integer); BEGIN; SELECT * FROM t; SAVEPOINT s").await;
    assert_eq!(client.code("INSERT INTO t VALUES (1)").await, "25001");
    assert_eq!(client.code("SELECT 1").await, "25P02");
    assert_eq!(client.run("ROLLBACK TO s; SELECT 1").await, "1");
    assert_eq!(client.code("DROP TABLE t").await, "25001");
    assert_eq!(client.run("COMMIT").await, "ROLLBACK");
    assert_eq!(client.session.transaction(), Transaction::Idle);
    assert_eq!(client.run("SELECT count(*) FROM t").await, "0");
}

#[tokio::test]
async fn settings_follow_transactions() {
    let node = Node::start().await;
    let mut client = node.client();
    assert_eq!(client.run("BEGIN; SET capture_budget = '1MB'; ROLLBACK; SHOW capture_budget").await, "0");
    client.run("BEGIN; SET capture_budget = '1MB'; SET LOCAL capture_budget = '2MB'").await;
    assert_eq!(client.run("SHOW capture_budget").await, "2MB");
    assert_eq!(client.run("COMMIT; SHOW capture_budget").await, "1MB");
    assert_eq!(client.run("RESET ALL; SHOW capture_budget").await, "0");
}

#[tokio::test]
async fn an_analyst_reads_tables_and_cannot_change_them() {
    let node = Node::start().await;
    node.client().run("CREATE TABLE t (a integer); INSERT INTO t VALUES (1)").await;
    let mut analyst = node.client_as("ada", Role::Analyst);
    for sql in [
        "CREATE TABLE u (a integer)",
        "INSERT INTO t VALUES (2)",
        "COPY t FROM STDIN",
        "COPY t FROM '/etc/passwd'",
        "DROP TABLE t",
    ] {
        assert_eq!(analyst.code(sql).await, "42501", "{sql}");
    }
    assert_eq!(analyst.run("SELECT * FROM t").await, "1");
}

#[tokio::test]
async fn describing_finds_the_types_of_parameters_and_fields() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t (a integer, d date)").await;
    let statement = &language::parse("SELECT a FROM t WHERE d > $1 AND a < $2").unwrap()[0];
    let description = client.session.describe(statement, &[None, Some(Type::Int8)]).await.unwrap();
    assert_eq!(description.parameters, [Type::Date, Type::Int8]);
    assert_eq!(description.fields.unwrap()[0].ty, Type::Int4);
}

#[tokio::test]
async fn a_timeout_or_a_cancel_stops_a_statement_and_only_that_one() {
    let node = Node::start().await;
    let mut client = node.client();
    client.numbers("t", "BY (n)", 100_000, |n| n).await;
    let timeout = client.error(&format!("SET statement_timeout = 20; {ENDLESS}")).await;
    assert_eq!(timeout.message, "canceling statement due to statement timeout");
    client.run("RESET statement_timeout").await;

    let canceller = client.session.canceller();
    let mut copy = client.start_copy("COPY t FROM STDIN").await.unwrap();
    copy.write("1\t1\n".into()).await.unwrap();
    canceller.cancel();
    assert_eq!(copy.finish().await.unwrap_err().code.as_str(), "57014");
    assert_eq!(client.run("SELECT count(*) FROM t").await, "100000");
}
