//! The queries that `WITH` names. Each is bound once, and every use of it is a copy.
//!
//! PostgreSQL computes one that it *materialises* once and by itself. So its copies must all give the same rows
//! ([`crate::build::repeatable`]), and no condition from outside may fail on a row that it drops ([`crate::build::fence`]).
//! What can fail in it is computed for all its rows, by a [side check](algebra::Plan::with_side_checks).

use std::ops::ControlFlow;

use exact::{Code, Column, Error, Result};
use sqlparser::ast;

use super::Binder;
use super::order::Consumer;
use super::query::{BoundQuery, rename};
use super::recursive::{Itself, LastRound, in_order_of_use};
use crate::build::PlanBuilder;
use crate::build::repeatable::unsteady_columns;
use crate::syntax::start;

/// The `WITH` queries in sight, the outermost first.
#[derive(Default)]
pub(super) struct Ctes(Vec<Cte>);

struct Cte {
    name: String,
    position: u32,
    rows: BoundQuery,
    /// Present while it is being bound, under `WITH RECURSIVE`. It has no rows until then.
    itself: Option<Itself>,
    reads_itself: bool,
    /// What it says about `MATERIALIZED`, if anything.
    materialized: Option<bool>,
    uses: Vec<Use>,
}

/// One copy.
struct Use {
    outputs: Vec<Column>,
    /// Marks its top in the plan.
    mark: Column,
    /// Those of its columns that another copy might compute otherwise.
    unsteady: Vec<Column>,
}

impl Ctes {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    /// Brings into sight the name of a query that has yet to be bound.
    pub(super) fn define(&mut self, name: &str, itself: Itself) {
        let rows = BoundQuery { plan: algebra::Plan::unit(), outputs: vec![] };
        self.0.push(Cte {
            name: name.to_owned(),
            position: 0,
            rows,
            itself: Some(itself),
            reads_itself: false,
            materialized: None,
            uses: vec![],
        });
    }

    pub(super) fn redefine(&mut self, place: usize, itself: Itself) {
        self.0[place].itself = Some(itself);
    }

    /// Those whose recursive terms are being bound, with their names.
    pub(super) fn last_rounds(&self) -> impl Iterator<Item = (&str, &LastRound)> {
        self.0.iter().filter_map(|cte| {
            if let Some(Itself::LastRound(last)) = &cte.itself { Some((&*cte.name, last)) } else { None }
        })
    }

    /// Puts all but the first `len` out of sight. Only now is it known which of them PostgreSQL would materialise, and
    /// so would not pull up.
    pub(super) fn truncate(&mut self, len: usize, builder: &mut PlanBuilder) {
        for cte in self.0.drain(len..).filter(|cte| cte.materialized.unwrap_or(cte.uses.len() > 1)) {
            for Use { outputs, mark, unsteady } in &cte.uses {
                outputs.iter().for_each(|column| _ = builder.pullable.remove(column));
                builder.fences.insert(*mark, cte.materialized.is_some());
                builder.computed_twice.extend(unsteady.iter().filter(|_| cte.uses.len() > 1));
            }
        }
    }
}

impl Binder<'_> {
    /// A copy of the query of this name, if there is one.
    pub(super) fn cte(&mut self, name: &str) -> Result<Option<BoundQuery>> {
        let Some(place) = self.ctes.0.iter().rposition(|known| known.name == name) else { return Ok(None) };
        let cte = &mut self.ctes.0[place];
        if let Some(itself) = cte.itself.clone() {
            return self.read_itself(name, place, itself).map(Some);
        }
        let mut copy = self.builder.copy_plan(&cte.rows.plan)?;
        self.switches.note_with_query(cte.position, &cte.rows.plan, &copy);
        let (outputs, unsteady) = (copy.columns(), unsteady_columns(&copy));
        for (column, original) in outputs.iter().zip(&cte.rows.outputs) {
            self.declarations.set(*column, self.declarations.of(&original.column.into()));
            self.folded_cases.iter_mut().for_each(|folded| folded.copy(original.column, *column));
            self.declarations.set_text_type(*column, self.declarations.text_type(&original.column.into()));
        }
        let mark = self.builder.compute(&mut copy, true.into());
        // A recursion is materialised however often it is used.
        if !cte.reads_itself {
            self.builder.marks.insert(mark, mark);
        }
        self.builder.note_whole(&copy, mark, outputs.clone());
        let copy = copy.keep(outputs.clone());
        cte.uses.push(Use { outputs, mark, unsteady });
        let copy = BoundQuery::named(copy, cte.rows.outputs.iter().map(|output| output.name.clone()));
        Ok(Some(copy.with_former_names(cte.rows.former_names())))
    }

    /// Brings the queries of a `WITH` into sight. It is that of `query`.
    pub(super) fn with(&mut self, with: &ast::With, query: &ast::Query) -> Result<()> {
        for cte in with.cte_tables.iter().filter(|_| with.recursive) {
            self.ctes.define(
                &cte.alias.name.value,
                Itself::Refused(Error::unsupported("mutual recursion between WITH items")),
            );
        }
        let first = self.ctes.0.len();
        for cte in in_order_of_use(with) {
            let name = &cte.alias.name;
            if self.ctes.0[first..].iter().any(|known| known.name == name.value) {
                let message = format!("WITH query name \"{}\" specified more than once", name.value);
                return Err(Error::new(Code::new(b"42712"), message).at(start(name.span)));
            }
            self.count_relation()?;
            let position = start(name.span);
            let (mut rows, reads_itself) = self.in_with_query(position, |binder| match with.recursive {
                true => binder.recursive_query(cte),
                false => Ok((binder.rows(&cte.query, Consumer::Query)?, false)),
            })?;
            rename(rows.outputs.iter_mut().map(|output| &mut output.name), &cte.alias)?;
            let materialized = cte.materialized.map(|said| said == ast::CteAsMaterialized::Materialized);
            let columns = rows.plan.columns();
            if self.builder.recipes_of(columns.iter().copied()).next().is_some()
                && materialized.unwrap_or_else(|| is_named_twice(name, query))
            {
                self.builder.forget_recipes(&columns);
            }
            self.ctes.0.push(Cte {
                name: name.value.clone(),
                position,
                rows,
                itself: None,
                reads_itself,
                materialized,
                uses: Vec::new(),
            });
        }
        Ok(())
    }
}

fn is_named_twice(name: &ast::Ident, query: &ast::Query) -> bool {
    let mut uses = 0;
    let found = ast::visit_relations(query, |relation| {
        uses +=
            usize::from(matches!(&relation.0[..], [only] if only.as_ident().is_some_and(|it| it.value == name.value)));
        if uses > 1 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    found.is_break()
}
