//! Subqueries in expressions, and `ANY` and `ALL`.

use std::cell::OnceCell;
use std::collections::HashSet;

use exact::{Code, Error, Result, Value};
use sqlparser::ast;

use super::arrays::member_type;
use super::expr::decide;
use super::{Compiler, Frame, Relation, Scalar, Scope};
use crate::types::{PgType, array_of};

impl Compiler {
    pub(super) fn exists(&self, query: &ast::Query, scope: &Scope) -> Result<Scalar> {
        let Relation { rows, .. } = self.query(query, Some(scope))?;
        Ok(Scalar::new(PgType::named("bool"), move |frame| Ok(Value::Bool(!rows(Some(frame))?.is_empty()))))
    }

    /// `(query)`
    pub(super) fn only_value(&self, query: &ast::Query, scope: &Scope) -> Result<Scalar> {
        let Relation { columns, rows, .. } = self.single_column(query, scope)?;
        self.subquery_names.borrow_mut().insert(query, columns[0].name.clone());
        Ok(Scalar::new(columns[0].ty, move |frame| match &rows(Some(frame))?[..] {
            [] => Ok(Value::Null),
            [row] => Ok(row[0].clone()),
            _ => Err(Error::new(Code::CARDINALITY, "more than one row returned by a subquery used as an expression")),
        }))
    }

    /// `ARRAY(query)`
    pub(super) fn array_of_rows(&self, query: &ast::Query, scope: &Scope) -> Result<Scalar> {
        let Relation { columns, rows, .. } = self.single_column(query, scope)?;
        let ty = columns[0].ty;
        Ok(Scalar::new(ty.array(), move |frame| array_of(&rows(Some(frame))?.concat(), ty.held_as())))
    }

    /// `value op ANY (query)`, or `ALL`.
    pub(super) fn among_rows(
        &self,
        value: Scalar,
        symbol: &str,
        query: &ast::Query,
        is_any: bool,
        scope: &Scope,
    ) -> Result<Scalar> {
        let relation = self.single_column(query, scope)?;
        let value = self.unify(vec![value, Scalar::column(relation.columns[0].ty, 0)])?.remove(0);
        let is_lookup = relation.is_fixed && is_any && symbol == "=";
        let Relation { rows, .. } = self.retyped(relation, &[value.ty])?;
        if !is_lookup {
            let ty = value.ty;
            return self.quantified(value, symbol, ty, is_any, move |frame| Ok(Some(rows(Some(frame))?.concat())));
        }
        let known = OnceCell::<Result<HashSet<_>>>::new();
        Ok(Scalar::new(PgType::named("bool"), move |frame| {
            let members = known.get_or_init(|| Ok(rows(Some(frame))?.iter().map(|row| row[0].canonical()).collect()));
            let members = members.as_ref().map_err(Error::clone)?;
            Ok(match value.value(frame)?.canonical() {
                Value::Null if !members.is_empty() => Value::Null,
                value if members.contains(&value) => Value::Bool(true),
                _ if members.contains(&Value::Null) => Value::Null,
                _ => Value::Bool(false),
            })
        }))
    }

    /// `value op ANY (array)`, or `ALL`.
    pub(super) fn among_members(&self, value: Scalar, symbol: &str, array: Scalar, is_any: bool) -> Result<Scalar> {
        let array = if array.ty.member().is_some() { array } else { self.coerce(array, value.ty.array())? };
        let member = member_type(array.ty)?;
        let value = if value.ty.is_unknown() { self.coerce(value, member)? } else { value };
        self.quantified(value, symbol, member, is_any, move |frame| {
            Some(array.value(frame)?).filter(|it| !it.is_null()).map(|it| array.ty.members_of(&it)).transpose()
        })
    }

    /// `members` gives nothing for an array that is NULL.
    fn quantified(
        &self,
        value: Scalar,
        symbol: &str,
        member: PgType,
        is_any: bool,
        members: impl Fn(&Frame) -> Result<Option<Vec<Value>>> + 'static,
    ) -> Result<Scalar> {
        let compared = self.operator(Scalar::column(value.ty, 0), symbol, Scalar::column(member, 1))?;
        Ok(Scalar::new(PgType::named("bool"), move |frame| {
            let value = value.value(frame)?;
            let compare = |member| compared.value(&Frame { row: &[value.clone(), member], outer: None });
            members(frame)?.map_or(Ok(Value::Null), |members| decide(members.into_iter().map(compare), is_any))
        }))
    }

    fn single_column(&self, query: &ast::Query, scope: &Scope) -> Result<Relation> {
        let relation = self.query(query, Some(scope))?;
        match relation.columns.len() {
            1 => Ok(relation),
            _ => Err(Error::new(Code::SYNTAX, "subquery must return only one column")),
        }
    }
}
