//! Which field of a text is which column.
//!
//! PostgreSQL passes over a header, and so loads `rate,fee` into `(fee, rate)` by place. Here a header is believed: no
//! field goes into one column while the header gives it the name of another.

use std::collections::BTreeMap;

use exact::{Error, Result};
use itertools::Itertools;
use lake::places_of;
use language::Header;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::chunks::Chunk;
use super::diagnosis;
use super::dialect::Dialect;
use super::fields::{Reader, malformed};
use crate::names::{has_words, resemblance};
use crate::paths::with_folder_values;
use crate::target::Target;

const BY_NAME_OR_PLACE: &str = "HEADER BY NAME takes the columns by their names. SKIP 1, in place of HEADER, takes them by \
    their places. A list, as in COPY table (b, a), gives the file's order.";

pub(super) struct Columns {
    pub target: Target,
    /// For each field, which of the target's given columns it is, if any.
    pub of_fields: Vec<Option<usize>>,
    /// For the position of each column that the header has a field for, that field.
    pub headings: BTreeMap<usize, String>,
}

/// What one file's header has called the columns. It is taken by place, so the load's other files must call them the same.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Headings {
    pub origin: String,
    pub by_position: BTreeMap<usize, String>,
}

impl Headings {
    pub(super) fn check(&self, columns: &Columns) -> Result<()> {
        let pairs = columns.headings.iter().filter_map(|(at, own)| Some((at, own, self.by_position.get(at)?)));
        let Some((position, own, other)) =
            pairs.into_iter().find(|(_, own, other)| places_of(other, &[own]).is_empty())
        else {
            return Ok(());
        };
        let (origin, column) = (&self.origin, &columns.target.table.columns[*position].name);
        let message = format!("the header has \"{own}\" for column \"{column}\", where {origin} has \"{other}\"");
        Err(malformed(message).with_hint(
            "No rows were loaded. HEADER BY NAME takes each file's columns by their names, and FILL_MISSING lets it lack \
             some. SKIP 1, in place of HEADER, takes them by their places.",
        ))
    }
}

impl Columns {
    fn by_place(target: Target) -> Columns {
        Columns { of_fields: (0..target.positions.len()).map(Some).collect(), target, headings: BTreeMap::new() }
    }

    fn by_name(mut target: Target, names: &[&str]) -> Result<Columns> {
        let places = target.find_among(names)?;
        let of_fields = (0..names.len()).map(|field| places.iter().position(|place| *place == field)).collect();
        Ok(Columns { target, of_fields, headings: BTreeMap::new() })
    }
}

/// Also gives what follows the header in the text's first chunk.
pub(super) fn read(
    head: &Chunk,
    dialect: &Dialect,
    header: Header,
    target: &Target,
    paths: &[String],
) -> Result<(Columns, Chunk)> {
    let mut reader = Reader::new(&head.bytes, dialect);
    reader.go_to_record(usize::MAX);
    // In a text of one column a blank line is a value or the header, unless the column's name stands below it.
    let start = reader.at;
    let is_header = header != Header::Absent && reader.names().is_ok_and(|names| target.count_among(&names) > 0);
    reader.at = if is_header { start } else { 0 };
    reader.go_to_record(target.positions.len());
    let line = head.first_line + reader.lines_before(reader.at);
    if header == Header::Absent || reader.rest().trim_ascii() == super::dialect::END_MARKER || reader.rest().is_empty()
    {
        if reader.names().is_ok_and(|names| target.count_among(&names) == names.len()) {
            target
                .remarks
                .note(format!("line {line} has the columns' names, and is read as a row; HEADER would pass over it"));
        }
        // `INFER` has made its last columns of the folders, and those are not in the files.
        let by_folders = (target.rules.keeps_values && !target.rules.has_column_list)
            .then(|| with_folder_values(target, paths, |_| false))
            .transpose()?
            .filter(|rest| target.positions.starts_with(&rest.positions));
        let target = by_folders.map_or_else(|| with_folder_values(target, paths, |_| true), Ok)?;
        return Ok((Columns::by_place(target), head.clone()));
    }
    refuse_json(reader.line(), header).map_err(|error| target.refusal(error, format_args!("line {line}")))?;
    let columns = reader.names().and_then(|names| {
        if target.count_among(&names) == 0 && reader.rest().trim_ascii().is_empty() {
            target.remarks.note(format!("line {line} names none of the columns, and is passed over as the header"));
        }
        if target.count_among(&names) == 0
            && let Some(cause) = diagnosis::title(head, dialect, target)
        {
            return Err(cause.explain(malformed("the header names none of the columns")));
        } else if names.len() < target.positions.len()
            && let Some(cause) = diagnosis::delimiter_of_header(head, dialect, target.positions.len())
        {
            return Err(cause.explain(malformed("the header has too few fields")));
        }
        let explain = |error| {
            diagnosis::header_elsewhere(head, dialect, header, target)
                .into_iter()
                .fold(error, |error, cause| cause.explain(error))
        };
        let columns =
            columns(&names.iter().map(String::as_str).collect_vec(), header, target, paths).map_err(explain)?;
        let positions = columns.of_fields.iter().map(|given| Some(columns.target.positions[(*given)?]));
        let headings = positions.zip(names).filter_map(|(position, name)| Some((position?, name))).collect();
        Ok(Columns { headings, ..columns })
    });
    let columns = columns.map_err(|error| target.refusal(error, format_args!("line {line}")))?;
    Ok((
        columns,
        Chunk { bytes: head.bytes.slice(reader.at..), first_line: head.first_line + reader.lines_before(reader.at) },
    ))
}

pub(super) fn refuse_json(line: &[u8], header: Header) -> Result<()> {
    let may_be_json = header != Header::Absent && matches!(line.trim_ascii_start(), [b'[' | b'{', ..]);
    if may_be_json && serde_json::from_slice::<IgnoredAny>(line).is_ok() {
        let hint = "Load it with FORMAT json. Without HEADER, each line is read as a row of text.";
        return Err(malformed("it is JSON, not a header").with_hint(hint));
    }
    Ok(())
}

fn columns(names: &[&str], header: Header, listed: &Target, paths: &[String]) -> Result<Columns> {
    let has_all = header != Header::ByName && listed.rules.has_column_list && names.len() >= listed.positions.len();
    let is_in_file = |column: &str| has_all || !places_of(column, names).is_empty();
    let target = with_folder_values(listed, paths, is_in_file)?;
    if header == Header::Present && target.positions.len() < listed.positions.len().min(names.len()) {
        let given = listed.positions.iter().filter(|position| !target.positions.contains(position));
        let given = given.map(|position| &listed.table.columns[*position].name).join(", ");
        let message = format!("the header has more fields than there are columns, since its folders give ({given})");
        return Err(malformed(message).with_hint(BY_NAME_OR_PLACE));
    }
    match header {
        Header::ByName => return Columns::by_name(target, names),
        Header::Match => return check_match(names, &target).map(|()| Columns::by_place(target)),
        Header::Present | Header::Absent => {}
    }
    let Some(conflict) = conflict(names, &target) else { return Ok(Columns::by_place(target)) };
    // A list of columns says what the file's order is, so against it the header may as well be the one that is wrong.
    if target.rules.has_column_list || names.len() != target.positions.len() {
        return Err(conflict);
    }
    let columns = Columns::by_name(target, names).map_err(|_| conflict)?;
    listed
        .remarks
        .note(format!("the header has the columns in another order, and they are taken by name: {}", names.join(", ")));
    Ok(columns)
}

/// Why the fields cannot be taken by place.
fn conflict(names: &[&str], target: &Target) -> Option<Error> {
    // Each field that lacks its own column's name, with each other column.
    let strangers = || {
        let fields = names.iter().zip(target.given()).filter(|(name, own)| **name != own.name);
        fields.cartesian_product(&target.table.columns).filter(|((_, own), other)| own.name != other.name)
    };
    let means = |name: &str, column: &str| !places_of(column, &[name]).is_empty();
    let named = strangers()
        .find(|((name, own), other)| **name == other.name || (means(name, &other.name) && !means(name, &own.name)));
    // Two names such as "Rate (EUR)" over other columns are a swap, even if the statement does not list theirs.
    let hinted = strangers().filter(|((name, own), other)| has_words(name, &other.name) && !has_words(name, &own.name));
    let misplaced =
        named.or_else(|| hinted.unique_by(|((name, _), _)| *name).unique_by(|(_, other)| &other.name).nth(1));
    let (name, own) = misplaced
        .map(|(field, _)| field)
        .or_else(|| names.iter().zip(target.given()).nth(better_elsewhere(names, target)?))?;
    let message = format!("the header has \"{name}\" in the place of column \"{}\"", own.name);
    Some(malformed(message).with_hint(BY_NAME_OR_PLACE))
}

/// The place of a field that is unlike its column, and as like another as that one's own field is. Or of one of some fields
/// that would all resemble their columns more if they changed places, as `Setup fee (EUR),Fee (EUR)` over `(fee, setup_fee)`.
fn better_elsewhere(names: &[&str], target: &Target) -> Option<usize> {
    let fields = names.iter().zip(target.given()).enumerate();
    let unlike = fields.filter(|(_, (name, own))| places_of(&own.name, &[name]).is_empty()).collect_vec();
    let mut better = vec![None; names.len()];
    for (place, (name, own)) in &unlike {
        let claims = |column: &str, rival: &str| {
            resemblance(name, column).is_some_and(|likeness| Some(likeness) >= resemblance(rival, column))
        };
        if resemblance(name, &own.name).is_none() && unlike.iter().any(|(_, (rival, other))| claims(&other.name, rival))
        {
            return Some(*place);
        }
        let best = unlike.iter().map(|(place, (_, other))| (resemblance(name, &other.name), *place)).max();
        better[*place] = best.filter(|best| best.0 > resemblance(name, &own.name)).map(|best| best.1);
    }
    let onwards = |start: usize| std::iter::successors(better[start], |place| better[*place]).take(unlike.len());
    (0..names.len()).find(|start| onwards(*start).contains(start))
}

/// PostgreSQL's `HEADER MATCH`.
fn check_match(names: &[&str], target: &Target) -> Result<()> {
    let (found, wanted) = (names.len(), target.positions.len());
    let message = match names.iter().zip(target.given()).find_position(|(name, column)| **name != column.name) {
        _ if found != wanted => format!("wrong number of fields in header line: got {found}, expected {wanted}"),
        Some((place, (name, column))) => {
            format!(
                "column name mismatch in header line field {}: got \"{name}\", expected \"{}\"",
                place + 1,
                column.name
            )
        }
        None => return Ok(()),
    };
    Err(malformed(message).with_hint(BY_NAME_OR_PLACE))
}
