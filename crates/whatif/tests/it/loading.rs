//! A node with a folder to load from.

use std::fs;
use std::path::PathBuf;

use bench::{Connection, Service};
use itertools::Itertools;

use crate::WHATIF;

pub struct Loading {
    pub client: Connection,
    pub service: Service,
    folder: PathBuf,
}

impl Loading {
    /// With a table `t` of these columns.
    pub fn start(columns: &str) -> Loading {
        let mut service = Service::start(WHATIF, 1).unwrap();
        let folder = service.folder().join("import");
        fs::create_dir(&folder).unwrap();
        service
            .restart_with_flags(
                0,
                &["--import-folder", &folder.to_string_lossy(), "--export-folder", &folder.to_string_lossy()],
            )
            .unwrap();
        let mut client = service.connect(0).unwrap();
        client.execute(&format!("CREATE TABLE t ({columns})")).unwrap();
        Loading { client, service, folder }
    }

    pub fn write(&self, name: &str, content: impl AsRef<[u8]>) {
        let path = self.folder.join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }

    /// The sorted rows, or the error with its hint. `~` stands for the folder.
    pub fn run(&mut self, sql: &str) -> String {
        match self.client.run(&sql.replace('~', &self.folder.to_string_lossy())).unwrap() {
            Ok(answer) => answer
                .rows
                .iter()
                .map(|row| row.iter().map(|it| it.as_deref().unwrap_or("NULL")).join("|"))
                .sorted()
                .join(" "),
            Err(failure) => format!("{failure:?}"),
        }
    }

    /// What `COPY t …` puts into the empty table.
    pub fn copy(&mut self, rest: &str) -> String {
        self.run(&format!("TRUNCATE t; COPY t {rest}; TABLE t"))
    }

    pub fn load(&mut self, content: impl AsRef<[u8]>, options: &str) -> String {
        self.write("file", content);
        self.copy(&format!("FROM '~/file' ({options})"))
    }

    pub fn notices(&self) -> String {
        self.client.notices.join("\n")
    }
}

#[track_caller]
pub fn assert_says(said: String, parts: &[&str]) {
    assert!(parts.iter().all(|part| said.contains(part)), "{said} lacks one of {parts:?}");
}
