//! A file of terms, as the term executor reads it: whole if it is small or replicated, and otherwise piece by piece.

use std::ops::Range;

use bytes::Bytes;
use cluster::{Segment, SegmentFile};
use exact::{Result, Type};
use futures::executor::block_on;
use parking_lot::Mutex;
use tables::{File, Relation, from_cluster};
use term_executor::{Piece, Terms};
use tokio::sync::OnceCell;

use crate::node::Dataflow;
use crate::open_terms::Reason;

/// A smaller file is verified whole in any case.
const PIECEWISE_BYTES_MIN: u64 = 1 << 20;
/// The store verifies blocks of this size. A short range is copied out of its blocks, which then serve its neighbours.
const BLOCK_BYTES: usize = 64 << 10;
const SHORT_BYTES_MAX: usize = 8 * BLOCK_BYTES;

struct TermFile {
    dataflow: Dataflow,
    segment: Segment,
    reason: Reason,
    file: OnceCell<SegmentFile>,
    /// With where each begins.
    blocks: Mutex<Vec<(usize, Bytes)>>,
}

impl Dataflow {
    /// The terms of one of a relation's files.
    pub(crate) async fn terms_of(&self, relation: &Relation, file: &File, reason: Reason) -> Result<Terms> {
        let (open_terms, segment) = (&self.node.open_terms, file.segment);
        let is_small = segment.bytes() < self.thresholds.shrink(PIECEWISE_BYTES_MIN);
        let terms = if relation.is_replicated() || (is_small && open_terms.would_keep(segment, reason)) {
            open_terms.whole(&self.cluster, segment, reason).await?
        } else {
            let own =
                TermFile { dataflow: self.clone(), segment, reason, file: OnceCell::new(), blocks: Mutex::default() };
            // If it must come from another node, no thread and no permit should wait for that.
            if !open_terms.has_any_of(segment) {
                own.open().await?;
            }
            Terms::on_disk(Box::new(own), stored_types(relation, file), file.stored_rows() as usize)
        };
        Ok(relation.terms_in(file, terms))
    }
}

/// Those of other relations' columns may be wrong.
fn stored_types(relation: &Relation, file: &File) -> Vec<Type> {
    let mut types = relation.types.clone();
    for (&stored, ty) in relation.positions_in(file).into_iter().flat_map(|own| own.iter()).zip(&relation.types) {
        types.resize(types.len().max(stored + 1), Type::Bool);
        types[stored] = *ty;
    }
    types
}

impl TermFile {
    async fn open(&self) -> Result<&SegmentFile> {
        let opening = self.file.get_or_try_init(|| Box::pin(self.dataflow.cluster.open_segment(&self.segment)));
        opening.await.map_err(from_cluster)
    }

    /// It waits for more than the disk only if this copy has been damaged or removed. Other threads then fetch another.
    fn read_from_disk(&self, range: Range<usize>) -> Result<Bytes> {
        metrics::counter!("whatif_terms_read_bytes_total").increment(range.len() as u64);
        // Tokio would otherwise have it yield to tasks that cannot run meanwhile.
        block_on(tokio::task::unconstrained(async {
            self.open().await?.read(range.start as u64..range.end as u64).await.map_err(from_cluster)
        }))
    }
}

impl term_executor::TermFile for TermFile {
    fn bytes(&self) -> usize {
        self.segment.bytes() as usize
    }

    fn read(&self, range: Range<usize>) -> Result<Bytes> {
        if range.len() > SHORT_BYTES_MAX {
            return self.read_from_disk(range);
        }
        let copy = |(start, blocks): &(usize, Bytes)| {
            blocks.get(range.start.checked_sub(*start)?..range.end - start).map(Bytes::copy_from_slice)
        };
        if let Some(bytes) = self.blocks.lock().iter().find_map(copy) {
            return Ok(bytes);
        }
        let start = range.start / BLOCK_BYTES * BLOCK_BYTES;
        let read = (start, self.read_from_disk(start..range.end.next_multiple_of(BLOCK_BYTES).min(self.bytes()))?);
        let bytes = copy(&read).expect("the blocks cover it");
        self.blocks.lock().push(read);
        Ok(bytes)
    }

    fn close(&self) {
        self.blocks.lock().clear();
        self.file.get().inspect(|file| file.close());
    }

    fn kept(&self, positions: &[usize]) -> Vec<Piece> {
        self.dataflow.node.open_terms.pieces(self.segment, positions, self.reason)
    }

    fn has_room(&self) -> bool {
        self.dataflow.node.open_terms.has_room(self.segment, self.bytes(), self.reason)
    }

    fn keep(&self, piece: &Piece) -> bool {
        self.dataflow.node.open_terms.keep_piece(self.segment, piece, self.reason)
    }
}
