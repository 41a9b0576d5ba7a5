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
mod tables;

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Mutex, PoisonError};

use memmap2::{Mmap, MmapMut};

use super::grain::TILE_ROWS;
use super::program::Tile;
use encode::Code;
pub(super) use lower::{Lowering, knows};

/// All kept code is dropped once it takes more than this.
const KEPT_BYTES_MAX: usize = 8 << 20;
const PAGE_BYTES: usize = 4096;

/// The code in use. Encoding and mapping it costs far more than finding it here.
static KEPT: LazyLock<Mutex<Kept>> = LazyLock::new(Mutex::default);

type Kept = HashMap<Code, Arc<Mmap>, foldhash::fast::RandomState>;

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

/// Whether the instruction that gathers beats plain loads. It does on Intel's cores from Sapphire Rapids on, which alone have
/// half floats. Their forerunners' microcode slows it down, and AMD's cores are slow at it.
fn gathers_quickly() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512fp16");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// None if the system gives no executable memory.
fn executable(instructions: Code) -> Option<Arc<Mmap>> {
    let kept = || KEPT.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(code) = kept().get(&instructions) {
        return Some(code.clone());
    }
    let bytes = instructions.bytes().expect("the operands suit their instructions");
    let mut pages = MmapMut::map_anon(bytes.len()).ok()?;
    pages.copy_from_slice(&bytes);
    let code = Arc::new(pages.make_exec().ok()?);
    let mut kept = kept();
    if kept.iter().map(|(own, code)| own.size_bytes() + code.len() + PAGE_BYTES).sum::<usize>() > KEPT_BYTES_MAX {
        kept.clear();
    }
    kept.insert(instructions, code.clone());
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

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use crate::fused::grain::{Grain, TILE_ROWS, narrow_mut};
    use crate::fused::operation::Operation::{self, *};
    use crate::fused::steps::{Steps, Table};
    use crate::{Column, Engine, Part, Rounding, Type};

    fn table(rng: &mut StdRng, len: usize) -> Table {
        let (bits, nulls, unit) =
            (rng.random_range(0..53), rng.random_bool(0.3), [1.0, 1.0, 0.5][rng.random_range(0..3)]);
        let bits = if rng.random() { bits % 4 } else { bits };
        let value =
            |_| if nulls && rng.random() { f64::NAN } else { (rng.random_range(0..=1_i64 << bits) - 3) as f64 * unit };
        Table { whole: (unit == 1.0).then_some((-3, (1 << bits) - 3, nulls)), ..(0..len).map(value).collect() }
    }

    /// With how many arguments it takes.
    fn operation(rng: &mut StdRng) -> (Operation, usize) {
        let [factor, other] = [0; 2].map(|_| *[-1.0, 1.0, 0.5, -3.0, 0.25].choose(rng).unwrap());
        let rounding = *[Rounding::Nearest, Rounding::Floor, Rounding::Ceil, Rounding::Truncate].choose(rng).unwrap();
        let (tolerance, nullable, flag) = (*[0.0, 1e-9].choose(rng).unwrap(), rng.random(), rng.random());
        let all = [
            (Affine { factor, addend: other }, 1),
            (Sum { factors: [factor, other] }, 2),
            (Floor { factor, nudge: 3.5, inverse: 7_f64.recip(), symmetric: flag }, 1),
            (Round { factor, rounding, tolerance }, 1),
            (Extreme { greatest: flag, nullable }, 2),
            (Beside(rounding), 2),
            (Within(-900.0, 9000.0), 1),
            (AwayFromZero { tolerance }, 1),
            (Less { nullable }, 2),
            (Equal { nullable }, 2),
            (Multiply, 2),
            (Abs, 1),
            (And, 2),
            (IsNull, 1),
            (Coalesce, 2),
            (Choose, 3),
            (Filter, 1),
        ];
        *all.choose(rng).unwrap()
    }

    /// Any step may read any earlier one, so that far more values are alive than there are registers.
    fn outcome(seed: u64, engine: Engine) -> Vec<Vec<u64>> {
        let (rng, mut steps, mut values) = (&mut StdRng::seed_from_u64(seed), Steps::default(), vec![]);
        for (id, grain) in (0..).zip([Grain::Run, Grain::Cell, Grain::Row, Grain::Row]) {
            let rows = steps.add_at(Grain::Row, Load(Column { id, ty: Type::Int8 }, Part::Digits, grain), &[]);
            let own = if grain == Grain::Row { rows } else { steps.add_at(grain, Firsts, &[rows]) };
            values.push(steps.add(Widen { base: -2.0, nullable: true }, &[own]));
        }
        for _ in 0..rng.random_range(1..90) {
            let (operation, count) = operation(rng);
            let args = Vec::from_iter((0..count).map(|_| *values.choose(rng).unwrap()));
            values.push(steps.add(operation, &args));
            if rng.random_bool(0.1) {
                let (len, places) = (rng.random_range(1..80) * rng.random_range(1..9), values[rng.random_range(0..5)]);
                (0..rng.random_range(1..5)).for_each(|_| values.push(steps.look_up(table(rng, len), places)));
            }
        }
        let floats = values.len();
        let words = steps.add(Place(1e9), &[values[floats - 1]]);
        values.extend(
            [(true, Grain::Run), (true, Grain::Cell), (false, Grain::Cell)]
                .map(|own| steps.reduce(words, own.0, own.1)),
        );
        let verdicts = steps.verdicts(&values);
        let (mut program, mut outcome) = (steps.finish(&values, &verdicts, engine), vec![]);
        assert_eq!(program.has_machine_code(), engine != Engine::Interpreter && super::is_possible());
        for rows in [TILE_ROWS, rng.random_range(1..TILE_ROWS)] {
            program.run(rows, &mut |column, _, out| {
                let rng = &mut StdRng::seed_from_u64(seed + u64::from(column.id) + rows as u64);
                for stretch in narrow_mut(out)[..rows].chunks_mut([90, 7, 1, 1][column.id as usize]) {
                    stretch.fill((rng.random_range(0..700_u32) >> rng.random_range(0..8)).wrapping_sub(1));
                }
            });
            // Nothing tells one NaN from another, or minus zero from zero.
            let plain = |value: f64| if value.is_nan() { f64::NAN } else { value + 0.0 };
            let bits = |at: usize| {
                program.output(at).iter().map(|own| if at < floats { plain(*own) } else { *own }.to_bits()).collect()
            };
            outcome.extend((0..values.len()).map(bits).chain([program.doubtful.to_vec(), program.rejected.to_vec()]));
        }
        outcome
    }

    #[test]
    fn machine_code_gives_what_the_interpreter_gives() {
        for seed in 0..1500 {
            assert!(outcome(seed, Engine::MachineCode { rows: 2000 }) == outcome(seed, Engine::Interpreter), "{seed}");
        }
    }
}
