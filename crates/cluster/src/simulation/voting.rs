//! The voters' supervision, on the machines of `quorum`. A stand-in for the controller draws the map.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use tokio::time::{Instant, sleep, timeout};

use super::quorum::{Model, Port, until};
use super::world::{address, machine_at};
use super::{for_each_seed, paused_runtime};
use crate::placement::{Liveness, Map};
use crate::voters::supervisor::Supervisor;

const TICK: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);
const CLUSTER: u64 = 7;

#[derive(Clone)]
struct Site(Arc<Mutex<Model>>);

impl Site {
    /// Starts all nodes at once, with so many in each zone. One zone is none.
    async fn start(seed: u64, sizes: &[usize]) -> Site {
        let zones = (0..).zip(sizes).flat_map(|(zone, &size)| vec![(sizes.len() > 1).then(|| format!("{zone}")); size]);
        let site = Site(Arc::new(Mutex::new(Model::new(seed, zones.collect()))));
        site.boot().await;
        tokio::spawn(site.clone().control());
        site
    }

    async fn found(seed: u64, sizes: &[usize]) -> Site {
        let site = Site::start(seed, sizes).await;
        site.within(30, "founding", Site::all_serve).await;
        sleep(3 * SECOND).await;
        site
    }

    fn nodes(&self) -> std::ops::Range<usize> {
        0..self.0.lock().machines.len()
    }

    fn draw(&self, range: std::ops::Range<usize>) -> usize {
        self.0.lock().random.random_range(range)
    }

    fn node(&self, node: usize) -> Option<Arc<Supervisor<Port>>> {
        self.0.lock().machines[node].node.clone().map(|(node, _)| node)
    }

    async fn boot(&self) {
        for node in self.nodes() {
            Port { model: self.0.clone(), node }.boot().await;
        }
    }

    /// Runs Raft, and does what heartbeats and the controller would.
    async fn control(self) {
        let mut map = Map::found(CLUSTER, 0);
        self.nodes().for_each(|node| map.admit(address(node), String::new()));
        let (mut heard, mut shared) = (vec![Instant::now(); self.nodes().len()], Arc::new(map.clone()));
        loop {
            for _ in 0..10 {
                self.0.lock().tick();
                sleep(TICK).await;
            }
            let leader = self.0.lock().leader();
            leader.inspect(|&leader| drop(self.0.lock().append(leader, |_| ())));
            let leader = leader.filter(|&leader| self.0.lock().machines[leader].etcd_takes < SECOND);
            for (index, member) in map.members.values_mut().enumerate() {
                member.is_ailing = self.0.lock().machines[index].is_ailing;
                member.retiring = self.0.lock().machines[index].is_retiring;
                let node = self.node(index).filter(|node| node.opened.is_cancelled());
                match node {
                    Some(node) if leader.is_some_and(|leader| self.0.lock().reaches(index, leader)) => {
                        heard[index] = Instant::now();
                        self.0.lock().machines[index].disk.cluster = Some(CLUSTER);
                        node.known.lock().cluster.get_or_init(|| CLUSTER);
                        if !node.known.lock().map.as_ref().is_some_and(|map| Arc::ptr_eq(map, &shared)) {
                            node.follow(&shared);
                        }
                    }
                    Some(node) => node.doubt(),
                    None => {}
                }
                match leader {
                    Some(_) if heard[index].elapsed() > crate::placement::LEASE => member.liveness = Liveness::Down,
                    Some(_) => member.liveness = Liveness::Up,
                    None => heard[index] += SECOND,
                }
            }
            let zones = Vec::from_iter(self.0.lock().machines.iter().map(|machine| machine.zone.clone()));
            map.set_zones(|member| Some(zones[machine_at(&member.address)].as_deref()));
            if map != *shared {
                shared = Arc::new(map.clone());
            }
        }
    }

    /// As the leader has them.
    fn voters(&self) -> BTreeSet<usize> {
        let model = self.0.lock();
        let log = model.leader().and_then(|leader| model.machines[leader].disk.log.as_ref());
        log.iter().flat_map(|log| &log.members).filter(|it| !it.learner).map(|it| machine_at(&it.address)).collect()
    }

    fn is_whole(&self) -> bool {
        let votes = |&voter: &usize| self.node(voter).is_some_and(|node| node.known.lock().voting().votes_here);
        self.voters().len() == 5 && self.voters().iter().all(votes)
    }

    fn has_voter_without_its_log(&self) -> bool {
        let machines = &self.0.lock().machines;
        let best = machines.iter().filter_map(|it| it.disk.log.as_ref()).max_by_key(|log| log.end).unwrap();
        let mut voters = best.members.iter().filter(|member| !member.learner);
        voters.any(|voter| machines[machine_at(&voter.address)].disk.log.as_ref().is_none_or(|log| log.id != voter.id))
    }

    fn all_serve(&self) -> bool {
        self.nodes().all(|node| self.node(node).is_some_and(|node| node.known.lock().map.is_some()))
    }

    fn any_has_joined(&self) -> bool {
        self.nodes().filter_map(|node| self.node(node)).any(|node| node.opened.is_cancelled())
    }

    /// How many voters each zone has that has any, the most first.
    fn spread(&self) -> Vec<usize> {
        let mut votes = BTreeMap::<_, usize>::new();
        self.voters().iter().for_each(|&it| *votes.entry(self.0.lock().machines[it].zone.clone()).or_default() += 1);
        let mut votes = Vec::from_iter(votes.into_values());
        votes.sort_unstable_by(|a, b| b.cmp(a));
        votes
    }

    fn describe(&self) -> String {
        let line = |node: Arc<Supervisor<Port>>| {
            let known = node.known.lock();
            let (membership, obstacle) = (&known.membership, known.obstacle());
            let voters = Vec::from_iter(membership.voters().map(|voter| &voter.address));
            format!(
                "\n{}: {:?}, {voters:?} as of {}, {obstacle:?}",
                node.peering.address, known.state, membership.as_of
            )
        };
        self.nodes().filter_map(|node| self.node(node)).map(line).collect()
    }

    async fn within(&self, seconds: u32, what: &str, has_happened: impl Fn(&Site) -> bool) {
        let began = Instant::now();
        while !has_happened(self) {
            assert!(began.elapsed() < SECOND * seconds, "no {what} in {seconds} s: {}", self.describe());
            sleep(TICK).await;
        }
        println!("{what} after {:?}", began.elapsed());
    }

    /// Tells whether it was acknowledged.
    async fn write(&self, via: usize, number: u64) -> bool {
        let (node, stop) = {
            let mut model = self.0.lock();
            let Some(leader) = model.leader().filter(|&leader| model.reaches(via, leader)) else { return false };
            model.append(leader, |log| _ = log.writes.insert(number)).unwrap();
            let Some(node) = model.machines[via].node.clone() else { return false };
            node
        };
        node.recheck_membership();
        let has_map = node.known.lock().map.is_some();
        has_map && until(stop, node.has_margin()).await == Some(true)
    }
}

#[tokio::test(start_paused = true)]
async fn a_thousand_nodes_join_only_after_five_vote_be_they_new_or_after_a_power_cut() {
    let site = Site::start(0, &[40; 25]).await;
    for _ in 0..2 {
        site.within(20, "opening", Site::any_has_joined).await;
        assert!(site.is_whole());
        site.within(10, "serving", Site::all_serve).await;
        let voters = site.voters();
        assert_eq!(site.spread(), [1; 5]);
        assert_eq!(site.0.lock().additions, 4);
        assert!(site.0.lock().machines.iter().all(|machine| machine.etcd_links.is_subset(&voters)));
        site.nodes().for_each(|node| site.0.lock().kill(node));
        site.boot().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_catalog_has_no_node_survey_and_no_voter_replaced() {
    let site = Site::found(0, &[200]).await;
    let voters = site.voters();
    let follower = *voters.iter().find(|voter| Some(**voter) != site.0.lock().leader()).unwrap();
    for (slow, seconds) in [(BTreeSet::from([follower]), 15), (voters.clone(), 60)] {
        let calls = site.0.lock().calls;
        for (takes, seconds) in [(3 * SECOND, seconds), (Duration::ZERO, 10)] {
            slow.iter().for_each(|&voter| site.0.lock().machines[voter].etcd_takes = takes);
            sleep(SECOND * seconds).await;
        }
        let model = site.0.lock();
        assert_eq!(model.additions, 4);
        assert!(model.calls - calls < 150 * (seconds as usize + 10), "{} calls", model.calls - calls);
        assert!((0..200).all(|node| voters.contains(&node) || model.machines[node].links.is_subset(&voters)));
    }
}

#[tokio::test(start_paused = true)]
async fn writes_resume_without_any_one_zone_and_the_votes_spread_again_when_it_returns() {
    for sizes in [[2, 2, 2], [7, 7, 7], [10, 3, 3]] {
        let site = Site::found(0, &sizes).await;
        for zone in 0..3 {
            site.within(15, "spreading", |site| site.is_whole() && site.spread() == [2, 2, 1]).await;
            let first = sizes[..zone].iter().sum::<usize>();
            (first..first + sizes[zone]).for_each(|node| site.0.lock().machines[node].is_cut_off = true);
            let writing = async {
                while !site.write((first + sizes[zone] + 1) % site.nodes().len(), 0).await {
                    sleep(TICK).await;
                }
            };
            timeout(20 * SECOND, writing).await.expect("a write is acknowledged");
            sleep(20 * SECOND).await;
            site.0.lock().machines.iter_mut().for_each(|machine| machine.is_cut_off = false);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn votes_spread_over_zones_that_are_given_later_and_are_never_fewer_than_five() {
    let site = Site::found(0, &[15]).await;
    site.nodes().for_each(|node| site.0.lock().machines[node].zone = Some(format!("{}", node / 5)));
    let is_spread = |site: &Site| {
        assert!(site.voters().len() >= 5);
        site.spread() == [2, 2, 1]
    };
    site.within(20, "spreading", is_spread).await;
    sleep(60 * SECOND).await;
    assert_eq!(site.0.lock().additions, 4 + 3);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stops_passes_its_vote_on_unless_all_stop() {
    let site = Site::found(0, &[7]).await;
    site.node(1).unwrap().resign().await;
    assert!(site.voters().len() == 5 && !site.voters().contains(&1));
    sleep(3 * SECOND).await;
    let (began, nodes) = (Instant::now(), Vec::from_iter(site.nodes().filter_map(|node| site.node(node))));
    futures::future::join_all(nodes.iter().map(|node| node.resign())).await;
    assert!(began.elapsed() < SECOND && site.0.lock().additions == 4 + 1);
}

#[tokio::test(start_paused = true)]
async fn the_zone_that_stops_last_does_not_get_every_vote() {
    let site = Site::found(0, &[2, 2, 7]).await;
    for node in 0..6 {
        site.node(node).unwrap().resign().await;
        site.0.lock().kill(node);
        sleep(30 * SECOND).await;
        assert!(site.voters().len() == 5 && site.spread().len() > 1, "{}", site.describe());
        let voter = *site.voters().last().unwrap();
        assert!(site.write(voter, 0).await && site.node(voter).unwrap().is_at_strength().await);
    }
    site.boot().await;
    site.within(60, "spreading", |site| site.is_whole() && site.spread() == [2, 2, 1]).await;
}

#[test]
fn a_cluster_starts_again_however_its_nodes_were_stopped() {
    for_each_seed(|seed| {
        println!("seed {seed}");
        paused_runtime().block_on(async {
            let site = Site::found(seed, &[8]).await;
            let spread_ms = 50 << site.draw(0..6);
            let stop = async |node| {
                sleep(Duration::from_millis(site.draw(0..spread_ms) as u64)).await;
                site.node(node).unwrap().resign().await;
                site.0.lock().kill(node);
            };
            futures::future::join_all(site.nodes().map(stop)).await;
            site.boot().await;
            site.within(60, "start", |site| site.is_whole() && site.all_serve()).await;
        });
        seed
    });
}

/// Two machines at a time fail or go back to old images, often in a power cut of all.
#[test]
fn no_leader_ever_lacks_a_write_that_was_acknowledged() {
    for_each_seed(|seed| {
        println!("seed {seed}");
        paused_runtime().block_on(async {
            let site = Site::found(seed, [&[5][..], &[7], &[3, 3, 2]][seed as usize % 3]).await;
            let writer = site.clone();
            let writing = tokio::spawn(async move {
                let mut acknowledged = BTreeSet::new();
                for number in 0.. {
                    let is_acknowledged = writer.write(writer.draw(writer.nodes()), number).await;
                    acknowledged.extend(is_acknowledged.then_some(number));
                    sleep(3 * TICK).await;
                    let model = writer.0.lock();
                    let log = model.leader().and_then(|leader| model.machines[leader].disk.log.as_ref());
                    assert!(log.is_none_or(|log| log.writes.is_superset(&acknowledged)));
                }
            });
            for _ in 0..3 {
                let images = Vec::from_iter(site.0.lock().machines.iter().map(|machine| machine.disk.clone()));
                let is_power_cut = site.draw(0..2) == 0;
                sleep(3 * SECOND).await;
                if is_power_cut {
                    // One node lags, so that it and two images would be a quorum without the last writes.
                    let laggard = site.draw(site.nodes());
                    site.0.lock().kill(laggard);
                    sleep(TICK * site.draw(0..100) as u32).await;
                    site.nodes().for_each(|node| site.0.lock().kill(node));
                }
                let victims = [(); 2].map(|()| site.draw(site.nodes()));
                let own_disks = victims.map(|node| site.0.lock().machines[node].disk.clone());
                for node in victims {
                    // A voter that is wiped in a power cut takes an operator.
                    let fault = if is_power_cut { 0 } else { site.draw(0..5) };
                    let mut model = site.0.lock();
                    if fault < 3 {
                        model.kill(node);
                    }
                    let machine = &mut model.machines[node];
                    match fault {
                        0 => machine.disk = images[node].clone(),
                        1 => machine.disk = Default::default(),
                        2 | 3 => machine.runs_etcd = false,
                        _ => machine.is_cut_off = true,
                    }
                }
                sleep(TICK * site.draw(0..150) as u32).await;
                site.0.lock().machines.iter_mut().for_each(|machine| machine.is_cut_off = false);
                site.boot().await;
                if is_power_cut && site.has_voter_without_its_log() {
                    // An image from before it had the vote. The others cannot prove their logs current without it.
                    site.within(40, "advice", |site| site.node(0).unwrap().known.lock().obstacle().is_some()).await;
                    for (node, disk) in victims.into_iter().zip(own_disks) {
                        site.0.lock().kill(node);
                        site.0.lock().machines[node].disk = disk;
                    }
                    site.boot().await;
                }
                site.within(90, "healing", |site| site.is_whole() && site.all_serve()).await;
                sleep(5 * SECOND).await;
            }
            assert!(!writing.is_finished());
        });
        seed
    });
}

#[tokio::test(start_paused = true)]
async fn a_zone_that_returns_empty_behind_a_cut_founds_no_cluster() {
    // The first five nodes are the seeds.
    for sizes in [[3, 3, 3], [5, 2, 2]] {
        let site = Site::found(0, &sizes).await;
        let (lost, founders) = (0..sizes[0], sizes[0]);
        site.0.lock().founders = founders;
        for node in lost.clone() {
            let machine = &mut site.0.lock().machines[node];
            machine.node.take().unwrap().1.cancel();
            (machine.disk, machine.runs_etcd, machine.is_behind_cut) = (Default::default(), false, true);
        }
        site.boot().await;
        sleep(60 * SECOND).await;
        assert!(lost.clone().all(|node| site.0.lock().machines[node].disk.log.is_none()), "{sizes:?}");
        assert!(site.node(0).unwrap().known.lock().awaits_order);
        lost.for_each(|node| site.0.lock().machines[node].is_behind_cut = false);
        site.within(60, "rejoining", |site| site.all_serve() && site.is_whole()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn founders_that_lack_a_seed_wait_for_the_order() {
    let mut model = Model::new(0, vec![None; 5]);
    (model.founders, model.machines[4].is_cut_off) = (3, true);
    let site = Site(Arc::new(Mutex::new(model)));
    site.boot().await;
    sleep(60 * SECOND).await;
    let has_log = |site: &Site| site.0.lock().machines[0].disk.log.is_some();
    assert!(!has_log(&site));
    let _order = site.node(0).unwrap().known.lock().founding.order();
    site.within(10, "founding", has_log).await;
}

#[tokio::test(start_paused = true)]
async fn the_only_spare_node_keeps_the_vote_of_one_that_ails() {
    let site = Site::found(0, &[6]).await;
    site.0.lock().machines[4].is_ailing = true;
    sleep(60 * SECOND).await;
    assert_eq!(site.voters(), [0, 1, 2, 3, 5].into());
    assert_eq!(site.0.lock().additions, 4 + 1);
}

#[tokio::test(start_paused = true)]
async fn a_seed_under_another_name_counts_if_that_leads_only_to_founders() {
    for (seed, is_founded) in [("host-2", true), ("host-1+2", true), ("host-3", false), ("host-2+3", false)] {
        let mut model = Model::new(0, vec![None; 3]);
        model.seeds[2] = seed.into();
        let site = Site(Arc::new(Mutex::new(model)));
        site.boot().await;
        sleep(20 * SECOND).await;
        assert_eq!(site.0.lock().machines[0].disk.log.is_some(), is_founded, "{seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_write_waits_for_a_node_that_is_up_and_cannot_vote() {
    for (nodes, is_stalled) in [(5, false), (5, true), (7, false), (7, true)] {
        let site = Site::found(0, &[nodes]).await;
        let set_fault = |has_fault: bool| {
            let machine = &mut site.0.lock().machines[3];
            (machine.is_stalled, machine.has_bad_log) = (has_fault && is_stalled, has_fault && !is_stalled);
            machine.runs_etcd &= !machine.has_bad_log;
        };
        set_fault(true);
        sleep(20 * SECOND).await;
        for _ in 0..100 {
            assert_eq!(
                timeout(SECOND, site.node(1).unwrap().is_at_strength()).await,
                Ok(true),
                "{nodes}, {is_stalled}"
            );
            assert!(!site.node(3).unwrap().known.lock().voting().votes_here && site.is_whole() == (nodes > 5));
            sleep(SECOND).await;
        }
        set_fault(false);
        site.within(10, "healing", Site::is_whole).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_retires_beside_dead_nodes_if_the_others_can_take_writes() {
    let site = Site::found(0, &[7]).await;
    (5..7).for_each(|node| site.0.lock().kill(node));
    for retiring in [0, 4] {
        site.0.lock().machines[retiring].is_retiring = true;
        sleep(40 * SECOND).await;
        assert_eq!(site.voters(), [1, 2, 3, 4].into());
        assert!(site.write(1, 0).await);
    }
}

#[tokio::test(start_paused = true)]
async fn no_write_waits_for_voters_behind_closed_ports_or_cut_links() {
    for (hidden, is_cut) in [(0..2, false), (0..2, true), (3..5, false), (3..5, true)] {
        let site = Site::found(0, &[6]).await;
        for machine in &mut site.0.lock().machines[hidden] {
            (machine.has_closed_port, machine.deaf_to) = (!is_cut, [2, 5].into_iter().filter(|_| is_cut).collect());
        }
        for writer in [2, 5].map(|node| site.node(node).unwrap()) {
            assert_eq!(timeout(SECOND, writer.is_at_strength()).await, Ok(true));
            assert_eq!(timeout(SECOND, writer.has_margin()).await, Ok(true));
        }
        (3..5).for_each(|voter| site.0.lock().machines[voter].is_stalled = true);
        assert!(!site.node(2).unwrap().has_margin().await, "a voter has answered for another");
    }
}

#[tokio::test(start_paused = true)]
async fn a_membership_that_could_not_be_read_at_the_start_is_read_again() {
    let site = Site::found(0, &[5]).await;
    let set_fault = |has_it| site.0.lock().machines.iter_mut().for_each(|machine| machine.has_bad_membership = has_it);
    site.nodes().for_each(|node| site.0.lock().kill(node));
    set_fault(true);
    site.boot().await;
    sleep(20 * SECOND).await;
    assert!(!site.any_has_joined());
    set_fault(false);
    site.within(30, "resuming", |site| site.all_serve() && site.is_whole()).await;
}
