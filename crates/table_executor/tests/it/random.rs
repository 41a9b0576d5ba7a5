//! Random plans over small random tables. Values are few, so that joins match and groups fill.

use algebra::{
    ColumnStatistics, Distribution, Fresh, JoinKind, Plan, SortKey, Source, Sources, Statistics, Vary, Window,
};
use exact::{
    Aggregate, Column, Expr, Fold, FrameBound, FrameUnit, Function, Numeric, Series, Type, Value, WindowCall,
    WindowFunction,
};
use rand::prelude::*;

use crate::naive::Tables;

const MONEY: Type = Type::Decimal { precision: Some(6), scale: 1 };
pub const TYPES: [Type; 5] = [Type::Int4, Type::Int8, Type::Int4, Type::Text, MONEY];
const TABLE_COUNT: usize = 4;
const TEXTS: [&str; 4] = ["", "a", "b", "a text too long to lie within its view"];

pub struct Case {
    pub plan: Plan,
    pub tables: Tables,
    /// True, but for the numbers of rows, which are drawn so that the planners take every path.
    pub sources: Sources,
}

struct Random {
    rng: StdRng,
    fresh: Fresh,
    sources: Vec<Source>,
}

pub fn case(seed: u64) -> Case {
    let source =
        |n: usize| if seed.is_multiple_of(4) { Source::Terms(n as u32) } else { Source::Named(format!("t{n}")) };
    let sources: Vec<_> = (0..TABLE_COUNT).map(source).collect();
    let mut random = Random { rng: StdRng::seed_from_u64(seed), fresh: Fresh::default(), sources: sources.clone() };
    let tables: Tables = sources.into_iter().map(|source| (source, random.table())).collect();
    let sources = tables.iter().map(|(source, rows)| (source.clone(), random.statistics(rows))).collect();
    let size = random.rng.random_range(1..=10);
    Case { plan: random.plan(size), tables, sources }
}

/// A scenario that adds one to the columns that vary, and deletes where the first that it reads is 1.
pub fn fill_in(plan: Plan) -> Plan {
    let mut fill = |plan| {
        let Plan::Vary { input, vary } = plan else { return Ok(plan) };
        let (before, one) = (Expr::from(vary.before[0].1), Expr::integer(1));
        let kept = call(Function::Not, [call(Function::Same, [before.clone(), one.clone()])]);
        let after = |plan: Plan, (_, after): &(usize, Column)| {
            plan.extend(*after, call(Function::Add, [before.clone(), one.clone()]).cast(after.ty).unwrap())
        };
        Ok(vary.after.iter().fold(input.filter(vary.deletes.then_some(kept).into_iter().collect()), after))
    };
    plan.rewrite(&mut fill).unwrap()
}

pub fn call<const N: usize>(function: Function, args: [Expr; N]) -> Expr {
    Expr::call(function, args.to_vec()).unwrap()
}

impl Random {
    fn chance(&mut self, chance: f64) -> bool {
        self.rng.random_bool(chance)
    }

    fn pick<T: Clone>(&mut self, from: &[T]) -> T {
        from.choose(&mut self.rng).unwrap().clone()
    }

    fn some(&mut self, from: &[Column], most: usize) -> Vec<Column> {
        let count = self.rng.random_range(0..=most);
        from.choose_multiple(&mut self.rng, count).copied().collect()
    }

    fn value(&mut self, ty: Type, null_chance: f64) -> Value {
        let number: i64 = self.rng.random_range(-1..4);
        match ty {
            _ if self.chance(null_chance) => Value::Null,
            Type::Bool => Value::Bool(number > 0),
            Type::Text => Value::Text(self.pick(&TEXTS).into()),
            Type::Decimal { scale, .. } => Value::Numeric(Numeric { digits: (number * 5).into(), scale }),
            _ => Value::Int(number),
        }
    }

    fn table(&mut self) -> Vec<Vec<Value>> {
        let (rows, null_chance) = (self.pick(&[0, 3, 5, 6, 7, 8, 9, 9]), self.pick(&[0.0, 0.15]));
        (0..rows).map(|_| TYPES.iter().map(|ty| self.value(*ty, null_chance)).collect()).collect()
    }

    fn statistics(&mut self, table: &[Vec<Value>]) -> Statistics {
        let key = self.pick(&[0, 0, 0, 1, 1, 3, 4]);
        let split = (0..self.pick(&[0, 0, 1, 2])).map(|_| self.value(TYPES[key], 0.2)).collect();
        let keyed = Distribution::Sharded { key: Some(key), split };
        let keyless = Distribution::Sharded { key: None, split: vec![] };
        let rows = self.pick(&[5, 100_000, 1_000_000_000]);
        let column = |at: usize| ColumnStatistics {
            distinct: rows,
            nullable: table.iter().any(|row| row[at] == Value::Null),
            range: None,
        };
        let distribution = self.pick(&[Distribution::Replicated, keyless, keyed.clone(), keyed.clone(), keyed]);
        Statistics { rows, distribution, columns: (0..TYPES.len()).map(column).collect() }
    }

    /// One of the columns that can be compared with `ty`, mostly the first, which is often a distribution key.
    fn operand(&mut self, columns: &[Column], ty: Type) -> Expr {
        let is_number = |ty: Type| ty.is_integer() || ty.is_numeric();
        let fitting = columns.iter().filter(|column| column.ty == ty || (is_number(column.ty) && is_number(ty)));
        match Vec::from_iter(fitting.copied()).as_slice() {
            [] => Expr::Literal(self.value(ty, 0.1), ty),
            [first, ..] if self.chance(0.4) => (*first).into(),
            fitting => self.pick(fitting).into(),
        }
    }

    fn number(&mut self, columns: &[Column]) -> Expr {
        let (a, b) = (self.operand(columns, Type::Int4), self.operand(columns, Type::Int4));
        match self.rng.random_range(0..8) {
            0 => call(Function::Add, [a, b]),
            1 if a.ty().is_integer() && b.ty().is_integer() => call(Function::Coalesce, [a, b]),
            2 if a.ty().is_integer() => a.cast(Type::Int8).unwrap(),
            3 => Expr::integer(1),
            _ => a,
        }
    }

    fn comparison(&mut self, left: &[Column], right: &[Column]) -> Expr {
        use Function::{Equal, Less, NotEqual, Same};
        let function = self.pick(&[Equal, Equal, Equal, Equal, Same, Less, NotEqual]);
        match self.rng.random_range(0..6) {
            0 => call(function, [self.operand(left, Type::Text), self.operand(right, Type::Text)]),
            1 => call(function, [self.number(left), self.number(right)]),
            _ => call(function, [self.operand(left, Type::Int4), self.operand(right, Type::Int4)]),
        }
    }

    fn condition(&mut self, columns: &[Column]) -> Expr {
        match self.rng.random_range(0..12) {
            0 => call(Function::IsNull, [self.number(columns)]),
            1 | 2 => call(Function::Not, [self.condition(columns)]),
            3 => Expr::any([self.condition(columns), self.condition(columns)]),
            4 => {
                let shared = self.comparison(columns, columns);
                Expr::any([0; 2].map(|_| Expr::all([shared.clone(), self.comparison(columns, &[])])))
            }
            5 | 6 => self.operand(columns, Type::Bool),
            7 => self.comparison(columns, &[]),
            _ => self.comparison(columns, columns),
        }
    }

    /// A condition, or a division behind its guard.
    fn conditions(&mut self, columns: &[Column]) -> Vec<Expr> {
        let (x, y) = (self.operand(columns, Type::Int4), self.operand(columns, Type::Int4));
        if self.chance(0.8) || !matches!(y, Expr::Column(_)) {
            return vec![self.condition(columns)];
        }
        let quotient = call(Function::Divide, [x, y.clone()]);
        vec![call(Function::NotEqual, [y, Expr::integer(0)]), call(Function::Less, [quotient, Expr::integer(2)])]
    }

    fn plan(&mut self, size: usize) -> Plan {
        if size == 0 {
            let source = self.sources.choose(&mut self.rng).unwrap().clone();
            return Plan::Scan { source, columns: TYPES.iter().map(|ty| self.fresh.column(*ty)).enumerate().collect() };
        }
        if self.chance(0.4) {
            let left = self.rng.random_range(0..size);
            let (left, right) = (self.plan(left), self.plan((size - 1 - left).min(2)));
            return if self.chance(0.85) { self.join(left, right) } else { self.union([left, right]) };
        }
        let input = self.plan(size - 1);
        let columns = input.columns();
        match self.rng.random_range(0..15) {
            12 | 13 => self.window(input),
            14 => self.series(input),
            0..4 => input.filter(self.conditions(&columns)),
            4 | 5 => {
                let value = self.number(&columns);
                input.extend(self.fresh.column(value.ty()), value)
            }
            6 => input.keep(self.some(&columns, 4)),
            7 => self.top(input),
            8 if let Some(before) = columns.iter().find(|column| column.ty.is_integer()) => {
                let (before, after) = (vec![(0, *before)], vec![(0, self.fresh.column(before.ty))]);
                let vary = Vary { table: "t".into(), classes: vec![], before, after, deletes: self.chance(0.5) };
                Plan::Vary { input: Box::new(input), vary }
            }
            _ => self.aggregate(input),
        }
    }

    fn join(&mut self, left: Plan, right: Plan) -> Plan {
        use JoinKind::{Anti, Full, Inner, Left, Mark, Semi};
        let mark = self.fresh.column(Type::Bool);
        let kind = self.pick(&[Inner, Inner, Inner, Left, Left, Full, Semi, Anti, Mark(mark)]);
        let (ours, theirs) = (left.columns(), right.columns());
        let mut on: Vec<_> = (0..self.pick(&[0, 1, 1, 1, 1, 2])).map(|_| self.comparison(&ours, &theirs)).collect();
        if self.chance(0.2) {
            on.extend(self.conditions(&[&ours[..], &theirs].concat()));
        }
        if self.chance(0.2) {
            let mut branch = || {
                let comparison = self.comparison(&ours, &theirs);
                if self.chance(0.4) { call(Function::Not, [comparison]) } else { comparison }
            };
            on.push(Expr::any([branch(), Expr::all([branch(), branch()])]));
        }
        left.join(kind, right, on)
    }

    fn union(&mut self, inputs: [Plan; 2]) -> Plan {
        let columns = [Type::Int8, Type::Text].map(|ty| self.fresh.column(ty));
        let branch = |input: Plan| {
            let (available, own) = (input.columns(), columns.map(|column| self.fresh.column(column.ty)));
            let value =
                |plan: Plan, own: &Column| plan.extend(*own, self.operand(&available, own.ty).cast(own.ty).unwrap());
            own.iter().fold(input, value).keep(own.to_vec())
        };
        Plan::Union { inputs: inputs.map(branch).to_vec(), columns: columns.to_vec() }
    }

    fn aggregate(&mut self, input: Plan) -> Plan {
        let columns = input.columns();
        let mut keys = self.some(&columns, 2);
        keys.extend(columns.first().filter(|first| !keys.contains(first) && self.chance(0.4)));
        let mut aggregates = vec![];
        for _ in 0..self.rng.random_range(0..4) {
            let fold = self.pick(&[Fold::Count, Fold::Sum, Fold::Min, Fold::Max]);
            let aggregate = Aggregate::new(fold, self.number(&columns), self.chance(0.25)).unwrap();
            aggregates.push((self.fresh.column(aggregate.ty), aggregate));
        }
        input.aggregate(keys, aggregates)
    }

    /// Its ties are broken by all columns, so that there is one right answer.
    fn window(&mut self, input: Plan) -> Plan {
        let columns = input.columns();
        let mut partition = self.some(&columns, 1);
        partition.extend(columns.first().filter(|first| !partition.contains(first) && self.chance(0.5)));
        let order = self.some(&columns, 2).into_iter().map(|column| self.sort_key(column)).collect();
        let calls = (0..self.rng.random_range(1..3)).map(|_| self.window_call(&columns)).collect();
        let tie_breakers = columns.into_iter().map(SortKey::ascending).collect();
        input.window(Window { partition, order, tie_breakers, calls })
    }

    fn window_call(&mut self, columns: &[Column]) -> (Column, WindowCall) {
        let value = self.number(columns);
        let mut call = match self.rng.random_range(0..6) {
            0 => WindowCall::new(WindowFunction::RowNumber, vec![], Type::Int8),
            1 => WindowCall::new(WindowFunction::Rank, vec![], Type::Int8),
            2 => WindowCall::new(WindowFunction::Lag, vec![value.clone(), Expr::integer(1)], value.ty()),
            _ => {
                let fold = self.pick(&[Fold::Count, Fold::Sum, Fold::Min, Fold::Max]);
                let ty = Aggregate::new(fold, value.clone(), false).unwrap().ty;
                WindowCall::new(WindowFunction::Fold(fold), vec![value], ty)
            }
        };
        if call.function.reads_frame() && self.chance(0.5) {
            call.frame.unit = FrameUnit::Rows;
            call.frame.start = FrameBound::Preceding(Expr::integer(self.rng.random_range(0..4)));
            call.frame.end = FrameBound::Following(Expr::integer(self.rng.random_range(0..3)));
        }
        (self.fresh.column(call.ty), call)
    }

    fn series(&mut self, input: Plan) -> Plan {
        let columns: Vec<_> = input.columns().into_iter().filter(|column| column.ty.is_integer()).collect();
        let stop = call(Function::Modulo, [self.operand(&columns, Type::Int4), Expr::integer(4)]);
        let series = Series::new(Expr::integer(0), stop, Expr::integer(self.pick(&[1, 2])));
        input.series(self.fresh.column(Type::Int4), series)
    }

    fn sort_key(&mut self, column: Column) -> SortKey {
        SortKey { column, descending: self.chance(0.5), nulls_first: self.chance(0.5) }
    }

    /// Sorted by all columns, so that there is one right answer.
    fn top(&mut self, input: Plan) -> Plan {
        let keys = input.columns().into_iter().map(|column| self.sort_key(column)).collect();
        let [offset, count] = [[Value::Null, Value::Int(1)], [Value::Int(2), Value::Int(5)]]
            .map(|choices| Expr::Literal(self.pick(&choices), Type::Int8));
        Plan::Limit { input: Box::new(Plan::Sort { input: Box::new(input), keys }), offset, count }
    }
}
