//! One node's engine.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use cluster::Cluster;
use dataflow::{Dataflow, Node, Requests};
use exact::Result;
use load::{Generator, Loader, Loads, Origins};
use object_store::aws::AmazonS3Builder;
use scheduler::{SessionMemory, UserMemory};
use statement::{Reruns, Settings, User};
use tables::{Temporary, TemporaryBytes};

use crate::session::Session;
use crate::time_zones;

/// By default a node takes three quarters of the machine's memory, but no more than this for each core.
const MAX_BYTES_PER_CORE: usize = 3 << 30;
/// Each core runs a shard of its own, so cores beyond what the memory can feed are left idle.
const MIN_BYTES_PER_CORE: usize = 768 << 20;

#[derive(Clone)]
pub struct Options {
    /// Where queries spill. It is emptied at the start.
    pub scratch: PathBuf,
    /// The only local folders under which `COPY … FROM` and external tables may read.
    pub import_folders: Vec<PathBuf>,
    /// The only ones under which `COPY … TO` may write.
    pub export_folders: Vec<PathBuf>,
    /// The only ones under which archives of backups may be.
    pub backup_folders: Vec<PathBuf>,
    /// The endpoint and credentials for `s3://`. By default those in the usual `AWS_…` environment variables.
    pub s3: AmazonS3Builder,
    /// The file that has the credentials for Iceberg's REST catalogs.
    pub iceberg_credentials: Option<PathBuf>,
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
            iceberg_credentials: None,
            memory_bytes,
            generators: vec![],
        }
    }

    /// What a migration needs on a node with these options.
    pub fn for_migration(&self) -> migrate::Means {
        crate::trial::means(Arc::new(self.stores()))
    }

    fn stores(&self) -> lake::files::Stores {
        lake::files::Stores::new(self.import_folders.clone(), self.s3.clone())
            .with_iceberg_credentials(self.iceberg_credentials.clone())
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
    dataflow: Dataflow,
    loads: Arc<Loads>,
    reruns: Arc<Reruns>,
    /// What each user's sessions hold, on the disks and in memory.
    held: Arc<Mutex<HashMap<String, (TemporaryBytes, UserMemory)>>>,
}

impl Engine {
    /// Starts to serve other nodes' requests. To be called in the Tokio runtime that runs the network.
    pub fn open(cluster: Cluster, options: Options) -> Result<Engine> {
        let stores = options.stores();
        let Options { scratch, export_folders, backup_folders, memory_bytes, generators, .. } = options;
        let cores = (memory_bytes / MIN_BYTES_PER_CORE).clamp(1, machine_cores());
        let node = Arc::new(Node::new(cores, memory_bytes, &scratch, stores)?);
        scheduler::add_caches(Arc::downgrade(&node) as _);
        let dataflow = Dataflow {
            cluster,
            node,
            gather_limit_rows: Settings::default().gather_limit_rows(),
            thresholds: Default::default(),
            is_awaited: false,
            fills_cache: false,
            is_part_of_attempt: false,
        };
        let loads =
            Arc::new(Loads::new(Origins { export_folders, backup_folders, generators }, cores, memory_bytes / 8));
        let mut requests = Requests::default();
        Loader::new(dataflow.clone(), loads.clone()).serve(&mut requests);
        capture::serve(&dataflow, &mut requests);
        dataflow.serve(requests, capture::prepare, capture::levels::build_own_circuits);
        capture::levels::serve(&dataflow);
        let engine = Engine { reruns: Reruns::serve(&dataflow.cluster), dataflow, loads, held: Arc::default() };
        tokio::spawn(time_zones::keep_agreeing(engine.cluster().clone()));
        Ok(engine)
    }

    /// This node's part in the cluster.
    pub fn cluster(&self) -> &Cluster {
        &self.dataflow.cluster
    }

    pub(crate) fn lakes(&self) -> &lake::Lakes {
        &self.dataflow.node.lakes
    }

    /// A new conversation with a user who has signed in.
    pub fn session(&self, user: User) -> Session {
        let mut held = self.held.lock().expect("nothing panics while it is locked");
        let (temporary_bytes, memory) = held.entry(user.name.clone()).or_default().clone();
        let temporary = Temporary::new(temporary_bytes);
        let memory = SessionMemory::new(memory);
        let mut session =
            Session::new(self.dataflow.clone(), self.loads.clone(), self.reruns.clone(), user, temporary, memory);
        let timeout_ms = self.cluster().timeout().as_millis();
        session.configure("unreachable_timeout", &timeout_ms.to_string()).expect("the flag allows no longer a time");
        session
    }
}
