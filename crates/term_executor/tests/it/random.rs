//! Random plans over random tables in random layouts, held equal to the twin.

use std::collections::BTreeMap;

use algebra::{Fresh, JoinKind, Plan, SortKey, Source, Thresholds, Window};
use exact::{Aggregate, Column, Expr, Fold, Function, Numeric, Type, Value, WindowCall, WindowFunction};
use proptest::prelude::{ProptestConfig, proptest};
use rand::prelude::*;
use term_executor::{Inputs, Layout, Outcome, Part, Remainder};

use crate::twin::{self, Tables};
use crate::{Rows, batch, rows, run_within, sorted, stored};

const MONEY: Type = Type::Decimal { precision: Some(12), scale: 2 };
const HUGE: Type = Type::Decimal { precision: None, scale: 1 };
pub const TYPES: [Type; 11] = [
    Type::Int8,
    Type::Int4,
    Type::Text,
    Type::Int2,
    Type::Bool,
    MONEY,
    Type::Date,
    Type::Int8,
    MONEY,
    HUGE,
    Type::Numeric,
];
const LARGE: Source = Source::Terms(0);
const SMALL: Source = Source::Terms(1);

fn value(ty: Type, number: i64) -> Value {
    match ty {
        Type::Bool => Value::Bool(number % 2 == 0),
        Type::Text => {
            Value::Text(format!("{}{number}", if number % 3 == 0 { "a text too long for a view " } else { "" }).into())
        }
        Type::Date => Value::Date(number as i32),
        HUGE if number == 11 => Value::Numeric(Numeric { digits: (-1_i128 << 100).into(), scale: 1 }),
        // The last digit is never zero, so equal numbers show the same places.
        Type::Numeric => {
            let scale = if number == 100 { 25 } else { number.rem_euclid(3) as u16 };
            Value::Numeric(Numeric { digits: (number * 10 + 1).into(), scale })
        }
        Type::Decimal { scale, .. } => Value::Numeric(Numeric { digits: number.into(), scale }),
        _ => Value::Int(number),
    }
}

/// The first column is an id. Of the others, some follow from the second, some are narrow and some wide.
pub fn table(rng: &mut StdRng, rows: usize) -> Rows {
    let spans = TYPES.map(|_| *[1, 2, 3, 5, 13, 200].choose(rng).unwrap());
    let (follows, nullable) = (TYPES.map(|_| rng.random_bool(0.3)), TYPES.map(|_| rng.random_bool(0.2)));
    let (stride, spread) = (*[1, 3, 50].choose(rng).unwrap(), *[1, 1, 1 << 20, 1 << 40, 1 << 55].choose(rng).unwrap());
    let row = |id: usize| {
        let second = rng.random_range(0..spans[1]);
        let cell = |position: usize| match position {
            0 => Value::Int(id as i64 * stride + rng.random_range(0..stride)),
            _ if nullable[position] && rng.random_bool(0.1) => Value::Null,
            1 => Value::Int(second),
            _ if follows[position] => value(TYPES[position], second % spans[position]),
            7 => Value::Int((rng.random_range(0..spans[7]) - 2) * spread),
            _ => value(TYPES[position], rng.random_range(0..spans[position]) - 1),
        };
        (0..TYPES.len()).map(cell).collect()
    };
    let mut rows: Rows = (0..rows).map(row).collect();
    if rng.random_bool(0.2) {
        rows.shuffle(rng);
    }
    rows
}

pub fn layout(rng: &mut StdRng) -> Layout {
    let mut positions: Vec<usize> = (0..TYPES.len()).collect();
    positions.shuffle(rng);
    let some = |_| positions.split_off(positions.len().saturating_sub(rng.random_range(0..4)));
    let dimensions: Vec<Vec<usize>> = (0..5).map(some).collect();
    let runs = dimensions.iter().flatten().copied().take(rng.random_range(0..5)).collect();
    Layout { dimensions, runs }
}

struct Maker {
    rng: StdRng,
    fresh: Fresh,
    /// Whether expressions may fail.
    reckless: bool,
}

impl Maker {
    fn column(&mut self, columns: &[Column], fits: impl Fn(Type) -> bool) -> Option<Column> {
        columns.iter().copied().filter(|column| fits(column.ty)).choose(&mut self.rng)
    }

    fn literal(&mut self, ty: Type) -> Expr {
        let span = if ty == Type::Int8 && self.rng.random() { 5000 } else { 6 };
        Expr::Literal(value(ty, self.rng.random_range(-1..span)), ty)
    }

    fn number(&mut self, columns: &[Column], depth: u32) -> Expr {
        use Function::*;
        let function =
            [Add, Subtract, Multiply, Multiply, Negate, Case, Coalesce, Greatest, Round, Modulo].choose(&mut self.rng);
        let function = function.unwrap().clone();
        if depth == 0 || self.rng.random_bool(0.3) || (function == Modulo && !self.reckless) {
            let column = self.column(columns, Type::is_number).filter(|_| self.rng.random_bool(0.8));
            return column.map_or_else(|| self.literal(Type::Int4), Expr::from);
        }
        let mut args = vec![self.number(columns, depth - 1), self.number(columns, depth - 1)];
        match function {
            Negate => args.truncate(1),
            Round => args = vec![args.remove(0).cast(HUGE).unwrap()],
            Case => args.insert(0, self.condition(columns, depth - 1)),
            _ => {}
        }
        // Numbers of several scales would meet as numerics, whose equal values are not all identical.
        if matches!(function, Case | Coalesce | Greatest) || !self.reckless {
            let widen = |arg: Expr| if arg.ty() == Type::Bool { arg } else { arg.cast(HUGE).unwrap() };
            args = args.into_iter().map(widen).collect();
        }
        Expr::call(function, args).unwrap()
    }

    fn condition(&mut self, columns: &[Column], depth: u32) -> Expr {
        use Function::*;
        let compare =
            [Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual, Same].choose(&mut self.rng).unwrap().clone();
        // The first column is often an id, which zone maps know about.
        let among = if self.rng.random_bool(0.3) { &columns[..columns.len().min(1)] } else { columns };
        let Some(column) = self.column(among, |ty| ty != Type::Numeric) else {
            return self.rng.random::<bool>().into();
        };
        let (function, args) = match self.rng.random_range(if depth == 0 { 4 } else { 0 }..10) {
            0 => (And, vec![self.condition(columns, depth - 1), self.condition(columns, depth - 1)]),
            1 => (Or, vec![self.condition(columns, depth - 1), self.condition(columns, depth - 1)]),
            2 => (Not, vec![self.condition(columns, depth - 1)]),
            3 => (compare, vec![self.number(columns, depth - 1), self.number(columns, depth - 1)]),
            4 => (IsNull, vec![column.into()]),
            5 => {
                let span = if column.ty == Type::Int8 { 5000 } else { 6 };
                (In((0..20).map(|_| value(column.ty, self.rng.random_range(0..span))).collect()), vec![column.into()])
            }
            6 => (compare, vec![self.literal(column.ty), column.into()]),
            _ => (compare, vec![column.into(), self.literal(column.ty)]),
        };
        Expr::call(function, args).unwrap()
    }

    fn scan(&mut self, source: Source) -> Plan {
        Plan::Scan { source, columns: TYPES.iter().map(|ty| self.fresh.column(*ty)).enumerate().collect() }
    }

    fn extend(&mut self, input: Plan) -> Plan {
        let columns = input.columns();
        let value = if self.rng.random_bool(0.8) { self.number(&columns, 3) } else { self.condition(&columns, 2) };
        input.extend(self.fresh.column(value.ty()), value)
    }

    fn aggregate(&mut self, input: Plan) -> Plan {
        let columns = input.columns();
        let count = self.rng.random_range(0..4);
        let keys = columns.iter().copied().choose_multiple(&mut self.rng, count);
        let aggregate = |_| {
            let fold =
                *[Fold::Count, Fold::Sum, Fold::Sum, Fold::Sum, Fold::Min, Fold::Max].choose(&mut self.rng).unwrap();
            let aggregate = Aggregate::new(fold, self.number(&columns, 2), self.rng.random_bool(0.1)).unwrap();
            (self.fresh.column(aggregate.ty), aggregate)
        };
        let aggregates = (0..count % 3 * 2 + usize::from(count == 0)).map(aggregate).collect();
        input.aggregate(keys, aggregates)
    }

    fn join(&mut self, left: Plan) -> Plan {
        let depth = self.rng.random_range(0..2);
        let right = self.plan(SMALL, depth);
        let (lefts, rights, mut on) = (left.columns(), right.columns(), vec![]);
        for _ in 0..*[0, 1, 1, 1, 1, 2].choose(&mut self.rng).unwrap() {
            let among = if self.rng.random() { &rights[..rights.len().min(1)] } else { &rights };
            let Some(b) = self.column(among, |_| true) else { continue };
            let Some(a) = self.column(&lefts, |ty| ty == b.ty || (ty.is_integer() && b.ty.is_integer())) else {
                continue;
            };
            let function = if self.rng.random_bool(0.8) { Function::Equal } else { Function::Same };
            on.push(Expr::call(function, vec![a.into(), b.into()]).unwrap());
        }
        if self.rng.random_bool(0.3) {
            // Which pairs a join's condition sees is the executor's choice, so it must not fail.
            let reckless = std::mem::take(&mut self.reckless);
            on.push(self.condition(&[lefts, rights].concat(), 1));
            self.reckless = reckless;
        }
        use JoinKind::*;
        let kinds = [Inner, Inner, Inner, Left, Left, Full, Semi, Anti, Mark(self.fresh.column(Type::Bool))];
        left.join(*kinds.choose(&mut self.rng).unwrap(), right, on)
    }

    /// Breaks ties by every column, so that there is only one right answer.
    fn window(&mut self, input: Plan) -> Plan {
        let columns = input.columns();
        let count = self.rng.random_range(0..4);
        let mut partition = columns.iter().copied().choose_multiple(&mut self.rng, count);
        let ordered = partition.pop_if(|_| self.rng.random());
        let order = Vec::from_iter(
            ordered.map(|column| SortKey { descending: self.rng.random(), ..SortKey::ascending(column) }),
        );
        let mut calls = vec![WindowCall::new(WindowFunction::RowNumber, vec![], Type::Int8)];
        if let Some(column) = self.column(&columns, Type::is_number) {
            let ty = Aggregate::new(Fold::Sum, column.into(), false).unwrap().ty;
            calls.push(WindowCall::new(WindowFunction::Fold(Fold::Sum), vec![column.into()], ty));
        }
        let calls = calls.into_iter().map(|call| (self.fresh.column(call.ty), call)).collect();
        input.window(Window {
            partition,
            order,
            tie_breakers: columns.into_iter().map(SortKey::ascending).collect(),
            calls,
        })
    }

    /// Sorts by every column, so that a limit has only one right answer.
    fn limit(&mut self, input: Plan) -> Plan {
        let key = |column| SortKey { column, descending: self.rng.random(), nulls_first: self.rng.random() };
        let keys = input.columns().into_iter().map(key).collect();
        let mut rows = |most| Expr::Literal(Value::Int(self.rng.random_range(0..most)), Type::Int8);
        Plan::Limit { input: Box::new(Plan::Sort { input: Box::new(input), keys }), offset: rows(3), count: rows(40) }
    }

    fn plan(&mut self, source: Source, depth: u32) -> Plan {
        if depth == 0 {
            return self.scan(source);
        }
        let input = self.plan(source.clone(), depth - 1);
        let mut has_join = false;
        input.walk(&mut |node| has_join |= matches!(node, Plan::Join { .. }));
        match self.rng.random_range(0..15) {
            0..3 => {
                let conditions =
                    (0..self.rng.random_range(1..3)).map(|_| self.condition(&input.columns(), 2)).collect();
                input.filter(conditions)
            }
            3..6 if source == LARGE && !has_join => self.join(input),
            6..8 => self.aggregate(input),
            13.. => self.window(input),
            8 => self.limit(input),
            9 => {
                let columns = input.columns().iter().map(|column| self.fresh.column(column.ty)).collect();
                let other = input.renumbered(&mut self.fresh);
                let condition = self.condition(&other.columns(), 1);
                Plan::Union { inputs: vec![input, other.filter(vec![condition])], columns }
            }
            _ => self.extend(input),
        }
    }
}

/// The twin stands in for the table executor.
fn finished(outcome: Outcome) -> exact::Result<Rows> {
    let Remainder { plan, inputs, .. } = match outcome {
        Outcome::Answered(answer) => return Ok(rows(&answer.batch)),
        Outcome::Declined(remainder) => remainder,
    };
    let mut widths = BTreeMap::new();
    plan.walk(&mut |node| {
        if let Plan::Scan { source, columns } = node {
            widths.insert(source.clone(), columns.len());
        }
    });
    let mut tables = Tables::new();
    for (source, width) in widths {
        let positions = Vec::from_iter(0..width);
        let batches = inputs[&source].iter().flat_map(|part| match part {
            Part::Terms(terms) => terms.decode(&positions).collect(),
            Part::Computed(computed) => computed.decode(&positions).collect(),
            Part::Rows(batch) => vec![Ok(batch.clone())],
        });
        tables.insert(source, batches.collect::<exact::Result<Vec<_>>>()?.iter().flat_map(rows).collect());
    }
    twin::run(&plan, &tables)
}

fn check(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let (mut tables, mut inputs) = (Tables::new(), Inputs::new());
    for (source, sizes) in [(LARGE, [0, 1, 60, 1024, 3000, 5000]), (SMALL, [0, 1, 3, 5, 8, 12])] {
        let size = *sizes.choose(&mut rng).unwrap();
        let rows = table(&mut rng, size);
        let part = |rows: &[Vec<Value>]| match rng.random_bool(0.85) {
            true => stored(rows, &TYPES, &layout(&mut rng)),
            false => vec![Part::Rows(batch(rows, &TYPES))],
        };
        let part_rows = if seed.is_multiple_of(3) { size * 2 / 3 } else { size };
        inputs.insert(source.clone(), rows.chunks(part_rows.max(1)).flat_map(part).collect());
        tables.insert(source, rows);
    }
    let (depth, reckless) = (rng.random_range(1..5), rng.random());
    let mut maker = Maker { rng, fresh: Fresh::default(), reckless };
    let mut plan = maker.plan(LARGE, depth);
    if maker.rng.random_bool(0.7) {
        plan = maker.aggregate(plan);
    }
    let thresholds = Thresholds::shrunk_by(*[1, 16, 500].choose(&mut maker.rng).unwrap());
    let memory_bytes = *[1 << 30, 1 << 30, 1 << 17].choose(&mut maker.rng).unwrap();
    match (twin::run(&plan, &tables), run_within(&plan, &inputs, memory_bytes, thresholds).and_then(finished)) {
        (Ok(expected), Ok(got)) => {
            let (expected, got) = (sorted(expected), sorted(got));
            let difference = expected.iter().zip(&got).find(|(a, b)| a != b);
            assert!(expected == got, "{} rows for {}, {difference:?}\n{plan}", got.len(), expected.len());
        }
        (Err(expected), Err(error)) => assert!(expected.code.is_about_data() && error.code.is_about_data(), "{error}"),
        (Err(expected), Ok(_)) => panic!("missed {expected}\n{plan}"),
        (Ok(_), Err(error)) => panic!("{error}\n{plan}"),
    }
}

#[test]
fn a_window_over_several_empty_frames_still_gives_one() {
    [4246415534992518314, 4425535787107747056, 10670174353811228642].into_iter().for_each(check);
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn any_plan_agrees_with_the_twin(seed: u64) {
        check(seed);
    }
}
