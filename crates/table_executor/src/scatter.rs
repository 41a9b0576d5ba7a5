//! Rows on disk, split by the hash of their first columns so that each file has whole groups or partitions.

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::SchemaRef;
use datafusion::common::hash_utils::create_hashes;
use datafusion::error::DataFusionError;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::SpillManager;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, SpillMetrics};
use exact::Result;
use futures::{StreamExt, TryStreamExt};

use crate::failure::ours;
use crate::{Batches, batch, compact};

/// The files that one operator has open.
const FILES: usize = 16;

/// Takes the next rows of a file, or with `None` closes it and reads it back. DataFusion does not export the type
/// of an open spill file, so a closure holds it.
type File = Box<dyn FnMut(Option<&RecordBatch>) -> Result<Option<Batches>, DataFusionError> + Send>;

pub(crate) struct Scatter {
    disk: SpillManager,
    files: Vec<Option<File>>,
    key_count: usize,
    /// Differs from round to round, or a file's rows would all land in one file again.
    hasher: foldhash::quality::FixedState,
}

impl Scatter {
    /// For rows that have been through so many files already.
    pub fn new(schema: SchemaRef, key_count: usize, spills: u64, context: &TaskContext) -> Scatter {
        let metrics = SpillMetrics::new(&ExecutionPlanMetricsSet::new(), 0);
        Scatter {
            disk: SpillManager::new(context.runtime_env(), metrics, schema),
            files: (0..FILES).map(|_| None).collect(),
            key_count,
            hasher: foldhash::quality::FixedState::with_seed(spills + 1),
        }
    }

    pub fn write(&mut self, rows: &RecordBatch) -> Result<()> {
        let mut hashes = vec![0; rows.num_rows()];
        create_hashes(&rows.columns()[..self.key_count], &self.hasher, &mut hashes).map_err(ours)?;
        let mut shares = vec![vec![]; FILES];
        for (row, hash) in hashes.into_iter().enumerate() {
            shares[std::hash::BuildHasher::hash_one(&self.hasher, hash) as usize % FILES].push(row as u32);
        }
        for (file, share) in self.files.iter_mut().zip(shares).filter(|(_, share)| !share.is_empty()) {
            let share = take_record_batch(rows, &UInt32Array::from(share)).map_err(ours)?;
            let share = batch(&share.schema(), share.columns().iter().map(compact).collect(), share.num_rows())?;
            let file = match file {
                Some(file) => file,
                None => file.insert(open(self.disk.clone())?),
            };
            file(Some(&share)).map_err(ours)?;
        }
        Ok(())
    }

    /// The rows of a file that has not been read yet. It is deleted when they are dropped.
    pub fn take_file(&mut self) -> Result<Option<Batches>> {
        self.files.iter_mut().find_map(Option::take).map_or(Ok(None), |mut file| file(None).map_err(ours))
    }
}

fn open(disk: SpillManager) -> Result<File> {
    let mut file = disk.create_in_progress_file("rows").map_err(ours)?;
    Ok(Box::new(move |rows| match rows {
        Some(rows) => file.append_batch(rows).map(|_| None),
        None => {
            let rows = file.finish()?.map(|file| disk.read_spill_as_stream_unbuffered(file, None)).transpose()?;
            Ok(rows.map(|rows| rows.map_err(ours).boxed()))
        }
    }))
}
