//! Readiness, and metrics in Prometheus's format.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use exact::{Code, Error};
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use nix::time::{ClockId, clock_gettime};

use super::Refusal;
use crate::Server;
use crate::users::{self, ADMINISTRATOR};

const BUCKETS_S: [f64; 14] = [0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.0, 10.0, 60.0, 600.0];
/// Samples pile up until they are sorted into buckets, so that must not wait for a scrape.
const UPKEEP_PERIOD: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Outlasts the wait for a silent lake, and is within the ten seconds that Prometheus gives a scrape.
const LAGS_TIMEOUT: Duration = PROBE_TIMEOUT.saturating_add(session::STALENESS_TIMEOUT);
/// These count trouble, and are there from the start: a series that begins at 1 has not grown, and raises no alert.
const ALARMS: [&str; 7] = [
    "whatif_damaged_segments_total",
    "whatif_log_lines_dropped_total",
    "whatif_out_of_memory_total",
    "whatif_read_errors_total",
    "whatif_sign_ins_refused_total",
    "whatif_sign_ins_throttled_total",
    "whatif_sockets_evicted_total",
];

/// What the process has counted.
#[derive(Clone)]
pub struct Metrics(PrometheusHandle);

impl Metrics {
    /// Until this is called, what the crates count goes nowhere.
    pub fn install() -> Metrics {
        let recorder = PrometheusBuilder::new().set_buckets(&BUCKETS_S).and_then(PrometheusBuilder::install_recorder);
        let handle = recorder.expect("a process has one HTTP listener");
        for name in ALARMS {
            metrics::counter!(name).increment(0);
        }
        let upkept = handle.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(UPKEEP_PERIOD).await;
                upkept.run_upkeep();
            }
        });
        Metrics(handle)
    }
}

/// `GET /metrics`.
pub async fn metrics(
    State(server): State<Arc<Server>>,
    Extension(Metrics(handle)): Extension<Metrics>,
    Extension(identity): Extension<users::Identity>,
) -> String {
    let health = tokio::time::timeout(PROBE_TIMEOUT, server.engine.cluster().recent_health());
    let lags =
        async { server.engine.lags(&identity.renewed(server.engine.cluster()).await?.unwrap_or(identity).user).await };
    let (health, lags) = tokio::join!(health, tokio::time::timeout(LAGS_TIMEOUT, lags));
    let (health, lags) = (health.ok().and_then(Result::ok), lags.ok().and_then(Result::ok));
    metrics::gauge!("whatif_catalog_reachable").set(u8::from(health.is_some()));
    if let Some(taken_at_us) = session::last_backup_taken_at(server.engine.cluster()) {
        metrics::gauge!("whatif_last_backup_timestamp_seconds").set(taken_at_us as f64 / 1e6);
    }
    if let Ok(time) = clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID) {
        metrics::gauge!("process_cpu_seconds_total").set(Duration::from(time));
    }
    metrics::gauge!("whatif_booked_load").set(server.engine.cluster().load());
    metrics::gauge!("whatif_allocated_bytes").set(governor::allocated_bytes() as f64);
    if let Some(bytes) = resident_bytes() {
        metrics::gauge!("process_resident_memory_bytes").set(bytes);
    }
    handle.render() + &findings(health, lags.unwrap_or_default())
}

/// In a recorder of their own, so that what could not be found out this time is left out, and not repeated.
fn findings(health: Option<cluster::Health>, lags: Vec<(String, session::Lag)>) -> String {
    let recorder = PrometheusBuilder::new().build_recorder();
    metrics::with_local_recorder(&recorder, || {
        if let Some(health) = health {
            metrics::gauge!("whatif_nodes").set(health.nodes as f64);
            metrics::gauge!("whatif_nodes_up").set(health.nodes_up as f64);
            metrics::gauge!("whatif_under_replicated").set(health.under_replicated as f64);
        }
        for (name, lag) in lags {
            let labels = [("capture", name)];
            metrics::gauge!("whatif_capture_behind_seconds", &labels).set(lag.time);
            metrics::gauge!("whatif_capture_behind_versions", &labels).set(lag.versions as f64);
            metrics::gauge!("whatif_capture_behind_rows", &labels).set(lag.rows as f64);
        }
    });
    recorder.handle().render()
}

/// Only Linux tells.
fn resident_bytes() -> Option<f64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.split_once("VmRSS:")?.1.split_whitespace().next()?;
    Some(kib.parse::<f64>().ok()? * 1024.0)
}

/// A node is ready if it can read the catalog, and is not cut off. One that is draining has closed its listener.
pub async fn readiness(State(server): State<Arc<Server>>) -> Result<&'static str, Refusal> {
    let cluster = server.engine.cluster();
    let probes = futures::future::join(users::find(cluster, ADMINISTRATOR), cluster.check_in_touch());
    match tokio::time::timeout(PROBE_TIMEOUT, probes).await {
        Ok((Ok(_), Ok(()))) => Ok("ready\n"),
        _ => Err(Error::new(Code::UNREACHABLE, "the catalog is unreachable").into()),
    }
}
