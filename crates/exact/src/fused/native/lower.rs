//! From steps to nodes. Each operation is written out as [`Operation::apply`] has it.

use std::collections::HashMap;

use arrow::buffer::ScalarBuffer;

use super::assemble::{Id, Kind, Node, assemble};
use super::encode::*;
use super::{Loop, Pool, executable};
use crate::fused::operation::Operation;
use crate::{Rounding, draw};

const SIGN: u64 = 1 << 63;

/// A test, and its two operands.
pub(super) type Condition = (Opcode, Id, Id);

/// A loop in the making.
#[derive(Default)]
pub(in crate::fused) struct Lowering {
    nodes: Vec<Node>,
    ids: HashMap<Node, Id, foldhash::fast::RandomState>,
    pub(super) pool: Pool,
    tiles: usize,
    /// Truths that are looked up as a bit, with the tests of those.
    pub(super) bit_tests: Vec<(Id, Condition)>,
    pub(super) tables: Vec<ScalarBuffer<f64>>,
}

/// Whether a loop can do it.
pub(in crate::fused) fn knows(operation: Operation) -> bool {
    use Operation::*;
    !matches!(
        operation,
        Load(..) | Firsts | Ranks(_) | Reduce { .. } | SoFar { .. } | Member(_) | WordQuotient | Leading { .. }
    ) && !operation.is_fixed()
}

impl Lowering {
    pub fn finish(mut self) -> Option<Loop> {
        Id::try_from(self.nodes.len()).ok()?;
        let code = executable(assemble(&self.nodes, &mut self.pool))?;
        Some(Loop { code, pool: self.pool, tiles: self.tiles, _tables: self.tables })
    }

    pub fn bits(&mut self, bits: u64) -> Id {
        self.node(Kind::Constant(bits), &[])
    }

    pub fn load(&mut self, tile: usize) -> Id {
        let tile = self.tile(tile);
        self.node(Kind::Load(tile), &[])
    }

    /// A step, whose arguments are these nodes. Those that are made elsewhere lie in `tiles`, and so does its result if
    /// it has a tile of its `own`. A look-up is given what [was found](Lowering::look_up) for it.
    pub fn step(
        &mut self,
        operation: Operation,
        args @ [a, ..]: [Id; 3],
        (tiles, own): ([usize; 3], Option<usize>),
    ) -> Id {
        let (tiles, own) = (tiles.map(|tile| self.tile(tile)), own.map(|tile| self.tile(tile)));
        let value = match (operation, own) {
            (Operation::Running { is_sum }, Some(own)) => {
                return self.node(Kind::StoreRunning(own, if is_sum { VPADDQ } else { VPMAXUQ }), &[a]);
            }
            (Operation::Bits, Some(own)) => {
                let (test, a, b) = self.is_true(a);
                return self.node(Kind::StoreBits(own, test), &[a, b]);
            }
            (Operation::Widen { base, nullable }, _) => {
                let (distance, null) =
                    (self.node(Kind::LoadNarrow(tiles[0], VCVTUDQ2PD), &[]), self.float(u32::MAX.into()));
                let value = self.plus(distance, base);
                if nullable { self.null_where((EQUAL, distance, null), value) } else { value }
            }
            (Operation::Spread, _) => {
                let ranks = self.node(Kind::LoadRanks(tiles[1]), &[]);
                self.node(Kind::Spread { values: tiles[0], ranks: tiles[1] }, &[ranks])
            }
            (Operation::Repeat, _) => self.node(Kind::LoadFirst(tiles[0]), &[]),
            (Operation::LookUp(_), _) => a,
            _ => self.compute(operation, args),
        };
        own.into_iter().for_each(|own| _ = self.node(Kind::Store(own), &[value]));
        value
    }

    fn compute(&mut self, operation: Operation, [a, b, c]: [Id; 3]) -> Id {
        use Operation::*;
        let zero = self.float(0.0);
        match operation {
            Within(..) | AwayFromZero { .. } => a,
            IsWithin(min, max) => {
                let (min, max) = (self.float(min), self.float(max));
                let is_low_enough = self.untruth((LESS, max, a));
                self.select((LESS, a, min), zero, is_low_enough)
            }
            IsAwayFromZero { tolerance } => self.is_beyond(a, tolerance),
            IsAwayFromTie { factor, is_half, tolerance } => {
                let value = self.times(a, factor);
                let whole = self.unary(ROUND_TO_EVEN, value);
                let rest = self.binary(VSUBPD, value, whole);
                let (size, limit) = (self.abs(rest), self.float(0.5 - tolerance));
                if is_half { self.untruth((AT_MOST, limit, size)) } else { self.is_beyond(rest, tolerance) }
            }
            Filter => {
                let condition = self.is_true(a);
                self.truth(condition)
            }
            Word => self.as_loaded(a).unwrap_or_else(|| self.unary(VCVTPD2QQ, a)),
            Place(last) if let Some(word) = self.as_loaded(a) => self.with_bits(VPMINUQ, word, last as u64),
            Place(last) => {
                let (raised, last) = (self.binary(VMAXPD, a, zero), self.float(last));
                let place = self.binary(VMINPD, raised, last);
                self.unary(VCVTPD2QQ, place)
            }
            WordSum { shift: 0 } => self.binary(VPADDQ, a, b),
            WordSum { shift } => {
                let shifted = self.with_bits(VPSLLVQ, b, shift.into());
                self.binary(VPADDQ, a, shifted)
            }
            WordProduct => self.binary(VPMULLQ, a, b),
            Draw => self.draw(a, b),
            Float => self.unary(VCVTQQ2PD, a),
            Affine { factor: -1.0, addend: 1.0 } if let Some(condition) = self.condition(a) => self.untruth(condition),
            Affine { factor: -1.0, addend } => {
                let addend = self.float(addend);
                self.binary(VSUBPD, addend, a)
            }
            Affine { factor, addend } => self.affine(a, factor, addend),
            Sum { factors: [1.0, 1.0] } => self.binary(VADDPD, a, b),
            Sum { factors: [1.0, -1.0] } => self.binary(VSUBPD, a, b),
            Sum { factors: [1.0, factor] } => self.times_plus(b, factor, a),
            Sum { factors } => {
                let b = self.times(b, factors[1]);
                self.times_plus(a, factors[0], b)
            }
            Multiply => self.binary(VMULPD, a, b),
            Divide => self.binary(VDIVPD, a, b),
            Abs => self.abs(a),
            Extreme { greatest, nullable } => {
                let extreme = self.binary(if greatest { VMAXPD } else { VMINPD }, a, b);
                if nullable { self.select((UNORDERED, b, b), a, extreme) } else { extreme }
            }
            Floor { factor, nudge, inverse, symmetric } => {
                let value = self.times(a, factor);
                let nudged = if symmetric { self.outwards(value, nudge) } else { self.affine(a, factor, nudge) };
                let quotient = self.times(nudged, inverse);
                self.unary(if symmetric { ROUND_TO_ZERO } else { ROUND_DOWN }, quotient)
            }
            Round { factor, rounding, tolerance } => {
                let value = self.times(a, factor);
                let (opcode, value) = match rounding {
                    Rounding::Nearest if tolerance == 0.0 => (ROUND_TO_ZERO, self.outwards(value, 0.5_f64.next_down())),
                    Rounding::Nearest => (ROUND_TO_EVEN, value),
                    Rounding::Truncate => (ROUND_TO_ZERO, value),
                    Rounding::Floor => (ROUND_DOWN, value),
                    Rounding::Ceil => (ROUND_UP, value),
                };
                self.unary(opcode, value)
            }
            Settled { tolerance } => {
                let (size, tolerance, exact) = (self.abs(a), self.float(tolerance), self.unary(VCVTQQ2PD, b));
                self.select((AT_MOST, size, tolerance), exact, a)
            }
            Beside(rounding) => self.beside(rounding, a, b),
            Less { nullable } | Equal { nullable } => {
                let holds = self.truth((if matches!(operation, Less { .. }) { LESS } else { EQUAL }, a, b));
                if nullable { self.null_where((UNORDERED, a, b), holds) } else { holds }
            }
            And => {
                let both = self.binary(VMULPD, a, b);
                [a, b].into_iter().fold(both, |rest, own| self.select((EQUAL, own, zero), zero, rest))
            }
            IsNull => self.truth((UNORDERED, a, a)),
            Coalesce => self.select((UNORDERED, a, a), b, a),
            Choose => {
                let condition = self.is_true(a);
                self.select(condition, b, c)
            }
            _ => unreachable!("{operation:?} needs more than its arguments"),
        }
    }

    fn draw(&mut self, seed: Id, key: Id) -> Id {
        let (stream, key) = (self.with_bits(VPMULLQ, seed, draw::SEED), self.with_bits(VPMULLQ, key, draw::KEY));
        let stream = self.with_bits(VPADDQ, stream, 1);
        let mut word = self.binary(VPADDQ, stream, key);
        for _ in 0..2 {
            let high = self.with_bits(VPSRLVQ, word, 32);
            let folded = self.binary(VPXORQ, word, high);
            word = self.with_bits(VPMULLQ, folded, draw::MIX);
        }
        let last = [(VPSRLVQ, 32), (VPMULLQ, draw::DIGITS_MAX as u64 + 1), (VPSRLVQ, 32)];
        let digits = last.into_iter().fold(word, |word, (opcode, bits)| self.with_bits(opcode, word, bits));
        self.unary(VCVTQQ2PD, digits)
    }

    /// A value as a word, if it is loaded as one, and so need never be a float.
    fn as_loaded(&mut self, value: Id) -> Option<Id> {
        let Kind::LoadNarrow(tile, VCVTUDQ2PD) = self.nodes[usize::from(value)].kind else { return None };
        Some(self.node(Kind::LoadNarrow(tile, VPMOVZXDQ), &[]))
    }

    fn beside(&mut self, rounding: Rounding, a: Id, b: Id) -> Id {
        let zero = self.float(0.0);
        let is_above = self.truth((LESS, zero, b));
        let (opcode, step) = match rounding {
            Rounding::Nearest => {
                let is_outwards = self.truth((AT_MOST, zero, a));
                (VADDPD, self.select((EQUAL, b, zero), is_outwards, is_above))
            }
            Rounding::Floor => (VSUBPD, self.truth((LESS, b, zero))),
            Rounding::Ceil => (VADDPD, is_above),
            Rounding::Truncate => {
                let product = self.binary(VMULPD, a, b);
                let is_inwards = self.truth((LESS, product, zero));
                (VSUBPD, self.with_sign(is_inwards, a))
            }
        };
        self.binary(opcode, a, step)
    }

    pub(super) fn node(&mut self, kind: Kind, args: &[Id]) -> Id {
        let node = Node { kind, args: std::array::from_fn(|at| args.get(at).copied()) };
        *self.ids.entry(node).or_insert_with(|| {
            self.nodes.push(node);
            (self.nodes.len() - 1) as Id
        })
    }

    fn tile(&mut self, tile: usize) -> u32 {
        self.tiles = self.tiles.max(tile + 1);
        tile as u32
    }

    fn float(&mut self, value: f64) -> Id {
        self.bits(value.to_bits())
    }

    pub(super) fn unary(&mut self, opcode: Opcode, a: Id) -> Id {
        self.node(Kind::Unary(opcode), &[a])
    }

    pub(super) fn binary(&mut self, opcode: Opcode, a: Id, b: Id) -> Id {
        self.node(Kind::Binary(opcode), &[a, b])
    }

    pub(super) fn with_bits(&mut self, opcode: Opcode, a: Id, bits: u64) -> Id {
        let bits = self.bits(bits);
        self.binary(opcode, a, bits)
    }

    fn times(&mut self, a: Id, factor: f64) -> Id {
        if factor == 1.0 { a } else { self.with_bits(VMULPD, a, factor.to_bits()) }
    }

    pub(super) fn plus(&mut self, a: Id, addend: f64) -> Id {
        if addend == 0.0 { a } else { self.with_bits(VADDPD, a, addend.to_bits()) }
    }

    fn affine(&mut self, a: Id, factor: f64, addend: f64) -> Id {
        if factor == 1.0 || addend == 0.0 {
            let product = self.times(a, factor);
            return self.plus(product, addend);
        }
        let addend = self.float(addend);
        self.times_plus(a, factor, addend)
    }

    /// It rounds once.
    fn times_plus(&mut self, a: Id, factor: f64, b: Id) -> Id {
        let factor = self.float(factor);
        self.node(Kind::Ternary(VFMADD213PD), &[a, factor, b])
    }

    /// `a & mask | others`.
    pub(super) fn masked_into(&mut self, a: Id, mask: u64, others: Id) -> Id {
        let mask = self.bits(mask);
        self.node(Kind::Ternary(AND_THEN_OR), &[a, mask, others])
    }

    /// So much further from zero.
    fn outwards(&mut self, a: Id, distance: f64) -> Id {
        let distance = self.float(distance);
        let step = self.with_sign(distance, a);
        self.binary(VADDPD, a, step)
    }

    fn abs(&mut self, a: Id) -> Id {
        self.with_bits(VPANDQ, a, !SIGN)
    }

    fn with_sign(&mut self, size: Id, of: Id) -> Id {
        self.masked_into(of, SIGN, size)
    }

    pub(super) fn select(&mut self, (test, a, b): Condition, yes: Id, no: Id) -> Id {
        self.node(Kind::Select(test), &[a, b, yes, no])
    }

    pub(super) fn null_where(&mut self, condition: Condition, value: Id) -> Id {
        let null = self.float(f64::NAN);
        self.select(condition, null, value)
    }

    fn truth(&mut self, condition: Condition) -> Id {
        let (yes, no) = (self.float(1.0), self.float(0.0));
        self.select(condition, yes, no)
    }

    fn untruth(&mut self, (test, a, b): Condition) -> Id {
        self.truth((test.opposite().expect("it compares floats"), a, b))
    }

    fn is_beyond(&mut self, a: Id, tolerance: f64) -> Id {
        let (size, tolerance) = (self.abs(a), self.float(tolerance));
        self.untruth((AT_MOST, size, tolerance))
    }

    /// The one that a [truth](Lowering::truth) was made of, which then need not be computed.
    fn condition(&mut self, truth: Id) -> Option<Condition> {
        let Node { kind: Kind::Select(test), args: [a, b, yes, no] } = self.nodes[usize::from(truth)] else {
            return None;
        };
        (yes? == self.float(1.0) && no? == self.float(0.0)).then_some((test, a?, b?))
    }

    fn is_true(&mut self, truth: Id) -> Condition {
        let bit_test = self.bit_tests.iter().find(|(own, _)| *own == truth).map(|(_, test)| *test);
        bit_test.or_else(|| self.condition(truth)).unwrap_or_else(|| (EQUAL, truth, self.float(1.0)))
    }
}
