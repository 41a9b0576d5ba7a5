//! Manifests, and the snapshots through which readers hold them.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use crate::encoding::decode;
use crate::{Result, Segment, Tree};

/// Stored as a replicated segment, whose name is what the catalog swaps.
#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub body: Bytes,
    /// The loose files.
    pub segments: Vec<Segment>,
    #[serde(default)]
    pub trees: Vec<Tree>,
}

/// A manifest that something on this node uses. While one exists, the node's heartbeats keep its segments alive.
pub(crate) struct Pin {
    pub id: Segment,
    manifest: OnceCell<Manifest>,
    parsed: Mutex<Vec<Arc<dyn Any + Send + Sync>>>,
}

#[derive(Default)]
pub(crate) struct Pins(Mutex<BTreeMap<Segment, Weak<Pin>>>);

impl Pin {
    /// The snapshot of this manifest. `read` is called for its bytes if nobody has done so yet.
    pub async fn load<F: Future<Output = Result<Bytes>>>(
        self: Arc<Self>,
        read: impl FnOnce() -> F,
    ) -> Result<Snapshot> {
        if !self.manifest.initialized() {
            Box::pin(self.manifest.get_or_try_init(|| async { decode(&read().await?) })).await?;
        }
        Ok(Snapshot(self))
    }

    /// None before the manifest has been read.
    pub fn loaded(self: &Arc<Self>) -> Option<Snapshot> {
        self.manifest.initialized().then(|| Snapshot(self.clone()))
    }
}

impl Pins {
    pub fn pin(&self, id: Segment) -> Arc<Pin> {
        let mut pins = self.0.lock();
        pins.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let pin = Arc::new(Pin { id, manifest: OnceCell::new(), parsed: Mutex::default() });
            pins.retain(|_, pin| pin.strong_count() > 0);
            pins.insert(id, Arc::downgrade(&pin));
            pin
        })
    }

    /// The pin of this manifest, if something holds it already.
    pub fn find(&self, id: &Segment) -> Option<Arc<Pin>> {
        self.0.lock().get(id).and_then(Weak::upgrade)
    }

    pub fn is_pinned(&self, id: &Segment) -> bool {
        self.0.lock().get(id).is_some_and(|pin| pin.strong_count() > 0)
    }
}

/// One committed state of a name. Its segments are not collected while it is held.
#[derive(Clone)]
pub struct Snapshot(Arc<Pin>);

impl Snapshot {
    /// Names this snapshot on any node.
    pub fn id(&self) -> Segment {
        self.0.id
    }

    /// What the writer recorded about the segments.
    pub fn body(&self) -> &Bytes {
        &self.manifest().body
    }

    /// The segments that it keeps alive beside those in its trees.
    pub fn segments(&self) -> &[Segment] {
        &self.manifest().segments
    }

    /// The trees that it keeps alive.
    pub fn trees(&self) -> &[Tree] {
        &self.manifest().trees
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

    /// Lets go of all that was [made of the body](Snapshot::parsed), if what was made of this type says so.
    pub fn forget_if<T: 'static>(&self, is_unwanted: impl Fn(&T) -> bool) {
        let mut parsed = self.0.parsed.lock();
        if parsed.iter().filter_map(|any| any.downcast_ref()).any(is_unwanted) {
            parsed.clear();
        }
    }

    fn manifest(&self) -> &Manifest {
        self.0.manifest.get().expect("a snapshot is made only of a loaded manifest")
    }
}
