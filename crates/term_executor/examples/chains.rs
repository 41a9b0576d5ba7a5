//! Times the evaluator alone, on terms shaped like a telephone company's: `chains [--loaded] [NAME [RUNS]]`.
//!
//! `--loaded` leaves the terms in the order of loading, instead of in runs by customer and month.

use std::time::{Duration, Instant};

use algebra::{Fresh, JoinKind, Plan, Source};
use exact::Function::*;
use exact::{Aggregate, Column, Expr, Fold, Function, Type, Value, Vector};
use rand::prelude::*;
use term_executor::{Batch, Encoder, Inputs, Layout, Limits, Outcome, SourcePiece, Terms};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CALLS: i64 = 14_700_000;
const CUSTOMERS: i64 = 50_000;
const SHARDS: i64 = 8;
const BATCH_ROWS: usize = 8192;
const DISCOUNT: Type = Type::Decimal { precision: Some(4), scale: 3 };
const RATE: Type = Type::Decimal { precision: Some(10), scale: 6 };
const FEE: Type = Type::Decimal { precision: Some(8), scale: 4 };
const KINDS: [&str; 4] = ["local", "national", "international", "roaming"];
const SEGMENTS: [&str; 5] = ["consumer", "student", "senior", "small business", "enterprise"];

// The tables of terms.
const PLANS: u32 = 0;
const BY_CALL: u32 = 1;
const BY_CUSTOMER: u32 = 2;
const BY_PLAN: u32 = 3;
const FOLDED: u32 = 4;
const USAGE: u32 = 5;

/// The first five columns of most tables here.
const OUTER: [Type; 5] = [Type::Text, Type::Date, Type::Int4, Type::Text, Type::Int8];

fn call<const N: usize>(function: Function, args: [Expr; N]) -> Expr {
    Expr::call(function, args.into()).unwrap()
}

fn int(value: i64) -> Expr {
    Expr::integer(value)
}

fn number(text: &str) -> Expr {
    Expr::number(text).unwrap()
}

fn layout(customer: &[usize], inner: &[usize]) -> Layout {
    Layout { dimensions: vec![customer.to_vec(), vec![1], inner.to_vec()], runs: [customer, &[1]].concat() }
}

fn column(values: impl Iterator<Item = i64>, ty: Type) -> Vector {
    Vector::narrow(values.collect(), ty, None)
}

fn texts(choices: impl Iterator<Item = i64>, names: &[impl AsRef<str>]) -> Vector {
    let names: Vec<_> = names.iter().map(|name| Value::Text(name.as_ref().into())).collect();
    Vector::from_values(&names, Type::Text).take(&choices.map(|choice| choice as u32).collect::<Vec<_>>())
}

#[derive(Default)]
struct Bench {
    inputs: Inputs,
    fresh: Fresh,
    keeps_order: bool,
}

impl Bench {
    fn store(&mut self, id: u32, layout: &Layout, shards: impl IntoIterator<Item = Batch>) {
        let layout = &Layout { runs: if self.keeps_order { vec![] } else { layout.runs.clone() }, ..layout.clone() };
        let (mut spent, mut rows, mut bytes) = (Duration::ZERO, 0, 0);
        for shard in shards {
            let started = Instant::now();
            let mut encoder = Encoder::new(
                &shard.columns.iter().map(|vector| vector.ty).collect::<Vec<_>>(),
                layout,
                term_executor::Readers::Upgraded,
            );
            let mut segments = vec![];
            for start in (0..shard.rows).step_by(BATCH_ROWS) {
                let rows = BATCH_ROWS.min(shard.rows - start);
                segments.extend(
                    encoder
                        .push(&Batch { rows, columns: shard.columns.iter().map(|v| v.slice(start, rows)).collect() }),
                );
            }
            segments.extend(encoder.finish().0);
            (spent, rows) = (spent + started.elapsed(), rows + shard.rows);
            bytes += segments.iter().map(|segment| segment.len()).sum::<usize>();
            let parts = segments.into_iter().map(|segment| SourcePiece::Terms(Terms::open(segment).unwrap()));
            self.inputs.entry(Source::Terms(id)).or_default().extend(parts);
        }
        println!("terms {id}: {rows} rows, {:.2} bytes each, encoded in {spent:.0?}", bytes as f64 / rows as f64);
    }

    fn store_calls(&mut self) {
        let rng = &mut SmallRng::seed_from_u64(1);
        let mut skewed = |power: f64, count: i64| (rng.random::<f64>().powf(power) * count as f64) as i64;
        let customer = |id| (if id % 20 < 7 { 0 } else { 1 + skewed(2.0, 19) }, 1 + skewed(3.0, 200), skewed(2.0, 5));
        let customers: Vec<_> = (0..CUSTOMERS).map(customer).collect();
        let mut shards = vec![vec![]; SHARDS as usize];
        for id in 0..CALLS {
            let hot = skewed(1.0, 10) < 3;
            let customer = skewed(2.0, CUSTOMERS / 20) * 20 + skewed(1.0, if hot { 7 } else { 20 });
            let seconds = 1 + (-200.0 * (1.0 - skewed(1.0, 1 << 40) as f64 / (1_u64 << 40) as f64).ln()) as i64;
            let (month, discount) =
                (if hot { 11 } else { skewed(1.0, 12) }, if skewed(1.0, 20) == 0 { 100 } else { 0 });
            shards[(customer * 7919 / 13 % SHARDS) as usize].push([
                customer,
                month,
                id,
                seconds,
                skewed(2.5, 4),
                discount,
            ]);
        }
        let regions: Vec<_> = (0..20).map(|region| format!("Region {region}")).collect();
        let batch = |calls: Vec<[i64; 6]>| {
            let (field, owners) = (
                |n: usize| calls.iter().map(move |call| call[n]),
                || calls.iter().map(|call| customers[call[0] as usize]),
            );
            let columns = vec![
                texts(owners().map(|owner| owner.0), &regions),
                column(field(1).map(|month| 20_454 + 30 * month), Type::Date),
                column(owners().map(|owner| owner.1), Type::Int4),
                texts(owners().map(|owner| owner.2), &SEGMENTS),
                column(field(0), Type::Int8),
                column(field(2), Type::Int8),
                column(field(3), Type::Int4),
                texts(field(4), &KINDS),
                column(field(5), DISCOUNT),
            ];
            Batch { rows: calls.len(), columns }
        };
        self.store(BY_CALL, &layout(&[0, 2, 3, 4], &[5, 6, 7, 8]), shards.into_iter().map(batch));
        let columns = vec![
            column(1..=200, Type::Int4),
            column((0..200).map(|_| 500 + skewed(1.0, 4500)), RATE),
            column((0..200).map(|_| skewed(1.0, 500)), FEE),
            column((0..200).map(|plan| plan % 8 * 900), Type::Int4),
        ];
        self.store(PLANS, &Layout::default(), [Batch { rows: 200, columns }]);
    }

    /// Stores each coarser table as the result of a plan over a finer one.
    fn store_levels(&mut self) {
        let plan = self.scan(BY_CALL);
        let plan = self.over_calls(plan.clone(), plan.columns()[8].into());
        self.store(BY_CUSTOMER, &layout(&[0, 2, 3, 4], &[]), [self.run(&plan)]);

        let plan = self.scan(BY_CUSTOMER);
        let plan = self.over_customers(plan.clone(), plan.columns()[2].into());
        self.store(BY_PLAN, &layout(&[0, 2], &[]), [self.run(&plan)]);

        let plan = self.scan(BY_CALL);
        let c = plan.columns();
        let usage = self.sum(plan.clone(), &c[..OUTER.len()], [c[6].into()], true);
        self.store(USAGE, &layout(&[0, 2, 3, 4], &[]), [self.run(&usage)]);

        let (plan, short) = self.extend(plan, call(Least, [c[6].into(), int(121)]));
        let folded = self.sum(plan, &[c[0], c[1], c[2], c[3], short, c[8]], [int(1), c[6].into()], true);
        let all = self.run(&folded);
        let shard = |start| {
            let rows = all.rows.div_ceil(SHARDS as usize).min(all.rows - start);
            Batch { rows, columns: all.columns.iter().map(|vector| vector.slice(start, rows)).collect() }
        };
        self.store(
            FOLDED,
            &layout(&[0, 2, 3], &[4, 5]),
            (0..all.rows).step_by(all.rows.div_ceil(SHARDS as usize)).map(shard),
        );
    }

    fn answer(&self, plan: &Plan) -> term_executor::Answer {
        let limits = Limits { memory_bytes: usize::MAX, thresholds: Default::default() };
        let Ok(Outcome::Answered(answer)) = term_executor::run(plan, &self.inputs, limits) else { panic!("{plan}") };
        answer
    }

    fn run(&self, plan: &Plan) -> Batch {
        self.answer(plan).batch
    }

    fn scan(&mut self, id: u32) -> Plan {
        let SourcePiece::Terms(terms) = &self.inputs[&Source::Terms(id)][0] else { unreachable!() };
        let columns = terms.types().iter().map(|ty| self.fresh.column(*ty)).enumerate().collect();
        Plan::Scan { source: Source::Terms(id), columns }
    }

    fn extend(&mut self, plan: Plan, value: Expr) -> (Plan, Column) {
        let column = self.fresh.column(value.ty());
        (plan.extend(column, value), column)
    }

    fn sum<const N: usize>(&mut self, input: Plan, keys: &[Column], arguments: [Expr; N], additive: bool) -> Plan {
        let sums = arguments.map(|argument| Aggregate::new(Fold::Sum, argument, false).unwrap());
        let aggregates = sums.map(|sum| (self.fresh.column(sum.ty), sum)).into();
        Plan::Aggregate { input: Box::new(input), keys: keys.to_vec(), aggregates, additive }
    }

    fn over_calls(&mut self, calls: Plan, discount: Expr) -> Plan {
        let c = calls.columns();
        let (plan, paid) = self.extend(calls, call(Subtract, [int(1), discount]));
        self.sum(plan, &c[..OUTER.len()], [int(1), paid.into(), call(Multiply, [c[6].into(), paid.into()])], true)
    }

    /// The input ends with three coefficients.
    fn over_customers(&mut self, input: Plan, plan_id: Expr) -> Plan {
        let c = input.columns();
        let (plan, plan_id) = self.extend(input, plan_id);
        let plan = plan.filter(vec![call(NotEqual, [c[3].into(), Expr::quoted("enterprise", Type::Text).unwrap()])]);
        self.sum(plan, &[c[0], c[1], plan_id], c.last_chunk::<3>().unwrap().map(Expr::from), true)
    }

    fn join_plans(&mut self, input: Plan, kind: JoinKind) -> (Plan, [Expr; 3]) {
        let plans = self.scan(PLANS);
        let p = plans.columns();
        let (plans, rate) = self.extend(plans, call(Multiply, [p[1].into(), number("0.9")]).cast(RATE).unwrap());
        let on = call(Equal, [input.columns()[2].into(), p[0].into()]);
        (input.join(kind, plans, vec![on]), [rate, p[2], p[3]].map(Expr::from))
    }

    fn over_plans(&mut self, input: Plan) -> Plan {
        let c = input.columns();
        let (plan, [rate, fee, _]) = self.join_plans(input, JoinKind::Inner);
        let revenue = call(Add, [call(Multiply, [c[4].into(), fee]), call(Multiply, [c[5].into(), rate])]);
        self.sum(plan, &c[..2], [c[3].into(), revenue], false)
    }

    fn moving_customers(&mut self, input: Plan) -> Plan {
        let c = input.columns();
        let moved = call(Add, [int(1), call(Modulo, [call(Add, [c[2].into(), int(17)]), int(200)])]);
        let even = call(Equal, [call(Modulo, [c[4].into(), int(2)]), int(0)]);
        let plan = self.over_customers(input, call(Case, [even, moved, c[2].into()]));
        self.over_plans(plan)
    }

    fn chains(&mut self) -> Vec<(&'static str, Plan)> {
        let (by_plan, by_customer) = (self.scan(BY_PLAN), self.scan(BY_CUSTOMER));
        let mut chains = vec![("plans", self.over_plans(by_plan)), ("customers", self.moving_customers(by_customer))];

        let calls = self.scan(BY_CALL);
        let c = calls.columns();
        let local = call(Equal, [c[7].into(), Expr::quoted("local", Type::Text).unwrap()]);
        let picked = Expr::any([
            Expr::all([local, call(Less, [c[6].into(), int(300)])]),
            call(Less, [c[5].into(), int(CALLS / 3)]),
        ]);
        let plan =
            self.over_calls(calls.clone(), call(Case, [picked, number("0.300").cast(DISCOUNT).unwrap(), c[8].into()]));
        chains.push(("calls", self.moving_customers(plan)));

        let listed = call(In((0..500).map(|id| Value::Int(id * 29_399)).collect()), [c[5].into()]);
        let plan = self.over_calls(calls.filter(vec![listed]), c[8].into());
        chains.push(("listed", self.moving_customers(plan)));

        let folded = self.scan(FOLDED);
        let c = folded.columns();
        let more = call(Least, [int(1), call(Add, [c[5].into(), number("0.25")])]).cast(DISCOUNT).unwrap();
        let discount = call(Case, [call(LessOrEqual, [c[4].into(), int(60)]), more, c[5].into()]);
        let (plan, paid) = self.extend(folded, call(Subtract, [int(1), discount]));
        let sums =
            [c[6].into(), call(Multiply, [c[6].into(), paid.into()]), call(Multiply, [c[7].into(), paid.into()])];
        let plan = self.sum(plan.filter(vec![call(GreaterOrEqual, [c[4].into(), int(5)])]), &c[..4], sums, true);
        let plan = self.over_customers(plan, call(Greatest, [c[2].into(), int(20)]));
        chains.push(("folded", self.over_plans(plan)));

        let usage = self.scan(USAGE);
        let c = usage.columns();
        let (plan, [rate, fee, included]) = self.join_plans(usage, JoinKind::Left);
        let beyond = call(Greatest, [int(0), call(Subtract, [c[5].into(), included])]);
        let billed = call(Add, [fee, call(Round, [call(Multiply, [beyond, rate]), int(2)])]);
        chains.push(("invoices", self.sum(plan, &c[..2], [int(1), billed], false)));
        chains
    }
}

fn main() {
    let mut args: Vec<String> = std::env::args().skip(1).collect();
    let keeps_order = args.extract_if(.., |arg| arg == "--loaded").count() > 0;
    let mut bench = Bench { keeps_order, ..Bench::default() };
    bench.store_calls();
    bench.store_levels();
    let runs = args.get(1).map_or(21, |runs| runs.parse().expect("a number of runs"));
    for (name, plan) in bench.chains().into_iter().filter(|(name, _)| args.first().is_none_or(|only| only == name)) {
        let mut times: Vec<_> = (0..runs).map(|_| (Instant::now(), bench.run(&plan)).0.elapsed()).collect();
        times.sort();
        println!("{name:10} least {:8.2?}  median {:8.2?}  {}", times[0], times[runs / 2], bench.answer(&plan).trace);
    }
}
