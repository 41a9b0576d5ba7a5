//! Checksums for what is spilled. DataFusion believes whatever it reads back, so a flipped bit would reach the answer.
//!
//! A file is a row of frames: a length, a checksum, and what one write gave. No byte is passed on before its frame is
//! checked. A file may be read while it grows, so no frame waits for a later write.

use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::{Buf, BufMut, Bytes};
use datafusion::error::{DataFusionError, Result};
use datafusion::execution::{SpillFile, SpillWriter};
use futures::{Stream, TryStreamExt, stream};
use tokio_util::codec::LengthDelimitedCodec;
use tokio_util::io::StreamReader;

const CONTENT_BYTES_MAX: usize = 64 << 10;
const CHECKSUM_BYTES: usize = size_of::<u32>();

pub(crate) struct Checked {
    file: Arc<dyn SpillFile>,
    frames: Arc<Frames>,
}

/// What is known of a file without its disk.
struct Frames {
    /// Tells its frames from another file's.
    seed: u32,
    written: AtomicU64,
}

impl Frames {
    fn checksum(&self, number: u64, content: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.seed);
        hasher.update(&number.to_le_bytes());
        hasher.update(content);
        hasher.finalize()
    }
}

impl Checked {
    pub fn new(file: Arc<dyn SpillFile>) -> Checked {
        let seed = RandomState::new().hash_one(()) as u32;
        Checked { file, frames: Arc::new(Frames { seed, written: AtomicU64::new(0) }) }
    }
}

fn damaged(how: impl std::fmt::Display) -> DataFusionError {
    io::Error::other(format!("a file that the statement has spilled to cannot be read back: {how}")).into()
}

impl SpillFile for Checked {
    fn path(&self) -> Option<&Path> {
        self.file.path()
    }

    fn size(&self) -> Option<u64> {
        self.file.size()
    }

    fn read_stream(&self) -> Result<Pin<Box<dyn Stream<Item = Result<Bytes>> + Send>>> {
        let bytes = StreamReader::new(self.file.read_stream()?);
        let found =
            LengthDelimitedCodec::builder().max_frame_length(CHECKSUM_BYTES + CONTENT_BYTES_MAX).new_read(bytes);
        let next = async |(mut found, frames, number): (Pin<Box<_>>, Arc<Frames>, u64)| {
            let frame: Option<bytes::BytesMut> = TryStreamExt::try_next(&mut found).await.map_err(damaged)?;
            let Some(mut frame) = frame else {
                return if number < frames.written.load(Ordering::Acquire) {
                    Err(damaged("it ends early"))
                } else {
                    Ok(None)
                };
            };
            if frame.try_get_u32().ok() != Some(frames.checksum(number, &frame)) {
                return Err(damaged("it fails its checksum"));
            }
            Ok(Some((frame.freeze(), (found, frames, number + 1))))
        };
        Ok(Box::pin(stream::try_unfold((Box::pin(found), self.frames.clone(), 0), next)))
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(Writer { file: self.file.open_writer()?, frames: self.frames.clone() }))
    }
}

struct Writer {
    file: Box<dyn SpillWriter>,
    frames: Arc<Frames>,
}

impl Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let content = &bytes[..bytes.len().min(CONTENT_BYTES_MAX)];
        let mut frame = Vec::with_capacity(size_of::<u32>() + CHECKSUM_BYTES + content.len());
        frame.put_u32((CHECKSUM_BYTES + content.len()) as u32);
        frame.put_u32(self.frames.checksum(self.frames.written.load(Ordering::Acquire), content));
        frame.put_slice(content);
        self.file.write_all(&frame)?;
        self.frames.written.fetch_add(1, Ordering::Release);
        Ok(content.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl SpillWriter for Writer {
    fn finish(&mut self) -> Result<()> {
        self.file.finish()
    }
}

#[cfg(test)]
mod tests {
    use datafusion::execution::TempFileFactory;
    use exact::Code;

    use super::*;
    use crate::failure::ours;
    use crate::spills::Spills;

    #[tokio::test]
    async fn no_damage_to_a_spill_is_read_back() {
        let folder = tempfile::tempdir().unwrap();
        let file = Spills::new(folder.path()).unwrap().create_temp_file("rows").unwrap();
        let mut writer = file.open_writer().unwrap();
        let long = vec![7; CONTENT_BYTES_MAX + 9];
        let parts: [&[u8]; 3] = [b"one", b"two", &long];
        parts.iter().for_each(|part| writer.write_all(part).unwrap());
        let read =
            async || file.read_stream().unwrap().map_ok(Vec::from).try_concat().await.map_err(|it| ours(it).code);
        assert_eq!(read().await, Ok(parts.concat()));

        let sound = std::fs::read(file.path().unwrap()).unwrap();
        let flipped =
            (0..40).chain([sound.len() - 1]).map(|at| [&sound[..at], &[sound[at] ^ 16], &sound[at + 1..]].concat());
        let cut = (0..40).map(|length| sound[..length].to_vec());
        let swapped = [&sound[11..22], &sound[..11], &sound[22..]].concat();
        for bytes in flipped.chain(cut).chain([swapped]) {
            std::fs::write(file.path().unwrap(), bytes).unwrap();
            assert_eq!(read().await, Err(Code::IO));
        }
    }
}
