//! `whatif-bench`: the checks and loads that are too long for `cargo test`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bench::load::{self, Pattern, Summary, Target};
use bench::{Campaign, Login, Service, compare, fuzz, histories, hostile, tpch, why_not};
use clap::{Args, Parser};
use larkspur::Generator;

#[derive(Parser)]
#[command(name = "whatif-bench", about = "Checks and measures whatif from outside")]
enum Command {
    /// Holds random queries and scenarios to PostgreSQL.
    Fuzz(FuzzFlags),
    /// Holds captures that are refreshed through random changes to new ones.
    Refreshes(CampaignFlags),
    /// The same for large tables that are reloaded, whose heavy keys move, or that lie in lakes.
    Reloads(CampaignFlags),
    /// Holds the explanations of random missing rows to brute force on PostgreSQL.
    WhyNot {
        #[command(flatten)]
        campaign: CampaignFlags,
        /// Let queries join lists, and take relations' rows whole. Off, so that a seed keeps its case.
        #[arg(long)]
        whole_rows: bool,
    },
    /// Holds random histories of renames, swaps, drops and reloads to a model.
    Histories(HistoriesFlags),
    /// Holds a build to an earlier one: no changed answer, no new refusal, and not twice the terms or processor time.
    Compare(CompareFlags),
    /// Captures TPC-H's queries, holds their scenarios to PostgreSQL, and times each step.
    Tpch(TpchFlags),
    /// Fills a running service with Larkspur's tables and captures.
    Setup(SetupFlags),
    /// Sends Larkspur's analysts to a service that is set up. By default, the working day.
    Load(LoadFlags),
    /// Times everyday scenarios on five nodes of one core, beside statements that once stopped a cluster.
    Hostile(HostileFlags),
    /// Summarises the CSV files of one or more senders together.
    Report { files: Vec<PathBuf> },
}

#[derive(Args)]
struct ServiceFlags {
    /// The program to start.
    #[arg(long, default_value = "target/release/whatif")]
    binary: PathBuf,
    /// More than 1 starts a cluster.
    #[arg(long, default_value_t = 1)]
    nodes: usize,
}

#[derive(Args)]
struct CampaignFlags {
    #[command(flatten)]
    service: ServiceFlags,
    /// The first case's seed. `--seed S --cases 1` replays one.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Each case is a history, or has a capture and twenty scenarios or up to thirty-two missing rows.
    #[arg(long, default_value_t = 1000)]
    cases: u64,
    /// Each thread has a service of its own.
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Where each finding is written, as a script that is named by its seed.
    #[arg(long, default_value = "target/findings")]
    findings: PathBuf,
}

impl CampaignFlags {
    fn campaign(&self) -> Campaign {
        let (binary, nodes) = (self.service.binary.clone(), self.service.nodes);
        Campaign { binary, nodes, threads: self.threads, seeds: self.seed..self.seed + self.cases }
    }

    /// Writes a finding's script, and prints its path and its first line.
    fn keep(&self, name: &str, script: &str) -> Result<PathBuf> {
        let path = self.findings.join(name);
        std::fs::create_dir_all(&self.findings)?;
        std::fs::write(&path, script)?;
        println!("{} {}", path.display(), script.lines().next().unwrap_or_default());
        Ok(path)
    }
}

#[derive(Args)]
struct FuzzFlags {
    #[command(flatten)]
    campaign: CampaignFlags,
    /// Also shrink refusals and outcomes that depend on the plan.
    // Gains scripts by which to check the judge's excuses. Off, since these cases are not failures. Turn it on after a
    // change to the judge. The gain was not measured. See journal/fuzzing.md.
    #[arg(long)]
    picky: bool,
    /// Really change the tables, and refresh the capture, between scenarios.
    // Also tests writes and refreshes. Off, so that a seed keeps its case. Turn it on after a change to either. With
    // `--wide` it found one bug in 13,472 scenarios. See journal/fuzzing.md.
    #[arg(long)]
    with_changes: bool,
    /// How many of a hundred scenarios are asked through a random query over the capture.
    #[arg(long, default_value_t = fuzz::OUTER_QUERY_PERCENT)]
    outer_percent: u32,
    /// Draw further shapes: more types, schemas, views, LATERAL, renames, bound parameters and ALTER TABLE.
    // On version 0.2, 400 such cases showed eleven bugs, where the plain ones had shown none. Off, so that old seeds
    // draw the cases that they drew before. Turn it on for every new campaign. See journal/fuzzing.md.
    #[arg(long)]
    wide: bool,
    /// Draw jsonb and arrays: columns, parameters, operators, aggregates and sets.
    // Off, so that a seed keeps its case. Turn it on after a change to either type. See journal/json-and-arrays.md.
    #[arg(long)]
    nested: bool,
    /// Draw totals over bills: inner aggregates and windows by keys, searches, quotients and a WITH that is used twice.
    // Reaches the rules that fold through those. Off, so that a seed keeps its case. Turn it on after a change to how
    // plans are cut. See journal/folding.md.
    #[arg(long)]
    bills: bool,
    /// Draw captures that allow ALL, and statements that fit only several lines together.
    #[arg(long)]
    generous: bool,
    /// Have every scenario scan its terms, as one does whose circuit is missing.
    #[arg(long)]
    without_circuits: bool,
    /// Ask every scenario also as a sweep of like ones, and share it out by COMPARE SHAPLEY.
    // Reaches plans for many points ten times as often. Off, since a case then takes several times as long. Turn it on after
    // a change to those plans. See journal/axis.md.
    #[arg(long)]
    families: bool,
    /// Give every query a WITH RECURSIVE. Off, so that a seed keeps its case.
    #[arg(long)]
    recursive: bool,
    /// Let expressions call functions that are written in SQL. Off, so that a seed keeps its case.
    #[arg(long)]
    functions: bool,
    /// Let expressions show the order of lists, functions' rows and recursions. Off, so that a seed keeps its case.
    #[arg(long)]
    orders: bool,
    /// Let expressions take relations' rows whole. Off, so that a seed keeps its case.
    #[arg(long)]
    whole_rows: bool,
    /// How many findings of one kind are shrunk. The rest are only counted.
    #[arg(long, default_value_t = 5)]
    max_alike: usize,
}

#[derive(Args)]
struct HistoriesFlags {
    #[command(flatten)]
    campaign: CampaignFlags,
    /// Begin each history on this earlier release, and kill the program at random while it migrates.
    // Also tests the migration. Off, since it needs a second program. Turn it on after a change to stored records. See
    // journal/histories.md.
    #[arg(long, value_name = "PROGRAM")]
    earlier: Option<PathBuf>,
    /// How many findings of one kind are shrunk. The rest are only counted.
    #[arg(long, default_value_t = 2)]
    max_alike: usize,
}

#[derive(Args)]
struct CompareFlags {
    /// The earlier program. Times mean something only if both are built with the same profile.
    old: PathBuf,
    #[arg(default_value = "target/release/whatif")]
    new: PathBuf,
    /// The first of the fuzzer's seeds. It also draws Larkspur's data and scenarios.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Of each of four shapes.
    #[arg(long, default_value_t = 100)]
    cases: u64,
    /// The rows of Larkspur's largest table.
    #[arg(long, default_value_t = 2_000_000)]
    calls: u64,
    #[arg(long, default_value_t = 0.1)]
    tpch_scale: f64,
    /// A folder of scripts. Those that the earlier program fails count as gains.
    #[arg(long, default_value = "crates/whatif/tests/golden")]
    golden: PathBuf,
}

#[derive(Args)]
struct TpchFlags {
    #[command(flatten)]
    service: ServiceFlags,
    #[arg(long, default_value_t = 0.01)]
    scale: f64,
    /// Ask why rows are missing, in place of the scenarios.
    // Checks and times explanations on large queries. Off, since it replaces the scenarios. Turn it on after a change
    // to the search. No gain was measured; journal/why-not.md has its times.
    #[arg(long)]
    why_not: bool,
    /// Such as `q1,q21`.
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
}

/// A running service, and the Larkspur that it holds.
#[derive(Args)]
struct LarkspurFlags {
    /// Each node's HOST:PORT, with commas between. CPU time is summed over these.
    #[arg(long, required = true, value_delimiter = ',')]
    addresses: Vec<String>,
    #[arg(long, default_value = "whatif")]
    user: String,
    #[arg(long, env = "PGPASSWORD", hide_env_values = true)]
    password: Option<String>,
    /// Use TLS, and trust the certificate authority in this PEM file.
    // Off, since local nodes need no TLS. Give it for nodes with `--credentials`. No gain was measured, and it has no
    // journal entry.
    #[arg(long)]
    authority: Option<PathBuf>,
    /// The name that certificates must have, if not the host's.
    #[arg(long, requires = "authority")]
    server_name: Option<String>,
    /// The rows of the largest table.
    #[arg(long)]
    calls: u64,
    /// How many copies of each capture are stored and asked.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..))]
    copies: u16,
}

#[derive(Args)]
struct SetupFlags {
    #[command(flatten)]
    larkspur: LarkspurFlags,
    /// One customer makes 30% of all calls.
    // Shows what skew costs: the busiest node used about 1.5 times the median's CPU time. Off, since the usual figures
    // are for even data. Turn it on after a change to placement or shuffles. See journal/scale.md.
    #[arg(long)]
    hot_key: bool,
    /// The length of a further column of `calls` that no query reads.
    // Shows whether columns that are not needed are read. Off, since it makes the table far larger. Set it after a
    // change to scans: with 5,000 bytes, a first rerun read 5,015 MB before a fix and 310 to 339 after. See
    // journal/restart.md.
    #[arg(long, default_value_t = 0)]
    padding_bytes: u32,
    /// Leave the tables as they are, and only capture.
    // Saves the load, and keeps its memory out of the captures' figures. Off, since a new service has no tables. Turn
    // it on after restarting nodes that have them. The gain was not measured. See journal/capture.md.
    #[arg(long)]
    keep_tables: bool,
    /// The captures to make, if not all.
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
    /// Keep no capture. Time each `--copies` times, without and with WHY NOT, in turn with its plain query.
    // Gives each capture's cost as a multiple of its query. Off, since it leaves no capture to ask. Turn it on after a
    // change to capturing. It only measures; journal/capture.md has its figures.
    #[arg(long)]
    costs: bool,
}

#[derive(Args)]
struct LoadFlags {
    #[command(flatten)]
    larkspur: LarkspurFlags,
    #[arg(long, default_value_t = 300)]
    seconds: u64,
    #[arg(long, default_value_t = 40)]
    analysts: usize,
    /// Each analyst sends again as soon as it is answered. There are no bursts, and no capture is being made.
    // Finds the highest rate, such as 24,500 scenarios a second on 198 machines. Off, since analysts pause. Turn it on
    // to measure throughput and not waits. See journal/scale.md.
    #[arg(long)]
    flat_out: bool,
    /// The mean time between one analyst's requests.
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..))]
    gap_ms: u64,
    /// How many requests are sent at the same instant. With `--analysts 0` there are only bursts.
    #[arg(long, default_value_t = 40)]
    burst: usize,
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..))]
    burst_gap_s: u64,
    /// Do not make one more capture throughout. Of several senders, only one should.
    // Keeps several senders from each making a capture. Off, since the working day has one being made. Turn it on for
    // every sender but the first. The gain was not measured, and it has no journal entry.
    #[arg(long)]
    no_capturing: bool,
    /// Groups (everyday, others, every_term, why_not) or parts of classes' names.
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
    /// How many answers of each class are compared with a rerun afterwards. The slowest is the first.
    #[arg(long, default_value_t = 2)]
    checks: usize,
    /// Where to write each request's wait.
    #[arg(long)]
    csv: Option<PathBuf>,
    /// By default a new one, so that no request repeats an earlier run's.
    #[arg(long)]
    seed: Option<u64>,
}

#[derive(Args)]
struct HostileFlags {
    /// The program to start.
    #[arg(long, default_value = "target/release/whatif")]
    binary: PathBuf,
    /// The nodes get this core and the next four.
    #[arg(long, default_value_t = 0)]
    first_core: usize,
    /// The rows of the largest table.
    #[arg(long, default_value_t = 15_000_000)]
    calls: u64,
    /// Of each episode.
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Parts of episodes' names.
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
}

const DATA_SEED: u64 = 1;

fn main() -> Result<()> {
    match Command::parse() {
        Command::Fuzz(flags) => run_fuzzer(flags),
        Command::WhyNot { campaign, whole_rows } => {
            run_why_not(campaign, fuzz::Shapes { whole_rows, ..Default::default() })
        }
        Command::Refreshes(flags) => run_refreshes(flags, fuzz::refreshes::Cases::Small),
        Command::Reloads(flags) => run_refreshes(flags, fuzz::refreshes::Cases::Reloads),
        Command::Histories(flags) => run_histories(flags),
        Command::Compare(flags) => run_comparison(flags),
        Command::Tpch(flags) => run_tpch(flags),
        Command::Setup(flags) => set_up(flags),
        Command::Load(flags) => run_load(flags),
        Command::Hostile(flags) => run_hostile(flags),
        Command::Report { files } => {
            let samples = files.iter().map(|file| load::read_csv(file)).collect::<Result<Vec<_>>>()?;
            println!("{}", Summary(&samples.concat()));
            Ok(())
        }
    }
}

fn run_fuzzer(flags: FuzzFlags) -> Result<()> {
    let FuzzFlags {
        campaign: flags,
        picky,
        max_alike,
        with_changes,
        outer_percent,
        wide,
        bills,
        generous,
        families,
        nested,
        recursive,
        functions,
        orders,
        whole_rows,
        without_circuits,
    } = flags;
    let shapes = fuzz::Shapes {
        outer_percent,
        with_changes,
        wide,
        bills,
        generous,
        families,
        nested,
        recursive,
        functions,
        orders,
        whole_rows,
        without_circuits,
    };
    let options = fuzz::Options { campaign: flags.campaign(), picky, max_alike, shapes };
    let report = fuzz::run(&options, |finding| {
        let path = flags.keep(&format!("{}.sql", finding.seed), &finding.psql_script)?;
        Ok(std::fs::write(path.with_extension("slt"), &finding.sqllogictest_script)?)
    })?;
    println!("{report}");
    ensure!(report.differences() == 0, "whatif differs from PostgreSQL");
    ensure!(!report.has_too_many_fallbacks(), "too many scenarios were answered without the evaluator");
    Ok(())
}

fn run_why_not(flags: CampaignFlags, shapes: fuzz::Shapes) -> Result<()> {
    let keep = |seed, script: String| flags.keep(&format!("why-not-{seed}.sql"), &script).map(drop);
    let tally = why_not::run(&flags.campaign(), shapes, keep)?;
    println!("{:>8} {:>8}", "plain", "WHAT IF");
    tally.iter().for_each(|(verdict, [plain, what_if])| println!("{plain:>8} {what_if:>8}  {verdict:?}"));
    ensure!(!tally.contains_key(&why_not::Verdict::Difference), "whatif differs from brute force");
    Ok(())
}

fn run_refreshes(flags: CampaignFlags, cases: fuzz::refreshes::Cases) -> Result<()> {
    let keep = |seed, script: String| flags.keep(&format!("refresh-{seed}.sql"), &script).map(drop);
    let tally = fuzz::refreshes::run(&flags.campaign(), cases, keep)?;
    tally.iter().for_each(|(what, count)| println!("{count:8}  {what}"));
    ensure!(!tally.contains_key(fuzz::refreshes::DIFFERENT), "a refreshed capture differs from a new one");
    Ok(())
}

fn run_histories(HistoriesFlags { campaign: flags, earlier, max_alike }: HistoriesFlags) -> Result<()> {
    let keep = |seed, script: String| flags.keep(&format!("history-{seed}.sql"), &script).map(drop);
    let report = histories::run(&histories::Options { campaign: flags.campaign(), earlier, max_alike }, keep)?;
    println!("{report}");
    ensure!(report.faults.is_empty(), "whatif differs from the model");
    Ok(())
}

fn run_comparison(CompareFlags { old, new, seed, cases, calls, tpch_scale, golden }: CompareFlags) -> Result<()> {
    let report = compare::run(&old, &new, &compare::Options { seeds: seed..seed + cases, calls, tpch_scale, golden })?;
    println!("{report}");
    ensure!(report.changes.is_empty(), "the later build is worse");
    Ok(())
}

fn run_tpch(flags: TpchFlags) -> Result<()> {
    let service = Service::start(flags.service.binary, flags.service.nodes)?;
    let mut problems = 0;
    let run = if flags.why_not { tpch::why_not::run } else { tpch::run };
    run(&service, flags.scale, &flags.only, |measurement: tpch::Measurement| {
        problems += usize::from(measurement.problem.is_some());
        println!("{measurement}");
    })?;
    ensure!(problems == 0, "{problems} outcomes differ from PostgreSQL's");
    Ok(())
}

fn run_hostile(HostileFlags { binary, first_core, calls, seconds, only }: HostileFlags) -> Result<()> {
    let options = hostile::Options { first_core, calls, duration: Duration::from_secs(seconds), only };
    println!("{}", hostile::HEADING);
    hostile::run(&mut Service::start(binary, 5)?, &options, |report| println!("{report}"))
}

fn set_up(flags: SetupFlags) -> Result<()> {
    let SetupFlags { larkspur, hot_key, padding_bytes, keep_tables, only, costs } = flags;
    let target = larkspur.target()?;
    if !keep_tables {
        let generator = Generator { hot_key, padding_bytes, ..Generator::new(larkspur.calls, DATA_SEED) };
        load::fill_tables(&target, &generator, |line| println!("{line}"))?;
    }
    let capture = if costs { load::time_captures } else { load::capture_all };
    capture(&target, larkspur.copies.into(), &only, |line| println!("{line}"))
}

fn run_load(flags: LoadFlags) -> Result<()> {
    let LoadFlags { larkspur, analysts, burst, flat_out, .. } = flags;
    let (mean_gap, burst_gap) = (Duration::from_millis(flags.gap_ms), Duration::from_secs(flags.burst_gap_s));
    let options = load::Options {
        generator: Generator::new(larkspur.calls, DATA_SEED),
        copies: larkspur.copies.into(),
        pattern: if flat_out {
            Pattern::FlatOut { analysts }
        } else {
            Pattern::WorkingDay { analysts, mean_gap, burst, burst_gap }
        },
        duration: Duration::from_secs(flags.seconds),
        only: flags.only,
        capturing: !flat_out && !flags.no_capturing,
        checks_a_class: flags.checks,
        seed: flags.seed.unwrap_or_else(rand::random),
    };
    println!("seed {}", options.seed);
    let target = larkspur.target()?;
    let run = load::run(&target, &options)?;
    if let Some(path) = flags.csv {
        load::write_csv(&path, &run.samples)?;
    }
    let (cpu_s, nodes) = (run.cpu.0.as_secs_f64(), run.cpu.1);
    println!("{}", Summary(&run.samples));
    println!(
        "{:.4} CPU-seconds a request: {cpu_s:.1} in all on {nodes} nodes, which also committed {} captures.",
        cpu_s / run.samples.len() as f64,
        run.captures_made
    );
    println!("{} answers were checked, and all are right.", run.check(&target)?);
    Ok(())
}

impl LarkspurFlags {
    fn target(&self) -> Result<Target> {
        let mut login = Login::default();
        (login.user, login.password) = (self.user.clone(), self.password.clone());
        if let Some(authority) = &self.authority {
            login = login.with_tls(authority, self.server_name.clone())?;
        }
        Target::new(self.addresses.clone(), login)
    }
}
