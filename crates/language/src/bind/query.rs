//! Whole queries: `WITH`, and the kinds of body.

use algebra::Plan;
use exact::{Code, Column, Error, Expr, Result};
use sqlparser::ast::{self, SetExpr, SetOperator, SetQuantifier};

use super::Binder;
use super::character::TextType;
use super::declared::Declared;
use super::folded_case::Limit;
use super::naming::body_position;
use super::nested::check_comparable;
use super::order::{Consumer, OrderAndLimit};
use super::scope::{Clause, Columns, Scope};
use super::typing::{Operand, Untyped};
use crate::build::inherit::Order;
use crate::build::set::SetOperation;
use crate::limits::{MAX_COLUMNS, MAX_PLAN_DEPTH, too_complex};
use crate::syntax::start;
use crate::{OperatorKind, truncated};

/// A query's result. The plan has exactly the outputs' columns, in order.
pub(super) struct BoundQuery {
    pub plan: Plan,
    pub outputs: Vec<Output>,
}

#[derive(Clone)]
pub(super) struct Output {
    pub name: String,
    pub column: Column,
    /// The literal that it is, if that is text only until a set operator finds it another type.
    pub untyped: Option<Untyped>,
    /// See [`super::former_names`].
    pub former_names: Vec<String>,
}

impl BoundQuery {
    pub fn named(plan: Plan, names: impl IntoIterator<Item = String>) -> BoundQuery {
        let outputs = names.into_iter().zip(plan.columns()).map(|(name, column)| Output {
            name,
            column,
            untyped: None,
            former_names: vec![],
        });
        BoundQuery { outputs: outputs.collect(), plan }
    }

    pub fn columns(&self) -> Columns {
        self.outputs.iter().map(|output| (output.name.clone(), output.column.into())).collect()
    }
}

impl Binder<'_> {
    pub(super) fn rows(&mut self, query: &ast::Query, consumer: Consumer) -> Result<BoundQuery> {
        if !query.locks.is_empty() || query.for_clause.is_some() {
            return Err(Error::unsupported("SELECT … FOR").with_hint("Rows never change, so they need no lock."));
        }
        let in_sight = self.ctes.len();
        if let Some(with) = &query.with {
            self.with(with, query)?;
        }
        let tail = OrderAndLimit::of(query, consumer)?;
        let rows = match &*query.body {
            SetExpr::Select(select) => self.select(select, &tail)?,
            body => {
                let rows = self.body(body)?;
                self.order_result(rows, &tail)?
            }
        };
        self.ctes.truncate(in_sight, &mut self.builder);
        if depth(&rows.plan) > MAX_PLAN_DEPTH {
            return Err(too_complex("steps of computation on top of one another", MAX_PLAN_DEPTH));
        }
        Ok(rows)
    }

    pub(super) fn body(&mut self, body: &SetExpr) -> Result<BoundQuery> {
        match body {
            SetExpr::Select(select) => self.select(select, &OrderAndLimit::default()),
            SetExpr::Query(query) => self.rows(query, Consumer::Query),
            SetExpr::Values(values) => self.values(values),
            SetExpr::SetOperation { left, op, set_quantifier, right } => {
                let left = self.branch(left)?;
                let (at, right) = (body_position(right), self.branch(right)?);
                let former_names = left.former_names();
                Ok(self.set_operation(left, (*op, at), *set_quantifier, right)?.with_former_names(former_names))
            }
            _ => Err(Error::unsupported("a statement other than SELECT or VALUES inside a query")),
        }
    }

    /// One side of a set operation.
    fn branch(&mut self, body: &SetExpr) -> Result<BoundQuery> {
        let rows = self.body(body)?;
        if let SetExpr::Select(select) = body
            && !Order::of(&rows.plan).shows()
        {
            self.switches.note_branch(start(select.select_token.0.span), rows.outputs.len());
        }
        Ok(rows)
    }

    /// The operator comes with the position of its right side.
    pub(super) fn set_operation(
        &mut self,
        left: BoundQuery,
        (op, at): (SetOperator, Option<u32>),
        quantifier: SetQuantifier,
        right: BoundQuery,
    ) -> Result<BoundQuery> {
        let all = match quantifier {
            SetQuantifier::All => true,
            SetQuantifier::None | SetQuantifier::Distinct => false,
            other => return Err(Error::unsupported(format_args!("{op} {other}"))),
        };
        let operation = match op {
            SetOperator::Union => SetOperation::Union,
            SetOperator::Intersect => SetOperation::Intersect,
            SetOperator::Except | SetOperator::Minus => SetOperation::Except,
        };
        if operation != SetOperation::Union {
            let sides = [&left]
                .into_iter()
                .filter(|_| all)
                .chain([&right].into_iter().filter(|_| all || operation == SetOperation::Except));
            sides.into_iter().try_for_each(|side| self.check_is_not_recursive(&side.plan, &format!("within {op}")))?;
        }
        let names: Vec<_> = left.outputs.iter().map(|output| output.name.clone()).collect();
        let declared = |outputs: (&Output, &Output)| {
            Declared::common(<[_; 2]>::from(outputs).map(|output| self.declared(output.column)))
        };
        let declared: Vec<_> = left.outputs.iter().zip(&right.outputs).map(declared).collect();
        let limit = |outputs: (&Output, &Output)| {
            let of_side = |output: &Output| self.limit_from_below(&output.column.into(), self.declared(output.column));
            Limit::of_sides(<[_; 2]>::from(outputs).map(of_side), all && op == SetOperator::Union)
        };
        let limits: Vec<_> = left.outputs.iter().zip(&right.outputs).map(limit).collect();
        let common =
            |outputs: (&Output, &Output)| TextType::common(&<[_; 2]>::from(outputs).map(|it| self.text_type_of(it)));
        let text_types: Vec<_> = left.outputs.iter().zip(&right.outputs).map(common).collect();
        let sides = self.align([left, right], &op.to_string())?;
        let at = at.filter(|_| operation != SetOperation::Union);
        let switch = self.switches.removal(OperatorKind::SetOperation, at, &op.to_string());
        let plan = self.builder.set_operation((operation, all), sides, switch)?;
        if !all || operation != SetOperation::Union {
            plan.columns().iter().try_for_each(|column| check_comparable(column.ty))?;
        }
        plan.columns().into_iter().zip(declared).for_each(|(column, declared)| self.declarations.set(column, declared));
        plan.columns().into_iter().zip(text_types).for_each(|(column, ty)| self.declarations.set_text_type(column, ty));
        plan.columns().into_iter().zip(limits).for_each(|(column, limit)| self.note_output(column, limit, None));
        Ok(BoundQuery::named(plan, names))
    }

    fn text_type_of(&self, output: &Output) -> TextType {
        if output.untyped.is_some() { TextType::Untyped } else { self.declarations.text_type(&output.column.into()) }
    }

    /// Both sides, with the same types.
    fn align(&mut self, sides: [BoundQuery; 2], construct: &str) -> Result<[Plan; 2]> {
        let [BoundQuery { plan: left, outputs: of_left }, BoundQuery { plan: right, outputs: of_right }] = sides;
        if of_left.len() != of_right.len() {
            return Err(Error::new(
                Code::SYNTAX,
                format!("each {construct} query must have the same number of columns"),
            ));
        }
        let mut sides = [(left, Vec::new()), (right, Vec::new())];
        for outputs in of_left.into_iter().zip(of_right) {
            let operand =
                |output: Output| output.untyped.map_or(Operand::Typed(output.column.into()), Operand::Untyped);
            let operands = <[_; 2]>::from(outputs).map(operand).into();
            for ((plan, columns), value) in sides.iter_mut().zip(self.typing.unify(operands, construct)?) {
                columns.push(if let Expr::Column(column) = value { column } else { self.builder.compute(plan, value) });
            }
        }
        Ok(sides.map(|(plan, columns)| plan.keep(columns)))
    }

    fn values(&mut self, values: &ast::Values) -> Result<BoundQuery> {
        let width = values.rows[0].content.len();
        if let Some(odd) = values.rows.iter().find(|row| row.content.len() != width) {
            let error = Error::new(Code::SYNTAX, "VALUES lists must all be the same length");
            return Err(error.at(start(odd.opening_token.0.span)));
        } else if width > MAX_COLUMNS {
            return Err(too_complex("columns", MAX_COLUMNS));
        }
        let (mut columns, mut rows) = (Vec::new(), vec![Vec::with_capacity(width); values.rows.len()]);
        // Row by row, since a placeholder gets its type from its first use.
        let mut by_column = vec![Vec::with_capacity(values.rows.len()); width];
        for row in &values.rows {
            for (operands, value) in by_column.iter_mut().zip(&row.content) {
                operands.push(self.within(Scope::default(), Clause::Plain("VALUES"), |binder| binder.operand(value))?);
            }
        }
        for (at, operands) in by_column.into_iter().enumerate() {
            let column = self.typing.unify(operands, "VALUES")?;
            let types = values.rows.iter().map(|row| self.text_type_within(column[0].ty(), &row.content[at]));
            let common = TextType::common(&Vec::from_iter(types));
            columns.push(self.builder.column(column[0].ty()));
            let declared = Declared::common(values.rows.iter().map(|row| self.declared_type(&row.content[at])));
            self.declarations.set(columns[at], declared);
            self.declarations.set_text_type(columns[at], common);
            rows.iter_mut().zip(column).for_each(|(row, value)| row.push(value));
        }
        // PostgreSQL makes a select list of a single row.
        if let ([written], [row]) = (&values.rows[..], &rows[..]) {
            for ((column, written), value) in columns.iter().zip(&written.content).zip(row) {
                let constant = self.folded_cases.as_ref().and_then(|folded| folded.constant(value));
                self.note_output(*column, self.planned_limit(written), constant);
            }
        }
        let names = (1..).map(|number| format!("column{number}"));
        Ok(BoundQuery::named(Plan::Values { columns, rows }, names))
    }
}

/// Gives the leading columns the names that an alias lists.
pub(super) fn rename<'n>(names: impl ExactSizeIterator<Item = &'n mut String>, alias: &ast::TableAlias) -> Result<()> {
    // A string is not truncated as a name is. Stored whole, it would change what others mean by that long name.
    let is_long_string = |name: &&ast::Ident| name.quote_style == Some('\'') && truncated(&name.value) != name.value;
    if let Some(name) = alias.columns.iter().map(|column| &column.name).chain([&alias.name]).find(is_long_string) {
        return Err(Error::new(Code::SYNTAX, format!("syntax error at or near \"{name}\"")).at(start(name.span)));
    }
    let (available, specified) = (names.len(), alias.columns.len());
    if specified > available {
        let name = &alias.name.value;
        let message = format!("table \"{name}\" has {available} columns available but {specified} columns specified");
        return Err(Error::new(Code::new(b"42P10"), message).at(start(alias.name.span)));
    }
    names.zip(&alias.columns).for_each(|(name, new)| name.clone_from(&new.name.value));
    Ok(())
}

fn depth(plan: &Plan) -> usize {
    let (mut deepest, mut pending) = (0, vec![(plan, 1)]);
    while let Some((plan, depth)) = pending.pop() {
        deepest = deepest.max(depth);
        pending.extend(plan.inputs().into_iter().map(|input| (input, depth + 1)));
    }
    deepest
}
