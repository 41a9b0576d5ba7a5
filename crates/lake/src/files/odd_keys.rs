//! Keys that S3 allows and `object_store` does not: with two slashes in a row, a folder `.` or `..`, or a control character.
//!
//! That library fails a whole listing for one of them. So they are marked before it sees them, and fail only a path that names them.

use itertools::Itertools;

/// Unicode keeps it for a program's own use.
const MARK: char = '\u{fdd0}';

/// A page of a listing, with the mark in the place of all that is odd.
pub(super) fn marked_in(page: &str) -> String {
    let mut parts = page.split("<Key>");
    let head = parts.next().map(str::to_owned);
    let with_mark = |part: &str| match part.split_once("</Key>") {
        Some((key, rest)) => format!("{}</Key>{rest}", marked(key)),
        None => part.to_owned(),
    };
    head.into_iter().chain(parts.map(with_mark)).join("<Key>")
}

fn marked(key: &str) -> String {
    // The library drops a slash at either end.
    let inner = key.strip_prefix('/').unwrap_or(key);
    let inner = inner.strip_suffix('/').unwrap_or(inner);
    let name = |name| if matches!(name, "" | "." | "..") { MARK.to_string() } else { without_controls(name) };
    let marked = inner.split('/').map(name).join("/");
    if marked == inner || key == "/" { key.to_owned() } else { marked }
}

/// XML has them as they are, or by their numbers.
fn without_controls(name: &str) -> String {
    let mut parts = name.split("&#");
    let head = parts.next().map(str::to_owned);
    let numbered = |part: &str| {
        let (digits, rest) = part.split_once(';')?;
        let number = digits.strip_prefix('x').map_or_else(|| digits.parse(), |hex| u8::from_str_radix(hex, 16));
        number.ok()?.is_ascii_control().then(|| format!("{MARK}{rest}"))
    };
    let parts = parts.map(|part| numbered(part).unwrap_or_else(|| format!("&#{part}")));
    head.into_iter().chain(parts).join("").replace(|it: char| it.is_ascii_control(), &MARK.to_string())
}

/// What a key would be without all that is odd in it. Absent if nothing is.
pub(super) fn tidied(key: &str) -> Option<String> {
    key.contains(MARK).then(|| key.replace(MARK, "").split('/').filter(|name| !name.is_empty()).join("/"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_the_library_refuses_is_marked() {
        for key in ["a/b", "a/", "/a", "/", "a&#34;b", "a&amp;#1;", ".a/..b"] {
            assert_eq!(marked(key), key);
        }
        for key in ["a//b", "a/./b", "a/../b", "//a/b", "a/b//", "a/b\t", "a/&#x1;b", "a/b&#13;"] {
            assert!(object_store::path::Path::parse(marked(key)).is_ok());
            assert_eq!(tidied(&marked(key)).as_deref(), Some("a/b"), "{key}");
        }
    }
}
