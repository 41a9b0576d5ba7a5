//! How much a header's names resemble those of columns.

use std::cmp::Reverse;

use itertools::Itertools;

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
