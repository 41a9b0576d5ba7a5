//! `COPY … (FORMAT json)`: a row for each object, with columns by name.
//!
//! One thread finds where the objects end ([`objects`]), and any thread makes rows of a chunk of them. A value is read as
//! `json_to_record` reads it.

mod inference;
mod objects;

use std::collections::HashMap;
use std::sync::Arc;

use dataflow::{Batches, Priority};
use exact::{Code, Dates, Error, Result, Type, Value, Vector};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use lake::places_of;
use language::{CopyOptions, TableColumn};
use term_executor::Batch;

pub(crate) use self::inference::Keys;
use self::objects::{Chunk, chunks};
use crate::delimited::Pieces;
use crate::loader::{Loader, MAX_CORES};
use crate::paths::with_folder_values;
use crate::target::Target;

/// What a batch may take, beside the values that its objects give.
const DEFAULTS_BYTES_MAX: usize = 16 << 20;

/// The rows in the bytes of a file with these paths, or of a client. They are parsed on several cores and given in order.
pub(crate) fn read(
    loader: &Loader,
    bytes: Pieces,
    paths: Vec<String>,
    options: CopyOptions,
    target: Arc<Target>,
) -> Batches {
    let node = loader.dataflow.node.clone();
    let opening = async move {
        // A folder's value becomes its column's default, which is what an object without that key gets.
        let target = Arc::new(
            with_folder_values(&target, &paths, |_| false)
                .map(|with| Target { table: with.table, ..Target::clone(&target) })?,
        );
        let (shared, cores) = (target.clone(), node.cores.min(MAX_CORES));
        let (in_folders, place) = (paths.clone(), target.clone());
        let chunks = chunks(bytes, &options).await?.map_err(move |error| place.refusal(error, "the data"));
        let rows_max = rows_at_once(&target);
        let chunks = chunks.map_ok(move |chunk| stream::iter(chunk.split(rows_max)).map(Ok::<_, Error>)).try_flatten();
        let parsed = chunks.map(move |chunk| {
            let (target, null) = (shared.clone(), options.null.clone());
            node.pools.of(Priority::Bulk).spawn(async move { rows(&chunk?, null.as_deref(), &target) })
        });
        let in_folder = move |column: &TableColumn| {
            let mut names = in_folders.iter().flat_map(|path| lake::files::folder_values(path));
            names.any(|(name, _)| !places_of(&column.name, &[name]).is_empty())
        };
        let state = (parsed.buffered(cores).boxed(), None::<Vec<bool>>, target.given().map(in_folder).collect_vec());
        let watched = stream::try_unfold(state, move |(mut parsed, mut are_found, in_folders)| {
            let target = target.clone();
            async move {
                let Some((batch, found)) = parsed.try_next().await? else {
                    for (column, _) in
                        target.given().zip(are_found.iter().flatten()).filter(|(_, is_found)| !**is_found)
                    {
                        target
                            .remarks
                            .note(format!("no object has a key for column \"{}\", which has its default", column.name));
                    }
                    return Ok(None);
                };
                are_found
                    .get_or_insert_with(|| in_folders.clone())
                    .iter_mut()
                    .zip(found)
                    .for_each(|(all, own)| *all |= own);
                Ok(Some((batch, (parsed, are_found, in_folders))))
            }
        });
        Ok(watched.boxed())
    };
    opening.try_flatten_stream().boxed()
}

/// An object of a few bytes has a value in every column, if only the default.
fn rows_at_once(target: &Target) -> usize {
    let row_bytes: usize = target.given().map(|column| column.default.size_bytes()).sum();
    (DEFAULTS_BYTES_MAX / row_bytes.max(1)).max(1)
}

/// The rows of some objects, and for each supplied column whether one of them has it.
fn rows(chunk: &Chunk, null: Option<&str>, target: &Target) -> Result<(Batch, Vec<bool>)> {
    let columns = target.given().collect_vec();
    let (mut fields, mut places) = (vec![vec![None; chunk.len()]; columns.len()], HashMap::new());
    let line = |row: usize| format!("line {}", chunk.line(row));
    for (row, pairs) in (0..chunk.len()).map(|row| (row, chunk.pairs(row))) {
        let refusal = |error: Error| target.refusal(error, line(row));
        let pairs = pairs.map_err(refusal)?;
        let mut is_used = pairs.is_empty();
        for (key, value) in &pairs {
            let place = match places.get(key) {
                Some(place) => *place,
                None => *places.entry(key.clone()).or_insert(column_of(key, &columns, target).map_err(refusal)?),
            };
            let Some(place) = place else { continue };
            if fields[place][row].replace(or_null(value, null)).is_some() {
                let message = format!("an object has two keys for column \"{}\"", columns[place].name);
                return Err(refusal(Error::new(Code::BAD_COPY, message)));
            }
            is_used = true;
        }
        if !is_used {
            let (wanted, found) =
                (columns.iter().map(|it| &it.name).join(", "), pairs.iter().map(|it| &it.0).take(20).join(", "));
            let message = format!("the columns to load are ({wanted}), and the keys found are ({found})");
            return Err(refusal(Error::new(Code::BAD_COPY, message).with_hint(
                "Each column takes the value of its name. To load whole lines into one column, write \
                 (FORMAT csv, QUOTE e'\\x01', DELIMITER e'\\x02').",
            )));
        }
    }
    let values = |given: usize, rows: std::ops::Range<usize>| {
        let column = columns[given];
        let own =
            |json: &Option<&str>| json.map_or_else(|| Ok(column.default.clone()), |json| value(json, column, target));
        Ok(Vector::from_values(&fields[given][rows].iter().map(own).collect::<Result<Vec<_>>>()?, column.ty))
    };
    let are_found = fields.iter().map(|column| column.iter().any(Option::is_some)).collect();
    Ok((target.whole_rows(chunk.len(), values, line)?, are_found))
}

/// A value as it is written, or JSON's null for the string that the option `NULL` names.
fn or_null<'a>(json: &'a str, null: Option<&str>) -> &'a str {
    if null.is_some_and(|null| string_of(json).is_some_and(|text| text == null)) { "null" } else { json }
}

fn string_of(json: &str) -> Option<String> {
    json.starts_with('"').then(|| Dates::default().read_json(json, Type::Text).ok()?.to_text(Type::Text))?
}

/// The place of the column that a key is for, if it is for any.
fn column_of(key: &str, columns: &[&TableColumn], target: &Target) -> Result<Option<usize>> {
    let alike = columns.iter().positions(|column| !places_of(&column.name, &[key]).is_empty()).collect_vec();
    match (columns.iter().position(|column| column.name == key), &alike[..]) {
        (Some(place), _) | (_, &[place]) => Ok(Some(place)),
        (_, []) => {
            if !target.rules.has_column_list {
                target.remarks.leave_out_key(key);
            }
            Ok(None)
        }
        _ => Err(Error::new(Code::BAD_COPY, format!("the key \"{key}\" may be for several columns"))),
    }
}

fn value(json: &str, column: &TableColumn, target: &Target) -> Result<Value> {
    if column.ty.is_moment() && !json.starts_with(['"', 'n']) {
        return Err(Error::new(Code::BAD_DATETIME, format!("{json} is no string, and its unit of time is not known"))
            .with_hint(
                "Write times as strings: in pandas, date_format='iso'. Or load a number, and call to_timestamp.",
            ));
    }
    let value = target.rules.dates().read_json(json, column.ty)?;
    let as_text = column.ty.member().and(Type::Text.array()).unwrap_or(Type::Text);
    let text = || Value::to_text(&target.rules.dates().read_json(json, as_text).ok()?, as_text);
    let may_hold_json =
        matches!(column.ty, Type::Json | Type::Jsonb) && (json.starts_with("\"{") || json.starts_with("\"["));
    if may_hold_json && text().is_some_and(|text| Value::parse(&text, Type::Json).is_ok()) {
        target.remarks.note(format!(
            "column \"{0}\" gets strings that hold JSON, which stay strings: ({0} #>> '{{}}')::jsonb reads them",
            column.name
        ));
    }
    if let Some(text) = target.rules.keeps_values.then(text).flatten() {
        lake::kept::check_text(text.as_bytes(), column.ty, target.rules.dates())?;
    }
    Ok(value)
}
