//! Joins and groups that move rows between real nodes, while some of those die or pause.

use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bench::{Connection, Service};

use crate::WHATIF;
use crate::cluster::await_all_at_work;
use crate::http::Http;

const NODES: usize = 7;
const ROWS: u64 = 200_000;
const CLIENTS: usize = 3;
/// So many answers come before each fault, and after the last.
const ANSWERS_A_FAULT: usize = 2 * CLIENTS;

/// Neither side is distributed by the key of the join, nor the join's rows by the key of the groups.
const QUERY: &str = "SELECT count(*), sum(total) FROM (
    SELECT a.n % 1000, sum(a.n * b.n) AS total FROM numbers a JOIN numbers b ON a.up = b.down GROUP BY 1
) AS groups";

fn start() -> Service {
    let service = Service::start(WHATIF, NODES).unwrap();
    let mut client = connect(&service, 0);
    client.execute("CREATE TABLE numbers (n bigint, up integer, down bigint) DISTRIBUTED BY (n)").unwrap();
    let rows: String = (0..ROWS).map(|n| format!("{n},{},{}\n", n + 1, ROWS - n)).collect();
    client.copy("numbers", rows.as_bytes()).unwrap().unwrap();
    let plan = client.execute(&format!("EXPLAIN {QUERY}")).unwrap().golden_rows().concat();
    assert_eq!(plan.iter().filter(|line| line.contains("Shuffle")).count(), 3, "{plan:#?}");
    service
}

fn connect(service: &Service, node: usize) -> Connection {
    let mut client = service.connect(node).unwrap();
    client.execute("SET gather_limit_rows = 100").unwrap();
    client
}

fn expected(factor: u64) -> Vec<Vec<String>> {
    let total: u64 = (0..ROWS).map(|n| n * (ROWS - 1 - n)).sum();
    vec![vec!["1000".into(), (total * factor).to_string()]]
}

/// Asks without a break from the first nodes, while `fault` is done to the last two in turn.
fn stays_exact_under(fault: impl Fn(&mut Service, usize)) {
    let mut service = start();
    let (answers, done) = (AtomicUsize::new(0), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let ask = |mut client: Connection| {
            while !done.load(Ordering::Relaxed) {
                assert_eq!(client.execute(QUERY).unwrap().golden_rows(), expected(1));
                answers.fetch_add(1, Ordering::Relaxed);
            }
        };
        let clients = (0..CLIENTS).map(|node| connect(&service, node));
        let clients: Vec<_> = clients.map(|client| scope.spawn(move || ask(client))).collect();
        for victim in [Some(NODES - 1), Some(NODES - 2), None] {
            let enough = answers.load(Ordering::Relaxed) + ANSWERS_A_FAULT;
            while answers.load(Ordering::Relaxed) < enough && !clients.iter().any(|client| client.is_finished()) {
                std::thread::sleep(Duration::from_millis(7));
            }
            victim.into_iter().for_each(|victim| fault(&mut service, victim));
        }
        done.store(true, Ordering::Relaxed);
    });
}

#[test]
fn answers_are_exact_while_two_nodes_are_killed() {
    stays_exact_under(|service, node| service.kill(node).unwrap());
}

#[test]
fn answers_are_exact_while_two_nodes_are_paused() {
    stays_exact_under(|service, node| service.pause(node).unwrap());
}

/// The others take a node without a lease for dead, and collect the rows of its shuffles.
#[test]
fn a_coordinator_that_wakes_from_a_long_pause_is_right_or_refuses() {
    let service = start();
    let (answers, done) = (AtomicUsize::new(0), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let ask = |mut client: Connection| {
            client.execute("SET unreachable_timeout = '5s'").unwrap();
            while !done.load(Ordering::Relaxed) {
                match client.run(QUERY).unwrap() {
                    Ok(answer) => assert_eq!(answer.golden_rows(), expected(1)),
                    Err(failure) => assert_eq!(failure.code, "WI002", "{failure:?}"),
                }
                answers.fetch_add(1, Ordering::Relaxed);
            }
        };
        let clients = (0..CLIENTS).map(|_| connect(&service, NODES - 1));
        let clients: Vec<_> = clients.map(|client| scope.spawn(move || ask(client))).collect();
        while answers.load(Ordering::Relaxed) < ANSWERS_A_FAULT && !clients.iter().any(|client| client.is_finished()) {
            std::thread::sleep(Duration::from_millis(7));
        }
        service.pause(NODES - 1).unwrap();
        std::thread::sleep(Duration::from_secs(15));
        service.resume(NODES - 1).unwrap();
        done.store(true, Ordering::Relaxed);
    });
}

#[test]
fn a_capture_that_shuffles_answers_scenarios() {
    let service = start();
    let mut client = connect(&service, 0);
    client.execute("CREATE TABLE factors (factor integer) DISTRIBUTED REPLICATED").unwrap();
    client.execute("INSERT INTO factors VALUES (1)").unwrap();
    let query = QUERY.replace("a.n * b.n", "a.n * b.n * factor").replace(" GROUP BY", ", factors GROUP BY");
    client.execute(&format!("CREATE CAPTURE products AS {query} ALLOW (UPDATE factors SET factor)")).unwrap();
    let answer = connect(&service, 1).execute("WHAT IF (UPDATE factors SET factor = 3) SELECT * FROM products");
    assert_eq!(answer.unwrap().golden_rows(), expected(3));
}

#[test]
fn a_gather_stands_in_for_a_scenario_whose_shuffle_cannot_be_staged() {
    let mut service = start();
    let mut client = connect(&service, 0);
    client.execute("SET merge_limit_terms = 0").unwrap();
    let query = "SELECT count(DISTINCT up % 1000) FROM numbers";
    client.execute(&format!("CREATE CAPTURE kinds AS {query} ALLOW (UPDATE numbers SET up)")).unwrap();
    // Every shard has a copy on one of the nodes with a full disk. Then no disk has room.
    for full in [2..NODES, 0..2] {
        for node in full {
            service.kill(node).unwrap();
            service.restart_with(node, &[("FAILPOINTS", "store::write=return")]).unwrap();
            service.wait_until_listening(node).unwrap();
        }
        let answer = connect(&service, 0).execute("WHAT IF (UPDATE numbers SET up = up * 2) SELECT * FROM kinds");
        assert_eq!(answer.unwrap().golden_rows(), [["500"]]);
    }
}

#[test]
fn a_shuffle_leaves_out_two_nodes_whose_disks_are_full() {
    let mut service = start();
    for node in NODES - 2..NODES {
        service.restart_with(node, &[("FAILPOINTS", "store::write=return")]).unwrap();
        service.wait_until_listening(node).unwrap();
    }
    assert_eq!(connect(&service, 0).execute(QUERY).unwrap().golden_rows(), expected(1));
}

/// The first attempt must not last until their watchdogs silence them, after 15 s. However busy the machine, the watch is
/// quicker than the wait for a node that seems dead. `bugs/timed/` holds the same case to the clock.
#[test]
fn a_shuffle_leaves_out_two_nodes_whose_disks_are_stalled() {
    let mut service = start();
    for node in NODES - 2..NODES {
        service.restart_with(node, &[("FAILPOINTS", "store::write=pause")]).unwrap();
    }
    (NODES - 2..NODES).for_each(|node| service.wait_until_listening(node).unwrap());
    let answer = connect(&service, 0).execute("SELECT count(DISTINCT up) FROM numbers");
    assert_eq!(answer.unwrap().golden_rows(), [[ROWS.to_string()]]);
    let log = std::fs::read_to_string(service.data(0).with_extension("log")).unwrap();
    let first_retry = log.lines().find(|line| line.contains("a shuffle is tried again"));
    assert!(!first_retry.is_some_and(|line| line.contains("a shuffle needs its shards")), "{first_retry:?}");
}

#[test]
fn rounds_give_each_row_once_while_two_nodes_fall_silent() {
    let service = start();
    let mut client = connect(&service, 0);
    client.execute("SET shrink_thresholds = 64").unwrap();
    for victim in [None, Some(NODES - 1), Some(NODES - 2)] {
        client.send(&format!("WHAT IF (DELETE FROM numbers WHERE n < 0) {QUERY}")).unwrap();
        std::thread::sleep(Duration::from_millis(50));
        victim.into_iter().for_each(|victim| service.pause(victim).unwrap());
        assert_eq!(client.receive().unwrap().unwrap().unwrap().golden_rows(), expected(1));
    }
}

/// The query's last shuffle goes in rounds of one shard a node, and a node dies at its third shard. On a busy machine
/// false alarms repeat other rounds too, and the node may be passed over, so the work is held to the count of retries.
#[test]
fn a_node_that_dies_costs_a_shuffle_only_the_round_that_it_meets() {
    const SHARDS: u64 = 4 * NODES as u64;
    const QUERIES_MAX: usize = 20;
    let (mut service, victim) = (start(), NODES - 1);
    service.restart_with(victim, &[("FAILPOINTS", "shuffle::round=2*off->return")]).unwrap();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    service.wait_until_listening(victim).unwrap();
    await_all_at_work(&service).unwrap();
    let count = |name: &str| {
        let metrics = http.get("/metrics").1;
        let value = metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.map_or(0, |value| value.parse::<u64>().unwrap())
    };
    let counts = || ["whatif_shuffle_round_shards_total", "whatif_shuffle_retries_total"].map(count);
    let mut client = connect(&service, 0);
    client.execute("SET shrink_thresholds = 64").unwrap();
    for _ in 0..QUERIES_MAX {
        let before = counts();
        assert_eq!(client.execute(QUERY).unwrap().golden_rows(), expected(1));
        let after = counts();
        let [sent, retries] = [0, 1].map(|place| after[place] - before[place]);
        assert!((SHARDS..=SHARDS + retries * NODES as u64).contains(&sent), "{sent} shards in {retries} retries");
        if TcpStream::connect(&service.addresses()[victim]).is_err() {
            return;
        }
    }
    panic!("the node never came to its third shard");
}

/// An outer join of a replicated side computes the other twice: for the rows that match, and for those that do not.
#[test]
fn a_side_whose_copies_could_disagree_is_computed_once() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut client = service.connect(0).unwrap();
    let tables = "CREATE TABLE sizes DISTRIBUTED BY (k) AS
            SELECT k, k * one::numeric AS size FROM generate_series(1, 25000) k, (VALUES ('1.0'), ('1.00')) AS ones (one);
        CREATE TABLE labels DISTRIBUTED REPLICATED AS SELECT size, size::text AS label FROM sizes WHERE k <= 100";
    client.execute(tables).unwrap();
    // A group always shows the spelling with the most places, so its copies cannot disagree.
    for (groups, on, matches) in [
        ("SELECT k, min(size) AS size FROM sizes GROUP BY k", "g.size::text = label", "100"),
        ("SELECT k, size FROM sizes GROUP BY k, size", "g.size::text = label", "100"),
        ("SELECT k, max(size) AS size FROM sizes GROUP BY k HAVING max(size)::text LIKE '%.0'", "g.size = l.size", "0"),
    ] {
        let query = format!("SELECT count(*), count(g.size) FROM labels l LEFT JOIN ({groups}) g ON {on}");
        let answer = client.execute(&format!("SET shrink_thresholds = 64; {query}")).unwrap();
        assert_eq!(answer.golden_rows(), [["200", matches]]);
    }
    for (groups, on, is_computed_twice) in [
        ("SELECT k, min(size) OVER (PARTITION BY k) AS size FROM sizes", "g.size::text = label", false),
        (
            "SELECT k, size, row_number() OVER (PARTITION BY k ORDER BY size) AS place FROM sizes",
            "g.size::text = label AND place % 2 = k % 2",
            false,
        ),
        ("SELECT k, min(size) OVER (PARTITION BY k) AS size FROM sizes", "g.size = l.size", true),
        ("SELECT k, min(size) AS size FROM sizes GROUP BY k", "g.size = l.size", true),
        ("SELECT k, min(size) / 3 AS size FROM sizes GROUP BY k", "g.k = l.size", true),
    ] {
        let query = format!("SELECT count(DISTINCT label), count(g.size) FROM labels l LEFT JOIN ({groups}) g ON {on}");
        let query = format!("SET shrink_thresholds = 64; EXPLAIN {query}");
        let plan = client.execute(&query).unwrap().golden_rows().concat();
        let scans = plan.iter().filter(|line| line.contains("Scan sizes")).count();
        assert_eq!(scans > 1, is_computed_twice, "{plan:#?}");
        assert_eq!(client.execute(&query.replace("EXPLAIN", "")).unwrap().golden_rows()[0][0], "200");
    }
}

#[test]
fn without_a_copy_of_every_shard_there_is_no_answer() {
    let mut service = start();
    let mut client = connect(&service, 0);
    (1..NODES).for_each(|node| service.kill(node).unwrap());
    assert_eq!(client.run(QUERY).unwrap().unwrap_err().code, "WI002");
}

#[test]
fn waves_grow_while_they_turn_out_small() {
    let mut service = Service::start(WHATIF, 3).unwrap();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let mut client = service.connect(0).unwrap();
    client
        .execute("CREATE TABLE t (n bigint) DISTRIBUTED BY (n); INSERT INTO t SELECT generate_series(1, 50000)")
        .unwrap();
    client.execute("SET shrink_thresholds = 200000").unwrap();
    let count = || http.get("/metrics").1.lines().find_map(|it| it.strip_prefix("whatif_waves_total ")?.parse().ok());
    let mut waves_for = |pattern: &str, rows: usize| {
        let before: u64 = count().unwrap_or(0);
        assert_eq!(
            client.execute(&format!("SELECT n FROM t WHERE n::text LIKE '{pattern}'")).unwrap().rows.len(),
            rows
        );
        count().unwrap() - before
    };
    // Both are thought to be large.
    assert_eq!([waves_for("%", 50_000), waves_for("%49999", 1)], [12, 3]);
}

#[test]
fn a_side_with_few_values_of_the_key_is_not_shuffled() {
    let (service, oracle) = (Service::start(WHATIF, 3).unwrap(), oracle::Oracle::start().unwrap());
    let (mut ours, mut theirs) = (service.connect(0).unwrap(), oracle.client().unwrap());
    for (table, rows) in [
        ("calls (id int, called bigint)", "i, nullif(i % 20, 7) * 900 FROM generate_series(1, 20000) i"),
        ("people (id int, region int)", "nullif(i % 8000, 900), i % 3 FROM generate_series(1, 10000) i"),
    ] {
        let fill = format!("INSERT INTO {} SELECT {rows}", table.split(' ').next().unwrap());
        ours.execute(&format!("CREATE TABLE {table} DISTRIBUTED BY (id); {fill}")).unwrap();
        theirs.batch_execute(&format!("CREATE TABLE {table}; {fill}")).unwrap();
    }
    ours.execute("SET gather_limit_rows = 1000").unwrap();
    for from in [
        "region FROM calls JOIN people ON called = people.id",
        "region FROM people JOIN calls ON called = people.id AND region < calls.id % 5",
        "region FROM calls LEFT JOIN people ON called = people.id",
        "region FROM calls LEFT JOIN people ON called IS NOT DISTINCT FROM people.id",
        "id % 3 FROM calls WHERE NOT EXISTS (SELECT FROM people WHERE id = called)",
    ] {
        let query = format!("SELECT coalesce(v, -1), count(*) FROM (SELECT {from}) AS rows (v) GROUP BY 1 ORDER BY 1");
        let plan = ours.execute(&format!("EXPLAIN {query}")).unwrap().golden_rows().concat().join("\n");
        assert!(!plan.contains("Shuffle"), "{plan}");
        let expected =
            oracle::rows(&mut theirs, &query).unwrap().into_iter().map(|row| row.into_iter().flatten().collect());
        assert_eq!(ours.execute(&query).unwrap().golden_rows(), Vec::<Vec<_>>::from_iter(expected), "{query}");
    }
}
