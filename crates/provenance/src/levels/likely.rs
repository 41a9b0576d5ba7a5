//! The levels that first scenarios are likeliest to lack.
//!
//! Most scenarios are one statement, which sets one column of a small table or picks rows of a large one by one column. A class
//! that is too wide for a committed level often has a small one for each of those.

use language::{Action, Declaration};

use super::Polynomials;
use crate::classes::Line;
use crate::footprint::{Access, Footprint};
use crate::sink::CostContext;

/// A first scenario that reads fewer terms is quick enough.
const TERMS_MIN: u64 = 1_000_000;
const SMALL_TABLE_ROWS: u64 = 100_000;
const LEVELS_MAX: usize = 12;

impl Polynomials {
    /// The footprints of such statements, where only a long level serves them.
    pub fn likely_footprints(&self, declaration: &Declaration, context: CostContext) -> Vec<Footprint> {
        let (mut of_small, mut of_large) = (vec![], vec![]);
        for line in self.levels[0].live.classes.iter().filter(|line| !line.is_combination(declaration)) {
            let Line::Edit(class) = *line else { continue };
            let declared = &declaration.classes[class];
            let footprint = |sets: Option<usize>, reads: Vec<usize>| {
                let mut footprint = Footprint::default();
                footprint.add_edit(class, Vec::from_iter(sets), reads);
                footprint
            };
            let readable = Vec::from_iter(declared.readable());
            let rows_behind =
                |position: &usize| Some(self.estimate_of(Access::Reads { class, position: *position })?.origin?.rows);
            let is_small = readable.iter().filter_map(rows_behind).all(|rows| rows <= SMALL_TABLE_ROWS);
            match declared.action {
                Action::Update(_) if is_small => {
                    of_small.extend(declared.settable().into_iter().map(|set| footprint(Some(set), readable.clone())));
                }
                Action::Delete if is_small => of_small.push(footprint(None, readable)),
                Action::Delete => of_large.extend(readable.into_iter().map(|read| footprint(None, vec![read]))),
                _ => {}
            }
        }
        let is_slow = |own: &Footprint| {
            self.might_gain(own, context) && self.terms_serving(own) >= context.thresholds.shrink(TERMS_MIN)
        };
        of_small.into_iter().chain(of_large).filter(is_slow).take(LEVELS_MAX).collect()
    }
}
