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

/// Loads all files, however often they were loaded before.
fn copy_again(folder: &std::path::Path) -> String {
    copy(folder).replace("FORMAT csv", "FORMAT csv, FORCE")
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
    let failure = service.connect(0)?.run(&copy_again(&folder))?.unwrap_err();
    assert!(failure.code == "22P02" && failure.message.contains("bad.csv"), "{failure:?}");
    assert_eq!(fact("rows")?, ROWS);
    Ok(())
}

#[test]
fn no_row_is_lost_or_doubled_when_nodes_are_killed_and_paused() -> Result<()> {
    load_under_faults(1)
}

#[test]
fn nor_in_two_hops() -> Result<()> {
    load_under_faults(2)
}

fn load_under_faults(hops: u32) -> Result<()> {
    let (mut service, folder) = start(NODES)?;
    let mut client = service.connect(0)?;
    client.execute(&format!("SET exchange_hops = {hops}"))?;
    let delays_ms = [30, 150, 400, 900];
    for (turn, delay_ms) in delays_ms.into_iter().enumerate() {
        let victim = NODES - 1 - turn;
        let statement = if turn == 0 { copy(&folder) } else { copy_again(&folder) };
        std::thread::scope(|scope| {
            let loading = scope.spawn(|| client.execute(&statement));
            std::thread::sleep(Duration::from_millis(delay_ms));
            if turn % 2 == 0 { service.kill(victim) } else { service.pause(victim) }?;
            loading.join().expect("it does not panic")
        })?;
        service.restart(victim)?;
        await_health(&service, victim)?;
    }
    // All the files are known by now, so this adds nothing.
    client.execute(&copy(&folder))?;
    assert_loaded(&service, delays_ms.len() as u64)
}

#[test]
fn files_that_only_one_node_may_read_are_loaded_by_it() -> Result<()> {
    let (service, folder) = start(1)?;
    let mut client = service.connect(0)?;
    for hops in [1, 2] {
        client.execute(&format!("SET exchange_hops = {hops}"))?;
        client.execute(&copy_again(&folder))?;
    }
    assert!(number(&service, "SELECT segments FROM whatif.tables WHERE name = 'items'")? <= 4 * SHARDS);
    assert_loaded(&service, 2)
}

#[test]
fn a_full_disk_does_not_stop_a_load() -> Result<()> {
    let (mut service, folder) = start(NODES)?;
    service.restart_with(NODES - 1, &[("FAILPOINTS", "store::write=return")])?;
    service.connect(NODES - 1)?;
    service.connect(0)?.execute(&copy(&folder))?;
    assert_loaded(&service, 1)
}

#[test]
fn the_rows_of_a_large_query_go_straight_to_their_shards() -> Result<()> {
    let (service, folder) = start(NODES)?;
    let mut client = service.connect(0)?;
    client.execute(&copy(&folder))?;
    client.execute("CREATE TABLE by_number DISTRIBUTED BY (n) AS SELECT note, n, key FROM items")?;
    client.execute("SET exchange_hops = 2")?;
    client.execute("SET gather_limit_rows = 100")?;
    client.execute("INSERT INTO items SELECT n, a.key, b.note FROM by_number a JOIN items b USING (n)")?;
    assert!(number(&service, "SELECT segments FROM whatif.tables WHERE name = 'by_number'")? <= 2 * SHARDS);
    assert_loaded(&service, 2)
}

/// A paused node closes no connection, so the tasks of the queries that it leads hear nothing of their end.
#[test]
fn the_tasks_of_a_query_that_was_given_up_hold_up_no_other() -> Result<()> {
    let (mut service, folder) = start(0)?;
    for node in 0..NODES {
        // So little memory is enough for one core, and so for one reader.
        service.restart_with_flags(node, &["--import-folder", &folder.to_string_lossy(), "--memory-mib", "512"])?;
        await_health(&service, node)?;
    }
    let mut client = service.connect(0)?;
    client.execute("SET exchange_hops = 2")?;
    client.execute("SET statement_timeout = '100s'")?;
    for victim in [3, 4] {
        std::thread::scope(|scope| {
            let loading = scope.spawn(|| client.execute(&copy_again(&folder)));
            std::thread::sleep(Duration::from_millis(200));
            service.pause(victim)?;
            loading.join().expect("it does not panic")
        })?;
    }
    assert_loaded(&service, 2)
}
