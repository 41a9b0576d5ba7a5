//! A process of its own, since it keeps to one core. It goes by processor time, and not by the clock.
#![cfg(target_os = "linux")]

use std::time::{Duration, Instant};

use scheduler::{Account, Place, Priority};

#[tokio::test]
async fn the_scan_that_is_due_first_has_the_core_and_the_others_go_on_after_it() {
    // SAFETY: the set is a local, and all zeroes are an empty one. The scheduler's threads inherit it.
    unsafe {
        let mut cores = std::mem::zeroed();
        libc::CPU_SET(libc::sched_getcpu() as usize, &mut cores);
        assert_eq!(libc::sched_setaffinity(0, size_of_val(&cores), &cores), 0);
    }
    let start = |due_s| {
        let (account, due) = (Account::current(), Instant::now() + Duration::from_secs(due_s));
        account.line_up(Place { due, price: Duration::from_secs(1), is_light: false, is_long: false });
        let job = account.clone().spawn::<()>(Priority::Scan, async {
            loop {
                governor::checkpoint();
            }
        });
        (account, job)
    };
    let until_it_has = async |account: &Account, ms| {
        while account.cpu_time() < Duration::from_millis(ms) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let (later, _later_job) = start(200);
    until_it_has(&later, 50).await;
    let (urgent, urgent_job) = start(100);
    until_it_has(&urgent, 50).await;
    let before = later.cpu_time();
    until_it_has(&urgent, 450).await;
    assert!(later.cpu_time() - before < Duration::from_millis(100), "{:?}", later.cpu_time() - before);

    drop(urgent_job);
    until_it_has(&later, 400).await;
    let cost = urgent.take_cost();
    assert!((400..900).contains(&cost.as_millis()), "{cost:?}");
}
