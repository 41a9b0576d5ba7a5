//! Writing a file for other programs to read.

use std::path::Path;

use bytes::Bytes;
use exact::{Code, Error, Result};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use object_store::buffered::BufWriter;
use tokio::io::AsyncWriteExt;

use crate::address::Address;
use crate::lakes::Lakes;

/// Each part is 10 MiB.
const PARTS_AT_ONCE: usize = 4;

impl Lakes {
    /// The file appears whole or not at all, and replaces any of its name. A local one's folder must exist.
    pub async fn write(&self, path: &str, mut content: BoxStream<'static, Result<Bytes>>) -> Result<()> {
        let Some((folder, name)) = path.rsplit_once('/').filter(|(_, name)| Path::new(name).file_name().is_some())
        else {
            return Err(Error::new(Code::BAD_ARGUMENT, format!("\"{path}\" is not the whole path of a file")));
        };
        let (folder, store) = self.writable(&format!("{folder}/"))?;
        let failed = |cause: &dyn std::fmt::Display| {
            Error::new(Code::new(b"58000"), format!("could not write \"{path}\": {cause}"))
        };
        let mut writer = BufWriter::new(store, folder.child(name).store_key()?).with_max_concurrency(PARTS_AT_ONCE);
        let writing = async {
            while let Some(bytes) = content.try_next().await? {
                writer.put(bytes).await.map_err(|cause| failed(&cause))?;
            }
            Ok(())
        };
        if let Err(error) = writing.await {
            // The parts that are left if this fails are no file that anyone could read.
            _ = writer.abort().await;
            return Err(error);
        }
        writer.shutdown().await.map_err(|cause| failed(&cause))?;
        for local in [folder.child(name), folder].iter().filter_map(Address::local_path) {
            async { tokio::fs::File::open(local).await?.sync_all().await }.await.map_err(|cause| failed(&cause))?;
        }
        Ok(())
    }
}
