//! Counting what one operator does to its rows.

use algebra::{Fresh, Plan};
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type, Value};
use language::{Field, Mark};

use crate::report::{jsonb_list, jsonb_object, text};

const EXAMPLES_MAX: usize = 5;

/// The columns of `trace()`.
pub fn fields() -> Vec<Field> {
    let types = [Type::Text, Type::Int8, Type::Int8, Type::Int8, Type::Jsonb];
    let names = ["operator", "rows_in", "rows_dropped", "rows_added", "examples"];
    names.into_iter().zip(types).map(|(name, ty)| Field::new(name, ty)).collect()
}

/// What is to be run for one operator.
pub struct Count<'a> {
    pub mark: &'a Mark,
    /// Gives the rows that come in, those dropped and those added, and then the keys of the latter two.
    pub plan: Plan,
}

impl Count<'_> {
    /// Of a count from [`super::Trace::of_partners`], the rows that come in. They are on the left of its topmost join.
    pub fn rows_seeking_partners(&self) -> Option<&Plan> {
        let mut plan = &self.plan;
        while let [only] = plan.inputs()[..] {
            plan = only;
        }
        plan.inputs().first().copied()
    }
}

/// Rows that each stand for so many that come in, of which each becomes so many.
pub(super) struct Fates {
    pub rows: Plan,
    pub keys: Vec<Expr>,
    /// NULL for the rows that a full join adds of its own.
    pub coming: Expr,
    pub becoming: Expr,
}

pub(super) fn number(count: i64) -> Expr {
    Expr::Literal(Value::Int(count), Type::Int8)
}

impl Fates {
    pub fn counted<'a>(self, mark: &'a Mark, fresh: &mut Fresh) -> Result<Count<'a>> {
        let Fates { rows, keys, coming, becoming } = self;
        let named = fresh.column(Type::Int8);
        let (mut rows, becoming) = (rows.extend(named, becoming), Expr::from(named));
        let becomes = |function, count| Expr::call(function, vec![becoming.clone(), number(count)]);
        let choice = |test, then: Expr, otherwise| Expr::Call {
            function: Function::Case,
            ty: then.ty(),
            args: vec![test, then, otherwise],
        };
        let copies = Expr::call(Function::Multiply, vec![coming.clone(), becomes(Function::Subtract, 1)?])?;
        let copies = choice(becomes(Function::Greater, 1)?, copies, number(0));
        let added = choice(Expr::call(Function::IsNull, vec![coming.clone()])?, becoming.clone(), copies);
        let dropped = choice(becomes(Function::Equal, 0)?, coming.clone(), number(0));
        let mut shown = vec![];
        for key in keys {
            let column = fresh.column(key.ty());
            rows = rows.extend(column, choice(becomes(Function::NotEqual, 1)?, key, Expr::null(column.ty)));
            shown.push(column);
        }
        let sums = [coming, dropped, added].map(|argument| {
            (fresh.column(Type::Int8), Aggregate { fold: Fold::Sum, argument, distinct: false, ty: Type::Int8 })
        });
        let columns: Vec<Column> = sums.iter().map(|(column, _)| *column).chain(shown.clone()).collect();
        Ok(Count { mark, plan: rows.aggregate(shown, sums.into()).keep(columns) })
    }
}

/// What the rows of a [`Count`] come to.
#[derive(Default)]
pub struct Tally {
    /// The rows that come in, those dropped and those added.
    totals: [i64; 3],
    /// The rows dropped and added for the commonest keys.
    examples: Vec<(i64, i64, Vec<Value>)>,
}

impl Tally {
    /// Looks at a row of so many columns, which `value` gives.
    pub fn observe(&mut self, width: usize, value: impl Fn(usize) -> Value) {
        let counts = [0, 1, 2].map(|column| if let Value::Int(count) = value(column) { count } else { 0 });
        self.totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
        let [_, dropped, added] = counts;
        let least = self.examples.get(EXAMPLES_MAX - 1).map_or(1, |last| last.0 + last.1);
        if dropped + added >= least {
            self.examples.push((dropped, added, (counts.len()..width).map(value).collect()));
            self.examples.sort_by(|a, b| {
                a.2.iter().zip(&b.2).fold((b.0 + b.1).cmp(&(a.0 + a.1)), |order, (a, b)| order.then(a.compare(b)))
            });
            self.examples.truncate(EXAMPLES_MAX);
        }
    }

    /// The row of `trace()`.
    pub fn row(&self, Count { mark, plan }: &Count) -> Result<Vec<Value>> {
        let columns = plan.columns().split_off(self.totals.len());
        let examples = self.examples.iter().filter(|_| !columns.is_empty()).map(|(dropped, added, keys)| {
            let values = mark.keys.iter().zip(keys).zip(&columns);
            let key = jsonb_object(values.map(|((name, value), column)| (&**name, value.clone(), column.ty)))?;
            let counts = [("dropped", dropped), ("added", added)].into_iter().filter(|(_, count)| **count > 0);
            let counts = counts.map(|(name, count)| (name, Value::Int(*count), Type::Int8));
            jsonb_object(counts.chain([("key", key, Type::Jsonb)]))
        });
        let examples = jsonb_list(examples.collect::<Result<Vec<_>>>()?, Type::Jsonb)?;
        Ok([text(&mark.operator.name)].into_iter().chain(self.totals.map(Value::Int)).chain([examples]).collect())
    }

    /// For a count from [`super::Trace::of_partners`], of these tables: a sentence, if there are rows and none has a partner.
    pub fn without_partner(&self, mark: &Mark, tables: &str) -> Option<String> {
        let rows = match self.totals {
            [1, 1, _] => format!("1 row of {tables} fits the question, but has"),
            [rows @ (2..), dropped, _] if dropped == rows => {
                format!("{rows} rows of {tables} fit the question, but have")
            }
            _ => return None,
        };
        Some(format!("{rows} no partner that does, under {}.", mark.operator.name))
    }
}
