//! Spelling out the order in which we take tied rows, so that PostgreSQL takes the same ones.

use sqlparser::ast::{self, Expr, SetExpr};

use super::TieBreakers;
use super::editor::{Editor, noted};
use crate::bind::naming::tail_position;
use crate::bind::peers::case_when;
use crate::syntax::start;
use crate::{Name, parse};

impl<'a> Editor<'a> {
    /// Completes the `ORDER BY` of a query and of its branches, where ties can show. Its limit may be `dropped`.
    pub(super) fn order_query(&self, query: &mut ast::Query, is_dropped: bool) {
        self.order_branches(&mut query.body);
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
        let places = (0..width).filter(|place| at.is_none_or(|at| !notes.literals.contains(&(at, *place))));
        let numbers = places.map(|place| Expr::value(ast::Value::Number((place + 1).to_string(), false)));
        let inherited = noted(&notes.numbered_picks, at).into_iter().flatten();
        let inherited = inherited.map(|number| Expr::Identifier(ast::Ident::new(number)));
        for expr in picked_by.into_iter().chain(inherited).chain(numbers) {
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
