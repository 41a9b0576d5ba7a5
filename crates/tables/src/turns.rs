//! Letting a commit through that keeps losing to quicker ones.
//!
//! Commits are optimistic, so of two writers to one table the slower always has to decide again, and beside a steady stream
//! of inserts it would never get through. So an administrator's commit that keeps losing *reserves* its names: it asks all nodes
//! to hold their commits to them back for a while. Of two reservations, the older write's counts. A node that has stepped aside
//! reserves nothing, since it has done so that nobody should wait for it.
//!
//! That is only a courtesy. Nothing but speed depends on a node's hearing of a reservation, and each runs out by itself.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cluster::{Cluster, WriteId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use crate::commit::ALL_NAMES;
use crate::errors::{decode, encode};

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
pub struct Reservations(Mutex<HashMap<WriteId, (Vec<String>, Instant)>>);

impl Reservations {
    /// Has this node heed them.
    pub fn serve(self: &Arc<Self>, cluster: &Cluster) {
        let heard = self.clone();
        cluster.on_broadcast(TOPIC, move |message| {
            let Reservation { write, names, lasts } = decode(message).ok()?;
            heard.0.lock().insert(write, (names, Instant::now() + lasts));
            Some(Bytes::new())
        });
    }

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

/// One commit's attempts. Dropping it lets the others go on.
pub struct Turn {
    cluster: Cluster,
    reservations: Arc<Reservations>,
    may_reserve: bool,
    attempts: tokio::sync::Mutex<Attempts>,
}

#[derive(Default)]
struct Attempts {
    losses: u32,
    /// When the last began, unless it was held back, and so could not have won.
    attempted_at: Option<Instant>,
    reserved_by: Option<WriteId>,
}

impl Turn {
    /// One that may not reserve only heeds others.
    pub fn new(cluster: Cluster, reservations: Arc<Reservations>, may_reserve: bool) -> Turn {
        Turn { cluster, reservations, may_reserve, attempts: Default::default() }
    }

    /// To be called at the start of each attempt.
    pub async fn take(&self, write: WriteId, names: &[&str]) {
        let mut attempts = self.attempts.lock().await;
        if let Some(last) = attempts.attempted_at.filter(|_| self.may_reserve) {
            attempts.losses += 1;
            if attempts.losses >= LOSSES_BEFORE_RESERVING {
                let names = names.iter().map(|name| (*name).to_owned()).collect();
                let lasts = (2 * last.elapsed()).clamp(RESERVED_FOR_MIN, RESERVED_FOR_MAX);
                if self.cluster.ask_to_wait(TOPIC, encode(&Reservation { write, names, lasts })).await {
                    attempts.reserved_by = Some(write);
                }
            }
        }
        let has_waited = self.reservations.wait(write, names).await;
        attempts.attempted_at = (!has_waited).then(Instant::now);
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let (Some(write), Ok(runtime)) = (self.attempts.get_mut().reserved_by, Handle::try_current()) else { return };
        let cluster = self.cluster.clone();
        let ended = encode(&Reservation { write, names: vec![], lasts: Duration::ZERO });
        runtime.spawn(async move { cluster.broadcast(TOPIC, ended).await });
    }
}

#[cfg(test)]
mod tests {
    use cluster::{Config, PEER_PORTS, Peering};
    use futures::future::try_join_all;

    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_node_that_has_stepped_aside_reserves_nothing() {
        // A host of their own, since a port that was found free can be taken before it is used.
        let host = format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>());
        let seeds = Vec::from_iter((0..3).map(|node| format!("{host}:{}", 23_000 + node * PEER_PORTS)));
        let folder = tempfile::tempdir().unwrap();
        let open = |address: &String| {
            let founder = Peering { seeds: seeds.clone(), founders: seeds.len(), is_fresh: true, ..Peering::default() };
            let peering = Some(Peering { address: address.clone(), ..founder });
            Cluster::open(Config { peering, ..Config::alone(folder.path().join(address)) })
        };
        let nodes = try_join_all(seeds.iter().map(open)).await.unwrap();
        let write = nodes[0].with_timeout(Duration::from_secs(120)).begin("sales", Bytes::new()).await.unwrap();
        while !nodes[2].has_stepped_aside() {
            nodes[2].leave().await;
        }
        assert!(nodes[2].broadcast("any", Bytes::new()).await.iter().any(|(asked, _)| *asked == seeds[2]));
        for (node, reserves) in [(&nodes[0], true), (&nodes[2], false)] {
            let turn = Turn::new(node.clone(), Arc::default(), true);
            for _ in 0..=LOSSES_BEFORE_RESERVING {
                turn.take(write.id(), &["sales"]).await;
            }
            assert_eq!(turn.attempts.lock().await.reserved_by.is_some(), reserves);
        }
    }
}
