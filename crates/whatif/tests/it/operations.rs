//! What an operator sees and does: metrics, health, the log of statements, and a drain.

use std::fs::File;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::{Duration, Instant};

use bench::{Connection, Login, Service};
use serde_json::Value;

use crate::WHATIF;
use crate::clients::prepared_service;
use crate::http::Http;
use crate::protocol::{ENDLESS, prepare_endless};
use crate::raw::{Raw, TIMEOUT, message, packet, query, startup};

fn wait_for_metric(http: &Http, line: &str) {
    let deadline = Instant::now() + TIMEOUT;
    while !http.get("/metrics").1.lines().any(|found| found == line) {
        assert!(Instant::now() < deadline, "no {line} in:\n{}", http.get("/metrics").1);
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn statements_are_counted_and_logged_with_their_user() {
    let mut service = prepared_service();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    assert_eq!((http.get("/healthz").0, http.get("/readyz").0), (200, 200));
    let sql = "WHAT IF (UPDATE plans SET rate = 1) SELECT * FROM revenue";
    service.connect(0).unwrap().execute(sql).unwrap();
    wait_for_metric(&http, r#"whatif_statements_total{kind="what_if",sqlstate="00000"} 1"#);
    wait_for_metric(&http, "whatif_under_replicated 0");
    assert!(http.get("/metrics").1.contains("whatif_damaged_segments_total 0"));

    let lines: Vec<Value> = service.log().lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let line = lines.iter().find(|line| line["sql"] == sql).unwrap();
    assert_eq!((&line["span"]["user"], &line["rows"]), (&"whatif".into(), &2.into()));
    assert!(line["span"]["id"].is_string());
}

#[test]
fn sessions_begin_with_the_nodes_unreachable_timeout() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    service.restart_with_flags(0, &["--unreachable-timeout-s", "40"]).unwrap();
    let mut connection = service.connect(0).unwrap();
    for (sql, shown) in [("SELECT 1", "40s"), ("SET unreachable_timeout = '20s'", "20s"), ("RESET ALL", "40s")] {
        connection.execute(sql).unwrap();
        assert_eq!(connection.execute("SHOW unreachable_timeout").unwrap().scalar(), Some(shown), "{sql}");
    }
}

#[test]
fn a_log_that_cannot_be_written_does_not_stop_the_node() {
    let (folder, sql) = (tempfile::tempdir().unwrap(), format!("127.0.0.1:{}", bench::free_ports(1).unwrap()));
    let full_disk = File::options().write(true).open("/dev/full").unwrap();
    let mut node = Command::new(WHATIF);
    let mut node = node.args(["node", "--sql", &sql, "--data"]).arg(folder.path()).stderr(full_disk).spawn().unwrap();
    let mut attempts = std::iter::repeat_with(|| Connection::open(&sql, &Login::default(), TIMEOUT));
    let connection = attempts.find(|attempt| attempt.is_ok() || node.try_wait().unwrap().is_some()).unwrap();
    let answer = connection.and_then(|mut connection| connection.execute("SELECT 1; SELECT 2"));
    node.kill().unwrap();
    node.wait().unwrap();
    assert_eq!(answer.unwrap().scalar(), Some("2"));
}

#[test]
fn a_client_that_leaves_ends_its_statement() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let mut connection = service.connect(0).unwrap();
    prepare_endless(&mut connection);
    connection.send(ENDLESS).unwrap();
    wait_for_metric(&http, "whatif_statements_running 1");
    drop(connection);
    wait_for_metric(&http, "whatif_statements_running 0");
    wait_for_metric(&http, "whatif_connections 0");
}

#[test]
fn a_drain_lets_running_statements_finish_and_sends_idle_clients_away() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    service.connect(0).unwrap().execute("CREATE TABLE t (a integer)").unwrap();
    let [mut idle, mut busy] = [(); 2].map(|()| Raw::connect(&service.addresses()[0]));
    busy.exchange(&[query("COPY t FROM STDIN")], b'G');
    service.terminate(0).unwrap();
    assert_eq!(idle.exchange(&[], b'E'), ["E 57P01"]);
    let rest = [message(b'd', b"1\n"), message(b'c', b"")];
    assert_eq!(busy.exchange(&rest, b'E'), ["C COPY 1\\x00", "Z I", "E 57P01"]);
    assert!(service.wait_for_exit(0).unwrap().success());

    service.restart(0).unwrap();
    assert_eq!(service.connect(0).unwrap().execute("SELECT count(*) FROM t").unwrap().scalar(), Some("1"));
}

#[test]
fn a_node_that_drains_takes_a_cancel_request_and_no_client() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    service.connect(0).unwrap().execute("CREATE TABLE t (a integer)").unwrap();
    let address = service.addresses().remove(0);
    let [mut idle, mut busy] = [(); 2].map(|()| Raw::connect(&address));
    busy.exchange(&[query("COPY t FROM STDIN")], b'G');
    service.terminate(0).unwrap();
    assert_eq!(idle.exchange(&[], b'E'), ["E 57P01"]);
    let newcomer = || Raw { stream: TcpStream::connect(&address).unwrap(), key: vec![] };
    let _silent = Vec::from_iter((0..70).map(|_| newcomer()));
    assert_eq!(newcomer().exchange(&[startup("whatif", "whatif")], b'E'), ["E 57P03"]);
    newcomer().send(&[packet(&[&80877102u32.to_be_bytes(), &busy.key[..]].concat())]);
    assert_eq!(busy.exchange(&[], b'E'), ["E 57014"]);
    assert!(service.wait_for_exit(0).unwrap().success());
}

#[test]
fn the_logs_of_a_local_cluster_are_their_owners_alone() {
    let service = Service::start(WHATIF, 3).unwrap();
    let log = std::fs::metadata(service.data(0).with_extension("log")).unwrap();
    assert_eq!(log.permissions().mode() & 0o077, 0);
}

#[test]
fn other_nodes_log_a_statement_under_the_same_id() {
    let mut service = Service::start(WHATIF, 3).unwrap();
    for node in 0..3 {
        service.restart_with(node, &[("WHATIF_LOG", "info,cluster::gather=debug")]).unwrap();
        service.connect(node).unwrap();
    }
    crate::cluster::await_all_at_work(&service).unwrap();
    let (mut connection, sql) = (service.connect(0).unwrap(), "SELECT sum(i) FROM n");
    prepare_endless(&mut connection);
    connection.execute(sql).unwrap();
    // A query is logged just after its rows are sent, and before the next begins.
    connection.execute("SELECT 1").unwrap();
    let lines: Vec<Value> = service.log().lines().filter_map(|line| serde_json::from_str(line).ok()).collect();
    let id = &lines.iter().find(|line| line["sql"] == sql).unwrap()["span"]["id"];
    let served = Vec::from_iter(lines.iter().filter(|line| line["message"] == "served a request"));
    assert!(id.is_string() && served.iter().any(|line| line["span"]["id"] == *id));
    assert!(served.iter().all(|line| line["span"]["name"] == "statement"), "{served:?}");
}

#[test]
fn a_table_whose_only_manifest_is_damaged_can_be_dropped_and_stops_nothing_else() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    service
        .connect(0)
        .unwrap()
        .execute("CREATE TABLE hurt (column_of_hurt integer); CREATE TABLE other (n integer)")
        .unwrap();
    service.kill(0).unwrap();
    for file in std::fs::read_dir(service.data(0).join("store/segments")).unwrap() {
        let path = file.unwrap().path();
        let mut content = std::fs::read(&path).unwrap();
        if let Some(at) = content.windows(14).position(|bytes| bytes == b"column_of_hurt") {
            content[at] ^= 1;
            std::fs::write(path, content).unwrap();
        }
    }
    service.restart(0).unwrap();
    let mut connection = service.connect(0).unwrap();
    assert_eq!(connection.run("SELECT * FROM hurt").unwrap().unwrap_err().code, "XX001");
    assert_eq!(connection.execute("SELECT name FROM whatif.unreadable").unwrap().scalar(), Some("hurt"));
    assert_eq!(connection.execute("SELECT name FROM whatif.tables").unwrap().scalar(), Some("other"));
    connection.execute("DROP TABLE other").unwrap();
    connection.execute("DROP TABLE hurt; CREATE TABLE hurt (n integer)").unwrap();
}

#[test]
fn a_node_whose_log_is_not_read_refuses_statements_until_it_is() {
    use std::process::{Command, Stdio};
    let folder = tempfile::tempdir().unwrap();
    let address = format!("127.0.0.1:{}", bench::free_ports(1).unwrap());
    let mut command = Command::new(WHATIF);
    command.args(["node", "--sql", &address, "--data"]).arg(folder.path()).env_remove("WHATIF_LOG");
    let mut node = command.stderr(Stdio::piped()).spawn().unwrap();
    let asked = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        let connect = || bench::Connection::open(&address, &bench::Login::default(), crate::raw::TIMEOUT);
        crate::governing::eventually("it listens", || connect().is_ok());
        let mut connection = connect().unwrap();
        connection.set_timeout(crate::raw::TIMEOUT).unwrap();
        let long = format!("SELECT '{}'", "x".repeat(4000));
        let began = std::time::Instant::now();
        let (answered, refusal) =
            (0..2000).find_map(|count| Some((count, connection.run(&long).unwrap().err()?))).unwrap();
        assert_eq!(refusal.code, "53000");
        assert!(began.elapsed().as_millis() < 90 * answered, "each has waited for the backlog's next tick");
        let mut log = node.stderr.take().unwrap();
        std::thread::spawn(move || std::io::copy(&mut log, &mut std::io::sink()));
        crate::governing::eventually("it answers again", || connection.run("SELECT 1").unwrap().is_ok());
    }));
    node.kill().unwrap();
    node.wait().unwrap();
    asked.unwrap();
}

#[test]
fn no_statement_is_answered_before_a_pipe_has_taken_its_line() {
    let folder = tempfile::tempdir().unwrap();
    let address = format!("127.0.0.1:{}", bench::free_ports(1).unwrap());
    let mut command = Command::new(WHATIF);
    command.args(["node", "--sql", &address, "--data"]).arg(folder.path()).env_remove("WHATIF_LOG");
    let mut node = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
    let asked = std::panic::catch_unwind(|| {
        let connect = |login: &Login| Connection::open(&address, login, TIMEOUT);
        crate::governing::eventually("it listens", || connect(&Login::default()).is_ok());
        let set_up = "CREATE TABLE pay AS SELECT 1 AS n; CREATE CAPTURE total AS SELECT sum(n) FROM pay;
            CREATE USER ada PASSWORD 'one' IN ROLE pg_read_all_data";
        connect(&Login::default()).unwrap().execute(set_up).unwrap();
        let mut ada = Login::default();
        (ada.user, ada.password) = ("ada".into(), Some("one".into()));
        let mut ada = connect(&ada).unwrap();
        let padding = "x".repeat(4000);
        let mut ask = |number| ada.run(&format!("SELECT n AS asked_{number}_, '{padding}' FROM pay")).unwrap().err();
        // They are more than a pipe holds, and less than the node would queue.
        let (answered, refusal) = (0..300).find_map(|number| Some((number, ask(number)?))).expect("one is refused");
        assert_eq!(refusal.code, "53000");

        let mut administrator = connect(&Login::default()).unwrap();
        administrator.execute("SET jit = off; TABLE whatif.nodes; SELECT * FROM pg_stat_activity").unwrap();
        for sql in ["TABLE pay", "SELECT * FROM what_if('total', 'DELETE FROM pay')", "DROP TABLE pay"] {
            assert_eq!(administrator.run(sql).unwrap().unwrap_err().code, "53000", "{sql}");
        }
        answered
    });
    node.kill().unwrap();
    let log = String::from_utf8(node.wait_with_output().unwrap().stderr).unwrap();
    for number in 0..asked.unwrap() {
        assert!(log.contains(&format!("asked_{number}_")), "statement {number} has no line");
    }

    // The administrator's lines have waited on the disk.
    let next_log = tempfile::NamedTempFile::new().unwrap();
    let mut node = command.stderr(next_log.reopen().unwrap()).spawn().unwrap();
    crate::governing::eventually("it listens", || Connection::open(&address, &Login::default(), TIMEOUT).is_ok());
    node.kill().and_then(|()| node.wait()).unwrap();
    assert!((log + &std::fs::read_to_string(next_log).unwrap()).contains("pg_stat_activity"));
}

#[test]
fn a_statement_with_many_relations_has_lines_that_journald_leaves_whole() {
    let service = Service::start(WHATIF, 1).unwrap();
    let names = Vec::from_iter((0..1000).map(|number| format!("t{number:060}")));
    service.connect(0).unwrap().execute(&format!("DROP TABLE IF EXISTS {}", names.join(", "))).unwrap();
    let log = service.log();
    assert!(names.iter().all(|name| log.contains(name)) && log.lines().all(|line| line.len() < 48 << 10));
}

#[test]
fn a_health_that_cannot_be_had_is_not_repeated() {
    let mut service = Service::start(WHATIF, 3).unwrap();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    wait_for_metric(&http, "whatif_nodes_up 3");
    (1..3).for_each(|node| service.kill(node).unwrap());
    wait_for_metric(&http, "whatif_catalog_reachable 0");
    let metrics = http.get("/metrics").1;
    assert!(!metrics.contains("whatif_nodes_up") && !metrics.contains("whatif_under_replicated"), "{metrics}");
}

#[test]
fn a_purge_without_its_client_outlasts_a_full_disk() -> anyhow::Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    service.restart_with(0, &[("FAILPOINTS", "purge::committed=return(calls);purge::unattended=2*return")])?;
    let mut client = service.connect(0)?;
    client.execute("CREATE TABLE calls AS SELECT n FROM generate_series(7, 8) n")?;
    client.execute("CREATE CAPTURE bills AS SELECT n, count(*) FROM calls GROUP BY 1")?;
    client.execute("DELETE FROM calls WHERE n = 7")?;
    assert!(client.run("PURGE TABLE calls")?.is_err());
    while !client.execute("TABLE whatif.pending")?.rows.is_empty() {
        std::thread::sleep(Duration::from_millis(20));
    }
    assert_eq!(client.execute("SELECT sum(n) FROM bills")?.scalar(), Some("8"));
    Ok(())
}
