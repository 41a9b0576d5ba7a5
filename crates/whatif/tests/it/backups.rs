//! `BACKUP` and `RESTORE`.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use bench::{Connection, Login, Service};

use crate::WHATIF;

const LISTS: &str = "listing::loose_files_max=return(0)";
const FILL: &str = "
    CREATE SCHEMA sales;
    CREATE TABLE sales.calls (customer int, day int, seconds int) DISTRIBUTED BY (customer) PARTITION BY day;
    INSERT INTO sales.calls SELECT n % 101, n % 70, n FROM generate_series(1, 8000) n;
    CREATE TABLE customers AS SELECT n AS customer, n % 3 AS plan FROM generate_series(0, 100) n;
    CREATE TABLE plans DISTRIBUTED REPLICATED AS SELECT n AS plan, n + 0.5 AS rate FROM generate_series(0, 2) n;
    CREATE TABLE loose DISTRIBUTED RANDOMLY AS SELECT 1 AS n;
    CREATE TABLE empty (n int);
    CREATE TABLE nested AS SELECT jsonb_build_object('fee', n * 1.50) AS more, ARRAY[n, NULL] AS list FROM generate_series(1, 9) n;
    CREATE CAPTURE listed AS SELECT more, unnest(list) FROM nested ALLOW (UPDATE nested SET list);
    CREATE VIEW rated AS SELECT customer, day, seconds * rate AS price FROM sales.calls JOIN customers USING (customer) JOIN plans USING (plan);
    CREATE FUNCTION sales.rate_of(int) RETURNS numeric LANGUAGE sql AS 'SELECT rate FROM plans WHERE plan = $1';
    SET merge_limit_terms = 0;
    CREATE CAPTURE bills AS SELECT customer, sum(price) AS bill FROM rated GROUP BY 1
        ALLOW (UPDATE plans SET rate; UPDATE customers SET plan; DELETE FROM sales.calls);
    CREATE CAPTURE signed CLONE bills;
    CREATE SCENARIO rise AS (UPDATE plans SET rate = rate * 2);
    ALTER TABLE sales.calls ADD note text DEFAULT 'none';
    DELETE FROM sales.calls WHERE seconds % 997 = 0;
    REFRESH CAPTURE bills;
    CREATE ROLE pricing;
    CREATE USER ada PASSWORD 'x' IN ROLE pricing;
    GRANT SELECT ON plans TO pricing";
const QUESTIONS: [&str; 10] = [
    "WHAT IF (UPDATE nested SET list = list || 0) SELECT * FROM listed JOIN nested USING (more)",
    "SELECT * FROM sales.calls WHERE customer = 7",
    "SELECT day, sum(price) FROM rated GROUP BY 1",
    "SELECT * FROM loose FULL JOIN empty USING (n)",
    "SELECT * FROM rise.bills JOIN signed USING (customer)",
    "WHAT IF (UPDATE customers SET plan = 2 WHERE customer = 9) SELECT * FROM bills WHERE customer IN (9, 10)",
    "WHAT IF (DELETE FROM sales.calls WHERE seconds % 2 = 0 AND customer < 50) SELECT * FROM bills",
    "WHAT IF (UPDATE sales.calls SET seconds = day) SELECT * FROM signed",
    "SELECT name, owner, captured_at, cloned FROM whatif.captures",
    "SELECT sum(sales.rate_of(plan)) FROM customers",
];

/// Its first `sharing` nodes may use the folder.
fn start(nodes: usize, sharing: usize, folder: &Path, failpoints: &str) -> Result<(Service, Connection)> {
    let mut service = Service::start(WHATIF, nodes)?;
    for node in 0..sharing {
        service.set_flag(node, "--backup-folder", &folder.to_string_lossy());
        service.restart_with(node, &[("FAILPOINTS", failpoints)])?;
        service.connect(node)?;
    }
    let mut client = service.connect(0)?;
    client.execute("SET unreachable_timeout = '60s'")?;
    Ok((service, client))
}

fn as_ada(service: &Service) -> Result<Connection> {
    Connection::open(&service.addresses()[0], &Login::new("ada", Some("x")), Duration::from_secs(60))
}

fn assert_same(original: &mut Connection, restored: &mut Connection, questions: &[&str]) -> Result<()> {
    for question in questions {
        let answer = original.execute(question)?;
        assert!(!answer.rows.is_empty() && answer.equals(&restored.execute(question)?, false), "{question}");
    }
    Ok(())
}

/// The SQLSTATE, and then the message.
fn refusal(client: &mut Connection, sql: &str) -> String {
    client.run(sql).unwrap().expect_err(sql).to_string()
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths
        .flat_map(|path| if path.metadata().is_ok_and(|it| it.is_dir()) { files_under(&path) } else { vec![path] })
        .collect()
}

#[test]
fn a_backup_or_a_restore_commits_nothing_that_came_before_it_in_its_message() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let (_service, mut client) = start(1, 1, folder.path(), LISTS)?;
    client.execute("CREATE TABLE t AS SELECT 1 AS n")?;
    for message in ["DELETE FROM t; BACKUP TO", "INSERT INTO t VALUES (2); BACKUP TO", "DROP TABLE t; RESTORE FROM"] {
        let refusal = refusal(&mut client, &format!("{message} '{}-mistyped'", folder.path().display()));
        assert_eq!(client.execute("SELECT sum(n) FROM t")?.scalar(), Some("1"), "{message}");
        assert!(refusal.starts_with("25001"), "{refusal}");
    }
    Ok(())
}

#[test]
fn a_cluster_of_any_size_answers_as_the_one_that_was_backed_up() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let [first, second] = ["a #1?/first", "second"].map(|name| folder.path().join(name).display().to_string());
    let (service, mut original) = start(1, 1, folder.path(), LISTS)?;
    original.execute(FILL)?;
    as_ada(&service)?.execute("CREATE CAPTURE hers AS SELECT count(*) FROM plans")?;
    original.execute(&format!("BACKUP TO '{first}'"))?;

    // Eight shards again, then twelve with a node that lacks the folder, and from those back to eight.
    let mut restored = vec![];
    for (nodes, sharing, archive, which) in [(1, 1, &first, ""), (3, 2, &first, ""), (1, 1, &second, "BACKUP 2")] {
        let (service, mut client) = start(nodes, sharing, folder.path(), LISTS)?;
        client.execute(&format!("RESTORE {which} FROM '{archive}'; BACKUP TO '{second}'"))?;
        assert_same(&mut original, &mut service.connect(nodes - 1)?, &QUESTIONS)?;
        as_ada(&service)?.execute("TABLE plans; DROP CAPTURE hers")?;
        assert!(refusal(&mut as_ada(&service)?, "TABLE customers").starts_with("42501"));
        restored.push((service, client));
    }
    let later = "INSERT INTO sales.calls VALUES (7, 3, 5); UPDATE customers SET plan = 0 WHERE customer = 7; REFRESH CAPTURE bills";
    original.execute(later)?;
    for (_, client) in &mut restored {
        client.execute(later)?;
        assert_same(&mut original, client, &QUESTIONS[..7])?;
        assert_same(&mut original, client, &["SELECT name, distribution, rows FROM whatif.tables"])?;
    }
    Ok(())
}

#[test]
fn a_backup_copies_what_is_new_and_any_damage_is_named() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let archive = folder.path().display();
    let (service, mut client) = start(1, 1, folder.path(), LISTS)?;
    client.execute(
        "CREATE TABLE t AS SELECT n, md5(n::text) FROM generate_series(1, 20000) n; CREATE USER ada PASSWORD 'x'",
    )?;
    let mut back_up = |before: &str| {
        let row = client.execute(&format!("{before}; COMMIT; BACKUP TO '{archive}'")).unwrap().rows.remove(0);
        [0, 1, 2].map(|column| row[column].as_ref().unwrap().parse::<u64>().unwrap())
    };
    let [number, bytes, copied_bytes] = back_up("");
    assert_eq!((number, copied_bytes), (1, bytes));
    let files = files_under(folder.path());
    assert_eq!(back_up(""), [2, bytes, 0]);
    assert!((1..bytes / 10).contains(&back_up("INSERT INTO t VALUES (0)")[2]));
    assert_eq!(client.execute(&format!("SHOW BACKUPS IN '{archive}'"))?.rows.len(), 3);

    let rotten = files.iter().max_by_key(|file| file.metadata().unwrap().len()).unwrap();
    fs::write(rotten, vec![0; rotten.metadata()?.len() as usize])?;
    client.execute(&format!("BACKUP TO '{archive}' VERIFY"))?;
    fs::write(rotten, vec![0; rotten.metadata()?.len() as usize])?;
    client.execute(&format!("BACKUP TO '{archive}'"))?;

    let restore = format!("RESTORE BACKUP 1 FROM '{archive}'");
    assert!(refusal(&mut client, &restore).contains("empty cluster, and this has \"t\""));
    client.execute("DROP TABLE t; DROP USER ada; CREATE USER ada PASSWORD 'x'")?;
    assert!(refusal(&mut client, &restore).contains("this has the user \"ada\""));
    client.execute("DROP USER ada")?;
    for file in files {
        let (intact, name) = (fs::read(&file)?, file.to_str().unwrap());
        let mut damaged = intact.clone();
        damaged[intact.len() / 2] ^= 1;
        fs::write(&file, damaged)?;
        let error = refusal(&mut client, &restore);
        assert!(error.starts_with("XX001") && error.contains(name), "{name}: {error}");
        fs::remove_file(&file)?;
        assert!(refusal(&mut client, &restore).contains(if name.ends_with("backups/1") {
            "no backup 1"
        } else {
            name
        }));
        fs::write(&file, intact)?;
    }
    assert!(service.log().lines().any(|line| line.contains("VERIFY") && line.contains(r#""relations":"t""#)));
    let left = "SELECT name FROM whatif.tables UNION ALL SELECT name FROM whatif.captures";
    assert!(client.execute(left)?.rows.is_empty());
    assert!(refusal(&mut client, "DROP USER ada").starts_with("42704"));
    assert_eq!(client.execute(&format!("{restore}; SELECT count(*) FROM t"))?.scalar(), Some("20000"));
    Ok(())
}

#[test]
fn a_restore_of_several_commits_shows_nothing_until_the_last() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let archive = folder.path().display();
    let (_service, mut original) = start(1, 1, folder.path(), LISTS)?;
    original.execute(&format!("{FILL}; COMMIT; BACKUP TO '{archive}'"))?;
    let (mut service, mut client) = start(1, 1, folder.path(), "restore::lot_size=return(4);restore::lot=return")?;
    let restore = format!("RESTORE FROM '{archive}'");
    assert!(refusal(&mut client, &restore).starts_with("WI002"));
    service.restart_with(0, &[("FAILPOINTS", "restore::lot_size=return(4)")])?;
    let mut client = service.connect(0)?;
    for sql in
        ["TABLE customers", "CREATE TABLE other (n int)", "TABLE whatif.tables", &format!("BACKUP TO '{archive}'")]
    {
        assert!(refusal(&mut client, sql).contains("a restore is not finished"), "{sql}");
    }
    assert!(as_ada(&service).is_err());
    client.execute(&restore)?;
    assert_same(&mut original, &mut client, &QUESTIONS)?;
    as_ada(&service).map(drop)
}

#[test]
fn the_latest_backup_is_neither_an_overtaken_one_nor_another_clusters() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let [back_up, restore] = ["BACKUP TO", "RESTORE FROM"].map(|verb| format!("{verb} '{}'", folder.path().display()));
    let (_old, mut original) = start(1, 1, folder.path(), "")?;
    // As if the first had ended after the second.
    let [first, aside, second] = ["backups/1", "aside", "backups/2"].map(|key| folder.path().join(key));
    original.execute(&format!("CREATE TABLE t AS SELECT 1 AS n; COMMIT; {back_up}"))?;
    fs::rename(first, &aside)?;
    original.execute(&format!("INSERT INTO t VALUES (2); COMMIT; {back_up}"))?;
    fs::rename(aside, second)?;

    let (_new, mut client) = start(1, 1, folder.path(), "")?;
    assert_eq!(client.execute(&format!("{restore}; SELECT count(*) FROM t"))?.scalar(), Some("2"));
    client.execute(&format!("DROP TABLE t; COMMIT; {back_up}"))?;
    assert!(refusal(&mut client, &restore).contains("several clusters"));
    Ok(())
}

#[test]
fn only_administrators_reach_archives_and_only_in_the_given_folder() -> Result<()> {
    let (folder, outside) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let (service, mut client) = start(1, 1, folder.path(), "")?;
    client.execute("CREATE TABLE t AS SELECT 1 AS n; CREATE USER ada PASSWORD 'x'")?;
    fs::create_dir(folder.path().join("within"))?;
    for link in ["link", "within/shards", "within/backups"] {
        std::os::unix::fs::symlink(outside.path(), folder.path().join(link))?;
    }
    let paths = ["link/a", "within", "new/../../a"].map(|path| folder.path().join(path));
    for verb in ["BACKUP TO", "SHOW BACKUPS IN", "RESTORE FROM"] {
        for path in paths.iter().map(PathBuf::as_path).chain([outside.path(), Path::new("a"), Path::new("")]) {
            let error = refusal(&mut client, &format!("{verb} '{}'", path.display()));
            assert!(error.starts_with("42501"), "{verb} {path:?}: {error}");
        }
        assert!(refusal(&mut as_ada(&service)?, &format!("{verb} '{}'", folder.path().display())).starts_with("42501"));
    }
    assert!(refusal(&mut client, &format!("BEGIN; BACKUP TO '{}'", folder.path().display())).starts_with("25001"));
    assert_eq!(fs::read_dir(outside.path())?.count(), 0);
    Ok(())
}

#[test]
fn accounts_that_are_few_but_large_are_restored() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let (_old, mut original) = start(1, 1, folder.path(), "")?;
    let groups = Vec::from_iter((0..60).map(|group| format!("{}{group}", "g".repeat(60))));
    for group in &groups {
        original.execute(&format!("CREATE ROLE {group}"))?;
    }
    for member in 0..120 {
        original.execute(&format!("CREATE ROLE member_{member} IN ROLE {}", groups.join(", ")))?;
    }
    original.execute(&format!("CREATE TABLE t AS SELECT 1 AS n; COMMIT; BACKUP TO '{}'", folder.path().display()))?;
    let (_new, mut client) = start(1, 1, folder.path(), "")?;
    client.execute(&format!("RESTORE FROM '{}'", folder.path().display()))?;
    assert_same(&mut original, &mut client, &["TABLE t", "SELECT count(*) FROM pg_auth_members"])
}

#[test]
fn a_purge_that_a_backup_fell_into_is_finished_after_the_restore() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let (mut old, mut original) = start(1, 1, folder.path(), "purge::committed=pause")?;
    original.execute("CREATE TABLE calls AS SELECT n FROM generate_series(7, 8) n")?;
    original.execute("CREATE CAPTURE bills AS SELECT n, count(*) FROM calls GROUP BY 1")?;
    original.execute("DELETE FROM calls WHERE n = 7")?;
    let mut purging = old.connect(0)?;
    let purging = std::thread::spawn(move || drop(purging.run("PURGE TABLE calls")));
    let await_unpurged = |client: &mut Connection, count| {
        let deadline = Instant::now() + Duration::from_secs(30);
        while client.execute("SELECT count(*) FROM whatif.captures WHERE unpurged").unwrap().scalar() != Some(count) {
            assert!(Instant::now() < deadline, "the unpurged captures are not {count}");
            std::thread::sleep(Duration::from_millis(20));
        }
    };
    await_unpurged(&mut original, "1");
    original.execute(&format!("BACKUP TO '{}'", folder.path().display()))?;
    old.kill(0)?;
    purging.join().unwrap();

    let in_lots = "restore::lot_size=return(2);commit::announced=1*sleep(1200)";
    for (failpoints, dies) in [("", false), (in_lots, false), ("commit::swapped=return", true)] {
        let (mut new, mut client) = start(1, 1, folder.path(), failpoints)?;
        // The purge goes by its own settings, under which the capture fits.
        client.execute("SET capture_budget = '1'")?;
        assert_eq!(client.execute(&format!("RESTORE FROM '{}'", folder.path().display())).is_err(), dies);
        if dies {
            new.restart_with(0, &[("FAILPOINTS", "")])?;
            client = new.connect(0)?;
        }
        await_unpurged(&mut client, "0");
        assert_eq!(client.execute("SELECT sum(n) FROM bills")?.scalar(), Some("8"));
    }
    Ok(())
}

#[test]
fn a_purge_follows_a_renamed_column_after_a_restore_into_other_shards() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let archive = folder.path().join("archive").display().to_string();
    let (_lone, mut original) = start(1, 1, folder.path(), LISTS)?;
    original.execute(
        "CREATE TABLE t DISTRIBUTED BY (n) AS SELECT generate_series(1, 3) AS n; CREATE VIEW v AS TABLE t;
        CREATE CAPTURE c AS SELECT sum(n) FROM v; ALTER TABLE t RENAME n TO m",
    )?;
    original.execute(&format!("BACKUP TO '{archive}'"))?;
    let (_cluster, mut restored) = start(3, 1, folder.path(), LISTS)?;
    for sql in [&format!("RESTORE FROM '{archive}'"), "DELETE FROM t WHERE m = 1", "PURGE TABLE t"] {
        restored.execute(sql)?;
    }
    assert_eq!(restored.execute("TABLE c")?.scalar(), Some("5"));
    Ok(())
}
