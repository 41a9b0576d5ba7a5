//! Fills Larkspur's tables in place and makes its captures, reporting the time and memory of each step.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use larkspur::{Capture, Generator, Workload};

use super::{Target, copy_name};
use crate::{Answer, Connection};

/// Billions of rows take a while, and a plain query sends no notices meanwhile.
const TIMEOUT: Duration = Duration::from_secs(3600);

/// Replaces the tables.
pub fn fill_tables(target: &Target, generator: &Generator, mut say: impl FnMut(String)) -> Result<()> {
    let mut connection = connect(target)?;
    for table in Workload::larkspur().tables {
        connection.execute(&format!("DROP TABLE IF EXISTS {}", table.name))?;
        connection.execute(&table.create(generator))?;
        let (_, took_s) = timed(&mut connection, &generator.copy(table.name))?;
        say(format!("fill {:<20}{took_s:>8.2} s  {} rows", table.name, generator.rows(table.name)));
    }
    Ok(())
}

/// Replaces the captures named in `only`, or all. Each baseline must equal the plain query's answer.
pub fn capture_all(
    target: &Target,
    workload: &Workload,
    copies: usize,
    only: &[String],
    mut say: impl FnMut(String),
) -> Result<()> {
    let mut connection = connect(target)?;
    for capture in workload.captures.iter().filter(|c| only.is_empty() || only.contains(&c.name)) {
        let (plain, heaps) = target.watching_heaps(|| timed(&mut connection, &capture.rerun(&[]).query));
        let (expected, plain_s) = plain?;
        say(format!("plain {:<19}{plain_s:>8.2} s  {} rows  {heaps}", capture.name, expected.rows.len()));
        for name in (0..if capture.is_added { 1 } else { copies }).map(|copy| copy_name(&capture.name, copy)) {
            connection.execute(&format!("DROP CAPTURE IF EXISTS {name}"))?;
            let (made, heaps) = target.watching_heaps(|| timed(&mut connection, &capture.create(&name)));
            let (took_s, notice) = (made?.1, connection.notices.pop().unwrap_or_default());
            let times = took_s / plain_s;
            say(format!("capture {name:<17}{took_s:>8.2} s  {times:.2} times the plain query  {heaps}  {notice}"));
            let baseline = connection.execute(&Capture::what_if(&name, &[]))?;
            ensure!(
                baseline.equals(&expected, false),
                "{name} has a wrong baseline:\n{baseline}\nexpected:\n{expected}"
            );
        }
    }
    Ok(())
}

pub(super) fn connect(target: &Target) -> Result<Connection> {
    let mut connection = target.connect_any()?;
    connection.set_timeout(TIMEOUT)?;
    Ok(connection)
}

pub(super) fn timed(connection: &mut Connection, sql: &str) -> Result<(Answer, f64)> {
    let started = Instant::now();
    Ok((connection.execute(sql)?, started.elapsed().as_secs_f64()))
}
