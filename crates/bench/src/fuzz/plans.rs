//! Outcomes that depend on PostgreSQL's plan. The promise is that any outcome it could give is right.
//!
//! In `WHERE b <> 0 AND a / b > 1` one plan divides by zero and another does not. So a mismatch is put to PostgreSQL as
//! a further question, and is a difference unless PostgreSQL itself excuses it:
//!
//! - **PostgreSQL failed and we did not.** A plan can skip a computation only if the answer does not depend on it. The
//!   query is run again with each failing value replaced by a *stand-in*: NULL, then 0, then 1, then a large negative
//!   number, and for a float both infinities. Our answer must equal every one of those. The outputs of a query that has
//!   neither `HAVING` nor `LIMIT` are computed by every plan, and get no stand-ins. Or else one of the
//!   [`other_join_orders`] must give our answer, as one does that begins at an empty table.
//! - **We failed and PostgreSQL did not.** A plan may test a condition before any other, but computes an output or an
//!   aggregate's argument only on rows that passed its own `WHERE`. *Probes* evaluate each condition on the unfiltered
//!   rows of the relations that it reads, and each `SELECT`'s outputs without what comes after them. One of them must
//!   raise the error that we raised. So `SELECT sum(a / b) … WHERE b <> 0` may never fail.
//! - **Both answered**, differently. Which of 1.0 and 1.00 `min` keeps depends on the order of rows, and shows once it
//!   is divided or printed. One of the [`other_plans`] or [`other_hash_tables`] must give our answer, or, if only trailing
//!   zeros differ, change PostgreSQL's own in the same columns. Or [`with_capture_shuffled`] must give our very digits.
//!
//! The first two are necessary conditions, not proofs that such a plan exists, so the report counts them apart. A
//! scenario's statements get none of these excuses. The first that fails in PostgreSQL must fail here, and with another
//! code only if it raises that on another row: see [`row_by_row`].

use std::ops::RangeInclusive;

use itertools::Itertools;

use crate::sql::{Expr, Form, Item, Join, Kind, Query, Relation, Select, Source, Statement, Table};

const PLANNER_SETTINGS: &[&str] = &[
    "SET LOCAL enable_hashagg = off",
    "SET LOCAL enable_sort = off",
    "SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off",
    "SET LOCAL enable_hashjoin = off; SET LOCAL enable_nestloop = off",
    "SET LOCAL enable_mergejoin = off; SET LOCAL enable_nestloop = off; SET LOCAL join_collapse_limit = 1",
];

/// Only floats have the last two.
const STAND_INS: usize = 6;
/// Each is tried forwards and backwards.
const SHUFFLES: usize = 12;
/// The powers of two that the planner is told a page's rows are.
const CLAIMED_ROWS_LOG2: RangeInclusive<u32> = 3..=12;

pub const FUNCTIONS: &str = "
CREATE FUNCTION pg_temp.spelled(anyelement) RETURNS text STABLE LANGUAGE sql
  AS $$ SELECT 'CAST(' || quote_nullable($1) || ' AS ' || pg_typeof($1) || ')' $$;
CREATE FUNCTION pg_temp.stand_in(sample anyelement) RETURNS anyelement STABLE LANGUAGE plpgsql AS $$
  BEGIN
    RETURN (CASE WHEN pg_typeof(sample)::text ~ 'date|time' THEN ARRAY[NULL, '1900-01-01', '2024-01-01', '2100-01-01']
                 WHEN pg_typeof(sample)::text = 'boolean' THEN ARRAY[NULL, 'f', 't', 'f']
                 WHEN pg_typeof(sample)::text ~ 'real|double' THEN ARRAY[NULL, '0', '1', '-30000', '-inf', 'inf']
                 ELSE ARRAY[NULL, '0', '1', '-30000'] END)[current_setting('fuzz.stand_in')::integer];
  END $$;
CREATE FUNCTION pg_temp.attempt(sql text, sample anyelement) RETURNS anyelement STABLE LANGUAGE plpgsql AS $$
  DECLARE result ALIAS FOR $0;
  BEGIN
    EXECUTE 'SELECT ' || sql INTO result;
    RETURN result;
  EXCEPTION WHEN data_exception THEN
    RETURN pg_temp.stand_in(sample);
  END $$;
CREATE FUNCTION pg_temp.error_of(sql text) RETURNS text LANGUAGE plpgsql AS $$
  BEGIN
    EXECUTE sql;
    RAISE 'it is undone';
  EXCEPTION WHEN OTHERS THEN
    RETURN SQLSTATE;
  END $$";

/// SQL that makes PostgreSQL choose another plan, or meet the rows in another order, for the rest of a transaction.
pub fn other_plans(tables: &[Table]) -> impl Iterator<Item = String> {
    other_plans_of_round(tables, 0)
}

/// The same, with other shuffles in each round.
pub fn other_plans_of_round(tables: &[Table], round: usize) -> impl Iterator<Item = String> {
    let shuffles = (round * SHUFFLES..(round + 1) * SHUFFLES).map(|salt| format!("md5(row_number || '/{salt}')"));
    let orders = shuffles.chain(["row_number".to_owned()]).cartesian_product(["ASC", "DESC"]);
    let reorderings = orders.map(move |(key, direction)| {
        let reordered = |Table { name, .. }: &Table| {
            format!("WITH old AS (DELETE FROM {name} RETURNING *) INSERT INTO {name} SELECT * FROM old ORDER BY {key} {direction}")
        };
        tables.iter().map(reordered).join("; ")
    });
    PLANNER_SETTINGS.iter().map(|settings| settings.to_string()).chain(reorderings)
}

/// SQL that makes PostgreSQL give its groups in another order, for the rest of a transaction.
///
/// They leave a hash table in the order of its buckets, however the rows lie. The planner sizes that table from the
/// statistics, so those alone are changed, as if they were out of date.
pub fn other_hash_tables(tables: &[Table]) -> impl Iterator<Item = String> {
    let ids = tables.iter().map(|table| format!("'{}'::regclass", table.name)).join(", ");
    CLAIMED_ROWS_LOG2.map(move |power| {
        format!(
            "SET LOCAL enable_sort = off; UPDATE pg_statistic SET stadistinct = -1 WHERE starelid IN ({ids}); \
             UPDATE pg_class SET relpages = 1, reltuples = 2 ^ {power} WHERE oid IN ({ids})"
        )
    })
}

/// SQL that has PostgreSQL take each table in turn for one row, and so begin its joins there, for the rest of a transaction.
pub fn other_join_orders(tables: &[Table]) -> impl Iterator<Item = String> {
    let shrunk = |name| format!("UPDATE pg_class SET relpages = 1000000, reltuples = 1 WHERE oid = '{name}'::regclass");
    tables.iter().map(move |table| shrunk(&table.name))
}

/// The query with the capture's rows in other orders, if those are groups that nothing sorts. A window's sort gives them no order.
pub fn with_capture_shuffled(query: &Query, capture: &str, round: usize) -> Vec<Query> {
    let is_unordered = |query: &Query| {
        query.order_by.is_empty() && matches!(&query.selects[..], [select] if !select.group_by.is_empty())
    };
    let Some((_, groups)) = query.with.first().filter(|(name, query)| name == capture && is_unordered(query)) else {
        return vec![];
    };
    let shuffled = |salt| {
        let rows = format!("(SELECT * FROM ({groups}) groups ORDER BY md5(groups::text || '/{salt}'))");
        let items = vec![Item { expr: Expr::call(Kind::Text, "*", []), alias: None }];
        let mut query = query.clone();
        query.with[0].1 = Query::of(Select {
            items,
            from: vec![Relation::new(Source::Named(rows), "shuffled".into())],
            ..Select::default()
        });
        query
    };
    (round * SHUFFLES..(round + 1) * SHUFFLES).map(shuffled).collect()
}

/// The query with the branches of its unions the other way round, as a parallel plan may read them.
pub fn with_unions_reversed(mut query: Query) -> Query {
    for (_, definition) in &mut query.with {
        *definition = with_unions_reversed(std::mem::take(definition));
    }
    for relation in query.selects.iter_mut().flat_map(|select| &mut select.from) {
        if let Source::Query(inner) = &mut relation.source {
            *inner = with_unions_reversed(std::mem::take(inner));
        }
    }
    if query.set_operator.is_none_or(|operator| operator.contains("UNION"))
        && let [first, .., last] = &mut query.selects[..]
    {
        // The first branch names the columns.
        first.items.iter_mut().zip(&mut last.items).for_each(|(a, b)| std::mem::swap(&mut a.alias, &mut b.alias));
        query.selects.reverse();
    }
    query
}

/// A query for the codes of the errors that an `UPDATE` or a `DELETE` raises when it is confined to each row in turn.
pub fn row_by_row(statement: &Statement) -> Option<String> {
    let mut confined = statement.clone();
    confined.filter_mut()?.push(Expr::call(Kind::Boolean, "ctid = ", []));
    let sql = confined.to_string().replace('\'', "''");
    Some(format!("SELECT DISTINCT pg_temp.error_of('{sql}' || quote_literal(ctid)) FROM {}", statement.table()?))
}

/// The setting that chooses each stand-in.
pub fn stand_in_settings() -> impl Iterator<Item = String> {
    (1..=STAND_INS).map(|number| format!("SET LOCAL fuzz.stand_in = {number}"))
}

pub fn forgive_query(query: &mut Query) {
    let original = query.clone();
    query.rewrite(&mut forgive_call);
    for (select, original) in query.selects.iter_mut().zip(original.selects) {
        if query.limit.is_none()
            && select.having.is_empty()
            && select.distinct_on.is_empty()
            && select.group_by.iter().all(|key| key.arguments().is_empty())
        {
            for (item, original) in select.items.iter_mut().zip(original.items) {
                // A constant fails while planning, whether or not there are rows. A parameter need not.
                if !original.expr.has(|form| matches!(form, Form::Subquery { .. } | Form::Parameter(_))) {
                    *item = original;
                }
            }
        }
    }
}

fn forgive_call(expr: &mut Expr) {
    let kind = expr.kind;
    match &mut expr.form {
        Form::Subquery { template, .. } if template == "({query})" => {
            *template = "(SELECT CASE WHEN count(*) > 1 THEN pg_temp.stand_in((array_agg(v))[1]) \
                         ELSE (array_agg(v))[1] END FROM ({query}) scalar(v))"
                .into();
        }
        Form::Call { template, arguments } if can_fail(kind, template) => {
            let mut values = arguments.iter();
            let quoted = |text: &str| format!("'{}'", text.replace('\'', "''"));
            let text = Expr::pieces(template).map(|(text, hole)| match hole.and_then(|_| values.next()) {
                Some(Expr { form: Form::Literal(literal), .. }) => quoted(&format!("{text}{literal}")),
                Some(_) => format!("{} || pg_temp.spelled({{x}})", quoted(text)),
                None => quoted(text),
            });
            // The branch that is never taken gives the function its type.
            let template = format!("pg_temp.attempt({}, CASE WHEN false THEN {template} END)", text.format(" || "));
            let spelled = arguments.iter().filter(|argument| !matches!(argument.form, Form::Literal(_)));
            *expr = Expr::call(kind, template, spelled.chain(&*arguments).cloned().collect_vec());
        }
        _ => {}
    }
}

fn can_fail(kind: Kind, template: &str) -> bool {
    matches!(kind, Kind::Integer | Kind::Number | Kind::Float) && !is_lazy(template) && !template.starts_with("nullif")
}

/// Whether it evaluates an argument only on the rows that need it.
fn is_lazy(template: &str) -> bool {
    template.starts_with("CASE") || template.starts_with("coalesce")
}

pub fn query_probes(query: &Query) -> Vec<String> {
    let mut probes = Probes::default();
    probes.query(query);
    probes.found.into_iter().unique().collect()
}

#[derive(Default)]
struct Probes {
    with: Vec<(String, Query)>,
    /// The relations of the enclosing queries. The `on` of each has the conditions that its rows have surely passed.
    visible: Vec<Relation>,
    found: Vec<String>,
}

impl Probes {
    fn query(&mut self, query: &Query) {
        for (name, definition) in &query.with {
            let outer = self.with.len();
            self.query(definition);
            self.with.truncate(outer);
            self.with.push((name.clone(), definition.clone()));
        }
        query.selects.iter().for_each(|select| self.select(select));
    }

    fn select(&mut self, select: &Select) {
        let enclosing = self.visible.len();
        for (place, relation) in select.from.iter().enumerate() {
            if let Source::Query(query) = &relation.source {
                self.enter(&select.from[..if relation.lateral { place } else { 0 }]);
                self.visible[enclosing..].iter_mut().for_each(|earlier| earlier.on = restrictions(select, earlier));
                self.query(query);
                self.visible.truncate(enclosing);
            }
        }
        let tested = select.having.iter().flat_map(eager_parts).map(|expr| Item { expr: expr.clone(), alias: None });
        for item in select.items.iter().cloned().chain(tested) {
            self.evaluate(Select { items: vec![item], having: Vec::new(), ..without_distinct(select) }, false);
        }

        self.enter(&select.from);
        // A condition of HAVING that has no aggregate may be moved to WHERE.
        let moved = select.having.iter().filter(|expr| !expr.has(|form| matches!(form, Form::Aggregate { .. })));
        for part in select.conditions().chain(moved).flat_map(eager_parts) {
            let alone = Select { items: vec![Item { expr: part.clone(), alias: None }], ..Select::default() };
            self.evaluate(alone.clone(), false);
            self.evaluate(alone, true);
        }
        select.exprs().flat_map(Expr::subqueries).for_each(|query| self.query(query));
        self.visible.truncate(enclosing);
    }

    /// Makes the relations visible. Those that a join may pad with NULLs are marked as left-joined.
    fn enter(&mut self, from: &[Relation]) {
        let pads_all = from.iter().any(|relation| matches!(relation.join, Join::Right | Join::Full));
        let marked =
            |it: &Relation| Relation { join: if pads_all { Join::Left } else { it.join }, on: vec![], ..it.clone() };
        self.visible.extend(from.iter().map(marked));
    }

    /// Adds a probe that runs `select` for every combination of rows of the visible relations that it reads. If
    /// `pushed_down`, those that are subqueries lose their conditions, as when a condition is moved into them.
    fn evaluate(&mut self, select: Select, pushed_down: bool) {
        let text = select.to_string();
        let loosen = |query: &Query| if pushed_down { unfiltered(query) } else { query.clone() };
        // From the last, since a subquery may read the relations before it.
        let mut from: Vec<String> = Vec::new();
        let mut passed = vec!["true".to_owned()];
        for relation in self.visible.iter().rev() {
            let prefix = format!("{}.", relation.alias);
            if !from.iter().chain([&text]).any(|reader| reader.contains(&prefix)) {
                continue;
            }
            passed.extend(relation.on.iter().map(Expr::to_string));
            let item = match &relation.source {
                Source::Query(query) => format!("LATERAL ({}) {}", loosen(query), relation.alias),
                Source::Named(_) => relation.item(),
            };
            let switch = relation.alias.replace('.', "_") + "_";
            from.push(match relation.join {
                Join::Left => format!("(VALUES (true), (false)) {switch}(kept) LEFT JOIN {item} ON {switch}.kept, "),
                _ => format!("{item}, "),
            });
        }
        let with = self.with.iter().map(|(name, query)| format!("{name} AS ({}), ", loosen(query)));
        let (with, from) = (with.format(""), from.iter().rev().format(""));
        let passed = passed.join(" AND ");
        let probe = format!("SELECT count(v) FROM {from}LATERAL ({text} OFFSET 0) probe(v) WHERE {passed}");
        self.found.push(format!("WITH {with}nothing AS (SELECT) {probe}"));
    }
}

/// The conditions that every plan tests as it scans a table, and so before a lateral subquery sees the row.
fn restrictions(select: &Select, table: &Relation) -> Vec<Expr> {
    let is_column = |form: &Form| matches!(form, Form::Column { .. });
    let reads_more = |form: &Form| match form {
        Form::Column { relation, .. } => *relation != table.alias,
        form => matches!(form, Form::Subquery { .. }),
    };
    let is_scanned = table.join != Join::Left && matches!(table.source, Source::Named(_));
    select.filter.iter().filter(|it| is_scanned && it.has(is_column) && !it.has(reads_more)).cloned().collect()
}

/// Whether it aggregates all its rows into one.
fn is_total(select: &Select) -> bool {
    let folds = |form: &Form| match form {
        Form::Aggregate { template, .. } => !template.contains("OVER") && !template.contains("series"),
        _ => false,
    };
    select.group_by.is_empty() && select.items.iter().any(|item| item.expr.has(folds))
}

fn without_distinct(select: &Select) -> Select {
    Select { distinct: false, distinct_on: Vec::new(), ..select.clone() }
}

/// The query without the conditions that one from outside can overtake.
fn unfiltered(query: &Query) -> Query {
    let mut query = query.clone();
    for select in query.selects.iter_mut().filter(|_| query.limit.is_none()) {
        select.having.clear();
        if is_total(select) {
            continue;
        }
        select.filter.clear();
        for relation in &mut select.from {
            if relation.join == Join::Inner {
                relation.on.clear();
            }
            if let Source::Query(inner) = &mut relation.source {
                *inner = unfiltered(inner);
            }
        }
    }
    query
}

/// The parts of a condition that a plan may evaluate first: the operands of its logic and its comparisons.
fn eager_parts(condition: &Expr) -> Vec<&Expr> {
    match &condition.form {
        Form::Call { template, arguments } if condition.kind == Kind::Boolean && !is_lazy(template) => {
            arguments.iter().flat_map(eager_parts).collect()
        }
        Form::Literal(_) => Vec::new(),
        Form::Subquery { arguments, .. } => arguments.iter().flat_map(eager_parts).chain([condition]).collect(),
        _ => vec![condition],
    }
}
