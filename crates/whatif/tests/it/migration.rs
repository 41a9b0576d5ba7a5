//! The migration of the folders of format 1 that `scripts/freeze-format` has saved: killed at every step, and with nodes away.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bench::Service;

use crate::WHATIF;
use crate::asking::recover_on_request;
use crate::cluster::{await_answer, await_health};
use crate::formats::tar;

/// In order. The entries take two commits, and there are two accounts.
const STEPS: [&str; 8] = ["folder", "keys", "entries", "entries", "released", "value", "converted", "ended"];
const HAPPENS_WITHIN: Duration = Duration::from_secs(120);

/// A service as a released version left it when it was killed.
pub struct Archived {
    pub service: Service,
    etcd: Option<Child>,
    /// Its folders are tied to their ports, so the tests take turns.
    _turn: File,
}

impl Drop for Archived {
    fn drop(&mut self) {
        _ = kill_all(&mut self.service);
        if let Some(etcd) = &mut self.etcd {
            _ = etcd.kill().and_then(|()| etcd.wait());
        }
    }
}

pub fn formats() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats")
}

fn archived(kind: &str) -> Result<Archived> {
    archived_by("0.2.3", 9300, kind, "")
}

/// All of a version's ports lie within a hundred of its `base`.
pub fn archived_by(version: &str, base: u16, kind: &str, more_flags: &str) -> Result<Archived> {
    let address = |offset: u16| format!("127.0.0.1:{}", base + offset);
    let [etcd_url, etcd_peer_url] = [68, 69].map(|offset| format!("http://{}", address(offset)));
    let (first_port, nodes, catalog) = match kind {
        "voters" => (base + 10, 5, format!("--seeds {}", [11, 21, 31].map(address).join(","))),
        "etcd" => (base + 70, 3, format!("--etcd {etcd_url}")),
        _ => (base, 1, String::new()),
    };
    let _turn = File::create(std::env::temp_dir().join(format!("whatif-ports-{first_port}.lock")))?;
    _turn.lock()?;
    let folder = tempfile::tempdir()?;
    tar("--extract", &formats().join(format!("{version}-{kind}.tar.gz")), folder.path())?;
    let command = |node: u16| {
        let port = first_port + 10 * node;
        let peering =
            if nodes > 1 { format!("--peer 127.0.0.1:{} --nodes {nodes} {catalog}", port + 1) } else { "".into() };
        let flags = format!("--sql 127.0.0.1:{port} {peering} {more_flags}");
        let data = format!("{}/node-{node}", folder.path().display());
        [WHATIF, "node", "--data", &data].into_iter().chain(flags.split_whitespace()).map(str::to_owned).collect()
    };
    let commands = (0..nodes).map(command).collect();
    let mut etcd = Command::new("etcd");
    etcd.args(["--data-dir", "etcd", "--listen-client-urls", &etcd_url, "--advertise-client-urls", &etcd_url]);
    etcd.args(["--listen-peer-urls", &etcd_peer_url]).current_dir(&folder).stderr(Stdio::null());
    let etcd = (kind == "etcd").then(|| etcd.spawn()).transpose()?;
    Ok(Archived { service: Service::stopped(folder, commands)?, etcd, _turn })
}

pub fn await_that(service: &mut Service, has_happened: impl Fn(&mut Service) -> bool) -> Result<()> {
    let began = Instant::now();
    while !has_happened(service) {
        ensure!(began.elapsed() < HAPPENS_WITHIN, "it did not happen:\n{}", service.log_tail());
        sleep(Duration::from_millis(10));
    }
    Ok(())
}

fn kill_all(service: &mut Service) -> Result<()> {
    (0..service.node_count()).try_for_each(|node| service.kill(node))
}

/// Starts all nodes, and kills them all when one has died at this failpoint.
pub fn run_until(service: &mut Service, failpoint: &str) -> Result<()> {
    println!("until {failpoint}");
    (0..service.node_count()).try_for_each(|node| service.restart_with(node, &[("FAILPOINTS", failpoint)]))?;
    await_that(service, Service::has_lost_a_node)?;
    kill_all(service)
}

/// Every answer is the released program's, and what it stored can be built on.
fn check_whole(service: &Service) -> Result<()> {
    (0..service.node_count()).try_for_each(|node| await_health(service, node))?;
    bench::golden::run(service, &formats().join("shop.slt"))?;
    let mut client = service.connect(service.node_count() - 1)?;
    client.execute("UPDATE plans SET rate = 0 WHERE plan_id > 1")?;
    client.execute("DELETE FROM calls WHERE id <> 3")?;
    client.execute("REFRESH CAPTURE revenue")?;
    client.execute("ALTER USER ada ADMINISTRATOR")?;
    assert_eq!(client.execute("SELECT gain FROM gain")?.scalar(), Some("501.5000"));
    Ok(())
}

fn segments(service: &Service) -> Result<BTreeSet<PathBuf>> {
    fs::read_dir(service.data(0).join("store/segments"))?.map(|file| Ok(file?.path())).collect()
}

#[test]
fn a_lone_node_is_migrated_though_it_is_killed_at_any_step() -> Result<()> {
    for (place, step) in STEPS.iter().enumerate() {
        let Archived { service, .. } = &mut archived("alone")?;
        let passed = STEPS[..place].iter().filter(|earlier| *earlier == step).count();
        run_until(service, &format!("migrate::{step}={passed}*off->return"))?;
        // The released program refuses such a folder before it touches anything.
        assert!(
            fs::read_to_string(service.data(0).join("cluster-id"))?
                .starts_with(&format!("format {} ", format::VERSION))
        );
        service.restart(0)?;
        check_whole(service)?;
    }
    Ok(())
}

fn kill_at_every_step(kind: &str) -> Result<()> {
    let Archived { service, .. } = &mut archived(kind)?;
    // On an operator's etcd, the keys come before the folders.
    let mut steps = STEPS;
    steps.swap(0, usize::from(kind == "etcd"));
    steps.iter().try_for_each(|step| run_until(service, &format!("migrate::{step}=return")))?;
    (0..service.node_count()).try_for_each(|node| service.restart(node))?;
    check_whole(service)
}

#[test]
fn a_cluster_is_migrated_though_all_nodes_are_killed_at_every_step() -> Result<()> {
    kill_at_every_step("voters")
}

#[test]
fn so_is_one_on_an_operators_etcd() -> Result<()> {
    kill_at_every_step("etcd")
}

#[test]
fn large_entries_get_lists_though_the_node_is_killed_meanwhile() -> Result<()> {
    let Archived { service, .. } = &mut archived("alone")?;
    for step in ["listed", "entries", "listed", "converted"] {
        run_until(service, &format!("listing::loose_files_max=return(0);migrate::{step}=return"))?;
    }
    (0..service.node_count()).try_for_each(|node| service.restart(node))?;
    check_whole(service)
}

#[test]
fn a_commit_of_the_migration_may_be_interrupted() -> Result<()> {
    let Archived { service, .. } = &mut archived("alone")?;
    for step in ["manifest", "swapped", "manifest", "announced"] {
        run_until(service, &format!("commit::{step}=return"))?;
    }
    service.restart(0)?;
    check_whole(service)
}

#[test]
fn the_migration_says_what_it_waits_for_and_a_late_node_joins() -> Result<()> {
    let Archived { service, .. } = &mut archived("etcd")?;
    service.restart(0)?;
    await_that(service, |service| service.log().contains(r#""the migration waits","cause""#))?;
    assert!(!service.log().contains("serving"));
    (1..3).try_for_each(|node| service.restart(node))?;
    check_whole(service)?;

    let Archived { service, .. } = &mut archived("voters")?;
    (0..4).try_for_each(|node| service.restart(node))?;
    recover_on_request(service, "127.0.0.1:9311")?;
    await_that(service, |service| service.log().matches(r#""serving""#).count() == 4)?;
    bench::golden::run(service, &formats().join("shop.slt"))?;
    service.restart(4)?;
    check_whole(service)
}

#[test]
fn nothing_is_collected_until_the_migration_has_ended() -> Result<()> {
    let Archived { service, .. } = &mut archived("alone")?;
    let before = segments(service)?;
    service.restart_with(0, &[("FAILPOINTS", "migrate::converted=pause")])?;
    await_that(service, |service| service.log().contains("migrating"))?;
    sleep(Duration::from_secs(8));
    assert!(segments(service)?.is_superset(&before));
    service.restart(0)?;
    await_that(service, |service| segments(service).is_ok_and(|now| before.difference(&now).count() >= 50))?;
    check_whole(service)
}

#[test]
fn a_store_that_was_not_mounted_is_migrated_when_it_is() -> Result<()> {
    let Archived { service, .. } = &mut archived("alone")?;
    let (store, away) = (service.data(0).join("store"), service.folder().join("away"));
    fs::rename(&store, &away)?;
    service.restart(0)?;
    await_answer(service, 0, "SELECT count(*) > 50 FROM whatif.unreadable", "t")?;
    service.kill(0)?;
    fs::remove_dir_all(&store)?;
    fs::rename(&away, &store)?;
    service.restart(0)?;
    await_answer(service, 0, "SELECT count(*) FROM whatif.unreadable", "0")?;
    // The views' calls are recorded after the entries, and until then a reader is told to try again.
    let (mut client, began) = (service.connect(0)?, Instant::now());
    while let Err(failure) = client.run("SELECT * FROM asked")? {
        let is_passing = failure.code == "55000" && failure.message.ends_with("is still being migrated");
        ensure!(is_passing && began.elapsed() < HAPPENS_WITHIN, "{failure:?}\n{}", service.log_tail());
        sleep(Duration::from_millis(10));
    }
    check_whole(service)
}
