//! `whatif cluster recover`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use cluster::{Changes, Incomplete, Recovered, Remote, Sacrifice};
use tokio::time::{Instant, sleep};

/// How long the node that is asked may take to follow the catalog.
const FOLLOWS_WITHIN: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(200);
const ACCEPTED: &str =
    "The nodes now accept the catalog as it is. Changes that it lacks are given up, and their files will be deleted.";

#[derive(clap::Args)]
pub struct RecoverFlags {
    #[command(flatten)]
    catalog: Catalog,
    /// The folder with the cluster's credentials
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// If an earlier recovery has left two catalogs, a node of the one whose changes are to be given up. Repeat it for a third
    // Lets a recovery go on where two catalogs may each have acknowledged changes. Off, since it destroys one side's.
    // Give it only after the command has refused for that reason. There is no gain to measure. See
    // journal/bugs/recover_through_a_cut_off_minority_wins.md.
    #[arg(long, value_name = "HOST:PORT", requires = "via")]
    give_up: Vec<String>,
    /// Give that side up even if tables or captures of the one to keep have files that no node has
    // Off, since the side to give up may have the only readable version of those. Give it only after the command has
    // listed them, if you can do without them. There is no gain to measure. See
    // journal/bugs/voters_log_that_nobody_can_ask_names_deleted_files.md.
    #[arg(long, requires = "give_up")]
    even_if_unreadable: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Catalog {
    /// The peer address of a node that runs on its own disk. Start all that are left first
    #[arg(long, value_name = "HOST:PORT")]
    via: Option<String>,
    /// Your own etcd, after you have restored it
    #[arg(long, value_name = "URL")]
    etcd: Option<String>,
    /// The folder of a stopped node that runs alone, after you have restored its catalog.redb
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
}

pub async fn recover(flags: &RecoverFlags) -> Result<()> {
    let credentials = flags.credentials.as_deref();
    match &flags.catalog {
        Catalog { via: Some(node), .. } => {
            let sacrifice = Sacrifice { sides: flags.give_up.clone(), unreadable_names: flags.even_if_unreadable };
            return recover_voters(&Remote::new(node, credentials)?, sacrifice).await;
        }
        Catalog { etcd: Some(url), .. } => cluster::recover_own_etcd(url, credentials).await?,
        Catalog { data, .. } => {
            cluster::recover_lone_node(data.as_ref().expect("one of the three is required")).await?
        }
    }
    println!("{ACCEPTED}");
    Ok(())
}

async fn recover_voters(node: &Remote, sacrifice: Sacrifice) -> Result<()> {
    if node.health().await.is_ok() {
        println!("The catalog works, so nothing was changed.");
        return report_files(node).await;
    }
    match node.recover(sacrifice).await? {
        Recovered::ByItself => println!("The catalog's voters have a leader, so nothing was changed."),
        Recovered::Accepted => println!("{ACCEPTED}"),
        Recovered::Refused(Incomplete { lost, silent, .. }) => {
            let silent = Vec::from_iter(silent).join(", ");
            let start = if silent.is_empty() { silent } else { format!(" Start {silent}, and run this again.") };
            bail!(
                "no side was given up, since the one to keep has files that no node which answered has, in:\n{}The other \
                 side may have the only version of these that can be read.{start} To keep that side, run the command \
                 through it. To do without these, add `--even-if-unreadable`",
                listed(&lost)
            );
        }
        Recovered::Refounded { from, lost_voters, changes } => {
            println!("The catalog goes on from the log of {from}.");
            if !lost_voters.is_empty() {
                println!(
                    "These voters were given up: {}. Start or retire those of their nodes that are down.",
                    lost_voters.join(", ")
                );
            }
            println!(
                "{}",
                match changes {
                    Changes::AllKept =>
                        "It has every change that was acknowledged, unless those voters are only cut off and have gone on, or \
                         disks that are left were put back from backups.",
                    Changes::NoneKnownLost =>
                        "No node knows of a change that it lacks, but the lost voters may have had later ones.",
                    Changes::SomeLost =>
                        "It LACKS the latest changes that were acknowledged. Look at what your last writes made.",
                }
            );
            report_files(node).await?;
            await_voters(node).await;
            return Ok(());
        }
    }
    report_files(node).await
}

/// A recovered catalog has one voter and adds the others in turn. Until it has three, the loss of any stops it again.
async fn await_voters(node: &Remote) {
    let deadline = Instant::now() + FOLLOWS_WITHIN;
    while !node.health().await.is_ok_and(|health| health.has_all_voters_that_it_can()) {
        if Instant::now() >= deadline {
            return println!("The catalog still lacks voters. Stop no node until whatif.health has no missing_voters.");
        }
        sleep(POLL).await;
    }
}

/// One to a line.
fn listed(names: &[String]) -> String {
    let names = BTreeSet::from_iter(names.iter().map(|name| session::spoken_name(name)));
    names.iter().map(|name| format!("  {name}\n")).collect()
}

async fn report_files(node: &Remote) -> Result<()> {
    let deadline = Instant::now() + FOLLOWS_WITHIN;
    let Incomplete { lost, silent, unsure } = loop {
        let found = node.incomplete_names().await;
        if found.as_ref().is_ok_and(|found| found.unsure.is_empty()) || Instant::now() >= deadline {
            break found?;
        }
        sleep(POLL).await;
    };
    if lost.is_empty() && unsure.is_empty() {
        println!("Every file is on a node that is up.");
    }
    if !unsure.is_empty() {
        println!(
            "These have files on a node that has yet to join, or cannot read them. Keep them, and run this again:"
        );
        print!("{}", listed(&unsure));
    }
    if !lost.is_empty() {
        if silent.is_empty() {
            println!(
                "These have files that no node has. Unless an earlier disk returns, drop them and make them again:"
            );
        } else {
            println!(
                "These have files that no node which answered has. Start {}, and run this again. Only if all of those \
                 are gone for good, drop them and make them again:",
                Vec::from_iter(silent).join(", ")
            );
        }
        print!("{}", listed(&lost));
    }
    Ok(())
}
