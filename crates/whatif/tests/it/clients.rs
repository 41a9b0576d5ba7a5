//! Real clients. `make test` installs them; the scripts are in `tests/clients`.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

use bench::Service;

use crate::WHATIF;

const SETUP: &str = "
    CREATE TABLE plans (plan_id integer NOT NULL, name varchar(20), rate numeric(10,6)) DISTRIBUTED REPLICATED;
    CREATE TABLE calls (plan_id integer, started_at timestamp, seconds bigint) DISTRIBUTED BY (plan_id);
    INSERT INTO plans VALUES (1, 'Basic', 0.01), (2, 'Plus', 0.02);
    INSERT INTO calls VALUES (1, '2026-01-05 10:00', 100), (1, '2026-02-05 10:00', 50), (2, '2026-01-06 09:30', 10);
    CREATE CAPTURE revenue AS
    SELECT p.name, sum(c.seconds * p.rate) AS revenue FROM calls c JOIN plans p USING (plan_id) GROUP BY 1 ORDER BY 1
    ALLOW (UPDATE plans SET rate)";
/// For tools that parse SQL, and so cannot send `WHAT IF`.
const SCENARIO: &str = "CREATE SCENARIO autumn AS (UPDATE plans SET rate = rate * 2)";

pub fn prepared_service() -> Service {
    prepared_cluster(1)
}

pub fn prepared_cluster(nodes: usize) -> Service {
    let service = Service::start(WHATIF, nodes).unwrap();
    service.connect(0).unwrap().execute(SETUP).unwrap();
    service
}

/// A client that finds the node by libpq's environment variables.
pub fn client(service: &Service, program: impl AsRef<Path>) -> Command {
    let address = service.addresses().remove(0);
    let (host, port) = address.rsplit_once(':').unwrap();
    let mut command = Command::new(program.as_ref());
    command.envs([
        ("PGHOST", host),
        ("PGPORT", port),
        ("PGUSER", "whatif"),
        ("PGDATABASE", "whatif"),
        ("PYTHONDONTWRITEBYTECODE", "1"),
    ]);
    command.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/clients"));
    command
}

/// What a command that must succeed prints.
pub fn output(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}; `make test` installs it"));
    let [printed, complaints] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{command:?} failed:\n{printed}\n{complaints}");
    printed.into_owned()
}

pub fn python() -> PathBuf {
    installed("python", "python")
}

/// A program in one of the environments that `make` installs.
pub fn installed(environment: &str, program: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target").join(environment).join("bin").join(program)
}

/// Runs a client's checks, and holds its row in `docs/clients.md` to what they print, but for the version.
/// `WHATIF_BLESS=1` writes the row anew.
pub fn drive(service: &Service, program: impl AsRef<Path>, arguments: &[&str]) {
    static PAGE: Mutex<()> = Mutex::new(());
    service.connect(0).unwrap().execute(SCENARIO).unwrap();
    let printed = output(client(service, program).args(arguments));
    let row = printed.lines().last().unwrap();
    let [_, name, _, checks, _] = row.split('|').collect::<Vec<_>>()[..] else { panic!("{printed}") };
    let _alone = PAGE.lock();
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/clients.md");
    let page = std::fs::read_to_string(&path).unwrap();
    let said = page.lines().find(|line| line.starts_with(&format!("|{name}|"))).expect("the client has a row");
    if std::env::var_os("WHATIF_BLESS").is_some() {
        return std::fs::write(path, page.replace(said, row)).unwrap();
    }
    assert!(said.ends_with(&format!("|{checks}|")), "docs/clients.md says\n{said}\nbut the checks print\n{row}");
}

macro_rules! python_clients {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            drive(&prepared_service(), python(), &[concat!("with_", stringify!($name), ".py")]);
        }
    )*};
}

python_clients!(adbc, asyncpg, duckdb, ibis, pandas, pgcli, polars, psql, sqlalchemy);

#[test]
fn postgres_fdw() {
    let postgres = oracle::Oracle::start().unwrap();
    let socket = postgres.socket();
    let port = socket.extension().unwrap().display();
    let folder = socket.parent().unwrap().display();
    let address = format!("host={folder} port={port} user={} dbname=postgres", oracle::SUPERUSER);
    drive(&prepared_service(), python(), &["with_postgres_fdw.py", &address]);
}

#[test]
#[ignore = "`make superset` installs it, and runs this"]
fn superset() {
    drive(&prepared_service(), python(), &["with_superset.py", installed("superset", "superset").to_str().unwrap()]);
}

#[test]
fn psql_describes_tables_and_captures() {
    let service = prepared_service();
    let printed =
        output(client(&service, "psql").args(["-X", "-A", "-e", "-v", "ON_ERROR_STOP=1", "-f", "describe.psql"]));
    assert_eq!(printed, include_str!("../clients/describe.out"));
}

#[test]
fn psycopg() {
    output(client(&prepared_service(), python()).arg("with_psycopg.py"));
}

#[test]
fn jdbc() {
    let arguments = ["-Duser.timezone=Asia/Tokyo", "-cp", "/usr/share/java/postgresql.jar", "WithJdbc.java"];
    drive(&prepared_service(), "java", &arguments);
}

#[test]
fn pgbench_in_each_mode() {
    let service = prepared_service();
    for mode in ["simple", "extended", "prepared"] {
        let report =
            output(client(&service, "pgbench").args(["-n", "-c4", "-t20", "-M", mode, "-f", "scenario.pgbench"]));
        assert!(report.contains("processed: 80/80"), "{report}");
    }
}
