//! Rows in memory, counted against a node's limit for them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use exact::{Code, Error, Result};
use term_executor::{Batch, SourcePiece, Terms};

/// Results up to this size may use the last part of the budget, so that large ones cannot crowd out a scenario's.
const SMALL_BYTES: usize = 1 << 20;
const RESERVED_ONE_IN: usize = 8;

pub struct Budget {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
}

impl Budget {
    /// Whether more than half of it is taken.
    pub fn is_short(&self) -> bool {
        self.used_bytes.load(Ordering::Relaxed) > self.limit_bytes / 2
    }

    pub fn new(limit_bytes: usize) -> Arc<Budget> {
        Arc::new(Budget { limit_bytes, used_bytes: AtomicUsize::new(0) })
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub fn hold(self: &Arc<Budget>) -> Held {
        Held { batches: vec![], segments: vec![], bytes: 0, budget: Some(self.clone()) }
    }
}

/// Rows in memory, as they are or encoded.
pub struct Held {
    batches: Vec<Batch>,
    /// Further rows, as segments of terms.
    segments: Vec<(Bytes, Terms)>,
    bytes: usize,
    /// Absent for rows that something else bounds, such as the size of a statement.
    budget: Option<Arc<Budget>>,
}

impl Held {
    pub fn uncounted(batches: Vec<Batch>) -> Held {
        Held { batches, segments: vec![], bytes: 0, budget: None }
    }

    pub fn rows(&self) -> u64 {
        let encoded = self.segments.iter().map(|(_, terms)| terms.rows());
        self.batches.iter().map(|batch| batch.rows).chain(encoded).sum::<usize>() as u64
    }

    /// All its rows, for an executor.
    pub(crate) fn parts(&self) -> Vec<SourcePiece> {
        let encoded = self.segments.iter().map(|(_, terms)| SourcePiece::Terms(terms.clone()));
        self.batches.iter().cloned().map(SourcePiece::Rows).chain(encoded).collect()
    }

    /// Its rows, for one who pushed only batches.
    pub fn batches(&self) -> &[Batch] {
        assert!(self.segments.is_empty(), "encoded rows are read as parts");
        &self.batches
    }

    /// How many columns its rows have, if it has any rows.
    pub(crate) fn width(&self) -> usize {
        let encoded = self.segments.iter().map(|(_, terms)| terms.types().len());
        self.batches.iter().map(|batch| batch.columns.len()).chain(encoded).next().unwrap_or(0)
    }

    /// Its plain rows and its encoded ones, for another node.
    pub(crate) fn contents(&self) -> (&[Batch], Vec<Bytes>) {
        (&self.batches, self.segments.iter().map(|(segment, _)| segment.clone()).collect())
    }

    pub(crate) fn push_segment(&mut self, segment: Bytes) -> Result<()> {
        self.count(segment.len())?;
        self.segments.push((segment.clone(), Terms::open(segment)?));
        Ok(())
    }

    pub fn push(&mut self, batch: Batch) -> Result<()> {
        self.count(batch.size_bytes())?;
        self.batches.extend((batch.rows > 0).then_some(batch));
        Ok(())
    }

    /// Fails rather than waits: statements that each hold a part and wait for more would wait for ever.
    pub fn count(&mut self, bytes: usize) -> Result<()> {
        if let Some(budget) = &self.budget {
            self.bytes += bytes;
            let reserved_bytes = if self.bytes > SMALL_BYTES { budget.limit_bytes / RESERVED_ONE_IN } else { 0 };
            if budget.used_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes > budget.limit_bytes - reserved_bytes {
                let message = format!("out of memory: intermediate results pass {} MiB", budget.limit_bytes >> 20);
                return Err(Error::new(Code::OUT_OF_MEMORY, message).with_hint(
                    "Try again when less is running, or join and group large tables on their distribution key.",
                ));
            }
        }
        Ok(())
    }

    /// Takes over the rows of another that counts against the same budget.
    pub fn append(&mut self, mut other: Held) {
        self.batches.append(&mut other.batches);
        self.segments.append(&mut other.segments);
        self.bytes += std::mem::take(&mut other.bytes);
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        if let Some(budget) = &self.budget {
            budget.used_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
        }
    }
}
