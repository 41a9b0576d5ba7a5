//! The shape of plan in which rows are added up at many points at once.

use exact::{Aggregate, Column};

use crate::{JoinKind, Plan, Source};

/// No user's table can have this name.
const POINTS: &str = "whatif.points";

/// An aggregate, over operators that work row by row, over each of some terms with each of the [points](Source::points).
pub struct Pairing<'a> {
    pub keys: &'a [Column],
    pub aggregates: &'a [(Column, Aggregate)],
    /// The lowest first.
    pub steps: Vec<&'a Plan>,
    pub terms: &'a Plan,
    pub points: &'a Plan,
}

impl Source {
    /// A few rows, at each of which the rest of a plan is wanted.
    pub fn points() -> Source {
        Source::Named(POINTS.into())
    }
}

impl Pairing<'_> {
    pub fn of(plan: &Plan) -> Option<Pairing<'_>> {
        let Plan::Aggregate { input, keys, aggregates, .. } = plan else { return None };
        let (mut below, mut steps) = (&**input, vec![]);
        while let Plan::Extend { input, .. } | Plan::Filter { input, .. } | Plan::Keep { input, .. } = below {
            steps.insert(0, std::mem::replace(&mut below, input));
        }
        let Plan::Join { kind: JoinKind::Inner, left: terms, right: points, on } = below else { return None };
        let has_points = matches!(&**points, Plan::Scan { source: Source::Named(name), .. } if name == POINTS);
        (has_points && on.is_empty()).then_some(Pairing { keys, aggregates, steps, terms, points })
    }
}
