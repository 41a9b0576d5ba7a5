//! Threads that yield the processor to analysts.
//!
//! Copying a segment is mostly the network's work, which has the highest priority, and would take most of a one-core
//! node from its scans. But each chunk must first be read and then be written. Doing that in the background paces the
//! whole copy by what the two nodes have to spare.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

/// For all work that no analyst waits for.
const BACKGROUND_NICENESS: i32 = 19;

const THREADS_MAX: usize = 16;

pub(crate) static BACKGROUND: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder
        .thread_name("background")
        .max_blocking_threads(THREADS_MAX)
        .on_thread_start(|| lower_priority(BACKGROUND_NICENESS));
    builder.build().expect("a runtime without drivers needs nothing that could be refused")
});

/// For the watchdog's probes alone, at the usual priority.
pub(crate) static PROBING: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().thread_name("probe").build();
    runtime.expect("a runtime without drivers needs nothing that could be refused")
});

/// Of the calling thread. Only on Linux does each have a niceness of its own.
fn lower_priority(niceness: i32) {
    if cfg!(target_os = "linux") && niceness > 0 {
        // SAFETY: the call takes no pointers.
        let failed = unsafe { nix::libc::setpriority(nix::libc::PRIO_PROCESS, 0, niceness) } != 0;
        if failed {
            tracing::debug!(niceness, error = %std::io::Error::last_os_error(), "a thread keeps its priority");
        }
    }
}
