//! A manifest's Avro, as plain values.
//!
//! The library refuses names that Iceberg's writers use, such as `région`, and misreads their UUIDs. Neither names nor logical
//! types decide how values are stored. So it is given the file's schema without logical types, and with names that it takes.

use std::collections::HashMap;
use std::io::Read;

use apache_avro::types::Value as Avro;
use apache_avro::{Codec, Reader, Schema, from_avro_datum, to_avro_datum};
use exact::Result;
use serde_json::{Value as Json, json};

use super::avro_bounds;
use crate::parquet_file::malformed;

const MAGIC: &[u8] = b"Obj\x01";
const SCHEMA_KEY: &str = "avro.schema";
const CODEC_KEY: &str = "avro.codec";
/// The field id of an entry's `partition`.
const PARTITION_ID: i64 = 102;

/// A file whose header has been read.
pub(super) struct AvroFile<'a> {
    /// What its writer has noted, by name.
    pub notes: HashMap<String, Vec<u8>>,
    /// In a `partition`, each field is [named for its id](partition_field).
    pub records: Box<dyn Iterator<Item = Result<Avro>> + 'a>,
}

/// The name that a partition's field is read under, whatever it was written under.
pub(super) fn partition_field(id: i64) -> String {
    format!("id_{}", id.unsigned_abs())
}

impl AvroFile<'_> {
    pub fn open(bytes: &[u8]) -> Result<AvroFile<'_>> {
        let (header, rest) = checked(bytes)?;
        let reader = Reader::new(std::io::Cursor::new(header).chain(rest)).map_err(malformed)?;
        Ok(AvroFile {
            notes: reader.user_metadata().clone(),
            records: Box::new(reader.map(|it| it.map_err(malformed))),
        })
    }
}

/// A file's header with its plain schema, and the rest of the file, which is known to do the library no harm.
pub(super) fn checked(bytes: &[u8]) -> Result<(Vec<u8>, &[u8])> {
    let mut rest = bytes.strip_prefix(MAGIC).ok_or_else(|| malformed("it is not Avro"))?;
    let of_header = Schema::map(Schema::Bytes);
    avro_bounds::check_value(&of_header, rest)?;
    let Avro::Map(mut header) = from_avro_datum(&of_header, &mut rest, None).map_err(malformed)? else {
        unreachable!("it is read as a map")
    };
    let codec = match header.get(CODEC_KEY) {
        Some(Avro::Bytes(name)) => {
            String::from_utf8_lossy(name).parse().map_err(|_| malformed("its codec is unknown"))?
        }
        _ => Codec::Null,
    };
    let Some(Avro::Bytes(schema)) = header.get_mut(SCHEMA_KEY) else { return Err(malformed("it has no schema")) };
    let plain = Names::default().plain(&serde_json::from_slice(schema).map_err(malformed)?, false);
    avro_bounds::check_blocks(&Schema::parse(&plain).map_err(malformed)?, codec, rest)?;
    *schema = plain.to_string().into_bytes();
    Ok(([MAGIC, &to_avro_datum(&of_header, Avro::Map(header)).map_err(malformed)?].concat(), rest))
}

/// The names that types are given. Writers may define one twice.
#[derive(Default)]
struct Names {
    latest: HashMap<String, String>,
    count: usize,
}

impl Names {
    fn plain(&mut self, schema: &Json, is_partition: bool) -> Json {
        match schema {
            Json::String(name) => self.latest.get(name).unwrap_or(name).as_str().into(),
            Json::Array(union) => union.iter().map(|choice| self.plain(choice, is_partition)).collect(),
            _ => match schema["type"].as_str() {
                Some("record") => {
                    let (name, fields) = (self.define(schema), schema["fields"].as_array().into_iter().flatten());
                    let fields =
                        Vec::from_iter(fields.enumerate().map(|(place, it)| self.field(place, it, is_partition)));
                    json!({ "type": "record", "name": name, "fields": fields })
                }
                Some("fixed") => json!({ "type": "fixed", "name": self.define(schema), "size": schema["size"] }),
                Some("array") => json!({ "type": "array", "items": self.plain(&schema["items"], false) }),
                Some("map") => json!({ "type": "map", "values": self.plain(&schema["values"], false) }),
                Some("enum") => schema.clone(),
                _ if schema.is_object() => self.plain(&schema["type"], is_partition),
                _ => Json::Null,
            },
        }
    }

    fn field(&mut self, place: usize, field: &Json, is_of_partition: bool) -> Json {
        let id = field["field-id"].as_i64();
        let name = match id {
            Some(id) if is_of_partition => partition_field(id).into(),
            None if is_of_partition => format!("unknown_{place}").into(),
            // The specification gives all others.
            _ => field["name"].clone(),
        };
        json!({ "name": name, "type": self.plain(&field["type"], id == Some(PARTITION_ID)) })
    }

    fn define(&mut self, schema: &Json) -> String {
        self.count += 1;
        let name = format!("type_{}", self.count);
        self.latest.extend(schema["name"].as_str().map(|written| (written.to_owned(), name.clone())));
        name
    }
}

/// A record's field, which may be [`Avro::Null`]. Absent if it has none of this name.
pub(super) fn field<'a>(record: &'a Avro, name: &str) -> Option<&'a Avro> {
    let Avro::Record(fields) = record else { return None };
    match &fields.iter().find(|field| field.0 == name)?.1 {
        Avro::Union(_, value) => Some(value),
        value => Some(value),
    }
}

/// Absent unless the record has a number there.
pub(super) fn number(record: &Avro, name: &str) -> Option<i64> {
    match *field(record, name)? {
        Avro::Int(number) => Some(number.into()),
        Avro::Long(number) => Some(number),
        _ => None,
    }
}

/// Absent unless the record has a text there.
pub(super) fn text<'a>(record: &'a Avro, name: &str) -> Option<&'a str> {
    if let Avro::String(text) = field(record, name)? { Some(text) } else { None }
}

/// A map from field ids, which is written as a list of pairs. Each id comes with its pair.
pub(super) fn by_id<'a>(record: &'a Avro, name: &str) -> HashMap<i64, &'a Avro> {
    let Some(Avro::Array(pairs)) = field(record, name) else { return HashMap::new() };
    pairs.iter().filter_map(|pair| Some((number(pair, "key")?, pair))).collect()
}
