//! One node's engine.

use std::path::PathBuf;
use std::sync::Arc;

use cluster::Cluster;
use exact::Result;
use language::Table;
use object_store::aws::AmazonS3Builder;
use tokio::runtime::Handle;

use crate::dataflow::{Budget, OpenTerms, StandIns};
use crate::lanes::{Lanes, Queue};
use crate::load::Loads;
use crate::settings::Settings;
use crate::tasks::Requests;
use crate::{Generator, Kind, Session, User};

/// By default a node takes three quarters of the machine's memory, but no more than this for each core.
const MAX_BYTES_PER_CORE: usize = 3 << 30;
/// Each core runs a shard of its own, so cores beyond what the memory can feed are left idle.
const MIN_BYTES_PER_CORE: usize = 768 << 20;
/// That one node coordinates. Each has every node hold a segment's worth of rows for each of its shards.
const MAX_SHUFFLES: usize = 2;
const MAX_WAITING_SHUFFLES: usize = 256;

#[derive(Clone)]
pub struct Options {
    /// Where queries spill. It is emptied at the start.
    pub scratch: PathBuf,
    /// The only local folders under which `COPY … FROM` may read.
    pub import_folders: Vec<PathBuf>,
    /// The endpoint and credentials for `s3://`. By default those in the usual `AWS_…` environment variables.
    pub s3: AmazonS3Builder,
    /// What the node should stay under. Queries' operators, results in transit, open terms and loads each get a share.
    pub memory_bytes: usize,
    pub generators: Vec<Arc<dyn Generator>>,
}

impl Options {
    pub fn new(scratch: PathBuf) -> Options {
        let memory_bytes = (machine_bytes() / 4 * 3).min(machine_cores() * MAX_BYTES_PER_CORE);
        let s3 = AmazonS3Builder::from_env();
        Options { scratch, import_folders: vec![], s3, memory_bytes, generators: vec![] }
    }
}

fn machine_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The machine's memory, or the container's if that is less.
fn machine_bytes() -> usize {
    // SAFETY: the calls take no pointers.
    let physical = unsafe { [libc::sysconf(libc::_SC_PHYS_PAGES), libc::sysconf(libc::_SC_PAGESIZE)] };
    let physical = physical.map(|number| usize::try_from(number).unwrap_or(usize::MAX));
    let limits = ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"].into_iter();
    let limits = limits.filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok());
    limits.fold(physical[0].saturating_mul(physical[1]), usize::min)
}

/// A table or a capture, as `pg_catalog` shows it.
#[derive(Clone, Debug, PartialEq)]
pub struct Listed {
    pub kind: Kind,
    pub owner: String,
    pub table: Table,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Engine {
    pub(crate) cluster: Cluster,
    pub(crate) node: Arc<Node>,
    /// The session's setting of this name.
    pub(crate) gather_limit_rows: u64,
}

/// What all statements on a node share.
pub(crate) struct Node {
    pub options: Options,
    pub cores: usize,
    pub lanes: Lanes,
    /// Whatever talks to other nodes is spawned here, where no computation can starve it.
    pub network: Handle,
    pub general: execute::Executor,
    /// For the results of stages, between the stage that makes them and the one that reads them.
    pub transit: Arc<Budget>,
    pub open_terms: OpenTerms,
    pub loads: Loads,
    pub shuffles: Queue,
    pub stand_ins: StandIns,
}

impl Engine {
    /// Starts to serve other nodes' requests. To be called in the Tokio runtime that runs the network.
    pub fn open(cluster: Cluster, options: Options) -> Result<Engine> {
        let cores = (options.memory_bytes / MIN_BYTES_PER_CORE).clamp(1, machine_cores());
        // Each share is a ceiling for one use, and they add up to more than the whole. Only open terms keep theirs filled.
        let share = |sixteenths: usize| options.memory_bytes / 16 * sixteenths;
        // A node that was killed may have left spilled rows behind.
        if options.scratch.exists() {
            std::fs::remove_dir_all(&options.scratch).map_err(crate::errors::from_io)?;
        }
        let node = Node {
            cores,
            lanes: Lanes::new(cores)?,
            network: Handle::current(),
            general: execute::Executor::new(share(5), &options.scratch)?,
            transit: Budget::new(share(4)),
            open_terms: OpenTerms::new(share(6)),
            loads: Loads::new(cores, share(2)),
            shuffles: Queue::new("queries that move rows between shards", MAX_SHUFFLES, MAX_WAITING_SHUFFLES),
            stand_ins: StandIns::new(share(4)),
            options,
        };
        let engine =
            Engine { cluster, node: Arc::new(node), gather_limit_rows: Settings::default().gather_limit_rows() };
        engine.cluster.serve(Arc::new(Requests(engine.clone())));
        engine.cluster.mount(engine.shuffler().routes());
        tokio::spawn(crate::warm::keep_warm(engine.clone()));
        Ok(engine)
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    pub fn session(&self, user: User) -> Session {
        Session::new(self.clone(), user)
    }

    /// All tables and committed captures, by name.
    pub async fn listing(&self) -> Result<Vec<Listed>> {
        let entries = self.entries().await?.into_iter().filter(|entry| entry.kind() != Kind::Scenario);
        Ok(entries
            .map(|entry| Listed { kind: entry.kind(), owner: entry.owner.clone(), table: entry.table.clone() })
            .collect())
    }
}
