//! How a node tells that its network loses packets.
//!
//! TCP hides a loss as a delay, so such a node is never silent for long, and yet every write waits for it. It therefore keeps
//! calling a few neighbours. A link is *lossy* if more than a quarter of its answers keep coming late. One that is cut gives no
//! answers, and one late one when it heals. The fault is the node's own if more links are lossy than two other nodes, or one
//! other zone, could explain. An answer counts as late only if its sender has sound links to others, so a network that is slow
//! or full everywhere is nobody's fault.
//!
//! Where only the links between two zones are lossy, neither is more to blame, so the one whose name sorts later takes the blame.
//! Both ends must have found the loss, or the other might just be slow to answer.
//!
//! The same calls tell whether the neighbours' disks are prompt, without which a slow one is nobody's fault either.
//!
//! A firewall may let those calls out and none in. So a node that few have called lately asks its neighbours to call it back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::NodeId;
use crate::catalog::lease::CatalogClient;
use crate::disk::pace::Pace;
use crate::placement::{Map, Zone};
use crate::transport::latency::{PingTimeout, listen_for};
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
/// A node that is up gets several calls a second.
const CALL_BACK_AFTER: Duration = Duration::from_secs(2);
const CALLS_COUNT_FOR: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Links {
    records: [Mutex<Record>; LINKS],
    /// The last few other nodes that have called this one, the latest first.
    callers: Mutex<Vec<(String, Instant)>>,
}

/// What a node tells those that call it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Wellness {
    /// Half of them will do, as beside one lossy zone.
    has_sound_links: bool,
    /// Those to which it has a lossy link.
    lossy_zones: BTreeSet<String>,
    has_prompt_disk: bool,
}

#[derive(Default)]
struct Record {
    address: Option<String>,
    zone: Option<String>,
    best: Option<Duration>,
    score: u32,
    prompt_in_a_row: u32,
    /// From when the score is full until it is 0.
    is_lossy: bool,
    /// From when the other end finds the loss too, until there is none. That end stops looking once this one has stepped aside.
    takes_blame: bool,
    cannot_call_back: bool,
    has_prompt_disk: bool,
}

impl Record {
    fn note_answer(&mut self, is_late: bool) {
        self.score = if is_late { LOSSY_SCORE.min(self.score + LATE_SCORE) } else { self.score.saturating_sub(1) };
        self.is_lossy = self.score == LOSSY_SCORE || (self.is_lossy && self.score > 0);
    }

    fn note_wellness(&mut self, theirs: &Wellness, own_zone: Zone) {
        let is_mutual = own_zone.is_some_and(|zone| theirs.lossy_zones.contains(zone));
        self.takes_blame = self.is_lossy && (self.takes_blame || (is_mutual && own_zone > self.zone.as_deref()));
        self.has_prompt_disk = theirs.has_prompt_disk;
    }
}

impl Links {
    fn count(&self, counts: fn(&Record) -> bool) -> usize {
        self.records.iter().filter(|link| counts(&link.lock())).count()
    }

    pub fn are_lossy(&self) -> bool {
        self.count(|link| link.is_lossy) > LINKS_TO_A_ZONE_MAX || self.count(|link| link.takes_blame) > 0
    }

    pub fn note_call_from(&self, address: &str) {
        let mut callers = self.callers.lock();
        let caller = match callers.iter().position(|(caller, _)| caller == address) {
            Some(place) => callers.remove(place).0,
            None => address.to_owned(),
        };
        callers.insert(0, (caller, Instant::now()));
        callers.truncate(LINKS);
    }

    fn recent_callers(&self) -> usize {
        self.callers.lock().iter().filter(|(_, at)| at.elapsed() < CALLS_COUNT_FOR).count()
    }

    fn needs_call_from(&self, neighbour: &str) -> bool {
        let is_recent = |(caller, at): &(String, Instant)| caller == neighbour && at.elapsed() < CALL_BACK_AFTER;
        self.recent_callers() < LINKS && !self.callers.lock().iter().any(is_recent)
    }

    /// Whether several neighbours that this node reaches cannot call it, and fewer nodes can.
    pub fn are_one_way(&self) -> bool {
        self.count(|link| link.cannot_call_back) > self.recent_callers().max(1)
    }

    pub fn lead_to_prompt_disks(&self) -> bool {
        self.count(|link| link.has_prompt_disk) > LINKS_TO_A_ZONE_MAX
    }

    pub fn wellness(&self, disk: &Pace) -> Wellness {
        let sound = self.count(|link| link.prompt_in_a_row >= SOUND_AFTER);
        let lossy = self.records.iter().map(|link| link.lock()).filter(|link| link.is_lossy);
        Wellness {
            has_sound_links: 2 * sound >= self.count(|link| link.address.is_some()).max(1),
            lossy_zones: lossy.filter_map(|link| link.zone.clone()).collect(),
            has_prompt_disk: disk.is_prompt(),
        }
    }

    pub async fn keep_calling(&self, catalog: &CatalogClient, peers: &Arc<Peers>) {
        let keep_calling = async |link: usize| {
            loop {
                sleep(CALL_EVERY).await;
                let view = catalog.view().without_names();
                let neighbour = view.me.and_then(|me| neighbours(&view.map, me).get(link).copied());
                let own_zone = view.me.and_then(|me| view.map.zone(me));
                call(&self.records[link], &view.map, neighbour, own_zone, peers).await;
                let has_failed = match neighbour.map(|it| view.map.address(it)).filter(|it| self.needs_call_from(it)) {
                    Some(neighbour) => fails_to_call_back(neighbour, peers).await,
                    None => false,
                };
                self.records[link].lock().cannot_call_back = has_failed;
            }
        };
        join_all((0..LINKS).map(keep_calling)).await;
    }
}

async fn call(record: &Mutex<Record>, map: &Map, neighbour: Option<NodeId>, own_zone: Zone<'_>, peers: &Arc<Peers>) {
    let address = neighbour.map(|node| map.address(node));
    if record.lock().address.as_deref() != address {
        *record.lock() = Record { address: address.map(str::to_owned), ..Record::default() };
    }
    let Some(address) = address else { return };
    record.lock().zone = neighbour.and_then(|node| map.zone(node)).map(str::to_owned);
    let (began, best) = (Instant::now(), record.lock().best);
    let wellness = |reply| if let Ok(Reply::Wellness(theirs)) = reply { Some(theirs) } else { None };
    let answered = peers.call(address, Request::Links).map(wellness).boxed().shared();
    let is_late = listen_for(best.unwrap_or_default() + LATE_BY, answered.clone()).await.is_none();
    record.lock().prompt_in_a_row *= u32::from(!is_late);
    if let Some(theirs) = answered.await {
        let mut record = record.lock();
        record.prompt_in_a_row = SOUND_AFTER.min(record.prompt_in_a_row + u32::from(!is_late));
        record.best = Some(began.elapsed().min(best.unwrap_or(Duration::MAX)));
        record.note_answer(is_late && theirs.has_sound_links);
        record.note_wellness(&theirs, own_zone);
    }
}

/// Whether the neighbour says that it has tried in vain.
async fn fails_to_call_back(neighbour: &str, peers: &Arc<Peers>) -> bool {
    let requests = vec![(vec![peers.context.settings.address.clone()], Request::Links)];
    let ping_timeout = PingTimeout::Ordinary.duration();
    let reply =
        peers.ask(neighbour, Request::Relay { requests, ping_timeout, is_for_branch: false }, ping_timeout).await;
    matches!(reply, Ok(Reply::Relayed(replies)) if replies.iter().all(Option::is_none))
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
        for (link, answers) in links.records.iter().zip(answers) {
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
    fn a_zone_takes_no_blame_for_neighbours_that_are_only_slow_to_answer() {
        let mut link = Record { zone: Some("b".into()), is_lossy: true, ..Record::default() };
        let mut takes_blame = |own_zone, lossy_zone: &str| {
            let theirs =
                Wellness { has_sound_links: true, lossy_zones: [lossy_zone.into()].into(), has_prompt_disk: true };
            link.note_wellness(&theirs, Some(own_zone));
            link.takes_blame
        };
        assert!(!takes_blame("c", "a") && !takes_blame("a", "a") && takes_blame("c", "c") && takes_blame("c", "a"));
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
