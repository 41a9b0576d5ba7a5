//! What a path says besides where a file is: which files are meant, how they are compressed, and values of their rows.

use std::collections::BTreeSet;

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
use crate::target::may_mean;

/// What Hive, Spark and Arrow call the folder of the rows whose value is NULL.
const NULL_FOLDER: &str = "__HIVE_DEFAULT_PARTITION__";
const DECOMPRESSED_CHUNK_BYTES: usize = 256 << 10;

/// Which of the files under a folder a path with a `*` means.
pub(crate) struct Glob {
    pattern: Pattern,
    /// Whether it ends in a slash.
    means_folders: bool,
}

impl Glob {
    /// The folder before the first `*`, and the rest. A path without one is left as it is.
    pub fn split(path: &str) -> Result<(&str, Option<Glob>)> {
        let Some(star) = path.find('*') else { return Ok((path, None)) };
        let (folder, rest) = path.split_at(path[..star].rfind('/').map_or(0, |slash| slash + 1));
        let invalid = |cause| Error::new(Code::BAD_ARGUMENT, format!("\"{rest}\" is no valid pattern: {cause}"));
        let pattern = Pattern::new(rest.trim_end_matches('/')).map_err(invalid)?;
        Ok((folder, Some(Glob { pattern, means_folders: rest.ends_with('/') && !rest.ends_with("**/") })))
    }

    /// Whether it matches the file at this path below the folder, or a folder that holds the file.
    pub fn covers(&self, file: &str) -> bool {
        let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        let folders = file.match_indices('/').map(|(slash, _)| &file[..slash]);
        folders.chain((!self.means_folders).then_some(file)).any(|path| self.pattern.matches_with(path, options))
    }

    /// Whether it could cover what is at this path, or anything under it.
    pub fn may_cover(&self, path: &str) -> bool {
        let steps = self.pattern.as_str().split('/').take_while(|step| *step != "**");
        let matches = |(step, name)| Pattern::new(step).map_or(true, |step| step.matches(name));
        steps.zip(path.split_terminator('/')).all(matches)
    }

    /// Whether it spells out a name that starts so.
    pub fn asks_for(&self, first: char) -> bool {
        self.pattern.as_str().split('/').any(|step| step.starts_with(first))
    }
}

/// The target for one file. Folders such as `month=3` just above it give their values to the columns that the file does not supply,
/// which are those that the statement leaves out, and those for which `is_in_file` is false.
pub(crate) fn with_folder_values<'a>(
    target: &Target,
    paths: impl Iterator<Item = &'a str>,
    is_in_file: impl Fn(&str) -> bool,
) -> Result<Target> {
    let mut target = target.clone();
    let mut taken = BTreeSet::new();
    // Of folders for one column, the first path's innermost counts.
    for (name, text) in paths.flat_map(|path| path.rsplit('/').skip(1).map_while(|folder| folder.split_once('='))) {
        let name = percent_decode_str(name).decode_utf8_lossy();
        let columns = &mut target.table.columns;
        let exact = columns.iter().position(|column| column.name == name);
        let Some(position) = exact.or_else(|| columns.iter().position(|column| may_mean(&name, &column.name))) else {
            continue;
        };
        let column = &mut columns[position];
        if !taken.insert(position) || (target.positions.contains(&position) && is_in_file(&column.name)) {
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
pub(crate) fn decompressed<'a>(
    mut paths: impl Iterator<Item = &'a str>,
    bytes: BoxStream<'static, Result<Bytes>>,
) -> BoxStream<'static, Result<Bytes>> {
    let Some(path) = paths.find(|path| path.ends_with(".gz") || path.ends_with(".zst")) else { return bytes };
    let reader = StreamReader::new(bytes.map_err(std::io::Error::other));
    // Files that were joined end to end are still valid, and all their members count.
    let decoder = if path.ends_with(".gz") {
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
