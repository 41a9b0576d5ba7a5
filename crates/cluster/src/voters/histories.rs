//! Holds [`who_resumes`] to every cold start that can follow a short history.
//!
//! A history is one write among a few changes of voters, of which there are one to six. The rule is not told which
//! nodes there are, so any may have been added or retired meanwhile. Any node may have dropped out after any step, as long as
//! each step has its quorum, and the write the voters that it needs. Afterwards any nodes are missing, any have run throughout, and
//! up to two of the rest are back at an earlier step: or any number, if they then show fewer than five voters. No node has a mark, which is the worst case.

use std::collections::BTreeMap;

use super::history::History;
use super::membership::{EtcdMember, Membership, Report, VoterState};
use super::proof::Testimony;
use super::resume::who_resumes;
use crate::catalog::FORGETS_AFTER;
use crate::catalog::mark::{LogEnd, Reign};
use crate::placement::voters_for_a_change;

/// A set of nodes, with a bit for each.
type Nodes = u32;

/// Nodes are alike, so it is always the next spare that is promoted, and the first voter that is removed.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Write,
    Promote,
    Remove,
}

/// A node's testimony, and how many steps it shows.
type Shown = (Testimony, usize);

#[derive(Debug)]
struct Past {
    nodes: usize,
    steps: Vec<Step>,
    /// After no step, after one, and so on.
    voters: Vec<Nodes>,
}

impl Past {
    fn all(nodes: usize, first: Nodes, steps_max: usize) -> Vec<Past> {
        let (mut unfinished, mut all) = (vec![Past { nodes, steps: vec![], voters: vec![first] }], Vec::new());
        while let Some(past) = unfinished.pop() {
            let (last, has_written) = (past.voters[past.steps.len()], past.steps.contains(&Step::Write));
            let promoted = last | (last + 1).next_power_of_two();
            for (step, next) in [(Step::Write, last), (Step::Promote, promoted), (Step::Remove, last & (last - 1))] {
                let is_possible = (1..=6).contains(&next.count_ones()) && next < 1 << nodes;
                if is_possible && past.steps.len() < steps_max && !(has_written && step == Step::Write) {
                    let (steps, voters) = ([&past.steps[..], &[step]].concat(), [&past.voters[..], &[next]].concat());
                    unfinished.push(Past { nodes, steps, voters });
                }
            }
            all.extend(has_written.then_some(past));
        }
        all
    }

    /// Whether the steps can have been taken, if the missing nodes and those on old images took part in all of them.
    fn can_end_in(&self, shown: &[Shown], looks_small: bool) -> bool {
        let those = |is: &dyn Fn(Shown) -> bool| (0..self.nodes).map(|at| Nodes::from(is(shown[at])) << at).sum();
        let [missing, restarted]: [Nodes; 2] =
            [Testimony::Missing, Testimony::FromDisk].map(|kind| those(&|(testimony, _)| testimony == kind));
        let was_taken = |at: usize, hidden: Nodes| {
            let in_touch = hidden | those(&|(_, steps)| steps > at);
            let (before, after) = (self.voters[at], self.voters[at + 1]);
            let voters = before.count_ones() as usize;
            let for_a_write = if self.steps[at] == Step::Write { voters_for_a_change(voters) } else { 0 };
            (in_touch & before).count_ones() as usize >= for_a_write.max(voters / 2 + 1)
                && after & !before & !in_touch == 0
        };
        let is_possible = |old: Nodes| (0..self.steps.len()).rev().all(|at| was_taken(at, missing | (old & restarted)));
        is_possible(restarted) && (looks_small || (0..self.nodes).any(|a| (0..a).any(|b| is_possible(1 << a | 1 << b))))
    }

    /// The node that the next step promotes is its learner.
    fn membership(&self, steps: usize) -> Membership {
        let (voters, next) = (self.voters[steps], self.voters.get(steps + 1).unwrap_or(&0));
        let members = (0..self.nodes as u64).filter(|id| (voters | next) >> id & 1 == 1);
        let member = |id: u64| EtcdMember { id, address: id.to_string(), learner: voters >> id & 1 == 0 };
        let history = History { reigns: vec![Reign { term: 1, after: 0, name: 7 }], ..History::default() };
        Membership { as_of: steps as u64, members: members.map(member).collect(), history, ..Membership::default() }
    }

    /// Each node's list of members is `lag` steps behind its log. The missing nodes are silent, or else wiped.
    fn resumes(&self, shown: &[Shown], lag: usize, are_wiped: bool) -> bool {
        let mut reports = BTreeMap::new();
        for (id, &(testimony, steps)) in (0u64..).zip(shown) {
            let has_log = self.membership(steps.saturating_sub(lag)).members.iter().any(|member| member.id == id);
            let mut report = Report { testimony, ..Report::default() };
            if has_log && testimony != Testimony::Missing {
                report.state = VoterState::Stopped(id, LogEnd { term: 1, index: steps as u64 });
                let change = self.steps[..steps].iter().rposition(|step| *step != Step::Write);
                report.members_changed_at = change.map_or(0, |at| at as u64 + 1);
            }
            reports.extend((are_wiped || testimony != Testimony::Missing).then(|| (id.to_string(), report)));
        }
        who_resumes(&self.membership(newest(shown, lag)), &reports, FORGETS_AFTER, None).is_ok()
    }
}

fn newest(shown: &[Shown], lag: usize) -> usize {
    shown.iter().map(|(_, steps)| steps.saturating_sub(lag)).max().unwrap_or(0)
}

/// Tells how many of the cold starts had no voter with the write.
fn check_all_cold_starts(past: &Past) -> usize {
    let present = (0..=past.steps.len()).flat_map(|at| [(Testimony::FromDisk, at), (Testimony::FirstHand, at)]);
    let choices = Vec::from_iter(present.chain([(Testimony::Missing, 0)]));
    let write = past.steps.iter().position(|step| *step == Step::Write).unwrap();
    let (mut shown, mut dangerous) = (vec![choices[0]; past.nodes], 0);
    for mut number in 0..choices.len().pow(past.nodes as u32) {
        for node in &mut shown {
            (*node, number) = (choices[number % choices.len()], number / choices.len());
        }
        for lag in [0, 1] {
            let voters = past.voters[newest(&shown, lag)];
            let has_write = (0..past.nodes).any(|node| voters >> node & 1 == 1 && shown[node].1 > write);
            if !has_write && past.can_end_in(&shown, voters.count_ones() < 5) {
                dangerous += 1;
                let resumes = [false, true].map(|are_wiped| past.resumes(&shown, lag, are_wiped));
                assert_eq!(resumes, [false; 2], "{past:?} is forgotten by {shown:?}, with a lag of {lag}");
            }
        }
    }
    dangerous
}

#[test]
fn no_cold_start_forgets_a_write_though_two_nodes_or_all_of_a_few_are_on_old_images() {
    let few = [(4, 0b1, 5), (4, 0b11, 4), (5, 0b111, 4), (5, 0b1111, 4)];
    for (nodes, first, steps_max) in few.into_iter().chain([(5, 0b11111, 4), (6, 0b11111, 4), (7, 0b11111, 3)]) {
        let dangerous: usize = Past::all(nodes, first, steps_max).iter().map(check_all_cold_starts).sum();
        println!("{nodes} nodes: {dangerous} cold starts lack the write");
        assert!(dangerous > 0);
    }
}

#[test]
fn a_power_cut_that_ruins_no_disk_needs_an_operator_only_among_fewer_than_five_voters() {
    for past in
        (5..=7).flat_map(|nodes| [0b1, 0b111, 0b1111, 0b11111].map(|first| Past::all(nodes, first, 4))).flatten()
    {
        let shown = vec![(Testimony::FromDisk, past.steps.len()); past.nodes];
        for lag in [0, 1] {
            let listed = past.voters[past.steps.len() - lag].count_ones();
            assert_eq!(past.resumes(&shown, lag, false), listed >= 5, "{past:?}, with a lag of {lag}");
        }
    }
}
