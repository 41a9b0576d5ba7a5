//! A private PostgreSQL for tests, in the C locale and UTC: it defines the right answer.
//!
//! ```no_run
//! let oracle = oracle::Oracle::start().unwrap();
//! let rows = oracle::rows(&mut oracle.client().unwrap(), "SELECT 100 / 60.0").unwrap();
//! assert_eq!(rows[0][0].as_deref(), Some("1.6666666666666667"));
//! ```
//!
//! The server listens only on a socket in its own temporary folder, so any number run side by side.
//! It ends with its [`Oracle`], or with the process if that is never dropped (a `static`, a kill).

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nix::unistd::{Uid, User};
pub use postgres;
use postgres::{Client, NoTls, SimpleQueryMessage};
use tempfile::TempDir;

const START_TIMEOUT: Duration = Duration::from_secs(60);
const START_POLL: Duration = Duration::from_millis(20);
pub const SUPERUSER: &str = "oracle";

/// Durability is of no use to a throwaway server, and parallel plans only add outcomes.
const SETTINGS: &str = "
listen_addresses = ''
port = 5432
log_min_messages = fatal
timezone = 'UTC'
fsync = off
autovacuum = off
synchronous_commit = off
full_page_writes = off
jit = off
max_parallel_workers_per_gather = 0
max_connections = 200
work_mem = '64MB'
";

/// Runs the server until standard input closes, which happens however the parent ends.
const SUPERVISOR: &str = r#""$0" -D "$1/data" -k "$1" 2>"$1/log" & read -r _; kill -QUIT $!; wait; rm -rf "$1""#;

/// A running PostgreSQL server.
pub struct Oracle {
    supervisor: Child,
    folder: TempDir,
}

impl Oracle {
    /// Creates a database cluster and waits until it serves. `PG_BIN` may name PostgreSQL's programs' folder.
    pub fn start() -> Result<Self> {
        let programs = programs()?;
        let folder = tempfile::Builder::new().prefix("oracle-").tempdir()?;
        let owner = unprivileged_user()?;
        if let Some(owner) = &owner {
            std::os::unix::fs::chown(folder.path(), Some(owner.uid.as_raw()), Some(owner.gid.as_raw()))?;
        }
        let command = |program: &Path| {
            let mut command = Command::new(program);
            command.current_dir(folder.path()).process_group(0);
            if let Some(owner) = &owner {
                command.uid(owner.uid.as_raw()).gid(owner.gid.as_raw());
            }
            command
        };

        let initdb = command(&programs.join("initdb"))
            .args(["-D", "data", "-U", SUPERUSER, "--auth=trust", "--locale=C", "--encoding=UTF8", "--no-sync"])
            .output()
            .context("running initdb")?;
        ensure!(initdb.status.success(), "initdb failed: {}", String::from_utf8_lossy(&initdb.stderr));
        std::fs::write(folder.path().join("data/postgresql.auto.conf"), SETTINGS)?;

        let supervisor = command(Path::new("/bin/sh"))
            .args(["-c", SUPERVISOR])
            .args([&programs.join("postgres"), folder.path()])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()?;
        let oracle = Self { supervisor, folder };
        oracle.wait_until_serving()?;
        Ok(oracle)
    }

    /// A new connection as the superuser. Temporary tables keep connections out of each other's way.
    pub fn client(&self) -> Result<Client> {
        Ok(postgres::Config::new().host_path(self.folder.path()).user(SUPERUSER).dbname("postgres").connect(NoTls)?)
    }

    /// The socket that the server listens on, for other clients.
    pub fn socket(&self) -> PathBuf {
        self.folder.path().join(".s.PGSQL.5432")
    }

    fn wait_until_serving(&self) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        while let Err(error) = self.client() {
            if Instant::now() > deadline {
                let log = std::fs::read_to_string(self.folder.path().join("log")).unwrap_or_default();
                bail!("PostgreSQL did not start: {error:#}\n{log}");
            }
            std::thread::sleep(START_POLL);
        }
        Ok(())
    }
}

impl Drop for Oracle {
    fn drop(&mut self) {
        // Waiting closes the supervisor's standard input first, which is its signal to stop.
        if let Err(error) = self.supervisor.wait() {
            eprintln!("PostgreSQL may still be running: {error}");
        }
    }
}

/// Runs `sql` and returns its rows as the server prints them, with `None` for NULL.
pub fn rows(client: &mut Client, sql: &str) -> Result<Vec<Vec<Option<String>>>, postgres::Error> {
    let rows = client.simple_query(sql)?.into_iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|i| row.get(i).map(str::to_owned)).collect()),
        _ => None,
    });
    Ok(rows.collect())
}

/// PostgreSQL refuses to run as root.
fn unprivileged_user() -> Result<Option<User>> {
    if !Uid::effective().is_root() {
        return Ok(None);
    }
    let user = User::from_name("postgres")?.or(User::from_name("nobody")?);
    user.context("running PostgreSQL as root needs a user named postgres or nobody").map(Some)
}

/// The folder that holds `initdb` and `postgres`. Debian keeps it off the path.
fn programs() -> Result<PathBuf> {
    let named = std::env::var_os("PG_BIN").map(PathBuf::from);
    let mut debian: Vec<_> = std::fs::read_dir("/usr/lib/postgresql")
        .into_iter()
        .flatten()
        .flatten()
        .map(|v| v.path().join("bin"))
        .collect();
    debian.sort();
    let path = std::env::var_os("PATH").unwrap_or_default();
    named
        .into_iter()
        .chain(debian.into_iter().rev())
        .chain(std::env::split_paths(&path))
        .find(|folder| folder.join("initdb").metadata().is_ok_and(|it| it.is_file()))
        .context("PostgreSQL is not installed: run `make test`, or set PG_BIN")
}

/// The seeds of a random test: the `usual` ones, unless `WHATIF_SEEDS` has others, as in `5000..6000`.
pub fn seeds(usual: std::ops::Range<u64>) -> std::ops::Range<u64> {
    let Ok(written) = std::env::var("WHATIF_SEEDS") else { return usual };
    let parsed = written.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    parsed.expect("WHATIF_SEEDS is a range, such as 5000..6000")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serves_in_the_c_locale_and_utc_and_leaves_nothing_behind() {
        let oracle = Oracle::start().unwrap();
        let found = rows(&mut oracle.client().unwrap(), "SELECT 'B' < 'a', current_setting('timezone'), NULL").unwrap();
        assert_eq!(found, [[Some("t".into()), Some("UTC".into()), None]]);
        let folder = oracle.folder.path().to_owned();
        drop(oracle);
        assert!(!folder.try_exists().unwrap());
    }
}
