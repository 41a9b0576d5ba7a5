//! The way from a line of the log to standard error.
//!
//! A file takes each line at once. Anything else has a reader, who may stall, and no thread of the node's must wait for
//! that. So the lines go through a bounded queue. The log is the record of who asked what, and the queue dies with the
//! process. So a statement waits until its announcement has left the queue, and is refused if the reader has stalled.
//!
//! The lines that stay behind then are also put into a file, the *backlog*, until the reader has taken them. The next process
//! begins its log with any backlog that it finds.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use exact::{Code, Error, Result};
use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;
use tokio::time::timeout;

const REFUSING_FROM_BYTES: u64 = 4 << 20;
const DROPPING_FROM_BYTES: u64 = 16 << 20;
/// The backlog is written anew once the reader has taken so much of it.
const READ_BACKLOG_BYTES_MAX: u64 = 1 << 20;
/// How long a process that is ending waits for the reader.
const LAST_LINES_TIMEOUT: Duration = Duration::from_secs(1);
/// Waits are counted in ticks, so that a pause of this process does not pass for a stall of the reader.
const TICK: Duration = Duration::from_millis(100);
/// A reader that takes no line for so long has stalled.
const STALLED_AFTER_TICKS: u32 = 20;
/// How long a statement waits for a reader that is merely slow.
const AWAITED_TICKS_MAX: u32 = 100;

static QUEUE: Mutex<Queue> = Mutex::new(Queue {
    waiting: VecDeque::new(),
    queued_bytes: 0,
    written_bytes: 0,
    saved_bytes: 0,
    awaited_bytes: 0,
    stalled_at_bytes: None,
});
static CHANGED: Condvar = Condvar::new();
/// Tells the backlog's thread of each change to `awaited_bytes`.
static AWAITED: Condvar = Condvar::new();
/// Has `written_bytes`, and tells statements of each change to that or to `saved_bytes`.
static WRITTEN: LazyLock<watch::Sender<u64>> = LazyLock::new(watch::Sender::default);

struct Queue {
    /// A line stays until it has been written.
    waiting: VecDeque<Arc<[u8]>>,
    /// Since the process began, like the next two.
    queued_bytes: u64,
    written_bytes: u64,
    /// How far the backlog has reached.
    saved_bytes: u64,
    /// How far some statement waits for it to reach.
    awaited_bytes: u64,
    /// How much had been written at the last stall. Until more is, nobody need wait to find that out again.
    stalled_at_bytes: Option<u64>,
}

impl Queue {
    /// Those that would outlast the process.
    fn safe_bytes(&self) -> u64 {
        self.written_bytes.max(self.saved_bytes)
    }

    /// The lines that begin there or later, the last first.
    fn lines_from(&self, start_bytes: u64) -> Vec<Arc<[u8]>> {
        let mut begins_at = self.queued_bytes;
        let is_later = |line: &&Arc<[u8]>| {
            begins_at -= line.len() as u64;
            begins_at >= start_bytes
        };
        self.waiting.iter().rev().take_while(is_later).cloned().collect()
    }

    /// Counting those that are being written.
    fn unwritten_bytes(&self) -> u64 {
        self.queued_bytes - self.written_bytes
    }
}

/// Takes whole lines, and never waits for their reader.
pub struct Log;

impl Log {
    /// Gives the reader a moment to take what is queued.
    pub fn finish() {
        CHANGED.wait_while_for(&mut QUEUE.lock(), |queue| queue.unwritten_bytes() > 0, LAST_LINES_TIMEOUT);
    }

    /// Logs the backlog that an earlier process has left in this file, and keeps its own there from now on.
    pub fn keep_backlog_in(path: PathBuf) {
        let left = fs::read(&path).unwrap_or_default();
        left.split_inclusive(|&byte| byte == b'\n')
            .filter(|line| line.ends_with(b"\n"))
            .for_each(|line| _ = Log.write(line));
        if let Err(error) = std::thread::Builder::new().name("backlog".into()).spawn(move || keep_backlog(&path)) {
            tracing::warn!(%error, "lines that wait for the log's reader are kept only in memory");
        }
    }

    /// Returns once all lines so far are written or in the backlog, or the disk has stalled too.
    pub(crate) async fn await_on_disk() {
        let wanted_bytes = {
            let mut queue = QUEUE.lock();
            queue.awaited_bytes = queue.queued_bytes;
            queue.awaited_bytes
        };
        AWAITED.notify_one();
        let is_safe = |_: &u64| QUEUE.lock().safe_bytes() >= wanted_bytes;
        for _ in 0..AWAITED_TICKS_MAX {
            if timeout(TICK, WRITTEN.subscribe().wait_for(is_safe)).await.is_ok() {
                return;
            }
        }
    }

    /// Fails if a statement that began now might leave no line.
    pub(crate) fn check_is_read() -> Result<()> {
        if QUEUE.lock().unwritten_bytes() < REFUSING_FROM_BYTES { Ok(()) } else { Err(unread()) }
    }

    /// Returns once all lines so far have left this process, and fails if the reader does not take them in time.
    pub(crate) async fn await_written() -> Result<()> {
        let wanted_bytes = QUEUE.lock().queued_bytes;
        let mut idle_ticks = 0;
        for _ in 0..AWAITED_TICKS_MAX {
            let before = match &*QUEUE.lock() {
                queue if queue.written_bytes >= wanted_bytes => return Ok(()),
                queue if queue.stalled_at_bytes == Some(queue.written_bytes) => break,
                queue => queue.written_bytes,
            };
            if timeout(TICK, WRITTEN.subscribe().wait_for(|&bytes| bytes >= wanted_bytes)).await.is_ok() {
                return Ok(());
            }
            let mut queue = QUEUE.lock();
            idle_ticks = if queue.written_bytes == before { idle_ticks + 1 } else { 0 };
            if idle_ticks == STALLED_AFTER_TICKS {
                queue.stalled_at_bytes = Some(before);
            }
        }
        Err(unread())
    }
}

fn unread() -> Error {
    Error::new(Code::OVERLOADED, "this node's log is not being read, so it can record no more statements")
        .with_hint("Connect to another node, and see to whatever reads this one's standard error.")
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
        if queue.unwritten_bytes() < DROPPING_FROM_BYTES {
            queue.waiting.push_back(line.into());
            queue.queued_bytes += line.len() as u64;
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
    let stream = std::io::stderr().as_fd().try_clone_to_owned().map(File::from);
    stream.and_then(|stream| stream.metadata()).is_ok_and(|metadata| metadata.is_file())
}

fn pass_on() {
    loop {
        let mut queue = QUEUE.lock();
        CHANGED.wait_while(&mut queue, |queue| queue.waiting.is_empty());
        let line = queue.waiting[0].clone();
        drop(queue);
        // There is nowhere to report that the log cannot be written.
        _ = std::io::stderr().write_all(&line);
        let mut queue = QUEUE.lock();
        queue.waiting.pop_front();
        queue.written_bytes += line.len() as u64;
        drop(queue);
        WRITTEN.send_modify(|bytes| *bytes += line.len() as u64);
        CHANGED.notify_all();
    }
}

/// Saves the lines once any has waited for a tick, or a statement waits for them.
fn keep_backlog(path: &Path) {
    // Where in the log the file begins, if it is this process's.
    let (mut queued_before, mut may_exist, mut start_bytes) = (QUEUE.lock().queued_bytes, true, None);
    loop {
        let mut queue = QUEUE.lock();
        AWAITED.wait_while_for(&mut queue, |queue| queue.awaited_bytes <= queue.safe_bytes(), TICK);
        if queue.written_bytes >= std::mem::replace(&mut queued_before, queue.queued_bytes).max(queue.awaited_bytes) {
            drop(queue);
            start_bytes = None;
            if std::mem::take(&mut may_exist) {
                _ = fs::remove_file(path);
            }
            continue;
        }
        let kept = start_bytes.filter(|start| queue.written_bytes - start <= READ_BACKLOG_BYTES_MAX);
        let start = kept.unwrap_or(queue.written_bytes);
        let lines = queue.lines_from(if kept.is_some() { queue.safe_bytes() } else { start });
        drop(queue);
        start_bytes = save(path, &lines, kept.is_some()).ok().map(|()| start);
        (QUEUE.lock().saved_bytes, may_exist) = (queued_before, true);
        WRITTEN.send_modify(|_| ());
    }
}

/// Appends the lines to the file, or else has them take its place.
fn save(path: &Path, last_first: &[Arc<[u8]>], appends: bool) -> std::io::Result<()> {
    let new = path.with_extension("new");
    let mut file = if appends { File::options().append(true).open(path)? } else { File::create(&new)? };
    last_first.iter().rev().try_for_each(|line| file.write_all(line))?;
    if appends { Ok(()) } else { fs::rename(new, path) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_backlog_of_a_reader_that_never_catches_up_loses_what_has_been_read() {
        let path = std::env::temp_dir().join(format!("whatif-backlog-{}", std::process::id()));
        Log::keep_backlog_in(path.clone());
        for letter in b'a'..=b'e' {
            {
                let mut queue = QUEUE.lock();
                queue.waiting.push_back(vec![letter; 1 << 20].into());
                queue.queued_bytes += 1 << 20;
                if queue.waiting.len() > 2 {
                    queue.waiting.pop_front();
                    queue.written_bytes += 1 << 20;
                }
            }
            Log::await_on_disk().await;
        }
        let saved = fs::read(&path).unwrap();
        assert_eq!(Vec::from_iter(saved.into_iter().step_by(1 << 20)), b"cde");
        QUEUE.lock().written_bytes = 5 << 20;
        let removal = async {
            while fs::exists(&path).unwrap() {
                tokio::time::sleep(TICK).await;
            }
        };
        timeout(Duration::from_secs(60), removal).await.expect("it goes once all is read");
    }
}
