//! PostgreSQL's two text formats for `COPY`, read and written.
//!
//! Input arrives cut anywhere. It is made UTF-8 ([`decoding`]), and cut into chunks of whole records, for which only
//! their ends are looked for ([`chunks`]). The first chunk tells which field is which column ([`header`]). Then chunks can
//! be parsed on any thread, in any order ([`records`]). If that fails, [`diagnosis`] looks for the options that were meant.
//! [`outline`] does so for a table that is yet to be made.

mod chunks;
mod decoding;
mod diagnosis;
mod dialect;
mod fields;
mod header;
mod outline;
mod records;

use std::collections::BTreeMap;
use std::sync::Arc;

use dataflow::{Batches, Priority};
use exact::{Code, Error, Result};
use futures::{StreamExt, TryFutureExt, stream};
use language::CopyOptions;

use self::chunks::{Chunk, Splitter};
pub(crate) use self::decoding::{BAD_ENCODING, Pieces, decoded, encoding_named, not_in};
pub(crate) use self::diagnosis::{is_date, is_figure, stands_for_null, way_to_read};
pub use self::dialect::Dialect;
pub(crate) use self::header::Headings;
use self::records::Layout;
use crate::loader::{Loader, MAX_CORES};
use crate::target::Target;

/// Fails if the options name an encoding or a column that there is not.
pub(crate) fn check(options: &CopyOptions, target: &Target) -> Result<()> {
    encoding_named(&options.encoding)?;
    let mut forced = options.force_null.names.iter().chain(&options.force_not_null.names);
    match forced.find(|name| target.given().all(|column| column.name != **name)) {
        Some(name) => Err(Error::new(Code::new(b"42P10"), format!("column \"{name}\" is not referenced by COPY"))),
        None => Ok(()),
    }
}

async fn open(bytes: Pieces, options: &CopyOptions) -> Result<Splitter> {
    let text = decoded(bytes, encoding_named(&options.encoding)?).await?;
    Splitter::start(text, Dialect::new(options).expect("the format is one of text"), options.skipped_lines).await
}

/// The fields of a file's first record, by which a table is to be made, and the notices that are due.
pub(crate) async fn first_record(bytes: Pieces, options: &CopyOptions) -> Result<(Vec<String>, Vec<String>)> {
    let mut splitter = open(bytes, options).await?;
    let head =
        splitter.next().await?.ok_or_else(|| fields::malformed("it has no line from which to tell its columns"))?;
    let mut reader = fields::Reader::new(&head.bytes, &splitter.dialect);
    reader.go_to_record(usize::MAX);
    header::refuse_json(reader.line(), options.header)?;
    Ok((reader.names()?, outline::check(&head, &splitter.dialect, options.header)?))
}

/// What the header of a file with these paths calls the columns. It has no remarks to make.
pub(crate) async fn headings(
    bytes: Pieces,
    paths: &[String],
    options: &CopyOptions,
    target: &Target,
) -> Result<BTreeMap<usize, String>> {
    let mut splitter = open(bytes, options).await?;
    let Some(head) = splitter.next().await? else { return Ok(BTreeMap::new()) };
    let target = Target { remarks: Default::default(), ..target.clone() };
    Ok(header::read(&head, &splitter.dialect, options.header, &target, paths)?.0.headings)
}

/// The rows in the bytes of a file with these paths, or of a client. They are parsed on several cores and given in order.
pub(crate) fn read(
    loader: &Loader,
    bytes: Pieces,
    paths: Vec<String>,
    options: CopyOptions,
    headings: Option<Headings>,
    target: Arc<Target>,
) -> Batches {
    let node = loader.dataflow.node.clone();
    let opening = async move {
        let mut splitter = open(bytes, &options).await?;
        let Some(head) = splitter.next().await? else { return Ok(stream::empty().boxed()) };
        let dialect = splitter.dialect.clone();
        let (columns, first) = header::read(&head, &dialect, options.header, &target, &paths)?;
        headings.map_or(Ok(()), |headings| headings.check(&columns))?;
        let layout = Arc::new(Layout { columns, dialect, options, head, is_file: !paths.is_empty() });
        let rest = stream::try_unfold(splitter, async |mut splitter| {
            Ok(splitter.next().await?.map(|chunk| (chunk, splitter)))
        });
        let cores = node.cores.min(MAX_CORES);
        let parsed = stream::iter([Ok(first)]).chain(rest).map(move |chunk: Result<Chunk>| {
            let layout = layout.clone();
            node.pools.of(Priority::Bulk).spawn(async move { layout.parse(&chunk?) })
        });
        Ok(parsed.buffered(cores).boxed())
    };
    opening.try_flatten_stream().boxed()
}
