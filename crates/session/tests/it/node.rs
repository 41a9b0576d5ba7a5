//! An engine in a temporary folder, and a client that reads results as text.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cluster::{Cluster, Config};
use exact::{Error, Result};
use futures::TryStreamExt;
use session::{Engine, Options, Outcome, Role, RoleRef, Session, User};
use tempfile::TempDir;

pub struct Node {
    pub engine: Engine,
    folder: TempDir,
}

impl Node {
    pub async fn start() -> Node {
        Node::start_with(|_| {}).await
    }

    pub async fn start_with(adjust: impl FnOnce(&mut Options)) -> Node {
        let folder = tempfile::tempdir().unwrap();
        let cluster = Cluster::open(Config::alone(folder.path().join("data"))).await.unwrap();
        let mut options = Options::new(folder.path().join("scratch"));
        options.import_folders.push(folder.path().join("import"));
        std::fs::create_dir(&options.import_folders[0]).unwrap();
        adjust(&mut options);
        Node { engine: Engine::open(cluster, options).unwrap(), folder }
    }

    /// A path under the folder that loads may read.
    pub fn import(&self, name: &str) -> PathBuf {
        self.folder.path().join("import").join(name)
    }

    pub fn file_of(&self, segment: cluster::Segment) -> PathBuf {
        self.folder.path().join("data/store/segments").join(segment.file_name())
    }

    /// Whether any file of the node's has these bytes.
    pub fn has_on_disk(&self, wanted: &str) -> bool {
        let mut paths = vec![self.folder.path().to_owned()];
        while let Some(path) = paths.pop() {
            paths.extend(std::fs::read_dir(&path).into_iter().flatten().flatten().map(|entry| entry.path()));
            if std::fs::read(path)
                .is_ok_and(|bytes| bytes.windows(wanted.len()).any(|bytes| bytes == wanted.as_bytes()))
            {
                return true;
            }
        }
        false
    }

    pub fn client(&self) -> Client {
        self.client_as("whatif", Role::Administrator)
    }

    pub fn client_as(&self, name: &str, role: Role) -> Client {
        Client {
            session: self
                .engine
                .session(User { groups: vec![RoleRef::first("pg_read_all_data")], ..User::new(name, role) }),
        }
    }
}

pub struct Client {
    pub session: Session,
}

impl Client {
    /// The outcome of the last statement.
    pub async fn execute(&mut self, sql: &str) -> Result<Outcome> {
        let notices: session::Notices = Arc::new(|_| {});
        let mut last = None;
        for statement in language::parse(sql)? {
            last = Some(self.session.execute(&statement, &[], &notices).await?);
        }
        Ok(last.expect("there is a statement"))
    }

    /// The notices of a statement that succeeds.
    pub async fn notices_of(&mut self, sql: &str) -> Vec<String> {
        let (sender, heard) = std::sync::mpsc::channel();
        let notices: session::Notices = Arc::new(move |notice| drop(sender.send(notice)));
        let outcome = self.session.execute(&language::parse(sql).unwrap()[0], &[], &notices).await.unwrap();
        if let Outcome::Rows(mut rows) = outcome {
            while rows.batches.try_next().await.unwrap().is_some() {}
        }
        heard.try_iter().collect()
    }

    /// Sends several statements as the server does those of one message.
    pub async fn script(&mut self, sql: &str) -> Result<()> {
        for statement in language::parse(sql)? {
            self.session.begin_implicit_block();
            self.try_run(&statement.text).await?;
        }
        self.session.end_implicit_block().await
    }

    /// Returns once the query gives this.
    pub async fn wait_for(&mut self, sql: &str, wanted: &str) {
        let arriving = async {
            while self.run(sql).await != wanted {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), arriving)
            .await
            .unwrap_or_else(|_| panic!("{sql} never gave {wanted}"));
    }

    /// The command tag, or the rows a line each with `|` between values.
    pub async fn try_run(&mut self, sql: &str) -> Result<String> {
        let text = async {
            match self.execute(sql).await? {
                Outcome::Done(tag) => Ok(tag),
                Outcome::Rows(rows) => {
                    let batches: Vec<_> = rows.batches.try_collect().await?;
                    Ok(batches.iter().flat_map(lines).collect::<Vec<_>>().join("\n"))
                }
                Outcome::CopyOut(copy) => {
                    let lines: Vec<_> = copy.lines.try_collect().await?;
                    Ok(String::from_utf8(copy.header.into_iter().chain(lines).flatten().collect()).unwrap())
                }
                Outcome::CopyIn(_) => panic!("{sql} wants data"),
            }
        };
        text.await.inspect_err(|_| self.session.fail())
    }

    pub async fn run(&mut self, sql: &str) -> String {
        self.try_run(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    pub async fn error(&mut self, sql: &str) -> Error {
        self.try_run(sql).await.expect_err(sql)
    }

    pub async fn code(&mut self, sql: &str) -> String {
        self.error(sql).await.code.as_str().to_owned()
    }

    pub async fn start_copy(&mut self, sql: &str) -> Result<session::CopyIn> {
        let Outcome::CopyIn(copy) = self.execute(sql).await? else { panic!("{sql} wants no data") };
        Ok(*copy)
    }

    /// Sends the data in pieces that end anywhere.
    pub async fn copy(&mut self, sql: &str, data: impl AsRef<[u8]>) -> Result<u64> {
        let mut copy = self.start_copy(sql).await?;
        for piece in data.as_ref().chunks(7919) {
            copy.write(Bytes::copy_from_slice(piece)).await?;
        }
        copy.finish().await
    }

    /// Creates a table of `n`, which counts from 0, and `k`, which is a function of it.
    pub async fn numbers(&mut self, name: &str, layout: &str, rows: u64, k: impl Fn(u64) -> u64) {
        self.run(&format!("CREATE TABLE {name} (n bigint, k bigint) DISTRIBUTED {layout}")).await;
        let data: String = (0..rows).map(|n| format!("{n}\t{}\n", k(n))).collect();
        assert_eq!(self.copy(&format!("COPY {name} FROM STDIN"), data).await, Ok(rows));
    }
}

fn lines(batch: &session::Batch) -> Vec<String> {
    let value = |row, column: &exact::Vector| column.value(row).to_text(column.ty).unwrap_or_else(|| "NULL".into());
    let line = |row| batch.columns.iter().map(|column| value(row, column)).collect::<Vec<_>>().join("|");
    (0..batch.rows).map(line).collect()
}
