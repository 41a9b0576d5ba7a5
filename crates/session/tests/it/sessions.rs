//! Transactions, settings, roles and cancelling.

use exact::Type;
use session::Role;

use crate::node::Node;

pub const ENDLESS: &str = "SELECT count(*) FROM t a, t b, t c WHERE a.n + b.n + c.n < a.k * b.k - c.k";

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
async fn read_only_allows_changes_to_the_rows_of_temporary_tables_alone() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t (a integer); CREATE TEMPORARY TABLE t (a integer)").await;
    client.run("SET default_transaction_read_only = on; INSERT INTO t VALUES (1), (2)").await;
    client.run("BEGIN; INSERT INTO t SELECT 3; UPDATE t SET a = a * 10; DELETE FROM t WHERE a = 10; COMMIT").await;
    for write in [
        "INSERT INTO public.t VALUES (1)",
        "INSERT INTO public.t SELECT * FROM t",
        "UPDATE public.t SET a = 1",
        "DELETE FROM public.t",
        "COPY public.t FROM STDIN",
        "CREATE TEMPORARY TABLE u (a integer)",
        "TRUNCATE t",
        "DROP TABLE t",
    ] {
        assert_eq!(client.code(write).await, "25006", "{write}");
    }
    assert_eq!(client.run("SELECT sum(a) FROM t").await, "50");
}

#[tokio::test]
async fn read_only_refuses_every_write_however_it_was_asked_for() {
    let node = Node::start().await;
    node.client().run("CREATE TABLE t (a integer)").await;
    for read_only in [
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY",
        "SET default_transaction_read_only = TRUE",
        "BEGIN READ ONLY",
        "BEGIN; BEGIN READ ONLY",
        "BEGIN; SET TRANSACTION READ ONLY; RESET ALL",
        "BEGIN; SET transaction_read_only = on",
        "SET default_transaction_read_only = on; BEGIN; SET default_transaction_read_only = off",
        "SET default_transaction_read_only = on; BEGIN READ WRITE; COMMIT",
    ] {
        for write in ["INSERT INTO t VALUES (1)", "DROP TABLE t", "CREATE CAPTURE c AS SELECT count(*) FROM t"] {
            let mut client = node.client();
            assert_eq!(client.run(&format!("{read_only}; SHOW transaction_read_only")).await, "on", "{read_only}");
            assert_eq!(client.code(write).await, "25006", "{read_only}; {write}");
        }
    }
    assert_eq!(node.client().run("BEGIN READ ONLY; COMMIT; INSERT INTO t VALUES (1)").await, "INSERT 0 1");
}

#[tokio::test]
async fn a_setting_that_would_be_ignored_is_refused() {
    let node = Node::start().await;
    for (sql, code) in [
        ("BEGIN; SELECT 1; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "25001"),
        ("BEGIN READ ONLY; SELECT 1; SET TRANSACTION READ WRITE", "25001"),
        ("SET extra_float_digits = -3", "0A000"),
        ("SET datestyle = 'ISO, YMD'", "0A000"),
        ("SET search_path = whatif", "0A000"),
        ("SET whatif.scenario = autumn", "42704"),
        ("BEGIN ONLY READ", "42601"),
    ] {
        assert_eq!(node.client().code(sql).await, code, "{sql}");
    }
}

#[tokio::test]
async fn resetting_goes_back_to_what_the_client_connected_with() {
    let node = Node::start().await;
    let mut client = node.client();
    client.session.configure("default_transaction_read_only", "on").unwrap();
    for reset in ["RESET default_transaction_read_only", "RESET ALL", "DISCARD ALL"] {
        client.run(&format!("SET default_transaction_read_only = off; {reset}")).await;
        assert_eq!(client.code("CREATE TABLE t (a integer)").await, "25006", "{reset}");
    }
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
    let hint = analyst.error("update t set a = 2;").await.hint.unwrap();
    assert!(hint.contains("WHAT IF (update t set a = 2) SELECT"), "{hint}");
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
