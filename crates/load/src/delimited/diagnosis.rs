//! Why a text could not be read. Most such files are sound, and only lack an option.
//!
//! What is guessed here goes into an error, and never decides how a value is loaded.

use exact::{DateOrder, Error, Type};
use itertools::Itertools;
use lake::Shape;
use language::Header;

use super::chunks::Chunk;
use super::decoding::{BAD_ENCODING, not_in};
use super::dialect::{Dialect, Quoting};
use super::fields::Reader;
use crate::target::Target;

/// Each with its name, and as it is written in SQL.
const DELIMITERS: [(u8, &str, &str); 4] =
    [(b',', "commas", "','"), (b';', "semicolons", "';'"), (b'\t', "tabs", r"E'\t'"), (b'|', "bars", "'|'")];
const MAX_TITLE_RECORDS: usize = 30;
const NULL_SPELLINGS: [&str; 8] = ["", "null", "na", "n/a", "#n/a", "nan", "none", r"\n"];

/// What is so about a text, and the options that read it.
#[derive(Default)]
pub(super) struct Cause(Vec<(String, String)>);

impl Cause {
    pub fn explain(self, error: Error) -> Error {
        let (facts, options): (Vec<_>, Vec<_>) = self.0.into_iter().unzip();
        Error::new(error.code, format!("{}: {}", error.message, facts.join(", and ")))
            .with_hint(format!("Load it with {}.", options.join(", ")))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// So many records come `before` it.
    pub fn add_header(&mut self, before: usize, line: u64) {
        let skip = (before > 0).then(|| format!("SKIP {}", line - 1));
        self.0.push((format!("line {line} is the header"), skip.into_iter().chain(["HEADER".into()]).join(", ")));
    }

    pub fn add_start(&mut self, line: u64) {
        let skip = format!("SKIP {}, and with HEADER only if that line is one", line - 1);
        self.0.push((format!("the table starts at line {line}"), skip));
    }

    pub fn add_delimiter(&mut self, declared: &Dialect, found: u8) {
        if let Some((_, name, sql)) = DELIMITERS.iter().find(|(byte, ..)| *byte == found && found != declared.delimiter)
        {
            let format = if declared.quoting.is_none() { "FORMAT csv, " } else { "" };
            self.0.push((format!("the fields are separated by {name}"), format!("{format}DELIMITER {sql}")));
        }
    }
}

/// The declared dialect, and then those that may have been meant.
pub(super) fn dialects(declared: &Dialect) -> impl Iterator<Item = Dialect> + Clone {
    let quoting = declared.quoting.or(Some(Quoting { quote: b'"', escape: b'"' }));
    [declared.clone()].into_iter().chain(DELIMITERS.map(|(delimiter, ..)| Dialect {
        delimiter,
        quoting,
        ..declared.clone()
    }))
}

/// The first records, each with its line.
pub(super) fn records(chunk: &Chunk, dialect: &Dialect) -> Vec<(u64, Vec<String>)> {
    let mut reader = Reader::new(&chunk.bytes, dialect);
    let record = |_| {
        reader.go_to_record(usize::MAX);
        reader.rest().first()?;
        Some((chunk.first_line + reader.lines_before(reader.at), reader.names().ok()?))
    };
    (0..MAX_TITLE_RECORDS).map_while(record).collect()
}

/// The first record that has most of the columns' names: how many come before it, and its line.
fn find_header(head: &Chunk, dialect: &Dialect, target: &Target) -> Option<(usize, u64)> {
    let is_header = |(_, names): &(u64, Vec<String>)| 2 * target.count_among(names) > target.positions.len();
    records(head, dialect).into_iter().find_position(is_header).map(|(before, (line, _))| (before, line))
}

/// If the columns' names stand below the first record.
pub(super) fn title(head: &Chunk, dialect: &Dialect, target: &Target) -> Option<Cause> {
    // One value may be its column's name by chance.
    find_header(head, dialect, target).filter(|_| target.positions.len() > 1)?;
    header_elsewhere(head, dialect, Header::Present, target)
}

/// If the header, which has too few fields, has enough with another delimiter. Rows such as `a;1,5` may have enough with both.
pub(super) fn delimiter_of_header(head: &Chunk, declared: &Dialect, fields: usize) -> Option<Cause> {
    let fits = |dialect: &Dialect| records(head, dialect).first().is_some_and(|(_, names)| names.len() >= fields);
    let mut cause = Cause::default();
    cause.add_delimiter(declared, dialects(declared).find(fits)?.delimiter);
    (!cause.0.is_empty()).then_some(cause)
}

/// If the text has the columns' names, but not as the options say.
pub(super) fn header_elsewhere(head: &Chunk, declared: &Dialect, header: Header, target: &Target) -> Option<Cause> {
    let (delimiter, (before, line)) =
        dialects(declared).find_map(|dialect| Some((dialect.delimiter, find_header(head, &dialect, target)?)))?;
    let mut cause = Cause::default();
    cause.add_delimiter(declared, delimiter);
    if before > 0 || header == Header::Absent {
        cause.add_header(before, line);
    }
    (!cause.0.is_empty()).then_some(cause)
}

/// For a text whose first row, with which `rest` starts, has not so many fields.
pub(super) fn first_row(rest: &Chunk, declared: &Dialect, fields: usize) -> Option<Cause> {
    let fitting = |dialect: Dialect| {
        let records = records(rest, &dialect);
        let (before, (line, _)) = records
            .iter()
            .find_position(|(_, values)| values.len() > 1)
            .filter(|(_, (_, values))| values.len() == fields)?;
        Some((dialect.delimiter, before, *line))
    };
    let (delimiter, before, line) = dialects(declared).filter_map(fitting).min_by_key(|(_, before, _)| *before)?;
    let mut cause = Cause::default();
    cause.add_delimiter(declared, delimiter);
    if before > 0 {
        cause.add_start(line);
    }
    (!cause.0.is_empty()).then_some(cause)
}

pub(crate) fn stands_for_null(text: &str) -> bool {
    NULL_SPELLINGS.iter().any(|null| null.eq_ignore_ascii_case(text.trim()))
}

/// Whether a person would take it for a number or a date, as she would `(1,249.50)`, `9.90 EUR` and `1 Apr 2026`.
pub(crate) fn is_figure(text: &str) -> bool {
    let is_currency = |word: &str| word.len() == 3 && word.bytes().all(|byte| byte.is_ascii_uppercase());
    let is_bare = text.split_whitespace().all(|word| is_currency(word) || !word.contains(char::is_alphabetic));
    text.contains(|sign: char| sign.is_ascii_digit())
        && (is_bare || Shape::of(text.trim()) != Shape::Of(Type::Text) || is_date(text))
}

pub(crate) fn is_date(text: &str) -> bool {
    [DateOrder::MonthFirst, DateOrder::DayFirst].iter().any(|order| order.read(text, Type::Timestamp).is_ok())
}

/// What would read a value that is no plain number and no date of ISO 8601.
pub(crate) fn way_to_read(text: &str) -> Option<String> {
    Some(match text {
        "" => "A quoted empty field is an empty text. FORCE_NULL (column) reads it as NULL.".into(),
        _ if stands_for_null(text) => format!("If it stands for no value, load the file with NULL '{text}'."),
        _ if !is_figure(text) || text.trim().parse::<f64>().is_ok() => return None,
        _ if is_date(text) => "If it is a date, create the table with a column of that type, and SET DateStyle.".into(),
        _ => {
            "A number is written as -1249.50, without thousands separators or a unit. DECIMAL_SEPARATOR ',' reads a decimal comma.".into()
        }
    })
}

/// The error of a value that is none of this type, with the option that would read it.
pub(super) fn of_value(error: Error, value: &[u8], is_quoted: bool, ty: Type) -> Error {
    let text = String::from_utf8_lossy(value);
    let is_spelling =
        stands_for_null(&text) || (ty.is_number() && error.code == exact::Code::BAD_TEXT && !is_date(&text));
    let hint = match way_to_read(&text).filter(|_| is_spelling) {
        _ if error.code == BAD_ENCODING => return not_in("UTF8"),
        _ if text.is_empty() && !is_quoted => "If it stands for no value, load the file with NULL ''.".into(),
        Some(way) => way,
        _ if ty.is_integer() && text.ends_with(".0") => {
            "pandas writes integers so if some are missing. Give its column the type Int64, or load it into a numeric."
                .into()
        }
        _ if error.hint.is_none() => {
            "No rows were loaded. Correct the value, or leave such rows out with ON_ERROR ignore.".into()
        }
        _ => return error,
    };
    error.with_hint(hint)
}
