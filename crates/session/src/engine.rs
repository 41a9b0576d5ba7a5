//! One node's engine.

use std::path::PathBuf;
use std::sync::Arc;

use cluster::Cluster;
use dataflow::{Dataflow, Node, Requests};
use exact::Result;
use lake::Lakes;
use load::{Generator, Loader, Loads, Origins};
use object_store::aws::AmazonS3Builder;
use statement::{Reruns, Settings, StagedBytes, User};

use crate::session::Session;
use crate::upkeep;

/// By default a node takes three quarters of the machine's memory, but no more than this for each core.
const MAX_BYTES_PER_CORE: usize = 3 << 30;
/// Each core runs a shard of its own, so cores beyond what the memory can feed are left idle.
const MIN_BYTES_PER_CORE: usize = 768 << 20;

#[derive(Clone)]
pub struct Options {
    /// Where queries spill. It is emptied at the start.
    pub scratch: PathBuf,
    /// The only local folders under which `COPY` and external tables may read.
    pub import_folders: Vec<PathBuf>,
    /// Those under which `COPY … TO` may write.
    pub export_folders: Vec<PathBuf>,
    /// The only local folders under which backups may be kept.
    pub backup_folders: Vec<PathBuf>,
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
        Options {
            scratch,
            import_folders: vec![],
            export_folders: vec![],
            backup_folders: vec![],
            s3,
            memory_bytes,
            generators: vec![],
        }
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

/// Everything on one node that runs statements. Cheap to clone.
#[derive(Clone)]
pub struct Engine {
    pub(crate) dataflow: Dataflow,
    pub(crate) loads: Arc<Loads>,
    pub(crate) reruns: Arc<Reruns>,
    pub(crate) staged_bytes: Arc<StagedBytes>,
}

impl Engine {
    /// Starts to serve other nodes' requests. To be called in the Tokio runtime that runs the network.
    pub fn open(cluster: Cluster, options: Options) -> Result<Engine> {
        let Options { scratch, import_folders, export_folders, backup_folders, s3, memory_bytes, generators } = options;
        let cores = (memory_bytes / MIN_BYTES_PER_CORE).clamp(1, machine_cores());
        let node = Arc::new(Node::new(cores, memory_bytes, &scratch)?);
        cluster.extend_with(Lakes::new(import_folders, export_folders, s3.clone()));
        let dataflow = Dataflow {
            cluster,
            node,
            gather_limit_rows: Settings::default().gather_limit_rows(),
            hops: Default::default(),
            thresholds: Default::default(),
        };
        let loads = Arc::new(Loads::new(Origins { backup_folders, s3, generators }, cores, memory_bytes / 8));
        let mut requests = Requests::default();
        Loader { dataflow: dataflow.clone(), loads: loads.clone() }.serve(&mut requests);
        dataflow.serve(requests, capture::prepare);
        let staged_bytes = StagedBytes::serve(&dataflow.cluster);
        let engine = Engine { reruns: Reruns::serve(&dataflow.cluster), staged_bytes, dataflow, loads };
        tokio::spawn(upkeep::keep_up(engine.clone()));
        Ok(engine)
    }

    /// This node's part in the cluster.
    pub fn cluster(&self) -> &Cluster {
        &self.dataflow.cluster
    }

    /// Whether much of this node's memory for results is taken.
    pub fn is_short_of_memory_for_results(&self) -> bool {
        self.dataflow.node.transit.is_short()
    }

    /// A new conversation with a user who has signed in.
    pub fn session(&self, user: User) -> Session {
        Session::new(self.clone(), user)
    }
}
