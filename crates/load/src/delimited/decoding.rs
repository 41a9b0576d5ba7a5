//! From a file's bytes to UTF-8.

use std::io;
use std::pin::Pin;

use async_compression::tokio::bufread::{BzDecoder, GzipDecoder, XzDecoder, ZstdDecoder};
use bytes::{Bytes, BytesMut};
use encoding_rs::{DecoderResult, Encoding, UTF_8};
use exact::{Code, Error, Result};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::io::AsyncRead;
use tokio_util::io::{ReaderStream, StreamReader};

use super::fields::malformed;

pub(crate) type Pieces = BoxStream<'static, Result<Bytes>>;

pub(crate) const BAD_ENCODING: Code = Code::new(b"22021");
const SIGNATURE_BYTES: usize = 10;
const DECOMPRESSED_CHUNK_BYTES: usize = 256 << 10;
/// Twice what `xz -9` needs.
const MAX_XZ_MEMORY_BYTES: u64 = 130 << 20;

/// The encoding of this name, which is PostgreSQL's or the web's.
pub(crate) fn encoding_named(name: &str) -> Result<&'static Encoding> {
    let plain = name.to_ascii_lowercase().replace(['-', '_'], "");
    let label = match plain.as_str() {
        "unicode" | "sqlascii" => "utf8",
        "utf16" | "utf16le" => "utf-16le",
        "utf16be" => "utf-16be",
        "latin7" => "iso885913",
        "latin8" => "iso885914",
        "latin9" => "iso885915",
        "latin10" => "iso-8859-16",
        "koi8r" => "koi8-r",
        "koi8u" => "koi8-u",
        "eucjp" => "euc-jp",
        "euckr" | "uhc" => "euc-kr",
        "euccn" => "gbk",
        "win874" => "windows-874",
        other => &other.replace("windows", "cp").replace("win", "cp"),
    };
    [label, name].iter().find_map(|label| Encoding::for_label_no_replacement(label.as_bytes())).ok_or_else(|| {
        Error::new(Code::BAD_ARGUMENT, format!("\"{name}\" is not a valid encoding name"))
            .with_hint("Some are UTF8, WIN1252, LATIN1, MACINTOSH, SJIS and UTF16.")
    })
}

pub(crate) fn not_in(encoding: &str) -> Error {
    Error::new(BAD_ENCODING, format!("invalid byte sequence for encoding \"{encoding}\"")).with_hint(
        "Name the file's encoding: ENCODING 'WIN1252' reads Excel's plain CSV from Western Europe or America. \
         If the file is compressed, it must be by gzip, zstd, bzip2 or xz.",
    )
}

/// The text in these bytes. A byte order mark overrules the encoding.
pub(crate) async fn decoded(bytes: Pieces, encoding: &'static Encoding) -> Result<Pieces> {
    let (head, bytes) = peek(decompressed(bytes).await?).await?;
    let encoding = Encoding::for_bom(&head).map_or(encoding, |(marked, _)| marked);
    if encoding == UTF_8 {
        // Each value is checked as it is read, where an error can name its line.
        return Ok(bytes);
    }
    let mut decoder = encoding.new_decoder();
    let decode = move |piece: Result<Option<Bytes>>| {
        let (piece, is_last) = piece?.map_or((Bytes::new(), true), |piece| (piece, false));
        let room = decoder.max_utf8_buffer_length_without_replacement(piece.len());
        let mut text = String::with_capacity(room.expect("a piece is far smaller than memory"));
        match decoder.decode_to_string_without_replacement(&piece, &mut text, is_last) {
            (DecoderResult::InputEmpty, _) => Ok(text.into()),
            _ => Err(not_in(encoding.name())),
        }
    };
    Ok(bytes.map_ok(Some).chain(stream::iter([Ok(None)])).map(decode).boxed())
}

/// The first bytes, and then all of them.
async fn peek(bytes: Pieces) -> Result<(Bytes, Pieces)> {
    let (mut head, mut rest) = (BytesMut::new(), bytes.fuse());
    while head.len() < SIGNATURE_BYTES
        && let Some(piece) = rest.try_next().await?
    {
        head.extend_from_slice(&piece);
    }
    let head = head.freeze();
    Ok((head.clone(), stream::iter([Ok(head)]).chain(rest).boxed()))
}

/// Goes by the signature with which each of these formats starts, since a name may say anything or nothing.
async fn decompressed(bytes: Pieces) -> Result<Pieces> {
    let (head, bytes) = peek(bytes).await?;
    let reader = |bytes: Pieces| StreamReader::new(bytes.map_err(io::Error::other));
    // Files that were joined end to end are still valid, and all their members count.
    macro_rules! all_members {
        ($decoder:expr) => {{
            let mut decoder = $decoder;
            decoder.multiple_members(true);
            Box::pin(decoder)
        }};
    }
    let no_text = |what: &str, hint: &str| Err(malformed(format!("the data is {what}, and not text")).with_hint(hint));
    let decoder: Pin<Box<dyn AsyncRead + Send>> = match head[..] {
        [0x1f, 0x8b, ..] => all_members!(GzipDecoder::new(reader(bytes))),
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            all_members!(ZstdDecoder::new(reader(bytes)))
        }
        [b'B', b'Z', b'h', _, b'1', b'A', b'Y', b'&', b'S', b'Y', ..] | [b'B', b'Z', b'h', _, 0x17, ..] => {
            all_members!(BzDecoder::new(reader(bytes)))
        }
        [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => {
            all_members!(XzDecoder::with_mem_limit(reader(bytes), MAX_XZ_MEMORY_BYTES))
        }
        [b'P', b'A', b'R', b'1', 0x15, ..] => return no_text("Parquet", "Load it with FORMAT parquet."),
        [b'P', b'K', 3, 4, ..] | [0xd0, 0xcf, 0x11, 0xe0, ..] => {
            return no_text("a workbook or a zip archive", "Save the sheet as CSV, or unpack the archive.");
        }
        _ => return Ok(bytes),
    };
    let damaged = |cause: io::Error| {
        cause.downcast::<Error>().unwrap_or_else(|cause| malformed(format!("it cannot be decompressed: {cause}")))
    };
    Ok(ReaderStream::with_capacity(decoder, DECOMPRESSED_CHUNK_BYTES).map_err(damaged).boxed())
}
