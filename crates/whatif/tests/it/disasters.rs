//! Clusters that lose more than two nodes.

use std::fs;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bench::Service;

use crate::WHATIF;
use crate::backups::{answers, furnish};
use crate::cluster::{
    GIVE_UP_AFTER, await_answer, await_health, capture, factors, peer_address, start, under_load, voters,
};

fn try_to_recover(service: &Service, via: &str) -> Result<Output> {
    let mut command = Command::new(WHATIF);
    command.args(["cluster", "recover", "--via", via, "--credentials"]);
    Ok(command.arg(service.data(0).with_file_name("credentials")).output()?)
}

/// Gives what the command prints. The voters that are left take a moment to start, or to give their leader up.
fn recover(service: &Service, via: &str) -> Result<String> {
    let began = Instant::now();
    loop {
        let output = try_to_recover(service, via)?;
        if output.status.success() {
            return Ok(String::from_utf8(output.stdout)?);
        }
        ensure!(began.elapsed() < GIVE_UP_AFTER, "{output:?}");
        std::thread::sleep(Duration::from_secs(1));
    }
}

/// The voters are nodes 0 to 4. The three that are lost keep their disks, and in the end return.
#[test]
fn a_catalog_is_recovered_from_two_voters_and_what_is_gone_is_named() -> Result<()> {
    let mut service = Service::start_with_flags(&std::env::temp_dir(), WHATIF, 7, &["--shards", "60"])?;
    furnish(&service)?;
    let mut client = service.connect(6)?;
    let expected = answers(&mut client)?;
    await_health(&service, 6)?;
    ensure!(voters(&service, 6)? == [0, 1, 2, 3, 4]);
    let via = peer_address(&service, 6)?;
    assert!(!try_to_recover(&service, &via)?.status.success());
    client.execute("CREATE VIEW last AS SELECT 7")?;

    (0..3).try_for_each(|node| service.kill(node))?;
    assert!(recover(&service, &via)?.contains("every write that was acknowledged"));
    await_answer(&service, 6, "SELECT * FROM last", "7")?;
    await_answer(&service, 6, "SELECT count(*) FROM whatif.nodes WHERE voter", "4")?;
    client.execute("CREATE VIEW later AS SELECT 8")?;
    let lost = client.execute("SELECT rows FROM whatif.lost WHERE name = 'calls' AND pinned_by IS NULL")?.rows;
    client.execute("SET unreachable_timeout = '3s'")?;
    match client.run("SELECT sum(seconds) FROM calls")? {
        Ok(_) => assert!(lost.is_empty()),
        Err(refusal) => assert!(refusal.code == "WI002" && lost.len() == 1, "{refusal} and {lost:?}"),
    }

    (0..3).try_for_each(|node| service.restart(node))?;
    await_answer(&service, 0, "SELECT count(*) FROM whatif.lost", "0")?;
    await_health(&service, 0)?;
    for node in 0..7 {
        assert_eq!(service.connect(node)?.execute("SELECT * FROM later")?.scalar(), Some("8"));
    }
    assert_eq!(answers(&mut service.connect(2)?)?, expected);
    Ok(())
}

#[test]
fn a_catalog_is_recovered_from_one_voter_after_a_power_cut() -> Result<()> {
    let mut service = start(WHATIF, 5)?;
    service.connect(0)?.execute("CREATE VIEW early AS SELECT 7")?;
    // Each node has now read every manifest.
    await_health(&service, 0)?;
    let via = peer_address(&service, 4)?;
    (0..5).try_for_each(|node| service.kill(node))?;
    (0..4).try_for_each(|node| service.wipe(node))?;
    (0..5).try_for_each(|node| service.restart(node))?;
    assert!(recover(&service, &via)?.contains("may lack the last writes"));
    await_answer(&service, 0, "SELECT * FROM early", "7")?;
    await_answer(&service, 0, "SELECT name FROM whatif.lost WHERE pinned_by IS NULL AND rows > 0", "numbers")?;
    await_answer(&service, 0, "SELECT missing_voters FROM whatif.health", "0")?;
    service.connect(0)?.execute("DROP CAPTURE total")?;
    service.connect(0)?.execute("DROP TABLE numbers")?;
    await_health(&service, 0)
}

#[test]
fn a_name_whose_manifest_is_gone_spoils_no_listing_and_can_be_dropped() -> Result<()> {
    for nodes in [1, 3] {
        let mut service = Service::start(WHATIF, nodes)?;
        service.connect(0)?.execute("CREATE TABLE doomed (n bigint); CREATE TABLE spared (n bigint)")?;
        (0..nodes).try_for_each(|node| service.kill(node))?;
        for node in 0..nodes {
            for file in fs::read_dir(service.data(node).join("store/segments"))? {
                let path = file?.path();
                if String::from_utf8_lossy(&fs::read(&path)?).contains("doomed") {
                    fs::remove_file(path)?;
                }
            }
        }
        (0..nodes).try_for_each(|node| service.restart(node))?;
        await_answer(&service, 0, "SELECT name FROM whatif.tables", "spared")?;
        let mut client = service.connect(0)?;
        assert_eq!(client.execute("SELECT name FROM whatif.unreadable")?.scalar(), Some("doomed"));
        assert_eq!(client.execute("SELECT name FROM whatif.lost")?.scalar(), Some("doomed"));
        assert_eq!(client.run("SELECT * FROM doomed")?.unwrap_err().code, "XX001");
        client.execute("DROP TABLE doomed")?;
        await_health(&service, 0)?;
    }
    Ok(())
}

/// At first one zone has three of the voters.
#[test]
fn a_whole_zone_may_be_lost() -> Result<()> {
    let mut service = start(WHATIF, 9)?;
    for node in 0..9 {
        service.restart_with_flags(node, &["--zone", ["a", "b", "c"][node / 3]])?;
        await_health(&service, node)?;
    }
    await_answer(&service, 8, "SELECT survives_a_zone AND under_replicated = 0 FROM whatif.health", "t")?;
    under_load(&mut service, &[4, 8], |service| {
        (0..3).try_for_each(|node| service.wipe(node))?;
        await_answer(service, 8, "SELECT count(*) FROM whatif.nodes WHERE voter", "5")?;
        service.connect(8)?.execute(&capture("later", 2)).map(drop)
    })?;
    assert_eq!(factors(&service, 3..9, "later")?, [Some(2)]);
    Ok(())
}

#[test]
fn a_folder_of_another_cluster_is_refused_and_misleads_no_voter() -> Result<()> {
    let (mut service, mut other) = (start(WHATIF, 5)?, Service::start(WHATIF, 3)?);
    other.kill(0)?;
    service.wipe(4)?;
    fs::rename(other.data(0), service.data(4))?;
    service.restart(4)?;
    assert!(!service.wait_for_exit(4)?.success());
    assert!(service.log_tail().contains("holds the data of another cluster"), "{}", service.log_tail());
    service.connect(0)?.execute(&capture("total", 2)).map(drop)
}
