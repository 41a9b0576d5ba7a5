//! Loads and inserts while nodes are killed, and loads that all nodes share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use bench::{Connection, Login, Service};
use larkspur::{Generator, Table, Workload};

use crate::WHATIF;
use crate::cluster::await_health;

const WRITERS: usize = 3;
const POLL: Duration = Duration::from_millis(5);
/// Only keeps a test that cannot pass from running for ever.
const GIVE_UP_AFTER: Duration = Duration::from_secs(600);
const LOGGED_WITHIN: Duration = Duration::from_secs(60);

/// What a client was told of each numbered write.
#[derive(Default)]
struct History {
    acknowledged: BTreeSet<u64>,
    refused: BTreeSet<u64>,
}

/// From one row to enough for every shard.
fn rows_of(write: u64) -> u64 {
    [1, 40, 3_000, 60_000][write as usize % 4]
}

fn keep_writing(addresses: &[String], next: &AtomicU64, done: &AtomicU64, stop: &AtomicBool) -> History {
    let (mut history, began) = (History::default(), Instant::now());
    while !stop.load(SeqCst) && began.elapsed() < GIVE_UP_AFTER {
        let write = next.fetch_add(1, SeqCst);
        let address = &addresses[write as usize % addresses.len()];
        let Ok(mut connection) = Connection::open(address, &Login::default(), Duration::from_secs(5)) else {
            thread::sleep(POLL);
            continue;
        };
        let csv: String = (0..rows_of(write)).map(|n| format!("{n},{write}\n")).collect();
        match connection.copy("t", csv.as_bytes()) {
            Ok(Ok(_)) => {
                history.acknowledged.insert(write);
                done.fetch_add(1, SeqCst);
            }
            Ok(Err(failure)) if failure.code != "40003" => _ = history.refused.insert(write),
            _ => {}
        }
    }
    history
}

/// Kills and restarts each set of `victims` in turn, each time after some more writes have been acknowledged.
fn writes_are_whole_or_absent(nodes: usize, victims: &[&[usize]]) {
    let mut service = Service::start(WHATIF, nodes).unwrap();
    service.connect(0).unwrap().execute("CREATE TABLE t (n bigint, w bigint) DISTRIBUTED BY (n)").unwrap();
    let (addresses, next, done, stop) =
        (service.addresses(), AtomicU64::new(0), AtomicU64::new(0), AtomicBool::new(false));
    let histories = thread::scope(|scope| {
        let writers = [(); WRITERS].map(|()| scope.spawn(|| keep_writing(&addresses, &next, &done, &stop)));
        for (round, victims) in victims.iter().enumerate() {
            let enough = done.load(SeqCst) + 5 + round as u64;
            while done.load(SeqCst) < enough {
                assert!(!writers.iter().all(|writer| writer.is_finished()), "writes stay out\n{}", service.log_tail());
                thread::sleep(POLL);
            }
            victims.iter().for_each(|victim| service.kill(*victim).unwrap());
            victims.iter().for_each(|victim| service.restart(*victim).unwrap());
            victims.iter().for_each(|victim| drop(service.connect(*victim).unwrap()));
        }
        stop.store(true, SeqCst);
        writers.map(|writer| writer.join().unwrap())
    });
    for node in 0..nodes {
        let answer = service.connect(node).unwrap().execute("SELECT w, count(*), sum(n) FROM t GROUP BY 1").unwrap();
        let number = |value: &Option<String>| value.as_deref().unwrap().parse::<u64>().unwrap();
        let found: BTreeMap<_, _> =
            answer.rows.iter().map(|row| (number(&row[0]), (number(&row[1]), number(&row[2])))).collect();
        for (write, totals) in &found {
            assert_eq!(*totals, (rows_of(*write), (0..rows_of(*write)).sum()), "write {write} is not whole");
        }
        for history in &histories {
            assert_eq!(history.acknowledged.iter().find(|write| !found.contains_key(write)), None, "lost");
            assert_eq!(history.refused.iter().find(|write| found.contains_key(write)), None, "refused, yet there");
        }
    }
}

#[test]
fn a_lone_node_that_is_killed_keeps_what_it_acknowledged_and_shows_nothing_partial() {
    writes_are_whole_or_absent(1, &[&[0][..]; 12]);
}

#[test]
fn so_does_a_cluster_whose_nodes_are_killed_two_at_a_time() {
    writes_are_whole_or_absent(5, &[&[0, 1], &[2, 4], &[1, 3]]);
}

#[test]
fn a_hot_key_is_spread_over_a_cluster_which_answers_as_a_lone_node_does() {
    let generator = Generator { hot_key: true, ..Generator::new(2_000_000, 1) };
    let workload = Workload::larkspur();
    let query = "SELECT cu.region, count(*), count(DISTINCT c.customer_id), sum(c.seconds * p.rate) \
                 FROM customers cu LEFT JOIN calls c USING (customer_id) LEFT JOIN plans p USING (plan_id) GROUP BY 1";
    let [lone, cluster] = [(1, 8), (3, 12)].map(|(nodes, shards)| {
        let service = Service::start(WHATIF, nodes).unwrap();
        let mut connection = service.connect(0).unwrap();
        for table in &workload.tables {
            connection.execute(&table.create(&generator)).unwrap();
        }
        for table in Table::ALL {
            connection.execute(&generator.copy(table)).unwrap();
        }
        let even = format!("SELECT split_keys = 1 AND largest_shard_rows < 1.5 * rows / {shards} FROM whatif.tables WHERE name = 'calls'");
        assert_eq!(connection.execute(&even).unwrap().scalar(), Some("t"));
        service.connect(nodes - 1).unwrap().execute(query).unwrap()
    });
    assert!(cluster.equals(&lone, false));
}

#[test]
fn pg_catalog_takes_part_in_transactions() {
    let service = Service::start(WHATIF, 1).unwrap();
    let [mut ann, mut bob] = [(); 2].map(|()| service.connect(0).unwrap());
    bob.execute("CREATE TABLE t (a integer); CREATE TABLE log (a integer); CREATE USER ada PASSWORD 'x'").unwrap();
    assert_eq!(ann.execute("SELECT pending FROM pg_roles WHERE rolname = 'ada'").unwrap().scalar(), Some("f"));
    for (read, change, code) in [
        ("SELECT count(*) FROM information_schema.columns", "ALTER TABLE t ADD b text", Some("40001")),
        ("SELECT count(*) FROM pg_class", "CREATE VIEW v AS SELECT 1", Some("40001")),
        ("SELECT count(*) FROM pg_class", "INSERT INTO t VALUES (1)", None),
        ("SELECT version()", "DROP VIEW v", None),
        ("SELECT has_table_privilege('ada', 't', 'SELECT')", "GRANT SELECT ON t TO ada", Some("40001")),
        ("SELECT obj_description('t'::regclass)", "COMMENT ON TABLE t IS 'sales'", Some("40001")),
        ("SELECT to_regclass('u')", "CREATE TABLE u (a integer)", Some("40001")),
        ("SELECT current_user, current_setting('search_path')", "DROP TABLE u", None),
    ] {
        ann.execute(&format!("BEGIN ISOLATION LEVEL SERIALIZABLE; {read}; INSERT INTO log VALUES (1)")).unwrap();
        bob.execute(change).unwrap();
        let failure = ann.run("COMMIT").unwrap().err();
        assert_eq!(failure.map(|failure| failure.code).as_deref(), code, "{read}, then {change}");
    }
}

#[test]
fn a_purge_whose_node_dies_is_pending_until_it_is_finished_or_known_to_have_no_effect() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    let set_up = "CREATE TABLE t AS SELECT a FROM generate_series(1, 3) AS numbers (a);
        CREATE CAPTURE c AS SELECT max(a) FROM t; DELETE FROM t WHERE a = 3";
    let mut client = service.connect(0).unwrap();
    client.execute(set_up).unwrap();
    // What this leaves unpurged is not for a purge without effect to refresh.
    assert_eq!(client.run("SET capture_budget = 1; PURGE TABLE t").unwrap().unwrap_err().code, "WI004");
    for (step, greatest) in [("manifest", "3"), ("swapped", "2")] {
        service.restart_with(0, &[("FAILPOINTS", &format!("commit::{step}=return"))]).unwrap();
        assert!(service.connect(0).unwrap().run("PURGE TABLE t").is_err(), "the node did not crash at {step}");
        service.restart(0).unwrap();
        let (mut client, began) = (service.connect(0).unwrap(), Instant::now());
        while !client.execute("SELECT * FROM whatif.pending").unwrap().rows.is_empty() {
            assert!(began.elapsed() < GIVE_UP_AFTER, "it stays pending\n{}", service.log_tail());
            thread::sleep(POLL);
        }
        assert_eq!(client.execute("SELECT * FROM c").unwrap().scalar(), Some(greatest), "after a crash at {step}");
    }
    // The log is written by a thread of its own.
    let began = Instant::now();
    while !service.log().lines().any(|line| line.contains("without its client") && line.contains(r#""audit""#)) {
        assert!(began.elapsed() < LOGGED_WITHIN, "the refresh has no audit line\n{}", service.log_tail());
        thread::sleep(POLL);
    }
}

/// The writer pauses after its change has taken effect, and before it tells the other nodes.
#[test]
fn what_a_scenario_brings_is_not_older_than_another_node_has_shown() -> anyhow::Result<()> {
    let mut service = Service::start(WHATIF, 3)?;
    let long = "n".repeat(70);
    let set_up = format!(
        "CREATE TABLE t AS SELECT 0 AS a; CREATE TABLE u AS SELECT 0 AS b; CREATE SCHEMA early;
        CREATE CAPTURE c AS SELECT sum(a) FROM t ALLOW (UPDATE t SET a);
        CREATE TABLE parent (k integer PRIMARY KEY); CREATE TABLE child (k integer REFERENCES parent);
        CREATE TABLE pair AS SELECT 1 AS x, 2 AS y;
        CREATE CAPTURE pair_sum AS SELECT sum(x + y) FROM pair ALLOW (UPDATE pair SET x, y);
        CREATE SCENARIO s AS (UPDATE t SET a = 0); CREATE SCENARIO stacked AS (SCENARIO s);
        CREATE SCENARIO {long} AS (SCENARIO s)"
    );
    service.connect(0)?.execute(&set_up)?;
    service.restart_with(0, &[("FAILPOINTS", "commit::swapped=sleep(1000)")])?;
    await_health(&service, 0)?;
    let (mut writer, mut first) = (service.connect(0)?, service.connect(1)?);
    let replace = |value: &str| format!("CREATE OR REPLACE SCENARIO s AS (UPDATE t SET a = {value})");
    let setting = |subquery: &str| format!("WHAT IF (UPDATE t SET a = ({subquery})) TABLE c");
    let (plain, long_scenario) = ("RESET ALL", format!("SET scenario = {long}"));
    // A question is sent by itself, since the statements of one message are a block, which always asks the catalog.
    let cases = [
        // Only the foreign key leads to the parent.
        (
            "1",
            "INSERT INTO parent VALUES (1)".to_owned(),
            "TABLE parent",
            plain,
            "WHAT IF (INSERT INTO child VALUES (1)) TABLE child",
        ),
        ("1", replace("1"), "TABLE s.c", plain, "WHAT IF (SCENARIO s) SELECT * FROM c"),
        ("2", replace("2"), "TABLE s.c", plain, "SELECT * FROM what_if('c', 'SCENARIO stacked')"),
        ("3", replace("3"), "TABLE s.c", plain, &setting("SELECT * FROM what_if('c', 'SCENARIO s')")),
        ("4", replace("4"), "TABLE s.c", plain, &setting("TABLE s.c")),
        ("5", replace("5"), "TABLE s.c", plain, &setting("SELECT a FROM sources('c', 't', 'true', 'SCENARIO s')")),
        ("6", replace("6"), "TABLE s.c", &long_scenario, "TABLE c"),
        ("7", replace("7 + (SELECT max(b) FROM u)"), "TABLE s.c", "SET scenario = stacked", "TABLE c"),
        ("8", "INSERT INTO u VALUES (1)".to_owned(), "TABLE s.c", "SET scenario = stacked", "TABLE c"),
        (
            "9",
            "INSERT INTO u VALUES (2)".to_owned(),
            "TABLE s.c",
            plain,
            "SELECT * FROM (WHAT IF (UPDATE t SET a = 0) SELECT * FROM (WHAT IF (SCENARIO s) TABLE c) i) o",
        ),
        (
            "9",
            "CREATE TABLE early.t AS SELECT 9".to_owned(),
            "TABLE early.t",
            "SET search_path = early, public",
            "TABLE t",
        ),
        ("0", "ALTER TABLE t RENAME TO v".to_owned(), "TABLE v", plain, "WHAT IF (UPDATE v SET a = 0) TABLE c"),
        (
            "0",
            "ALTER TABLE v RENAME a TO z".to_owned(),
            "SELECT z FROM v",
            plain,
            "WHAT IF (UPDATE v SET z = 0) TABLE c",
        ),
        (
            "2",
            "ALTER TABLE pair RENAME x TO w; ALTER TABLE pair RENAME y TO x; ALTER TABLE pair RENAME w TO y".to_owned(),
            "SELECT x FROM pair",
            plain,
            "WHAT IF (UPDATE pair SET y = 0) TABLE pair_sum",
        ),
    ];
    for (expected, write, witness, settings, question) in cases {
        let mut second = service.connect(2)?;
        second.execute(settings)?;
        thread::scope(|scope| {
            let writing = scope.spawn(|| writer.execute(&write));
            // A name with a schema, or an unknown one, makes the node ask the catalog if anything is being changed.
            let began = Instant::now();
            let needs_new_name = ["TABLE early.t", "TABLE v", "SELECT z FROM v"].contains(&witness);
            let mut is_shown = || match first.execute(witness) {
                Err(_) if needs_new_name => false,
                answer => answer.unwrap().scalar() == Some(expected),
            };
            while !is_shown() {
                assert!(began.elapsed() < GIVE_UP_AFTER, "{write} does not show");
                thread::sleep(POLL);
            }
            assert_eq!(second.execute(question)?.scalar(), Some(expected), "{question}");
            writing.join().unwrap().map(drop)
        })?;
    }
    Ok(())
}

#[test]
fn a_transaction_follows_a_timeout_that_is_set_in_its_course() {
    let mut service = Service::start(WHATIF, 3).unwrap();
    let [mut writer, mut committer] = [(); 2].map(|()| service.connect(0).unwrap());
    writer.execute("CREATE TABLE t (n integer)").unwrap();
    for (client, first) in [(&mut writer, "SELECT 1"), (&mut committer, "INSERT INTO t VALUES (1)")] {
        client.set_timeout(crate::raw::TIMEOUT).unwrap();
        client
            .execute(&format!("BEGIN; SET unreachable_timeout = '1h'; {first}; SET unreachable_timeout = 200"))
            .unwrap();
    }
    service.kill(1).unwrap();
    service.kill(2).unwrap();
    writer.run("INSERT INTO t VALUES (2)").unwrap().unwrap_err();
    committer.run("COMMIT").unwrap().unwrap_err();
}

#[test]
fn a_session_ends_if_a_change_of_its_temporary_tables_is_in_doubt() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    service.connect(0).unwrap().execute("CREATE TABLE booked (n integer)").unwrap();
    service.restart_with(0, &[("FAILPOINTS", "commit::in_doubt=return")]).unwrap();
    service.wait_until_listening(0).unwrap();
    let mut client = crate::raw::Raw::connect(&service.addresses()[0]);
    let mut last_but_one = |sql| client.exchange(&[crate::raw::query(sql)], b'Z').into_iter().nth_back(1).unwrap();
    last_but_one("CREATE TEMP TABLE waiting AS SELECT 1 AS n");
    assert_eq!(last_but_one("INSERT INTO booked VALUES (0)"), "E 40003");
    assert_eq!(last_but_one("BEGIN; INSERT INTO booked SELECT * FROM waiting; DELETE FROM waiting; COMMIT"), "E 40003");
    assert_eq!(client.exchange(&[crate::raw::query("SELECT * FROM waiting")], b'E'), ["E 57P01"]);
}

#[test]
fn a_batch_for_many_shards_is_made_into_files_by_their_holders() {
    let mut service = Service::start(WHATIF, 5).unwrap();
    let mut client = service.connect(0).unwrap();
    let rows = "SELECT n, nullif(repeat(n::text, n % 9), '') AS note, n / 7.0 AS share, n % 3 AS part FROM generate_series(1, 3000) n";
    client.execute("CREATE TABLE t (n int, note text, share numeric, part int) PARTITION BY part").unwrap();
    client.execute(&format!("SET shrink_thresholds = 100; INSERT INTO t {rows}")).unwrap();
    service.kill(4).unwrap();
    client.execute(&format!("INSERT INTO t {rows}")).unwrap();
    for condition in ["true", "n = 8", "n IN (17, 2999) AND part = 2"] {
        let stored = client.execute(&format!("SELECT * FROM t WHERE {condition}")).unwrap();
        let sent = client.execute(&format!("SELECT * FROM ({rows} UNION ALL {rows}) t WHERE {condition}")).unwrap();
        assert!(stored.equals(&sent, false), "{condition}");
    }
}

#[test]
fn a_default_that_a_length_has_cut_is_whole_again_in_a_longer_column() {
    let mut node = crate::loading::Loading::start("n integer, s varchar(2) DEFAULT 'ab   '");
    for (n, ty) in [(1, "varchar(2)"), (2, "varchar(3)"), (3, "text")] {
        assert_eq!(node.run(&format!("ALTER TABLE t ALTER s TYPE {ty}; INSERT INTO t (n) VALUES ({n})")), "");
    }
    assert_eq!(node.run("SELECT n, length(s) FROM t"), "1|2 2|3 3|5");
}
