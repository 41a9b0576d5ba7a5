//! The catalog's voters, which the nodes run themselves, as child processes.
//!
//! Raft assumes that a voter remembers what it has promised. One whose disk was wiped, or put back from
//! a backup, does not, and an old disk looks just like a current one. So no voter that has stopped is
//! trusted. While the others have a leader, it *rests*: the leader removes its seat, adds the node again
//! as a learner with an empty folder, and promotes it when it has caught up (`leader`). Only when there
//! is no quorum without the resting voters do some of them resume, best log first (`resume`).
//!
//! Every node keeps a roster of the voters, which it gets from its seeds at first and from the voters later.

mod leader;
mod log;
mod process;
mod resume;
mod roster;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use self::leader::Leader;
use self::process::{Process, Start};
use self::roster::{Member, Question, Report, Roster, Seat, Standing};
use crate::address::Address;
use crate::catalog::Voting;
use crate::catalog::etcd::Clients;
use crate::disk::blocking;
use crate::grpc::Links;
use crate::placement::{Map, turn_of_all};
use crate::{Error, Peering, Result};

pub(crate) const FOLDER: &str = "voter";
/// How long a node or its etcd may take to say how it is.
const REPORT_WITHIN: Duration = Duration::from_secs(2);
const BUSY_ROUND_EVERY: Duration = Duration::from_millis(100);
const CALM_ROUND_EVERY: Duration = Duration::from_secs(1);
const ROSTER_CHECK_EVERY: Duration = Duration::from_secs(60);
/// An etcd that exits so many times without ever finding a leader has a damaged folder.
const FAILED_STARTS_MAX: u32 = 3;

/// This node's part in the catalog, if any, and what it knows of the others'.
pub(crate) struct Voter {
    peering: Peering,
    address: Address,
    folder: PathBuf,
    links: Arc<Links>,
    clients: Clients,
    /// Whether the node's folder has belonged to a cluster.
    has_history: bool,
    known: Mutex<Known>,
    process: tokio::sync::Mutex<Option<Process>>,
    doubted: Notify,
}

#[derive(Default)]
struct Known {
    standing: Standing,
    roster: Roster,
    map: Option<Arc<Map>>,
    /// The nodes that have asked for a report, and whether they were new. Not kept once there is a map.
    callers: BTreeMap<String, bool>,
    failed_starts: u32,
}

impl Voter {
    pub fn open(data: &Path, peering: &Peering, links: Arc<Links>, has_history: bool) -> Result<Arc<Voter>> {
        let folder = data.join(FOLDER);
        process::prepare(&folder, links.tls.as_ref())?;
        let (standing, roster) = (stopped(&folder), Roster::read(&folder));
        Ok(Arc::new(Voter {
            peering: peering.clone(),
            address: peering.address.parse()?,
            clients: Clients::new(links.tls.clone()),
            known: Mutex::new(Known { standing, roster, ..Known::default() }),
            process: tokio::sync::Mutex::default(),
            doubted: Notify::new(),
            folder,
            links,
            has_history,
        }))
    }

    pub fn catalog_urls(&self) -> Vec<String> {
        let known = self.known.lock();
        let addresses = known.roster.voters().filter_map(|seat| seat.address.parse::<Address>().ok());
        addresses.map(|address| self.links.url(address.catalog())).collect()
    }

    pub fn voting(&self) -> Voting {
        let known = self.known.lock();
        let votes = |seat: &Seat| seat.is_filled_by(known.standing);
        Voting { voters: known.roster.voters().count(), votes_here: known.roster.voters().any(votes) }
    }

    pub fn follow(&self, map: &Arc<Map>) {
        let mut known = self.known.lock();
        known.map = Some(map.clone());
        known.callers.clear();
        // Seats change when nodes do, and a roster that is never in doubt could come to list only the dead.
        self.doubt_roster();
    }

    /// Has the roster checked soon, because a voter on it did not answer.
    pub fn doubt_roster(&self) {
        self.doubted.notify_one();
    }

    pub async fn stop(&self) {
        if let Some(process) = self.process.lock().await.take() {
            process.stop().await;
        }
    }

    pub async fn answer(&self, question: Question) -> Report {
        match question {
            Question::Report { from, is_new } => {
                let would_found = self.would_found();
                let mut known = self.known.lock();
                let is_news = known.map.is_none() && known.callers.insert(from.clone(), is_new) != Some(is_new);
                if is_news && would_found && !is_new {
                    tracing::warn!(node = from, "no cluster is founded, since that node knows of an earlier one");
                }
            }
            Question::Enlist(roster) => {
                if let Err(error) = self.enlist(roster).await {
                    tracing::warn!(%error, "this node could not become a voter");
                }
            }
        }
        let known = self.known.lock();
        Report { standing: known.standing, roster: known.roster.clone() }
    }

    pub async fn run(self: Arc<Self>) {
        let (mut leader, mut leaderless_since) = (Leader::default(), None);
        loop {
            let busy = self.round(&mut leader, &mut leaderless_since).await;
            let busy = busy.inspect_err(|error| tracing::warn!(%error, "tending the catalog failed")).unwrap_or(false);
            let (standing, nodes) = {
                let known = self.known.lock();
                (known.standing, known.map.as_ref().map(|map| map.members.len()))
            };
            if standing == Standing::Idle {
                // Every node may be in doubt at once, and all ask the same few.
                sleep(BUSY_ROUND_EVERY.max(turn_of_all(nodes.unwrap_or(self.peering.founders)))).await;
                // Founding waits for the steward to see a full roster, and any node may be steward.
                if nodes.is_some() {
                    let _ = timeout(ROSTER_CHECK_EVERY, self.doubted.notified()).await;
                }
            } else {
                sleep(if busy { BUSY_ROUND_EVERY } else { CALM_ROUND_EVERY }).await;
            }
        }
    }

    /// Tells whether something is under way that is worth looking at again soon.
    async fn round(&self, leader: &mut Leader, leaderless_since: &mut Option<Instant>) -> Result<bool> {
        let leads = self.observe().await?;
        let standing = self.known.lock().standing;
        if leads {
            *leaderless_since = None;
            return leader.tend(self).await;
        }
        *leader = Leader::default();
        if matches!(standing, Standing::Running { has_leader: true, .. }) {
            *leaderless_since = None;
            return Ok(!self.voting().votes_here);
        }
        if standing == Standing::Idle && self.ask_one_voter().await? {
            return Ok(false);
        }
        let (roster, reports) = self.survey().await?;
        let is_led = reports.values().any(Report::has_leader);
        *leaderless_since = leaderless_since.or(Some(Instant::now())).filter(|_| !is_led);

        let mut process = self.process.lock().await;
        if self.known.lock().standing != standing {
            return Ok(true);
        }
        match standing {
            Standing::Resting(member, _) | Standing::Running { member: Some(member), .. }
                if is_led && roster.seats.iter().all(|seat| seat.member != member) =>
            {
                tracing::info!("this node's voter has been replaced");
                self.discard(&mut process).await?;
            }
            Standing::Idle | Standing::Resting(..) if self.may_found() => {
                tracing::info!(nodes = self.peering.founders, "founding the cluster");
                self.discard(&mut process).await?;
                self.start(&mut process, Start::Found, None)?;
            }
            Standing::Resting(member, _) if !is_led => {
                let standings = reports.into_iter().map(|(address, report)| (address, report.standing)).collect();
                let waited = leaderless_since.map_or(Duration::ZERO, |since| since.elapsed());
                if resume::may_resume(member, &roster, &standings, waited) {
                    tracing::info!("the catalog has no quorum, so this node's voter resumes from its disk");
                    self.start(&mut process, Start::Resume, Some(member))?;
                }
            }
            _ => {}
        }
        Ok(true)
    }

    /// Brings the standing up to date with this node's etcd, and tells whether that leads.
    async fn observe(&self) -> Result<bool> {
        let mut process = self.process.lock().await;
        let Some(running) = process.as_ref() else { return Ok(false) };
        if running.has_exited() {
            tracing::warn!(log = %process::log_file(&self.folder).display(), "this node's voter has exited");
            *process = None;
            let folder = self.folder.clone();
            let standing = blocking(move || Ok(stopped(&folder))).await?;
            let mut known = self.known.lock();
            known.failed_starts += 1;
            known.standing = if known.failed_starts < FAILED_STARTS_MAX { standing } else { Standing::Idle };
            return Ok(false);
        }
        let status = self.with_own_etcd(REPORT_WITHIN, async |mut etcd| etcd.status().await).await.ok();
        let (own, leader) = status.map_or((None, 0), |it| (it.header().map(|header| header.member_id()), it.leader()));
        {
            let known = &mut *self.known.lock();
            if let Standing::Running { member, has_leader } = &mut known.standing {
                (*member, *has_leader) = (own.or(*member), leader != 0);
            }
            if leader != 0 {
                known.failed_starts = 0;
            }
        }
        // A learner refuses to list the members.
        if leader != 0
            && let Ok(roster) = self.read_roster().await
        {
            self.adopt(roster).await?;
        }
        Ok(own == Some(leader))
    }

    async fn read_roster(&self) -> Result<Roster> {
        self.with_own_etcd(REPORT_WITHIN, async |mut etcd| {
            let as_of = etcd.status().await?.raft_applied_index();
            let seat = |member: &etcd_client::Member| {
                let address = Address::of_raft_url(member.peer_urls().first()?)?.to_string();
                Some(Seat { member: member.id(), address, learner: member.is_learner() })
            };
            Ok(Roster { as_of, seats: etcd.member_list().await?.members().iter().filter_map(seat).collect() })
        })
        .await
    }

    async fn with_own_etcd<T, F: Future<Output = Result<T, etcd_client::Error>>>(
        &self,
        within: Duration,
        call: impl FnOnce(etcd_client::Client) -> F,
    ) -> Result<T> {
        let url = self.links.url(self.address.catalog());
        let called = timeout(within, async { call(self.clients.get(&url).await?).await }).await;
        let failed = |cause: String| Error::Unreachable(format!("this node's voter: {cause}"));
        called.map_err(|error| failed(error.to_string()))?.map_err(|error| failed(error.to_string()))
    }

    fn is_new(&self) -> bool {
        !self.has_history && self.known.lock().roster.seats.is_empty()
    }

    fn would_found(&self) -> bool {
        self.is_new() && self.peering.seeds.first() == Some(&self.peering.address)
    }

    /// A first seed with an empty folder may just have been wiped, so every founder must be as new as it is.
    fn may_found(&self) -> bool {
        let is_first = self.would_found();
        let callers = &self.known.lock().callers;
        is_first && callers.len() >= self.peering.founders && callers.values().all(|&is_new| is_new)
    }

    async fn enlist(&self, roster: Roster) -> Result<()> {
        let mut process = self.process.lock().await;
        let seat = roster.seats.iter().find(|seat| seat.learner && seat.address == self.peering.address);
        let member = seat.ok_or_else(|| Error::Invalid("the roster has no seat for it".into()))?.member;
        // A request that was held up must not wipe the log of a later seat.
        let is_later = |known: &Roster| known.as_of > roster.as_of && !seat.is_some_and(|it| known.seats.contains(it));
        if process.is_some() || is_later(&self.known.lock().roster) {
            return Err(Error::Invalid("it is a voter already, or the request is stale".into()));
        }
        tracing::info!("this node joins the catalog as a learner");
        self.adopt(roster.clone()).await?;
        self.discard(&mut process).await?;
        self.start(&mut process, Start::Join(&roster), Some(member))?;
        self.doubted.notify_one();
        Ok(())
    }

    fn start(&self, process: &mut Option<Process>, start: Start, member: Option<Member>) -> Result<()> {
        *process = Some(Process::start(&self.folder, &self.address, &self.links, start)?);
        self.known.lock().standing = Standing::Running { member, has_leader: false };
        Ok(())
    }

    async fn discard(&self, process: &mut Option<Process>) -> Result<()> {
        self.known.lock().standing = Standing::Idle;
        if let Some(process) = process.take() {
            process.stop().await;
        }
        let folder = self.folder.clone();
        blocking(move || process::discard(&folder)).await
    }
}

/// The standing of a voter whose etcd is not running.
fn stopped(folder: &Path) -> Standing {
    log::read_end(&process::log_folder(folder)).map_or(Standing::Idle, |(member, end)| Standing::Resting(member, end))
}
