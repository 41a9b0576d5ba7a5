//! What the operating system lets one thread see of another, and do to it.
//!
//! Only on Linux has a thread a niceness of its own. Elsewhere priorities do nothing, and a running thread is taken to
//! have a core to itself.

use std::thread::Thread;
use std::time::Duration;

pub(crate) struct OsThread {
    handle: Thread,
    #[cfg(target_os = "linux")]
    id: libc::pid_t,
    #[cfg(target_os = "linux")]
    cpu_clock: libc::clockid_t,
}

impl OsThread {
    pub fn unpark(&self) {
        self.handle.unpark();
    }
}

#[cfg(target_os = "linux")]
impl OsThread {
    pub fn current() -> OsThread {
        let mut cpu_clock = 0;
        // SAFETY: the thread is the caller's own, and the pointer is to a local.
        let id = unsafe {
            libc::pthread_getcpuclockid(libc::pthread_self(), &mut cpu_clock);
            libc::syscall(libc::SYS_gettid) as libc::pid_t
        };
        OsThread { handle: std::thread::current(), id, cpu_clock }
    }

    /// Relative to the process's own, which an operator may have raised.
    pub fn set_niceness(&self, niceness: i32) {
        // SAFETY: the calls take no pointers.
        let has_failed = unsafe {
            let base = libc::getpriority(libc::PRIO_PROCESS, std::process::id());
            libc::setpriority(libc::PRIO_PROCESS, self.id as libc::id_t, base + niceness) != 0
        };
        if has_failed {
            tracing::debug!(niceness, error = %std::io::Error::last_os_error(), "a thread keeps its priority");
        }
    }

    /// Whether it runs or waits for a core, and is not blocked. Where that cannot be told, it is taken to be.
    pub fn is_ready_to_run(&self) -> bool {
        let stat = std::fs::read_to_string(format!("/proc/self/task/{}/stat", self.id)).unwrap_or_default();
        stat.rsplit_once(") ").is_none_or(|(_, fields)| fields.starts_with('R'))
    }

    /// The processor time that it has used, if that can be told.
    pub fn cpu_time(&self) -> Option<Duration> {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the pointer is to a local. The clock of a thread that has ended gives an error.
        let is_read = unsafe { libc::clock_gettime(self.cpu_clock, &mut time) } == 0;
        is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }
}

/// The processor time that the calling thread has used.
pub(crate) fn own_cpu_time() -> Duration {
    nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from)
}

#[cfg(not(target_os = "linux"))]
impl OsThread {
    pub fn current() -> OsThread {
        OsThread { handle: std::thread::current() }
    }

    pub fn set_niceness(&self, _niceness: i32) {}

    pub fn is_ready_to_run(&self) -> bool {
        false
    }

    pub fn cpu_time(&self) -> Option<Duration> {
        None
    }
}
