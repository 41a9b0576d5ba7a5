//! Terms that are stored in runs.

use algebra::{Fresh, Plan, Source};
use exact::{Aggregate, Column, Expr, Fold, Function, Type, Value};
use rand::prelude::*;
use term_executor::{Inputs, Layout, Part, Trace};

use crate::twin::{self, Tables};
use crate::{Rows, call, layout, rows, run, sorted, stored};

/// Purchases by owners of whom some buy far more than others.
struct Purchases {
    tables: Tables,
    inputs: Inputs,
    fresh: Fresh,
    id: Column,
    owner: Column,
    size: Column,
    amount: Column,
    /// Its blocks are wider than 32 bits.
    weight: Column,
}

impl Purchases {
    /// With an odd count the ids ascend, and with an even one they do not.
    fn new(rng: &mut StdRng, count: i64, owners: i64) -> Purchases {
        let purchase = |row: i64| {
            let id = if count % 2 == 1 { row * 3 } else { row * 7919 % count * 3 };
            let owner = if rng.random_bool(0.1) { rng.random_range(0..40) } else { rng.random_range(0..owners) };
            let least = if owner % 1000 == 999 { -99_999 } else { 0 };
            let (amount, weight) = (rng.random_range(least..999_999), rng.random_range(-1 << 33..1 << 33));
            [id, owner, rng.random_range(0..50), amount, weight].map(Value::Int).into()
        };
        let purchases: Rows = (0..count).map(purchase).collect();
        let mut fresh = Fresh::default();
        let [id, owner, size, amount, weight] = [Type::Int8; 5].map(|ty| fresh.column(ty));
        let segments = stored(&purchases, &[Type::Int8; 5], &layout(&[&[1], &[2]], 1));
        let (inputs, tables) = ([(Source::Terms(0), segments)].into(), [(Source::Terms(0), purchases)].into());
        Purchases { tables, inputs, fresh, id, owner, size, amount, weight }
    }

    fn condition(&self, rng: &mut StdRng, depth: u32) -> Expr {
        let ids = self.tables[&Source::Terms(0)].len() as i64 * 3;
        let below = |column: Column, end| call(Function::Less, [column.into(), Expr::integer(end)]);
        match rng.random_range(0..if depth == 0 { 5 } else { 8 }) {
            0 | 1 => below(self.size, rng.random_range(5..50)),
            2 | 3 => below(self.id, rng.random_range(0..ids)),
            4 => {
                let members = (0..rng.random_range(1..200)).map(|_| Value::Int(rng.random_range(0..ids))).collect();
                call(Function::In(members), [self.id.into()])
            }
            5 => call(Function::Not, [self.condition(rng, depth - 1)]),
            6 => Expr::any([self.condition(rng, depth - 1), self.condition(rng, depth - 1)]),
            _ => Expr::all([self.condition(rng, depth - 1), self.condition(rng, depth - 1)]),
        }
    }

    /// A few sums whose factors all hang on one condition, perhaps after a filter.
    fn random_sums(&mut self, rng: &mut StdRng) -> Plan {
        let condition = self.condition(rng, 2);
        let mut sums = Vec::from_iter(rng.random_bool(0.7).then(Aggregate::count_rows));
        for _ in 0..rng.random_range(1..4) {
            let other = Expr::integer(rng.random_range(-400..1000));
            let factor = call(Function::Case, [condition.clone(), other, self.size.into()]);
            let argument = match rng.random_range(0..8) {
                0 | 1 => factor,
                6 => call(
                    Function::Greatest,
                    [self.amount.into(), call(Function::Multiply, [self.owner.into(), factor])],
                ),
                7 => call(Function::NullIf, [factor, self.size.into()]),
                2 | 3 => call(Function::Multiply, [self.amount.into(), factor]),
                4 => call(Function::Multiply, [self.weight.into(), factor]),
                _ => call(Function::Subtract, [factor, self.amount.into()]),
            };
            let fold = *[Fold::Sum, Fold::Sum, Fold::Sum, Fold::Count, Fold::Min, Fold::Max].choose(rng).unwrap();
            sums.push(Aggregate::new(fold, argument, false).unwrap());
        }
        let some_owners = call(Function::Modulo, [self.owner.into(), Expr::integer(rng.random_range(2..40))]);
        let some_owners = call(Function::Less, [some_owners, Expr::integer(rng.random_range(0..9))]);
        let filters = [call(Function::Greater, [self.size.into(), Expr::integer(20)]), some_owners, condition];
        let filters = filters.into_iter().filter(|_| rng.random_bool(0.3)).collect();
        let columns = [self.id, self.owner, self.size, self.amount, self.weight].into_iter().enumerate().collect();
        let sums = sums.into_iter().map(|sum| (self.fresh.column(sum.ty), sum)).collect();
        Plan::Scan { source: Source::Terms(0), columns }.filter(filters).aggregate(vec![self.owner], sums)
    }

    fn check(&self, plan: &Plan) -> Trace {
        let answer = run(plan, &self.inputs).unwrap();
        assert!(sorted(rows(&answer.batch)) == sorted(twin::run(plan, &self.tables).unwrap()), "{plan}");
        answer.trace
    }
}

fn most_sums_are_added_by_cell(count: i64, owners: i64, plans: usize) {
    let rng = &mut StdRng::seed_from_u64(5);
    let mut purchases = Purchases::new(rng, count, owners);
    let plans: Vec<_> = (0..plans).map(|_| purchases.random_sums(rng)).collect();
    let by_run = plans.iter().filter(|plan| purchases.check(plan).terms_added_by_cell > 0).count();
    assert!(by_run > plans.len() / 2, "{by_run}");
}

#[test]
fn sums_over_runs_are_the_twins() {
    most_sums_are_added_by_cell(20_000, 2000, 120);
}

#[test]
fn sums_over_runs_beside_an_id_are_the_twins() {
    most_sums_are_added_by_cell(50_001, 900, 60);
}

#[test]
fn sums_over_short_runs_are_the_twins() {
    most_sums_are_added_by_cell(150_001, 20_000, 30);
}

#[test]
fn sums_over_runs_too_short_for_cells_are_the_twins() {
    let rng = &mut StdRng::seed_from_u64(5);
    let mut purchases = Purchases::new(rng, 150_001, 36_000);
    for _ in 0..30 {
        let plan = purchases.random_sums(rng);
        purchases.check(&plan);
    }
}

#[test]
fn a_filter_on_the_id_leaves_the_cells_whole() {
    let mut purchases = Purchases::new(&mut StdRng::seed_from_u64(7), 20_001, 2000);
    let columns = vec![(0, purchases.id), (1, purchases.owner), (2, purchases.size)];
    let early = call(Function::Less, [purchases.id.into(), Expr::integer(40_000)]);
    let sum = Aggregate::new(Fold::Sum, purchases.size.into(), false).unwrap();
    let plan = Plan::Scan { source: Source::Terms(0), columns }.filter(vec![early]);
    let plan = plan.aggregate(vec![purchases.owner], vec![(purchases.fresh.column(sum.ty), sum)]);
    assert_eq!(purchases.check(&plan).terms_added_by_cell, 20_001);
}

#[test]
fn a_few_owners_terms_are_read_from_their_runs() {
    let mut purchases = Purchases::new(&mut StdRng::seed_from_u64(6), 20_001, 2000);
    let columns = vec![(1, purchases.owner), (3, purchases.amount)];
    let listed = call(Function::In([3, 77, 78, 1999].map(Value::Int).to_vec().into()), [purchases.owner.into()]);
    let sum = Aggregate::new(Fold::Sum, purchases.amount.into(), false).unwrap();
    let plan = Plan::Scan { source: Source::Terms(0), columns }.filter(vec![listed]);
    let plan = plan.aggregate(vec![purchases.owner], vec![(purchases.fresh.column(sum.ty), sum)]);
    assert!(purchases.check(&plan).terms_read < 200);
}

#[test]
fn a_run_is_in_order_even_by_keys_that_no_word_holds() {
    let rng = &mut StdRng::seed_from_u64(8);
    let term =
        |_| [rng.random_range(0..9), rng.random_range(0..900) << 45, rng.random_range(0..1 << 40)].map(Value::Int);
    let terms: Rows = (0..2000).map(term).map(Vec::from).collect();
    let layout = Layout { dimensions: vec![vec![0]], runs: vec![0, 1, 2] };
    let [Part::Terms(segment)] = &stored(&terms, &[Type::Int8; 3], &layout)[..] else {
        panic!("one segment holds them")
    };
    let stored = segment.decode(&[0, 1, 2]).flat_map(|batch| rows(&batch.unwrap()));
    assert!(stored.map(|row| Vec::from_iter(row.iter().map(Value::digits))).is_sorted());
}
