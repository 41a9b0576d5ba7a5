//! Bringing stored terms up to date with tables that have really changed.
//!
//! This is what a scenario's correction does, with two differences. The change is not made by a statement: it is the
//! rows that a source has gained and lost. And the outcome is stored, so it becomes the [`Change`] of a source for the
//! tables of terms that are defined over it. The rules between the two are the same.
//!
//! | The change in a table of terms | Its [`Update`] |
//! |---|---|
//! | only adds rows, or parts of an additive aggregate's groups | *extends* it by those |
//! | only gives variables other values | *relabels* their terms (`relabel`) |
//! | is in an aggregate's input | *corrects* the stored groups, as `aggregates` does |
//! | only adds rows under `ORDER BY … LIMIT` | *corrects* it by ranking them with the stored ones |
//! | lies in a few runs | *swaps* those for recomputed ones |
//! | is anything else | *recomputes* it |
//!
//! Several may apply. All give the same rows, so the caller chooses by what they would read.

use std::collections::BTreeMap;

use algebra::{Fresh, Plan, Source, Statistics, optimize, prune};
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Series, Type, Value};
use language::Declaration;

use super::aggregates::can_be_taken_back;
use super::bounds::{Listed, RangePassing, RowBounds, is_among, push_down};
use super::delta::Delta;
use super::relabel::Labels;
use super::{Corrector, is_unrepeatable};
use crate::build::{is_null, name, not};
use crate::classes::Classes;
use crate::clustering::Clustering;
use crate::registry::{Grouped, Registry};
use crate::sink::CostContext;
use crate::valuation::Valuation;

/// Runs are not worth finding if more than this share of them has changed.
const CHANGED_RUNS_SHARE_MAX: f64 = 0.75;
/// Each keyed operator over a change triples the plan below it. One with more operators than this is not worth running.
const OPERATORS_MAX: usize = 2000;

/// The change in a source, as a Z-set. `T` stands for some rows.
#[derive(Clone, Debug)]
pub struct Change<T> {
    /// All that it had.
    pub before: T,
    pub added: Option<T>,
    pub removed: Option<T>,
}

impl<T> Change<T> {
    /// The same change, with something else standing for each part.
    pub fn map<U>(&self, map: impl Fn(&T) -> U) -> Change<U> {
        let (added, removed) = (self.added.as_ref().map(&map), self.removed.as_ref().map(&map));
        Change { before: map(&self.before), added, removed }
    }
}

/// The changes in the sources that have any.
pub(super) type Changes = BTreeMap<Source, Change<Source>>;

/// One way to bring a table of terms up to date.
pub struct Update {
    pub kind: UpdateKind,
    /// The stored rows that go.
    pub replaced: Replaced,
    /// The rows that come, if there can be any. Where it reads the table itself, that is as it was stored.
    pub rows: Option<Plan>,
}

/// What an update does to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UpdateKind {
    Extended,
    Relabelled,
    Corrected,
    Swapped,
    Recomputed,
}

/// Some of the rows of a table of terms.
#[derive(Clone)]
pub enum Replaced {
    Nothing,
    Runs(Runs),
    All,
}

/// The rows of a table of terms that have one of some values in a column.
#[derive(Clone)]
pub struct Runs {
    pub position: usize,
    pub keys: Vec<Value>,
}

/// The keys of the runs that have changed, by one column of a table of terms.
pub struct ChangedKeys {
    pub position: usize,
    /// Gives each once.
    pub values: Plan,
    /// An estimate of those runs' share of the table.
    pub share: f64,
}

/// What the data must tell before terms can be relabelled.
pub struct Relabelling {
    source: Source,
    /// None of these may have a row.
    pub objections: Vec<Plan>,
    /// The position of the label that has the most values, and a plan for those that it had in the changed rows.
    pub position: usize,
    pub keys: Plan,
}

/// Plans for the tables of terms in one registry, which are to be taken in their order.
pub struct Refresh<'a> {
    /// Its statistics are true of the rows as they are stored. It also lists the stand-ins for changed terms.
    registry: Registry,
    baseline: Valuation<'a>,
    context: CostContext,
    changes: Changes,
    listed: Listed,
}

impl<'a> Refresh<'a> {
    /// Every source has to be [described](Refresh::describe) before a plan that reads it is asked for.
    pub fn new(registry: &Registry, declaration: &'a Declaration, context: CostContext) -> Refresh<'a> {
        let baseline = Valuation::baseline(declaration);
        Refresh { registry: registry.clone(), baseline, context, changes: Changes::new(), listed: Listed::new() }
    }

    /// Takes note of a source's rows as they are now.
    pub fn describe(&mut self, source: Source, statistics: Statistics) {
        self.registry.describe_stored(source, statistics);
    }

    /// Takes note of a source's change, and gives the sources by which plans will read its parts.
    pub fn note(&mut self, source: &Source, change: Change<Statistics>) -> Change<Source> {
        let mut stand_in = |role, statistics| self.registry.stand_in(source, role, statistics);
        let change = Change {
            before: stand_in("before", change.before),
            added: change.added.map(|added| stand_in("added", added)),
            removed: change.removed.map(|removed| stand_in("removed", removed)),
        };
        self.changes.insert(source.clone(), change.clone());
        change
    }

    /// Takes note of all the values that a part of a change has in a column.
    pub fn list(&mut self, part: Source, position: usize, values: Vec<Value>) {
        self.listed.insert((part, position), values);
    }

    /// Whether the plan reads a source that has changed.
    pub fn is_stale(&self, plan: &Plan) -> bool {
        plan.sources().iter().any(|source| self.changes.contains_key(source))
    }

    /// The plan for all rows of a table of terms.
    pub fn query(&self, id: u32) -> Result<Plan> {
        self.baseline.apply(self.registry.get(id).definition.clone()).map(prune)
    }

    /// The update that recomputes the whole table.
    pub fn afresh(&self, query: &Plan) -> Result<Update> {
        Ok(Update {
            kind: UpdateKind::Recomputed,
            replaced: Replaced::All,
            rows: Some(optimize(query.clone(), &self.registry.sources)?),
        })
    }

    /// How that table is laid out.
    pub fn clustering(&self, id: u32) -> Clustering {
        self.registry.get(id).clustering.clone()
    }

    /// The update that only adds rows, if the change allows one.
    pub fn addition(&self, query: &Plan) -> Result<Option<Update>> {
        let Some([added, removed]) = self.difference(query, &mut Fresh::after([query]))? else { return Ok(None) };
        let rows = union(added, &query.columns()).map(|rows| optimize(rows, &self.registry.sources)).transpose()?;
        Ok(removed.is_empty().then_some(Update { kind: UpdateKind::Extended, replaced: Replaced::Nothing, rows }))
    }

    /// What to ask of the data, if one source may only have given its rows other labels, and any others have gained rows.
    pub fn relabelling(&self, id: u32, query: &Plan) -> Result<Option<Relabelling>> {
        let mut shrunk = self.changes.iter().filter(|(source, change)| {
            change.removed.is_some() && query.sources().contains(source) && !is_unrepeatable(query)
        });
        let (Some((source, change)), None) = (shrunk.next(), shrunk.next()) else { return Ok(None) };
        let (Some(labels), Some(added), Some(removed)) = (Labels::of(query, source), &change.added, &change.removed)
        else {
            return Ok(None);
        };
        let distinct = |(place, _): &(&usize, &usize)| self.registry.statistics(id).columns[**place].distinct;
        let (place, at) = labels.passed.iter().max_by_key(distinct).expect("it has a label");
        let (rows, row) = labels.scan(removed, &[*at].into(), &mut Fresh::default());
        let objections = labels.objections(change, added, removed)?.into_iter();
        let objections = objections.filter_map(|plan| self.narrowed(plan).transpose()).collect::<Result<_>>()?;
        let keys = rows.aggregate(vec![row[at]], vec![]);
        Ok(Some(Relabelling { source: source.clone(), objections, position: *place, keys }))
    }

    /// The update that relabels these runs, which have the keys that were asked for, if nothing was objected.
    pub fn relabelled(&self, id: u32, query: &Plan, asked: &Relabelling, runs: Runs) -> Result<Option<Update>> {
        let mut others = self.changes.clone();
        let Some(Change { added: Some(added), removed: Some(removed), .. }) = others.remove(&asked.source) else {
            unreachable!("both parts were asked about")
        };
        let mut fresh = Fresh::after([query]);
        let difference = self.difference_by(&others, query, &mut fresh)?;
        let Some([gained, _]) = difference.filter(|[_, lost]| lost.is_empty()) else { return Ok(None) };
        let [within, _] = self.stored(id, query, &runs);
        let labels = Labels::of(query, &asked.source).expect("they were asked about");
        let relabelled = labels.relabelled(within, &added, &removed, &mut fresh);
        let rows = union([vec![relabelled], gained].concat(), &query.columns());
        Ok(Some(Update { kind: UpdateKind::Relabelled, replaced: Replaced::Runs(runs), rows }))
    }

    /// If the table is the first rows of a ranking which has only gained rows: the update that ranks those with its own.
    pub fn reranked(&self, id: u32, query: &Plan) -> Result<Option<Update>> {
        let top = if let Plan::Keep { input, .. } = query { input } else { query };
        let Plan::Limit { input, offset, count } = top else { return Ok(None) };
        let (Plan::Sort { input: rows, keys }, Some(Value::Null)) = (&**input, offset.literal()) else {
            return Ok(None);
        };
        let columns = query.columns();
        if !keys.iter().all(|key| columns.contains(&key.column)) {
            return Ok(None);
        }
        let rows = (**rows).clone().keep(columns.clone());
        let Some([added, removed]) = self.difference(&rows, &mut Fresh::after([query]))? else { return Ok(None) };
        if added.is_empty() && removed.is_empty() {
            return Ok(Some(Update { kind: UpdateKind::Extended, replaced: Replaced::Nothing, rows: None }));
        }
        let all = union([vec![scan(id, query)], added].concat(), &columns).expect("one part is stored");
        let sorted = Box::new(Plan::Sort { input: Box::new(all), keys: keys.clone() });
        let rows = Some(Plan::Limit { input: sorted, offset: offset.clone(), count: count.clone() });
        Ok(removed.is_empty().then_some(Update { kind: UpdateKind::Corrected, replaced: Replaced::All, rows }))
    }

    /// Each key by which few of the table's runs have changed.
    pub fn changed_keys(&self, query: &Plan) -> Result<Vec<ChangedKeys>> {
        let mut corrector = self.corrector(Fresh::after([query]));
        let mut found = vec![];
        for (position, key) in query.columns().into_iter().enumerate() {
            let Some((_, changed)) = corrector.fewest_changed_runs(query, &[key])? else { continue };
            let values = changed.values(key.ty, &mut corrector.fresh);
            if changed.share * self.context.leniency() <= CHANGED_RUNS_SHARE_MAX && !is_too_large(&values) {
                let none = Plan::Values { columns: values.columns(), rows: vec![] };
                let values = self.narrowed(values.clone().aggregate(values.columns(), vec![]))?.unwrap_or(none);
                found.push(ChangedKeys { position, values, share: changed.share });
            }
        }
        Ok(found)
    }

    /// The update that recomputes these runs, among which are all that have changed.
    pub fn recomputed(&self, query: &Plan, runs: &Runs) -> Result<Update> {
        let mut rows = query.clone();
        push_down(&mut rows, query.columns()[runs.position], &|value| Ok(vec![runs.hold(value)]))?;
        Ok(Update { kind: UpdateKind::Swapped, replaced: Replaced::Runs(runs.clone()), rows: self.narrowed(rows)? })
    }

    /// If the table is an aggregate: the update that merges the change in its input into its stored groups. Only those in
    /// `runs` are read, if it is given.
    pub fn corrected(&self, id: u32, query: &Plan, runs: Option<&Runs>) -> Result<Option<Update>> {
        let Some(grouped) = Grouped::of(query) else { return Ok(None) };
        let Grouped { input, keys, aggregates, .. } = &grouped;
        let mut fresh = Fresh::after([query]);
        let Some([added, removed]) = self.difference(input, &mut fresh)? else { return Ok(None) };
        let takes_back = !removed.is_empty();
        if takes_back && !can_be_taken_back(aggregates, input, &self.registry) {
            return Ok(None);
        }
        let mut corrector = self.corrector(fresh);
        let runs = runs.filter(|runs| keys.contains(&query.columns()[runs.position]));
        let columns = Vec::from_iter(keys.iter().copied().chain(aggregates.iter().map(|(column, _)| *column)));
        let stored = scan(id, query).filter(Vec::from_iter(runs.map(|runs| runs.hold(query.columns()[runs.position]))));

        let mut parts = vec![(stored.keep(columns.clone()), true)];
        for (change, adds) in [(added, true), (removed, false)] {
            for rows in change {
                let additive = !keys.is_empty();
                let own = |(column, it): &(Column, Aggregate)| (corrector.fresh.column(column.ty), it.clone());
                let aggregates = aggregates.iter().map(own).collect();
                let sums = Plan::Aggregate { input: Box::new(rows), keys: keys.clone(), aggregates, additive };
                parts.push((optimize(sums, &self.registry.sources)?, adds));
            }
        }
        let rows = if takes_back {
            let mut signed = vec![];
            for (part, adds) in parts {
                let (mut part, is_now) = (part.renumbered(&mut corrector.fresh), corrector.fresh.column(Type::Bool));
                let mut own = part.columns();
                own.insert(keys.len(), is_now);
                part = part.extend(is_now, adds.into()).keep(own);
                signed.push(corrector.signed(part, aggregates)?);
            }
            let presence = self.presence(&grouped, &corrector);
            corrector.total(signed, input, keys, aggregates, presence)?.keep(query.columns())
        } else {
            let all = union(parts.into_iter().map(|(part, _)| part).collect(), &columns).expect("one part is stored");
            let mut fresh = Fresh::after([&all]);
            grouped.merged(all, false, &mut fresh)
        };
        Ok(Some(Update {
            kind: UpdateKind::Corrected,
            replaced: runs.cloned().map_or(Replaced::All, Replaced::Runs),
            rows: Some(rows),
        }))
    }

    /// The stored rows in these runs, and the others.
    pub fn stored(&self, id: u32, query: &Plan, runs: &Runs) -> [Plan; 2] {
        let key = query.columns()[runs.position];
        [runs.hold(key), runs.lack(key)].map(|condition| scan(id, query).filter(vec![condition]))
    }

    /// The stored rows with like terms added up, and whether there can be any such.
    pub fn compacted(&self, id: u32, query: &Plan) -> (Plan, bool) {
        match Grouped::of(query).filter(|grouped| grouped.additive) {
            Some(grouped) => (grouped.merged(scan(id, query), true, &mut Fresh::after([query])), true),
            None => (scan(id, query), false),
        }
    }

    fn corrector(&self, fresh: Fresh) -> Corrector<'_> {
        Corrector {
            rankings: &[],
            registry: &self.registry,
            valuation: &self.baseline,
            few: Classes::new(),
            changes: &self.changes,
            context: self.context,
            fresh,
            cost_terms: 0.0,
            has_spared: false,
        }
    }

    /// Plans with the plan's columns for the rows that it has gained, and for those that it has lost.
    fn difference(&self, plan: &Plan, fresh: &mut Fresh) -> Result<Option<[Vec<Plan>; 2]>> {
        self.difference_by(&self.changes, plan, fresh)
    }

    /// The same for only these changes, with all other sources as they are now.
    fn difference_by(&self, changes: &Changes, plan: &Plan, fresh: &mut Fresh) -> Result<Option<[Vec<Plan>; 2]>> {
        let is_now = fresh.column(Type::Bool);
        let mut corrector = Corrector { changes, ..self.corrector(fresh.clone()) };
        let Some(parts) = corrector.delta(plan, is_now)?.filter(|_| !is_unrepeatable(plan)) else { return Ok(None) };
        let [mut added, mut removed] = [vec![], vec![]];
        for Delta { mut rows, adds, .. } in parts {
            let Some(adds) = adds.filter(|_| !is_too_large(&rows)) else { return Ok(None) };
            rows.walk_mut(&mut |node| {
                if let Plan::Aggregate { keys, .. } = node {
                    keys.retain(|key| *key != is_now);
                } else if let Plan::Keep { columns, .. } = node {
                    columns.retain(|column| *column != is_now);
                }
            });
            if adds { &mut added } else { &mut removed }.extend(self.narrowed(rows.keep(plan.columns()))?);
        }
        // The optimiser has numbered columns of its own, and the caller may have more than the plan does.
        *fresh = Fresh::after(added.iter().chain(&removed)).max(corrector.fresh);
        Ok(Some([added, removed]))
    }

    /// The plan, made to skip what its changes cannot meet. None if it surely has no rows.
    fn narrowed(&self, mut plan: Plan) -> Result<Option<Plan>> {
        let sources = &self.registry.sources;
        let parts = Vec::from_iter(self.changes.values().flat_map(|change| change.added.iter().chain(&change.removed)));
        let reads_a_change = |side: &Plan| side.sources().iter().any(|source| parts.contains(&source));
        // Joins with a change are ordered first, so that its range reaches the table that it is joined to.
        plan = optimize(plan, sources)?;
        RangePassing { sources, listed: &self.listed, is_narrow: &reads_a_change }.apply(&mut plan)?;
        let plan = optimize(plan, sources)?;
        Ok(RowBounds::of(&plan, sources).map(|_| plan))
    }

    /// The column of an aggregate that is zero exactly in the groups that have lost all their rows.
    fn presence(&self, grouped: &Grouped, corrector: &Corrector) -> Option<Column> {
        let versions = [grouped.input.clone(), corrector.as_before(grouped.input)];
        let versions = Vec::from_iter(versions.iter().filter_map(|rows| RowBounds::of(rows, &self.registry.sources)));
        let counts_rows = |aggregate: &Aggregate| {
            versions.iter().map(|known| known.expr(&aggregate.argument)).all(|bounds| {
                let is_positive = || bounds.range.is_some_and(|(least, _)| least.compare(&Value::Int(0)).is_gt());
                !bounds.nullable && (aggregate.fold == Fold::Count || (aggregate.fold == Fold::Sum && is_positive()))
            })
        };
        let found = grouped.aggregates.iter().find(|(_, aggregate)| counts_rows(aggregate));
        found.map(|(column, _)| *column).filter(|_| !grouped.keys.is_empty())
    }
}

impl Runs {
    /// True of the keys of these runs.
    fn hold(&self, key: impl Into<Expr>) -> Expr {
        is_among(key.into(), &self.keys)
    }

    /// True of all other keys. A list's test of NULL is neither true nor false.
    fn lack(&self, key: Column) -> Expr {
        let lacks_null = !self.keys.contains(&Value::Null);
        Expr::any([not(self.hold(key))].into_iter().chain(lacks_null.then(|| is_null(key.into()))))
    }
}

/// A change without the rows that it both adds and removes, as when a file is rewritten for the sake of one of its rows.
///
/// The first plan reads the two sources, which have these types, and has a last column for how often a row is gained. The
/// others read its rows from `net`, and give those gained and those lost. Only the columns that are `read` have values.
pub fn consolidated(parts: [Source; 2], net: Source, types: &[Type], read: &[usize]) -> Result<(Plan, [Plan; 2])> {
    let mut fresh = Fresh::default();
    let mut columns = || Vec::from_iter(read.iter().map(|position| (*position, fresh.column(types[*position]))));
    let (scanned, keys) = ([columns(), columns()], Vec::from_iter(columns().into_iter().map(|(_, column)| column)));
    let signed = |((source, columns), sign)| {
        Plan::Scan { source, columns }.extend(fresh.column(Type::Int4), Expr::integer(sign))
    };
    let inputs = parts.into_iter().zip(scanned).zip([1, -1]).map(signed).collect();
    let (sign, count) = (fresh.column(Type::Int4), fresh.column(Type::Int8));
    let both = Plan::Union { inputs, columns: [&keys[..], &[sign]].concat() };
    let counted = both.aggregate(keys.clone(), vec![(count, Aggregate::new(Fold::Sum, sign.into(), false)?)]);
    let big = |value| Expr::Literal(Value::Int(value), Type::Int8);
    let counted = counted.filter(vec![Expr::call(Function::NotEqual, vec![count.into(), big(0)])?]);

    let side = |sign: i64| {
        let mut fresh = fresh.clone();
        let scan = Plan::Scan { source: net.clone(), columns: counted.columns().into_iter().enumerate().collect() };
        let copies = Series { start: big(sign), stop: count.into(), step: big(sign) };
        let mut rows = scan.series(fresh.column(Type::Int8), copies);
        let column = |(position, ty): (usize, &Type)| match read.iter().position(|own| *own == position) {
            Some(place) => keys[place],
            None => name(&mut rows, Expr::null(*ty), &mut fresh),
        };
        let columns = types.iter().enumerate().map(column).collect();
        rows.keep(columns)
    };
    let sides = [1, -1].map(side);
    Ok((counted, sides))
}

/// The stored rows of a table of terms, under the columns of its query.
fn scan(id: u32, query: &Plan) -> Plan {
    Plan::Scan { source: Source::Terms(id), columns: query.columns().into_iter().enumerate().collect() }
}

/// All rows of parts that have these columns, and may define the same ones.
fn union(mut parts: Vec<Plan>, columns: &[Column]) -> Option<Plan> {
    if parts.len() < 2 {
        return parts.pop();
    }
    let mut fresh = Fresh::after(&parts);
    let inputs = parts.iter().map(|part| part.renumbered(&mut fresh)).collect();
    Some(Plan::Union { inputs, columns: columns.to_vec() })
}

fn is_too_large(plan: &Plan) -> bool {
    let mut operators = 0;
    plan.walk(&mut |_| operators += 1);
    operators > OPERATORS_MAX
}
