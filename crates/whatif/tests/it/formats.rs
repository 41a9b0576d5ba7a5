//! What one version of the program makes of another's data, and of another's nodes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use bench::{Connection, Service};

use crate::WHATIF;
use crate::cluster::{await_health, capture, factors, start};

/// Each with the first two columns of its answer.
const QUESTIONS: [(&str, &str); 7] = [
    ("SELECT count(*), sum(seconds) FROM calls", "5|150"),
    ("SELECT name, revenue::integer FROM revenue ORDER BY 1", "basic|15 family|10"),
    ("WHAT IF (SCENARIO autumn) SELECT name, revenue::integer FROM revenue ORDER BY 1", "basic|30 family|20"),
    (
        "WHAT IF (SET $least = 15; DELETE FROM calls WHERE day = '2026-01-09') SELECT name, revenue::integer FROM revenue",
        "basic|10",
    ),
    ("WHAT IF (UPDATE calls SET seconds = 100 WHERE id = 1) SELECT * FROM longest", "1|100 4|80"),
    ("WHY NOT revenue WHERE name = 'family' AND revenue > 20", r#"explained|["c.billable"]"#),
    ("SELECT count(*) FROM whatif.unreadable", "0"),
];

fn archive(version: u8) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/formats/format-{version}.tar.gz"))
}

pub fn tar(mode: &str, archive: &Path, folder: &Path) -> Result<()> {
    let mut tar = Command::new("tar");
    tar.args([mode, "--gzip", "--sparse", "--no-same-owner", "--file"]).arg(archive).arg("--directory").arg(folder);
    ensure!(tar.arg(".").status()?.success());
    Ok(())
}

fn answer(client: &mut Connection, question: &str) -> Result<String> {
    let rows = client.execute(question)?.rows;
    let line = |row: &Vec<Option<String>>| Vec::from_iter(row.iter().take(2).flatten().cloned()).join("|");
    Ok(Vec::from_iter(rows.iter().map(line)).join(" "))
}

#[test]
fn a_data_folder_of_every_format_opens() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    for version in format::EARLIER {
        service.wipe(0)?;
        fs::create_dir(service.data(0))?;
        tar("--extract", &archive(version), service.data(0))?;
        service.restart(0)?;
        let mut client = service.connect(0)?;
        let mut ada = crate::access::sign_in(&service, "ada", Some("a long phrase")).map_err(anyhow::Error::msg)?;
        for (question, expected) in QUESTIONS {
            assert_eq!(answer(&mut ada, question)?, expected, "format {version}, as an analyst: {question}");
            assert_eq!(answer(&mut client, question)?, expected, "format {version}: {question}");
        }
        client.execute("INSERT INTO calls VALUES (6, 1, '2026-03-01', 160, true); ALTER USER ada ADMINISTRATOR")?;
        assert_eq!(answer(&mut client, QUESTIONS[0].0)?, "6|310");
    }
    Ok(())
}

/// Version 0.2 made this folder from `flawed-captures.sql`.
#[test]
fn captures_that_0_2_made_wrongly_are_rerun_or_refused() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    service.wipe(0)?;
    fs::create_dir(service.data(0))?;
    tar("--extract", &archive(1).with_file_name("flawed-captures.tar.gz"), service.data(0))?;
    service.restart(0)?;
    bench::golden::run(&service, &archive(1).with_file_name("flawed-captures.slt"))
}

/// Version 0.2 made this folder from `misread-captures.sql`.
#[test]
fn captures_whose_query_0_2_misread_are_refused() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    service.wipe(0)?;
    fs::create_dir(service.data(0))?;
    tar("--extract", &archive(1).with_file_name("misread-captures.tar.gz"), service.data(0))?;
    service.restart(0)?;
    bench::golden::run(&service, &archive(1).with_file_name("misread-captures.slt"))
}

/// Version 0.2.2 made these folders, 0.4.0 the first three, 0.2.3 the next five and 0.2 the last, from the statements beside them.
#[test]
fn what_an_earlier_version_stored_is_answered_rightly_or_refused() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    for folder in [
        "unrecorded-calls",
        "earlier-keys",
        "lists-in-calls",
        "other-columns",
        "passed-names",
        "renames",
        "time-zones",
        "hidden-errors",
        "incomplete-records",
        "older-sums",
        "older-views",
        "padded-texts",
    ] {
        service.wipe(0)?;
        fs::create_dir(service.data(0))?;
        tar("--extract", &archive(1).with_file_name(format!("{folder}.tar.gz")), service.data(0))?;
        service.restart(0)?;
        bench::golden::run(&service, &archive(1).with_file_name(format!("{folder}.slt")))?;
    }
    Ok(())
}

/// First the table's manifest is missing during the migration, and then the capture's.
#[test]
fn a_manifest_that_is_put_back_agrees_with_the_others_on_the_columns() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    for own_word in ["old_price", "of_prices"] {
        service.wipe(0)?;
        fs::create_dir(service.data(0))?;
        tar("--extract", &archive(1).with_file_name("swapped-columns.tar.gz"), service.data(0))?;
        let found =
            std::process::Command::new("grep").args(["-rl", own_word]).arg(service.data(0).join("store")).output()?;
        let mut missing = vec![];
        for path in String::from_utf8(found.stdout)?.lines().map(std::path::PathBuf::from) {
            missing.push((fs::read(&path)?, path.clone()));
            fs::remove_file(path)?;
        }
        service.restart(0)?;
        let unreadable = "SELECT count(*) FROM whatif.unreadable";
        assert_eq!(service.connect(0)?.execute(unreadable)?.scalar(), Some("1"));
        service.kill(0)?;
        for (bytes, path) in missing {
            fs::create_dir_all(path.parent().expect("it is in the store"))?;
            fs::write(path, bytes)?;
        }
        service.restart(0)?;
        let mut client = service.connect(0)?;
        crate::governing::eventually("it is migrated", || {
            client.execute(unreadable).is_ok_and(|it| it.scalar() == Some("0"))
        });
        let answer = client.execute("WHAT IF (UPDATE plans SET price = 0) SELECT of_prices + sum FROM sums")?;
        assert_eq!(answer.scalar(), Some("100"), "{own_word}");
    }
    Ok(())
}

/// Version 0.2.1 made the capture, with a gate by outer rows where this one has none, and dropped its tables. Its query is
/// `SELECT id FROM orders WHERE NOT EXISTS (SELECT FROM parts WHERE z = 0) AND EXISTS (SELECT FROM parts WHERE 10 / z > 1)`.
#[test]
fn a_capture_with_other_gates_is_trusted() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    service.wipe(0)?;
    fs::create_dir(service.data(0))?;
    tar("--extract", &archive(1).with_file_name("gated-capture.tar.gz"), service.data(0))?;
    service.restart(0)?;
    assert!(service.connect(0)?.execute("SELECT * FROM gated")?.rows.is_empty());
    Ok(())
}

/// Version 0.2 made this folder from `unguarded-captures.sql`.
#[test]
fn a_capture_that_only_lacks_guards_outlives_its_tables() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    service.wipe(0)?;
    fs::create_dir(service.data(0))?;
    tar("--extract", &archive(1).with_file_name("unguarded-captures.tar.gz"), service.data(0))?;
    service.restart(0)?;
    let mut client = service.connect(0)?;
    // The terms would overflow.
    let guarded = "WHAT IF (UPDATE shops SET id = 2147483647 WHERE id = 1) SELECT * FROM failing_key ORDER BY 1";
    assert_eq!(answer(&mut client, guarded)?, "2147483647");
    client.execute("DROP TABLE shops, sales")?;
    assert_eq!(answer(&mut client, "SELECT * FROM failing_member ORDER BY 1")?, "1 3");
    assert_eq!(answer(&mut client, "WHAT IF (UPDATE shops SET id = id + 2) SELECT * FROM failing_key")?, "4");
    Ok(())
}

/// Version 0.2.1 made this folder from `eager-capture.sql`.
#[test]
fn a_capture_that_computes_a_subquery_for_more_rows_outlives_its_tables() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    service.wipe(0)?;
    fs::create_dir(service.data(0))?;
    tar("--extract", &archive(1).with_file_name("eager-capture.tar.gz"), service.data(0))?;
    service.restart(0)?;
    let mut client = service.connect(0)?;
    assert_eq!(answer(&mut client, "SELECT * FROM eager")?, "2|3");
    assert_eq!(answer(&mut client, "WHAT IF (UPDATE sales SET n = n * 2) SELECT * FROM eager")?, "2|7");
    Ok(())
}

/// Version 0.2.2 made this folder from `unfenced-capture.sql`.
#[test]
fn a_capture_that_only_lacks_a_fence_outlives_its_tables() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    service.wipe(0)?;
    fs::create_dir(service.data(0))?;
    tar("--extract", &archive(1).with_file_name("unfenced-capture.tar.gz"), service.data(0))?;
    service.restart(0)?;
    let mut client = service.connect(0)?;
    // The condition would overflow, in a row that the join drops.
    let fenced = "WHAT IF (UPDATE sales SET n = 2147483647 WHERE shop = 2) SELECT * FROM unfenced";
    assert_eq!(answer(&mut client, fenced)?, "3|7");
    client.execute("DROP TABLE shops, sales")?;
    assert_eq!(answer(&mut client, "SELECT * FROM unfenced")?, "3|7");
    assert_eq!(
        answer(&mut client, "WHAT IF (UPDATE sales SET n = n * 3) SELECT * FROM unfenced ORDER BY 1")?,
        "1|6 3|21"
    );
    assert_eq!(answer(&mut client, "WHY NOT unfenced WHERE shop = 1")?, r#"explained|["n * 2 > 5"]"#);
    Ok(())
}

/// Version 0.2 wrote the folder. Its views, its capture and its scenario have spellings that PostgreSQL refuses, which
/// the comments give, and the answers are those that it gave.
#[test]
fn texts_that_version_0_2_stored_keep_their_meaning() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    service.wipe(0)?;
    fs::create_dir(service.data(0))?;
    tar("--extract", &archive(1).with_file_name("texts-of-0.2.tar.gz"), service.data(0))?;
    service.restart(0)?;
    let mut client = service.connect(0)?;
    // SELECT id, 10k FROM t WHERE day + INTERVAL '3' days > '2026-01-04'
    client.execute("REFRESH CAPTURE late")?;
    for (question, expected) in [
        ("SELECT id, k FROM late ORDER BY 1", "2|10 3|10"),
        ("WHY NOT late WHERE id = 1", r#"explained|["day + INTERVAL '3 days' > '2026-01-04'"]"#),
        // SELECT 10k, N'a ' AS 'Name'
        ("SELECT k, \"Name\" FROM junk", "10|a "),
        // SELECT id, day + INTERVAL '3' days FROM t
        ("SELECT * FROM due WHERE id = 1", "1|2026-01-04 00:00:00"),
        // (SELECT id FROM t ORDER BY id DESC LIMIT 2) ORDER BY id LIMIT 1
        ("SELECT * FROM second", "2"),
        // SELECT public.x.id FROM t x WHERE other.x.id = 3
        ("SELECT * FROM misplaced", "3"),
        // DELETE FROM t WHERE day + INTERVAL '1' weeks < '2026-01-10'
        ("WHAT IF (SCENARIO early) SELECT id FROM t", "3"),
    ] {
        assert_eq!(answer(&mut client, question)?, expected, "{question}");
    }
    // What is stored today is read as PostgreSQL reads it.
    client.execute("CREATE VIEW seconds AS SELECT INTERVAL '3' days, (SELECT INTERVAL '4' days) AS inner_alias")?;
    assert_eq!(answer(&mut client, "SELECT * FROM seconds")?, "00:00:03|00:00:04");
    Ok(())
}

/// Version 0.2 wrote the folder, and kept whole the names of a schema, a table, two columns, a capture and a scenario.
#[test]
fn long_names_that_version_0_2_stored_stay_in_reach() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    service.wipe(0)?;
    fs::create_dir(service.data(0))?;
    tar("--extract", &archive(1).with_file_name("long-names-of-0.2.tar.gz"), service.data(0))?;
    service.restart(0)?;
    let mut client = service.connect(0)?;
    for (question, expected) in [
        ("SELECT *_a, *_b FROM *_schema.*_table", "1|2"),
        ("SET search_path = *_schema, public; SELECT *_b FROM *_table", "2"),
        ("WHAT IF (UPDATE *_table SET *_b = 5) SELECT *_sum FROM *_capture", "6"),
        ("REFRESH CAPTURE *_capture; SELECT *_sum FROM what_if('*_capture', 'UPDATE *_table SET *_a = 5')", "7"),
        ("SET scenario = *_scenario; SELECT *_sum FROM *_capture", "9"),
        ("ALTER TABLE *_table RENAME TO short; SELECT *_a FROM short", "1"),
    ] {
        assert_eq!(answer(&mut client, &question.replace('*', &"n".repeat(63)))?, expected, "{question}");
    }
    Ok(())
}

#[test]
fn a_data_folder_of_another_format_is_refused_and_left_alone() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    service.connect(0)?.execute("CREATE TABLE plans (plan_id integer)")?;
    service.kill(0)?;
    let file = service.data(0).join("cluster-id");
    let own = fs::read(&file)?;
    for (claim, refusal) in [
        ("00000000deadbeef\n", "it is in the format of whatif 0.1"),
        ("format 200 cluster 00000000deadbeef\n", "it is in format 200"),
    ] {
        fs::write(&file, claim.repeat(2))?;
        service.restart(0)?;
        assert!(!service.wait_for_exit(0)?.success());
        assert!(service.log_tail().contains(refusal), "{}", service.log_tail());
    }
    fs::write(&file, own)?;
    service.restart(0)?;
    assert_eq!(answer(&mut service.connect(0)?, "SELECT count(*) FROM plans")?, "0");
    Ok(())
}

/// `OLD_WHATIF=path cargo test --release an_upgrade` starts from that program. By default it is this one.
#[test]
fn an_upgrade_that_interrupts_writes_loses_none() -> Result<()> {
    const NODES: usize = 5;
    // OLD_WHATIF makes the upgrade a real one. Off, since it needs a second program. Set it for a release. The gain was
    // not measured. See journal/format.md.
    let mut service = start(&std::env::var("OLD_WHATIF").unwrap_or_else(|_| WHATIF.into()), NODES)?;
    let mut writer = service.connect(NODES - 1)?;
    writer.execute("CREATE TABLE log (entry bigint) DISTRIBUTED BY (entry); SET merge_limit_terms = 0")?;
    let mut write = move |entry| {
        writer.execute(&format!("INSERT INTO log VALUES ({entry})"))?;
        writer.execute(&capture("later", entry))
    };
    write(1)?;
    let writing = std::thread::spawn(move || (2..).take_while(|entry| write(*entry).is_ok()).last().unwrap_or(1));
    (0..NODES).try_for_each(|node| service.upgrade(node, WHATIF))?;
    let acknowledged = writing.join().expect("the writer does not panic");
    (0..NODES).try_for_each(|node| service.restart(node))?;
    (0..NODES).try_for_each(|node| await_health(&service, node))?;
    // The write that failed may have taken effect.
    let found = factors(&service, 0..NODES, "later")?;
    assert!(found == [Some(acknowledged)] || found == [Some(acknowledged + 1)], "{found:?} after {acknowledged}");
    let counts = format!("SELECT count(*), count(DISTINCT entry) FROM log WHERE entry <= {acknowledged}");
    assert_eq!(answer(&mut service.connect(0)?, &counts)?, format!("{acknowledged}|{acknowledged}"));
    Ok(())
}
