//! Every node's disk is full at once: all share one small file system. Mounting it takes root, or `sudo`.
//! Without either these tests are skipped, but not in CI.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bench::Service;
use nix::sys::statvfs::statvfs;
use tempfile::TempDir;

use crate::WHATIF;
use crate::access::sign_in;
use crate::cluster::{await_answer, await_health, capture, factors, fill};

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
fn an_analysts_captures_leave_room_for_others() -> Result<()> {
    let Some(disk) = Disk::mount(AMPLE_BYTES)? else { return Ok(()) };
    let service = fill(Service::start_in(disk.0.path(), WHATIF, 1)?)?;
    let mut administrator = service.connect(0)?;
    administrator
        .execute("CREATE USER ada PASSWORD 'x' IN ROLE pg_read_all_data; CREATE TABLE ids AS SELECT generate_series(1, 50000) AS id")?;
    disk.resize((disk.used_bytes()? + 64 * MIB) * 4 / 3)?;
    let noise = |number: usize| format!("SELECT md5(id || 'a{number}') || md5(id || 'b{number}') AS m FROM ids");
    let mut ada = sign_in(&service, "ada", Some("x")).unwrap();
    ada.execute("SET capture_budget = '1TB'")?;
    let mut count = 0;
    let refusal = loop {
        match ada.run(&format!("CREATE CAPTURE c{count} AS {}", noise(count)))? {
            Ok(_) => count += 1,
            Err(refusal) => break refusal,
        }
    };
    assert!(refusal.code == "53400" && count > 1, "after {count}: {refusal}");
    administrator.execute(&format!("CREATE TABLE loaded AS {}", noise(0))).map(drop)
}

#[test]
fn an_analysts_dropped_captures_count_while_her_transactions_keep_them() -> Result<()> {
    let Some(disk) = Disk::mount(AMPLE_BYTES)? else { return Ok(()) };
    let service = fill(Service::start_in(disk.0.path(), WHATIF, 1)?)?;
    let mut administrator = service.connect(0)?;
    administrator
        .execute("CREATE USER ada PASSWORD 'x' IN ROLE pg_read_all_data; CREATE TABLE ids AS SELECT generate_series(1, 50000) AS id")?;
    disk.resize((disk.used_bytes()? + 64 * MIB) * 4 / 3)?;
    let noise = |number: usize| format!("SELECT md5(id || 'a{number}') || md5(id || 'b{number}') AS m FROM ids");
    let connect = || sign_in(&service, "ada", Some("x")).unwrap();
    let mut ada = connect();
    ada.execute("SET capture_budget = '1TB'")?;
    let mut readers = vec![];
    let refusal = loop {
        if let Err(refusal) = ada.run(&format!("CREATE CAPTURE c AS {}", noise(readers.len())))? {
            break refusal;
        }
        let mut reader = connect();
        reader.execute("BEGIN; SELECT count(*) FROM ids")?;
        readers.push(reader);
        ada.execute("DROP CAPTURE c")?;
    };
    assert!(refusal.code == "53400" && readers.len() > 1, "after {}: {refusal}", readers.len());
    administrator.execute(&format!("CREATE TABLE loaded AS {}", noise(0))).map(drop)
}

#[test]
fn spills_leave_room_for_others() -> Result<()> {
    let Some(disk) = Disk::mount(AMPLE_BYTES)? else { return Ok(()) };
    let mut service = Service::start_in(disk.0.path(), WHATIF, 1)?;
    service.restart_with_flags(0, &["--memory-mib", "512"])?;
    let mut client = service.connect(0)?;
    client.execute("CREATE TABLE ids AS SELECT generate_series(1, 200000) AS id")?;
    disk.resize(disk.used_bytes()? + 32 * MIB)?;
    let texts = "SELECT DISTINCT id, repeat(md5(id || 'x' || g), 8) FROM ids, generate_series(1, 200) g";
    let refusal =
        client.run(&format!("SELECT count(*) FROM ({texts}) t"))?.expect_err("it needs more than the whole disk");
    assert!(refusal.code == "53100" && refusal.message.contains("spill"), "{refusal}");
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
