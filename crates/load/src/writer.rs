//! From one shard's rows to a table's files.

use std::collections::HashMap;
use std::sync::Arc;

use algebra::Thresholds;
use cluster::{Cluster, Place, WriteId};
use dataflow::{Dataflow, Staging};
use exact::{Code, Error, Expr, Result, Type, Value, Vector};
use itertools::Itertools;
use tables::{ColumnBounds, File, NewFiles, from_cluster};
use term_executor::{Batch, Summary};

use crate::allowance::Allowance;
use crate::segment;

/// Ten years of days. More is a sign of a column that was never meant for this.
pub(crate) const MAX_PARTITIONS_AT_ONCE: usize = 4000;

/// Encodes rows, takes their statistics and stages them. For use where a thread may be kept busy.
pub(crate) struct FileWriter {
    staging: Staging,
    partition_by: Option<Expr>,
    /// Of each file so far: its partition, its bounds and its decoded bytes.
    described: Vec<(Value, Arc<[ColumnBounds]>, u64)>,
    summary: Summary,
    thresholds: Thresholds,
    allowance: Option<Allowance>,
    cluster: Cluster,
}

impl FileWriter {
    pub fn new(dataflow: Dataflow, write: WriteId, partition_by: Option<Expr>) -> FileWriter {
        let thresholds = dataflow.thresholds;
        let cluster = dataflow.cluster.clone();
        let staging = Staging::new(dataflow, write);
        FileWriter {
            staging,
            partition_by,
            described: vec![],
            summary: Summary::default(),
            thresholds,
            allowance: None,
            cluster,
        }
    }

    /// Has it refuse the files that go beyond this.
    pub fn within(self, allowance: Option<Allowance>) -> FileWriter {
        FileWriter { allowance, ..self }
    }

    /// Makes a file for each partition that the rows are in.
    pub async fn push(&mut self, place: Place, batches: Vec<Batch>) -> Result<()> {
        let Some(partition_by) = &self.partition_by else { return self.push_file(place, Value::Null, batches).await };
        for (partition, batches) in partitioned(batches, partition_by)? {
            self.push_file(place, partition, batches).await?;
        }
        Ok(())
    }

    /// Makes one file, of rows that are known to be in this partition.
    pub async fn push_file(&mut self, place: Place, partition: Value, batches: Vec<Batch>) -> Result<()> {
        let mut summary = Summary::default();
        batches.iter().for_each(|batch| summary.observe(batch));
        let decoded_bytes = batches.iter().map(Batch::size_bytes).sum::<usize>() as u64;
        let content = segment::encode(batches, self.thresholds)?;
        if let Some(allowance) = &self.allowance {
            allowance.charge(&self.cluster, content.len() as u64).await?;
        }
        self.staging.push(place, &content, summary.rows).await?;
        self.described.push((partition, ColumnBounds::of(&summary), decoded_bytes));
        self.summary.merge(&summary);
        Ok(())
    }

    /// Returns when all files have their copies.
    pub async fn finish(self) -> Result<NewFiles> {
        let written = self.staging.finish(self.summary).await?;
        let files = written.files().zip(self.described).map(|(file, (partition, columns, bytes))| File {
            partition,
            columns,
            has_own_bounds: true,
            decoded_bytes: Some(bytes),
            ..file
        });
        Ok(NewFiles { files: files.collect(), staged: written.staged(), summary: written.summary, split: vec![] })
    }
}

/// The rows of each partition, in their order.
fn partitioned(batches: Vec<Batch>, partition_by: &Expr) -> Result<Vec<(Value, Vec<Batch>)>> {
    let mut partitions = HashMap::<Value, Vec<Batch>>::new();
    for batch in batches {
        let values = partition_by.evaluate(batch.rows, &|column| batch.columns[column.id as usize].clone())?;
        for (partition, rows) in (0..batch.rows as u32).into_group_map_by(|row| values.value(*row as usize)) {
            let columns = batch.columns.iter().map(|column| column.take(&rows)).collect();
            partitions.entry(partition).or_default().push(Batch { rows: rows.len(), columns });
        }
        if partitions.len() > MAX_PARTITIONS_AT_ONCE {
            let message = format!("the rows fall into more than {MAX_PARTITIONS_AT_ONCE} partitions");
            return Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint("Partition the table more coarsely."));
        }
    }
    Ok(partitions.into_iter().collect())
}

/// A whole file, yet to be decoded.
pub(crate) struct FileContent {
    file: File,
    content: bytes::Bytes,
}

impl FileContent {
    pub async fn read(dataflow: &Dataflow, file: &File) -> Result<FileContent> {
        Ok(FileContent {
            file: file.clone(),
            content: dataflow.cluster.read(&file.segment).await.map_err(from_cluster)?,
        })
    }

    /// Its rows, with all of the table's columns.
    pub fn decode(self, types: &[Type]) -> Result<Vec<Batch>> {
        let (stored, added) = types.split_at(types.len() - self.file.constants.len());
        let mut batches = segment::decode(self.content, stored)?;
        let mut end = 0;
        for Batch { rows, columns } in &mut batches {
            let start = end;
            end += *rows;
            if !self.file.mask.is_empty() {
                let live = self.file.mask.others(start..end).into_iter().flatten();
                let live = Vec::from_iter(live.map(|row| (row - start) as u32));
                (*rows, *columns) = (live.len(), columns.iter().map(|column| column.take(&live)).collect());
            }
            columns.extend(
                self.file.constants.iter().zip(added).map(|(value, ty)| Vector::constant(value.clone(), *ty, *rows)),
            );
        }
        Ok(batches)
    }
}
