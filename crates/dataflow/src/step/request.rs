//! A step on its way to another node.

use std::sync::Arc;

use algebra::{Plan, Source, Thresholds};
use bytes::Bytes;
use cluster::Shard;
use exact::{Error, Result, ZoneRules};
use futures::FutureExt;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tables::{Found, Relation, decode, encode, from_cluster};

use super::{Executor, Step};
use crate::cache::{Cache, Key};
use crate::cached::SentTable;
use crate::input::{Input, Inputs};
use crate::node::Dataflow;
use crate::pools::Priority;
use crate::portion::Portion;
use crate::wire::Packed;
use crate::wired::{DECODED_TIMES, Wire, WiredRows};

/// A request with no more files than this is the same for all nodes, and so is encoded once.
const FILES_SENT_TO_ALL_MAX: usize = 64;

impl Step {
    /// Whether its request is worth [narrowing](StepRequest::narrow_to) for each node.
    pub fn sends_many_files(&self) -> bool {
        let is_sent = |input: &&Input| !matches!(input, Input::Committed(Found { snapshot: Some(_), .. }, _));
        let sent = self.inputs.values().filter(is_sent).filter_map(Input::relation);
        sent.map(|relation| relation.narrowable_files()).sum::<usize>()
            > self.dataflow.thresholds.shrink(FILES_SENT_TO_ALL_MAX)
    }

    /// Whether each node is better sent a [request of its own](Step::request_for). It takes a pass over the rows that travel.
    pub fn is_worth_narrowing(&self) -> bool {
        self.sends_many_files() || self.sends_many_keys()
    }

    /// For a node that runs it for no other shards than these.
    pub fn request_for(&self, shards: &[Shard]) -> Result<StepRequest> {
        let mut request = self.with_own_keys(shards).request()?;
        request.narrow_to(shards);
        Ok(request)
    }

    pub fn request(&self) -> Result<StepRequest> {
        let sent = |input: &Input| match input {
            Input::Committed(found, place) => Ok(match &found.snapshot {
                Some(snapshot) => Sent::Committed(snapshot.id(), *place),
                None => Sent::Staged(found.entry.relations[*place].clone()),
            }),
            Input::Staged(relation) | Input::Shuffled { relation, .. } => Ok(Sent::Staged(relation.clone())),
            Input::Cached(table) => Ok(Sent::Cached(table.sent())),
            Input::Rows(held) => Packed::new(held).map(Sent::Rows),
            Input::Wired(rows) => Ok(Sent::Wired(Box::new(rows.step.request()?), rows.relation.clone())),
            Input::Waves(_) => Err(Error::internal("only a stage that runs once can read another in waves")),
        };
        let inputs = self.inputs.iter().map(|(source, input)| Ok((source.clone(), sent(input)?)));
        let zones =
            self.wire.as_ref().map_or_else(ZoneRules::default, |wire| wire.edits.zone_rules(ZoneRules::default()));
        Ok(StepRequest {
            plan: match self.wire.as_ref().and_then(|wire| wire.plan.as_ref()) {
                Some(open) => SentPlan::Open(open.key.into(), open.bytes.get_or_init(|| encode(&self.plan)).clone()),
                None => SentPlan::Plain(self.plan.clone()),
            },
            inputs: inputs.collect::<Result<_>>()?,
            executor: self.executor,
            priority: self.priority,
            thresholds: self.dataflow.thresholds,
            zones: self.plan.zone_rules(zones),
            portion: self.portion.clone(),
            wire: self.wire.clone(),
        })
    }
}

/// A [`Step`] on its way to another node.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StepRequest {
    plan: SentPlan,
    inputs: Vec<(Source, Sent)>,
    executor: Executor,
    pub priority: Priority,
    thresholds: Thresholds,
    /// As the sender has them.
    zones: ZoneRules,
    portion: Option<Portion>,
    wire: Option<Arc<Wire>>,
}

#[derive(Clone, Serialize, Deserialize)]
enum SentPlan {
    Plain(Arc<Plan>),
    /// It is the same for all scenarios, so it is encoded once, and each node decodes it once.
    Open(Box<Key>, Bytes),
}

impl SentPlan {
    fn resolve(self, cache: &Cache) -> Result<Arc<Plan>> {
        let (key, bytes) = match self {
            SentPlan::Plain(plan) => return Ok(plan),
            SentPlan::Open(key, bytes) => (*key, bytes),
        };
        if let Some(plan) = cache.get(&key) {
            return Ok(plan);
        }
        let plan = Arc::new(decode::<Plan>(&bytes)?);
        cache.insert(key, plan.clone(), bytes.len() * DECODED_TIMES);
        Ok(plan)
    }
}

#[derive(Clone, Serialize, Deserialize)]
enum Sent {
    Committed(cluster::Segment, usize),
    Staged(Arc<Relation>),
    Cached(SentTable),
    Rows(Packed),
    Wired(Box<StepRequest>, Arc<Relation>),
}

impl StepRequest {
    /// Leaves out the files of all other shards.
    pub fn narrow_to(&mut self, shards: &[Shard]) {
        for (_, sent) in &mut self.inputs {
            if let Sent::Staged(relation) = sent {
                *relation = Arc::new(relation.narrowed(shards));
            }
        }
    }

    /// Boxed, since a step's input may be another.
    fn resolve_inner(self, dataflow: &Dataflow) -> BoxFuture<'_, Result<Step>> {
        self.resolve(dataflow).boxed()
    }

    pub async fn resolve(self, dataflow: &Dataflow) -> Result<Step> {
        self.zones.check_are_ours()?;
        let mut inputs = Inputs::new();
        for (source, sent) in self.inputs {
            let input = match sent {
                Sent::Committed(id, place) => {
                    Input::Committed(Found::new(dataflow.cluster.snapshot(id).await.map_err(from_cluster)?)?, place)
                }
                Sent::Staged(relation) => Input::Staged(relation),
                Sent::Cached(table) => Input::Cached(Arc::new(table.resolve()?)),
                Sent::Rows(packed) => Input::Rows(Arc::new(packed.unpack(dataflow.node.transit.hold())?)),
                Sent::Wired(step, relation) => {
                    Input::Wired(Arc::new(WiredRows { step: step.resolve_inner(dataflow).await?, relation }))
                }
            };
            inputs.insert(source, input);
        }
        let StepRequest { plan, executor, priority, thresholds, portion, wire, .. } = self;
        let fills_cache = dataflow.fills_cache || wire.as_ref().is_some_and(|wire| wire.builds());
        let step = Step {
            dataflow: Dataflow { thresholds, fills_cache, ..dataflow.clone() },
            plan: plan.resolve(&dataflow.node.cache)?,
            inputs: Arc::new(inputs),
            executor,
            priority,
            guess: Default::default(),
            is_parallel: false,
            portion,
            versions: vec![],
            wire,
        };
        step.seek_company();
        Ok(step)
    }
}
