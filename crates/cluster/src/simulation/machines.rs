//! The network, the catalog and the disk that a simulated node is given.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use store::SegmentId;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::traffic::{Traffic, VOTERS};
use super::world::{Machine, World, address, machine_at};
use crate::catalog::errand::CatalogCall;
use crate::catalog::{Catalog, Keys, Outcome, Stored, Transaction, Voting};
use crate::disk::folder::Folder;
use crate::disk::{Disk, Receiver};
use crate::encoding::{decode, encode};
use crate::transport::message::{Envelope, Network, Reply, Request, Responder};
use crate::{Error, Result, Segment};

/// After this long without a packet, a connection is given up.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(8);

thread_local! {
    /// The lowest [`stack_position`] at which a node has called another.
    pub static DEEPEST_CALL: std::cell::Cell<usize> = const { std::cell::Cell::new(usize::MAX) };
}

/// It falls as calls nest.
pub fn stack_position() -> usize {
    let mark = 0_u8;
    std::ptr::from_ref(std::hint::black_box(&mark)).addr()
}
const POLL: Duration = Duration::from_millis(200);

/// Where one node touches the world.
#[derive(Clone)]
pub struct Port {
    pub world: Weak<World>,
    pub node: usize,
}

impl Port {
    pub fn world(&self) -> Arc<World> {
        self.world.upgrade().expect("the world outlives the run")
    }

    async fn writing<T>(&self, work: impl FnOnce(&mut Machine) -> T) -> Result<T> {
        self.world().wait_while(|machines| machines[self.node].is_paused || machines[self.node].is_stalled).await;
        self.on_disk(work).await
    }

    async fn on_disk<T>(&self, work: impl FnOnce(&mut Machine) -> T) -> Result<T> {
        let world = self.world();
        let is_held_up = |machine: &Machine| machine.is_paused || (machine.is_stalled && !machine.still_reads);
        world.wait_while(|machines| is_held_up(&machines[self.node])).await;
        let machine = &mut world.machines.lock()[self.node];
        if machine.has_failed_disk { Err(Error::Io("the disk has failed".into())) } else { Ok(work(machine)) }
    }

    fn fail_if(&self, has_fault: impl FnOnce(&Machine) -> bool) -> Result<()> {
        let has_fault = has_fault(&self.world().machines.lock()[self.node]);
        if has_fault { Err(Error::Io("a part of the disk has failed".into())) } else { Ok(()) }
    }
}

impl World {
    async fn wait_while(&self, is_blocked: impl Fn(&[Machine]) -> bool) {
        while is_blocked(&self.machines.lock()) {
            sleep(POLL).await;
        }
    }

    /// Mostly a moment. In a wild run, now and then seconds.
    async fn delay(&self) {
        let longest_ms = if self.is_wild && self.draw(0..200) == 0 { 3000 } else { 4 };
        self.pass_time(0..longest_ms).await;
    }

    async fn carry(&self, from: usize, to: usize) -> Result<()> {
        self.delay().await;
        let is_lossy = |(near, far): (usize, usize)| {
            let all = self.machines.lock();
            all[near].is_lossy || (all[far].zone.is_some() && all[near].lossy_zone == all[far].zone)
        };
        if [(from, to), (to, from)].into_iter().any(is_lossy) && self.draw(0..3) == 0 {
            self.pass_time(200..600).await;
        }
        let is_blocked =
            |all: &[Machine]| all[from].is_paused || all[to].is_paused || self.cuts.lock().contains(&(from, to));
        let arrived = timeout(CONNECTION_TIMEOUT, self.wait_while(is_blocked)).await.is_ok();
        if arrived && !(self.is_wild && self.draw(0..500) == 0) { Ok(()) } else { Err(reset()) }
    }

    async fn reach_catalog(&self, node: usize) {
        self.delay().await;
        let is_held_up = |it: &Machine| it.is_paused || it.is_cut_from_catalog || it.is_cut_from_voters;
        self.wait_while(|machines| is_held_up(&machines[node])).await;
    }

    fn count<T>(&self, count: impl FnOnce(&mut Traffic) -> T) -> Option<T> {
        self.traffic.lock().as_mut().map(count)
    }
}

fn reset() -> Error {
    Error::Unreachable("the connection was lost".into())
}

#[async_trait]
impl Network for Port {
    async fn call(&self, envelope: &Envelope, request: Request) -> Result<Reply> {
        let has_bad_delegates = |node: usize| self.world().machines.lock()[node].has_bad_delegates;
        match &request {
            Request::Errand(errand) => {
                assert!(!matches!(&errand.call, CatalogCall::Transact(it) if it.is_perishable));
                let is_heartbeat = matches!(errand.call, CatalogCall::WithView(..));
                Box::pin(self.run_errand(envelope, request, is_heartbeat && has_bad_delegates(self.node))).await
            }
            Request::Notice(_) if has_bad_delegates(machine_at(&envelope.address)) => Ok(Reply::Declined),
            _ => self.deliver(envelope, request).await,
        }
    }
}

impl Port {
    async fn run_errand(&self, envelope: &Envelope, request: Request, goes_wrong: bool) -> Result<Reply> {
        let (world, node) = (self.world(), self.node);
        world.wait_while(|machines| machines[node].is_cut_from_catalog).await;
        let mut reply = self.deliver(envelope, request).await?;
        world.count(|traffic| traffic.note_reply(&reply));
        if !goes_wrong {
            world.wait_while(|machines| machines[node].is_cut_from_catalog).await;
        } else if node.is_multiple_of(2) {
            world.pass_time(2000..6000).await;
        } else {
            reply = decode(world.machines.lock()[node].repeated_reply.get_or_insert_with(|| encode(&reply)))?;
            sleep(POLL).await;
        }
        Ok(reply)
    }

    async fn deliver(&self, envelope: &Envelope, request: Request) -> Result<Reply> {
        let world = self.world();
        let to = machine_at(&envelope.address);
        DEEPEST_CALL.set(DEEPEST_CALL.get().min(stack_position()));
        super::overload::note_call(self.node, to, &request);
        let firewall = |node: usize| world.machines.lock()[node].firewall;
        if firewall(to).is_some() && firewall(to) != firewall(self.node) {
            sleep(CONNECTION_TIMEOUT).await;
            return Err(reset());
        }
        world.carry(self.node, to).await?;
        world.machines.lock()[to].notices += usize::from(request.is_hearsay());
        if matches!(request, Request::Read { is_repair: true, .. }) {
            [self.node, to].into_iter().for_each(|node| super::cores::pay_for_chunk(&address(node)));
        }
        let peer = world.machines.lock()[to].node.clone();
        let reply = match peer {
            Some(peer) => peer.context.stop.run_until_cancelled(peer.answer(Some(envelope), request)).await.flatten(),
            None => None,
        };
        // A dead process refuses connections, but a dead machine says nothing.
        if reply.is_none() && to.is_multiple_of(2) {
            let _ = timeout(CONNECTION_TIMEOUT, world.wait_while(|machines| machines[to].node.is_none())).await;
        }
        world.carry(to, self.node).await?;
        reply.ok_or_else(reset)
    }
}

#[async_trait]
impl Catalog for Port {
    async fn transact(&self, transaction: &Transaction) -> Result<Outcome> {
        let (world, node) = (self.world(), self.node);
        world.wait_while(|machines| machines[node].is_paused).await;
        // A transaction that was sent twice: one copy comes first, or long after its sender has gone.
        if world.draw(0..20) == 0 {
            let (world, copy) = (world.clone(), transaction.clone());
            let longest_ms = if world.is_wild && world.draw(0..2) == 0 { 20_000 } else { 3 };
            tokio::spawn(async move {
                world.pass_time(0..longest_ms).await;
                world.catalog.lock().run(&copy).unwrap();
            });
        }
        world.reach_catalog(node).await;
        if let Some(turn) = world.count(|traffic| traffic.turn_of(node, transaction)) {
            sleep_until(turn).await;
        }
        let outcome = world.catalog.lock().run(transaction)?;
        world.count(|traffic| traffic.note_outcome(&outcome));
        world.reach_catalog(node).await;
        Ok(outcome)
    }

    fn voting(&self) -> Option<Voting> {
        let has_a_seat = self.node < VOTERS;
        let votes_here = |traffic: &Traffic| has_a_seat && traffic.stopped_voter != Some(self.node);
        self.world().count(|traffic| Voting { voters: VOTERS, votes_here: votes_here(traffic), has_a_seat })
    }

    async fn has_caught_up(&self, voter: &str) -> bool {
        let (world, voter) = (self.world(), machine_at(voter));
        let has_a_node = voter == self.node || world.serving(voter).is_some();
        let runs =
            |it: &mut Traffic| it.stopped_voter != Some(voter) && (has_a_node || it.orphaned_voter == Some(voter));
        world.count(runs) == Some(true)
    }

    fn guides(&self) -> Vec<String> {
        self.voting().iter().flat_map(|_| 0..VOTERS).map(|turn| address((self.node + turn) % VOTERS)).collect()
    }

    fn succession(&self) -> u64 {
        *self.world().succession.lock()
    }

    async fn hand_over(&self) {
        self.world().machines.lock()[self.node].hand_overs += 1;
    }

    async fn with_margin(&self) {
        let world = self.world();
        world.wait_while(|_| world.laggards.lock().is_some()).await;
    }
}

impl Keys for BTreeMap<String, Stored> {
    fn starting_with(&self, prefix: &str) -> Result<Vec<(String, Stored)>> {
        let found = self.range(prefix.to_owned()..).take_while(|(key, _)| key.starts_with(prefix));
        Ok(found.map(|(key, stored)| (key.clone(), stored.clone())).collect())
    }

    fn get(&self, key: &str) -> Result<Option<Stored>> {
        Ok(BTreeMap::get(self, key).cloned())
    }

    fn set(&mut self, key: &str, stored: Option<Stored>) -> Result<()> {
        match stored {
            Some(stored) => self.insert(key.into(), stored),
            None => self.remove(key),
        };
        Ok(())
    }
}

#[async_trait]
impl Disk for Port {
    async fn holds(&self, segment: Segment) -> Result<bool> {
        self.world().machines.lock()[self.node].looked_at.insert(segment);
        if self.world().machines.lock()[self.node].unverified.contains(&segment) {
            sleep(Duration::from_secs(60)).await;
            self.world().machines.lock()[self.node].unverified.remove(&segment);
            return self.scrub(segment).await;
        }
        self.on_disk(|machine| !machine.is_unreadable && machine.disk.contains_key(&segment)).await
    }

    fn take_arrivals(&self) -> Vec<Segment> {
        std::mem::take(&mut self.world().machines.lock()[self.node].arrivals)
    }

    async fn scrub(&self, segment: Segment) -> Result<bool> {
        self.fail_if(|machine| machine.stuck.contains(&segment))?;
        let takes = self.world().machines.lock()[self.node].scrubs_take;
        if !takes.is_zero() {
            sleep(takes).await;
        }
        self.on_disk(|machine| machine.rotten.remove(&segment).then(|| machine.disk.remove(&segment))).await?;
        self.holds(segment).await
    }

    async fn has_file(&self, segment: Segment) -> Result<bool> {
        self.on_disk(|machine| machine.disk.contains_key(&segment)).await
    }

    async fn read(&self, segment: Segment) -> Result<Option<Bytes>> {
        self.on_disk(|machine| machine.disk.get(&segment).filter(|_| !machine.is_unreadable).cloned()).await
    }

    async fn read_range(&self, segment: Segment, offset: u64, most_bytes: u64) -> Result<Option<Bytes>> {
        let range = offset as usize..segment.bytes().min(offset + most_bytes) as usize;
        Ok(self.read(segment).await?.map(|content| content.slice(range)))
    }

    async fn receive(&self) -> Result<Box<dyn Receiver>> {
        Ok(Box::new((self.clone(), Vec::new())))
    }

    async fn list(&self) -> Result<Vec<Segment>> {
        self.fail_if(|machine| machine.is_unlistable)?;
        self.on_disk(|machine| machine.disk.keys().copied().collect()).await
    }

    async fn list_quarantined(&self) -> Result<Vec<Segment>> {
        self.fail_if(|machine| machine.has_bad_quarantine).map(|()| Vec::new())
    }

    async fn probe(&self) -> Result<()> {
        let began = Instant::now();
        self.world().wait_while(|machines| began.elapsed() < machines[self.node].probes_take).await;
        self.writing(|_| ()).await
    }

    fn progress(&self) -> u64 {
        0
    }

    fn moved_bytes(&self) -> i64 {
        0
    }

    async fn remove(&self, segment: Segment) -> Result<()> {
        self.world().pass_time(0..2).await;
        self.fail_if(|machine| machine.stuck.contains(&segment))?;
        if self.writing(|machine| machine.disk.remove(&segment)).await?.is_some() {
            self.world().note_removal(segment);
        }
        Ok(())
    }

    async fn free_bytes(&self) -> Result<u64> {
        self.on_disk(|machine| if machine.is_full { 0 } else { u32::MAX.into() }).await
    }
}

#[async_trait]
impl Folder for Port {
    async fn load(&self, file: &str) -> Result<Option<Vec<u8>>> {
        self.on_disk(|machine| machine.folder.files.get(file).cloned()).await
    }

    async fn save(&self, file: &str, content: Vec<u8>) -> Result<()> {
        let saved =
            self.writing(|machine| (!machine.is_full).then(|| machine.folder.files.insert(file.into(), content)));
        saved.await?.map(drop).ok_or_else(|| Error::DiskFull("the disk is full".into()))
    }
}

/// What has not been finished is only in memory, and goes with the process.
#[async_trait]
impl Receiver for (Port, Vec<u8>) {
    async fn append(mut self: Box<Self>, chunk: Bytes) -> Result<Box<dyn Receiver>> {
        self.1.extend_from_slice(&chunk);
        Ok(self)
    }

    async fn finish(self: Box<Self>, segment: Segment) -> Result<()> {
        let (port, content) = *self;
        assert_eq!(SegmentId::of(segment.0.owner, segment.0.tag, &content), segment.0);
        port.world().pass_time(0..10).await;
        let began = Instant::now();
        port.world().wait_while(|machines| began.elapsed() < machines[port.node].writes_take).await;
        let fits = |machine: &Machine| !machine.is_full && machine.fits_bytes.is_none_or(|it| segment.bytes() <= it);
        let stored = port.writing(|machine| {
            fits(machine).then(|| {
                machine.arrivals.push(segment);
                machine.disk.insert(segment, content.into())
            })
        });
        stored.await?.map(drop).ok_or_else(|| Error::DiskFull("the disk is full".into()))
    }
}
