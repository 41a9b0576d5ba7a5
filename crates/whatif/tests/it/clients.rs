//! Real clients. `make test` installs them; the scripts are in `tests/clients`.

use std::path::{Path, PathBuf};
use std::process::Command;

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

pub fn prepared_service() -> Service {
    let service = Service::start(WHATIF, 1).unwrap();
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
    python_of("python")
}

/// That of one of the environments which `make` installs.
pub fn python_of(environment: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../target/{environment}/bin/python"))
}

/// Runs a script of checks. The named scenario is for tools that parse SQL, and so cannot send `WHAT IF`.
fn drive(environment: &str, script: &str) {
    let service = prepared_service();
    service.connect(0).unwrap().execute("CREATE SCENARIO autumn AS (UPDATE plans SET rate = rate * 2)").unwrap();
    output(client(&service, python_of(environment)).arg(script));
}

#[test]
fn adbc() {
    drive("drivers", "with_adbc.py");
}

#[test]
fn asyncpg() {
    drive("drivers", "with_asyncpg.py");
}

#[test]
fn duckdb() {
    drive("drivers", "with_duckdb.py");
}

#[test]
fn ibis() {
    drive("drivers", "with_ibis.py");
}

#[test]
fn polars() {
    drive("drivers", "with_polars.py");
}

#[test]
fn dbt() {
    drive("dbt", "with_dbt.py");
}

#[test]
#[ignore = "`make superset` installs it, and runs this"]
fn superset() {
    drive("superset", "with_superset.py");
}

#[test]
fn psql() {
    drive("python", "with_psql.py");
}

#[test]
fn psql_describes_tables_and_captures() {
    let service = prepared_service();
    let printed =
        output(client(&service, "psql").args(["-X", "-A", "-e", "-v", "ON_ERROR_STOP=1", "-f", "describe.psql"]));
    let size =
        service.connect(0).unwrap().execute("SELECT pg_size_pretty(nullif(pg_table_size('revenue'), 0))").unwrap();
    assert_eq!(printed, include_str!("../clients/describe.out").replace("SIZE", size.scalar().unwrap()));
}

/// As dbt's threads do in a full refresh.
#[test]
fn two_transactions_drop_the_inputs_of_one_view() {
    let service = Service::start(WHATIF, 1).unwrap();
    let [mut ann, mut bob] = [(); 2].map(|()| service.connect(0).unwrap());
    for (change, code) in [
        ("DROP TABLE s.b CASCADE", None),
        ("ALTER VIEW s.v RENAME TO w", Some("40001")),
        ("DROP VIEW s.v; CREATE VIEW s.v AS TABLE s.b", Some("40001")),
    ] {
        bob.execute("CREATE SCHEMA s; CREATE TABLE s.a (x integer); CREATE TABLE s.b (y integer)").unwrap();
        bob.execute("CREATE VIEW s.v AS SELECT * FROM s.a, s.b").unwrap();
        ann.execute("BEGIN; DROP TABLE s.a CASCADE").unwrap();
        bob.execute(change).unwrap();
        assert_eq!(ann.run("COMMIT").unwrap().err().map(|failure| failure.code).as_deref(), code, "{change}");
        bob.execute("DROP SCHEMA s CASCADE").unwrap();
    }
}

#[test]
fn pg_dump_is_told_why_it_is_refused() {
    let dump = client(&prepared_service(), "pg_dump").output().unwrap();
    assert!(!dump.status.success() && dump.stdout.is_empty());
    assert!(String::from_utf8_lossy(&dump.stderr).contains("A dump would lack captures"), "{dump:?}");
}

#[test]
fn psycopg() {
    output(client(&prepared_service(), python()).arg("with_psycopg.py"));
}

#[test]
fn pandas_through_sqlalchemy() {
    output(client(&prepared_service(), python()).arg("with_pandas.py"));
}

#[test]
fn jdbc() {
    output(client(&prepared_service(), "java").args([
        "-Duser.timezone=Asia/Tokyo",
        "-cp",
        "/usr/share/java/postgresql.jar",
        "WithJdbc.java",
    ]));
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
