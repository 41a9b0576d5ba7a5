//! Manifests, and the snapshots through which readers hold them.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use crate::catalog::record;
use crate::message::decode;
use crate::node::Node;
use crate::view::Binding;
use crate::{Result, Segment};

/// Stored as a whole segment, whose name is what the catalog swaps.
#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub body: Bytes,
    pub segments: Vec<Segment>,
}

/// A manifest that something on this node uses. While one exists, the node's beats keep its segments alive.
pub(crate) struct Version {
    pub id: Segment,
    manifest: OnceCell<Manifest>,
    parsed: Mutex<Vec<Arc<dyn Any + Send + Sync>>>,
}

#[derive(Default)]
pub(crate) struct Versions(Mutex<BTreeMap<Segment, Weak<Version>>>);

impl Versions {
    pub fn pin(&self, id: Segment) -> Arc<Version> {
        let mut versions = self.0.lock();
        versions.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let version = Arc::new(Version { id, manifest: OnceCell::new(), parsed: Mutex::default() });
            versions.retain(|_, version| version.strong_count() > 0);
            versions.insert(id, Arc::downgrade(&version));
            version
        })
    }

    pub fn is_pinned(&self, id: &Segment) -> bool {
        self.0.lock().get(id).is_some_and(|version| version.strong_count() > 0)
    }
}

/// One committed state of a name. Its segments are not collected while it is held, so hold it for a statement only.
#[derive(Clone)]
pub struct Snapshot(Arc<Version>);

impl Snapshot {
    /// Names this snapshot on any node.
    pub fn id(&self) -> Segment {
        self.0.id
    }

    pub fn body(&self) -> &Bytes {
        &self.manifest().body
    }

    pub fn segments(&self) -> &[Segment] {
        &self.manifest().segments
    }

    /// What the caller makes of the body, made once and kept as long as the snapshot. It must not hold the snapshot.
    pub fn parsed<T: Send + Sync + 'static, E>(
        &self,
        parse: impl FnOnce(&Snapshot) -> Result<T, E>,
    ) -> Result<Arc<T>, E> {
        let known = |parsed: &[Arc<dyn Any + Send + Sync>]| parsed.iter().find_map(|any| any.clone().downcast().ok());
        if let Some(known) = known(&self.0.parsed.lock()) {
            return Ok(known);
        }
        let made = Arc::new(parse(self)?);
        let mut parsed = self.0.parsed.lock();
        Ok(known(&parsed).unwrap_or_else(|| {
            parsed.push(made.clone());
            made
        }))
    }

    fn manifest(&self) -> &Manifest {
        self.0.manifest.get().expect("a snapshot is made only of a loaded version")
    }
}

impl Node {
    pub async fn lookup(self: &Arc<Self>, name: &str) -> Result<Option<Snapshot>> {
        self.snapshot_of(self.binding(&format!("{}{name}", record::NAMES)).await?).await
    }

    pub async fn snapshot_of(self: &Arc<Self>, binding: Option<Binding>) -> Result<Option<Snapshot>> {
        match binding.and_then(|binding| binding.version) {
            Some(version) => self.load(version).await.map(Some),
            None => Ok(None),
        }
    }

    pub async fn load(self: &Arc<Self>, version: Arc<Version>) -> Result<Snapshot> {
        if !version.manifest.initialized() {
            let load = || async { decode(&self.read(version.id).await?) };
            Box::pin(version.manifest.get_or_try_init(load)).await?;
        }
        Ok(Snapshot(version))
    }
}
