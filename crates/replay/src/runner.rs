//! Runs the evaluator's plans whole, over the terms of all shards.

use std::collections::HashMap;
use std::future::ready;
use std::sync::Arc;

use algebra::{Distribution, Plan, Source, Statistics, Thresholds};
use exact::{Error, Result, Vector};
use futures::FutureExt;
use futures::future::BoxFuture;
use provenance::{Keeping, Purpose, Rows};
use term_executor::{Batch, Inputs, Limits, Outcome, Part, Summary, Terms};

use crate::Segment;

pub struct Runner {
    /// Of the capture's own tables of terms, by their numbers.
    statistics: Vec<Statistics>,
    inputs: Inputs,
    /// By their plans' texts.
    baselines: HashMap<String, Option<(Batch, Statistics)>>,
    samples: HashMap<(u32, u64), Arc<Rows>>,
}

impl Runner {
    pub fn new(tables: Vec<(Statistics, Vec<Segment>)>) -> Result<Runner> {
        let (statistics, segments): (Vec<_>, Vec<_>) = tables.into_iter().unzip();
        let open = |(bytes, positions): Segment| Ok(Part::Terms(Terms::open(bytes)?.select(positions)));
        let input = |(id, segments): (u32, Vec<Segment>)| {
            Ok((Source::Terms(id), segments.into_iter().map(open).collect::<Result<_>>()?))
        };
        let inputs = (0..).zip(segments).map(input).collect::<Result<_>>()?;
        Ok(Runner { statistics, inputs, baselines: HashMap::new(), samples: HashMap::new() })
    }

    pub fn rows(&self, plan: &Plan) -> Result<Rows> {
        let limits = Limits { memory_bytes: usize::MAX, thresholds: Thresholds::FULL };
        match term_executor::run(plan, &self.inputs, limits)? {
            Outcome::Answered(answer) => Ok(Rows { count: answer.batch.rows, columns: answer.batch.columns }),
            Outcome::Declined(_) => Err(Error::unsupported("a replay that needs the table executor")),
        }
    }

    fn baseline(&mut self, id: u32, plan: &Plan, rows_max: u64) -> Result<Option<Statistics>> {
        let key = format!("{plan:?}");
        if !self.baselines.contains_key(&key) {
            let Rows { count, columns } = self.rows(plan)?;
            let (batch, mut summary) = (Batch { rows: count, columns }, Summary::default());
            summary.observe(&batch);
            let rows = count as u64;
            let statistics = Statistics { rows, distribution: Distribution::Replicated, columns: summary.columns() };
            self.baselines.insert(key.clone(), (rows <= rows_max).then_some((batch, statistics)));
        }
        let Some((batch, statistics)) = self.baselines[&key].clone() else { return Ok(None) };
        self.inputs.insert(Source::Terms(id), vec![Part::Rows(batch)]);
        Ok(Some(statistics))
    }

    fn sampled(&mut self, id: u32, rows: u64) -> Result<Arc<Rows>> {
        if let Some(sample) = self.samples.get(&(id, rows)) {
            return Ok(sample.clone());
        }
        let table = &self.statistics[id as usize];
        let one_in = table.rows.div_ceil(rows.max(1)).max(1) as usize;
        let mut batches = vec![];
        for part in &self.inputs[&Source::Terms(id)] {
            let Part::Terms(terms) = part else { unreachable!("only stored terms are sampled") };
            batches.push(terms.sample(table.columns.len(), one_in)?);
        }
        let column = |(place, first): (usize, &Vector)| {
            Vector::concat(&Vec::from_iter(batches.iter().map(|batch| batch.columns[place].clone())), first.ty)
        };
        let columns = batches.iter().take(1).flat_map(|first| first.columns.iter().enumerate()).map(column).collect();
        let sample = Arc::new(Rows { count: batches.iter().map(|batch| batch.rows).sum(), columns });
        self.samples.insert((id, rows), sample.clone());
        Ok(sample)
    }
}

impl provenance::Runner for Runner {
    fn run(&mut self, plan: Plan, rows_max: u64, _: Purpose, _: bool) -> BoxFuture<'_, Result<Option<Rows>>> {
        ready(self.rows(&plan).map(|rows| (rows.count as u64 <= rows_max).then_some(rows))).boxed()
    }

    fn hold(&mut self, id: u32, Rows { count, columns }: Rows) -> Result<()> {
        self.inputs.insert(Source::Terms(id), vec![Part::Rows(Batch { rows: count, columns })]);
        Ok(())
    }

    fn keep(&mut self, id: u32, plan: Plan, rows_max: u64, _: Keeping) -> BoxFuture<'_, Result<Option<Statistics>>> {
        ready(self.baseline(id, &plan, rows_max)).boxed()
    }

    fn sample(&mut self, id: u32, rows: u64) -> BoxFuture<'_, Result<Arc<Rows>>> {
        ready(self.sampled(id, rows)).boxed()
    }

    fn may_have_null(&self, id: u32, position: usize) -> bool {
        self.statistics.get(id as usize).is_none_or(|table| table.columns[position].nullable)
    }

    fn as_asked(&self, _: &Plan) -> Result<Option<Plan>> {
        Ok(None)
    }
}
