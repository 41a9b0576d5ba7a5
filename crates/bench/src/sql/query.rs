//! Queries. Conditions are lists of conjuncts, so that each can be dropped alone.

use std::fmt;

use itertools::Itertools;

use super::{Expr, Form};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Query {
    pub with: Vec<(String, Query)>,
    pub selects: Vec<Select>,
    /// What joins the selects, if not `UNION ALL`.
    pub set_operator: Option<&'static str>,
    pub order_by: Vec<Order>,
    pub limit: Option<Expr>,
    pub offset: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Order {
    /// The output column's place, from 0.
    pub column: usize,
    /// Such as ` DESC NULLS LAST`.
    pub direction: &'static str,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Select {
    pub distinct: bool,
    /// The places of the output columns in `DISTINCT ON`.
    pub distinct_on: Vec<usize>,
    pub items: Vec<Item>,
    /// The first one's join is [`Join::Comma`].
    pub from: Vec<Relation>,
    pub filter: Vec<Expr>,
    pub group_by: Vec<Expr>,
    /// Such as `ROLLUP ({keys})`, if the keys are not simply listed.
    pub grouping_sets: Option<&'static str>,
    pub having: Vec<Expr>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Item {
    pub expr: Expr,
    pub alias: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Relation {
    pub join: Join,
    pub source: Source,
    /// Whether it is a subquery that may read the relations before it.
    pub lateral: bool,
    /// Unique in the whole query. A table that goes by its own name has that here.
    pub alias: String,
    /// With neither this nor `using`, an inner join is a `CROSS JOIN` and an outer join is `ON true`.
    pub on: Vec<Expr>,
    pub using: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Join {
    Comma,
    Inner,
    Left,
    Right,
    Full,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Source {
    /// A table, a capture or a name from `WITH`.
    Named(String),
    Query(Query),
}

impl Query {
    pub fn of(select: Select) -> Query {
        Query { selects: vec![select], ..Query::default() }
    }

    pub fn has_parameters(&self) -> bool {
        let mut found = false;
        self.clone().rewrite(&mut |expr| found |= matches!(expr.form, Form::Parameter(_)));
        found
    }

    pub fn width(&self) -> usize {
        self.selects[0].items.len()
    }

    /// Spells out the promise that ties in `ORDER BY` are broken by the other output columns.
    pub fn break_ties(&mut self) {
        if !self.order_by.is_empty() {
            let others = (0..self.width()).filter(|&column| self.order_by.iter().all(|order| order.column != column));
            let others: Vec<_> = others.map(|column| Order { column, direction: "" }).collect();
            self.order_by.extend(others);
        }
    }

    /// Whether it names `source` anywhere but in a `WITH` query that nothing uses.
    pub fn reads(&self, source: &str) -> bool {
        let through = |(name, query): &(String, Query)| name != source && query.reads(source) && self.reads(name);
        self.selects.iter().any(|select| select.reads(source)) || self.with.iter().any(through)
    }

    /// See [`Expr::rewrite`].
    pub fn rewrite(&mut self, change: &mut impl FnMut(&mut Expr)) {
        self.with.iter_mut().for_each(|(_, query)| query.rewrite(change));
        for select in &mut self.selects {
            for relation in &mut select.from {
                if let Source::Query(query) = &mut relation.source {
                    query.rewrite(change);
                }
            }
            select.exprs_mut().for_each(|expr| expr.rewrite(change));
        }
        self.limit.iter_mut().for_each(|limit| limit.rewrite(change));
    }
}

impl Select {
    /// The conjuncts of every `ON` and of `WHERE`.
    pub fn conditions(&self) -> impl Iterator<Item = &Expr> {
        self.from.iter().flat_map(|relation| &relation.on).chain(&self.filter)
    }

    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.items.iter().map(|item| &item.expr).chain(self.conditions()).chain(&self.group_by).chain(&self.having)
    }

    pub fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let on = self.from.iter_mut().flat_map(|relation| &mut relation.on);
        let items = self.items.iter_mut().map(|item| &mut item.expr);
        items.chain(on).chain(&mut self.filter).chain(&mut self.group_by).chain(&mut self.having)
    }

    fn reads(&self, source: &str) -> bool {
        let direct = |relation: &Relation| match &relation.source {
            Source::Named(name) => name == source,
            Source::Query(query) => query.reads(source),
        };
        self.from.iter().any(direct) || self.exprs().flat_map(Expr::subqueries).any(|query| query.reads(source))
    }
}

impl Relation {
    pub fn new(source: Source, alias: String) -> Relation {
        Relation { join: Join::Comma, source, lateral: false, alias, on: Vec::new(), using: None }
    }

    /// The relation as `FROM` has it, without its join.
    pub fn item(&self) -> String {
        match &self.source {
            Source::Named(name) if *name == self.alias => name.clone(),
            source => format!("{}{source} {}", if self.lateral { "LATERAL " } else { "" }, self.alias),
        }
    }
}

impl fmt::Display for Query {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.with.is_empty() {
            let recursive = if self.with.iter().any(|(name, query)| query.reads(name)) { "RECURSIVE " } else { "" };
            write!(
                f,
                "WITH {recursive}{} ",
                self.with.iter().map(|(name, query)| format!("{name} AS ({query})")).format(", ")
            )?;
        }
        write!(f, "{}", self.selects.iter().format(&format!(" {} ", self.set_operator.unwrap_or("UNION ALL"))))?;
        let order = self.order_by.iter().map(|order| format!("{}{}", order.column + 1, order.direction));
        clause(f, "ORDER BY", order, ", ")?;
        clause(f, "LIMIT", &self.limit, "")?;
        clause(f, "OFFSET", (self.offset > 0).then_some(self.offset), "")
    }
}

impl fmt::Display for Select {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if self.distinct { "SELECT DISTINCT" } else { "SELECT" })?;
        if !self.distinct_on.is_empty() {
            write!(f, " DISTINCT ON ({})", self.distinct_on.iter().map(|place| place + 1).format(", "))?;
        }
        write!(f, " {}", self.items.iter().format(", "))?;
        for (place, relation @ Relation { join, on, using, .. }) in self.from.iter().enumerate() {
            let item = relation.item();
            let on = on.iter().join(" AND ");
            let word = match join {
                Join::Comma | Join::Inner => "JOIN",
                Join::Left => "LEFT JOIN",
                Join::Right => "RIGHT JOIN",
                Join::Full => "FULL JOIN",
            };
            match (join, using) {
                _ if place == 0 => write!(f, " FROM {item}")?,
                (Join::Comma, _) => write!(f, ", {item}")?,
                (_, Some(column)) => write!(f, " {word} {item} USING ({column})")?,
                (Join::Inner, _) if on.is_empty() => write!(f, " CROSS JOIN {item}")?,
                _ => write!(f, " {word} {item} ON {}", if on.is_empty() { "true" } else { &on })?,
            }
        }
        clause(f, "WHERE", &self.filter, " AND ")?;
        // A key that is also an output is written as its place, so that a parameter in it is surely the same one.
        let place = |key: &Expr| self.items.iter().position(|item| item.expr == *key && item.alias.is_some());
        let keys = self.group_by.iter().map(|key| place(key).map_or(key.to_string(), |place| (place + 1).to_string()));
        match self.grouping_sets.filter(|_| !self.group_by.is_empty()) {
            Some(sets) => write!(f, " GROUP BY {}", sets.replace("{keys}", &keys.collect_vec().join(", ")))?,
            None => clause(f, "GROUP BY", keys, ", ")?,
        }
        clause(f, "HAVING", &self.having, " AND ")
    }
}

impl fmt::Display for Item {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.expr.fmt(f)?;
        clause(f, "AS", &self.alias, "")
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Source::Named(name) => f.write_str(name),
            Source::Query(query) => write!(f, "({query})"),
        }
    }
}

/// Writes ` KEYWORD a, b`, or nothing if there are no parts.
pub(super) fn clause<T: fmt::Display>(
    f: &mut fmt::Formatter<'_>,
    keyword: &str,
    parts: impl IntoIterator<Item = T>,
    separator: &str,
) -> fmt::Result {
    let mut parts = parts.into_iter().peekable();
    if parts.peek().is_some() { write!(f, " {keyword} {}", parts.format(separator)) } else { Ok(()) }
}
