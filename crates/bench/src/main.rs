//! `whatif-bench`: the checks that are too long for `cargo test`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use bench::fuzz;
use clap::{Args, Parser};

#[derive(Parser)]
#[command(name = "whatif-bench", about = "Checks and measures whatif from outside")]
enum Command {
    /// Holds random queries and scenarios to PostgreSQL.
    Fuzz(FuzzFlags),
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
struct FuzzFlags {
    #[command(flatten)]
    service: ServiceFlags,
    /// The first case's seed. `--seed S --cases 1` replays one.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Each case has a capture and twenty scenarios.
    #[arg(long, default_value_t = 1000)]
    cases: u64,
    /// Each thread has a service of its own.
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Also shrink refusals, differences in trailing zeros, and outcomes that depend on the plan.
    #[arg(long)]
    picky: bool,
    /// How many findings of one kind are shrunk. The rest are only counted.
    #[arg(long, default_value_t = 5)]
    max_alike: usize,
    /// Where each finding is written, as SEED.sql and SEED.slt.
    #[arg(long, default_value = "target/findings")]
    findings: PathBuf,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Fuzz(flags) => run_fuzzer(flags),
    }
}

fn run_fuzzer(flags: FuzzFlags) -> Result<()> {
    let FuzzFlags { service: ServiceFlags { binary, nodes }, seed, cases, threads, picky, max_alike, findings } = flags;
    let options = fuzz::Options { binary, nodes, threads, seeds: seed..seed + cases, picky, max_alike };
    let report = fuzz::run(&options, |finding| {
        let path = findings.join(format!("{}.sql", finding.seed));
        std::fs::create_dir_all(&findings)?;
        std::fs::write(&path, &finding.psql_script)?;
        std::fs::write(path.with_extension("slt"), &finding.sqllogictest_script)?;
        println!("{} {}", path.display(), finding.psql_script.lines().next().unwrap_or_default());
        Ok(())
    })?;
    println!("{report}");
    ensure!(report.differences() == 0, "whatif differs from PostgreSQL");
    Ok(())
}
