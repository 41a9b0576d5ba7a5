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
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/python/bin/python")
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
