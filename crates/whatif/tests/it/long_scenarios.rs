//! Scenarios of many statements, of many rows, and of joins by more than keys. Each is held to the same statements in earnest.

use anyhow::Result;
use bench::{Connection, Service};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::http::Http;
use crate::{WHATIF, pick};

/// The customers are more than a node keeps at hand.
const TABLES: &str = "
    CREATE TABLE plans (id int PRIMARY KEY, rate numeric(6,2) CHECK (rate >= 0)) DISTRIBUTED REPLICATED;
    CREATE TABLE customers (id int PRIMARY KEY, plan int REFERENCES plans, lines int CHECK (lines % 7 <> 0), note int);
    INSERT INTO plans SELECT n, 1 + n % 3 FROM generate_series(1, 40) n;
    INSERT INTO customers SELECT n, 1 + n % 10, 1 + n % 3, n FROM generate_series(1, 6000) n";
const REVENUE: &str = "SELECT count(*), sum(rate * lines), sum(note) FROM customers c JOIN plans p ON p.id = plan";

fn with_revenue(service: &Service) -> Result<Connection> {
    let mut client = service.connect(0)?;
    client.execute(&format!("{TABLES}; CREATE CAPTURE revenue AS {REVENUE} ALLOW (ALL)"))?;
    Ok(client)
}

/// The rows, or the error's code and message.
fn outcome(client: &mut Connection, sql: &str) -> Result<String> {
    Ok(client.run(sql)?.map_or_else(|it| format!("{} {}", it.code, it.message), |it| format!("{:?}", it.golden_rows())))
}

/// Holds a scenario to its statements in a transaction, and tells whether they have succeeded.
fn is_as_in_earnest(client: &mut Connection, statements: &[String]) -> Result<bool> {
    let supposed = outcome(client, &format!("WHAT IF ({}) TABLE revenue", statements.join("; ")))?;
    client.execute("BEGIN")?;
    let mut failure = None;
    for statement in statements {
        failure = client.run(statement)?.err();
        if failure.is_some() {
            break;
        }
    }
    let real = match &failure {
        Some(failure) => format!("{} {}", failure.code, failure.message),
        None => outcome(client, REVENUE)?,
    };
    client.execute("ROLLBACK")?;
    assert_eq!(supposed, real, "{statements:#?}");
    Ok(failure.is_none())
}

/// A statement of this kind, the `n`th of its scenario. A `faulty` one mostly breaks a constraint.
fn statement(kind: usize, n: usize, faulty: bool, rng: &mut StdRng) -> String {
    let (few, [sound, broken]) = (rng.random_range(1..6), [usize::from(!faulty), usize::from(faulty)]);
    match kind {
        0 => format!("UPDATE plans SET rate = rate - {}.01 WHERE id = {few}", 4 * broken),
        1 => format!("UPDATE plans SET rate = rate + {} WHERE id <= {few}", if faulty { -99 } else { 1 }),
        2 => format!("UPDATE customers SET lines = {} WHERE id = {few}", 7 + sound),
        3 => format!("UPDATE customers SET plan = {}, note = {n} WHERE id = {few}", 5 + 90 * broken),
        4 => format!("INSERT INTO plans VALUES ({}, 1)", 100 + n - broken),
        5 => format!("INSERT INTO customers VALUES (-{n}, {}, 1, 0)", few + 90 * broken),
        6 => format!("DELETE FROM plans WHERE id = {}", if faulty { few } else { 11 + n }),
        7 => format!("UPDATE plans SET id = {} WHERE id = {}", if faulty { 1 } else { 200 + n }, 11 + n),
        _ => format!("UPDATE customers SET plan = {} WHERE id = {few}", 100 + n - sound),
    }
}

#[test]
fn the_first_of_many_statements_to_break_a_constraint_fails_though_a_later_one_mends_it() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let (client, rng, mut outcomes) = (&mut with_revenue(&service)?, &mut StdRng::seed_from_u64(1), vec![]);
    for round in 0..36 {
        let (kinds, count) = ([round % 9, pick(rng, &[round % 9, round % 9, 4, 2])], rng.random_range(9..20));
        let faulty = (round / 9 % 2 == 1).then(|| rng.random_range(1..count));
        let statements = (0..count).map(|n| statement(kinds[(n + 1) % 2], n, faulty == Some(n), rng));
        outcomes.push(is_as_in_earnest(client, &Vec::from_iter(statements))?);
    }
    let counts = outcomes.into_iter().counts();
    assert!(counts[&true] >= 10 && counts[&false] >= 10, "{counts:?}");
    Ok(())
}

#[test]
fn many_statements_are_checked_in_a_few_queries() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let client = &mut with_revenue(&service)?;
    let count = || {
        let metrics = http.get("/metrics").1;
        let count =
            metrics.lines().find_map(|line| line.strip_prefix("whatif_constraint_queries_total ")?.parse().ok());
        count.unwrap_or(0_u32)
    };
    for statement in [
        "UPDATE customers SET lines = lines + 7 WHERE id <= #",
        "INSERT INTO customers VALUES (6000 - 6001 * #, 1, 1, 0); INSERT INTO customers VALUES (6000 + #, 1, 1, 0)",
        "DELETE FROM plans WHERE id = 10 + #",
    ] {
        let (statements, before) = ((1..=60).map(|n| statement.replace('#', &n.to_string())).join("; "), count());
        client.execute(&format!("WHAT IF ({statements}) TABLE revenue"))?;
        assert!(count() - before <= 4, "{} queries for {statement}", count() - before);
    }
    Ok(())
}

#[test]
fn many_inserted_rows_stay_vectors_and_are_all_checked() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let client = &mut with_revenue(&service)?;
    let insert = |[id, plan, lines]: [&str; 3]| {
        format!("INSERT INTO customers SELECT {id}, {plan}, {lines}, nullif(note % 5, 0) FROM customers")
    };
    let sound = insert(["-id", "nullif(plan, 3)", "lines"]);
    let later = ["UPDATE customers SET note = 9 WHERE id < -9", "DELETE FROM customers WHERE id % 11 = 0"];
    assert!(is_as_in_earnest(client, &[sound.clone(), later[0].into(), later[1].into()])?);
    for columns in [
        ["CASE id WHEN 5000 THEN -17 ELSE -id END", "plan", "lines"],
        ["CASE id WHEN 5000 THEN 17 ELSE -id END", "plan", "lines"],
        ["-id", "CASE id WHEN 5000 THEN 99 ELSE plan END", "lines"],
        ["-id", "plan", "CASE id WHEN 5000 THEN 14 ELSE lines END"],
    ] {
        assert!(!is_as_in_earnest(client, &[insert(columns)])?);
    }
    let explained = client.execute(&format!("EXPLAIN WHAT IF ({sound}) {REVENUE}"))?.golden_rows().concat();
    assert!(explained.iter().any(|line| line.contains("Series")), "{explained:#?}");
    Ok(())
}

#[test]
fn a_join_by_a_period_holds_the_other_tables_rows() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let client = &mut with_revenue(&service)?;
    client.execute(
        "CREATE TABLE offers (plan int, starts int, ends int, gift int);
         INSERT INTO offers SELECT nullif(n % 4, 0), 400 * n, nullif(400 * n + 300, 1100), nullif(n, 5) FROM generate_series(1, 12) n",
    )?;
    for on in [
        "c.id >= o.starts AND c.id < o.ends",
        "c.id BETWEEN o.starts AND o.ends AND c.plan = o.plan AND c.lines > 1",
        "c.id - o.starts BETWEEN 0 AND 9 AND o.gift = 3",
        "c.id < o.ends AND o.gift > 99",
    ] {
        let gift = format!("(SELECT gift FROM offers o WHERE {on})");
        let has_offer = format!("EXISTS (SELECT FROM offers o WHERE {on})");
        for (statement, note, stays) in [
            (
                format!("UPDATE customers c SET note = o.gift + c.lines FROM offers o WHERE {on}"),
                format!("CASE WHEN {has_offer} THEN {gift} + lines ELSE note END"),
                "true".into(),
            ),
            (format!("UPDATE customers c SET note = {has_offer}::int"), format!("{has_offer}::int"), "true".into()),
            (format!("DELETE FROM customers c USING offers o WHERE {on}"), "note".into(), format!("NOT {has_offer}")),
            (format!("DELETE FROM customers c WHERE NOT {has_offer}"), "note".into(), has_offer.clone()),
        ] {
            let supposed = format!("WHAT IF ({statement}) SELECT count(note), sum(id * note) FROM customers");
            let rows = format!("SELECT id, {note} AS note FROM customers c WHERE {stays}");
            let expected = outcome(client, &format!("SELECT count(note), sum(id * note) FROM ({rows}) t"))?;
            assert_eq!(outcome(client, &supposed)?, expected, "{statement}");
            assert!(is_as_in_earnest(client, std::slice::from_ref(&statement))?);
            // A list of the changed table's ids would have no comparison.
            let explained = client.execute(&format!("EXPLAIN {supposed}"))?.golden_rows().concat().join("\n");
            assert!(on.contains("99") || explained.contains(">="), "{explained}");
        }
    }
    Ok(())
}
