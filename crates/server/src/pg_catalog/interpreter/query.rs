//! Whole queries, and the relations that names stand for.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::collections::HashSet;
use std::rc::Rc;

use exact::{Code, Error, Result, Type, Value};
use language::Name;
use sqlparser::ast::{self, Distinct, Expr, LimitClause, OrderByKind, SetExpr, SetOperator, SetQuantifier};

use super::coerce::common_type;
use super::select::sorted;
use super::{Column, Compiler, Frame, NO_ROW, Relation, Row, Rows, Scalar, Scope, depth_of, evaluate_all, push_row};
use crate::pg_catalog::definitions::DEFINITIONS;
use crate::pg_catalog::types::{PgType, text};

/// The direction of one sort key.
#[derive(Clone, Copy)]
pub(super) struct Order {
    is_descending: bool,
    has_nulls_first: bool,
}

impl Order {
    pub fn of(key: &ast::OrderByExpr) -> Order {
        let is_descending = key.options.asc == Some(false);
        Order { is_descending, has_nulls_first: key.options.nulls_first.unwrap_or(is_descending) }
    }

    pub fn compare(self, a: &Value, b: &Value) -> Ordering {
        let (ordering, is_reversed) = match a.is_null() || b.is_null() {
            true => (a.is_null().cmp(&b.is_null()), self.has_nulls_first),
            false => (a.compare(b), self.is_descending),
        };
        if is_reversed { ordering.reverse() } else { ordering }
    }
}

impl Compiler {
    /// A client's query.
    pub fn statement(&self, query: &ast::Query) -> Result<Relation> {
        let relation = self.query(query, None)?;
        let shown = |(place, column): (usize, &Column)| {
            Ok((column.name.clone(), self.shown(Scalar::column(column.ty, place))?))
        };
        let values = relation.columns.iter().enumerate().map(shown).collect::<Result<_>>()?;
        Ok(relation.projected(values))
    }

    pub(super) fn query(&self, query: &ast::Query, outer: Option<&Scope>) -> Result<Relation> {
        let named_before = self.named.borrow().len();
        let compiled = self.fixed_unless_correlated(outer, || {
            if let Some(with) = &query.with {
                with.cte_tables.iter().try_for_each(|named| self.name_query(named, with.recursive, outer))?;
            }
            self.limited(self.ordered(query, outer)?, query)
        });
        self.named.borrow_mut().truncate(named_before);
        compiled
    }

    pub(super) fn fixed_unless_correlated(
        &self,
        outer: Option<&Scope>,
        compile: impl FnOnce() -> Result<Relation>,
    ) -> Result<Relation> {
        let reads = || self.varying_reads.get() + outer.map_or(0, |outer| outer.reads.borrow().len());
        let before = reads();
        let relation = self.nested(compile)?;
        Ok(if reads() == before { relation.fixed() } else { relation })
    }

    fn ordered(&self, query: &ast::Query, outer: Option<&Scope>) -> Result<Relation> {
        let order_by = match query.order_by.as_ref().map(|order| &order.kind) {
            Some(OrderByKind::Expressions(keys)) => &keys[..],
            _ => &[],
        };
        self.sorted_body(&query.body, order_by, outer)
    }

    fn sorted_body(&self, body: &SetExpr, order_by: &[ast::OrderByExpr], outer: Option<&Scope>) -> Result<Relation> {
        let distinct = body.as_select().and_then(|select| select.distinct.as_ref());
        let distinct_on = if let Some(Distinct::On(keys)) = distinct { &keys[..] } else { &[] };
        let keys: Vec<_> = order_by.iter().map(|key| &key.expr).chain(distinct_on).collect();
        let (relation, width, mut places) = match body {
            SetExpr::Select(select) => self.select(select, &keys, outer)?,
            other => {
                let relation = self.compound(other, outer)?;
                let names: Vec<_> = relation.columns.iter().map(|column| column.name.clone()).collect();
                let lacking = || Error::unsupported("sorting a UNION by what is not among its columns");
                let places = keys.iter().map(|key| output_place(key, &names)?.ok_or_else(lacking));
                (relation, names.len(), places.collect::<Result<_>>()?)
            }
        };
        let distinct_places = match distinct {
            Some(Distinct::Distinct) => (0..width).collect(),
            _ => places.split_off(order_by.len()),
        };
        let key = |(place, key): (usize, _)| (Scalar::column(relation.columns[place].ty, place), Order::of(key));
        let order: Vec<_> = places.into_iter().zip(order_by).map(key).collect();
        Ok(Relation::new(relation.columns[..width].to_vec(), move |outer| {
            let mut rows = sorted(Rc::unwrap_or_clone((relation.rows)(outer)?), &order, outer)?;
            if !distinct_places.is_empty() {
                let mut seen = HashSet::new();
                rows.retain(|row| {
                    seen.insert(distinct_places.iter().map(|place| row[*place].clone()).collect::<Row>())
                });
            }
            rows.iter_mut().for_each(|row| row.truncate(width));
            Ok(rows)
        }))
    }

    fn limited(&self, relation: Relation, query: &ast::Query) -> Result<Relation> {
        let (limit, offset) = match &query.limit_clause {
            Some(LimitClause::LimitOffset { limit, offset, .. }) => {
                (limit.as_ref(), offset.as_ref().map(|it| &it.value))
            }
            _ => (None, None),
        };
        let limit = limit.or(query.fetch.as_ref().and_then(|fetch| fetch.quantity.as_ref()));
        if limit.is_none() && offset.is_none() {
            return Ok(relation);
        }
        let count = |count: Option<&Expr>| {
            let Some(count) = count else { return Result::<_>::Ok(None) };
            let count = self.coerce_to(self.scalar(count, &Scope::default())?, "int8")?.value(&NO_ROW)?;
            Ok(count.digits().map(|count| count.max(0) as usize))
        };
        let [limit, offset] = [count(limit)?.unwrap_or(usize::MAX), count(offset)?.unwrap_or(0)];
        Ok(Relation::new(relation.columns, move |outer| {
            Ok((relation.rows)(outer)?.iter().skip(offset).take(limit).cloned().collect())
        }))
    }

    fn compound(&self, body: &SetExpr, outer: Option<&Scope>) -> Result<Relation> {
        match body {
            SetExpr::Query(query) => self.query(query, outer),
            SetExpr::Values(values) => self.values(values, outer),
            SetExpr::SetOperation { op, set_quantifier, left, right } => {
                let side = |side| self.nested(|| self.sorted_body(side, &[], outer));
                let [left, right] = self.aligned([side(left)?, side(right)?])?;
                let operator = *op;
                let is_distinct = *set_quantifier != SetQuantifier::All;
                Ok(Relation::new(left.columns, move |outer| {
                    Ok(combined((left.rows)(outer)?, operator, &(right.rows)(outer)?, is_distinct))
                }))
            }
            _ => Err(Error::unsupported("this kind of query on pg_catalog")),
        }
    }

    fn values(&self, values: &ast::Values, outer: Option<&Scope>) -> Result<Relation> {
        let scope = Scope::new(vec![], outer);
        let rows = values.rows.iter().map(|row| self.scalars(row.iter(), &scope)).collect::<Result<Vec<_>>>()?;
        if rows.iter().any(|row| row.len() != rows[0].len()) {
            return Err(Error::new(Code::SYNTAX, "VALUES lists must all be the same length"));
        }
        let column = |place: usize| {
            Column::new(
                &format!("column{}", place + 1),
                common_type(rows.iter().map(|row: &Vec<Scalar>| row[place].ty)),
            )
        };
        let columns: Vec<_> = (0..rows[0].len()).map(column).collect();
        let typed = |row: Vec<Scalar>| {
            row.into_iter().zip(&columns).map(|(value, column)| self.coerce(value, column.ty)).collect()
        };
        let rows: Vec<Vec<Scalar>> = rows.into_iter().map(typed).collect::<Result<_>>()?;
        Ok(Relation::new(columns, move |outer| {
            rows.iter().map(|row| evaluate_all(row, &Frame { row: &[], outer })).collect()
        }))
    }

    /// Both with the same types.
    fn aligned(&self, sides: [Relation; 2]) -> Result<[Relation; 2]> {
        if sides[0].columns.len() != sides[1].columns.len() {
            return Err(Error::new(Code::SYNTAX, "each side of a UNION must have the same number of columns"));
        }
        let pairs = sides[0].columns.iter().zip(&sides[1].columns);
        let types: Vec<_> = pairs.map(|(left, right)| common_type([left.ty, right.ty].into_iter())).collect();
        let [left, right] = sides.map(|side| self.retyped(side, &types));
        Ok([left?, right?])
    }

    fn retyped(&self, relation: Relation, types: &[PgType]) -> Result<Relation> {
        let columns = relation.columns.iter().enumerate().zip(types);
        let values =
            columns.map(|((place, it), ty)| Ok((it.name.clone(), self.coerce(Scalar::column(it.ty, place), *ty)?)));
        let values = values.collect::<Result<_>>()?;
        Ok(relation.projected(values))
    }

    fn name_query(&self, named: &ast::Cte, may_recur: bool, outer: Option<&Scope>) -> Result<()> {
        let mut relation = match &*named.query.body {
            SetExpr::SetOperation { op: SetOperator::Union, set_quantifier, left, right } if may_recur => {
                self.recursive(&named.alias, left, right, *set_quantifier != SetQuantifier::All, outer)?
            }
            _ => self.query(&named.query, outer)?,
        };
        relation.rename_columns(Some(&named.alias));
        self.named.borrow_mut().push((named.alias.name.value.clone(), relation, depth_of(outer)));
        Ok(())
    }

    /// `step` is run on the rows that it last gave, until it gives none.
    fn recursive(
        &self,
        alias: &ast::TableAlias,
        start: &SetExpr,
        step: &SetExpr,
        is_distinct: bool,
        outer: Option<&Scope>,
    ) -> Result<Relation> {
        let start = self.sorted_body(start, &[], outer)?;
        let latest = Rc::new(RefCell::new(Rows::default()));
        let read = latest.clone();
        let mut itself =
            Relation { rows: Rc::new(move |_| Ok(read.borrow().clone())), is_fixed: false, ..start.clone() };
        itself.rename_columns(Some(alias));
        self.named.borrow_mut().push((alias.name.value.clone(), itself, depth_of(outer)));
        let step = self.sorted_body(step, &[], outer);
        self.named.borrow_mut().pop();
        let [start, step] = self.aligned([start, step?])?;
        let rows = move |outer: Option<&Frame>| {
            let mut all = vec![];
            let mut seen = HashSet::new();
            let mut new = (start.rows)(outer)?.to_vec();
            loop {
                new.retain(|row| !is_distinct || seen.insert(row.clone()));
                if new.is_empty() {
                    return Ok(all);
                }
                new.iter().try_for_each(|row| push_row(&mut all, row.clone()))?;
                latest.replace(Rc::new(new));
                new = (step.rows)(outer)?.to_vec();
            }
        };
        Ok(Relation::new(start.columns, rows))
    }

    /// What a name in `FROM` stands for.
    pub(super) fn relation(&self, name: &Name, scope: &Scope) -> Result<Relation> {
        if let Some((_, relation, depth)) = self.named.borrow().iter().rfind(|(named, ..)| *named == name.text) {
            self.varying_reads.update(|reads| reads + usize::from(!relation.is_fixed));
            let outwards = depth_of(Some(scope)) - depth;
            let rows = relation.rows.clone();
            let from_here =
                move |frame: Option<&Frame>| rows(std::iter::successors(frame, |it| it.outer).nth(outwards));
            return Ok(Relation { rows: Rc::new(from_here), ..relation.clone() });
        }
        let whole = DEFINITIONS.relation(&name.text).unwrap_or_else(|| name.text.clone());
        if let Some(known) = self.known.borrow().get(&whole) {
            return Ok(known.clone());
        }
        let unknown = || Error::new(Code::UNKNOWN_RELATION, format!("relation \"{}\" does not exist", name.text));
        let shape = DEFINITIONS.shapes.get(&whole).ok_or_else(|| unknown().at(name.position))?;
        let columns: Vec<_> = shape.columns.iter().map(|(name, ty)| Column::new(name, *ty)).collect();
        let relation = match DEFINITIONS.views.get(&whole) {
            Some(view) => self.shaped(self.query(view, None)?, &columns)?,
            None => {
                let given = self.given.clone();
                let name = whole.clone();
                Relation::new(columns, move |_| given.rows(&name))
            }
        };
        Ok(self.known.borrow_mut().entry(whole).or_insert(relation.fixed()).clone())
    }

    /// A view's rows with the columns that PostgreSQL has, and then any of its own. Those that it leaves out are blank.
    fn shaped(&self, view: Relation, shape: &[Column]) -> Result<Relation> {
        let own = |place: usize| Scalar::column(view.columns[place].ty, place);
        let mut values = vec![];
        for Column { name, ty, .. } in shape {
            let value = match view.columns.iter().position(|column| column.name == *name) {
                Some(place) => self.coerce(own(place), *ty)?,
                None => Scalar::constant(*ty, blank(*ty)),
            };
            values.push((name.clone(), value));
        }
        let further =
            view.columns.iter().enumerate().filter(|(_, own)| shape.iter().all(|column| column.name != own.name));
        values.extend(further.map(|(place, column)| (column.name.clone(), own(place))));
        Ok(view.projected(values))
    }
}

impl Relation {
    pub(super) fn rename_columns(&mut self, alias: Option<&ast::TableAlias>) {
        let names = alias.into_iter().flat_map(|alias| &alias.columns);
        self.columns.iter_mut().zip(names).for_each(|(column, new)| column.name.clone_from(&new.name.value));
    }
}

/// PostgreSQL's catalog has false, 0 and the like where something does not apply.
fn blank(ty: PgType) -> Value {
    match ty.name() {
        "oid" | "xid" => Value::Int(0),
        "char" => text(""),
        "regproc" => text("-"),
        _ if ty.held_as() == Type::Bool => Value::Bool(false),
        _ => Value::Null,
    }
}

/// Which column a key of `ORDER BY` or `GROUP BY` is, if it is a column's number or name.
pub(super) fn output_place(key: &Expr, names: &[String]) -> Result<Option<usize>> {
    match key {
        Expr::Identifier(name) => Ok(names.iter().position(|output| *output == name.value)),
        Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) => {
            let place = digits.parse::<usize>().ok().and_then(|number| number.checked_sub(1));
            let lacking = || Error::new(Code::new(b"42P10"), format!("position {digits} is not in the select list"));
            place.filter(|place| *place < names.len()).map(Some).ok_or_else(lacking)
        }
        _ => Ok(None),
    }
}

fn combined(left: Rows, operator: SetOperator, right: &[Row], is_distinct: bool) -> Vec<Row> {
    let mut rows = Rc::unwrap_or_clone(left);
    if operator == SetOperator::Union {
        rows.extend_from_slice(right);
    } else {
        let right: HashSet<_> = right.iter().collect();
        rows.retain(|row| right.contains(row) == (operator == SetOperator::Intersect));
    }
    let mut seen = HashSet::new();
    rows.retain(|row| !is_distinct || seen.insert(row.clone()));
    rows
}
