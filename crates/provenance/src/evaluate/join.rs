//! Joins, where a few changed rows pick their partners among many.
//!
//! A side whose change is cheap to find is run at once, before and now, and *compared*. Rows that come out the same in the
//! columns that matter are kept, whatever the statements say. The keys of the others then filter the other side's scans.
//!
//! ```text
//! added   = L.added ⋈ R.now        ∪   L.kept ⋈ R.added
//! removed = L.removed ⋈ R.before   ∪   L.kept ⋈ R.removed
//! ```
//!
//! Any other join than an inner one is not linear in its right side. There, a left row with a changed partner is joined anew.

use algebra::{JoinKind, Plan, join_keys};
use exact::{Aggregate, Column, Expr, Fold, Result, Type, Value};
use itertools::Itertools;

use super::change::{Change, Delta};
use super::graph::{Columns, Node};
use super::restrict::{Listed, outside, restricted};
use super::{Evaluator, Purpose, Rows};
use crate::build::{is_empty, only_if};
use crate::passing::{across, equal_columns};

/// The most rows whose keys are written into a plan.
pub(super) const LISTED_ROWS_MAX: u64 = 1 << 16;
/// For so few changed rows, the conditions that are no keys filter the other side too, with the rows' values written in.
const WRITTEN_OUT_ROWS_MAX: usize = 16;
/// The values of so few also bound the change for the operators above.
const BOUNDED_ROWS_MAX: usize = 1024;

/// What is known of the pairs that one side's changed rows are in. Both lists are empty if nothing is.
#[derive(Clone, Default)]
struct Reach {
    /// Conditions on that side's own keys.
    keys: Vec<Expr>,
    /// Conditions on the other side.
    partners: Vec<Expr>,
}

impl Evaluator<'_> {
    /// The sides have these `columns`, of which the join and those above it `read` some.
    pub(super) async fn join(
        &mut self,
        operator: &Plan,
        mut sides: Vec<Node>,
        columns: Vec<Vec<Column>>,
        read: &Columns,
    ) -> Result<Node> {
        let Plan::Join { kind, on, .. } = operator else { unreachable!("it is a join") };
        if sides.iter().all(Node::is_unchanged)
            || *kind == JoinKind::Full
            || columns.iter().flatten().any(|column| read.contains(column) && self.sweeping.contains(column))
            || on.iter().any(|condition| self.sets_parameter_of(condition))
        {
            return self.recomputed(operator, sides);
        }
        let sizes = [0, 1].map(|side| self.meter.size(&sides[side].now));
        if sizes.iter().all(|size| self.meter.is_tiny(*size)) && self.meter.is_tiny_join(operator, &sides) {
            // It is compared whole, if it comes to meet many rows.
            return self.recomputed(operator, sides);
        }
        let larger = usize::from(sizes[1].rows > sizes[0].rows);
        let mut reaches = [Reach::default(), Reach::default()];
        for side in [larger, 1 - larger] {
            // The larger side's change can do without a list of its keys, if the join is linear in it.
            let is_optional = side == larger && (side == 0 || *kind == JoinKind::Inner);
            let at_stake = if is_optional { sizes[1 - side].work } else { self.whole_work };
            let own = Vec::from_iter(columns[side].iter().copied().filter(|column| read.contains(column)).unique());
            if let Some(changed) = self.compare(&mut sides[side], &own, at_stake).await? {
                reaches[side] = self.reach(&changed, &own, on)?;
            }
            if matches!(sides[side].change, Change::All) {
                return self.recomputed(operator, sides);
            }
        }
        let change = match kind {
            _ if sides.iter().all(Node::is_unchanged) => Change::None,
            JoinKind::Inner => Change::Some(self.joined(operator, &sides, &reaches, larger)?),
            _ if !sides[1].is_unchanged() && reaches[1].partners.is_empty() => Change::All,
            _ => Change::Some(self.joined(operator, &sides, &reaches, 0)?),
        };
        Ok(Node { change, ..self.recomputed(operator, sides)? })
    }

    /// The changed rows of the `first` side meet all of the second, and its kept rows only the changed ones.
    fn joined(&mut self, operator: &Plan, sides: &[Node], reaches: &[Reach; 2], first: usize) -> Result<Delta> {
        let is_inner = matches!(operator, Plan::Join { kind: JoinKind::Inner, .. });
        let (mut ours, theirs, other) = (sides[first].delta(), sides[1 - first].delta(), &sides[1 - first]);
        let Reach { keys, partners } = reaches[1 - first].clone();
        let mut join = |ours: Plan, theirs: Plan| {
            self.as_before(operator, if first == 0 { vec![ours, theirs] } else { vec![theirs, ours] })
        };
        let mut delta = Delta::none(Plan::unit());

        let Plan::Join { on, .. } = operator else { unreachable!("it is a join") };
        let mut reach = reaches[first].partners.clone();
        if reach.is_empty() {
            let keys = equal_columns(&sides[first].before, on).into_iter().flat_map(|(key, _)| ours.bounds.on(&[key]));
            reach = across(&Vec::from_iter(keys), &sides[first].before, on);
        }
        let mut with_all = |parts: Vec<Plan>, all: &Plan| -> Result<Vec<Plan>> {
            let partners = || restricted(all.clone(), reach.clone());
            parts.into_iter().map(|part| join(part, partners())).collect()
        };
        let bounds = ours.bounds.and(if is_inner { &reaches[first].partners } else { &[] });
        delta.extend(with_all(ours.removed, &other.before)?, with_all(ours.added, &other.now)?, bounds);

        if !other.is_unchanged() {
            let reached = restricted(ours.kept.clone(), partners.clone());
            let mut with_kept = |parts: Vec<Plan>| {
                parts.into_iter().map(|part| join(reached.clone(), part)).collect::<Result<Vec<_>>>()
            };
            if is_inner {
                let bounds = theirs.bounds.and(&partners);
                delta.extend(with_kept(theirs.removed)?, with_kept(theirs.added)?, bounds);
            } else {
                let [before, now] = [&other.before, &other.now].map(|all| vec![restricted(all.clone(), keys.clone())]);
                ours.kept = outside(ours.kept, &partners);
                delta.extend(with_kept(before)?, with_kept(now)?, partners);
            }
        }
        delta.kept = join(ours.kept, if is_inner { theirs.kept } else { other.before.clone() })?;
        Ok(delta)
    }

    /// Finds just which of a side's rows differ in these columns, if that costs little beside the work that is `at_stake`.
    /// Gives them, the removed and the added alike.
    async fn compare(&mut self, side: &mut Node, columns: &[Column], at_stake: f64) -> Result<Option<Rows>> {
        let size = match &side.change {
            Change::None => return Ok(None),
            Change::Some(delta) => self.meter.total(delta.parts().map(|(part, _)| part)),
            Change::All => self.meter.total([&side.before, &side.now]),
        };
        if !self.meter.is_worth_listing(size, at_stake) {
            if self.meter.is_nearly_all(size, &side.before) {
                side.change = Change::All;
            }
            return Ok(None);
        }
        let delta = side.delta();
        let [is_added, all, added] = [Type::Bool, Type::Int8, Type::Int8].map(|ty| self.fresh.column(ty));
        let parts = delta.parts().map(|(part, adds)| part.clone().extend(is_added, adds.into())).collect();
        let counts = vec![
            (all, Aggregate::count_rows()),
            (added, Aggregate::new(Fold::Count, only_if(is_added.into(), true.into()), false)?),
        ];
        let counted = self.together(parts, &[columns, &[is_added]].concat()).aggregate(columns.to_vec(), counts);
        let Some(mut rows) = self.run(counted, LISTED_ROWS_MAX, Purpose::Compare).await? else { return Ok(None) };
        let Some([same, removed, added]) = sorted_out(&mut rows) else { return Ok(None) };

        if removed.is_empty() && added.is_empty() {
            side.set_unchanged();
            return Ok(None);
        }
        if same.is_empty() && matches!(side.change, Change::All) {
            return Ok(None);
        }
        let changed = rows.take(&[&removed[..], &added].concat());
        let bounds = delta.bounds.and(&self.values_of(&changed, columns));
        let mut held = |places: &[u32]| self.hold(rows.take(places)).map(|held| held.scan(columns));
        let (mut exact, same) = (Delta::none(delta.kept), held(&same)?);
        exact.extend(vec![held(&removed)?], vec![held(&added)?], bounds);
        if !is_empty(&same) {
            exact.kept = self.together(vec![exact.kept.take(), same], columns);
        }
        side.change = Change::Some(exact);
        Ok(Some(changed))
    }

    /// Lists of the values that a few rows have in those of their columns that some operator groups by.
    fn values_of(&self, changed: &Rows, columns: &[Column]) -> Vec<Expr> {
        let keys = columns.iter().copied().zip(&changed.columns).filter(|(key, _)| self.group_keys.contains(key));
        self.lists(keys.filter(|_| changed.count <= BOUNDED_ROWS_MAX))
    }

    fn reach(&self, changed: &Rows, columns: &[Column], on: &[Expr]) -> Result<Reach> {
        let on: Vec<Expr> = on.iter().map(|condition| self.before.filled(condition)).try_collect()?;
        let (keys, rest) = join_keys(&on, columns);
        let mut lists = vec![];
        for key in keys.iter().filter(|key| !key.left.ty().has_synonyms()) {
            lists.push((key, Listed::of(&changed.evaluate(columns, &key.left)?, key.nulls_equal)));
        }
        let lists = self.meter.telling(lists, |(key, listed)| (key.right.clone(), listed.count()));
        let (keys, mut partners): (_, Vec<_>) =
            lists.iter().map(|(key, listed)| (listed.has(&key.left), listed.has(&key.right))).unzip();
        for condition in rest.iter().filter(|own| changed.count <= WRITTEN_OUT_ROWS_MAX && !own.can_fail()) {
            let for_row = |row: usize| {
                let mut condition = condition.clone();
                condition.replace(&mut |part| {
                    let place = columns.iter().position(|column| *part == (*column).into())?;
                    Some(Expr::Literal(changed.columns[place].value(row), part.ty()))
                });
                condition
            };
            let any = Expr::any((0..changed.count).map(for_row).unique()).simplify()?;
            partners.extend((any != true.into()).then_some(any));
        }
        Ok(Reach { keys, partners })
    }
}

/// Takes the last two columns, which count each row's copies and the added ones among them. Gives a place for each copy
/// that is kept, removed and added, unless they are too many.
fn sorted_out(rows: &mut Rows) -> Option<[Vec<u32>; 3]> {
    let (added, all) = (rows.columns.pop()?, rows.columns.pop()?);
    let count = |value: Value| value.digits().expect("a count is an integer") as usize;
    (all.values().map(count).sum::<usize>() as u64 <= LISTED_ROWS_MAX).then_some(())?;
    let mut places = [vec![], vec![], vec![]];
    for (row, (all, now)) in (0..).zip(all.values().map(count).zip(added.values().map(count))) {
        let same = now.min(all - now);
        for (places, copies) in places.iter_mut().zip([same, all - now - same, now - same]) {
            places.extend(std::iter::repeat_n(row, copies));
        }
    }
    Some(places)
}
