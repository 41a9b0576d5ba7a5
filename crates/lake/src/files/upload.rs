//! Writing an object of any size. One that is given up, however that comes about, leaves no parts in the store.

use async_trait::async_trait;
use bytes::Bytes;
use object_store::aws::AmazonS3;
use object_store::path::Path as Key;
use object_store::{
    MultipartUpload, ObjectStoreExt, PutPayload, PutPayloadMut, PutResult, Result, UploadPart, WriteMultipart,
};
use tokio::runtime::Handle;

const PART_BYTES: usize = 10 << 20;
const PARTS_AT_ONCE: usize = 4;

/// Nothing appears until it is finished.
pub struct Upload {
    store: AmazonS3,
    key: Key,
    /// All that was put, while that is less than a part.
    small: PutPayloadMut,
    large: Option<WriteMultipart>,
}

impl Upload {
    pub(super) fn new(store: AmazonS3, key: Key) -> Upload {
        Upload { store, key, small: PutPayloadMut::new(), large: None }
    }

    pub async fn put(&mut self, bytes: Bytes) -> Result<()> {
        if let Some(large) = &mut self.large {
            large.wait_for_capacity(PARTS_AT_ONCE).await?;
            large.put(bytes);
            return Ok(());
        }
        self.small.push(bytes);
        if self.small.content_length() >= PART_BYTES {
            let parts = Parts { open: Some(self.store.put_multipart(&self.key).await?), runtime: Handle::current() };
            let large = self.large.insert(WriteMultipart::new_with_chunk_size(Box::new(parts), PART_BYTES));
            std::mem::take(&mut self.small).freeze().into_iter().for_each(|bytes| large.put(bytes));
        }
        Ok(())
    }

    pub async fn finish(self) -> Result<()> {
        match self.large {
            Some(large) => large.finish().await.map(drop),
            None => self.store.put(&self.key, self.small.freeze()).await.map(drop),
        }
    }
}

/// Aborted when dropped, unless it is complete. No listing would show its parts, and they would be kept for ever.
#[derive(Debug)]
struct Parts {
    open: Option<Box<dyn MultipartUpload>>,
    runtime: Handle,
}

impl Parts {
    fn open(&mut self) -> &mut dyn MultipartUpload {
        self.open.as_deref_mut().expect("it is not used once it is complete")
    }
}

#[async_trait]
impl MultipartUpload for Parts {
    fn put_part(&mut self, data: PutPayload) -> UploadPart {
        self.open().put_part(data)
    }

    async fn complete(&mut self) -> Result<PutResult> {
        self.open().complete().await.inspect(|_| self.open = None)
    }

    /// Left to the drop. The library would give an error of this in place of the one that has ended the upload.
    async fn abort(&mut self) -> Result<()> {
        Ok(())
    }
}

impl Drop for Parts {
    fn drop(&mut self) {
        let Some(mut open) = self.open.take() else { return };
        self.runtime.spawn(async move {
            if let Err(error) = open.abort().await {
                tracing::warn!(%error, "the parts of a failed upload may be left in the store");
            }
        });
    }
}
