//! Telling which shards a plan needs.
//!
//! A stage goes only to the shards of the values that its filters list for the distribution key. But terms that were made by a join
//! may have that key twice, as the calls' customer and as the customer's own number, and only one of those is known to be it.

use algebra::{Distribution, Fresh, JoinKind, Plan, Source};
use exact::Column;

use crate::levels::Polynomials;
use crate::passing::{equal_columns, listing};
use crate::registry::Registry;

impl Polynomials {
    /// Has a plan over these terms show which shards it needs, as far as its filters tell.
    pub fn name_shards(&self, plan: &mut Plan) {
        let mut fresh = Fresh::after([&*plan]);
        name_shards(plan, &self.registry, &mut fresh);
    }
}

/// Where a scan's filter lists values of a twin of the distribution key, has it list them for that key too.
fn name_shards(plan: &mut Plan, registry: &Registry, fresh: &mut Fresh) {
    plan.walk_mut(&mut |node| {
        let Plan::Filter { input, conditions } = node else { return };
        let Plan::Scan { source: Source::Terms(id), columns } = &mut **input else { return };
        let statistics = (*id < registry.len()).then(|| registry.statistics(*id));
        let Some(&Distribution::Sharded { key: Some(position), .. }) = statistics.map(|own| &own.distribution) else {
            return;
        };
        let stored = registry.get(*id).definition.columns();
        let scanned = columns.iter().find(|(own, _)| *own == position).map(|(_, key)| *key);
        let key = scanned.unwrap_or_else(|| fresh.column(stored[position].ty));
        let is_twin = |at: usize| at != position && are_equal(*id, [at, position], registry);
        let listed = |(at, twin): &(usize, Column)| {
            conditions.iter().find_map(|condition| listing(condition, *twin, key)).filter(|_| is_twin(*at))
        };
        if let Some(list) = columns.iter().find_map(listed) {
            let own = columns.iter().map(|(_, column)| *column).collect();
            columns.extend(scanned.is_none().then_some((position, key)));
            conditions.push(list);
            *node = node.take().keep(own);
        }
    });
}

/// Whether each of a table's terms has the same value at these two positions.
fn are_equal(id: u32, positions: [usize; 2], registry: &Registry) -> bool {
    let definition = &registry.get(id).definition;
    let [ours, theirs] = positions.map(|position| definition.columns()[position]);
    have_one_value(definition, [ours, theirs], registry)
}

fn have_one_value(plan: &Plan, pair @ [a, b]: [Column; 2], registry: &Registry) -> bool {
    match plan {
        _ if a == b => true,
        Plan::Scan { source: Source::Terms(id), columns } => {
            let position = |wanted| columns.iter().find(|(_, own)| *own == wanted).expect("the scan has it").0;
            are_equal(*id, pair.map(position), registry)
        }
        Plan::Extend { input, column, value: exact::Expr::Column(same) } => {
            have_one_value(input, pair.map(|own| if own == *column { *same } else { own }), registry)
        }
        Plan::Join { kind: JoinKind::Inner, left, on, .. }
            if equal_columns(left, on).iter().any(|equal| [(a, b), (b, a)].contains(equal)) =>
        {
            true
        }
        _ => {
            let has_both = |input: &&Plan| pair.iter().all(|column| input.columns().contains(column));
            plan.inputs().into_iter().find(has_both).is_some_and(|input| have_one_value(input, pair, registry))
        }
    }
}
