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

fn connect(service: &Service, node: usize) -> Connection {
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

fn scalar(connection: &mut Connection, sql: &str) -> String {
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
    // It keeps no row, or it would run out of memory at about the same time.
    let in_catalog = "SELECT count(*) FROM pg_type a, pg_type b, pg_type c, pg_type d, pg_type e
        WHERE a.oid + b.oid + c.oid + d.oid + e.oid < 0";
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
fn cursors_that_nobody_reads_give_their_memory_back() {
    let service = larkspur(1);
    let mut forgetful = connect(&service, 0);
    let sorted = "SELECT repeat('x', 100) || call_id FROM calls ORDER BY 1";
    let mut declare =
        |number| forgetful.run(&format!("DECLARE c{number} CURSOR WITH HOLD FOR {sorted}; FETCH c{number}"));
    // Until there is no room for one more, or the first have already been swept.
    (0..20).take_while(|number| declare(*number).unwrap().is_ok()).for_each(drop);
    let mut other = connect(&service, 0);
    eventually("there is room", || {
        other.run(&format!("SELECT count(*) FROM ({sorted} OFFSET 1) rows")).unwrap().is_ok()
    });
    assert_eq!(forgetful.run("FETCH ALL c0").unwrap().unwrap_err().code, "53200");
}
