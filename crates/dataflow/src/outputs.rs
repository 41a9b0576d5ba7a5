//! A plan with several outputs, each of which is stored.
//!
//! A capture has several queries over the same tables: its terms, its variables, and what `WHY NOT` needs. They are
//! planned together, so that work which they have in common is done once:
//!
//! - Outputs that are the same but for their columns' numbers are stored once.
//! - One that [subsumes](algebra::subsume) another is run with it as one plan, and shares its segments.
//! - Small outputs that stream the same table as a large one are fed by its scan (`shared_scan`).
//!
//! Work that is shared may fail for the sake of one output. The others are then run by themselves.

use algebra::{Fresh, Goal, Plan, Source, Subsumption, subsume};
use exact::{Code, Error, Result};
use fallback::Fallback;
use futures::{StreamExt, TryStreamExt, stream};
use term_executor::Layout;

use crate::input::Inputs;
use crate::node::Dataflow;
use crate::shared_scan::largest_table;
use crate::store::{Materialized, Sink, Stored, Storing};

/// So many scans run side by side, so that the nodes can work on one while another waits for its copies.
const SCANS_AT_ONCE: usize = 3;

/// One output of a plan.
#[derive(Clone)]
pub struct Output {
    /// Optimised, and without `Vary` or parameters.
    pub plan: Plan,
    /// How its segments are laid out.
    pub layout: Layout,
    /// Unless its rows lie in shards by one of the columns at these positions, they are moved by the first.
    pub homes: Vec<usize>,
    /// Whether its rows are likely to be few, and had best be readable by any node. Otherwise they stay in their shards.
    pub replicated: bool,
    /// With more rows than this it ends in `Code::DECLINED`.
    pub rows_max: u64,
    /// Whether it is likely to have an earlier output's rows among its own.
    pub may_subsume: bool,
}

/// A plan that is run, and the outputs that it serves.
struct Task {
    plan: Plan,
    sink: Sink,
    replicated: bool,
    serves: Serves,
}

/// Outputs are named by their places.
enum Serves {
    One(usize),
    Both { narrow: usize, wide: usize, positions: Vec<usize>, finer_keys: Vec<usize> },
}

impl Dataflow {
    /// Stores each output's rows, in bounded memory. An error that concerns only one output is given in its place.
    pub async fn store(&self, outputs: &[Output], inputs: &Inputs, storing: &Storing) -> Result<Vec<Result<Stored>>> {
        let normalised = Vec::from_iter(outputs.iter().map(|output| output.plan.renumbered(&mut Fresh::default())));
        let is_twin = |a: usize, b: usize| normalised[a] == normalised[b] && outputs[a].rows_max == outputs[b].rows_max;
        let original = |place: usize| (0..place).find(|earlier| is_twin(*earlier, place)).unwrap_or(place);
        let originals = Vec::from_iter((0..outputs.len()).filter(|place| original(*place) == *place));

        let mut scans = self.scans(tasks(outputs, &originals), inputs);
        scans.sort_by_cached_key(|tasks| std::cmp::Reverse(rows_read(&tasks[0].plan, inputs)));
        // The largest scan stands for all in the progress.
        let silent = Storing { progress: None, ..storing.clone() };
        let mut running = vec![];
        for (nth, tasks) in scans.iter().enumerate() {
            running.push(self.run_scan(tasks, outputs, inputs, if nth == 0 { storing } else { &silent }));
        }
        let done: Vec<Vec<_>> = stream::iter(running).buffer_unordered(SCANS_AT_ONCE).try_collect().await?;
        let done = done.concat();

        let mut stored: Vec<Result<Stored>> = vec![];
        for (place, output) in outputs.iter().enumerate() {
            stored.push(match done.iter().find(|(served, _)| *served == place) {
                Some((_, outcome)) => outcome.clone(),
                None if original(place) < place => stored[original(place)].clone(),
                None => own_outcome(self.store_one(output, inputs, &silent).await)?,
            });
        }
        Ok(stored)
    }

    /// Stores one output's rows, in bounded memory.
    pub async fn store_one(&self, output: &Output, inputs: &Inputs, storing: &Storing) -> Result<Stored> {
        let store = async |goal| self.materialize(&[(&output.plan, &output.sink())], goal, inputs, storing).await;
        let mut materialized = match store(if output.replicated { Goal::Merge } else { Goal::Store }).await {
            // The rows were not few after all.
            Err(error) if output.replicated && Fallback::Unmerged.follows(&error) => store(Goal::Store).await?,
            materialized => materialized?,
        };
        Ok(materialized.remove(0).all())
    }

    /// The tasks in groups that share a scan. Only the first of a group is large, or their memory would add up.
    fn scans(&self, mut tasks: Vec<Task>, inputs: &Inputs) -> Vec<Vec<Task>> {
        tasks.sort_by_key(|task| task.replicated);
        let mut scans: Vec<(Option<Source>, Vec<Task>)> = vec![];
        for task in tasks {
            // An error shows again when the task is run.
            let last =
                self.stage(task.plan.clone(), inputs, Goal::Store).ok().and_then(|mut staged| staged.stages.pop());
            let table = last.and_then(|last| largest_table(&last.plan, inputs).cloned());
            match scans.iter_mut().find(|(shared, _)| table.is_some() && *shared == table) {
                Some((_, tasks)) if task.replicated => tasks.push(task),
                _ => scans.push((table.filter(|_| !task.replicated), vec![task])),
            }
        }
        scans.into_iter().map(|(_, tasks)| tasks).collect()
    }

    /// What came of the outputs that the tasks serve. Those that are missing have to be run by themselves.
    async fn run_scan(
        &self,
        tasks: &[Task],
        outputs: &[Output],
        inputs: &Inputs,
        storing: &Storing,
    ) -> Result<Vec<(usize, Result<Stored>)>> {
        if let [Task { serves: Serves::One(place), .. }] = tasks {
            return Ok(vec![(*place, own_outcome(self.store_one(&outputs[*place], inputs, storing).await)?)]);
        }
        let goal = if tasks[0].replicated { Goal::Merge } else { Goal::Store };
        let plans = Vec::from_iter(tasks.iter().map(|task| (&task.plan, &task.sink)));
        tracing::debug!(plans = plans.len(), "sharing a scan");
        let materialized = own_outcome(self.materialize(&plans, goal, inputs, storing).await)?.unwrap_or_default();
        let served = tasks.iter().zip(materialized).flat_map(|(task, rows)| task.serves.stored(&rows, outputs));
        Ok(served.map(|(place, stored)| (place, Ok(stored))).collect())
    }
}

impl Output {
    fn sink(&self) -> Sink {
        Sink { layout: self.layout.clone(), homes: self.homes.clone(), like: None, rest: None, rows_max: self.rows_max }
    }
}

impl Serves {
    fn stored(&self, rows: &Materialized, outputs: &[Output]) -> Vec<(usize, Stored)> {
        match self {
            Serves::One(place) => vec![(*place, rows.all())],
            Serves::Both { narrow, wide, positions, finer_keys } => {
                let chosen = rows.chosen();
                // The narrow output is better run by itself if the wide one's keys have kept its terms apart.
                let has_folded = finer_keys.iter().all(|key| chosen.relation.statistics.columns[*key].distinct <= 1);
                let own = Vec::from_iter(0..outputs[*narrow].plan.columns().len());
                let narrow = has_folded.then(|| (*narrow, chosen.select(&own)));
                narrow.into_iter().chain([(*wide, rows.all().select(positions))]).collect()
            }
        }
    }
}

/// A task for each of the outputs at these places, or for each pair of which one subsumes the other.
fn tasks(outputs: &[Output], places: &[usize]) -> Vec<Task> {
    let mut tasks: Vec<Task> = vec![];
    for &place in places {
        let output = &outputs[place];
        let with_earlier = |(at, task): (usize, &Task)| {
            let Serves::One(narrow) = task.serves else { return None };
            (output.may_subsume && !outputs[narrow].may_subsume).then_some(())?;
            let Subsumption { plan, positions, finer_keys } = subsume(&task.plan, &output.plan)?;
            let rest = Some(output.layout.moved_to(&positions));
            let sink = Sink { rest, rows_max: task.sink.rows_max.max(output.rows_max), ..task.sink.clone() };
            let serves = Serves::Both { narrow, wide: place, positions, finer_keys };
            Some((at, Task { plan, sink, replicated: task.replicated && output.replicated, serves }))
        };
        match tasks.iter().enumerate().find_map(with_earlier) {
            Some((at, both)) => tasks[at] = both,
            None => {
                let Output { plan, replicated, .. } = output.clone();
                tasks.push(Task { plan, sink: output.sink(), replicated, serves: Serves::One(place) });
            }
        }
    }
    tasks
}

fn rows_read(plan: &Plan, inputs: &Inputs) -> u64 {
    plan.sources().iter().filter_map(|source| inputs.get(source)).map(|input| input.rows()).sum()
}

/// Sets apart the errors that come of what is computed from those that would stop any output.
fn own_outcome<T>(outcome: Result<T>) -> Result<Result<T>> {
    let is_own = |error: &Error| {
        error.code.may_depend_on_rows()
            || [Code::DECLINED, Code::OVER_BUDGET, Code::OUT_OF_MEMORY].contains(&error.code)
    };
    match outcome {
        Err(error) if !is_own(&error) => Err(error),
        outcome => Ok(outcome),
    }
}
