//! Which of another program's names stand for a column.

use itertools::Itertools;

/// The places of the names that come nearest to the column's: the same, the same but for case, or the same words, as
/// `Valid From` has those of `valid_from`. A column's name was truncated if it was too long.
pub fn places_of(column: &str, names: &[impl AsRef<str>]) -> Vec<usize> {
    let likenesses: [&dyn Fn(&str) -> bool; 3] = [
        &|name| name == column,
        &|name| [name, language::truncated(name)].iter().any(|name| name.eq_ignore_ascii_case(column)),
        &|name| spaced(name).eq(spaced(column)),
    ];
    let places = likenesses.iter().map(|is_like| names.iter().positions(|name| is_like(name.as_ref())).collect_vec());
    places.into_iter().find(|places| !places.is_empty()).unwrap_or_default()
}

fn spaced(name: &str) -> impl Iterator<Item = char> {
    name.trim().chars().flat_map(char::to_lowercase).map(|c| if c == '_' || c == '-' { ' ' } else { c })
}
