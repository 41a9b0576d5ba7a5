//! One plan for two queries, of which one subsumes the other: it takes in the same rows, and more.
//!
//! A query's relaxable twin joins the same tables, but keeps the rows that fail a filter or find no partner. Its terms
//! are the query's own, and some more. So its term query is run with the other's columns added, and with a last column
//! that tells whether the other would have had the row:
//!
//! ```text
//! narrow   SELECT region, sum(seconds)           FROM calls      JOIN customers … WHERE billable GROUP BY 1
//! wide     SELECT region, billable, sum(seconds) FROM calls LEFT JOIN customers …                GROUP BY 1, 2
//! both     the wide one, grouped also by `billable AND customers.id IS NOT NULL`
//! ```
//!
//! That is exact because, where every outer join has found a partner, a tree of joins is its tables' product under all
//! its conditions, whatever its shape. It then suffices that the wide one has no condition that the narrow one lacks.

use std::collections::HashMap;

use exact::{Aggregate, Column, Expr, Function, Type};

use crate::{Fresh, JoinKind, Plan, Source, prune};

/// The largest expression, in nodes, that is written out over the tables' columns.
const MAX_NODES: usize = 200;

/// A plan whose rows serve both a narrow query and a wide one.
pub struct Subsumption {
    /// Has the narrow query's columns, then any others of the wide one's, then whether the term is the narrow one's too.
    pub plan: Plan,
    /// Where each of the wide query's columns is.
    pub positions: Vec<usize>,
    /// The columns that tell apart terms which the narrow query would have folded, unless they have one value in those.
    pub finer_keys: Vec<usize>,
}

/// The plan with all the columns that its operators define.
fn without_keeps(mut plan: Plan) -> Plan {
    plan.walk_mut(&mut |node| {
        if let Plan::Keep { input, .. } = node {
            *node = input.take();
        }
    });
    plan
}

/// None if the two are not alike enough. The plan may raise errors about data that neither would.
pub fn subsume(narrow: &Plan, wide: &Plan) -> Option<Subsumption> {
    let mut fresh = Fresh::after([narrow, wide]);
    let narrow = Folded::of(narrow.renumbered(&mut fresh))?;
    let wide = Folded::of(wide.clone())?;
    let own = Product::of(&narrow.rows)?;
    let all = Product::of(&wide.rows)?;
    let is_alike = narrow.keys.is_some() == wide.keys.is_some() && own.scans.len() == all.scans.len();
    (is_alike && own.partners.is_empty()).then_some(())?;

    let mut rows = without_keeps(wide.rows);
    let twins = own.twins(&all, &mut rows, &mut fresh)?;
    let translated = |expr: &Expr| written_out(&written_out(expr, &own.values)?, &twins);
    let mut conditions: Vec<Expr> = own.conditions.iter().map(translated).collect::<Option<_>>()?;
    all.conditions.iter().all(|wide| conditions.iter().any(|own| is_same(own, wide))).then_some(())?;
    conditions.retain(|own| !all.conditions.iter().any(|wide| is_same(own, wide)));
    (!conditions.iter().any(Expr::can_fail)).then_some(())?;

    let mut keys = wide.keys.clone().unwrap_or(wide.columns.clone());
    let mut aggregates = wide.aggregates;
    let mut same = HashMap::new();
    for key in narrow.keys.as_ref().unwrap_or(&narrow.columns) {
        let value = translated(&(*key).into())?;
        let is_twin = |other: &&Column| all.value(**other) == value && !same.values().any(|taken| taken == *other);
        // A table's own column goes by its own name, or it could not be deferred.
        let scanned = if let Expr::Column(column) = &value { Some(column) } else { None };
        let twin = keys.iter().chain(scanned).find(is_twin).copied().unwrap_or_else(|| {
            rows = rows.take().extend(*key, value.clone());
            *key
        });
        keys.extend((!keys.contains(&twin)).then_some(twin));
        same.insert(*key, twin);
    }
    let finer: Vec<Column> = keys.iter().copied().filter(|key| !same.values().any(|own| own == key)).collect();
    for (column, aggregate) in &narrow.aggregates {
        let aggregate = Aggregate { argument: translated(&aggregate.argument)?, ..aggregate.clone() };
        let is_twin = |(other, theirs): &&(Column, Aggregate)| {
            let theirs =
                written_out(&theirs.argument, &all.values).map(|argument| Aggregate { argument, ..theirs.clone() });
            theirs.as_ref() == Some(&aggregate) && !same.values().any(|taken| taken == other)
        };
        let twin = aggregates.iter().find(is_twin).map_or(*column, |(other, _)| *other);
        aggregates.extend((twin == *column).then_some((twin, aggregate)));
        same.insert(*column, twin);
    }

    let mut columns: Vec<Column> = narrow.columns.iter().map(|column| same[column]).collect();
    for column in wide.columns.iter().chain(&finer) {
        if !columns.contains(column) {
            columns.push(*column);
        }
    }
    let position = |column: &Column| columns.iter().position(|other| other == column).expect("it was just added");
    let positions = wide.columns.iter().map(position).collect();
    let finer_keys = finer.iter().filter(|_| wide.keys.is_some()).map(position).collect();

    let is_narrow = fresh.column(Type::Bool);
    let found =
        all.partners.into_iter().map(|partner| test(Function::Not, vec![test(Function::IsNull, vec![partner.into()])]));
    rows = rows.extend(is_narrow, test(Function::Coalesce, vec![Expr::all(found.chain(conditions)), false.into()]));
    keys.push(is_narrow);
    columns.push(is_narrow);
    if wide.keys.is_some() {
        rows = Plan::Aggregate { input: Box::new(rows), keys, aggregates, additive: true };
    }
    Some(Subsumption { plan: prune(rows.keep(columns)), positions, finer_keys })
}

/// Rows, perhaps folded.
struct Folded {
    rows: Plan,
    keys: Option<Vec<Column>>,
    aggregates: Vec<(Column, Aggregate)>,
    columns: Vec<Column>,
}

impl Folded {
    fn of(plan: Plan) -> Option<Folded> {
        let columns = plan.columns();
        match if let Plan::Keep { input, .. } = plan { *input } else { plan } {
            Plan::Aggregate { input, keys, aggregates, additive } => {
                additive.then_some(Folded { rows: *input, keys: Some(keys), aggregates, columns })
            }
            rows => Some(Folded { rows, keys: None, aggregates: vec![], columns }),
        }
    }
}

/// A tree of joins, as it is for the rows in which every join has found a partner.
#[derive(Default)]
struct Product {
    /// No table occurs twice.
    scans: HashMap<Source, Vec<(usize, Column)>>,
    /// These two are written out over the scans' columns.
    values: HashMap<Column, Expr>,
    conditions: Vec<Expr>,
    /// For each outer join, a column that is NULL exactly where it has found none.
    partners: Vec<Column>,
}

impl Product {
    fn of(plan: &Plan) -> Option<Product> {
        let mut product = Product::default();
        product.add(plan).map(|()| product)
    }

    fn add(&mut self, plan: &Plan) -> Option<()> {
        plan.inputs().into_iter().try_for_each(|input| self.add(input))?;
        match plan {
            Plan::Scan { source: source @ Source::Named(_), columns } => {
                self.scans.insert(source.clone(), columns.clone()).is_none().then_some(())?;
            }
            Plan::Keep { .. } => {}
            Plan::Extend { column, value, .. } => _ = self.values.insert(*column, written_out(value, &self.values)?),
            Plan::Filter { conditions, .. }
            | Plan::Join { kind: JoinKind::Inner | JoinKind::Left, on: conditions, .. } => {
                for condition in conditions {
                    self.conditions.push(written_out(condition, &self.values)?);
                }
            }
            _ => return None,
        }
        if let Plan::Join { kind: JoinKind::Left, right, on, .. } = plan {
            let equalities = on.iter().filter(|on| matches!(on, Expr::Call { function: Function::Equal, .. }));
            let mut compared = equalities.flat_map(Expr::args).filter_map(uncast);
            self.partners.push(compared.find(|column| right.columns().contains(column))?);
        }
        Some(())
    }

    fn value(&self, column: Column) -> Expr {
        self.values.get(&column).cloned().unwrap_or(column.into())
    }

    /// For each column that this one scans, the other's. The other's `plan` is made to scan those that it lacks.
    fn twins(&self, other: &Product, plan: &mut Plan, fresh: &mut Fresh) -> Option<HashMap<Column, Expr>> {
        self.scans.keys().all(|source| other.scans.contains_key(source)).then_some(())?;
        let mut twins = HashMap::new();
        plan.walk_mut(&mut |node| {
            let Plan::Scan { source, columns } = node else { return };
            for (position, column) in &self.scans[source] {
                let twin = columns.iter().find(|(at, _)| at == position).map(|(_, twin)| *twin).unwrap_or_else(|| {
                    columns.push((*position, fresh.column(column.ty)));
                    columns[columns.len() - 1].1
                });
                twins.insert(*column, twin.into());
            }
        });
        Some(twins)
    }
}

fn test(function: Function, args: Vec<Expr>) -> Expr {
    Expr::Call { function, args, ty: Type::Bool }
}

fn written_out(expr: &Expr, values: &HashMap<Column, Expr>) -> Option<Expr> {
    let (mut expr, mut nodes) = (expr.clone(), 0);
    expr.replace(&mut |part| if let Expr::Column(column) = part { values.get(column).cloned() } else { None });
    expr.walk(&mut |_| nodes += 1);
    (nodes <= MAX_NODES).then_some(expr)
}

fn uncast(expr: &Expr) -> Option<Column> {
    match expr {
        Expr::Column(column) => Some(*column),
        Expr::Call { function: Function::Cast, args, .. } => uncast(&args[0]),
        _ => None,
    }
}

fn is_same(a: &Expr, b: &Expr) -> bool {
    match (a, b) {
        (
            Expr::Call { function: Function::Equal, args, .. },
            Expr::Call { function: Function::Equal, args: others, .. },
        ) => args == others || args.iter().rev().eq(others),
        _ => a == b,
    }
}
