//! Which of another program's names stand for a column.

use std::cmp::Reverse;

use itertools::Itertools;

/// The places of the names that come nearest to the column's: the same, the same but for case, or the same words, as
/// `Valid From` has those of `valid_from`. A column's name was truncated if it was too long.
pub(crate) fn places_of(column: &str, names: &[impl AsRef<str>]) -> Vec<usize> {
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

/// Whether some of a name's words spell the column's, as in `Monthly Fee (EUR)` and `monthlyFee` for `fee`.
pub(crate) fn has_words(name: &str, column: &str) -> bool {
    words(name).contains(&words(column))
}

/// Greater the more of the column's letters are in words that the name has too, and then the fewer are not.
/// Absent if they share no word.
pub(crate) fn resemblance(name: &str, column: &str) -> Option<(usize, Reverse<usize>)> {
    let singulars = |name| Vec::from_iter(words(name).split_whitespace().map(|it| it.trim_end_matches('s').to_owned()));
    let (theirs, ours) = (singulars(name), singulars(column));
    let is_run_together = theirs.concat() == ours.concat();
    let shared: usize = ours.iter().filter(|word| is_run_together || theirs.contains(word)).map(String::len).sum();
    (shared > 0).then(|| (shared, Reverse(ours.concat().len() - shared)))
}

/// In lower case, and each between spaces.
fn words(name: &str) -> String {
    let mut words = String::from(" ");
    for (before, c) in [' '].into_iter().chain(name.chars()).chain([' ']).tuple_windows() {
        if !words.ends_with(' ') && (!c.is_alphanumeric() || (before.is_lowercase() && c.is_uppercase())) {
            words.push(' ');
        }
        words.extend(c.to_lowercase().filter(|c| c.is_alphanumeric()));
    }
    words
}
