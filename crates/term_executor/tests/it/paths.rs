//! Each fast path gives the twin's answer, and the trace shows that it was taken.

use algebra::{Fresh, JoinKind, Plan, Source, Thresholds};
use exact::{Aggregate, Code, Column, Expr, Fold, Function, Numeric, Result, Type, Value};
use rand::prelude::*;
use term_executor::{Decline, Inputs, Layout, Outcome, Remainder, Trace};

use crate::twin::{self, Tables};
use crate::{Rows, answered, call, layout, rows, run, run_within, sorted, stored};

const ORDERS: usize = 20_000;

/// Orders, stored in two segments, and the prices of the 10 products.
struct Shop {
    tables: Tables,
    inputs: Inputs,
    fresh: Fresh,
    id: Column,
    shop: Column,
    product: Column,
    size: Column,
    amount: Column,
}

impl Shop {
    fn new() -> Shop {
        let rng = &mut StdRng::seed_from_u64(7);
        let order = |id| {
            let shop = rng.random_range(0..50);
            [id * 3, shop, shop % 12, rng.random_range(0..5), rng.random_range(-9999..99_999)].map(Value::Int).into()
        };
        let orders: Rows = (0..ORDERS as i64).map(order).collect();
        let prices: Rows = (0..10).map(|product| vec![Value::Int(product), Value::Int(100 + product)]).collect();
        let unsorted = layout(&[&[1, 2], &[0, 3]], 0);
        let segments =
            orders.chunks(ORDERS / 2).flat_map(|orders| stored(orders, &[Type::Int8; 5], &unsorted)).collect();
        let mut fresh = Fresh::default();
        let [id, shop, product, size, amount] = [Type::Int8; 5].map(|ty| fresh.column(ty));
        Shop {
            inputs: [
                (Source::Terms(0), segments),
                (Source::Terms(1), stored(&prices, &[Type::Int8; 2], &Layout::default())),
            ]
            .into(),
            tables: [(Source::Terms(0), orders), (Source::Terms(1), prices)].into(),
            fresh,
            id,
            shop,
            product,
            size,
            amount,
        }
    }

    fn orders(&self) -> Plan {
        let columns = [self.id, self.shop, self.product, self.size, self.amount];
        Plan::Scan { source: Source::Terms(0), columns: columns.into_iter().enumerate().collect() }
    }

    fn sum_by_shop(&mut self, input: Plan, argument: Expr) -> Plan {
        let sums = [Aggregate::count_rows(), Aggregate::new(Fold::Sum, argument, false).unwrap()];
        input.aggregate(vec![self.shop], sums.map(|sum| (self.fresh.column(sum.ty), sum)).into())
    }

    fn check(&self, plan: &Plan) -> Result<Trace> {
        let answer = run(plan, &self.inputs)?;
        assert_eq!(sorted(rows(&answer.batch)), sorted(twin::run(plan, &self.tables).unwrap()));
        Ok(answer.trace)
    }
}

#[test]
fn a_join_and_a_sum_of_products_never_write_a_term() {
    let mut shop = Shop::new();
    let [product, price] = [Type::Int8; 2].map(|ty| shop.fresh.column(ty));
    let prices = Plan::Scan { source: Source::Terms(1), columns: vec![(0, product), (1, price)] };
    let joined =
        shop.orders().join(JoinKind::Inner, prices, vec![call(Function::Equal, [shop.product.into(), product.into()])]);
    let plan = shop.sum_by_shop(joined, call(Function::Multiply, [shop.amount.into(), price.into()]));
    let trace = shop.check(&plan).unwrap();
    assert_eq!((trace.dimension_joins, trace.compiled_aggregates, trace.rows_materialised), (2, 4, 10), "{trace}");
}

#[test]
fn a_join_on_a_range_is_made_once_for_each_value() {
    let mut shop = Shop::new();
    let [product, price] = [Type::Int8; 2].map(|ty| shop.fresh.column(ty));
    let prices = Plan::Scan { source: Source::Terms(1), columns: vec![(0, product), (1, price)] };
    // With the second pair of bounds, some orders have two partners.
    for (kind, above) in
        [(JoinKind::Inner, Function::Less), (JoinKind::Left, Function::Less), (JoinKind::Inner, Function::NotEqual)]
    {
        let on = vec![
            call(Function::GreaterOrEqual, [product.into(), shop.product.into()]),
            call(Function::Less, [product.into(), shop.size.into()]),
            call(above, [shop.size.into(), Expr::integer(2)]),
        ];
        let plan = shop.sum_by_shop(shop.orders().join(kind, prices.clone(), on), price.into());
        assert_eq!(shop.check(&plan).unwrap().dimension_joins, 2);
    }
}

#[test]
fn a_join_with_sparse_keys_sifts_the_rows_that_it_may_drop() {
    let mut shop = Shop::new();
    let [product, price] = [Type::Int8; 2].map(|ty| shop.fresh.column(ty));
    let prices = Plan::Scan { source: Source::Terms(1), columns: vec![(0, product), (1, price)] };
    for (kind, spacing, sifted) in
        [(JoinKind::Inner, 101, 2), (JoinKind::Semi, -64, 2), (JoinKind::Inner, 3, 0), (JoinKind::Anti, 101, 0)]
    {
        let key = call(Function::Multiply, [product.into(), Expr::integer(spacing)]);
        let joined = shop.orders().join(kind, prices.clone(), vec![call(Function::Equal, [shop.amount.into(), key])]);
        let plan = shop.sum_by_shop(joined, shop.size.into());
        assert_eq!(shop.check(&plan).unwrap().sifted_joins, sifted);
    }
}

#[test]
fn a_product_with_a_few_rows_lists_no_pairs() {
    let mut shop = Shop::new();
    let [product, price] = [Type::Int8; 2].map(|ty| shop.fresh.column(ty));
    let prices = Plan::Scan { source: Source::Terms(1), columns: vec![(0, product), (1, price)] };
    for (rows, as_constants) in [(0, 0), (1, 2), (3, 6), (10, 0)] {
        let few = prices.clone().filter(vec![call(Function::Less, [product.into(), Expr::integer(rows)])]);
        let smaller = call(Function::Less, [product.into(), shop.size.into()]);
        let pairs = shop.orders().join(JoinKind::Inner, few, vec![]).filter(vec![smaller]);
        let plan = shop.sum_by_shop(pairs, call(Function::Multiply, [shop.amount.into(), price.into()]));
        assert_eq!(shop.check(&plan).unwrap().constant_partners, as_constants);
    }
}

#[test]
fn a_case_over_a_dimension_and_an_id_is_compiled() {
    let mut shop = Shop::new();
    let small = call(Function::Less, [shop.size.into(), Expr::integer(2)]);
    let early = call(Function::Less, [shop.id.into(), Expr::integer(12_345)]);
    let size = call(Function::Case, [Expr::any([small, early]), Expr::integer(9), shop.size.into()]);
    let plan = shop.sum_by_shop(shop.orders(), call(Function::Multiply, [shop.amount.into(), size]));
    let trace = shop.check(&plan).unwrap();
    assert_eq!((trace.compiled_aggregates, trace.hoisted, trace.general_aggregates), (4, 2, 2), "{trace}");
}

#[test]
fn a_list_of_ids_reads_only_their_terms() {
    let mut shop = Shop::new();
    let listed = call(Function::In([3, 4, 3000, 45_000, 59_997].map(Value::Int).to_vec().into()), [shop.id.into()]);
    let plan = shop.sum_by_shop(shop.orders().filter(vec![listed]), shop.amount.into());
    assert_eq!(shop.check(&plan).unwrap().terms_read, 4);
}

#[test]
fn a_filter_that_few_rows_of_a_dimension_pass_picks_their_terms() {
    let mut shop = Shop::new();
    let one = call(Function::Equal, [shop.shop.into(), Expr::integer(17)]);
    let plan = shop.sum_by_shop(shop.orders().filter(vec![one]), shop.amount.into());
    assert!(shop.check(&plan).unwrap().terms_read < ORDERS as u64 / 40);
}

#[test]
fn a_sum_that_passes_63_bits_is_compiled_too() {
    let mut shop = Shop::new();
    let large = call(Function::Multiply, [shop.amount.into(), Expr::integer(1 << 46)]);
    let plan = shop.sum_by_shop(shop.orders(), large);
    assert_eq!(shop.check(&plan).unwrap().compiled_aggregates, 4);
}

#[test]
fn sums_of_quotients_are_compiled_to_their_last_digit() {
    let mut shop = Shop::new();
    let by_shop = call(Function::Subtract, [Expr::number("-0.37").unwrap(), shop.shop.into()]);
    for divisor in
        ["100.0", "60.0", "0.07", "4194304.0"].map(|text| Expr::number(text).unwrap()).into_iter().chain([by_shop])
    {
        let quotient = call(Function::Divide, [shop.amount.into(), divisor]);
        let plan = shop.sum_by_shop(shop.orders(), call(Function::Multiply, [quotient, shop.size.into()]));
        assert_eq!(shop.check(&plan).unwrap().compiled_aggregates, 4, "{plan}");
    }
}

/// Sums, products and choices among the amount, NULL and constants of several scales.
fn mixed_number(shop: &Shop, rng: &mut StdRng, depth: u32) -> Expr {
    use Function::*;
    if depth == 0 || rng.random_bool(0.2) {
        let (digits, scale) = (rng.random_range(-3..30_i64).into(), rng.random_range(0..3));
        return match rng.random_range(0..6) {
            0 => Expr::null(Type::Numeric),
            1 | 2 => shop.amount.into(),
            _ => Expr::Literal(Value::Numeric(Numeric { digits, scale }), Type::decimal(None, scale)),
        };
    }
    let function = [Add, Subtract, Multiply, Case, Case, Case, Coalesce].choose(rng).unwrap().clone();
    let mut args = vec![mixed_number(shop, rng, depth - 1), mixed_number(shop, rng, depth - 1)];
    if function == Case {
        let column = *[shop.size, shop.size, shop.product].choose(rng).unwrap();
        args.insert(0, call(Less, [column.into(), Expr::integer(rng.random_range(1..5))]));
    }
    Expr::call(function, args).unwrap()
}

#[test]
fn compiled_sums_keep_their_nulls_and_places() {
    const SUMS: usize = 150;
    let (mut shop, rng, mut compiled) = (Shop::new(), &mut StdRng::seed_from_u64(11), 0);
    for _ in 0..SUMS {
        let argument = mixed_number(&shop, rng, 3);
        let folds = [Fold::Sum, Fold::Count].map(|fold| Aggregate::new(fold, argument.clone(), false).unwrap());
        let key = *[shop.size, shop.shop].choose(rng).unwrap();
        let plan = shop.orders().aggregate(vec![key], folds.map(|fold| (shop.fresh.column(fold.ty), fold)).into());
        compiled += usize::from(shop.check(&plan).unwrap().compiled_aggregates == 4);
    }
    assert!(compiled > SUMS * 2 / 3, "{compiled}");
}

#[test]
fn an_error_on_a_dimension_counts_only_if_a_term_reaches_it() {
    let mut shop = Shop::new();
    let share = call(Function::Divide, [Expr::integer(100), shop.size.into()]);
    let guard = call(Function::NotEqual, [shop.size.into(), Expr::integer(0)]);
    let guarded = shop.sum_by_shop(shop.orders().filter(vec![guard]), share.clone());
    shop.check(&guarded).unwrap();
    let unguarded = shop.sum_by_shop(shop.orders(), share);
    assert_eq!(shop.check(&unguarded).unwrap_err().code, Code::DIVISION_BY_ZERO);
}

#[test]
fn an_additive_aggregate_is_left_in_parts() {
    let mut shop = Shop::new();
    let mut plan = shop.sum_by_shop(shop.orders(), shop.amount.into());
    if let Plan::Aggregate { additive, .. } = &mut plan {
        *additive = true;
    }
    assert_eq!(run(&plan, &shop.inputs).unwrap().batch.rows, 2 * 50);
}

#[test]
fn memory_is_given_back_after_each_segment() {
    let mut shop = Shop::new();
    let by_amount =
        Plan::Aggregate { input: Box::new(shop.orders()), keys: vec![shop.amount], aggregates: vec![], additive: true };
    let plan = by_amount.aggregate(vec![], vec![(shop.fresh.column(Type::Int8), Aggregate::count_rows())]);
    let segment = shop.inputs[&Source::Terms(0)][0].clone();
    let inputs = Inputs::from([(Source::Terms(0), vec![segment; 50])]);
    answered(run_within(&plan, &inputs, 1 << 20, Thresholds::FULL).unwrap());
}

#[test]
fn only_the_operator_that_does_not_fit_is_declined() {
    let mut shop = Shop::new();
    let some = shop.orders().filter(vec![call(Function::Less, [shop.size.into(), Expr::integer(4)])]);
    let plan = some.aggregate(vec![shop.amount], vec![]);
    let plan = plan.aggregate(vec![], vec![(shop.fresh.column(Type::Int8), Aggregate::count_rows())]);
    let outcome = run_within(&plan, &shop.inputs, 1 << 18, Thresholds::FULL).unwrap();
    let Outcome::Declined(Remainder { plan, trace, .. }) = outcome else { panic!("the groups do not fit") };
    assert_eq!(trace.declined, [Decline::OperatorTooLarge(format!("Aggregate by (#{})", shop.amount.id))]);
    assert!(!plan.contains(&|operator| matches!(operator, Plan::Filter { .. })), "{plan}");
}

#[test]
fn a_run_declines_when_too_large_and_stops_when_canceled() {
    let mut shop = Shop::new();
    let product = shop.orders().join(JoinKind::Inner, shop.orders().renumbered(&mut shop.fresh), vec![]);
    let run = || run_within(&product, &shop.inputs, 32 << 20, Thresholds::FULL);
    let Ok(Outcome::Declined(Remainder { trace, .. })) = run() else { panic!("the pairs do not fit") };
    assert_eq!(trace.declined, [Decline::ResultTooLarge]);
    let scope = governor::Scope::new(Default::default());
    let canceled = scope.run(|| {
        scope.abandon();
        run()
    });
    assert!(canceled.is_err());
}
