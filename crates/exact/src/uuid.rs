//! A `uuid` is held as the text that it is shown as, which sorts as its bytes do.

use crate::Value;

const DIGITS: usize = 32;

/// Hexadecimal digits, perhaps in braces, with a hyphen allowed after any four.
pub(crate) fn parse(text: &str) -> Option<u128> {
    let bare = text.strip_prefix('{').map_or(Some(text), |rest| rest.strip_suffix('}'))?;
    let well_grouped = bare.split('-').all(|group| !group.is_empty() && group.len().is_multiple_of(4));
    let digits = bare.replace('-', "");
    let well_formed = well_grouped && digits.len() == DIGITS && digits.bytes().all(|digit| digit.is_ascii_hexdigit());
    well_formed.then(|| u128::from_str_radix(&digits, 16).ok())?
}

/// The value that has these bits.
pub(crate) fn value(bits: u128) -> Value {
    let digits = format!("{bits:032x}");
    Value::Text([0..8, 8..12, 12..16, 16..20, 20..32].map(|group| &digits[group]).join("-").into())
}
