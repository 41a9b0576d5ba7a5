//! The memory that the kernel counts against the process, and the means to lower it.
//!
//! It can be ten times what is allocated. The allocator keeps freed blocks for seconds, each thread keeps some of every
//! size for itself, and one byte in use holds a huge page of 2 MiB. All that buys speed, so it is given up only while
//! the process is [frugal](set_frugal).

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use libmimalloc_sys::{mi_arenas_purge, mi_collect, mi_option_arena_purge_min_size, mi_option_set};

/// The allocator's smallest unit. Otherwise it gives back only whole huge pages.
const FRUGAL_PURGE_KIB: libc::c_long = 64;

static STATM: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
static IS_FRUGAL: AtomicBool = AtomicBool::new(false);
static RELEASES: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static RELEASES_JOINED: Cell<u64> = const { Cell::new(0) };
}

/// The resident memory that is no file's, and that the kernel therefore cannot take back. Only Linux tells.
pub(crate) fn bytes() -> Option<usize> {
    let mut text = [0; 160];
    let length = STATM.as_ref()?.read_at(&mut text, 0).ok()?;
    let mut pages = str::from_utf8(&text[..length]).ok()?.split(' ').skip(1).map(str::parse::<usize>);
    let resident = pages.next()?.ok()?;
    let of_files = pages.next()?.ok()?;
    // SAFETY: the call takes no pointers.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    Some(resident.saturating_sub(of_files) * page_bytes)
}

/// A frugal process takes no new huge pages, and gives back parts of those that it has.
pub(crate) fn set_frugal(is_frugal: bool) {
    if IS_FRUGAL.swap(is_frugal, Relaxed) != is_frugal {
        // SAFETY: the call takes no pointers, and any thread may make it at any time.
        unsafe { mi_option_set(mi_option_arena_purge_min_size, if is_frugal { FRUGAL_PURGE_KIB } else { 0 }) };
        forbid_huge_pages(is_frugal);
    }
}

#[cfg(target_os = "linux")]
fn forbid_huge_pages(is_forbidden: bool) {
    use nix::sys::prctl::{get_thp_disable, set_thp_disable};
    static WERE_FORBIDDEN_AT_START: LazyLock<bool> = LazyLock::new(|| get_thp_disable().unwrap_or(false));
    if !*WERE_FORBIDDEN_AT_START && let Err(error) = set_thp_disable(is_forbidden) {
        tracing::debug!(%error, "the use of huge pages stays as it is");
    }
}

#[cfg(not(target_os = "linux"))]
fn forbid_huge_pages(_is_forbidden: bool) {}

/// Gives back the free blocks that no thread keeps for itself, and has each thread [join in](join_release).
pub(crate) fn release() {
    RELEASES.fetch_add(1, Relaxed);
    // SAFETY: the call takes no pointers, and any thread may make it at any time.
    unsafe { mi_arenas_purge() };
}

/// For a thread between two pieces of work. If memory has been short since its last call, it lets go of its free blocks.
pub fn join_release() {
    let releases = RELEASES.load(Relaxed);
    if RELEASES_JOINED.replace(releases) != releases {
        // SAFETY: as above.
        unsafe { mi_collect(false) };
    }
}

/// Gives back at once the free blocks of the process, and those that the calling thread keeps for itself.
pub fn release_memory() {
    // SAFETY: as above.
    unsafe { mi_collect(true) };
}
