//! Which circuits a node keeps when not all fit, and when it builds them. That is decided here, and nowhere else.
//!
//! A build costs about ten scans, so circuits that took turns would cost more than having none. A *claim* therefore gets the free room,
//! and that of a kept circuit only if to lose that one is shown to cost little:
//!
//! | A kept circuit gives way to | if |
//! |---|---|
//! | one that a scenario wants | none has asked it, or it has been idle for two minutes, and a hundred times its building |
//! | | or, while it was idle, the other's scans have cost as much as building both |
//! | one that is built ahead | it has been idle for ten minutes too |
//!
//! So of two that are asked about equally often, the first stays. Work is counted and not timed: all holders see the same scenarios, and
//! should keep the same circuits, since a scenario waits for the slowest.
//!
//! The last of the room is only for small circuits, so that those are kept beside any large ones.
//! The node remembers how much a stage's circuits need, over refreshes too, and tries no build with less.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use exact::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::cache::Use;

/// In scans of the same terms.
const BUILD_PRICE: u64 = 10;
/// Some hundred times what a row of work takes to build.
const IDLE_A_ROW: Duration = Duration::from_micros(10);
const IDLE_MIN: Duration = Duration::from_secs(120);
const STALE_AFTER: Duration = Duration::from_secs(600);
/// For so long after circuits have given way to a statement's memory, even free room has to be paid for.
const PRESSED_FOR: Duration = Duration::from_secs(60);
/// What a term takes of a circuit that lends it, at least, and of one that has sorted it, at most.
const LENT_BYTES: usize = 1;
const SORTED_BYTES: usize = 16;
/// A build of less work stands in no line.
const BRIEF_WORK: u64 = 1 << 20;
/// A stage's scans are added up by the second, and so many seconds are remembered.
const SCANS_ADDED_FOR: Duration = Duration::from_secs(1);
const SCANS_MAX: usize = 64;
const STAGES_MAX: usize = 4096;

/// Stands for a stage in all versions of its capture.
pub(super) type StageId = [u8; 32];

/// One node's.
pub(crate) struct Room {
    /// That of the cache.
    quota_bytes: usize,
    stages: Mutex<HashMap<StageId, Stage>>,
    pressed_at: Mutex<Option<Instant>>,
    /// For half of the cores, so that a refresh never waits for builds. Those that are made ahead first wait for each other.
    builders: Semaphore,
    ahead: Semaphore,
}

#[derive(Default)]
struct Stage {
    /// For want of a circuit, each with its work. The latest is last.
    scans: VecDeque<(Instant, u64)>,
    /// The least that its circuits are known to need, for each row of work.
    bytes_a_row: f64,
    was_displaced: bool,
    /// How many builds that scenarios want are under way, or in line.
    building: usize,
}

/// A circuit that is to be built.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub stage: StageId,
    /// The rows that a scan reads or makes, and the terms that it reads.
    pub work: u64,
    pub terms: u64,
    pub is_wanted: bool,
}

/// A circuit that is kept, other than one which the claim replaces.
pub(super) struct Tenant {
    pub stage: StageId,
    pub work: u64,
    pub bytes: usize,
    pub used: Use,
}

/// The right to build.
pub(super) struct Turn<'a> {
    room: &'a Room,
    claim: Claim,
    permits: Vec<SemaphorePermit<'a>>,
}

/// How long a circuit of this work may be idle, and yet count as in use.
pub(super) fn idle_max(work: u64) -> Duration {
    IDLE_A_ROW.mul_f64(work as f64).max(IDLE_MIN)
}

fn all_but<'a>(tenants: &'a [Tenant], places: &[usize]) -> impl Iterator<Item = &'a Tenant> + Clone + use<'a> {
    let mut stays = vec![true; tenants.len()];
    places.iter().for_each(|place| stays[*place] = false);
    tenants.iter().zip(stays).filter_map(|(tenant, stays)| stays.then_some(tenant))
}

impl Stage {
    fn scanned_since(&self, since: Instant) -> u64 {
        self.scans.iter().filter(|(at, _)| *at >= since).map(|(_, work)| work).sum()
    }

    /// The places of the tenants that give way, in the order in which they do.
    fn yielding(&self, claim: &Claim, tenants: &[Tenant], now: Instant) -> Vec<usize> {
        let mut places = Vec::from_iter(0..tenants.len());
        places.sort_by_key(|place| tenants[*place].used);
        let mut to_build = claim.work;
        places.retain(|place| {
            let Tenant { work, used, .. } = tenants[*place];
            let idle = now.saturating_duration_since(used.at);
            if !claim.is_wanted {
                return idle >= idle_max(work).max(STALE_AFTER);
            }
            if !used.is_wanted || idle >= idle_max(work) {
                return true;
            }
            let is_outbid = self.scanned_since(used.at) / BUILD_PRICE >= to_build.saturating_add(work);
            to_build += if is_outbid { work } else { 0 };
            is_outbid
        });
        places
    }
}

impl Room {
    pub fn new(quota_bytes: usize, cores: usize) -> Room {
        let builders = (cores / 2).max(1);
        Room {
            quota_bytes,
            stages: Mutex::default(),
            pressed_at: Mutex::default(),
            builders: Semaphore::new(builders),
            ahead: Semaphore::new(builders),
        }
    }

    fn circuit_bytes_max(&self) -> usize {
        self.quota_bytes / 2
    }

    /// The most that a circuit may take beside these. What is left of the quota is for backlogs that grow.
    fn beside<'a>(&self, staying: impl Iterator<Item = &'a Tenant> + Clone) -> usize {
        let [small_bytes, large_limit, limit] = [1, 54, 62].map(|sixty_fourths| self.quota_bytes / 64 * sixty_fourths);
        let sizes = staying.map(|tenant| tenant.bytes);
        let large_bytes = sizes.clone().filter(|bytes| *bytes > small_bytes).sum();
        let as_large = large_limit.saturating_sub(large_bytes).min(self.circuit_bytes_max());
        as_large.max(small_bytes).min(limit.saturating_sub(sizes.sum()))
    }

    fn with<T>(&self, id: StageId, work: impl FnOnce(&mut Stage) -> T) -> T {
        let mut stages = self.stages.lock();
        if stages.len() >= STAGES_MAX && !stages.contains_key(&id) {
            stages.retain(|_, stage| stage.building > 0);
        }
        work(stages.entry(id).or_default())
    }

    /// Circuits have had to give way to a statement's memory.
    pub fn note_pressure(&self) {
        *self.pressed_at.lock() = Some(Instant::now());
    }

    /// A scenario has done this much work without the stage's circuit. Tells whether that is being built.
    pub(super) fn note_scan(&self, stage: StageId, work: u64, now: Instant) -> bool {
        self.with(stage, |Stage { scans, building, .. }| {
            match scans.back_mut().filter(|(at, _)| now.saturating_duration_since(*at) < SCANS_ADDED_FOR) {
                Some((_, sum)) => *sum = sum.saturating_add(work),
                None => scans.push_back((now, work)),
            }
            scans.drain(..scans.len().saturating_sub(SCANS_MAX));
            *building > 0
        })
    }

    /// A build has shown that the circuit needs at least so much.
    pub(super) fn note_need(&self, claim: &Claim, bytes: usize) {
        self.with(claim.stage, |stage| stage.bytes_a_row = bytes as f64 / claim.work.max(1) as f64);
    }

    /// The most that the circuit may take. None if it is not to be built.
    pub(super) fn offer(&self, claim: &Claim, tenants: &[Tenant], now: Instant) -> Option<usize> {
        let pressed_at = self.pressed_at.lock().filter(|at| now.saturating_duration_since(*at) < PRESSED_FOR);
        self.with(claim.stage, |stage| {
            let bytes = self.beside(all_but(tenants, &stage.yielding(claim, tenants, now)));
            // One that is built ahead without room to sort its terms would stay so when it is wanted.
            let term_bytes = if claim.is_wanted { LENT_BYTES } else { SORTED_BYTES };
            let guessed_bytes = (claim.terms as usize).saturating_mul(term_bytes).min(self.circuit_bytes_max());
            let needed_bytes = guessed_bytes.max((stage.bytes_a_row * claim.work as f64) as usize);
            let is_paid = pressed_at.is_none_or(|at| stage.scanned_since(at) / BUILD_PRICE >= claim.work);
            (bytes > 0 && bytes >= needed_bytes && is_paid && (claim.is_wanted || !stage.was_displaced))
                .then_some(bytes)
        })
    }

    /// The places of the tenants that have to go for a circuit of this size. None if it is not to be kept.
    pub(super) fn admit(&self, claim: &Claim, bytes: usize, tenants: &[Tenant], now: Instant) -> Option<Vec<usize>> {
        let mut leaving = self.with(claim.stage, |stage| stage.yielding(claim, tenants, now));
        let fits = |leaving: &[usize]| bytes <= self.beside(all_but(tenants, leaving));
        fits(&leaving).then_some(())?;
        for at in (0..leaving.len()).rev() {
            let spared = leaving.remove(at);
            if !fits(&leaving) {
                leaving.insert(at, spared);
            }
        }
        leaving.iter().for_each(|place| self.with(tenants[*place].stage, |stage| stage.was_displaced = true));
        Some(leaving)
    }

    pub(super) async fn turn(&self, claim: Claim) -> Result<Turn<'_>> {
        self.with(claim.stage, |stage| stage.building += usize::from(claim.is_wanted));
        let mut turn = Turn { room: self, claim, permits: vec![] };
        let lines = [(!claim.is_wanted).then_some(&self.ahead), Some(&self.builders)];
        for line in lines.into_iter().flatten().filter(|_| claim.work > BRIEF_WORK) {
            turn.permits.push(line.acquire().await.map_err(Error::internal)?);
        }
        Ok(turn)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.room.with(self.claim.stage, |stage| stage.building -= usize::from(self.claim.is_wanted));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const MIB: usize = 1 << 20;

    /// A node with a quota of 800 MiB, of which large circuits may take 675, on a clock of its own.
    struct Model {
        room: Room,
        tenants: Vec<Tenant>,
        now: Instant,
        builds: usize,
        evictions: usize,
    }

    impl Model {
        fn new() -> Model {
            Model { room: Room::new(800 * MIB, 2), tenants: vec![], now: Instant::now(), builds: 0, evictions: 0 }
        }

        fn claim(stage: u8, mib: usize, is_wanted: bool) -> Claim {
            let work = (mib * MIB / 10) as u64;
            Claim { stage: [stage; 32], work, terms: work / 4, is_wanted }
        }

        /// By a scenario, or else ahead. Tells whether the circuit was there.
        fn ask(&mut self, stage: u8, mib: usize, is_wanted: bool) -> bool {
            let (claim, used) = (Model::claim(stage, mib, is_wanted), Use { is_wanted, at: self.now });
            if let Some(kept) = self.tenants.iter_mut().find(|it| it.stage == claim.stage) {
                kept.used = if is_wanted { used } else { kept.used };
                return true;
            }
            if is_wanted {
                self.room.note_scan(claim.stage, claim.work, self.now);
            }
            if self.room.offer(&claim, &self.tenants, self.now).is_some() {
                self.builds += 1;
                self.room.note_need(&claim, mib * MIB);
                if let Some(mut leaving) = self.room.admit(&claim, mib * MIB, &self.tenants, self.now) {
                    leaving.sort_unstable();
                    leaving.iter().rev().for_each(|place| _ = self.tenants.remove(*place));
                    self.evictions += leaving.len();
                    self.tenants.push(Tenant { stage: claim.stage, work: claim.work, bytes: mib * MIB, used });
                }
            }
            assert!(self.tenants.iter().map(|it| it.bytes).sum::<usize>() <= 775 * MIB);
            false
        }

        fn wait_ms(&mut self, ms: u64) {
            self.now += Duration::from_millis(ms);
        }
    }

    #[test]
    fn twice_as_many_circuits_as_fit_come_to_rest_under_scenarios_and_refreshes() {
        for seed in 0..20_u64 {
            let (mut node, mut settled) = (Model::new(), (0, 0));
            let mib = |stage: u8| 20 + 10 * usize::from(stage % 10);
            for step in 0..7200_u64 {
                // The last four are never asked, and the first is the programs'.
                (1..25).filter(|_| step % 30 == 0).for_each(|stage| _ = node.ask(stage, mib(stage), false));
                let stage = 1 + crate::cache::digest_of(&(seed, step))[0] % 20;
                node.ask(stage, mib(stage), true);
                assert!(node.ask(0, 5, true) || step == 0, "seed {seed}: the programs lack theirs at {step}");
                settled = if step < 200 { (node.builds, node.evictions) } else { settled };
                node.wait_ms(500);
            }
            assert!(node.builds <= settled.0 + 3, "seed {seed}: {settled:?}, and then {}", node.builds);
            assert!(settled.0 <= 40 && node.evictions <= settled.1 + 3, "seed {seed}: {settled:?}");
        }
    }

    #[test]
    fn scans_displace_an_idle_circuit_once_they_have_paid_for_both_and_spare_what_need_not_go() {
        let mut node = Model::new();
        [(1, 1), (2, 300), (3, 300)].into_iter().for_each(|(stage, mib)| _ = node.ask(stage, mib, true));
        let scans = (0..100).take_while(|_| {
            node.wait_ms(100);
            node.ask(3, 300, true) && !node.ask(4, 300, true)
        });
        assert_eq!(scans.count(), 21);
        assert_eq!(Vec::from_iter(node.tenants.iter().map(|it| it.stage[0])), [1, 3, 4]);
    }

    #[test]
    fn nothing_is_built_ahead_at_the_cost_of_what_is_asked_nor_again_once_displaced() {
        let mut node = Model::new();
        [(1, false), (2, true), (3, true)]
            .into_iter()
            .for_each(|(stage, is_wanted)| _ = node.ask(stage, 300, is_wanted));
        assert_eq!((node.builds, node.evictions), (3, 1));
        node.wait_ms(400_000);
        node.ask(4, 300, false);
        node.wait_ms(400_000);
        node.ask(1, 300, false);
        assert_eq!((node.builds, node.evictions), (3, 1));
        node.ask(4, 300, false);
        assert_eq!((node.builds, node.evictions), (4, 2));
    }

    #[test]
    fn a_small_circuit_is_kept_beside_large_ones_that_fill_their_room() {
        let mut node = Model::new();
        [(1, 375), (2, 300), (3, 20), (4, 12)].into_iter().for_each(|(stage, mib)| _ = node.ask(stage, mib, true));
        assert_eq!(Vec::from_iter(node.tenants.iter().map(|it| it.stage[0])), [1, 2, 4]);
    }

    #[test]
    fn one_that_cannot_fit_is_tried_once() {
        let mut node = Model::new();
        (0..1000).for_each(|_| _ = node.ask(1, 401, true));
        assert_eq!((node.builds, node.tenants.len()), (1, 0));
    }

    #[test]
    fn free_room_is_paid_for_just_after_memory_was_short() {
        let mut node = Model::new();
        node.room.note_pressure();
        node.now = Instant::now();
        node.ask(1, 10, false);
        assert_eq!((0..100).take_while(|_| !node.ask(2, 10, true)).count(), 10);
        assert_eq!(node.builds, 1);
    }

    #[test]
    fn a_wanted_build_passes_those_that_are_made_ahead_and_a_brief_one_passes_all() {
        let room = Room::new(800 * MIB, 2);
        let turn = |stage, mib, is_wanted| room.turn(Model::claim(stage, mib, is_wanted)).boxed();
        let first = turn(1, 100, false).now_or_never().unwrap();
        let (mut ahead, mut wanted) = (turn(2, 100, false), turn(3, 100, true));
        assert!((&mut ahead).now_or_never().is_none() && (&mut wanted).now_or_never().is_none());
        assert!(turn(4, 1, true).now_or_never().is_some() && room.note_scan([3; 32], 1, Instant::now()));
        drop(first);
        let second = wanted.now_or_never().unwrap();
        assert!((&mut ahead).now_or_never().is_none());
        drop(second);
        assert!(ahead.now_or_never().is_some() && !room.note_scan([3; 32], 1, Instant::now()));
    }
}
