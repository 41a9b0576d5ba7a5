//! From a stream of rows to files, and from those to a table's next version.

use std::sync::Arc;

use algebra::Distribution;
use cluster::{Place, WriteId};
use constraints::Draft;
use dataflow::Batches;
use exact::{Dates, Expr, Result, Type};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use statement::Call;
use tables::{Entry, NewFiles};

use crate::allowance::Allowance;
use crate::delivery::Delivery;
use crate::loader::{Loader, Share};
use crate::remarks::SharedRemarks;
use crate::route::{Routed, Router, dealt_to};
use crate::target::{Rules, Target};
use crate::writer::FileWriter;

/// Where a statement's rows are to go.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Load {
    pub write: WriteId,
    pub target: Arc<Target>,
    pub distribution: Distribution,
    partition_by: Option<Expr>,
    /// Only a temporary table has one, and only on its session's node.
    #[serde(skip)]
    allowance: Option<Allowance>,
}

impl Load {
    /// `positions` are those of the columns that the statement supplies.
    pub async fn begin(call: &Call, table: &Entry, positions: Vec<usize>) -> Result<Load> {
        let allowance = language::is_temporary(&table.table.name).then(|| Allowance::of(call));
        Ok(Load { allowance, ..Load::new(call.transaction.write_id(&table.table.name).await?, table, positions) })
    }

    /// The same under a write that is no transaction's.
    pub fn new(write: WriteId, table: &Entry, positions: Vec<usize>) -> Load {
        Load {
            write,
            target: Arc::new(Target {
                table: table.table.clone(),
                positions,
                rules: Rules::STRICT,
                remarks: SharedRemarks::default(),
            }),
            distribution: table.relations[0].statistics.distribution.clone(),
            partition_by: table.version().and_then(|version| version.partition_by.clone()),
            allowance: None,
        }
    }

    /// The same under these rules, for a reader whose remarks are its own.
    pub fn under(&self, rules: Rules) -> Load {
        let target = Target { rules, remarks: SharedRemarks::default(), ..Target::clone(&self.target) };
        Load { target: Arc::new(target), ..self.clone() }
    }

    /// The same with the defaults that a writer with these settings gets.
    pub fn with_defaults_under(mut self, dates: Dates) -> Result<Load> {
        for column in &mut Arc::make_mut(&mut self.target).table.columns {
            column.default = column.default_under(dates)?;
        }
        Ok(self)
    }

    /// The same for one attempt at some of its input.
    pub fn attempt(&self) -> Load {
        self.under(self.target.rules)
    }

    /// Of the table's columns.
    pub fn types(&self) -> Vec<Type> {
        self.target.table.columns.iter().map(|column| column.ty).collect()
    }

    /// The position of the column that decides a row's shard, if one does.
    pub fn key(&self) -> Option<usize> {
        match self.distribution {
            Distribution::Replicated => None,
            Distribution::Sharded { key, .. } => key,
        }
    }

    /// Makes the table's files.
    pub fn writer(&self, loader: &Loader) -> FileWriter {
        FileWriter::new(loader.dataflow.clone(), self.write, self.partition_by.clone()).within(self.allowance.clone())
    }

    /// Routes and stages rows, to be run as a job. `part` tells which of how many parts of a shared load they are.
    pub async fn absorb(self, loader: Loader, batches: Batches, part: Option<(u32, u32)>) -> Result<NewFiles> {
        let shards = loader.dataflow.cluster.shard_count();
        let router = match self.distribution.clone() {
            Distribution::Replicated => Router::new(None, vec![], 1, vec![0]),
            Distribution::Sharded { key, split } => Router::new(key, split, shards, dealt_to(part, shards)),
        };
        let mut routed = router.route(batches, Share::new(&loader.loads));
        let (mut writer, mut delivery, mut delivered) =
            (self.writer(&loader), Delivery::new(&self), NewFiles::default());
        let may_deliver = part.is_none() && self.allowance.is_none();
        loop {
            match routed.try_next().await?.expect("routed rows close with an end") {
                Routed::Rows(_, batches) if self.distribution == Distribution::Replicated => {
                    writer.push(Place::Replicated, batches).await?
                }
                Routed::Rows(shard, batches) if may_deliver && Delivery::is_for(&loader, &batches) => {
                    if delivery.add(shard, batches) {
                        delivered.append(delivery.send(&loader, &mut writer).await?);
                    }
                }
                Routed::Rows(shard, batches) => writer.push(Place::Shard(shard), batches).await?,
                Routed::End { split } => {
                    delivered.append(delivery.send(&loader, &mut writer).await?);
                    let mut all = writer.finish().await?;
                    all.append(delivered);
                    return Ok(NewFiles { split, ..all });
                }
            }
        }
    }
}

/// Adds the files to a table's next version. Gives the count of rows.
pub(crate) fn append(draft: &mut Draft, new: NewFiles) -> u64 {
    let rows = count_loaded(&new);
    draft.add(new);
    rows
}

/// The same for a statement that writes nothing else.
pub(crate) async fn append_alone(call: &Call, table: &Entry, new: NewFiles) -> Result<u64> {
    let mut draft = Draft::of(table);
    let rows = append(&mut draft, new);
    draft.check(call).await.map(|()| rows)
}

/// Tells the metrics of the files' rows, and gives their count.
pub(crate) fn count_loaded(new: &NewFiles) -> u64 {
    metrics::counter!("whatif_loaded_rows_total").increment(new.summary.rows);
    new.summary.rows
}
