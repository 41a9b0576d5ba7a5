//! Rows that an exchange has brought to this node, for as long as their plan runs.
//!
//! They have one copy, of which the catalog knows nothing: if it is lost, the coordinator has it made again. They are
//! encoded like terms, and stay in memory unless the node's share for them is full. Only then do they need a disk. None
//! are dropped before the last of the plan's is, not even a relay's, since they are what a loss is made good from.
//!
//! The coordinator holds a [`Lease`], which tells all nodes now and then that the plan still runs, and at last that it has
//! ended. A node that hears neither drops the rows after a while. The lease also tells which queries have been given up:
//! left to itself, datafusion-distributed may keep their tasks, and the permits that those hold, for ten minutes.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cluster::{Cluster, Shard};
use exact::{Code, Error, Result, Type};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tables::{decode, encode, from_io};
use term_executor::{Batch, Encoder, Layout, Readers, Summary, Terms};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::budget::{Budget, Held};

const TOPIC: &str = "scratch";
const RENEW_EVERY: Duration = Duration::from_secs(10);
const EXPIRES_AFTER: Duration = Duration::from_secs(45);

/// Names one run of a plan, or one round of a load. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PlanId(u64);

/// Names one of a plan's exchanges.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExchangeId {
    pub(crate) plan: PlanId,
    pub(crate) number: u32,
}

/// The query that brought some rows. A plan's queries are numbered as they begin.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct QueryNumber {
    pub plan: PlanId,
    pub exchange: u32,
    pub query: u32,
}

/// Which of an exchange's rows.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Slot {
    /// All for one shard.
    Shard(Shard),
    /// All that one group has for the column with this shard.
    Relayed { group: u32, first_shard: Shard },
}

/// What a node has of one plan.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Inventory {
    /// Those whose rows are here.
    pub queries: BTreeSet<u32>,
    /// Whether its disk has failed to take the rows of one.
    pub has_failed: bool,
}

/// One node's scratch rows.
pub(crate) struct Scratch {
    memory: Arc<Budget>,
    folder: PathBuf,
    plans: Mutex<HashMap<PlanId, PlanRows>>,
}

struct PlanRows {
    /// By exchange and slot, each with the number of its query.
    slots: HashMap<(u32, Slot), (u32, Arc<Rows>)>,
    /// By query. Cancelled when it is given up, or the plan is forgotten.
    wanted: HashMap<u32, CancellationToken>,
    has_failed: bool,
    renewed: Instant,
}

impl Drop for PlanRows {
    fn drop(&mut self) {
        self.wanted.values().for_each(CancellationToken::cancel);
    }
}

/// The rows of one slot.
#[derive(Default)]
pub(crate) struct Rows {
    segments: Vec<Segment>,
    /// It has no name, so it goes when it is closed.
    file: Option<File>,
    file_bytes: u64,
}

enum Segment {
    InMemory { terms: Terms, _counted: Held },
    Spilled { offset: u64, bytes: usize, checksum: blake3::Hash },
}

#[derive(Serialize, Deserialize)]
enum News {
    Runs { plan: PlanId, given_up: BTreeSet<u32> },
    HasEnded(PlanId),
}

impl Scratch {
    pub fn new(memory_bytes: usize, folder: PathBuf) -> Arc<Scratch> {
        Arc::new(Scratch { memory: Budget::new(memory_bytes), folder, plans: Mutex::default() })
    }

    /// Listens to the coordinators' leases, until the node is closed.
    pub async fn keep_collecting(self: Arc<Self>, cluster: Cluster) {
        let scratch = self.clone();
        cluster.on_broadcast(TOPIC, move |news| {
            match decode(news).ok()? {
                News::Runs { plan, given_up } => scratch.change(plan, |plan| {
                    plan.renewed = Instant::now();
                    given_up.into_iter().for_each(|query| plan.wanted.entry(query).or_default().cancel());
                }),
                News::HasEnded(plan) => drop(scratch.take(plan)),
            }
            None
        });
        while timeout(RENEW_EVERY, cluster.closed()).await.is_err() {
            self.plans.lock().retain(|_, plan| plan.renewed.elapsed() < EXPIRES_AFTER);
        }
    }

    pub fn writer(self: &Arc<Self>, types: &[Type]) -> Writer {
        Writer {
            scratch: self.clone(),
            encoder: Encoder::new(types, &Layout::default(), Readers::Upgraded),
            rows: Rows::default(),
        }
    }

    /// Fails with `WI002` if they are not here, as after a restart.
    pub fn get(&self, exchange: ExchangeId, slot: Slot) -> Result<Arc<Rows>> {
        let plans = self.plans.lock();
        let found = plans.get(&exchange.plan).and_then(|plan| plan.slots.get(&(exchange.number, slot)));
        let gone = || Error::new(Code::UNREACHABLE, "a node has lost the rows that were moved to it");
        found.map(|(_, rows)| rows.clone()).ok_or_else(gone)
    }

    pub fn inventory(&self, plan: PlanId) -> Inventory {
        self.plans.lock().get(&plan).map_or_else(Inventory::default, |plan| Inventory {
            queries: plan.slots.values().map(|(query, _)| *query).collect(),
            has_failed: plan.has_failed,
        })
    }

    /// Is cancelled when nobody wants the query's work any more.
    pub fn while_wanted(&self, origin: QueryNumber) -> CancellationToken {
        self.change(origin.plan, |plan| plan.wanted.entry(origin.query).or_default().clone())
    }

    /// Has the plan's coordinator leave this node out.
    pub fn note_failure(&self, plan: PlanId) {
        self.change(plan, |plan| plan.has_failed = true);
    }

    fn take(&self, plan: PlanId) -> Option<PlanRows> {
        self.plans.lock().remove(&plan)
    }

    fn change<T>(&self, plan: PlanId, change: impl FnOnce(&mut PlanRows) -> T) -> T {
        let new =
            || PlanRows { slots: HashMap::new(), wanted: HashMap::new(), has_failed: false, renewed: Instant::now() };
        change(self.plans.lock().entry(plan).or_insert_with(new))
    }
}

impl Rows {
    pub fn is_in_memory(&self) -> bool {
        self.file.is_none()
    }

    /// One that was spilled is read when the iterator comes to it.
    pub fn segments(self: Arc<Self>) -> impl Iterator<Item = Result<Terms>> {
        (0..self.segments.len()).map(move |place| match &self.segments[place] {
            Segment::InMemory { terms, .. } => Ok(terms.clone()),
            Segment::Spilled { offset, bytes, checksum } => {
                let mut content = vec![0; *bytes];
                self.file.as_ref().expect("it was spilled").read_exact_at(&mut content, *offset).map_err(from_io)?;
                if blake3::hash(&content) != *checksum {
                    return Err(Error::new(Code::IO, "spilled rows are damaged"));
                }
                Terms::open(content.into())
            }
        })
    }

    fn push(&mut self, scratch: &Scratch, content: Bytes) -> Result<()> {
        let mut counted = scratch.memory.hold();
        if counted.count(content.len()).is_ok() {
            self.segments.push(Segment::InMemory { terms: Terms::open(content)?, _counted: counted });
            return Ok(());
        }
        if ::store::Space::of(&scratch.folder).map_err(from_io)?.usable_bytes() < content.len() as u64 {
            return Err(Error::new(
                Code::DISK_FULL,
                "the rows that were moved to a node fit neither its memory nor its disk",
            ));
        }
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile_in(&scratch.folder).map_err(from_io)?),
        };
        file.write_all(&content).map_err(from_io)?;
        metrics::counter!("whatif_scratch_spilled_bytes_total").increment(content.len() as u64);
        let checksum = blake3::hash(&content);
        self.segments.push(Segment::Spilled { offset: self.file_bytes, bytes: content.len(), checksum });
        self.file_bytes += content.len() as u64;
        Ok(())
    }
}

/// Makes the rows of one slot. For use where a thread may be kept busy.
pub(crate) struct Writer {
    scratch: Arc<Scratch>,
    encoder: Encoder,
    rows: Rows,
}

impl Writer {
    pub fn push(&mut self, batch: &Batch) -> Result<()> {
        self.encoder.push(batch).into_iter().try_for_each(|segment| self.rows.push(&self.scratch, segment))
    }

    /// Fills the slot, unless a later query has. The coordinator gave up on a query before it began another for the slot.
    pub fn keep(self, origin: QueryNumber, slot: Slot) -> Result<Summary> {
        let Writer { scratch, encoder, mut rows } = self;
        let (last, summary) = encoder.finish();
        last.into_iter().try_for_each(|segment| rows.push(&scratch, segment))?;
        scratch.change(origin.plan, |plan| {
            if plan.slots.get(&(origin.exchange, slot)).is_none_or(|(query, _)| *query < origin.query) {
                plan.slots.insert((origin.exchange, slot), (origin.query, Arc::new(rows)));
            }
        });
        Ok(summary)
    }
}

/// Keeps a plan's rows on all nodes, until it is dropped.
pub(crate) struct Lease {
    pub plan: PlanId,
    given_up: watch::Sender<BTreeSet<u32>>,
}

impl Lease {
    pub fn new(cluster: &Cluster) -> Lease {
        let (cluster, plan) = (cluster.clone(), PlanId(rand::random()));
        let (given_up, mut changes) = watch::channel(BTreeSet::new());
        tokio::spawn(async move {
            while !matches!(timeout(RENEW_EVERY, changes.changed()).await, Ok(Err(_))) {
                let news = encode(&News::Runs { plan, given_up: changes.borrow_and_update().clone() });
                cluster.broadcast(TOPIC, news).await;
            }
            cluster.broadcast(TOPIC, encode(&News::HasEnded(plan))).await;
        });
        Lease { plan, given_up }
    }

    /// Stops what is left of a query's tasks.
    pub fn give_up(&self, query: u32) {
        self.given_up.send_modify(|queries| _ = queries.insert(query));
    }
}

#[cfg(test)]
mod tests {
    use exact::Value;

    use super::*;
    use crate::input::batch_of;

    const EXCHANGE: ExchangeId = ExchangeId { plan: PlanId(1), number: 0 };

    fn keep(scratch: &Arc<Scratch>, query: u32, number: i64) -> Result<Summary> {
        let mut writer = scratch.writer(&[Type::Int8]);
        writer.push(&batch_of(&[Type::Int8], &[vec![Value::Int(number)]]))?;
        writer.keep(QueryNumber { plan: EXCHANGE.plan, exchange: 0, query }, Slot::Shard(0))
    }

    fn read(scratch: &Scratch) -> Value {
        let terms = scratch.get(EXCHANGE, Slot::Shard(0)).unwrap().segments().next().unwrap().unwrap();
        terms.decode(&[0]).next().unwrap().unwrap().columns[0].value(0)
    }

    #[test]
    fn only_rows_that_pass_the_memory_need_a_disk() {
        let folder = tempfile::tempdir().unwrap();
        let missing = folder.path().join("missing");
        assert!(keep(&Scratch::new(0, missing.clone()), 1, 7).is_err());
        for scratch in [Scratch::new(1 << 20, missing), Scratch::new(0, folder.path().into())] {
            keep(&scratch, 1, 7).unwrap();
            assert_eq!(read(&scratch), Value::Int(7));
        }
    }

    #[test]
    fn a_query_that_was_given_up_replaces_nothing() {
        let scratch = Scratch::new(1 << 20, PathBuf::new());
        keep(&scratch, 2, 20).unwrap();
        keep(&scratch, 1, 10).unwrap();
        assert_eq!((read(&scratch), scratch.inventory(EXCHANGE.plan).queries), (Value::Int(20), [2].into()));
    }
}
