//! Random tables, open plans over them, and scenarios.

use algebra::{Edit, Edited, Edits, Fresh, JoinKind, Plan, SortKey, Source, Vary, Window};
use exact::{
    Aggregate, Column, Expr, Fold, Function, Numeric, Series, Type, Value, Vector, WindowCall, WindowFunction,
};
use rand::prelude::*;
use term_executor::{Batch, Encoder, Inputs, Layout, Mask, Part, Terms};

const MONEY: Type = Type::Decimal { precision: Some(12), scale: 2 };
/// The first is unique, and the others have few values.
pub const TYPES: [Type; 7] = [Type::Int8, Type::Int8, Type::Int8, Type::Text, MONEY, Type::Numeric, Type::Int8];
pub const PARAMETERS: [Value; 2] = [Value::Int(2), Value::Int(5)];
/// The last is in memory, and may have other rows each time.
const ROWS_MAX: [usize; 4] = [700, 40, 6, 12];

pub struct Drawer {
    pub rng: StdRng,
    pub fresh: Fresh,
    /// How many more joins may multiply the rows.
    pub fan_outs: usize,
    /// Whether a join's conditions divide by a value of its right side, which scenarios often make zero.
    pub divides: bool,
    rows_max: [usize; 4],
}

pub fn call<const N: usize>(function: Function, args: [Expr; N]) -> Expr {
    Expr::call(function, args.into()).unwrap()
}

pub fn int(value: i64) -> Expr {
    Expr::Literal(Value::Int(value), Type::Int8)
}

pub fn value(ty: Type, number: i64) -> Value {
    match ty {
        Type::Text => {
            Value::Text(format!("{}{number}", if number % 3 == 0 { "too long for a view " } else { "" }).into())
        }
        // Equal numbers may show other places.
        Type::Numeric => Value::Numeric(Numeric::new(number / 2 * 10_i64.pow(number as u32 % 3), number as u16 % 3)),
        Type::Decimal { scale, .. } => Value::Numeric(Numeric::new(number * 37, scale)),
        _ => Value::Int(number),
    }
}

pub fn batch(rows: &[Vec<Value>]) -> Batch {
    let column =
        |(at, ty): (usize, &Type)| Vector::from_values(&Vec::from_iter(rows.iter().map(|row| row[at].clone())), *ty);
    Batch { rows: rows.len(), columns: TYPES.iter().enumerate().map(column).collect() }
}

pub fn segment(rows: &[Vec<Value>], layout: &Layout) -> Terms {
    let mut encoder = Encoder::new(&TYPES, layout);
    assert!(encoder.push(&batch(rows)).is_empty());
    Terms::open(encoder.finish().0.unwrap()).unwrap()
}

/// The columns of a statement's table.
pub fn positions() -> Vec<Column> {
    (0..).zip(TYPES).map(|(id, ty)| Column { id, ty }).collect()
}

impl Drawer {
    pub fn new(rng: StdRng) -> Drawer {
        Drawer { rng, fresh: Fresh::default(), fan_outs: 2, divides: false, rows_max: ROWS_MAX }
    }

    /// With several blocks of terms, and few joins that multiply them.
    pub fn of_many_terms(rng: StdRng) -> Drawer {
        Drawer { fan_outs: 1, rows_max: [9000, ROWS_MAX[1], ROWS_MAX[2], ROWS_MAX[3]], ..Drawer::new(rng) }
    }

    pub fn chance(&mut self, share: f64) -> bool {
        self.rng.random_bool(share)
    }

    fn rows(&mut self, count: usize, first: usize) -> Vec<Vec<Value>> {
        let spans = if count > ROWS_MAX[0] { &[2, 5, 12, 45, 400][..] } else { &[2, 5, 12, 45] };
        let spans = TYPES.map(|_| *spans.choose(&mut self.rng).unwrap());
        let (nullable, follows) = (TYPES.map(|_| self.chance(0.25)), TYPES.map(|_| self.chance(0.3)));
        let mut row = |id: usize| {
            let second = self.rng.random_range(0..spans[1]);
            let cell = |at: usize| match at {
                0 => Value::Int(id as i64),
                _ if nullable[at] && self.chance(0.15) => Value::Null,
                1 => Value::Int(second),
                _ if follows[at] => value(TYPES[at], second % spans[at]),
                _ => value(TYPES[at], self.rng.random_range(0..spans[at])),
            };
            Vec::from_iter((0..TYPES.len()).map(cell))
        };
        (first..first + count).map(&mut row).collect()
    }

    pub fn leaves(&mut self) -> Inputs {
        let mut leaves = Inputs::new();
        for (id, most) in (0..3).zip(self.rows_max) {
            let count = self.rng.random_range(0..=most);
            let (rows, runs) = (self.rows(count, 0), if self.chance(0.6) { vec![1] } else { vec![] });
            let layout = Layout { dimensions: vec![vec![1, 2, 3], vec![4, 5]], runs };
            let chunks = rows.chunks(count.div_ceil(self.rng.random_range(1..4)).max(1));
            let part = |rows: &[Vec<Value>]| {
                let masked = (0..rows.len() as u32).filter(|_| self.chance(0.1));
                let mask = Mask::from(term_executor::RowNumbers::from_iter(masked.filter(|_| count % 4 == 0)));
                Part::Terms(segment(rows, &layout).without(mask))
            };
            leaves.insert(Source::Terms(id), chunks.map(part).collect());
        }
        leaves.insert(Source::Terms(3), vec![Part::Rows(batch(&self.rows(ROWS_MAX[3], 0)))]);
        leaves
    }

    pub fn change_rows_in_memory(&mut self, leaves: &mut Inputs) {
        let (Some([Part::Rows(old)]), true) = (leaves.get(&Source::Terms(3)).map(|it| &it[..]), self.chance(0.2))
        else {
            return;
        };
        let mut rows =
            Vec::from_iter((0..old.rows).map(|row| Vec::from_iter(old.columns.iter().map(|it| it.value(row)))));
        match self.rng.random_range(0..3) {
            0 => rows.shuffle(&mut self.rng),
            1 => rows.iter_mut().step_by(3).for_each(|row| row[4] = value(MONEY, 77)),
            _ => drop(rows.splice(..1, self.rows(2, 50))),
        }
        leaves.insert(Source::Terms(3), vec![Part::Rows(batch(&rows))]);
    }

    pub fn pick(&mut self, columns: &[Column], is_fit: impl Fn(Type) -> bool) -> Option<Column> {
        columns.iter().copied().filter(|column| is_fit(column.ty)).choose(&mut self.rng)
    }

    pub fn whole(&mut self, columns: &[Column], has_parameters: bool) -> Expr {
        let own = self.pick(columns, |ty| ty == Type::Int8).map_or(int(1), Expr::from);
        match self.rng.random_range(0..12) {
            0 => call(Function::Modulo, [own, int(3)]),
            1 => call(Function::Add, [own, int(1)]),
            2 if has_parameters => call(Function::Add, [own, Expr::Parameter(0, Type::Int8)]),
            _ => own,
        }
    }

    pub fn number(&mut self, columns: &[Column], has_parameters: bool) -> Expr {
        let own = self.pick(columns, Type::is_number).map_or(int(2), Expr::from);
        let other = self.whole(columns, has_parameters);
        match self.rng.random_range(0..16) {
            0..3 => call(Function::Multiply, [own, other]),
            3..5 => call(Function::Greatest, [own, other]),
            5 => call(Function::Coalesce, [own, other]),
            // Only a scenario makes it fail.
            6 => call(Function::Modulo, [int(1000), call(Function::Add, [other, int(7)])]),
            _ => own,
        }
    }

    pub fn condition(&mut self, columns: &[Column], has_parameters: bool) -> Expr {
        let (whole, constant) = (self.whole(columns, has_parameters), int(self.rng.random_range(0..12)));
        match self.rng.random_range(0..8) {
            0 if let Some(text) = self.pick(columns, |ty| ty == Type::Text) => call(
                Function::Equal,
                [text.into(), Expr::Literal(value(Type::Text, self.rng.random_range(0..4)), Type::Text)],
            ),
            1 if has_parameters => call(Function::Less, [whole, Expr::Parameter(1, Type::Int8)]),
            2..4 => call(Function::Less, [self.number(columns, false), constant]),
            4 if let Some(truth) = self.pick(columns, |ty| ty == Type::Bool) => truth.into(),
            _ if has_parameters => call(Function::NotEqual, [whole, constant]),
            _ => call(Function::Equal, [whole, constant]),
        }
    }

    fn scan(&mut self, source: Source) -> Plan {
        Plan::Scan { source, columns: TYPES.iter().map(|ty| self.fresh.column(*ty)).enumerate().collect() }
    }

    /// A table as scenarios may leave it. Its class has its number.
    pub fn table(&mut self, id: usize) -> Plan {
        let mut plan = self.scan(Source::Terms(id as u32));
        if self.chance(0.75) {
            let before = Vec::from_iter(plan.columns().into_iter().enumerate());
            let after = Vec::from_iter(TYPES.iter().map(|ty| self.fresh.column(*ty)).enumerate());
            let columns = after.iter().map(|(_, column)| *column).collect();
            let vary = Vary { table: id.to_string(), classes: vec![(id, None)], before, after, deletes: true };
            plan = Plan::Vary { input: Box::new(plan), vary }.keep(columns);
        }
        if self.chance(0.3) {
            let inputs = vec![plan, self.scan(Source::Inserted(id.to_string()))];
            plan = Plan::Union { inputs, columns: TYPES.iter().map(|ty| self.fresh.column(*ty)).collect() };
        }
        plan
    }

    pub fn plan(&mut self) -> Plan {
        let operators = self.rng.random_range(1..7);
        self.over(0, operators)
    }

    /// One pass from the terms into groups, and perhaps an operator above those.
    pub fn pass_into_groups(&mut self) -> Plan {
        let mut plan = self.table(0);
        for _ in 0..self.rng.random_range(0..4) {
            let columns = plan.columns();
            plan = match self.rng.random_range(0..5) {
                0..2 => plan.filter(vec![self.condition(&columns, true)]),
                2 => {
                    let value = self.number(&columns, true);
                    plan.extend(self.fresh.column(value.ty()), value)
                }
                _ => self.join(plan),
            };
        }
        let groups = self.aggregate(plan);
        if self.chance(0.3) { self.operator(groups) } else { groups }
    }

    /// A join whose key comes of a series, as that of a number's prefixes does, and an operator above it.
    pub fn join_after_series(&mut self) -> Plan {
        let (table, place) = (self.rng.random_range(1..3), self.fresh.column(Type::Int8));
        let (left, right) = (self.table(0), self.table(table));
        let (ours, theirs) = (left.columns(), right.columns());
        let stop = call(Function::Modulo, [self.whole(&ours, true), int(4)]);
        let key = call(Function::Add, [self.number(&ours, true), call(Function::Multiply, [place.into(), int(3)])]);
        let partner = if self.chance(0.5) { theirs[0].into() } else { self.number(&theirs, false) };
        let equal = if self.chance(0.2) { Function::Same } else { Function::Equal };
        let mut on = vec![call(equal, [key, partner])];
        if self.chance(0.3) {
            on.push(call(Function::Less, [self.whole(&ours, true), self.number(&theirs, false)]));
        }
        let kind = [JoinKind::Left, JoinKind::Semi, JoinKind::Anti].get(self.rng.random_range(0..8)).copied();
        let pairs =
            left.series(place, Series::new(int(0), stop, int(1))).join(kind.unwrap_or(JoinKind::Inner), right, on);
        let columns = pairs.columns().into_iter().filter(|column| *column != place || self.chance(0.2)).collect();
        let pairs = pairs.keep(columns);
        if self.chance(0.6) { self.aggregate(pairs) } else { self.operator(pairs) }
    }

    pub fn over(&mut self, table: usize, operators: usize) -> Plan {
        let first = self.table(table);
        (0..operators).fold(first, |plan, _| self.operator(plan))
    }

    fn operator(&mut self, plan: Plan) -> Plan {
        let columns = plan.columns();
        match self.rng.random_range(0..36) {
            22.. => self.idiom(plan),
            0..2 => plan.filter(vec![self.condition(&columns, true)]),
            2..5 => {
                let value = self.number(&columns, true);
                plan.extend(self.fresh.column(value.ty()), value)
            }
            5..12 => self.join(plan),
            12..17 => self.aggregate(plan),
            17..19 => self.window(plan),
            19 if columns.iter().all(|column| !column.ty.has_synonyms()) => {
                let mut keys = self.sort_keys(&columns, columns.len());
                keys.truncate(columns.len());
                Plan::Sort { input: Box::new(plan), keys }.first(self.rng.random_range(1..9))
            }
            20 if self.fan_outs > 0 => {
                self.fan_outs -= 1;
                let stop = call(Function::Modulo, [self.whole(&columns, true), int(3)]);
                plan.series(self.fresh.column(Type::Int8), Series::new(int(0), stop, int(1)))
            }
            _ => plan.keep(
                columns.into_iter().enumerate().filter(|(at, _)| *at == 0 || self.chance(0.6)).map(|it| it.1).collect(),
            ),
        }
    }

    fn join(&mut self, left: Plan) -> Plan {
        let (table, operators) = (self.rng.random_range(1..4), *[0, 0, 0, 1, 2].choose(&mut self.rng).unwrap());
        let right = self.over(table, operators);
        let (ours, theirs) = (left.columns(), right.columns());
        let is_by_id = self.fan_outs == 0 || self.chance(0.6);
        self.fan_outs -= usize::from(!is_by_id);
        let equal = if self.chance(0.2) { Function::Same } else { Function::Equal };
        let mut on = vec![];
        match (self.pick(&ours, |ty| ty == Type::Text), self.pick(&theirs, |ty| ty == Type::Text)) {
            _ if is_by_id && theirs[0].ty == Type::Int8 => {
                on.push(call(equal, [self.whole(&ours, true), theirs[0].into()]))
            }
            (Some(a), Some(b)) if self.chance(0.3) => on.push(call(equal, [a.into(), b.into()])),
            _ if table == 2 && self.chance(0.3) => {}
            _ => {
                // The executor gives such a key a name of its own.
                let narrow = if self.chance(0.4) { Type::Int4 } else { Type::Int8 };
                on.push(call(equal, [self.whole(&ours, false), self.whole(&theirs, false).cast(narrow).unwrap()]))
            }
        }
        if self.chance(0.3) {
            let comparison = if self.chance(0.3) { Function::Equal } else { Function::Less };
            on.push(call(comparison, [self.whole(&ours, true), self.whole(&theirs, false)]));
        }
        let kind = match self.rng.random_range(0..12) {
            0..3 => JoinKind::Left,
            3 => JoinKind::Semi,
            4 => JoinKind::Anti,
            5 => JoinKind::Mark(self.fresh.column(Type::Bool)),
            6 if self.chance(0.3) => JoinKind::Full,
            _ => JoinKind::Inner,
        };
        left.join(kind, right, on)
    }

    fn aggregate(&mut self, plan: Plan) -> Plan {
        let (columns, count) = (plan.columns(), self.rng.random_range(0..3));
        let keys = columns.iter().copied().choose_multiple(&mut self.rng, count);
        let aggregate = |_| {
            let fold = *[Fold::Count, Fold::Sum, Fold::Sum, Fold::Min, Fold::Max].choose(&mut self.rng).unwrap();
            let text = self.pick(&columns, |ty| ty == Type::Text).filter(|_| fold != Fold::Sum && self.chance(0.2));
            let argument = text.map_or_else(|| self.number(&columns, true), Expr::from);
            let is_distinct = fold == Fold::Count && self.chance(0.3);
            let aggregate = Aggregate::new(fold, argument, is_distinct).unwrap();
            (self.fresh.column(aggregate.ty), aggregate)
        };
        let aggregates = (0..1 + count).map(aggregate).collect();
        plan.aggregate(keys, aggregates)
    }

    pub fn sort_keys(&mut self, columns: &[Column], count: usize) -> Vec<SortKey> {
        let mut columns = columns.to_vec();
        columns.shuffle(&mut self.rng);
        let key =
            |column: &Column| SortKey { column: *column, descending: self.chance(0.3), nulls_first: self.chance(0.3) };
        columns.iter().take(count).map(key).collect()
    }

    /// No call depends on the order of peers.
    fn window(&mut self, plan: Plan) -> Plan {
        let (columns, count) = (plan.columns(), self.rng.random_range(0..3));
        let partition =
            columns.iter().copied().filter(|column| !column.ty.has_synonyms()).choose_multiple(&mut self.rng, count);
        let order = self.sort_keys(&columns, 1 + count % 2);
        let sum = Aggregate::new(Fold::Sum, self.number(&columns, true), false).unwrap();
        let calls = [
            WindowCall::new(WindowFunction::Rank, vec![], Type::Int8),
            WindowCall::new(WindowFunction::Fold(Fold::Sum), vec![sum.argument], sum.ty),
        ];
        let calls = calls.into_iter().skip(count % 2).map(|call| (self.fresh.column(call.ty), call)).collect();
        plan.window(Window { partition, order, tie_breakers: vec![], calls })
    }

    fn statement(&mut self) -> Edit {
        let columns = positions();
        let condition = match self.rng.random_range(0..20) {
            0..3 => true.into(),
            3..7 => call(Function::Equal, [columns[0].into(), int(self.rng.random_range(0..6))]),
            _ => self.condition(&columns, false),
        };
        if self.chance(0.2) {
            return Edit::Delete { condition };
        }
        let at = self.rng.random_range(0..TYPES.len());
        let value = match self.rng.random_range(0..12) {
            0 => Expr::null(TYPES[at]),
            1 if TYPES[at] == Type::Int8 => int(-7),
            2..8 if TYPES[at] != Type::Text => {
                call(Function::Add, [columns[at].into(), int(1)]).cast(TYPES[at]).unwrap()
            }
            _ => Expr::Literal(value(TYPES[at], self.rng.random_range(0..14)), TYPES[at]),
        };
        Edit::Update { set: vec![(at, value)], condition }
    }

    pub fn edits(&mut self) -> Edits {
        let mut edits = Edits { parameters: PARAMETERS.to_vec(), ..Edits::default() };
        for _ in 0..*[1, 1, 1, 2, 3].choose(&mut self.rng).unwrap() {
            let table = *[0, 0, 1, 1, 2, 3].choose(&mut self.rng).unwrap();
            match self.rng.random_range(0..10) {
                0 => edits.parameters[table % 2] = Value::Int(self.rng.random_range(0..9)),
                1..3 => {
                    let first = self.rng.random_range(0..50);
                    let rows = Edited::values(TYPES.into_iter(), &self.rows(2, first), &mut Fresh::default());
                    edits.inserted.entry(table.to_string()).or_default().push(rows.plan);
                }
                _ => edits.statements.push((table, self.statement())),
            }
        }
        for table in if self.divides { 1..4 } else { 0..0 } {
            // One row comes to match many, and another to fail.
            for value in [self.rng.random_range(0..3), -7] {
                let condition = call(Function::Equal, [positions()[0].into(), int(self.rng.random_range(0..6))]);
                let edit = Edit::Update { set: vec![(6, int(value))], condition };
                edits.statements.extend(self.chance(0.6).then_some((table, edit)));
            }
        }
        edits
    }
}
