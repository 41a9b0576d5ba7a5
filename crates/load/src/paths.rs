//! What a path says besides where a file is: how it is compressed, and values of its rows.

use async_compression::tokio::bufread::{GzipDecoder, GzipEncoder, ZstdDecoder, ZstdEncoder};
use bytes::Bytes;
use exact::{Code, Error, Result, Value};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tokio::io::AsyncRead;
use tokio_util::either::Either;
use tokio_util::io::{ReaderStream, StreamReader};

use crate::target::Target;

const CHUNK_BYTES: usize = 256 << 10;

/// The target for one file. Folders such as `month=3` just above it give their values to the columns that the file does not supply,
/// which are those that the statement leaves out, and those for which `is_in_file` is false.
pub(crate) fn with_folder_values(target: &Target, path: &str, is_in_file: impl Fn(&str) -> bool) -> Result<Target> {
    let mut target = target.clone();
    // From the outermost, so that the innermost of one name counts.
    for (name, text) in lake::folder_values(path) {
        let columns = &mut target.table.columns;
        let exact = columns.iter().position(|column| column.name == name);
        let Some(position) =
            exact.or_else(|| columns.iter().position(|column| column.name.eq_ignore_ascii_case(&name)))
        else {
            continue;
        };
        let column = &mut columns[position];
        if target.positions.contains(&position) && is_in_file(&column.name) {
            continue;
        }
        let in_folder = |text| {
            let blame =
                |error: Error| Error { message: format!("{}, in the folder {name}={text}", error.message), ..error };
            Value::parse(text, column.ty).map_err(blame)
        };
        column.default = text.as_deref().map_or(Ok(Value::Null), in_folder)?;
        target.positions.retain(|given| *given != position);
    }
    Ok(target)
}

/// A file's text, whether or not its name ends in `.gz` or `.zst`. One that is cut short is an error.
pub(crate) fn decompressed(path: &str, bytes: BoxStream<'static, Result<Bytes>>) -> BoxStream<'static, Result<Bytes>> {
    let is_gzip = path.ends_with(".gz");
    if !is_gzip && !path.ends_with(".zst") {
        return bytes;
    }
    let reader = StreamReader::new(bytes.map_err(std::io::Error::other));
    // Files that were joined end to end are still valid, and all their members count.
    let decoder = if is_gzip {
        let mut decoder = GzipDecoder::new(reader);
        decoder.multiple_members(true);
        Either::Left(decoder)
    } else {
        let mut decoder = ZstdDecoder::new(reader);
        decoder.multiple_members(true);
        Either::Right(decoder)
    };
    chunks_of(decoder)
}

/// The inverse of [`decompressed`].
pub(crate) fn compressed(path: &str, text: BoxStream<'static, Result<Bytes>>) -> BoxStream<'static, Result<Bytes>> {
    let reader = |text: BoxStream<'static, Result<Bytes>>| StreamReader::new(text.map_err(std::io::Error::other));
    match path.rsplit('.').next() {
        Some("gz") => chunks_of(GzipEncoder::new(reader(text))),
        Some("zst") => chunks_of(ZstdEncoder::new(reader(text))),
        _ => text,
    }
}

fn chunks_of(codec: impl AsyncRead + Send + 'static) -> BoxStream<'static, Result<Bytes>> {
    let malformed = |cause: std::io::Error| match cause.downcast::<Error>() {
        Ok(ours) => ours,
        Err(cause) => Error::new(Code::BAD_COPY, format!("it cannot be decompressed: {cause}")),
    };
    ReaderStream::with_capacity(codec, CHUNK_BYTES).map_err(malformed).boxed()
}
