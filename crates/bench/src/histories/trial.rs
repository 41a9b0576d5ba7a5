//! Sends a history's statements to a service, and judges each outcome by the model.

use anyhow::{Context, Result};
use itertools::Itertools;

use super::query::{Tenths, number};
use super::reader::{Reading, readings};
use super::statement::{Kind, Statement};
use super::world::{Cells, Stop, TEMPORARY, World};
use crate::{Answer, Connection, Failure, Outcome, Service};

/// Starts the line of a script that follows a failing statement.
pub const FAILED: &str = "-- FAILED: ";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// A question got a right answer.
    Answered,
    /// A question got an error, and had no right answer.
    Refused(&'static str),
    /// A question got an error, which the rules allow in place of its answer.
    Excused(&'static str),
    /// The model cannot tell a question's answer.
    Unjudged,
    /// Any other statement was accepted or refused as the rules allow.
    Done,
    /// The model cannot follow a statement that was accepted, and the history ends.
    Lost,
    Failed(String),
}

pub struct Trial {
    /// One to each node.
    connections: Vec<Connection>,
    pub world: World,
    /// What was sent, with a comment after each error and each failure.
    pub script: Vec<String>,
    pub verdicts: Vec<Verdict>,
    /// The service's state is no longer the model's.
    pub is_over: bool,
}

impl Trial {
    pub fn new(service: &Service) -> Result<Trial> {
        let mut trial =
            Trial { connections: vec![], world: World::default(), script: vec![], verdicts: vec![], is_over: false };
        trial.reconnect(service).map(|()| trial)
    }

    /// Goes on in new sessions, which have the search path of the old.
    pub fn reconnect(&mut self, service: &Service) -> Result<()> {
        self.connections = (0..service.node_count()).map(|node| service.connect(node)).try_collect()?;
        if !self.script.is_empty() {
            self.script.push("\\connect".into());
            self.step(&Statement::Rollback);
            self.world.empty_schema(TEMPORARY);
            self.step(&Statement::SetPath(self.world.path.clone()));
        }
        Ok(())
    }

    pub fn step(&mut self, statement: &Statement) {
        if self.is_over {
            return;
        }
        let outcome = self.send(statement);
        let verdict =
            if statement.is_question() { self.judge(statement, &outcome) } else { self.follow(statement, &outcome) };
        self.note(verdict, statement, &outcome);
        if outcome.is_err() && self.world.before_transaction.is_some() {
            self.step(&Statement::Rollback);
        }
    }

    /// The nodes take turns, unless the first one's session has something of its own.
    pub fn send(&mut self, statement: &Statement) -> Outcome {
        let sql = statement.to_string();
        let is_private = self.world.before_transaction.is_some()
            || self.world.relations.values().any(|it| it.is_temporary())
            || matches!(statement, Statement::Begin | Statement::CreateTable { is_temporary: true, .. });
        let node = if is_private { 0 } else { self.script.len() % self.connections.len() };
        let nodes = if matches!(statement, Statement::SetPath(_)) { 0..self.connections.len() } else { node..node + 1 };
        let run = |it: &mut Connection| {
            it.run(&sql).unwrap_or_else(|error| Err(Failure::connection_lost(format!("{error:#}"))))
        };
        let outcome = self.connections[nodes].iter_mut().try_fold(Answer::default(), |_, it| run(it));
        let comment = outcome.as_ref().err().map(|it| format!(" -- {} {}", it.code, it.message.replace('\n', " ")));
        self.script.push(format!("{sql};{}", comment.unwrap_or_default()));
        outcome
    }

    pub fn note(&mut self, verdict: Verdict, statement: &Statement, outcome: &Outcome) {
        if let Verdict::Failed(fault) = &verdict {
            self.script.push(format!("{FAILED}{fault}"));
            if statement.is_question() {
                self.script.extend(outcome.iter().map(|it| format!("-- it gave {}", shown(cells(statement, it).ok()))));
                let right = readings(&self.world, statement).into_iter().filter(|it| it.mistakes.is_empty());
                self.script
                    .push(format!("-- right is {}", right.map(|it| shown(it.result.ok())).unique().format(", or ")));
            }
        }
        self.verdicts.push(verdict);
    }

    pub fn judge(&self, question: &Statement, outcome: &Outcome) -> Verdict {
        let readings = readings(&self.world, question);
        let right = || readings.iter().filter(|it| it.mistakes.is_empty());
        let refusal =
            right().find_map(|it| if let Err(Stop::Refused(reason)) = it.result { Some(reason) } else { None });
        match outcome {
            Err(failure) if failure.is_a_fault() => Verdict::Failed(format!("error {}", failure.code)),
            _ if right().any(|it| it.result == Err(Stop::Unknown)) => Verdict::Unjudged,
            Err(failure) => (refusal.map(Verdict::Refused))
                .or_else(|| right().find_map(|it| it.excuse).map(Verdict::Excused))
                .unwrap_or_else(|| needless(failure)),
            Ok(answer) => {
                let given = cells(question, answer).ok();
                match readings.iter().find(|it| it.result.is_ok() && it.result.as_ref().ok() == given.as_ref()) {
                    Some(Reading { mistakes, .. }) if mistakes.is_empty() => Verdict::Answered,
                    Some(Reading { mistakes, .. }) => Verdict::Failed(format!("wrong: {}", mistakes[0])),
                    None => Verdict::Failed(format!("wrong: {}", refusal.unwrap_or("other rows"))),
                }
            }
        }
    }

    /// Does in the model what the service has done.
    fn follow(&mut self, statement: &Statement, outcome: &Outcome) -> Verdict {
        let mut after = self.world.clone();
        let effect = after.perform(statement);
        let is_partial = outcome.as_ref().is_err_and(|it| it.code == "WI004");
        if is_partial && effect == Ok(None) {
            after.vague.extend(after.relations.iter().filter(|(_, it)| it.kind() == Kind::Capture).map(|(id, _)| *id));
        }
        if outcome.is_ok() || is_partial {
            if effect.is_ok() { self.world = after } else { self.is_over = true }
        }
        match (outcome, effect) {
            (Err(failure), _) if failure.is_a_fault() => Verdict::Failed(format!("error {}", failure.code)),
            (Err(failure), Ok(None)) => needless(failure),
            (Ok(_), Err(Stop::Refused(reason))) => Verdict::Failed(format!("accepted, though {reason}")),
            (Ok(_), Err(Stop::Unknown)) => Verdict::Lost,
            _ => Verdict::Done,
        }
    }

    /// Drops what the history has left, so that the catalog stays small. That is not judged.
    pub fn clear(&mut self) {
        _ = self.send(&Statement::Rollback);
        let World { relations, scenarios, schemas, .. } = self.world.clone();
        for it in relations.into_values().sorted_by_key(|it| it.kind() != Kind::View) {
            _ = self.send(&Statement::Drop { kind: it.kind(), cascades: it.kind() != Kind::Capture, name: it.name });
        }
        let schemas = schemas.into_iter().filter(|it| it != "public").map(Statement::DropSchema);
        scenarios.into_keys().map(Statement::DropScenario).chain(schemas).for_each(|it| _ = self.send(&it));
    }
}

/// An error where the rules promise none. Its names are left out, so that those of one kind are alike.
fn needless(failure: &Failure) -> Verdict {
    Verdict::Failed(format!("refused: {} {}", failure.code, failure.message.split('"').step_by(2).join("_")))
}

/// An answer as the model would give it.
pub fn cells(question: &Statement, answer: &Answer) -> Result<Cells> {
    if let Statement::WhyNot { .. } = question {
        return Ok(Vec::from_iter((answer.scalar() == Some("present")).then(Vec::new)));
    }
    let tenths = |text: &String| {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let digit = Some(fraction.trim_end_matches('0')).filter(|it| it.len() < 2).context("it has hundredths")?;
        anyhow::Ok(format!("{whole}{digit:0>1}").parse::<Tenths>()?)
    };
    let rows = answer.rows.iter().map(|row| row.iter().map(|it| it.as_ref().map(tenths).transpose()).collect());
    Ok(rows.collect::<Result<Cells>>()?.into_iter().sorted().collect())
}

pub fn shown(cells: Option<Cells>) -> String {
    let row = |row: &Vec<Option<Tenths>>| row.iter().map(|it| it.map_or("NULL".into(), number)).join(" ");
    cells.map_or("an error".into(), |rows| format!("[{}]", rows.iter().map(row).format("; ")))
}
