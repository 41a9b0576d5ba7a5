//! `FROM` and `WHERE`.
//!
//! The items are joined in the order written, by nested loops. Each condition is tested as soon as its columns are there, and
//! an equality with the columns of a new item looks its rows up in a hash index. That also serves a subquery that is run for
//! each row of the query around it.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::collections::HashMap;

use exact::{Error, Result, Value};
use language::{Name, operands_of, unparenthesized};
use sqlparser::ast::{self, BinaryOperator, Expr, JoinConstraint, JoinOperator, TableFactor};

use super::call::{arguments_of, function_name};
use super::expr::symbol;
use super::{Column, Compiler, Frame, Relation, Row, Rows, Scalar, Scope, evaluate_all, push_row};
use crate::pg_catalog::definitions::DEFINITIONS;
use crate::pg_catalog::types::PgType;

/// One item of `FROM`, and how it is joined to those before it.
struct FromItem {
    relation: Relation,
    /// The place of its first column.
    start: usize,
    is_left_join: bool,
    /// Over its own columns, and what each must equal.
    own_keys: Vec<Scalar>,
    wanted_keys: Vec<Scalar>,
    index: OnceCell<HashMap<Row, Vec<usize>>>,
    /// What a row must meet to be a partner.
    conditions: Vec<Scalar>,
    /// What the joined row must meet, also if it had no partner.
    filters: Vec<Scalar>,
}

/// A compiled expression, with the places of the columns that it names.
type Watched = (Scalar, Vec<Option<usize>>);

#[derive(Default)]
struct Joins {
    steps: Vec<FromItem>,
    columns: Vec<Column>,
}

impl Compiler {
    /// The rows of the items that meet the condition. Their columns keep their tables' names.
    pub(super) fn joined(
        &self,
        items: &[ast::TableWithJoins],
        condition: Option<&Expr>,
        outer: Option<&Scope>,
    ) -> Result<Relation> {
        let mut joins = Joins::default();
        // It is what a `SELECT` without `FROM` reads, and where conditions on no column are tested.
        joins.push(Relation::new(vec![], |_| Ok(vec![vec![]])).fixed(), false);
        for item in items.iter().map(without_right_joins) {
            let first = joins.columns.len();
            joins.push(self.item(&item.relation, &joins.columns, outer)?, false);
            for join in &item.joins {
                self.join(&mut joins, first, join, outer)?;
            }
        }
        let scope = Scope::new(joins.columns.clone(), outer);
        for conjunct in condition.into_iter().flat_map(|condition| operands_of(condition, &BinaryOperator::And)) {
            self.place(&mut joins, conjunct, &scope, false)?;
        }
        let Joins { steps, columns } = joins;
        Ok(Relation::new(columns, move |outer| {
            let mut rows = vec![];
            if !has_empty_item(&steps)? {
                extend(&steps, &mut vec![], outer, &mut rows)?;
            }
            Ok(rows)
        }))
    }

    /// `first` is the place of the first column of the item to which the join belongs.
    fn join(&self, joins: &mut Joins, first: usize, join: &ast::Join, outer: Option<&Scope>) -> Result<()> {
        let (constraint, is_left_join) = match &join.join_operator {
            JoinOperator::Join(on) | JoinOperator::Inner(on) | JoinOperator::CrossJoin(on) => (on, false),
            JoinOperator::Left(on) | JoinOperator::LeftOuter(on) => (on, true),
            _ => return Err(Error::unsupported("a full join on pg_catalog")),
        };
        let start = joins.columns.len();
        joins.push(self.item(&join.relation, &joins.columns, outer)?, is_left_join);
        let scope = Scope::new(joins.columns.clone(), outer);
        scope.first_visible.set(first);
        match constraint {
            JoinConstraint::On(condition) => operands_of(condition, &BinaryOperator::And)
                .into_iter()
                .try_for_each(|conjunct| self.place(joins, conjunct, &scope, is_left_join)),
            JoinConstraint::Using(names) => names.iter().try_for_each(|name| {
                let name = Name::of_relation(name).text;
                let side = |places: std::ops::Range<usize>| {
                    let mut found = places.filter(|place| scope.columns[*place].name == name);
                    let lacking =
                        || Error::new(exact::Code::UNKNOWN_COLUMN, format!("one side of USING lacks \"{name}\""));
                    found.next().ok_or_else(lacking)
                };
                let places = [side(first..start)?, side(start..scope.columns.len())?];
                joins.columns[places[1]].is_merged = true;
                let sides = places.map(|place| (Scalar::column(scope.columns[place].ty, place), vec![Some(place)]));
                self.place_equality(joins, sides, is_left_join)
            }),
            JoinConstraint::None => Ok(()),
            JoinConstraint::Natural => Err(Error::unsupported("a natural join on pg_catalog")),
        }
    }

    /// Has a condition tested as early as it can be. One of a left join belongs to the last step.
    fn place(&self, joins: &mut Joins, conjunct: &Expr, scope: &Scope, is_of_left_join: bool) -> Result<()> {
        if let Expr::BinaryOp { left, op, right } = unparenthesized(conjunct)
            && symbol(op) == "="
        {
            let sides = [scope.watching(|| self.scalar(left, scope))?, scope.watching(|| self.scalar(right, scope))?];
            return self.place_equality(joins, sides, is_of_left_join);
        }
        let (condition, reads) = scope.watching(|| self.condition(conjunct, scope))?;
        joins.step_for(&reads, is_of_left_join).test(condition, is_of_left_join);
        Ok(())
    }

    fn place_equality(&self, joins: &mut Joins, [left, right]: [Watched; 2], is_of_left_join: bool) -> Result<()> {
        let reads = [left.1, right.1];
        let sides = self.unify(vec![left.0, right.0])?;
        let step = joins.step_for(&reads.concat(), is_of_left_join);
        let is_own = |read: &Option<usize>| read.is_some_and(|place| place >= step.start);
        let is_key =
            |own: usize| !reads[own].is_empty() && reads[own].iter().all(is_own) && !reads[1 - own].iter().any(is_own);
        match (0..2).find(|own| is_key(*own) && step.relation.is_fixed && step.is_left_join == is_of_left_join) {
            Some(own) => {
                step.own_keys.push(sides[own].clone());
                step.wanted_keys.push(sides[1 - own].clone());
            }
            None => step.test(self.operator(sides[0].clone(), "=", sides[1].clone())?, is_of_left_join),
        }
        Ok(())
    }

    /// Its rows take the row of the items before it, whose columns are `earlier`.
    fn item(&self, item: &TableFactor, earlier: &[Column], outer: Option<&Scope>) -> Result<Relation> {
        let is_lateral = !matches!(item, TableFactor::Derived { lateral: false, .. } | TableFactor::NestedJoin { .. });
        let scope = Scope::new(if is_lateral { earlier.to_vec() } else { vec![] }, outer);
        let function = |name: &str, inputs, alias: &Option<ast::TableAlias>, is_numbered| {
            let column = alias.as_ref().map_or(name, |alias| &alias.name.value);
            self.fixed_unless_correlated(Some(&scope), || self.function_rows(name, inputs, column, is_numbered, &scope))
        };
        let (mut relation, name, alias) = match item {
            TableFactor::Table { name, alias, args: None, .. } => {
                (self.relation(&Name::of_relation(name), &scope)?, function_name(name), alias)
            }
            TableFactor::Table { name, alias, args: Some(ast::TableFunctionArgs { args, .. }), .. }
            | TableFactor::Function { name, alias, args, .. } => {
                let is_numbered = matches!(item, TableFactor::Table { with_ordinality: true, .. });
                let name = function_name(name);
                (function(&name, arguments_of(args).collect(), alias, is_numbered)?, name, alias)
            }
            TableFactor::UNNEST { alias, array_exprs, with_ordinality, .. } => {
                (function("unnest", array_exprs.iter().collect(), alias, *with_ordinality)?, "unnest".to_owned(), alias)
            }
            TableFactor::Derived { subquery, alias, .. } => (self.query(subquery, Some(&scope))?, String::new(), alias),
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let items = std::slice::from_ref(&**table_with_joins);
                let joined = self.fixed_unless_correlated(Some(&scope), || self.joined(items, None, Some(&scope)))?;
                if alias.is_none() {
                    return Ok(joined);
                }
                (joined, String::new(), alias)
            }
            _ => return Err(Error::unsupported("this kind of item in FROM")),
        };
        let table = alias.as_ref().map_or(&name, |alias| &alias.name.value);
        relation.columns.iter_mut().for_each(|column| column.table.clone_from(table));
        relation.rename_columns(alias.as_ref());
        Ok(relation)
    }

    fn function_rows(
        &self,
        name: &str,
        inputs: Vec<&Expr>,
        column: &str,
        is_numbered: bool,
        scope: &Scope,
    ) -> Result<Relation> {
        if let Some(view) = DEFINITIONS.views.get(&format!("function.{name}")) {
            return self.query(view, None);
        }
        let inputs = self.scalars(inputs, scope)?;
        let set = match self.set(name, &inputs)? {
            Some(set) => set,
            None => {
                let failing = |error: Error| Scalar::new(PgType::named("unknown"), move |_| Err(error.clone()));
                self.call_named(name, inputs).unwrap_or_else(failing).into()
            }
        };
        let mut columns = vec![Column::new(column, set.ty)];
        columns.extend(is_numbered.then(|| Column::new("ordinality", PgType::named("int8"))));
        Ok(Relation::new(columns, move |outer| {
            let values = (set.values)(outer.unwrap_or(&super::NO_ROW))?.into_iter().zip(1..);
            Ok(values
                .map(|(value, number)| [value].into_iter().chain(is_numbered.then_some(Value::Int(number))).collect())
                .collect())
        }))
    }
}

/// `a RIGHT JOIN b` as `b LEFT JOIN (a)`.
fn without_right_joins(item: &ast::TableWithJoins) -> Cow<'_, ast::TableWithJoins> {
    let last = item.joins.iter().enumerate().rev().find_map(|(place, join)| match &join.join_operator {
        JoinOperator::Right(on) | JoinOperator::RightOuter(on) => Some((place, on.clone())),
        _ => None,
    });
    let Some((place, on)) = last else { return Cow::Borrowed(item) };
    let before = ast::TableWithJoins { relation: item.relation.clone(), joins: item.joins[..place].to_vec() };
    let before = TableFactor::NestedJoin { table_with_joins: Box::new(before), alias: None };
    let mut joins = item.joins[place..].to_vec();
    joins[0].join_operator = JoinOperator::Left(on);
    Cow::Owned(ast::TableWithJoins { relation: std::mem::replace(&mut joins[0].relation, before), joins })
}

impl Joins {
    fn push(&mut self, relation: Relation, is_left_join: bool) {
        let start = self.columns.len();
        self.columns.extend(relation.columns.iter().cloned());
        self.steps.push(FromItem {
            relation,
            start,
            is_left_join,
            own_keys: vec![],
            wanted_keys: vec![],
            index: OnceCell::new(),
            conditions: vec![],
            filters: vec![],
        });
    }

    /// The first at which all these columns are there, or else the last.
    fn step_for(&mut self, reads: &[Option<usize>], is_last: bool) -> &mut FromItem {
        let last_read = reads.iter().flatten().max();
        let place = self.steps.iter().rposition(|step| is_last || last_read.is_some_and(|read| *read >= step.start));
        &mut self.steps[place.unwrap_or(0)]
    }
}

impl FromItem {
    fn test(&mut self, condition: Scalar, is_of_left_join: bool) {
        if is_of_left_join { self.conditions.push(condition) } else { self.filters.push(condition) }
    }

    /// The places of those of its rows whose keys fit the row so far.
    fn candidates(&self, rows: &Rows, so_far: &Frame) -> Result<Vec<usize>> {
        if self.own_keys.is_empty() || rows.is_empty() {
            return Ok((0..rows.len()).collect());
        }
        let canonical = |key: Row| key.iter().map(Value::canonical).collect::<Row>();
        if self.index.get().is_none() {
            let mut index = HashMap::<_, Vec<_>>::new();
            let mut padded = vec![Value::Null; self.start];
            for (place, row) in rows.iter().enumerate() {
                governor::checkpoint();
                padded.splice(self.start.., row.iter().cloned());
                let key = evaluate_all(&self.own_keys, &Frame { row: &padded, outer: so_far.outer })?;
                index.entry(canonical(key)).or_default().push(place);
            }
            self.index.get_or_init(|| index);
        }
        let wanted = canonical(evaluate_all(&self.wanted_keys, so_far)?);
        let found = self.index.get().and_then(|index| index.get(&wanted)).filter(|_| !wanted.contains(&Value::Null));
        Ok(found.cloned().unwrap_or_default())
    }
}

/// Whether the join is plainly empty. The empty item may come last, after a product of all the others.
fn has_empty_item(steps: &[FromItem]) -> Result<bool> {
    for step in steps.iter().rev().filter(|step| step.relation.is_fixed && !step.is_left_join) {
        if (step.relation.rows)(None)?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Adds to `joined` all the ways in which `row` goes on through these steps.
fn extend(steps: &[FromItem], row: &mut Row, outer: Option<&Frame>, joined: &mut Vec<Row>) -> Result<()> {
    let Some((step, later)) = steps.split_first() else { return push_row(joined, row.clone()) };
    let all_hold = |conditions: &[Scalar], row: &[Value]| {
        conditions.iter().try_fold(true, |so_far, it| Result::<bool>::Ok(so_far && it.holds(&Frame { row, outer })?))
    };
    let rows = (step.relation.rows)(Some(&Frame { row, outer }))?;
    let mut has_partner = false;
    for place in step.candidates(&rows, &Frame { row, outer })? {
        governor::checkpoint();
        row.extend_from_slice(&rows[place]);
        if all_hold(&step.conditions, row)? {
            has_partner = true;
            if all_hold(&step.filters, row)? {
                extend(later, row, outer, joined)?;
            }
        }
        row.truncate(step.start);
    }
    if step.is_left_join && !has_partner {
        row.resize(step.start + step.relation.columns.len(), Value::Null);
        if all_hold(&step.filters, row)? {
            extend(later, row, outer, joined)?;
        }
        row.truncate(step.start);
    }
    Ok(())
}
