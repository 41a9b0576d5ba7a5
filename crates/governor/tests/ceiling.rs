//! Waiting for memory. The ceiling is the whole process's, so this is one test in a program of its own.

use std::hint::black_box;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use governor::{Ceiling, Counting, Meter, Scope, allocated_bytes, set_ceiling};

#[global_allocator]
static ALLOCATOR: Counting<std::alloc::System> = Counting(std::alloc::System);

const MIB: usize = 1 << 20;

fn allocate(meter: &Arc<Meter>, mib: usize) -> JoinHandle<()> {
    let scope = Scope::new(meter.clone());
    thread::spawn(move || scope.run(|| drop(black_box(vec![0u8; mib * MIB]))).unwrap())
}

fn waiting() -> (Arc<Meter>, JoinHandle<()>) {
    let meter = Arc::<Meter>::default();
    let work = allocate(&meter, 16);
    while !meter.is_stuck() {
        assert!(!work.is_finished(), "it has allocated past the ceiling");
        thread::yield_now();
    }
    (meter, work)
}

#[test]
fn past_the_ceiling_work_waits_until_memory_has_gone_or_it_is_let_through() {
    let ceiling_bytes = allocated_bytes() + 32 * MIB;
    set_ceiling(Ceiling { working_bytes: ceiling_bytes, stopping_bytes: ceiling_bytes, modest_bytes: 4 * MIB });
    let take_all = || black_box(vec![0u8; 32 * MIB]);

    let (taken, (meter, work)) = (take_all(), waiting());
    drop(taken);
    work.join().unwrap();
    assert!(!meter.take_vain_wait());

    let (_taken, modest) = (take_all(), Arc::<Meter>::default());
    allocate(&modest, 1).join().unwrap();
    assert!(!modest.take_vain_wait());

    let (meter, work) = waiting();
    while !meter.take_vain_wait() {
        thread::sleep(Duration::from_millis(10));
    }
    meter.stop();
    assert!(meter.is_stuck());
    meter.let_through();
    work.join().unwrap();
}
