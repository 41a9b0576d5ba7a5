//! The storage quota: how much an analyst's tables may take.
//!
//! Two things count. One is what the catalog lists: the tables that the role owns, with the versions that captures pin. The
//! other is what sessions have staged and not committed, which includes their temporary tables. Each node knows that for
//! its own sessions, and a load asks them all, so that many connections give no more room than one.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use cluster::Cluster;
use exact::{Code, Error, Result};
use language::is_temporary;
use parking_lot::Mutex;
use tables::{Entry, Relation, Transaction, decode, encode};

use crate::call::Call;
use crate::settings::{Quotas, show_bytes};
use crate::user::Role;

const TOPIC: &str = "staged";
/// How long a load goes by one survey.
const SURVEY_LIFE: Duration = Duration::from_millis(500);
/// How many things a role with a quota may own. Even without rows, every node keeps each in memory.
const ENTRIES_MAX: usize = 2000;

/// The counters of what this node's sessions have staged, each with the role whose quota it counts against.
#[derive(Default)]
pub struct StagedBytes(Mutex<Vec<(String, Weak<AtomicU64>)>>);

impl StagedBytes {
    /// This node's, which from now on answers other nodes' surveys.
    pub fn serve(cluster: &Cluster) -> Arc<StagedBytes> {
        let staged = Arc::new(StagedBytes::default());
        let asked = staged.clone();
        cluster.on_broadcast(TOPIC, move |role| Some(encode(&asked.of(&decode::<String>(role).ok()?))));
        staged
    }

    fn register(&self, role: &str, counter: &Arc<AtomicU64>) {
        let new = (role.to_owned(), Arc::downgrade(counter));
        let mut counters = self.0.lock();
        counters.retain(|(role, counter)| counter.strong_count() > 0 && !(*role == new.0 && counter.ptr_eq(&new.1)));
        counters.push(new);
    }

    fn of(&self, role: &str) -> u64 {
        let counters = self.0.lock();
        let own = counters.iter().filter(|(owner, _)| owner == role).filter_map(|(_, counter)| counter.upgrade());
        own.map(|counter| counter.load(Ordering::Relaxed)).sum()
    }
}

/// What one load may still stage.
pub struct Allowance {
    cluster: Cluster,
    transaction: Arc<Transaction>,
    owner: String,
    quota_bytes: u64,
    /// Of the files in whose place the load's own come.
    replaced_bytes: u64,
    /// Of the write that the load belongs to.
    staged_bytes: Arc<AtomicU64>,
    /// When the last survey was, and what has been used since it began, with what it found.
    used: Mutex<Option<(Instant, u64)>>,
}

impl Allowance {
    /// For a load into this table. Absent if there is no limit, as for an administrator's table or statement.
    pub async fn of(call: &Call, table: &Entry, replaced_bytes: u64) -> Result<Option<Allowance>> {
        let staged_bytes = call.transaction.staged_bytes(&table.table.name);
        let allowance = Allowance::of_role(call, &table.owner).await?;
        // A temporary table keeps its old files.
        let replaced_bytes = if is_temporary(&table.table.name) { 0 } else { replaced_bytes };
        Ok(allowance.map(|allowance| {
            call.staged_bytes.register(&table.owner, &staged_bytes);
            Allowance { replaced_bytes, staged_bytes, ..allowance }
        }))
    }

    /// Fails unless a role has room to become the owner of one more thing, whose files have this size.
    pub async fn check_has_room(call: &Call, role: &str, bytes: u64) -> Result<()> {
        let Some(allowance) = Allowance::of_role(call, role).await? else { return Ok(()) };
        let owned = call.transaction.entries().await?.into_iter().filter(|entry| entry.owner == role);
        let owned: Vec<_> = owned.collect();
        if owned.len() >= ENTRIES_MAX {
            let message = format!("{role} already owns {ENTRIES_MAX} tables, views, captures and scenarios");
            return Err(Error::new(Code::LIMIT_EXCEEDED, message));
        }
        let texts = owned.iter().filter_map(|entry| entry.scenario_text().or(entry.view().map(|view| &*view.query)));
        // A load counts these itself, and knows which of them its transaction has given up.
        let tables = owned.iter().filter(|entry| entry.version().is_some() && bytes > 0);
        let stored_bytes = Relation::bytes_of(tables.flat_map(|entry| &entry.relations));
        allowance.check(bytes + stored_bytes + texts.map(|text| text.len() as u64).sum::<u64>())
    }

    async fn of_role(call: &Call, owner: &str) -> Result<Option<Allowance>> {
        let cluster = &call.dataflow.cluster;
        if call.user.is_administrator || owner == tables::ADMINISTRATOR {
            return Ok(None);
        }
        let quota_bytes = match <Role>::find(cluster, owner).await? {
            Some(role) if role.is_administrator => None,
            Some(role) => role.quotas.storage_bytes(),
            None => Quotas::default().storage_bytes(),
        };
        Ok(quota_bytes.map(|quota_bytes| Allowance {
            cluster: cluster.clone(),
            transaction: call.transaction.clone(),
            owner: owner.to_owned(),
            quota_bytes,
            replaced_bytes: 0,
            staged_bytes: Arc::default(),
            used: Mutex::default(),
        }))
    }

    /// To be called before a file of this size is staged.
    pub async fn spend(&self, bytes: u64) -> Result<()> {
        let known = self.used.lock().filter(|(surveyed_at, _)| surveyed_at.elapsed() < SURVEY_LIFE);
        let (surveyed_at, used) = match known {
            Some(known) => known,
            None => (Instant::now(), self.survey().await?),
        };
        self.check(used + bytes)?;
        self.staged_bytes.fetch_add(bytes, Ordering::Relaxed);
        *self.used.lock() = Some((surveyed_at, used + bytes));
        Ok(())
    }

    /// To be called when all files are staged. Of loads that ran side by side, the last sees what all have taken.
    pub async fn settle(&self) -> Result<()> {
        self.check(self.survey().await?)
    }

    async fn survey(&self) -> Result<u64> {
        // In this order, what is committed meanwhile counts twice rather than not at all.
        let replies = self.cluster.broadcast(TOPIC, encode(&self.owner)).await;
        let staged: u64 = replies.into_iter().filter_map(|(_, reply)| decode::<u64>(&reply?).ok()).sum();
        Ok(staged + self.committed_bytes().await?)
    }

    /// Without the files that the load's own transaction has given up.
    async fn committed_bytes(&self) -> Result<u64> {
        let now = Transaction::reading(&self.cluster);
        let changes = self.transaction.changes();
        let kept = changes.values().flatten().flat_map(|entry| &entry.relations).flat_map(|relation| relation.files());
        let kept: HashSet<_> = kept.map(|file| file.segment).collect();
        let mut bytes = 0;
        for entry in now.entries().await?.iter().filter(|entry| entry.owner == self.owner) {
            let Some(version) = entry.version().filter(|_| entry.external().is_none()) else { continue };
            let mut files = entry.relations[0].files().to_vec();
            files.retain(|file| !changes.contains_key(&entry.table.name) || kept.contains(&file.segment));
            let current = Arc::new(entry.relations[0].with_files(files));
            let pinned = now.pinned_versions(version.table).await?;
            bytes += Relation::bytes_of(pinned.iter().flat_map(|found| &found.entry.relations).chain([&current]));
        }
        Ok(bytes)
    }

    fn check(&self, used_bytes: u64) -> Result<()> {
        if used_bytes.saturating_sub(self.replaced_bytes) <= self.quota_bytes {
            return Ok(());
        }
        let Allowance { owner, .. } = self;
        let message = format!("the tables of {owner} would pass their quota of {}", show_bytes(self.quota_bytes));
        Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint(
            "Drop a table. Temporary ones count, and give their space back when a session has none left. \
             An administrator can allow more: ALTER USER … SET storage_quota = '…'.",
        ))
    }
}
