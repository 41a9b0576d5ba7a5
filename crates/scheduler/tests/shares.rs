//! A process of its own, since it keeps to one core.
#![cfg(target_os = "linux")]

use std::time::{Duration, Instant};

use scheduler::{Account, Place, Priority};

#[tokio::test]
async fn bulk_work_keeps_a_share_beside_scans_that_never_end() {
    // SAFETY: the set is a local, and all zeroes are an empty one. The scheduler's threads inherit it.
    unsafe {
        let mut cores = std::mem::zeroed();
        libc::CPU_SET(libc::sched_getcpu() as usize, &mut cores);
        assert_eq!(libc::sched_setaffinity(0, size_of_val(&cores), &cores), 0);
    }
    let start = |priority| {
        let account = Account::current();
        let job = account.clone().spawn::<()>(priority, async {
            loop {
                governor::checkpoint();
            }
        });
        (account, job)
    };
    let until = async |is_done: &dyn Fn() -> bool| {
        while !is_done() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let (capture, _job) = start(Priority::Bulk);
    capture.line_up(Place { due: Instant::now(), price: Duration::ZERO, is_light: false, is_long: true });
    until(&|| capture.cpu_time() > Duration::from_millis(300)).await;
    let scans = [Priority::Scan; 6].map(start);
    let scanned = || scans.iter().map(|(scan, _)| scan.cpu_time()).sum::<Duration>();
    until(&|| scanned() > Duration::from_millis(300)).await;
    let (before, paused_before, began) = (capture.cpu_time(), times_asleep("scan"), Instant::now());
    until(&|| scanned() > Duration::from_millis(1300)).await;
    // Where another process takes the core that is left, the scans can do no more than leave it.
    let (got, pauses) = (capture.cpu_time() - before, (times_asleep("scan") - paused_before) / scans.len());
    let is_core_shared = began.elapsed() > got + Duration::from_millis(1100);
    assert!(
        got > Duration::from_millis(150) || (is_core_shared && pauses > 15),
        "{got:?} beside a second of scans, in {pauses} pauses"
    );
}

/// How often the threads of a pool have left their core of their own accord.
fn times_asleep(pool: &str) -> usize {
    let threads = std::fs::read_dir("/proc/self/task").unwrap();
    let statuses = threads.filter_map(|thread| std::fs::read_to_string(thread.ok()?.path().join("status")).ok());
    let count = |status: String| {
        status.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:")?.trim().parse::<usize>().ok())
    };
    statuses.filter(|status| status.starts_with(&format!("Name:\t{pool}\n"))).filter_map(count).sum()
}
