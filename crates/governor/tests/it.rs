//! The counting allocator, as a program's own.

use std::hint::black_box;
use std::sync::{Arc, LazyLock};

use governor::{Counting, Meter, Scope, checkpoint};

#[global_allocator]
static ALLOCATOR: Counting<std::alloc::System> = Counting(std::alloc::System);

fn metered() -> (Arc<Meter>, Scope) {
    let meter = Arc::<Meter>::default();
    (meter.clone(), Scope::new(meter))
}

#[test]
fn small_blocks_are_charged_and_credited() {
    let (meter, scope) = metered();
    let blocks: [_; 1000] = scope.run(|| std::array::from_fn(|_| black_box(vec![0u8; 1000]))).unwrap();
    assert_eq!(meter.bytes(), 1_000_000);
    scope.run(|| drop(blocks)).unwrap();
    assert_eq!(meter.bytes(), 0);
}

#[test]
fn a_large_block_is_credited_to_its_owner_whoever_frees_it() {
    let (owner, scope) = metered();
    let mut block = scope.run(|| black_box(vec![0u8; 1 << 20])).unwrap();
    scope.run(|| block.reserve_exact(1 << 20)).unwrap();
    assert_eq!(owner.bytes(), 2 << 20);
    std::thread::spawn(move || metered().1.run(|| drop(block))).join().unwrap().unwrap();
    assert_eq!(owner.bytes(), 0);
}

#[test]
fn abandoning_a_scope_leaves_the_statements_others_alone() {
    let (meter, outer) = metered();
    let inner = Scope::new(meter.clone());
    let outcome = outer.run(|| {
        let left = inner.run(|| {
            inner.abandon();
            checkpoint();
        });
        checkpoint();
        left
    });
    assert!(outcome.unwrap().is_err());
    meter.stop();
    assert!(outer.run(|| ()).is_err());
}

#[test]
#[should_panic = "broken"]
fn a_panic_is_not_taken_for_a_stop() {
    metered().1.run(|| panic!("broken")).ok();
}

#[test]
fn work_that_allocates_past_the_mark_sounds_the_alarm_itself() {
    static GREEDY: LazyLock<Arc<Meter>> = LazyLock::new(Arc::default);
    governor::set_alarm(1 << 30, || GREEDY.stop());
    let outcome = Scope::new(GREEDY.clone()).run(|| {
        // The process's count can be below zero by what the other tests' threads have yet to settle, 128 KiB each.
        let _block = black_box(Vec::<u8>::with_capacity((1 << 30) + (1 << 20)));
        checkpoint();
    });
    assert!(outcome.is_err());
}
