//! A node's dealings with the gate: finding it, being it, and doing without it.
//!
//! The gate is the first holder of the first shard, so all nodes agree on it by their maps. If it is slow to answer, the first holders of
//! two other shards are asked as well, and in the end the node's own ledger. The first ruling counts.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::fills::LEASE;
use super::ledger::{LAPSES_AFTER, Ledger};
use super::ticket::Ticket;
use super::{BookingId, GateCall, Ruling, Settlement, Turn, UserLoad};
use crate::transport::latency::{PingTimeout, listen_for};
use crate::transport::message::{Reply, Request};
use crate::transport::peers::Peers;
use crate::transport::tree::CANDIDATES_MAX;
use crate::{Error, Result};

const NEXT_ASKED_AFTER: Duration = Duration::from_millis(100);
const ASKED_AGAIN_AFTER: Duration = Duration::from_millis(50);
const FILL_ASKED_AGAIN_WITHIN: Duration = Duration::from_secs(1);
/// At each end a chunk of repair takes about 10 ms of a core, and upkeep's quarter is not repair's alone.
const REPAIR_CHUNK_EVERY: Duration = Duration::from_millis(60);

/// One node's.
#[derive(Default)]
pub(crate) struct Desk {
    ledger: Mutex<Ledger>,
    bids: AtomicU64,
    next_repair_chunk: Mutex<Option<Instant>>,
}

/// Whose line some work joins.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reach {
    ThisNode,
    Cluster,
}

/// Releases its booking when it is dropped, at every gate that may have it.
struct Claim {
    peers: Arc<Peers>,
    id: BookingId,
    reach: Reach,
    /// Absent for this node itself.
    gates: Vec<Option<String>>,
    settlement: Option<Settlement>,
}

/// Work that has been let in.
pub(crate) struct Booked {
    pub turn: Turn,
    claim: Claim,
}

/// The right to fill the cache from many terms, until it is dropped.
pub struct FillTurn {
    claim: Claim,
    call: GateCall,
}

impl Desk {
    /// For another node.
    pub fn answer(&self, call: GateCall) -> Ruling {
        self.ledger.lock().answer(call, false, Instant::now())
    }

    fn answer_own(&self, call: GateCall) -> Ruling {
        self.ledger.lock().answer(call, true, Instant::now())
    }

    /// The share of the cluster's time that is asked for, as far as this node has heard.
    pub fn load(&self) -> f64 {
        self.ledger.lock().load(Instant::now())
    }

    /// Keeps repair to its share while scans stand in line. No priority can, since the work is the network's.
    pub async fn pace_repair(&self) {
        let now = Instant::now();
        if self.ledger.lock().has_standing_line(now) {
            let turn = {
                let mut next = self.next_repair_chunk.lock();
                let turn = next.map_or(now, |next| next.max(now));
                *next = Some(turn + REPAIR_CHUNK_EVERY);
                turn
            };
            sleep_until(turn).await;
        }
    }
}

impl Peers {
    fn claim(self: &Arc<Self>, reach: Reach) -> Claim {
        let id = (self.context.settings.incarnation, self.desk.bids.fetch_add(1, Relaxed));
        Claim { peers: self.clone(), id, reach, gates: Vec::new(), settlement: None }
    }

    /// A turn for work that is guessed to take each holder so long, unless the statement is refused.
    pub async fn book(self: &Arc<Self>, ticket: &Ticket, guess: Duration, reach: Reach) -> Result<Booked> {
        let mut claim = self.claim(reach);
        loop {
            let crowded_for = self.desk.ledger.lock().demand.crowded_for(&ticket.user, Instant::now());
            match claim.ask(GateCall::Book(ticket.bid(claim.id, guess, crowded_for))).await {
                Ruling::Booked(turn) => {
                    ticket.note_admitted(turn.price);
                    return Ok(Booked { turn, claim });
                }
                Ruling::Refused { wait, retry_after, crowded_for } => {
                    self.desk.ledger.lock().demand.note_crowded(&ticket.user, crowded_for, Instant::now());
                    // Only a gate that has not answered may have booked it.
                    if claim.gates.len() == 1 {
                        claim.gates.clear();
                    }
                    metrics::counter!("whatif_shed_total", "user" => ticket.user.clone()).increment(1);
                    let (wait_s, retry_ms) = (wait.as_secs_f64(), retry_after.as_millis());
                    return Err(Error::Overloaded(format!(
                        "the cluster is overloaded: this statement would wait {wait_s:.1} s for others; retry after {retry_ms} ms"
                    )));
                }
                _ => sleep(ASKED_AGAIN_AFTER).await,
            }
        }
    }

    /// Waits for the right to fill the cache for statements of this shape. `None` if the cluster is too busy with others.
    pub async fn book_fill(self: &Arc<Self>, statement: u64, is_lasting: bool) -> Option<FillTurn> {
        let mut claim = self.claim(Reach::Cluster);
        let call = GateCall::Fill { id: claim.id, statement, is_lasting };
        let mut backoff = self.context.settings.backoff().between(ASKED_AGAIN_AFTER, FILL_ASKED_AGAIN_WITHIN);
        loop {
            match claim.ask(call.clone()).await {
                Ruling::Granted => return Some(FillTurn { claim, call }),
                Ruling::Later => backoff.pause().await,
                _ => return None,
            }
        }
    }

    /// Enters another gate's turn in this node's ledger, for as long as the result is held.
    pub fn overhear(self: &Arc<Self>, turn: &Turn) -> Option<Booked> {
        let is_new = self.desk.ledger.lock().overhear(turn, Instant::now());
        let claim =
            || Claim { peers: self.clone(), id: turn.id, reach: Reach::ThisNode, gates: vec![None], settlement: None };
        is_new.then(|| Booked { turn: turn.clone(), claim: claim() })
    }

    /// With the address of the gate that has told them.
    pub async fn loads_by_user(self: &Arc<Self>) -> (String, Vec<UserLoad>) {
        for address in self.gates() {
            if let Some(Ruling::Report(users)) = self.call_gate(&address, GateCall::Report).await {
                return (address, users);
            }
        }
        (self.context.settings.address.clone(), self.desk.ledger.lock().report(Instant::now()))
    }

    /// The other nodes that are asked before this one, in turn.
    fn gates(&self) -> Vec<String> {
        let view = self.catalog.view();
        let shards = (0..CANDIDATES_MAX as u32).map(|place| place * view.map.shard_count() / CANDIDATES_MAX as u32);
        let mut nodes = Vec::new();
        for shard in shards {
            // Shards are dealt in turn, so these might all be one node's.
            let firsts = (shard..view.map.shard_count()).filter_map(|shard| view.map.holders(shard).first().copied());
            nodes.extend(firsts.take(CANDIDATES_MAX).find(|node| !nodes.contains(node)));
        }
        let others = nodes.into_iter().take_while(|&node| Some(node) != view.me);
        others.filter(|&node| self.suspicion(&view.map, node) == 0).map(|node| view.map.address(node).into()).collect()
    }

    async fn call_gate(self: &Arc<Self>, address: &str, call: GateCall) -> Option<Ruling> {
        match self.ask(address, Request::Gate(call), PingTimeout::Short.duration()).await {
            Ok(Reply::Ruling(ruling)) => Some(ruling),
            _ => None,
        }
    }
}

impl Claim {
    async fn ask(&mut self, call: GateCall) -> Ruling {
        if self.reach == Reach::Cluster
            && let Some(ruling) = self.ask_others(&call).boxed().await
        {
            return ruling;
        }
        self.note_asked(None);
        self.peers.desk.answer_own(call)
    }

    async fn ask_others(&mut self, call: &GateCall) -> Option<Ruling> {
        let peers = self.peers.clone();
        let mut calls = FuturesUnordered::new();
        for address in peers.gates() {
            self.note_asked(Some(address.clone()));
            let peers = &peers;
            calls.push(async move { peers.call_gate(&address, call.clone()).await });
            if let Some(Some(Some(ruling))) = listen_for(NEXT_ASKED_AFTER, calls.next()).await {
                return Some(ruling);
            }
            metrics::counter!("whatif_gate_silences_total").increment(1);
        }
        None
    }

    fn note_asked(&mut self, gate: Option<String>) {
        if !self.gates.contains(&gate) {
            self.gates.push(gate);
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        for gate in std::mem::take(&mut self.gates) {
            let (peers, call) = (self.peers.clone(), GateCall::Release(self.id, self.settlement));
            match gate {
                Some(address) => self.peers.context.spawn(async move { drop(peers.call_gate(&address, call).await) }),
                None => drop(peers.desk.answer_own(call)),
            }
        }
    }
}

impl Booked {
    /// Keeps the booking for as long as this is polled.
    pub async fn renew(&mut self) -> Infallible {
        let began = Instant::now();
        loop {
            sleep(LAPSES_AFTER / 3).await;
            let turn = Turn { due_in: self.turn.due_in.saturating_sub(began.elapsed()), ..self.turn.clone() };
            self.claim.ask(GateCall::Renew(turn)).await;
        }
    }

    /// The work is done, and has taken a holder so long. It `is_wide` if all holders had a part in it.
    pub fn settle(mut self, ticket: &Ticket, cost: Duration, is_wide: bool) {
        self.claim.settlement = Some(Settlement { shape: self.turn.shape, cost, is_wide });
        ticket.note_spent(cost);
        metrics::counter!("whatif_booked_microseconds_total", "user" => ticket.user.clone())
            .increment(cost.as_micros() as u64);
    }

    /// This node's part is done. The gate's price is the better one, if it has any, since this node may be a quick one.
    pub fn settle_overheard(mut self, cost: Duration) {
        let cost = if self.turn.is_measured { self.turn.price } else { cost };
        self.claim.settlement = Some(Settlement { shape: self.turn.shape, cost, is_wide: false });
    }
}

impl FillTurn {
    /// Does the work, and keeps the right meanwhile.
    pub async fn hold_during<T>(mut self, work: impl Future<Output = T>) -> T {
        let renewing = async {
            loop {
                sleep(LEASE / 3).await;
                self.claim.ask(self.call.clone()).await;
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            never = renewing => never,
        }
    }
}
