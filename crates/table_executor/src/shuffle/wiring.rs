//! What datafusion-distributed must be told: how to send our operators, how to reach a node, and where tasks run.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::catalog::Session;
use datafusion::common::internal_datafusion_err;
use datafusion::error::{DataFusionError, Result};
use datafusion::execution::context::QueryPlanner;
use datafusion::execution::memory_pool::UnboundedMemoryPool;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SendableRecordBatchStream, SessionStateBuilder, TaskContext};
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};
use datafusion::physical_plan::execute_stream;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion_distributed::grpc::{BoxCloneSyncChannel, create_worker_client};
use datafusion_distributed::{
    ChannelResolver, DistributedExt, RouteTasksEvent, RouteTasksEventResponse, RouteTasksHandler,
    SessionStateBuilderExt, Worker, WorkerChannel, WorkerQueryContext,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use url::Url;

use super::ends::{End, EndStep};
use super::{Shuffle, Shuffler};
use crate::failure::theirs;
use crate::transform::{Operator, TransformExec};

/// How much a node reads ahead from all the others together.
const READ_AHEAD_BYTES: usize = 32 << 20;

pub(super) fn worker(shuffler: Shuffler) -> Worker {
    let session = move |query: WorkerQueryContext| std::future::ready(Ok(connected(query.builder, &shuffler).build()));
    Worker::from_session_builder(session)
}

/// Runs a plan that has its network boundaries in place.
pub(super) async fn start(
    shuffler: &Shuffler,
    plan: Operator,
    shuffle: &Arc<Shuffle>,
) -> Result<SendableRecordBatchStream> {
    let session = connected(SessionStateBuilder::new(), shuffler)
        // It would collect rows for each receiver by count, however wide they are. The sender has done so by bytes.
        .with_distributed_shuffle_batch_size(1)?
        .with_distributed_route_tasks_handler(Nodes(shuffle.clone()))
        .with_distributed_metrics_collection(false)?
        .with_distributed_worker_connection_buffer_budget_bytes(READ_AHEAD_BYTES / shuffle.senders.len())?
        .with_query_planner(Arc::new(Ready(plan)))
        .with_distributed_planner()
        .build();
    // Only its planner can number the stages, and that insists on being given a logical plan.
    let unread = LogicalPlanBuilder::empty(false).build()?;
    execute_stream(session.query_planner().create_physical_plan(&unread, &session).await?, session.task_ctx())
}

/// The session of one task. Its pool only counts, since the ends bound what it holds.
fn connected(session: SessionStateBuilder, shuffler: &Shuffler) -> SessionStateBuilder {
    let shared = RuntimeEnv::clone(&shuffler.executor.context.runtime_env());
    let runtime = RuntimeEnv { memory_pool: Arc::new(UnboundedMemoryPool::default()), ..shared };
    session
        .with_runtime_env(Arc::new(runtime))
        .with_distributed_user_codec(shuffler.clone())
        .with_distributed_channel_resolver(shuffler.clone())
}

#[derive(Debug)]
struct Ready(Operator);

#[async_trait]
impl QueryPlanner for Ready {
    async fn create_physical_plan(&self, _: &LogicalPlan, _: &dyn Session) -> Result<Operator> {
        Ok(self.0.clone())
    }
}

struct Nodes(Arc<Shuffle>);

impl RouteTasksHandler for Nodes {
    fn handle(&self, stage: RouteTasksEvent) -> Option<Result<RouteTasksEventResponse>> {
        let tasks = if stage.plan.is::<RepartitionExec>() { &self.0.senders } else { &self.0.receivers };
        let urls = tasks.iter().map(|task| Url::parse(&format!("node://{}", task.node)).map_err(external));
        Some(urls.collect::<Result<_>>().map(RouteTasksEventResponse::new))
    }
}

#[async_trait]
impl ChannelResolver for Shuffler {
    async fn get_worker_client_for_url(&self, url: &Url) -> Result<Box<dyn WorkerChannel>> {
        Ok(create_worker_client(BoxCloneSyncChannel::new(self.ends.channel(url.authority()).map_err(theirs)?)))
    }
}

impl fmt::Debug for Shuffler {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Shuffler")
    }
}

/// Our plans and expressions travel inside an end's request, so the ends are all that DataFusion has to encode.
impl PhysicalExtensionCodec for Shuffler {
    fn try_decode(
        &self,
        bytes: &[u8],
        inputs: &[Operator],
        _: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Operator> {
        Ok(format::decode::<End>(bytes).map_err(external)?.operator(self.ends.clone(), inputs.to_vec()))
    }

    fn try_encode(&self, node: Operator, bytes: &mut Vec<u8>, _: &dyn PhysicalProtoConverterExtension) -> Result<()> {
        let step = node.downcast_ref::<TransformExec>().and_then(TransformExec::step::<EndStep>);
        let step = step.ok_or_else(|| internal_datafusion_err!("{} is no end of a shuffle", node.name()))?;
        bytes.extend(format::encode(&step.end));
        Ok(())
    }
}

fn external(error: impl std::error::Error + Send + Sync + 'static) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}
