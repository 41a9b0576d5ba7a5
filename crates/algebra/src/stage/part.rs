//! A plan, and where its rows are.

use exact::{Column, Expr, Function, Result, Type, Value};

use super::Wanted;
use crate::{Distribution, Fresh, JoinKind, Plan, Source};

/// Some ways around a gather use a part twice. Past this many operators they are not taken, or a plan could double
/// at every join.
const COPIED_OPERATORS_MAX: usize = 200;

/// Each row is in the shard that its value in this column hashes to, unless that value is one of the `split`.
#[derive(Clone, Debug)]
pub(super) struct Key {
    pub column: Column,
    pub split: Vec<Value>,
}

impl Key {
    /// The key after an outer join, which puts NULLs in it in any shard.
    pub fn padded(&self) -> Key {
        Key { column: self.column, split: merged(&self.split, &[Value::Null]) }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Part {
    pub plan: Plan,
    /// None if it is replicated.
    pub keys: Option<Vec<Key>>,
}

impl Part {
    pub fn replicated(plan: Plan) -> Part {
        Part { plan, keys: None }
    }

    pub fn is_replicated(&self) -> bool {
        self.keys.is_none()
    }

    pub fn may_be_copied(&self) -> bool {
        let mut operators = 0;
        self.plan.walk(&mut |_| operators += 1);
        operators <= COPIED_OPERATORS_MAX
    }

    pub fn keys(&self) -> &[Key] {
        self.keys.as_deref().unwrap_or_default()
    }

    /// The key whose value this expression has.
    pub fn key(&self, expr: &Expr) -> Option<&Key> {
        let column = same_value_as(expr)?;
        self.keys().iter().filter(|key| key.column == column).min_by_key(|key| key.split.len())
    }

    /// With operators on top that move no row to another shard.
    pub fn map(self, operators: impl FnOnce(Plan) -> Plan) -> Part {
        Part { plan: operators(self.plan), keys: self.keys }
    }

    pub fn filter(self, condition: Expr) -> Part {
        self.map(|plan| plan.filter(vec![condition]))
    }

    pub fn extend(mut self, column: Column, value: &Expr) -> Part {
        if let Some(split) = self.key(value).map(|key| key.split.clone()) {
            self.keys.get_or_insert_default().push(Key { column, split });
        }
        self.map(|plan| plan.extend(column, value.clone()))
    }

    pub fn columns_among(&self, wanted: &Wanted) -> Vec<Column> {
        self.plan.columns().into_iter().filter(|column| wanted.contains(column)).collect()
    }

    pub fn narrowed(self, wanted: &Wanted) -> Part {
        let columns = self.columns_among(wanted);
        self.map(|plan| plan.keep(columns))
    }

    /// A copy that can stand beside the original, and what it calls these columns.
    pub fn renumbered(self, columns: &[Column], fresh: &mut Fresh) -> (Part, Vec<Column>) {
        let plan = self.plan.keep(columns.to_vec()).renumbered(fresh);
        let own = plan.columns();
        let renamed = |key: Key| Some(Key { column: own[columns.iter().position(|c| *c == key.column)?], ..key });
        let keys = self.keys.map(|keys| keys.into_iter().filter_map(renamed).collect());
        (Part { plan, keys }, own)
    }

    /// The union of parts, each with its own names for the `columns`. Replicated parts among sharded ones go to the first
    /// shard, or each shard would have their rows.
    pub fn union(parts: Vec<(Part, Vec<Column>)>, columns: Vec<Column>) -> Part {
        let key = |(place, column): (usize, &Column)| {
            let mut splits = parts.iter().map(|(part, own)| part.key(&own[place].into()).map(|key| &key.split));
            Some(Key { column: *column, split: splits.try_fold(vec![], |all, split| Some(merged(&all, split?)))? })
        };
        let sharded = parts.iter().any(|(part, _)| !part.is_replicated());
        let keys = sharded.then(|| columns.iter().enumerate().filter_map(key).collect());
        let branch = |(part, own): (Part, Vec<Column>)| {
            let part = if sharded && part.is_replicated() { part.in_first_shard(vec![]) } else { part };
            part.plan.keep(own)
        };
        Part { plan: Plan::Union { inputs: parts.into_iter().map(branch).collect(), columns }, keys }
    }

    /// A replicated part as a sharded one. The caller knows which `keys` that makes true.
    pub fn in_first_shard(self, keys: Vec<Key>) -> Part {
        let first = Plan::Scan { source: Source::FirstShard, columns: vec![] };
        Part { plan: self.plan.join(JoinKind::Semi, first, vec![]), keys: Some(keys) }
    }

    /// A replicated part as one that is sharded by this column. Every shard computes it, and keeps its own rows.
    pub fn in_own_shards(self, column: Column, fresh: &mut Fresh) -> Result<Part> {
        let [least, greatest] = [(); 2].map(|()| fresh.column(Type::Int8));
        let own = Plan::Scan { source: Source::OwnHashes, columns: vec![(0, least), (1, greatest)] };
        let hash = Expr::Call { function: Function::Hash, args: vec![column.into()], ty: Type::Int8 };
        let on = vec![
            Expr::call(Function::GreaterOrEqual, vec![hash.clone(), least.into()])?,
            Expr::call(Function::LessOrEqual, vec![hash, greatest.into()])?,
        ];
        Ok(Part { plan: self.plan.join(JoinKind::Semi, own, on), keys: Some(vec![Key { column, split: vec![] }]) })
    }

    pub fn distribution(&self, columns: &[Column]) -> Distribution {
        let Some(keys) = &self.keys else { return Distribution::Replicated };
        let placed = keys.iter().filter_map(|key| Some((columns.iter().position(|c| *c == key.column)?, &key.split)));
        match placed.min_by_key(|(_, split)| split.len()) {
            Some((position, split)) => Distribution::Sharded { key: Some(position), split: split.clone() },
            None => Distribution::Sharded { key: None, split: vec![] },
        }
    }
}

/// The column that this expression only gives another type or spelling.
pub fn same_value_as(expr: &Expr) -> Option<Column> {
    match expr {
        Expr::Column(column) => Some(*column),
        Expr::Call { function: Function::Canonical, args, .. } => same_value_as(&args[0]),
        Expr::Call { function: Function::Cast, args, ty } => {
            let lossless = match (args[0].ty(), *ty) {
                (Type::Decimal { scale: from, .. }, Type::Decimal { scale: to, .. }) => from <= to,
                (Type::Decimal { .. }, Type::Numeric) => true,
                (Type::Character(_), Type::Text) => true,
                (from, to) => from.is_integer() && to.is_integer(),
            };
            same_value_as(&args[0]).filter(|_| lossless)
        }
        _ => None,
    }
}

pub(super) fn merged(a: &[Value], b: &[Value]) -> Vec<Value> {
    a.iter().chain(b.iter().filter(|value| !a.contains(value))).cloned().collect()
}

/// Conditions for the rows whose column has one of these values, and for all others.
pub(super) fn heavy_and_light(column: Column, values: &[Value]) -> Result<(Expr, Expr)> {
    let members: Vec<_> = values.iter().filter(|value| **value != Value::Null).cloned().collect();
    let if_null = values.contains(&Value::Null);
    let heavy = if members.is_empty() {
        Expr::all([Expr::call(Function::IsNull, vec![column.into()])?, if_null.into()])
    } else {
        let listed = Expr::Call { function: Function::In(members.into()), args: vec![column.into()], ty: Type::Bool };
        Expr::call(Function::Coalesce, vec![listed, if_null.into()])?
    };
    Ok((heavy.clone(), Expr::call(Function::Not, vec![heavy])?))
}
