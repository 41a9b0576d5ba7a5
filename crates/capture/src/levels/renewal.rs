//! Making a level again for the next version of its capture.
//!
//! A node drops a capture's levels when it hears of a refresh. Those that scenarios have read are ordered again at once, and not only
//! when the next scenario of their shape has had to do without.

use cluster::Segment;
use dataflow::Dataflow;
use exact::Result;
use provenance::{CostContext, Footprint, Want};
use tables::{Found, Id, from_cluster};
use tokio::runtime::Handle;

use super::making::Order;
use super::{in_background, key_of};

/// What it takes to repeat an [`Order`]. It keeps no version of a capture alive.
#[derive(Clone)]
pub(super) struct Renewal {
    dataflow: Dataflow,
    runtime: Handle,
    name: String,
    id: Id,
    manifest: Segment,
    /// A footprint names lines of this.
    definition: String,
    live: Footprint,
    context: CostContext,
    want: Want,
}

impl Renewal {
    pub fn of(order: &Order) -> Renewal {
        let Order { dataflow, found, manifest, live, context, want, .. } = order.clone();
        let (name, id) = (found.entry.table.name.clone(), found.entry.id);
        let definition = found.entry.origin().expect("it is a capture").over_tables.clone();
        Renewal { dataflow, runtime: Handle::current(), name, id, manifest, definition, live, context, want }
    }

    /// Orders the level if the capture has been refreshed. Returns at once.
    pub fn begin(&self) {
        self.runtime.spawn(in_background(self.clone().order()));
    }

    async fn order(self) -> Result<()> {
        let Renewal { dataflow, live, context, want, .. } = self;
        let Some(snapshot) = dataflow.cluster.lookup(&self.name).await.map_err(from_cluster)? else { return Ok(()) };
        let (manifest, found) = (snapshot.id(), Found::new(snapshot)?);
        let has_same_plans =
            found.entry.origin().is_some_and(|origin| origin.is_incremental() && origin.over_tables == self.definition);
        if manifest != self.manifest && found.entry.id == self.id && has_same_plans {
            let key = key_of(manifest, &live, context);
            let order = Order {
                dataflow,
                found,
                manifest,
                key,
                live,
                context,
                want,
                is_booked: true,
                gives_way: false,
                replaces_a_scan: false,
            };
            if !order.is_fleeting() {
                order.chore().begin();
            }
        }
        Ok(())
    }
}
