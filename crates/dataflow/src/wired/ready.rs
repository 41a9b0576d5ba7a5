//! A circuit that is ready for one version of its capture, though it may have been built from an earlier one.
//!
//! A refresh keeps nearly all segments. So the records of the files tell how the terms have drifted, and the circuit
//! [follows](circuit::Circuit::follow) at the cost of that. Each scenario then pays a little for the backlog. The circuit is *worn*, and is
//! built again while it still serves, once those payments come to the price of a build, or once a build is cheap beside its age.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use algebra::{Edits, Source};
use circuit::{Backlog, Circuit, Drift, Need, Report};
use cluster::{Cluster, Shard};
use exact::Result;
use tables::{Entry, File, Format, Relation};
use term_executor::{Batch, Inputs, Limits, Part, RowNumbers, Terms};

use crate::input::Input;
use crate::node::Dataflow;
use crate::open_terms::Reason;
use crate::pools::Permit;
use crate::step::Step;

/// A circuit follows while no more than one in so many of its terms have gone, come or moved.
const DRIFTED_ONE_IN: u64 = 3;
/// A merge may take away a layer that a circuit was built from, so it holds on to those whose segments are no larger.
const HELD_BYTES_MAX: u64 = 4 << 20;
/// In rows computed: what any backlog adds to a scenario, for the further runs that it takes.
const BACKLOG_WORK_MIN: u64 = 5000;
/// At a refresh, so many scenarios are taken to come before the next.
const SCENARIOS_AHEAD: u64 = 32;
/// Some thousand times what a term takes to build.
const LIFE_A_TERM: Duration = Duration::from_micros(100);
/// One that is worn says so again whenever its scenarios have paid one in so many parts of a build.
const REMINDS_EVERY_ONE_IN: u64 = 8;

pub(super) struct Ready {
    base: Arc<Base>,
    backlog: Arc<Backlog>,
}

/// A circuit, and the committed terms that it was built from.
struct Base {
    circuit: Circuit,
    leaves: BTreeMap<Source, Leaf>,
    terms: u64,
    bytes: usize,
    built_at: Instant,
    /// In rows computed: what backlogs have added to its scenarios.
    paid: AtomicU64,
}

struct Leaf {
    need: Need,
    /// Among its capture's relations.
    place: usize,
    relation: Arc<Relation>,
    /// Each with its terms, if it is held on to.
    files: Vec<(File, Option<Terms>)>,
}

impl Leaf {
    async fn terms(&self, dataflow: &Dataflow, (file, held): &(File, Option<Terms>)) -> Result<Terms> {
        match held {
            Some(terms) => Ok(terms.clone()),
            None => dataflow.terms_of(&self.relation, file, Reason::Asked).await,
        }
    }

    fn is_in(&self, own: &File, relation: &Relation, file: &File) -> bool {
        own.segment == file.segment && self.relation.positions_in(own) == relation.positions_in(file)
    }
}

impl Ready {
    /// From all the `given` terms and rows of a run for these shards. It is to keep no more than `kept_bytes`.
    pub async fn build(
        step: &Step,
        shards: &[Shard],
        baseline: Arc<Edits>,
        given: Inputs,
        (limits, kept_bytes): (Limits, usize),
    ) -> Result<Ready> {
        let (plan, permit) = (step.plan.clone(), step.pool().permit(false).await?);
        let building = move || Circuit::build_within(&plan, &baseline.parameters, &given, limits, kept_bytes);
        let circuit = step.pool().compute(permit, building).await?;
        let (Dataflow { cluster, node, .. }, mut bytes) = (&step.dataflow, circuit.size_bytes());
        let (mut leaves, mut terms) = (BTreeMap::new(), 0);
        for (source, input) in step.inputs.iter() {
            let (&Input::Committed(_, place), Some(relation)) = (input, input.relation()) else { continue };
            let mut files = vec![];
            for file in relation.files_for(cluster, shards).await? {
                let mut held = None;
                if (file.layer > 0 || relation.is_replicated()) && file.segment.bytes() <= HELD_BYTES_MAX {
                    let whole = node.open_terms.whole(cluster, file.segment, Reason::Asked).await?;
                    bytes += file.segment.bytes() as usize + whole.size_bytes();
                    held = Some(relation.terms_in(&file, whole));
                }
                terms += file.rows;
                files.push((file, held));
            }
            leaves
                .insert(source.clone(), Leaf { need: circuit.need(source), place, relation: relation.clone(), files });
        }
        let base = Base { circuit, leaves, terms, bytes, built_at: Instant::now(), paid: 0.into() };
        Ok(Ready { base: Arc::new(base), backlog: Arc::default() })
    }

    /// The same circuit for the step's version, unless that has drifted too far. It must share a segment, which none does after a purge.
    pub async fn follow(&self, step: &Step, shards: &[Shard], permit: Option<&Permit>) -> Result<Option<Ready>> {
        let (dataflow, mut drifts, mut drifted, mut is_akin) = (&step.dataflow, BTreeMap::new(), 0, false);
        for (source, leaf) in self.base.leaves.iter().filter(|(_, leaf)| leaf.need != Need::Current) {
            let relation = step.inputs[source].relation().expect("it is committed");
            let (mut files, mut drift) = (relation.files_for(&dataflow.cluster, shards).await?, Drift::default());
            for own @ (old, held) in &leaf.files {
                let now = files.extract_if(.., |file| leaf.is_in(old, relation, file)).next();
                is_akin |= now.is_some();
                let (mut stays, masked) = (RowNumbers::new(), old.mask.rows());
                match now {
                    Some(now) if now.mask == old.mask => continue,
                    Some(now) if masked.is_subset(&now.mask.rows()) => {
                        stays.insert_range(0..old.stored_rows());
                        stays -= now.mask.rows();
                    }
                    None if held.is_some() => {}
                    _ => return Ok(None),
                }
                let removed = leaf.terms(dataflow, own).await?.without((stays | masked).into());
                drifted += removed.rows() as u64;
                drift.removed.push(Part::Terms(removed));
            }
            drifted += files.iter().map(|file| file.rows).sum::<u64>();
            if drifted > self.base.terms / DRIFTED_ONE_IN {
                return Ok(None);
            }
            for file in &files {
                drift.added.push(Part::Terms(dataflow.terms_of(relation, file, Reason::Asked).await?));
            }
            drifts.extend((drift.removed.len() + drift.added.len() > 0).then(|| (source.clone(), drift)));
        }
        if !is_akin {
            return Ok(None);
        }
        let (base, leaves, limits) =
            (self.base.clone(), self.leaves(step, shards, Inputs::new()).await?, step.circuit_limits());
        let earlier = self.backlog.clone();
        let following = move || {
            let backlog = base.circuit.follow(&earlier, &drifts, &leaves, limits)?;
            Ok(backlog.map(|backlog| Ready { base, backlog: Arc::new(backlog) }))
        };
        step.compute(shards, permit, following).await
    }

    /// Whether this version of its capture still lists the largest segment that it was built from.
    pub async fn is_rooted_in(&self, entry: &Entry, cluster: &Cluster) -> Result<bool> {
        let files = self.base.leaves.values().flat_map(|leaf| leaf.files.iter().map(|(file, _)| (leaf.place, file)));
        let Some((place, root)) = files.max_by_key(|(_, file)| file.rows) else { return Ok(false) };
        let Some(relation) = entry.relations.get(place).filter(|it| it.format == Format::Terms) else {
            return Ok(false);
        };
        Ok(relation
            .files_for(cluster, &[root.shard().unwrap_or(0)])
            .await?
            .iter()
            .any(|file| file.segment == root.segment))
    }

    /// All that it has to be given for a run, of which some is `at_hand`.
    pub async fn leaves(&self, step: &Step, shards: &[Shard], mut at_hand: Inputs) -> Result<Inputs> {
        for (source, leaf) in self.base.leaves.iter().filter(|(_, leaf)| leaf.need != Need::Current) {
            let mut parts = vec![];
            for file in leaf.files.iter().filter(|_| leaf.need == Need::AsBuilt) {
                parts.push(Part::Terms(leaf.terms(&step.dataflow, file).await?));
            }
            at_hand.insert(source.clone(), parts);
        }
        step.leaves(shards, at_hand).await
    }

    /// Whether a scenario reads segments that may have to come from the disk.
    pub fn reads_segments(&self) -> bool {
        self.base.leaves.values().any(|leaf| leaf.need != Need::None)
    }

    pub fn answer(&self, edits: &Edits, leaves: &Inputs, limits: Limits) -> Result<(Batch, Report)> {
        self.base.circuit.answer_with(&self.backlog, edits, leaves, limits)
    }

    /// How many terms have gone or come since it was built.
    pub fn terms_behind(&self) -> u64 {
        self.backlog.terms
    }

    /// Counts what its backlog has added to one scenario, and tells whether that one is to have it built again.
    pub fn pay(&self) -> bool {
        if self.backlog.terms == 0 {
            return false;
        }
        let (work, part) = (self.price(), self.base.terms.div_ceil(REMINDS_EVERY_ONE_IN).max(1));
        let before = self.base.paid.fetch_add(work, Relaxed);
        before + work >= self.base.terms && before / part != (before + work) / part
    }

    pub fn is_worn(&self) -> bool {
        let Base { terms, built_at, paid, .. } = &*self.base;
        let is_old = built_at.elapsed() >= LIFE_A_TERM.mul_f64(*terms as f64);
        self.backlog.terms > 0 && (is_old || paid.load(Relaxed) + SCENARIOS_AHEAD * self.price() >= *terms)
    }

    /// What its backlog adds to one scenario, in rows computed.
    fn price(&self) -> u64 {
        self.backlog.work + BACKLOG_WORK_MIN
    }

    pub fn size_bytes(&self) -> usize {
        self.base.bytes + self.backlog.size_bytes()
    }
}
