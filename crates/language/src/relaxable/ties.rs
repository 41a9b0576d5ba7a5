//! Spelling out the order in which we take tied rows, so that PostgreSQL takes the same ones.

use sqlparser::ast::{self, Expr, SetExpr};

use super::TieBreakers;
use super::editor::{Editor, noted};
use crate::bind::naming::{query_position, tail_position};
use crate::bind::peers::{case_when, directed};
use crate::syntax::start;
use crate::{Name, parse};

impl<'a> Editor<'a> {
    /// Completes the `ORDER BY` of a query and of its branches, where ties can show. Its limit may be `dropped`.
    pub(super) fn order_query(&self, query: &mut ast::Query, is_dropped: bool) {
        self.order_branches(&mut query.body);
        for cte in query.with.iter_mut().flat_map(|with| &mut with.cte_tables) {
            if let Some(keys) = noted(&self.wording.notes.sorted_rounds, Some(start(cte.alias.name.span))) {
                self.order_rounds(&mut cte.query.body, keys);
            }
        }
        // Without its limit, the order matters only to `DISTINCT ON` and to a query further out.
        let picks_rows =
            query.body.as_select().is_some_and(|select| matches!(select.distinct, Some(ast::Distinct::On(_))));
        let width =
            noted(&self.wording.widths, tail_position(query)).filter(|_| !is_dropped || picks_rows || self.depth > 0);
        if let Some(width) = width.or(noted(&self.wording.notes.unordered_picks, select_position(&query.body))) {
            self.break_ties(query, *width);
        }
    }

    /// Gives each branch of a set operation its order, if it picks rows or a limit further out cuts through them.
    fn order_branches(&self, body: &mut SetExpr) {
        let SetExpr::SetOperation { left, right, .. } = body else { return };
        for branch in [&mut **left, &mut **right] {
            self.order_branches(branch);
            let at = select_position(branch);
            if let Some(width) = noted(&self.wording.widths, at).or(noted(&self.wording.notes.unordered_picks, at)) {
                let mut sorted = parse::query("SELECT *").expect("it is a query");
                std::mem::swap(&mut *sorted.body, branch);
                self.break_ties(&mut sorted, *width);
                *branch = SetExpr::Query(sorted.into());
            }
        }
    }

    /// Sorts the seed and the step of a recursion by these of their columns.
    fn order_rounds(&self, body: &mut SetExpr, keys: &[algebra::SortKey]) {
        let (left, right) = match body {
            SetExpr::Query(inner) => return self.order_rounds(&mut inner.body, keys),
            SetExpr::SetOperation { left, right, .. } => (left, right),
            _ => return,
        };
        for branch in [&mut **left, &mut **right] {
            let mut own = &mut *branch;
            while matches!(own, SetExpr::Query(inner) if inner.with.is_none() && tail_position(inner).is_none()) {
                let SetExpr::Query(inner) = own else { unreachable!("it has been matched") };
                own = &mut inner.body;
            }
            let at = select_position(own);
            let is_literal =
                |place: u32| at.is_some_and(|at| self.wording.notes.literals.contains(&(at, place as usize)));
            let items = keys.iter().filter(|key| !is_literal(key.column.id));
            let items = Vec::from_iter(items.map(|key| directed(number(key.column.id as usize), key)));
            if !items.is_empty() && !matches!(own, SetExpr::Query(inner) if inner.order_by.is_some()) {
                let mut sorted = parse::query("SELECT *").expect("it is a query");
                std::mem::swap(&mut *sorted.body, own);
                sorted.order_by = Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(items), interpolate: None });
                *own = SetExpr::Query(sorted.into());
            }
        }
    }

    /// Sorts the members of an `ARRAY(SELECT …)` whose query has no order.
    pub(super) fn order_array(&self, call: &mut ast::Function) {
        let ast::FunctionArguments::Subquery(query) = &mut call.args else { return };
        match noted(&self.wording.notes.unordered_arrays, query_position(query)) {
            Some(true) => {
                let text = "SELECT member FROM (SELECT) AS members (member) ORDER BY CAST(member AS text)";
                let mut sorted = parse::query(text).expect("it is a query");
                let SetExpr::Select(select) = &mut *sorted.body else { unreachable!("it is a SELECT") };
                let ast::TableFactor::Derived { subquery, .. } = &mut select.from[0].relation else {
                    unreachable!("it is a subquery")
                };
                std::mem::swap(subquery, query);
                **query = sorted;
            }
            Some(false) => self.break_ties(query, 1),
            None => {}
        }
    }

    /// Has a query sorted by its first `width` columns, after its own keys.
    fn break_ties(&self, query: &mut ast::Query, width: usize) {
        let mut keys = match query.order_by.take() {
            Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(keys), .. }) => keys,
            _ => Vec::new(),
        };
        let (notes, at) = (&self.wording.notes, select_position(&query.body));
        let picked_by = match query.body.as_select().and_then(|select| select.distinct.as_ref()) {
            Some(ast::Distinct::On(on)) if noted(&notes.unordered_picks, at).is_some() => on.clone(),
            _ => Vec::new(),
        };
        let is_typed = |place: &usize| at.is_none_or(|at| !notes.literals.contains(&(at, *place)));
        let outputs = |places: Vec<usize>| places.into_iter().filter(is_typed).map(number);
        let named = |number: &String| Expr::Identifier(ast::Ident::new(number));
        let ties: Vec<_> = match noted(&notes.sorted_runs, at) {
            Some((places, numbers)) => outputs(places.clone()).chain(numbers.iter().map(named)).collect(),
            None => {
                let inherited = noted(&notes.numbered_picks, at).into_iter().flatten().map(named);
                picked_by.into_iter().chain(inherited).chain(outputs((0..width).collect())).collect()
            }
        };
        for expr in ties {
            if !keys.iter().any(|key| key.expr == expr) {
                keys.push(ast::OrderByExpr { expr, options: ast::OrderByOptions::default(), with_fill: None });
            }
        }
        query.order_by =
            (!keys.is_empty()).then_some(ast::OrderBy { kind: ast::OrderByKind::Expressions(keys), interpolate: None });
    }

    pub(super) fn tie_breakers(&self, call: &ast::Function) -> Option<&'a TieBreakers> {
        let position = Name::of_relation(&call.name).position;
        self.wording.notes.tie_breakers.iter().find(|noted| noted.position == position)
    }

    /// Gives a window function or a `string_agg` its tie breakers.
    pub(super) fn order_call(&mut self, expr: &mut Expr) {
        let Expr::Function(call) = expr else { return };
        let Some(TieBreakers { position, keys, over, needs_peers, .. }) = self.tie_breakers(call) else { return };
        if self.ordered.contains(position) {
            return;
        }
        self.ordered.push(*position);
        let Some(mut longer) = over.clone() else { return sort_arguments(call, keys) };
        longer.order_by.extend(keys.iter().cloned());
        if !needs_peers {
            call.over = Some(ast::WindowType::WindowSpec(longer));
            return;
        }
        // Windows of which one has the other's keys and more are sorted for once, here and in PostgreSQL. So a second
        // one puts the peers in order, and they stay peers for the first.
        let no_arguments =
            ast::FunctionArgumentList { duplicate_treatment: None, args: Vec::new(), clauses: Vec::new() };
        let sorting = ast::WindowSpec { window_name: None, window_frame: None, ..longer };
        let number = ast::Function {
            name: vec![ast::Ident::new("row_number")].into(),
            args: ast::FunctionArguments::List(no_arguments),
            filter: None,
            over: Some(ast::WindowType::WindowSpec(sorting)),
            ..call.clone()
        };
        let always = Expr::IsNotNull(Box::new(Expr::Function(number)));
        *expr = case_when(always, expr.clone());
    }

    /// A copy of the call elsewhere needs its tie breakers too.
    pub(super) fn leave_call(&mut self, expr: &Expr) {
        if let Expr::Function(call) = expr {
            self.ordered.retain(|position| *position != Name::of_relation(&call.name).position);
        }
    }
}

/// The sort key that names the output column at this place.
fn number(place: usize) -> Expr {
    Expr::value(ast::Value::Number((place + 1).to_string(), false))
}

fn select_position(body: &SetExpr) -> Option<u32> {
    body.as_select().map(|select| start(select.select_token.0.span))
}

/// Adds to an aggregate's `ORDER BY`.
fn sort_arguments(call: &mut ast::Function, keys: &[ast::OrderByExpr]) {
    let ast::FunctionArguments::List(list) = &mut call.args else { return };
    match &mut list.clauses[..] {
        [ast::FunctionArgumentClause::OrderBy(own)] => own.extend_from_slice(keys),
        _ => list.clauses.push(ast::FunctionArgumentClause::OrderBy(keys.to_vec())),
    }
}
