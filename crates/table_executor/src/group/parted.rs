//! Groups that are too many for the processor's cache.
//!
//! In one large table a row costs a miss for its slot, another for its key, and one for each aggregate. So the groups
//! are dealt into parts that each fit the cache, and rows are not folded as they come. They are packed with their
//! arguments, mostly into a single word, and wait. When many do, they are folded one part at a time.
//!
//! A group's part depends on as few of its keys as will spread the groups. Those that share these keys thus leave
//! together, which is the order that a segment of terms wants.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use arrow::buffer::ScalarBuffer;
use exact::lanes::{self, prefetch};
use exact::{Accumulator, Result, Vector};
use foldhash::fast::RandomState;
use itertools::Itertools;
use keys::distinct::Distinct;
use keys::rows::{Digits, LANES, Lane, Numbering, Packing, decode, encode};

use super::{Group, Sheets, sheets};

const PART_BITS: u32 = 6;
const PARTS: usize = 1 << PART_BITS;
/// The keys that decide the part should have this many combinations.
const SPREAD_MIN: usize = 16 * PARTS;
/// How many groups are looked at to choose those keys.
const SAMPLE_GROUPS: usize = 2 * SPREAD_MIN;
/// Rows wait until they take this much, and as much as the groups do, which folding them will read.
const WAITING_BYTES_MIN: usize = 16 << 20;
/// About how many rows are folded at once. Few of them should be of a group that another of them opens.
const FOLD_ROWS: usize = 1024;
const WORDS_A_CACHE_LINE: usize = 8;

pub(super) struct Parted {
    keys: Vec<Digits>,
    arguments: Vec<Digits>,
    /// The lanes that decide a row's part.
    deciding: Vec<usize>,
    /// Of the keys and then the arguments, for the rows to come.
    packing: Arc<Packing>,
    /// Of the keys in the parts.
    key_packing: Packing,
    parts: Vec<GroupPartition>,
    waiting: Vec<Waiting>,
    waiting_bytes_min: usize,
}

struct GroupPartition {
    groups: Distinct,
    accumulators: Vec<Accumulator>,
}

/// A batch's rows, part after part.
struct Waiting {
    packing: Arc<Packing>,
    packed: Vec<u64>,
    starts: [u32; PARTS + 1],
}

impl Waiting {
    fn of(&self, part: usize) -> &[u64] {
        let at = |part: usize| self.starts[part] as usize * self.packing.words;
        &self.packed[at(part)..at(part + 1)]
    }
}

impl Parted {
    /// Takes over the groups of a single table.
    pub fn new(group: &Group, groups: Numbering, mut accumulators: Vec<Accumulator>) -> Parted {
        let Numbering { columns: keys, packing, distinct } = groups;
        let count = distinct.len();
        let words = packing.words;
        let lane = |lane, rows: Range<usize>| packing.unpack(&distinct.packed, lane, rows);
        let deciding = deciding((0..keys.len() * LANES).map(|at| lane(at, count.saturating_sub(SAMPLE_GROUPS)..count)));
        let lanes: Vec<_> = deciding.iter().map(|at| lane(*at, 0..count)).collect();
        let mut members = vec![vec![]; PARTS];
        (0..).zip(parts_of(lanes.iter(), count).iter()).for_each(|(number, part)| members[*part as usize].push(number));
        let part = |numbers: Vec<u32>| {
            let packed = numbers.iter().flat_map(|number| &distinct.packed[*number as usize * words..][..words]);
            let accumulators = accumulators.iter_mut().map(|accumulator| accumulator.select(&numbers, count)).collect();
            GroupPartition { groups: Distinct::new(packed.copied().collect(), words), accumulators }
        };
        Parted {
            keys,
            arguments: group.aggregates.iter().map(|aggregate| Digits::new(aggregate.argument.ty())).collect(),
            deciding,
            packing: Arc::new(packing.clone()),
            parts: members.into_iter().map(part).collect(),
            key_packing: packing,
            waiting: vec![],
            waiting_bytes_min: group.thresholds.shrink(WAITING_BYTES_MIN),
        }
    }

    pub fn push(&mut self, keys: &[Vector], arguments: &[Vector], rows: usize) -> Result<()> {
        let mut lanes = encode(&mut self.keys, keys);
        lanes.extend(encode(&mut self.arguments, arguments));
        let unsorted = self.packing.pack(&lanes, rows).unwrap_or_else(|| {
            self.packing = Arc::new(self.packing.widened(&lanes));
            self.packing.pack(&lanes, rows).expect("the layout was widened for these lanes")
        });
        let parts = parts_of(self.deciding.iter().map(|at| &lanes[*at]), rows);
        let (packed, starts) = match self.packing.words {
            1 => by_part(&unsorted, &parts, || 1),
            2 => by_part(&unsorted, &parts, || 2),
            words => by_part(&unsorted, &parts, move || words),
        };
        self.waiting.push(Waiting { packing: self.packing.clone(), packed, starts });

        if self.waiting_bytes() > self.groups_bytes().max(self.waiting_bytes_min) {
            let mut parts = self.take_parts();
            parts.iter_mut().enumerate().try_for_each(|(place, part)| self.fold(place, part))?;
            (self.parts, self.waiting) = (parts, vec![]);
        }
        Ok(())
    }

    pub fn size_bytes(&self) -> usize {
        let dictionaries: usize = self.keys.iter().chain(&self.arguments).map(Digits::size_bytes).sum();
        dictionaries + self.groups_bytes() + self.waiting_bytes()
    }

    /// Folds each part only when its groups are asked for.
    pub fn into_sheets(mut self) -> Sheets {
        let parts = self.take_parts();
        let shared = Arc::new(self);
        let of_part = move |(place, mut part): (usize, GroupPartition)| {
            shared.fold(place, &mut part)?;
            let (GroupPartition { groups, accumulators }, shared) = (part, shared.clone());
            let count = groups.len();
            let keys = move |numbers| decode(&shared.keys, 0, &shared.key_packing, &groups.packed, numbers);
            sheets(count, keys, accumulators)
        };
        Box::new(parts.into_iter().enumerate().map(of_part).flatten_ok())
    }

    fn groups_bytes(&self) -> usize {
        let accumulators = self.parts.iter().flat_map(|part| &part.accumulators).map(Accumulator::size_bytes);
        accumulators.chain(self.parts.iter().map(|part| part.groups.size_bytes())).sum()
    }

    fn waiting_bytes(&self) -> usize {
        self.waiting.iter().map(|rows| size_of::<Waiting>() + size_of_val(&rows.packed[..])).sum()
    }

    /// In a layout that holds the keys of all rows that wait.
    fn take_parts(&mut self) -> Vec<GroupPartition> {
        let wider = self.packing.first(self.keys.len() * LANES);
        if wider != self.key_packing {
            self.parts.iter_mut().for_each(|part| part.groups.repack(&self.key_packing, &wider));
            self.key_packing = wider;
        }
        std::mem::take(&mut self.parts)
    }

    /// Folds the rows that wait for the part at this place.
    fn fold(&self, place: usize, part: &mut GroupPartition) -> Result<()> {
        let mut packed = vec![];
        for (at, rows) in self.waiting.iter().enumerate() {
            let packing = &rows.packing;
            let next = self.waiting.get(at + 1);
            if let Some(coming) = next.map(|next| next.of(place)) {
                (0..coming.len()).step_by(WORDS_A_CACHE_LINE).for_each(|word| prefetch(coming, word));
            }
            packed.extend_from_slice(rows.of(place));
            let count = packed.len() / packing.words;
            if count >= FOLD_ROWS || (count > 0 && next.is_none_or(|next| !Arc::ptr_eq(&next.packing, packing))) {
                let numbers = part.groups.number(&packing.repack(&packed, &self.key_packing));
                let arguments = decode(&self.arguments, self.keys.len(), packing, &packed, 0..count);
                for (accumulator, values) in part.accumulators.iter_mut().zip(&arguments) {
                    accumulator.update(values, &numbers, part.groups.len())?;
                }
                packed.clear();
            }
        }
        part.groups.close();
        Ok(())
    }
}

/// The lanes with the most values in a sample, until they have enough together.
fn deciding<'a>(sample: impl Iterator<Item = Lane<'a>>) -> Vec<usize> {
    let distinct = |lane: Lane| lane.values().iter().collect::<HashSet<_, RandomState>>().len();
    let mut lanes: Vec<(usize, usize)> = sample.map(distinct).zip(0..).collect();
    lanes.sort_unstable_by(|a, b| b.cmp(a));
    let mut chosen = vec![];
    let mut spread = 1;
    for (distinct, lane) in lanes {
        if spread < SPREAD_MIN && distinct > 1 {
            chosen.push(lane);
            spread *= distinct;
        }
    }
    chosen
}

/// Each row's part. No seed is needed: rows that crowd into one part are merely as slow as in a single table.
fn parts_of<'a>(deciding: impl Iterator<Item = &'a Lane<'a>>, rows: usize) -> ScalarBuffer<u8> {
    let mix = |hash: i64, value: i64| (hash.rotate_left(32) ^ value).wrapping_mul(0x61c8_8646_80b5_83eb);
    let hashes = deciding.fold(vec![0; rows].into(), |hashes: ScalarBuffer<i64>, lane| match lane {
        Lane::Same(value) => lanes::map(&hashes, |hash| mix(hash, *value)),
        Lane::Each(values) => lanes::map_pairs(&hashes, values, mix),
        Lane::Bits(bits) => hashes.iter().zip(bits).map(|(hash, bit)| mix(*hash, bit.into())).collect(),
    });
    lanes::map(&hashes, |hash| (hash as u64 >> (u64::BITS - PART_BITS)) as u8)
}

/// The rows in the order of their parts, and where each part begins. Within a part they keep their order.
fn by_part(unsorted: &[u64], parts: &[u8], words: impl Fn() -> usize) -> (Vec<u64>, [u32; PARTS + 1]) {
    let mut starts = [0; PARTS + 1];
    parts.iter().for_each(|part| starts[*part as usize % PARTS + 1] += 1);
    (0..PARTS).for_each(|part| starts[part + 1] += starts[part]);
    let (mut sorted, mut next) = (vec![0; unsorted.len()], starts);
    for (row, part) in unsorted.chunks_exact(words()).zip(parts) {
        let next = &mut next[*part as usize % PARTS];
        sorted[*next as usize * words()..][..words()].copy_from_slice(&row[..words()]);
        *next += 1;
    }
    (sorted, starts)
}
