//! Building the circuit of one run of shards, and carrying it over a refresh.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use algebra::Edits;
use cluster::Shard;
use exact::{Cause, Result};
use fallback::Fallback;
use futures::future::OptionFuture;
use term_executor::Limits;

use super::holder::Aim;
use super::kept::{Kept, StageKey, Standing, forebears, kin, standing, tenants};
use super::ready::Ready;
use super::room::{Claim, Tenant, idle_max};
use crate::cache::{Cache, Key, Use};
use crate::input::Input;
use crate::pools::Permit;
use crate::step::Step;

/// While it is built, a circuit may take so many times what it is to keep. With little room it has more, and its size is then known.
const BUILDING_TIMES: usize = 3;
const BUILDING_BYTES_A_TERM: usize = 32;
const BUILDING_BYTES_MIN: usize = 64 << 20;

/// An open stage for some shards, on the node that runs it.
pub(super) struct Run<'a> {
    pub step: &'a Step,
    pub stage: StageKey,
    pub shards: &'a [Shard],
    /// That of its circuit.
    pub key: Key,
}

/// What a run lacks that has no circuit.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lack {
    /// It stands in for another node, which has or builds the circuit.
    Own,
    Room,
    Build,
    /// Its build is under way.
    Time,
}

impl Run<'_> {
    fn circuits(&self) -> &Cache {
        &self.step.dataflow.node.circuits
    }

    fn standing(&self) -> Standing {
        standing(self.circuits(), &self.key)
    }

    /// Those that this node is asked for first. They ascend.
    fn first_shards(&self) -> Vec<Shard> {
        let dataflow = &self.step.dataflow;
        if dataflow.cluster.node_count() == 1 { dataflow.shards() } else { dataflow.cluster.shards_asked_first() }
    }

    /// The same, if the run's are among them.
    fn own_shards(&self) -> Option<Vec<Shard>> {
        Some(self.first_shards()).filter(|own| are_among(self.shards, own))
    }

    fn tenants(&self) -> (Vec<(Key, Arc<Kept>)>, Vec<Tenant>) {
        let ((all, mut tenants), own) = (tenants(self.circuits(), &self.stage, self.shards), self.first_shards());
        for ((_, kept), tenant) in all.iter().zip(&mut tenants) {
            // None will ask it once one of its shards has gone to another node.
            tenant.used.is_wanted &= are_among(&kept.shards, &own);
        }
        (all, tenants)
    }

    /// For a circuit of so many shards.
    fn claim(&self, shards: usize, is_wanted: bool) -> Claim {
        let share = |rows: u64| match shards {
            0 => rows,
            _ => rows / u64::from(self.step.dataflow.cluster.shard_count()) * shards as u64,
        };
        let terms = self.step.inputs.values().map(|input| match input.relation() {
            Some(relation) if !relation.is_replicated() => share(input.rows()),
            _ => input.rows(),
        });
        let terms = terms.sum();
        Claim { stage: self.stage.id(), work: share(self.stage.work).max(terms), terms, is_wanted }
    }

    fn offer(&self, claim: &Claim) -> Option<usize> {
        self.step.dataflow.node.room.offer(claim, &self.tenants().1, Instant::now())
    }

    /// For a scenario that has to do without the circuit.
    pub fn note_scan(&self) -> Lack {
        let Some(own) = self.own_shards() else { return Lack::Own };
        let Claim { stage, work, .. } = self.claim(self.shards.len(), true);
        // A scan may take fewer shards at a time than a circuit would.
        let shards = if self.shards.is_empty() { 0 } else { self.step.shards_a_circuit(&self.stage, own.len()) };
        if self.step.dataflow.node.room.note_scan(stage, work, Instant::now()) {
            Lack::Time
        } else {
            self.offer(&self.claim(shards.max(self.shards.len()), true)).map_or(Lack::Room, |_| Lack::Build)
        }
    }

    /// Makes this version's circuit of another's, if there is one. Unless its rows are read, an idle one is seldom worth that.
    pub async fn follow(&self, aim: Aim, permit: Option<&Permit>) -> Result<Standing> {
        let (Run { step, stage, shards, key }, circuits) = (self, self.circuits());
        // Scenarios wait for each other, but never for work of a lower priority, nor while they keep a permit from it.
        let waits = aim == Aim::Answer && permit.is_none();
        let _turn = OptionFuture::from(waits.then(|| circuits.turn(key.part(&"following")))).await;
        let other = kin(circuits, stage, shards).first().and_then(|(key, _)| circuits.peek::<Kept>(key));
        let (Standing::Missing, Some((other, used))) = (self.standing(), other) else { return Ok(self.standing()) };
        let is_in_use = used.is_wanted && used.at.elapsed() < idle_max(other.work);
        let is_due = match aim {
            Aim::Follow => used.is_wanted,
            Aim::Build { is_read: false, is_wanted: false } => {
                is_in_use || other.made_at.elapsed() >= idle_max(other.work)
            }
            _ => true,
        };
        let Some(ready) = other.ready.as_ref().filter(|_| is_due) else { return Ok(Standing::Missing) };
        let followed = match ready.follow(step, shards, permit).await {
            Err(error) if Fallback::Uncached.answers(&error) => None,
            followed => followed?,
        };
        for (key, forebear) in forebears(circuits, stage, shards) {
            forebear.is_superseded.store(true, Relaxed);
            match followed {
                Some(_) => circuits.insert_as(key, forebear, 0, used),
                None => circuits.remove::<Kept>(&key),
            }
        }
        Ok(match (self.standing(), followed) {
            (Standing::Missing, Some(ready)) => self.keep(Some(ready), used, "followed"),
            (known, _) => known,
        })
    }

    /// The claim for its circuit, if that is missing or worn, and is this node's to build.
    fn to_build(&self, is_wanted: bool) -> Option<Claim> {
        let kept = self.circuits().peek::<Kept>(&self.key);
        let is_wanted = is_wanted || kept.as_ref().is_some_and(|(_, used)| used.is_wanted);
        let is_due = match kept {
            Some((kept, _)) => is_wanted && kept.ready.as_ref().is_some_and(|ready| ready.is_worn()),
            // Another version's is followed when it is needed.
            None => is_wanted || kin(self.circuits(), &self.stage, self.shards).is_empty(),
        };
        (is_due && self.own_shards().is_some()).then(|| self.claim(self.shards.len(), is_wanted))
    }

    /// Builds its circuit, if that is due and has room. The `cached` terms are those that its key stands for.
    pub async fn build(
        &self,
        is_wanted: bool,
        baseline: &Arc<Edits>,
        cached: term_executor::Inputs,
    ) -> Result<Standing> {
        let (Run { step, stage, shards, key }, circuits) = (self, self.circuits());
        let with_room = || self.to_build(is_wanted).and_then(|claim| Some((claim, self.offer(&claim)?)));
        let Some((claim, _)) = with_room() else { return Ok(self.standing()) };
        if fail::eval("circuit::never_built", drop).is_some() {
            return std::future::pending().await;
        }
        let room = &step.dataflow.node.room;
        let _turns = (room.turn(claim).await?, circuits.turn(*key).await);
        let Some((claim, room_bytes)) = with_room() else { return Ok(self.standing()) };

        let least_bytes = (claim.terms as usize).saturating_mul(BUILDING_BYTES_A_TERM).max(BUILDING_BYTES_MIN);
        let memory_bytes = (room_bytes * BUILDING_TIMES).max(least_bytes).min(circuits.quota_bytes());
        let (limits, began) = (Limits { memory_bytes, thresholds: step.dataflow.thresholds }, Instant::now());
        let leaves = step.leaves(shards, cached).await?;
        let (bytes, ready) = match Ready::build(step, shards, baseline.clone(), leaves, (limits, room_bytes)).await {
            Ok(ready) => (ready.size_bytes(), Some(ready)),
            Err(error) if error.cause() == Cause::TooLarge => (2 * room_bytes.max(memory_bytes / BUILDING_TIMES), None),
            Err(error) if Fallback::Uncached.answers(&error) => return Ok(self.keep(None, Use::now(true), "failed")),
            Err(error) if matches!(error.cause(), Cause::Bug | Cause::Crash | Cause::OpenParameter) => {
                // Perhaps nobody waits for this error, and then only this tells of it.
                Fallback::Uncached.count(error.cause());
                self.keep(None, Use::now(true), "failed");
                return Err(error);
            }
            Err(error) => return Err(error),
        };
        let Claim { terms, work, is_wanted, .. } = claim;
        let (capture, lends) = (self.capture(), ready.as_ref().map(Ready::reads_segments));
        tracing::debug!(capture, terms, work, bytes, room_bytes, is_wanted, lends, took = ?began.elapsed(), "built a circuit");

        room.note_need(&claim, bytes);
        let (all, tenants) = self.tenants();
        let admitted = ready.and_then(|ready| Some((ready, room.admit(&claim, bytes, &tenants, Instant::now())?)));
        let Some((ready, leaving)) = admitted else {
            count("too_large");
            return Ok(self.standing());
        };
        for (key, kept) in leaving.into_iter().map(|place| &all[place]) {
            kin(circuits, &kept.stage, &kept.shards).iter().for_each(|(key, _)| circuits.remove::<Kept>(key));
            circuits.evict::<Kept>(key);
        }
        forebears(circuits, stage, shards).iter().for_each(|(key, _)| circuits.remove::<Kept>(key));
        let used = circuits.peek::<Kept>(key).map(|(_, used)| used).filter(|used| used.is_wanted);
        let standing = self.keep(Some(ready), used.unwrap_or(Use::now(is_wanted)), "built");
        step.dataflow.node.close_idle_terms();
        Ok(standing)
    }

    fn capture(&self) -> Option<&str> {
        self.step.inputs.values().find_map(|input| match input {
            Input::Committed(found, _) => Some(found.entry.table.name.as_str()),
            _ => None,
        })
    }

    /// Puts an outcome in the cache, and counts it under its label.
    fn keep(&self, ready: Option<Ready>, used: Use, label: &'static str) -> Standing {
        let kept = Arc::new(Kept {
            stage: self.stage,
            shards: self.shards.to_vec(),
            ready: ready.map(Arc::new),
            work: self.claim(self.shards.len(), used.is_wanted).work,
            name: self.stage.lineage.and(self.capture()).map(str::to_owned),
            made_at: Instant::now(),
            is_superseded: false.into(),
            outdated: Default::default(),
        });
        let is_later = |(key, _): &(Key, _)| key.manifest().write() > self.key.manifest().write();
        let is_shared = label == "followed" && kin(self.circuits(), &self.stage, self.shards).iter().any(is_later);
        kept.is_superseded.store(is_shared, Relaxed);
        self.circuits().insert_as(self.key, kept.clone(), kept.size_bytes(), used);
        count(label);
        kept.standing()
    }
}

fn are_among(shards: &[Shard], ascending: &[Shard]) -> bool {
    shards.iter().all(|shard| ascending.binary_search(shard).is_ok())
}

fn count(outcome: &'static str) {
    metrics::counter!("whatif_circuit_builds_total", "outcome" => outcome).increment(1);
}
