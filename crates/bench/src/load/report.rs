//! Waits, as a CSV file and as a table.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use itertools::Itertools;

const HEADER: &str = "due_unix_s,class,group,wait_ms,miss,address,failovers";
/// With fewer requests a p99 says too little, and the longest wait stands for it.
const MIN_REQUESTS_FOR_P99: usize = 200;

/// One request.
#[derive(Clone, Debug)]
pub struct Sample {
    pub due: SystemTime,
    pub class: String,
    pub group: String,
    pub wait: Duration,
    /// The SQLSTATE, or `timeout`, if it was not answered.
    pub miss: Option<String>,
    /// The node that was asked last.
    pub address: String,
    pub failovers: usize,
}

pub fn write_csv(path: &Path, samples: &[Sample]) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    writeln!(file, "{HEADER}")?;
    for Sample { due, class, group, wait, miss, address, failovers } in
        samples.iter().sorted_by_key(|sample| sample.due)
    {
        let (due_s, wait_ms) = (due.duration_since(SystemTime::UNIX_EPOCH)?.as_secs_f64(), wait.as_secs_f64() * 1e3);
        let miss = miss.as_deref().unwrap_or_default();
        writeln!(file, "{due_s:.3},{class},{group},{wait_ms:.3},{miss},{address},{failovers}")?;
    }
    Ok(file.flush()?)
}

pub fn read_csv(path: &Path) -> Result<Vec<Sample>> {
    let sample = |line: &str| {
        let [due_s, class, group, wait_ms, miss, address, failovers] = line.split(',').collect_array()?;
        Some(Sample {
            due: SystemTime::UNIX_EPOCH + Duration::try_from_secs_f64(due_s.parse().ok()?).ok()?,
            class: class.into(),
            group: group.into(),
            wait: Duration::try_from_secs_f64(wait_ms.parse::<f64>().ok()? / 1e3).ok()?,
            miss: (!miss.is_empty()).then(|| miss.into()),
            address: address.into(),
            failovers: failovers.parse().ok()?,
        })
    };
    let text = std::fs::read_to_string(path)?;
    text.lines().skip(1).map(|line| sample(line).with_context(|| format!("{}: {line}", path.display()))).collect()
}

/// A line for each class, for each group of classes, and for all together. A miss counts as an endless wait.
pub struct Summary<'a>(pub &'a [Sample]);

impl fmt::Display for Summary<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut lines: BTreeMap<_, Vec<f64>> = BTreeMap::new();
        for sample in self.0 {
            let wait_ms = if sample.miss.is_some() { f64::INFINITY } else { sample.wait.as_secs_f64() * 1e3 };
            for line in [(0, &*sample.class), (1, &sample.group), (2, "all")] {
                lines.entry(line).or_default().push(wait_ms);
            }
        }
        writeln!(
            f,
            "{:<38}{:>9}{:>7}{:>10}{:>10}{:>12}",
            "class", "requests", "missed", "p50 ms", "p99 ms", "longest ms"
        )?;
        for ((_, name), mut waits) in lines {
            waits.sort_by(f64::total_cmp);
            let percentile = |percent: usize| waits[(waits.len() * percent).div_ceil(100) - 1];
            let p99 = if waits.len() < MIN_REQUESTS_FOR_P99 { "-".into() } else { format!("{:.1}", percentile(99)) };
            let missed = waits.iter().filter(|wait| wait.is_infinite()).count();
            writeln!(
                f,
                "{name:<38}{:>9}{missed:>7}{:>10.1}{p99:>10}{:>12.1}",
                waits.len(),
                percentile(50),
                percentile(100)
            )?;
        }
        let first = self.0.iter().map(|sample| sample.due).min();
        let last = self.0.iter().map(|sample| sample.due + sample.wait).max();
        let span_s =
            first.zip(last).and_then(|(first, last)| last.duration_since(first).ok()).unwrap_or_default().as_secs_f64();
        let answered = self.0.iter().filter(|sample| sample.miss.is_none()).count();
        let failovers: usize = self.0.iter().map(|sample| sample.failovers).sum();
        write!(
            f,
            "{answered} answered in {span_s:.1} s: {:.1} a second. {failovers} failovers.",
            answered as f64 / span_s
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn misses_count_against_the_percentiles_and_survive_the_file() {
        let sample = |number: u64| Sample {
            due: SystemTime::UNIX_EPOCH + Duration::from_secs(number),
            class: "a.b".into(),
            group: "g".into(),
            wait: Duration::from_millis(number),
            miss: (number <= 2).then(|| "WI002".into()),
            address: "host:1".into(),
            failovers: 0,
        };
        let file = tempfile::NamedTempFile::new().unwrap();
        write_csv(file.path(), &(1..=200).map(sample).collect_vec()).unwrap();
        let table = Summary(&read_csv(file.path()).unwrap()).to_string();
        let line = table.lines().nth(1).unwrap().split_whitespace().collect_vec();
        assert_eq!(line, ["a.b", "200", "2", "102.0", "200.0", "inf"]);
    }
}
