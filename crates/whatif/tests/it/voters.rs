//! The catalog's voters, as nodes restart, retire and come back on the wrong disks.

use std::fs;

use anyhow::Result;

use crate::WHATIF;
use crate::cluster::{await_health, factors, start};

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
fn a_node_on_another_clusters_folder_is_turned_away_and_its_log_is_left_alone() -> Result<()> {
    let (mut service, mut other) = (start(WHATIF, 3)?, start(WHATIF, 2)?);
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
