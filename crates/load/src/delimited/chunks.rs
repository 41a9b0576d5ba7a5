//! Cutting a text into whole records.

use bytes::{Buf, Bytes, BytesMut};
use exact::{Code, Error, Result};
use futures::TryStreamExt;
use memchr::{memchr_iter, memchr2};

use super::decoding::Pieces;
use super::dialect::{Dialect, END_MARKER};

const CHUNK_BYTES: usize = 1 << 20;
const MAX_RECORD_BYTES: usize = 16 << 20;

/// Whole records. Only the last chunk can close with the end marker.
#[derive(Clone)]
pub(super) struct Chunk {
    pub bytes: Bytes,
    /// Counted from 1.
    pub first_line: u64,
}

pub(super) struct Splitter {
    /// Absent once it has ended.
    text: Option<Pieces>,
    pub dialect: Dialect,
    pending: BytesMut,
    next_line: u64,
}

impl Splitter {
    /// Passes over so many lines, each of which may end in any way, and learns how the others end.
    pub async fn start(text: Pieces, dialect: Dialect, skipped_lines: u64) -> Result<Splitter> {
        let mut splitter = Splitter { text: Some(text), dialect, pending: BytesMut::new(), next_line: 1 };
        splitter.fill().await?;
        let mut last_lone_return = None;
        while splitter.next_line <= skipped_lines {
            match memchr2(b'\n', b'\r', &splitter.pending) {
                Some(end) => {
                    let end_bytes = if splitter.pending[end..].starts_with(b"\r\n") { 2 } else { 1 };
                    if end_bytes == 1 && splitter.pending[end] == b'\r' {
                        last_lone_return = Some(splitter.next_line);
                    }
                    splitter.pending.advance(end + end_bytes);
                    splitter.next_line += 1;
                }
                None if splitter.text.is_some() => splitter.fill().await?,
                None => return Ok(Splitter { pending: BytesMut::new(), ..splitter }),
            }
        }
        if splitter.pending.len() < CHUNK_BYTES {
            splitter.fill().await?;
        }
        splitter.dialect.take_line_end_of(&splitter.pending);
        let has_feeds =
            splitter.dialect.line_end == b'\n' && splitter.dialect.last_record_end(&splitter.pending).is_some();
        if let Some(line) = last_lone_return.filter(|_| has_feeds) {
            let message = format!("line {line} has a carriage return, which ends no line among the rows");
            return Err(Error::new(Code::BAD_COPY, message).with_hint("Remove it, so that SKIP can count the lines."));
        }
        Ok(splitter)
    }

    /// The last chunk's last record may lack its line end.
    pub async fn next(&mut self) -> Result<Option<Chunk>> {
        while self.text.is_some() {
            // What an end marker means depends on what follows it.
            let certain = self.pending.trim_ascii_end().strip_suffix(END_MARKER).unwrap_or(&self.pending);
            match self.dialect.last_record_end(certain) {
                Some(end) => return Ok(Some(self.cut(end + 1))),
                None => self.fill().await?,
            }
        }
        Ok((!self.pending.is_empty()).then(|| self.cut(self.pending.len())))
    }

    /// Reads much more, so that a long record is not searched many times. It does not stop inside a line end.
    async fn fill(&mut self) -> Result<()> {
        if self.pending.len() > MAX_RECORD_BYTES {
            let message = format!("the record at line {} is longer than {MAX_RECORD_BYTES} bytes", self.next_line);
            return Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint("A quote may be left open there."));
        }
        let enough = self.pending.len() + CHUNK_BYTES;
        while let Some(text) = &mut self.text
            && self.pending.len() < if self.pending.ends_with(b"\r") { enough + CHUNK_BYTES } else { enough }
        {
            match text.try_next().await? {
                Some(piece) => self.pending.extend_from_slice(&piece),
                None => self.text = None,
            }
        }
        Ok(())
    }

    fn cut(&mut self, len: usize) -> Chunk {
        let chunk = Chunk { bytes: self.pending.split_to(len).freeze(), first_line: self.next_line };
        self.next_line += memchr_iter(self.dialect.line_end, &chunk.bytes).count() as u64;
        chunk
    }
}
