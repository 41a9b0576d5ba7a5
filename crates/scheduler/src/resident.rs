//! The memory that the kernel counts against the process, and the means to lower it.
//!
//! It can be ten times what is allocated. The allocator keeps freed blocks for seconds, each thread keeps some of every
//! size for itself, and one byte in use holds a huge page of 2 MiB. All that buys speed, so it is given up only while
//! the process is [frugal](set_frugal).

use std::cell::Cell;
use std::fs::File;
#[cfg(target_os = "linux")]
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use libmimalloc_sys::{mi_arenas_purge, mi_collect, mi_option_arena_purge_min_size, mi_option_set};

/// The allocator's smallest unit. Otherwise it gives back only whole huge pages.
const FRUGAL_PURGE_KIB: libc::c_long = 64;
#[cfg(target_os = "linux")]
const STRIP_BYTES: usize = 32 << 10;

static STATM: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
static IS_FRUGAL: AtomicBool = AtomicBool::new(false);
static RELEASES: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static RELEASES_JOINED: Cell<u64> = const { Cell::new(0) };
}

#[derive(Clone, Copy)]
pub(crate) struct Resident {
    /// What is no file's, and what the kernel therefore cannot take back.
    pub own_bytes: usize,
    /// The pages of the program's file, and of its libraries'.
    pub file_bytes: usize,
}

/// Only Linux tells.
pub(crate) fn measure() -> Option<Resident> {
    let mut text = [0; 160];
    let length = STATM.as_ref()?.read_at(&mut text, 0).ok()?;
    let mut pages = str::from_utf8(&text[..length]).ok()?.split(' ').skip(1).map(str::parse::<usize>);
    let resident = pages.next()?.ok()?;
    let of_files = pages.next()?.ok()?;
    // SAFETY: the call takes no pointers.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    Some(Resident { own_bytes: resident.saturating_sub(of_files) * page_bytes, file_bytes: of_files * page_bytes })
}

/// Gives back the pages of the program's code and constants. Those that are still used come again from the kernel's cache.
#[cfg(target_os = "linux")]
pub(crate) fn release_program() {
    static PARTS: LazyLock<Vec<Range<usize>>> = LazyLock::new(|| {
        let parts = parts_of_the_program();
        parts.iter().for_each(cut_into_strips);
        parts
    });
    for part in &*PARTS {
        // SAFETY: a part that was never writable has only what its file has, so it reads the same afterwards.
        unsafe { libc::madvise(part.start as *mut _, part.len(), libc::MADV_DONTNEED) };
    }
}

/// A fault may map 2 MiB of a file at once, but nothing beyond its own mapping. Neighbours stay apart if they differ in some flag.
#[cfg(target_os = "linux")]
fn cut_into_strips(part: &Range<usize>) {
    for start in (part.start + STRIP_BYTES..part.end).step_by(2 * STRIP_BYTES) {
        // SAFETY: it changes no memory, and a dump leaves out what a file has anyway.
        unsafe { libc::madvise(start as *mut _, STRIP_BYTES.min(part.end - start), libc::MADV_DONTDUMP) };
    }
}

/// The addresses of those that are not writable, without the pages that they share with others.
#[cfg(target_os = "linux")]
fn parts_of_the_program() -> Vec<Range<usize>> {
    unsafe extern "C" fn list(object: *mut libc::dl_phdr_info, _: usize, parts: *mut libc::c_void) -> libc::c_int {
        // SAFETY: the loader describes an object that is mapped, and passes on the pointer that it was given.
        unsafe {
            let (object, page_bytes) = (&*object, libc::sysconf(libc::_SC_PAGESIZE) as usize);
            for part in std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) {
                let address = (object.dlpi_addr + part.p_vaddr) as usize;
                let start = address.next_multiple_of(page_bytes);
                let end = (address + part.p_filesz as usize) / page_bytes * page_bytes;
                if part.p_type == libc::PT_LOAD && part.p_flags & libc::PF_W == 0 && start < end {
                    (*parts.cast::<Vec<Range<usize>>>()).push(start..end);
                }
            }
        }
        // The program comes first, and this ends the walk.
        1
    }
    let mut parts = Vec::<Range<usize>>::new();
    // SAFETY: the callback keeps none of the pointers that it gets.
    unsafe { libc::dl_iterate_phdr(Some(list), (&raw mut parts).cast()) };
    parts
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn release_program() {}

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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_programs_pages_are_given_back_and_read_the_same_afterwards() {
        static CONSTANTS: [u8; 32 << 20] = [1; 32 << 20];
        let read = || assert!(std::hint::black_box(&CONSTANTS).iter().step_by(4096).all(|byte| *byte == 1));
        read();
        let before_bytes = measure().unwrap().file_bytes;
        release_program();
        assert!(measure().unwrap().file_bytes + CONSTANTS.len() / 2 < before_bytes);
        // What follows can fail only where the kernel happens to hold the file in large pieces.
        assert!(
            std::fs::read_to_string("/proc/self/maps").unwrap().lines().count() > CONSTANTS.len() / STRIP_BYTES / 2
        );
        assert!(std::hint::black_box(&CONSTANTS).iter().step_by(2 << 20).all(|byte| *byte == 1));
        assert!(
            measure().unwrap().file_bytes + CONSTANTS.len() / 2 < before_bytes,
            "a few bytes bring all of them back"
        );
        read();
    }
}
