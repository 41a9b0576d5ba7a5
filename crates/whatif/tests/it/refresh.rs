//! That a refresh follows what has changed, and that the capture then answers as its query does on the new tables.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result};
use bench::fuzz::refreshes::Cases;
use bench::{Connection, Service};
use serde_json::json;

use crate::WHATIF;
use crate::governing::eventually;

const CUSTOMERS: u64 = 400;
const CALLS_A_DAY: u64 = 100;
const DAYS: u64 = 1200;

/// A query, what it allows, and a scenario.
type Captured = [&'static str; 3];

/// Its terms fold.
const REVENUE: Captured = [
    "SELECT region, date_trunc('month', day) AS month, count(*) AS calls, sum(seconds * rate) AS revenue, max(seconds)
     FROM calls JOIN customers USING (customer) JOIN plans USING (plan) GROUP BY 1, 2",
    "UPDATE plans SET rate; UPDATE customers SET plan; WHY NOT",
    "UPDATE plans SET rate = rate * 2 WHERE plan < 3; UPDATE customers SET plan = 1 WHERE region = 2",
];
/// It has a term for each call.
const ITEMISED: Captured = [
    "SELECT region, sum(round(seconds * rate / 7, 2)) AS revenue, avg(seconds)
     FROM calls JOIN customers USING (customer) JOIN plans USING (plan) GROUP BY 1",
    "UPDATE plans SET rate; UPDATE customers SET plan; DELETE FROM calls",
    "DELETE FROM calls WHERE id % 5 = 0; UPDATE customers SET plan = 1 WHERE customer < 50",
];
/// Its terms do not tell which month they are of.
const BEST_PLAN: Captured = [
    "SELECT region, sum(best) FROM customers JOIN (SELECT customer, min(bill) AS best FROM (
         SELECT customer, plan, sum(plan + greatest(0, seconds - 200 * plan) * rate) AS bill
         FROM (SELECT customer, sum(seconds) AS seconds FROM calls GROUP BY 1, date_trunc('month', day)) used, plans
         GROUP BY 1, 2) offers GROUP BY 1) advice USING (customer) GROUP BY 1",
    "UPDATE plans SET rate; INSERT INTO plans",
    "UPDATE plans SET rate = 0.001 WHERE plan = 2",
];
const DEAREST: Captured = [
    "SELECT customer, day, sum(seconds * rate) AS charge FROM calls JOIN customers USING (customer) JOIN plans USING (plan)
     GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 5",
    "UPDATE calls SET seconds",
    "UPDATE calls SET seconds = 9000 WHERE id = 5",
];
const RUNNING: Captured = [
    "SELECT plan, count(*), rank() OVER (ORDER BY count(*)) FROM (
         SELECT plan, rate, sum(seconds) OVER (PARTITION BY customer, date_trunc('month', day) ORDER BY id) AS so_far
         FROM calls JOIN customers USING (customer) JOIN plans USING (plan)) running WHERE so_far * rate > 20 GROUP BY 1",
    "UPDATE plans SET rate; DELETE FROM calls",
    "DELETE FROM calls WHERE seconds > 400",
];

/// Some years of calls.
struct Phones {
    client: Connection,
    captured: Vec<Captured>,
    service: Service,
}

impl Phones {
    fn on(nodes: usize, captured: &[Captured]) -> Result<Phones> {
        let service = Service::start(WHATIF, nodes)?;
        let mut phones = Phones { client: service.connect(0)?, captured: vec![], service };
        phones.client.execute(&format!(
            "CREATE TABLE plans (plan int, rate numeric(6, 4), name text) DISTRIBUTED REPLICATED;
             CREATE TABLE customers (customer bigint, region int, plan int) DISTRIBUTED BY (customer);
             CREATE TABLE calls (id int, customer bigint, day date, seconds int) DISTRIBUTED BY (customer);
             INSERT INTO plans SELECT n, n / 100.0, 'plan' FROM generate_series(1, 8) n;
             INSERT INTO customers SELECT n, n % 5, n % 8 + 1 FROM generate_series(1, {CUSTOMERS}) n; {}",
            days(0, DAYS)
        ))?;
        captured.iter().try_for_each(|captured| phones.capture(*captured))?;
        Ok(phones)
    }

    fn capture(&mut self, captured @ [query, allow, _]: Captured) -> Result<()> {
        self.client.execute(&format!("CREATE CAPTURE c{} AS {query} ALLOW ({allow})", self.captured.len()))?;
        self.captured.push(captured);
        Ok(())
    }

    /// Makes a change, refreshes every capture, and holds each to its query. All must tell the same of how they were refreshed.
    fn tells(&mut self, how: &str, change: &str) -> Result<()> {
        self.client.execute(change)?;
        for (number, [query, _, scenario]) in self.captured.iter().enumerate() {
            self.client.notices.clear();
            self.client.execute(&format!("REFRESH CAPTURE c{number}"))?;
            let told = &self.client.notices;
            assert!(told.iter().any(|notice| notice.contains(how)), "{change}: c{number}: {told:?}");
            for what_if in [String::new(), format!("WHAT IF ({scenario})")] {
                let rerun = self.client.execute(&format!("{what_if} {query}"))?;
                let answer = self.client.execute(&format!("{what_if} SELECT * FROM c{number}"))?;
                assert!(answer.equals(&rerun, false), "{change}: {what_if} {query}\n{answer}\n{rerun}");
            }
        }
        Ok(())
    }

    fn restart_with(&mut self, failpoints: &str) -> Result<()> {
        self.service.kill(0)?;
        self.service.restart_with(0, &[("FAILPOINTS", failpoints)])?;
        self.client = self.service.connect(0)?;
        Ok(())
    }

    /// The names of the first node's files.
    fn segments(&self) -> Result<BTreeSet<String>> {
        let files = std::fs::read_dir(self.service.data(0).join("store/segments"))?;
        Ok(files.flatten().map(|file| file.file_name().to_string_lossy().into_owned()).collect())
    }

    fn number(&mut self, query: &str) -> Result<f64> {
        Ok(self.client.execute(query)?.golden_rows().concat().first().context("it has no row")?.parse()?)
    }
}

fn days(first: u64, count: u64) -> String {
    format!(
        "INSERT INTO calls SELECT n, n * 7 % {CUSTOMERS} + 1, DATE '2026-01-01' + n / {CALLS_A_DAY}, n * 13 % 499 + 1
         FROM generate_series({}, {}) n",
        first * CALLS_A_DAY,
        (first + count) * CALLS_A_DAY - 1
    )
}

fn follows_changes(nodes: usize) -> Result<()> {
    let mut phones = Phones::on(nodes, &[REVENUE, ITEMISED, BEST_PLAN, DEAREST, RUNNING])?;
    phones.tells("nothing that it reads had changed", "SELECT 1")?;
    phones.tells("nothing that it reads had changed", "UPDATE calls SET seconds = seconds WHERE id % 999 = 0")?;
    // Small files are merged along the way, so the new rows are sometimes the tail of one.
    (DAYS..DAYS + 8).try_for_each(|day| phones.tells("calls +100 -0;", &days(day, 1)))?;
    phones.tells("calls +2 -0;", "INSERT INTO calls VALUES (-1, 7, '2026-02-03', 9000), (-2, 8, '2026-05-01', 1)")?;
    phones.tells("incrementally", "UPDATE calls SET seconds = 500 - seconds WHERE id % 997 = 5")?;
    phones.tells("incrementally", "DELETE FROM calls WHERE id = -1")?;
    phones.tells("incrementally", "DELETE FROM calls WHERE day < '2026-09-01'")?;
    // This lies beside terms of its month that are masked.
    phones.tells("incrementally", "INSERT INTO calls VALUES (-3, 7, '2026-01-03', 900)")?;
    // Where the rates are part of the terms, this changes an eighth of them.
    phones.tells("refreshing", "UPDATE plans SET rate = rate + 0.5 WHERE plan = 3")?;
    phones.tells("incrementally", "UPDATE customers SET plan = 5, region = 7 WHERE customer = 77")?;
    let leaving = "DELETE FROM customers WHERE customer = 77; DELETE FROM calls WHERE customer = 77";
    phones.tells("incrementally", &format!("{}; {leaving}", days(DAYS + 8, 1)))
}

#[test]
fn changes_are_followed_on_one_node() -> Result<()> {
    follows_changes(1)
}

#[test]
fn changes_are_followed_on_a_cluster() -> Result<()> {
    follows_changes(3)
}

#[test]
fn a_customers_changes_are_followed_in_his_own_shard() -> Result<()> {
    let mut phones = Phones::on(1, &[])?;
    phones.client.execute("SET merge_limit_terms = 100")?;
    let folded =
        "SELECT sum(round(seconds * rate / 7, 2)) FROM calls JOIN customers USING (customer) JOIN plans USING (plan)";
    phones.capture([folded, "UPDATE plans SET rate", BEST_PLAN[2]])?;
    for customer in 1..=3 {
        let (before, his) = (phones.segments()?, format!("WHERE customer = {customer}"));
        let change = format!("UPDATE customers SET plan = 7 {his}; UPDATE calls SET seconds = 1 {his} AND id < 9000");
        phones.tells("incrementally", &change)?;
        let new = &phones.segments()? - &before;
        let shards = new.iter().filter_map(|name| name.split('-').nth(1)).filter(|shard| *shard != "ffffffff");
        assert_eq!(BTreeSet::from_iter(shards).len(), 1, "{new:?}");
    }
    Ok(())
}

#[test]
fn a_stray_date_keeps_no_totals_from_being_stored() -> Result<()> {
    let told = |change: &str| -> Result<Vec<String>> {
        let mut phones = Phones::on(1, &[])?;
        phones.client.execute(change)?;
        let yearly = BEST_PLAN[0].replace("'month'", "'year'").leak();
        phones.capture([yearly, BEST_PLAN[1], BEST_PLAN[2]])?;
        phones.client.execute(&days(DAYS, 1))?;
        phones.client.notices.clear();
        phones.client.execute("REFRESH CAPTURE c0")?;
        let told = phones.client.notices.iter().filter_map(|it| Some(it.split_once("tables of terms")?.1.to_owned()));
        let told = told.collect();
        phones.tells("incrementally", &days(DAYS + 1, 1)).map(|()| told)
    };
    // The totals are one more table, which the first refresh computes.
    assert_eq!(told("INSERT INTO calls VALUES (-1, 1, DATE '2900-01-01', 60)")?, told("SELECT 1")?);
    Ok(())
}

#[test]
fn a_feed_is_followed_through_lists() -> Result<()> {
    let mut phones = Phones::on(1, &[])?;
    phones.restart_with("listing::loose_files_max=return(0)")?;
    [REVENUE, ITEMISED, BEST_PLAN].into_iter().try_for_each(|captured| phones.capture(captured))?;
    for day in DAYS..DAYS + 9 {
        let moves =
            format!("UPDATE customers SET plan = {day} % 8 + 1, region = {day} % 5 WHERE customer % 97 = {day} % 97");
        let corrections =
            format!("UPDATE calls SET seconds = 500 - seconds WHERE id > 119000 AND id % 200 = {day} % 7");
        phones.tells("incrementally", &format!("{}; {moves}; {corrections}", days(day, 1)))?;
    }
    Ok(())
}

#[test]
fn scattered_corrections_rewrite_no_file() -> Result<()> {
    let mut phones = Phones::on(1, &[ITEMISED])?;
    phones.client.execute("UPDATE calls SET seconds = 0 WHERE id % 397 = 0; DELETE FROM calls WHERE id % 397 = 1")?;
    assert_eq!(phones.number("SELECT count(*) FROM calls WHERE seconds = 0 OR id % 397 < 2")?, 303.0);
    assert_eq!(phones.number("SELECT pinned_bytes FROM whatif.tables WHERE name = 'calls'")?, 0.0);
    phones.tells("calls +303 -606;", "SELECT 1")
}

#[test]
fn a_refresh_says_why_it_captures_afresh() -> Result<()> {
    let mut phones = Phones::on(1, &[REVENUE])?;
    phones.tells("may now be NULL", "INSERT INTO calls VALUES (-1, 7, '2026-02-03', NULL)")?;
    phones.tells("afresh: the changes reach too many", "UPDATE calls SET seconds = seconds + 1")?;
    phones.tells("afresh: its levels were chosen", &days(DAYS, 2 * DAYS))?;
    phones.tells("afresh: many rows were removed from all over", "DELETE FROM calls WHERE id % 11 = 0")?;
    phones.tells("afresh: its tables have other columns", "ALTER TABLE calls ADD note text")?;
    assert_eq!(phones.number("SELECT count(*) FROM whatif.captures WHERE refreshed LIKE 'afresh%columns'")?, 1.0);
    Ok(())
}

#[test]
fn what_the_plans_presume_is_checked_again() -> Result<()> {
    let padded = "SELECT region, sum(seconds) FROM calls LEFT JOIN customers USING (customer) GROUP BY 1";
    let mut phones =
        Phones::on(1, &[[padded, "DELETE FROM customers BY (plan)", "DELETE FROM customers WHERE plan = 1"]])?;
    phones.tells("incrementally", "INSERT INTO customers VALUES (401, 1, 1)")?;
    phones.tells("a key is no longer unique", "INSERT INTO customers VALUES (7, 1, 1)")?;

    // The quotient is a product only while it has room for all its places.
    let mut phones = Phones::on(1, &[])?;
    phones
        .client
        .execute("CREATE TABLE sums AS SELECT n % 8 AS plan, n::bigint AS worth FROM generate_series(1, 30000) n")?;
    let levied = "SELECT round(sum(worth * rate / 1000), 7) FROM sums JOIN plans USING (plan)";
    phones.capture([levied, "UPDATE plans SET rate", "UPDATE plans SET rate = 12.3457"])?;
    phones.tells("incrementally", "INSERT INTO sums VALUES (1, 90000)")?;
    phones.tells("narrower range", "INSERT INTO sums VALUES (1, 1234567890123456789)")
}

#[test]
fn layers_are_merged_behind_the_refreshes() -> Result<()> {
    let by_id = ["SELECT sum(seconds * rate) FROM calls, plans", "UPDATE calls SET seconds BY (id)", DEAREST[2]];
    let mut phones = Phones::on(1, &[by_id])?;
    let bytes = "SELECT bytes FROM whatif.captures WHERE state = 'committed'";
    let at_first = phones.number(bytes)?;
    phones.tells("calls +0 -24000;", "DELETE FROM calls WHERE id < 24000")?;
    eventually("the masked terms are gone", || phones.number(bytes).unwrap() < 0.9 * at_first);
    phones.tells("calls +100 -0;", &days(DAYS, 1))
}

#[test]
fn a_merge_of_layers_gives_way_to_whatever_commits_first() -> Result<()> {
    let by_id = ["SELECT sum(seconds * rate) FROM calls, plans", "UPDATE calls SET seconds BY (id)", DEAREST[2]];
    for rival in ["REFRESH CAPTURE c0", "PURGE TABLE calls", "DROP CAPTURE c0"] {
        let mut phones = Phones::on(1, &[by_id])?;
        phones.restart_with("refresh::merged=1*sleep(15000)")?;
        phones.tells("calls +0 -24000;", "DELETE FROM calls WHERE id < 24000")?;
        eventually("the merge runs", || phones.number("SELECT count(*) FROM whatif.pending").unwrap() > 0.0);
        phones.client.execute("DELETE FROM calls WHERE id < 24100")?;
        phones.client.execute(rival)?;
        eventually("the merge gives way", || phones.service.log().contains("layers stay as they are"));
        if rival.starts_with("DROP") {
            assert_eq!(phones.number("SELECT count(*) FROM whatif.captures")?, 0.0);
        } else {
            assert_eq!(phones.number("SELECT count(*) FROM whatif.captures WHERE unpurged")?, 0.0);
            phones.tells("nothing that it reads had changed", "SELECT 1")?;
        }
    }
    Ok(())
}

pub fn is_in_a_file(folder: &Path, wanted: &str) -> bool {
    std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).any(|path| {
        let has_it = |bytes: Vec<u8>| bytes.windows(wanted.len()).any(|bytes| bytes == wanted.as_bytes());
        is_in_a_file(&path, wanted) || std::fs::read(&path).is_ok_and(has_it)
    })
}

#[test]
fn a_masked_customer_is_on_no_disk_after_a_purge() -> Result<()> {
    // The greatest of all names, and so in the statistics too.
    const ERASED: &str = "zQ8#kW2!vB7%";
    let mut phones = Phones::on(3, &[])?;
    phones.client.execute(&format!(
        "CREATE TABLE people DISTRIBUTED BY (customer) AS
         SELECT n::bigint AS customer, CASE n WHEN 7 THEN '{ERASED}' ELSE 'no. ' || n END AS name FROM generate_series(1, 40000) n"
    ))?;
    let query = "SELECT name, sum(seconds) FROM calls JOIN people USING (customer) GROUP BY 1";
    phones.capture([
        query,
        "DELETE FROM calls; DELETE FROM people; WHY NOT",
        "DELETE FROM people WHERE customer > 100",
    ])?;
    phones.tells("people +0 -1;", "DELETE FROM calls WHERE customer = 7; DELETE FROM people WHERE customer = 7")?;
    let disks = |phones: &Phones| (0..3).filter(|node| is_in_a_file(phones.service.data(*node), ERASED)).count();
    assert_eq!(disks(&phones), 3);
    phones.tells("nothing that it reads had changed", "PURGE TABLE calls, people")?;
    eventually("it is erased", || disks(&phones) == 0);
    Ok(())
}

#[test]
fn rows_that_no_temporary_table_has_leave_the_disk_while_the_session_lasts() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let notes = |n| format!("CREATE TEMP TABLE notes{n} AS SELECT g FROM generate_series(1, 100) g");
    let copy = "CREATE TEMP TABLE copy AS TABLE people";
    let after_four = |last: &[String]| (0..4).map(notes).chain(last.to_vec()).collect();
    let (mut operator, mut sessions) = (service.connect(0)?, vec![]);
    operator.execute("CREATE TABLE people AS SELECT 'Jane Roe' AS name")?;
    for steps in [
        vec![format!("BEGIN; {}; SAVEPOINT s; {copy}; ROLLBACK TO s; COMMIT", notes(0))],
        vec![format!("{}; {copy}", notes(0)), "DROP TABLE copy".into()],
        after_four(&[format!("BEGIN; {copy}; ROLLBACK")]),
        after_four(&[copy.into(), "DELETE FROM copy".into()]),
    ] {
        let mut session = service.connect(0)?;
        steps.iter().try_for_each(|step| session.execute(step).map(drop))?;
        session.execute("SELECT sum(g) FROM notes0")?;
        sessions.push(session);
    }
    assert!(is_in_a_file(service.data(0), "Jane Roe"));
    operator.execute("DELETE FROM people")?;
    operator.execute("PURGE TABLE people")?;
    eventually("she is erased", || !is_in_a_file(&service.data(0).join("store"), "Jane Roe"));
    for session in &mut sessions {
        session.execute("INSERT INTO notes0 VALUES (1)")?;
        assert_eq!(session.execute("SELECT sum(g) FROM notes0")?.scalar(), Some("5051"));
    }
    Ok(())
}

/// The first change moves a row behind its peers, and leaves the terms alone.
#[test]
fn an_ordered_aggregate_is_followed_though_its_peers_change_places() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let mut client = service.connect(0)?;
    for ordered in [
        "percentile_disc(0.5) WITHIN GROUP (ORDER BY size)",
        "mode() WITHIN GROUP (ORDER BY size)",
        "string_agg(size, '')",
    ] {
        let query =
            format!("SELECT shop, {ordered}, sum(round(weight * price)) FROM sales JOIN goods USING (good) GROUP BY 1");
        client.execute(
            "DROP TABLE IF EXISTS sales, goods;
             CREATE TABLE goods DISTRIBUTED REPLICATED AS SELECT n AS good, n AS price FROM generate_series(0, 4) n;
             CREATE TABLE sales DISTRIBUTED REPLICATED AS
             SELECT n / 5 AS shop, n % 5 AS good, 'S' AS size, n * 1.5 AS weight FROM generate_series(0, 99999) n",
        )?;
        client.execute(&format!("CREATE OR REPLACE CAPTURE c AS {query} ALLOW (UPDATE goods SET price)"))?;
        for change in ["UPDATE sales SET size = 'S' WHERE good = 0", "DELETE FROM sales WHERE good = 3"] {
            client.execute(&format!("{change} AND shop = 7"))?;
            client.execute("REFRESH CAPTURE c")?;
            assert!(client.execute("SELECT * FROM c")?.equals(&client.execute(&query)?, false), "{ordered}: {change}");
        }
    }
    Ok(())
}

#[test]
fn groups_over_a_union_with_a_folded_branch_are_refreshed() -> Result<()> {
    let query = "SELECT calls > 3 AS busy, count(*), sum(used) FROM (
         SELECT count(*) AS calls, sum(seconds) AS used FROM calls GROUP BY customer, day
         UNION ALL SELECT plan, region FROM customers) items GROUP BY 1";
    let mut phones = Phones::on(1, &[[query, "DELETE FROM calls", "DELETE FROM calls WHERE id % 5 = 0"]])?;
    phones.tells("refreshing", &days(DAYS, 1))?;
    phones.tells("refreshing", "DELETE FROM calls WHERE id < 9; UPDATE customers SET plan = 1 WHERE customer = 5")
}

#[test]
fn random_refreshes_equal_new_captures() -> Result<()> {
    let campaign = bench::Campaign { binary: WHATIF.into(), nodes: 1, threads: 3, seeds: 0..36 };
    let tally =
        bench::fuzz::refreshes::run(&campaign, Cases::Small, |seed, script| anyhow::bail!("seed {seed}:\n{script}"))?;
    assert!(tally["incrementally"] > 200, "{tally:?}");
    Ok(())
}

#[test]
fn random_reloads_are_followed() -> Result<()> {
    for seeds in [0..6, 15..18] {
        let campaign = bench::Campaign { binary: WHATIF.into(), nodes: 1, threads: 3, seeds };
        let tally = bench::fuzz::refreshes::run(&campaign, Cases::Reloads, |seed, script| {
            anyhow::bail!("seed {seed}:\n{script}")
        })?;
        assert!(tally.contains_key("incrementally"), "{tally:?}");
    }
    Ok(())
}

#[test]
fn why_not_that_is_too_long_for_clues_is_followed() -> Result<()> {
    let mut phones = Phones::on(1, &[])?;
    phones.client.execute("SET shrink_thresholds = 1000")?;
    let query =
        "SELECT customer, day, sum(seconds) FROM calls WHERE seconds > 9 GROUP BY 1, 2 HAVING sum(seconds) > 490";
    phones.capture([query, "DELETE FROM calls BY (seconds); WHY NOT", "DELETE FROM calls WHERE seconds = 499"])?;
    phones.tells("incrementally", &days(DAYS, 1))
}

/// The payments of a heavy customer lie in many shards, and after the reload in his own. Some may have been there by chance, so there
/// are several.
#[test]
fn a_key_that_is_heavy_no_more_is_counted_once() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let mut client = service.connect(0)?;
    let query = "SELECT c.customer % 3 AS team, count(*) AS calls, sum(c.seconds) AS seconds FROM calls c
                 WHERE EXISTS (SELECT 1 FROM payments p WHERE p.customer = c.customer) GROUP BY 1";
    client.execute(
        "CREATE TABLE calls (id integer, customer integer, seconds integer) DISTRIBUTED BY (customer);
         CREATE TABLE payments (id integer, customer integer) DISTRIBUTED BY (customer);
         INSERT INTO calls SELECT g, g % 20000, g % 97 FROM generate_series(1, 900000) g",
    )?;
    for heavy in 4..=7 {
        let reload = |rows: u32| {
            format!(
                "TRUNCATE payments; INSERT INTO payments
                 SELECT g, CASE WHEN g > 36000 THEN {heavy} ELSE 8 + g % 20000 END FROM generate_series(1, 36000 + {rows}) g"
            )
        };
        client.execute(&reload(12000))?;
        client.execute(&format!("CREATE OR REPLACE CAPTURE paid AS {query} ALLOW (DELETE FROM calls)"))?;
        client.execute(&reload(9000))?;
        client.execute("REFRESH CAPTURE paid")?;
        let (answer, right) = (client.execute("TABLE paid")?, client.execute(query)?);
        assert!(answer.equals(&right, false), "{answer}\n{right}");
    }
    Ok(())
}

#[test]
fn an_extreme_that_a_lake_has_lost_is_found_again() -> Result<()> {
    let (folder, mut service) = (tempfile::tempdir()?, Service::start(WHATIF, 1)?);
    let path = folder.path().display().to_string();
    service.restart_with_flags(0, &["--import-folder", &path, "--export-folder", &path])?;
    let mut client = service.connect(0)?;
    for (file, rows) in [("first", "0, 599"), ("rest", "600, 59999")] {
        client.execute(&format!(
            "COPY (SELECT n / 600 AS day, n % 3 AS kind, n % 97 AS seconds FROM generate_series({rows}) n)
             TO '{path}/{file}.parquet' (FORMAT parquet)"
        ))?;
    }
    let query = "SELECT kind, min(day), sum(seconds) FROM calls GROUP BY 1";
    // In Delta's log a file can be removed and still be read.
    std::fs::create_dir(folder.path().join("_delta_log"))?;
    let commit = |version: u32, actions: &[serde_json::Value]| {
        let lines = Vec::from_iter(actions.iter().map(ToString::to_string));
        std::fs::write(format!("{path}/_delta_log/{version:020}.json"), lines.join("\n"))
    };
    let file = |name: &str| {
        let size = std::fs::metadata(folder.path().join(name)).unwrap().len();
        json!({"path": name, "size": size, "partitionValues": {}, "modificationTime": 0, "dataChange": true})
    };
    let fields = ["day", "kind", "seconds"]
        .map(|name| json!({"name": name, "type": "integer", "nullable": true, "metadata": {}}));
    let table = json!({
        "id": "calls", "format": {"provider": "parquet", "options": {}}, "partitionColumns": [], "configuration": {},
        "schemaString": json!({"type": "struct", "fields": fields}).to_string(),
    });
    let protocol = json!({"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}});
    commit(
        0,
        &[
            protocol,
            json!({"metaData": table}),
            json!({"add": file("first.parquet")}),
            json!({"add": file("rest.parquet")}),
        ],
    )?;
    client.execute(&format!("CREATE EXTERNAL TABLE calls STORED AS delta LOCATION '{path}'"))?;
    client.execute(&format!("CREATE CAPTURE usage AS {query}"))?;
    commit(1, &[json!({"remove": file("first.parquet")})])?;
    client.execute("REFRESH CAPTURE usage")?;
    assert!(client.notices.iter().any(|notice| notice.contains("incrementally")), "{:?}", client.notices);
    assert!(client.execute("TABLE usage")?.equals(&client.execute(query)?, false));
    Ok(())
}

#[test]
fn a_capture_that_has_lost_a_file_is_made_afresh() -> Result<()> {
    const ASK: &str = "WHAT IF (UPDATE t SET v = v * 2 WHERE id % 7 = 0) SELECT sum(s) FROM c";
    let mut service = Service::start(WHATIF, 1)?;
    let mut client = service.connect(0)?;
    let folder = service.data(0).join("store/segments");
    let files = || BTreeSet::from_iter(folder.read_dir().into_iter().flatten().flatten().map(|file| file.path()));
    client.execute("CREATE TABLE t AS SELECT id, id % 10 AS k, id % 977 AS v FROM generate_series(1, 50000) id")?;
    let of_the_table = files();
    client.execute("CREATE CAPTURE c AS SELECT k, sum(v) AS s FROM t GROUP BY 1 ALLOW (UPDATE t SET v)")?;
    let right = client.execute(ASK)?.rows;
    service.kill(0)?;
    let contents = (&files() - &of_the_table).into_iter().filter_map(|path| Some((std::fs::read(&path).ok()?, path)));
    let (mut bytes, path) = contents.max_by_key(|(bytes, _)| bytes.len()).context("a capture has files")?;
    bytes[100] ^= 1;
    std::fs::write(path, bytes)?;
    service.restart(0)?;
    let mut client = service.connect(0)?;
    client.execute("REFRESH CAPTURE c")?;
    let how = client.execute("SELECT refreshed FROM whatif.captures")?.rows;
    assert_eq!(how, [[Some("afresh: it had lost a file".to_owned())]]);
    assert_eq!(client.execute(ASK)?.rows, right);
    Ok(())
}
