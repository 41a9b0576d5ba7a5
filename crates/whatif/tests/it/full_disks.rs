//! Every node's disk is full at once: all share one small file system. Mounting it takes root, or `sudo`.
//! Without either these tests are skipped, but not in CI.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bench::Service;
use nix::sys::statvfs::statvfs;
use tempfile::TempDir;

use crate::WHATIF;
use crate::cluster::{await_answer, await_health, capture, factors, fill, under_load};

const MIB: u64 = 1 << 20;
/// Only what is used of it takes memory.
const AMPLE_BYTES: u64 = 9 << 30;
/// Little enough that nodes take ballast.
const SHORT_BYTES: u64 = 6 << 30;

struct Disk(TempDir);

impl Disk {
    fn mount(bytes: u64) -> Result<Option<Disk>> {
        let folder = tempfile::tempdir()?;
        match as_root(&["mount", "-t", "tmpfs", "-o", &format!("size={bytes}"), "tmpfs"], folder.path()) {
            Err(error) if std::env::var_os("CI").is_none() => {
                eprintln!("skipped: {error}");
                Ok(None)
            }
            mounted => mounted.map(|()| Some(Disk(folder))),
        }
    }

    fn used_bytes(&self) -> Result<u64> {
        let disk = statvfs(self.0.path())?;
        Ok((disk.blocks() - disk.blocks_free()) * disk.fragment_size())
    }

    /// Fails if more is used.
    fn resize(&self, bytes: u64) -> Result<()> {
        as_root(&["mount", "-o", &format!("remount,size={bytes}")], self.0.path())
    }

    /// Fails if a node writes at this moment.
    fn fill(&self) -> Result<()> {
        self.resize(self.used_bytes()?)
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        _ = as_root(&["umount", "--lazy"], self.0.path());
    }
}

fn as_root(words: &[&str], folder: &Path) -> Result<()> {
    let sudo = if nix::unistd::geteuid().is_root() { &[][..] } else { &["sudo", "--non-interactive"] };
    let words = [sudo, words].concat();
    let output = Command::new(words[0]).args(&words[1..]).arg(folder).output()?;
    ensure!(output.status.success(), "{words:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

fn is_logged(service: &Service, words: &str) -> Result<bool> {
    let logs = (0..service.node_count()).map(|node| std::fs::read(service.data(node).with_extension("log")));
    Ok(logs.collect::<Result<Vec<_>, _>>()?.iter().any(|log| String::from_utf8_lossy(log).contains(words)))
}

fn loads_stop_at_the_reserve_and_a_drop_makes_room(nodes: usize) -> Result<()> {
    let Some(disk) = Disk::mount(AMPLE_BYTES)? else { return Ok(()) };
    let service = fill(Service::start_in(disk.0.path(), WHATIF, nodes)?)?;
    let mut client = service.connect(0)?;
    client.execute("CREATE TABLE noise (id bigint, content text) DISTRIBUTED BY (id)")?;
    // A quarter of so small a disk is the reserve, which leaves 64 MiB.
    let disk_bytes = (disk.used_bytes()? + 64 * MIB) * 4 / 3;
    disk.resize(disk_bytes)?;

    let noise = || String::from_iter((0..64).map(|_| format!("{:x}", rand::random::<u64>())));
    let rows = String::from_iter((0..4000).map(|id| format!("{id},{}\n", noise())));
    let mut loads = 0;
    let refusal = loop {
        match client.copy("noise", rows.as_bytes())? {
            Ok(_) => loads += 1,
            Err(refusal) => break refusal,
        }
    };
    assert_eq!(refusal.code, "53100");
    assert!(disk.used_bytes()? < disk_bytes / 5 * 4, "nothing was kept for the catalog");
    assert_eq!(client.execute("SELECT count(*) / 4000 FROM noise")?.scalar(), Some(&*loads.to_string()));
    assert_eq!(factors(&service, 0..nodes, "total")?, [Some(1)]);

    client.execute("DROP TABLE noise")?;
    await_answer(&service, 0, "SELECT min(free_bytes) > 16000000 FROM whatif.nodes", "t")?;
    client.execute(&capture("later", 2)).map(drop)
}

#[test]
fn a_capture_with_no_room_blames_the_disk_and_not_a_class() -> Result<()> {
    let Some(disk) = Disk::mount(AMPLE_BYTES)? else { return Ok(()) };
    let service = fill(Service::start_in(disk.0.path(), WHATIF, 1)?)?;
    disk.resize(disk.used_bytes()? / 5 * 6)?;
    await_answer(&service, 0, "SELECT max(free_bytes) = 0 FROM whatif.nodes", "t")?;
    let refusal = service.connect(0)?.run(&capture("refused", 2))?.expect_err("only the reserve is left");
    assert_eq!(refusal.code, "53100", "{refusal}");
    Ok(())
}

#[test]
fn a_lone_node_keeps_a_reserve() -> Result<()> {
    loads_stop_at_the_reserve_and_a_drop_makes_room(1)
}

#[test]
fn a_cluster_keeps_a_reserve() -> Result<()> {
    loads_stop_at_the_reserve_and_a_drop_makes_room(5)
}

/// The catalog is busy, and the disk has so much free that the nodes expect nothing.
fn a_disk_that_is_filled_at_once_costs_no_read_and_no_drop(nodes: usize) -> Result<()> {
    let Some(disk) = Disk::mount(2 * AMPLE_BYTES)? else { return Ok(()) };
    let mut service = fill(Service::start_in(disk.0.path(), WHATIF, nodes)?)?;
    let mut client = service.connect(0)?;
    (0..20).try_for_each(|table| client.execute(&format!("CREATE TABLE doomed_{table} (n bigint)")).map(drop))?;
    await_health(&service, 0)?;
    under_load(&mut service, &[nodes - 1], |_| {
        ensure!((0..100).any(|_| disk.fill().is_ok()));
        (0..20).try_for_each(|table| client.execute(&format!("DROP TABLE doomed_{table}")).map(drop))
    })?;
    assert!(nodes == 1 || !is_logged(&service, "voter has exited")?);
    Ok(())
}

#[test]
fn a_lone_node_outlives_a_disk_that_is_filled_at_once() -> Result<()> {
    a_disk_that_is_filled_at_once_costs_no_read_and_no_drop(1)
}

#[test]
fn no_voter_exits_when_every_disk_is_filled_at_once() -> Result<()> {
    a_disk_that_is_filled_at_once_costs_no_read_and_no_drop(5)
}

/// A voter still needs a block now and then, for a snapshot. A signal stands in for that.
#[test]
fn a_voter_that_exits_on_a_full_disk_starts_again_in_its_place() -> Result<()> {
    let Some(disk) = Disk::mount(SHORT_BYTES)? else { return Ok(()) };
    let service = fill(Service::start_in(disk.0.path(), WHATIF, 5)?)?;
    await_health(&service, 0)?;
    ensure!((0..100).any(|_| disk.fill().is_ok()));
    let node = service.process_status(1, "Pid").context("the node runs")?;
    ensure!(Command::new("pkill").args(["-KILL", "-P", &node.to_string()]).status()?.success());
    service.connect(0)?.execute("DROP CAPTURE total")?;
    await_health(&service, 0)?;
    assert!(is_logged(&service, "which starts again")?);
    assert!(!is_logged(&service, "removing a member")?);
    Ok(())
}

#[test]
fn a_cluster_whose_disks_are_filled_by_others_can_drop_and_later_recovers_by_itself() -> Result<()> {
    let Some(disk) = Disk::mount(SHORT_BYTES)? else { return Ok(()) };
    let service = fill(Service::start_in(disk.0.path(), WHATIF, 5)?)?;
    let mut client = service.connect(0)?;
    client.execute("SET unreachable_timeout = '60s'")?;
    client.execute(&capture("doomed", 2))?;
    ensure!((0..100).any(|_| disk.fill().is_ok()));
    client.execute("DROP CAPTURE doomed")?;

    // Whatever room appears is taken again, while failed writes keep the catalog's files growing.
    client.execute("SET unreachable_timeout = '1s'")?;
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(60) {
        _ = disk.fill();
        _ = client.run(&capture("refused", 3))?;
    }
    disk.resize(AMPLE_BYTES)?;
    await_health(&service, 0)?;
    service.connect(1)?.execute(&capture("later", 4))?;
    assert_eq!(factors(&service, 0..5, "total")?, [Some(1)]);
    assert_eq!(factors(&service, 0..5, "doomed")?, [None]);
    Ok(())
}
