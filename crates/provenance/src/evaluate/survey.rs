//! What a meter knows of a residual before any scenario. Each level keeps its own.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use algebra::{Plan, Source, Statistics};
use exact::{Column, Expr};

use crate::estimate::Estimates;
use crate::registry::{Registry, terms_in};

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Survey {
    pub(super) estimates: Arc<Estimates>,
    /// For each column of the residual, the rows and the number of the largest table that it is computed from.
    pub(super) homes: Arc<HashMap<Column, (u64, u32)>>,
    /// For each column that is a stored one, its table and its position there.
    pub(super) stored: Arc<HashMap<Column, (u32, usize)>>,
    pub(super) sources: BTreeMap<u32, Arc<Statistics>>,
}

impl Survey {
    pub(super) fn of(residual: &Plan, registry: &Registry) -> Survey {
        let mut survey = Survey {
            estimates: Arc::new(Estimates::of(residual, registry)),
            homes: Arc::default(),
            stored: Arc::default(),
            sources: terms_in(residual).map(|id| (id, Arc::new(registry.statistics(id).clone()))).collect(),
        };
        survey.find_homes(residual);
        survey
    }

    fn find_homes(&mut self, plan: &Plan) {
        plan.inputs().into_iter().for_each(|input| self.find_homes(input));
        let stored = Arc::make_mut(&mut self.stored);
        match plan {
            Plan::Scan { source: Source::Terms(id), columns } => {
                stored.extend(columns.iter().map(|(position, column)| (*column, (*id, *position))));
            }
            Plan::Extend { column, value: Expr::Column(same), .. } => {
                stored.extend(stored.get(same).map(|place| (*column, *place)));
            }
            _ => {}
        }
        let home = match plan {
            Plan::Scan { source: Source::Terms(id), .. } => Some((self.sources[id].rows, *id)),
            _ => plan.reads().iter().filter_map(|column| self.homes.get(column)).max().copied(),
        };
        Arc::make_mut(&mut self.homes)
            .extend(home.into_iter().flat_map(|home| plan.defines().into_iter().map(move |own| (own, home))));
    }
}
