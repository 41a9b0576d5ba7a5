//! Neighbouring steps of one grain as one loop of machine code, for processors with AVX-512.
//!
//! The interpreter writes every step's result to a tile, and a core stores one vector a cycle where it could compute
//! four. Here values stay in registers from the first load to the last store.
//!
//! ```text
//! steps ─lower→ nodes, about one instruction each ─assemble→ registers ─encode→ bytes
//! ```
//!
//! The code gives the same values as the interpreter, which is its twin, and which runs wherever it cannot. Constants
//! and tables lie in a *pool* beside it. So no user's value is ever executable, and all scenarios of one shape share
//! their code. No page is both writable and executable.

mod assemble;
mod encode;
mod lower;

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Mutex, PoisonError};

use memmap2::{Mmap, MmapMut};

use super::grain::TILE_ROWS;
use super::program::Tile;
pub(super) use lower::{Lowering, knows};

/// All kept code is dropped once it takes more pages than this.
const KEPT_PAGES_MAX: usize = 1024;
const PAGE_BYTES: usize = 4096;

/// The code in use, by its bytes. Mapping a page costs far more than assembling it.
static KEPT: LazyLock<Mutex<Kept>> = LazyLock::new(Mutex::default);

type Kept = HashMap<Vec<u8>, Arc<Mmap>, foldhash::fast::RandomState>;

pub(super) struct Loop {
    code: Arc<Mmap>,
    pool: Pool,
    /// It touches no later tile.
    tiles: usize,
    /// Those whose addresses are in the pool.
    _tables: Vec<arrow::buffer::ScalarBuffer<f64>>,
}

/// Constants, small tables, and room for values that leave their registers.
#[derive(Default)]
struct Pool(Vec<Line>);

#[repr(C, align(64))]
struct Line([u64; 8]);

impl Pool {
    /// Adds whole lines that begin with these words, and tells where.
    fn add(&mut self, words: &[u64]) -> u32 {
        let offset = size_of_val(&self.0[..]) as u32;
        self.0.extend(words.chunks(8).map(|own| Line(std::array::from_fn(|at| own.get(at).copied().unwrap_or(0)))));
        offset
    }
}

pub(super) fn is_possible() -> bool {
    #[cfg(all(target_arch = "x86_64", unix))]
    if is_x86_feature_detected!("avx512f") {
        return is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512vl");
    }
    false
}

/// None if the system gives no executable memory.
fn executable(bytes: Vec<u8>) -> Option<Arc<Mmap>> {
    let kept = || KEPT.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(code) = kept().get(&bytes) {
        return Some(code.clone());
    }
    let mut pages = MmapMut::map_anon(bytes.len()).ok()?;
    pages.copy_from_slice(&bytes);
    let code = Arc::new(pages.make_exec().ok()?);
    let mut kept = kept();
    if kept.keys().map(|bytes| bytes.len().div_ceil(PAGE_BYTES)).sum::<usize>() > KEPT_PAGES_MAX {
        kept.clear();
    }
    kept.insert(bytes, code.clone());
    Some(code)
}

impl Loop {
    /// It may compute the rows up to the end of the last strip too.
    pub fn run(&mut self, tiles: &mut [Tile], rows: usize) {
        assert!(rows <= TILE_ROWS && self.tiles <= tiles.len());
        // SAFETY: the code was assembled for this signature and this machine. It stays within those tiles and its pool,
        // and reads its tables, which it keeps alive, only at places that it has brought into their range.
        unsafe {
            let code: unsafe extern "C" fn(*mut Tile, *mut Line, usize) = std::mem::transmute(self.code.as_ptr());
            code(tiles.as_mut_ptr(), self.pool.0.as_mut_ptr(), rows);
        }
    }
}
