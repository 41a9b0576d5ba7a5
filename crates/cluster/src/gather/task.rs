//! The work that a gather spreads over shards. What it computes is the caller's affair.

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};

use crate::{Result, Shard, StatementId, Turn};

/// Work to do once for each of some shards.
///
/// A node gets one task for all its shards and runs them concurrently, so a task can share what it
/// prepares, and must itself bound its use of cores and memory. It must not block the thread that polls
/// it. A shard may be run on several nodes, of which one's output counts; the others' futures are dropped.
#[async_trait]
pub trait Task: Send + Sync + 'static {
    /// What a shard yields.
    type Output: Send + 'static;

    /// What [`Handler::decode`] is given on other nodes. Called once, and only if another node is asked.
    fn encode(&self) -> Result<Bytes>;

    /// The same for a node that is asked for only these shards, if that is much less. Called for each node that is asked.
    fn encode_for(&self, _shards: &[Shard]) -> Option<Result<Bytes>> {
        None
    }

    /// How long it will take a holder, if someone is waiting for it. It is then booked.
    fn guess(&self) -> Option<Duration> {
        None
    }

    /// Whether it is known to take no time to speak of. That is booked only if it takes many nodes.
    fn is_light(&self) -> bool {
        false
    }

    /// Runs one shard.
    async fn run(&self, shard: Shard) -> Result<Self::Output>;

    /// Runs all of one node's shards. A task that gains from doing them in one go may return fewer outputs.
    async fn run_all(&self, shards: &[Shard]) -> Result<Vec<Self::Output>> {
        try_join_all(shards.iter().map(|&shard| self.run(shard))).await
    }

    /// The same for booked work, which is to wait for its turn. Also tells how long it would have taken with the node to itself.
    async fn run_in_turn(&self, shards: &[Shard], _turn: &Turn) -> Result<(Vec<Self::Output>, Duration)> {
        Ok((self.run_all(shards).await?, Duration::ZERO))
    }

    /// May merge outputs, before they are sent up the tree. The coordinator calls it only for long work.
    async fn combine(&self, outputs: Vec<Self::Output>) -> Result<Vec<Self::Output>> {
        Ok(outputs)
    }

    /// An output, for sending up the tree.
    fn encode_output(&self, output: Self::Output) -> Result<Bytes>;

    /// The reverse.
    fn decode_output(&self, output: Bytes) -> Result<Self::Output>;
}

/// Makes tasks from what other nodes send.
#[async_trait]
pub trait Handler: Send + Sync + 'static {
    /// The reverse of [`Task::encode`].
    async fn decode(&self, task: Bytes) -> Result<Arc<dyn AnyTask>>;

    /// Runs all that this node does for another's request, from decoding the task to encoding its outputs. It is called on
    /// the network's threads, and may move the work off them. An error means that the work was stopped.
    async fn host(&self, _statement: Option<StatementId>, work: BoxFuture<'static, ()>) -> Result<()> {
        work.await;
        Ok(())
    }
}

pub(crate) type AnyOutput = Box<dyn Any + Send>;

/// Any [`Task`], with the type of its output forgotten.
#[async_trait]
pub trait AnyTask: Send + Sync {
    fn encode_any(&self) -> Result<Bytes>;
    fn encode_any_for(&self, shards: &[Shard]) -> Option<Result<Bytes>>;
    fn is_any_light(&self) -> bool;
    async fn run_any(&self, shards: &[Shard], turn: Option<&Turn>) -> Result<(Vec<AnyOutput>, Duration)>;
    async fn combine_any(&self, outputs: Vec<AnyOutput>) -> Result<Vec<AnyOutput>>;
    fn encode_any_output(&self, output: AnyOutput) -> Result<Bytes>;
    fn decode_any_output(&self, output: Bytes) -> Result<AnyOutput>;
}

pub(crate) fn typed<T: Task>(output: AnyOutput) -> T::Output {
    *output.downcast().expect("a task is given only its own outputs")
}

fn untyped<T: Task>(outputs: Vec<T::Output>) -> Vec<AnyOutput> {
    outputs.into_iter().map(|output| Box::new(output) as AnyOutput).collect()
}

#[async_trait]
impl<T: Task> AnyTask for T {
    fn encode_any(&self) -> Result<Bytes> {
        self.encode()
    }

    fn encode_any_for(&self, shards: &[Shard]) -> Option<Result<Bytes>> {
        self.encode_for(shards)
    }

    fn is_any_light(&self) -> bool {
        self.is_light()
    }

    async fn run_any(&self, shards: &[Shard], turn: Option<&Turn>) -> Result<(Vec<AnyOutput>, Duration)> {
        let (outputs, cost) = match turn {
            Some(turn) => self.run_in_turn(shards, turn).await?,
            None => (self.run_all(shards).await?, Duration::ZERO),
        };
        Ok((untyped::<T>(outputs), cost))
    }

    async fn combine_any(&self, outputs: Vec<AnyOutput>) -> Result<Vec<AnyOutput>> {
        Ok(untyped::<T>(self.combine(outputs.into_iter().map(typed::<T>).collect()).await?))
    }

    fn encode_any_output(&self, output: AnyOutput) -> Result<Bytes> {
        self.encode_output(typed::<T>(output))
    }

    fn decode_any_output(&self, output: Bytes) -> Result<AnyOutput> {
        Ok(Box::new(self.decode_output(output)?))
    }
}
