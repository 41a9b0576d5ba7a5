//! Aggregates, windows and rankings over more rows than a chunk has, in segments that share some of their keys.

use algebra::{Fresh, JoinKind, Plan, SortKey, Source, Window};
use exact::{Aggregate, Column, Expr, Fold, Function, Type, Value, WindowCall, WindowFunction};
use rand::prelude::*;
use term_executor::{Inputs, Layout, Part, Trace};

use crate::twin::{self, Tables};
use crate::{Rows, batch, call, rows, run, sorted, stored};

const VISITS: i64 = 40_000;
const TYPES: [Type; 5] = [Type::Int8, Type::Int4, Type::Int4, Type::Text, Type::Int4];

/// Visits by guests, one of whom has more than a chunk of them, and a table of fees.
struct Hotel {
    tables: Tables,
    inputs: Inputs,
    fresh: Fresh,
    id: Column,
    guest: Column,
    day: Column,
    room: Column,
    minutes: Column,
}

impl Hotel {
    fn new(rng: &mut StdRng) -> Hotel {
        let has_regular = rng.random_bool(0.3);
        let has_nulls = rng.random_bool(0.3);
        let visit = |id| {
            let guest = if has_regular && rng.random() { 700 } else { rng.random_range(0..1500) };
            let room = Value::Text(["single", "double", "suite"].choose(rng).copied().unwrap().into());
            let mut maybe =
                |value| if has_nulls && value % 7 == 0 && rng.random() { Value::Null } else { Value::Int(value) };
            let day = maybe(id * 7919 % 60);
            vec![Value::Int(id), Value::Int(guest), day, room, maybe(id * 104_729 % 500)]
        };
        let visits: Rows = (0..VISITS).map(visit).collect();
        let runs: [&[usize]; 5] = [&[1], &[1, 2], &[1, 2, 0], &[1, 3, 2], &[1, 2, 3]];
        let layout = Layout { dimensions: vec![vec![1], vec![2], vec![3]], runs: runs.choose(rng).unwrap().to_vec() };
        // The last few are as if a scenario had inserted them, and a second segment has most guests or few of the
        // first.
        let (old, inserted) = visits.split_at(visits.len() - *[0, 0, 3].choose(rng).unwrap());
        let split = *[0, 0, 500, 5000].choose(rng).unwrap();
        let is_apart: bool = rng.random();
        let is_early = |visit: &Vec<Value>| visit[usize::from(is_apart)].digits().unwrap() < split;
        let segments: (Rows, Rows) = old.iter().cloned().partition(is_early);
        let mut parts = [stored(&segments.0, &TYPES, &layout), stored(&segments.1, &TYPES, &layout)].concat();
        parts.push(Part::Rows(batch(inserted, &TYPES)));

        let fees: Rows = (0..12).map(|band| [band, band * 40, band * 40 + 55].map(Value::Int).into()).collect();
        let mut fresh = Fresh::default();
        let [id, guest, day, room, minutes] = TYPES.map(|ty| fresh.column(ty));
        Hotel {
            inputs: [(Source::Terms(0), parts), (Source::Terms(1), vec![Part::Rows(batch(&fees, &[Type::Int4; 3]))])]
                .into(),
            tables: [(Source::Terms(0), visits), (Source::Terms(1), fees)].into(),
            fresh,
            id,
            guest,
            day,
            room,
            minutes,
        }
    }

    fn scan(&self) -> Plan {
        let columns = [self.id, self.guest, self.day, self.room, self.minutes];
        Plan::Scan { source: Source::Terms(0), columns: columns.into_iter().enumerate().collect() }
    }

    fn visits(&self, rng: &mut StdRng) -> Plan {
        self.filtered(self.scan(), rng)
    }

    /// Perhaps by some of its integers.
    fn filtered(&self, plan: Plan, rng: &mut StdRng) -> Plan {
        let columns =
            plan.columns().into_iter().filter(|column| column.ty.is_integer()).filter(|_| rng.random_bool(0.15));
        let columns: Vec<_> = columns.collect();
        let condition = |column: Column| {
            let remainder = call(Function::Modulo, [column.into(), Expr::integer(rng.random_range(2..50))]);
            call(Function::LessOrEqual, [remainder, Expr::integer(rng.random_range(0..6))])
        };
        plan.filter(columns.into_iter().map(condition).collect())
    }

    fn keys(&self, rng: &mut StdRng) -> Vec<Column> {
        let count = rng.random_range(0..3);
        [self.guest].into_iter().chain([self.day, self.room].choose_multiple(rng, count).copied()).collect()
    }

    fn aggregate(&mut self, input: Plan, keys: Vec<Column>, argument: Expr) -> Plan {
        let folds =
            [Fold::Sum, Fold::Count, Fold::Min, Fold::Max].map(|fold| Aggregate::new(fold, argument.clone(), false));
        input.aggregate(keys, folds.map(Result::unwrap).map(|fold| (self.fresh.column(fold.ty), fold)).into())
    }

    fn window(&mut self, input: Plan, rng: &mut StdRng) -> Plan {
        let key = |column| SortKey { column, descending: rng.random_bool(0.2), nulls_first: rng.random_bool(0.2) };
        let order: Vec<_> = [self.day, self.id].map(key).into();
        let order = order[..rng.random_range(0..3)].to_vec();
        let mut calls = vec![
            WindowCall::new(WindowFunction::Fold(Fold::Sum), vec![self.minutes.into()], Type::Int8),
            WindowCall::new(WindowFunction::Rank, vec![], Type::Int8),
            WindowCall::new(WindowFunction::RowNumber, vec![], Type::Int8),
        ];
        calls.truncate(rng.random_range(1..4));
        let tie_breakers = Vec::from_iter((calls.len() == 3).then(|| SortKey::ascending(self.id)));
        let calls = calls.into_iter().map(|call| (self.fresh.column(call.ty), call)).collect();
        let partition = self.keys(rng).into_iter().filter(|key| *key != self.day || order.is_empty()).collect();
        self.filtered(input.window(Window { partition, order, tie_breakers, calls }), rng)
    }

    /// The fees, and their columns: the band, and the minutes from and to.
    fn fees(&mut self) -> (Plan, [Column; 3]) {
        let columns = [Type::Int4; 3].map(|ty| self.fresh.column(ty));
        (Plan::Scan { source: Source::Terms(1), columns: columns.into_iter().enumerate().collect() }, columns)
    }

    fn check(&self, plan: &Plan) -> Trace {
        let answer = run(plan, &self.inputs).unwrap();
        assert!(sorted(rows(&answer.batch)) == sorted(twin::run(plan, &self.tables).unwrap()), "{plan}");
        answer.trace
    }
}

/// How many of so many plans, each on new data, took some path.
fn count_of(cases: u64, took: impl Fn(&Trace) -> bool, plan: impl Fn(&mut Hotel, &mut StdRng) -> Plan) -> usize {
    let trace = |seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut hotel = Hotel::new(rng);
        let plan = plan(&mut hotel, rng);
        hotel.check(&plan)
    };
    (0..cases).map(trace).filter(took).count()
}

fn is_streamed(trace: &Trace) -> bool {
    trace.terms_streamed > 0
}

#[test]
fn nested_aggregates_are_streamed() {
    let plan = |hotel: &mut Hotel, rng: &mut StdRng| {
        let mut keys = hotel.keys(rng);
        let inner = hotel.aggregate(hotel.visits(rng), keys.clone(), hotel.minutes.into());
        let sum = inner.columns()[keys.len()];
        keys.retain(|_| rng.random());
        let inner = hotel.filtered(inner, rng);
        if rng.random() { inner } else { hotel.aggregate(inner, keys, sum.into()) }
    };
    assert!(count_of(40, is_streamed, plan) >= 10);
}

#[test]
fn windows_are_streamed() {
    let plan = |hotel: &mut Hotel, rng: &mut StdRng| {
        let once = hotel.window(hotel.visits(rng), rng);
        let total = once.columns()[TYPES.len()];
        match rng.random_range(0..3) {
            0 => hotel.window(once, rng),
            1 => hotel.aggregate(once, hotel.keys(rng), total.into()),
            _ => once,
        }
    };
    assert!(count_of(40, is_streamed, plan) >= 30);
}

#[test]
fn the_first_rows_of_each_partition_are_those_that_a_sort_finds() {
    let plan = |hotel: &mut Hotel, rng: &mut StdRng| {
        let leading = SortKey { column: hotel.minutes, descending: rng.random(), nulls_first: rng.random() };
        let order = [leading, SortKey::ascending(hotel.day)][..rng.random_range(1..3)].to_vec();
        let functions = [WindowFunction::Rank, WindowFunction::RowNumber, WindowFunction::Lead];
        let window_call = |function: &WindowFunction| {
            let arguments =
                if *function == WindowFunction::Lead { vec![hotel.id.into(), Expr::integer(1)] } else { vec![] };
            (hotel.fresh.column(Type::Int8), WindowCall::new(*function, arguments, Type::Int8))
        };
        let calls = Vec::from_iter(functions[..rng.random_range(2..4)].iter().map(window_call));
        let test = [Function::Less, Function::LessOrEqual, Function::Equal].choose(rng).unwrap().clone();
        let is_early = call(test, [calls[rng.random_range(0..2)].0.into(), Expr::integer(rng.random_range(1..5))]);
        let count = rng.random_range(0..3);
        let partition = [hotel.guest, hotel.room].choose_multiple(rng, count).copied().collect();
        let window = Window { partition, order, tie_breakers: vec![SortKey::ascending(hotel.id)], calls };
        hotel.visits(rng).window(window).filter(vec![is_early.simplify().unwrap()])
    };
    assert!((5..35).contains(&count_of(40, is_streamed, plan)));
}

#[test]
fn a_filter_above_a_window_spares_it_no_error() {
    let (mut fresh, types) = (Fresh::default(), [Type::Int4; 2]);
    let [guest, minutes] = types.map(|ty| fresh.column(ty));
    let visits: Rows = (0..3000).map(|row| [row % 3, row].map(Value::Int).into()).collect();
    let inputs = Inputs::from([(Source::Terms(0), stored(&visits, &types, &crate::layout(&[&[0]], 1)))]);
    let share = call(Function::Divide, [minutes.into(), guest.into()]);
    for (function, argument) in [(WindowFunction::Fold(Fold::Max), share), (WindowFunction::Ntile, guest.into())] {
        let calls = vec![(fresh.column(Type::Int4), WindowCall::new(function, vec![argument], Type::Int4))];
        let plan = Plan::Scan { source: Source::Terms(0), columns: vec![(0, guest), (1, minutes)] }
            .window(Window { partition: vec![guest], order: vec![], tie_breakers: vec![], calls })
            .filter(vec![call(Function::Greater, [guest.into(), Expr::integer(0)])]);
        assert!(run(&plan, &inputs).is_err_and(|error| error.code.is_about_data()), "{plan}");
    }
}

#[test]
fn a_ranking_writes_few_rows_to_memory() {
    let plan = |hotel: &mut Hotel, rng: &mut StdRng| {
        let leading = *[hotel.minutes, hotel.id].choose(rng).unwrap();
        let leading = SortKey { column: leading, descending: rng.random(), nulls_first: rng.random_bool(0.2) };
        let sorted =
            Plan::Sort { input: Box::new(hotel.visits(rng)), keys: vec![leading, SortKey::ascending(hotel.id)] };
        let [offset, count] = [3, 90].map(|most| Expr::Literal(Value::Int(rng.random_range(0..most)), Type::Int8));
        Plan::Limit { input: Box::new(sorted), offset, count }
    };
    assert!(count_of(20, |trace| trace.rows_materialised < 4000, plan) >= 15);
}

#[test]
fn an_aggregate_of_a_product_lists_no_pairs() {
    let plan = |hotel: &mut Hotel, rng: &mut StdRng| {
        let daily = hotel.aggregate(hotel.visits(rng), vec![hotel.guest, hotel.room], hotel.minutes.into());
        let minutes = daily.columns()[2];
        let (fees, [band, free, _]) = hotel.fees();
        let beyond =
            call(Function::Greatest, [Expr::integer(0), call(Function::Subtract, [minutes.into(), free.into()])]);
        let pairs = hotel.filtered(daily.join(JoinKind::Inner, fees, vec![]), rng);
        let offers = hotel.aggregate(pairs, vec![hotel.guest, band], call(Function::Multiply, [beyond, band.into()]));
        let bill = offers.columns()[2];
        hotel.aggregate(offers, vec![hotel.guest], bill.into())
    };
    assert!(count_of(30, is_streamed, plan) >= 5);
}

#[test]
fn overlapping_bands_are_joined_in_layers() {
    let plan = |hotel: &mut Hotel, rng: &mut StdRng| {
        let (fees, [band, from, to]) = hotel.fees();
        let value = call(Function::Multiply, [hotel.day.into(), Expr::integer(9)]);
        let mut on =
            vec![call(Function::LessOrEqual, [from.into(), value.clone()]), call(Function::Less, [value, to.into()])];
        if rng.random() {
            let [ours, theirs] = [hotel.guest, band].map(|key| call(Function::Modulo, [key.into(), Expr::integer(2)]));
            on.push(call(Function::Equal, [ours, theirs]));
        }
        let kind = *[JoinKind::Inner, JoinKind::Left, JoinKind::Semi, JoinKind::Anti].choose(rng).unwrap();
        let joined = hotel.visits(rng).join(kind, fees, on);
        let key = if joined.columns().contains(&band) { band } else { hotel.room };
        hotel.aggregate(joined, vec![key], hotel.minutes.into())
    };
    assert!(count_of(12, |trace| trace.rows_materialised < 4000, plan) >= 8);
}

#[test]
fn few_computed_keys_are_grouped_a_chunk_at_a_time() {
    let mut hotel = Hotel::new(&mut StdRng::seed_from_u64(1));
    let (fees, [band, ..]) = hotel.fees();
    let columns = vec![(0, hotel.id), (4, hotel.minutes)];
    let key = call(Function::Modulo, [call(Function::Add, [hotel.id.into(), band.into()]), Expr::integer(5)]);
    // A kernel would take a key that is made of integers.
    let key = key.cast(Type::Numeric).unwrap();
    let column = hotel.fresh.column(key.ty());
    let pairs = Plan::Scan { source: Source::Terms(0), columns }.join(JoinKind::Inner, fees, vec![]);
    let plan = hotel.aggregate(pairs.extend(column, key), vec![column], hotel.minutes.into());
    assert!(is_streamed(&hotel.check(&plan)));
}

#[test]
fn segments_with_the_same_keys_are_merged_in_slices() {
    let rng = &mut StdRng::seed_from_u64(2);
    let mut hotel = Hotel::new(rng);
    let visits = Source::Terms(0);
    let copies = 4;
    hotel.inputs.entry(visits.clone()).and_modify(|parts| *parts = vec![parts.clone(); copies].concat());
    hotel.tables.entry(visits).and_modify(|rows| *rows = vec![rows.clone(); copies].concat());
    let daily = hotel.aggregate(hotel.scan(), vec![hotel.guest, hotel.day], hotel.minutes.into());
    let trace = hotel.check(&daily);
    assert!(trace.slices_merged > 1);
    assert_eq!(trace.terms_skipped, 0);
    let rank = (hotel.fresh.column(Type::Int8), WindowCall::new(WindowFunction::Rank, vec![], Type::Int8));
    let order = vec![SortKey::ascending(hotel.day)];
    hotel.check(&hotel.scan().window(Window {
        partition: vec![hotel.guest],
        order,
        tie_breakers: vec![],
        calls: vec![rank],
    }));
}

#[test]
fn a_quotient_with_a_column_of_its_own_is_the_same_wherever_it_is_read() {
    let plan = |hotel: &mut Hotel, rng: &mut StdRng| {
        let share = call(
            Function::Divide,
            [call(Function::Add, [hotel.id.into(), hotel.day.into()]), Expr::number("6.0").unwrap()],
        );
        let column = hotel.fresh.column(share.ty());
        let shares = hotel.filtered(hotel.visits(rng).extend(column, share), rng);
        let rounded = call(Function::Round, [call(Function::Multiply, [column.into(), hotel.minutes.into()])]);
        match rng.random_range(0..4) {
            0 => hotel.aggregate(shares, vec![hotel.guest, column], rounded),
            1 => hotel.window(shares, rng),
            2 => shares.filter(vec![call(Function::Less, [column.into(), hotel.minutes.into()])]),
            _ => hotel.aggregate(shares, hotel.keys(rng), rounded),
        }
    };
    count_of(12, is_streamed, plan);
}
