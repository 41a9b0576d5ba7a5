//! All of a capture's tables of terms, as views that read the tables and each other. Each is `Source::Terms` of its place among the
//! capture's relations.

use std::collections::BTreeMap;
use std::sync::Arc;

use algebra::{Plan, Source};
use exact::Result;
use language::Declaration;
use provenance::{Premise, Registry};
use tables::{Format, Relation};

use crate::stored::Capture;

/// The part of a capture whose tables of terms begin at the place `first`.
pub(super) struct Part<'a> {
    pub first: usize,
    pub registry: &'a mut Registry,
    pub premises: Vec<Premise>,
    declaration: Declaration,
}

pub(super) fn parts(capture: &mut Capture) -> Vec<Part<'_>> {
    let Capture { polynomials, variables, why_not, declaration, .. } = capture;
    let relaxed = why_not.iter_mut().flat_map(|why_not| [&mut why_not.scenarios, &mut why_not.baseline]).flatten();
    let relaxed = relaxed.map(|kept| (&mut kept.polynomials, kept.relaxations.declare(declaration)));
    let all = [(polynomials, declaration.clone())].into_iter().chain(relaxed).map(|(own, declaration)| Part {
        first: own.first,
        premises: own.content.premises().cloned().collect(),
        registry: own.content.as_mut(),
        declaration,
    });
    let (first, registry) = (variables.first, variables.content.as_mut());
    all.chain([Part { first, registry, premises: vec![], declaration: declaration.clone() }]).collect()
}

/// By place. One that only borrows a table's files is a scan of that table, which the others read in its stead.
pub(super) fn definitions(capture: &mut Capture, relations: &[Arc<Relation>]) -> Result<BTreeMap<usize, Plan>> {
    let mut definitions = BTreeMap::<usize, Plan>::new();
    for Part { first, registry, declaration, .. } in parts(capture) {
        for (place, mut query) in (first..).zip(registry.baseline_queries(&declaration)?) {
            query.walk_mut(&mut |operator| {
                if let Plan::Scan { source, .. } = operator
                    && let Source::Terms(id) = *source
                {
                    let read = first + id as usize;
                    *source = if is_borrowed(&relations[read]) { lender(&definitions[&read]) } else { view(read) };
                }
            });
            definitions.insert(place, query);
        }
    }
    definitions.extend(capture.basis.iter().flat_map(|basis| basis.definitions.clone()));
    Ok(definitions)
}

pub(super) fn view(place: usize) -> Source {
    Source::Terms(place as u32)
}

pub(super) fn is_borrowed(relation: &Relation) -> bool {
    relation.format != Format::Terms
}

pub(super) fn lender(definition: &Plan) -> Source {
    definition.sources().pop_first().expect("it scans a table")
}

/// A table's files that are only borrowed count for nothing.
pub(super) fn bytes_of_terms<'a>(relations: impl IntoIterator<Item = &'a Arc<Relation>>) -> u64 {
    Relation::bytes_of(relations.into_iter().filter(|relation| !is_borrowed(relation)))
}
