//! The folders and backups of format 2 that `scripts/freeze-format` has saved.

use std::fs;
use std::path::Path;

use anyhow::Result;
use bench::{Connection, Service};

use crate::WHATIF;
use crate::bounds::is_on_disk;
use crate::cluster::{await_answer, await_health};
use crate::formats::tar;
use crate::migration::{Archived, archived_by, await_that, formats, run_until};

/// In order. The captures take two commits.
pub const STEPS: [&str; 6] = ["folder", "keys", "entries", "entries", "converted", "ended"];
/// Where the external table is.
const DEPOT: &str = "/tmp/whatif-depot";
/// A deleted card, which version 0.4.0 kept in its table's bounds through a purge.
const ERASED: i64 = 4929173655018264;

fn archived(kind: &str) -> Result<Archived> {
    depot_of("0.4.0", kind)
}

pub fn depot_of(version: &str, kind: &str) -> Result<Archived> {
    fs::create_dir_all(DEPOT)?;
    let archived = archived_by(version, 9400, kind, &format!("--import-folder {DEPOT}"))?;
    lay_lake(archived.service.folder())?;
    Ok(archived)
}

/// Once, since other tests may be reading it. Every archive has the same rows there.
pub fn lay_lake(extracted: &Path) -> Result<()> {
    let (lake, staged) = (Path::new(DEPOT).join("lake"), tempfile::tempdir_in(DEPOT)?);
    fs::create_dir_all(&lake)?;
    fs::copy(extracted.join("outside/lake/fees.parquet"), staged.path().join("fees.parquet"))?;
    match fs::hard_link(staged.path().join("fees.parquet"), lake.join("fees.parquet")) {
        Err(error) if error.kind() != std::io::ErrorKind::AlreadyExists => Err(error.into()),
        _ => Ok(()),
    }
}

pub fn scalar(client: &mut Connection, question: &str) -> Result<String> {
    Ok(client.execute(question)?.scalar().unwrap_or("NULL").to_owned())
}

pub fn is_in_doubt(client: &mut Connection, capture: &str) -> Result<bool> {
    client.execute("SET undeclared = refuse")?;
    let outcome = client.run(&format!("SELECT * FROM {capture}"))?;
    client.execute("RESET undeclared")?;
    match outcome {
        Err(failure) if failure.to_string().contains("may have made them wrongly") => Ok(true),
        outcome => Ok(outcome.map(|_| false)?),
    }
}

/// Every answer is the released program's, only the captures that may be wrong are in doubt, and all can be built on.
fn check_whole(service: &Service) -> Result<()> {
    (0..service.node_count()).try_for_each(|node| await_health(service, node))?;
    bench::golden::run(service, &formats().join("depot.slt"))?;
    let client = &mut service.connect(service.node_count() - 1)?;
    for capture in ["revenue", "signed", "longest", "rates", "sales.worth", "orphan"] {
        assert!(!is_in_doubt(client, capture)?, "{capture}");
    }
    for capture in ["by_plan", "by_plan_signed", "scoped", "owed", "copy_1", "copy_45"] {
        assert!(is_in_doubt(client, capture)?, "{capture}");
    }
    client.execute("REFRESH CAPTURE by_plan, scoped, owed, longest")?;
    let afresh = "SELECT count(*) FROM whatif.captures WHERE refreshed LIKE 'afresh%'";
    assert_eq!(scalar(client, afresh)?, "4");
    assert!(!is_in_doubt(client, "by_plan")? && !is_in_doubt(client, "scoped")?);
    assert_eq!(scalar(client, "WHAT IF (UPDATE dues SET fee = fee * 2) SELECT * FROM owed")?, "44.50");
    check_is_built_on(service)
}

/// A refresh follows a change, the schedule goes on, and users have their rights.
pub fn check_is_built_on(service: &Service) -> Result<()> {
    let client = &mut service.connect(service.node_count() - 1)?;
    client.execute("DELETE FROM calls WHERE id = 11")?;
    client.execute("REFRESH CAPTURE by_plan")?;
    assert_eq!(scalar(client, "SELECT refreshed FROM whatif.captures WHERE name = 'by_plan'")?, "incrementally");
    assert_eq!(scalar(client, "SELECT sum(calls) FROM by_plan")?, "6007");
    // Its schedule goes on.
    client.execute("UPDATE plans SET rate = 1")?;
    await_answer(service, 0, "SELECT * FROM rates", "3.0000")?;
    let mut ada = crate::access::sign_in(service, "ada", Some("a long phrase")).map_err(anyhow::Error::msg)?;
    assert_eq!(scalar(&mut ada, "SELECT count(*) FROM autumn.revenue")?, "3");
    assert!(ada.run("SELECT * FROM calls")?.is_err());
    Ok(())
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
fn a_purge_takes_an_erased_number_out_of_the_bounds_that_were_stored() -> Result<()> {
    let Archived { service, .. } = &mut archived("alone")?;
    assert!(is_on_disk(service, ERASED));
    service.restart(0)?;
    let client = &mut service.connect(0)?;
    client.execute("CREATE CAPTURE held AS SELECT sum(card) FROM cards ALLOW (DELETE FROM cards)")?;
    client.execute("PURGE TABLE cards")?;
    await_that(service, |service| !is_on_disk(service, ERASED))?;
    assert_eq!(scalar(client, "SELECT count(*) FROM cards WHERE card >= 4000000000000299")?, "2");
    Ok(())
}

pub fn restored(nodes: usize, extracted: &Path, archive: &str) -> Result<Service> {
    let mut service = Service::start(WHATIF, nodes)?;
    fs::create_dir_all(DEPOT)?;
    for node in 0..nodes {
        service.set_flag(node, "--backup-folder", &extracted.to_string_lossy());
        service.set_flag(node, "--import-folder", DEPOT);
        service.restart(node)?;
        service.connect(node)?;
    }
    let mut client = service.connect(0)?;
    client.execute("SET unreachable_timeout = '60s'")?;
    client.execute(&format!("RESTORE FROM '{}'", extracted.join(archive).display()))?;
    Ok(service)
}

#[test]
fn a_backup_is_restored_with_the_same_doubts() -> Result<()> {
    let folder = tempfile::tempdir()?;
    tar("--extract", &formats().join("0.4.0-voters.tar.gz"), folder.path())?;
    let service = restored(1, folder.path(), "outside/archive")?;
    lay_lake(folder.path())?;
    // The archive takes further backups, which share its files.
    let again = format!("BACKUP TO '{}'", folder.path().join("outside/archive").display());
    service.connect(0)?.execute(&again)?;
    check_whole(&service)
}

/// Version 0.4.0 made the archive after `earlier-keys.sql`.
#[test]
fn a_restored_view_shows_no_other_column_though_the_restoring_node_dies() -> Result<()> {
    let folder = tempfile::tempdir()?;
    tar("--extract", &formats().join("earlier-keys-backup.tar.gz"), folder.path())?;
    let mut service = Service::start(WHATIF, 1)?;
    service.set_flag(0, "--backup-folder", &folder.path().to_string_lossy());
    service.restart_with(0, &[("FAILPOINTS", "commit::swapped=return;migrate::calls=return")])?;
    assert!(service.connect(0)?.execute(&format!("RESTORE FROM '{}'", folder.path().display())).is_err());
    service.restart_with(0, &[("FAILPOINTS", "migrate::calls=return")])?;
    assert_eq!(service.connect(0)?.run("TABLE of_pairs")?.unwrap_err().code, "55000");
    service.restart_with(0, &[("FAILPOINTS", "")])?;
    let client = &mut service.connect(0)?;
    crate::governing::eventually("it is migrated", || client.execute("TABLE of_pairs").is_ok());
    assert_eq!(scalar(client, "TABLE of_pairs")?, "100");
    Ok(())
}

/// Version 0.4.0 made the folder from `wrong-sums.sql`, and then answered 5748012.
#[test]
fn sums_that_a_refresh_stored_wrongly_are_not_shown() -> Result<()> {
    let check = |service: &Service| {
        let client = &mut service.connect(0)?;
        for capture in ["fees", "signed"] {
            assert_eq!(scalar(client, &format!("SELECT sum FROM {capture} WHERE plan = 0"))?, "5752788");
        }
        anyhow::Ok(())
    };
    let mut service = Service::start(WHATIF, 1)?;
    service.wipe(0)?;
    fs::create_dir(service.data(0))?;
    tar("--extract", &formats().join("wrong-sums.tar.gz"), service.data(0))?;
    service.restart(0)?;
    check(&service)?;

    let restored = restored(1, service.data(0), "archive")?;
    check(&restored)?;
    restored.connect(0)?.execute("REFRESH CAPTURE fees, signed")?;
    assert!(!is_in_doubt(&mut restored.connect(0)?, "fees")?);
    check(&restored)
}

/// Version 0.4.0 made the folder from `doubted.sql`.
#[test]
fn a_doubt_is_listed_and_ends_only_by_a_refresh_or_an_acceptance() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    service.wipe(0)?;
    fs::create_dir(service.data(0))?;
    tar("--extract", &formats().join("doubted.tar.gz"), service.data(0))?;
    service.set_flag(0, "--import-folder", "/tmp");
    service.restart(0)?;
    let listed = "SELECT string_agg(name, ' ' ORDER BY name) FROM whatif.captures WHERE reason LIKE 'in doubt%'";
    // A schedule waits neither for its period nor for a write.
    await_answer(&service, 0, listed, "of_delta of_renamed of_replaced of_uncommitted of_versions")?;
    let client = &mut service.connect(0)?;
    assert!(!is_in_doubt(client, "scheduled")?);
    for table in ["uncommitted", "renamed", "versions", "delta"] {
        for statement in ["TABLE of_#", "ALTER CAPTURE of_# ALLOW (DELETE FROM #)"] {
            let failure = client.run(&statement.replace('#', table))?.expect_err("its pin is as wrong as its terms");
            assert!(failure.to_string().contains("may have been misread"), "{failure}");
        }
    }
    assert!(client.run("TABLE of_replaced")?.is_err());
    client.execute("ALTER CAPTURE of_replaced ACCEPT")?;
    assert_eq!(scalar(client, "WHAT IF (UPDATE replaced SET amount = amount * 2) TABLE of_replaced")?, "60");
    assert_eq!(scalar(client, listed)?, "of_delta of_renamed of_uncommitted of_versions");
    Ok(())
}

/// See `bound-otherwise.sql`.
#[test]
fn a_capture_that_was_bound_otherwise_is_in_doubt_though_0_5_has_trusted_it() -> Result<()> {
    let script = formats().join("bound-otherwise.slt");
    let mut service = Service::start(WHATIF, 1)?;
    service.wipe(0)?;
    fs::create_dir(service.data(0))?;
    tar("--extract", &formats().join("bound-otherwise.tar.gz"), service.data(0))?;
    service.restart(0)?;
    assert!(!is_in_doubt(&mut service.connect(0)?, "accepted")?);
    bench::golden::run(&service, &script)?;
    for archive in ["archive-0.4", "archive-0.5"] {
        bench::golden::run(&restored(1, service.data(0), archive)?, &script)?;
    }
    Ok(())
}
