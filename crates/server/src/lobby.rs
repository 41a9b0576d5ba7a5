//! Sockets that are open and have not signed in.
//!
//! Their number has to be bounded. But if a full lobby turned newcomers away, whoever opened that many sockets and said
//! nothing would keep everybody out. So a newcomer always gets in, and another socket is closed for it: one from the
//! address that has the most, silent if any is, and the oldest of those.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::limits::LOBBY_SOCKETS_MAX;
use crate::throttle::origin;

/// The sockets of both protocols. Its clones are the same lobby.
#[derive(Clone, Default)]
pub struct Lobby(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// By order of arrival.
    guests: BTreeMap<u64, Guest>,
    arrivals: u64,
}

struct Guest {
    origin: IpAddr,
    standing: Standing,
    evicted: CancellationToken,
}

/// How far a socket has got.
#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    /// It has sent no whole message.
    Silent,
    /// It is signing in, or is between two requests over HTTP.
    Speaking,
    /// Its request over HTTP has signed in and is being served, so it neither counts nor can be closed.
    Served,
}

/// A socket's place in the lobby, which it leaves when this is dropped.
pub struct Ticket {
    lobby: Lobby,
    number: u64,
    evicted: CancellationToken,
}

impl Lobby {
    /// Lets a socket in, and evicts another if there are then too many.
    pub fn enter(&self, client: SocketAddr) -> Ticket {
        let mut state = self.0.lock();
        if state.guests.len() >= LOBBY_SOCKETS_MAX
            && let Some(guest) = state.choose_victim().and_then(|number| state.guests.remove(&number))
        {
            guest.evicted.cancel();
            metrics::counter!("whatif_sockets_evicted_total").increment(1);
        }
        state.arrivals += 1;
        let number = state.arrivals;
        let evicted = CancellationToken::new();
        state
            .guests
            .insert(number, Guest { origin: origin(client), standing: Standing::Silent, evicted: evicted.clone() });
        Ticket { lobby: self.clone(), number, evicted }
    }
}

impl State {
    fn choose_victim(&self) -> Option<u64> {
        let waiting = || self.guests.iter().filter(|(_, guest)| guest.standing != Standing::Served);
        let mut counts = HashMap::<IpAddr, usize>::new();
        for (_, guest) in waiting() {
            *counts.entry(guest.origin).or_default() += 1;
        }
        if counts.values().sum::<usize>() < LOBBY_SOCKETS_MAX {
            return None;
        }
        let blame = |(number, guest): &(&u64, &Guest)| {
            (counts[&guest.origin], guest.standing == Standing::Silent, Reverse(**number))
        };
        waiting().max_by_key(blame).map(|(number, _)| *number)
    }
}

impl Ticket {
    /// Notes how far the socket has got.
    pub fn set_standing(&self, standing: Standing) {
        if let Some(guest) = self.lobby.0.lock().guests.get_mut(&self.number) {
            guest.standing = standing;
        }
    }

    /// The work's output, or nothing if the socket is evicted first.
    pub async fn unless_evicted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.evicted.run_until_cancelled(work).await
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.lobby.0.lock().guests.remove(&self.number);
    }
}
