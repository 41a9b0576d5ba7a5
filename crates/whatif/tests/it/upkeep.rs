//! Captures that refresh themselves.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bench::{Connection, Login, Service};

use crate::WHATIF;

const SCHEDULED: &str = "CREATE CAPTURE c AS SELECT sum(n) FROM t; ALTER CAPTURE c REFRESH EVERY '1 second'";
const ERROR: &str = "SELECT coalesce(refresh_error, 'none') FROM whatif.captures WHERE state = 'committed'";

/// Returns once the query's one value has this text.
fn await_answer(connection: &mut Connection, query: &str, wanted: &str) -> Result<()> {
    let began = Instant::now();
    loop {
        let outcome = connection.run(query)?;
        if outcome.as_ref().is_ok_and(|answer| answer.scalar().is_some_and(|value| value.contains(wanted))) {
            return Ok(());
        }
        ensure!(began.elapsed() < Duration::from_secs(120), "{query} gives {outcome:?}, and not {wanted}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_schedule_follows_a_rename_and_stops_at_a_namesake() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let client = &mut service.connect(0)?;
    client.execute(&format!("CREATE TABLE t AS SELECT 1 AS n, 50 AS m; {SCHEDULED}"))?;
    client.execute("ALTER TABLE t RENAME TO old; INSERT INTO old VALUES (2, 0)")?;
    await_answer(client, "TABLE c", "3")?;

    client.execute("CREATE TABLE t AS SELECT 7 AS n, 50 AS m; INSERT INTO old VALUES (1, 0)")?;
    await_answer(client, ERROR, "\"t\" has passed to another table")?;
    assert_eq!(client.execute("TABLE c")?.scalar(), Some("3"));
    client.execute("REFRESH CAPTURE c; INSERT INTO t VALUES (1, 0)")?;
    await_answer(client, "TABLE c", "8")?;
    assert_eq!(client.execute(ERROR)?.scalar(), Some("none"));

    client.execute("ALTER TABLE t RENAME n TO k; ALTER TABLE t RENAME m TO n")?;
    await_answer(client, ERROR, "\"n\" has passed to another column")?;
    client.execute("CREATE VIEW v AS SELECT k FROM t; CREATE OR REPLACE CAPTURE c AS SELECT sum(k) FROM v")?;
    client.execute("ALTER TABLE t ADD extra int; INSERT INTO t VALUES (1, 0)")?;
    await_answer(client, "TABLE c", "9")?;
    client.execute("CREATE OR REPLACE VIEW v AS SELECT n AS k FROM t; INSERT INTO t VALUES (1, 0)")?;
    await_answer(client, ERROR, "a view that it reads has changed")?;
    client.execute("ALTER CAPTURE c REFRESH MANUALLY")?;
    assert_eq!(client.execute("SELECT count(refresh_every) FROM whatif.captures")?.scalar(), Some("0"));
    assert_eq!(client.execute("TABLE c")?.scalar(), Some("9"));
    Ok(())
}

#[test]
fn a_schedule_outlasts_a_bad_row_and_not_its_owner() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let client = &mut service.connect(0)?;
    client.execute("CREATE TABLE t AS SELECT 1 AS n; CREATE USER ada PASSWORD 'x'")?;
    client.execute("GRANT SELECT ON t TO ada")?;
    let login = Login::new("ada", Some("x"));
    let mut ada = Connection::open(&service.addresses()[0], &login, Duration::from_secs(60))?;
    ada.execute(&SCHEDULED.replace("sum(n)", "sum(6 / n)"))?;
    client.execute("INSERT INTO t VALUES (0)")?;
    await_answer(client, ERROR, "22012")?;
    client.execute("UPDATE t SET n = 2 WHERE n = 0")?;
    await_answer(client, "TABLE c", "9")?;
    client.execute("REVOKE SELECT ON t FROM ada; INSERT INTO t VALUES (1)")?;
    await_answer(client, ERROR, "permission denied")?;
    client.execute("DROP USER ada; CREATE USER ada PASSWORD 'y' ADMINISTRATOR; INSERT INTO t VALUES (1)")?;
    await_answer(client, ERROR, "has been dropped")?;
    assert_eq!(client.execute("TABLE c")?.scalar(), Some("9"));
    Ok(())
}

#[test]
fn one_node_refreshes_and_another_takes_over() -> Result<()> {
    let mut service = Service::start(WHATIF, 4)?;
    let client = &mut service.connect(0)?;
    client.execute(&format!("CREATE TABLE t AS SELECT 1 AS n; {SCHEDULED}; INSERT INTO t VALUES (1)"))?;
    await_answer(client, "TABLE c", "2")?;
    client.execute("INSERT INTO t VALUES (1)")?;
    await_answer(client, "TABLE c", "3")?;
    let has_refreshed = |node: &usize| {
        std::fs::read_to_string(service.data(*node).with_extension("log")).unwrap().contains("refreshes itself")
    };
    let [keeper] = Vec::from_iter((0..4).filter(has_refreshed))[..] else { panic!("not just one node has refreshed") };
    service.kill(keeper)?;
    let client = &mut service.connect((keeper + 1) % 4)?;
    client.execute("SET unreachable_timeout = '60s'; INSERT INTO t VALUES (1)")?;
    await_answer(client, "TABLE c", "4")
}

#[test]
fn a_purge_waits_for_room_for_one_capture_and_stops_no_others_schedule() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    service.restart_with(
        0,
        &[("FAILPOINTS", "purge::committed=return(t);purge::unattended=10*return;purge::large=return")],
    )?;
    let client = &mut service.connect(0)?;
    client.execute("CREATE TABLE t AS SELECT generate_series(1, 2) AS n; CREATE CAPTURE large AS TABLE t")?;
    client.execute("CREATE CAPTURE c AS SELECT sum(n) FROM t; DELETE FROM t WHERE n = 1")?;
    assert!(client.run("PURGE TABLE t")?.is_err());
    await_answer(client, "TABLE c", "2")?;
    client.execute("ALTER CAPTURE c REFRESH EVERY '1 second'; INSERT INTO t VALUES (5)")?;
    await_answer(client, "TABLE c", "7")?;
    assert_eq!(client.execute("SELECT count(*) FROM whatif.pending WHERE name = 'large'")?.scalar(), Some("1"));
    service.restart_with(0, &[("FAILPOINTS", "purge::large=off")])?;
    await_answer(&mut service.connect(0)?, "SELECT min(n) FROM large", "2")
}

#[test]
fn a_purge_is_handed_on_when_the_disk_stalls_under_its_refresh() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    let failpoints = "purge::committed=return(t);purge::unattended=1*pause;disk::stalls=1*return";
    service.restart_with(0, &[("FAILPOINTS", failpoints)])?;
    let client = &mut service.connect(0)?;
    client.execute("CREATE TABLE t AS SELECT generate_series(1, 2) AS n")?;
    client.execute("CREATE CAPTURE c AS SELECT sum(n) FROM t; DELETE FROM t WHERE n = 1")?;
    assert!(client.run("PURGE TABLE t")?.is_err());
    await_answer(client, "TABLE c", "2")
}

#[test]
fn a_wide_table_is_purged() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let client = &mut service.connect(0)?;
    let columns = String::from_iter((0..1200).map(|number| format!(", c{number:060} integer")));
    client.execute(&format!("CREATE TABLE t (n integer{columns}); INSERT INTO t VALUES (1), (2)"))?;
    client.execute("CREATE CAPTURE c AS SELECT sum(n) FROM t; DELETE FROM t WHERE n = 1")?;
    client.execute("PURGE TABLE t")?;
    assert_eq!(client.execute("TABLE c")?.scalar(), Some("2"));
    Ok(())
}

#[test]
fn an_outage_that_keeps_a_capture_from_refreshing_is_shown() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    service.restart_with(0, &[("FAILPOINTS", "upkeep::unreachable=return")])?;
    let client = &mut service.connect(0)?;
    client.execute(&format!("CREATE TABLE t AS SELECT 1 AS n; {SCHEDULED}; INSERT INTO t VALUES (1)"))?;
    await_answer(client, ERROR, "WI002")
}

#[test]
fn another_node_stands_in_for_one_that_cannot_refresh() -> Result<()> {
    let mut service = Service::start(WHATIF, 3)?;
    service.restart_with(2, &[("FAILPOINTS", "upkeep::unreachable=return")])?;
    crate::cluster::await_health(&service, 2)?;
    let client = &mut service.connect(0)?;
    client.execute("SET unreachable_timeout = '60s'; CREATE TABLE t AS SELECT 1 AS n")?;
    for number in 0..12 {
        client.execute(&SCHEDULED.replace(" c ", &format!(" c{number} ")))?;
    }
    client.execute("INSERT INTO t VALUES (1)")?;
    crate::governing::eventually("it has tried", || service.log().contains("a capture was not refreshed"));
    await_answer(client, "SELECT bool_or(stale OR refresh_error IS NOT NULL) FROM whatif.captures", "f")
}
