//! Wiring a join, so that a scenario looks up as little as it can.
//!
//! | Where | What is kept |
//! |---|---|
//! | each row of the source has one partner at most | a [`Link`] |
//! | each row of a larger right side has one | the same, with that side as the source |
//! | only the rows that earlier steps make of the source have one | those rows as a node, and a link |
//! | a large right side has several partners for a row, or a *search* finds few among many candidates | the pairs, as a node |
//! | the keys come of a series, as the prefixes of a number do | the pairs with the rows before it, and [`RowsByKey`] |
//! | a small right side has several, as the tiers of a price | nothing: the executor takes them side by side |
//!
//! The pairs hold only both sides' numbers. So they are looked for again only for the rows whose conditions have changed.

use std::cell::RefCell;
use std::mem::discriminant;
use std::sync::Arc;

use algebra::{JoinKey, JoinKind, Plan, join_keys, with_parameters};
use exact::{Code, Column, Columns, Expr, Function, Result, Type, Vector, lanes};
use keys::index::Index;
use keys::ranks::ABSENT;
use term_executor::factored::Table;

use crate::by_key::RowsByKey;
use crate::link::Link;
use crate::node::{Kind, NodeId, scan, source_of};
use crate::partners::renamed;
use crate::pass::{Pass, Probe, Step};
use crate::rule::Rule;
use crate::scene::{Scene, View};
use crate::values::{index_bytes, look_up};
use crate::wire::{COPIED_TERMS_MAX, Stream, Wirer};

/// A smaller side is soon joined to a dimension, so it is not linked to rows that have their keys in one.
const LINKED_ROWS_MIN: usize = 1 << 10;
/// A join is a search if its keys leave more candidates, and its other conditions no more than one in so many of them.
const CANDIDATES_MAX: usize = 16;
const CANDIDATES_A_PAIR_MIN: usize = 4;
/// The sides change places only if the right has so many times the rows of the left.
const TURNED_TIMES_MIN: usize = 2;
/// Any other join keeps no more pairs than so many for each row of its larger side.
const PAIRS_A_ROW_MAX: usize = 2;
/// Likewise for each row before a series.
const PAIRS_A_SERIES_MAX: usize = 16;

/// An index of a node that is no copy, by these keys, each with whether NULL matches NULL.
pub struct KnownIndex {
    pub node: NodeId,
    keys: Vec<(Expr, bool)>,
    index: Arc<Index>,
}

fn plain(operator: Plan) -> Step {
    Step { operator, probe: None }
}

/// The same rows as far as these columns go, each of which may come less often.
fn as_a_set(plan: &Plan, wanted: &Columns) -> Plan {
    let (mut own, read) = (plan.clone(), wanted | &plan.reads());
    match &mut own {
        Plan::Keep { input, .. } => return as_a_set(input, wanted),
        Plan::Extend { input, .. } | Plan::Filter { input, .. } => **input = as_a_set(input, &read),
        Plan::Join { kind: kind @ JoinKind::Inner, left, right, on } => {
            **left = as_a_set(left, &read);
            if right.columns().iter().all(|column| !wanted.contains(column)) && !on.iter().any(Expr::can_fail) {
                *kind = JoinKind::Semi;
            }
        }
        _ => {}
    }
    own
}

/// The rows before a stream's first series, and the steps from there on, if those join nothing and make no `wanted` column.
fn before_series<'s>(stream: &'s Stream, wanted: &Columns) -> Option<(Stream, &'s [Step])> {
    let [Pass { from, steps }] = &stream.passes[..] else { return None };
    let (before, later) = steps.split_at(steps.iter().position(Step::fans_out)?);
    let mut plan = &stream.plan;
    for step in later.iter().rev() {
        let is_own = step.probe.is_none() && discriminant(plan) == discriminant(&step.operator);
        (is_own && step.defines().iter().all(|column| !wanted.contains(column))).then_some(())?;
        plan = plan.each_input().next()?;
    }
    let passes = vec![Pass { from: *from, steps: before.to_vec() }];
    Some((Stream { plan: plan.clone(), passes, within: None }, later))
}

/// Whether the operators that make its rows one by one may make several of one.
fn may_repeat_rows(plan: &Plan) -> bool {
    match plan {
        Plan::Keep { input, .. }
        | Plan::Extend { input, .. }
        | Plan::Filter { input, .. }
        | Plan::Vary { input, .. } => may_repeat_rows(input),
        Plan::Join { kind, left, .. } => !kind.is_existence_test() || may_repeat_rows(left),
        _ => matches!(plan, Plan::Series { .. }),
    }
}

impl Wirer<'_> {
    pub fn join(
        &mut self,
        kind: JoinKind,
        (left, right): (&Plan, &Plan),
        on: &[Expr],
        read: &Columns,
    ) -> Result<Stream> {
        let stream = self.stream(left, read)?;
        let tested = &on.iter().flat_map(Expr::columns).collect::<Columns>() & &right.columns().into_iter().collect();
        if !kind.is_existence_test() || tested.is_empty() || !may_repeat_rows(right) {
            let right = self.stored(right, read)?;
            return self.probe(stream, kind, right, on);
        }
        // A test of existence changes only if a value comes or goes altogether.
        let values = as_a_set(right, &tested).aggregate(Vec::from_iter(tested.iter().copied()), vec![]);
        let right = self.stored(&values, &tested)?;
        self.nodes[right].rule = Some(Rule::DistinctPartners);
        self.probe(stream, kind, right, on)
    }

    /// An inner join, and the `conditions` of the filters just above it.
    pub fn inner_join(
        &mut self,
        (left, right): (&Plan, &Plan),
        on: &[Expr],
        conditions: &[Expr],
        wanted: &Columns,
    ) -> Result<Stream> {
        let read: &Columns = &on.iter().chain(conditions).flat_map(Expr::columns).chain(wanted.clone()).collect();
        let (mut stream, mut columns, right) = self.sides([left, right], on, read)?;
        let probed = |wirer: &mut Wirer, stream: Stream, on: &[Expr]| {
            let stream = wirer.probe(stream, JoinKind::Inner, right, on)?;
            Ok(if conditions.is_empty() {
                stream
            } else {
                stream.then(plain(Plan::unit().filter(conditions.to_vec())))
            })
        };
        let (keys, rest) = join_keys(on, &columns);
        let (index, partners) = (self.index(right, &keys)?.0, self.nodes[right].rows());
        let next_rows = (0..partners as u32).filter(|row| index.rows_from(*row).nth(1).is_some()).count();
        let candidates = partners / (partners - next_rows).max(1);
        let own: Columns = self.nodes[right].columns.iter().copied().collect();
        let has_tests = rest.iter().chain(conditions).any(|test| !test.columns().is_disjoint(&own));
        let rows = self.source_rows(&stream);
        let is_search = has_tests && candidates > self.shrink(CANDIDATES_MAX);
        let is_large = !keys.is_empty() && partners >= self.shrink(LINKED_ROWS_MIN);
        if !(is_search || is_large) || rows > COPIED_TERMS_MAX || stream.within.is_some() {
            return probed(self, stream, on);
        }

        // A series' rows are several times its source's, and mostly have no partner, so they are not worth keeping.
        if let Some((before, later)) = before_series(&stream, wanted) {
            let (count, columns) = (self.nodes.len(), before.plan.columns());
            let read = later.iter().fold(read.clone(), |read, step| &read | &step.operator.reads());
            let left = match self.kept(before, &columns, &read) {
                Err(error) if error.code == Code::OUT_OF_MEMORY => {
                    self.forget(count);
                    return probed(self, stream, on);
                }
                left => left?,
            };
            let found = probed(self, later.iter().cloned().fold(self.numbered(left), Stream::then), on)?;
            let pairs_max = rows.max(partners) * PAIRS_A_SERIES_MAX;
            return Ok(self.pairs(found.clone(), [left, right], pairs_max)?.unwrap_or(found));
        }

        let (count, mut on, fans_out) = (self.nodes.len(), on.to_vec(), stream.fans_out());
        let pairs_max = match is_search {
            true => rows * candidates / self.shrink(CANDIDATES_A_PAIR_MIN),
            false => rows.max(partners) * PAIRS_A_ROW_MAX,
        };
        let unkept = match is_search {
            true => None,
            false => Some(probed(self, stream.clone(), &on)?),
        };
        if let Some(unkept) = &unkept {
            let is_linked = |pass: &Pass| {
                let probe = pass.steps.iter().rev().find_map(|step| step.probe.as_ref());
                self.nodes[pass.from].rows() == 0 || probe.is_some_and(|probe| probe.link.is_some())
            };
            let are_many = !has_tests && rows * candidates > pairs_max;
            if unkept.passes.iter().all(is_linked) || are_many || (index.is_unique() && !fans_out) {
                return Ok(unkept.clone());
            }
        }
        // Its keys are kept with the left side, so that a new right row need not have them computed.
        let mut read = read.clone();
        for JoinKey { left: key, .. } in keys.iter().filter(|key| !key.left.args().is_empty()) {
            let name = self.fresh.column(key.ty());
            let is_named = |it: &&mut Expr| !rest.contains(it) && it.args().contains(key);
            if let Some(condition) = on.iter_mut().find(is_named) {
                *condition = algebra::build::substituted(condition, key, &name.into());
                stream = stream.then(plain(Plan::unit().extend(name, key.clone())));
                columns.push(name);
                read.insert(name);
            }
        }
        let left = match (self.kept(stream, &columns, &read), &unkept) {
            (Ok(left), _) if unkept.is_none() || self.nodes[left].rows() <= COPIED_TERMS_MAX => left,
            (Err(error), _) if error.code != Code::OUT_OF_MEMORY || unkept.is_none() => return Err(error),
            _ => {
                self.forget(count);
                return Ok(unkept.expect("it is no search"));
            }
        };
        let found = probed(self, self.numbered(left), &on)?;
        if !is_search && found.passes[0].steps[0].probe.as_ref().is_some_and(|probe| probe.link.is_some()) {
            return Ok(found);
        }
        Ok(self
            .pairs(found.clone(), [left, right], pairs_max * self.nodes[left].rows().div_ceil(rows.max(1)))?
            .unwrap_or(found))
    }

    /// The side of an inner join that is streamed, its columns, and the other. That is the left one, if the right has more rows and each of
    /// those one partner.
    fn sides(
        &mut self,
        [left, right]: [&Plan; 2],
        on: &[Expr],
        read: &Columns,
    ) -> Result<(Stream, Vec<Column>, NodeId)> {
        let (mut own, other) = (self.stream(left, read)?, self.stream(right, read)?);
        let keys = join_keys(on, &right.columns()).0;
        let is_smaller = self.source_rows(&own) * TURNED_TIMES_MIN <= self.source_rows(&other);
        if is_smaller && !keys.is_empty() && own.within.is_none() && !own.fans_out() {
            let id = self.kept(own, &left.columns(), read)?;
            if self.index(id, &keys)?.0.is_unique() {
                self.nodes[id].rule.get_or_insert(Rule::Turned);
                return Ok((other, right.columns(), id));
            }
            own = self.stream_of(id);
        }
        Ok((own, left.columns(), self.kept(other, &right.columns(), read)?))
    }

    fn source_rows(&self, stream: &Stream) -> usize {
        stream.passes.iter().map(|pass| self.nodes[pass.from].rows()).sum()
    }

    /// The rows of a join between these two nodes, by way of a node of their pairs. None if those are more than so many.
    fn pairs(&mut self, mut found: Stream, sides: [NodeId; 2], pairs_max: usize) -> Result<Option<Stream>> {
        let (count, ends) = (self.nodes.len(), sides.map(|id| (id, self.fresh.column(Type::Int8))));
        for (id, name) in ends {
            found = found.then(plain(Plan::unit().extend(name, self.nodes[id].number.into())));
        }
        let names = ends.map(|(_, name)| name);
        match self.kept(found, &names, &names.into()) {
            Ok(pairs) if self.nodes[pairs].rows() <= pairs_max => {
                // In the place of its rows, its plan would scan both sides beside the joins that follow, under the same names.
                self.nodes[pairs].is_referred_to = true;
                self.nodes[pairs].rule = Some(Rule::Pairs);
                let mut stream = self.numbered(pairs);
                for (id, name) in ends {
                    self.nodes[id].is_referred_to = true;
                    let on = Expr::call(Function::Equal, vec![name.into(), self.nodes[id].number.into()])?;
                    stream = self.probe(stream, JoinKind::Inner, id, &[on])?;
                }
                Ok(Some(stream))
            }
            Err(error) if error.code != Code::OUT_OF_MEMORY => Err(error),
            _ => {
                self.forget(count);
                Ok(None)
            }
        }
    }

    /// A node's rows, with their numbers.
    fn numbered(&self, id: NodeId) -> Stream {
        let node = &self.nodes[id];
        let plan = scan(source_of(id), node.columns.iter().copied().chain([node.number]));
        Stream { plan, passes: vec![Pass { from: id, steps: vec![] }], within: None }
    }

    /// Also tells whether it is one that a copy shares with others.
    pub fn index(&mut self, mut id: NodeId, keys: &[JoinKey]) -> Result<(Arc<Index>, bool)> {
        let key = |key: &JoinKey| Ok((with_parameters(&key.right, &self.baseline.parameters)?, key.nulls_equal));
        let (mut keys, own) = (keys.iter().map(key).collect::<Result<Vec<_>>>()?, id);
        while let Kind::Copy(names) = &self.nodes[id].kind {
            let (copy, input) = (&self.nodes[id], self.nodes[id].inputs[0]);
            let names = names.iter().map(|(old, new)| (*new, *old)).chain([(copy.number, self.nodes[input].number)]);
            let names = Vec::from_iter(names);
            keys.iter_mut().for_each(|(key, _)| *key = renamed(key, &names));
            id = input;
        }
        if let Some(known) = self.indexes.iter().find(|known| known.node == id && known.keys == keys) {
            // A copy that has just asked for it is the first.
            let is_shared = id != own && Arc::strong_count(&known.index) > 2;
            return Ok((known.index.clone(), is_shared));
        }
        let node = &self.nodes[id];
        let vector = |column| match column == node.number {
            true => node.parts[0].numbers.read(0, node.rows()),
            false => node.base().vector(column),
        };
        let values = |(key, nulls_equal): &(Expr, bool)| Ok((key.evaluate(node.rows(), &vector)?, *nulls_equal));
        let index = Arc::new(Index::new(node.rows(), &keys.iter().map(values).collect::<Result<Vec<_>>>()?));
        self.indexes.push(KnownIndex { node: id, keys, index: index.clone() });
        Ok((index, false))
    }

    pub fn probe(&mut self, mut stream: Stream, kind: JoinKind, right: NodeId, on: &[Expr]) -> Result<Stream> {
        let (keys, rest) = join_keys(on, &stream.plan.columns());
        let ((index, is_shared), right_rows) = (self.index(right, &keys)?, self.nodes[right].rows());
        let left_keys = Vec::from_iter(keys.iter().map(|key| key.left.clone()));
        let takes_first = self.nodes[right].first_match.is_some();
        let (is_unique, mut index_bytes) =
            (index.is_unique(), if is_shared { 0 } else { index_bytes(right_rows, keys.len()) });
        let probe = Probe {
            kind,
            right,
            keys,
            rest,
            index,
            index_bytes,
            is_unique,
            takes_first,
            link: None,
            lonely: None,
            by_key: None,
        };
        let scanned = self.numbered(right).plan;
        for pass in &mut stream.passes {
            let is_in_dimension = |table: &Table| {
                let read = pass.source_of(left_keys.iter().flat_map(Expr::columns).collect(), &self.nodes[pass.from]);
                table.dimensions.iter().any(|dimension| dimension.table.has_all(&read))
            };
            let is_soon_joined = right_rows < self.shrink(LINKED_ROWS_MIN)
                && self.nodes[pass.from].table.as_ref().is_none_or(is_in_dimension);
            let mut own = Probe { index_bytes: std::mem::take(&mut index_bytes), ..probe.clone() };
            if right_rows > 0 && (takes_first || !(left_keys.is_empty() || is_soon_joined)) {
                self.at_baseline(|scene| own.link(pass, (&scanned, on), scene))?;
            }
            if own.link.is_none() && pass.steps.iter().any(|step| matches!(step.operator, Plan::Series { .. })) {
                own.by_key = self.at_baseline(|scene| RowsByKey::build(pass, &own.keys, scene))?.map(Arc::new);
            }
            pass.steps.push(Step { operator: Plan::unit().join(kind, scanned.clone(), on.to_vec()), probe: Some(own) });
        }
        Ok(Stream { plan: stream.plan.join(kind, scanned, on.to_vec()), ..stream })
    }
}

impl Probe {
    /// Gives it a link, if each row of the source of the pass that it is to follow has one partner at most.
    fn link(&mut self, pass: &Pass, join: (&Plan, &[Expr]), scene: &mut Scene) -> Result<()> {
        let decides_by_keys = self.rest.is_empty() || matches!(self.kind, JoinKind::Inner | JoinKind::Semi);
        let (has_all_tested, lonely) = (self.takes_first || !(self.is_unique && decides_by_keys), RefCell::new(vec![]));
        let find = |table: &Table, names: &[Column]| {
            let (found, columns) = (look_up(&self.index, table, names), names.iter().copied().collect());
            let rows = lanes::set_places(&lanes::test(&found, |row| row == ABSENT));
            if !rows.is_empty() {
                let keys = table.project(&columns).take(&rows).classes(&columns).keys;
                lonely.borrow_mut().push(Vec::from_iter(names.iter().map(|name| keys.vector(*name))));
            }
            found
        };
        let left_keys = Vec::from_iter(self.keys.iter().map(|key| key.left.clone()));
        let partners = match has_all_tested {
            true => pass.match_rows(self, join, scene)?,
            false => pass.number_rows((pass.steps.len(), &left_keys), find, scene)?,
        };
        let Some(partners) = partners else { return Ok(()) };
        let (from, right_rows, lonely) = (&scene.nodes[pass.from], scene.nodes[self.right].rows(), lonely.into_inner());
        self.link = Some(Link { has_all_tested, ..Link::new(&partners, from, right_rows, scene) });
        if !has_all_tested {
            let column = |(at, key): (usize, &JoinKey)| {
                (
                    Vector::concat(&Vec::from_iter(lonely.iter().map(|part| part[at].clone())), key.left.ty()),
                    key.nulls_equal,
                )
            };
            let keys = Vec::from_iter(self.keys.iter().enumerate().map(column));
            self.index_bytes += index_bytes(keys[0].0.len, keys.len());
            self.lonely = Some(Arc::new(Index::new(keys[0].0.len, &keys)));
        }
        Ok(())
    }

    /// Whether the right side has a new row with keys that a row of the source may have had at the baseline.
    pub fn has_new_candidates(&self, scene: &Scene) -> bool {
        let rows = scene.change(self.right).map_or(0, |change| change.tail.rows);
        let is_known = self.lonely.is_some() || self.link.as_ref().is_some_and(|link| link.is_total);
        if rows == 0 || !is_known {
            return rows > 0;
        }
        let tail = scene.tail(self.right, &self.keys.iter().flat_map(|key| key.right.columns()).collect());
        let values = |key: &JoinKey| {
            with_parameters(&key.right, &scene.edits(View::After).parameters)?
                .evaluate(rows, &|column| tail.vector(column))
        };
        let Ok(keys) = self.keys.iter().map(values).collect::<Result<Vec<_>>>() else { return true };
        self.lonely.iter().chain([&self.index]).any(|index| index.firsts(rows, &keys).iter().any(|row| *row != ABSENT))
    }
}
