//! A recursion, as a chain of nodes: one for each round of its baseline.
//!
//! Each round is an ordinary pass over the round before. So a carried balance restarts at a customer's first changed month, and stops
//! where it is the baseline's again. In a tree, only what lies under a changed row is walked. Rounds that the baseline does not have,
//! or that are too many to keep, are the *rest*, which is a recursion that is run whole.
//!
//! ```text
//! seed ──step──→ round 1 ──step──→ round 2 ──step──→ round 3 (empty) ──→ the rest
//! ```

use algebra::{JoinKind, LAST_ROUND, Plan, Recursion, Source, build};
use exact::{Column, Expr, Function, Result, Type, Value};

use crate::node::{NodeId, source_of};
use crate::rule::Rule;
use crate::wire::{Stream, Wirer};

/// A year of days, and a few more. Under `UNION` each round is compared with all before it, so there are fewer.
const ROUNDS_MAX: usize = 400;
const DISTINCT_ROUNDS_MAX: usize = 16;
/// Beyond the first few, rounds are kept only while they have so many rows on average, since each has a fixed cost.
const FREE_ROUNDS: usize = 8;
const ROUND_ROWS_MIN: usize = 64;

/// A node, and which of its columns make up a round's or an input's rows.
type Side = (NodeId, Vec<Column>);

/// Whether the rounds can be made apart from each other.
pub fn has_rounds(recursion: &Recursion) -> bool {
    // Under `UNION` it would show which of two equal rows has come first.
    let has_twins = !recursion.keys.is_empty() || recursion.columns.iter().any(|column| column.ty.has_synonyms());
    recursion.goes_row_by_row() && !(recursion.is_distinct && has_twins)
}

impl Wirer<'_> {
    pub fn rounds(&mut self, inputs: &[Plan], recursion: &Recursion) -> Result<Stream> {
        let mut sides = vec![];
        for (input, columns) in inputs.iter().zip(&recursion.rows).skip(1) {
            sides.push((self.stored(input, &columns.iter().copied().collect())?, columns.clone()));
        }
        let rounds_max = self.shrink(if recursion.is_distinct { DISTINCT_ROUNDS_MAX } else { ROUNDS_MAX });
        let (mut next, mut rounds, mut rows) = (recursion.seed(inputs), vec![], 0);
        let last = loop {
            let new = self.unseen(next, &rounds, recursion);
            let columns = new.columns();
            let round = (self.stored(&new, &columns.iter().copied().collect())?, columns);
            self.nodes[round.0].rule = Some(Rule::Round);
            rows += self.nodes[round.0].rows();
            let are_small = rounds.len() >= FREE_ROUNDS && rows < rounds.len() * self.shrink(ROUND_ROWS_MIN);
            if self.nodes[round.0].rows() == 0 || are_small || rounds.len() > rounds_max {
                break round;
            }
            next = self.step(recursion, &round, &sides);
            rounds.push(round);
        };

        let inputs = Vec::from_iter([&last].into_iter().chain(&sides).map(|side| self.read(side)));
        let rest = Recursion { rows: inputs.iter().map(Plan::columns).collect(), ..recursion.clone() };
        let rest = Plan::Recursion { inputs, recursion: Box::new(rest) }.renumbered(&mut self.fresh);
        let rest = (self.whole(&rest)?, rest.columns());
        let (rest, mut all) = (self.read(&rest), Vec::from_iter(rounds.iter().map(|round| self.read(round))));
        all.push(if rounds.is_empty() { rest } else { self.unseen(rest, &rounds, recursion) });
        for (number, rows) in (0..).zip(&mut all).filter(|_| !recursion.keys.is_empty()) {
            // The rest counts its own rounds.
            let (mut columns, number) = (rows.columns(), Expr::Literal(Value::Int(number), Type::Int8));
            let value = match columns.split_off(recursion.stepped().len())[..] {
                [own] => Expr::call(Function::Add, vec![own.into(), number])?,
                _ => number,
            };
            columns.push(build::name(rows, value, &mut self.fresh));
            *rows = rows.take().keep(columns);
        }
        self.union(&all, &recursion.columns)
    }

    /// Under `UNION`, only the rows that none of these rounds has, once each.
    fn unseen(&mut self, rows: Plan, rounds: &[Side], recursion: &Recursion) -> Plan {
        if !recursion.is_distinct {
            return rows;
        }
        let columns = Vec::from_iter(recursion.columns.iter().map(|column| self.fresh.column(column.ty)));
        let without = |rows: Plan, round: &Side| {
            let seen = self.read(round);
            let same = columns.iter().zip(seen.columns()).map(|(new, old)| build::same((*new).into(), old.into()));
            let on = same.collect();
            rows.join(JoinKind::Anti, seen, on)
        };
        rounds.iter().fold(build::renamed(rows, &columns).aggregate(columns.clone(), vec![]), without)
    }

    /// The step over these nodes, with the last round on the left of its joins.
    fn step(&mut self, recursion: &Recursion, last: &Side, sides: &[Side]) -> Plan {
        let mut step = recursion.step.renumbered(&mut self.fresh);
        step.walk_mut(&mut |operator| {
            let columns = operator.columns();
            if let Plan::Join { left, right, .. } = operator
                && right.sources().contains(&LAST_ROUND)
            {
                std::mem::swap(left, right);
                *operator = operator.take().keep(columns);
            }
        });
        step.walk_mut(&mut |operator| {
            if let Plan::Scan { source: Source::Round(place), columns } = operator {
                let side = (*place as usize).checked_sub(1).map_or(last, |place| &sides[place]);
                *operator = self.scan_as(side, columns.iter().copied());
            }
        });
        step
    }

    /// Under new names.
    fn read(&mut self, side: &Side) -> Plan {
        let names = Vec::from_iter(side.1.iter().map(|column| self.fresh.column(column.ty)));
        self.scan_as(side, names.into_iter().enumerate())
    }

    fn scan_as(&self, (id, own): &Side, names: impl Iterator<Item = (usize, Column)>) -> Plan {
        let position = |place: usize| self.nodes[*id].columns.iter().position(|column| *column == own[place]);
        let columns = names.map(|(place, name)| (position(place).expect("the node has it"), name)).collect();
        Plan::Scan { source: source_of(*id), columns }
    }
}
