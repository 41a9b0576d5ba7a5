//! That a refresh reads what has changed, and that the capture then answers as its query does on the new tables.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bench::{Connection, Service};

use crate::WHATIF;

const CUSTOMERS: u64 = 400;
const CALLS_A_DAY: u64 = 250;
const DAYS: u64 = 240;
const CALLS: u64 = DAYS * CALLS_A_DAY;

/// A query, what it allows, and a scenario.
type Captured = [&'static str; 3];

/// Its terms fold.
const REVENUE: Captured = [
    "SELECT region, date_trunc('month', day) AS month, count(*) AS calls, sum(seconds * rate) AS revenue
     FROM calls JOIN customers USING (customer) JOIN plans USING (plan) GROUP BY 1, 2",
    "UPDATE plans SET rate; UPDATE customers SET plan BY (region)",
    "UPDATE plans SET rate = rate * 2 WHERE plan < 3; UPDATE customers SET plan = 1 WHERE region = 2",
];
/// It has a term for each call.
const ITEMISED: Captured = [
    "SELECT region, date_trunc('month', day) AS month, sum(round(seconds * rate / 7, 2)) AS revenue
     FROM calls JOIN customers USING (customer) JOIN plans USING (plan) GROUP BY 1, 2",
    "UPDATE plans SET rate; UPDATE customers SET plan; DELETE FROM calls",
    "DELETE FROM calls WHERE id % 5 = 0; UPDATE customers SET plan = 1 WHERE customer < 50",
];
/// Each customer's month is billed as a whole.
const BUNDLES: Captured = [
    "SELECT month, sum(greatest(0, seconds - 4000) * rate) AS billed
     FROM (SELECT customer, date_trunc('month', day) AS month, sum(seconds) AS seconds FROM calls GROUP BY 1, 2) used
     JOIN customers USING (customer) JOIN plans USING (plan) GROUP BY 1",
    "UPDATE plans SET rate; UPDATE customers SET plan",
    "UPDATE plans SET rate = 1 WHERE plan = 2",
];
/// The same with so little allowed that no customer's month is stored.
const BUNDLES_BY_RATE: Captured = [BUNDLES[0], "UPDATE plans SET rate", BUNDLES[2]];
const LONGEST: Captured = [
    "SELECT customer, day, sum(seconds * rate) AS charge FROM calls JOIN customers USING (customer) JOIN plans USING (plan)
     GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 5",
    "UPDATE calls SET seconds",
    "UPDATE calls SET seconds = 9000 WHERE id = 5",
];

/// Eight months of calls, loaded a month at a time.
struct Phones {
    client: Connection,
    captured: Vec<Captured>,
    service: Service,
}

/// What a refresh says of itself.
#[derive(Debug)]
struct Told {
    notice: String,
    /// Of tables. None if it captured afresh.
    rows_read: Option<u64>,
}

impl Phones {
    fn on(nodes: usize, captured: &[Captured]) -> Result<Phones> {
        let service = Service::start(WHATIF, nodes)?;
        let mut phones = Phones { client: service.connect(0)?, captured: captured.to_vec(), service };
        phones.client.execute(&format!(
            "CREATE TABLE plans (plan int, rate numeric(6, 4), name text) DISTRIBUTED REPLICATED;
             CREATE TABLE customers (customer bigint, region int, plan int) DISTRIBUTED BY (customer);
             CREATE TABLE calls (id int, customer bigint, day date, seconds int) DISTRIBUTED BY (customer)
                 PARTITION BY (date_trunc('month', day));
             INSERT INTO plans SELECT n, n / 100.0, 'plan' FROM generate_series(1, 8) n;
             INSERT INTO customers SELECT n, n % 5, n % 8 + 1 FROM generate_series(1, {CUSTOMERS}) n"
        ))?;
        phones.add_days(0, DAYS)?;
        for (number, [query, allow, _]) in captured.iter().enumerate() {
            phones.client.execute(&format!("CREATE CAPTURE c{number} AS {query} ALLOW ({allow})"))?;
        }
        Ok(phones)
    }

    fn add_days(&mut self, first: u64, days: u64) -> Result<()> {
        let insert = format!(
            "INSERT INTO calls SELECT n, n * 7 % {CUSTOMERS} + 1, DATE '2026-01-01' + n / {CALLS_A_DAY}, n * 13 % 499 + 1
             FROM generate_series({}, {}) n",
            first * CALLS_A_DAY,
            (first + days) * CALLS_A_DAY - 1
        );
        self.client.execute(&insert).map(drop)
    }

    /// Makes a change, refreshes every capture, and holds each to its query.
    fn after(&mut self, change: &str) -> Result<Vec<Told>> {
        self.client.execute(change)?;
        let told = (0..self.captured.len()).map(|number| self.refresh(number)).collect::<Result<_>>()?;
        for (number, [query, _, scenario]) in self.captured.iter().enumerate() {
            for what_if in [String::new(), format!("WHAT IF ({scenario})")] {
                let rerun = self.client.execute(&format!("{what_if} {query}"))?;
                let answer = self.client.execute(&format!("{what_if} SELECT * FROM c{number}"))?;
                assert!(answer.equals(&rerun, false), "{change}: {what_if} {query}\n{answer}\n{rerun}");
            }
        }
        Ok(told)
    }

    fn refresh(&mut self, number: usize) -> Result<Told> {
        self.client.notices.clear();
        self.client.execute(&format!("REFRESH CAPTURE c{number}"))?;
        let is_about_it = |notice: &&String| notice.contains("afresh") || notice.contains("what changed");
        let notice = self.client.notices.iter().find(is_about_it).context("it tells nothing")?.clone();
        let rows_read = notice.split_once("read ").and_then(|(_, rest)| rest.split_once(" rows")?.0.parse().ok());
        Ok(Told { notice, rows_read })
    }

    fn reads_at_most(&mut self, rows: u64, change: &str) -> Result<()> {
        let told = self.after(change)?;
        assert!(told.iter().all(|told| told.rows_read.is_some_and(|read| read <= rows)), "{change}: {told:#?}");
        Ok(())
    }

    fn is_afresh(&mut self, reason: &str, change: &str) -> Result<()> {
        let told = self.after(change)?;
        assert!(told.iter().all(|told| told.rows_read.is_none() && told.notice.contains(reason)), "{told:#?}");
        Ok(())
    }

    fn bytes_of(&mut self, capture: &str) -> Result<f64> {
        let bytes = self.client.execute(&format!("SELECT bytes FROM whatif.captures WHERE name = '{capture}'"))?;
        Ok(bytes.golden_rows().concat().concat().parse()?)
    }
}

fn follows_calls(nodes: usize) -> Result<()> {
    let mut phones = Phones::on(nodes, &[REVENUE, ITEMISED, LONGEST])?;
    // The customers may be read for their terms, and for the calls'.
    let a_day = 2 * (CALLS_A_DAY + CUSTOMERS);
    phones.reads_at_most(0, "SELECT 1")?;
    // Small files are merged along the way, so the new rows are sometimes the tail of one.
    for day in DAYS..DAYS + 9 {
        phones.add_days(day, 1)?;
        phones.reads_at_most(a_day, "SELECT 1")?;
    }
    phones.reads_at_most(a_day, "INSERT INTO calls VALUES (-1, 7, '2026-02-03', 9000), (-2, 8, '2026-05-01', 1)")?;
    // An expired month is read to learn what goes, for terms and for variables. So may the next, if its files' bounds are loose.
    phones.reads_at_most(4 * (31 * CALLS_A_DAY + CUSTOMERS), "DELETE FROM calls WHERE day < '2026-02-01'")?;
    // These lie beside terms of their month that are masked.
    phones.reads_at_most(a_day, "INSERT INTO calls VALUES (-3, 7, '2026-01-03', 9000)")?;
    // Its file is read as it was and as it is, and its month to learn that no other call has its values.
    phones.reads_at_most(CALLS / 4, "UPDATE calls SET seconds = 1 WHERE id = 20000")
}

#[test]
fn calls_are_followed_on_one_node() -> Result<()> {
    follows_calls(1)
}

#[test]
fn calls_are_followed_on_a_cluster() -> Result<()> {
    follows_calls(3)
}

#[test]
fn a_late_call_has_only_its_month_billed_again() -> Result<()> {
    let mut phones = Phones::on(1, &[BUNDLES, BUNDLES_BY_RATE])?;
    // The month is read as it was and as it is.
    phones.reads_at_most(2 * (31 * CALLS_A_DAY + 2 * CUSTOMERS), "INSERT INTO calls VALUES (-1, 7, '2026-02-03', 9000)")
}

#[test]
fn prices_and_customers_are_followed() -> Result<()> {
    let mut phones = Phones::on(1, &[REVENUE, ITEMISED, BUNDLES])?;
    phones.reads_at_most(50, "UPDATE plans SET rate = rate + 0.5 WHERE plan = 3")?;
    assert!(phones.after("UPDATE plans SET rate = rate")?[0].notice.ends_with(" kept"));
    phones.reads_at_most(10, "INSERT INTO customers VALUES (1000, 1, 1), (1001, 9, 2)")?;
    // A customer's calls are in one shard of eight, which is read for them as they were and as they are.
    phones.reads_at_most(CALLS / 3, "UPDATE customers SET plan = 5, region = 7 WHERE customer = 77")?;
    phones.reads_at_most(CALLS / 3, "DELETE FROM customers WHERE customer = 77")
}

#[test]
fn a_variable_gets_its_new_value_without_a_call_being_read() -> Result<()> {
    let by_rate = [REVENUE[0], "UPDATE plans SET rate", BUNDLES[2]];
    let mut phones = Phones::on(1, &[by_rate])?;
    phones.reads_at_most(100, "UPDATE plans SET rate = rate + 0.5 WHERE plan IN (3, 4)")?;
    phones.add_days(DAYS, 1)?;
    phones.reads_at_most(2 * (CALLS_A_DAY + CUSTOMERS), "UPDATE plans SET rate = 0.03")?;

    // Two plans have one rate now, and only the rate tells whose a term is.
    let mut phones = Phones::on(1, &[[REVENUE[0], "UPDATE plans SET rate BY ()", "UPDATE plans SET rate = rate * 2"]])?;
    phones.reads_at_most(100, "UPDATE plans SET rate = 0.01 WHERE plan = 2")?;
    assert!(!phones.after("UPDATE plans SET rate = 0.5 WHERE plan = 1")?[0].notice.contains("relabelled"));
    Ok(())
}

#[test]
fn a_refresh_says_why_it_captures_afresh() -> Result<()> {
    let mut phones = Phones::on(1, &[REVENUE])?;
    phones.is_afresh("first NULL", "INSERT INTO calls VALUES (-1, 7, '2026-02-03', NULL)")?;
    phones.is_afresh("most of its tables' rows", "UPDATE calls SET seconds = seconds + 1")?;
    phones.is_afresh("other columns", "ALTER TABLE plans ADD COLUMN family text")?;
    phones.is_afresh("levels were chosen", "DELETE FROM calls WHERE day < '2026-08-01'")?;

    let of_the_last_year = "SELECT count(*) FROM calls WHERE day > now() - interval '1 year'";
    let mut phones = Phones::on(1, &[[of_the_last_year, "DELETE FROM calls BY (seconds)", "DELETE FROM calls"]])?;
    phones.is_afresh("reads the time", "SELECT 1")
}

#[test]
fn a_key_that_is_no_longer_unique_is_noticed() -> Result<()> {
    let outer = "SELECT region, sum(seconds) FROM calls LEFT JOIN customers USING (customer) GROUP BY 1";
    let captured = [outer, "DELETE FROM customers BY (plan)", "DELETE FROM customers WHERE plan < 5"];
    Phones::on(1, &[captured])?.is_afresh("no longer unique", "INSERT INTO customers VALUES (7, 3, 1)")
}

#[test]
fn a_refresh_fails_as_a_new_capture_would_and_changes_nothing() -> Result<()> {
    let ratio = "SELECT sum(1000 / seconds * rate) FROM calls JOIN plans ON plan = id % 8";
    let mut phones = Phones::on(1, &[[ratio, "UPDATE plans SET rate", "UPDATE plans SET rate = 1"]])?;
    let before = phones.client.execute("SELECT * FROM c0")?;
    phones.client.execute("INSERT INTO calls VALUES (1, 1, '2026-02-03', 0)")?;
    let created = phones.client.run(&format!("CREATE CAPTURE new AS {ratio} ALLOW (UPDATE plans SET rate)"))?;
    let refreshed = phones.client.run("REFRESH CAPTURE c0")?;
    assert_eq!(refreshed.err().map(|failure| failure.code), created.as_ref().err().map(|failure| failure.code.clone()));
    assert!(created.is_ok() || phones.client.execute("SELECT * FROM c0")?.equals(&before, false));
    phones.after("DELETE FROM calls WHERE seconds = 0").map(drop)
}

#[test]
fn many_refreshes_take_little_more_room_than_one_capture() -> Result<()> {
    let mut phones = Phones::on(1, &[REVENUE, ITEMISED])?;
    for day in DAYS..DAYS + 40 {
        phones.add_days(day, 1)?;
        assert!(phones.refresh(0)?.rows_read.is_some() && phones.refresh(1)?.rows_read.is_some());
    }
    phones.after("SELECT 1")?;
    for (number, [query, allow, _]) in [REVENUE, ITEMISED].iter().enumerate() {
        phones.client.execute(&format!("CREATE CAPTURE new{number} AS {query} ALLOW ({allow})"))?;
        let [refreshed, new] = ["c", "new"].map(|name| phones.bytes_of(&format!("{name}{number}")));
        let ratio = refreshed? / new?;
        assert!(ratio <= 1.5, "{ratio} times the bytes for {query}");
    }
    Ok(())
}

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < Duration::from_secs(180), "never so: {what}");
        std::thread::sleep(Duration::from_millis(200));
    }
}

#[test]
fn a_capture_goes_on_refreshing_itself_when_the_node_that_did_is_lost() -> Result<()> {
    let mut phones = Phones::on(5, &[REVENUE])?;
    phones.client.execute("ALTER CAPTURE c0 REFRESH EVERY '1 second'")?;
    let catch_up = |phones: &mut Phones, day: u64| {
        phones.add_days(day, 1)?;
        let calls = ((day + 1) * CALLS_A_DAY).to_string();
        let count = |client: &mut Connection| client.execute("SELECT sum(calls) FROM c0").ok();
        eventually("refreshed", || {
            count(&mut phones.client).is_some_and(|sum| sum.golden_rows() == [[calls.as_str()]])
        });
        anyhow::Ok(())
    };
    catch_up(&mut phones, DAYS)?;
    let has_refreshed = |node: &usize| {
        let log = std::fs::read_to_string(phones.service.data(*node).with_extension("log")).unwrap_or_default();
        log.contains("looked after a capture")
    };
    eventually("logged", || (0..5).any(|node| has_refreshed(&node)));
    let keeper = (0..5).find(has_refreshed).context("no node did it")?;
    phones.service.kill(keeper)?;
    phones.client = phones.service.connect((keeper + 1) % 5)?;
    phones.client.execute("SET unreachable_timeout = '120s'")?;
    catch_up(&mut phones, DAYS + 1)
}

fn is_in_a_file(folder: &Path, wanted: &str) -> bool {
    std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).any(|path| {
        let has_it = |bytes: Vec<u8>| bytes.windows(wanted.len()).any(|bytes| bytes == wanted.as_bytes());
        is_in_a_file(&path, wanted) || std::fs::read(&path).is_ok_and(has_it)
    })
}

#[test]
fn a_customer_who_is_erased_is_on_no_nodes_disk() -> Result<()> {
    // The greatest of all names, and so in the statistics too, of which a refresh from what changed keeps the old.
    const ERASED: &str = "zQ8#kW2!vB7%";
    let query = "SELECT name, sum(seconds) FROM calls JOIN people USING (customer) GROUP BY 1";
    let mut phones = Phones::on(3, &[])?;
    phones.client.execute(&format!(
        "CREATE TABLE people DISTRIBUTED BY (customer) AS
         SELECT customer, CASE customer WHEN 7 THEN '{ERASED}' ELSE 'no. ' || customer END AS name FROM customers;
         CREATE CAPTURE c0 AS {query} ALLOW (DELETE FROM calls; DELETE FROM people; WHY NOT)"
    ))?;
    phones.captured.push([query, "", "DELETE FROM people WHERE customer > 100"]);
    let is_on_disk = |phones: &Phones| (0..3).filter(|node| is_in_a_file(phones.service.data(*node), ERASED)).count();
    assert_eq!(is_on_disk(&phones), 3);
    phones.client.execute("SET shrink_thresholds = 1000")?;
    phones.reads_at_most(u64::MAX, "DELETE FROM calls WHERE customer = 7; DELETE FROM people WHERE customer = 7")?;
    phones.after("RESET shrink_thresholds; PURGE TABLE calls, people")?;
    eventually("erased", || is_on_disk(&phones) == 0);
    Ok(())
}

#[test]
fn the_columns_of_a_correction_are_told_from_those_of_its_aggregate() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let mut client = service.connect(0)?;
    let query = "SELECT n % 3 AS r, count(*), sum(n), max(k), min(k), sum(n * k) AS product FROM t GROUP BY 1";
    client.execute(&format!(
        "CREATE TABLE t AS SELECT n, n % 7 AS k FROM generate_series(1, 300) n;
         SET shrink_thresholds = 1000; CREATE CAPTURE c AS {query}"
    ))?;
    client.execute("DELETE FROM t WHERE n IN (2, 3, 4)")?;
    client.execute("REFRESH CAPTURE c")?;
    assert!(client.execute("SELECT * FROM c")?.equals(&client.execute(query)?, false));
    Ok(())
}
