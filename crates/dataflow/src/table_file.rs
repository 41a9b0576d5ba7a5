//! A table's segment, as the table executor reads it.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use cluster::{Cluster, Segment, SegmentFile};
use exact::Result;
use tables::from_cluster;

pub(crate) struct TableFile(SegmentFile);

impl TableFile {
    pub async fn open(cluster: &Cluster, segment: Segment) -> Result<Arc<dyn table_executor::File>> {
        Ok(Arc::new(TableFile(cluster.open_segment(&segment).await.map_err(from_cluster)?)))
    }
}

#[async_trait]
impl table_executor::File for TableFile {
    fn bytes(&self) -> u64 {
        self.0.bytes()
    }

    async fn read(&self, range: Range<u64>) -> Result<Bytes> {
        self.0.read(range).await.map_err(from_cluster)
    }

    fn close(&self) {
        self.0.close();
    }
}
