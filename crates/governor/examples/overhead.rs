//! What counting and checkpoints cost: `cargo run --release -p governor --example overhead`.

use std::alloc::{GlobalAlloc, Layout};
use std::hint::black_box;
use std::time::Instant;

use governor::{Counting, Scope, checkpoint};
use mimalloc::MiMalloc;

const REPEATS: u32 = 1_000_000;
const ROUNDS: usize = 15;

/// Nanoseconds for one call, in the quickest round.
fn time(mut call: impl FnMut()) -> f64 {
    let round = |_| {
        let started = Instant::now();
        (0..REPEATS).for_each(|_| call());
        started.elapsed().as_secs_f64() * 1e9 / f64::from(REPEATS)
    };
    (0..ROUNDS).map(round).fold(f64::MAX, f64::min)
}

fn allocate_and_free(allocator: &impl GlobalAlloc, bytes: usize) {
    let layout = Layout::from_size_align(black_box(bytes), 8).expect("the sizes are small");
    // SAFETY: the size is not zero, and the block goes back where it came from.
    unsafe { allocator.dealloc(black_box(allocator.alloc(layout)), layout) }
}

fn main() {
    let measure = || {
        println!("a checkpoint: {:.1} ns", time(checkpoint));
        for bytes in [64, 4 << 10, 64 << 10] {
            let plain = time(|| allocate_and_free(&MiMalloc, bytes));
            let counted = time(|| allocate_and_free(&Counting(MiMalloc), bytes));
            println!("allocating and freeing {bytes} bytes: {plain:.1} ns, and {counted:.1} ns if counted");
        }
    };
    Scope::new(Default::default()).run(measure).expect("nothing stops it");
}
