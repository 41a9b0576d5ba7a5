//! Making captures ready before anyone asks.
//!
//! In a large cluster most scenarios are the first that their node sees for a capture, so the first must be as quick as
//! any. Whenever names change, each node therefore opens what it would need of each capture: the replicated relations, and
//! the terms of the shards for which it is asked first, or second when the first lags. (Its other copies are verified
//! by the cluster's repair.) It also lets go of what no capture lists any more, since an open segment keeps its memory.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use cluster::{Segment, Shard, Snapshot};
use exact::Result;
use itertools::iproduct;
use tables::{Entry, Format, Kind, from_cluster};

use crate::node::Dataflow;
use crate::pools::Priority;

const PASS_GAP: Duration = Duration::from_millis(200);
/// For what failed, and what has fallen idle.
const PASS_EVERY: Duration = Duration::from_secs(15);

#[derive(Default)]
struct Warmer {
    /// With how many holders are asked before this one.
    shards: Vec<(Shard, usize)>,
    /// By manifest: the segments that this node may be asked to read.
    warm: HashMap<Segment, Vec<Segment>>,
}

/// Returns when the cluster is closed.
pub async fn keep_warm(dataflow: Dataflow, prepare: fn(&Entry)) {
    let mut warmer = Warmer::default();
    let passes = async {
        loop {
            if let Err(error) = warmer.pass(&dataflow, prepare).await {
                tracing::debug!(%error, "the captures could not be listed");
            }
            tokio::time::sleep(PASS_GAP).await;
            _ = tokio::time::timeout(PASS_EVERY, dataflow.cluster.changed()).await;
        }
    };
    tokio::select! {
        () = passes => {}
        () = dataflow.cluster.closed() => {}
    }
}

impl Warmer {
    async fn pass(&mut self, dataflow: &Dataflow, prepare: fn(&Entry)) -> Result<()> {
        let shards = dataflow.cluster.held_shards();
        if shards != self.shards {
            *self = Warmer { shards, warm: HashMap::new() };
        }
        let mut captures = vec![];
        for (_, snapshot) in dataflow.cluster.list().await.map_err(from_cluster)? {
            captures.extend(Entry::of(&snapshot).is_ok_and(|entry| entry.kind() == Kind::Capture).then_some(snapshot));
        }
        self.warm.retain(|id, _| captures.iter().any(|capture| capture.id() == *id));
        captures.retain(|capture| !self.warm.contains_key(&capture.id()));

        let held: Vec<_> = self.shards.iter().map(|(shard, _)| *shard).collect();
        let of_rank = |wanted| self.shards.iter().filter(move |(_, rank)| *rank == wanted).map(|(shard, _)| *shard);
        let (first, second) = (Vec::from_iter(of_rank(0)), Vec::from_iter(of_rank(1)));
        let mut listed: HashSet<_> = self.warm.values().flatten().copied().collect();
        for capture in &captures {
            let entry = Entry::of(capture)?;
            // Whatever is wrong with one capture must fail only the statements that ask it.
            scheduler::contain_panics(async { prepare(&entry) }).await;
            listed.extend(segments(capture, &held)?);
        }
        dataflow.node.open_terms.close_others(&listed);

        // Every capture's replicated relations come before any one's shards: they serve the everyday scenarios.
        for (shards, capture) in iproduct!([&[][..], &first], &captures) {
            // A failure shows again below.
            _ = open(dataflow, segments(capture, shards)?).await;
        }
        for capture in &captures {
            match open(dataflow, segments(capture, &[&first[..], &second].concat())?).await {
                Ok(()) => _ = self.warm.insert(capture.id(), segments(capture, &held)?),
                Err(error) => tracing::debug!(%error, "a capture stays cold for now"),
            }
        }
        Ok(())
    }
}

/// Those of the replicated relations, and those of these shards.
fn segments(capture: &Snapshot, shards: &[Shard]) -> Result<Vec<Segment>> {
    let entry = Entry::of(capture)?;
    let terms = entry.relations.iter().filter(|relation| relation.format == Format::Terms);
    let wanted = terms.filter(|relation| relation.is_replicated() || !shards.is_empty());
    Ok(wanted.flat_map(|relation| relation.files_for(shards)).map(|file| file.segment).collect())
}

async fn open(dataflow: &Dataflow, segments: Vec<Segment>) -> Result<()> {
    for segment in segments {
        if let Some(terms) = dataflow.node.open_terms.get_if_room(&dataflow.cluster, segment).await? {
            // Not at the lowest priority, where a scenario that needs the same terms would wait for a starved thread.
            dataflow.node.pools.of(Priority::Scan).spawn(async move { terms.prepare() }).await?;
        }
    }
    Ok(())
}
