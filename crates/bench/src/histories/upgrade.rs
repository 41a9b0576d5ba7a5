//! Histories that begin on an earlier release, and go on after its folders have been migrated.
//!
//! All of a history's questions are asked on both sides of the upgrade. A right answer must stay as it is, unless the
//! rules now let it be refused, and then the error must have a hint. A wrong one may stay, be mended, or be refused.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::History;
use super::reader::readings;
use super::rules::OTHER_TABLE;
use super::statement::Statement;
use super::trial::{Trial, Verdict, cells, shown};
use super::world::{Body, Stop, World};
use crate::{Outcome, Service};

/// About how long a node takes to start and migrate, alone and in a cluster.
const LONE_START_MS: u64 = 200;
const CLUSTER_START_MS: u64 = 3000;

pub fn run(earlier: &Path, binary: &Path, nodes: usize, max_kills: usize, histories: &[History]) -> Result<Vec<Trial>> {
    let mut service = Service::start(earlier, nodes)?;
    let (mut trials, mut answers) = (Vec::new(), Vec::new());
    for history in histories {
        let mut trial = Trial::new(&service)?;
        history.steps[..history.upgrade_at].iter().filter(|it| !it.is_question()).for_each(|it| trial.step(it));
        trial.reconnect(&service)?;
        // The earlier release is not on trial.
        trial.verdicts = Vec::from_iter(trial.is_over.then_some(Verdict::Lost));
        trial.script.retain(|line| !line.starts_with("--"));
        answers.push(questions(history).map(|it| trial.send(it)).collect_vec());
        trials.push(trial);
    }
    upgrade(&mut service, binary, max_kills, &mut StdRng::seed_from_u64(histories[0].seed))?;
    for ((trial, history), answers) in trials.iter_mut().zip(histories).zip(answers).filter(|((it, _), _)| !it.is_over)
    {
        trial.script.push("-- Upgrade here.".into());
        trial.reconnect(&service)?;
        let blurred = blurred(trial.world.clone());
        questions(history).zip(answers).for_each(|(question, before)| compare(trial, question, &before, &blurred));
        trial.world = blurred;
        history.steps[history.upgrade_at..].iter().for_each(|it| trial.step(it));
    }
    Ok(trials)
}

fn questions(history: &History) -> impl Iterator<Item = &Statement> {
    history.steps.iter().filter(|it| it.is_question())
}

/// Stops every node, starts the new program, and kills some of its nodes a few times while they start.
fn upgrade(service: &mut Service, binary: &Path, max_kills: usize, rng: &mut StdRng) -> Result<()> {
    let nodes = service.node_count();
    service.upgrade_all(&std::path::absolute(binary)?.to_string_lossy())?;
    for _ in 0..rng.random_range(0..=max_kills) {
        let limit_ms = if nodes == 1 { LONE_START_MS } else { CLUSTER_START_MS };
        std::thread::sleep(Duration::from_millis(limit_ms).mul_f64(rng.random::<f64>().powi(2)));
        let spared = rng.random_range(0..nodes);
        (spared..nodes).try_for_each(|node| service.restart(node))?;
    }
    Ok(())
}

fn compare(trial: &mut Trial, question: &Statement, before: &Outcome, blurred: &World) {
    let after = trial.send(question);
    let rows = |outcome: &Outcome| outcome.as_ref().ok().and_then(|it| cells(question, it).ok());
    let was_right = trial.judge(question, before) == Verdict::Answered;
    let is_blurred = readings(blurred, question).iter().any(|it| it.result == Err(Stop::Unknown));
    let verdict = match (trial.judge(question, &after), &after) {
        (verdict, Err(failure)) if failure.is_a_fault() => verdict,
        // A name that a table had only in between is forgotten, so nothing could say what it meant.
        (verdict @ Verdict::Refused(_), Err(failure))
            if failure.code == "42P01" && failure.message.ends_with("does not exist") =>
        {
            verdict
        }
        (_, Err(failure)) if before.is_ok() && failure.hint.is_none() => {
            Verdict::Failed(format!("{} has no hint", failure.code))
        }
        (Verdict::Failed(_), Err(_)) if !was_right => Verdict::Excused("the earlier release had no right answer"),
        (Verdict::Failed(_), Err(failure)) if ["55000", "42702"].contains(&&*failure.code) && is_blurred => {
            Verdict::Excused("the earlier release kept no meaning")
        }
        // The earlier release went by a table's name, and the migration keeps that.
        (Verdict::Failed(fault), Ok(_)) if before.is_err() && is_blurred && fault.ends_with(OTHER_TABLE) => {
            Verdict::Unjudged
        }
        (Verdict::Failed(_), Ok(_)) if rows(before) == rows(&after) => Verdict::Unjudged,
        (Verdict::Answered, _) if was_right && rows(before) != rows(&after) => Verdict::Failed("another answer".into()),
        (verdict, _) => verdict,
    };
    let Verdict::Failed(fault) = verdict else { return trial.note(verdict, question, &after) };
    trial.note(Verdict::Failed(format!("at the upgrade, {fault}")), question, &after);
    trial.script.push(format!("-- before, it gave {}", shown(rows(before))));
}

/// The earlier release kept no identities, so stored text whose names have moved may have been given either meaning.
fn blurred(mut world: World) -> World {
    let mut vague = Vec::new();
    for (id, lines) in world.scenarios.values() {
        let mut anew = lines.clone();
        world.bind_lines(&mut anew);
        vague.extend((anew != *lines).then_some(*id));
    }
    for (id, relation) in &world.relations {
        let Body::View(select) = &relation.body else { continue };
        let mut anew = select.clone();
        let has_moved = world.bind_select(&mut anew).is_err() || anew != *select;
        vague.extend((has_moved && world.inputs(select).is_err()).then_some(*id));
    }
    world.vague.extend(vague);
    world
}
