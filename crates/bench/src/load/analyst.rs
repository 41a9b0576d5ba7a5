//! A client that moves to another node when its own dies or freezes.
//!
//! Silence alone proves nothing, since the statement may just be heavy, and sending it twice would double the load.
//! So a silent node is asked on a new socket whether it is there at all. One that is not is shunned by every analyst
//! for a while.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use parking_lot::Mutex;

use crate::{Connection, Failure, Login, Outcome};

const SILENCE: Duration = Duration::from_millis(400);
const PROBE_TIMEOUT: Duration = Duration::from_millis(600);
const SIGN_IN_TIMEOUT: Duration = Duration::from_secs(20);
const SHUNNED_FOR: Duration = Duration::from_secs(15);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A request that is not answered by then is a miss.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_CPU_ASKERS: usize = 32;
const MAX_HEAPS_WATCHED: usize = 12;
const HEAP_ASKED_EVERY: Duration = Duration::from_millis(40);
/// What a node says when it is shutting down.
const LEAVING: &str = "57P";

/// For each node that told: its heap in MiB before some work, and the most during it.
pub(super) struct Heaps(Vec<(u64, u64)>);

impl std::fmt::Display for Heaps {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (mut before, mut peaks): (Vec<u64>, Vec<u64>) = self.0.iter().copied().unzip();
        before.sort_unstable();
        peaks.sort_unstable();
        let (middle, Some(most)) = (peaks.len() / 2, peaks.last()) else { return f.write_str("no heap is known") };
        write!(f, "heap {} to {} MiB at the median, at most {most}", before[middle], peaks[middle])
    }
}

/// The service under load.
pub struct Target {
    addresses: Vec<String>,
    login: Login,
    /// When each address was last found dead.
    shunned: Mutex<HashMap<usize, Instant>>,
}

impl Target {
    pub fn new(addresses: Vec<String>, login: Login) -> Result<Target> {
        ensure!(!addresses.is_empty(), "no address is given");
        Ok(Target { addresses, login, shunned: Mutex::default() })
    }

    pub fn connect_any(&self) -> Result<Connection> {
        self.connect_from(0).map(|(_, connection)| connection)
    }

    /// The CPU time that each node has used, if it answers.
    pub(super) fn cpu_times(&self) -> Vec<Option<Duration>> {
        let ask = |place| {
            let answer = self.connect(place).ok()?.execute("SHOW cpu_seconds").ok()?;
            Some(Duration::from_secs_f64(answer.scalar()?.parse().ok()?))
        };
        let places = Vec::from_iter(0..self.addresses.len());
        std::thread::scope(|scope| {
            let shares = places.chunks(places.len().div_ceil(MAX_CPU_ASKERS));
            let askers: Vec<_> =
                shares.map(|share| scope.spawn(|| Vec::from_iter(share.iter().copied().map(ask)))).collect();
            askers.into_iter().flat_map(|asker| asker.join().expect("asking does not panic")).collect()
        })
    }

    /// Does the work, and tells how large the heaps of some nodes grew meanwhile: the first, which coordinates, and others
    /// from all over the cluster.
    pub(super) fn watching_heaps<T>(&self, work: impl FnOnce() -> T) -> (T, Heaps) {
        let places = (0..self.addresses.len()).step_by(self.addresses.len().div_ceil(MAX_HEAPS_WATCHED));
        let connections = Vec::from_iter(places.filter_map(|place| self.connect(place).ok()));
        let is_done = &AtomicBool::new(false);
        let watch = |mut connection: Connection| {
            let mut ask = || connection.execute("SHOW heap_mib").ok()?.scalar()?.parse::<u64>().ok();
            let before = ask()?;
            let mut peak = before;
            while !is_done.load(Ordering::Relaxed) {
                std::thread::sleep(HEAP_ASKED_EVERY);
                peak = peak.max(ask()?);
            }
            Some((before, peak))
        };
        std::thread::scope(|scope| {
            let watchers = Vec::from_iter(connections.into_iter().map(|own| scope.spawn(move || watch(own))));
            let outcome = work();
            is_done.store(true, Ordering::Relaxed);
            let seen = watchers.into_iter().filter_map(|watcher| watcher.join().expect("asking does not panic"));
            (outcome, Heaps(seen.collect()))
        })
    }

    /// Connects to the first node from `first` on that answers, trying the shunned ones last.
    fn connect_from(&self, first: usize) -> Result<(usize, Connection)> {
        let mut places: Vec<_> = (0..self.addresses.len()).map(|step| (first + step) % self.addresses.len()).collect();
        places.sort_by_cached_key(|&place| self.is_shunned(place));
        let mut last_error = None;
        for place in places {
            match self.connect(place) {
                Ok(connection) => return Ok((place, connection)),
                Err(error) => last_error = Some(error.context(self.addresses[place].clone())),
            }
        }
        Err(last_error.expect("there is an address"))
    }

    fn connect(&self, place: usize) -> Result<Connection> {
        self.probe(place)?;
        Connection::open(&self.addresses[place], &self.login, SIGN_IN_TIMEOUT)
    }

    fn probe(&self, place: usize) -> Result<()> {
        Connection::probe(&self.addresses[place], PROBE_TIMEOUT).inspect_err(|_| {
            self.shunned.lock().insert(place, Instant::now());
        })
    }

    fn is_shunned(&self, place: usize) -> bool {
        self.shunned.lock().get(&place).is_some_and(|since| since.elapsed() < SHUNNED_FOR)
    }
}

pub(super) struct Analyst<'a> {
    target: &'a Target,
    place: usize,
    connection: Option<Connection>,
}

impl<'a> Analyst<'a> {
    /// Analysts take the addresses in turn, from a place that the seed picks.
    pub fn connect(target: &'a Target, seed: u64, number: usize) -> Result<Analyst<'a>> {
        let place = (seed as usize).wrapping_add(number) % target.addresses.len();
        let mut analyst = Analyst { target, place, connection: None };
        analyst.connection()?;
        Ok(analyst)
    }

    pub fn address(&self) -> &str {
        &self.target.addresses[self.place]
    }

    /// The outcome, and how many times the statement had to be sent again.
    pub fn ask(&mut self, sql: &str) -> (Outcome, usize) {
        self.ask_until(sql, Instant::now() + REQUEST_TIMEOUT)
    }

    pub fn ask_until(&mut self, sql: &str, deadline: Instant) -> (Outcome, usize) {
        let mut failovers = 0;
        loop {
            let error = match self.attempt(sql, deadline) {
                Ok(Err(failure)) if failure.code.starts_with(LEAVING) => anyhow!(failure),
                Ok(outcome) => return (outcome, failovers),
                Err(error) => error,
            };
            if self.connection.take().is_none() {
                std::thread::sleep(RETRY_PAUSE);
            }
            if Instant::now() >= deadline {
                return (Err(Failure { code: "timeout".into(), message: format!("{error:#}"), hint: None }), failovers);
            }
            // At random, so that a dead node's analysts do not all land on its neighbour.
            self.place = rand::random_range(0..self.target.addresses.len());
            failovers += 1;
        }
    }

    fn attempt(&mut self, sql: &str, deadline: Instant) -> Result<Outcome> {
        if self.target.is_shunned(self.place) {
            self.connection = None;
        }
        self.connection()?.send(sql)?;
        loop {
            if let Some(outcome) = self.connection()?.receive()? {
                return Ok(outcome);
            }
            ensure!(Instant::now() < deadline, "no answer in time");
            self.target.probe(self.place)?;
        }
    }

    fn connection(&mut self) -> Result<&mut Connection> {
        if self.connection.is_none() {
            let (place, mut connection) = self.target.connect_from(self.place)?;
            connection.set_timeout(SILENCE)?;
            (self.place, self.connection) = (place, Some(connection));
        }
        Ok(self.connection.as_mut().expect("just connected"))
    }
}
