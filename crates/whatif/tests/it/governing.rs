//! No one statement stops the others. Nothing here is timed: where a node is at fault, a test waits until it gives up.
//! They read Linux's `/proc`.

use std::thread::sleep;
use std::time::{Duration, Instant};

use bench::hostile::{self, Hostile};
use bench::{Connection, Service};
use larkspur::Generator;

use crate::WHATIF;
use crate::raw::TIMEOUT;

const EVERYDAY: &str = "WHAT IF (UPDATE plans SET rate = rate * 0.9) SELECT * FROM revenue";
/// So little that a node runs one long job at a time, whatever the machine has.
const MEMORY_MIB: u64 = 768;

/// Larkspur, with enough calls that a query on them is long work.
fn larkspur(nodes: usize) -> Service {
    let mut service = Service::start(WHATIF, nodes).unwrap();
    for node in 0..nodes {
        service.restart_with_flags(node, &["--memory-mib", &MEMORY_MIB.to_string()]).unwrap();
    }
    (0..nodes).for_each(|node| drop(service.connect(node).unwrap()));
    hostile::prepare(&service, &Generator::new(200_000, 1)).unwrap();
    service
}

pub fn connect(service: &Service, node: usize) -> Connection {
    let mut connection = service.connect(node).unwrap();
    connection.set_timeout(TIMEOUT).unwrap();
    connection
}

fn start(service: &Service, node: usize, hostile: &Hostile) -> Connection {
    let mut connection = connect(service, node);
    connection.send(hostile.sql).unwrap();
    connection
}

fn refusal(mut connection: Connection) -> String {
    connection.receive().unwrap().expect("the statement has not ended").unwrap_err().code
}

pub fn eventually(what: &str, mut is_so: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_so() {
        assert!(Instant::now() < deadline, "it never came about that {what}");
        sleep(Duration::from_millis(50));
    }
}

/// By the threads' states, since on a busy machine a thread of low priority may spin and hardly get any time.
fn wait_until_no_job_runs(service: &Service) {
    let is_running_job = |task: std::fs::DirEntry| {
        let stat = std::fs::read_to_string(task.path().join("stat")).unwrap_or_default();
        ["(interactive) R", "(scan) R", "(bulk) R"].iter().any(|state| stat.contains(state))
    };
    for node in 0..service.node_count() {
        let tasks = format!("/proc/{}/task", service.process_status(node, "Tgid").unwrap());
        eventually("the cores are free", || !std::fs::read_dir(&tasks).unwrap().flatten().any(is_running_job));
    }
}

pub fn scalar(connection: &mut Connection, sql: &str) -> String {
    connection.execute(sql).unwrap().scalar().unwrap_or_default().to_owned()
}

const FORGOTTEN_JOIN: Hostile = Hostile {
    sql: "SELECT sum(a.seconds % (1 + b.customer_id)) FROM calls a, customers b, plans p, plans q, plans r",
    ..hostile::FORGOTTEN_JOIN
};

#[test]
fn a_forgotten_join_holds_up_nobody_and_can_be_seen_and_stopped_from_any_node() {
    let service = larkspur(3);
    let mut administrator = connect(&service, 1);
    let hogs = "FROM pg_stat_activity WHERE state = 'active' AND query LIKE '%plans r' AND pid <> pg_backend_pid()";
    for (function, code) in [("pg_cancel_backend", "57014"), ("pg_terminate_backend", "57P01")] {
        let mut hog = start(&service, 0, &FORGOTTEN_JOIN);
        eventually("it is seen", || {
            scalar(&mut administrator, &format!("SELECT count(*) {hogs} AND cpu_ms > 100")) == "1"
        });
        administrator
            .execute("CREATE OR REPLACE CAPTURE c AS SELECT kind, sum(seconds) FROM calls GROUP BY 1")
            .unwrap();
        assert_eq!(scalar(&mut administrator, "SELECT count(*) FROM calls WHERE seconds >= 0"), "200000");
        assert_eq!(scalar(&mut administrator, &format!("SELECT {function}(pid) {hogs}")), "t");
        assert!(!hog.receive().is_ok_and(|outcome| outcome.unwrap().is_ok()));
        assert!(service.log().contains(&format!(r#""sqlstate":"{code}""#)), "{}", service.log_tail());
        assert_eq!(hog.run("SELECT 1").is_ok(), function == "pg_cancel_backend");
        wait_until_no_job_runs(&service);
    }
}

#[test]
fn the_largest_statement_fails_and_the_node_stays_within_its_memory() {
    let service = larkspur(1);
    let mut witness = connect(&service, 0);
    let right = witness.execute(EVERYDAY).unwrap();
    let constants = (0..200).map(|number| format!("repeat('a', 10000000 + {number})")).collect::<Vec<_>>().join(", ");
    let while_planning = format!("SELECT {constants}");
    for sql in [hostile::LONG_VALUES.sql, hostile::LONG_VALUES_IN_CATALOG.sql, &while_planning] {
        let mut hog = connect(&service, 0);
        hog.send(sql).unwrap();
        assert!(witness.execute(EVERYDAY).unwrap().equals(&right, false));
        assert_eq!(&refusal(hog)[..2], "53", "{sql:.100}");
        let resident_mib = service.process_status(0, "VmHWM").unwrap() >> 10;
        assert!(resident_mib < MEMORY_MIB * 4 / 3, "{resident_mib} MiB after {sql:.100}");
    }
}

#[test]
fn a_timeout_frees_the_cores_wherever_the_statement_is() {
    let service = larkspur(3);
    let in_catalog =
        "SELECT sum(a.oid + b.oid + c.oid + d.oid + e.oid) FROM pg_type a, pg_type b, pg_type c, pg_type d, pg_type e";
    let on_shards =
        "SELECT count(*) FROM calls WHERE translate(repeat('a', 1000) || call_id, repeat('b', 10000000), 'c') = ''";
    for sql in
        [hostile::SLOW_KERNEL.sql, hostile::LARGE_PRODUCTS.sql, hostile::SLOW_CONSTANT.sql, in_catalog, on_shards]
    {
        let mut hog = connect(&service, 0);
        hog.send(&format!("SET statement_timeout = '1s'; {sql}")).unwrap();
        assert_eq!(refusal(hog), "57014", "{sql}");
        wait_until_no_job_runs(&service);
    }
}

#[test]
fn statements_that_never_yield_leave_a_node_answering_and_end_when_their_clients_leave() {
    let mut service = larkspur(1);
    let core = nix::sched::sched_getcpu().unwrap();
    service.restart_on_core(0, core, &[]).unwrap();
    let mut witness = connect(&service, 0);
    let hostile = [hostile::SLOW_CONSTANT, hostile::SLOW_KERNEL];
    let hogs: Vec<_> = hostile.iter().cycle().take(8).map(|hostile| start(&service, 0, hostile)).collect();
    let demoted = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE '%translate(%' AND cpu_ms > 50 AND pid <> pg_backend_pid()";
    eventually("all are demoted", || scalar(&mut witness, demoted) == "8");
    connect(&service, 0).execute(EVERYDAY).unwrap();
    drop(hogs);
    wait_until_no_job_runs(&service);
}

#[test]
fn threads_are_bounded_however_many_statements_never_yield() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    service.restart_on_core(0, nix::sched::sched_getcpu().unwrap(), &[]).unwrap();
    let slow =
        Hostile { sql: "SELECT translate(repeat('a', 1000000), repeat('b', 1000000), 'c')", ..hostile::SLOW_CONSTANT };
    let mut hogs: Vec<_> = (0..80).map(|_| connect(&service, 0)).collect();
    hogs.iter_mut().for_each(|hog| hog.send(slow.sql).unwrap());
    assert_eq!(scalar(&mut connect(&service, 0), "SELECT 1"), "1");
    assert!(service.process_status(0, "Threads").unwrap() < 80);
}

#[test]
fn a_capture_cannot_have_a_huge_definition() {
    let service = larkspur(1);
    assert_eq!(refusal(start(&service, 0, &hostile::LARGE_MANIFEST)), "53400");
    assert_eq!(scalar(&mut connect(&service, 0), "SELECT state FROM whatif.captures WHERE name = 'padded'"), "failed");
}

#[test]
fn a_timeout_stops_a_capture_that_follows_a_write_in_its_message() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut hog = connect(&service, 0);
    hog.execute("CREATE TABLE t AS SELECT i FROM generate_series(1, 200000) i").unwrap();
    let capture = "CREATE CAPTURE pairs AS SELECT count(*) FROM t a, t b WHERE md5((a.i::bigint * b.i)::text) < '1'";
    hog.send(&format!("INSERT INTO t VALUES (1); SET statement_timeout = '1s'; {capture}")).unwrap();
    assert_eq!(refusal(hog), "57014");
    wait_until_no_job_runs(&service);
}

#[test]
fn a_timeout_frees_the_senders_of_a_shuffle() {
    let service = Service::start(WHATIF, 3).unwrap();
    let mut hog = connect(&service, 0);
    hog.execute("CREATE TABLE t DISTRIBUTED BY (a) AS SELECT a, a * 7 AS b FROM generate_series(1, 30000) a").unwrap();
    hog.execute("SET gather_limit_rows = 100").unwrap();
    let slow = "SELECT count(*) FROM (
        SELECT b, max(translate(repeat('a', 1000) || a, repeat('b', 10000000), 'c')) AS m FROM t GROUP BY 1) g WHERE m > ''";
    assert!(hog.execute(&format!("EXPLAIN {slow}")).unwrap().golden_rows().concat().concat().contains("Shuffle"));
    hog.send(&format!("SET statement_timeout = '1s'; {slow}")).unwrap();
    assert_eq!(refusal(hog), "57014");
    wait_until_no_job_runs(&service);
}

#[test]
fn one_long_value_for_many_rows_does_not_pass_the_limit() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    service.restart_with_flags(0, &["--memory-mib", "384"]).unwrap();
    let mut client = connect(&service, 0);
    client.execute("CREATE TABLE t AS SELECT id FROM generate_series(1, 20000) id").unwrap();
    client.execute("CREATE TABLE long DISTRIBUTED REPLICATED AS SELECT k, repeat(k::text, 100000) AS body FROM generate_series(0, 1) k").unwrap();
    for sql in [
        "SELECT id, body, count(*) FROM t JOIN long ON k = id % 2 GROUP BY 1, 2 ORDER BY 3, 1 LIMIT 1",
        "SELECT count(*) FROM (SELECT max(CASE WHEN id = 1 THEN 1e131000 END) OVER () AS z FROM t) q WHERE z > 0",
        "SELECT count(*) FROM (SELECT sum(CASE WHEN id = 1 THEN 1e131000 END) OVER () AS z FROM t) q WHERE z > 0",
    ] {
        if let Err(error) = client.run(sql).unwrap() {
            assert_eq!(error.code, "53200", "{sql}");
        }
        wait_until_no_job_runs(&service);
        let resident_mib = service.process_status(0, "VmHWM").unwrap() >> 10;
        assert!(resident_mib < 384 * 4 / 3, "{resident_mib} MiB after {sql}");
    }
}

#[test]
fn a_table_that_was_written_with_shrunk_thresholds_is_read_in_little_memory() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    service.restart_with_flags(0, &["--memory-mib", "1536"]).unwrap();
    let mut client = connect(&service, 0);
    client.execute("SET shrink_thresholds = 1000000").unwrap();
    client.execute("CREATE TABLE t DISTRIBUTED REPLICATED AS SELECT id FROM generate_series(1, 120000) id").unwrap();
    client.execute("RESET shrink_thresholds").unwrap();
    assert_eq!(scalar(&mut client, "SELECT sum(id) FROM t"), "7200060000");
    assert!(service.process_status(0, "VmHWM").unwrap() >> 10 < 768);
}

#[test]
fn windows_over_text_and_over_nulls_need_little() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    service.restart_with_flags(0, &["--memory-mib", "3000"]).unwrap();
    let mut client = connect(&service, 0);
    let calls = "CREATE TABLE calls AS SELECT i % 3 AS kind, i % 300 AS seconds, i * 7919 % 102000 AS amount,
        'call number ' || i AS note, NULL::text AS remark FROM generate_series(1::bigint, 300000) i";
    client.execute(calls).unwrap();
    let ranks = "SELECT max(note) || max(total + a + s) FROM (SELECT note, count(*) OVER (PARTITION BY kind) AS total,
        0 * rank() OVER (PARTITION BY kind ORDER BY amount) AS a, 0 * rank() OVER (PARTITION BY kind ORDER BY seconds) AS s
        FROM calls) ranked";
    assert_eq!(scalar(&mut client, ranks), "call number 99999100000");
    assert_eq!(
        scalar(&mut client, "SELECT count(z) FROM (SELECT string_agg(remark, ',') OVER () AS z FROM calls) q"),
        "0"
    );
}

#[test]
fn windows_and_sorts_of_more_rows_than_fit_spill() {
    let service = small_node();
    let mut client = connect(&service, 0);
    let events = "CREATE TABLE events AS SELECT i % 4000 AS account, md5((i % 59400)::text) AS event, i AS received,
        repeat(md5(i::text), 60) AS properties FROM generate_series(1, 60000) i";
    client.execute(events).unwrap();
    let numbered =
        "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY event ORDER BY received DESC) AS copy FROM events) e
        WHERE copy = 1";
    for latest in [numbered, "SELECT DISTINCT ON (event) * FROM events ORDER BY event, received DESC"] {
        client.execute(&format!("DROP TABLE IF EXISTS latest; CREATE TABLE latest AS {latest}")).unwrap();
        assert_eq!(scalar(&mut client, "SELECT count(*) || ' from ' || min(received) FROM latest"), "59400 from 601");
    }
}

/// The long rows come last, so a heap has begun by then.
#[test]
fn a_sort_under_a_limit_spills_once_its_rows_are_long() {
    let service = small_node();
    let mut client = connect(&service, 0);
    let rows =
        "SELECT i, repeat(md5(i::text), CASE WHEN i > 20000 THEN 30 ELSE 0 END) AS s FROM generate_series(1, 220000) i";
    let first = format!("SELECT * FROM ({rows}) r ORDER BY i % 2, i DESC, s LIMIT 100000");
    let told = |first: &str| format!("SELECT concat_ws(' ', count(*), min(i), sum(length(s))) FROM ({first}) f");
    assert_eq!(scalar(&mut client, &told(&first)), "100000 20002 96000000");
    let both = format!("SELECT * FROM ({rows}) r ORDER BY i % 4, s LIMIT 55000");
    assert_eq!(scalar(&mut client, &told(&both)), "55000 4 48000000");
}

/// Without a key it would compare 400 million pairs, and without the filter all those of a million calls.
#[test]
fn calls_are_rated_by_their_longest_prefix_without_comparing_all_pairs() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut client = connect(&service, 0);
    let tables = "CREATE TABLE deck AS SELECT i::text AS prefix, i AS rate FROM generate_series(1, 20000) i;
        CREATE TABLE calls AS SELECT i AS id, i || '00000' AS dialled FROM generate_series(1, 1000000) i";
    client.execute(tables).unwrap();
    let rated =
        "SELECT count(rate) FROM calls LEFT JOIN LATERAL (SELECT rate FROM deck WHERE dialled LIKE prefix || '%'
        ORDER BY length(prefix) DESC LIMIT 1) best ON true WHERE id <= 20000";
    let plan = client.execute(&format!("EXPLAIN {rated}")).unwrap().golden_rows().concat().join("\n");
    assert!(plan.contains("Series") && plan.matches("<= 20000").count() > 1, "{plan}");
    assert_eq!(scalar(&mut client, rated), "20000");
}

fn small_node() -> Service {
    let mut service = Service::start(WHATIF, 1).unwrap();
    service.restart_with_flags(0, &["--memory-mib", "256"]).unwrap();
    service
}

/// The code of the first of the statements that fails.
fn first_refusal(client: &mut Connection, statements: impl Iterator<Item = String>) -> Option<String> {
    statements.filter_map(|sql| client.run(&sql).unwrap().err()).map(|error| error.code).next()
}

#[test]
fn what_a_session_keeps_is_bounded_and_can_be_let_go() {
    let service = small_node();
    let mut hoarder = connect(&service, 0);
    let tables = || (0..40).map(|n| format!("CREATE TEMPORARY TABLE t{n} (a text DEFAULT repeat('x', 1000000))"));
    assert_eq!(first_refusal(&mut hoarder, tables()).as_deref(), Some("53400"));
    hoarder.execute("DISCARD TEMP").unwrap();
    hoarder.execute("BEGIN").unwrap();
    assert_eq!(first_refusal(&mut hoarder, tables()).as_deref(), Some("53400"));
    hoarder.execute("ROLLBACK; BEGIN").unwrap();
    let set = |n| format!("SET app.s{} = '{}'; SAVEPOINT s", n % 200, "x".repeat(4000));
    assert_eq!(first_refusal(&mut hoarder, (0..400).map(set)).as_deref(), Some("53400"));
    hoarder.execute("ROLLBACK").unwrap();
    assert_eq!(first_refusal(&mut hoarder, tables().take(2)), None);

    use crate::raw::{Raw, bind, parse, sync};
    let value = vec![b'x'; 1 << 20];
    let binds = (0..40).map(|n| bind(&format!("p{n}"), "", false, &[Some(&value)]));
    let messages = Vec::from_iter([parse("", "SELECT $1", &[])].into_iter().chain(binds).chain([sync()]));
    assert!(Raw::connect(&service.addresses()[0]).exchange(&messages, b'Z').contains(&"E 53400".to_owned()));
}

#[test]
fn one_users_sessions_leave_room_for_what_another_keeps() {
    let service = small_node();
    let mut administrator = connect(&service, 0);
    administrator.execute("CREATE USER ada PASSWORD 'x' IN ROLE pg_read_all_data").unwrap();
    let table = |n, bytes| format!("CREATE TEMPORARY TABLE t{n}_{bytes} (a text DEFAULT repeat('x', {bytes}))");
    let mut hoarders = [(); 6].map(|()| crate::access::sign_in(&service, "ada", Some("x")).unwrap());
    for hoarder in &mut hoarders {
        for bytes in [500_000, 20_000] {
            assert_eq!(first_refusal(hoarder, (0..500).map(|n| table(n, bytes))).as_deref(), Some("53400"));
        }
    }
    administrator.execute(&table(0, 100_000)).unwrap();
}

#[test]
fn stored_definitions_are_bounded_together() {
    let service = small_node();
    let mut client = connect(&service, 0);
    let capture = |n| format!("CREATE OR REPLACE CAPTURE c{n} AS SELECT repeat('x', 300000) AS a");
    assert_eq!(first_refusal(&mut client, (0..100).map(capture)).as_deref(), Some("53400"));
    let table = "CREATE TABLE t (a text DEFAULT repeat('x', 3000000))";
    assert_eq!(client.run(table).unwrap().unwrap_err().code, "53400");
    client.execute("REFRESH CAPTURE c0; CREATE TABLE t (a text); DROP CAPTURE c1").unwrap();
    client.execute(&capture(1)).unwrap();
}

#[test]
fn shrunk_thresholds_do_not_have_a_large_join_refused() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    service.restart_with_flags(0, &["--memory-mib", "768"]).unwrap();
    let mut client = connect(&service, 0);
    client
        .execute("CREATE TABLE t AS SELECT id::bigint, md5(id::text) AS note FROM generate_series(1, 100000) id")
        .unwrap();
    client.execute("SET shrink_thresholds = 1000").unwrap();
    assert_eq!(scalar(&mut client, "SELECT count(b.note || a.id) FROM t a JOIN t b ON b.id = 100001 - a.id"), "100000");
}

#[test]
fn an_update_of_the_wide_rows_that_differ_stays_within_memory() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    service.restart_with_flags(0, &["--memory-mib", &MEMORY_MIB.to_string()]).unwrap();
    let mut client = connect(&service, 0);
    let each =
        |joiner: &str, text: &str| Vec::from_iter((0..100).map(|n| text.replace('#', &n.to_string()))).join(joiner);
    for (table, more) in [("t", 0), ("s", 1)] {
        let values = each(", ", &format!("g % 100 + {more} + # AS c#"));
        client
            .execute(&format!("CREATE TABLE {table} AS SELECT g AS id, {values} FROM generate_series(1, 2000) g"))
            .unwrap();
    }
    let (differs, set) = (each(" OR ", "t.c# <> s.c#"), each(", ", "c# = s.c#"));
    for statement in [
        format!("MERGE INTO t USING s ON t.id = s.id WHEN MATCHED AND ({differs}) THEN UPDATE SET {set}"),
        format!("UPDATE t SET {set} FROM s WHERE t.id = s.id AND ({differs})"),
    ] {
        client.execute(&statement).unwrap();
        let unequal = client.execute("SELECT count(*) FROM (SELECT * FROM s EXCEPT SELECT * FROM t) q").unwrap();
        assert_eq!(unequal.scalar(), Some("0"));
        assert!(service.process_status(0, "VmHWM").unwrap() < MEMORY_MIB << 10);
        client.execute("UPDATE s SET c7 = c7 + id").unwrap();
    }
}
