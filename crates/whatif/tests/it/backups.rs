//! Backups of real clusters, restored into others, and clusters that grow.

use std::fs;
use std::io::Read;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use bench::{Connection, Service};

use crate::WHATIF;
use crate::clients::python;
use crate::cluster::{await_answer, await_health};

const BILLS: &str = "AS
    SELECT region, count(DISTINCT id) AS customers, sum(greatest(seconds - 300, 0) * rate) AS revenue, max(seconds)
    FROM (SELECT customer AS id, sum(seconds) AS seconds FROM calls GROUP BY 1) used
      JOIN customers USING (id) JOIN plans USING (plan) GROUP BY 1
    ALLOW (UPDATE calls SET seconds; DELETE FROM customers; UPDATE customers SET plan; UPDATE plans SET rate)";

/// How many of the [`answers`] come from the captures and the tables, and not from their descriptions.
const SCENARIO_ROWS: usize = 43;
const OLD: &str = "WHAT IF (SCENARIO dear) SELECT * FROM old ORDER BY 1";

/// Every kind of thing that has a name. The terms stay in their shards, and the capture `old` is stale.
pub fn furnish(service: &Service) -> Result<()> {
    let mut client = service.connect(0)?;
    for statement in [
        "SET merge_limit_terms = 0",
        "CREATE TABLE plans (plan integer, rate numeric(6,2)) DISTRIBUTED REPLICATED",
        "CREATE TABLE customers (id bigint, plan integer, region text) DISTRIBUTED BY (id)",
        "CREATE TABLE calls (customer bigint, seconds bigint) DISTRIBUTED BY (customer)",
        "INSERT INTO plans VALUES (0, 0.5), (1, 0.25), (2, 1)",
        "INSERT INTO customers SELECT n, n % 3, 'r' || n % 4 FROM generate_series(1, 500) n",
        "INSERT INTO calls SELECT n % 520, n % 97 FROM generate_series(1, 5000) n",
        &format!("CREATE CAPTURE old {BILLS}"),
        "INSERT INTO calls SELECT n % 300, n % 89 FROM generate_series(1, 1000) n",
        &format!("CREATE CAPTURE bills {BILLS}"),
        "CREATE SCENARIO dear AS (UPDATE plans SET rate = rate * 2)",
        "CREATE SCHEMA sales",
        "CREATE VIEW sales.busy AS SELECT customer, count(*) FROM calls GROUP BY 1 HAVING count(*) > 12",
        "CREATE USER ada PASSWORD 'a long phrase'",
    ] {
        client.execute(statement)?;
    }
    Ok(())
}

/// To questions that need all of that.
pub fn answers(client: &mut Connection) -> Result<Vec<Vec<Option<String>>>> {
    let scenarios = [
        "SCENARIO dear",
        "UPDATE calls SET seconds = seconds * 2 WHERE customer % 7 = 1",
        "UPDATE calls SET seconds = seconds + 50 WHERE customer = 77",
        "DELETE FROM customers WHERE id < 100; UPDATE customers SET plan = 2 WHERE id % 5 = 0",
        "DELETE FROM calls WHERE seconds > 50",
    ];
    let what_if = |(capture, scenario)| format!("WHAT IF ({scenario}) SELECT * FROM {capture} ORDER BY 1");
    let queries = [
        "SELECT count(*), sum(count) FROM sales.busy",
        "SELECT sum(seconds) FROM calls WHERE customer = 77",
        "SELECT count(*) FROM calls WHERE NOT EXISTS (SELECT FROM customers WHERE id = customer)",
        "SELECT name, distribution, rows FROM whatif.tables ORDER BY 1",
        "SELECT name, stale, captured_at FROM whatif.captures WHERE state = 'committed' ORDER BY 1",
        "SELECT rolname FROM pg_roles ORDER BY 1",
    ];
    let mut rows = vec![];
    for query in itertools::iproduct!(["old", "bills"], scenarios).map(what_if).chain(queries.map(String::from)) {
        rows.extend(client.execute(&query)?.rows);
    }
    Ok(rows)
}

fn start(nodes: usize, backups: &Path) -> Result<Service> {
    let flags = ["--backup-folder", backups.to_str().context("a path that is not UTF-8")?];
    Service::start_with_flags(&std::env::temp_dir(), WHATIF, nodes, &flags)
}

/// Gives the backup's size, and how much of that was copied.
fn back_up(client: &mut Connection, folder: &Path) -> Result<(u64, u64)> {
    let row = client.execute(&format!("BACKUP TO '{}'", folder.display()))?.rows.remove(0);
    let number = |column: usize| anyhow::Ok(row[column].as_deref().context("NULL")?.parse()?);
    Ok((number(1)?, number(2)?))
}

#[test]
fn a_backup_answers_the_same_in_a_cluster_of_any_size() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let source = start(5, folder.path())?;
    furnish(&source)?;
    let expected = answers(&mut source.connect(0)?)?;
    back_up(&mut source.connect(1)?, folder.path())?;
    source.connect(0)?.execute("REFRESH CAPTURE old")?;
    let refreshed = source.connect(0)?.execute(OLD)?.rows;
    drop(source);
    for nodes in [1, 5, 7] {
        let target = start(nodes, folder.path())?;
        let mut client = target.connect(0)?;
        client.execute("SET merge_limit_terms = 0")?;
        client.execute(&format!("RESTORE FROM '{}'", folder.path().display()))?;
        await_health(&target, 0)?;
        assert_eq!(answers(&mut target.connect(nodes - 1)?)?, expected, "on {nodes} nodes");
        client.execute("REFRESH CAPTURE old")?;
        assert_eq!(client.execute(OLD)?.rows, refreshed, "on {nodes} nodes");
    }
    Ok(())
}

#[test]
fn backups_are_incremental_snapshots_while_others_write_and_a_node_is_down() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let mut source = start(6, folder.path())?;
    furnish(&source)?;
    let mut client = source.connect(0)?;
    client.execute("CREATE TABLE debits (n bigint); CREATE TABLE credits (n bigint)")?;
    let (bytes, copied_bytes) = back_up(&mut client, folder.path())?;
    assert!(copied_bytes > bytes / 2);
    source.kill(5)?;
    let mut writer = source.connect(1)?;
    let transfer = "BEGIN; INSERT INTO debits VALUES (1); INSERT INTO credits VALUES (1); COMMIT";
    writer.execute(transfer)?;
    let is_done = AtomicBool::new(false);
    let copied_again = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                writer.execute(transfer).unwrap();
            }
        });
        let copied: Result<Vec<_>> = (0..3).map(|_| back_up(&mut client, folder.path())).collect();
        is_done.store(true, Ordering::Relaxed);
        copied
    })?;
    assert!(copied_again.iter().all(|(_, again)| *again < copied_bytes / 4), "{copied_again:?} after {copied_bytes}");
    assert_eq!(client.execute(&format!("SHOW BACKUPS IN '{}'", folder.path().display()))?.rows.len(), 4);

    for (number, has_rows) in [(1, "f"), (2, "t"), (4, "t")] {
        let target = start(1, folder.path())?;
        let mut client = target.connect(0)?;
        client.execute(&format!("RESTORE BACKUP {number} FROM '{}'", folder.path().display()))?;
        let counts = "SELECT count(*) = (SELECT count(*) FROM credits), count(*) > 0 FROM debits";
        assert_eq!(client.execute(counts)?.rows, [[Some("t".to_owned()), Some(has_rows.to_owned())]]);
    }
    Ok(())
}

#[test]
fn backups_go_to_s3() -> Result<()> {
    let (port, _reserved) = bench::reserve_ports(1)?;
    let endpoint = format!("http://127.0.0.1:{port}");
    // It serves until its input is closed.
    let script = format!(
        "import moto.server, sys, urllib.request as web
moto.server.ThreadedMotoServer('127.0.0.1', {port}, verbose=False).start()
web.urlopen(web.Request('{endpoint}/vault', method='PUT'))
print(flush=True)
sys.stdin.read()"
    );
    let mut s3 = Command::new(python());
    let mut s3 = s3.args(["-c", &script]).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    s3.stdout.as_mut().context("it is piped")?.read_exact(&mut [0])?;
    let environment = [
        ("AWS_ENDPOINT_URL", endpoint.as_str()),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ACCESS_KEY_ID", "test"),
        ("AWS_SECRET_ACCESS_KEY", "test"),
    ];
    let [mut source, mut target] = [Service::start(WHATIF, 3)?, Service::start(WHATIF, 1)?];
    for node in 0..3 {
        source.restart_with(node, &environment)?;
        await_health(&source, node)?;
    }
    target.restart_with(0, &environment)?;
    furnish(&source)?;
    let place = Path::new("s3://vault/whatif");
    let mut client = source.connect(0)?;
    let (bytes, _) = back_up(&mut client, place)?;
    assert!(back_up(&mut client, place)?.1 < bytes / 4);
    assert_eq!(client.execute("SHOW BACKUPS IN 's3://vault/whatif'")?.rows.len(), 2);
    assert_eq!(client.run("BACKUP TO 's3://absent/whatif'")?.unwrap_err().code, "58P01");
    target.connect(0)?.execute("RESTORE FROM 's3://vault/whatif'")?;
    assert_eq!(answers(&mut target.connect(0)?)?, answers(&mut client)?);
    s3.wait()?;
    Ok(())
}

#[test]
fn a_folder_that_only_one_node_has_is_enough() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let flags = ["--backup-folder", folder.path().to_str().context("a path that is not UTF-8")?];
    let [mut source, mut target] = [Service::start(WHATIF, 3)?, Service::start(WHATIF, 3)?];
    source.restart_with_flags(0, &flags)?;
    target.restart_with_flags(0, &flags)?;
    furnish(&source)?;
    let restore = format!("RESTORE FROM '{}'", folder.path().display());
    assert_eq!(target.connect(1)?.run(&restore)?.unwrap_err().code, "42501");
    back_up(&mut source.connect(0)?, folder.path())?;
    target.connect(0)?.execute(&restore)?;
    assert_eq!(answers(&mut target.connect(2)?)?, answers(&mut source.connect(2)?)?);
    assert_eq!(target.connect(0)?.run(&restore)?.unwrap_err().code, "55000");
    Ok(())
}

#[test]
fn a_damaged_backup_restores_nothing() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let [source, target] = [start(1, folder.path())?, start(1, folder.path())?];
    furnish(&source)?;
    back_up(&mut source.connect(0)?, folder.path())?;
    let mut client = target.connect(0)?;
    let segments = fs::read_dir(folder.path().join("segments"))?.step_by(9);
    for file in segments.chain(fs::read_dir(folder.path().join("backups"))?) {
        let path = file?.path();
        let intact = fs::read(&path)?;
        let mut damaged = intact.clone();
        damaged[intact.len() / 2] ^= 1;
        fs::write(&path, damaged)?;
        assert_eq!(client.run(&format!("RESTORE FROM '{}'", folder.path().display()))?.unwrap_err().code, "58P01");
        assert_eq!(client.execute("SELECT count(*) FROM whatif.tables")?.scalar(), Some("0"));
        fs::write(&path, intact)?;
    }
    Ok(())
}

#[test]
fn growth_is_not_held_up_by_others_who_keep_making_tables_with_keys() -> Result<()> {
    let service = Service::start(WHATIF, 5)?;
    let is_done = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        for node in 0..4 {
            let mut client = service.connect(node)?;
            scope.spawn(move || {
                while !is_done.load(Ordering::Relaxed) {
                    let create =
                        format!("DROP TABLE IF EXISTS t{node}; CREATE TABLE t{node} (n bigint) DISTRIBUTED BY (n)");
                    assert!(client.run(&create).unwrap().err().is_none_or(
                        |refusal| refusal.code == "40001" && !refusal.message.contains("getting more shards")
                    ));
                }
            });
        }
        let grown = await_answer(&service, 0, "SELECT count(*) FROM whatif.tables", "4")
            .and_then(|()| service.connect(0)?.run("ALTER CLUSTER SET shards = 31"));
        is_done.store(true, Ordering::Relaxed);
        grown.map(drop)
    })?;
    assert_eq!(service.connect(1)?.execute("SELECT shards FROM whatif.health")?.scalar(), Some("31"));
    Ok(())
}

#[test]
fn a_cluster_grows_more_shards_while_it_is_read_and_written() -> Result<()> {
    let service = Service::start(WHATIF, 5)?;
    furnish(&service)?;
    let [mut client, mut reader, mut writer, mut early] = [0, 1, 2, 3].map(|node| service.connect(node).unwrap());
    let expected = answers(&mut reader)?;
    client.execute("CREATE SCHEMA log; CREATE TABLE log.entries (n bigint) DISTRIBUTED BY (n)")?;
    client.execute(
        "CREATE TEMPORARY TABLE own (n bigint) DISTRIBUTED BY (n); INSERT INTO own SELECT id FROM customers",
    )?;
    early.execute("BEGIN; INSERT INTO calls VALUES (77, 1)")?;
    let is_done = AtomicBool::new(false);
    let written = std::thread::scope(|scope| {
        let reading = scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                match answers(&mut reader) {
                    Ok(answers) => assert_eq!(answers[..SCENARIO_ROWS], expected[..SCENARIO_ROWS]),
                    Err(error) => assert!(error.to_string().contains("number of shards has changed"), "{error}"),
                }
            }
        });
        let writing = scope.spawn(|| {
            let insert = |n| writer.execute(&format!("INSERT INTO log.entries VALUES ({n})")).unwrap();
            let pace = |_: &i32| {
                std::thread::sleep(Duration::from_secs(2));
                !is_done.load(Ordering::Relaxed)
            };
            (0..).take_while(pace).map(insert).count()
        });
        let grown =
            client.execute("SET merge_limit_terms = 0").and_then(|_| client.execute("ALTER CLUSTER SET shards = 47"));
        is_done.store(true, Ordering::Relaxed);
        reading.join().unwrap();
        grown.map(|_| writing.join().unwrap())
    })?;
    assert_eq!(early.run("COMMIT")?.unwrap_err().code, "40001");
    let count =
        |client: &mut Connection, from: &str| anyhow::Ok(client.execute(&format!("SELECT count(*) FROM {from}"))?.rows);
    assert_eq!(count(&mut client, "own JOIN customers ON n = id")?, [[Some("500".to_owned())]]);
    for n in 0..written {
        assert_eq!(count(&mut client, &format!("log.entries WHERE n = {n}"))?, [[Some("1".to_owned())]]);
    }
    client.execute("DROP SCHEMA log CASCADE")?;
    await_health(&service, 0)?;
    assert_eq!(answers(&mut reader)?, expected);
    assert_eq!(client.execute("SELECT segments FROM whatif.tables WHERE name = 'calls'")?.scalar(), Some("47"));
    assert_eq!(client.run("ALTER CLUSTER SET shards = 46")?.unwrap_err().code, "22023");
    Ok(())
}
