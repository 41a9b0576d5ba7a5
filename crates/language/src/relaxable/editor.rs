//! Editing a query's tree into that of a relaxed one.

use std::convert::Infallible;
use std::ops::ControlFlow;

use exact::{Error, Result, Type, Value};
use sqlparser::ast::{self, BinaryOperator, Expr, JoinConstraint, JoinOperator, SetExpr, TableFactor, VisitorMut};

use super::{Operator, OperatorKind, Wording, string_literal};
use crate::bind::naming::{body_position, operands_of, position, source_position, star_position, unparenthesized};
use crate::bind::row_of_today::renames_in;
use crate::syntax::start;
use crate::{Name, Parameter, parse, quote};

pub(super) struct Editor<'a> {
    pub wording: &'a Wording,
    pub relaxed: &'a [&'a Operator],
    pub parameters: &'a [Parameter],
    pub values: &'a [Value],
    /// How many queries are around the place that is being visited.
    pub depth: usize,
    /// The calls around it that have been given their tie breakers.
    pub ordered: Vec<u32>,
}

/// What copies a part of the query is done on the way down, so that the copy is edited like the original.
impl VisitorMut for Editor<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Error> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        self.depth -= 1;
        let is_dropped = self.relaxed.iter().any(|operator| operator.is_limit_of(query));
        self.order_query(query, is_dropped);
        self.edit_set_operations(&mut query.body);
        if is_dropped {
            (query.limit_clause, query.fetch) = (None, None);
        }
        ControlFlow::Continue(())
    }

    /// A column that is named after something in it keeps that name when this gives way to something else.
    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        self.add_columns_for_rows(select);
        for item in &mut select.projection {
            if let ast::SelectItem::UnnamedExpr(expr) = item
                && let Some(name) = noted(&self.wording.notes.column_names, position(expr))
                && self.replaces_part_of(expr)
            {
                *item = ast::SelectItem::ExprWithAlias { expr: expr.clone(), alias: ast::Ident::new(quote(name)) };
            } else if let ast::SelectItem::QualifiedWildcard(ast::SelectItemQualifiedWildcardKind::ObjectName(name), _) =
                item
                && let Some(alias) = noted(&self.wording.notes.stand_ins, Some(Name::of_relation(name).position))
            {
                *name = vec![ast::Ident::new(alias)].into();
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        self.edit_select(select).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        if let Expr::Function(call) = expr {
            self.read_rows_from_columns(call);
        }
        self.order_call(expr);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        self.leave_call(expr);
        if let Expr::Function(call) = expr {
            self.order_array(call);
        } else if let Expr::CompoundFieldAccess { root, .. } = expr
            && let Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(sql), .. }) = &mut **root
        {
            // A parameter may have a subscript, but the cast that it has become may not.
            *sql = format!("({sql})");
        }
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
        } else if let Expr::Identifier(name) = unparenthesized(expr)
            && let Some(row) = self.sealed_row(name)
        {
            *expr = Expr::Identifier(ast::Ident::with_span(name.span, row));
        } else if let Expr::CompoundIdentifier(path) = expr
            && let Some(alias) = noted(&self.wording.notes.stand_ins, Some(start(path[0].span)))
        {
            let alias = ast::Ident::with_span(path[0].span, alias);
            path.splice(..path.len() - 1, [alias]);
        } else if let Expr::Function(call) = expr
            && let Some(literal) = self.present(call)
        {
            *expr = verbatim(literal, Name::of_relation(&call.name).position);
        } else if let Expr::Function(call) = expr
            && crate::bind::start_of_age_today(call).is_some()
            && let (Some(today), ast::FunctionArguments::List(list)) =
                (self.captured_at(exact::Type::Date), &mut call.args)
        {
            let today = verbatim(today, Name::of_relation(&call.name).position);
            list.args.insert(0, ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(today)));
        }
        ControlFlow::Continue(())
    }

    /// A placeholder is printed as it is, which also gets quotes in strings right.
    fn post_visit_value(&mut self, literal: &mut ast::ValueWithSpan) -> ControlFlow<Error> {
        literal.value = ast::Value::Placeholder(match &literal.value {
            ast::Value::SingleQuotedString(text) => string_literal(text),
            ast::Value::NationalStringLiteral(text) => format!("N{}", string_literal(text)),
            stored @ ast::Value::DollarQuotedString(ast::DollarQuotedString { value, .. })
                if crate::stored_literal::dates_of(stored).is_some() =>
            {
                string_literal(&self.for_every_session(value, start(literal.span)))
            }
            ast::Value::Placeholder(name) => self.filled(&name[1..]),
            _ => return ControlFlow::Continue(()),
        });
        ControlFlow::Continue(())
    }
}

impl<'a> Editor<'a> {
    /// For a call that gives the current time, a literal of what it gave when the capture was made.
    fn present(&self, call: &ast::Function) -> Option<String> {
        self.captured_at(crate::bind::type_of_present(call)?)
    }

    fn captured_at(&self, ty: exact::Type) -> Option<String> {
        Some(
            self.wording
                .notes
                .dates
                .convert(&Value::Timestamp(self.wording.now?), Type::Timestamptz, ty)
                .ok()?
                .to_sql(ty),
        )
    }

    /// The text of the stored literal at this position, with the offsets of its instants. After `ANY`, an array was read member by member.
    fn for_every_session(&self, text: &str, at: u32) -> String {
        let noted = Vec::from_iter(self.wording.notes.stored_moments.iter().filter(|(own, _)| *own == at));
        let as_read = |text: &str| noted.iter().find(|(_, [own, _])| own == text).map(|(_, [_, read])| read.clone());
        let member = |member: Option<String>| {
            let Some(member) = member else { return "NULL".to_owned() };
            format!("\"{}\"", as_read(&member).unwrap_or(member).replace('\\', "\\\\").replace('"', "\\\""))
        };
        let of_members = || {
            let members = exact::array_members(text).ok().filter(|_| !noted.is_empty())?;
            Some(format!("{{{}}}", Vec::from_iter(members.into_iter().map(member)).join(",")))
        };
        as_read(text).or_else(of_members).unwrap_or_else(|| text.to_owned())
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
        format!("CAST({literal} AS {})", parameter.ty.undeclared())
    }

    fn sealed_row(&self, name: &ast::Ident) -> Option<&'a String> {
        let (notes, at) = (&self.wording.notes, Some(start(name.span)));
        noted(&notes.rows_of_today, at).or_else(|| noted(&notes.sealed_rows, at))
    }

    /// Has a subquery give its row of today as a further column, which no `*` may take.
    fn add_columns_for_rows(&self, select: &mut ast::Select) {
        let notes = &self.wording.notes;
        let item = |sql: &String| ast::SelectItem::UnnamedExpr(Expr::Identifier(ast::Ident::new(sql)));
        for own in select.projection.iter_mut().filter(|_| !notes.columns_for_rows.is_empty()) {
            *own = noted(&notes.stars, star_position(own)).map_or(own.clone(), item);
        }
        let alias = renames_in(select).map(|(alias, _)| alias);
        select.projection.extend(notes.columns_for_rows.iter().filter(|it| Some(it.0) == alias).map(|it| item(&it.1)));
    }

    /// Prepares a call for being given such columns. One that is written as `p.*` becomes a name.
    fn read_rows_from_columns(&self, call: &mut ast::Function) {
        let ast::FunctionArguments::List(list) = &mut call.args else { return };
        let is_row = |at: Option<u32>| noted(&self.wording.notes.rows_of_today, at).is_some();
        for argument in &mut list.args {
            let ast::FunctionArg::Unnamed(argument) = argument else { continue };
            if let ast::FunctionArgExpr::QualifiedWildcard(name) = argument
                && let Some(first) = name.0[0].as_ident().filter(|first| is_row(Some(start(first.span))))
            {
                *argument = ast::FunctionArgExpr::Expr(Expr::Identifier(first.clone()));
            }
            if matches!(argument, ast::FunctionArgExpr::Expr(value) if is_row(position(unparenthesized(value))))
                && let Some(ast::ObjectNamePart::Identifier(name)) = call.name.0.last_mut()
                && name.value == "row_to_json"
            {
                name.value = "to_json".into();
            }
        }
    }

    fn relaxed(&self, kinds: &[OperatorKind], at: Option<u32>) -> Option<&'a Operator> {
        self.relaxed.iter().copied().find(|operator| kinds.contains(&operator.kind) && Some(operator.position) == at)
    }

    /// Whether a call, a placeholder or a row in the expression is to be written as something that has another name.
    fn replaces_part_of(&self, expr: &Expr) -> bool {
        let is_replaced = |part: &Expr| match part {
            Expr::Function(_) if !self.wording.notes.rows_of_today.is_empty() => true,
            Expr::Function(call) => {
                self.present(call).is_some() || self.tie_breakers(call).is_some_and(|it| it.needs_peers)
            }
            Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) => {
                name[1..].parse::<usize>().is_ok()
            }
            Expr::Identifier(name) => self.sealed_row(name).is_some(),
            _ => false,
        };
        let look = |part: &Expr| if is_replaced(part) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
        ast::visit_expressions(expr, look).is_break()
    }

    fn edit_select(&self, select: &mut ast::Select) -> Result<()> {
        for ast::NamedWindowDefinition(_, window) in &mut select.named_window {
            if let ast::NamedWindowExpr::WindowSpec(spec) = window
                && let Some(text) = parse::with_exclusion_written(spec)
            {
                *window = ast::NamedWindowExpr::NamedWindow(text);
            }
        }
        if self.relaxed(&[OperatorKind::DistinctOn], Some(start(select.select_token.0.span))).is_some() {
            select.distinct = None;
        }
        let mut conjuncts = self.remaining(select.selection.as_ref());
        let own = conjuncts.len();
        for item in &mut select.from {
            self.edit_joins(item, &mut conjuncts)?;
        }
        select.from.iter().try_for_each(|item| self.check_nothing_is_hidden(&conjuncts[own..], item))?;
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
        Ok(())
    }

    /// A relaxed one takes away no row. Its right side stays, since that has a say in the columns' types.
    fn edit_set_operations(&self, body: &mut SetExpr) {
        let SetExpr::SetOperation { left, op, right, .. } = body else { return };
        self.edit_set_operations(left);
        self.edit_set_operations(right);
        if self.relaxed(&[OperatorKind::SetOperation], body_position(right)).is_none() {
            return;
        }
        let mut none = parse::query("SELECT * LIMIT 0").expect("it is a query");
        let mut inner = &mut **right;
        // A query has only one limit, whatever its parentheses.
        while let SetExpr::Query(query) = inner {
            (query.limit_clause, query.fetch) = (None, None);
            inner = &mut *query.body;
        }
        std::mem::swap(&mut none.body, right);
        (*op, **right) = (ast::SetOperator::Except, SetExpr::Query(none.into()));
        // `INTERSECT` binds more tightly than `EXCEPT`.
        let mut whole = parse::query("SELECT *").expect("it is a query");
        std::mem::swap(&mut *whole.body, body);
        *body = SetExpr::Query(whole.into());
    }

    /// Adds the conjuncts that move to `WHERE` to `moved`.
    fn edit_joins(&self, item: &mut ast::TableWithJoins, moved: &mut Vec<Expr>) -> Result<()> {
        for source in std::iter::once(&mut item.relation).chain(item.joins.iter_mut().map(|join| &mut join.relation)) {
            let TableFactor::NestedJoin { table_with_joins, alias } = source else { continue };
            let mut own = Vec::new();
            self.edit_joins(table_with_joins, &mut own)?;
            if alias.is_none() || own.is_empty() {
                moved.extend(own);
            } else {
                self.check_nothing_is_hidden(&own, table_with_joins)?;
                // The alias hides the tables that these conjuncts name, so they get a WHERE of their own.
                let (lateral, subquery) = (has_lateral(table_with_joins), selection(table_with_joins, own));
                *source = TableFactor::Derived { lateral, subquery, alias: alias.take(), sample: None };
            }
        }
        for join in &mut item.joins {
            let relaxed = self.relaxed(&[OperatorKind::Join], source_position(&join.relation));
            if relaxed.is_some() && matches!(join.join_operator, JoinOperator::CrossJoin(_)) {
                join.join_operator = JoinOperator::Left(on(vec![]));
            }
            let (JoinOperator::Join(constraint) | JoinOperator::Inner(constraint)) = &mut join.join_operator else {
                continue;
            };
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
        Ok(())
    }

    /// The conjuncts of a clause that are not dropped.
    fn remaining(&self, clause: Option<&Expr>) -> Vec<Expr> {
        let conjuncts = clause.into_iter().flat_map(|clause| operands_of(clause, &BinaryOperator::And));
        let kinds = [OperatorKind::Where, OperatorKind::Having];
        conjuncts.filter(|conjunct| self.relaxed(&kinds, position(conjunct)).is_none()).cloned().collect()
    }

    /// In `WHERE` more tables are in sight than in `ON`, and a bare name could become ambiguous or mean another column.
    fn qualified(&self, mut conjunct: Expr) -> Expr {
        let ControlFlow::<Infallible>::Continue(()) = ast::visit_expressions_mut(&mut conjunct, |expr| {
            if let Expr::Identifier(name) = expr
                && let Some(whole) = noted(&self.wording.notes.whole_names, Some(start(name.span)))
            {
                *name = ast::Ident::with_span(name.span, whole);
            }
            ControlFlow::Continue(())
        });
        conjunct
    }

    /// Fails if conjuncts that have moved read a relation of an outer query, and this item has another of that name.
    fn check_nothing_is_hidden(&self, moved: &[Expr], item: &ast::TableWithJoins) -> Result<()> {
        let names = relation_names(item);
        let hidden = |part: &Expr| {
            let is_name = matches!(part, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
            let read =
                self.wording.notes.outer_relations.iter().filter(|(at, _)| is_name && position(part) == Some(*at));
            let mut hidden = read.filter(|(_, outer)| names.iter().any(|own| own.text == outer.text && own != outer));
            hidden.next().map_or(ControlFlow::Continue(()), |(_, outer)| ControlFlow::Break(outer))
        };
        let Some(outer) = moved.iter().find_map(|moved| ast::visit_expressions(moved, hidden).break_value()) else {
            return Ok(());
        };
        Err(Error::unsupported(format_args!(
            "relaxing a join whose condition reads one of two tables named \"{}\"",
            outer.text
        ))
        .with_hint("Give one of them another alias in the capture's query."))
    }
}

/// What has been noted about a position.
pub(super) fn noted<T>(notes: &[(u32, T)], position: Option<u32>) -> Option<&T> {
    notes.iter().find(|(at, _)| Some(*at) == position).map(|(_, note)| note)
}

/// SQL that is printed as it is, at the position by which a conjunct that begins with it is known.
fn verbatim(sql: String, position: u32) -> Expr {
    let mut value = ast::Value::Placeholder(sql).with_empty_span();
    value.span.start.column = position.into();
    Expr::Value(value)
}

/// The names that an item of `FROM` brings into sight.
fn relation_names(item: &ast::TableWithJoins) -> Vec<Name> {
    let names = |source: &TableFactor| match source {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Function { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. }
        | TableFactor::NestedJoin { alias: Some(alias), .. } => vec![Name::of(&alias.name)],
        TableFactor::Table { name, .. } | TableFactor::Function { name, .. } => {
            let Name { text, position } = Name::of_relation(name);
            vec![Name { text: text.rsplit('.').next().unwrap_or_default().to_owned(), position }]
        }
        TableFactor::NestedJoin { table_with_joins, .. } => relation_names(table_with_joins),
        _ => Vec::new(),
    };
    std::iter::once(&item.relation).chain(item.joins.iter().map(|join| &join.relation)).flat_map(names).collect()
}

/// `SELECT * FROM item WHERE conjuncts`, at the item's position, by which a join to it is known.
fn selection(item: &ast::TableWithJoins, conjuncts: Vec<Expr>) -> Box<ast::Query> {
    let mut query = parse::query("SELECT *").expect("it is a query");
    let SetExpr::Select(select) = &mut *query.body else { unreachable!("it is a SELECT") };
    select.select_token.0.span.start.column = source_position(&item.relation).unwrap_or_default().into();
    (select.from, select.selection) = (vec![item.clone()], conjunction(conjuncts));
    query.into()
}

pub(super) fn has_lateral(item: &ast::TableWithJoins) -> bool {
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
