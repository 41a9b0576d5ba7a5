//! Running the plans by which one table of terms is updated.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use algebra::{Distribution, Plan, Source, Sources};
use dataflow::{Dataflow, Held, Input, Inputs, executor_for, positions_read, statistics};
use exact::{Column, Error, Result, Type, Value, Vector};
use futures::TryStreamExt;
use futures::future::BoxFuture;
use futures::future::try_join;
use itertools::Itertools;
use provenance::{Changed, Rows};
use tables::{Difference, File, FileNumber, Places, Relation};
use term_executor::Batch;

use super::declined;
use super::excerpts::Excerpt;
use crate::stored::rows_of;

/// No more changed rows than this pass through the coordinator at once.
const ROWS_MAX: u64 = 4 << 20;
/// Of the larger part of a change, no more than so many times the other part is netted.
const LOPSIDED: u64 = 8;
/// A sample has one shard in so many, and at most so many.
const SAMPLED_ONE_IN: u32 = 12;
const SAMPLED_MAX: u32 = 16;

/// A source as it is now, and how it came to be so if it has changed.
#[derive(Clone)]
pub(super) struct Current {
    pub rows: Input,
    pub difference: Option<Difference>,
}

pub(super) struct Editor<'a> {
    pub dataflow: &'a Dataflow,
    pub inputs: Inputs,
    /// The positions that the query reads of its sources, and so of their parts.
    pub read: BTreeMap<Source, BTreeSet<usize>>,
    pub excerpts: Vec<Excerpt>,
    is_for_one_shard: bool,
    sources: Sources,
    changes: BTreeMap<Source, Changed>,
    /// The stored terms that have been taken out, and those that are left.
    parts: Option<[Relation; 2]>,
}

impl<'a> Editor<'a> {
    /// For plans that read what this query does.
    pub fn new(dataflow: &'a Dataflow, query: &Plan, all: &BTreeMap<Source, Current>) -> Editor<'a> {
        let inputs = Inputs::from_iter(query.sources().into_iter().map(|it| (it.clone(), all[&it].rows.clone())));
        let (sources, (changes, read, excerpts)) = (statistics(&inputs), Default::default());
        let mut editor =
            Editor { dataflow, sources, inputs, changes, read, excerpts, is_for_one_shard: false, parts: None };
        for source in query.sources() {
            let read = positions_read(query, &source);
            if let Some(Difference { before, kept, removed, added }) = all[&source].difference.clone() {
                let [before, kept, removed, added] =
                    [before, kept, removed, added].map(|part| editor.add(Input::Staged(part)));
                editor.read.extend([&before, &kept, &removed, &added].map(|part| (part.clone(), read.clone())));
                editor.changes.insert(source.clone(), Changed { before, kept, removed, added });
            }
            editor.read.insert(source, read);
        }
        editor
    }

    /// For updating these terms.
    pub fn of(self, stored: &Relation) -> Editor<'a> {
        Editor { parts: Some([stored.with_files(vec![]), stored.clone()]), ..self }
    }

    /// For sources that are [only a shard](Relation::only_shard), whose plans all run here.
    pub fn for_one_shard(self) -> Editor<'a> {
        Editor { is_for_one_shard: true, ..self }
    }

    pub async fn collect(&self, plan: Plan, inputs: &Inputs) -> Result<Held> {
        if self.is_for_one_shard {
            return self.dataflow.run_here(plan, inputs).await;
        }
        let (began, inputs) = (Instant::now(), self.dataflow.needed_by(&plan, inputs).await?);
        let (executor, mut held) = (executor_for(&plan, &inputs), self.dataflow.node.transit.hold());
        let mut batches = self.dataflow.run(plan, inputs, executor).await?.batches;
        while let Some(batch) = batches.try_next().await? {
            held.push(batch)?;
            if held.rows() > ROWS_MAX {
                return declined(format!("the changes take out more than {ROWS_MAX} terms"));
            }
        }
        tracing::debug!(rows = held.rows(), took = ?began.elapsed(), "followed a change");
        Ok(held)
    }

    /// These columns of all its rows, and then their places.
    async fn numbered(&self, part: &Relation, positions: &BTreeSet<usize>) -> Result<Rows> {
        let (numbered, width, source) = (part.with_file_numbers(), part.types.len(), Source::Terms(0));
        let column = |at: usize| (at, Column { id: at as u32, ty: numbered.types[at] });
        let columns = positions.iter().copied().chain([width, width + 1]).map(column).collect();
        let scan = Plan::Scan { source: source.clone(), columns };
        let held = self.collect(scan.clone(), &[(source, Input::Staged(Arc::new(numbered)))].into()).await?;
        Ok(rows_of(&held, &scan.columns()))
    }

    /// How a plan's rows lie, if each shard can make its own, and could before its sources changed. A table that was emptied has
    /// forgotten its split keys, whose rows lay in any shard. A lake's rows are dealt to the shards anew for each snapshot.
    pub fn local_distribution(&self, plan: &Plan) -> Option<Distribution> {
        let mut inputs = Inputs::new();
        for source in plan.sources() {
            let mut input = self.inputs[&source].clone();
            if let Some(now) = input.relation() {
                now.external.is_none().then_some(())?;
                let before = self.changes.get(&source).map(|changed| &self.sources[&changed.before].distribution);
                if let Some(before) = before.filter(|before| **before != now.statistics.distribution) {
                    input = Input::Staged(Arc::new(now.also_placed_as(before)?));
                }
            }
            inputs.insert(source, input);
        }
        self.dataflow.local_distribution(plan, &inputs)
    }

    /// Those of them that were taken out, and those that are left.
    pub fn parts(&mut self) -> &mut [Relation; 2] {
        self.parts.as_mut().expect("it has been given terms to update")
    }

    fn add(&mut self, input: Input) -> Source {
        let source = Source::Terms(u32::MAX - self.inputs.len() as u32);
        let mut one = Inputs::from([(source.clone(), input)]);
        self.sources.append(&mut statistics(&one));
        self.inputs.append(&mut one);
        source
    }

    /// The same difference, but that rows which are both removed and added in one shard, as far as these columns can tell, are kept.
    /// It looks at no more than `limit` rows of either part.
    pub async fn net(&self, difference: Difference, positions: &BTreeSet<usize>, limit: u64) -> Result<Difference> {
        let rows_max = LOPSIDED * difference.counts().into_iter().min().expect("there are two");
        let [removed, added] =
            [&difference.removed, &difference.added].map(|part| smallest_files(part, rows_max.min(limit)));
        if removed[0].statistics.rows.min(added[0].statistics.rows) == 0 {
            return Ok(difference);
        }
        let sides: [Rows; 2] =
            try_join(self.numbered(&removed[0], positions), self.numbered(&added[0], positions)).await?.into();
        let mut keys = keys::numbering::Keys::new(sides[0].count + sides[1].count);
        for (old, new) in sides[0].columns.iter().zip(&sides[1].columns).take(positions.len()) {
            keys.push_vector(&Vector::concat(&[old.clone(), new.clone()], old.ty));
        }
        let shard =
            |file: Value| Value::Int(FileNumber(file.digits().expect("it is an integer") as i64).shard().into());
        let shards = Vec::from_iter(sides.iter().flat_map(|side| side.columns[positions.len()].values()).map(shard));
        keys.push_vector(&Vector::from_values(&shards, Type::Int8));
        let numbered = keys.number();
        let (ids, mut gains) = (numbered.ids.split_at(sides[0].count), vec![0_i64; numbered.firsts.len()]);
        ids.0.iter().for_each(|id| gains[*id as usize] -= 1);
        ids.1.iter().for_each(|id| gains[*id as usize] += 1);
        let mut unpaired = |side: &Rows, ids: &[u32], sign: i64| {
            let is_unpaired = |row: &u32| {
                let gain = &mut gains[ids[*row as usize] as usize];
                (gain.signum() == sign).then(|| *gain -= sign).is_some()
            };
            places_of(&side.take(&Vec::from_iter((0..ids.len() as u32).filter(is_unpaired))))
        };
        let [lost, _] = removed[0].parted(&unpaired(&sides[0], ids.0, -1));
        let [gained, paired] = added[0].parted(&unpaired(&sides[1], ids.1, 1));
        let [kept, removed, added] =
            [difference.kept.rejoined(&paired), removed[1].rejoined(&lost), added[1].rejoined(&gained)].map(Arc::new);
        Ok(Difference { kept, removed, added, ..difference })
    }
}

impl provenance::Editor for Editor<'_> {
    fn sources(&self) -> &Sources {
        &self.sources
    }

    fn nodes(&self) -> Option<u64> {
        (!self.is_for_one_shard).then(|| self.dataflow.cluster.node_count() as u64)
    }

    fn changed(&self, source: &Source) -> Option<&Changed> {
        self.changes.get(source)
    }

    fn run(&mut self, plan: Plan) -> BoxFuture<'_, Result<Rows>> {
        Box::pin(async move {
            let (inputs, columns) = (self.inputs_for(&plan).await?, plan.columns());
            let held = self.collect(plan, &inputs).await?;
            Ok(rows_of(&held, &columns))
        })
    }

    fn some_of(&mut self, mut plan: Plan) -> BoxFuture<'_, Result<Option<Plan>>> {
        Box::pin(async move {
            if self.local_distribution(&plan).is_none() {
                return Ok(None);
            }
            let count = self.dataflow.cluster.shard_count();
            let shards =
                BTreeSet::from_iter((0..count).rev().take(SAMPLED_MAX.min(count.div_ceil(SAMPLED_ONE_IN)) as usize));
            for source in plan.sources() {
                let Some(all) = self.inputs[&source].relation().filter(|it| !it.is_replicated()).cloned() else {
                    continue;
                };
                let some = self.dataflow.loosened_in(vec![all], shards.clone()).await?.remove(0);
                let some = self.add(Input::Staged(Arc::new(some)));
                plan.walk_mut(&mut |operator| match operator {
                    Plan::Scan { source: own, .. } if *own == source => *own = some.clone(),
                    _ => {}
                });
            }
            Ok(Some(plan))
        })
    }

    fn hold(&mut self, rows: Rows) -> Result<Source> {
        let mut held = self.dataflow.node.transit.hold();
        held.push(Batch { rows: rows.count, columns: rows.columns })?;
        Ok(self.add(Input::Rows(Arc::new(held))))
    }

    fn left(&mut self) -> Source {
        let numbered = self.parts()[1].with_file_numbers();
        self.add(Input::Staged(Arc::new(numbered)))
    }

    fn take(&mut self, places: Option<&Rows>) -> Source {
        let [all_taken, left] = self.parts();
        let taken;
        [taken, *left] = match places {
            Some(places) => left.parted(&places_of(places)),
            None => [left.clone(), left.with_files(vec![])],
        };
        *all_taken = all_taken.rejoined(&taken);
        self.add(Input::Staged(Arc::new(taken)))
    }
}

/// As many of the smallest files as have so many rows, and the others.
fn smallest_files(part: &Relation, rows_max: u64) -> [Relation; 2] {
    let mut rows = 0;
    let (small, others): (Vec<_>, Vec<_>) =
        part.loose_files().iter().cloned().sorted_by_key(|file| file.rows).partition(|file| {
            rows += file.rows;
            rows <= rows_max
        });
    [small, others].map(|files| part.with_files(files.into_iter().sorted_by(File::compare_groups).collect()))
}

/// By their last two columns.
fn places_of(rows: &Rows) -> Places {
    let ([.., files, rows], mut places) = (&rows.columns[..], Places::default()) else {
        unreachable!("they are numbered")
    };
    places.extend(files, rows);
    places
}

/// These plans are pieced together from copies of one query. Two columns with one number could give wrong terms silently.
pub(super) fn check_columns(plan: &Plan) -> Result<()> {
    tracing::trace!(%plan, "following a change");
    let mut numbers = vec![];
    plan.walk(&mut |operator| numbers.extend(operator.defines().into_iter().map(|column| column.id)));
    match numbers.into_iter().duplicates().next() {
        Some(number) => Err(Error::internal(format!("a refresh's plan defines #{number} twice"))),
        None => Ok(()),
    }
}
