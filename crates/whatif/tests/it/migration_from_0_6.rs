//! The folders and backups of format 4 that `scripts/freeze-format` has saved. Only the captures in the schema `suspects` may be wrong.

use anyhow::Result;
use bench::Service;

use crate::WHATIF;
use crate::cluster::await_health;
use crate::formats::tar;
use crate::migration::{Archived, formats, run_until};
use crate::migration_from_0_4::{STEPS, check_is_built_on, depot_of, lay_lake, restored};

/// Every answer is the released program's, and no sound capture is in doubt or stale.
fn check_whole(service: &Service) -> Result<()> {
    (0..service.node_count()).try_for_each(|node| await_health(service, node))?;
    let client = &mut service.connect(service.node_count() - 1)?;
    let unsound = "SELECT name, reason FROM whatif.captures WHERE name NOT LIKE 'suspects.%' \
                   AND (reason LIKE 'in doubt%' OR stale AND name LIKE ANY (ARRAY['billing.%', 'shapes.%']))";
    assert_eq!(client.execute(unsound)?.golden_rows(), Vec::<Vec<String>>::new());
    // `ALTER CAPTURE` has added a line with a call, which has to be kept and shown as it was written.
    for shown in ["SELECT definition FROM whatif.captures", "DESCRIBE CAPTURE billing.billed"] {
        let shown = format!("{:?}", client.execute(shown)?.rows);
        assert!(shown.contains("net(units) > 10") && !shown.contains("as defined"), "{shown}");
    }
    for script in ["billing.slt", "shapes.slt"] {
        bench::golden::run(service, &formats().join(script))?;
    }
    let doubted =
        "SELECT name FROM whatif.captures WHERE name LIKE 'suspects.%' AND reason LIKE 'in doubt%' ORDER BY 1";
    assert_eq!(client.execute(doubted)?.golden_rows(), [["suspects.listed"], ["suspects.unmatched"]]);
    let rerun = "SELECT tiers, rows -> 0 FROM suspects.listed, suspects.unmatched";
    assert_eq!(client.execute(rerun)?.golden_rows(), [["{30,10,20}", r#"{"id": 1, "parent": null}"#]]);
    client.execute("DROP SCHEMA suspects, billing, shapes CASCADE")?;
    bench::golden::run(service, &formats().join("depot.slt"))
}

fn open(kind: &str, killed_at: &[&str]) -> Result<()> {
    let Archived { service, .. } = &mut depot_of("0.6.0", kind)?;
    killed_at.iter().try_for_each(|step| run_until(service, &format!("migrate::{step}=return")))?;
    (0..service.node_count()).try_for_each(|node| service.restart(node))?;
    check_whole(service)?;
    check_is_built_on(service)
}

#[test]
fn a_lone_node_opens_whole() -> Result<()> {
    open("alone", &[])
}

#[test]
fn so_it_does_though_it_is_killed_at_every_step() -> Result<()> {
    open("alone", &STEPS)
}

#[test]
fn so_does_a_cluster_whose_nodes_are_all_killed_meanwhile() -> Result<()> {
    open("voters", &["entries"])
}

#[test]
fn so_does_one_on_an_operators_etcd() -> Result<()> {
    open("etcd", &[])
}

#[test]
fn a_backup_is_restored_whole() -> Result<()> {
    let folder = tempfile::tempdir()?;
    tar("--extract", &formats().join("0.6.0-voters.tar.gz"), folder.path())?;
    let service = restored(1, folder.path(), "outside/archive")?;
    lay_lake(folder.path())?;
    check_whole(&service)?;
    // The first refresh after any restore starts afresh.
    service.connect(0)?.execute("REFRESH CAPTURE by_plan")?;
    check_is_built_on(&service)
}

/// See `stored-calls.sql`.
#[test]
fn stored_texts_keep_their_functions_their_forms_and_their_makers() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    service.wipe(0)?;
    std::fs::create_dir(service.data(0))?;
    tar("--extract", &formats().join("stored-calls.tar.gz"), service.data(0))?;
    service.restart(0)?;
    bench::golden::run(&service, &formats().join("stored-calls.slt"))
}
