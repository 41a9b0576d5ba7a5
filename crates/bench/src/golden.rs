//! Runs sqllogictest scripts. An error's text starts with its SQLSTATE, which is what scripts match.

use std::path::Path;

use anyhow::Result;
use parking_lot::Mutex;
use sqllogictest::{DB, DBOutput, DefaultColumnType, Runner};

use crate::{Connection, Failure, Service};

pub fn run(service: &Service, script: &Path) -> Result<()> {
    run_watching(service, script, |_| {})
}

/// The same, and tells of each statement once it has been answered.
pub(crate) fn run_watching(service: &Service, script: &Path, watch: impl FnMut(&str) + Send) -> Result<()> {
    let lost = |error: anyhow::Error| Failure::connection_lost(format!("{error:#}"));
    let watch = &Mutex::new(watch);
    let connect = || std::future::ready(service.connect(0).map(|connection| Session(connection, watch)).map_err(lost));
    Ok(Runner::new(connect).run_file(script)?)
}

struct Session<'a, W>(Connection, &'a Mutex<W>);

impl<W: FnMut(&str) + Send> DB for Session<'_, W> {
    type Error = Failure;
    type ColumnType = DefaultColumnType;

    fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Failure> {
        let answer = self.0.run(sql).map_err(|error| Failure::connection_lost(format!("{error:#}")))??;
        self.1.lock()(sql);
        Ok(match answer.names.len() {
            0 => DBOutput::StatementComplete(0),
            width => DBOutput::Rows { types: vec![DefaultColumnType::Any; width], rows: answer.golden_rows() },
        })
    }
}
