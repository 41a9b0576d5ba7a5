//! A capture's query with a switch on each operator that `WHY NOT` may relax, and the SQL for a setting of them.

use std::convert::Infallible;
use std::ops::ControlFlow;

use algebra::Plan;
use exact::{Result, Type, Value};
use serde::{Deserialize, Serialize};
use sqlparser::ast::{
    self, BinaryOperator, Expr, JoinConstraint, JoinOperator, SetExpr, TableFactor, VisitMut, VisitorMut,
};

use crate::bind::naming::{limit_position, operands_of, position, source_position, tail_position};
use crate::syntax::start;
use crate::{Parameter, parse};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relaxable {
    /// Has the query's columns. Each operator has a boolean parameter, after the declared ones and in the operators'
    /// order, that relaxes it. A conjunct `p` is there as `$switch OR p`, and a join as a left join under a filter of
    /// that form.
    pub plan: Plan,
    pub operators: Vec<Operator>,
    pub source: Wording,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Operator {
    pub name: String,
    pub kind: OperatorKind,
    /// What it compares with constants, or the key that a join looks up.
    pub subject: Option<String>,
    /// Where it is in the query: at the conjunct, the joined table or the count.
    pub position: u32,
    /// Where a join's key equalities are.
    pub(crate) keys: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum OperatorKind {
    Where,
    Having,
    Join,
    Limit,
}

/// The query as written, and what binding it has shown that relaxed SQL needs. Positions are in `text`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wording {
    pub(crate) text: String,
    /// A literal for each of `$1`, `$2`, ….
    pub(crate) arguments: Vec<String>,
    /// What `now()` stands for, in microseconds since 1970.
    pub(crate) now: Option<i64>,
    /// The number of columns at each `ORDER BY`, limit or branch of a set operation whose ties can show.
    pub(crate) widths: Vec<(u32, usize)>,
    /// The relation that each bare name in an `ON` belongs to.
    pub(crate) qualifiers: Vec<(u32, String)>,
}

impl Wording {
    /// Whether the operator is the `LIMIT` of the query itself.
    pub fn is_outermost(&self, limit: &Operator) -> bool {
        parse::query(&self.text).is_ok_and(|query| limit_position(&query) == Some(limit.position))
    }

    /// The query with these operators relaxed, and with these values for its parameters.
    pub fn relaxed(&self, relaxed: &[&Operator], parameters: &[Parameter], values: &[Value]) -> Result<String> {
        let mut query = parse::query(&self.text)?;
        let ControlFlow::Continue(()) =
            query.visit(&mut Editor { wording: self, relaxed, parameters, values, depth: 0 });
        Ok(query.to_string())
    }
}

/// Text as it has to be written.
pub fn string_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

struct Editor<'a> {
    wording: &'a Wording,
    relaxed: &'a [&'a Operator],
    parameters: &'a [Parameter],
    values: &'a [Value],
    /// How many queries are around the place that is being visited.
    depth: usize,
}

impl VisitorMut for Editor<'_> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Infallible> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        self.depth -= 1;
        self.edit_body(&mut query.body);
        let width = self.wording.widths.iter().find(|(at, _)| Some(*at) == tail_position(query));
        let is_dropped = self.relaxed(&[OperatorKind::Limit], limit_position(query)).is_some();
        if is_dropped {
            (query.limit_clause, query.fetch) = (None, None);
        }
        // Without its limit, the order matters only to `DISTINCT ON` and to a query further out.
        let picks_rows =
            query.body.as_select().is_some_and(|select| matches!(select.distinct, Some(ast::Distinct::On(_))));
        if let Some((_, width)) = width.filter(|_| !is_dropped || picks_rows || self.depth > 0) {
            break_ties(query, *width);
        }
        ControlFlow::Continue(())
    }

    /// A placeholder is printed as it is, which also gets quotes in strings right.
    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        // Two signs would be printed as the start of a comment.
        if let Expr::UnaryOp { expr: operand, .. } = expr
            && matches!(**operand, Expr::UnaryOp { .. })
        {
            **operand = Expr::Nested(Box::new(std::mem::replace(operand, truth())));
        } else if let Expr::Function(ast::Function { over: Some(over), .. }) = expr
            && let ast::WindowType::WindowSpec(spec) = over
            && let Some(text) = parse::with_exclusion_written(spec)
        {
            *over = ast::WindowType::NamedWindow(text);
        } else if let Expr::Function(call) = expr
            && let Some(literal) = self.present(call)
        {
            *expr = Expr::value(ast::Value::Placeholder(literal));
        } else if let Expr::Value(literal) = expr {
            match &literal.value {
                ast::Value::SingleQuotedString(text) => literal.value = ast::Value::Placeholder(string_literal(text)),
                ast::Value::Placeholder(name) => literal.value = ast::Value::Placeholder(self.filled(&name[1..])),
                _ => {}
            }
        }
        ControlFlow::Continue(())
    }
}

impl<'a> Editor<'a> {
    /// For a call that gives the current time, a literal of what it gave when the capture was made.
    fn present(&self, call: &ast::Function) -> Option<String> {
        let ty = crate::bind::type_of_present(call)?;
        Some(Value::Timestamp(self.wording.now?).cast(Type::Timestamptz, ty).ok()?.to_sql(ty))
    }

    fn filled(&self, name: &str) -> String {
        if let Ok(number) = name.parse::<usize>() {
            return self.wording.arguments[number - 1].clone();
        }
        let mut declared = self.parameters.iter().zip(self.values);
        let (parameter, value) = declared.find(|(p, _)| p.name.eq_ignore_ascii_case(name)).expect("it has been bound");
        let literal = value.to_text(parameter.ty).map_or("NULL".to_owned(), |text| match parameter.ty.is_number() {
            true => text,
            false => string_literal(&text),
        });
        format!("CAST({literal} AS {})", parameter.ty.name())
    }

    fn relaxed(&self, kinds: &[OperatorKind], at: Option<u32>) -> Option<&'a Operator> {
        self.relaxed.iter().copied().find(|operator| kinds.contains(&operator.kind) && Some(operator.position) == at)
    }

    fn edit_body(&self, body: &mut SetExpr) {
        match body {
            SetExpr::Select(select) => self.edit_select(select),
            SetExpr::SetOperation { left, right, .. } => {
                self.edit_branch(left);
                self.edit_branch(right);
            }
            _ => {}
        }
    }

    /// Gives a branch the order in which we take its rows, if a limit further out cuts through them.
    fn edit_branch(&self, branch: &mut SetExpr) {
        self.edit_body(branch);
        if let SetExpr::Select(select) = branch
            && let Some((_, width)) =
                self.wording.widths.iter().find(|(at, _)| *at == start(select.select_token.0.span))
        {
            let mut sorted = parse::query("SELECT *").expect("it is a query");
            std::mem::swap(&mut *sorted.body, branch);
            break_ties(&mut sorted, *width);
            *branch = SetExpr::Query(sorted.into());
        }
    }

    fn edit_select(&self, select: &mut ast::Select) {
        for ast::NamedWindowDefinition(_, window) in &mut select.named_window {
            if let ast::NamedWindowExpr::WindowSpec(spec) = window
                && let Some(text) = parse::with_exclusion_written(spec)
            {
                *window = ast::NamedWindowExpr::NamedWindow(text);
            }
        }
        let mut conjuncts = self.remaining(select.selection.as_ref());
        for item in &mut select.from {
            self.edit_joins(item, &mut conjuncts);
        }
        // A comma binds more loosely than a join, so all commas before a relaxed one become joins too.
        let relaxed = |item: &ast::TableWithJoins| self.relaxed(&[OperatorKind::Join], source_position(&item.relation));
        let last = select.from.iter().rposition(|item| relaxed(item).is_some()).unwrap_or(0);
        for item in select.from.drain(1.min(select.from.len())..(last + 1).min(select.from.len())).collect::<Vec<_>>() {
            let join_operator = match relaxed(&item) {
                Some(join) => JoinOperator::Left(on(conjuncts.extract_if(.., |each| is_key(each, join)).collect())),
                None => JoinOperator::CrossJoin(JoinConstraint::None),
            };
            let relation = match item.joins.is_empty() {
                true => item.relation,
                false => TableFactor::NestedJoin { table_with_joins: Box::new(item), alias: None },
            };
            select.from[0].joins.push(ast::Join { relation, global: false, join_operator });
        }
        select.selection = conjunction(conjuncts);
        if select.having.is_some() {
            // Without GROUP BY, a HAVING may be all that makes the query an aggregate.
            let grouped = matches!(&select.group_by, ast::GroupByExpr::Expressions(keys, _) if !keys.is_empty());
            select.having = conjunction(self.remaining(select.having.as_ref())).or_else(|| (!grouped).then(truth));
        }
    }

    /// Adds the conjuncts that move to `WHERE` to `moved`.
    fn edit_joins(&self, item: &mut ast::TableWithJoins, moved: &mut Vec<Expr>) {
        for source in std::iter::once(&mut item.relation).chain(item.joins.iter_mut().map(|join| &mut join.relation)) {
            let TableFactor::NestedJoin { table_with_joins, alias } = source else { continue };
            let mut own = Vec::new();
            self.edit_joins(table_with_joins, &mut own);
            if alias.is_none() || own.is_empty() {
                moved.extend(own);
            } else {
                // The alias hides the tables that these conjuncts name, so they get a WHERE of their own.
                let (lateral, subquery) = (has_lateral(table_with_joins), selection(table_with_joins, own));
                *source = TableFactor::Derived { lateral, subquery, alias: alias.take(), sample: None };
            }
        }
        for join in &mut item.joins {
            let (JoinOperator::Join(constraint) | JoinOperator::Inner(constraint)) = &mut join.join_operator else {
                continue;
            };
            let relaxed = self.relaxed(&[OperatorKind::Join], source_position(&join.relation));
            if let JoinConstraint::On(condition) = constraint {
                let mut conjuncts = self.remaining(Some(condition));
                if let Some(join) = relaxed {
                    moved.extend(conjuncts.extract_if(.., |each| !is_key(each, join)).map(|each| self.qualified(each)));
                }
                *constraint = on(conjuncts);
            }
            if relaxed.is_some() {
                join.join_operator = JoinOperator::Left(constraint.clone());
            }
        }
    }

    /// The conjuncts of a clause that are not dropped.
    fn remaining(&self, clause: Option<&Expr>) -> Vec<Expr> {
        let conjuncts = clause.into_iter().flat_map(|clause| operands_of(clause, &BinaryOperator::And));
        let kinds = [OperatorKind::Where, OperatorKind::Having];
        conjuncts.filter(|conjunct| self.relaxed(&kinds, position(conjunct)).is_none()).cloned().collect()
    }

    /// In `WHERE` more tables are in sight than in `ON`, and a bare name could become ambiguous.
    fn qualified(&self, mut conjunct: Expr) -> Expr {
        let ControlFlow::<Infallible>::Continue(()) = ast::visit_expressions_mut(&mut conjunct, |expr| {
            if let Expr::Identifier(name) = expr
                && let Some((_, relation)) = self.wording.qualifiers.iter().find(|(at, _)| *at == start(name.span))
            {
                let relation = ast::Ident::with_span(name.span, crate::quote(relation));
                *expr = Expr::CompoundIdentifier(vec![relation, name.clone()]);
            }
            ControlFlow::Continue(())
        });
        conjunct
    }
}

/// `SELECT * FROM item WHERE conjuncts`, at the item's position, by which a join to it is known.
fn selection(item: &ast::TableWithJoins, conjuncts: Vec<Expr>) -> Box<ast::Query> {
    let mut query = parse::query("SELECT *").expect("it is a query");
    let SetExpr::Select(select) = &mut *query.body else { unreachable!("it is a SELECT") };
    select.select_token.0.span.start.column = source_position(&item.relation).unwrap_or_default().into();
    (select.from, select.selection) = (vec![item.clone()], conjunction(conjuncts));
    query.into()
}

fn has_lateral(item: &ast::TableWithJoins) -> bool {
    std::iter::once(&item.relation).chain(item.joins.iter().map(|join| &join.relation)).any(|source| match source {
        TableFactor::Derived { lateral, .. } => *lateral,
        TableFactor::Table { args: Some(_), .. } | TableFactor::Function { .. } => true,
        TableFactor::NestedJoin { table_with_joins, .. } => has_lateral(table_with_joins),
        _ => false,
    })
}

fn is_key(conjunct: &Expr, join: &Operator) -> bool {
    position(conjunct).is_some_and(|at| join.keys.contains(&at))
}

fn truth() -> Expr {
    Expr::value(ast::Value::Boolean(true))
}

fn on(conjuncts: Vec<Expr>) -> JoinConstraint {
    JoinConstraint::On(conjunction(conjuncts).unwrap_or_else(truth))
}

fn conjunction(conjuncts: Vec<Expr>) -> Option<Expr> {
    let guarded = |conjunct: Expr| match conjunct {
        Expr::BinaryOp { op: BinaryOperator::Or, .. } => Box::new(Expr::Nested(Box::new(conjunct))),
        other => Box::new(other),
    };
    conjuncts.into_iter().reduce(|left, right| Expr::BinaryOp {
        left: guarded(left),
        op: BinaryOperator::And,
        right: guarded(right),
    })
}

/// Spells out the order in which we take tied rows, so that PostgreSQL takes the same ones.
fn break_ties(query: &mut ast::Query, width: usize) {
    let mut keys = match query.order_by.take() {
        Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(keys), .. }) => keys,
        _ => Vec::new(),
    };
    for number in (1..=width).map(|number| Expr::value(ast::Value::Number(number.to_string(), false))) {
        if !keys.iter().any(|key| key.expr == number) {
            keys.push(ast::OrderByExpr { expr: number, options: ast::OrderByOptions::default(), with_fill: None });
        }
    }
    query.order_by =
        (!keys.is_empty()).then_some(ast::OrderBy { kind: ast::OrderByKind::Expressions(keys), interpolate: None });
}
