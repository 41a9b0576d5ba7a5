//! From rows to segments.
//!
//! Rows are only packed as they come. When a segment is full, it is factored with all its rows at hand. Some columns
//! become a dimension if their distinct rows are few, and a column that is nearly unique stays plain.
//!
//! The keys of the runs come first: the leading one, and as many more as leave the runs long. Then the columns of each of
//! the layout's other dimensions are kept together only where that hardly adds to their rows, as with a customer and its
//! region. Small tables are the quickest to look up in, and a number that decides nothing else needs none. For terms
//! that are single calls,
//!
//! ```text
//! runs: customer_id, month        dimensions: [customer_id, region, plan_id], [month], [call_id, seconds, kind]
//! ```
//!
//! becomes a run for each customer, a code each for the month and the kind, and a plain `seconds` and `call_id`.

use bytes::Bytes;
use exact::{Type, Vector, lanes};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::coding::{count_up_to, number};
use super::column::StoredColumn;
use super::dictionary::Dictionary;
use super::format::{self, SEGMENT_ROWS_MAX, StoredTable};
use super::inverted::Inverted;
use super::order::into_runs;
use super::packed::{BLOCK_ROWS, Packed, pack_codes};
use super::staging::{PendingColumn, Staging};
use crate::{Batch, Summary};

/// A dimension pays for its codes only if its rows are used this often on average.
const USES_PER_ROW_MIN: usize = 3;
/// A further key of the runs must leave them this long, unless a window reads them. Otherwise it only makes cells.
const SPLIT_RUN_ROWS_MIN: usize = 256;
/// Columns that have nothing to do with each other share a dimension of up to so many rows, which lies in registers.
const SMALL_ROWS: usize = 16;
/// A plan can make a dimension of a plain column at any time, if it has this many rows for each value in its range.
const ROWS_A_PLAIN_VALUE_MIN: u64 = 32;
/// With fewer values, each is in so many strips that an index spares little. One takes up to two bytes a term.
const INDEXED_VALUES_MIN: u64 = 256;
const INDEXES_MAX: usize = 2;
/// The dimension of the runs nests one deeper for each group of keys, and the format bounds that.
const RUN_LEVELS_MAX: usize = 8;
/// What fills a segment, by the memory that there is. Narrower rows count as having so many bytes, since sorting them within
/// their runs takes 12 a term more.
const STAGED_BYTES_MAX: std::ops::RangeInclusive<usize> = 64 << 20..=SEGMENT_ROWS_MAX * ROW_BYTES_MIN;
const ROW_BYTES_MIN: usize = 16;
/// How many rows are staged between looks at that bound.
const PUSH_ROWS_MAX: usize = 1 << 14;

/// How terms should be stored, by the positions of their columns. Only speed and size depend on it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    /// Columns that vary together, such as those from one table. Columns that it does not name are stored loose.
    pub dimensions: Vec<Vec<usize>>,
    /// The keys by which each segment's terms are sorted. Without any, they keep their order.
    pub runs: Vec<usize>,
}

impl Layout {
    /// The layout for the same columns at these other positions.
    pub fn moved_to(&self, positions: &[usize]) -> Layout {
        let moved = |columns: &Vec<usize>| columns.iter().map(|position| positions[*position]).collect();
        Layout { dimensions: self.dimensions.iter().map(moved).collect(), runs: moved(&self.runs) }
    }
}

/// Turns a stream of rows into segments. The rows may change their order.
pub struct Encoder {
    types: Vec<Type>,
    layout: Layout,
    dictionaries: Vec<Dictionary>,
    /// Those of the columns that are in no dictionary.
    positions: Vec<usize>,
    rows: usize,
    /// Those columns, and then each dictionary's numbers.
    columns: Vec<Staging>,
    summary: Summary,
    staged_bytes_max: usize,
}

impl Encoder {
    pub fn new(types: &[Type], layout: &Layout) -> Encoder {
        Encoder::factored(types, layout, vec![])
    }

    /// For batches that lack the dictionaries' columns, and end with each row's number in each dictionary.
    pub fn factored(types: &[Type], layout: &Layout, dictionaries: Vec<Dictionary>) -> Encoder {
        let is_plain = |position: &usize| dictionaries.iter().all(|own| !own.positions.contains(position));
        let positions = (0..types.len()).filter(is_plain).collect();
        let summary = Summary::of_width(types.len());
        let mut layout = layout.clone();
        layout.dimensions.iter_mut().chain([&mut layout.runs]).for_each(|own| own.retain(|at| *at < types.len()));
        let mut encoder = Encoder {
            types: types.to_vec(),
            layout,
            dictionaries,
            positions,
            rows: 0,
            columns: vec![],
            summary,
            staged_bytes_max: *STAGED_BYTES_MAX.start(),
        };
        encoder.columns = encoder.empty_columns();
        encoder
    }

    /// Lets it make larger segments, if about so much memory allows. A window or an aggregate by customer takes several times
    /// as long once each customer's terms lie in two.
    pub fn within(self, memory_bytes: usize) -> Encoder {
        let wanted = if self.layout.runs.is_empty() { 0 } else { memory_bytes / 2 };
        Encoder { staged_bytes_max: wanted.clamp(self.staged_bytes_max, *STAGED_BYTES_MAX.end()), ..self }
    }

    fn empty_columns(&self) -> Vec<Staging> {
        let numbers = self.dictionaries.iter().map(|_| Type::Int4);
        self.positions.iter().map(|position| self.types[*position]).chain(numbers).map(Staging::new).collect()
    }

    /// Takes rows, and returns the segments that they filled: mostly none.
    pub fn push(&mut self, batch: &Batch) -> Vec<Bytes> {
        assert_eq!(batch.columns.len(), self.columns.len());
        let (mut segments, mut start, rows_max) = (vec![], 0, self.staged_bytes_max / ROW_BYTES_MIN);
        while start < batch.rows {
            let len = (batch.rows - start).min(rows_max - self.rows).min(PUSH_ROWS_MAX);
            self.columns
                .iter_mut()
                .zip(&batch.columns)
                .for_each(|(column, vector)| column.push(&vector.slice(start, len)));
            (self.rows, start) = (self.rows + len, start + len);
            if self.rows == rows_max || self.staged_bytes() >= self.staged_bytes_max {
                segments.push(self.seal());
            }
        }
        segments
    }

    /// What the rows take that are in no segment yet.
    pub fn staged_bytes(&self) -> usize {
        self.columns.iter().map(Staging::size_bytes).sum()
    }

    /// A segment of those rows, if there are any.
    pub fn flush(&mut self) -> Option<Bytes> {
        (self.rows > 0).then(|| self.seal())
    }

    /// The last segment, unless it would be empty, and what is known of all rows pushed.
    pub fn finish(mut self) -> (Option<Bytes>, Summary) {
        (self.flush(), self.summary)
    }

    fn seal(&mut self) -> Bytes {
        let rows = std::mem::take(&mut self.rows);
        let empty = self.empty_columns();
        let mut staged = std::mem::replace(&mut self.columns, empty).into_iter().map(Staging::finish);
        let mut unplaced: Vec<Option<Member>> = self.types.iter().map(|_| None).collect();
        for (position, column) in self.positions.iter().zip(&mut staged) {
            unplaced[*position] = Some(Member::new(*position, column));
        }
        let mut homes: Vec<usize> = (0..self.types.len()).collect();
        for (dictionary, numbers) in self.dictionaries.iter().zip(staged) {
            let PendingColumn::Integers(numbers) = numbers else { unreachable!("numbers are integers") };
            unplaced[dictionary.positions[0]] = Some(Member::looked_up(&numbers.values, dictionary));
            dictionary.positions.iter().for_each(|position| homes[*position] = dictionary.positions[0]);
        }
        let mut factoring = Factoring { rows, unplaced, homes };

        let mut members = Vec::from_iter(factoring.runs(&self.layout));
        let has_runs = !members.is_empty();
        self.layout.dimensions.iter().for_each(|positions| members.extend(factoring.place(positions)));
        for member in factoring.unplaced.into_iter().flatten() {
            let plain = absorb(member, &mut members, rows);
            members.extend(plain);
        }
        self.summary.rows += rows as u64;
        let mut terms = table(members, rows, None, &mut self.summary);
        if has_runs {
            terms = into_runs(terms, 0, &self.layout, &self.types);
            add_indexes(&mut terms, &self.layout);
        }
        format::write(&self.types, &terms)
    }
}

/// Gives an index to those of the layout's dimensions and whole numbers that have the most values.
fn add_indexes(terms: &mut StoredTable, layout: &Layout) {
    let is_key = |(position, column): &(usize, StoredColumn)| {
        !column.ty.is_numeric() && layout.dimensions.iter().flatten().contains(position)
    };
    let (are_keys, rows) = (Vec::from_iter(terms.columns.iter().map(is_key)), terms.rows as u64);
    let span = |key: &Packed| key.range().1.abs_diff(key.range().0);
    let keys = terms.keys_mut().zip(are_keys.into_iter().chain(std::iter::repeat(true)));
    let keys = keys.filter(|(key, is_key)| {
        *is_key && (INDEXED_VALUES_MIN.min(rows / 8 + 1)..rows).contains(&span(key)) && !key.mostly_ascends()
    });
    for (key, _) in keys.sorted_by_key(|(key, _)| std::cmp::Reverse(span(key))).take(INDEXES_MAX) {
        key.inverted = Some(Inverted::of(key).into());
    }
}

/// A part of a segment in the making. Each has a value, or a code, for every row of the segment.
enum Member {
    Integers(usize, StoredColumn),
    /// A column of other values, which is a dimension from the start.
    Coded(usize, Packed, Vector),
    /// Codes, and the columns of the so many rows that they stand for.
    LookedUp(Packed, usize, Vec<Member>),
    /// With the first row of the segment that has each code.
    Dimension {
        codes: Packed,
        firsts: Vec<u32>,
        members: Vec<Member>,
    },
}

impl Member {
    fn new(position: usize, column: PendingColumn) -> Member {
        match column {
            PendingColumn::Integers(column) => Member::Integers(position, column),
            PendingColumn::Coded { codes, values } => Member::Coded(position, codes, values),
        }
    }

    /// Keeps only the dictionary's rows that are used.
    fn looked_up(numbers: &Packed, dictionary: &Dictionary) -> Member {
        let (codes, firsts) = number(&[numbers], usize::MAX).expect("there is no limit");
        let used: Vec<u32> = numbers.take(&firsts).into_iter().map(|number| number as u32).collect();
        let member = |(position, column): (&usize, &Vector)| {
            let mut staging = Staging::new(column.ty);
            staging.push(&column.take(&used));
            Member::new(*position, staging.finish())
        };
        Member::LookedUp(codes, used.len(), dictionary.positions.iter().zip(&dictionary.columns).map(member).collect())
    }

    /// Rows are equal in this member if they are in all of these.
    fn parts(&self) -> Vec<&Packed> {
        match self {
            Member::Integers(_, column) => column.parts().collect(),
            Member::Coded(_, codes, _) | Member::LookedUp(codes, ..) | Member::Dimension { codes, .. } => vec![codes],
        }
    }

    fn has_more_values_than(&self, limit: usize) -> bool {
        let values = self.parts()[0];
        let (min, max) = values.range();
        let mut buffer = vec![];
        max.abs_diff(min) >= limit as u64
            && count_up_to(limit, values.blocks().len(), |block, sketch| {
                sketch.insert_all(&lanes::map(values.read_block(block, &mut buffer), |value| value as u64));
            })
            .is_none()
    }
}

/// Each row's code, and the first row with each code.
type Numbers = (Packed, Vec<u32>);

struct Factoring {
    rows: usize,
    /// By position.
    unplaced: Vec<Option<Member>>,
    /// By position, where in `unplaced` the column is. The columns of a dictionary are one member.
    homes: Vec<usize>,
}

impl Factoring {
    /// The dimension of the runs, with all columns that its keys decide.
    fn runs(&mut self, layout: &Layout) -> Option<Member> {
        let dimension_of = |key: &usize| layout.dimensions.iter().position(|positions| positions.contains(key));
        // Only a window orders terms by what is no dimension.
        let is_windowed = layout.runs.iter().any(|key| dimension_of(key).is_none());
        let limit = self.rows / if is_windowed { USES_PER_ROW_MIN } else { SPLIT_RUN_ROWS_MIN };
        let mut runs: Option<Member> = None;
        for keys in layout.runs.chunk_by(|a, b| dimension_of(a) == dimension_of(b)).take(RUN_LEVELS_MAX) {
            let mut homes: Vec<usize> = keys.iter().map(|key| self.homes[*key]).unique().collect();
            homes.retain(|home| self.unplaced[*home].is_some());
            let wanted = homes.len();
            homes.truncate(homes.iter().take_while(|home| self.repeats(**home)).count());
            while !homes.is_empty() && !self.split_runs(&mut runs, &homes, limit) {
                homes.pop();
            }
            for member in &mut self.unplaced {
                *member = member.take().and_then(|member| absorb(member, runs.as_mut_slice(), self.rows));
            }
            if homes.len() < wanted {
                break;
            }
        }
        runs
    }

    /// Makes some members further keys of the runs, unless that would make more than `limit` runs.
    fn split_runs(&mut self, runs: &mut Option<Member>, homes: &[usize], limit: usize) -> bool {
        let Some((codes, firsts)) = self.number(homes.iter().flat_map(|home| &self.unplaced[*home])) else {
            return false;
        };
        let both = runs.as_ref().map(|runs| number(&[runs.parts()[0], &codes], limit));
        if matches!(both, Some(None)) {
            return false;
        }
        let members = homes.iter().flat_map(|home| self.unplaced[*home].take()).collect();
        let keys = Member::Dimension { codes, firsts, members };
        *runs = Some(match runs.take().zip(both.flatten()) {
            Some((coarser, (codes, firsts))) => Member::Dimension { codes, firsts, members: vec![coarser, keys] },
            None => keys,
        });
        true
    }

    /// The dimensions and plain columns that some columns come to.
    fn place(&mut self, positions: &[usize]) -> Vec<Member> {
        let mut numbered = vec![];
        for &position in positions {
            if self.repeats(position)
                && let Some(numbers) = self.number(self.unplaced[position].iter())
            {
                numbered.extend(self.unplaced[position].take().map(|member| (numbers, vec![member])));
            }
        }
        numbered.sort_by_key(|((_, firsts), _)| std::cmp::Reverse(firsts.len()));
        let mut groups: Vec<(Numbers, Vec<Member>)> = vec![];
        for (own, mut members) in numbered {
            for ((codes, firsts), others) in &mut groups {
                if firsts.len() * own.1.len() <= SMALL_ROWS {
                    (*codes, *firsts) = number(&[codes, &own.0], usize::MAX).expect("there is no limit");
                } else if !decides(codes, firsts, &own.0, self.rows) {
                    continue;
                }
                others.append(&mut members);
                break;
            }
            groups.extend((!members.is_empty()).then_some((own, members)));
        }
        let member = |((codes, firsts), mut members): (Numbers, Vec<Member>)| match &members[..] {
            [Member::Integers(_, column)] if !self.is_better_plain(column, firsts.len()) => {
                Member::Dimension { codes, firsts, members }
            }
            [_] => members.remove(0),
            _ => Member::Dimension { codes, firsts, members },
        };
        groups.into_iter().map(member).collect()
    }

    /// For a column with so many different values.
    fn is_better_plain(&self, column: &StoredColumn, values: usize) -> bool {
        let (min, max) = column.values.range();
        let is_narrow = max.abs_diff(min) < self.rows as u64 / ROWS_A_PLAIN_VALUE_MIN;
        values > SMALL_ROWS && column.high.is_none() && (is_narrow || column.ty.is_numeric())
    }

    /// Whether a member is yet to be placed, and has few enough values for a dimension.
    fn repeats(&self, home: usize) -> bool {
        self.unplaced[home].as_ref().is_some_and(|member| !member.has_more_values_than(self.rows / USES_PER_ROW_MIN))
    }

    fn number<'a>(&self, members: impl Iterator<Item = &'a Member>) -> Option<Numbers> {
        number(&members.flat_map(Member::parts).collect::<Vec<_>>(), self.rows / USES_PER_ROW_MIN)
    }
}

/// Moves a column into one of the dimensions whose code decides its value, or else gives it back.
fn absorb(column: Member, dimensions: &mut [Member], rows: usize) -> Option<Member> {
    let constant = column.parts().iter().all(|part| part.range().0 == part.range().1);
    for dimension in dimensions.iter_mut().filter(|_| !constant) {
        if let Member::Dimension { codes, firsts, members } = dimension
            && column.parts().iter().all(|part| decides(codes, firsts, part, rows))
        {
            members.push(column);
            return None;
        }
    }
    Some(column)
}

fn decides(codes: &Packed, firsts: &[u32], part: &Packed, rows: usize) -> bool {
    let mut seen = Vec::with_capacity(firsts.len());
    (0..rows).step_by(BLOCK_ROWS).all(|start| {
        let len = BLOCK_ROWS.min(rows - start);
        codes.read_codes(start, len).into_iter().zip(part.read(start, len)).all(|(code, value)| {
            // Codes are given out in the order of their first rows.
            if code as usize == seen.len() {
                seen.push(value);
            }
            seen[code as usize] == value
        })
    })
}

/// The stored form of the members: of all rows of the segment, or of a dimension's `firsts`.
fn table(members: Vec<Member>, rows: usize, firsts: Option<&[u32]>, summary: &mut Summary) -> StoredTable {
    let mut stored = StoredTable { rows: firsts.map_or(rows, <[u32]>::len), ..StoredTable::default() };
    let own_codes = |codes: Packed| match firsts {
        Some(firsts) => pack_codes(&codes.take(firsts).into_iter().map(|code| code as u32).collect::<Vec<_>>()),
        None => codes,
    };
    for member in members {
        match member {
            Member::Integers(position, column) => {
                let column = if let Some(firsts) = firsts { column.repack(firsts) } else { column };
                summary.observe_stored(position, &column);
                stored.columns.push((position, column));
            }
            Member::Coded(position, codes, values) => {
                summary.observe_column(position, &values);
                let lists = vec![(position, format::write_list(&values))];
                stored
                    .dimensions
                    .push((own_codes(codes), StoredTable { rows: values.len, lists, ..StoredTable::default() }));
            }
            Member::LookedUp(codes, rows, members) => {
                stored.dimensions.push((own_codes(codes), table(members, rows, None, summary)));
            }
            Member::Dimension { codes, firsts, members } => {
                stored.dimensions.push((own_codes(codes), table(members, rows, Some(&firsts), summary)));
            }
        }
    }
    stored
}
