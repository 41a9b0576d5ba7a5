//! The partners that a join's left rows would have, if its right side dropped none.
//!
//! A call of a customer in the North belongs to the North, also if a view of active customers has left that customer out. But if the
//! view has another row of that customer, in the South, the call belongs only there.

use algebra::{JoinKind, Plan};
use exact::{Columns, Expr, Function, Type};

use super::keys::links_and_filters;
use super::wanted::{Wanted, is_over, renaming, substitute};
use super::{Care, Trace};

impl Trace<'_> {
    /// The question for a join's left rows. One goes by its `kept` partners, and by the `undropped` ones only if it has none.
    pub(super) fn before_dropping(
        &mut self,
        wanted: Wanted,
        [kept, undropped]: [Plan; 2],
        links: &[Expr],
        filters: &[Expr],
    ) -> Wanted {
        let [is_kept, has_partner] = [(); 2].map(|()| self.fresh.column(Type::Bool));
        let (copy, mut on) = (kept.renumbered(&mut self.fresh), [links, filters].concat());
        on.iter_mut().for_each(|condition| substitute(condition, &renaming(&kept.columns(), &copy.columns())));

        let columns = [undropped.columns(), vec![is_kept]].concat();
        let own = filters.iter().filter(|filter| is_over(filter, &kept.columns())).cloned().collect();
        let inputs = [(kept.filter(own), true), (undropped, false)]
            .map(|(rows, flag)| rows.extend(is_kept, flag.into()).keep(columns.clone()).renumbered(&mut self.fresh));
        let has_none = Expr::Call { function: Function::Not, args: vec![has_partner.into()], ty: Type::Bool };
        let links = [links, &[Expr::any([is_kept.into(), has_none])]].concat();
        wanted.before_joining(JoinKind::Inner, Plan::Union { inputs: inputs.into(), columns }, &links).before_joining(
            JoinKind::Mark(has_partner),
            copy,
            &on,
        )
    }

    /// The right side's rows before its own filters and joins drop any, with the columns that the `links` and the question read.
    /// Absent if that makes no difference.
    pub(super) fn undropped(&self, right: &Plan, links: &[Expr], wanted: &Wanted) -> Option<Plan> {
        let (keys, asked) = (Columns::from_iter(links.iter().flat_map(Expr::columns)), wanted.reads());
        let mut needed = right.columns();
        needed.iter().find(|column| asked.contains(column))?;
        needed.retain(|column| keys.contains(column) || asked.contains(column));
        let (mut rows, mut has_changed) = (right.clone(), false);
        loop {
            // A sum or a rank would change with the rows below it, unless nothing reads it any more.
            rows = algebra::prune(rows.keep(needed.clone()));
            if !self.relax(&mut rows, keys.clone()) {
                break;
            }
            has_changed = true;
        }
        let mut rows = has_changed.then(|| self.unmarked(&rows))?;
        rows.walk_mut(&mut |node| {
            if let Plan::Extend { value, .. } = node {
                *value = self.as_asked(value.clone());
            }
        });
        thin_joined_sides(&mut rows, needed.iter().copied().collect());
        Some(rows.aggregate(needed, vec![]))
    }

    /// Takes the marked filters out, and has each marked inner join keep the side that has the `keys`. Says whether there was any.
    fn relax(&self, plan: &mut Plan, mut keys: Columns) -> bool {
        let mut has_changed = false;
        match plan {
            Plan::Filter { input, conditions } => {
                has_changed = conditions.extract_if(.., |it| self.mark(it, false).is_some()).count() > 0;
                if conditions.is_empty() {
                    *plan = input.take();
                    return true;
                }
            }
            Plan::Extend { column, value, .. } if keys.contains(column) => keys.extend(value.columns()),
            Plan::Join { kind: JoinKind::Inner, left, right, on }
                if on.iter().any(|it| self.mark(it, true).is_some_and(|(mark, _)| !mark.is_lateral)) =>
            {
                let on = Vec::from_iter(on.iter().map(|it| self.plain(it)));
                let (links, _) = links_and_filters(&on, [left, right], Care::None);
                let mut sides = [left.take(), right.take()];
                let columns = [sides[0].columns(), sides[1].columns()].concat();
                for side in &mut sides {
                    while self.relax(side, keys.clone()) {}
                }
                sides.sort_by_key(|side| side.columns().iter().all(|column| !keys.contains(column)));
                let [kept, other] = sides;
                *plan = kept.join(JoinKind::Left, other, links).keep(columns);
                return true;
            }
            Plan::Join { kind: JoinKind::Full, .. }
            | Plan::Window { .. }
            | Plan::Limit { .. }
            | Plan::Recursion { .. } => return false,
            Plan::Join { left, .. } => return self.relax(left, keys),
            Plan::Aggregate { aggregates, .. } if !aggregates.is_empty() => return false,
            _ => {}
        }
        plan.inputs_mut().into_iter().fold(has_changed, |so_far, input| self.relax(input, keys.clone()) | so_far)
    }
}

/// Has each join meet only the distinct values that are `needed` of its sides. Without their filters those may repeat each row many
/// times over, as daily snapshots do, and it matters only whether there is a partner.
fn thin_joined_sides(plan: &mut Plan, mut needed: Columns) {
    let is_join = match plan {
        Plan::Aggregate { aggregates, .. } if !aggregates.is_empty() => return,
        Plan::Window { .. } | Plan::Limit { .. } | Plan::Recursion { .. } => return,
        Plan::Union { inputs, .. } => {
            needed.extend(inputs.iter().flat_map(Plan::columns));
            false
        }
        _ => matches!(plan, Plan::Join { kind: JoinKind::Left, .. }),
    };
    needed.extend(plan.reads());
    for input in plan.inputs_mut() {
        thin_joined_sides(input, needed.clone());
        let own = Vec::from_iter(input.columns().into_iter().filter(|column| needed.contains(column)));
        if is_join && !own.is_empty() {
            *input = input.take().aggregate(own, vec![]);
        }
    }
}
