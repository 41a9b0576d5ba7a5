//! From nodes to instructions: each value gets its registers.
//!
//! A turn of the loop takes several vectors, the *ways*, whose instructions alternate so that none waits for the one
//! before. When registers run out, the value that is needed last moves to the pool.

use iced_x86::Register;

use super::Pool;
use super::encode::Operand::*;
use super::encode::*;
use crate::fused::grain::{RANKED_VECTORS, SLACK_ROWS};
use crate::fused::program::Tile;

const WAYS: u8 = 2;
/// The first registers hold a node's constant arguments. Each *seat* after them has a register for each way.
const ARGS_MAX: usize = 4;
const SEATS: usize = (32 - ARGS_MAX) / WAYS as usize;
/// Free in any node with fewer arguments.
const SPARE: u8 = ARGS_MAX as u8 - 1;
/// So many tests keep their masks, each with a register for each way. The last register of all is for gathers.
const TESTS: usize = 3;
const GATHER_MASK: u8 = 7;
const VECTOR_BYTES: u32 = 64;

/// A node's place among all.
pub type Id = u16;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Node {
    pub kind: Kind,
    pub args: [Option<Id>; ARGS_MAX],
}

/// What a node makes of its arguments a, b, c and d. A number is a tile's, unless it is said to be in the pool.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Kind {
    Constant(u64),
    Load(u32),
    /// Of 32 bits each, widened by this.
    LoadNarrow(u32, Opcode),
    LoadRanks(u32),
    LoadFirst(u32),
    /// By the ranks a, which come from that tile.
    Spread {
        values: u32,
        ranks: u32,
    },
    Unary(Opcode),
    Binary(Opcode),
    /// Its result takes the place of a.
    Ternary(Opcode),
    /// c where a and b pass this test, and otherwise d.
    Select(Opcode),
    /// At the places a, sixteen values that lie here in the pool.
    Permute(u32),
    /// Likewise a table whose address lies there.
    Gather(u32),
    Store(u32),
    /// Stores a, combined with the vector that was stored before it.
    StoreRunning(u32, Opcode),
    /// Stores whether a and b pass this test.
    StoreBits(u32, Opcode),
}

struct Assembler<'a> {
    nodes: &'a [Node],
    code: Code,
    pool: &'a mut Pool,
    seats: [Option<Id>; SEATS],
    /// Those whose masks are at hand, and how many have been made.
    tests: [Option<(Opcode, [Option<Id>; 2])>; TESTS],
    tests_made: usize,
    /// By node: the last that reads it, and where it lies in the pool.
    last_readers: Vec<Option<usize>>,
    pooled: Vec<Option<u32>>,
}

pub fn assemble(nodes: &[Node], pool: &mut Pool) -> Code {
    const { assert!(SLACK_ROWS.is_multiple_of(8 * WAYS as usize)) };
    let mut last_readers = vec![None; nodes.len()];
    for (id, node) in nodes.iter().enumerate().rev() {
        let stores = matches!(node.kind, Kind::Store(_) | Kind::StoreRunning(..) | Kind::StoreBits(..));
        if stores || last_readers[id].is_some() {
            let read = node.args.into_iter().flatten().map(usize::from);
            read.chain([id]).for_each(|arg| _ = last_readers[arg].get_or_insert(id));
        }
    }
    let pooled = vec![None; nodes.len()];
    let (code, seats, tests) = (Code::new(WAYS, 4 * nodes.len()), [None; _], [None; _]);
    let mut assembler = Assembler { nodes, code, pool, seats, tests, tests_made: 0, last_readers, pooled };
    (0..nodes.len()).for_each(|id| assembler.node(id));
    assembler.code
}

fn register(seat: usize, way: u8) -> u8 {
    ARGS_MAX as u8 + seat as u8 * WAYS + way
}

fn in_pool(offset: u32) -> Operand {
    Memory { base: POOL, index: Register::None, scale: 1, offset }
}

/// In a tile that has so many bytes for each unit of the index, some units further on.
fn in_tile(tile: u32, index: Register, scale: u8, units: u32) -> Operand {
    Memory { base: TILES, index, scale, offset: tile * size_of::<Tile>() as u32 + units * u32::from(scale) }
}

impl Assembler<'_> {
    fn node(&mut self, id: usize) {
        let Node { kind, args } = self.nodes[id];
        let Some(last_reader) = self.last_readers[id].filter(|_| !matches!(kind, Kind::Constant(_))) else { return };
        let (mask, is_tested) = match kind {
            Kind::Select(test) | Kind::StoreBits(_, test) => self.mask_for(test, [args[0], args[1]]),
            _ => (0, false),
        };
        let fetch = |at: usize| self.fetch(args[at].filter(|_| at >= 2 || !is_tested)?, at as u8, id);
        let seats: [_; ARGS_MAX] = std::array::from_fn(fetch);
        // Those write their results before they have read their arguments.
        if !matches!(kind, Kind::Permute(_) | Kind::Ternary(_) | Kind::Gather(_)) {
            self.release(id);
        }
        let has_result = last_reader > id || matches!(kind, Kind::StoreRunning(..));
        let own = if has_result { self.take_seat(id as Id, id) } else { 0 };
        for way in 0..WAYS {
            let args: [u8; ARGS_MAX] = std::array::from_fn(|at| seats[at].map_or(at as u8, |seat| register(seat, way)));
            if let (Kind::Select(test) | Kind::StoreBits(_, test), false) = (kind, is_tested) {
                self.code.emit(test, [Mask(mask + way), Vector(args[0]), Vector(args[1])]);
            }
            self.instructions(kind, (way, mask + way), register(own, way), args);
        }
        self.release(id);
    }

    /// The first way's register for a test's mask, and whether it is there already.
    fn mask_for(&mut self, test: Opcode, args: [Option<Id>; 2]) -> (u8, bool) {
        let known = self.tests.iter().position(|own| *own == Some((test, args)));
        let place = known.unwrap_or(self.tests_made % TESTS);
        self.tests_made += usize::from(known.is_none());
        self.tests[place] = Some((test, args));
        (1 + place as u8 * WAYS, known.is_some())
    }

    /// Brings an argument into its seat, or a constant into this register.
    fn fetch(&mut self, arg: Id, for_constant: u8, reader: usize) -> Option<usize> {
        let id = usize::from(arg);
        if let Kind::Constant(bits) = self.nodes[id].kind {
            let offset = *self.pooled[id].get_or_insert_with(|| self.pool.add(&[bits]));
            self.code.emit(VBROADCASTSD, [Vector(for_constant), in_pool(offset)]);
            return None;
        }
        self.seats.iter().position(|own| *own == Some(arg)).or_else(|| {
            let seat = self.take_seat(arg, reader);
            self.transfer(VMOVUPD_LOAD, seat, self.pooled[id].expect("it was moved there"));
            Some(seat)
        })
    }

    fn take_seat(&mut self, id: Id, now: usize) -> usize {
        let wait = |own: Option<Id>| self.nodes[now..].iter().position(|node| node.args.contains(&own));
        let free = self.seats.iter().position(Option::is_none);
        let seat = free.or_else(|| (0..SEATS).max_by_key(|seat| wait(self.seats[*seat]))).expect("there are seats");
        if let Some(former) = self.seats[seat].replace(id).map(usize::from)
            && self.pooled[former].is_none()
        {
            let offset = self.pool.add(&[0; 8 * WAYS as usize]);
            self.pooled[former] = Some(offset);
            self.transfer(VMOVUPD_STORE, seat, offset);
        }
        seat
    }

    fn transfer(&mut self, opcode: Opcode, seat: usize, offset: u32) {
        for way in 0..WAYS {
            let (own, pooled) = (Vector(register(seat, way)), in_pool(offset + u32::from(way) * VECTOR_BYTES));
            self.code.emit(opcode, if opcode == VMOVUPD_LOAD { [own, pooled] } else { [pooled, own] });
        }
    }

    /// Frees the seats of the values that no later node reads.
    fn release(&mut self, now: usize) {
        for seat in &mut self.seats {
            seat.take_if(|id| self.last_readers[usize::from(*id)] == Some(now));
        }
    }

    fn instructions(&mut self, kind: Kind, (way, mask): (u8, u8), own: u8, args: [u8; ARGS_MAX]) {
        let (code, vector) = (&mut self.code, u32::from(way));
        let (out, [a, b, c, d]) = (Vector(own), args.map(Vector));
        match kind {
            Kind::Constant(_) => unreachable!("its readers load it"),
            Kind::Load(tile) => code.emit(VMOVUPD_LOAD, [out, in_tile(tile, ROW, 8, 8 * vector)]),
            Kind::LoadFirst(tile) => code.emit(VBROADCASTSD, [out, in_tile(tile, Register::None, 1, 0)]),
            Kind::LoadNarrow(tile, opcode) => code.emit(opcode, [out, in_tile(tile, ROW, 4, 8 * vector)]),
            Kind::LoadRanks(tile) => code.emit(VPMOVZXBQ, [out, in_tile(tile, VECTOR, 8, vector)]),
            Kind::Spread { values, ranks } => {
                code.emit(MOV, [Word(SCRATCH), in_tile(ranks, VECTOR, 8, RANKED_VECTORS as u32 + vector)]);
                code.emit(VPERMPD, [out, a, in_tile(values, SCRATCH, 8, 0)]);
            }
            Kind::Unary(opcode) => code.emit(opcode, [out, a]),
            Kind::Binary(opcode) => code.emit(opcode, [out, a, b]),
            Kind::Ternary(opcode) => {
                code.emit(VMOVUPD_LOAD, [out, a]);
                code.emit(opcode, [out, b, c]);
            }
            Kind::Select(_) => code.masked(VBLENDMPD, mask, [out, d, c]),
            Kind::Permute(offset) => {
                code.emit(VMOVUPD_LOAD, [out, in_pool(offset)]);
                code.emit(VPERMT2PD, [out, a, in_pool(offset + VECTOR_BYTES)]);
            }
            Kind::Gather(offset) if super::gathers_quickly() => {
                let values = Memory { base: TABLE, index: Register::ZMM0 + u32::from(args[0]), scale: 8, offset: 0 };
                code.emit(MOV, [Word(TABLE), in_pool(offset)]);
                code.emit(KXNORB, [Mask(GATHER_MASK), Mask(0), Mask(0)]);
                // It would wait for what the register held.
                code.emit(VPXORQ, [out, out, out]);
                code.masked(VGATHERQPD, GATHER_MASK, [out, values]);
            }
            Kind::Gather(offset) => {
                let (places, value) =
                    (self.pool.add(&[0]), Memory { base: TABLE, index: SCRATCH, scale: 8, offset: 0 });
                code.emit(VMOVUPD_STORE, [in_pool(places), a]);
                code.emit(MOV, [Word(TABLE), in_pool(offset)]);
                for pair in 0..4 {
                    let both = Pair(if pair == 0 { own } else { SPARE });
                    code.emit(MOV, [Word(SCRATCH), in_pool(places + 16 * pair)]);
                    code.emit(VMOVSD, [both, value]);
                    code.emit(MOV, [Word(SCRATCH), in_pool(places + 16 * pair + 8)]);
                    code.emit(VMOVHPD, [both, both, value]);
                    if pair > 0 {
                        code.emit(VINSERTF64X2.with(pair as u8), [out, out, both]);
                    }
                }
            }
            Kind::Store(tile) => code.emit(VMOVUPD_STORE, [in_tile(tile, ROW, 8, 8 * vector), a]),
            Kind::StoreRunning(tile, opcode) => {
                code.emit(opcode, [out, a, if way == 0 { in_tile(tile, ROW, 8, 0) } else { Vector(own - 1) }]);
                code.emit(VMOVUPD_STORE, [in_tile(tile, ROW, 8, 8 * vector + 8), out]);
            }
            Kind::StoreBits(tile, _) => code.emit(KMOVB, [in_tile(tile, VECTOR, 1, vector), Mask(mask)]),
        }
    }
}
