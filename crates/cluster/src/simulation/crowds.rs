//! Hundreds of nodes on voters that could not serve a quarter of them one by one (`traffic`).
//!
//! `NODES=1000 cargo test --release -p cluster crowds -- --nocapture` chooses the size, and prints the counts.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use rand::SeedableRng;
use tokio::time::{Instant, sleep, timeout};

use super::keeping::node;
use super::traffic::{Counted, Traffic, VOTERS};
use super::world::{World, machine_at};
use crate::catalog::record;
use crate::node::Node;
use crate::placement::HEARTBEAT;
use crate::{Decision, Result};

const MINUTE: Duration = Duration::from_secs(60);

fn size() -> usize {
    std::env::var("NODES").map_or(300, |nodes| nodes.parse().unwrap())
}

async fn crowd() -> Arc<World> {
    let founding = World::found_on(SeedableRng::seed_from_u64(0), size(), false, Some(Traffic::default()));
    let world = timeout(MINUTE / 2, founding).await.expect("the cluster did not form");
    println!("{} nodes serve after {:?}", size(), world.age());
    sleep(MINUTE / 3).await;
    world
}

/// What has been counted since the last call.
fn counted(world: &World, title: &str) -> Counted {
    let counted = std::mem::take(&mut world.traffic.lock().as_mut().unwrap().counted);
    let Counted { clients, calls, bytes_from_voters: voters, bytes_from_delegates: delegates, .. } = &counted;
    println!(
        "{title}: {} clients, {calls} calls, {voters} bytes from voters, {delegates} from delegates",
        clients.len()
    );
    counted
}

/// How many messages with notices each node has got since the last call.
fn notices(world: &World) -> Vec<usize> {
    world.machines.lock().iter_mut().map(|machine| std::mem::take(&mut machine.notices)).collect()
}

/// The first node of each group.
pub fn delegates(world: &World, by: usize) -> Vec<usize> {
    let map = node(world, by).catalog.view().map;
    let groups = std::collections::BTreeSet::from_iter(map.members.values().map(|member| member.group));
    groups.into_iter().map(|group| machine_at(map.address(map.group(group, 0)[0]))).collect()
}

/// Has a name stand for a new manifest that lists nothing.
pub async fn replace(node: &Node, name: &str) -> Result<()> {
    let write = node.committer.begin(name, Bytes::new()).await?;
    write.commit(Vec::new(), async |_| Ok(Decision::of(name, super::client::listing(None, &[])))).await
}

async fn all_hold_leases(world: &World) {
    let holds = |index| world.serving(index).is_some_and(|it| it.catalog.take_notices(Vec::new()).unwrap().is_some());
    while !world.nodes().into_iter().all(holds) {
        sleep(HEARTBEAT / 4).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_voters_hear_from_one_node_of_each_group_and_send_only_changes() {
    let world = crowd().await;
    let (delegates, last) = (delegates(&world, 0), node(&world, size() - 1));
    let clients = delegates.len() + VOTERS;
    assert!(counted(&world, "founding").clients.len() <= clients);
    for number in 0..200 {
        last.committer.update_value(&number.to_string(), None, &|_, _| Ok(Some(vec![0; 1000].into()))).await.unwrap();
    }
    sleep(MINUTE + HEARTBEAT * 2).await;
    counted(&world, "200 values");

    sleep(MINUTE).await;
    let calm = counted(&world, "a calm minute");
    assert!(calm.clients.len() <= clients && calm.calls <= clients * 45 + 60);
    assert!(calm.bytes_from_voters < size() * 40_000 && calm.bytes_from_delegates < size() * 40_000);

    world.kill(delegates[1]);
    world.pause(delegates[1] + 1);
    sleep(MINUTE).await;
    let losses = counted(&world, "a minute with two losses");
    assert!(losses.clients.len() <= clients && losses.calls <= calm.calls * 5 / 4);
    assert!(losses.bytes_from_voters < calm.bytes_from_voters * 21 / 20);
    assert!(losses.bytes_from_delegates < calm.bytes_from_delegates * 5 / 4);

    for _ in 0..20 {
        last.committer.begin("given up", Bytes::new()).await.unwrap().discard().await;
        sleep(MINUTE / 20 - HEARTBEAT / 10).await;
    }
    let changes = counted(&world, "a minute in which the state changes 40 times");
    assert!(changes.bytes_from_voters < calm.bytes_from_voters * 5 / 4);
    assert!(changes.bytes_from_delegates < calm.bytes_from_delegates * 5 / 4);
}

#[tokio::test(start_paused = true)]
async fn the_voters_have_few_clients_after_a_power_cut() {
    let world = crowd().await;
    let clients = delegates(&world, 0).len() + VOTERS;
    world.nodes().into_iter().for_each(|index| world.kill(index));
    // After a new boot, no process can tell that the one before it is dead.
    world.machines.lock().iter_mut().for_each(|machine| machine.losses += 1);
    sleep(MINUTE).await;
    counted(&world, "founding");
    let began = Instant::now();
    for index in world.nodes() {
        let world = world.clone();
        tokio::spawn(async move {
            world.pass_time(0..5000).await;
            world.start(index);
        });
    }
    assert!(timeout(MINUTE / 2, all_hold_leases(&world)).await.is_ok());
    assert!(counted(&world, &format!("started again in {:?}", began.elapsed())).clients.len() <= clients * 5 / 4);
}

#[tokio::test(start_paused = true)]
async fn voters_that_were_paused_for_a_minute_get_no_storm() {
    let world = crowd().await;
    let clients = delegates(&world, 0).len() + VOTERS;
    counted(&world, "founding");
    (0..VOTERS).for_each(|voter| world.pause(voter));
    world.machines.lock().iter_mut().for_each(|machine| machine.is_cut_from_voters = true);
    sleep(MINUTE).await;
    world.mend();
    let began = Instant::now();
    replace(&node(&world, size() - 1), "table").await.unwrap();
    all_hold_leases(&world).await;
    assert!(began.elapsed() < MINUTE / 3, "{:?}", began.elapsed());
    assert!(counted(&world, &format!("whole again in {:?}", began.elapsed())).clients.len() <= clients);
}

#[tokio::test(start_paused = true)]
async fn a_write_waits_ten_seconds_at_most_when_two_nodes_stop() {
    let world = crowd().await;
    let writer = node(&world, size() - 1);
    for round in 0..6 {
        let controller = machine_at(&writer.catalog.controller_seen().unwrap().address.unwrap());
        let delegates = delegates(&world, 0);
        let own = *delegates.last().unwrap();
        let victims = [[controller, own], [own, delegates[0]], [delegates[1] + 2, delegates[1] + 3]][round % 3];
        world.pass_time(0..1500).await;
        victims.into_iter().for_each(|victim| if round < 3 { world.pause(victim) } else { world.kill(victim) });
        let began = Instant::now();
        replace(&writer, "table").await.unwrap();
        println!("without {victims:?} a write waits {:?}", began.elapsed());
        assert!(began.elapsed() < Duration::from_secs(10));
        world.mend();
        sleep(MINUTE / 3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_costs_a_bystander_one_notice_and_bystanders_share_a_read() {
    let world = crowd().await;
    let reader = size() / 2;
    let (writer, key) = (node(&world, size() - 1), record::name_key("table"));
    replace(&writer, "table").await.unwrap();
    node(&world, reader).manifests.names(|_| false).await.unwrap();
    sleep(HEARTBEAT * 2).await;
    notices(&world);
    replace(&writer, "table").await.unwrap();
    counted(&world, "founding, and two commits");
    let notices = notices(&world);
    assert!(notices.iter().filter(|count| **count == 1).count() > size() * 4 / 5 && notices[reader] > 1);

    let due = writer.catalog.binding(&key).await.unwrap().unwrap().stamp;
    let stamp = async |index| node(&world, index).catalog.consistent(|_| false).await.unwrap().bindings[&key].stamp;
    assert!(join_all(world.nodes().into_iter().map(stamp)).await.iter().all(|stamp| *stamp == due));
    assert!(counted(&world, "all bystanders read").calls <= (delegates(&world, 0).len() + VOTERS) * 4);
}

#[tokio::test(start_paused = true)]
async fn commits_that_are_made_at_once_share_their_rounds() {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 60, false).await;
    let writer = node(&world, 59);
    let names = Vec::from_iter(('a'..='p').map(String::from));
    join_all(names.iter().map(async |name| replace(&writer, name).await.unwrap())).await;
    let notices = notices(&world);
    assert!(notices.iter().sum::<usize>() < notices.len() * names.len() / 2, "{notices:?}");
}
