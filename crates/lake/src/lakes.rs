//! One node's access to files that are not its own.

use std::collections::HashMap;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use exact::{Code, Error, Result};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::{ObjectStore, RetryConfig};
use parking_lot::Mutex;
use url::Url;

use crate::address::Address;
use crate::formats::State;
use crate::object::{NO_SUCH_FILE, unreadable};
use crate::snapshot::{Location, Snapshot};

/// For how many tables a node remembers the last snapshot.
const REMEMBERED_MAX: usize = 64;
/// How long one request to a store is tried again.
const RETRY_FOR: Duration = Duration::from_secs(20);

/// Held while the next is read, so that statements which come together read it once.
type LastSnapshot = Arc<tokio::sync::Mutex<Option<Arc<Snapshot>>>>;

/// Cheap to clone.
#[derive(Clone)]
pub struct Lakes(Arc<Shared>);

struct Shared {
    readable: Allowed,
    writable: Allowed,
    s3: AmazonS3Builder,
    /// Each keeps its connections.
    buckets: Mutex<HashMap<String, Arc<dyn ObjectStore>>>,
    /// The one that was used last comes last.
    remembered: Mutex<Vec<(Location, LastSnapshot)>>,
}

impl Lakes {
    /// Local files may be read and written only under these folders. `s3` has the endpoint and the credentials.
    pub fn new(import_folders: Vec<PathBuf>, export_folders: Vec<PathBuf>, s3: AmazonS3Builder) -> Lakes {
        let s3 = s3.with_retry(RetryConfig { retry_timeout: RETRY_FOR, ..RetryConfig::default() });
        Lakes(Arc::new(Shared {
            readable: Allowed { folders: import_folders, flag: "--import-folder" },
            writable: Allowed { folders: export_folders, flag: "--export-folder" },
            s3,
            buckets: Mutex::default(),
            remembered: Mutex::default(),
        }))
    }

    /// The table as it is now.
    pub async fn snapshot(&self, location: &Location) -> Result<Arc<Snapshot>> {
        let state = State::of(self, location).await?;
        let last = self.last_snapshot(location);
        let mut last = last.lock().await;
        if let Some(last) = last.as_ref().filter(|last| last.fingerprint == state.fingerprint()) {
            return Ok(last.clone());
        }
        let snapshot = Arc::new(state.read(self, location, last.as_deref()).await?);
        Ok(last.insert(snapshot).clone())
    }

    fn last_snapshot(&self, location: &Location) -> LastSnapshot {
        let mut remembered = self.0.remembered.lock();
        let last = match remembered.iter().position(|(known, _)| known == location) {
            Some(place) => remembered.remove(place).1,
            None => LastSnapshot::default(),
        };
        if remembered.len() == REMEMBERED_MAX {
            remembered.remove(0);
        }
        remembered.push((location.clone(), last.clone()));
        last
    }

    /// What a statement means by a URL, or by a path that exists and may be read.
    pub fn locate(&self, path: &str) -> Result<Address> {
        self.0.readable.locate(path)
    }

    /// The store that has the address. Fails if that is local, and is missing or may not be read.
    pub fn store(&self, address: &Address) -> Result<Arc<dyn ObjectStore>> {
        address.local_path().map(|path| self.0.readable.admit(&path)).transpose()?;
        self.unchecked_store(address)
    }

    /// A folder that exists and may be written to, and its store.
    pub(crate) fn writable(&self, path: &str) -> Result<(Address, Arc<dyn ObjectStore>)> {
        let folder = self.0.writable.locate(path)?;
        self.unchecked_store(&folder).map(|store| (folder, store))
    }

    fn unchecked_store(&self, address: &Address) -> Result<Arc<dyn ObjectStore>> {
        let Some(bucket) = &address.bucket else { return Ok(Arc::new(LocalFileSystem::new())) };
        if let Some(store) = self.0.buckets.lock().get(bucket) {
            return Ok(store.clone());
        }
        let store = Arc::new(self.0.s3.clone().with_bucket_name(bucket).build().map_err(unreadable)?);
        self.0.buckets.lock().insert(bucket.clone(), store.clone());
        Ok(store)
    }
}

/// The only local folders under which files may be used in some way.
struct Allowed {
    folders: Vec<PathBuf>,
    /// The node's flag that names them.
    flag: &'static str,
}

impl Allowed {
    fn locate(&self, path: &str) -> Result<Address> {
        let local = match Url::parse(path) {
            Ok(url) => match Address::of_url(&url)? {
                address if address.bucket.is_some() => return Ok(address),
                address => PathBuf::from(address.to_string()),
            },
            Err(_) => PathBuf::from(path),
        };
        Ok(Address { bucket: None, key: Key::from_absolute_path(self.admit(&local)?).map_err(unreadable)?.into() })
    }

    /// The path with its links followed, if that lies under one of the folders. Whether one outside exists is not told.
    fn admit(&self, path: &Path) -> Result<PathBuf> {
        let Allowed { folders, flag } = self;
        let real_folders = || folders.iter().filter_map(|folder| folder.canonicalize().ok());
        let is_plain = path.is_absolute() && !path.components().any(|part| part == Component::ParentDir);
        match path.canonicalize() {
            Ok(real) if path.is_absolute() && real_folders().any(|folder| real.starts_with(folder)) => Ok(real),
            Err(cause) if is_plain && real_folders().chain(folders.clone()).any(|folder| path.starts_with(folder)) => {
                Err(Error::new(NO_SUCH_FILE, format!("could not open \"{}\": {cause}", path.display())))
            }
            _ => Err(Error::new(Code::NOT_PERMITTED, format!("\"{}\" is not under an allowed folder", path.display()))
                .with_hint(format!(
                    "Give an absolute path under a folder named by the node's {flag}, or use psql's \\copy."
                ))),
        }
    }
}
