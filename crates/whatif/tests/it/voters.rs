//! The catalog's voters, as nodes restart, retire and come back on the wrong disks.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};

use crate::WHATIF;
use crate::cluster::{await_health, capture, factors, peer_address, start, under_load};

pub fn await_some<T>(mut look: impl FnMut() -> Option<T>) -> Result<T> {
    let looks = (0..3000).map(|_| look().ok_or_else(|| std::thread::sleep(Duration::from_millis(50))));
    looks.flatten().next().context("it never happens")
}

#[test]
fn a_voter_that_restarts_keeps_its_seat() -> Result<()> {
    let mut service = start(WHATIF, 5)?;
    await_health(&service, 0)?;
    service.restart(4)?;
    await_health(&service, 4)?;
    assert!(service.log().contains("voter returns to the catalog"), "{}", service.log_tail());
    Ok(())
}

#[test]
fn a_voter_that_cannot_start_for_a_while_keeps_its_seat_and_its_log() -> Result<()> {
    let mut service = start(WHATIF, 3)?;
    let peer =
        service.connect(0)?.execute("SELECT max(address) FROM whatif.nodes")?.scalar().context("no node")?.to_owned();
    let mut raft: SocketAddr = peer.parse()?;
    raft.set_port(raft.port() + 2);
    await_health(&service, 0)?;
    service.kill(2)?;
    let taken = await_some(|| TcpListener::bind(raft).ok())?;
    service.restart(2)?;
    await_some(|| service.log().contains("voter cannot start").then_some(()))?;
    service.connect(2)?;
    drop(taken);
    await_health(&service, 2)?;
    assert!(
        service.log().contains("voter returns") && !service.log().contains("as a learner"),
        "{}",
        service.log_tail()
    );
    Ok(())
}

#[test]
fn a_node_on_another_clusters_folder_is_turned_away_and_its_log_is_left_alone() -> Result<()> {
    let (mut service, mut other) = (start(WHATIF, 3)?, start(WHATIF, 2)?);
    // Without the flag it would be turned away for its address alone.
    service.set_flag(2, "--moved-from", &peer_address(&other, 0)?);
    other.kill(0)?;
    service.wipe(2)?;
    fs::rename(other.data(0), service.data(2))?;
    let membership = fs::read(service.data(2).join("voter/membership"))?;
    service.restart(2)?;
    assert!(!service.wait_for_exit(2)?.success());
    assert!(service.log().contains("holds the data of another cluster"), "{}", service.log_tail());
    assert_eq!(fs::read(service.data(2).join("voter/membership"))?, membership);
    assert_eq!(factors(&service, 0..2, "total")?, [Some(1)]);
    Ok(())
}

#[test]
fn an_operator_recovers_the_catalog_from_three_lost_voters() -> Result<()> {
    let mut service = start(WHATIF, 5)?;
    let mut client = service.connect(4)?;
    let via = client.execute("SELECT max(address) FROM whatif.nodes")?.scalar().context("no node")?.to_owned();
    client.execute("CREATE VIEW last AS SELECT 7 AS number")?;
    await_health(&service, 4)?;
    (0..3).try_for_each(|node| service.kill(node))?;
    // One loses only its vote, and one turns out not to be lost, so that every file has a copy.
    fs::remove_dir_all(service.data(0).join("voter"))?;
    service.wipe(1)?;
    (0..2).try_for_each(|node| service.restart(node))?;

    let mut recover = Command::new(WHATIF);
    recover
        .args(["cluster", "recover", "--via", &via, "--credentials"])
        .arg(service.data(0).with_file_name("credentials"));
    let output = recover.output()?;
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && said.contains("It has every change"), "{output:?}\n{}", service.log_tail());
    service.restart(2)?;
    await_health(&service, 2)?;
    assert!(service.data(2).join("voter/set-aside-refuted").try_exists().unwrap());
    service.connect(1)?.execute(&capture("later", 2))?;
    for node in 0..5 {
        assert_eq!(service.connect(node)?.execute("SELECT * FROM last")?.scalar(), Some("7"));
    }
    assert_eq!(factors(&service, 0..5, "later")?, [Some(2)]);
    assert!(String::from_utf8_lossy(&recover.output()?.stdout).contains("nothing was changed"));
    Ok(())
}

#[test]
fn a_recovery_ends_only_when_every_node_that_is_left_votes() -> Result<()> {
    let mut service = start(WHATIF, 5)?;
    await_health(&service, 4)?;
    let via = service.connect(4)?.execute("SELECT max(address) FROM whatif.nodes")?;
    (0..3).try_for_each(|node| service.kill(node))?;
    for node in 0..3 {
        fs::remove_dir_all(service.data(node).join("voter"))?;
        service.restart(node)?;
    }
    let output = Command::new(WHATIF)
        .args(["cluster", "recover", "--via", via.scalar().context("no node")?, "--credentials"])
        .arg(service.data(0).with_file_name("credentials"))
        .output()?;
    assert!(String::from_utf8_lossy(&output.stdout).contains("goes on from the log"), "{output:?}");
    let idle = service.connect(4)?.execute("SELECT count(*) FROM whatif.nodes WHERE state = 'up' AND NOT voter")?;
    assert_eq!(idle.scalar(), Some("0"), "{output:?}");
    Ok(())
}

#[test]
fn a_rolling_restart_under_load_refuses_no_scenario_and_loses_no_write() -> Result<()> {
    const NODES: usize = 5;
    let mut service = start(WHATIF, NODES)?;
    service.connect(0)?.execute("CREATE TABLE log (entry bigint) DISTRIBUTED BY (entry)")?;
    let mut acknowledged = 0;
    for node in 0..NODES {
        let neighbours = [(node + 1) % NODES, (node + NODES - 1) % NODES];
        let mut writer = service.connect(neighbours[node % 2])?;
        writer.execute("SET unreachable_timeout = '60s'; SET merge_limit_terms = 0")?;
        let is_done = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let writing = scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) {
                    writer.execute(&format!("INSERT INTO log VALUES ({acknowledged})"))?;
                    acknowledged += 1;
                    writer.execute(&capture("later", acknowledged))?;
                }
                anyhow::Ok(())
            });
            let restarted = under_load(&mut service, &neighbours, |service| {
                service.upgrade(node, WHATIF)?;
                service.restart(node)?;
                await_health(service, node)
            });
            is_done.store(true, Ordering::Relaxed);
            restarted.and(writing.join().expect("the writer does not panic"))
        })?;
        assert_eq!(factors(&service, 0..NODES, "later")?, [Some(acknowledged)]);
    }
    let counts = service.connect(0)?.execute("SELECT count(*) || '|' || count(DISTINCT entry) FROM log")?;
    assert_eq!(counts.scalar(), Some(&*format!("{acknowledged}|{acknowledged}")));
    Ok(())
}
