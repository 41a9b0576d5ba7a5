//! Taking a holder's word for old files, a whole list at a time.
//!
//! Only where the holders cannot vouch is a list opened, and its files looked for one by one.
//!
//! A holder vouches only for files that its process has read whole. So after a restart it first reads those that it is asked
//! about: one that was damaged while the node was down would otherwise pass for a third copy (journal/manifests.md).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::task::coop::consume_budget;
use tokio::time::timeout;

use super::{LISTS_AT_ONCE, Trees};
use crate::catalog::view::View;
use crate::context::UNREACHABLE_TIMEOUT;
use crate::replication::copies::is_passed_over;
use crate::transport::latency::PingTimeout;
use crate::transport::message::{Reply, Request};
use crate::{Error, NodeId, Place, Result, Segment, Shard, Snapshot};

/// What a holder is asked to vouch for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Claim {
    File(Segment),
    /// With all that is beneath it.
    List(Segment),
    /// With the lists beneath it, but not their files.
    Lists(Segment),
}

impl Claim {
    /// Those that cover a manifest and all that it reaches.
    pub fn all_of(manifest: &Snapshot) -> impl Iterator<Item = Claim> {
        let files = manifest.segments().iter().copied().chain([manifest.id()]).map(Claim::File);
        files.chain(manifest.trees().iter().map(|tree| Claim::List(tree.0)))
    }

    pub fn segment(self) -> Segment {
        let (Claim::File(segment) | Claim::List(segment) | Claim::Lists(segment)) = self;
        segment
    }

    /// No one node has all that is beneath an index.
    fn is_of_an_index(self) -> bool {
        matches!(self, Claim::List(list) | Claim::Lists(list) if list.place() == Place::Replicated)
    }
}

/// What too few holders have vouched for.
#[derive(Default)]
pub(crate) struct Unvouched {
    /// Files and lists. They may yet have copies on other nodes.
    pub segments: BTreeSet<Segment>,
    /// Why a list among them could not be opened, so that there may be more.
    pub unread: Option<Error>,
}

fn by_holder(view: &View, claims: &BTreeSet<Claim>) -> BTreeMap<NodeId, Vec<Claim>> {
    let mut asked = BTreeMap::<NodeId, Vec<Claim>>::new();
    for &claim in claims.iter().filter(|claim| !claim.is_of_an_index()) {
        let holders = view.map.holders_of(&claim.segment()).iter();
        let holders = holders.filter(|node| view.map.members[node].is_up() && !is_passed_over(**node));
        holders.for_each(|&holder| asked.entry(holder).or_default().push(claim));
    }
    asked
}

impl Trees {
    /// Whatever is claimed and has not all its copies on its holders.
    pub async fn unvouched(&self, view: &View, claims: BTreeSet<Claim>) -> Unvouched {
        self.unvouched_by(view, claims, &|shard, nodes| view.map.are_enough(shard, nodes)).await
    }

    pub async fn unvouched_by(
        &self,
        view: &View,
        mut claims: BTreeSet<Claim>,
        are_enough: &(dyn Fn(Shard, &[NodeId]) -> bool + Sync),
    ) -> Unvouched {
        let mut unvouched = Unvouched::default();
        while !claims.is_empty() {
            let mut opening = Vec::new();
            for (claim, vouchers) in self.vouchers(view, std::mem::take(&mut claims)).await {
                if claim.is_of_an_index() {
                    claims.insert(Claim::File(claim.segment()));
                } else if are_enough(claim.segment().home(view.map.shard_count()), &vouchers) {
                    continue;
                } else {
                    unvouched.segments.insert(claim.segment());
                }
                opening.push(self.beneath(claim));
            }
            let mut opened = stream::iter(opening).buffer_unordered(LISTS_AT_ONCE);
            while let Some(beneath) = opened.next().await {
                match beneath {
                    Ok(beneath) => claims.extend(beneath),
                    Err(error) => unvouched.unread = Some(error),
                }
            }
        }
        unvouched
    }

    /// The holders that have not answered for their part of the claims within so long.
    pub async fn slow_holders(&self, view: &View, mut claims: BTreeSet<Claim>, within: Duration) -> BTreeSet<NodeId> {
        for index in Vec::from_iter(claims.iter().copied().filter(|claim| claim.is_of_an_index())) {
            claims.extend(self.beneath(index).await.unwrap_or_default());
        }
        let ask = async |(node, claims)| {
            let asking =
                self.peers.broadcast(view, vec![(node, Request::Keeps(claims))], PingTimeout::Ordinary.duration());
            timeout(within, asking).await.is_err().then_some(node)
        };
        join_all(Vec::from_iter(by_holder(view, &claims).into_iter().map(ask))).await.into_iter().flatten().collect()
    }

    /// See [`crate::Cluster::check_lists`].
    pub async fn check_lists(&self, manifest: &Snapshot) -> Result<()> {
        let claims = manifest.trees().iter().map(|tree| Claim::Lists(tree.0)).collect();
        self.check_kept(manifest, claims, "a list of its files").await
    }

    /// See [`crate::Cluster::has_lost_a_file`].
    pub async fn has_lost_a_file(&self, manifest: &Snapshot) -> bool {
        matches!(self.check_kept(manifest, Claim::all_of(manifest).collect(), "a file").await, Err(Error::Lost(_)))
    }

    async fn check_kept(&self, manifest: &Snapshot, claims: BTreeSet<Claim>, what: &str) -> Result<()> {
        let view = self.catalog.view().without_names();
        let looking = Box::pin(self.unvouched_by(&view, claims, &|_, nodes| !nodes.is_empty()));
        let Unvouched { segments, unread } = UNREACHABLE_TIMEOUT.scope(Duration::ZERO, looking).await;
        for segment in segments {
            if self.manifests.is_lost(segment, manifest.id()).await {
                return Err(Error::Lost(format!("{what}, {segment}, is damaged or missing")));
            }
        }
        unread.map_or(Ok(()), Err)
    }

    /// What a claim has besides its own segment, one tier down.
    async fn beneath(&self, claim: Claim) -> Result<Vec<Claim>> {
        Ok(match claim {
            Claim::File(_) => Vec::new(),
            Claim::Lists(list) => self.list(list).await?.links.iter().map(|link| Claim::Lists(link.list)).collect(),
            Claim::List(list) => {
                let list = self.list(list).await?;
                let files = list.items.iter().map(|item| Claim::File(item.segment));
                list.links.iter().map(|link| Claim::List(link.list)).chain(files).collect()
            }
        })
    }

    async fn vouchers(&self, view: &View, claims: BTreeSet<Claim>) -> BTreeMap<Claim, Vec<NodeId>> {
        let asked = by_holder(view, &claims);
        let mut vouchers = BTreeMap::from_iter(claims.into_iter().map(|claim| (claim, Vec::new())));
        let requests = asked.iter().map(|(&node, claims)| (node, Request::Keeps(claims.clone()))).collect();
        for (node, reply) in self.peers.broadcast(view, requests, PingTimeout::Ordinary.duration()).await {
            let Reply::Held(kept) = reply else { continue };
            for (claim, _) in asked[&node].iter().zip(kept).filter(|(_, is_kept)| *is_kept) {
                vouchers.entry(*claim).or_default().push(node);
            }
        }
        vouchers
    }

    /// Whether this disk has each.
    pub async fn vouch(&self, claims: Vec<Claim>) -> Vec<bool> {
        if fail::eval("holder::vouch", |_| ()).is_some() {
            return std::future::pending().await;
        }
        let mut kept = Vec::with_capacity(claims.len());
        for claim in claims {
            kept.push(UNREACHABLE_TIMEOUT.scope(Duration::ZERO, self.keeps_all(claim)).await == Ok(true));
        }
        kept
    }

    async fn keeps_all(&self, claim: Claim) -> Result<bool> {
        let mut due = vec![claim];
        while let Some(claim) = due.pop() {
            // There may be thousands, and scenarios share this thread.
            consume_budget().await;
            let segment = claim.segment();
            if !self.catalog.context.pulse.watch(segment, self.disk.holds(segment)).await? {
                return Ok(false);
            }
            due.extend(self.beneath(claim).await?);
        }
        Ok(true)
    }
}
