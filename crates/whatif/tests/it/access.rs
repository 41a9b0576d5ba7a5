//! Who gets in, and what they may do.

use std::process::Command;

use bench::{Connection, Login, Service};

use crate::WHATIF;
use crate::clients::{client, output, prepared_service, python};
use crate::http::Http;
use crate::raw::TIMEOUT;

fn sign_in(service: &Service, user: &str, password: Option<&str>) -> Result<Connection, String> {
    let mut login = Login::default();
    (login.user, login.password) = (user.to_owned(), password.map(str::to_owned));
    Connection::open(&service.addresses()[0], &login, TIMEOUT).map_err(|error| error.to_string())
}

fn refusal(connection: &mut Connection, sql: &str) -> String {
    connection.run(sql).unwrap().expect_err(sql).code
}

#[test]
fn on_loopback_only_the_administrator_needs_no_password() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    service.connect(0).unwrap().execute("CREATE USER ada PASSWORD 'lovelace'").unwrap();
    service.restart(0).unwrap();
    let mut administrator = service.connect(0).unwrap();
    assert!(sign_in(&service, "ada", Some("lovelace")).is_ok());
    assert!(sign_in(&service, "ada", None).is_err());
    assert!(sign_in(&service, "ada", Some("byron")).is_err_and(|error| error.contains("28P01")));
    administrator.execute("DROP USER ada").unwrap();
    assert!(sign_in(&service, "ada", Some("lovelace")).is_err_and(|error| error.contains("28P01")));
}

#[test]
fn an_analyst_can_ask_and_capture_but_not_load_or_drop_what_is_anothers() {
    let service = prepared_service();
    let mut administrator = service.connect(0).unwrap();
    administrator.execute("CREATE USER ada WITH PASSWORD 'one' ANALYST").unwrap();
    let mut ada = sign_in(&service, "ada", Some("one")).unwrap();
    ada.execute("WHAT IF (UPDATE plans SET rate = 1) SELECT * FROM revenue").unwrap();
    ada.execute("CREATE CAPTURE own AS SELECT count(*) FROM calls ALLOW (DELETE FROM calls); DROP CAPTURE own")
        .unwrap();
    administrator.execute("CREATE SCENARIO free AS (UPDATE plans SET rate = 0)").unwrap();
    ada.execute("CREATE SCENARIO own AS (SCENARIO free); SET scenario = own; TABLE revenue; DROP SCENARIO own")
        .unwrap();
    for sql in [
        "CREATE OR REPLACE SCENARIO free AS ()",
        "DROP CAPTURE revenue",
        "DROP TABLE calls",
        "COPY calls FROM '/etc/passwd'",
        "CREATE USER eve PASSWORD 'x'",
        "ALTER USER ada ADMINISTRATOR",
        "ALTER USER whatif PASSWORD 'x'",
    ] {
        assert_eq!(refusal(&mut ada, sql), "42501", "{sql}");
    }
    ada.execute("ALTER USER ada PASSWORD 'two'").unwrap();
    assert_eq!(refusal(&mut administrator, "DROP USER whatif"), "42501");
    assert_eq!(refusal(&mut administrator, "CREATE USER ada PASSWORD 'x'"), "42710");
    administrator.execute("ALTER USER ada ADMINISTRATOR").unwrap();
    sign_in(&service, "ada", Some("two")).unwrap().execute("DROP CAPTURE revenue").unwrap();
}

#[test]
fn no_secret_reaches_the_log() {
    let service = prepared_service();
    let mut connection = service.connect(0).unwrap();
    for sql in [
        "CREATE USER ada PASSWORD 'hunter2'",
        "ALTER USER nobody PASSWORD 'hunter2'",
        "ALTER USER ada PASSWORD hunter2",
        "CREATE USR ada PASSWORD 'hunter2'",
        "COPY calls FROM 'ftp://ada:hunter2@lake/calls'",
    ] {
        connection.run(sql).unwrap().ok();
    }
    assert!(sign_in(&service, "hunter2", Some("hunter2")).is_err());
    let log = service.log();
    assert!(log.contains("CREATE USER ada") && !log.contains("hunter2"), "{log}");
}

#[test]
fn a_node_will_not_listen_to_the_network_without_credentials() {
    let folder = tempfile::tempdir().unwrap();
    let node = Command::new(WHATIF).args(["node", "--sql", "0.0.0.0:0", "--data"]).arg(folder.path()).output().unwrap();
    assert!(!node.status.success() && String::from_utf8_lossy(&node.stderr).contains("--credentials"));
}

#[test]
fn off_loopback_everybody_needs_tls_and_a_password() {
    let mut service = prepared_service();
    let [credentials, password] = ["credentials", "password"].map(|name| service.folder().join(name));
    output(Command::new(WHATIF).args(["cluster", "credentials"]).arg(&credentials));
    std::fs::write(&password, "first\n").unwrap();
    let flags = ["--credentials", credentials.to_str().unwrap(), "--password-file", password.to_str().unwrap()];
    let http = Http::enable(&mut service, "0.0.0.0", &flags);
    let mut script = client(&service, python());
    output(script.args(["guarded.py", &http.address]).env("PGSSLROOTCERT", credentials.join("ca.pem")));
}
