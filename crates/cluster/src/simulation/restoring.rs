//! A backup of one cluster while it is written to, restored into another, with faults in both.
//!
//! The load is that of `transactions`, so a backup that is no snapshot shows half a transaction. A restore that is refused
//! must leave nothing, and one that is acknowledged everything.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::memory::InMemory;
use tokio::time::sleep;

use super::transactions::Load;
use super::world::World;
use super::{await_tidy, for_each_seed, paused_runtime, rounds};
use crate::node::Node;
use crate::{Archive, Backup, Error, Move, Result};

fn simulate(seed: u64) -> u64 {
    println!("seed {seed}");
    paused_runtime().block_on(async {
        let archive = Archive::in_store(Arc::new(InMemory::new()));
        let source = World::found(seed).await;
        let (load, clients) = Load::start(&source);
        let mut due = None;
        let backing_up = async {
            loop {
                source.pass_time(0..8000).await;
                let acknowledged = load.acknowledged();
                if let Some(Ok(number)) =
                    on_any_node(&source, async |node| back_up(&source, node, &archive).await).await
                {
                    due = Some((number, acknowledged));
                }
            }
        };
        tokio::select! {
            biased;
            () = rounds(&source) => {}
            () = backing_up => {}
        }
        load.stop(clients).await;
        source.nodes().into_iter().for_each(|node| source.kill(node));
        let Some((number, due)) = due else { return source.digest() };
        let backup = archive.backup(number).await.unwrap();

        let target = World::found(seed + (1 << 32)).await;
        tokio::join!(biased; rounds(&target), restore_until_done(&target, &archive, &backup));
        await_tidy(&target).await;
        for index in target.nodes() {
            let node = target.serving(index).expect("all nodes serve");
            load.read_expecting(&node, &due, 0).await.unwrap_or_else(|error| panic!("node {index}: {error}"));
        }
        target.digest()
    })
}

/// `None` if the node is down, or dies meanwhile.
async fn on_any_node<T>(world: &World, work: impl AsyncFnOnce(&Arc<Node>) -> Result<T>) -> Option<Result<T>> {
    let node = world.serving(world.any_node())?;
    node.context.stop.run_until_cancelled(work(&node)).await
}

/// Has some node do one shard's part, and another if that fails, as a gather would.
async fn spread<T>(world: &World, work: impl AsyncFn(&Arc<Node>) -> Result<T>) -> Result<T> {
    world.pass_time(0..1000).await;
    for _ in 0..3 {
        if let Some(Ok(done)) = on_any_node(world, &work).await {
            return Ok(done);
        }
    }
    Err(Error::Unreachable("no node could do it".into()))
}

async fn back_up(world: &World, node: &Arc<Node>, archive: &Archive) -> Result<u64> {
    let (backup, _held) = node.backups.begin(0).await?;
    for shard in 0..backup.shard_count {
        spread(world, async |node| node.backups.save(archive, &backup.manifests(), shard, backup.shard_count).await)
            .await?;
    }
    archive.add(&backup).await
}

async fn restore_until_done(world: &World, archive: &Archive, backup: &Backup) {
    world.pass_time(0..20_000).await;
    let mut may_have_committed = false;
    while !backup.names.is_empty() {
        match on_any_node(world, async |node| restore(world, node, archive, backup).await).await {
            Some(Ok(())) => return,
            None | Some(Err(Error::OutcomeUnknown(_))) => may_have_committed = true,
            Some(Err(error)) => assert!(!matches!(error, Error::Invalid(_) | Error::Archive(_)), "{error}"),
        }
        sleep(Duration::from_secs(1)).await;
        if let Some(Ok((_, names))) = on_any_node(world, async |node| node.manifests.fresh_names(|_| true).await).await
        {
            let shown = names.starting_with("").count();
            assert!(shown == 0 || (may_have_committed && shown == backup.names.len()), "{shown} names are restored");
            if shown > 0 {
                return;
            }
        }
    }
}

async fn restore(world: &World, node: &Arc<Node>, archive: &Archive, backup: &Backup) -> Result<()> {
    let write = node.committer.begin("a restore", Bytes::new()).await?;
    let to = Move { write: write.id(), shard_count: node.catalog.view().map.shard_count() };
    let mut staged = Vec::new();
    for shard in 0..to.shard_count {
        staged.extend(
            spread(world, async |node| node.backups.stage(archive, &backup.manifests(), to, shard).await).await?,
        );
    }
    node.backups.publish(archive, backup, (write, to), staged, |body| Ok(body.clone())).await
}

#[test]
fn a_backup_is_one_snapshot_and_a_restore_is_whole_or_absent_under_faults() {
    for_each_seed(simulate);
}
