//! Whether a text's first record can give a new table its columns.
//!
//! A load into a table holds the header to that table's names. `INFER` has no names yet, so it holds the first record to
//! those below: one delimiter parts them all alike, and a header names what is under it. As in [`diagnosis`], what is
//! guessed here goes into an error or a notice, and never decides how a value is loaded.

use exact::{Error, Result};
use itertools::Itertools;
use language::Header;

use super::chunks::Chunk;
use super::diagnosis::{self, Cause, is_figure, stands_for_null};
use super::dialect::Dialect;
use super::fields::malformed;

/// A text's first records, each with its line.
struct Outline(Vec<(u64, Vec<String>)>);

/// Fails if other options were probably meant. Gives the notices that are due.
pub(super) fn check(head: &Chunk, declared: &Dialect, header: Header) -> Result<Vec<String>> {
    let outline = Outline(diagnosis::records(head, declared));
    let other = other_delimiter(head, declared, header, &outline);
    let (delimiter, outline) = other.unwrap_or((declared.delimiter, outline));
    let mut cause = Cause::default();
    cause.add_delimiter(declared, delimiter);
    let Some((line, first)) = outline.0.first() else { return Ok(vec![]) };
    let start = outline.start(header);
    if start > 0 && (header != Header::Absent || outline.is_header(start)) {
        cause.add_header(start, outline.0[start].0);
    } else if start > 0 {
        cause.add_start(outline.0[start].0);
    } else if header == Header::Absent && outline.is_header(0) {
        cause.add_header(0, *line);
    }
    if !cause.is_empty() {
        let error = cause.explain(malformed(format!("line {line} does not tell the table's columns")));
        let otherwise = "If the options are right, list the columns: COPY table (a, b) FROM …";
        return Err(Error { hint: error.hint.as_ref().map(|hint| format!("{hint} {otherwise}")), ..error });
    }
    if header == Header::Absent {
        return Ok(vec![]);
    }
    let value = (0..first.len()).find(|place| is_figure(&first[*place]) && outline.has_figures_below(0, *place));
    let value = value.map(|place| {
        format!("line {line} has the value \"{}\", and is taken for the header and not for a row", first[place])
    });
    let unnamed = outline.unnamed(0).map(|place| format!("line {line} has no name for column {}", place + 1));
    Ok(value.into_iter().chain(unnamed).collect())
}

/// One that parts the records better than the declared one, and what it makes of them.
fn other_delimiter(head: &Chunk, declared: &Dialect, header: Header, as_declared: &Outline) -> Option<(u8, Outline)> {
    let (_, first) = as_declared.0.first()?;
    // Only the comma is there unasked, and only it is part of a number.
    if first.len() > 1 && declared.delimiter != b',' {
        return None;
    }
    let others = diagnosis::dialects(declared).filter(|other| other.delimiter != declared.delimiter);
    let mut others = others.map(|other| (other.delimiter, Outline(diagnosis::records(head, &other))));
    let parts_all = |(_, other): &(u8, Outline)| {
        let start = other.start(header);
        let widths = other.0[start..].iter().map(|(_, fields)| fields.len());
        // One value of each row may be a list, as in `1,red|blue`. But a header has none, and no list cuts a number.
        let is_no_list = match start {
            0 => first.len() == 1 || header != Header::Absent || as_declared.cuts_only_numbers(),
            _ => other.is_header(start),
        };
        widths.dedup().exactly_one().is_ok_and(|width| width > 1) && is_no_list
    };
    let parts_the_lone_field =
        |(_, other): &(u8, Outline)| first.len() == 1 && other.0.first().is_some_and(|(_, fields)| fields.len() > 1);
    others.clone().find(parts_all).or_else(|| others.find(parts_the_lone_field))
}

fn is_filled(field: &str) -> bool {
    !field.trim().is_empty()
}

impl Outline {
    fn field(&self, record: usize, place: usize) -> &str {
        self.0[record].1.get(place).map_or("", String::as_str)
    }

    fn width(&self) -> usize {
        self.0.iter().map(|(_, fields)| fields.len()).max().unwrap_or(0)
    }

    /// The values that are under a field.
    fn below(&self, record: usize, place: usize) -> impl Iterator<Item = &str> {
        (record + 1..self.0.len()).map(move |lower| self.field(lower, place)).filter(|field| !stands_for_null(field))
    }

    fn has_figures_below(&self, record: usize, place: usize) -> bool {
        self.below(record, place).next().is_some() && self.below(record, place).all(is_figure)
    }

    /// The places at which a record is empty above some value. pandas leaves the first so, above its index.
    fn unnamed(&self, record: usize) -> impl Iterator<Item = usize> {
        let is_unnamed =
            move |place: &usize| !is_filled(self.field(record, *place)) && self.below(record, *place).next().is_some();
        (1..self.width()).filter(is_unnamed)
    }

    /// Whether a record has no number or date, and a word above each column of those.
    fn is_header(&self, record: usize) -> bool {
        let of_figures = (0..self.width()).filter(|place| self.has_figures_below(record, *place));
        let mut names = of_figures.filter(|place| *place > 0 || is_filled(self.field(record, 0))).peekable();
        names.peek().is_some()
            && names.all(|place| !stands_for_null(self.field(record, place)))
            && self.0[record].1.iter().all(|field| !is_figure(field))
    }

    /// How many records are a title.
    fn start(&self, header: Header) -> usize {
        let Some(start) = (0..self.0.len()).find(|record| self.unnamed(*record).next().is_none()) else { return 0 };
        let is_one_text = |(_, fields): &(u64, Vec<String>)| fields.iter().filter(|it| is_filled(it)).count() <= 1;
        let is_narrow = |(_, fields): &(u64, Vec<String>)| fields.len() < self.0[start].1.len();
        // Without a header, `a,,` may as well be a row.
        let is_title = match header {
            Header::Absent => self.0[..start].iter().all(is_narrow),
            _ => self.0[..start].iter().all(is_narrow) || is_one_text(&self.0[0]),
        };
        if is_title || self.is_header(start) { start } else { 0 }
    }

    /// Whether each delimiter stands between two digits.
    fn cuts_only_numbers(&self) -> bool {
        let is_digit = |sign: char| sign.is_ascii_digit();
        let mut cuts = self.0.iter().flat_map(|(_, fields)| fields.iter().tuple_windows());
        cuts.all(|(left, right)| left.ends_with(is_digit) && right.starts_with(is_digit))
    }
}
