//! Where nodes cannot know, they ask the operator: to found a cluster, to move a folder, and to go on after a cold start.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bench::{Connection, Login, Service, free_ports};

use crate::WHATIF;
use crate::cluster::{await_answer, await_health, factors, peer_address, start};
use crate::voters::await_some;

/// Runs one of `whatif cluster`'s commands, and gives what it has said.
fn order(service: &Service, command: &str, via: &str) -> Result<String> {
    order_with(service, &[command], via)
}

/// The same for one that has arguments.
pub fn order_with(service: &Service, words: &[&str], via: &str) -> Result<String> {
    let credentials = service.data(0).with_file_name("credentials");
    let mut order = Command::new(WHATIF);
    order.arg("cluster").args(words).args(["--via", via]);
    if credentials.try_exists().unwrap() {
        order.arg("--credentials").arg(credentials);
    }
    let output = order.output()?;
    ensure!(output.status.success(), "{output:?}\n{}", service.log_tail());
    Ok(String::from_utf8(output.stdout)?)
}

/// Waits for words in the log, and fails if the node serves first.
fn await_request(service: &Service, node: usize, words: &str) -> Result<String> {
    let connect = || Connection::open(&service.addresses()[node], &Login::default(), Duration::from_secs(30));
    await_some(|| (service.log().contains(words) || connect().is_ok()).then_some(()))?;
    // The port opens just after the line is logged.
    std::thread::sleep(Duration::from_secs(1));
    Ok(format!("{:#}", connect().err().context("the node serves unasked")?))
}

/// The operator's step after a cold start without some voter. The node, whose peer address is `via`, has to ask for it.
pub fn recover_on_request(service: &Service, via: &str) -> Result<()> {
    recover_on_request_unless(service, via, || false)
}

/// The same, unless it turns out first that the cluster needs no operator.
pub fn recover_on_request_unless(service: &Service, via: &str, is_needless: impl Fn() -> bool) -> Result<()> {
    let requests = || service.log().matches(&format!("whatif cluster recover --via {via}")).count();
    let earlier = requests();
    await_some(|| (requests() > earlier || is_needless()).then_some(()))?;
    if is_needless() {
        return Ok(());
    }
    let said = order(service, "recover", via)?;
    ensure!(said.contains("It has every change"), "{said}");
    Ok(())
}

#[test]
fn two_empty_founders_wait_for_init_which_never_founds_a_second_cluster() -> Result<()> {
    let mut service = start(WHATIF, 2)?;
    let peers = [peer_address(&service, 0)?, peer_address(&service, 1)?];
    assert!(order(&service, "init", &peers[0])?.contains("exists already"));
    service.wipe(1)?;
    service.restart(1)?;
    assert!(order(&service, "init", &peers[1])?.contains("exists already"));
    assert_eq!(factors(&service, 0..2, "total")?, [Some(1)]);

    service.wipe(0)?;
    service.restart(0)?;
    assert!(order(&service, "init", &peers[0])?.contains("exists already"));

    (0..2).try_for_each(|node| service.wipe(node))?;
    (0..2).try_for_each(|node| service.restart(node))?;
    for (node, peer) in peers.iter().enumerate() {
        let command = format!("whatif cluster init --via {peer} --credentials");
        let refusal = await_request(&service, node, &command)?;
        assert!(refusal.contains(&command), "{refusal}");
    }
    assert!(order(&service, "init", &peers[1])?.contains("is founded"));
    service.connect(1)?.execute("CREATE TABLE numbers AS SELECT 7 AS id")?;
    assert!(order(&service, "init", &peers[1])?.contains("exists already"));
    await_answer(&service, 0, "SELECT * FROM numbers", "7")
}

#[test]
fn a_folder_joins_at_a_new_address_only_if_it_is_said_to_have_moved() -> Result<()> {
    let mut service = start(WHATIF, 3)?;
    let (former, present) = (peer_address(&service, 2)?, format!("127.0.0.1:{}", free_ports(3)?));
    await_health(&service, 0)?;
    service.set_flag(2, "--peer", &present);
    for attempt in 1..=3 {
        match attempt {
            1 => {}
            2 => service.set_flag(2, "--moved-from", &peer_address(&service, 1)?),
            // The map then tells where it was.
            _ => fs::remove_file(service.data(2).join("voter/home"))?,
        }
        service.restart(2)?;
        await_some(|| (service.log().matches(&format!("--moved-from {former}")).count() == attempt).then_some(()))?;
        assert!(!service.wait_for_exit(2)?.success());
    }
    await_answer(&service, 0, "SELECT count(*) FROM whatif.nodes", "3")?;
    service.set_flag(2, "--moved-from", &former);
    for _ in 0..2 {
        service.restart(2)?;
        assert_eq!(factors(&service, 0..3, "total")?, [Some(1)]);
    }
    assert_eq!(service.log().matches("this folder has moved").count(), 1);
    await_answer(&service, 0, "SELECT count(*) FROM whatif.nodes", "4")
}

#[test]
fn a_power_cut_that_ruins_two_of_five_disks_takes_an_operator_and_loses_nothing() -> Result<()> {
    let mut service = start(WHATIF, 5)?;
    let via = peer_address(&service, 4)?;
    await_health(&service, 0)?;
    (0..5).try_for_each(|node| service.pause(node))?;
    (0..5).try_for_each(|node| if node < 2 { service.wipe(node) } else { service.kill(node) })?;
    (0..5).try_for_each(|node| service.restart(node))?;
    await_request(&service, 4, &format!("whatif cluster recover --via {via} --credentials"))?;
    assert!(order(&service, "recover", &via)?.contains("It has every change"));
    await_health(&service, 0)?;
    assert_eq!(factors(&service, 0..5, "total")?, [Some(1)]);
    Ok(())
}
