//! Terms as immutable bytes.

mod bits;
mod coding;
mod column;
mod dictionary;
mod encoder;
mod format;
mod inverted;
mod load_order;
mod on_disk;
mod order;
mod packed;
mod permutation;
mod prefetch;
mod reading;
mod staging;
mod stretches;

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use exact::{Column, Error, Result, Type, Value, Vector};

pub use column::StoredColumn;
pub use dictionary::Dictionary;
pub use encoder::{Encoder, Layout};
use format::StoredTable;
pub use load_order::LoadOrdered;
pub use on_disk::{Piece, TermFile};
pub use packed::{BLOCK_ROWS, Block, Packed, Slopes, pack_codes};
pub use prefetch::prefetch;
pub use reading::Unpacked;
pub use stretches::Stretches;

use crate::frame::{Codes, Frame, Scan};
use crate::runs::Runs;
use crate::strips::{RowSet, STRIP_ROWS};
use crate::table::{Dimension, Table};
use crate::{Batch, Mask};

/// One segment, open for reading. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Terms {
    segment: Arc<Segment>,
    /// Where its columns are stored, if not at their own positions.
    positions: Option<Arc<[usize]>>,
    mask: Mask,
    /// See [`Terms::numbered`].
    numbered: Option<(usize, i64)>,
}

#[derive(Debug)]
struct Segment {
    types: Vec<Type>,
    terms: StoredTable,
    /// The terms' dimensions in memory, with each column's position as its number.
    dimensions: OnceLock<Result<Vec<(Codes, Table)>>>,
    /// Present if it is [on disk](Terms::on_disk). `terms` then has no columns.
    file: Option<Box<dyn TermFile>>,
}

impl From<Segment> for Terms {
    fn from(segment: Segment) -> Terms {
        Terms { segment: Arc::new(segment), positions: None, mask: Mask::default(), numbered: None }
    }
}

impl Terms {
    /// Reads only the header. Dimensions are decoded on first use and then kept; the terms themselves never are.
    pub fn open(bytes: Bytes) -> Result<Terms> {
        let (types, terms) =
            format::read(bytes.len(), &|range| Some(bytes.slice(range)), None).ok_or_else(format::damaged)?;
        Ok(Segment { types, terms, dimensions: OnceLock::new(), file: None }.into())
    }

    /// The same rows, with the stored columns at these positions as their columns.
    pub fn select(self, positions: Option<Arc<[usize]>>) -> Terms {
        Terms { positions, ..self }
    }

    /// Without the terms that this masks.
    pub fn without(self, mask: Mask) -> Terms {
        Terms { mask, ..self }
    }

    /// With two more columns after the first `width`: this number, and each term's place in the segment.
    pub fn numbered(self, width: usize, number: i64) -> Terms {
        Terms { numbered: Some((width, number)), ..self }
    }

    fn is_stored(&self, position: usize) -> bool {
        self.numbered.is_none_or(|(width, _)| position < width)
    }

    fn stored(&self, position: usize) -> usize {
        self.positions.as_ref().map_or(position, |positions| positions[position])
    }

    pub fn rows(&self) -> usize {
        self.segment.terms.rows - self.mask.len() as usize
    }

    /// With the masked terms, which keep their places.
    pub fn places(&self) -> usize {
        self.segment.terms.rows
    }

    /// Of the stored columns.
    pub fn types(&self) -> &[Type] {
        &self.segment.types
    }

    /// About how much heap it holds once its dimensions are decoded.
    pub fn size_bytes(&self) -> usize {
        self.segment.size_bytes()
    }

    /// Reads and decodes now what would otherwise wait for its first use.
    pub fn prepare(&self) -> Result<()> {
        let positions = self.positions.as_deref().map_or_else(|| (0..self.types().len()).collect(), <[_]>::to_vec);
        self.segment.pieces(&positions)?.0.iter().try_for_each(|Piece { segment, .. }| {
            segment.terms.load_ordered.iter().for_each(|(_, load_ordered)| _ = load_ordered.marks());
            segment.add_to(&mut Frame::new(segment.terms.rows), &[])
        })
    }

    /// The columns at these positions, a few thousand rows at a time.
    pub fn decode(&self, positions: &[usize]) -> impl Iterator<Item = Result<Batch>> + Send + use<> {
        let columns = self.named(positions.iter().copied());
        let names = columns.iter().map(|(_, column)| *column).collect();
        let (batches, failure) = match self.frame(&columns) {
            Ok(frame) => (Some(Scan::batches(frame, names)), None),
            Err(error) => (None, Some(Err(error))),
        };
        let sound = |batch: Batch| {
            batch
                .columns
                .iter()
                .all(exact::Vector::fits_its_type)
                .then_some(batch)
                .ok_or_else(crate::segment::format::damaged)
        };
        failure.into_iter().chain(batches.into_iter().flatten().map(move |batch| batch.and_then(sound)))
    }

    /// The first `width` columns of about one term in so many, in whole strips. Those are scattered, so that no period in the
    /// terms is missed.
    pub fn sample(&self, width: usize, one_in: usize) -> Result<Batch> {
        let columns = self.named(0..width);
        let scattered = |start: usize| start + (exact::Value::Int(start as i64).stable_hash() % one_in as u64) as usize;
        let frame = self.frame(&columns)?;
        let strips = if one_in == 1 { frame.rows.div_ceil(STRIP_ROWS) } else { frame.rows / STRIP_ROWS };
        let strips = (0..strips).step_by(one_in).map(scattered).filter(|strip| *strip < strips);
        let rows = strips.map(|strip| strip * STRIP_ROWS..frame.rows.min((strip + 1) * STRIP_ROWS));
        let limits = crate::Limits { memory_bytes: usize::MAX, thresholds: algebra::Thresholds::FULL };
        let context = &mut crate::context::Context::new(&algebra::Plan::unit(), limits);
        let rows = RowSet::of_ranges(rows);
        let frame = frame.only(self.mask.strips(frame.rows).map_or_else(|| rows.clone(), |others| rows.and(others)));
        let table = frame.settle(&columns.iter().map(|(_, column)| *column).collect(), context)?;
        Ok(Batch { rows: table.rows, columns: columns.iter().map(|(_, column)| table.vector(*column)).collect() })
    }

    fn named(&self, positions: impl Iterator<Item = usize>) -> Vec<(usize, Column)> {
        let ty = |position| if self.is_stored(position) { self.types()[self.stored(position)] } else { Type::Int8 };
        positions.zip(0..).map(|(position, id)| (position, Column { id, ty: ty(position) })).collect()
    }

    /// The columns at these positions, under these names.
    pub fn frame(&self, columns: &[(usize, Column)]) -> Result<Frame> {
        let (columns, numbers): (Vec<_>, Vec<_>) = columns.iter().copied().partition(|(at, _)| self.is_stored(*at));
        let columns: Vec<_> = columns.iter().map(|(position, column)| (self.stored(*position), *column)).collect();
        let (pieces, loaded_bytes) = self.segment.pieces(&Vec::from_iter(columns.iter().map(|own| own.0)))?;
        let mut frame = Frame::new(self.segment.terms.rows);
        (frame.is_stored, frame.loaded_bytes) = (true, loaded_bytes);
        pieces.iter().try_for_each(|piece| piece.segment.add_to(&mut frame, &columns))?;
        for ((position, column), (width, number)) in numbers.into_iter().zip(self.numbered.into_iter().cycle()) {
            let places = || Vector::narrow((0..frame.rows as i64).collect(), Type::Int8, None);
            let own = || Vector::constant(Value::Int(number), Type::Int8, frame.rows);
            frame.add_vector(column, if position == width { own() } else { places() });
        }
        Ok(match self.mask.strips(frame.rows) {
            Some(others) => frame.only(others.clone()),
            None => frame,
        })
    }
}

impl Segment {
    fn size_bytes(&self) -> usize {
        fn decoded_bytes(table: &StoredTable) -> usize {
            let parts = table.columns.iter().flat_map(|(_, column)| column.parts()).count();
            let row_bytes = parts * 8 + table.lists.len() * 16 + table.dimensions.len() * 6;
            let lists: usize = table.lists.iter().map(|(_, list)| list.len()).sum();
            table.rows * row_bytes + lists + dimension_bytes(table)
        }
        fn dimension_bytes(table: &StoredTable) -> usize {
            table.all_dimensions().map(|(_, dimension)| decoded_bytes(dimension)).sum()
        }
        let terms = &self.terms;
        let blocks = terms.rows.div_ceil(BLOCK_ROWS) * (terms.columns.len() + terms.dimensions.len());
        let load_ordered_bytes = terms.load_ordered.as_ref().map_or(0, |(_, load_ordered)| load_ordered.size_bytes());
        let runs_bytes = terms.runs.as_ref().map_or(0, |runs| runs.1.rows * 2 * size_of::<u32>());
        let slopes_bytes = (2 * terms.rows * terms.columns.len()).div_ceil(u8::BITS as usize);
        let truths = terms.columns.iter().filter(|(_, own)| own.ty == Type::Bool).map(|(_, own)| &own.values);
        let codes = terms.dimensions.iter().map(|(codes, _)| codes).chain(truths);
        let found_bytes = slopes_bytes + codes.map(Stretches::size_bytes).sum::<usize>();
        blocks * size_of::<packed::Block>() + found_bytes + runs_bytes + dimension_bytes(terms) + load_ordered_bytes
    }

    /// Gives a frame those that it has of the columns at these positions.
    fn add_to(&self, frame: &mut Frame, columns: &[(usize, Column)]) -> Result<()> {
        let Segment { types, terms, dimensions, .. } = self;
        if columns.iter().any(|(position, column)| types.get(*position) != Some(&column.ty)) {
            return Err(Error::internal(format!("a plan reads {columns:?} from terms of {types:?}")));
        }
        let dimensions = dimensions.get_or_init(|| decode_dimensions(terms, types)).as_ref().map_err(Error::clone)?;
        let names =
            |stored: usize| columns.iter().filter(move |(position, _)| *position == stored).map(|(_, name)| *name);

        for (position, stored) in &terms.columns {
            names(*position).for_each(|name| frame.add_stored(name, stored));
        }
        if let Some((position, load_ordered)) = &terms.load_ordered {
            names(*position).for_each(|name| frame.add_load_ordered(name, load_ordered));
        }
        for (codes, dimension) in dimensions {
            let dimension = dimension.renamed(&|column| names(column.id as usize).collect());
            if !dimension.is_bare() {
                frame.add_dimension(codes.clone(), dimension);
            }
        }
        Ok(())
    }
}

fn decode_dimensions(terms: &StoredTable, types: &[Type]) -> Result<Vec<(Codes, Table)>> {
    let mut dimensions = vec![];
    if let Some((lengths, dimension)) = terms.runs.as_deref() {
        let runs = Runs::of_lengths(&lengths.read_codes(0, lengths.len()), terms.rows).ok_or_else(format::damaged)?;
        dimensions.push((runs.into(), decode(dimension, types)?));
    }
    for (codes, dimension) in &terms.dimensions {
        dimensions.push((Codes::Stored(codes.clone()), decode(dimension, types)?));
    }
    Ok(dimensions)
}

fn decode(stored: &StoredTable, types: &[Type]) -> Result<Table> {
    let mut table = Table { distinct: true, ..Table::new(stored.rows) };
    let name = |position: usize| Column { id: position as u32, ty: types[position] };
    for (position, column) in &stored.columns {
        table.columns.push((name(*position), column.read(0, stored.rows)));
    }
    for (position, list) in &stored.lists {
        table.columns.push((name(*position), format::read_list(list, types[*position], stored.rows)?));
    }
    for (codes, dimension) in &stored.dimensions {
        let codes = codes.read_codes(0, stored.rows);
        let runs = Some(Runs::of_codes(&codes)).filter(Runs::are_long);
        table.dimensions.push(Dimension { codes: codes.into(), runs, table: decode(dimension, types)? });
    }
    Ok(table)
}
