//! Streamed groups and what consumes them, held equal to the twin: filters and rankings that a kernel sieves for, and products
//! that a kernel adds up. The terms are nearly sorted by the groups' keys, and some are masked or would fail.

use algebra::{Fresh, JoinKind, Plan, SortKey, Source, Thresholds, Window};
use exact::{Aggregate, Column, Expr, Fold, Function, Numeric, Type, Value, WindowCall, WindowFunction};
use proptest::prelude::{ProptestConfig, proptest};
use rand::prelude::*;
use term_executor::{Inputs, Part, RowNumbers, Terms, Trace};

use crate::twin::{self, Tables};
use crate::{Rows, answered, batch, call, encode, layout, rows, run_within, sorted};

const MONEY: Type = Type::Decimal { precision: Some(18), scale: 2 };
/// An id, a customer, a moment, a kind, seconds and a price.
const CALLS: [Type; 6] = [Type::Int8, Type::Int4, Type::Timestamp, Type::Text, Type::Int4, MONEY];
/// An id, the free seconds and a rate.
const PLANS: [Type; 3] = [Type::Int4, Type::Int4, Type::Decimal { precision: Some(8), scale: 4 }];
const HOUR: i64 = 3_600_000_000;

struct Maker {
    rng: StdRng,
    fresh: Fresh,
    tables: Tables,
    inputs: Inputs,
}

impl Maker {
    fn new(seed: u64, calls: i64) -> Maker {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut one_of = |choices: &[i64]| *choices.choose(&mut rng).unwrap();
        let (per_customer, least, dearest) = (one_of(&[3, 14, 40]), one_of(&[-300, 0, 1, 1]), one_of(&[900, 1 << 45]));
        let [late, null, masked] = [0; 3].map(|_| one_of(&[0, 0, 1, 15]) as f64 / 300.0);
        let (mut customer, mut hour) = (0, 0_i64);
        let call = |id: i64| {
            if rng.random_range(0..per_customer) == 0 {
                (customer, hour) = (customer + 1, 0);
            }
            hour += rng.random_range(0..16);
            let moment = if rng.random_bool(late) { hour / 2 } else { hour } * HOUR;
            let kind = Value::Text(["local", "roaming"][usize::from(rng.random_bool(0.2))].into());
            let seconds = rng.random_range(least..1000) * if rng.random_bool(0.01) { 20 } else { 1 };
            let price = Value::Numeric(Numeric::new(rng.random_range(0..dearest), 2));
            let id = Value::Int(if rng.random_bool(masked) { -id } else { id });
            let mut row = vec![id, Value::Int(customer), Value::Timestamp(moment), kind, Value::Int(seconds), price];
            row[2..].iter_mut().filter(|_| rng.random_bool(null)).for_each(|value| *value = Value::Null);
            row
        };
        let all: Rows = (1..=calls).map(call).collect();
        // Two segments share their customers, or only those of one range of ids, or none.
        let split = rng.random_range(0..5);
        let is_first = |row: &Vec<Value>| match (split, row[0].digits().unwrap().abs(), row[1].digits().unwrap()) {
            (0, id, _) => id % 7 > 0,
            (1, id, _) => id * 2 < i128::from(calls),
            (2, _, customer) => customer % 2 == 0,
            _ => true,
        };
        let layout = if rng.random_bool(0.2) { layout(&[&[1], &[3]], 2) } else { layout(&[&[1]], 1) };
        let (first, second): (Rows, Rows) = all.iter().cloned().partition(is_first);
        let segments = [first, second].into_iter().flat_map(|half: Rows| encode(&half, &CALLS, &layout));
        let is_masked = |row: &[Value]| matches!(row[0], Value::Int(..0));
        let part = |bytes| {
            let segment = Terms::open(bytes).unwrap();
            let ids = segment.decode(&[0]).flat_map(|batch| rows(&batch.unwrap()));
            let mask = RowNumbers::from_iter(ids.zip(0_u32..).filter(|(id, _)| is_masked(id)).map(|(_, place)| place));
            Part::Terms(segment.without(mask.into()))
        };
        let parts = segments.map(part).collect();
        let count = *[3, 9, 21, if calls < 100 { 1030 } else { 70 }].choose(&mut rng).unwrap();
        let plan = |id: i64| {
            let rate = Value::Numeric(Numeric::new(rng.random_range(0..40) * 25, 4));
            vec![Value::Int(id), if rng.random_bool(null) { Value::Null } else { Value::Int(id * 37 % 500) }, rate]
        };
        let plans: Rows = (0..count).map(plan).collect();
        let inputs = [(Source::Terms(0), parts), (Source::Terms(1), vec![Part::Rows(batch(&plans, &PLANS))])].into();
        let live = all.into_iter().filter(|row| !is_masked(row)).collect();
        Maker {
            rng,
            fresh: Fresh::default(),
            tables: [(Source::Terms(0), live), (Source::Terms(1), plans)].into(),
            inputs,
        }
    }

    fn scan<const N: usize>(&mut self, source: u32, types: [Type; N]) -> (Plan, [Column; N]) {
        let columns = types.map(|ty| self.fresh.column(ty));
        (Plan::Scan { source: Source::Terms(source), columns: columns.into_iter().enumerate().collect() }, columns)
    }

    fn extend(&mut self, plan: Plan, value: Expr) -> (Plan, Column) {
        let column = self.fresh.column(value.ty());
        (plan.extend(column, value), column)
    }

    /// It may be inexact as a float, round at a tie, or fail in a few rows.
    fn charge(&mut self, seconds: Expr, price: Column) -> Expr {
        use Function::*;
        let by_minute = call(Multiply, [call(Divide, [seconds.clone(), Expr::number("60.0").unwrap()]), price.into()]);
        match self.rng.random_range(0..12) {
            0..3 => seconds,
            3..6 => call(Multiply, [seconds, price.into()]),
            6 => by_minute,
            7..10 => call(Round, [by_minute, Expr::integer(2)]),
            10 => call(Least, [seconds, Expr::integer(500)]),
            _ => call(Divide, [Expr::integer(90_000), call(Subtract, [seconds, Expr::integer(777)])]),
        }
    }

    fn aggregate(&mut self, input: Plan, keys: Vec<Column>, arguments: [Expr; 2]) -> (Plan, [Column; 2]) {
        let aggregates = arguments.map(|argument| {
            let fold =
                *[Fold::Sum, Fold::Sum, Fold::Sum, Fold::Count, Fold::Min, Fold::Max].choose(&mut self.rng).unwrap();
            let aggregate = Aggregate::new(fold, argument, false).unwrap();
            (self.fresh.column(aggregate.ty), aggregate)
        });
        (input.aggregate(keys, aggregates.to_vec()), aggregates.map(|(column, _)| column))
    }

    fn perhaps_filter(&mut self, plan: Plan, value: Expr, share: f64) -> Plan {
        use Function::*;
        let (test, bounds): (_, &[i64]) =
            *[(&Greater, &[0, 2, 900, 2500, 9000][..]), (&Less, &[-200, 5, 900]), (&Equal, &[1, 5])]
                .choose(&mut self.rng)
                .unwrap();
        let condition = call(test.clone(), [value, Expr::integer(*bounds.choose(&mut self.rng).unwrap())]);
        if self.rng.random_bool(share) { plan.filter(vec![condition]) } else { plan }
    }

    /// The other columns break ties, so that there is only one right answer.
    fn first(&mut self, plan: Plan, column: Column) -> Plan {
        let leading = SortKey { column, descending: self.rng.random_bool(0.7), nulls_first: self.rng.random_bool(0.3) };
        let keys = [leading].into_iter().chain(plan.columns().into_iter().map(SortKey::ascending)).collect();
        let [offset, count] = [0..2, 1..5].map(|own| Expr::Literal(Value::Int(self.rng.random_range(own)), Type::Int8));
        Plan::Limit { input: Box::new(Plan::Sort { input: Box::new(plan), keys }), offset, count }
    }

    fn dearest_days(&mut self) -> Plan {
        let (calls, [id, customer, moment, kind, seconds, price]) = self.scan(0, CALLS);
        let (mut calls, mut used) = (self.perhaps_filter(calls, seconds.into(), 0.25), seconds);
        if self.rng.random_bool(0.2) {
            used = self.fresh.column(Type::Int8);
            let so_far = WindowCall::new(WindowFunction::Fold(Fold::Sum), vec![seconds.into()], used.ty);
            let order = vec![SortKey::ascending(id)];
            calls = calls.window(Window {
                partition: vec![customer],
                order,
                tie_breakers: vec![],
                calls: vec![(used, so_far)],
            });
        }
        let charge = self.charge(used.into(), price);
        if self.rng.random_bool(0.2) {
            let (charged, charge) = self.extend(calls, charge);
            return self.first(charged, charge);
        }
        let midnight = call(Function::DateTrunc, [Expr::Literal(Value::Text("day".into()), Type::Text), moment.into()]);
        let day = if self.rng.random() { midnight } else { Expr::from(moment).cast(Type::Date).unwrap() };
        let (calls, day) = self.extend(calls, day);
        let keys = [customer, day, kind][..*[2, 2, 2, 3].choose(&mut self.rng).unwrap()].to_vec();
        let (days, [length, mut charge]) = self.aggregate(calls, keys, [seconds.into(), charge]);
        let mut days = self.perhaps_filter(days, length.into(), 0.5);
        if self.rng.random_bool(0.2) {
            let divisor = call(Function::Subtract, [length.into(), Expr::integer(1234)]);
            (days, charge) = self.extend(days, call(Function::Divide, [charge.into(), divisor]));
        }
        if self.rng.random_bool(0.7) { self.first(days, charge) } else { self.perhaps_filter(days, charge.into(), 1.0) }
    }

    fn best_plans(&mut self) -> Plan {
        use Function::*;
        let (calls, [_, customer, _, _, seconds, _]) = self.scan(0, CALLS);
        let (plans, [plan, free, rate]) = self.scan(1, PLANS);
        let beyond = call(Subtract, [seconds.into(), free.into()]);
        let pairs = self.perhaps_filter(calls.join(JoinKind::Inner, plans, vec![]), beyond.clone(), 0.3);
        let charge = self.charge(call(Greatest, [Expr::integer(0), beyond.clone()]), rate);
        let (offers, [bill, other]) = self.aggregate(pairs, vec![customer, plan], [charge, beyond]);
        let offers = self.perhaps_filter(offers, other.into(), 0.2);
        match self.rng.random_range(0..5) {
            0 => offers,
            1 => self.first(offers, bill),
            2 => self.aggregate(offers, vec![plan], [bill.into(), other.into()]).0,
            _ => self.aggregate(offers, vec![customer], [bill.into(), other.into()]).0,
        }
    }

    /// None if the plan fails, as it should.
    fn check(mut self, make: fn(&mut Maker) -> Plan) -> Option<Trace> {
        let plan = make(&mut self);
        let thresholds = Thresholds::shrunk_by(*[40, 150, 1000].choose(&mut self.rng).unwrap());
        let outcome = run_within(&plan, &self.inputs, 1 << 30, thresholds).map(answered);
        match (twin::run(&plan, &self.tables).map(sorted), outcome) {
            (Ok(expected), Ok(answer)) => {
                let got = sorted(rows(&answer.batch));
                let difference = expected.iter().zip(&got).find(|(a, b)| a != b);
                assert!(expected == got, "{} rows for {}, {difference:?}\n{plan}", got.len(), expected.len());
                Some(answer.trace)
            }
            (Err(expected), Err(error)) if expected.code.is_about_data() && error.code.is_about_data() => None,
            (expected, got) => panic!("{:?} for {:?}\n{plan}", got.err(), expected.err()),
        }
    }
}

fn check_days(seed: u64) -> Option<Trace> {
    Maker::new(seed, 3000).check(Maker::dearest_days)
}

fn check_plans(seed: u64) -> Option<Trace> {
    Maker::new(seed, if seed.is_multiple_of(8) { 40 } else { 300 }).check(Maker::best_plans)
}

fn count(traces: &[Option<Trace>], has: fn(&Trace) -> bool) -> usize {
    traces.iter().flatten().filter(|trace| has(trace)).count()
}

#[test]
fn a_kernel_rules_out_groups_and_rows() {
    let traces = Vec::from_iter((0..300).map(check_days));
    let paths = [
        count(&traces, |trace| trace.terms_ruled_out > 1000 && trace.terms_streamed > 0),
        count(&traces, |trace| trace.terms_ruled_out > 1000 && trace.terms_streamed == 0),
        count(&traces, |trace| trace.slices_merged > 0),
        traces.iter().filter(|trace| trace.is_none()).count(),
    ];
    assert!(paths.iter().all(|count| *count >= 10), "{paths:?}");
}

#[test]
fn a_kernel_adds_up_products() {
    let traces = Vec::from_iter((0..150).map(check_plans));
    let paths = [
        count(&traces, |trace| trace.pairs_added > 0),
        count(&traces, |trace| trace.pairs_added > 0 && trace.doubtful_terms > 0),
        traces.iter().filter(|trace| trace.is_none()).count(),
    ];
    assert!(paths[0] >= 30 && paths.iter().all(|count| *count >= 3), "{paths:?}");
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn filters_and_rankings_of_groups_agree_with_the_twin(seed: u64) {
        check_days(seed);
    }

    #[test]
    fn groups_of_products_agree_with_the_twin(seed: u64) {
        check_plans(seed);
    }
}
