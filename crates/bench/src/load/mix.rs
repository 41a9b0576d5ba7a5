//! What is asked, and what the answer should have been.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use larkspur::{Capture, Generator, Question, Rerun, Scenario, Workload};
use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;

use super::{Options, copy_name};
use crate::{Answer, Connection};

/// The speed-up that marks the scenarios which a small merged level serves.
const EVERYDAY_SPEEDUP: u32 = 200;
/// The group of all that is asked of captures that are not Larkspur's own.
const ADDED: &str = "added";
const EVERY_TERM: &str = "touch_every_term";

struct Class<'a> {
    name: String,
    /// The group whose target it is held to.
    group: &'static str,
    weight: f64,
    capture: &'a Capture,
    topic: Topic<'a>,
}

enum Topic<'a> {
    Scenario(&'a Scenario),
    Question(&'a Question),
}

pub(super) struct Mix<'a> {
    classes: Vec<Class<'a>>,
    weights: WeightedIndex<f64>,
    generator: Generator,
    copies: usize,
}

pub(super) struct Request {
    pub class: String,
    pub group: &'static str,
    pub sql: String,
    right: Right,
}

/// Where the right answer comes from.
enum Right {
    Rerun(Rerun),
    Stated(Question),
}

impl<'a> Mix<'a> {
    pub fn new(workload: &'a Workload, options: &Options) -> Result<Mix<'a>> {
        let scenarios = workload.traffic().map(|(capture, scenario)| Class {
            name: format!("{}.{}", capture.name, scenario.name),
            group: match () {
                _ if capture.is_added => ADDED,
                _ if scenario.speedup == Some(EVERYDAY_SPEEDUP) => "everyday",
                _ if scenario.name == EVERY_TERM => "every_term",
                _ => "others",
            },
            weight: scenario.weight.into(),
            capture,
            topic: Topic::Scenario(scenario),
        });
        let question_count: usize = workload.captures.iter().map(|capture| capture.questions.len()).sum();
        let questions = workload.captures.iter().flat_map(|capture| {
            capture.questions.iter().map(move |question| Class {
                name: format!("{}.{}", capture.name, question.name),
                group: if capture.is_added { ADDED } else { "why_not" },
                weight: f64::from(Workload::QUESTIONS_WEIGHT) / question_count as f64,
                capture,
                topic: Topic::Question(question),
            })
        });
        let named = |class: &Class| options.only.iter().any(|only| class.name.contains(only) || class.group == only);
        let classes: Vec<_> =
            scenarios.chain(questions).filter(|class| options.only.is_empty() || named(class)).collect();
        let weights =
            WeightedIndex::new(classes.iter().map(|class| class.weight)).context("no class has such a name")?;
        Ok(Mix { classes, weights, generator: options.generator, copies: options.copies })
    }

    pub fn draw(&self, rng: &mut impl Rng) -> Request {
        let Class { name, group, capture, topic, .. } = &self.classes[self.weights.sample(rng)];
        let copy = copy_name(&capture.name, if capture.is_added { 0 } else { rng.random_range(0..self.copies) });
        let (sql, right) = match topic {
            Topic::Scenario(scenario) => {
                let statements = scenario.draw(&self.generator, rng);
                (Capture::what_if(&copy, &statements), Right::Rerun(capture.rerun(&statements)))
            }
            Topic::Question(question) => (question.ask(&copy), Right::Stated((*question).clone())),
        };
        Request { class: name.clone(), group, sql, right }
    }
}

impl Request {
    /// What the answer should have been, if it was something else.
    pub fn contradiction(
        &self,
        answer: &Answer,
        workload: &Workload,
        connection: &mut Connection,
    ) -> Result<Option<String>> {
        match &self.right {
            Right::Rerun(rerun) => {
                let expected = connection.execute(&rerun.as_query(workload))?;
                Ok((!answer.equals(&expected, false)).then(|| expected.to_string()))
            }
            Right::Stated(question) => {
                ensure!(
                    answer.names.starts_with(&["verdict".into(), "operators".into()]),
                    "not an explanation:\n{answer}"
                );
                let mut found = BTreeSet::new();
                for operators in answer.rows.iter().filter_map(|row| row[1].as_deref()) {
                    found.insert(serde_json::from_str::<BTreeSet<String>>(operators)?);
                }
                found.remove(&BTreeSet::new());
                let stated = question.minimal.iter().map(|operators| operators.iter().cloned().collect()).collect();
                let right = answer.scalar() == Some(&question.expect) && found == stated;
                Ok((!right).then(|| format!("{} {:?}", question.expect, question.minimal)))
            }
        }
    }
}
