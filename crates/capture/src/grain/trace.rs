//! Following each column of a bound plan up from the operator that makes it.

use std::collections::HashMap;

use algebra::{JoinKind, Plan, Source};
use exact::{Aggregate, Column, Columns, Expr, Fold, Function, Type, Value};
use itertools::Itertools;
use language::Answer;

use super::NoTotal;

/// Where a column's values come from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Origin {
    Constant,
    /// Keys of groups, and constants.
    Key,
    /// A key of groups that is itself an aggregate of finer ones.
    Regrouped,
    /// A table's rows, which no grouping has met.
    Stored,
    /// A sum or a count.
    Amount,
    Figure(NoTotal),
}

impl Origin {
    pub fn is_from_an_aggregate(self) -> bool {
        matches!(self, Origin::Amount | Origin::Figure(_))
    }
}

/// What `ROLLUP`, `CUBE` or `GROUPING SETS` has left among some rows.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Subtotals {
    #[default]
    None,
    /// Each row has been paired with each set, and they are about to be grouped.
    Coming,
    /// Every group of every set, once.
    All,
    Some,
}

/// What is known of an operator's rows.
#[derive(Default)]
pub(super) struct Rows {
    /// Columns in which no two agree.
    pub identity: Option<Vec<Column>>,
    pub subtotals: Subtotals,
}

impl Rows {
    /// Rows that are picked or made from those of the inputs.
    fn from(inputs: &[&Rows], identity: Option<Vec<Column>>) -> Rows {
        let has_subtotals = inputs.iter().any(|rows| rows.subtotals != Subtotals::None);
        Rows { identity, subtotals: if has_subtotals { Subtotals::Some } else { Subtotals::None } }
    }
}

/// For each grouping set, the literal that a column is in all its rows, or nothing if it is as in the finest groups.
type BySet = Vec<Option<Expr>>;

#[derive(Default)]
pub(super) struct Trace {
    origins: HashMap<Column, Origin>,
    /// Columns that equal an earlier one.
    copies: HashMap<Column, Column>,
    /// The columns that depend on the grouping set. Nothing stands for one that does so in another way than [`BySet`] tells.
    by_set: HashMap<Column, Option<BySet>>,
    /// The sums that count as keys only because nothing else tells their rows apart.
    sums_as_keys: Vec<Column>,
    may_take_sums_as_keys: bool,
    /// The computed columns that have nothing of a row's own: see [`Trace::varies_among_repeats`].
    same_in_repeats: Columns,
}

impl Trace {
    pub fn new(may_take_sums_as_keys: bool) -> Trace {
        Trace { may_take_sums_as_keys, ..Trace::default() }
    }

    pub fn origin(&self, column: Column) -> Origin {
        self.origins.get(&column).copied().unwrap_or(Origin::Stored)
    }

    fn original(&self, column: Column) -> Column {
        self.copies.get(&column).copied().unwrap_or(column)
    }

    /// Whether each of the keys, or a copy of it, is one of the columns.
    pub fn are_among(&self, keys: &[Column], columns: &[Column]) -> bool {
        keys.iter().all(|&key| columns.iter().any(|&column| self.original(column) == self.original(key)))
    }

    /// For each set but the finest, the values that it fixes among these keys. Nothing if they do not tell the sets apart.
    pub fn marks(&self, keys: &[(usize, Column)]) -> Option<Vec<Vec<(usize, Value)>>> {
        let varying = keys.iter().filter_map(|(place, key)| Some((*place, self.by_set.get(key)?)));
        let varying: Vec<_> = varying.map(|(place, values)| Some((place, values.as_ref()?))).collect::<Option<_>>()?;
        let fixed = |set: usize| {
            let value = |values: &BySet| values.get(set)?.as_ref()?.literal().cloned();
            varying.iter().filter_map(|(place, values)| Some((*place, value(values)?))).collect_vec()
        };
        let mut marks =
            (0..varying.iter().map(|(_, values)| values.len()).all_equal_value().ok()?).map(fixed).collect_vec();
        let finest = marks.remove(marks.iter().position_min_by_key(|own| own.len())?);
        let is_coarser =
            |own: &Vec<(usize, Value)>| finest.iter().all(|(place, _)| own.iter().any(|it| it.0 == *place));
        marks.iter().all(is_coarser).then_some(marks)
    }

    pub fn rows(&mut self, plan: &Plan) -> Rows {
        governor::checkpoint();
        let mut inputs = plan.inputs().into_iter().map(|input| self.rows(input)).collect_vec();
        match plan {
            Plan::Scan { source, .. } => {
                if matches!(source, Source::Named(name) if Answer::is_question(name)) {
                    self.set_origins(plan.defines(), Origin::Figure(NoTotal::Stacked));
                }
                Rows::default()
            }
            Plan::Values { columns, rows } => {
                if rows.len() > 1 && rows.iter().zip(0..).all(|(row, set)| row.first() == Some(&Expr::integer(set))) {
                    for (place, column) in columns.iter().enumerate() {
                        self.by_set.insert(*column, Some(rows.iter().map(|row| Some(row[place].clone())).collect()));
                    }
                }
                Rows::from(&[], (rows.len() <= 1).then(Vec::new))
            }
            Plan::Extend { column, value, .. } => {
                self.extend(*column, value);
                let rows = inputs.remove(0);
                let is_first_mask = rows.subtotals == Subtotals::None && self.is_mask(value);
                if is_first_mask { Rows { subtotals: Subtotals::Coming, ..rows } } else { rows }
            }
            Plan::Keep { .. } | Plan::Sort { .. } | Plan::Vary { .. } => inputs.remove(0),
            Plan::Window { .. } => {
                self.set_origins(plan.defines(), Origin::Figure(NoTotal::Relative));
                inputs.remove(0)
            }
            Plan::Limit { count, .. } if matches!(count.literal(), Some(Value::Int(..=1))) => {
                let sums = plan.columns().into_iter().filter(|column| self.sums_as_keys.contains(column));
                self.set_origins(sums.collect(), Origin::Regrouped);
                Rows::from(&[&inputs[0]], inputs[0].identity.clone())
            }
            Plan::Filter { .. } | Plan::Limit { .. } => Rows::from(&[&inputs[0]], inputs[0].identity.clone()),
            Plan::Recursion { recursion, .. } => {
                // A balance that is carried on counts again in each round.
                let (amounts, keys) = recursion.columns.iter().partition(|column| column.ty.is_numeric());
                self.set_origins(amounts, Origin::Figure(NoTotal::Relative));
                self.set_origins(keys, Origin::Key);
                Rows::default()
            }
            Plan::Series { column, .. } => {
                self.origins.insert(*column, Origin::Key);
                self.repeat(plan.inputs()[0]);
                Rows::from(&[&inputs[0]], None)
            }
            Plan::Join { kind, left, right, on } => self.join(*kind, [(left, &inputs[0]), (right, &inputs[1])], on),
            Plan::Aggregate { keys, aggregates, .. } => {
                self.group(keys, aggregates);
                if self.may_take_sums_as_keys
                    && keys.iter().all(|key| self.origin(*key) == Origin::Regrouped)
                    && has_all_groups(plan.inputs()[0])
                {
                    // Several groups' sums are told apart by nothing but themselves.
                    let sums = plan.columns().into_iter().filter(|own| self.origin(*own) == Origin::Regrouped);
                    let sums = sums.collect_vec();
                    self.sums_as_keys.extend(&sums);
                    self.set_origins(sums, Origin::Key);
                }
                let rows = Rows::from(&[&inputs[0]], Some(keys.clone()));
                if inputs[0].subtotals == Subtotals::Coming {
                    Rows { subtotals: Subtotals::All, ..rows }
                } else if self.set_number(plan.inputs()[0]).is_some_and(|number| self.are_among(&[number], keys)) {
                    // No key was masked, so the sets are all the same, and each group comes once for each.
                    Rows { subtotals: Subtotals::Some, ..rows }
                } else {
                    rows
                }
            }
            // The other input only sees to it that the empty set has a group.
            Plan::Union { inputs: sides, columns } if inputs[0].subtotals == Subtotals::Coming => {
                columns.iter().zip(sides[0].columns()).for_each(|(column, own)| self.extend(*column, &own.into()));
                inputs.remove(0)
            }
            Plan::Union { inputs: sides, columns } => {
                self.stack(sides, columns);
                Rows::from(&inputs.iter().collect_vec(), None)
            }
        }
    }

    fn set_origins(&mut self, columns: Vec<Column>, origin: Origin) {
        self.origins.extend(columns.into_iter().map(|column| (column, origin)));
    }

    /// The column that numbers the grouping sets, if every row has just been paired with each.
    fn set_number(&self, plan: &Plan) -> Option<Column> {
        match plan {
            Plan::Extend { .. } | Plan::Window { .. } | Plan::Keep { .. } => self.set_number(plan.inputs()[0]),
            Plan::Union { inputs, columns } => self.set_number(inputs.first()?).and(columns.first().copied()),
            Plan::Join { right, on, .. } if on.is_empty() && matches!(**right, Plan::Values { .. }) => {
                right.columns().first().copied().filter(|number| self.by_set.contains_key(number))
            }
            _ => None,
        }
    }

    /// Whether it makes a key NULL in the sets that lack it, as `language/src/build/grouping.rs` does.
    fn is_mask(&self, value: &Expr) -> bool {
        let Expr::Call { function: Function::Case, args, .. } = value else { return false };
        matches!(&args[..], [Expr::Call { function: Function::In(_), args, .. }, _, Expr::Literal(Value::Null, _)]
            | [Expr::Call { function: Function::Equal, args, .. }, _, Expr::Literal(Value::Null, _)]
            if matches!(&args[0], Expr::Column(set) if self.by_set.contains_key(set)))
    }

    fn extend(&mut self, column: Column, value: &Expr) {
        self.origins.insert(column, self.origin_of(value));
        if !self.varies_among_repeats(value) {
            self.same_in_repeats.insert(column);
        }
        if self.origin(column) == Origin::Key && value.columns().iter().any(|read| self.sums_as_keys.contains(read)) {
            self.sums_as_keys.push(column);
        }
        if let Some(copied) = copied(value) {
            self.copies.insert(column, self.original(copied));
        }
        let read = value.columns().into_iter().filter_map(|own| self.by_set.get(&own)).collect_vec();
        if !read.is_empty() {
            let sets = read.iter().map(|values| values.as_ref().map(Vec::len)).all_equal_value().ok().flatten();
            self.by_set.insert(column, sets.and_then(|sets| self.in_each_set(value, sets)));
        }
    }

    fn in_each_set(&self, value: &Expr, sets: usize) -> Option<BySet> {
        let in_set = |set: usize| {
            let mut own = value.clone();
            own.replace(&mut |part| match part {
                Expr::Column(column) => self.by_set.get(column)?.as_ref()?[set].clone(),
                _ => None,
            });
            own.simplify().ok()
        };
        let values: Vec<_> = (0..sets).map(in_set).collect::<Option<_>>()?;
        let is_alike = values.iter().filter(|own| own.literal().is_none()).all_equal();
        is_alike.then(|| values.into_iter().map(|own| own.literal().is_some().then_some(own)).collect())
    }

    /// Whether it reads more than parameters, keys and repeated sums, which are the same in all the rows that repeat one.
    fn varies_among_repeats(&self, value: &Expr) -> bool {
        let is_own = |it: &Column| {
            matches!(self.origin(*it), Origin::Stored | Origin::Amount) && !self.same_in_repeats.contains(it)
        };
        value.columns().iter().any(is_own)
    }

    fn origin_of(&self, value: &Expr) -> Origin {
        use Origin::*;
        let (function, args) = match value {
            Expr::Column(column) => return self.origin(*column),
            Expr::Literal(..) => return Constant,
            // A scenario may change it.
            Expr::Parameter(..) => return Stored,
            Expr::Call { function: Function::OnlyRow, args, .. } => return self.origin_of(&args[1]),
            Expr::Call { function, args, .. } => (function, args),
        };
        // A condition on a sum picks a value, and does not make a sum of it.
        let of_argument = |arg: &Expr| match self.origin_of(arg) {
            Amount | Figure(_) if arg.ty() == Type::Bool && value.ty().is_number() => Stored,
            Amount if arg.ty() == Type::Bool => Figure(NoTotal::Statistic),
            origin => origin,
        };
        let origins = args.iter().map(of_argument).collect_vec();
        let has = |origin| origins.contains(&origin);
        if matches!(function, Function::Divide | Function::Quotient) && origins[1].is_from_an_aggregate() {
            return Figure(NoTotal::Relative);
        }
        let is_product = matches!(function, Function::Multiply | Function::Divide | Function::Quotient);
        if is_product
            && has(Figure(NoTotal::Repeated))
            && (has(Stored) || has(Amount))
            && self.varies_among_repeats(value)
        {
            // A customer's seconds times the rate of the plan that was joined to them belong to that pair alone.
            return Amount;
        }
        // A sum of distinct numbers gets its scale so.
        if *function == Function::Multiply && origins[0] == Amount && args[1].literal().is_some_and(is_zero) {
            return Figure(NoTotal::Statistic);
        }
        let is_bent = (has(Amount) || has(Figure(NoTotal::Repeated))) && !keeps_amounts(function);
        if (is_bent && value.ty() != Type::Bool) || (is_product && origins == [Amount, Amount]) {
            return Figure(NoTotal::Nonlinear);
        }
        // An amount prevails only over an extreme or the like, since `sum(usage) + max(monthly_fee)` is a bill.
        let figures = [NoTotal::Stacked, NoTotal::Relative, NoTotal::Nonlinear, NoTotal::Repeated].map(Figure);
        let others = [Amount, Figure(NoTotal::Statistic), Stored, Regrouped, Key];
        figures.into_iter().chain(others).find(|own| has(*own)).unwrap_or(Constant)
    }

    fn group(&mut self, keys: &[Column], aggregates: &[(Column, Aggregate)]) {
        let as_key = |origin: Origin| match origin {
            Origin::Amount | Origin::Figure(_) | Origin::Regrouped => Origin::Regrouped,
            _ => Origin::Key,
        };
        for (column, Aggregate { fold, argument, distinct, .. }) in aggregates {
            let origin = match fold {
                // Equal keys may be spelt differently, and this picks the spelling that is shown.
                Fold::Min if copied(argument).is_some_and(|own| self.are_among(&[own], keys)) => {
                    self.extend(*column, argument);
                    as_key(self.origin(*column))
                }
                Fold::Sum | Fold::Count if !distinct => Origin::Amount,
                _ => Origin::Figure(NoTotal::Statistic),
            };
            self.origins.insert(*column, origin);
        }
        for key in keys {
            self.origins.insert(*key, as_key(self.origin(*key)));
        }
    }

    fn join(&mut self, kind: JoinKind, sides: [(&Plan, &Rows); 2], on: &[Expr]) -> Rows {
        let [(_, left), (_, right)] = sides;
        if kind.is_existence_test() {
            return Rows::from(&[left], left.identity.clone());
        }
        let pairs = on.iter().filter_map(|condition| match condition {
            Expr::Call { function: Function::Equal | Function::Same, args, .. } => {
                Some([copied(&args[0])?, copied(&args[1])?])
            }
            _ => None,
        });
        let pairs = pairs.collect_vec();
        for [a, b] in pairs.iter().flat_map(|&[a, b]| [[a, b], [b, a]]) {
            if (self.origin(a), self.origin(b)) == (Origin::Stored, Origin::Key) {
                self.extend(a, &b.into());
            }
        }
        let is_looked_up =
            |rows: &Rows| rows.identity.as_ref().is_some_and(|keys| self.are_among(keys, pairs.as_flattened()));
        let are_looked_up = [is_looked_up(left), is_looked_up(right)];
        for side in (0..2).filter(|side| !are_looked_up[1 - side]) {
            self.repeat(sides[side].0);
        }
        let identity = match are_looked_up {
            _ if kind == JoinKind::Full => None,
            [_, true] => left.identity.clone(),
            _ => left.identity.clone().zip(right.identity.clone()).map(|(a, b)| [a, b].concat()),
        };
        Rows::from(&[left, right], identity)
    }

    /// Notes that each of the plan's rows may come several times.
    fn repeat(&mut self, plan: &Plan) {
        let amounts = plan.columns().into_iter().filter(|column| self.origin(*column) == Origin::Amount).collect();
        self.set_origins(amounts, Origin::Figure(NoTotal::Repeated));
    }

    fn stack(&mut self, sides: &[Plan], columns: &[Column]) {
        let sides = sides.iter().map(Plan::columns).collect_vec();
        for (place, column) in columns.iter().enumerate() {
            let origins = sides.iter().map(|own| self.origin(own[place])).collect_vec();
            if origins.iter().any(|origin| origin.is_from_an_aggregate()) {
                self.origins.insert(*column, Origin::Figure(NoTotal::Stacked));
            } else if let Some(key) = [Origin::Regrouped, Origin::Key].into_iter().find(|key| origins.contains(key)) {
                self.origins.insert(*column, key);
            }
        }
    }
}

/// Whether its rows are all the groups of an aggregate with keys, of which there may be any number.
fn has_all_groups(plan: &Plan) -> bool {
    match plan {
        Plan::Extend { input, .. } | Plan::Keep { input, .. } | Plan::Sort { input, .. } => has_all_groups(input),
        _ => matches!(plan, Plan::Aggregate { keys, .. } if !keys.is_empty()),
    }
}

fn is_zero(value: &Value) -> bool {
    value.digits() == Some(0)
}

/// Whether it makes an amount of an amount, as the steps of a bill do: adding, scaling, rounding and choosing.
fn keeps_amounts(function: &Function) -> bool {
    use Function::*;
    matches!(function, Add | Subtract | Negate | Multiply | Divide | Quotient | Round | Truncate | Ceil | Floor)
        || matches!(function, Case | Coalesce | NullIf | Greatest | Least | Cast | Canonical | Spelled | Presumed(_))
}

/// The column whose values the expression tells apart just as the column does.
fn copied(value: &Expr) -> Option<Column> {
    match value {
        Expr::Column(column) => Some(*column),
        Expr::Call { function: Function::Canonical | Function::Spelled, args, .. } => copied(&args[0]),
        Expr::Call { function: Function::Cast, args, ty: Type::Int8 } if args[0].ty().is_integer() => copied(&args[0]),
        _ => None,
    }
}
