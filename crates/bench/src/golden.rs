//! Runs sqllogictest scripts. An error's text starts with its SQLSTATE, which is what scripts match.

use std::path::Path;

use anyhow::Result;
use sqllogictest::{DB, DBOutput, DefaultColumnType, Runner};

use crate::{Connection, Failure, Service};

pub fn run(service: &Service, script: &Path) -> Result<()> {
    let lost = |error: anyhow::Error| Failure::connection_lost(format!("{error:#}"));
    Ok(Runner::new(|| std::future::ready(service.connect(0).map(Session).map_err(lost))).run_file(script)?)
}

struct Session(Connection);

impl DB for Session {
    type Error = Failure;
    type ColumnType = DefaultColumnType;

    fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Failure> {
        let answer = self.0.run(sql).map_err(|error| Failure::connection_lost(format!("{error:#}")))??;
        Ok(match answer.names.len() {
            0 => DBOutput::StatementComplete(0),
            width => DBOutput::Rows { types: vec![DefaultColumnType::Any; width], rows: answer.golden_rows() },
        })
    }
}
