//! A segment of terms that stays on disk, as the term executor reads it.

use std::ops::Range;

use bytes::Bytes;
use cluster::{Cluster, SegmentFile};
use exact::{Result, Type};
use tables::{File, Relation, from_cluster};
use term_executor::Terms;

struct TermFile(SegmentFile);

/// The terms of one of a relation's files. Nothing is read yet.
pub(crate) async fn terms_on_disk(cluster: &Cluster, relation: &Relation, file: &File) -> Result<Terms> {
    let mut types = relation.types.clone();
    for (&stored, ty) in relation.positions.iter().flat_map(|own| own.iter()).zip(&relation.types) {
        types.resize(types.len().max(stored + 1), Type::Bool);
        types[stored] = *ty;
    }
    let opened = cluster.open_segment(&file.segment).await.map_err(from_cluster)?;
    Ok(Terms::on_disk(Box::new(TermFile(opened)), types, file.rows as usize))
}

impl term_executor::TermFile for TermFile {
    fn bytes(&self) -> usize {
        self.0.bytes() as usize
    }

    /// It waits for more than the disk only if this copy is damaged. Other threads then fetch another.
    fn read(&self, range: Range<usize>) -> Result<Bytes> {
        metrics::counter!("whatif_terms_read_bytes_total").increment(range.len() as u64);
        futures::executor::block_on(self.0.read(range.start as u64..range.end as u64)).map_err(from_cluster)
    }

    fn close(&self) {
        self.0.close();
    }
}
