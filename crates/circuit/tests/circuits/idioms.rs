//! The shapes that the binder makes of everyday SQL, which operators drawn one by one would hardly ever form.

use algebra::{JoinKind, Plan, SortKey, Source, Window, build};
use exact::{
    Aggregate, Column, Expr, Fold, FrameBound, FrameUnit, Function, OrderedSet, Series, Type, Value, WindowCall,
    WindowFrame, WindowFunction,
};
use rand::prelude::*;

use crate::plans::{Drawer, TYPES, call, int};

/// Those whose equal values are identical, so that to sort by all of them leaves no tie that shows.
fn plain(columns: &[Column]) -> Vec<Column> {
    columns.iter().copied().filter(|column| !column.ty.has_synonyms()).collect()
}

impl Drawer {
    pub fn idiom(&mut self, plan: Plan) -> Plan {
        match self.rng.random_range(0..20) {
            16.. => self.extremes(plan),
            0..4 => self.first_match(plan),
            4 => self.least_match(plan),
            5..7 if self.fan_outs > 0 => self.search(plan),
            7..9 => self.existence_test(plan),
            9..11 => self.with_copy(plan),
            11..13 if self.fan_outs > 0 => self.recursion(plan),
            13 => self.percentiles(plan),
            _ => self.numbered(plan),
        }
    }

    fn small_side(&mut self) -> Plan {
        let (table, operators) = (self.rng.random_range(1..4), *[0, 0, 0, 1].choose(&mut self.rng).unwrap());
        self.over(table, operators)
    }

    /// A bound, a range or a rule with a wildcard. Perhaps after a key.
    fn tests(&mut self, ours: &[Column], theirs: &[Column]) -> Vec<Expr> {
        use Function::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
        if let ([own, ..], [.., divisor], true) =
            (ours, theirs, self.divides && theirs.iter().map(|it| it.ty).eq(TYPES))
        {
            let share = call(Function::Modulo, [(*own).into(), call(Function::Add, [(*divisor).into(), int(7)])]);
            return vec![call(GreaterOrEqual, [share, int(self.rng.random_range(0..2))])];
        }
        let mut on = vec![];
        on.extend(self.chance(0.4).then(|| call(Equal, [self.whole(ours, false), self.whole(theirs, false)])));
        for _ in 0..self.rng.random_range(1..3) {
            let comparison =
                [Less, LessOrEqual, Greater, GreaterOrEqual, NotEqual].choose(&mut self.rng).unwrap().clone();
            let [own, bound] = [ours, theirs].map(|side| match self.rng.random_range(0..8) {
                0 => self.number(side, true),
                _ => self.pick(side, Type::is_number).map_or(int(3), Expr::from),
            });
            let test = call(comparison, if self.chance(0.5) { [own, bound.clone()] } else { [bound.clone(), own] });
            on.push(if self.chance(0.3) { Expr::any([test, build::is_null(bound)]) } else { test });
        }
        on
    }

    /// The conditions are in the join or, for an inner one, perhaps above it.
    pub fn tested_join(&mut self, left: Plan, kind: JoinKind, right: Plan) -> Plan {
        let mut on = self.tests(&left.columns(), &right.columns());
        let above = on.split_off(if kind == JoinKind::Inner && self.chance(0.4) { 1 } else { on.len() });
        left.join(kind, right, on).filter(above)
    }

    /// With some columns that mostly tell its left rows apart, and the right side's.
    fn candidates(&mut self, left: Plan) -> (Plan, Vec<Column>, Vec<Column>) {
        let (right, ours) = (self.small_side(), plain(&left.columns()));
        let keys =
            ours.iter().enumerate().filter(|(at, _)| *at == 0 || self.chance(0.2)).map(|(_, key)| *key).collect();
        let (theirs, kind) = (right.columns(), if self.chance(0.5) { JoinKind::Left } else { JoinKind::Inner });
        (self.tested_join(left, kind, right), keys, theirs)
    }

    pub fn first_match(&mut self, left: Plan) -> Plan {
        let (mut pairs, partition, mut theirs) = self.candidates(left);
        if self.chance(0.3) {
            let value = call(Function::Coalesce, [self.whole(&theirs, false), int(4)]);
            theirs.push(build::name(&mut pairs, value, &mut self.fresh));
        }
        let mut shown = plain(&pairs.columns());
        shown.retain(|column| partition.contains(column) || self.chance(0.5));
        let count = self.rng.random_range(1..3);
        let (order, tie_breakers) = (self.sort_keys(&theirs, count), self.sort_keys(&shown, shown.len()));
        let rank = self.fresh.column(Type::Int8);
        let calls = vec![(rank, WindowCall::new(WindowFunction::RowNumber, vec![], Type::Int8))];
        let offset = call(Function::Subtract, [rank.into(), int(0)]);
        let conditions = match self.rng.random_range(0..8) {
            0 => vec![call(Function::LessOrEqual, [rank.into(), int(2)])],
            1 => vec![call(Function::Greater, [offset.clone(), int(0)]), call(Function::LessOrEqual, [offset, int(1)])],
            _ => vec![call(Function::Equal, [rank.into(), int(1)])],
        };
        shown.push(rank);
        let mut ranked = pairs.window(Window { partition, order, tie_breakers, calls }).keep(shown.clone());
        // The optimiser may leave the test above the join with the outer rows.
        if let Some(key) = self.pick(&shown, |ty| ty == Type::Int8).filter(|_| self.chance(0.3)) {
            let (outer, kind) = (self.table(1), if self.chance(0.5) { JoinKind::Left } else { JoinKind::Inner });
            let on = vec![call(Function::Equal, [outer.columns()[0].into(), key.into()])];
            ranked = if self.chance(0.6) { outer.join(kind, ranked, on) } else { ranked.join(kind, outer, on) };
        }
        ranked.filter(conditions)
    }

    fn least_match(&mut self, left: Plan) -> Plan {
        let (pairs, keys, theirs) = self.candidates(left);
        let fold = if self.chance(0.5) { Fold::Min } else { Fold::Max };
        let least = Aggregate::new(fold, self.pick(&theirs, |_| true).map_or(int(1), Expr::from), false).unwrap();
        pairs.aggregate(keys, vec![(self.fresh.column(least.ty), least)])
    }

    /// Perhaps by each of a few values, as for prefixes.
    fn search(&mut self, mut left: Plan) -> Plan {
        self.fan_outs -= 1;
        let right = self.small_side();
        if self.chance(0.7) || right.columns().first().is_none_or(|id| id.ty != Type::Int8) {
            return self.tested_join(left, JoinKind::Inner, right);
        }
        let (place, own) = (self.fresh.column(Type::Int8), self.whole(&left.columns(), false));
        left = left.series(place, Series::new(int(0), int(2), int(1)));
        let on = call(Function::Equal, [call(Function::Add, [own, place.into()]), right.columns()[0].into()]);
        left.join(JoinKind::Inner, right, vec![on])
    }

    fn existence_test(&mut self, left: Plan) -> Plan {
        let mut right = self.small_side();
        let theirs = right.columns();
        if self.chance(0.5) {
            let other = self.table(2);
            right = self.tested_join(right, JoinKind::Inner, other).keep(theirs);
        }
        let kind = *[JoinKind::Semi, JoinKind::Anti, JoinKind::Mark(self.fresh.column(Type::Bool))]
            .choose(&mut self.rng)
            .unwrap();
        self.tested_join(left, kind, right)
    }

    /// As a `WITH` query that is read twice: for a share of the total, or one after the other.
    fn with_copy(&mut self, plan: Plan) -> Plan {
        let copy = plan.renumbered(&mut self.fresh);
        let (ours, theirs) = (plan.columns(), copy.columns());
        if self.chance(0.3) && self.fan_outs > 0 {
            self.fan_outs -= 1;
            let (columns, test) =
                (ours.iter().map(|it| self.fresh.column(it.ty)).collect(), self.condition(&theirs, true));
            return Plan::Union { inputs: vec![plan, copy.filter(vec![test])], columns };
        }
        let key = ours
            .iter()
            .zip(&theirs)
            .filter(|(own, _)| !own.ty.has_synonyms())
            .choose(&mut self.rng)
            .filter(|_| self.chance(0.5));
        let total = Aggregate::new(Fold::Sum, self.number(&theirs, true), false).unwrap();
        let totals =
            copy.aggregate(Vec::from_iter(key.map(|(_, key)| *key)), vec![(self.fresh.column(total.ty), total)]);
        plan.join(JoinKind::Inner, totals, Vec::from_iter(key.map(|(a, b)| build::same((*a).into(), (*b).into()))))
    }

    /// Rows of a key, a depth and a balance. The key is carried along, or leads down a tree.
    fn recursion(&mut self, mut seed: Plan) -> Plan {
        self.fan_outs -= 1;
        let all = seed.columns();
        let first = [self.whole(&all, false), int(0), self.whole(&all, false)].map(|value| {
            let name = self.fresh.column(Type::Int8);
            seed = seed.take().extend(name, value);
            name
        });
        let previous = Source::Named("the last round".into());
        let [key, depth, balance] = [(); 3].map(|()| self.fresh.column(Type::Int8));
        let last = Plan::Scan { source: previous.clone(), columns: vec![(0, key), (1, depth), (2, balance)] };
        let (side, is_tree, is_distinct) = (self.table(1), self.chance(0.5), self.chance(0.3));
        let theirs = side.columns();
        let on = match is_tree {
            true => vec![call(Function::Equal, [key.into(), theirs[0].into()])],
            false => vec![call(Function::Equal, [call(Function::Add, [key.into(), depth.into()]), theirs[0].into()])],
        };
        let mut step = match self.rng.random_range(0..3) {
            0 => side.join(JoinKind::Inner, last, on),
            1 => last.join(JoinKind::Left, side, on),
            _ => last.join(JoinKind::Inner, side, on),
        };
        let depth_max = match self.rng.random_range(0..17) {
            // An edit may give all rows one key, so that each round multiplies them.
            depth if is_tree && !is_distinct => int(depth % 3),
            12.. => Expr::Parameter(1, Type::Int8),
            depth => int(depth),
        };
        step = step.filter(vec![call(Function::Less, [depth.into(), depth_max])]);
        // Under `UNION` rows may come round again, and then only that ends it.
        let deeper = if is_distinct && is_tree { depth.into() } else { call(Function::Add, [depth.into(), int(1)]) };
        let carried = call(Function::Least, [call(Function::Add, [balance.into(), theirs[6].into()]), int(20)]);
        let next = [if is_tree { theirs[2] } else { key }.into(), deeper, call(Function::Greatest, [carried, int(0)])];
        let next = next.map(|value| {
            let name = self.fresh.column(Type::Int8);
            step = step.take().extend(name, value);
            name
        });
        let (seed, step) = (seed.keep(first.into()), step.keep(next.into()));
        let mut rounds = Plan::recursion(seed, step, &previous, is_distinct, &mut self.fresh).unwrap();
        if let (Plan::Recursion { recursion, .. }, true) = (&mut rounds, self.chance(0.3)) {
            recursion.give_order(&[], recursion.step.clone(), &mut self.fresh);
        }
        rounds
    }

    /// Of all rows, so that a change to a few is taken out of it.
    fn extremes(&mut self, plan: Plan) -> Plan {
        let (columns, mut aggregates) = (plan.columns(), vec![]);
        for fold in [Fold::Min, Fold::Max, Fold::Sum] {
            let aggregate = Aggregate::new(fold, self.number(&columns, false), false).unwrap();
            aggregates.push((self.fresh.column(aggregate.ty), aggregate));
        }
        plan.aggregate(vec![], aggregates)
    }

    fn percentiles(&mut self, plan: Plan) -> Plan {
        let (columns, count) = (plain(&plan.columns()), self.rng.random_range(0..3));
        let Some(value) = self.pick(&columns, Type::is_number) else { return plan };
        let partition = columns.iter().copied().filter(|key| *key != value).choose_multiple(&mut self.rng, count);
        let calls = (0..self.rng.random_range(1..3)).map(|_| {
            let fraction = Expr::Literal(
                Value::Float([0.0, 0.3, 0.5, 0.9, 1.0_f64].choose(&mut self.rng).unwrap().to_bits()),
                Type::Float8,
            );
            let (set, ty) = *[(OrderedSet::PercentileDisc, value.ty), (OrderedSet::PercentileCont, Type::Float8)]
                .choose(&mut self.rng)
                .unwrap();
            (self.fresh.column(ty), WindowCall::new(WindowFunction::OrderedSet(set), vec![value.into(), fraction], ty))
        });
        let calls = calls.collect();
        plan.window(Window { partition, order: self.sort_keys(&[value], 1), tie_breakers: vec![], calls })
    }

    /// A window whose calls depend on the order of peers, or on the distance between keys.
    pub fn numbered(&mut self, plan: Plan) -> Plan {
        let (mut columns, count) = (plain(&plan.columns()), self.rng.random_range(0..3));
        columns.retain(|_| self.chance(0.7));
        let Some(key) = self.pick(&columns, |ty| ty == Type::Int8) else { return plan };
        let partition = columns.iter().copied().choose_multiple(&mut self.rng, count);
        let (value, tie_breakers) = (self.whole(&columns, false), self.sort_keys(&columns, columns.len()));
        let sum = Aggregate::new(Fold::Sum, value.clone(), false).unwrap();
        let (unit, start) = match self.rng.random_range(0..3) {
            0 => (FrameUnit::Rows, FrameBound::Unbounded),
            1 => (FrameUnit::Rows, FrameBound::Preceding(int(2))),
            _ => (FrameUnit::Range, FrameBound::Preceding(int(2))),
        };
        let frame = WindowFrame { unit, start, ..WindowFrame::default() };
        let calls = [
            WindowCall::new(WindowFunction::RowNumber, vec![], Type::Int8),
            WindowCall::new(WindowFunction::DenseRank, vec![], Type::Int8),
            WindowCall::new(WindowFunction::Lag, vec![value.clone(), int(1)], Type::Int8),
            WindowCall::new(WindowFunction::Lead, vec![value, int(2)], Type::Int8),
            WindowCall { frame, ..WindowCall::new(WindowFunction::Fold(Fold::Sum), vec![sum.argument], sum.ty) },
        ];
        let count = self.rng.random_range(1..3);
        let calls = calls.into_iter().choose_multiple(&mut self.rng, count);
        let calls = Vec::from_iter(calls.into_iter().map(|call| (self.fresh.column(call.ty), call)));
        columns.extend(calls.iter().map(|(column, _)| *column));
        let order = vec![SortKey { descending: self.chance(0.3), ..SortKey::ascending(key) }];
        plan.window(Window { partition, order, tie_breakers, calls }).keep(columns)
    }
}
