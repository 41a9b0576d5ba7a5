//! A table's segment, as the table executor reads it.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use cluster::{Cluster, Segment, SegmentFile};
use exact::Result;
use tables::from_cluster;

pub(crate) struct TableFile {
    segment: Segment,
    file: SegmentFile,
    mask: term_executor::Mask,
}

impl TableFile {
    pub async fn open(cluster: &Cluster, described: &tables::File) -> Result<table_executor::TableFile> {
        let segment = described.segment;
        let file = cluster.open_segment(&segment).await.map_err(from_cluster)?;
        Ok(table_executor::TableFile {
            file: Arc::new(TableFile { segment, file, mask: described.mask.clone() }),
            constants: described.constants.clone(),
        })
    }
}

#[async_trait]
impl table_executor::File for TableFile {
    fn name(&self) -> String {
        self.segment.file_name()
    }

    fn bytes(&self) -> u64 {
        self.file.bytes()
    }

    async fn read(&self, range: Range<u64>) -> Result<Bytes> {
        self.file.read(range).await.map_err(from_cluster)
    }

    fn close(&self) {
        self.file.close();
    }

    fn live_rows(&self, within: Range<usize>) -> Vec<Range<usize>> {
        self.mask.others(within)
    }
}
