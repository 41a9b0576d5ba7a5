//! What a path says besides where a file is: which files are meant, how they are compressed, and values of their rows.

use async_compression::tokio::bufread::{GzipDecoder, ZstdDecoder};
use bytes::Bytes;
use exact::{Code, Error, Result, Value};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use glob::{MatchOptions, Pattern};
use percent_encoding::percent_decode_str;
use tokio_util::either::Either;
use tokio_util::io::{ReaderStream, StreamReader};

use crate::target::Target;

/// What Hive, Spark and Arrow call the folder of the rows whose value is NULL.
const NULL_FOLDER: &str = "__HIVE_DEFAULT_PARTITION__";
const DECOMPRESSED_CHUNK_BYTES: usize = 256 << 10;

/// Which of the files under a folder a path with a `*` means.
pub(crate) struct Glob(Pattern);

impl Glob {
    /// The folder before the first `*`, and the rest. A path without one is left as it is.
    pub fn split(path: &str) -> Result<(&str, Option<Glob>)> {
        let Some(star) = path.find('*') else { return Ok((path, None)) };
        let (folder, rest) = path.split_at(path[..star].rfind('/').map_or(0, |slash| slash + 1));
        let invalid = |cause| Error::new(Code::BAD_ARGUMENT, format!("\"{rest}\" is no valid pattern: {cause}"));
        Ok((folder, Some(Glob(Pattern::new(rest.trim_end_matches('/')).map_err(invalid)?))))
    }

    /// Whether it matches a file with these names below the folder, or a folder that holds the file.
    pub fn covers(&self, names: &[impl AsRef<str>]) -> bool {
        let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        let names: Vec<_> = names.iter().map(AsRef::as_ref).collect();
        (1..=names.len()).any(|depth| self.0.matches_with(&names[..depth].join("/"), options))
    }
}

/// The target for one file. Folders such as `month=3` just above it give their values to the columns that the file does not supply,
/// which are those that the statement leaves out, and those for which `is_in_file` is false.
pub(crate) fn with_folder_values(target: &Target, path: &str, is_in_file: impl Fn(&str) -> bool) -> Result<Target> {
    let mut target = target.clone();
    let folders = path.rsplit('/').skip(1).map_while(|folder| folder.split_once('='));
    // From the outermost, so that the innermost of one name counts.
    for (name, text) in folders.collect::<Vec<_>>().into_iter().rev() {
        let name = percent_decode_str(name).decode_utf8_lossy();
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
        let text = percent_decode_str(text).decode_utf8_lossy();
        let in_folder =
            |error: Error| Error { message: format!("{}, in the folder {name}={text}", error.message), ..error };
        column.default =
            if text == NULL_FOLDER { Value::Null } else { Value::parse(&text, column.ty).map_err(in_folder)? };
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
    let malformed = |cause: std::io::Error| match cause.downcast::<Error>() {
        Ok(ours) => ours,
        Err(cause) => Error::new(Code::BAD_COPY, format!("it cannot be decompressed: {cause}")),
    };
    ReaderStream::with_capacity(decoder, DECOMPRESSED_CHUNK_BYTES).map_err(malformed).boxed()
}
