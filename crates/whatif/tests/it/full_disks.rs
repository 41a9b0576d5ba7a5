//! Every node's disk is full at once: all share one small file system. Mounting it takes root, or `sudo`.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bench::Service;
use nix::sys::statvfs::statvfs;
use tempfile::TempDir;

use crate::WHATIF;
use crate::cluster::{await_answer, await_health, capture, factors, fill};

const MIB: u64 = 1 << 20;
/// Only what is used of it takes memory.
const AMPLE_BYTES: u64 = 6 << 30;

struct Disk(TempDir);

impl Disk {
    fn mount() -> Result<Disk> {
        let folder = tempfile::tempdir()?;
        as_root(&["mount", "-t", "tmpfs", "-o", &format!("size={AMPLE_BYTES}"), "tmpfs"], folder.path())?;
        Ok(Disk(folder))
    }

    /// Fails if more is used.
    fn resize(&self, bytes: u64) -> Result<()> {
        as_root(&["mount", "-o", &format!("remount,size={bytes}")], self.0.path())
    }

    fn leave_free(&self, bytes: u64) -> Result<()> {
        let disk = statvfs(self.0.path())?;
        self.resize((disk.blocks() - disk.blocks_free()) * disk.fragment_size() + bytes)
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
    let disk = Disk::mount()?;
    let service = fill(Service::start_in(disk.0.path(), WHATIF, nodes)?)?;
    let mut client = service.connect(0)?;
    client.execute("CREATE TABLE noise (id bigint, content text) DISTRIBUTED BY (id)")?;
    // As large as a disk must be to have the whole reserve, and with little more than that free.
    nix::fcntl::posix_fallocate(std::fs::File::create(disk.0.path().join("filler"))?, 0, 1200 << 20)?;
    disk.leave_free(420 * MIB)?;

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
    assert!(statvfs(disk.0.path())?.blocks_available() * 4096 > 200 * MIB, "nothing was kept for the catalog");
    assert_eq!(client.execute("SELECT count(*) / 4000 FROM noise")?.scalar(), Some(&*loads.to_string()));
    assert_eq!(factors(&service, 0..nodes, "total")?, [Some(1)]);

    client.execute("DROP TABLE noise")?;
    await_answer(&service, 0, "SELECT min(free_bytes) > 16000000 FROM whatif.nodes", "t")?;
    client.execute(&capture("later", 2)).map(drop)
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
    let disk = Disk::mount()?;
    let service = fill(Service::start_in(disk.0.path(), WHATIF, 5)?)?;
    let mut client = service.connect(0)?;
    client.execute("SET unreachable_timeout = '60s'")?;
    client.execute(&capture("doomed", 2))?;
    while disk.leave_free(0).is_err() {}
    client.execute("DROP CAPTURE doomed")?;

    // Whatever room appears is taken again, while failed writes keep the catalog's files growing.
    client.execute("SET unreachable_timeout = '1s'")?;
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(60) {
        _ = disk.leave_free(0);
        _ = client.run(&capture("refused", 3))?;
    }
    disk.resize(AMPLE_BYTES)?;
    await_health(&service, 0)?;
    service.connect(1)?.execute(&capture("later", 4))?;
    assert_eq!(factors(&service, 0..5, "total")?, [Some(1)]);
    assert_eq!(factors(&service, 0..5, "doomed")?, [None]);
    Ok(())
}
