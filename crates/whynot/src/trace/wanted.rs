//! A question about a query's rows, as one about the rows at some place inside the query.

use std::collections::HashMap;

use algebra::{Fresh, JoinKind, Plan};
use exact::{Column, Columns, Expr, Function, Type, Value};

/// The rows that would meet some conditions, if they were joined to what those need and nothing dropped them.
#[derive(Clone, Default)]
pub(super) struct Wanted {
    pub conditions: Vec<Expr>,
    /// What the rows are yet to be joined to, in that order.
    partners: Vec<Partner>,
}

#[derive(Clone)]
struct Partner {
    /// One that keeps every left row.
    kind: JoinKind,
    /// Its `VALUES` may read the left rows: see [`beside`].
    rows: Plan,
    on: Vec<Expr>,
}

/// The columns that a join adds to its left rows.
pub(super) fn brought(kind: JoinKind, right: &Plan) -> Columns {
    Columns::from_iter(if let JoinKind::Mark(mark) = kind { vec![mark] } else { right.columns() })
}

/// What this operator of a partner reads of the left rows.
fn outer_columns(operator: &Plan) -> Columns {
    if matches!(operator, Plan::Values { .. }) { operator.reads() } else { Columns::new() }
}

/// A partner's rows for these left ones. A `VALUES` that reads them gives its row once for each.
pub(super) fn beside(partner: &Plan, left: &Plan, fresh: &mut Fresh) -> Plan {
    let mut partner = partner.clone();
    partner.walk_mut(&mut |node| {
        if !outer_columns(node).is_empty() {
            let mut rows = left.renumbered(fresh);
            let copies = renaming(&left.columns(), &rows.columns());
            for (column, mut value) in node.columns().into_iter().zip(node.exprs().into_iter().cloned()) {
                substitute(&mut value, &copies);
                rows = rows.extend(column, value);
            }
            *node = rows.keep(node.columns());
        }
    });
    partner
}

pub(super) fn is_over(expr: &Expr, columns: &[Column]) -> bool {
    expr.columns().iter().all(|column| columns.contains(column))
}

fn same(left: &[Column], right: &[Column]) -> Vec<Expr> {
    let pairs = left.iter().zip(right).map(|(a, b)| vec![Expr::from(*a), Expr::from(*b)]);
    pairs.map(|args| Expr::Call { function: Function::Same, args, ty: Type::Bool }).collect()
}

pub(super) fn substitute(expr: &mut Expr, values: &HashMap<Column, Expr>) {
    expr.replace(&mut |part| if let Expr::Column(column) = part { values.get(column).cloned() } else { None });
}

pub(super) fn renaming(old: &[Column], new: &[Column]) -> HashMap<Column, Expr> {
    old.iter().copied().zip(new.iter().copied().map(Expr::from)).collect()
}

impl Wanted {
    pub fn meeting(conditions: Vec<Expr>) -> Wanted {
        Wanted { conditions, partners: vec![] }
    }

    /// With these values in the place of some columns.
    pub fn with(mut self, values: &HashMap<Column, Expr>) -> Wanted {
        let on = self.partners.iter_mut().flat_map(|partner| &mut partner.on);
        self.conditions.iter_mut().chain(on).for_each(|expr| substitute(expr, values));
        for partner in &mut self.partners {
            partner.rows.walk_mut(&mut |node| {
                if !outer_columns(node).is_empty() {
                    node.exprs_mut().into_iter().for_each(|expr| substitute(expr, values));
                }
            });
        }
        self
    }

    /// For the rows before they are joined to these.
    pub fn before_joining(mut self, kind: JoinKind, rows: Plan, on: &[Expr]) -> Wanted {
        let kind = if let JoinKind::Mark(_) = kind { kind } else { JoinKind::Left };
        self.partners.insert(0, Partner { kind, rows, on: on.to_vec() });
        self
    }

    /// For the input of an operator that computes from several rows. Its rows agree with those on `keys`.
    pub fn before_computing(self, operator: Plan, keys: &[Column], fresh: &mut Fresh) -> Wanted {
        let computed = operator.defines();
        let on_keys = self.conditions.iter().filter(|condition| is_over(condition, keys)).cloned().collect();
        let rows = operator.filter(on_keys).keep([keys, &computed].concat()).renumbered(fresh);
        let copies = rows.columns();
        let (of_keys, of_computed) = copies.split_at(keys.len());
        self.with(&renaming(&computed, of_computed)).before_joining(JoinKind::Left, rows, &same(keys, of_keys))
    }

    /// The partners that these conditions need, and all that either of them read.
    fn needed_by(&self, conditions: &[Expr]) -> (Vec<&Partner>, Columns) {
        let (mut needed, mut read) = (vec![], Columns::from_iter(conditions.iter().flat_map(Expr::columns)));
        for partner in self.partners.iter().rev() {
            if !read.is_disjoint(&brought(partner.kind, &partner.rows)) {
                partner.rows.walk(&mut |node| read.extend(outer_columns(node)));
                read.extend(partner.on.iter().flat_map(Expr::columns));
                needed.insert(0, partner);
            }
        }
        (needed, read)
    }

    /// The columns on which it depends whether a row is wanted.
    pub fn reads(&self) -> Columns {
        self.needed_by(&self.conditions).1
    }

    /// Those of the rows that are wanted. What depends only on the `settled` columns is known to hold.
    pub fn among(&self, rows: Plan, settled: Option<&[Column]>, fresh: &mut Fresh) -> Plan {
        let columns = rows.columns();
        let (mut own, later): (Vec<_>, Vec<_>) = self.conditions.iter().cloned().partition(|it| is_over(it, &columns));
        own.retain(|condition| !settled.is_some_and(|settled| is_over(condition, settled)));
        let (rows, (partners, read)) = (rows.filter(own), self.needed_by(&later));
        let keys = Vec::from_iter(read.into_iter().filter(|column| columns.contains(column)));
        if later.is_empty() || settled.is_some_and(|settled| keys.iter().all(|key| settled.contains(key))) {
            return rows;
        }
        if let [Partner { kind: JoinKind::Left, rows: partner, on }] = partners[..]
            && later.iter().all(|condition| is_over(condition, &partner.columns()))
            && later.iter().any(rejects_nulls)
        {
            let (fitting, mut on) = (beside(partner, &rows, fresh).filter(later).renumbered(fresh), on.clone());
            on.iter_mut()
                .for_each(|condition| substitute(condition, &renaming(&partner.columns(), &fitting.columns())));
            return rows.join(JoinKind::Semi, fitting, on);
        }
        let values = if keys.is_empty() { Plan::unit() } else { rows.clone().aggregate(keys.clone(), vec![]) };
        let joined = partners.iter().fold(values, |rows, partner| {
            let theirs = beside(&partner.rows, &rows, fresh);
            rows.join(partner.kind, theirs, partner.on.clone())
        });
        let fitting = joined.filter(later).keep(keys.clone()).renumbered(fresh);
        let on = same(&keys, &fitting.columns());
        rows.join(JoinKind::Semi, fitting, on)
    }
}

/// Whether a row that has found no partner cannot meet it.
fn rejects_nulls(condition: &Expr) -> bool {
    let mut padded = condition.clone();
    substitute(&mut padded, &condition.columns().into_iter().map(|column| (column, Expr::null(column.ty))).collect());
    matches!(padded.simplify(), Ok(Expr::Literal(Value::Null | Value::Bool(false), _)))
}
