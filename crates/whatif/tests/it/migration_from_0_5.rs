//! The folders and backups of format 3 that `scripts/freeze-format` has saved. All their captures but three are sound.

use anyhow::Result;
use bench::Service;

use crate::WHATIF;
use crate::cluster::await_health;
use crate::formats::tar;
use crate::migration::{Archived, formats};
use crate::migration_from_0_4::{check_is_built_on, depot_of, is_in_doubt, lay_lake, restored, scalar};

/// Every answer is the released program's, and the only captures in doubt are those whose terms lack the order of equal values, or a side check.
fn check_whole(service: &Service) -> Result<()> {
    (0..service.node_count()).try_for_each(|node| await_health(service, node))?;
    let client = &mut service.connect(service.node_count() - 1)?;
    let doubted = client.execute("SELECT name FROM whatif.captures WHERE reason LIKE 'in doubt%' ORDER BY 1")?;
    assert_eq!(doubted.golden_rows(), [["shapes.equal_numbers"], ["shapes.materialised"], ["shapes.tested_once"]]);
    let unneeded_zero = "WHAT IF (UPDATE shapes.usage SET units = 0 WHERE account >= 5) TABLE shapes.materialised";
    assert_eq!(client.run(unneeded_zero)?.unwrap_err().code, "22012");
    client.execute("ALTER CAPTURE shapes.materialised ACCEPT; ALTER CAPTURE shapes.tested_once ACCEPT")?;
    bench::golden::run(service, &formats().join("shapes.slt"))?;
    let rerun = client.execute("TABLE shapes.equal_numbers")?.golden_rows();
    client.execute("SET undeclared = refuse")?;
    let refusal = client.run("TABLE shapes.equal_numbers")?.unwrap_err();
    assert!(refusal.code == "WI001" && refusal.to_string().contains("may have made them wrongly"), "{refusal}");
    for mend in ["ALTER CAPTURE shapes.equal_numbers ACCEPT", "REFRESH CAPTURE shapes.equal_numbers"] {
        client.execute(mend)?;
        assert_eq!(client.execute("TABLE shapes.equal_numbers")?.golden_rows(), rerun, "{mend}");
    }
    client.execute("RESET undeclared")?;
    client.execute("DROP SCHEMA shapes CASCADE")?;
    bench::golden::run(service, &formats().join("depot.slt"))?;
    for capture in client.execute("SELECT name FROM whatif.captures")?.golden_rows().concat() {
        assert!(!is_in_doubt(client, &capture)?, "{capture}");
    }
    assert_eq!(scalar(client, "WHAT IF (UPDATE dues SET fee = fee * 2) SELECT * FROM owed")?, "44.50");
    Ok(())
}

fn open(kind: &str) -> Result<()> {
    let Archived { service, .. } = &mut depot_of("0.5.0", kind)?;
    (0..service.node_count()).try_for_each(|node| service.restart(node))?;
    check_whole(service)?;
    check_is_built_on(service)
}

#[test]
fn a_lone_node_opens_whole() -> Result<()> {
    open("alone")
}

#[test]
fn a_cluster_opens_whole() -> Result<()> {
    open("voters")
}

#[test]
fn so_does_one_on_an_operators_etcd() -> Result<()> {
    open("etcd")
}

#[test]
fn a_backup_is_restored_whole() -> Result<()> {
    let folder = tempfile::tempdir()?;
    tar("--extract", &formats().join("0.5.0-voters.tar.gz"), folder.path())?;
    let service = restored(1, folder.path(), "outside/archive")?;
    lay_lake(folder.path())?;
    check_whole(&service)?;
    // The first refresh after any restore starts afresh.
    service.connect(0)?.execute("REFRESH CAPTURE by_plan")?;
    check_is_built_on(&service)
}

/// See `borrowed-order.sql`.
#[test]
fn a_capture_whose_window_broke_its_ties_otherwise_is_in_doubt() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    service.wipe(0)?;
    std::fs::create_dir(service.data(0))?;
    tar("--extract", &formats().join("borrowed-order.tar.gz"), service.data(0))?;
    service.restart(0)?;
    bench::golden::run(&service, &formats().join("borrowed-order.slt"))
}
