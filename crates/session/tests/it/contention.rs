//! Transactions that get in each other's way: what `SERIALIZABLE` notices, and that nobody loses for ever.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cluster::Cluster;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all, try_join_all};
use parking_lot::Mutex;
use session::{Authority, Role, User};

use crate::node::{Client, Node};

const BEGIN: &str = "BEGIN ISOLATION LEVEL SERIALIZABLE";

async fn start() -> (Node, Client, Client) {
    let node = Node::start().await;
    let (ann, mut bob) = (node.client(), node.client());
    bob.run("CREATE TABLE t (a integer) DISTRIBUTED REPLICATED; INSERT INTO t VALUES (1); CREATE SCHEMA s").await;
    (node, ann, bob)
}

#[tokio::test]
async fn a_serializable_transaction_depends_on_what_it_listed_or_looked_for() {
    let many_absent = format!("DROP TABLE IF EXISTS {}u", String::from_iter((0..2000).map(|n| format!("u{n}, "))));
    for (read, change, outcome) in [
        ("SELECT * FROM whatif.tables", "CREATE TABLE u (a integer)", "40001"),
        ("SELECT * FROM whatif.tables", "DROP TABLE t", "40001"),
        ("SELECT * FROM whatif.tables", "INSERT INTO t VALUES (2)", "40001"),
        ("SELECT * FROM whatif.tables", "SELECT 1", "COMMIT"),
        ("SELECT * FROM whatif.captures", "CREATE CAPTURE c AS SELECT sum(a) FROM t", "40001"),
        ("SELECT * FROM whatif.scenarios", "CREATE SCENARIO x AS (UPDATE t SET a = 2)", "40001"),
        ("SELECT * FROM whatif.scenarios", "INSERT INTO t VALUES (2)", "COMMIT"),
        ("DROP TABLE IF EXISTS u", "CREATE TABLE u (a integer)", "40001"),
        ("DROP TABLE IF EXISTS u", "CREATE TABLE v (a integer)", "COMMIT"),
        (&many_absent, "CREATE TABLE u (a integer)", "40001"),
        (&many_absent, "INSERT INTO t VALUES (2)", "COMMIT"),
        ("CREATE TABLE IF NOT EXISTS t (a integer)", "DROP TABLE t", "40001"),
        ("CREATE TABLE IF NOT EXISTS t (a integer)", "INSERT INTO t VALUES (2)", "COMMIT"),
        ("SET LOCAL search_path = s, public; SELECT * FROM t", "CREATE TABLE s.t (a integer)", "40001"),
    ] {
        let (_node, mut ann, mut bob) = start().await;
        ann.run(&format!("{BEGIN}; {read}")).await;
        bob.run(change).await;
        let got = ann.try_run("CREATE TABLE public.log (a integer); COMMIT").await;
        assert_eq!(got.unwrap_or_else(|error| error.code.as_str().into()), outcome, "{read:.40}, then {change}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn of_transactions_that_listed_the_tables_and_commit_at_one_instant_one_makes_its_table() {
    let (node, ..) = start().await;
    for round in 0..10 {
        let mut clients = [(); 4].map(|()| node.client());
        for (number, client) in clients.iter_mut().enumerate() {
            client.run(&format!("{BEGIN}; SELECT * FROM whatif.tables; CREATE TABLE u{round}_{number} (a int)")).await;
        }
        let outcomes = join_all(clients.iter_mut().map(|client| client.try_run("COMMIT"))).await;
        assert_eq!(outcomes.iter().flatten().count(), 1, "{outcomes:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_of_writes_starves_no_statement() {
    let (node, mut ann, _) = start().await;
    ann.run("CREATE TABLE copied (n bigint)").await;
    let is_done = Arc::new(AtomicBool::new(false));
    let feeders = [(); 6].map(|()| {
        let (mut feeder, is_done) = (node.client(), is_done.clone());
        tokio::spawn(async move {
            let mut rows = 0;
            while !is_done.load(Ordering::Relaxed) {
                feeder.run("INSERT INTO t (a) VALUES (1)").await;
                rows += 1;
            }
            rows
        })
    });
    ann.wait_for("SELECT count(*) > 10 FROM t", "t").await;
    for statement in [
        "PURGE TABLE t",
        "ALTER TABLE t ALTER a SET DEFAULT 2",
        "ALTER TABLE t ALTER a TYPE bigint",
        "SET default_transaction_isolation = serializable; INSERT INTO copied SELECT count(*) FROM t",
        "INSERT INTO copied SELECT count(*) FROM whatif.tables",
    ] {
        ann.run(statement).await;
    }
    is_done.store(true, Ordering::Relaxed);
    let fed: u64 = try_join_all(feeders).await.unwrap().into_iter().sum();
    assert_eq!(ann.run("SELECT sum(a) FROM t").await, (1 + fed).to_string());
}

#[tokio::test]
async fn a_name_is_pending_while_a_write_to_it_may_yet_take_effect() {
    let (_node, mut ann, mut bob) = start().await;
    ann.run("CREATE TEMP TABLE own AS SELECT 1 AS a; BEGIN; INSERT INTO t VALUES (2)").await;
    assert_eq!(bob.run("SELECT * FROM whatif.pending").await, "relation|t");
    ann.run("COMMIT").await;
    assert_eq!(bob.run("SELECT * FROM whatif.pending").await, "");
}

#[tokio::test]
async fn a_purge_that_takes_effect_in_doubt_is_pending_until_its_captures_are_refreshed() {
    let (_node, mut ann, mut bob) = start().await;
    ann.run("CREATE TABLE purged_in_doubt AS SELECT a FROM generate_series(1, 3) AS numbers (a)").await;
    ann.run("CREATE CAPTURE c AS SELECT max(a) FROM purged_in_doubt; DELETE FROM purged_in_doubt WHERE a = 3").await;
    fail::cfg("purge::committed", "return(purged_in_doubt)").unwrap();
    assert_eq!(ann.code("PURGE TABLE purged_in_doubt").await, "40003");
    drop(ann);
    bob.wait_for("SELECT * FROM whatif.pending", "").await;
    assert_eq!(bob.run("SELECT * FROM c").await, "2");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_analyst_who_keeps_losing_claims_no_precedence() {
    let (node, ..) = start().await;
    let has_claimed = Arc::new(AtomicBool::new(false));
    let heard = has_claimed.clone();
    node.engine.cluster().on_broadcast("precedence", move |_| {
        heard.store(true, Ordering::Relaxed);
        None
    });
    let [mut eve, mut rival] = [(); 2].map(|()| node.client_as("eve", Role::Analyst));
    let replace = "CREATE OR REPLACE SCENARIO x AS (UPDATE t SET a = 2)";
    eve.run(&format!("{replace}; SET default_transaction_isolation = serializable")).await;
    let rival = tokio::spawn(async move {
        for _ in 0..100 {
            rival.run(replace).await;
        }
    });
    // With so many names it is slow, and its commit depends on all names.
    let absent = String::from_iter((0..1000).map(|n| format!(", u{n}")));
    let _ = eve.try_run(&format!("DROP SCENARIO IF EXISTS x{absent}")).await;
    rival.await.unwrap();
    assert!(!has_claimed.load(Ordering::Relaxed));
}

/// Is asked in each attempt to commit, and defeats the first ones by a write to `t`.
struct Rival(tokio::sync::Mutex<Client>);

impl Authority for Rival {
    fn find<'a>(&'a self, name: &'a str) -> BoxFuture<'a, exact::Result<Option<User>>> {
        let defeat = async {
            self.0.lock().await.run("INSERT INTO t SELECT 2 WHERE (SELECT count(*) FROM t) < 6").await;
            Ok(Some(User::new(name, Role::Analyst)))
        };
        defeat.boxed()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_analyst_whose_commit_keeps_losing_reserves_no_names() {
    let (node, ann, mut bob) = start().await;
    let has_reserved = Arc::new(AtomicBool::new(false));
    let heard = has_reserved.clone();
    node.engine.cluster().on_broadcast("turns", move |_| {
        heard.store(true, Ordering::Relaxed);
        None
    });
    let mut eve = node.client_as("eve", Role::Analyst);
    eve.run("CREATE SCENARIO x AS (UPDATE t SET a = 2); SET default_transaction_isolation = serializable").await;
    eve.session.set_authority(Arc::new(Rival(ann.into())));
    // With so many names, its commit depends on all names.
    eve.run(&format!("DROP SCENARIO IF EXISTS x{}", String::from_iter((0..20).map(|n| format!(", u{n}"))))).await;
    assert_eq!(bob.run("SELECT count(*) FROM t").await, "6");
    assert!(!has_reserved.load(Ordering::Relaxed));
}

/// Is asked in each attempt to commit, and notes which names are being written to, the oldest write first.
struct Onlooker(Cluster, Mutex<Vec<Vec<String>>>);

impl Authority for Onlooker {
    fn find<'a>(&'a self, name: &'a str) -> BoxFuture<'a, exact::Result<Option<User>>> {
        let look = async {
            let writes = self.0.writes().await.unwrap();
            self.1.lock().push(writes.into_iter().map(|write| write.name).collect());
            Ok(Some(User::new(name, Role::Administrator)))
        };
        look.boxed()
    }
}

/// Otherwise a node that pauses in between could commit after another had taken its purge for one without effect.
#[tokio::test]
async fn a_purge_begins_the_write_of_its_commit_before_it_announces_its_captures() {
    let (node, mut ann, _) = start().await;
    ann.run("CREATE CAPTURE c AS SELECT max(a) FROM t").await;
    let onlooker = Arc::new(Onlooker(node.engine.cluster().clone(), Mutex::default()));
    ann.session.set_authority(onlooker.clone());
    ann.run("PURGE TABLE t").await;
    let mut seen = onlooker.1.lock().clone();
    seen.retain(|names| names.contains(&"t".to_owned()) && names.contains(&"c".to_owned()));
    assert_eq!(seen[0], ["t", "c"]);
}
