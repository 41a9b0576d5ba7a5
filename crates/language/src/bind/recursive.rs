//! The queries of a `WITH RECURSIVE` that read themselves, and PostgreSQL's rules for where they may.

use std::ops::ControlFlow;

use algebra::{Plan, Source};
use exact::{Code, Column, Error, Expr, Result, Type};
use sqlparser::ast::{self, SetExpr, SetOperator, SetQuantifier};

use super::Binder;
use super::character::TextType;
use super::declared::Declared;
use super::nested::check_comparable;
use super::order::Consumer;
use super::query::{BoundQuery, rename};
use super::scope::Scope;
use super::typing::{Operand, common_type};
use crate::syntax::start;

const INVALID_RECURSION: Code = Code::new(b"42P19");

/// What a query's name means while it is being bound.
#[derive(Clone)]
pub(super) enum Itself {
    /// It may not be read here.
    Refused(Error),
    LastRound(LastRound),
}

#[derive(Clone)]
pub(super) struct LastRound {
    source: Source,
    /// Each with the column of the seed that it is declared like.
    columns: Vec<(String, Type, Column)>,
    /// How many subqueries in expressions lie around the recursive term.
    depth: usize,
    /// The columns of its one use, once there is one.
    used: Option<Vec<Column>>,
}

fn misplaced(name: &str, place: &str) -> Error {
    Error::new(INVALID_RECURSION, format!("recursive reference to query \"{name}\" must not appear {place}"))
}

fn is_named_in(name: &ast::Ident, query: &ast::Query) -> bool {
    let is_it = |relation: &ast::ObjectName| matches!(&relation.0[..], [only] if only.as_ident().is_some_and(|it| it.value == name.value));
    ast::visit_relations(
        query,
        |relation| if is_it(relation) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) },
    )
    .is_break()
}

/// The queries, each after those that it names, as far as that can be.
pub(super) fn in_order_of_use(with: &ast::With) -> Vec<&ast::Cte> {
    let (mut waiting, mut order) = (Vec::from_iter(&with.cte_tables), vec![]);
    while !waiting.is_empty() {
        let waits = |cte: &ast::Cte| {
            waiting.iter().any(|other| !std::ptr::eq(*other, cte) && is_named_in(&other.alias.name, &cte.query))
        };
        let next = if with.recursive { waiting.iter().position(|cte| !waits(cte)).unwrap_or(0) } else { 0 };
        order.push(waiting.remove(next));
    }
    order
}

impl Binder<'_> {
    /// The rows of a query of a `WITH RECURSIVE`, and whether it reads itself.
    pub(super) fn recursive_query(&mut self, cte: &ast::Cte) -> Result<(BoundQuery, bool)> {
        let (name, mut query) = (&cte.alias.name.value, &*cte.query);
        while let (SetExpr::Query(inner), None, None, None) =
            (&*query.body, &query.with, &query.order_by, &query.limit_clause)
        {
            query = inner;
        }
        let refusal = match &*query.body {
            SetExpr::SetOperation { op: SetOperator::Union, .. } if query.order_by.is_some() => {
                Error::unsupported("ORDER BY in a recursive query")
            }
            SetExpr::SetOperation { op: SetOperator::Union, .. }
                if query.limit_clause.is_some() || query.fetch.is_some() || !query.locks.is_empty() =>
            {
                Error::unsupported("OFFSET, LIMIT or FOR in a recursive query")
            }
            SetExpr::SetOperation {
                op: SetOperator::Union,
                left,
                right,
                set_quantifier: quantifier @ (SetQuantifier::All | SetQuantifier::None | SetQuantifier::Distinct),
            } if is_named_in(&cte.alias.name, query) => {
                let in_sight = self.ctes.len();
                self.ctes.define(name, Itself::Refused(misplaced(name, "within a subquery")));
                query.with.iter().try_for_each(|with| self.with(with, query))?;
                let rows =
                    self.without_marks(|binder| binder.seed_and_step(cte, in_sight, [left, right], *quantifier))?;
                self.ctes.truncate(in_sight, &mut self.builder);
                return Ok(rows);
            }
            _ => {
                let form = "does not have the form non-recursive-term UNION [ALL] recursive-term";
                Error::new(INVALID_RECURSION, format!("recursive query \"{name}\" {form}"))
            }
        };
        let in_sight = self.ctes.len();
        self.ctes.define(name, Itself::Refused(refusal));
        let rows = self.rows(&cte.query, Consumer::Query)?;
        self.ctes.truncate(in_sight, &mut self.builder);
        Ok((rows, false))
    }

    /// The query's own name has this `place` among those in sight.
    fn seed_and_step(
        &mut self,
        cte: &ast::Cte,
        place: usize,
        [seed, step]: [&SetExpr; 2],
        quantifier: SetQuantifier,
    ) -> Result<(BoundQuery, bool)> {
        let name = &cte.alias.name.value;
        self.ctes.redefine(place, Itself::Refused(misplaced(name, "within its non-recursive term")));
        let mut seed = self.body(seed)?;
        rename(seed.outputs.iter_mut().map(|output| &mut output.name), &cte.alias)?;
        // The step may give any number of places, unless a limit is declared.
        let ty = |column: Column| match self.declared(column) {
            Some(declared) if column.ty.is_numeric() => declared.ty,
            _ if column.ty.is_numeric() => Type::Numeric,
            _ => column.ty,
        };
        let columns = Vec::from_iter(seed.outputs.iter().map(|it| (it.name.clone(), ty(it.column), it.column)));
        let former_names = seed.former_names();
        let source = Source::Round(u32::MAX - self.builder.column(Type::Bool).id);
        let last =
            LastRound { source: source.clone(), columns: columns.clone(), depth: self.subquery_depth, used: None };
        self.ctes.redefine(place, Itself::LastRound(last));
        let step = self.in_step(|binder| binder.body(step))?;
        if !step.plan.sources().contains(&source) {
            return Ok((self.set_operation(seed, (SetOperator::Union, None), quantifier, step)?, false));
        } else if step.outputs.len() != columns.len() {
            return Err(Error::new(Code::SYNTAX, "each UNION query must have the same number of columns"));
        }

        let (mut starts, mut nexts) = (vec![], vec![]);
        for (number, ((_, ty, first), next)) in columns.iter().zip(step.outputs).enumerate() {
            let declared = Declared::common([self.declared(*first), self.declared(next.column)]);
            let next = next.untyped.map_or(Operand::Typed(next.column.into()), Operand::Untyped);
            let overall = common_type([*ty].into_iter().chain(next.ty()), "UNION")?;
            if overall.oid_and_size() != ty.oid_and_size() || declared != self.declared(*first) {
                let named = |ty: Type, declared: Option<Declared>| match declared {
                    Some(Declared { max_chars: Some(chars), .. }) => format!("character varying({chars})"),
                    Some(Declared { ty: Type::Decimal { precision: Some(precision), scale }, .. }) => {
                        format!("numeric({precision},{scale})")
                    }
                    _ => ty.name().to_owned(),
                };
                let (own, overall) = (named(*ty, self.declared(*first)), named(overall, declared));
                let message = format!(
                    "recursive query \"{name}\" column {} has type {own} in non-recursive term but type {overall} overall",
                    number + 1
                );
                let hint = "Cast the output of the non-recursive term to the correct type.";
                return Err(Error::new(Code::new(b"42804"), message).with_hint(hint).at(start(cte.alias.name.span)));
            }
            if quantifier != SetQuantifier::All {
                check_comparable(*ty)?;
            }
            starts.push(Expr::from(*first).cast(*ty)?);
            let next = self.typing.typed(next, *ty)?;
            nexts.push(self.typing.dates.cast(next, *ty)?);
        }
        let [seed, step] = [(seed.plan, starts), (step.plan, nexts)].map(|(mut plan, values)| {
            let columns = self.builder.materialize(&mut plan, values);
            plan.keep(columns)
        });
        let plan = self.builder.recursion(seed, step, &source, quantifier != SetQuantifier::All)?;
        if let Some(notes) = self.switches.notes() {
            notes.recursions.extend(plan.columns().first().map(|first| (start(cte.alias.name.span), *first)));
        }
        plan.columns().into_iter().zip(&columns).for_each(|(column, (_, _, first))| self.declare_like(column, *first));
        Ok((BoundQuery::named(plan, columns.into_iter().map(|(name, ..)| name)).with_former_names(former_names), true))
    }

    fn declare_like(&mut self, column: Column, model: Column) {
        self.declarations.set(column, self.declared(model));
        let text_type = self.declarations.text_type(&model.into());
        self.declarations
            .set_text_type(column, if text_type == TextType::Untyped { TextType::Text } else { text_type });
    }

    /// What the name of a query that is being bound gives, at this place among those in sight.
    pub(super) fn read_itself(&mut self, name: &str, place: usize, itself: Itself) -> Result<BoundQuery> {
        let mut last = match itself {
            Itself::Refused(error) => return Err(error),
            Itself::LastRound(LastRound { depth, .. }) if depth != self.subquery_depth => {
                return Err(misplaced(name, "within a subquery"));
            }
            Itself::LastRound(LastRound { used: Some(_), .. }) => return Err(misplaced(name, "more than once")),
            Itself::LastRound(last) => last,
        };
        let columns = Vec::from_iter(last.columns.iter().map(|(_, ty, _)| self.builder.column(*ty)));
        columns.iter().zip(&last.columns).for_each(|(column, (_, _, first))| self.declare_like(*column, *first));
        self.switches.note_last_round(&columns);
        let scan = Plan::Scan { source: last.source.clone(), columns: columns.iter().copied().enumerate().collect() };
        let rows = BoundQuery::named(scan, last.columns.iter().map(|(name, ..)| name.clone()));
        last.used = Some(columns);
        self.ctes.redefine(place, Itself::LastRound(last));
        Ok(rows)
    }

    /// Refuses rows that are made from a recursive query's last round, since they stand in such a `place`.
    pub(super) fn check_is_not_recursive(&self, rows: &Plan, place: &str) -> Result<()> {
        let mut open = self.ctes.last_rounds();
        open.find(|(_, last)| rows.sources().contains(&last.source))
            .map_or(Ok(()), |(name, _)| Err(misplaced(name, place)))
    }

    /// Refuses the aggregates of a `SELECT` that has these items in its `FROM`, if one is a last round.
    pub(super) fn check_aggregates_over(&self, scope: &Scope) -> Result<()> {
        let is_in_scope = |last: &LastRound| last.used.iter().flatten().any(|column| scope.name_of(*column).is_some());
        match self.ctes.last_rounds().any(|(_, last)| is_in_scope(last) && !self.subquery_outputs_any(last)) {
            true => Err(Error::new(
                INVALID_RECURSION,
                "aggregate functions are not allowed in a recursive query's recursive term",
            )),
            false => Ok(()),
        }
    }

    fn subquery_outputs_any(&self, last: &LastRound) -> bool {
        last.used.iter().flatten().any(|column| self.subquery_outputs.contains(column))
    }
}
