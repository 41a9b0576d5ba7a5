//! Questions in `FROM`, each asked at its [`Place`].
//!
//! A question's text does not decide its rows. The same text gives others after other statements, at another point of a sweep, and
//! for another capture. So whoever reads a question asks it, and rows are kept only by all of that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dataflow::Input;
use exact::{Result, ZoneRules};
use futures::FutureExt;
use futures::future::BoxFuture;
use language::{Coordinate, Step, StepId, Table, WhatIf};
use parking_lot::Mutex;
use tables::Id;
use tokio::sync::OnceCell;

use crate::{Call, ResultShape, Scope};

/// Larger rows are kept only while a database takes its statements in, or for the points of an exploration.
const SMALL_BYTES: usize = 1 << 20;
/// An exploration keeps such rows for further captures while all fit in this share of the memory for results.
const KEPT_SHARE: usize = 4;

/// Where a question, or a call of `why_not` or `trace`, is read. The call that it is asked with has the point and the captures.
pub struct Place {
    /// By which the scope knows its text.
    pub name: String,
    /// The statements that come before it.
    pub earlier: WhatIf,
    /// The statement of a scenario that reads it, if one does.
    pub step: Option<Arc<Step>>,
}

/// A question's rows at one place, in memory.
#[derive(Clone)]
pub struct Answered {
    pub table: Table,
    pub rows: Input,
    pub shape: ResultShape,
}

/// Runs a question as a statement of its own.
pub type Ask = Arc<dyn Fn(Call, Place) -> BoxFuture<'static, Result<Answered>> + Send + Sync>;

/// The rows of the questions that scenarios' statements have read, with the time zones that went into them.
#[derive(Default)]
pub struct Kept(Mutex<BTreeMap<Context, Arc<Once>>>);

impl Kept {
    /// What is added to it does not outlast it.
    pub fn starting_with(outer: Option<&Kept>) -> Arc<Kept> {
        Arc::new(Kept(Mutex::new(outer.map(|outer| outer.0.lock().clone()).unwrap_or_default())))
    }
}

type Once = OnceCell<(Answered, ZoneRules)>;

fn size_bytes(rows: &Once) -> usize {
    match rows.get() {
        Some((Answered { rows: Input::Rows(held), .. }, _)) => held.batches().iter().map(|it| it.size_bytes()).sum(),
        _ => 0,
    }
}

/// All that decides the rows of a statement's question.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Context {
    name: String,
    /// The earlier statements and then its own, each with its inputs spelled out, since `1.0` is not `1.00` here.
    steps: Vec<(StepId, String)>,
    /// How many of the earlier ones are [as captured](Step::is_as_captured).
    as_captured: usize,
    captures: Vec<Id>,
}

/// The statements' questions that no input of an exploration reaches. Their rows serve all its points.
#[derive(Default)]
pub struct Steady {
    pub places: Vec<(StepId, String)>,
    pub kept: Kept,
}

impl Scope {
    /// Whether the name is that of a statement in `FROM`.
    pub fn is_asked(&self, name: &str) -> bool {
        language::Answer::is_call(name) && !self.answers.contains_key(name)
    }

    /// Whether an exploration asks what this name stands for at each of its points.
    pub fn is_asked_at_each_point(&self, name: &str) -> bool {
        language::Answer::is_question(name) || self.reaches.contains_key(name)
    }

    /// These names, and those that the statements of the calls among them read, at any depth.
    pub fn through_calls(&self, mut pending: BTreeSet<String>) -> BTreeSet<String> {
        let mut seen = BTreeSet::new();
        while let Some(name) = pending.pop_first() {
            let what_if = self.answers.get(&name).and_then(|(_, call)| call.what_if());
            if seen.insert(name)
                && let Some(what_if) = what_if
            {
                pending = what_if.names_read(pending);
            }
        }
        seen
    }

    /// The rows of the question at this place.
    pub async fn ask(&self, call: &Call, place: Place) -> Result<Answered> {
        let ask = self.ask.as_ref().expect("a running statement can ask its questions");
        let Some(step) = &place.step else { return ask(call.clone(), place).await };
        let is_here = |(id, name): &(StepId, String)| *id == step.id && *name == place.name;
        let (kept, point): (_, &[Coordinate]) = match &self.steady {
            Some(steady) if steady.places.iter().any(is_here) => (&steady.kept, &[]),
            _ => (&*call.kept, &call.point),
        };
        let spelled = |step: &Arc<Step>| (step.id, format!("{:?}", step.point(point)));
        let context = Context {
            name: place.name.clone(),
            steps: place.earlier.steps().iter().chain([step]).map(spelled).collect(),
            as_captured: place.earlier.steps().iter().filter(|step| step.is_as_captured).count(),
            captures: call.captures_around.iter().map(|found| found.entry.id).collect(),
        };
        let at_hand = call.taken_in.as_ref().and_then(|large| large.0.lock().get(&context).cloned());
        let once = at_hand.unwrap_or_else(|| kept.0.lock().entry(context.clone()).or_default().clone());
        let asking =
            || ZoneRules::consulted_during(ask(call.clone(), place)).map(|(rows, zones)| rows.map(|it| (it, zones)));
        let (rows, zones) = once.get_or_try_init(asking).await?;
        if size_bytes(&once) > SMALL_BYTES {
            let mut all = kept.0.lock();
            let is_a_further_copy = all.keys().any(|it| it.name == context.name && it.captures < context.captures);
            let bytes: usize = all.values().map(|rows| size_bytes(rows)).sum();
            if std::ptr::eq(kept, &*call.kept)
                || (is_a_further_copy && bytes > call.dataflow.node.transit.limit_bytes() / KEPT_SHARE)
            {
                all.remove(&context);
            }
            if let Some(large) = &call.taken_in {
                large.0.lock().insert(context, once.clone());
            }
        }
        ZoneRules::note(|rules| rules.with(zones));
        Ok(rows.clone())
    }
}
