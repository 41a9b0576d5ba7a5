//! What belongs to the process as a whole: its log, its threads, its signals, and how it dies.

use std::io::IsTerminal;

use anyhow::Result;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

/// Statements are parsed and checked, recursively, on the threads that serve the network.
const STACK_BYTES: usize = 16 << 20;

/// Runs the program's main task. `log_filter` holds unless `WHATIF_LOG` gives another.
pub fn run(log_filter: &str, main: impl Future<Output = Result<()>>) -> Result<()> {
    start_log(log_filter);
    abort_on_panic();
    let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE)?;
    if let Err(error) = setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max) {
        tracing::warn!(%error, "could not raise the limit on open files");
    }
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().thread_stack_size(STACK_BYTES).build()?;
    let outcome = runtime.block_on(main);
    // Whatever still runs has had its time to finish, and was never acknowledged.
    runtime.shutdown_background();
    outcome
}

/// Text for a person at a terminal, and otherwise a JSON object a line.
fn start_log(default_filter: &str) {
    let filter = EnvFilter::try_from_env("WHATIF_LOG").unwrap_or_else(|_| EnvFilter::new(default_filter));
    // A failure to write would be reported on the same stream, with a panic. A full disk must not end the node.
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).log_internal_errors(false);
    if std::io::stderr().is_terminal() {
        log.init();
    } else {
        log.json().flatten_event(true).with_span_list(false).init();
    }
}

/// A broken invariant must not pass for the clean end of a task or a stream. Other nodes take over from a dead one.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if std::thread::current().name() != Some(server::PG_CATALOG_THREAD) && !session::is_panic_contained() {
            std::process::abort();
        }
    }));
}

/// Waits for SIGTERM or SIGINT.
pub async fn stop_signal() -> Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tokio::select! {
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}
