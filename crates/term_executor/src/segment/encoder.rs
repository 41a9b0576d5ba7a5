//! From rows to segments.
//!
//! Rows are only packed as they come. When a segment is full, the layout's groups are tried from the innermost out,
//! with all rows at hand: a group becomes a dimension if its distinct rows are few. A column that is nearly unique is
//! first taken out of its group and stored plain, and a group that fails hands its members to the group around it.
//!
//! ```text
//! Group[ Group[ Group[customer…], Group[month] ], Group[call_id, seconds, kind] ]
//! ```
//!
//! becomes, for terms that are single calls: `call_id`, a code for (customer, month), and a code for (seconds, kind).

use bytes::Bytes;
use exact::{Type, Vector};
use serde::{Deserialize, Serialize};

use super::coding::{exceeds, number};
use super::column::{Staged, Staging, StoredColumn};
use super::dictionary::Dictionary;
use super::format::{self, DEPTH_MAX, SEGMENT_ROWS_MAX, StoredTable};
use super::packed::{BLOCK_ROWS, Packed, pack_codes};
use super::reorder;
use crate::{Batch, Summary};

/// A dimension pays for its codes only if its rows are used this often on average.
const USES_PER_ROW_MIN: usize = 3;
/// Wide rows fill a segment before [`SEGMENT_ROWS_MAX`] does.
const STAGED_BYTES_MAX: usize = 48 << 20;
/// How many rows are staged between looks at that bound.
const PUSH_ROWS_MAX: usize = 1 << 14;

/// Which columns vary together. Only speed and size depend on it. Columns that it does not name are stored loose.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Layout {
    /// By position.
    Column(usize),
    Group(Vec<Layout>),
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
}

impl Encoder {
    pub fn new(types: &[Type], layout: &Layout) -> Encoder {
        Encoder::factored(types, layout, vec![])
    }

    /// For batches that lack the dictionaries' columns, and end with each row's number in each dictionary.
    pub fn factored(types: &[Type], layout: &Layout, dictionaries: Vec<Dictionary>) -> Encoder {
        let is_plain = |position: &usize| dictionaries.iter().all(|own| !own.positions.contains(position));
        let positions = (0..types.len()).filter(is_plain).collect();
        let (summary, layout) = (Summary::of_width(types.len()), layout.clone());
        let mut encoder =
            Encoder { types: types.to_vec(), layout, dictionaries, positions, rows: 0, columns: vec![], summary };
        encoder.columns = encoder.empty_columns();
        encoder
    }

    fn empty_columns(&self) -> Vec<Staging> {
        let numbers = self.dictionaries.iter().map(|_| Type::Int4);
        self.positions.iter().map(|position| self.types[*position]).chain(numbers).map(Staging::new).collect()
    }

    /// Takes rows, and returns the segments that they filled: mostly none.
    pub fn push(&mut self, batch: &Batch) -> Vec<Bytes> {
        assert_eq!(batch.columns.len(), self.columns.len());
        let (mut segments, mut start) = (vec![], 0);
        while start < batch.rows {
            let len = (batch.rows - start).min(SEGMENT_ROWS_MAX - self.rows).min(PUSH_ROWS_MAX);
            self.columns
                .iter_mut()
                .zip(&batch.columns)
                .for_each(|(column, vector)| column.push(&vector.slice(start, len)));
            (self.rows, start) = (self.rows + len, start + len);
            let bytes: usize = self.columns.iter().map(Staging::size_bytes).sum();
            if self.rows == SEGMENT_ROWS_MAX || bytes >= STAGED_BYTES_MAX {
                segments.push(self.seal());
            }
        }
        segments
    }

    /// The last segment, unless it would be empty, and what is known of all rows pushed.
    pub fn finish(mut self) -> (Option<Bytes>, Summary) {
        ((self.rows > 0).then(|| self.seal()), self.summary)
    }

    fn seal(&mut self) -> Bytes {
        let rows = std::mem::take(&mut self.rows);
        let empty = self.empty_columns();
        let mut staged = std::mem::replace(&mut self.columns, empty).into_iter().map(Staging::finish);
        let mut unplaced: Vec<Option<Member>> = self.types.iter().map(|_| None).collect();
        for (position, column) in self.positions.iter().zip(&mut staged) {
            unplaced[*position] = Some(Member::new(*position, column));
        }
        for (dictionary, numbers) in self.dictionaries.iter().zip(staged) {
            let Staged::Integers(numbers) = numbers else { unreachable!("numbers are integers") };
            unplaced[dictionary.positions[0]] = Some(Member::looked_up(&numbers.values, dictionary));
        }
        let mut factoring = Factoring { rows, unplaced, plain: vec![] };

        let mut members = factoring.place(&self.layout, 1);
        let loose: Vec<_> = factoring.unplaced.drain(..).flatten().collect();
        for member in loose.into_iter().chain(factoring.plain) {
            absorb(member, &mut members, rows);
        }
        self.summary.rows += rows as u64;
        format::write(&self.types, &reorder::in_combs(table(members, rows, None, &mut self.summary)))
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
    fn new(position: usize, column: Staged) -> Member {
        match column {
            Staged::Integers(column) => Member::Integers(position, column),
            Staged::Coded { codes, values } => Member::Coded(position, codes, values),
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
            && exceeds(limit, values.blocks().len(), |block, sketch| {
                values.read_block(block, &mut buffer).iter().for_each(|&value| sketch.insert(value as u64));
            })
    }
}

struct Factoring {
    rows: usize,
    /// By position.
    unplaced: Vec<Option<Member>>,
    /// Columns with too many values for any dimension.
    plain: Vec<Member>,
}

impl Factoring {
    /// The dimensions that a part of the layout comes to.
    fn place(&mut self, layout: &Layout, depth: usize) -> Vec<Member> {
        let mut members = vec![];
        let parts = match layout {
            Layout::Group(parts) => parts,
            Layout::Column(_) => std::slice::from_ref(layout),
        };
        for part in parts {
            match part {
                Layout::Group(_) => members.extend(self.place(part, depth + 1)),
                Layout::Column(position) => match self.unplaced.get_mut(*position).and_then(Option::take) {
                    Some(column) if column.has_more_values_than(self.rows / USES_PER_ROW_MIN) => {
                        self.plain.push(column)
                    }
                    column => members.extend(column),
                },
            }
        }
        if depth + 2 >= DEPTH_MAX {
            return members;
        }
        match self.dimension(members) {
            Ok(dimension) => vec![dimension],
            Err(members) => {
                let alone = |member| self.dimension(vec![member]).map_or_else(|same| same, |dimension| vec![dimension]);
                members.into_iter().flat_map(alone).collect()
            }
        }
    }

    /// Gives the members back if there is nothing to gain.
    fn dimension(&self, members: Vec<Member>) -> Result<Member, Vec<Member>> {
        if matches!(members[..], [] | [Member::Coded(..) | Member::LookedUp(..) | Member::Dimension { .. }]) {
            return Err(members);
        }
        match number(&members.iter().flat_map(Member::parts).collect::<Vec<_>>(), self.rows / USES_PER_ROW_MIN) {
            Some((codes, firsts)) => Ok(Member::Dimension { codes, firsts, members }),
            None => Err(members),
        }
    }
}

/// Moves a column into a dimension whose code decides its value, or else adds it to the terms' own.
fn absorb(column: Member, members: &mut Vec<Member>, rows: usize) {
    let constant = column.parts().iter().all(|part| part.range().0 == part.range().1);
    for member in members.iter_mut().filter(|_| !constant) {
        if let Member::Dimension { codes, firsts, members } = member
            && column.parts().iter().all(|part| decides(codes, firsts, part, rows))
        {
            return members.push(column);
        }
    }
    members.push(column);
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
                column.for_each_value(|values| summary.observe_column(position, &values));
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
