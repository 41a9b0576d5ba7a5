//! Whether the files of a catalog that no node follows are still on some disk.
//!
//! A side keeps files for the other only as far as it has seen that one's log reach (`control::parting`). A log can end elsewhere,
//! and then it may name what has been deleted. So before a side is given up, the files of the one to keep are looked for.
//!
//! Both catalogs have stopped by then, and a node that has restarted has no view. So this needs none: it asks the nodes one by one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use store::SegmentId;
use tokio::time::timeout;

use super::tree::List;
use crate::catalog::snapshot::{Manifest, Pins};
use crate::catalog::view::State;
use crate::catalog::{Outcome, record};
use crate::disk::CHUNK_BYTES;
use crate::encoding::decode;
use crate::placement::Map;
use crate::transport::message::{Envelope, Incomplete, Network, Reply, Request};
use crate::{Result, Segment};

const PINGED_WITHIN: Duration = Duration::from_secs(5);
/// A node that has restarted reads a file before it answers for it.
const ANSWERED_WITHIN: Duration = Duration::from_secs(30);
const FILES_AT_ONCE: usize = 16;

struct Inventory<'a> {
    network: &'a dyn Network,
    map: Map,
    addresses: BTreeSet<String>,
    /// They are not asked again.
    silent: Mutex<BTreeSet<String>>,
    /// The files that were found, and the lists with all that is beneath them. Names share many.
    found: Mutex<BTreeSet<Segment>>,
}

/// The names with a file that no node which answers has, given all keys of a catalog. Its members are asked, and the `others`.
pub(crate) async fn take(catalog: &Outcome, others: Vec<String>, network: &dyn Network) -> Result<Incomplete> {
    let map: Map = catalog.get(record::MAP)?.unwrap_or_default();
    let addresses = map.members.values().map(|member| member.address.clone()).chain(others).collect();
    let inventory = Inventory { network, map, addresses, silent: Mutex::default(), found: Mutex::default() };
    join_all(inventory.addresses.iter().map(|address| inventory.ask(address, Request::Ping, PINGED_WITHIN))).await;

    let state = State::read(catalog, &Pins::default())?;
    let mut bindings = BTreeMap::from_iter(state.bindings.iter().map(|(key, binding)| (key, Some(binding))));
    bindings.extend(state.proposed.values().flatten().map(|(key, binding)| (key, binding.as_ref())));
    let mut lost = Vec::new();
    for (key, binding) in bindings {
        if let (Some(name), Some(pin)) = (key.strip_prefix(record::NAMES), binding.and_then(|it| it.pin.as_ref()))
            && inventory.find_all(pin.id).await.is_none()
        {
            lost.push(name.to_owned());
        }
    }
    Ok(Incomplete { lost, silent: inventory.silent.into_inner(), unsure: Vec::new() })
}

impl Inventory<'_> {
    /// `None` unless all that the manifest reaches is found.
    async fn find_all(&self, manifest: Segment) -> Option<()> {
        let manifest: Manifest = decode(&self.read(manifest).await?).ok()?;
        let (mut files, mut lists) = (manifest.segments, Vec::new());
        let mut tier = Vec::from_iter(manifest.trees.iter().map(|tree| tree.0));
        while !tier.is_empty() {
            tier.retain(|list| !self.found.lock().contains(list));
            lists.extend(&tier);
            let read = |id| async move { List::decode(id, &self.read(id).await.ok_or(())?).map_err(drop) };
            let reading = stream::iter(std::mem::take(&mut tier)).map(read).buffer_unordered(FILES_AT_ONCE);
            for list in reading.try_collect::<Vec<_>>().await.ok()? {
                tier.extend(list.links.iter().map(|link| link.list));
                files.extend(list.items.iter().map(|item| item.segment));
            }
        }
        files.retain(|file| !self.found.lock().contains(file));
        let finding = stream::iter(files.clone()).map(|file| self.is_anywhere(file)).buffer_unordered(FILES_AT_ONCE);
        finding.all(std::future::ready).await.then(|| self.found.lock().extend(files.into_iter().chain(lists)))
    }

    async fn is_anywhere(&self, file: Segment) -> bool {
        for address in self.holders_first(&file) {
            if let Some(Reply::Declined) = self.ask(&address, Request::Lacks(file), ANSWERED_WITHIN).await {
                return true;
            }
        }
        false
    }

    async fn read(&self, segment: Segment) -> Option<Vec<u8>> {
        for address in self.holders_first(&segment) {
            let mut content = Vec::new();
            for offset in (0..segment.bytes()).step_by(CHUNK_BYTES as usize) {
                match self.ask(&address, Request::Read { segment, offset, is_repair: false }, ANSWERED_WITHIN).await {
                    Some(Reply::Chunk(chunk)) => content.extend_from_slice(&chunk),
                    _ => break,
                }
            }
            if SegmentId::of(segment.0.owner, segment.0.tag, &content) == segment.0 {
                return Some(content);
            }
        }
        None
    }

    fn holders_first(&self, segment: &Segment) -> Vec<String> {
        let holders = Vec::from_iter(self.map.holders_of(segment).iter().map(|&node| self.map.address(node)));
        let others = self.addresses.iter().map(String::as_str).filter(|address| !holders.contains(address));
        holders.iter().copied().chain(others).map(str::to_owned).collect()
    }

    async fn ask(&self, address: &str, request: Request, limit: Duration) -> Option<Reply> {
        if self.silent.lock().contains(address) {
            return None;
        }
        let to = Envelope { cluster: Some(self.map.cluster), address: address.into(), sender: None };
        let reply = timeout(limit, self.network.call(&to, request)).await.ok().and_then(Result::ok);
        self.silent.lock().extend(reply.is_none().then_some(to.address));
        reply
    }
}
