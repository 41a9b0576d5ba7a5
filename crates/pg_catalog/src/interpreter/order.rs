//! `ORDER BY`, `DISTINCT` and `LIMIT`.

use std::cmp::Ordering;
use std::collections::HashSet;
use std::ops::Range;

use exact::{Code, Error, Result, Value};
use sqlparser::ast::{self, Distinct, Expr, LimitClause, OrderByKind, SetExpr};

use super::select::Selected;
use super::{Compiler, Frame, NO_ROW, Relation, Row, Scalar, Scope, key_of};

/// The places of the rows that a query without a limit keeps.
const ALL_ROWS: Range<usize> = 0..usize::MAX;

pub(super) struct SortKeys(Vec<(Scalar, ast::OrderByOptions)>);

impl SortKeys {
    pub fn of(&self, frame: &Frame) -> Result<Row> {
        self.0.iter().map(|(key, _)| key.value(frame)).collect()
    }

    /// Of two rows that begin with their keys.
    pub fn compare(&self, a: &[Value], b: &[Value]) -> Ordering {
        compare(self.0.iter().enumerate().map(|(place, (_, options))| (place, options)), a, b)
    }
}

fn compare<'a>(keys: impl Iterator<Item = (usize, &'a ast::OrderByOptions)>, a: &[Value], b: &[Value]) -> Ordering {
    governor::checkpoint();
    let mut orderings = keys.map(|(place, options)| {
        let (a, b, is_descending) = (&a[place], &b[place], options.asc == Some(false));
        let has_null = a.is_null() || b.is_null();
        let is_reversed = options.nulls_first.filter(|_| has_null).unwrap_or(is_descending);
        if is_reversed { b.compare(a) } else { a.compare(b) }
    });
    orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}

impl Compiler {
    pub(super) fn sort_keys(&self, keys: &[ast::OrderByExpr], scope: &Scope) -> Result<SortKeys> {
        keys.iter().map(|key| Ok((self.scalar(&key.expr, scope)?, key.options))).collect::<Result<_>>().map(SortKeys)
    }

    /// All of a query but its `WITH`.
    pub(super) fn ordered(&self, query: &ast::Query, outer: Option<&Scope>) -> Result<Relation> {
        let order_by = match query.order_by.as_ref().map(|order| &order.kind) {
            Some(OrderByKind::Expressions(keys)) => &keys[..],
            _ => &[],
        };
        self.sorted(&query.body, order_by, self.kept_rows(query)?, outer)
    }

    /// One side of a `UNION`.
    pub(super) fn unordered(&self, body: &SetExpr, outer: Option<&Scope>) -> Result<Relation> {
        self.nested(|| self.sorted(body, &[], ALL_ROWS, outer))
    }

    fn sorted(
        &self,
        body: &SetExpr,
        order_by: &[ast::OrderByExpr],
        kept: Range<usize>,
        outer: Option<&Scope>,
    ) -> Result<Relation> {
        let distinct = body.as_select().and_then(|select| select.distinct.as_ref());
        let distinct_on = if let Some(Distinct::On(keys)) = distinct { &keys[..] } else { &[] };
        let keys: Vec<_> = order_by.iter().map(|key| &key.expr).chain(distinct_on).collect();
        let Selected { relation, width, mut places, deferred } = match body {
            SetExpr::Select(select) => self.select(select, &keys, outer)?,
            other => {
                let relation = self.compound(other, outer)?;
                let names: Vec<_> = relation.columns.iter().map(|column| column.name.clone()).collect();
                let lacking = || Error::unsupported("sorting a UNION by what is not among its columns");
                let places = keys.iter().map(|key| output_place(key, &names)?.ok_or_else(lacking));
                Selected { relation, width: names.len(), places: places.collect::<Result<_>>()?, deferred: vec![] }
            }
        };
        let distinct_places = match distinct {
            Some(Distinct::Distinct) => (0..width).collect(),
            _ => places.split_off(order_by.len()),
        };
        let options: Vec<_> = order_by.iter().map(|key| key.options).collect();
        Ok(Relation::new(relation.columns[..width].to_vec(), move |outer| {
            let mut rows = relation.own_rows(outer)?;
            rows.sort_by(|a, b| compare(places.iter().copied().zip(&options), a, b));
            if !distinct_places.is_empty() {
                let mut seen = HashSet::new();
                rows.retain(|row| seen.insert(key_of(distinct_places.iter().map(|place| &row[*place]))));
            }
            let finished = rows.into_iter().take(kept.end).skip(kept.start).map(|mut row| {
                for (place, value) in &deferred {
                    row[*place] = value.value(&Frame { row: &row[relation.columns.len()..], outer })?;
                }
                row.truncate(width);
                Ok(row)
            });
            finished.collect()
        }))
    }

    /// The places of the rows that its `OFFSET` and `LIMIT` leave.
    fn kept_rows(&self, query: &ast::Query) -> Result<Range<usize>> {
        let (limit, offset) = match &query.limit_clause {
            Some(LimitClause::LimitOffset { limit, offset, .. }) => {
                (limit.as_ref(), offset.as_ref().map(|it| &it.value))
            }
            _ => (None, None),
        };
        let count = |count: Option<&Expr>, clause, code| {
            let Some(count) = count else { return Ok(None) };
            let count = self.coerce_to(self.scalar(count, &Scope::default())?, "int8")?.value(&NO_ROW)?;
            let negative = |_| Error::new(Code::new(code), format!("{clause} must not be negative"));
            count.digits().map(|count| usize::try_from(count).map_err(negative)).transpose()
        };
        let limit = match &query.fetch {
            Some(fetch) if fetch.with_ties || fetch.percent => {
                return Err(Error::unsupported("WITH TIES on pg_catalog"));
            }
            Some(ast::Fetch { quantity: None, .. }) => Some(1),
            Some(fetch) => count(fetch.quantity.as_ref(), "LIMIT", b"2201W")?,
            None => count(limit, "LIMIT", b"2201W")?,
        };
        let offset = count(offset, "OFFSET", b"2201X")?.unwrap_or(0);
        Ok(offset..offset.saturating_add(limit.unwrap_or(usize::MAX)))
    }
}

/// Which column a key of `ORDER BY` or `GROUP BY` is, if it is a column's number or name.
pub(super) fn output_place(key: &Expr, names: &[String]) -> Result<Option<usize>> {
    match language::unparenthesized(key) {
        Expr::Identifier(name) => Ok(names.iter().position(|output| *output == name.value)),
        Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) => {
            let place = digits.parse::<usize>().ok().and_then(|number| number.checked_sub(1));
            let lacking = || Error::new(Code::new(b"42P10"), format!("position {digits} is not in the select list"));
            place.filter(|place| *place < names.len()).map(Some).ok_or_else(lacking)
        }
        _ => Ok(None),
    }
}
