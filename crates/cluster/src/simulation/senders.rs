//! Requests from processes that run on a copy of the catalog, and what it costs to tell them from our own.

use std::time::Duration;

use futures::future::join_all;
use rand::SeedableRng;
use tokio::time::{Instant, sleep};

use super::keeping::{loaded, node};
use super::world::{World, address};
use crate::catalog::ledger::with_checksums;
use crate::catalog::notice::Notice;
use crate::catalog::record::{self, Heartbeat, Progress};
use crate::catalog::{Keys, Read, Transaction};
use crate::node::Node;
use crate::transport::message::{Envelope, Reply, Request, Responder, Sender};

const FAR_AHEAD: u64 = 1000;

async fn ask(node: &Node, sender: &Sender, request: Request) -> Option<Reply> {
    let address = node.context.settings.address.clone();
    node.answer(Some(&Envelope { cluster: node.context.cluster(), address, sender: Some(sender.clone()) }), request)
        .await
}

/// A notice of changes that the catalog lacks, by itself and to be passed on to node 3.
fn false_notices() -> [Request; 2] {
    let progress = Progress { changes: FAR_AHEAD, ..Progress::default() };
    let notice = Request::Notice(vec![Notice { progress, ..Notice::default() }]);
    [
        notice.clone(),
        Request::Relay {
            requests: vec![(vec![address(3)], notice)],
            ping_timeout: Duration::from_secs(1),
            is_for_branch: false,
        },
    ]
}

/// So many senders that have heartbeats, and that no node has heard from.
async fn newcomers(world: &World, count: usize) -> Vec<Sender> {
    let (first, key) = (node(world, 0), record::heartbeat_key(&address(0)));
    let found = first.catalog.transact(&Transaction::default().read(Read::Key, &key)).await.unwrap();
    let heartbeat: Heartbeat = found.get(&key).unwrap().unwrap();
    let beat = |index| {
        let put = Transaction::default().put(&record::heartbeat_key(&address(index)), &heartbeat);
        world.catalog.lock().run(&with_checksums(put)).unwrap();
        Sender { address: address(index), incarnation: first.context.settings.incarnation }
    };
    (100..100 + count).map(beat).collect()
}

fn catalog_calls(world: &World) -> u64 {
    world.catalog.lock()[record::TICK].stamp
}

#[tokio::test(start_paused = true)]
async fn no_notice_is_taken_from_a_node_that_runs_on_a_copy_of_the_catalog() {
    // At the address of a dead member, of a living one, and of none.
    for (index, is_catalog_away) in [0, 1, 9].into_iter().flat_map(|index| [(index, false), (index, true)]) {
        let world = loaded(5).await;
        world.kill(0);
        world.cut_from_catalog(if is_catalog_away { &[4] } else { &[] });
        for request in false_notices() {
            ask(&node(&world, 4), &Sender { address: address(index), incarnation: 7 }, request).await;
        }
        assert!([3, 4].iter().all(|index| node(&world, *index).catalog.highest_seen().changes < FAR_AHEAD));
    }
}

#[tokio::test(start_paused = true)]
async fn a_stranger_gets_no_work_done_and_costs_the_catalog_little() {
    let world = loaded(5).await;
    let (stranger, before) = (Sender { address: address(0), incarnation: 7 }, catalog_calls(&world));
    for _ in 0..1000 {
        assert!(ask(&node(&world, 4), &stranger, Request::FreeBytes).await.is_none());
        sleep(Duration::from_millis(1)).await;
    }
    assert!(catalog_calls(&world) - before < 40);
}

#[tokio::test(start_paused = true)]
async fn a_thousand_senders_that_are_not_listed_yet_are_checked_in_a_few_calls() {
    let world = loaded(5).await;
    let (senders, before, node) = (newcomers(&world, 1000).await, catalog_calls(&world), node(&world, 4));
    for reply in join_all(senders.iter().map(|it| ask(&node, it, Request::Notice(vec![Notice::default()])))).await {
        assert!(matches!(reply, Some(Reply::Confirmed(_))), "{reply:?}");
    }
    assert!(catalog_calls(&world) - before < 40);
}

#[tokio::test(start_paused = true)]
async fn unlisted_senders_that_call_one_after_another_are_looked_for_once_each_at_most() {
    let world = loaded(5).await;
    let (senders, before) = (newcomers(&world, 100).await, catalog_calls(&world));
    for sender in senders.iter().cycle().take(1000) {
        let reply = ask(&node(&world, 4), sender, Request::Notice(vec![Notice::default()])).await;
        assert!(matches!(reply, Some(Reply::Confirmed(_))), "{reply:?}");
    }
    assert!(catalog_calls(&world) - before < 100 + 40);
}

#[tokio::test(start_paused = true)]
async fn a_member_that_calls_for_the_first_time_is_checked_without_the_catalog() {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 100, false).await;
    world.kill(77);
    world.mend();
    sleep(Duration::from_secs(5)).await;
    world.cut_from_catalog(&[4]);
    for index in world.nodes() {
        let sender = Sender { address: address(index), incarnation: node(&world, index).context.settings.incarnation };
        let reply = ask(&node(&world, 4), &sender, Request::Notice(vec![Notice::default()])).await;
        assert!(matches!(reply, Some(Reply::Confirmed(_))), "{reply:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn while_the_catalog_is_away_a_new_sender_is_served_and_waits_only_once() {
    let world = loaded(5).await;
    let (sender, began) = (newcomers(&world, 1).await.remove(0), Instant::now());
    world.cut_from_catalog(&[4]);
    let segment = world.segments_on(4).pop_first().unwrap();
    for _ in 0..20 {
        let reply = ask(&node(&world, 4), &sender, Request::Read { segment, offset: 0, is_repair: false }).await;
        assert!(matches!(reply, Some(Reply::Chunk(_))), "{reply:?}");
    }
    assert!(began.elapsed() < Duration::from_millis(400), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_node_that_nobody_tells_of_free_room_waits_out_its_timeout() {
    let world = World::found_with(SeedableRng::seed_from_u64(0), 6, false).await;
    let asking = node(&world, 5);
    crate::control::fitness::leave(&asking.catalog).await;
    assert!(!asking.catalog.view().is_up());
    (0..5).for_each(|index| world.kill(index));
    let (began, patience) = (tokio::time::Instant::now(), Duration::from_secs(60));
    assert!(crate::context::UNREACHABLE_TIMEOUT.scope(patience, asking.monitor.available_bytes()).await.is_err());
    assert!(began.elapsed() >= patience, "{:?}", began.elapsed());
}
