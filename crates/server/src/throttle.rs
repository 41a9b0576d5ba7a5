//! Slows down whoever guesses passwords.
//!
//! Failures are counted for an address and a name together, and never for a name alone, since then a stranger could lock
//! its user out. They are also counted, more loosely, for the address alone, against whoever tries one password on many
//! names. But a whole office may be behind one address, so that count never keeps out a name that has not failed itself: it
//! only cuts each name's allowance to a single failure at a time. Each count is a token bucket, kept as the time at which it
//! will be full again.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

use exact::{Code, Error, Result};
use parking_lot::Mutex;

/// So many failures at once, and then one in each period.
struct Allowance {
    burst: u32,
    period: Duration,
}

const FOR_A_NAME: Allowance = Allowance { burst: 10, period: Duration::from_secs(2) };
const FOR_A_NAME_AT_A_SUSPECT_ADDRESS: Allowance = Allowance { burst: 1, ..FOR_A_NAME };
const FOR_AN_ADDRESS: Allowance = Allowance { burst: 100, period: Duration::from_millis(200) };

/// An address, and perhaps the hash of a name: a name that is being guessed at may be long, or somebody's password.
type Key = (IpAddr, Option<blake3::Hash>);

/// A node's memory of recent failures.
#[derive(Default)]
pub struct Throttle(Mutex<HashMap<Key, Instant>>);

impl Throttle {
    /// Checks a password with `verify`, unless this client has failed too often lately.
    pub fn attempt<T>(&self, name: &str, client: SocketAddr, verify: impl FnOnce() -> Option<T>) -> Result<T> {
        let name_hash = blake3::hash(name.as_bytes());
        let buckets = [((origin(client), Some(name_hash)), FOR_A_NAME), ((origin(client), None), FOR_AN_ADDRESS)];
        let [(name_key, for_the_name), (address_key, for_the_address)] = &buckets;
        let is_suspect = self.wait(address_key, for_the_address).is_some();
        if let Some(wait) =
            self.wait(name_key, if is_suspect { &FOR_A_NAME_AT_A_SUSPECT_ADDRESS } else { for_the_name })
        {
            metrics::counter!("whatif_sign_ins_throttled_total").increment(1);
            return Err(Error::new(Code::OVERLOADED, "too many wrong passwords have come from this address")
                .with_hint(format!("This one was not checked. Try again in {} s.", wait.as_secs() + 1)));
        }
        verify().ok_or_else(|| {
            buckets.iter().for_each(|(key, allowance)| self.count_failure(*key, allowance));
            // Not the name: people type their passwords there by mistake.
            tracing::warn!(target: "audit", %client, "sign-in refused");
            metrics::counter!("whatif_sign_ins_refused_total").increment(1);
            Error::new(Code::new(b"28P01"), format!("password authentication failed for user \"{name}\""))
        })
    }

    /// How long it is until the bucket has a token, if it has none.
    fn wait(&self, key: &Key, allowance: &Allowance) -> Option<Duration> {
        let until_full = self.0.lock().get(key)?.checked_duration_since(Instant::now())?;
        until_full.checked_sub(allowance.period * (allowance.burst - 1))
    }

    fn count_failure(&self, key: Key, allowance: &Allowance) {
        let now = Instant::now();
        let mut buckets = self.0.lock();
        if buckets.len() == buckets.capacity() {
            buckets.retain(|_, full_at| *full_at > now);
        }
        let full_at = buckets.entry(key).or_insert(now);
        *full_at = (now.max(*full_at) + allowance.period).min(now + allowance.period * (allowance.burst + 1));
    }
}

/// What stands for one client. In IPv6 that is a network, since one machine can have all its addresses.
pub fn origin(client: SocketAddr) -> IpAddr {
    match client.ip().to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}
