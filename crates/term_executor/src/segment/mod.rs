//! Terms as immutable bytes.

mod ahead;
mod arrived;
mod bits;
mod coding;
mod column;
mod dictionary;
mod encoder;
mod format;
mod packed;
mod reorder;

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use exact::{Column, Error, Result, Type};

pub use ahead::{Ahead, prefetch};
pub use arrived::Arrived;
pub use bits::{Between, Bits};
pub use column::StoredColumn;
pub use dictionary::Dictionary;
pub use encoder::{Encoder, Layout};
use format::StoredTable;
pub use packed::{BLOCK_COMBS, BLOCK_ROWS, COMB_ROWS, Packed};

use crate::Batch;
use crate::frame::{Frame, Scan};
use crate::table::{Dimension, Table};

/// One segment, open for reading, and where its columns are stored if not at their own positions. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Terms(Arc<Segment>, Option<Arc<[usize]>>);

#[derive(Debug)]
struct Segment {
    types: Vec<Type>,
    terms: StoredTable,
    /// The terms' dimensions in memory, with each column's position as its number.
    dimensions: OnceLock<Result<Vec<Table>>>,
}

impl Terms {
    /// Reads only the header. Dimensions are decoded on first use and then kept; the terms themselves never are.
    pub fn open(bytes: Bytes) -> Result<Terms> {
        let (types, terms) = format::read(&bytes).ok_or_else(format::damaged)?;
        Ok(Terms(Arc::new(Segment { types, terms, dimensions: OnceLock::new() }), None))
    }

    /// The same rows, with the stored columns at these positions as their columns.
    pub fn select(self, positions: Option<Arc<[usize]>>) -> Terms {
        Terms(self.0, positions)
    }

    fn stored(&self, position: usize) -> usize {
        self.1.as_ref().map_or(position, |positions| positions[position])
    }

    pub fn rows(&self) -> usize {
        self.0.terms.rows
    }

    /// Of the stored columns.
    pub fn types(&self) -> &[Type] {
        &self.0.types
    }

    /// About how much heap it holds once its dimensions are decoded.
    pub fn size_bytes(&self) -> usize {
        fn decoded_bytes(table: &StoredTable) -> usize {
            let row_bytes = table.columns.len() * 8 + table.lists.len() * 16 + table.dimensions.len() * 4;
            let lists: usize = table.lists.iter().map(|(_, list)| list.len()).sum();
            table.rows * row_bytes + lists + dimension_bytes(table)
        }
        fn dimension_bytes(table: &StoredTable) -> usize {
            table.dimensions.iter().map(|(_, dimension)| decoded_bytes(dimension)).sum()
        }
        let terms = &self.0.terms;
        let blocks = terms.rows.div_ceil(BLOCK_ROWS) * (terms.columns.len() + terms.dimensions.len());
        let arrived_bytes = terms.arrived.as_ref().map_or(0, |(_, arrived)| arrived.size_bytes());
        blocks * size_of::<packed::Block>() + dimension_bytes(terms) + arrived_bytes
    }

    /// Decodes now what would otherwise be decoded on first use.
    pub fn prepare(&self) -> Result<()> {
        self.0.terms.arrived.iter().for_each(|(_, arrived)| _ = arrived.marks());
        self.frame(&[]).map(drop)
    }

    /// The columns at these positions, a few thousand rows at a time.
    pub fn decode(&self, positions: &[usize]) -> impl Iterator<Item = Result<Batch>> + Send + use<> {
        let name = |(id, &position): (usize, &usize)| {
            (position, Column { id: id as u32, ty: self.types()[self.stored(position)] })
        };
        let columns: Vec<_> = positions.iter().enumerate().map(name).collect();
        let (scan, failure) = match self.frame(&columns) {
            Ok(frame) => (Some(Scan::new(frame)), None),
            Err(error) => (None, Some(Err(error))),
        };
        let batches = scan.map(|scan| {
            scan.starts().map(move |start| {
                let chunk = scan.chunk(start)?;
                Ok(Batch {
                    rows: chunk.rows(),
                    columns: columns.iter().map(|(_, column)| chunk.vector(*column)).collect(),
                })
            })
        });
        failure.into_iter().chain(batches.into_iter().flatten())
    }

    /// The columns at these positions, under these names.
    pub(crate) fn frame(&self, columns: &[(usize, Column)]) -> Result<Frame> {
        let Segment { types, terms, dimensions } = &*self.0;
        let columns: Vec<_> = columns.iter().map(|(position, column)| (self.stored(*position), *column)).collect();
        if columns.iter().any(|(position, column)| types.get(*position) != Some(&column.ty)) {
            return Err(Error::internal(format!("a plan reads {columns:?} from terms of {types:?}")));
        }
        let decode_all = || terms.dimensions.iter().map(|(_, dimension)| decode(dimension, types)).collect();
        let dimensions = dimensions.get_or_init(decode_all).as_ref().map_err(Error::clone)?;
        let names =
            |stored: usize| columns.iter().filter(move |(position, _)| *position == stored).map(|(_, name)| *name);

        let mut frame = Frame::new(terms.rows);
        for (position, stored) in &terms.columns {
            names(*position).for_each(|name| frame.add_stored(name, stored));
        }
        if let Some((position, arrived)) = &terms.arrived {
            names(*position).for_each(|name| frame.add_arrived(name, arrived));
        }
        for ((codes, _), dimension) in terms.dimensions.iter().zip(dimensions) {
            let dimension = dimension.renamed(&|column| names(column.id as usize).collect());
            if !dimension.is_bare() {
                frame.add_dimension(codes.clone().into(), dimension);
            }
        }
        Ok(frame)
    }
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
        table
            .dimensions
            .push(Dimension { codes: codes.read_codes(0, stored.rows).into(), table: decode(dimension, types)? });
    }
    Ok(table)
}
