//! Sums that are not linear, over terms in runs by customer and month.

use algebra::{Fresh, JoinKind, Plan, Source};
use exact::{Aggregate, Code, Column, Expr, Fold, Function, Result, Type, Value};
use rand::prelude::*;
use term_executor::{Inputs, Layout, Trace};

use crate::twin::{self, Tables};
use crate::{Rows, call, layout, rows, run, sorted, stored};

struct Calls {
    tables: Tables,
    inputs: Inputs,
    fresh: Fresh,
    columns: [Column; 6],
}

impl Calls {
    fn new(rng: &mut StdRng) -> Calls {
        let mut one = |_| {
            let customer = rng.random_range(0..80);
            let [month, seconds, share, size] = [12, 90, 4, 1_000_000].map(|end| rng.random_range(0..end));
            [customer, customer % 7, month, seconds, share, size].map(Value::Int).into()
        };
        let calls: Rows = (0..30_000).map(&mut one).collect();
        let rates: Rows = (0..7).map(|plan| vec![Value::Int(plan), Value::Int(5 * plan + 5)]).collect();
        let inputs = [
            (Source::Terms(0), stored(&calls, &[Type::Int4; 6], &layout(&[&[0, 1], &[2], &[3, 4]], 2))),
            (Source::Terms(1), stored(&rates, &[Type::Int4; 2], &Layout::default())),
        ];
        let mut fresh = Fresh::default();
        let columns = [Type::Int4; 6].map(|ty| fresh.column(ty));
        Calls {
            inputs: inputs.into(),
            tables: [(Source::Terms(0), calls), (Source::Terms(1), rates)].into(),
            fresh,
            columns,
        }
    }

    fn scan(&self) -> Plan {
        Plan::Scan { source: Source::Terms(0), columns: self.columns.into_iter().enumerate().collect() }
    }

    /// The calls with their plans' rates, which are found by this key.
    fn priced(&mut self, key: Expr) -> (Plan, Column) {
        let [own, plan, rate] = [Type::Int4; 3].map(|ty| self.fresh.column(ty));
        let rates = Plan::Scan { source: Source::Terms(1), columns: vec![(0, plan), (1, rate)] };
        let on = vec![call(Function::Equal, [own.into(), plan.into()])];
        (self.scan().extend(own, key).join(JoinKind::Inner, rates, on), rate)
    }

    fn check(&mut self, input: Plan, keys: Vec<Column>, argument: Expr) -> Result<Trace> {
        let sums = [Aggregate::count_rows(), Aggregate::new(Fold::Sum, argument, false).unwrap()];
        let plan = input.aggregate(keys, sums.map(|sum| (self.fresh.column(sum.ty), sum)).into());
        let answer = run(&plan, &self.inputs)?;
        assert!(sorted(rows(&answer.batch)) == sorted(twin::run(&plan, &self.tables).unwrap()), "{plan}");
        Ok(answer.trace)
    }
}

/// `round(seconds / 60.0 * rate * 0.3 * share, 2)`, which is often within a hair of half a cent.
fn charge(seconds: Column, rate: Column, share: Column) -> Expr {
    let minutes = call(Function::Divide, [seconds.into(), Expr::number("60.0").unwrap()]);
    let factors = [rate.into(), Expr::number("0.3").unwrap(), share.into()];
    let product = factors.into_iter().fold(minutes, |product, factor| call(Function::Multiply, [product, factor]));
    call(Function::Round, [call(Function::Divide, [product, Expr::integer(5)]), Expr::integer(2)])
}

#[test]
fn rounded_charges_are_the_twins() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut calls = Calls::new(rng);
    let [customer, plan, month, seconds, share, size] = calls.columns;
    let mut computed = 0;
    for _ in 0..24 {
        let key = if rng.random_bool(0.8) { plan.into() } else { Expr::integer(rng.random_range(5..9)) };
        let (priced, rate) = calls.priced(key);
        let below = |(column, end): (Column, i64)| call(Function::Less, [column.into(), Expr::integer(end)]);
        let filters = [(customer, 70), (customer, 5), (month, 11), (seconds, 80)];
        let filters = filters.into_iter().filter(|_| rng.random_bool(0.2)).map(below).collect();
        let keys = [plan, month, share].into_iter().filter(|_| rng.random_bool(0.4)).collect();
        let argument = charge(*[seconds, size].choose(rng).unwrap(), rate, share);
        computed += u32::from(calls.check(priced.filter(filters), keys, argument).unwrap().compiled_aggregates == 2);
    }
    assert!(computed >= 8, "{computed}");
}

#[test]
fn a_zero_divisor_is_an_error_only_in_a_row_that_passes_the_filters() {
    let mut calls = Calls::new(&mut StdRng::seed_from_u64(2));
    let [_, plan, month, _, share, size] = calls.columns;
    for (divisor, keys) in [(plan, vec![month]), (share, vec![month]), (share, vec![])] {
        let quotient = call(Function::Divide, [size.into(), divisor.into()]);
        let guarded = calls.scan().filter(vec![call(Function::Greater, [divisor.into(), Expr::integer(0)])]);
        calls.check(guarded, keys.clone(), quotient.clone()).unwrap();
        assert_eq!(calls.check(calls.scan(), keys, quotient).unwrap_err().code, Code::DIVISION_BY_ZERO);
    }
}
