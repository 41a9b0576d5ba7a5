//! A Parquet file that a client sends. Its footer comes last, so all of it is held before a row is read.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use dataflow::Batches;
use exact::{Code, Error, Result};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use super::{Content, File, parquet_file};
use crate::target::Target;

const SENT_BYTES_MAX: usize = 256 << 20;

pub(crate) fn read_parquet(mut pieces: BoxStream<'static, Result<Bytes>>, target: Arc<Target>) -> Batches {
    let reading = async move {
        let mut whole = vec![];
        while let Some(piece) = pieces.try_next().await? {
            if whole.len() + piece.len() > SENT_BYTES_MAX {
                let message = format!("a Parquet file from STDIN can have {} MiB", SENT_BYTES_MAX >> 20);
                let hint = "Load it from an s3:// URL or an allowed folder.";
                return Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint(hint));
            }
            whole.extend_from_slice(&piece);
        }
        let file = File { bytes: whole.len() as u64, ..File::default() };
        parquet_file::read(Arc::new(Sent(whole.into())), &file, target, "the file".into()).await
    };
    stream::once(reading).try_flatten().boxed()
}

struct Sent(Bytes);

#[async_trait]
impl Content for Sent {
    fn stream(self: Arc<Self>) -> BoxStream<'static, Result<Bytes>> {
        stream::iter([Ok(self.0.clone())]).boxed()
    }

    async fn ranges(self: Arc<Self>, ranges: Vec<Range<u64>>) -> Result<Vec<Bytes>> {
        Ok(ranges.into_iter().map(|range| self.0.slice(range.start as usize..range.end as usize)).collect())
    }
}
