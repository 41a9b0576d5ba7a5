//! New segments, where some nodes cannot take them.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::SeedableRng;

use super::client::listing;
use super::keeping::node;
use super::world::{World, address};
use crate::disk::CHUNK_BYTES;
use crate::placement::COPIES;
use crate::transport::latency::PingTimeout;
use crate::{Decision, Error, Place};

#[tokio::test(start_paused = true)]
async fn a_node_without_room_commits_on_the_disks_of_others() {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 4, false).await;
    let node = node(&world, 0);
    world.fill_disk(0);
    for bytes in [10, 2 * CHUNK_BYTES + 10] {
        let write = node.committer.begin("table", Bytes::new()).await.unwrap();
        let content = Bytes::from_iter((0..bytes).map(|at| (at % 251) as u8));
        let staged = [node.replicator.stage_bytes(write.id(), Place::Shard(0), content).await.unwrap()];
        write.commit(staged.to_vec(), async |_| Ok(Decision::of("table", listing(None, &staged)))).await.unwrap();
        assert_eq!(world.copies_of(&staged[0].segment), COPIES);
    }
    world.fill_disk(1);
    let write = node.committer.begin("table", Bytes::new()).await.unwrap();
    let staged = node.replicator.stage_bytes(write.id(), Place::Shard(0), "rows".into()).await;
    assert!(matches!(staged, Err(Error::DiskFull(_))));
}

#[tokio::test(start_paused = true)]
async fn only_a_shuffles_rows_do_with_two_copies() {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 3, false).await;
    let (node, present) = (node(&world, 0), BTreeSet::from([0, 1].map(address)));
    world.kill(2);
    let (scratch, write) = (node.scratch.begin().unwrap(), node.committer.begin("table", Bytes::new()).await.unwrap());
    for (id, among, copies) in
        [(scratch.id(), &present, Some(2)), (scratch.id(), &BTreeSet::new(), None), (write.id(), &present, None)]
    {
        let staged = node.replicator.stage_bytes_among(id, Place::Shard(0), "rows".into(), PingTimeout::Short, among);
        assert_eq!(staged.await.ok().map(|staged| staged.copies.len()), copies);
    }
}
