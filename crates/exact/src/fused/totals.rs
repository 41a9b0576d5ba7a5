//! Aggregates, as the last steps of a kernel.
//!
//! Every aggregate comes down to *lanes*: integers that start at zero, and to which each row adds, or which it raises.
//!
//! | To know | The lane |
//! |---|---|
//! | a count, or whether a sum is NULL | the sum of ones |
//! | the places that a sum shows | the greatest of the rows' places |
//! | a maximum or a minimum | the greatest distance from just beyond the other end of the range |
//! | a sum of more than 64 bits | its low bits, which wrap, and the sum of the floats in coarse units, which tells how often |
//! | a sum of more than about 80 bits | the same of each row's low bits, and the sum of its high bits |
//!
//! A sum gets as many bits as its bound needs, and several share a word. A negative one borrows from the next, and gives
//! it back when they are unpacked. Words are added up for each cell in vectors, and only then go to their group.

use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};

use super::bands::Bands;
use super::bounded::Bounded;
use super::compile::Compiler;
use super::emit::{Emitter, FloatColumn, Low};
use super::grain::{Grain, Mask};
use super::input::{Digit, Feed};
use super::operation::Operation;
use super::pass::Kernel;
use super::program::Program;
use super::schedule::Engine;
use super::steps::Verdict;
use super::streaks::Streaks;
use super::survivors::Survivors;
use super::unpack::{self, Band, Lane};
use crate::kernel::{Digits, Number, lanes};
use crate::{Aggregate, Fold, Numeric, Result, Rounding, Type, Value, Vector};

/// No lane's sum is larger.
const SUM_MAX: f64 = (1_u64 << 62) as f64;
/// The errors of a wide sum's floats come to no more than this, and neither do their roundings to coarse units.
const DRIFT_BITS: u32 = 60;
/// An extreme's places lie below its digits, as a digit of this radix.
const PLACES_RADIX: i64 = 64;

/// The state of some aggregates, for any number of groups.
pub struct Totals {
    /// Its outputs are the slot, and then the words.
    program: Program,
    bands: Bands,
    /// The groups' words, once all rows are added, or if those are added row by row.
    words: Vec<Band>,
    /// How many groups have had a row, and then how many are retained.
    reached: usize,
    /// The lanes of the groups that are retained. That of the rows is missing if none needs it.
    values: Vec<(Lane, Digits)>,
    rows: Lane,
    aggregates: Vec<Option<(Form, Type)>>,
    is_by_cell: bool,
    streaks: Streaks,
    survivors: Survivors,
    groups: Vec<u32>,
}

/// How an aggregate is put together.
enum Form {
    Count(Lane),
    /// The coarse lane comes with the bits of its unit.
    Sum {
        low: Lane,
        coarse: Option<(Lane, u32)>,
        high: Option<Lane>,
        count: Lane,
        scale: u16,
        places: Places,
    },
    /// It is `origin + sign × lane`. Without `places`, they are the last digit of that.
    Extreme {
        lane: Lane,
        origin: i64,
        sign: i64,
        scale: u16,
        places: Option<i64>,
    },
}

enum Places {
    Always(i64),
    Greatest(Lane),
}

/// The lanes so far.
struct Lanes {
    rows: usize,
    /// With the step that each takes its words from, and whether it is a sum.
    all: Vec<(usize, bool, Lane)>,
    /// Likewise, and the bits that are taken.
    words: Vec<(usize, bool, u32)>,
}

impl Kernel<'_> {
    /// For at most so many rows, whose groups are told by a slot with these digits. It computes those of the aggregates
    /// that it [can](Totals::has). None is `DISTINCT`.
    pub fn into_totals(self, slot: &[Digit], aggregates: &[&Aggregate], rows: usize, engine: Engine) -> Option<Totals> {
        let Kernel(mut compiler) = self;
        let slots: u64 = slot.iter().map(|digit| digit.count).product();
        let slot = compiler.mixed(slot)?;
        let slot = compiler.emitter.step_of(slot);
        let slot = compiler.emitter.steps.add(Operation::Place(slots.checked_sub(1)? as f64), &[slot]);
        Kernel(compiler).with_slot(slot, aggregates, rows, engine)
    }

    /// Likewise, for totals that take a tile [row by row](Totals::add_each), and at most so many rows for each group.
    pub fn into_totals_by_row(mut self, aggregates: &[&Aggregate], rows: usize, engine: Engine) -> Option<Totals> {
        let slot = self.0.emitter.steps.add_at(Grain::Row, Operation::Numbers, &[]);
        self.with_slot(slot, aggregates, rows, engine)
    }

    fn with_slot(self, slot: usize, aggregates: &[&Aggregate], rows: usize, engine: Engine) -> Option<Totals> {
        let Kernel(mut compiler) = self;
        let mut lanes = Lanes { rows: rows.max(1), all: vec![], words: vec![] };
        let rows = lanes.sum(FloatColumn::integer(1), &mut compiler.emitter)?;
        let aggregates = Vec::from_iter(aggregates.iter().map(|own| Some((lanes.form(own, &mut compiler)?, own.ty))));

        let Emitter { mut steps, settles_ties, .. } = compiler.emitter;
        let (grain, mut outputs) = (steps.grain(slot), vec![slot]);
        let mut verdicts = steps.verdicts(&Vec::from_iter(lanes.words.iter().map(|own| own.0).chain([slot])));
        let is_late = |own: &Verdict| grain != Grain::Row && steps.grain(own.truths) <= grain;
        let (late, early): (Vec<_>, Vec<_>) = verdicts.iter().copied().partition(is_late);
        for &(step, is_sum, _) in &lanes.words {
            // A row that is not kept may have any word, which would raise the later cells' maxima too.
            let (early, late) = if is_sum { (&early, &late[..]) } else { (&verdicts, &[][..]) };
            let kept = steps.kept(step, early);
            let reduced = steps.reduce(kept, is_sum, grain);
            outputs.push(steps.kept(reduced, late));
        }
        // A cell that is rejected has no more ties than any other, and exact arithmetic will reject those again.
        let is_tie = |own: &Verdict| matches!(steps.all[own.truths].operation, Operation::IsAwayFromTie { .. });
        if !settles_ties && verdicts.iter().all(|own| own.rejects || is_tie(own)) {
            verdicts.retain(|own| !own.rejects || steps.grain(own.truths) == Grain::Row);
        }
        // Only the doubtful rows are reported, and a filter matters to that only before some doubt.
        while verdicts.pop_if(|verdict| verdict.rejects).is_some() {}
        let bands = Bands::new(lanes.words.iter().map(|(_, is_sum, _)| *is_sum).collect());
        let (program, is_by_cell) = (steps.finish(&outputs, &verdicts, engine), grain != Grain::Row);
        Some(Totals {
            program,
            bands,
            words: vec![],
            reached: 0,
            values: vec![],
            rows,
            aggregates,
            is_by_cell,
            streaks: Streaks::default(),
            survivors: Survivors::default(),
            groups: vec![],
        })
    }
}

impl Lanes {
    fn form(&mut self, aggregate: &Aggregate, compiler: &mut Compiler) -> Option<Form> {
        let is_whole = |digits: &FloatColumn| digits.bounded.is_exact() || digits.low.is_some();
        let mut number = compiler.number(&aggregate.argument)?;
        if aggregate.fold == Fold::Sum && !is_whole(&number.digits) {
            compiler.columns.retain(|_, number| is_whole(&number.digits));
            compiler.wants_whole_quotients = true;
            number = compiler.number(&aggregate.argument)?;
        }
        let emitter = &mut compiler.emitter;
        let (zero, is_null) = (FloatColumn::integer(0), emitter.is_null(number.digits));
        let present = emitter.not(is_null);
        if aggregate.fold == Fold::Count {
            return self.sum(present, emitter).map(Form::Count);
        }
        let (scale, places) = (number.scale.try_into().ok()?, number.places?);
        let always = places.bounded.constant().map(|places| places as i64);
        if aggregate.fold == Fold::Sum {
            let digits = emitter.coalesce(number.digits, zero);
            let ((low, coarse), high) = match self.sum(digits, emitter) {
                Some(lane) => ((lane, None), None),
                None if let Some(lanes) = self.wide_sum(digits, emitter) => (lanes, None),
                None => {
                    let (low, high) = halves(digits, self.rows, emitter)?;
                    (self.wide_sum(low, emitter)?, Some(self.sum(high, emitter)?))
                }
            };
            let shown = emitter.choose(is_null, zero, places);
            let places = always.map(Places::Always).or_else(|| self.greatest(shown, emitter).map(Places::Greatest))?;
            return Some(Form::Sum { low, coarse, high, count: self.sum(present, emitter)?, scale, places });
        }
        let mut value = number.digits;
        if always.is_none() {
            (places.bounded.max < PLACES_RADIX as f64).then_some(())?;
            value = emitter.times(value, FloatColumn::integer(PLACES_RADIX.into()));
            // Of equal values, the one with the most places is both the greatest and the least.
            let places = if aggregate.fold == Fold::Max { places } else { emitter.negated(places) };
            value = emitter.plus(value, places);
        }
        let Bounded { min, max, .. } = Some(value.bounded).filter(Bounded::is_exact)?;
        let (origin, sign) = if aggregate.fold == Fold::Max { (min as i64 - 1, 1) } else { (max as i64 + 1, -1) };
        let difference = emitter.plus(value, FloatColumn::integer((-origin).into()));
        let distance = emitter.times(difference, FloatColumn::integer(i128::from(sign)));
        let lane = self.greatest(emitter.coalesce(distance, zero), emitter)?;
        Some(Form::Extreme { lane, origin, sign, scale, places: always })
    }

    /// None if it may not fit a word.
    fn sum(&mut self, values: FloatColumn, emitter: &mut Emitter) -> Option<Lane> {
        let bound = Some(values.bounded.magnitude().ceil() * self.rows as f64).filter(|bound| *bound < SUM_MAX)?;
        Some(self.lane(emitter.word_of(values)?, true, 1 + u64::BITS - (bound as u64).leading_zeros(), emitter))
    }

    fn wide_sum(&mut self, values: FloatColumn, emitter: &mut Emitter) -> Option<(Lane, Option<(Lane, u32)>)> {
        let (low, unit_bits) = (emitter.word_of(values)?, DRIFT_BITS - self.rows.next_power_of_two().ilog2());
        let unit = (1_u64 << unit_bits) as f64;
        let most = (values.bounded.magnitude() / unit + 2.0) as i128;
        let bounded = Bounded::of_integers((-most, most));
        (bounded.is_exact() && values.bounded.tolerance() <= unit).then_some(())?;
        let operation = Operation::Round { factor: unit.recip(), rounding: Rounding::Floor, tolerance: 0.0 };
        let coarse = self.sum(emitter.emit(operation, &[values], bounded), emitter)?;
        Some((self.lane(low, true, u64::BITS, emitter), Some((coarse, unit_bits))))
    }

    /// Of values that are never negative.
    fn greatest(&mut self, values: FloatColumn, emitter: &mut Emitter) -> Option<Lane> {
        values.bounded.is_exact().then_some(())?;
        Some(self.lane(emitter.word_of(values)?, false, u64::BITS, emitter))
    }

    /// In the first word that has room.
    fn lane(&mut self, step: usize, is_sum: bool, bits: u32, emitter: &mut Emitter) -> Lane {
        if let Some((.., lane)) = self.all.iter().find(|own| (own.0, own.1) == (step, is_sum) && own.2.bits >= bits) {
            return *lane;
        }
        let word = self.words.iter().position(|(.., taken)| taken + bits <= u64::BITS).unwrap_or(self.words.len());
        let mut lane = Lane { word, shift: 0, bits };
        if let Some((packed, _, taken)) = self.words.get_mut(word) {
            lane.shift = *taken;
            *packed = emitter.steps.add(Operation::WordSum { shift: lane.shift }, &[*packed, step]);
            *taken += bits;
        } else {
            self.words.push((step, is_sum, bits));
        }
        self.all.push((step, is_sum, lane));
        lane
    }
}

/// Each value's low 64 bits, and how many times 2^64 is to be added to those. None if a sum of so many may pass 128.
fn halves(values: FloatColumn, rows: usize, emitter: &mut Emitter) -> Option<(FloatColumn, FloatColumn)> {
    const UNIT: f64 = (1_u128 << 64) as f64;
    let (word, most) = (emitter.word_of(values)?, values.bounded.magnitude() / UNIT + 2.0);
    let bounded = Bounded::of_integers((i64::MIN.into(), i64::MAX.into()));
    let mut low = FloatColumn::of_step(bounded, || emitter.steps.add(Operation::Float, &[word]));
    let less = emitter.negated(low);
    let rest = emitter.plus(values, less);
    (rest.bounded.tolerance() < UNIT / 4.0 && most * (rows as f64) < SUM_MAX).then_some(())?;
    low.low = Some(Low::Step(word));
    let nearest = Operation::Round { factor: UNIT.recip(), rounding: Rounding::Nearest, tolerance: 0.0 };
    Some((low, emitter.emit(nearest, &[rest], Bounded::of_integers((-most as i128, most as i128)))))
}

/// Numerics, some of which show more places than their digits have.
fn padded(number: Number, len: usize, nulls: Option<NullBuffer>) -> Vector {
    let scale = number.places.range().1 as u16;
    if let Some(digits) = number.digits_at(scale) {
        return Number { digits, scale, ..number }.into_vector(Type::Numeric, len, nulls);
    }
    let value = |row| {
        let unpadded = Numeric::new(number.digits.at(row), number.scale);
        Value::Numeric(unpadded.round(number.places.at(row) as _, Rounding::Truncate))
    };
    Vector::from_values(&Vec::from_iter((0..len).map(value)), Type::Numeric).masked(nulls.as_ref())
}

impl Totals {
    /// Whether it computes the aggregate at this place.
    pub fn has(&self, aggregate: usize) -> bool {
        self.aggregates[aggregate].is_some()
    }

    /// Whether a cell's rows go to their group together.
    pub fn is_by_cell(&self) -> bool {
        self.is_by_cell
    }

    pub fn has_machine_code(&self) -> bool {
        self.program.has_machine_code()
    }

    /// How many values it holds for each group.
    pub fn width(&self) -> usize {
        self.bands.width()
    }

    /// The slots of a tile's rows, which it does not add. That of a doubtful row may be wrong.
    pub fn slots(&mut self, rows: usize, feed: Feed) -> &[u64] {
        self.program.run(rows, feed);
        words(self.program.output(0))
    }

    /// Adds a tile's rows, except for those that are doubtful, which it returns. `number` finds the groups of some slots,
    /// and tells how many there now are.
    pub fn add(&mut self, rows: usize, feed: Feed, number: &mut dyn FnMut(&[u64], &mut Vec<u32>) -> usize) -> Mask {
        self.program.run(rows, feed);
        let Totals { program, bands, streaks, survivors, groups, is_by_cell, .. } = self;
        if !*is_by_cell && streaks.find(words(program.output(0))) {
            (0..bands.width())
                .for_each(|word| streaks.reduce(word, program.padded_output(1 + word), bands.is_sum(word)));
            let count = number(&streaks.slots, groups);
            bands.add(groups, count, |word| streaks.word(word));
        } else if !*is_by_cell && survivors.find(program, bands.width()) {
            let count = number(words(survivors.output(0)), groups);
            bands.add(groups, count, |word| survivors.output(1 + word));
        } else {
            let count = number(words(program.output(0)), groups);
            bands.add(groups, count, |word| program.output(1 + word));
        }
        self.program.doubtful
    }

    /// Adds a tile's rows in turns of `len`, and tells which were doubtful instead. Each turn goes to as many neighbouring
    /// groups, from its own of `firsts` on. There are `count` groups in all.
    ///
    /// That is how a term is added up at many points. The points are the rows, and stay in their tiles, while the term's
    /// values are [the same](super::Definition::Same) in all. Nothing is gathered, scattered or reduced.
    pub fn add_each(&mut self, firsts: &[usize], len: usize, count: usize, feed: Feed) -> &Mask {
        self.program.run(firsts.len() * len, feed);
        self.words.resize_with(self.bands.width(), || Band { words: vec![0; count], width: 1 });
        for (word, by_group) in self.words.iter_mut().enumerate() {
            self.bands.combine_each(word, (&mut by_group.words, firsts), len, self.program.output(1 + word));
        }
        &self.program.doubtful
    }

    /// Whether each of so many groups has had a row. No more can be added then.
    pub fn reached(&mut self, groups: usize) -> BooleanBuffer {
        if self.words.is_empty() {
            self.words = self.bands.take(groups);
        }
        let reached = unpack::are_nonzero(&self.words, self.rows);
        self.reached = reached.count_set_bits();
        reached
    }

    /// Forgets all groups but these. They ascend, and all that were [reached](Totals::reached) are among them.
    pub fn retain(&mut self, groups: &[u32]) {
        let (mut wanted, is_telling) = (vec![], |count: &Lane| *count != self.rows || self.reached < groups.len());
        for (form, _) in self.aggregates.iter().flatten() {
            let own = match *form {
                Form::Count(lane) | Form::Extreme { lane, .. } => vec![Some(lane)],
                Form::Sum { low, coarse, high, count, ref places, .. } => {
                    let places = if let Places::Greatest(lane) = places { Some(*lane) } else { None };
                    vec![Some(low), coarse.map(|own| own.0), high, Some(count).filter(is_telling), places]
                }
            };
            for lane in own.into_iter().flatten() {
                wanted.extend((!wanted.contains(&lane)).then_some(lane));
            }
        }
        let values = unpack::unpack(&std::mem::take(&mut self.words), &wanted, groups);
        (self.values, self.reached) = (wanted.into_iter().zip(values).collect(), groups.len());
    }

    fn digits(&self, lane: Lane) -> Option<Digits> {
        self.values.iter().find(|(own, _)| *own == lane).map(|(_, digits)| digits.clone())
    }

    fn values(&self, lane: Lane) -> ScalarBuffer<i64> {
        let Some(Digits::Narrow { values, .. }) = self.digits(lane) else {
            unreachable!("its aggregate has retained it")
        };
        values
    }

    /// By group, an aggregate that it [has](Totals::has).
    pub fn result(&self, aggregate: usize) -> Result<Vector> {
        let (form, ty) = self.aggregates[aggregate].as_ref().expect("it has the aggregate");
        let (len, digits_of) = (self.reached, |lane| self.digits(lane).expect("its aggregate has retained it"));
        let (number, present) = match *form {
            Form::Count(lane) => return Number::fixed(digits_of(lane), 0).into_vector(Type::Int8, len, None).cast(*ty),
            Form::Sum { low, coarse, high, count, scale, ref places } => {
                let digits = match coarse {
                    None => digits_of(low),
                    Some((coarse, bits)) => Digits::from_wide(lanes::map_pairs(
                        &self.values(low),
                        &self.values(coarse),
                        move |low, units| {
                            let near = i128::from(units) << bits;
                            near + i128::from(low.wrapping_sub(near as i64))
                        },
                    )),
                };
                let digits = high.map_or(digits.clone(), |high| {
                    let high = self.values(high);
                    Digits::from_wide(
                        (0..high.len()).map(|group| digits.at(group) + (i128::from(high[group]) << 64)).collect(),
                    )
                });
                let places = match *places {
                    Places::Always(places) => Digits::Constant(places.into()),
                    Places::Greatest(lane) => digits_of(lane),
                };
                (Number { digits, scale, places }, count)
            }
            Form::Extreme { lane, origin, sign, scale, places } => {
                let distances = self.values(lane);
                let values = lanes::map(&distances, move |distance| origin + sign * distance.max(1));
                let part = |of: &dyn Fn(i64) -> i64| Digits::from_narrow(lanes::map(&values, |own| of(sign * own)));
                let (digits, places) = match places {
                    Some(places) => (Digits::from_narrow(values), Digits::Constant(places.into())),
                    None => {
                        (part(&|own| sign * own.div_euclid(PLACES_RADIX)), part(&|own| own.rem_euclid(PLACES_RADIX)))
                    }
                };
                (Number { digits, scale, places }, lane)
            }
        };
        let has_nulls = self.digits(present).is_some_and(|own| own.range().0 == 0);
        let nulls = has_nulls.then(|| NullBuffer::new(lanes::test(&self.values(present), |own| own != 0)));
        // The cast to the result's type is what checks its range.
        let unchecked = match *ty {
            Type::Bool => return Ok(Vector::booleans(number.digits.equal(&Digits::Constant(1), len), nulls)),
            _ if number.places.range().1 > number.scale.into() => {
                return padded(number, len, nulls).cast(*ty);
            }
            ty if ty.is_number() && ty != Type::Numeric => Type::decimal(None, number.scale),
            ty => ty,
        };
        number.into_vector(unchecked, len, nulls).cast(*ty)
    }
}

fn words(tile: &[f64]) -> &[u64] {
    // SAFETY: the two types have the same size and alignment, and any bits are a value of both.
    unsafe { tile.align_to().1 }
}
