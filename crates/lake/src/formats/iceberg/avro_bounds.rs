//! Checking that an Avro file's values can be decoded safely.
//!
//! The library decodes by the file's own schema. It recurses as deep as a record holds itself, makes as many members as an array
//! claims, and unpacks a block to any size, in steps that nothing can stop. So the values are first passed over here, and counted.

use std::io::Read;

use apache_avro::schema::{NamesRef, ResolvedSchema};
use apache_avro::{Codec, Schema};
use exact::{Code, Error, Result};

use super::METADATA_BYTES_MAX;
use crate::parquet_file::malformed;
use crate::parquet_file::thrift::signed;

/// A manifest's entry is five deep.
const MAX_DEPTH: usize = 64;
/// Enough for the statistics of 50,000 columns.
const RECORD_VALUES_MAX: usize = 1 << 20;
/// Only a NULL and a record take no byte of their own.
const VALUES_A_BYTE_MAX: usize = 16;
const MARKER_BYTES: usize = 16;

/// For the one value with which the bytes begin, whose schema names no other.
pub(super) fn check_value(schema: &Schema, bytes: &[u8]) -> Result<()> {
    Pass { names: &NamesRef::new(), bytes, values_left: RECORD_VALUES_MAX }.value(schema, 0).ok_or_else(damaged)
}

/// For all that follows a file's header.
pub(super) fn check_blocks(schema: &Schema, codec: Codec, mut rest: &[u8]) -> Result<()> {
    let resolved = ResolvedSchema::try_from(schema).map_err(malformed)?;
    while rest.split_off(..MARKER_BYTES).is_some() && !rest.is_empty() {
        let (records, bytes) = length(&mut rest).zip(length(&mut rest)).ok_or_else(damaged)?;
        let block = unpacked(codec, rest.split_off(..bytes).ok_or_else(damaged)?)?;
        let mut pass = Pass { names: resolved.get_names(), bytes: &block, values_left: 0 };
        let mut values_left = VALUES_A_BYTE_MAX * block.len();
        for _ in 0..records {
            governor::checkpoint();
            let allowed = values_left.min(RECORD_VALUES_MAX);
            pass.values_left = allowed;
            pass.value(schema, 0).ok_or_else(damaged)?;
            values_left -= allowed - pass.values_left;
        }
    }
    Ok(())
}

fn damaged() -> Error {
    malformed("its records are cut short, nested too deeply, or too large")
}

fn unpacked(codec: Codec, block: &[u8]) -> Result<Vec<u8>> {
    let stream: Box<dyn Read> = match codec {
        Codec::Deflate(_) => Box::new(flate2::read::DeflateDecoder::new(block)),
        Codec::Zstandard(_) => Box::new(zstd::Decoder::new(block).map_err(malformed)?),
        // The others shrink nothing by much.
        _ => {
            let mut bytes = block.to_vec();
            return codec.decompress(&mut bytes).map(|()| bytes).map_err(malformed);
        }
    };
    let mut bytes = vec![];
    if stream.take(METADATA_BYTES_MAX).read_to_end(&mut bytes).map_err(malformed)? as u64 == METADATA_BYTES_MAX {
        return Err(Error::new(
            Code::LIMIT_EXCEEDED,
            format!("it unpacks to more than {} MiB", METADATA_BYTES_MAX >> 20),
        ));
    }
    Ok(bytes)
}

fn length(bytes: &mut &[u8]) -> Option<usize> {
    signed(bytes)?.try_into().ok()
}

/// One pass over some values.
struct Pass<'a> {
    names: &'a NamesRef<'a>,
    bytes: &'a [u8],
    values_left: usize,
}

impl Pass<'_> {
    /// The schema has no logical types.
    fn value(&mut self, schema: &Schema, depth: usize) -> Option<()> {
        self.values_left = self.values_left.checked_sub(1).filter(|_| depth < MAX_DEPTH)?;
        let bytes = match schema {
            Schema::Null => 0,
            Schema::Boolean => 1,
            Schema::Float => 4,
            Schema::Double => 8,
            Schema::Fixed(fixed) => fixed.size,
            Schema::Bytes | Schema::String => length(&mut self.bytes)?,
            Schema::Int | Schema::Long | Schema::Enum(_) => return signed(&mut self.bytes).map(drop),
            Schema::Array(array) => return self.members(&[&array.items], depth),
            Schema::Map(map) => return self.members(&[&Schema::String, &map.types], depth),
            Schema::Union(union) => {
                let chosen = union.variants().get(length(&mut self.bytes)?)?;
                return self.value(chosen, depth + 1);
            }
            Schema::Record(record) => return record.fields.iter().try_for_each(|it| self.value(&it.schema, depth + 1)),
            Schema::Ref { name } => return self.value(self.names.get(name)?, depth),
            _ => return None,
        };
        self.bytes.split_off(..bytes).map(drop)
    }

    /// They come in blocks. One whose count is negative also tells its size.
    fn members(&mut self, parts: &[&Schema], depth: usize) -> Option<()> {
        loop {
            let count = signed(&mut self.bytes)?;
            if count == 0 {
                return Some(());
            } else if count < 0 {
                signed(&mut self.bytes)?;
            }
            (0..count.unsigned_abs())
                .try_for_each(|_| parts.iter().try_for_each(|part| self.value(part, depth + 1)))?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For a block with one record, of one field.
    fn is_safe(ty: &str, value: &[u8]) -> bool {
        let schema = format!(r#"{{"type": "record", "name": "entry", "fields": [{{"name": "a", "type": {ty}}}]}}"#);
        let size = apache_avro::to_avro_datum(&Schema::Long, value.len() as i64).unwrap();
        let blocks = [&[0; MARKER_BYTES][..], &[2], &size, value, &[0; MARKER_BYTES]].concat();
        check_blocks(&Schema::parse_str(&schema).unwrap(), Codec::Null, &blocks).is_ok()
    }

    #[test]
    fn a_record_may_not_hold_itself_without_end() {
        let nested = |depth: usize| [vec![2; depth], vec![0]].concat();
        assert!(is_safe(r#"["null", "entry"]"#, &nested(3)));
        assert!(!is_safe(r#"["null", "entry"]"#, &nested(300_000)));
        assert!(!is_safe(r#""entry""#, &[0]));
    }

    #[test]
    fn an_array_may_not_claim_more_members_than_it_has_bytes_for() {
        for items in [r#""null""#, r#"["null", "long"]"#] {
            let array = format!(r#"{{"type": "array", "items": {items}}}"#);
            assert!(is_safe(&array, &[4, 0, 0, 0]));
            assert!(!is_safe(&array, &[0xfe, 0xff, 0xff, 0xff, 0x01, 0]));
        }
    }
}
