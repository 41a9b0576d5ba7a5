//! Random bills over terms in cells, held equal to the twin: look-ups, bands, rounded charges, quotients, wide sums,
//! NULLs and failing rows, all in one pass.

use algebra::{Fresh, JoinKind, Plan, SortKey, Source, Thresholds, Window};
use exact::{Aggregate, Column, Expr, Fold, Function, Interval, Numeric, Type, Value, WindowCall, WindowFunction};
use proptest::prelude::{ProptestConfig, proptest};
use rand::prelude::*;
use term_executor::{Inputs, Layout, Part, RowNumbers, Terms, Trace};

use crate::twin::{self, Tables};
use crate::{Rows, answered, call, encode, on_disk, rows, run_within, sorted, stored};

const fn decimal(precision: u8, scale: u16) -> Type {
    Type::Decimal { precision: Some(precision), scale }
}

/// An owner with its card and its share, a kind, a day, a flag, three measures and an id.
const TERMS: [Type; 10] = [
    Type::Int4,
    Type::Int4,
    Type::Numeric,
    Type::Text,
    Type::Date,
    Type::Bool,
    Type::Int4,
    decimal(9, 2),
    decimal(30, 6),
    Type::Int8,
];
/// A card, a kind, the ends of a band, and a rate.
const RATES: [Type; 5] = [Type::Int4, Type::Text, Type::Int4, Type::Int4, decimal(8, 4)];

fn value(ty: Type, digits: i128) -> Value {
    match ty {
        Type::Text => Value::Text(format!("kind {digits}").into()),
        Type::Bool => Value::Bool(digits % 2 == 1),
        Type::Interval => Value::Interval(Interval { days: digits as i32, ..Interval::default() }),
        Type::Date => Value::Date(digits as i32),
        // Some are as a division by 100 leaves them.
        Type::Numeric if digits > 50 => Value::Numeric(Numeric::new(digits * 10_i128.pow(18), 20)),
        Type::Numeric => Value::Numeric(Numeric::new(digits * 5, digits.rem_euclid(3) as u16)),
        Type::Decimal { scale, .. } => Value::Numeric(Numeric::new(digits, scale)),
        _ => Value::Int(digits as i64),
    }
}

fn table<const N: usize>(
    rng: &mut StdRng,
    types: [Type; N],
    count: usize,
    row: impl Fn(&mut StdRng, i128) -> [i128; N],
) -> Rows {
    let nullable = types.map(|_| rng.random_bool(0.15));
    let cell = |(position, digits): (usize, i128)| match nullable[position] && digits % 5 == 1 {
        true => Value::Null,
        false => value(types[position], digits),
    };
    (0..count as i128).map(|id| row(rng, id).into_iter().enumerate().map(cell).collect()).collect()
}

fn terms(rng: &mut StdRng) -> Rows {
    let mut one_of = |choices: &[i128]| *choices.choose(rng).unwrap();
    let (count, owners, days) = (one_of(&[40, 700, 2100, 5000]), one_of(&[1, 6, 60, 600]), one_of(&[1, 4, 300]));
    let (least, most, widest) = (one_of(&[-40, 0, 1]), one_of(&[9, 200, 900_000]), one_of(&[1000, 1 << 55, 1 << 70]));
    table(rng, TERMS, count as usize, |rng, id| {
        let owner = rng.random_range(0..owners).min(rng.random_range(0..owners));
        let [kind, day, flag] = [3, days, 2].map(|end| rng.random_range(0..end));
        let [units, amount, wide] = [100, most, widest].map(|end| rng.random_range(least..end));
        [owner, owner % 5, owner % 70, kind, day, flag, units, amount, wide, id * 3]
    })
}

fn rates(rng: &mut StdRng) -> Rows {
    let (count, width) = (*[1, 5, 15, 45].choose(rng).unwrap(), *[20, 30, 70].choose(rng).unwrap());
    table(rng, RATES, count, |rng, id| {
        let from = (id / 15 + id) % 3 * 30;
        [id % 5, id / 5 % 3, from, from + width, rng.random_range(0..40) * 125]
    })
}

struct Maker {
    rng: StdRng,
    fresh: Fresh,
    columns: Vec<Column>,
}

impl Maker {
    fn column(&mut self, fits: impl Fn(Type) -> bool) -> Column {
        self.columns.iter().copied().filter(|column| fits(column.ty)).choose(&mut self.rng).unwrap()
    }

    fn literal(&mut self) -> Expr {
        Expr::number(["1", "3", "20", "60.0", "100", "0.5", "1.19", "365"].choose(&mut self.rng).unwrap()).unwrap()
    }

    fn number(&mut self, depth: u32) -> Expr {
        use Function::*;
        if depth == 0 || self.rng.random_bool(0.15) {
            return if self.rng.random_bool(0.8) { self.column(Type::is_number).into() } else { self.literal() };
        }
        let (a, b) = (self.number(depth - 1), self.number(depth - 1));
        match self.rng.random_range(0..21) {
            19.. => self.temporal(),
            // Often at a tie. A kernel can settle that after one division, and not after two.
            17 | 18 => {
                let units = call(Divide, [self.column(|ty| ty == Type::Int4).into(), Expr::number("60.0").unwrap()]);
                let units = if self.rng.random() { call(Divide, [units, self.literal()]) } else { units };
                let rounding = [Round, Round, Floor, Ceil, Truncate].choose(&mut self.rng).unwrap().clone();
                call(rounding, [call(Multiply, [units, self.literal()])])
            }
            16 => call(Scale, [a]),
            0..3 => call(Multiply, [a, b]),
            3..5 => call(Divide, [a, self.literal()]),
            5 if self.rng.random_bool(0.2) => call(Divide, [a, b]),
            5 => call(Divide, [a, call(NullIf, [b, Expr::integer(0)])]),
            6 => call(Case, [call(Greater, [b.clone(), Expr::integer(0)]), call(Divide, [a, b]), self.literal()]),
            7 | 8 => call(
                Round,
                [call(Multiply, [a, Expr::number("1.0").unwrap()]), Expr::integer(self.rng.random_range(0..3))],
            ),
            9 => call(Ceil, [a.cast(Type::Numeric).unwrap()]),
            10 => a.cast(decimal(9, 2)).unwrap(),
            11 => call(Case, [self.condition(depth - 1), a, b]),
            _ => call([Add, Subtract, Greatest, Least, Coalesce].choose(&mut self.rng).unwrap().clone(), [a, b]),
        }
    }

    fn interval(&mut self) -> Expr {
        let texts =
            ["0", "1 hour", "-3 days 00:00:00.000001", "20000 days 23:59:59", "-70 days", "30000 days", "1 mon"];
        Expr::Literal(Value::Interval(Interval::parse(texts.choose(&mut self.rng).unwrap()).unwrap()), Type::Interval)
    }

    fn unit(&mut self, units: &[&str]) -> Expr {
        Expr::Literal(Value::Text((*units.choose(&mut self.rng).unwrap()).into()), Type::Text)
    }

    fn moment(&mut self, day: Column) -> Expr {
        let mut moment = Expr::from(day);
        for _ in 0..self.rng.random_range(0..4) {
            moment = match self.rng.random_range(0..5) {
                0 | 1 => call(Function::Add, [moment, self.interval()]),
                2 => call(Function::Subtract, [moment, self.interval()]),
                3 => call(Function::DateTrunc, [self.unit(&["second", "hour", "day", "week", "month"]), moment]),
                _ => moment.cast(Type::Date).unwrap(),
            };
        }
        moment
    }

    /// A number that is made of moments.
    fn temporal(&mut self) -> Expr {
        use Function::*;
        let Some(&day) = self.columns.iter().find(|column| column.ty == Type::Date) else { return self.literal() };
        let (moment, other) = (self.moment(day), self.moment(day).cast(Type::Timestamp).unwrap());
        let known = self.columns.iter().find(|column| column.ty == Type::Interval);
        let between = known.map_or_else(|| call(Subtract, [moment.clone(), other.clone()]), |own| (*own).into());
        match self.rng.random_range(0..4) {
            0 => call(Extract, [self.unit(&["epoch"]), between]),
            1 => call(Case, [call(LessOrEqual, [between, self.interval()]), self.literal(), self.literal()]),
            2 => call(Extract, [self.unit(&["epoch", "hour", "minute", "second"]), other]),
            _ => call(Extract, [self.unit(&["epoch", "day", "dow", "month", "year"]), moment]),
        }
    }

    fn condition(&mut self, depth: u32) -> Expr {
        use Function::*;
        let column = self.column(|_| true);
        let compare = [Less, GreaterOrEqual, GreaterOrEqual, NotEqual, Same].choose(&mut self.rng).unwrap().clone();
        match self.rng.random_range(if depth == 0 { 3 } else { 0 }..8) {
            0 => call([And, Or].choose(&mut self.rng).unwrap().clone(), [0; 2].map(|_| self.condition(depth - 1))),
            1 => call(Not, [call(Coalesce, [self.condition(depth - 1), false.into()])]),
            2 | 3 => call(compare, [self.number(depth), self.number(depth)]),
            4 | 5 => {
                let span = *[6, 300, 9000].choose(&mut self.rng).unwrap();
                call(In((0..4).map(|_| value(column.ty, self.rng.random_range(0..span))).collect()), [column.into()])
            }
            _ => {
                call(compare, [column.into(), Expr::Literal(value(column.ty, self.rng.random_range(0..9)), column.ty)])
            }
        }
    }

    fn text(&mut self) -> Expr {
        let mut args = vec![];
        for kind in 0..self.rng.random_range(1..3) {
            args.extend([self.condition(1), Expr::Literal(value(Type::Text, kind), Type::Text)]);
        }
        args.push(self.column(|ty| ty == Type::Text).into());
        Expr::call(Function::Case, args).unwrap()
    }

    fn join(&mut self, left: Plan) -> Plan {
        use Function::*;
        let columns @ [card, kind, from, until, _] = RATES.map(|ty| self.fresh.column(ty));
        let measure = self.column(Type::is_number);
        let conditions = [
            call(Equal, [self.column(|ty| ty == Type::Int4).into(), card.into()]),
            call(
                [Equal, Equal, NotEqual].choose(&mut self.rng).unwrap().clone(),
                [self.column(|ty| ty == Type::Text).into(), kind.into()],
            ),
            call(GreaterOrEqual, [measure.into(), from.into()]),
            call(Less, [measure.into(), until.into()]),
        ];
        let on = conditions.into_iter().filter(|_| self.rng.random_bool(0.75)).collect();
        use JoinKind::{Anti, Inner, Left, Mark, Semi};
        let kinds = [Inner, Inner, Inner, Left, Left, Semi, Anti, Mark(self.fresh.column(Type::Bool))];
        let rates = Plan::Scan { source: Source::Terms(1), columns: columns.into_iter().enumerate().collect() };
        left.join(*kinds.choose(&mut self.rng).unwrap(), rates, on)
    }

    fn plan(&mut self) -> Plan {
        let columns = TERMS.iter().map(|ty| self.fresh.column(*ty)).enumerate().collect();
        let (mut plan, joined_at) = (Plan::Scan { source: Source::Terms(0), columns }, self.rng.random_range(0..4));
        // A few owners, or a few days.
        if self.rng.random_bool(0.25) {
            let listed = [0, 4].map(|at| plan.columns()[at]).map(|key| {
                call(Function::In((0..2).map(|_| value(key.ty, self.rng.random_range(0..300))).collect()), [key.into()])
            });
            let count = self.rng.random_range(1..3);
            plan = plan.filter(vec![Expr::any(listed.into_iter().choose_multiple(&mut self.rng, count))]);
        }
        if self.rng.random_bool(0.15) {
            let ends = [0; 2].map(|_| self.moment(plan.columns()[4]).cast(Type::Timestamp).unwrap());
            plan = plan.extend(self.fresh.column(Type::Interval), call(Function::Subtract, ends));
        }
        for step in 0..self.rng.random_range(0..6) {
            self.columns = plan.columns();
            let value = if self.rng.random_bool(0.3) { self.text() } else { self.number(2) };
            plan = match self.rng.random() {
                _ if step == joined_at => self.join(plan),
                true => plan.filter(vec![self.condition(1)]),
                false => plan.extend(self.fresh.column(value.ty()), value),
            };
        }
        let keys = plan.columns();
        self.aggregate(plan, keys)
    }

    /// A join with bands under an aggregate whose groups do not depend on those.
    fn banded(&mut self) -> Plan {
        let columns = TERMS.iter().map(|ty| self.fresh.column(*ty)).enumerate().collect();
        let terms = Plan::Scan { source: Source::Terms(0), columns };
        self.columns = terms.columns();
        let (keys, mut plan) = (terms.columns(), self.join(terms));
        for _ in 0..self.rng.random_range(0..4) {
            self.columns = plan.columns();
            let value = if self.rng.random_bool(0.2) { self.text() } else { self.number(2) };
            plan = match self.rng.random() {
                true => plan.filter(vec![self.condition(1)]),
                false => plan.extend(self.fresh.column(value.ty()), value),
            };
        }
        self.aggregate(plan, keys)
    }

    /// By some of these keys.
    fn aggregate(&mut self, plan: Plan, keys: Vec<Column>) -> Plan {
        self.columns = plan.columns();
        let count = self.rng.random_range(0..4);
        let keys = keys.into_iter().choose_multiple(&mut self.rng, count);
        let aggregate = |_| {
            let argument = self.number(3);
            // Which of some equal numerics is the extreme depends on the order of the rows.
            let folds = [Fold::Sum, Fold::Sum, Fold::Sum, Fold::Count, Fold::Min, Fold::Max];
            let fold = folds[..if argument.ty() == Type::Numeric { 4 } else { 6 }].choose(&mut self.rng).unwrap();
            let aggregate = Aggregate::new(*fold, argument, false).unwrap();
            (self.fresh.column(aggregate.ty), aggregate)
        };
        plan.aggregate(keys, (0..3).map(aggregate).collect())
    }

    /// Scans under filters that are the same, or that differ only in their columns.
    fn twice(&mut self) -> Plan {
        let (seed, swaps): (u64, _) = (self.rng.random(), self.rng.random_bool(0.3));
        let inputs = Vec::from([false, swaps].map(|swaps| {
            let plan = Plan::Scan {
                source: Source::Terms(0),
                columns: TERMS.iter().map(|ty| self.fresh.column(*ty)).enumerate().collect(),
            };
            (self.rng, self.columns) = (StdRng::seed_from_u64(seed), plan.columns());
            self.columns.swap(0, if swaps { 6 } else { 0 });
            plan.filter(vec![self.condition(0), self.condition(1)])
        }));
        Plan::Union { inputs, columns: TERMS.map(|ty| self.fresh.column(ty)).into() }
    }

    /// An aggregate over each owner's running totals, with filters on both sides of those.
    fn running(&mut self) -> Plan {
        use WindowFunction::{Rank, RowNumber};
        let columns = TERMS.map(|ty| self.fresh.column(ty));
        let mut plan = Plan::Scan { source: Source::Terms(0), columns: columns.into_iter().enumerate().collect() };
        let mut read = vec![];
        for step in 0..self.rng.random_range(2..6) {
            self.columns = plan.columns();
            if step % 2 == 0 {
                plan = if self.rng.random() { plan.filter(vec![self.condition(1)]) } else { plan };
                continue;
            }
            let fold = *[Fold::Sum, Fold::Sum, Fold::Sum, Fold::Count].choose(&mut self.rng).unwrap();
            let Aggregate { argument, ty, .. } = Aggregate::new(fold, self.number(1), false).unwrap();
            let call = match [Rank, RowNumber].get(self.rng.random_range(0..10)) {
                Some(function) => WindowCall::new(*function, vec![], Type::Int8),
                None => WindowCall::new(WindowFunction::Fold(fold), vec![argument], ty),
            };
            let (column, order) = (self.fresh.column(call.ty), vec![SortKey::ascending(columns[9])]);
            let calls = vec![(column, call)];
            plan = plan.window(Window { partition: vec![columns[0]], order, tie_breakers: vec![], calls });
            read.extend([(Fold::Sum, column.into()), (Fold::Count, column.into()), (Fold::Sum, self.number(1))]);
        }
        let keys = columns[..6].iter().copied().choose_multiple(&mut self.rng, read.len() / 3);
        let aggregates = read.into_iter().map(|(fold, argument)| Aggregate::new(fold, argument, false).unwrap());
        plan.aggregate(keys, aggregates.map(|own| (self.fresh.column(own.ty), own)).collect())
    }

    /// Distinct counts, or the extremes among each row's partners.
    fn summary(&mut self) -> Plan {
        let columns = TERMS.iter().map(|ty| self.fresh.column(*ty)).enumerate().collect();
        let (mut plan, counts) = (Plan::Scan { source: Source::Terms(0), columns }, self.rng.random_bool(0.5));
        self.columns = plan.columns();
        if self.rng.random() {
            plan = plan.filter(vec![self.condition(1)]);
        }
        let (count, counted) =
            (self.rng.random_range(0..3), self.columns[*[0, 0, 1, 3, 4].choose(&mut self.rng).unwrap()]);
        let keys = self.columns.iter().copied().choose_multiple(&mut self.rng, count);
        let mut all = vec![
            (Fold::Count, counted.into(), true),
            (Fold::Sum, self.number(1), false),
            (Fold::Count, self.number(0), false),
        ];
        if self.rng.random_bool(0.3) {
            all[2] = (*[Fold::Count, Fold::Sum].choose(&mut self.rng).unwrap(), self.columns[6].into(), true);
        }
        if !counts {
            plan = self.join(plan);
            self.columns = plan.columns().split_off(TERMS.len() - 1);
            all.fill_with(|| {
                (
                    *[Fold::Min, Fold::Max].choose(&mut self.rng).unwrap(),
                    self.column(|ty| ty != Type::Bool).into(),
                    false,
                )
            });
        }
        let some = all.into_iter().take(self.rng.random_range(1..4));
        let aggregates = some.map(|(fold, argument, distinct)| Aggregate::new(fold, argument, distinct).unwrap());
        plan.aggregate(keys, aggregates.map(|own| (self.fresh.column(own.ty), own)).collect())
    }
}

fn check(seed: u64) -> Option<Trace> {
    check_plan(seed, Maker::plan, |terms, layout| stored(terms, &TERMS, layout))
}

/// A segment that also has some other terms, which are masked.
fn with_masked(seed: u64, terms: &Rows, layout: &Layout) -> Vec<Part> {
    let rng = &mut StdRng::seed_from_u64(!seed);
    let count = terms.len() / *[3, 8, 300, 9000].choose(rng).unwrap();
    let other = |(term, id): (Vec<Value>, i64)| [&term[..9], &[Value::Int(-id)]].concat();
    let all = Vec::from_iter(terms.iter().cloned().chain(self::terms(rng).into_iter().zip(1..).take(count).map(other)));
    let segment = Terms::open(encode(&all, &TERMS, layout).remove(0)).unwrap();
    let ids = segment.decode(&[9]).flat_map(|batch| rows(&batch.unwrap()));
    let masked = ids.zip(0_u32..).filter_map(|(id, place)| matches!(id[0], Value::Int(..0)).then_some(place));
    let masked = RowNumbers::from_iter(masked);
    vec![Part::Terms(segment.without(masked.into()))]
}

fn check_running(seed: u64) -> Option<Trace> {
    let layout = Layout { dimensions: vec![vec![0, 1, 2], vec![3, 5]], runs: vec![0, 9] };
    check_plan(seed, Maker::running, |terms, _| with_masked(seed, terms, &layout))
}

#[test]
fn running_totals_are_often_compiled() {
    let traces = (0..300).filter_map(check_running);
    assert!(traces.filter(|trace| trace.terms_streamed > 0 && trace.compiled_aggregates > 0).count() >= 40);
}

/// Over segments on disk, which have their own owners or share a few.
fn check_in_pieces(seed: u64, make: fn(&mut Maker) -> Plan) -> Option<Trace> {
    check_plan(seed, make, |terms, layout| {
        let mut pieces = vec![vec![]; 3];
        for (at, term) in terms.iter().enumerate() {
            pieces[if at < seed as usize % 3 * 4 { 2 } else { term[0].stable_hash() as usize % 2 }].push(term.clone());
        }
        pieces.iter().flat_map(|own| encode(own, &TERMS, layout)).map(|own| on_disk(own, &Default::default())).collect()
    })
}

/// None if the plan fails, as the twin's does.
fn check_plan(seed: u64, make: fn(&mut Maker) -> Plan, store: impl Fn(&Rows, &Layout) -> Vec<Part>) -> Option<Trace> {
    let mut rng = StdRng::seed_from_u64(seed);
    let (terms, rates) = (terms(&mut rng), rates(&mut rng));
    let mut dimensions = vec![vec![0, 1, 2], vec![3, 5], vec![4], vec![6]];
    dimensions.retain(|_| rng.random_bool(0.8));
    dimensions.shuffle(&mut rng);
    let runs = dimensions.iter().take(rng.random_range(0..4)).flatten().copied().collect();
    let inputs = Inputs::from([
        (Source::Terms(0), store(&terms, &Layout { dimensions, runs })),
        (Source::Terms(1), stored(&rates, &RATES, &Layout::default())),
    ]);
    let thresholds = Thresholds::shrunk_by(*[1, 64, 10_000].choose(&mut rng).unwrap());
    let plan = make(&mut Maker { rng, fresh: Fresh::default(), columns: vec![] });
    let expected = twin::run(&plan, &Tables::from([(Source::Terms(0), terms), (Source::Terms(1), rates)]));
    match (expected.map(sorted), run_within(&plan, &inputs, 1 << 30, thresholds).map(answered)) {
        (Ok(expected), Ok(answer)) => {
            let got = sorted(rows(&answer.batch));
            let difference = expected.iter().zip(&got).find(|(a, b)| a != b);
            assert!(expected == got, "{seed}: {} rows for {}, {difference:?}\n{plan}", got.len(), expected.len());
            Some(answer.trace)
        }
        (Err(expected), Err(error)) if expected.code.is_about_data() && error.code.is_about_data() => None,
        (expected, got) => panic!("{seed}: {:?} for {:?}\n{plan}", got.err(), expected.err()),
    }
}

#[test]
fn bills_take_every_path() {
    let traces = Vec::from_iter((0..600).map(check));
    let taken = |count: fn(&Trace) -> u64| traces.iter().flatten().filter(|trace| count(trace) > 0).count();
    let paths = [
        taken(|trace| trace.compiled_aggregates),
        taken(|trace| trace.terms_added_by_cell),
        taken(|trace| trace.doubtful_terms),
        taken(|trace| trace.sieves),
        taken(|trace| trace.index_searches),
        taken(|trace| trace.crossed),
        taken(|trace| trace.layered_joins),
        taken(|trace| trace.unrolled_joins),
        taken(|trace| trace.general_aggregates),
        traces.iter().filter(|trace| trace.is_none()).count(),
    ];
    assert!(paths.iter().all(|count| *count >= 10), "{paths:?}");
    #[cfg(target_arch = "x86_64")]
    assert!(!is_x86_feature_detected!("avx512vl") || taken(|trace| trace.terms_by_machine_code) >= 100);
}

#[test]
fn candidates_side_by_side_agree_with_the_twin() {
    let seeds = u64::from(ProptestConfig::default().cases) / 2;
    let traces = (0..seeds).filter_map(|seed| check_in_pieces(seed, Maker::banded));
    assert!(traces.filter(|trace| trace.unrolled_joins > 0).count() as u64 >= seeds / 10);
}

#[test]
fn distinct_values_are_often_counted_in_bits() {
    let traces = (0..300).filter_map(|seed| check_in_pieces(seed, Maker::summary));
    assert!(traces.filter(|trace| trace.terms_counted_in_bits > 0).count() >= 10);
}

#[test]
fn a_sum_over_terms_on_disk_reads_its_columns_and_keeps_none() {
    let terms =
        table(&mut StdRng::seed_from_u64(1), TERMS, 5000, |rng, _| [0; 10].map(|_| rng.random_range(0..1 << 20)));
    let (segment, read_bytes) = (encode(&terms, &TERMS, &Layout::default()).remove(0), Default::default());
    let inputs = Inputs::from([(Source::Terms(0), vec![on_disk(segment.clone(), &read_bytes); 100])]);
    let mut fresh = Fresh::default();
    let units = fresh.column(TERMS[6]);
    let sum = Aggregate::new(Fold::Sum, units.into(), false).unwrap();
    let plan = Plan::Scan { source: Source::Terms(0), columns: vec![(6, units)] }
        .aggregate(vec![], vec![(fresh.column(sum.ty), sum)]);
    let answer = answered(run_within(&plan, &inputs, segment.len(), Thresholds::FULL).unwrap());
    assert_eq!(answer.trace.terms_read, 500_000);
    assert!(read_bytes.load(std::sync::atomic::Ordering::Relaxed) < 100 * segment.len() / 8);
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn any_bill_agrees_with_the_twin(seed: u64) {
        check(seed);
    }

    #[test]
    fn a_second_filter_agrees_with_the_twin(seed: u64) {
        check_in_pieces(seed, Maker::twice);
    }

    #[test]
    fn so_it_does_under_a_mask(seed: u64) {
        check_plan(seed, Maker::plan, |terms, layout| with_masked(seed, terms, layout));
    }

    #[test]
    fn any_running_total_agrees_with_the_twin(seed: u64) {
        check_running(seed);
    }

    #[test]
    fn so_it_does_on_disk(seed: u64) {
        check_in_pieces(seed, Maker::plan);
    }

    #[test]
    fn any_summary_agrees_with_the_twin(seed: u64) {
        check_in_pieces(seed, Maker::summary);
    }
}
