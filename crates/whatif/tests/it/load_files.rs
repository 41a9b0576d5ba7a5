//! Loads from files on a cluster, whose rows go through the exchange.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use bench::Service;

use crate::WHATIF;
use crate::cluster::await_health;

const NODES: usize = 6;
/// Four for each node.
const SHARDS: u64 = 24;
const FILES: u64 = 30;
const FILE_ROWS: u64 = 40_000;
const ROWS: u64 = FILES * FILE_ROWS;
const HEAVY_KEY: u64 = 7;

/// A cluster with an empty table, and a folder of files that these nodes may read. Half of all rows have one key, and a third NULL.
fn start(readers: usize) -> Result<(Service, PathBuf)> {
    let mut service = Service::start(WHATIF, NODES)?;
    let folder = service.folder().join("import");
    fs::create_dir(&folder)?;
    for file in 0..FILES {
        let row = |n| match n % 6 {
            0 | 2 | 4 => format!("{n},{HEAVY_KEY},the text of row {n}\n"),
            1 | 3 => format!("{n},,the text of row {n}\n"),
            _ => format!("{n},{n},the text of row {n}\n"),
        };
        let rows: String = (file * FILE_ROWS..(file + 1) * FILE_ROWS).map(row).collect();
        fs::write(folder.join(format!("{file:02}.csv")), rows)?;
    }
    for node in 0..readers {
        service.restart_with_flags(node, &["--import-folder", &folder.to_string_lossy()])?;
        await_health(&service, node)?;
    }
    service.connect(0)?.execute("CREATE TABLE items (n bigint, key bigint, note text) DISTRIBUTED BY (key)")?;
    Ok((service, folder))
}

fn copy(folder: &std::path::Path) -> String {
    format!("COPY items FROM '{}' (FORMAT csv)", folder.display())
}

fn number(service: &Service, query: &str) -> Result<u64> {
    Ok(service.connect(0)?.execute(query)?.scalar().expect("one value").parse()?)
}

/// Every row is there so many times, and a join on the key finds it.
fn assert_loaded(service: &Service, times: u64) -> Result<()> {
    let intact = "FROM items WHERE note = 'the text of row ' || n";
    assert_eq!(number(service, "SELECT count(*) FROM items")?, times * ROWS);
    assert_eq!(number(service, &format!("SELECT sum(n) {intact}"))?, times * ROWS * (ROWS - 1) / 2);
    let mut client = service.connect(0)?;
    client.execute("CREATE TABLE wanted (key bigint) DISTRIBUTED BY (key)")?;
    client.execute(&format!("INSERT INTO wanted VALUES ({HEAVY_KEY}), (5), (1001)"))?;
    assert_eq!(number(service, "SELECT count(*) FROM items JOIN wanted USING (key)")?, times * (ROWS / 2 + 2));
    assert_eq!(number(service, "SELECT count(*) FROM (SELECT key FROM items GROUP BY key) AS keys")?, ROWS / 6 + 2);
    Ok(())
}

#[test]
fn a_shard_gets_one_file_from_all_readers_and_heavy_keys_are_split() -> Result<()> {
    let (service, folder) = start(NODES)?;
    service.connect(0)?.execute(&copy(&folder))?;
    let fact = |column: &str| number(&service, &format!("SELECT {column} FROM whatif.tables WHERE name = 'items'"));
    // A node that is given up on a busy machine leaves its shards to others, whose buffers may then fill.
    assert!(fact("segments")? <= 2 * SHARDS);
    assert_eq!(fact("split_keys")?, 2);
    assert!(fact("largest_shard_rows")? < ROWS / 4);
    assert_loaded(&service, 1)?;

    fs::write(folder.join("bad.csv"), "1,2,three\nfour,5,six\n")?;
    let failure = service.connect(0)?.run(&copy(&folder))?.unwrap_err();
    assert!(failure.code == "22P02" && failure.message.contains("bad.csv"), "{failure:?}");
    assert_eq!(fact("rows")?, ROWS);
    Ok(())
}

#[test]
fn all_readers_follow_the_session_and_their_skipped_rows_are_counted() -> Result<()> {
    let (service, folder) = start(NODES)?;
    for file in 0..FILES {
        fs::write(folder.join(format!("{file:02}.csv")), format!("day,n\n01/04/2026,{file}\nnever,0\n"))?;
    }
    let mut client = service.connect(0)?;
    // With a key the rows go through the exchange, and without one they do not.
    for (table, layout) in [("keyed", "BY (n)"), ("dealt", "RANDOMLY")] {
        client.execute(&format!("SET DateStyle = DMY; CREATE TABLE {table} (n int, day date) DISTRIBUTED {layout}"))?;
        client.execute(&format!("COPY {table} FROM '{}' (FORMAT csv, HEADER, ON_ERROR ignore)", folder.display()))?;
        assert_eq!(client.notices.last(), Some(&format!("{FILES} rows were skipped due to data type incompatibility")));
        assert_eq!(number(&service, &format!("SELECT count(*) FROM {table} WHERE day = '2026-04-01'"))?, FILES);
    }
    Ok(())
}

#[test]
fn no_row_is_lost_or_doubled_when_nodes_are_killed_and_paused() -> Result<()> {
    let (mut service, folder) = start(NODES)?;
    let mut client = service.connect(0)?;
    let delays_ms = [30, 150, 400, 900];
    for (turn, delay_ms) in delays_ms.into_iter().enumerate() {
        let victim = NODES - 1 - turn;
        std::thread::scope(|scope| {
            let loading = scope.spawn(|| client.execute(&copy(&folder)));
            std::thread::sleep(Duration::from_millis(delay_ms));
            if turn % 2 == 0 { service.kill(victim) } else { service.pause(victim) }?;
            loading.join().expect("it does not panic")
        })?;
        service.restart(victim)?;
        await_health(&service, victim)?;
    }
    assert_loaded(&service, delays_ms.len() as u64)
}

#[test]
fn files_that_only_one_node_may_read_are_loaded_by_it() -> Result<()> {
    let (service, folder) = start(1)?;
    service.connect(0)?.execute(&copy(&folder))?;
    assert_loaded(&service, 1)
}

#[test]
fn a_full_disk_does_not_stop_a_load() -> Result<()> {
    let (mut service, folder) = start(NODES)?;
    service.restart_with(NODES - 1, &[("FAILPOINTS", "store::write=return")])?;
    service.connect(NODES - 1)?;
    service.connect(0)?.execute(&copy(&folder))?;
    assert_loaded(&service, 1)
}
