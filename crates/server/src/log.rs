//! The way from a line of the log to standard error.
//!
//! A file takes each line at once. Anything else has a reader, who may stall, and no thread of the node's must wait for
//! that. So the lines go through a bounded queue. The log is the record of who asked what, and so statements are refused
//! well before any line has to be dropped.

use std::io::Write;
use std::os::fd::AsFd;
use std::sync::OnceLock;
use std::time::Duration;

use exact::{Code, Error, Result};
use parking_lot::{Condvar, Mutex};

const REFUSING_FROM_BYTES: usize = 4 << 20;
const DROPPING_FROM_BYTES: usize = 16 << 20;
/// How long a process that is ending waits for the reader.
const LAST_LINES_TIMEOUT: Duration = Duration::from_secs(1);

static QUEUE: Mutex<Queue> = Mutex::new(Queue { waiting: Vec::new(), unwritten_bytes: 0 });
static CHANGED: Condvar = Condvar::new();

struct Queue {
    waiting: Vec<u8>,
    /// Counting those that are being written.
    unwritten_bytes: usize,
}

/// Takes whole lines, and never waits for their reader.
pub struct Log;

impl Log {
    /// Gives the reader a moment to take what is queued.
    pub fn finish() {
        CHANGED.wait_while_for(&mut QUEUE.lock(), |queue| queue.unwritten_bytes > 0, LAST_LINES_TIMEOUT);
    }

    /// Fails if a statement that began now might leave no line.
    pub(crate) fn check_is_read() -> Result<()> {
        if QUEUE.lock().unwritten_bytes < REFUSING_FROM_BYTES {
            return Ok(());
        }
        Err(Error::new(Code::OVERLOADED, "this node's log is not being read, so it can record no more statements")
            .with_hint("Connect to another node, and see to whatever reads this one's standard error."))
    }
}

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> std::io::Result<usize> {
        static IS_QUEUED: OnceLock<bool> = OnceLock::new();
        if !IS_QUEUED
            .get_or_init(|| !is_file() && std::thread::Builder::new().name("log".into()).spawn(pass_on).is_ok())
        {
            return std::io::stderr().write_all(line).map(|()| line.len());
        }
        let mut queue = QUEUE.lock();
        if queue.unwritten_bytes < DROPPING_FROM_BYTES {
            queue.waiting.extend_from_slice(line);
            queue.unwritten_bytes += line.len();
            CHANGED.notify_all();
        } else {
            metrics::counter!("whatif_log_lines_dropped_total").increment(1);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

fn is_file() -> bool {
    let stream = std::io::stderr().as_fd().try_clone_to_owned().map(std::fs::File::from);
    stream.and_then(|stream| stream.metadata()).is_ok_and(|metadata| metadata.is_file())
}

fn pass_on() {
    loop {
        let mut queue = QUEUE.lock();
        CHANGED.wait_while(&mut queue, |queue| queue.waiting.is_empty());
        let lines = std::mem::take(&mut queue.waiting);
        drop(queue);
        // There is nowhere to report that the log cannot be written.
        _ = std::io::stderr().write_all(&lines);
        QUEUE.lock().unwritten_bytes -= lines.len();
        CHANGED.notify_all();
    }
}
