//! Constraints between writers, through restarts and backups, and for those who may not read the tables.

use std::time::Duration;

use anyhow::Result;
use bench::{Connection, Service};
use oracle::postgres;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::WHATIF;
use crate::http::Http;
use crate::rights::value;

/// No key is the distribution key.
const TABLES: &str = "
    CREATE TABLE plans (id int PRIMARY KEY, rate numeric(6,2) CHECK (rate >= 0)) DISTRIBUTED RANDOMLY;
    CREATE TABLE customers (region int, id int PRIMARY KEY, plan int REFERENCES plans);
    INSERT INTO plans VALUES (1, 2), (2, 3), (3, 4);
    INSERT INTO customers SELECT n % 7, n, 1 + n % 2 FROM generate_series(1, 40) n";
const CAPTURE: &str = "
    CREATE CAPTURE revenue AS SELECT sum(rate) FROM customers c JOIN plans p ON p.id = plan
    ALLOW (UPDATE plans SET rate BY (id); INSERT INTO plans; UPDATE customers SET plan, region BY (region))";
const BROKEN_ROWS: &str = "
    SELECT (SELECT count(*) - count(DISTINCT id) FROM plans) + (SELECT count(*) - count(DISTINCT id) FROM customers)
      + (SELECT count(*) FROM customers WHERE plan NOT IN (SELECT id FROM plans))";

fn code(client: &mut Connection, sql: &str) -> String {
    client.run(sql).unwrap().map_or_else(|failure| failure.code, |_| "ok".into())
}

#[test]
fn of_two_writes_that_break_a_constraint_together_the_second_fails() -> Result<()> {
    let service = Service::start(WHATIF, 3)?;
    let [one, other] = &mut [service.connect(0)?, service.connect(2)?];
    let [child, parent] = ["INSERT INTO customers VALUES (1, 50, 3)", "DELETE FROM plans WHERE id = 3"];
    // Each pair is tried in both orders.
    let pairs = [
        (child, "INSERT INTO customers VALUES (2, 50, 1)", "23505"),
        (child, "INSERT INTO customers SELECT 2, n, 1 FROM generate_series(41, 30000) n", "23505"),
        (child, "UPDATE customers SET id = 50 WHERE id = 4", "23505"),
        (child, "INSERT INTO customers VALUES (1, 51, 3)", "ok"),
        ("INSERT INTO customers VALUES (1, 50, 3); DELETE FROM customers WHERE id = 50", child, "ok"),
        (child, "UPDATE customers SET region = 9", "ok"),
        (child, parent, "23503"),
        (child, "UPDATE plans SET id = 4 WHERE id = 3", "23503"),
        (child, "TRUNCATE plans, customers", "23503"),
        ("UPDATE customers SET plan = 3 WHERE id = 4", parent, "23503"),
        (child, "UPDATE plans SET rate = 1", "ok"),
        (child, "DELETE FROM plans WHERE id = 3; INSERT INTO plans VALUES (3, 9)", "ok"),
        ("INSERT INTO customers VALUES (1, 50, 2)", parent, "ok"),
        (child, "ALTER TABLE plans ALTER id TYPE bigint USING CASE id WHEN 3 THEN 4 ELSE id END", "40001"),
        (child, "ALTER TABLE customers ADD CHECK (id < 45)", "40001"),
        ("CREATE TABLE offers (plan int REFERENCES plans); INSERT INTO offers VALUES (3)", parent, "40001"),
    ];
    for (first, second, expected) in pairs.into_iter().flat_map(|(a, b, code)| [(a, b, code), (b, a, code)]) {
        one.execute(&format!("DROP TABLE IF EXISTS plans, customers, offers; {TABLES}"))?;
        other.execute(&format!("BEGIN; {second}"))?;
        one.execute(first)?;
        assert_eq!(code(other, "COMMIT"), expected, "{first}; and then {second}");
        assert_eq!(value(one, BROKEN_ROWS), "0");
    }
    Ok(())
}

#[test]
fn writers_on_all_nodes_never_leave_a_key_twice_or_a_row_without_its_parent() -> Result<()> {
    let service = Service::start(WHATIF, 3)?;
    service.connect(0)?.execute(TABLES)?;
    let write = |writer: usize| -> Result<Vec<i32>> {
        let (client, mut random) = (&mut service.connect(writer % 3)?, StdRng::seed_from_u64(writer as u64));
        let mut won = vec![];
        for round in 0..25 {
            let (contested, own, plan) = (100 + round, 1000 * (writer as i32 + 1) + round, random.random_range(3..6));
            match &*code(client, &format!("INSERT INTO customers VALUES ({writer}, {contested}, 1)")) {
                "ok" => won.push(contested),
                other => assert_eq!(other, "23505"),
            }
            let row = format!("{writer},{own},2\n");
            client.copy("customers", row.as_bytes())?.map_err(|failure| anyhow::anyhow!("{failure}"))?;
            let sql = match random.random_range(0..5) {
                0 => format!("INSERT INTO plans VALUES ({plan}, 1)"),
                1 | 2 => format!("DELETE FROM plans WHERE id = {plan}"),
                3 => format!("INSERT INTO customers VALUES (9, -{own}, {plan})"),
                _ => format!("DELETE FROM customers WHERE plan = {plan}"),
            };
            let outcome = code(client, &sql);
            assert!(["ok", "23503", "23505"].contains(&&*outcome), "{sql}: {outcome}");
            assert_eq!(value(client, BROKEN_ROWS), "0");
        }
        Ok(won)
    };
    let won = std::thread::scope(|threads| {
        let writers = Vec::from_iter((0..6).map(|writer| threads.spawn(move || write(writer))));
        writers.into_iter().map(|writer| writer.join().unwrap()).collect::<Result<Vec<_>>>()
    });
    let mut won = won?.concat();
    won.sort_unstable();
    assert_eq!(won, Vec::from_iter(100..125));
    assert_eq!(
        value(&mut service.connect(1)?, "SELECT count(*) FROM customers WHERE id > 0"),
        (40 + 25 + 6 * 25).to_string()
    );
    Ok(())
}

#[test]
fn constraints_outlast_a_restart_a_purge_and_a_restore() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let start = || -> Result<Service> {
        let mut service = Service::start(WHATIF, 1)?;
        service.set_flag(0, "--backup-folder", &folder.path().to_string_lossy());
        service.restart(0).map(|()| service)
    };
    let check = |service: &Service| -> Result<()> {
        let client = &mut service.connect(0)?;
        for (sql, expected) in [
            ("INSERT INTO plans VALUES (1, 1)", "23505"),
            ("UPDATE plans SET rate = -1", "23514"),
            ("DELETE FROM plans WHERE id = 1", "23503"),
            ("UPDATE customers SET plan = 9", "23503"),
        ] {
            assert_eq!(
                [code(client, sql), code(client, &format!("WHAT IF ({sql}) TABLE rates"))],
                [expected; 2],
                "{sql}"
            );
        }
        Ok(())
    };
    let mut service = start()?;
    service
        .connect(0)?
        .execute(&format!("{TABLES}; CREATE CAPTURE rates AS SELECT sum(rate) FROM plans ALLOW (ALL)"))?;
    service.connect(0)?.execute("DELETE FROM customers WHERE id = 1; PURGE TABLE customers")?;
    assert_eq!(code(&mut service.connect(0)?, "WHAT IF (DELETE FROM plans) TABLE rates"), "WI001");
    service.connect(0)?.execute("REFRESH CAPTURE rates")?;
    service.restart(0)?;
    check(&service)?;
    let path = folder.path().join("archive").display().to_string();
    service.connect(0)?.execute(&format!("BACKUP TO '{path}'"))?;
    let restored = start()?;
    restored.connect(0)?.execute(&format!("RESTORE FROM '{path}'"))?;
    check(&restored)
}

#[test]
fn only_those_who_may_read_a_table_are_told_its_values() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let grants = "CREATE USER ann PASSWORD 'x'; GRANT SELECT ON revenue TO ann; GRANT INSERT, DELETE ON plans TO ann";
    service.connect(0)?.execute(&format!("{TABLES}; {CAPTURE}; {grants}; GRANT CREATE ON SCHEMA public TO ann"))?;
    let (host, port) = service.addresses()[0].rsplit_once(':').map(|(a, b)| (a.to_owned(), b.to_owned())).unwrap();
    let told = |user: &str, sql: &str| {
        let mut config: postgres::Config =
            format!("host={host} port={port} dbname=whatif user={user} password=x").parse().unwrap();
        let error = config
            .connect_timeout(Duration::from_secs(60))
            .connect(postgres::NoTls)
            .unwrap()
            .batch_execute(sql)
            .unwrap_err();
        let error = error.as_db_error().unwrap();
        format!("{} {}: {}", error.code().code(), error.constraint().unwrap_or("-"), error.detail().unwrap_or("-"))
    };
    for (sql, to_owner, to_ann) in [
        ("INSERT INTO plans VALUES (1, 1)", "23505 plans_pkey: Key (id)=(1) already exists.", "23505 plans_pkey: -"),
        (
            "WHAT IF (UPDATE plans SET rate = rate - 2.5) TABLE revenue",
            "23514 plans_rate_check: Failing row contains (1, -0.50).",
            "23514 plans_rate_check: -",
        ),
        (
            "WHAT IF (UPDATE customers SET plan = 4) TABLE revenue",
            "23503 customers_plan_fkey: Key (plan)=(4) is not present in table \"plans\".",
            "23503 customers_plan_fkey: Key is not present in table \"plans\".",
        ),
        // Whether it breaks anything would tell her that customer's plan.
        (
            "WHAT IF (UPDATE customers SET plan = plan + 2 WHERE id = 1) TABLE revenue",
            "23503 customers_plan_fkey: Key (plan)=(4) is not present in table \"plans\".",
            "42501 -: -",
        ),
    ] {
        assert_eq!([told("whatif", sql), told("ann", sql)], [to_owner, to_ann]);
    }
    assert_eq!(
        told("ann", "DELETE FROM plans"),
        "23503 customers_plan_fkey: Key is still referenced from table \"customers\"."
    );
    assert_eq!(told("ann", "CREATE TABLE probe (id int REFERENCES plans)"), "42501 -: -");
    Ok(())
}

#[test]
fn everyday_statements_need_few_queries() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let client = &mut service.connect(0)?;
    client.execute(&format!("{TABLES}; {CAPTURE}"))?;
    let count = || {
        let metrics = http.get("/metrics").1;
        metrics
            .lines()
            .find_map(|line| line.strip_prefix("whatif_constraint_queries_total ")?.parse::<u32>().ok())
            .unwrap_or(0)
    };
    for (sql, queries) in [
        ("WHAT IF (UPDATE customers SET region = 1) TABLE revenue", 0),
        (
            "WHAT IF (UPDATE plans SET rate = rate * 0.9 WHERE id = 1; UPDATE plans SET rate = rate - 1) TABLE revenue",
            0,
        ),
        ("WHAT IF (UPDATE plans SET rate = rate * $x) SWEEP $x FROM 0 TO 2 STEP 0.1 TABLE revenue", 0),
        ("WHAT IF (INSERT INTO plans VALUES (4, 1); UPDATE customers SET plan = 4 WHERE region = 1) TABLE revenue", 0),
        // The plans' keys are read once.
        ("WHAT IF (UPDATE customers SET plan = 2 WHERE region = 1) TABLE revenue", 1),
        ("WHAT IF (UPDATE customers SET plan = 3 WHERE region = 2) TABLE revenue", 0),
        ("INSERT INTO plans VALUES (4, 1)", 0),
        ("UPDATE plans SET rate = rate * 2", 0),
        ("DELETE FROM customers WHERE id = 1", 0),
    ] {
        let before = count();
        client.execute(sql)?;
        assert_eq!(count() - before, queries, "{sql}");
    }
    Ok(())
}

#[test]
fn restrict_holds_in_a_change_that_is_made_in_lots() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    service.set_flag(0, "--memory-mib", "400");
    service.restart(0)?;
    let client = &mut service.connect(0)?;
    client.execute(
        "CREATE TABLE p (k int PRIMARY KEY); CREATE TABLE c (k int REFERENCES p ON UPDATE RESTRICT);
        CREATE TABLE s AS SELECT generate_series(1, 500000) AS x; INSERT INTO p TABLE s; INSERT INTO c VALUES (2)",
    )?;
    assert_eq!(code(client, "UPDATE p SET k = 500001 - x FROM s WHERE k = x"), "23503");
    assert_eq!(code(client, "UPDATE p SET k = CASE x WHEN 2 THEN 2 ELSE -x END FROM s WHERE k = x"), "ok");
    Ok(())
}
