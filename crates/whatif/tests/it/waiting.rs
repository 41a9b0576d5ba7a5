//! Nothing that statements share is held while a client is waited for, and statements do not wait for each other in a circle.

use std::net::TcpStream;

use bench::{Connection, Service};

use crate::WHATIF;
use crate::governing::{connect, scalar};
use crate::raw::{Raw, bind, execute, message, parse, query, sync};

fn node(memory_mib: u64) -> Service {
    let mut service = Service::start(WHATIF, 1).unwrap();
    service.restart_with_flags(0, &["--memory-mib", &memory_mib.to_string()]).unwrap();
    drop(service.connect(0).unwrap());
    service
}

fn raw(service: &Service) -> Raw<TcpStream> {
    Raw::connect(&service.addresses()[0])
}

/// A connection that has fetched one row from each of so many portals, as a driver with a fetch size does.
fn half_read(service: &Service, sql: &str, portals: usize) -> Raw<TcpStream> {
    let mut client = raw(service);
    client.exchange(&[query("BEGIN")], b'Z');
    for portal in (0..portals).map(|number| format!("p{number}")) {
        let replies =
            client.exchange(&[parse("", sql, &[]), bind(&portal, "", false, &[]), execute(&portal, 1), sync()], b'Z');
        assert!(replies.iter().any(|reply| reply.starts_with('s')), "{portal}: {replies:?}");
    }
    client
}

#[test]
fn half_read_results_keep_out_no_query() {
    let service = node(1024);
    let _forgetful = half_read(&service, "SELECT * FROM generate_series(1, 1000000)", 20);
    assert_eq!(scalar(&mut connect(&service, 0), "SELECT count(*) FROM generate_series(1, 10)"), "10");
}

#[test]
fn half_read_results_take_no_memory_from_a_query_and_are_the_first_to_lose_theirs() {
    let service = node(256);
    let mut honest = connect(&service, 0);
    honest.execute("CREATE TABLE t AS SELECT g AS id, g + 0::bigint AS x FROM generate_series(1, 1000000) g").unwrap();
    let mut forgetful: Vec<_> = (0..24).map(|_| half_read(&service, "SELECT * FROM t", 1)).collect();
    assert_eq!(scalar(&mut honest, "SELECT count(*) FROM t GROUP BY x ORDER BY 1 LIMIT 1"), "1");
    assert!(service.process_status(0, "RssAnon").unwrap() >> 10 < 256 * 5 / 4);
    let next = |client: &mut Raw<_>| client.exchange(&[execute("p0", 1), sync()], b'Z').remove(0);
    let outcomes: Vec<_> = forgetful.iter_mut().map(next).collect();
    assert!(outcomes.iter().all(|outcome| outcome.starts_with('D') || outcome == "E 53200"), "{outcomes:?}");
}

#[test]
fn silent_loads_keep_out_no_write() {
    let service = node(1024);
    let mut writer = connect(&service, 0);
    writer.execute("CREATE TABLE t (a integer); INSERT INTO t VALUES (1)").unwrap();
    let mut silent: Vec<_> = (0..8).map(|_| raw(&service)).collect();
    silent.iter_mut().for_each(|client| drop(client.exchange(&[query("COPY t FROM STDIN")], b'G')));
    writer.execute("UPDATE t SET a = 2").unwrap();
    assert_eq!(silent[0].exchange(&[message(b'd', b"3\n"), message(b'c', b"")], b'Z')[0], "C COPY 1\\x00");
}

#[test]
fn idle_clients_keep_out_no_long_statement() {
    let service = node(1024);
    let padded = |sql: &str, mib: usize| format!("{sql} --{}", "x".repeat((mib << 20) - 200));
    let long = format!("SELECT 1 WHERE 7 IN ({})", Vec::from_iter((0..3000).map(|n| n.to_string())).join(", "));
    let mut other = connect(&service, 0);
    other.execute("CREATE TABLE t (a integer)").unwrap();
    for (sql, last_reply) in
        [("SELECT 1", b'1'), ("SELECT generate_series(1, 100000000)", b'T'), ("COPY t FROM STDIN", b'G')]
    {
        let _idle = [2, 1].map(|mib| {
            let (mut client, sql) = (raw(&service), padded(sql, mib));
            let messages =
                if last_reply == b'1' { vec![parse("", &sql, &[]), message(b'H', b"")] } else { vec![query(&sql)] };
            client.exchange(&messages, last_reply);
            client
        });
        assert_eq!(scalar(&mut other, &long), "1");
    }
    let mut unfinished: Vec<_> = (0..32).map(|_| raw(&service)).collect();
    let half = query(&padded("SELECT 1", 2))[..1000].to_vec();
    unfinished.iter_mut().for_each(|client| client.send(std::slice::from_ref(&half)));
    assert_eq!(scalar(&mut other, &padded("SELECT 1", 1)), "1");
}

#[test]
fn queries_that_fit_alone_are_delayed_by_each_other_and_not_refused() {
    let service = node(256);
    let make = "CREATE TABLE t AS SELECT g AS id, g * 7 % 300000 AS x FROM generate_series(1, 300000) g";
    connect(&service, 0).execute(make).unwrap();
    let median = "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY x) FROM t";
    let mut clients: Vec<Connection> = (0..16).map(|_| connect(&service, 0)).collect();
    clients.iter_mut().for_each(|client| client.send(median).unwrap());
    for client in &mut clients {
        assert_eq!(client.receive().unwrap().unwrap().unwrap().scalar(), Some("149999"));
    }
    assert!(service.process_status(0, "RssAnon").unwrap() >> 10 < 256 * 5 / 4);
}

#[test]
fn sweeps_in_from_that_fit_alone_are_not_refused() {
    let service = node(256);
    connect(&service, 0).execute("CREATE TABLE t AS SELECT g AS id FROM generate_series(1, 100000) g").unwrap();
    let sweep = "SELECT count(*) FROM (WHAT IF () SWEEP $x FROM 1 TO 6 STEP 1 SELECT id, id * 1.5 * $x AS y FROM t) p";
    let mut clients: Vec<Connection> = (0..12).map(|_| connect(&service, 0)).collect();
    clients.iter_mut().for_each(|client| client.send(sweep).unwrap());
    for client in &mut clients {
        assert_eq!(client.receive().unwrap().unwrap().unwrap().scalar(), Some("600000"));
    }
}

#[test]
fn any_number_of_unread_results_stay_within_the_limit() {
    let service = node(256);
    let cursors = (0..60).flat_map(|n| [bind(&format!("p{n}"), "", false, &[]), execute(&format!("p{n}"), 1)]);
    let wide = "SELECT g, repeat('x', 100) || g FROM generate_series(1, 1000000) g";
    let messages = Vec::from_iter([query("BEGIN"), parse("", wide, &[])].into_iter().chain(cursors).chain([sync()]));
    let mut clients: Vec<_> = (0..10).map(|_| raw(&service)).collect();
    clients.iter_mut().for_each(|client| drop(client.exchange(&messages, b'Z')));
    clients.iter_mut().for_each(|client| drop(client.exchange(&[], b'Z')));
    for _ in 0..50 {
        let mut client = raw(&service);
        client.send(&[query("SELECT repeat('x', 9000000) FROM generate_series(1, 2)")]);
        // The first reply, unless the node has hung up.
        _ = client.read();
        clients.push(client);
    }
    let resident_kib = service.process_status(0, "VmHWM").unwrap() - service.process_status(0, "RssFile").unwrap();
    assert!(resident_kib >> 10 < 256 * 4 / 3, "{} MiB", resident_kib >> 10);
}

#[test]
fn a_capture_can_be_stopped_while_a_holder_reads_the_files_that_it_is_to_pin() {
    let mut service = Service::start(WHATIF, 3).unwrap();
    let fill =
        "SET unreachable_timeout = '60s'; CREATE TABLE t AS SELECT 1 AS n; CREATE CAPTURE c AS SELECT sum(n) FROM t";
    connect(&service, 0).execute(fill).unwrap();
    service.restart_with(0, &[("FAILPOINTS", "holder::vouch=return")]).unwrap();
    let mut client = service.connect(0).unwrap();
    client.execute("SET statement_timeout = '500ms'").unwrap();
    assert_eq!(client.run("CREATE CAPTURE signed CLONE c").unwrap().unwrap_err().code, "57014");
    assert_eq!(client.run("PURGE TABLE t").unwrap().unwrap_err().code, "57014");
}
