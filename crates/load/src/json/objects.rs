//! Cutting a text into its objects.
//!
//! Brackets say where one ends, and not lines. So the objects may also be indented over many lines, or be the elements of one list.

use std::borrow::Cow;
use std::ops::Range;

use bytes::{Buf, Bytes, BytesMut};
use exact::{Code, Error, Result};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use language::CopyOptions;

use crate::delimited::{Pieces, decoded, encoding_named, not_in};

const CHUNK_BYTES: usize = 1 << 20;
const MAX_OBJECT_BYTES: usize = 16 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// psql ends the data that a script holds with this.
const END_MARKER: &[u8] = b"\\.";

/// Where each is, and the line on which it begins.
type Objects = Vec<(Range<usize>, u64)>;

/// Some whole objects.
pub(super) struct Chunk {
    bytes: Bytes,
    objects: Objects,
}

impl Chunk {
    pub fn len(&self) -> usize {
        self.objects.len()
    }

    /// The same objects, at most so many in each chunk.
    pub fn split(self, most: usize) -> Vec<Chunk> {
        self.objects.chunks(most).map(|some| Chunk { bytes: self.bytes.clone(), objects: some.to_vec() }).collect()
    }

    pub fn line(&self, object: usize) -> u64 {
        self.objects.get(object).map_or(1, |(_, line)| *line)
    }

    /// Each key of an object, with its value as it is written.
    pub fn pairs(&self, object: usize) -> Result<Vec<(Cow<'_, str>, &str)>> {
        let text = str::from_utf8(&self.bytes[self.objects[object].0.clone()]).map_err(|_| not_in("UTF8"))?;
        Ok(exact::json_pairs(text)?.expect("it begins with a brace"))
    }
}

struct Splitter {
    /// Absent once it has ended.
    text: Option<Pieces>,
    pending: BytesMut,
    /// That on which the pending bytes begin.
    line: u64,
    skipped_lines: u64,
    is_in_list: bool,
}

pub(super) async fn chunks(bytes: Pieces, options: &CopyOptions) -> Result<BoxStream<'static, Result<Chunk>>> {
    let text = Some(decoded(bytes, encoding_named(&options.encoding)?).await?);
    let splitter =
        Splitter { text, pending: BytesMut::new(), line: 1, skipped_lines: options.skipped_lines, is_in_list: false };
    let next = async |mut splitter: Splitter| Ok(splitter.next().await?.map(|chunk| (chunk, splitter)));
    Ok(stream::try_unfold(splitter, next).boxed())
}

fn malformed(line: u64, fault: &str) -> Error {
    Error::new(Code::BAD_COPY, format!("line {line} {fault}"))
}

/// Whether a line ends with this byte.
fn ends_line(bytes: &[u8], at: usize) -> bool {
    bytes[at] == b'\n' || (bytes[at] == b'\r' && bytes.get(at + 1) != Some(&b'\n'))
}

impl Splitter {
    async fn next(&mut self) -> Result<Option<Chunk>> {
        loop {
            if self.pending.len() > MAX_OBJECT_BYTES {
                let message = format!("the object at line {} is longer than {MAX_OBJECT_BYTES} bytes", self.line);
                return Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint("A bracket may be left open there."));
            }
            let enough = self.pending.len() + CHUNK_BYTES;
            while let Some(text) = self.text.as_mut().filter(|_| self.pending.len() < enough) {
                match text.try_next().await? {
                    Some(piece) => self.pending.extend_from_slice(&piece),
                    None => self.text = None,
                }
            }
            let (objects, end) = self.whole_objects()?;
            match self.text {
                _ if !objects.is_empty() => {
                    return Ok(Some(Chunk { bytes: self.pending.split_to(end).freeze(), objects }));
                }
                Some(_) => self.pending.advance(end),
                None if end < self.pending.len() => {
                    return Err(malformed(self.line, "begins an object that does not end"));
                }
                None if self.is_in_list => return Err(malformed(self.line, "is the last, and the list has not ended")),
                None => return Ok(None),
            }
        }
    }

    /// Those among the pending bytes, and where the rest begins.
    fn whole_objects(&mut self) -> Result<(Objects, usize)> {
        let (bytes, mut objects, mut at) = (&self.pending[..], Vec::new(), 0);
        // What the last few bytes mean may depend on those that follow.
        let certain = if self.text.is_some() { bytes.len().saturating_sub(8) } else { bytes.len() };
        while at < certain {
            match bytes[at] {
                _ if ends_line(bytes, at) => self.line += 1,
                _ if self.line <= self.skipped_lines => {}
                // A record separator parts the texts of RFC 7464.
                b' ' | b'\t' | b'\r' | b',' | 0x1e => {}
                bracket @ (b'[' | b']') if self.is_in_list == (bracket == b']') => self.is_in_list ^= true,
                b'{' => {
                    let Some((length, lines)) = measure(&bytes[at..], self.line)? else { break };
                    objects.push((at..at + length, self.line));
                    (at, self.line) = (at + length - 1, self.line + lines);
                }
                _ if bytes[at..].starts_with(BYTE_ORDER_MARK) => at += BYTE_ORDER_MARK.len() - 1,
                _ if self.text.is_none() && bytes[at..].trim_ascii_end() == END_MARKER => at += END_MARKER.len() - 1,
                _ => {
                    let hint = "Each row is an object, such as {\"id\": 1}. SKIP n passes over lines above the first, and \
                                ENCODING names an encoding other than UTF-8.";
                    return Err(malformed(self.line, "has something that is no JSON object").with_hint(hint));
                }
            }
            at += 1;
        }
        Ok((objects, at))
    }
}

/// The length of the object with which the bytes begin, and how many lines end in it. None, if they end before it does.
fn measure(bytes: &[u8], first_line: u64) -> Result<Option<(usize, u64)>> {
    let (mut at, mut depth, mut lines, mut is_in_string) = (0, 0, 0, false);
    while let Some(byte) = bytes.get(at) {
        match (byte, is_in_string) {
            (b'"', _) => is_in_string ^= true,
            (b'\\', true) => at += 1,
            (b'\n' | b'\r', true) => return Err(malformed(first_line + lines, "ends inside a string")),
            (b'\n' | b'\r', false) => lines += u64::from(ends_line(bytes, at)),
            (b'{' | b'[', false) => depth += 1,
            (b'}' | b']', false) if depth == 1 => return Ok(Some((at + 1, lines))),
            (b'}' | b']', false) => depth -= 1,
            _ => {}
        }
        at += 1;
    }
    Ok(None)
}
