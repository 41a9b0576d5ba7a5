//! Every node is stopped cleanly and started again in turn, as for new flags or time zones.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;

use crate::WHATIF;
use crate::cluster::{await_health, capture, factors, start, under_load};

#[test]
fn a_rolling_restart_under_load_refuses_no_scenario_and_loses_no_write() -> Result<()> {
    const NODES: usize = 5;
    let mut service = start(WHATIF, NODES)?;
    service.connect(0)?.execute("CREATE TABLE log (entry bigint) DISTRIBUTED BY (entry)")?;
    let mut acknowledged = 0;
    for node in 0..NODES {
        let neighbours = [(node + 1) % NODES, (node + NODES - 1) % NODES];
        let mut writer = service.connect(neighbours[node % 2])?;
        writer.execute("SET unreachable_timeout = '60s'; SET merge_limit_terms = 0")?;
        let is_done = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let writing = scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) {
                    writer.execute(&format!("INSERT INTO log VALUES ({acknowledged})"))?;
                    acknowledged += 1;
                    writer.execute(&capture("later", acknowledged))?;
                }
                anyhow::Ok(())
            });
            let restarted = under_load(&mut service, &neighbours, |service| {
                service.upgrade(node, WHATIF)?;
                service.restart(node)?;
                await_health(service, node)
            });
            is_done.store(true, Ordering::Relaxed);
            restarted.and(writing.join().expect("the writer does not panic"))
        })?;
        assert_eq!(factors(&service, 0..NODES, "later")?, [Some(acknowledged)]);
    }
    let counts = service.connect(0)?.execute("SELECT concat(count(*), '|', count(DISTINCT entry)) FROM log")?;
    assert_eq!(counts.scalar(), Some(format!("{acknowledged}|{acknowledged}").as_str()));
    Ok(())
}
