//! Cutting a residual once more, for a statement that will evaluate it under many values of a few parameters.
//!
//! All that those parameters do not touch, the scenario and the statement's own conditions included, is done once. What
//! comes of it are the terms of one more level, which lives only as long as the statement.

use algebra::{Fresh, Plan, Source, Thresholds, optimize};
use exact::Result;
use language::Declaration;

use crate::classes::Classes;
use crate::levels::Polynomials;
use crate::split::Cut;

pub struct Specialised {
    /// Ordinary plans over stored terms, each with the number by which the residual reads its rows as terms.
    pub terms: Vec<(u32, Plan)>,
    pub residual: Plan,
}

impl Polynomials {
    /// A level's plan, with no scenario filled in.
    pub fn residual(&self, level: usize) -> &Plan {
        &self.levels[level].residual
    }

    /// As [`Polynomials::specialise`], but the term queries stand in the residual, where their rows are read.
    pub(crate) fn specialise_in_place(
        &self,
        plan: Plan,
        declaration: &Declaration,
        open: &Classes,
        thresholds: Thresholds,
    ) -> Result<Plan> {
        let mut registry = self.registry.clone();
        let residual = Cut::new(declaration, open, thresholds).split(plan, &mut registry)?;
        let mut plan = optimize(residual, &registry.sources)?;
        let mut fresh = Fresh::after([&plan]);
        // A term query may read the terms of earlier ones.
        for id in (self.registry.len()..registry.len()).rev() {
            plan.walk_mut(&mut |node| match node {
                Plan::Scan { source, columns } if *source == Source::Terms(id) => {
                    *node = registry.defined(id, columns, &mut fresh)
                }
                _ => {}
            });
        }
        Ok(plan)
    }

    /// Cuts a plan over stored terms, in which only the `open` parameters have yet to be filled in.
    ///
    /// It may raise errors about data that the plan would not, fewer if it is `preserves_errors`, and miss some that it would.
    pub fn specialise(
        &self,
        plan: Plan,
        declaration: &Declaration,
        open: &Classes,
        preserves_errors: bool,
    ) -> Result<Specialised> {
        let mut registry = self.registry.clone();
        let residual =
            Cut { preserves_errors, ..Cut::new(declaration, open, Thresholds::FULL) }.split(plan, &mut registry)?;
        let terms = (self.registry.len()..registry.len()).map(|id| (id, registry.get(id).definition.clone())).collect();
        Ok(Specialised { terms, residual: optimize(residual, &registry.sources)? })
    }
}
