//! `whatif demo`: a lone node that loads Larkspur Mobile's data, captures its revenue report, answers three scenarios
//! beside a rerun of each, and goes on serving.

mod show;

use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures::TryStreamExt;
use indicatif::ProgressBar;
use larkspur::{Capture, Generator, Workload};
use session::{Notices, Outcome, Session};

use self::show::{heading, sql};
use crate::generate::Larkspur;
use crate::node::{Node, NodeFlags};
use crate::process;

const CAPTURE: &str = "revenue";
const SCENARIOS: [(&str, &str); 3] = [
    ("What if we cut all prices by 10%?", "UPDATE plans SET rate = rate * 0.9"),
    ("What if all students moved to plan 7?", "UPDATE customers SET plan_id = 7 WHERE segment = 'student'"),
    ("What if calls under a minute were half price?", "UPDATE calls SET discount = 0.5 WHERE seconds < 60"),
];
/// For the workbench's winners and losers.
const BY_CUSTOMER: &str = "CREATE CAPTURE yearly_bills AS
SELECT cu.customer_id, cu.region, cu.segment,
       sum((p.setup_fee + c.seconds * p.rate) * (1 - c.discount)) AS bill
FROM calls c
JOIN customers cu ON cu.customer_id = c.customer_id
JOIN plans p ON p.plan_id = cu.plan_id
WHERE c.billable AND cu.status = 'active' AND c.seconds >= 1
GROUP BY 1, 2, 3
ALLOW (
  UPDATE plans SET rate, setup_fee;
  INSERT INTO plans;
  UPDATE customers SET plan_id BY (region, segment)
)";
const PROGRESS_PERIOD: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct DemoFlags {
    /// How many calls to generate
    #[arg(long, value_name = "N", default_value_t = 15_000_000)]
    calls: u64,
    /// The folder for the node's state. One that has data is served as it is [default: a temporary one, removed at the end]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Where PostgreSQL's clients connect [default: 127.0.0.1:15432, or a free port]
    #[arg(long, value_name = "HOST:PORT")]
    sql: Option<String>,
    /// Where to serve the workbench [default: 127.0.0.1:15480, or a free port]
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<String>,
}

pub fn run(flags: DemoFlags) -> Result<()> {
    let temporary = tempfile::Builder::new().prefix("whatif-demo-").tempdir()?;
    let sql = flags.sql.map_or_else(|| free_address(15432), Ok)?;
    let http = flags.http.map_or_else(|| free_address(15480), Ok)?;
    let mut node_flags = NodeFlags::parse_from(["node", "--data", ".", "--sql", &sql, "--http", &http]);
    node_flags.data = flags.data.unwrap_or_else(|| temporary.path().to_owned());

    process::run("warn", async {
        let larkspur = Larkspur::default();
        let rows_made = larkspur.rows_made.clone();
        let node = Node::start(&node_flags, larkspur).await?;
        let session = node.engine.session(server::administrator());
        let mut tour = Tour { session, workload: Workload::larkspur(), generator: Generator::new(flags.calls, 1) };
        tokio::select! {
            toured = tour.give(&rows_made) => toured?,
            stopped = process::stop_signal() => return stopped,
        }
        let (host, port) = sql.rsplit_once(':').expect("the node listens on it");
        heading("Your turn. The node serves until you press Ctrl-C.");
        println!("    In a terminal   psql -h {host} -p {port} -U whatif");
        println!("    In a browser    http://{http}/");
        node.serve_until_stopped().await
    })
}

/// On Linux it stays bound while this process lives, so that no connection is given its port. A node can still listen on it.
pub fn free_address(preferred_port: u16) -> std::io::Result<String> {
    let listener = TcpListener::bind(("127.0.0.1", preferred_port)).or_else(|_| TcpListener::bind("127.0.0.1:0"))?;
    let address = listener.local_addr()?;
    drop(listener);
    if cfg!(target_os = "linux") {
        let holder = tokio::net::TcpSocket::new_v4()?;
        holder.set_reuseaddr(true)?;
        holder.bind(address)?;
        std::mem::forget(holder);
    }
    Ok(address.to_string())
}

struct Tour {
    session: Session,
    workload: Workload,
    generator: Generator,
}

/// A statement's rows as text, sorted.
struct Answer {
    rows: Vec<Vec<String>>,
    elapsed: Duration,
}

impl Tour {
    async fn give(&mut self, rows_made: &AtomicU64) -> Result<()> {
        if !self.ask("SELECT name FROM whatif.tables UNION ALL SELECT name FROM whatif.captures").await?.rows.is_empty()
        {
            heading("This folder has data, which is served as it is. For the tour, give --data an empty one.");
            return Ok(());
        }
        let capture = self.workload.capture(CAPTURE).context("the workload has no revenue report")?.clone();
        heading("Larkspur Mobile has a year of calls.");
        self.load(rows_made).await?;

        heading("Capture the revenue report once, and say what analysts may change.");
        self.capture(CAPTURE, &capture.create(CAPTURE)).await?;
        println!("    The year's revenue is {}.", self.total(&[]).await?);

        for (question, statement) in SCENARIOS {
            heading(question);
            self.compare(&capture, &[statement.to_owned()]).await?;
        }
        self.ask_why_not(&capture).await?;

        heading("Who would win, and who would lose? Capture each customer's bill too.");
        self.capture("yearly_bills", BY_CUSTOMER).await?;
        println!("    Open it in the browser, move a lever, and choose Winners and losers.");
        Ok(())
    }

    async fn capture(&mut self, name: &str, create: &str) -> Result<()> {
        sql(create);
        let bar = show::spinner("capture");
        let elapsed = self.ask_showing(create, &bar).await?.elapsed;
        bar.finish_and_clear();
        let size = self.ask(&format!("SELECT terms, bytes FROM whatif.captures WHERE name = '{name}'")).await?;
        let (terms, bytes) = (show::grouped(&size.rows[0][0]), show::grouped(&size.rows[0][1]));
        println!("\n    Committed in {elapsed:.2?}: {terms} terms, {bytes} bytes.");
        Ok(())
    }

    /// All tables or none, so that a tour which is stopped here starts again.
    async fn load(&mut self, rows_made: &AtomicU64) -> Result<()> {
        self.ask("BEGIN").await?;
        for table in self.workload.tables.clone() {
            self.ask(&table.create(&self.generator)).await?;
            let (rows, copy) = (self.generator.rows(table.name), self.generator.copy(table.name));
            let bar = show::bar(&table.name.to_string(), rows);
            rows_made.store(0, Ordering::Relaxed);
            let follow = async {
                loop {
                    bar.set_position(rows_made.load(Ordering::Relaxed));
                    tokio::time::sleep(PROGRESS_PERIOD).await;
                }
            };
            let elapsed = tokio::select! { loaded = self.ask(&copy) => loaded?.elapsed, never = follow => never };
            bar.finish_and_clear();
            println!(
                "    {:<10} {:>13} rows, made and loaded in {elapsed:.2?}",
                table.name,
                show::grouped(&rows.to_string())
            );
        }
        self.ask("COMMIT").await.map(drop)
    }

    async fn compare(&mut self, capture: &Capture, statements: &[String]) -> Result<()> {
        let what_if = Capture::what_if(CAPTURE, statements);
        sql(&what_if);
        let answer = self.ask(&what_if).await?;
        let bar = show::spinner("rerun");
        let rerun = self.ask_showing(&capture.rerun(statements).as_query(&self.workload), &bar).await?;
        bar.finish_and_clear();
        ensure!(answer.rows == rerun.rows, "the answer differs from the rerun's; please report this");
        let ratio = rerun.elapsed.div_duration_f64(answer.elapsed);
        println!("\n    The year's revenue would be {}.", self.total(statements).await?);
        println!("    what if  {:>9.2?}   {} rows", answer.elapsed, answer.rows.len());
        println!("    rerun    {:>9.2?}   the same rows, digit for digit, in {ratio:.0} times as long", rerun.elapsed);
        Ok(())
    }

    async fn total(&mut self, statements: &[String]) -> Result<String> {
        let total = Capture::what_if(CAPTURE, statements).replace("SELECT *", "SELECT round(sum(revenue), 2)");
        Ok(show::grouped(&self.ask(&total).await?.rows[0][0]))
    }

    async fn ask_why_not(&mut self, capture: &Capture) -> Result<()> {
        let question = capture.questions.first().context("the workload has no why-not question")?.ask(CAPTURE);
        heading("Why is there no revenue for the Highlands in March?");
        sql(&question);
        let answer = self.ask(&question).await?;
        for row in &answer.rows {
            let [verdict, operators, _relaxed_sql, row, detail] = &row[..] else { continue };
            println!();
            for (name, value) in [("verdict", verdict), ("operators", operators), ("row", row), ("detail", detail)] {
                println!("    {name:<10} {}", value.replace('\n', &format!("\n{:15}", "")));
            }
        }
        println!("    {:<10} {:.2?}", "took", answer.elapsed);
        Ok(())
    }

    async fn ask(&mut self, text: &str) -> Result<Answer> {
        self.ask_showing(text, &ProgressBar::hidden()).await
    }

    /// Timed from the statement's text to its answer's.
    async fn ask_showing(&mut self, text: &str, bar: &ProgressBar) -> Result<Answer> {
        let bar = bar.clone();
        let notices: Notices = Arc::new(move |notice| bar.set_message(notice));
        let (started, mut rows) = (Instant::now(), Vec::<Vec<String>>::new());
        for statement in language::parse(text)? {
            let Outcome::Rows(mut result) = self.session.execute(&statement, &[], &notices).await? else { continue };
            while let Some(batch) = result.batches.try_next().await? {
                let values = |row| batch.columns.iter().map(move |column| column.value(row).to_text(column.ty));
                rows.extend((0..batch.rows).map(|row| values(row).map(Option::unwrap_or_default).collect()));
            }
        }
        let elapsed = started.elapsed();
        rows.sort();
        Ok(Answer { rows, elapsed })
    }
}

#[cfg(all(test, target_os = "linux"))]
#[tokio::test]
async fn a_free_address_is_kept_for_its_node() {
    let address = free_address(0).unwrap().parse().unwrap();
    assert!(tokio::net::TcpSocket::new_v4().unwrap().bind(address).is_err());
    cluster::listen(&[address]).await.unwrap();
}
