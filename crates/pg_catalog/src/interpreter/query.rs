//! Whole queries, and the relations that names stand for.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;
use std::rc::Rc;

use exact::{Code, Error, Result, Type, Value};
use language::Name;
use sqlparser::ast::{self, SetExpr, SetOperator, SetQuantifier};

use super::coerce::common_type;
use super::{
    Column, Compiler, Frame, Relation, Row, Rows, Scalar, Scope, depth_of, evaluate_all, in_star_order, key_of,
    push_row,
};
use crate::definitions::DEFINITIONS;
use crate::types::{PgType, text};

impl Compiler {
    /// A client's query.
    pub fn statement(&self, query: &ast::Query) -> Result<Relation> {
        let relation = self.query_read_once(query, None)?;
        let shown = |(place, column): (usize, &Column)| {
            Ok((column.name.clone(), self.shown(Scalar::column(column.ty, place))?))
        };
        let values = relation.columns.iter().enumerate().map(shown).collect::<Result<_>>()?;
        Ok(relation.projected(values))
    }

    pub(super) fn query(&self, query: &ast::Query, outer: Option<&Scope>) -> Result<Relation> {
        self.fixed_unless_correlated(outer, || self.query_read_once(query, outer))
    }

    /// It does not keep its rows.
    fn query_read_once(&self, query: &ast::Query, outer: Option<&Scope>) -> Result<Relation> {
        let named_before = self.named.borrow().len();
        let mut named = query.with.iter().flat_map(|with| with.cte_tables.iter().map(|named| (named, with.recursive)));
        let named = named.try_for_each(|(named, may_recur)| self.name_query(named, may_recur, outer));
        let compiled = named.and_then(|()| self.ordered(query, outer));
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

    pub(super) fn compound(&self, body: &SetExpr, outer: Option<&Scope>) -> Result<Relation> {
        match body {
            SetExpr::Query(query) => self.query(query, outer),
            SetExpr::Values(values) => self.values(values, outer),
            SetExpr::SetOperation { op, set_quantifier, left, right } => {
                let [left, right] = self.aligned([self.unordered(left, outer)?, self.unordered(right, outer)?])?;
                let operator = *op;
                let is_distinct = *set_quantifier != SetQuantifier::All;
                Ok(Relation::new(left.columns.clone(), move |outer| {
                    Ok(combined(left.own_rows(outer)?, operator, right.own_rows(outer)?, is_distinct))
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

    pub(super) fn retyped(&self, relation: Relation, types: &[PgType]) -> Result<Relation> {
        let columns = relation.columns.iter().enumerate().zip(types);
        let values =
            columns.map(|((place, it), ty)| Ok((it.name.clone(), self.coerce(Scalar::column(it.ty, place), *ty)?)));
        let values = values.collect::<Result<_>>()?;
        Ok(relation.projected(values))
    }

    fn name_query(&self, named: &ast::Cte, may_recur: bool, outer: Option<&Scope>) -> Result<()> {
        let look = |name: &ast::ObjectName| match Name::of_relation(name).text == named.alias.name.value {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        };
        let recurs = may_recur && ast::visit_relations(&named.query, look).is_break();
        let mut relation = match &*named.query.body {
            SetExpr::SetOperation { op: SetOperator::Union, set_quantifier, left, right } if recurs => {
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
        let start = self.unordered(start, outer)?;
        let latest = Rc::new(RefCell::new(Rows::default()));
        let read = latest.clone();
        let mut itself =
            Relation { rows: Rc::new(move |_| Ok(read.borrow().clone())), is_fixed: false, ..start.clone() };
        itself.rename_columns(Some(alias));
        self.named.borrow_mut().push((alias.name.value.clone(), itself, depth_of(outer)));
        let step = self.unordered(step, outer);
        self.named.borrow_mut().pop();
        let [start, step] = self.aligned([start, step?])?;
        let rows = move |outer: Option<&Frame>| {
            let mut all = vec![];
            let mut seen = HashSet::new();
            let mut new = (start.rows)(outer)?.to_vec();
            loop {
                new.retain(|row| !is_distinct || seen.insert(key_of(row)));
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
        let mut relation = match DEFINITIONS.views.get(&whole) {
            Some(view) => self.shaped(self.defining(|| self.query_read_once(view, None))?, &columns)?,
            None => {
                let given = self.given.clone();
                let name = whole.clone();
                Relation::new(columns, move |_| given.rows(&name))
            }
        };
        relation.columns.iter_mut().for_each(|column| column.table_id = shape.oid.map(|(id, _)| id));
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
        let shown = in_star_order(&self.columns).into_iter().filter(|place| !self.columns[*place].is_merged);
        for (place, new) in shown.collect::<Vec<_>>().into_iter().zip(names) {
            self.columns[place].name.clone_from(&new.name.value);
        }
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

fn combined(mut rows: Vec<Row>, operator: SetOperator, mut right: Vec<Row>, is_distinct: bool) -> Vec<Row> {
    if operator == SetOperator::Union {
        rows.append(&mut right);
    }
    let mut seen = HashSet::new();
    rows.retain(|row| !is_distinct || seen.insert(key_of(row)));
    if operator != SetOperator::Union {
        let mut counts = HashMap::<Row, usize>::new();
        right.iter().for_each(|row| *counts.entry(key_of(row)).or_default() += 1);
        rows.retain(|row| {
            let partner = counts.get_mut(&key_of(row)).filter(|left| **left > 0).map(|left| *left -= 1);
            partner.is_some() == (operator == SetOperator::Intersect)
        });
    }
    rows
}
