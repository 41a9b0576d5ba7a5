//! What a voter's database needs and etcd does not see to: room, and a check for damage.
//!
//! etcd keeps every value that a key ever had until it is compacted. When that fills its quota it raises an alarm, and
//! refuses all transactions until someone has shrunk its file and disarmed it.
//!
//! It also checks its log but not its database, and a leader hands that to every new voter. Nodes do not believe a
//! damaged answer (`catalog::trust`), but the damage must not spread. So each voter compares its keys with the others',
//! and gives way to a successor if a quorum agrees on a sound catalog that differs from its own.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use etcd_client::{AlarmAction, AlarmOptions, AlarmType, CompactionOptions, GetOptions};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::catalog::{RESPONSE_BYTES_MAX, ROOT, unrooted};
use super::voter::Voter;
use crate::Result;
use crate::catalog::Outcome;
use crate::catalog::ledger::{Audit, strip_checksums};
use crate::voters::discovery::REPORT_WITHIN;
use crate::voters::membership::VoterState;

const ROUND_EVERY: Duration = Duration::from_secs(1);
/// How much history is kept. Only the comparison reads any.
const ROUNDS_KEPT: usize = 3;
const ROUNDS_BETWEEN_COMPARISONS: u64 = 5;
const DEFRAGMENT_WITHIN: Duration = Duration::from_secs(120);

impl Voter {
    pub async fn keep_up_database(self: Arc<Self>) {
        let mut revisions = VecDeque::new();
        let mut has_differed = false;
        for round in 1u64.. {
            sleep(ROUND_EVERY).await;
            if !matches!(self.known.lock().state, VoterState::Running { has_leader: true, .. }) {
                revisions.clear();
                continue;
            }
            // The last round's, which the others have reached too.
            if let Some(&revision) = revisions.back().filter(|_| round.is_multiple_of(ROUNDS_BETWEEN_COMPARISONS)) {
                let differs = self.differs_from_a_quorum(revision).await;
                if std::mem::replace(&mut has_differed, differs) && differs {
                    tracing::error!("this node's voter has a damaged database, and gives way to a new one");
                    has_differed = false;
                    if let Err(error) = self.discard(&mut *self.process.lock().await).await {
                        tracing::warn!(%error, "the damaged database could not be put aside");
                    }
                    continue;
                }
            }
            if let Err(error) = self.make_room(&mut revisions).await {
                tracing::debug!(%error, "the catalog's history was not compacted");
            }
        }
    }

    /// `revisions` are those of the last rounds.
    async fn make_room(&self, revisions: &mut VecDeque<i64>) -> Result<()> {
        let status = self.with_own_etcd(REPORT_WITHIN, async |mut etcd| etcd.status().await).await?;
        let Some(header) = status.header() else { return Ok(()) };
        // The status lists the alarms.
        if !status.errors().is_empty() {
            self.clear_quota_alarms(header.revision()).await?;
        }
        revisions.push_back(header.revision());
        if revisions.len() > ROUNDS_KEPT
            && let Some(oldest) = revisions.pop_front()
            && status.leader() == header.member_id()
        {
            self.with_own_etcd(REPORT_WITHIN, async |mut etcd| etcd.compact(oldest, None).await).await?;
        }
        Ok(())
    }

    /// A voter whose file is still too large afterwards raises the alarm again, and so comes here too.
    async fn clear_quota_alarms(&self, revision: i64) -> Result<()> {
        let list = async |mut etcd: etcd_client::Client| etcd.alarm(AlarmAction::Get, AlarmType::Nospace, None).await;
        let listed = self.with_own_etcd(REPORT_WITHIN, list).await?;
        let alarms: Vec<_> = listed.alarms().iter().filter(|alarm| alarm.alarm() == AlarmType::Nospace).collect();
        if alarms.is_empty() {
            return Ok(());
        }
        tracing::warn!("the catalog's history has filled its quota, so it is compacted and its file is shrunk");
        self.with_own_etcd(DEFRAGMENT_WITHIN, async |mut etcd| {
            // It is refused if another voter has done it.
            drop(etcd.compact(revision, Some(CompactionOptions::new().with_physical())).await);
            etcd.defragment().await?;
            for alarm in alarms {
                let mut options = AlarmOptions::new();
                options.with_member(alarm.member_id());
                etcd.alarm(AlarmAction::Deactivate, AlarmType::Nospace, Some(options)).await?;
            }
            Ok(())
        })
        .await
    }

    async fn differs_from_a_quorum(&self, revision: i64) -> bool {
        let own_url = self.host.connections.url(self.host.address.catalog());
        let mut others = self.catalog_urls();
        let quorum = others.len() / 2 + 1;
        others.retain(|url| *url != own_url);
        let Some(neighbour) = others.get(revision as usize % others.len().max(1)) else { return false };
        let Some(own) = self.read_all(&own_url, revision).await else { return false };
        if self.read_all(neighbour, revision).await.is_some_and(|theirs| theirs.found == own.found) {
            return false;
        }
        let answers = join_all(others.iter().map(|url| self.read_all(url, revision))).await;
        let differing: Vec<_> = answers.into_iter().flatten().filter(|theirs| theirs.found != own.found).collect();
        let is_agreed = |one: &&Outcome| differing.iter().filter(|other| other.found == one.found).count() >= quorum;
        differing.iter().find(is_agreed).cloned().is_some_and(|mut agreed| {
            strip_checksums(&mut agreed).is_ok() && Audit::of(&agreed).is_ok_and(|audit| audit.is_whole())
        })
    }

    /// What one voter's database has.
    async fn read_all(&self, url: &str, revision: i64) -> Option<Outcome> {
        let options = GetOptions::new().with_prefix().with_serializable().with_revision(revision);
        let reading = async {
            let client = self.host.clients.get(url).await?;
            client.kv_client().max_decoding_message_size(RESPONSE_BYTES_MAX).get(ROOT, Some(options)).await
        };
        let pairs = timeout(REPORT_WITHIN, reading).await.ok()?.ok()?.take_kvs();
        Some(Outcome { revision: revision as u64, count: 0, found: pairs.into_iter().map(unrooted).collect() })
    }
}
