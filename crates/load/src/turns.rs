//! Letting a commit through that keeps losing to quicker ones.
//!
//! Commits are optimistic, so of two writers to one table the slower always has to decide again, and beside a steady stream
//! of inserts it would never get through. So an administrator's commit that keeps losing *reserves* its names: it asks all nodes
//! to hold their commits to them back for a while. Of two reservations, the older write's counts.
//!
//! That is only a courtesy. Nothing but speed depends on a node's hearing of a reservation, and each runs out by itself.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use cluster::WriteId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tables::{ALL_NAMES, decode, encode};
use tokio::time::{Instant, sleep};

use crate::loader::Loader;

const TOPIC: &str = "turns";
const LOSSES_BEFORE_RESERVING: u32 = 3;
/// A reservation lasts for twice the last attempt, within these.
const RESERVED_FOR_MIN: Duration = Duration::from_millis(500);
const RESERVED_FOR_MAX: Duration = Duration::from_secs(10);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(5);

/// What one node tells all. Without names, it ends the write's reservation.
#[derive(Serialize, Deserialize)]
struct Reservation {
    write: WriteId,
    names: Vec<String>,
    lasts: Duration,
}

/// Those that this node has heard of: the names, and until when.
#[derive(Default)]
pub(crate) struct Reservations(Mutex<HashMap<WriteId, (Vec<String>, Instant)>>);

/// Has this node heed reservations.
pub(crate) fn serve(loader: &Loader) {
    let loads = loader.loads.clone();
    loader.dataflow.cluster.on_broadcast(TOPIC, move |message| {
        let Reservation { write, names, lasts } = decode(message).ok()?;
        loads.reservations.0.lock().insert(write, (names, Instant::now() + lasts));
        Some(Bytes::new())
    });
}

impl Reservations {
    /// Waits while another write has reserved one of these names, and says whether it had to.
    pub async fn wait(&self, write: WriteId, names: &[&str]) -> bool {
        let mut has_waited = false;
        while self.holds_back(write, names) {
            has_waited = true;
            sleep(LOOK_AGAIN_AFTER).await;
        }
        has_waited
    }

    fn holds_back(&self, write: WriteId, names: &[&str]) -> bool {
        let mut reservations = self.0.lock();
        reservations.retain(|_, (_, until)| *until > Instant::now());
        let has_reserved = reservations.contains_key(&write);
        let mut before_it = reservations.iter().filter(|(other, _)| !has_reserved || **other < write);
        before_it
            .any(|(_, (reserved, _))| reserved.iter().any(|name| name == ALL_NAMES || names.contains(&name.as_str())))
    }
}

/// One commit's attempts.
#[derive(Default)]
pub(crate) struct Turn {
    losses: u32,
    /// When the last attempt began, unless it was held back, and so could not have won.
    attempted_at: Option<Instant>,
    reserved_by: Option<WriteId>,
}

impl Turn {
    /// To be called at the start of each attempt.
    pub async fn take(&mut self, loader: &Loader, write: WriteId, names: &[&str], may_reserve: bool) {
        if let Some(last) = self.attempted_at.filter(|_| may_reserve) {
            self.losses += 1;
            if self.losses >= LOSSES_BEFORE_RESERVING {
                self.reserved_by = Some(write);
                let names = names.iter().map(|name| (*name).to_owned()).collect();
                let lasts = (2 * last.elapsed()).clamp(RESERVED_FOR_MIN, RESERVED_FOR_MAX);
                loader.dataflow.cluster.broadcast(TOPIC, encode(&Reservation { write, names, lasts })).await;
            }
        }
        let has_waited = loader.loads.reservations.wait(write, names).await;
        self.attempted_at = (!has_waited).then(Instant::now);
    }

    /// Lets the others go on. Returns at once.
    pub fn end(self, loader: &Loader) {
        let Some(write) = self.reserved_by else { return };
        let cluster = loader.dataflow.cluster.clone();
        let ended = encode(&Reservation { write, names: vec![], lasts: Duration::ZERO });
        tokio::spawn(async move { cluster.broadcast(TOPIC, ended).await });
    }
}
