//! Everyday scenarios beside statements that once stopped a cluster.
//!
//! Each episode starts the nodes afresh, on one core each. An analyst on every node sends everyday scenarios at a fixed
//! rate, while two other clients send the hostile statement again and again. Waits count from the scheduled send, and every
//! answer is compared with the one that the calm cluster gave.

use std::fmt;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use itertools::Itertools;
use larkspur::{Capture, Generator, Workload};

use crate::{Answer, Connection, Login, Service};

/// A statement over Larkspur's tables and its capture `revenue`, and the `statement_timeout` that it is sent with.
pub struct Hostile {
    pub name: &'static str,
    pub timeout: &'static str,
    pub sql: &'static str,
}

pub const CALM: Hostile = Hostile { name: "calm", timeout: "0", sql: "" };
pub const FORGOTTEN_JOIN: Hostile = Hostile {
    name: "forgotten_join",
    timeout: "10s",
    sql: "SELECT sum(a.seconds % (1 + b.customer_id)) FROM calls a, customers b, plans",
};
pub const LONG_VALUES: Hostile = Hostile {
    name: "long_values",
    timeout: "10s",
    sql: "SELECT call_id, max(x) FROM (SELECT repeat(name, 1000000) x FROM plans WHERE plan_id = 1) p, calls
          GROUP BY 1 ORDER BY 2 LIMIT 1",
};
pub const LONG_VALUES_IN_CATALOG: Hostile = Hostile {
    name: "long_values_in_catalog",
    timeout: "10s",
    sql: "SELECT length(replace(replace(replace(replace(replace(replace(relname, 'a', x), 'a', x), 'a', x), 'a', x), 'a', x), 'a', x))
          FROM pg_class, (SELECT 'aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa' AS x) long",
};
pub const SLOW_KERNEL: Hostile = Hostile {
    name: "slow_kernel",
    timeout: "2s",
    sql: "WHAT IF (UPDATE calls SET discount = 0.5
                   WHERE translate(repeat('a', 1000) || seconds::text, repeat('b', 10000000), 'c') = '')
          SELECT * FROM revenue",
};
pub const LARGE_PRODUCTS: Hostile = Hostile {
    name: "large_products",
    timeout: "2s",
    sql: "SELECT count(*) FROM calls WHERE (1e20000 + call_id) * (1e10000 + seconds) / (1e15000 + call_id) = 0",
};
pub const SLOW_CONSTANT: Hostile = Hostile {
    name: "slow_constant",
    timeout: "2s",
    sql: "SELECT length(translate(repeat('a', 10000000), repeat('b', 1000000), 'c'))",
};
pub const LARGE_MANIFEST: Hostile = Hostile {
    name: "large_manifest",
    timeout: "10s",
    sql: "CREATE OR REPLACE CAPTURE padded AS SELECT repeat('a', 10000000) a, repeat('b', 10000000) b, count(*) FROM plans",
};
pub const REPEATED_KEYS: Hostile = Hostile {
    name: "repeated_keys",
    timeout: "10s",
    sql: "SELECT count(*) FROM customers WHERE plan_id % 10 IN (SELECT seconds % 10 FROM calls WHERE call_id < 400000)",
};
/// The large manifest is last, since a node that accepts it keeps it.
const EPISODES: [Hostile; 9] = [
    CALM,
    FORGOTTEN_JOIN,
    LONG_VALUES,
    LONG_VALUES_IN_CATALOG,
    SLOW_KERNEL,
    LARGE_PRODUCTS,
    SLOW_CONSTANT,
    REPEATED_KEYS,
    LARGE_MANIFEST,
];

const HOSTILE_CLIENTS: usize = 2;
/// Between two scenarios of one analyst.
const GAP: Duration = Duration::from_millis(50);
const SCENARIOS: usize = 200;
/// A scenario that has waited this long has failed.
const GIVE_UP_AFTER: Duration = Duration::from_secs(3);
const MEMORY_MIB: u64 = 1024;
/// A node that gets this far past its memory is frozen, as its machine would have killed it.
const RESIDENT_MIB_MAX: u64 = MEMORY_MIB * 2;
const POLL: Duration = Duration::from_millis(20);

/// What to run.
pub struct Options {
    /// The first node's core. The others have those after it.
    pub first_core: usize,
    pub calls: u64,
    pub duration: Duration,
    /// Parts of episodes' names. None means all.
    pub only: Vec<String>,
}

/// How one episode went.
pub struct Report {
    name: &'static str,
    /// Of the right answers, in order.
    waits: Vec<Duration>,
    /// Scenarios that got an error, a wrong answer or none.
    failed: usize,
    /// The SQLSTATE of each hostile statement that ended.
    outcomes: Vec<String>,
    resident_mib: u64,
    threads: u64,
    /// What all nodes used in the second that began 100 ms after the hostile clients had left.
    cpu_afterwards: Duration,
}

/// The heading for [`Report`]s.
pub const HEADING: &str =
    "beside                  asked failed  p50 ms  p99 ms  max ms  MiB threads CPU after  its outcomes";

/// Fills the service with Larkspur's tables, and captures `revenue`.
pub fn prepare(service: &Service, generator: &Generator) -> Result<()> {
    let workload = Workload::larkspur();
    let mut connection = service.connect(0)?;
    connection.set_timeout(Duration::from_secs(3600))?;
    for table in &workload.tables {
        connection.execute(&format!("{}; {}", table.create(generator), generator.copy(table.name)))?;
    }
    connection.execute(&workload.capture("revenue").context("Larkspur has no revenue")?.create("revenue")).map(drop)
}

/// Runs the episodes on a new service, and tells how each went.
pub fn run(service: &mut Service, options: &Options, mut tell: impl FnMut(Report)) -> Result<()> {
    let generator = Generator::new(options.calls, 1);
    for node in 0..service.node_count() {
        service.restart_on_core(node, options.first_core + node, &["--memory-mib", &MEMORY_MIB.to_string()])?;
    }
    wait_for_all(service)?;
    prepare(service, &generator)?;
    let scenarios = draw_scenarios(service, &generator)?;
    let is_wanted =
        |hostile: &&Hostile| options.only.is_empty() || options.only.iter().any(|only| hostile.name.contains(only));
    for hostile in EPISODES.iter().filter(is_wanted) {
        (0..service.node_count()).try_for_each(|node| service.restart(node))?;
        wait_for_all(service)?;
        for node in 0..service.node_count() {
            let mut connection = service.connect(node)?;
            scenarios.iter().try_for_each(|(sql, _)| connection.execute(sql).map(drop))?;
        }
        tell(episode(service, hostile, &scenarios, options.duration));
    }
    Ok(())
}

fn wait_for_all(service: &Service) -> Result<()> {
    (0..service.node_count()).try_for_each(|node| service.connect(node).map(drop))
}

fn draw_scenarios(service: &Service, generator: &Generator) -> Result<Vec<(String, Answer)>> {
    let workload = Workload::larkspur();
    let everyday =
        workload.traffic().filter(|(capture, scenario)| capture.name == "revenue" && scenario.speedup == Some(200));
    let everyday: Vec<_> = everyday.collect();
    let mut connection = service.connect(0)?;
    let answered = everyday.iter().cycle().take(SCENARIOS).map(|(_, scenario)| {
        let sql = Capture::what_if("revenue", &scenario.draw(generator, &mut rand::rng()));
        let answer = connection.execute(&sql)?;
        Ok((sql, answer))
    });
    answered.collect()
}

fn episode(service: &Service, hostile: &Hostile, scenarios: &[(String, Answer)], duration: Duration) -> Report {
    let addresses = service.addresses();
    let nodes = || 0..addresses.len();
    let is_over = AtomicBool::new(false);
    let mut threads = 0;
    let (asked, outcomes): (Vec<_>, Vec<_>) = scope(|clients| {
        let analysts: Vec<_> =
            addresses.iter().map(|address| clients.spawn(|| ask(address, scenarios, duration))).collect();
        let attackers = addresses.iter().take(if hostile.sql.is_empty() { 0 } else { HOSTILE_CLIENTS });
        let attackers: Vec<_> = attackers.map(|address| clients.spawn(|| attack(address, hostile, &is_over))).collect();
        while !analysts.iter().all(|analyst| analyst.is_finished()) {
            for node in nodes() {
                threads = threads.max(service.process_status(node, "Threads").unwrap_or(0));
                if service.process_status(node, "VmRSS").is_some_and(|kib| kib >> 10 > RESIDENT_MIB_MAX) {
                    service.pause(node).ok();
                }
            }
            sleep(POLL);
        }
        is_over.store(true, Relaxed);
        let asked = analysts.into_iter().flat_map(|analyst| analyst.join().expect("it does not panic"));
        (
            asked.collect(),
            attackers.into_iter().flat_map(|attacker| attacker.join().expect("it does not panic")).collect(),
        )
    });
    let cpu_time = || nodes().filter_map(|node| service.cpu_time(node)).sum::<Duration>();
    sleep(Duration::from_millis(100));
    let cpu_before = cpu_time();
    sleep(Duration::from_secs(1));
    Report {
        name: hostile.name,
        waits: asked.iter().flatten().copied().sorted().collect(),
        failed: asked.iter().filter(|wait| wait.is_none()).count(),
        outcomes,
        resident_mib: nodes().filter_map(|node| service.process_status(node, "VmHWM")).max().unwrap_or(0) >> 10,
        threads,
        cpu_afterwards: cpu_time().saturating_sub(cpu_before),
    }
}

/// The wait for each scenario that was answered rightly and in time, and nothing for each other.
fn ask(address: &str, scenarios: &[(String, Answer)], duration: Duration) -> Vec<Option<Duration>> {
    let connect = || {
        let mut connection = Connection::open(address, &Login::default(), GIVE_UP_AFTER).ok()?;
        connection.set_timeout(GIVE_UP_AFTER).ok().map(|()| connection)
    };
    let mut connection = connect();
    let began = Instant::now();
    let schedule = (0..).map(|number| GAP * number).take_while(|offset| *offset < duration);
    let waits = schedule.zip(scenarios.iter().cycle()).map(|(offset, (sql, right))| {
        sleep(offset.saturating_sub(began.elapsed()));
        if began.elapsed() > offset + GIVE_UP_AFTER {
            return None;
        }
        let mut open = connection.take().or_else(connect)?;
        let outcome = open.run(sql).ok()?;
        let wait = began.elapsed() - offset;
        connection = Some(open);
        outcome.is_ok_and(|answer| answer.equals(right, false)).then_some(wait)
    });
    waits.collect()
}

/// Sends the statement until it is over, and then leaves in the midst of it.
fn attack(address: &str, hostile: &Hostile, is_over: &AtomicBool) -> Vec<String> {
    let mut outcomes = vec![];
    let mut attempt = || -> Result<()> {
        let mut connection = Connection::open(address, &Login::default(), GIVE_UP_AFTER)?;
        connection.execute(&format!("SET statement_timeout = '{}'", hostile.timeout))?;
        connection.set_timeout(POLL)?;
        connection.send(hostile.sql)?;
        while !is_over.load(Relaxed) {
            if let Some(outcome) = connection.receive()? {
                outcomes.push(outcome.map_or_else(|failure| failure.code, |_| "ok".to_owned()));
                connection.send(hostile.sql)?;
            }
        }
        Ok(())
    };
    if attempt().is_err() {
        outcomes.push("lost".to_owned());
    }
    outcomes
}

impl fmt::Display for Report {
    /// A scenario that failed counts as one that waited for ever.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let asked = self.waits.len() + self.failed;
        write!(f, "{:<23}{asked:>6}{:>7}", self.name, self.failed)?;
        for percent in [50, 99, 100] {
            let wait = self.waits.get((asked * percent).div_ceil(100).saturating_sub(1));
            write!(f, "{:>8.1}", wait.map_or(f64::INFINITY, |wait| wait.as_secs_f64() * 1e3))?;
        }
        let outcomes = self.outcomes.iter().sorted().dedup_with_count().map(|(count, code)| format!("{code} ×{count}"));
        let cpu_ms = self.cpu_afterwards.as_millis();
        write!(f, "{:>5}{:>8}{cpu_ms:>7} ms  {}", self.resident_mib, self.threads, outcomes.format(", "))
    }
}
