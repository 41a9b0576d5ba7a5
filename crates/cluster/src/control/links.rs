//! How a node tells that its network loses packets.
//!
//! TCP hides a loss as a delay, so such a node is never silent for long, and yet every write waits for it. It therefore keeps
//! calling a few neighbours. A link is *lossy* if more than a quarter of its answers keep coming late. One that is cut gives no
//! answers, and one late one when it heals. The fault is the node's own if more links are lossy than two other nodes, or one
//! other zone, could explain. An answer counts as late only if its sender has sound links to others, so a network that is slow
//! or full everywhere is nobody's fault.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::NodeId;
use crate::catalog::lease::CatalogClient;
use crate::placement::Map;
use crate::transport::latency::listen_for;
use crate::transport::message::{Reply, Request};
use crate::transport::peers::Peers;

const LINKS: usize = 4;
const LINKS_TO_A_ZONE_MAX: usize = 2;
const CALL_EVERY: Duration = Duration::from_millis(300);
/// Beyond a link's best time. TCP sends a packet again after 200 ms at the earliest.
const LATE_BY: Duration = Duration::from_millis(180);
/// A late answer adds so much to a link's score, and a prompt one takes one off.
const LATE_SCORE: u32 = 3;
const LOSSY_SCORE: u32 = 12;
/// So many prompt answers in a row make a link sound.
const SOUND_AFTER: u32 = 10;

#[derive(Default)]
pub(crate) struct Links([Mutex<Record>; LINKS]);

#[derive(Default)]
struct Record {
    address: Option<String>,
    best: Option<Duration>,
    score: u32,
    prompt_in_a_row: u32,
    /// From when the score is full until it is 0.
    is_lossy: bool,
}

impl Record {
    fn note_answer(&mut self, is_late: bool) {
        self.score = if is_late { LOSSY_SCORE.min(self.score + LATE_SCORE) } else { self.score.saturating_sub(1) };
        self.is_lossy = self.score == LOSSY_SCORE || (self.is_lossy && self.score > 0);
    }
}

impl Links {
    pub fn are_lossy(&self) -> bool {
        self.0.iter().filter(|link| link.lock().is_lossy).count() > LINKS_TO_A_ZONE_MAX
    }

    /// Whether half of them are, as beside one lossy zone.
    pub fn are_sound(&self) -> bool {
        let count = |counts: fn(&Record) -> bool| self.0.iter().filter(|link| counts(&link.lock())).count();
        2 * count(|link| link.prompt_in_a_row >= SOUND_AFTER) >= count(|link| link.address.is_some()).max(1)
    }

    pub async fn keep_calling(&self, catalog: &CatalogClient, peers: &Arc<Peers>) {
        let keep_calling = async |link: usize| {
            loop {
                sleep(CALL_EVERY).await;
                let view = catalog.view().without_names();
                let neighbour = view.me.and_then(|me| neighbours(&view.map, me).get(link).copied());
                call(&self.0[link], neighbour.map(|node| view.map.address(node)), peers).await;
            }
        };
        join_all((0..LINKS).map(keep_calling)).await;
    }
}

async fn call(record: &Mutex<Record>, address: Option<&str>, peers: &Arc<Peers>) {
    if record.lock().address.as_deref() != address {
        *record.lock() = Record { address: address.map(str::to_owned), ..Record::default() };
    }
    let Some(address) = address else { return };
    let (began, best) = (Instant::now(), record.lock().best);
    let answered = peers.call(address, Request::Links).map(|reply| Some(matches!(reply.ok()?, Reply::Done)));
    let answered = answered.boxed().shared();
    let is_late = listen_for(best.unwrap_or_default() + LATE_BY, answered.clone()).await.is_none();
    record.lock().prompt_in_a_row *= u32::from(!is_late);
    if let Some(has_sound_links) = answered.await {
        let mut record = record.lock();
        record.prompt_in_a_row = SOUND_AFTER.min(record.prompt_in_a_row + u32::from(!is_late));
        record.best = Some(began.elapsed().min(best.unwrap_or(Duration::MAX)));
        record.note_answer(is_late && has_sound_links);
    }
}

/// The next nodes of its group that are up, those of other zones first.
fn neighbours(map: &Map, me: NodeId) -> Vec<NodeId> {
    let mut nodes = map.group(map.members[&me].group, me);
    let mut links = BTreeMap::<&str, usize>::new();
    let mut has_room = |zone| *links.entry(zone).and_modify(|links| *links += 1).or_insert(1) <= LINKS_TO_A_ZONE_MAX;
    nodes.retain(|node| *node != me && map.members[node].is_up());
    nodes.retain(|node| map.zone(*node).is_none_or(&mut has_room));
    nodes.sort_by_key(|node| map.zone(*node) == map.zone(me));
    nodes
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `!` is a late answer.
    fn are_lossy(answers: [&str; LINKS]) -> bool {
        let links = Links::default();
        for (link, answers) in links.0.iter().zip(answers) {
            answers.chars().for_each(|answer| link.lock().note_answer(answer == '!'));
        }
        links.are_lossy()
    }

    #[test]
    fn a_node_blames_itself_only_for_three_links_that_keep_being_late() {
        let (lossy, hiccups) = ("!.".repeat(8), "!....".repeat(50));
        assert!(are_lossy([&lossy, &lossy, &lossy, "..."]));
        assert!(!are_lossy([&lossy, &lossy, &hiccups, "...!..."]));
        assert!(are_lossy([&*format!("{lossy}....."); LINKS]) && !are_lossy([&*format!("{lossy}............"); LINKS]));
    }

    #[test]
    fn a_node_has_four_links_and_at_most_two_to_a_zone() {
        for (zones, expected) in [("abcabcabc", [1, 2, 4, 5]), ("ababab", [1, 3, 2, 4]), ("aaabc", [3, 4, 1, 2])] {
            let mut map = Map::found(1, 1);
            (0..zones.len()).for_each(|node| map.admit(node.to_string(), String::new()));
            map.set_zones(|member| Some(zones.get(member.address.parse().unwrap()..)?.get(..1)));
            assert_eq!(neighbours(&map, 0).get(..LINKS), Some(&expected[..]), "{zones}");
        }
    }
}
