//! What belongs to the process as a whole: its log, its threads, its signals, and how it dies.

use std::io::IsTerminal;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Barrier};
use std::time::Duration;

use anyhow::Result;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use server::Log;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

use crate::json_log::JsonLog;

/// Stored plans are decoded recursively.
const STACK_BYTES: usize = 16 << 20;
/// Threads that wait for the disk, besides one for each core.
const SPARE_DISK_THREADS: usize = 11;

const REPORT_TIMEOUT: Duration = Duration::from_secs(10);

static IS_EXITING: AtomicBool = AtomicBool::new(false);

/// Runs the program's main task. `log_filter` holds unless `WHATIF_LOG` gives another.
pub fn run(log_filter: &str, main: impl Future<Output = Result<()>>) -> Result<()> {
    start_log(log_filter);
    watch_for_panics();
    let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE)?;
    if let Err(error) = setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max) {
        tracing::warn!(%error, "could not raise the limit on open files");
    }
    let runtime = start_runtime()?;
    let outcome = runtime.block_on(main);
    // Whatever still runs has had its time to finish, and was never acknowledged.
    // The threads end with the process. Shutting down would detach them as they exit, on which glibc can crash.
    IS_EXITING.store(true, Ordering::SeqCst);
    std::mem::forget(runtime);
    Log::finish();
    outcome
}

/// The runtime that moves bytes, keeps timers and waits for the disk. Statements run elsewhere, in the [`scheduler`].
fn start_runtime() -> Result<Runtime> {
    let disk_threads = std::thread::available_parallelism()?.get() + SPARE_DISK_THREADS;
    let runtime = Builder::new_multi_thread()
        .enable_all()
        .on_thread_park(scheduler::join_release)
        .thread_stack_size(STACK_BYTES)
        .max_blocking_threads(disk_threads)
        .thread_keep_alive(Duration::from_secs(u32::MAX.into()))
        .build()?;
    // All are started now, and kept. One that a capture's thread started would inherit its niceness, and then serve everyone.
    let all_started = Arc::new(Barrier::new(disk_threads));
    for _ in 0..disk_threads {
        let all_started = all_started.clone();
        runtime.spawn_blocking(move || all_started.wait());
    }
    Ok(runtime)
}

/// Text for a person at a terminal, and otherwise a JSON object a line.
fn start_log(default_filter: &str) {
    let filter = EnvFilter::try_from_env("WHATIF_LOG").unwrap_or_else(|_| EnvFilter::new(default_filter));
    if std::io::stderr().is_terminal() {
        // A failure to write would be reported on the same stream, with a panic.
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| Log).log_internal_errors(false).init();
    } else {
        tracing_subscriber::registry().with(JsonLog(|| Log)).with(filter).init();
    }
}

/// A broken invariant must not pass for the clean end of a task or a stream. It ends its statement, or else the process.
fn watch_for_panics() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        // A job that is still running has no say in how the process ends.
        if IS_EXITING.load(Ordering::SeqCst) {
            return;
        }
        if scheduler::contain_panic(panic.location()) {
            let location = panic.location().map(tracing::field::display);
            return tracing::error!(location, cause = panic.payload_as_str(), "a statement's work panicked");
        }
        // The report waits for the log's reader, and the end of the process must not.
        _ = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(REPORT_TIMEOUT);
            std::process::abort()
        });
        // It has the user and the id of the statement that was being worked on, whose own line is never written.
        tracing::error!(target: "audit", "the node ends on a panic");
        Log::finish();
        report(panic);
        std::process::abort();
    }));
}

/// SIGHUP has PostgreSQL read its settings again, and a node has none to read. Its etcd inherits this.
pub fn outlast_hangups() -> Result<()> {
    use nix::sys::signal::{SigHandler, Signal, signal};
    // SAFETY: no handler is installed, and the former one is not called.
    unsafe { signal(Signal::SIGHUP, SigHandler::SigIgn) }?;
    Ok(())
}

/// Waits for SIGTERM or SIGINT. One that comes between two waits ends the second.
pub async fn stop_signal() -> Result<()> {
    static SIGNALS: tokio::sync::Mutex<Option<[tokio::signal::unix::Signal; 2]>> = tokio::sync::Mutex::const_new(None);
    let mut signals = SIGNALS.lock().await;
    let [terminate, interrupt] = match &mut *signals {
        Some(signals) => signals,
        none => none.insert([signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?]),
    };
    tokio::select! {
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use nix::sys::signal::{Signal, raise};
    use tokio::time::{sleep, timeout};

    use super::{outlast_hangups, stop_signal};

    #[tokio::test]
    async fn a_hangup_does_not_end_the_process() {
        outlast_hangups().unwrap();
        raise(Signal::SIGHUP).unwrap();
    }

    #[tokio::test]
    async fn a_signal_between_two_waits_is_not_lost() {
        assert!(timeout(Duration::from_millis(10), stop_signal()).await.is_err());
        raise(Signal::SIGINT).unwrap();
        sleep(Duration::from_millis(50)).await;
        timeout(Duration::from_secs(30), stop_signal()).await.unwrap().unwrap();
    }
}
