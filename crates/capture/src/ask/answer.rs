//! From admitted scenarios to rows.

use std::collections::HashMap;

use algebra::{Fresh, Plan, Source};
use dataflow::{Executor, Flow, Inputs};
use exact::{Code, Result};
use futures::{StreamExt, TryStreamExt, stream};
use provenance::{CostContext, Polynomials, Route, Strategy, Valuation};
use statement::Call;
use tables::Found;

use crate::stored::Artefact;

/// A plan, some of whose sources are captures under a scenario.
pub(crate) struct Question<'a> {
    /// Optimised. Nothing of it is pushed into the captures.
    pub plan: &'a Plan,
    /// Its other sources.
    pub tables: &'a Inputs,
    pub asked: Vec<Asked<'a>>,
}

pub(crate) struct Asked<'a> {
    /// What the plan calls it.
    pub source: Source,
    pub found: &'a Found,
    pub polynomials: &'a Artefact<Polynomials>,
    pub valuation: Valuation<'a>,
}

impl Question<'_> {
    /// The rows, and the most aggressive strategy that gave them.
    pub async fn answer(&self, call: &Call) -> Result<(Flow, Strategy)> {
        let executor = if call.settings.fast_paths() { Executor::Terms } else { Executor::Tables };
        let mut most_aggressive = Strategy::Corrected;
        loop {
            let routes = self.routes(call, most_aggressive)?;
            let strategy = routes.iter().map(|route| route.strategy).max().unwrap_or(Strategy::Direct);
            let (plan, inputs) = self.compose(routes);
            let running = call.dataflow.run(plan, inputs, executor);
            let Some(plainer) = Strategy::QUICKEST_FIRST.into_iter().find(|plainer| *plainer < strategy) else {
                return Ok((running.await?, strategy));
            };
            // No row may reach the client before it is known that this strategy holds.
            let whole = async {
                let Flow { batches, route } = running.await?;
                let batches: Vec<_> = batches.try_collect().await?;
                Result::<Flow>::Ok(Flow { batches: stream::iter(batches).map(Ok).boxed(), route })
            };
            match whole.await {
                Err(error) if error.code.is_about_data() || error.code == Code::DECLINED => most_aggressive = plainer,
                flow => return Ok((flow?, strategy)),
            }
        }
    }

    pub(super) fn routes(&self, call: &Call, most_aggressive: Strategy) -> Result<Vec<Route>> {
        let shards = call.dataflow.cluster.shard_count().into();
        let context = CostContext { long_scan_terms: call.settings.long_scan_terms(), shards };
        let route = |Asked { polynomials, valuation, .. }: &Asked| {
            for strategy in Strategy::QUICKEST_FIRST.into_iter().filter(|strategy| *strategy <= most_aggressive) {
                if let Ok(route) = polynomials.content.route(valuation, strategy, context)? {
                    return Ok(route);
                }
            }
            unreachable!("the direct strategy never declines")
        };
        self.asked.iter().map(route).collect()
    }

    /// The plan with each capture's route in the place of its name, and with the terms of all numbered apart.
    pub(super) fn compose(&self, mut routes: Vec<Route>) -> (Plan, Inputs) {
        if let ([asked], Plan::Scan { source, columns }) = (&self.asked[..], self.plan)
            && *source == asked.source
            && columns.iter().map(|(position, _)| *position).eq(0..routes[0].plan.columns().len())
        {
            let plan = routes.swap_remove(0).plan;
            let inputs = asked.polynomials.inputs(asked.found, plan.sources());
            return (plan, inputs);
        }
        let (mut plan, mut inputs) = (self.plan.clone(), self.tables.clone());
        let mut fresh = Fresh::after([&plan]);
        let mut drops_columns = false;
        for (asked, Route { plan: mut route, .. }) in self.asked.iter().zip(routes) {
            let mut numbers = HashMap::new();
            route.walk_mut(&mut |node| {
                if let Plan::Scan { source: Source::Terms(id), .. } = node {
                    let own = *id;
                    *id = *numbers.entry(own).or_insert(inputs.len() as u32);
                    inputs.entry(Source::Terms(*id)).or_insert_with(|| asked.polynomials.input(asked.found, own));
                }
            });
            drops_columns |= splice(&mut plan, &asked.source, &route, &mut fresh);
        }
        (if drops_columns { algebra::prune(plan) } else { plan }, inputs)
    }
}

/// Puts a copy of `route` in the place of each scan of `capture`. Says whether any leaves some of its columns unread.
pub(crate) fn splice(plan: &mut Plan, capture: &Source, route: &Plan, fresh: &mut Fresh) -> bool {
    let mut drops_columns = false;
    plan.walk_mut(&mut |node| {
        let Plan::Scan { source, columns } = node else { return };
        if source == capture {
            let rows = route.renumbered(fresh);
            let own = rows.columns();
            drops_columns |= columns.len() < own.len();
            let rows =
                columns.iter().fold(rows, |rows, (position, column)| rows.extend(*column, own[*position].into()));
            *node = rows.keep(columns.iter().map(|(_, column)| *column).collect());
        }
    });
    drops_columns
}
