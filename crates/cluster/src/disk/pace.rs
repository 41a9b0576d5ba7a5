//! Telling a slow disk from a busy one, by the watchdog's probes.
//!
//! A disk is *slow* if one small synced write after another takes over a second, though it has little else to do. A load, a repair
//! or the reading of all its files after a restart may hold a probe up as long, and moves many bytes meanwhile.

use std::time::Duration;

use parking_lot::Mutex;

const PROMPT_BELOW: Duration = Duration::from_millis(500);
const SLOW_FROM: Duration = Duration::from_secs(1);
const SLOW_AFTER_PROBES: u32 = 3;
const BUSY_BYTES_A_SECOND: f64 = 1e6;

#[derive(Default)]
pub(crate) struct Pace(Mutex<Probes>);

#[derive(Default)]
struct Probes {
    prompt_in_a_row: u32,
    slow_in_a_row: u32,
}

/// By the text of Linux's `/proc/self/io`.
pub(super) fn moved_bytes(counters: &str) -> u64 {
    let counters = counters.lines().filter_map(|line| line.split_once(": "));
    let moved = counters.filter(|(name, _)| ["read_bytes", "write_bytes"].contains(name));
    moved.filter_map(|(_, bytes)| bytes.parse::<u64>().ok()).sum()
}

impl Pace {
    /// The rate is that of reads and writes since the probe before.
    pub fn note_probe(&self, took: Duration, bytes_a_second: f64) {
        let is_busy = bytes_a_second > BUSY_BYTES_A_SECOND;
        // Only a quicker probe clears a disk that has been found slow.
        let is_slow = took >= SLOW_FROM && (self.is_slow() || !is_busy);
        let Probes { prompt_in_a_row, slow_in_a_row } = &mut *self.0.lock();
        *slow_in_a_row = if is_slow { slow_in_a_row.saturating_add(1) } else { 0 };
        *prompt_in_a_row = if took < PROMPT_BELOW { prompt_in_a_row.saturating_add(1) } else { 0 };
    }

    pub fn is_slow(&self) -> bool {
        self.0.lock().slow_in_a_row >= SLOW_AFTER_PROBES
    }

    pub fn is_prompt(&self) -> bool {
        self.0.lock().prompt_in_a_row >= SLOW_AFTER_PROBES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `!` is a slow probe, and `B` one of a busy disk.
    fn is_slow_after(probes: &str) -> bool {
        let pace = Pace::default();
        for probe in probes.chars() {
            pace.note_probe(SLOW_FROM * u32::from(probe != '.'), if probe == 'B' { 2e7 } else { 4e3 });
        }
        pace.is_slow()
    }

    #[test]
    fn reads_from_the_kernels_cache_keep_no_disk_busy() {
        assert_eq!(moved_bytes("rchar: 9000\nread_bytes: 40\nwrite_bytes: 2\ncancelled_write_bytes: 700\n"), 42);
    }

    #[test]
    fn neither_a_busy_disk_nor_one_that_hesitates_is_slow() {
        assert_eq!(
            ["!!!", "!!!B", "!!!.", "!!.!!", "BBBB", "!!B!!"].map(is_slow_after),
            [true, true, false, false, false, false]
        );
    }
}
