//! `replay`: times scenarios on a capture that `capture`'s example `record` has saved.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use replay::Replay;
use term_executor::Batch;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about = "Times scenarios on a recorded capture, by its circuit and by a scan, and compares their rows")]
struct Flags {
    recording: PathBuf,
    /// Each is what stands inside `WHAT IF (…)`.
    #[arg(required = true)]
    scenarios: Vec<String>,
    /// How often the circuit answers each after its first time.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
    /// How often each is scanned. The quickest counts.
    #[arg(long, default_value_t = 2)]
    scans: u32,
    /// Prints the open plan, and what was done for each node.
    #[arg(long)]
    explain: bool,
}

fn timed<T>(work: impl FnOnce() -> Result<T>) -> Result<(Duration, T)> {
    let began = Instant::now();
    work().map(|outcome| (began.elapsed(), outcome))
}

fn sorted_lines(batch: &Batch) -> Vec<String> {
    let line = |row| format!("{:?}", Vec::from_iter(batch.columns.iter().map(|column| column.value(row))));
    let mut lines = Vec::from_iter((0..batch.rows).map(line));
    lines.sort();
    lines
}

fn main() -> Result<()> {
    let flags = Flags::parse();
    let replay = Replay::open(&std::fs::read(&flags.recording)?)?;
    for scenario in &flags.scenarios {
        let question = replay.question(scenario)?;
        let (built, circuit) = timed(|| question.build())?;
        let (first, (rows, _)) = timed(|| question.answer(&circuit))?;
        let answers = (0..flags.repeats).map(|_| timed(|| Ok(question.answer(&circuit)?.1)));
        let mut answers = answers.collect::<Result<Vec<_>>>()?;
        answers.sort_by_key(|(took, _)| *took);
        let (median, report) = &answers[answers.len() / 2];
        let mut scanned = vec![];
        for _ in 0..flags.scans {
            let (took, expected) = timed(|| question.scan())?;
            ensure!(sorted_lines(&rows) == sorted_lines(&expected), "the circuit's rows are not the scan's");
            scanned.push(took);
        }
        let (scan, mib) = (scanned.into_iter().min().unwrap_or_default(), circuit.size_bytes() >> 20);
        println!("median {median:.2?}, first {first:.2?}, scan {scan:.2?}; built in {built:.2?}, {mib} MiB");
        if flags.explain {
            println!("{}\n{report}{}", question.open(), report.trace);
        }
    }
    Ok(())
}
