//! Telling a slow disk from a busy one, by the watchdog's probes.
//!
//! A disk is *slow* if one small synced write after another takes over a second, though it has little else to do. A load, a repair
//! or the reading of all its files after a restart may hold a probe up as long, and moves many bytes meanwhile.
//!
//! The kernel counts a page as written once it is dirty, and takes that back if its file is deleted in time, as most spills are. So the
//! bytes of several probes are added up.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;

const PROMPT_BELOW: Duration = Duration::from_millis(500);
const SLOW_FROM: Duration = Duration::from_secs(1);
const SLOW_AFTER_PROBES: u32 = 3;
const PROBES_KEPT: usize = 64;
const BUSY_BYTES_A_SECOND: f64 = 1e6;

#[derive(Default)]
pub(crate) struct Pace(Mutex<Probes>);

#[derive(Default)]
struct Probes {
    prompt_in_a_row: u32,
    /// The bytes and the time of each slow probe since the last that was not, the latest first.
    slow: VecDeque<(i64, Duration)>,
    is_slow: bool,
}

/// By the text of Linux's `/proc/self/io`.
pub(super) fn moved_bytes(counters: &str) -> i64 {
    let counters = counters.lines().filter_map(|line| line.split_once(": "));
    let moved = |(name, bytes): (&str, &str)| match name {
        "read_bytes" | "write_bytes" => bytes.parse().ok(),
        "cancelled_write_bytes" => bytes.parse().ok().map(|bytes: i64| -bytes),
        _ => None,
    };
    counters.filter_map(moved).sum()
}

impl Probes {
    fn were_slow_while_idle(&self) -> bool {
        let (mut bytes, mut time) = (0, Duration::ZERO);
        self.slow.iter().zip(1..).any(|((more_bytes, more_time), probes)| {
            (bytes, time) = (bytes + more_bytes, time + *more_time);
            // What was counted before these probes, and taken back among them, may hide as much that was really written.
            probes >= SLOW_AFTER_PROBES && (bytes as f64).abs() <= BUSY_BYTES_A_SECOND * time.as_secs_f64()
        })
    }
}

impl Pace {
    /// The bytes were moved during the probe, and in the `pause` since the one before.
    pub fn note_probe(&self, pause: Duration, took: Duration, moved_bytes: i64) {
        let probes = &mut *self.0.lock();
        probes.slow.push_front((moved_bytes, pause + took));
        probes.slow.truncate(if took >= SLOW_FROM { PROBES_KEPT } else { 0 });
        // Only a quicker probe clears a disk that has been found slow.
        probes.is_slow = took >= SLOW_FROM && (probes.is_slow || probes.were_slow_while_idle());
        probes.prompt_in_a_row = if took < PROMPT_BELOW { probes.prompt_in_a_row.saturating_add(1) } else { 0 };
    }

    pub fn is_slow(&self) -> bool {
        self.0.lock().is_slow
    }

    pub fn is_prompt(&self) -> bool {
        self.0.lock().prompt_in_a_row >= SLOW_AFTER_PROBES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `!` is a slow probe, and `B` one of a busy disk. During `-` as much is taken back.
    fn is_slow_after(probes: &str) -> bool {
        let pace = Pace::default();
        for probe in probes.chars() {
            let bytes = 4000 + 20_000_000 * (i64::from(probe == 'B') - i64::from(probe == '-'));
            pace.note_probe(Duration::ZERO, SLOW_FROM * u32::from(probe != '.'), bytes);
        }
        pace.is_slow()
    }

    #[test]
    fn reads_from_the_kernels_cache_keep_no_disk_busy() {
        assert_eq!(moved_bytes("rchar: 9000\nread_bytes: 40\nwrite_bytes: 702\ncancelled_write_bytes: 700\n"), 42);
    }

    #[test]
    fn spills_that_never_reach_the_disk_do_not_keep_it_busy() {
        assert_eq!(["B-B-", "BBB---", "BBB-", "B-B"].map(is_slow_after), [true, true, false, false]);
    }

    #[test]
    fn neither_a_busy_disk_nor_one_that_hesitates_is_slow() {
        assert_eq!(
            ["!!!", "!!!B", "!!!.", "!!.!!", "BBBB", "!!B!!"].map(is_slow_after),
            [true, true, false, false, false, false]
        );
    }
}
