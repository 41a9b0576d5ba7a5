//! Which layers of a table of terms to merge, and which masked ones to store again.
//!
//! A layer is merged with all smaller ones once they are a good share of it. So the layers' sizes fall geometrically, there
//! are few of them, and a term is rewritten a logarithmic number of times. Where like terms can be added up, whatever lies
//! outside the largest layer may be pure excess, and is allowed less.

use algebra::Thresholds;
use tables::{File, Relation};

/// Each layer has more terms than all smaller ones together, and the largest this many times as many.
const LAYER_RATIO: u64 = 3;
/// The same for the largest, if they may repeat its groups and it is so long that scenarios would feel that.
const FOLDED_RATIO: u64 = 8;
const LONG_TERMS: u64 = 200_000;
/// Scenarios pay for masked terms and for each mask, and every node holds the masks' keys.
const MASKED_ONE_IN: u64 = 6;
const MASKS_A_FILE_MAX: usize = 2;
const MASKED_KEYS_MAX: usize = 100_000;
/// Up to so many terms, it costs next to nothing to store a segment again.
const TRIVIAL_TERMS: u64 = 4000;

/// Of layers in descending order of size, the first of those that are to become one. It is their number if none are.
pub(super) fn first_to_merge(layers: &[Relation], folds: bool, thresholds: Thresholds) -> usize {
    let is_outgrown = |place: &usize| {
        let smaller: u64 = layers[place + 1..].iter().map(|layer| layer.statistics.rows).sum();
        let terms = layers[*place].statistics.rows;
        let ratio = match place {
            0 if folds && terms > LONG_TERMS => FOLDED_RATIO,
            0 => LAYER_RATIO,
            _ => 1,
        };
        terms <= thresholds.shrink(TRIVIAL_TERMS).max(ratio * smaller)
    };
    (0..layers.len().saturating_sub(1)).find(is_outgrown).unwrap_or(layers.len())
}

/// Whether terms with these masks are better kept as they are than stored again.
pub(super) fn may_stay_masked(terms: &Relation, thresholds: Thresholds) -> bool {
    let keys = |file: &File| file.masks.iter().map(|mask| mask.keys().count()).sum::<usize>();
    let masked_rows: u64 = terms.files().iter().map(|file| file.masked_rows).sum();
    !is_trivial(terms, thresholds)
        && masked_rows * thresholds.shrink(MASKED_ONE_IN) <= terms.statistics.rows
        && terms.files().iter().all(|file| file.masks.len() <= MASKS_A_FILE_MAX)
        && terms.files().iter().map(keys).sum::<usize>() <= MASKED_KEYS_MAX
}

/// Whether all these terms had better be one layer, whatever happens to them next.
pub(super) fn is_trivial(terms: &Relation, thresholds: Thresholds) -> bool {
    terms.statistics.rows <= thresholds.shrink(TRIVIAL_TERMS)
}
