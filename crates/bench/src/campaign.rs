//! What both fuzzers share: a range of seeds, dealt out to threads that each have a service of their own.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::Result;
use parking_lot::Mutex;

pub struct Campaign {
    pub binary: PathBuf,
    /// The size of each thread's service.
    pub nodes: usize,
    pub threads: usize,
    pub seeds: Range<u64>,
}

impl Campaign {
    /// Runs `work` once on each thread. Every seed goes to one of them.
    pub(crate) fn deal(&self, work: impl Fn(&mut dyn Iterator<Item = u64>) -> Result<()> + Sync) -> Result<()> {
        let seeds = Mutex::new(self.seeds.clone());
        let work = || work(&mut std::iter::from_fn(|| seeds.lock().next()));
        std::thread::scope(|scope| {
            let threads: Vec<_> = (0..self.threads).map(|_| scope.spawn(work)).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a fuzzing thread panicked"))
        })
    }
}
