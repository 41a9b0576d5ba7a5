//! The bytes of a segment: packed bits and lists of values, then a header that says where each lies, then a footer.
//!
//! ```text
//! bits … | header (postcard) | header's length (u32) | "WIT5"
//! ```
//!
//! If some column has `high` bits, `places` or an index, lists of where those lie follow the header, and the magic
//! number is "WIT6".
//!
//! Each column is one extent, and the header has the place and the range of each of its blocks. So a block can be read
//! with nothing but the header, and a term keeps its number for good.
//!
//! The store detects damage by checksums. Here it is enough that no bytes, however damaged, can cause a panic.

use std::sync::Arc;

use bytes::Bytes;
use exact::{Error, Result, SmallNumeric, Type, Value, Vector};
use serde::{Deserialize, Serialize};

use super::column::StoredColumn;
use super::inverted::Inverted;
use super::load_order::LoadOrdered;
use super::packed::{Directory, Packed};
use super::permutation::Permutation;
use super::prefetch::CACHE_LINE_BYTES;
use crate::integers;

const MAGIC: &[u8; 4] = b"WIT5";
const MAGIC_WITH_NUMBERS: &[u8; 4] = b"WIT6";

/// The encoder starts a new segment here, which bounds its memory.
pub const SEGMENT_ROWS_MAX: usize = 1 << 23;
/// Dimensions nest no deeper than this.
pub const DEPTH_MAX: usize = 16;

/// The terms of a segment, or the rows of one of its dimensions.
#[derive(Clone, Debug, Default)]
pub struct StoredTable {
    pub rows: usize,
    /// Columns are known by their positions.
    pub columns: Vec<(usize, StoredColumn)>,
    /// Columns that are not made of integers, as serialised values. Only dimensions have them.
    pub lists: Vec<(usize, Bytes)>,
    pub dimensions: Vec<(Packed, StoredTable)>,
    /// The dimension that the rows are sorted by, with the length of each of its rows' run. Only the terms may have one.
    pub runs: Option<Box<(Packed, StoredTable)>>,
    /// A column that is not in the order of the rows. Only the terms may have one.
    pub load_ordered: Option<(usize, Arc<LoadOrdered>)>,
}

impl StoredTable {
    /// Its dimensions, that of the runs first.
    pub fn all_dimensions(&self) -> impl Iterator<Item = &(Packed, StoredTable)> {
        self.runs.as_deref().into_iter().chain(&self.dimensions)
    }

    /// What may have an index: its columns' values, and then its dimensions' codes.
    pub fn keys_mut(&mut self) -> impl Iterator<Item = &mut Packed> {
        self.columns
            .iter_mut()
            .map(|(_, column)| &mut column.values)
            .chain(self.dimensions.iter_mut().map(|own| &mut own.0))
    }

    /// The indexes, each with its place among those.
    fn indexes(&self) -> impl Iterator<Item = (usize, &Inverted)> {
        let keys =
            self.columns.iter().map(|(_, column)| &column.values).chain(self.dimensions.iter().map(|own| &own.0));
        keys.enumerate().filter_map(|(place, key)| Some((place, key.inverted.as_deref()?)))
    }

    /// Whether the column at this position lies here or in a dimension.
    pub fn has(&self, position: usize) -> bool {
        self.columns.iter().any(|(own, _)| *own == position)
            || self.lists.iter().any(|(own, _)| *own == position)
            || self.load_ordered.as_ref().is_some_and(|(own, _)| *own == position)
            || self.all_dimensions().any(|(_, dimension)| dimension.has(position))
    }
}

#[derive(Serialize, Deserialize)]
struct Header {
    types: Vec<Type>,
    /// Each comes after its dimensions, so that they can be read back without recursion.
    tables: Vec<TableHeader>,
    /// The lengths of the runs, whose dimension then comes before all other tables.
    runs: Option<PackedHeader>,
    /// Its position, and its values, buckets and ranks.
    load_ordered: Option<(usize, [PackedHeader; 3])>,
}

#[derive(Serialize, Deserialize)]
struct TableHeader {
    rows: usize,
    columns: Vec<ColumnHeader>,
    lists: Vec<(usize, Extent)>,
    codes: Vec<PackedHeader>,
}

/// The further parts of the column at this position.
#[derive(Serialize, Deserialize)]
struct NumberHeader {
    position: usize,
    high: Option<PackedHeader>,
    places: Option<(u16, PackedHeader)>,
}

type ColumnHeader = (usize, PackedHeader, Option<PackedHeader>);
/// Its place among the [keys](StoredTable::keys_mut) of the terms, its starts, and so many entries.
type IndexHeader = (usize, PackedHeader, usize, PackedHeader);
type PackedHeader = (Directory, Extent);
type Extent = std::ops::Range<usize>;

pub fn damaged() -> Error {
    Error::internal("a segment of terms is damaged, or was written by a newer version")
}

pub fn write(types: &[Type], terms: &StoredTable) -> Bytes {
    let mut writer = Writer { bytes: Vec::with_capacity(room_bytes(terms)), tables: vec![], numbers: vec![] };
    terms.runs.iter().for_each(|runs| writer.table(&runs.1));
    writer.table(terms);
    let runs = terms.runs.as_ref().map(|runs| writer.packed(&runs.0));
    let load_ordered =
        (terms.load_ordered.as_ref()).map(|(position, own)| (*position, own.parts().map(|part| writer.packed(part))));
    let index = |(place, own): (usize, &Inverted)| {
        (place, writer.packed(&own.starts), own.entries.len(), writer.packed(&own.entries))
    };
    let indexes: Vec<IndexHeader> = terms.indexes().map(index).collect();
    let header = Header { types: types.to_vec(), tables: writer.tables, runs, load_ordered };
    let (header, magic) = match writer.numbers.is_empty() && indexes.is_empty() {
        true => (postcard::to_stdvec(&header), MAGIC),
        false => (postcard::to_stdvec(&(header, writer.numbers, indexes)), MAGIC_WITH_NUMBERS),
    };
    let header = header.expect("a header serialises");
    let mut bytes = writer.bytes;
    bytes.extend([&header[..], &(header.len() as u32).to_le_bytes(), magic].concat());
    bytes.into()
}

/// About what a table will take, and seldom less. A segment that grew by doubling would need three times its size.
fn room_bytes(table: &StoredTable) -> usize {
    let codes = table.all_dimensions().map(|(codes, _)| codes);
    let packed = table.columns.iter().flat_map(|(_, column)| column.parts()).chain(codes);
    let packed = packed.chain(table.load_ordered.iter().flat_map(|(_, own)| own.parts()));
    let packed = packed.chain(table.indexes().flat_map(|(_, own)| [&own.starts, &own.entries]));
    let packed = packed.map(|packed| packed.parts().1.len() + size_of_val(packed.blocks()));
    let extents =
        packed.chain(table.lists.iter().map(|(_, list)| list.len())).map(|bytes| bytes + 2 * CACHE_LINE_BYTES);
    extents.chain(table.all_dimensions().map(|(_, dimension)| room_bytes(dimension))).sum()
}

struct Writer {
    bytes: Vec<u8>,
    tables: Vec<TableHeader>,
    numbers: Vec<NumberHeader>,
}

impl Writer {
    fn table(&mut self, table: &StoredTable) {
        table.dimensions.iter().for_each(|(_, dimension)| self.table(dimension));
        let columns = table.columns.iter().map(|(position, column)| self.column(*position, column)).collect();
        let lists = table.lists.iter().map(|(position, list)| (*position, self.extent(list))).collect();
        let codes = table.dimensions.iter().map(|(codes, _)| self.packed(codes)).collect();
        self.tables.push(TableHeader { rows: table.rows, columns, lists, codes });
    }

    fn column(&mut self, position: usize, column: &StoredColumn) -> ColumnHeader {
        let high = column.high.as_ref().map(|high| self.packed(high));
        let places = column.places.as_ref().map(|(scale, places)| (*scale, self.packed(places)));
        if high.is_some() || places.is_some() {
            self.numbers.push(NumberHeader { position, high, places });
        }
        (position, self.packed(&column.values), column.valid.as_ref().map(|valid| self.packed(valid)))
    }

    fn packed(&mut self, packed: &Packed) -> PackedHeader {
        let (directory, bits) = packed.parts();
        (directory.clone(), self.extent(bits))
    }

    fn extent(&mut self, bytes: &[u8]) -> Extent {
        let start = self.bytes.len().next_multiple_of(CACHE_LINE_BYTES);
        self.bytes.resize(start, 0);
        self.bytes.extend_from_slice(bytes);
        start..self.bytes.len()
    }
}

/// The one column or dimension of the terms that has a position.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub position: usize,
    pub with_index: bool,
}

/// Reads a segment of `len` bytes, or only what is wanted of it.
pub fn read(len: usize, fetch: Fetch, wanted: Option<Wanted>) -> Option<(Vec<Type>, StoredTable)> {
    let end = len.checked_sub(size_of::<u32>() + MAGIC.len())?;
    let footer = fetch(end..len)?;
    let (length, magic) = (footer.first_chunk()?, footer.last_chunk()?);
    let header = fetch(end.checked_sub(u32::from_le_bytes(*length) as usize)?..end)?;
    let (mut header, numbers, mut indexes): (Header, _, Vec<IndexHeader>) = match magic {
        MAGIC => (postcard::from_bytes(&header).ok()?, vec![], vec![]),
        MAGIC_WITH_NUMBERS => postcard::from_bytes(&header).ok()?,
        _ => return None,
    };
    if let Some(wanted) = wanted {
        let key = header.keep_only(wanted.position)?.filter(|_| wanted.with_index);
        indexes.retain_mut(|index| Some(std::mem::take(&mut index.0)) == key);
    }
    let Header { types, tables, runs, load_ordered } = header;
    let mut reader = Reader { len, fetch, unseen: types.iter().copied().map(Some).collect(), numbers };
    let mut stack: Vec<(StoredTable, usize)> = vec![];
    for table in tables {
        let dimensions = stack.split_off(stack.len().checked_sub(table.codes.len())?);
        let depth = dimensions.iter().map(|(_, depth)| depth + 1).max().unwrap_or(0);
        (depth <= DEPTH_MAX).then_some(())?;
        stack.push((reader.table(table, dimensions.into_iter().map(|(dimension, _)| dimension))?, depth));
    }
    let (mut terms, _) = stack.pop()?;
    if let Some(lengths) = runs {
        let (dimension, _) = stack.pop()?;
        let lengths = reader.packed(dimension.rows, lengths).filter(|lengths| lengths.holds_codes(terms.rows + 1))?;
        terms.runs = Some(Box::new((lengths, dimension)));
    }
    if let Some((position, [values, buckets, ranks])) = load_ordered {
        let column = reader.column(terms.rows, (position, values, None))?;
        let order =
            Permutation { buckets: reader.packed(terms.rows, buckets)?, ranks: reader.packed(terms.rows, ranks)? };
        terms.load_ordered = Some((position, Arc::new(LoadOrdered::new(column, order)?)));
    }
    for (place, starts, count, entries) in indexes {
        let key = terms.keys_mut().nth(place)?;
        let values = usize::try_from(key.range().1.abs_diff(key.range().0)).ok().filter(|span| *span < key.len())? + 1;
        key.inverted = Some(Arc::new(Inverted {
            shift: 0,
            starts: reader.packed(values + 1, starts)?,
            entries: reader.packed(count, entries)?,
        }));
    }
    let is_found =
        |(at, unseen): (usize, &Option<Type>)| unseen.is_none() || wanted.is_some_and(|own| own.position != at);
    (stack.is_empty() && terms.lists.is_empty() && reader.unseen.iter().enumerate().all(is_found))
        .then_some((types, terms))
}

impl Header {
    /// Drops those of the terms' columns and dimensions that lack this position. Tells the place that the one left had
    /// among the [keys](StoredTable::keys_mut), if any.
    fn keep_only(&mut self, wanted: usize) -> Option<Option<usize>> {
        let (mut terms, mut dimensions) = (self.tables.pop()?, Vec::<Vec<TableHeader>>::new());
        for table in self.tables.drain(..) {
            let nested = dimensions.split_off(dimensions.len().checked_sub(table.codes.len())?);
            dimensions.push(nested.into_iter().flatten().chain([table]).collect());
        }
        (dimensions.len() == self.runs.iter().len() + terms.codes.len()).then_some(())?;
        let has_any = |table: &TableHeader| {
            let mut positions = table.columns.iter().map(|own| own.0).chain(table.lists.iter().map(|own| own.0));
            positions.any(|position| position == wanted)
        };
        let coded = dimensions.iter().skip(self.runs.iter().len()).map(|own| own.iter().any(has_any));
        let key = terms.columns.iter().map(|own| own.0 == wanted).chain(coded).position(|has_it| has_it);
        let mut dimensions = dimensions.into_iter();
        let mut keeps_next =
            || dimensions.next().filter(|own| own.iter().any(has_any)).map(|own| self.tables.extend(own));
        self.runs.take_if(|_| keeps_next().is_none());
        terms.codes.retain(|_| keeps_next().is_some());
        terms.columns.retain(|own| own.0 == wanted);
        self.load_ordered.take_if(|own| own.0 != wanted);
        self.tables.push(terms);
        Some(key)
    }
}

/// Gives the bytes of an extent that lies within the segment.
type Fetch<'a> = &'a dyn Fn(Extent) -> Option<Bytes>;

struct Reader<'a> {
    len: usize,
    fetch: Fetch<'a>,
    /// The types of the columns not yet found. Each must be found exactly once.
    unseen: Vec<Option<Type>>,
    numbers: Vec<NumberHeader>,
}

impl Reader<'_> {
    fn table(&mut self, header: TableHeader, dimensions: impl Iterator<Item = StoredTable>) -> Option<StoredTable> {
        let rows = (1..=SEGMENT_ROWS_MAX).contains(&header.rows).then_some(header.rows)?;
        let mut table = StoredTable { rows, ..StoredTable::default() };
        for column in header.columns {
            table.columns.push((column.0, self.column(rows, column)?));
        }
        for (position, extent) in header.lists {
            self.unseen.get_mut(position)?.take()?;
            table.lists.push((position, self.extent(extent)?));
        }
        for (codes, dimension) in header.codes.into_iter().zip(dimensions) {
            let codes = self.packed(rows, codes).filter(|codes| codes.holds_codes(dimension.rows))?;
            table.dimensions.push((codes, dimension));
        }
        Some(table)
    }

    fn column(&mut self, rows: usize, (position, values, valid): ColumnHeader) -> Option<StoredColumn> {
        let (ty, values) = (self.unseen.get_mut(position)?.take()?, self.packed(rows, values)?);
        let mut column = StoredColumn::new(ty, values);
        if let Some(valid) = valid {
            column.valid = Some(self.packed(rows, valid)?);
        }
        let own = self.numbers.iter().position(|number| number.position == position);
        let (high, places) =
            own.map(|at| self.numbers.swap_remove(at)).map_or((None, None), |own| (own.high, own.places));
        if let Some(high) = high {
            let may_be_wide = matches!(ty, Type::Numeric | Type::Decimal { precision: None | Some(19..), .. });
            column.high = Some(self.packed(rows, high).filter(|_| may_be_wide)?);
        }
        let Some((scale, places)) = places else { return integers::limit(ty).map(|_| column) };
        let places = self.packed(rows, places)?;
        let (fewest, most) = places.range();
        column.places = Some((scale, places));
        (ty == Type::Numeric && scale <= exact::MAX_KERNEL_SCALE && 0 <= fewest && most <= scale.into())
            .then_some(column)
    }

    fn packed(&self, rows: usize, (directory, extent): PackedHeader) -> Option<Packed> {
        Packed::new(rows, directory, self.extent(extent)?)
    }

    fn extent(&self, extent: Extent) -> Option<Bytes> {
        (extent.start <= extent.end && extent.end <= self.len).then(|| (self.fetch)(extent))?
    }
}

/// A column that is not made of integers.
#[derive(Serialize, Deserialize)]
enum List {
    Values(Vec<Value>),
    /// Sums of `greatest(fee, charge)` and the like are nearly all different, and too many to make a [`Value`] of each.
    Numbers(Vec<Option<SmallNumeric>>),
}

impl List {
    fn to_bytes(&self) -> Bytes {
        postcard::to_stdvec(self).expect("values serialise").into()
    }
}

pub fn write_list(vector: &Vector) -> Bytes {
    let numbers = vector.small_numerics().map(|numbers| List::Numbers(numbers.collect()));
    numbers.unwrap_or_else(|| List::Values(vector.values().collect())).to_bytes()
}

/// Of a list that was just written.
pub fn take_from_list(list: &[u8], rows: &[u32]) -> Bytes {
    let rows = rows.iter().map(|row| *row as usize);
    let taken = match postcard::from_bytes(list).expect("it was just written") {
        List::Values(values) => List::Values(rows.map(|row| values[row].clone()).collect()),
        List::Numbers(numbers) => List::Numbers(rows.map(|row| numbers[row]).collect()),
    };
    taken.to_bytes()
}

pub fn read_list(list: &[u8], ty: Type, rows: usize) -> Result<Vector> {
    let fits = |value: &Value| match (value, ty) {
        (Value::Numeric(number), Type::Decimal { precision, scale }) => {
            number.scale == scale && (precision.is_none() || i128::try_from(&number.digits).is_ok())
        }
        (Value::Null, _)
        | (Value::Numeric(_), Type::Numeric)
        | (Value::Interval(_), Type::Interval)
        | (Value::Float(_), Type::Float4 | Type::Float8) => true,
        (Value::Text(_), _) => ty.is_held_as_text(),
        _ => false,
    };
    match postcard::from_bytes(list).map_err(|_| damaged())? {
        List::Values(values) if values.len() == rows && values.iter().all(fits) => Ok(Vector::from_values(&values, ty)),
        List::Numbers(numbers) if numbers.len() == rows && ty == Type::Numeric => {
            Ok(Vector::from_small_numerics(&numbers))
        }
        _ => Err(damaged()),
    }
}
