//! A process of its own, since it keeps to one core. It goes by processor time, and not by the clock.
#![cfg(target_os = "linux")]

use std::time::Duration;

use scheduler::{Account, Priority};

#[tokio::test]
async fn many_threads_of_upkeep_take_no_more_from_a_scan_than_one() {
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
    let until_it_has = async |account: &Account, ms| {
        while account.cpu_time() < Duration::from_millis(ms) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let upkeep = [Priority::Upkeep; 8].map(start);
    let kept_up = || upkeep.iter().map(|(account, _)| account.cpu_time()).sum::<Duration>();
    let (scan, _job) = start(Priority::Scan);
    until_it_has(&scan, 200).await;
    let before = kept_up();
    until_it_has(&scan, 1200).await;
    // By niceness alone it would be 2.6 s.
    let got = kept_up() - before;
    assert!(got < Duration::from_millis(1500), "{got:?} beside a second of a scan");
    for (account, _) in &upkeep {
        until_it_has(account, 10).await;
    }
}
