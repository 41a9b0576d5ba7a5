//! `FROM` and `WHERE`.

use exact::{Code, Error, Result, Value};
use language::{Name, operands_of, unparenthesized};
use sqlparser::ast::{self, BinaryOperator, Expr, JoinConstraint, JoinOperator, TableFactor};

use super::call::{arguments_of, function_name};
use super::expr::symbol;
use super::join::{Joins, Keeps};
use super::{Column, Compiler, Relation, Scalar, Scope, in_star_order, push_row};
use crate::definitions::DEFINITIONS;
use crate::types::PgType;

/// A compiled expression, with the places of the columns that it names.
type Watched = (Scalar, Vec<Option<usize>>);

impl Compiler {
    /// The rows of the items that meet the condition.
    pub(super) fn joined(
        &self,
        items: &[ast::TableWithJoins],
        condition: Option<&Expr>,
        outer: Option<&Scope>,
    ) -> Result<Joins> {
        let mut joins = Joins::default();
        // It is what a `SELECT` without `FROM` reads, and where conditions on no column are tested.
        joins.push(Relation::new(vec![], |_| Ok(vec![vec![]])).fixed(), Keeps::default())?;
        for (number, item) in items.iter().enumerate() {
            let keeps_right = |join| kind_of(join).is_ok_and(|(_, keeps)| keeps.right);
            // The items before the comma are no part of its left side.
            if number > 0 && item.joins.iter().any(keeps_right) {
                joins.push(self.nested_join(item, &Scope::new(vec![], outer))?, Keeps::default())?;
                continue;
            }
            let first = joins.columns.len();
            joins.push(self.item(&item.relation, &joins.columns, outer)?, Keeps::default())?;
            item.joins.iter().try_for_each(|join| self.join(&mut joins, first, join, outer))?;
        }
        let scope = Scope::new(joins.columns.clone(), outer);
        for conjunct in condition.into_iter().flat_map(|condition| operands_of(condition, &BinaryOperator::And)) {
            self.place(&mut joins, conjunct, &scope, false)?;
        }
        Ok(joins)
    }

    fn nested_join(&self, item: &ast::TableWithJoins, scope: &Scope) -> Result<Relation> {
        self.fixed_unless_correlated(Some(scope), || {
            let joins = self.joined(std::slice::from_ref(item), None, Some(scope))?;
            Ok(Relation::new(joins.columns.clone(), move |outer| {
                let mut rows = vec![];
                joins.for_each(outer, &mut |row| push_row(&mut rows, row.to_vec())).map(|()| rows)
            }))
        })
    }

    /// `first` is the place of the first column of the item to which the join belongs.
    fn join(&self, joins: &mut Joins, first: usize, join: &ast::Join, outer: Option<&Scope>) -> Result<()> {
        let (constraint, keeps) = kind_of(join)?;
        let start = joins.columns.len();
        joins.push(self.item(&join.relation, &joins.columns, outer)?, keeps)?;
        let scope = Scope::new(joins.columns.clone(), outer);
        scope.first_visible.set(first);
        let [left, right] = [first..start, start..scope.columns.len()]
            .map(|places| places.filter(|place| !scope.columns[*place].is_merged).collect::<Vec<_>>());
        let find = |side: &[usize], name: &str| side.iter().copied().find(|place| scope.columns[*place].name == name);
        let names: Vec<_> = match constraint {
            JoinConstraint::None => return Ok(()),
            JoinConstraint::On(condition) => {
                let mut conjuncts = operands_of(condition, &BinaryOperator::And).into_iter();
                return conjuncts.try_for_each(|conjunct| self.place(joins, conjunct, &scope, keeps.is_outer()));
            }
            JoinConstraint::Using(names) => names.iter().map(|name| Name::of_relation(name).text).collect(),
            JoinConstraint::Natural => {
                let names = left.iter().map(|place| scope.columns[*place].name.clone());
                names.filter(|name| find(&right, name).is_some()).collect()
            }
        };
        let mut pairs = vec![];
        for name in names {
            let lacking = || Error::new(Code::UNKNOWN_COLUMN, format!("one side of USING lacks \"{name}\""));
            let places = [find(&left, &name).ok_or_else(lacking)?, find(&right, &name).ok_or_else(lacking)?];
            pairs.push(places);
            let sides = places.map(|place| (Scalar::column(scope.columns[place].ty, place), vec![Some(place)]));
            self.place_equality(joins, sides, keeps.is_outer())?;
        }
        let shown = pairs.into_iter().map(|places| self.merge(joins, places, keeps)).collect::<Result<Vec<_>>>()?;
        let others =
            in_star_order(&joins.columns).into_iter().filter(|place| *place >= first && !shown.contains(place));
        for (place, star_place) in shown.iter().copied().chain(others).zip(first..) {
            joins.columns[place].star_place = star_place;
        }
        Ok(())
    }

    /// Makes one column of the two sides of `USING`, and gives its place. That of a full join is one more, with either's value.
    fn merge(&self, joins: &mut Joins, places: [usize; 2], keeps: Keeps) -> Result<usize> {
        joins.columns[places[usize::from(!keeps.right)]].is_merged = true;
        if !(keeps.left && keeps.right) {
            return Ok(places[usize::from(keeps.right)]);
        }
        joins.columns[places[1]].is_merged = true;
        let either =
            self.call_named("coalesce", places.map(|place| Scalar::column(joins.columns[place].ty, place)).into())?;
        let columns = vec![Column::new(&joins.columns[places[0]].name, either.ty)];
        let value = Relation::new(columns, move |so_far| Ok(vec![vec![either.value(so_far.expect("it is lateral"))?]]));
        joins.push(value, Keeps::default()).map(|()| joins.columns.len() - 1)
    }

    /// Has a condition tested as early as it can be. One of an outer join belongs to the last step.
    fn place(&self, joins: &mut Joins, conjunct: &Expr, scope: &Scope, is_of_outer_join: bool) -> Result<()> {
        if let Expr::BinaryOp { left, op, right } = unparenthesized(conjunct)
            && symbol(op) == "="
        {
            let sides = [scope.watching(|| self.scalar(left, scope))?, scope.watching(|| self.scalar(right, scope))?];
            return self.place_equality(joins, sides, is_of_outer_join);
        }
        let (condition, reads) = scope.watching(|| self.condition(conjunct, scope))?;
        joins.step_for(&reads, is_of_outer_join).test(condition, is_of_outer_join);
        Ok(())
    }

    fn place_equality(&self, joins: &mut Joins, [left, right]: [Watched; 2], is_of_outer_join: bool) -> Result<()> {
        let reads = [left.1, right.1];
        let sides = self.unify(vec![left.0, right.0])?;
        let step = joins.step_for(&reads.concat(), is_of_outer_join);
        let is_own = |read: &Option<usize>| read.is_some_and(|place| place >= step.start);
        let is_key =
            |own: usize| !reads[own].is_empty() && reads[own].iter().all(is_own) && !reads[1 - own].iter().any(is_own);
        match (0..2).find(|own| is_key(*own) && step.relation.is_fixed && step.keeps.is_outer() == is_of_outer_join) {
            Some(own) => {
                step.own_keys.push(sides[own].clone());
                step.wanted_keys.push(sides[1 - own].clone());
            }
            None => step.test(self.operator(sides[0].clone(), "=", sides[1].clone())?, is_of_outer_join),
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
            TableFactor::Table { name, alias, args: None, sample: None, .. } => {
                (self.relation(&Name::of_relation(name), &scope)?, function_name(name), alias)
            }
            TableFactor::Table { name, alias, args: Some(ast::TableFunctionArgs { args, .. }), .. }
            | TableFactor::Function { name, alias, args, .. } => {
                let is_numbered = matches!(item, TableFactor::Table { with_ordinality: true, .. });
                let name = function_name(name);
                (function(&name, arguments_of(args)?, alias, is_numbered)?, name, alias)
            }
            TableFactor::UNNEST { alias, array_exprs, with_ordinality, .. } => {
                (function("unnest", array_exprs.iter().collect(), alias, *with_ordinality)?, "unnest".to_owned(), alias)
            }
            TableFactor::Derived { subquery, alias, .. } => (self.query(subquery, Some(&scope))?, String::new(), alias),
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let joined = self.nested_join(table_with_joins, &scope)?;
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
            return self.defining(|| self.query(view, None));
        }
        let inputs = self.scalars(inputs, scope)?;
        let set = match self.set(name, &inputs)? {
            Some(set) => set,
            None => self.call_named(name, inputs).unwrap_or_else(Scalar::failing).into(),
        };
        let mut columns = vec![Column::new(column, set.ty)];
        columns.extend(is_numbered.then(|| Column::new("ordinality", PgType::named("int8"))));
        Ok(Relation::new(columns, move |outer| {
            let mut rows = vec![];
            for (value, number) in (set.values)(outer.unwrap_or(&super::NO_ROW))?.into_iter().zip(1..) {
                push_row(&mut rows, [value].into_iter().chain(is_numbered.then_some(Value::Int(number))).collect())?;
            }
            Ok(rows)
        }))
    }
}

fn kind_of(join: &ast::Join) -> Result<(&JoinConstraint, Keeps)> {
    let (constraint, left, right) = match &join.join_operator {
        JoinOperator::Join(on) | JoinOperator::Inner(on) | JoinOperator::CrossJoin(on) => (on, false, false),
        JoinOperator::Left(on) | JoinOperator::LeftOuter(on) => (on, true, false),
        JoinOperator::Right(on) | JoinOperator::RightOuter(on) => (on, false, true),
        JoinOperator::FullOuter(on) => (on, true, true),
        _ => return Err(Error::unsupported("this kind of join")),
    };
    Ok((constraint, Keeps { left, right }))
}
