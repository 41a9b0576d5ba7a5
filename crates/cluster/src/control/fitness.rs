//! A node that is leaving, or can barely run, steps aside so that nobody waits for it.
//!
//! A write waits until every node that is up has heard of it, or has lost its lease. So a node that just exits stalls
//! writes for a whole lease, and one that limps slows each of them. Either says so in its heartbeats, which waives its
//! lease. The controller can then mark it down at once, and a node that is down is asked last for everything.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::links::Links;
use crate::catalog::lease::CatalogClient;
use crate::catalog::record::{self, Fitness};
use crate::catalog::{Read, Transaction};
use crate::context::RETRY_AFTER;
use crate::transport::peers::Peers;

/// A few of the controller's rounds. If the whole cluster is stopping, there may be none.
const LEAVE_WITHIN: Duration = Duration::from_secs(3);
/// For the notices of writes that were made just before the node was marked down.
const LAST_NOTICES_WITHIN: Duration = Duration::from_millis(200);

const TICK: Duration = Duration::from_millis(20);
const WINDOW: Duration = Duration::from_secs(2);
/// A node limps if its timers get less than this share of their ticks, though it uses less than this share of its cores.
/// One that is late because it is busy does not: its work would only make the next node late.
const LIMPS_BELOW: f64 = 0.25;
/// So many windows in a row make a node step aside, or return. A pause, however long, is only one.
const WINDOWS_TO_STEP_ASIDE: u32 = 3;
const WINDOWS_TO_RETURN: u32 = 5;

/// Returns once no write waits for this node, or when that has taken too long.
pub(crate) async fn leave(catalog: &CatalogClient) {
    catalog.set_fitness(Fitness::Leaving);
    let marked_down = async {
        let mut view = catalog.refresh().await?;
        while view.is_up() {
            sleep(RETRY_AFTER).await;
            // Another heartbeat would make the controller's compare-and-swap fail.
            let outcome = catalog.transact(&Transaction::default().read(Read::Stamp, record::MAP)).await?;
            if outcome.stamp(record::MAP) != view.map_stamp {
                view = catalog.refresh().await?;
            }
        }
        // Or they would offer it copies until their next heartbeats.
        let _ = timeout(LAST_NOTICES_WITHIN, catalog.announce_map_to_group()).await;
        sleep(LAST_NOTICES_WITHIN).await;
        Ok::<_, crate::Error>(())
    };
    if !matches!(timeout(LEAVE_WITHIN, marked_down).await, Ok(Ok(()))) {
        tracing::info!("this node leaves unannounced, so writes may wait until its lease has run out");
    }
    catalog.backend.hand_over().await;
}

/// Has the node step aside for as long as its machine hardly lets it run, its network loses packets or lets no call in, or its disk is slow.
pub(crate) async fn watch_for_limping(catalog: Arc<CatalogClient>, peers: Arc<Peers>, links: Arc<Links>) {
    tokio::join!(biased; links.keep_calling(&catalog, &peers), step_aside_while_limping(&catalog, &links));
}

async fn step_aside_while_limping(catalog: &CatalogClient, links: &Links) {
    let mut fitness = Fitness::Fit;
    let mut contrary_windows = 0;
    loop {
        let settings = &catalog.context.settings;
        let limps = limps_for_a_window(&*settings.busy_for).await
            || links.are_lossy()
            || (catalog.context.pulse.pace.is_slow() && links.lead_to_prompt_disks());
        let found = match limps && catalog.view().map.can_do_without(&settings.address) {
            _ if links.are_one_way() && catalog.view().map.can_write_without(&settings.address) => Fitness::Unreached,
            true => Fitness::Limping,
            false => Fitness::Fit,
        };
        contrary_windows = if found == fitness { 0 } else { contrary_windows + 1 };
        if contrary_windows >= if found == Fitness::Fit { WINDOWS_TO_RETURN } else { WINDOWS_TO_STEP_ASIDE } {
            (fitness, contrary_windows) = (found, 0);
            tracing::warn!(is_aside = fitness != Fitness::Fit, "this node has begun or ceased to limp");
            if fitness == Fitness::Unreached {
                tracing::error!("this node's neighbours cannot call it: look at firewalls on its --peer port");
            }
            catalog.set_fitness(fitness);
        }
        if fitness != Fitness::Fit {
            catalog.backend.hand_over().await;
        }
    }
}

async fn limps_for_a_window(busy_for: &(dyn Fn() -> Duration + Send + Sync)) -> bool {
    let began = Instant::now();
    let was_busy_for = busy_for();
    let mut ticked = Duration::ZERO;
    while began.elapsed() < WINDOW {
        sleep(TICK).await;
        ticked += TICK;
    }
    ticked.max(busy_for().saturating_sub(was_busy_for)) < began.elapsed().mul_f64(LIMPS_BELOW)
}
