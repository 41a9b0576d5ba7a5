//! A few voters that have all restarted cannot tell their disks from old images, so they wait for an operator's word.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bench::{Connection, Login, Service, free_ports};

use crate::WHATIF;
use crate::access::sign_in;
use crate::asking::order_with;
use crate::cluster::{await_answer, await_health, factors, peer_address, start};
use crate::voters::await_some;

const ASKS: &str = "most of its few voters have restarted";
const RECOVERS: &str = "founded anew";

/// Unlike [`Service::connect`], it neither waits nor recovers.
fn count(service: &Service) -> Result<String> {
    let mut client = Connection::open(&service.addresses()[0], &Login::default(), Duration::from_secs(30))?;
    Ok(client.execute("SET unreachable_timeout = '60s'; SELECT count(*) FROM t")?.scalar().context("no count")?.into())
}

fn folder_of(service: &Service) -> &Path {
    service.data(0).parent().expect("`up` made it")
}

/// A `whatif cluster up` on the folder of a service that is down. Its nodes are stopped when this is dropped.
struct Up(Child, PathBuf);

impl Up {
    fn start(service: &Service) -> Result<Up> {
        let address = service.addresses().remove(0);
        let port = address.rsplit(':').next().context("no port")?;
        let mut up = Command::new(WHATIF);
        up.args(["cluster", "up", "--nodes", &service.node_count().to_string(), "--port", port, "--data"]);
        Ok(Up(up.arg(folder_of(service)).stdout(Stdio::null()).spawn()?, folder_of(service).into()))
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
        _ = Command::new(WHATIF).args(["cluster", "down", "--data"]).arg(&self.1).status();
    }
}

/// Three nodes, stopped and put back on images, and the two that had joined them before a row was added and a user was made.
fn on_old_images() -> Result<(Service, Service)> {
    let mut service = Service::start(WHATIF, 3)?;
    service.connect(0)?.execute("CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE grown AS TABLE t")?;
    await_health(&service, 0)?;
    let images = Vec::from_iter((0..3).map(|node| service.data(node).with_extension("image")));
    (0..3).try_for_each(|node| service.pause(node))?;
    for (node, image) in images.iter().enumerate() {
        // A rename that the node had begun may still take a file from under cp.
        let copy = || Command::new("cp").args(["-aT", "--sparse=always"]).arg(service.data(node)).arg(image).status();
        ensure!(copy()?.success() || copy()?.success());
    }
    (0..3).try_for_each(|node| service.resume(node))?;

    let (folder, port) = (tempfile::tempdir()?, free_ports(8)?);
    let (seed, credentials) = (peer_address(&service, 0)?, folder_of(&service).join("credentials"));
    let command = |port: u16| {
        let (data, credentials) = (folder.path().join(port.to_string()), credentials.display());
        let own = format!("--data {} --sql 127.0.0.1:{port} --peer 127.0.0.1:{}", data.display(), port + 1);
        let words = format!("{WHATIF} node {own} --seeds {seed} --credentials {credentials}");
        Vec::from_iter(words.split(' ').map(str::to_owned))
    };
    let commands = vec![command(port), command(port + 4)];
    let mut later = Service::stopped(folder, commands)?;
    (0..2).try_for_each(|node| later.restart(node))?;
    await_answer(&service, 0, "SELECT count(*) FROM whatif.nodes WHERE voter", "5")?;
    let writes = "SET unreachable_timeout = '60s'; INSERT INTO grown VALUES (2); CREATE USER later PASSWORD 'x'";
    service.connect(0)?.execute(writes)?;
    await_health(&service, 0)?;

    (0..2).try_for_each(|node| later.kill(node))?;
    for (node, image) in images.iter().enumerate() {
        service.wipe(node)?;
        fs::rename(image, service.data(node))?;
    }
    Ok((service, later))
}

/// The user is in the catalog alone. All copies of the row's file may have been on the three disks, and then its table must say so.
/// Tells whether the row is there.
fn check_later_writes(service: &Service) -> Result<bool> {
    assert_eq!(await_some(|| count(service).ok())?, "1");
    sign_in(service, "later", Some("x")).map_err(anyhow::Error::msg)?;
    let outcome = service.connect(0)?.run("SET unreachable_timeout = '20s'; SELECT sum(n) FROM grown")?;
    match &outcome {
        Ok(sum) => assert_eq!(sum.scalar(), Some("3")),
        Err(failure) => assert!(["WI002", "XX001"].contains(&&*failure.code), "{failure}"),
    }
    Ok(outcome.is_ok())
}

#[test]
fn three_old_images_wait_for_the_nodes_that_know_better() -> Result<()> {
    let (mut service, mut later) = on_old_images()?;
    (0..3).try_for_each(|node| service.restart(node))?;
    await_some(|| (service.log().contains(ASKS) || count(&service).is_ok()).then_some(()))?;
    assert!(count(&service).is_err(), "an old catalog answers");

    (0..2).try_for_each(|node| later.restart(node))?;
    check_later_writes(&service).map(drop)
}

#[test]
fn a_recovery_from_old_images_gives_way_to_the_nodes_that_know_better() -> Result<()> {
    let (mut service, mut later) = on_old_images()?;
    (0..3).try_for_each(|node| service.restart(node))?;
    let via = peer_address(&service, 0)?;
    assert_eq!(count(&service)?, "1");
    (0..2).try_for_each(|node| later.restart(node))?;
    await_some(|| [&service, &later].iter().all(|it| it.log().contains("different sides")).then_some(()))?;
    let given_up = ["recover", "--give-up", &via];
    let later_peer = later.log().split("\"address\":\"").nth(1).and_then(|it| it.split('"').next()).map(str::to_owned);
    let later_peer = later_peer.context("no log has an address")?;
    let refusal = order_with(&service, &given_up, &later_peer).err();
    if let Some(refusal) = &refusal {
        assert!(refusal.to_string().contains(r"which answered has, in:\n  grown\n"), "{refusal}");
        order_with(&service, &[&given_up[..], &["--even-if-unreadable"]].concat(), &later_peer)?;
    }
    assert_eq!(check_later_writes(&service)?, refusal.is_none());
    Ok(())
}

#[test]
fn up_does_not_recover_while_a_node_that_was_added_by_hand_is_off() -> Result<()> {
    let (service, _later) = on_old_images()?;
    let _up = Up::start(&service)?;
    let log = || fs::read_to_string(service.data(0).with_extension("log")).unwrap_or_default();
    // The second time is half a minute after the first.
    await_some(|| (log().matches(ASKS).count() > 1 || count(&service).is_ok()).then_some(()))?;
    assert!(count(&service).is_err(), "an old catalog answers");
    Ok(())
}

#[test]
fn up_recovers_a_small_cluster_by_itself_and_hoards_no_logs() -> Result<()> {
    for nodes in [2, 4] {
        let mut service = Service::start(WHATIF, nodes)?;
        service.connect(0)?.execute("CREATE TABLE t (n integer)")?;
        (0..nodes).try_for_each(|node| service.kill(node))?;
        for round in ["1", "2"] {
            let mut up = Up::start(&service)?;
            assert!(up.0.wait()?.success());
            service.connect(0)?.execute("SET unreachable_timeout = '60s'; INSERT INTO t VALUES (1)")?;
            assert_eq!(count(&service)?, round);
        }
        assert!((0..nodes).all(|node| !service.data(node).join("voter/set-aside-refuted").try_exists().unwrap()));
    }
    Ok(())
}

#[test]
fn a_rolling_restart_needs_no_operator_though_it_waits_only_for_each_port() -> Result<()> {
    for nodes in [3, 4] {
        let mut service = start(WHATIF, nodes)?;
        for turn in 0..3 * nodes {
            // Every other round stops them cleanly.
            if turn / nodes == 1 {
                service.upgrade(turn % nodes, WHATIF)?;
            }
            service.restart(turn % nodes)?;
            service.wait_until_listening(turn % nodes)?;
        }
        assert_eq!(factors(&service, 0..nodes, "total")?, [Some(1)]);
        assert!(!service.log().contains(RECOVERS), "{}", service.log_tail());
    }
    Ok(())
}

/// Other nodes may have joined since, and be off.
#[test]
fn up_founds_no_second_cluster_on_emptied_disks() -> Result<()> {
    let mut service = Service::start(WHATIF, 2)?;
    let peer = peer_address(&service, 0)?;
    (0..2).try_for_each(|node| service.wipe(node))?;
    let mut up = Up::start(&service)?;
    let asks =
        || fs::read_to_string(service.data(0).with_extension("log")).is_ok_and(|log| log.contains("cluster init"));
    crate::governing::eventually("the node asks for `init`", asks);
    std::thread::sleep(Duration::from_secs(2));
    assert!(up.0.try_wait()?.is_none(), "`up` says that the nodes serve");
    assert!(order_with(&service, &["init"], &peer)?.contains("is founded"));
    assert!(up.0.wait()?.success());
    Ok(())
}
