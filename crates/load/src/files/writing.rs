//! Writing a file for other programs to read. It appears whole or not at all.

use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use async_compression::tokio::bufread::{GzipEncoder, ZstdEncoder};
use bytes::Bytes;
use dataflow::Priority;
use exact::{Code, Error, Result};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use lake::files::{Bucket, Upload, allowed, blocking, on_s3};
use language::Format;
use statement::Call;
use tokio_util::either::Either;
use tokio_util::io::{ReaderStream, StreamReader};

use crate::loader::Loader;

type Content = BoxStream<'static, Result<Bytes>>;

const COMPRESSED_CHUNK_BYTES: usize = 256 << 10;
pub(super) const EXISTS: Code = Code::new(b"58P02");
const UNSEEN: &str = "It is not known whether the file exists. OVERWRITE writes it without looking.";

/// Writes on S3, or into an existing folder under one that the node may write to.
pub async fn write_file(
    call: &Call,
    loader: &Loader,
    path: &str,
    format: Format,
    content: Content,
    overwrites: bool,
) -> Result<()> {
    let (folder, name) = path.rsplit_once('/').unwrap_or_default();
    if ["", ".", ".."].contains(&name) || folder.ends_with(":/") {
        return Err(Error::new(Code::BAD_ARGUMENT, format!("\"{path}\" is not the whole path of a file")));
    }
    let _permit = loader.loads.statements.permit().await?;
    // Parquet compresses its own pages, and no reader takes it inside another frame.
    let content = if format == Format::Parquet { content } else { compressed(name, content) };
    let pool = loader.dataflow.node.pools.of(Priority::Bulk);
    let interrupt = call.interrupt.clone();
    if let Some((bucket, key)) = on_s3(path)? {
        let bucket = Bucket::new(loader.stores(), bucket)?;
        if !overwrites && bucket.has(key).await.map_err(|cause| failed(cause).with_hint(UNSEEN))? {
            return Err(exists(path));
        }
        // A store may be silent for minutes, so the statement can still be stopped, with its outcome unknown.
        let commit = move || {
            interrupt.pass_point_of_no_return()?;
            interrupt.reword_stops(|reason| unsure(reason.message));
            interrupt.return_from_commit();
            Ok(())
        };
        return pool.spawn(upload(bucket.upload(key).map_err(failed)?, content, commit)).await;
    }
    let (folders, folder) = (loader.loads.origins.export_folders.clone(), format!("{folder}/"));
    let folder = blocking(move || allowed(&folders, Path::new(&folder))).await.map_err(|error| {
        Error::new(error.code, format!("\"{path}\" is not in a folder that COPY may write to"))
            .with_hint("Name an existing folder under the node's --export-folder, or use psql's \\copy.")
    })?;
    let (path, commit) = (folder.join(name), move || interrupt.pass_point_of_no_return());
    pool.spawn(async move { write_locally(&path, content, overwrites, 0o666, commit).await }).await
}

pub(super) fn failed(cause: impl std::fmt::Display) -> Error {
    Error::new(Code::new(b"58000"), format!("could not write the file: {cause}"))
}

/// For a failure of the step that makes the file appear.
fn unsure(cause: impl std::fmt::Display) -> Error {
    Error::new(Code::OUTCOME_UNKNOWN, format!("the file may or may not have been written: {cause}"))
        .with_hint("Look at the file, or write it again.")
}

/// A store that has not plainly refused a request, at its first try, may have carried it out.
pub(super) fn refused_or_unsure(cause: object_store::Error) -> Error {
    // The library tells only in its message that it has tried again.
    let was_repeated = cause.to_string().contains(" retries, max_retries: ");
    if was_repeated || matches!(cause, object_store::Error::Generic { .. }) { unsure(cause) } else { failed(cause) }
}

fn exists(path: impl std::fmt::Display) -> Error {
    Error::new(EXISTS, format!("file \"{path}\" already exists")).with_hint("The option OVERWRITE replaces it.")
}

fn compressed(name: &str, content: Content) -> Content {
    let reader = |content: Content| StreamReader::new(content.map_err(io::Error::other));
    let encoder = match name.to_ascii_lowercase().rsplit_once('.') {
        Some((_, "gz")) => Either::Left(GzipEncoder::new(reader(content))),
        Some((_, "zst")) => Either::Right(ZstdEncoder::new(reader(content))),
        _ => return content,
    };
    ReaderStream::with_capacity(encoder, COMPRESSED_CHUNK_BYTES)
        .map_err(|cause| cause.downcast::<Error>().unwrap_or_else(failed))
        .boxed()
}

/// `commit` has the last word before the file appears.
pub(super) async fn upload(
    mut object: Upload,
    mut content: Content,
    commit: impl FnOnce() -> Result<()>,
) -> Result<()> {
    while let Some(bytes) = content.try_next().await? {
        object.put(bytes).await.map_err(failed)?;
    }
    commit()?;
    object.finish().await.map_err(refused_or_unsure)
}

/// Until it is whole, its name starts with a dot, and it goes when it is dropped. `commit` is as for [`upload`].
pub(super) async fn write_locally(
    path: &Path,
    mut content: Content,
    overwrites: bool,
    mode: u32,
    commit: impl FnOnce() -> Result<()> + Send + 'static,
) -> Result<()> {
    let (path, folder) = (path.to_owned(), path.parent().expect("it was joined to one").to_owned());
    let (mut file, folder) = blocking(move || {
        let file = tempfile::Builder::new().permissions(PermissionsExt::from_mode(mode)).tempfile_in(&folder);
        Ok((file.map_err(failed)?, std::fs::File::open(folder).map_err(failed)?))
    })
    .await?;
    while let Some(bytes) = content.try_next().await? {
        file = blocking(move || file.write_all(&bytes).map(|()| file).map_err(failed)).await?;
    }
    blocking(move || {
        file.as_file().sync_all().map_err(failed)?;
        commit()?;
        match if overwrites { file.persist(&path) } else { file.persist_noclobber(&path) } {
            Err(cause) if cause.error.kind() == io::ErrorKind::AlreadyExists => return Err(exists(path.display())),
            named => named.map_err(failed)?,
        };
        folder.sync_all().map_err(unsure)
    })
    .await
}
