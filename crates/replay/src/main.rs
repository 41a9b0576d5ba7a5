//! `replay`: times scenarios on a capture that `capture`'s example `record` has saved.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use clap::Parser;
use replay::Replay;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about = "Times scenarios on a recorded capture")]
struct Flags {
    recording: PathBuf,
    /// Each is what stands inside `WHAT IF (…)`.
    #[arg(required = true)]
    scenarios: Vec<String>,
    /// How often each is answered after its first time.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
    /// How many rows of each answer are printed, with its last plan.
    #[arg(long, default_value_t = 0)]
    show: usize,
}

fn main() -> Result<()> {
    let flags = Flags::parse();
    let mut replay = Replay::open(&std::fs::read(&flags.recording)?)?;
    for scenario in &flags.scenarios {
        let mut timed = || {
            let began = Instant::now();
            replay.answer(scenario).map(|answer| (began.elapsed(), answer))
        };
        let (first, (rows, evaluation)) = timed()?;
        let mut times = (0..flags.repeats).map(|_| Ok(timed()?.0)).collect::<Result<Vec<_>>>()?;
        times.sort();
        let (median, longest) = (times[times.len() / 2], times[times.len() - 1]);
        println!("{scenario}\n  {} rows, {:?} from {} terms", rows.count, evaluation.form, evaluation.terms);
        println!("  first {first:.2?}, then median {median:.2?} and at most {longest:.2?}");
        if flags.show > 0 {
            println!("{}", evaluation.plan);
        }
        for row in 0..rows.count.min(flags.show) {
            let cells = rows.columns.iter().map(|column| column.value(row).to_text(column.ty).unwrap_or("NULL".into()));
            println!("{}", Vec::from_iter(cells).join(" | "));
        }
    }
    Ok(())
}
