//! What a path says besides where a file is: which files are meant, and values of their rows.

use std::borrow::Cow;

use exact::{Code, Dates, Error, Result, Type, Value};
use glob::{MatchOptions, Pattern};
use percent_encoding::percent_decode_str;

/// What Hive, Spark and Arrow call the folder of the rows whose value is NULL.
const NULL_FOLDER: &str = "__HIVE_DEFAULT_PARTITION__";

/// Which of the files under a folder a path with a `*` means.
pub(crate) struct Glob {
    pattern: Pattern,
    /// Whether it ends in a slash.
    means_folders: bool,
}

impl Glob {
    /// The folder before the first `*`, and the rest. A path without one is left as it is.
    pub fn split(path: &str) -> Result<(&str, Option<Glob>)> {
        let Some(star) = path.find('*') else { return Ok((path, None)) };
        let (folder, rest) = path.split_at(path[..star].rfind('/').map_or(0, |slash| slash + 1));
        let invalid = |cause| Error::new(Code::BAD_ARGUMENT, format!("\"{rest}\" is no valid pattern: {cause}"));
        let pattern = Pattern::new(rest.trim_end_matches('/')).map_err(invalid)?;
        Ok((folder, Some(Glob { pattern, means_folders: rest.ends_with('/') && !rest.ends_with("**/") })))
    }

    /// Whether it matches the file at this path below the folder, or a folder that holds the file.
    pub fn covers(&self, file: &str) -> bool {
        let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        let folders = file.match_indices('/').map(|(slash, _)| &file[..slash]);
        folders.chain((!self.means_folders).then_some(file)).any(|path| self.pattern.matches_with(path, options))
    }

    /// Whether it could cover what is at this path, or anything under it.
    pub fn may_cover(&self, path: &str) -> bool {
        let steps = self.pattern.as_str().split('/').take_while(|step| *step != "**");
        let matches = |(step, name)| Pattern::new(step).map_or(true, |step| step.matches(name));
        steps.zip(path.split_terminator('/')).all(matches)
    }

    /// Whether it spells out a name that starts so.
    pub fn asks_for(&self, first: char) -> bool {
        self.pattern.as_str().split('/').any(|step| step.starts_with(first))
    }
}

/// The names in a file's folders such as `month=3`, innermost first, with their values as they are written.
pub fn folder_values(path: &str) -> impl Iterator<Item = (Cow<'_, str>, &str)> {
    let values = path.rsplit('/').skip(1).filter_map(|folder| folder.split_once('='));
    values.map(|(name, text)| (percent_decode_str(name).decode_utf8_lossy(), text))
}

/// What the folder `name=text` gives to a column of this type.
pub fn folder_value(name: &str, text: &str, ty: Type, dates: impl Into<Dates>) -> Result<Value> {
    let value = match percent_decode_str(text).decode_utf8().as_deref() {
        Ok(NULL_FOLDER) => Ok(Value::Null),
        // DuckDB's spelling.
        Ok("NULL") if ty != Type::Text => Ok(Value::Null),
        // Arrow writes the instant in UTC, so a midnight in Paris would fall on the day before.
        Ok(text) if ty == Type::Date && text.ends_with('Z') && !text.contains("00:00:00") => {
            Err(Error::new(Code::BAD_DATETIME, "an instant's date depends on a time zone that is not known")
                .with_hint("Load it into a timestamptz column."))
        }
        Ok(text) if !text.contains('\0') => {
            // Rounded down, as a file's are.
            let cut = crate::kept::places_of_nanoseconds(text.as_bytes(), ty).unwrap_or_default();
            dates.into().read(&[&text[..cut.start], &text[cut.end..]].concat(), ty)
        }
        _ => Err(Error::new(Code::new(b"22021"), "invalid byte sequence for encoding \"UTF8\"")),
    };
    value.map_err(|error| Error { message: format!("{}, in the folder {name}={text}", error.message), ..error })
}
