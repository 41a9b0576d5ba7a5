//! Rows that are made where they are needed, instead of being sent there.

use arrow::array::RecordBatch;
use exact::Result;
use url::Url;

/// A source for `COPY table FROM 'scheme://…'`. Every node has the same generators, and makes some of the parts.
pub trait Generator: Send + Sync {
    fn scheme(&self) -> &'static str;

    /// Into how many parts the rows at `url` fall, on a cluster of this many shards.
    ///
    /// Rows go to their shards whichever part they are in. But a load is quickest if there is a part for each shard,
    /// which holds just the rows that [`tables::shards_of`] puts there (and a share of any heavy key's). Then
    /// part `n` is made on a node that holds shard `n`, and nothing moves.
    fn parts(&self, url: &Url, shards: u32) -> Result<u32>;

    /// The rows of one part, the same each time. Columns match the table's by position, and are cast to their types.
    fn generate(&self, url: &Url, part: u32, parts: u32) -> Result<Box<dyn Iterator<Item = RecordBatch> + Send>>;
}
