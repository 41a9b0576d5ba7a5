//! Who gets in, and what they may do.

use std::io::Read;
use std::net::TcpStream;
use std::process::Command;
use std::time::{Duration, Instant};

use bench::{Connection, Login, Service};

use crate::WHATIF;
use crate::clients::{client, output, prepared_service, python};
use crate::governing::eventually;
use crate::http::Http;
use crate::raw::{self, Raw, TIMEOUT};

pub fn sign_in(service: &Service, user: &str, password: Option<&str>) -> Result<Connection, String> {
    let mut login = Login::default();
    (login.user, login.password) = (user.to_owned(), password.map(str::to_owned));
    Connection::open(&service.addresses()[0], &login, TIMEOUT).map_err(|error| error.to_string())
}

pub fn refusal(connection: &mut Connection, sql: &str) -> String {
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
    administrator.execute("CREATE USER ada WITH PASSWORD 'one' ANALYST IN ROLE pg_read_all_data").unwrap();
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
fn a_dropped_or_demoted_user_loses_her_rights_on_open_connections() {
    let service = Service::start(WHATIF, 3).unwrap();
    let mut administrator = service.connect(1).unwrap();
    administrator.execute("CREATE USER eve PASSWORD 'x' ADMINISTRATOR; CREATE TABLE t (n integer)").unwrap();
    let connect = || {
        let mut eve = sign_in(&service, "eve", Some("x")).unwrap();
        eve.set_timeout(TIMEOUT).unwrap();
        eve
    };
    let mut idle = connect();
    let mut busy = connect();
    busy.send(bench::hostile::SLOW_CONSTANT.sql).unwrap();
    let running = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'eve' AND state = 'active' AND cpu_ms > 0";
    eventually("her statement runs", || administrator.execute(running).unwrap().scalar() == Some("1"));

    administrator.execute("ALTER USER eve ANALYST").unwrap();
    assert_eq!(refusal(&mut idle, "ALTER USER eve ADMINISTRATOR"), "42501");
    assert_eq!(refusal(&mut idle, "DROP TABLE t"), "42501");
    assert_eq!(busy.receive().unwrap().unwrap().unwrap_err().code, "42501");

    administrator.execute("DROP USER eve; CREATE USER eve PASSWORD 'x' ADMINISTRATOR").unwrap();
    assert!(!idle.run("ALTER USER whatif PASSWORD 'mine'").is_ok_and(|outcome| outcome.is_ok()));
    assert!(busy.receive().is_err(), "an idle connection is closed too");
    connect().execute("DROP TABLE t").unwrap();
}

#[test]
fn a_demoted_administrators_writes_get_an_error_at_their_commit() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut administrator = service.connect(0).unwrap();
    administrator
        .execute("CREATE USER eve PASSWORD 'x' IN ROLE pg_read_all_data; CREATE TABLE t AS SELECT 1 AS n")
        .unwrap();
    let mut eve = sign_in(&service, "eve", Some("x")).unwrap();
    for (before, after) in
        [("INSERT INTO t VALUES (2)", "COMMIT"), ("DROP TABLE t; SAVEPOINT s", "ROLLBACK TO s; COMMIT")]
    {
        administrator.execute("ALTER USER eve ADMINISTRATOR").unwrap();
        eve.execute(&format!("BEGIN; {before}")).unwrap();
        administrator.execute("ALTER USER eve ANALYST").unwrap();
        assert_eq!(refusal(&mut eve, after), "42501");
        assert_eq!(eve.execute("SELECT sum(n) FROM t").unwrap().scalar(), Some("1"));
    }
}

#[test]
fn a_demotion_that_comes_just_before_the_swap_stops_the_commit() {
    const PAUSE: Duration = Duration::from_secs(2);
    let mut service = Service::start(WHATIF, 1).unwrap();
    service
        .connect(0)
        .unwrap()
        .execute("CREATE USER eve PASSWORD 'x' IN ROLE pg_read_all_data; CREATE TABLE t AS SELECT 1 AS n")
        .unwrap();
    service.connect(0).unwrap().execute("CREATE SCENARIO s AS (DELETE FROM t)").unwrap();
    service.restart_with(0, &[("FAILPOINTS", &format!("commit::manifest=2*sleep({})", PAUSE.as_millis()))]).unwrap();
    let mut administrator = service.connect(0).unwrap();
    for sql in ["CREATE OR REPLACE SCENARIO s AS ()", "DROP TABLE t"] {
        administrator.execute("ALTER USER eve ADMINISTRATOR").unwrap();
        let mut eve = sign_in(&service, "eve", Some("x")).unwrap();
        let began = Instant::now();
        eve.send(sql).unwrap();
        std::thread::sleep(PAUSE / 4);
        administrator.execute("ALTER USER eve ANALYST").unwrap();
        // On a machine that is slow enough, her commit may rightly have come first.
        let is_before_the_swap = began.elapsed() < PAUSE;
        match eve.receive().unwrap().unwrap() {
            Ok(_) => assert!(!is_before_the_swap, "{sql}"),
            Err(refusal) => assert_eq!(refusal.code, "42501", "{sql}"),
        }
    }
}

#[test]
fn a_statement_on_users_first_commits_what_came_before_it() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut administrator = service.connect(0).unwrap();
    let script = "CREATE TABLE t AS SELECT 1 AS n; CREATE USER eve PASSWORD 'x' ADMINISTRATOR; SELECT 1 / 0";
    assert_eq!(refusal(&mut administrator, script), "22012");
    sign_in(&service, "eve", Some("x")).unwrap().execute("INSERT INTO t VALUES (2); ALTER USER eve ANALYST").unwrap();
    assert_eq!(administrator.execute("SELECT sum(n) FROM t").unwrap().scalar(), Some("3"));
}

#[test]
fn if_not_exists_does_not_settle_for_an_analysts_capture() {
    let service = prepared_service();
    let mut administrator = service.connect(0).unwrap();
    administrator.execute("CREATE USER ada PASSWORD 'x' IN ROLE pg_read_all_data").unwrap();
    let mut ada = sign_in(&service, "ada", Some("x")).unwrap();
    ada.execute("CREATE CAPTURE prices AS SELECT count(*) AS n FROM calls").unwrap();
    for rest in ["(n integer)", "AS SELECT 1 AS n"] {
        assert_eq!(refusal(&mut administrator, &format!("CREATE TABLE IF NOT EXISTS prices {rest}")), "42P07");
        administrator.execute(&format!("CREATE TABLE IF NOT EXISTS revenue {rest}")).unwrap();
    }
}

#[test]
fn an_analysts_capture_cannot_take_the_place_of_anothers_table() {
    let service = prepared_service();
    service
        .connect(0)
        .unwrap()
        .execute("CREATE USER ada PASSWORD 'x' IN ROLE pg_read_all_data; CREATE SCHEMA ada; CREATE SCHEMA grace")
        .unwrap();
    let mut ada = sign_in(&service, "ada", Some("x")).unwrap();
    let capture = |name| format!("CREATE CAPTURE {name} AS SELECT count(*) FROM public.calls");
    assert_eq!(refusal(&mut ada, &capture("grace.plans")), "42501");
    assert_eq!(refusal(&mut ada, &format!("SET search_path = grace; {}", capture("plans"))), "42501");
    ada.execute(&capture("ada.plans")).unwrap();

    let mut administrator = service.connect(0).unwrap();
    administrator.execute("CREATE TABLE grace.pay (n integer); SET search_path = public, grace").unwrap();
    ada.execute(&capture("public.pay")).unwrap();
    administrator.execute("SELECT * FROM grace.pay, public.pay p").unwrap();
    let reads_the_table = |client: &mut Connection| {
        assert_eq!(client.execute("SELECT count(n) FROM pay").unwrap().scalar(), Some("0"));
    };
    reads_the_table(&mut administrator);
    ada.execute(&capture("ada.pay")).unwrap();
    administrator.execute("SET search_path = public, ada, grace").unwrap();
    reads_the_table(&mut administrator);
    administrator.execute("DROP USER ada").unwrap();
    reads_the_table(&mut administrator);
    administrator.execute("CREATE USER ada PASSWORD 'y' ADMINISTRATOR").unwrap();
    reads_the_table(&mut administrator);

    let mut ada = sign_in(&service, "ada", Some("y")).unwrap();
    ada.execute("CREATE OR REPLACE CAPTURE public.pay AS SELECT 1 AS n FROM public.calls LIMIT 1").unwrap();
    let count = administrator.execute("SELECT count(n) FROM pay").unwrap();
    assert_eq!(count.scalar(), Some("1"), "an administrator's capture has its place in the path");
}

#[test]
fn an_analysts_scenario_cannot_take_the_place_of_a_missing_schema_in_anothers_path() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut administrator = service.connect(0).unwrap();
    administrator
        .execute("CREATE USER ada PASSWORD 'x' IN ROLE pg_read_all_data; CREATE TABLE t AS SELECT 1 AS n")
        .unwrap();
    administrator.execute("CREATE CAPTURE total AS SELECT sum(n) FROM t; SET search_path = reports, public").unwrap();
    let mut ada = sign_in(&service, "ada", Some("x")).unwrap();
    ada.execute("CREATE SCENARIO reports AS (UPDATE t SET n = 2); SET search_path = reports, public").unwrap();
    assert_eq!(ada.execute("TABLE total").unwrap().scalar(), Some("2"));
    assert_eq!(refusal(&mut administrator, "TABLE total"), "42P09");
    for (sql, answer) in [("TABLE t", "1"), ("TABLE public.total", "1"), ("TABLE reports.total", "2")] {
        assert_eq!(administrator.execute(sql).unwrap().scalar(), Some(answer), "{sql}");
    }
    administrator.execute("CREATE OR REPLACE SCENARIO reports AS (UPDATE t SET n = 3)").unwrap();
    assert_eq!(ada.execute("TABLE total").unwrap().scalar(), Some("3"));
}

#[test]
fn a_new_user_does_not_own_what_a_dropped_one_of_that_name_made() {
    let service = prepared_service();
    let mut administrator = service.connect(0).unwrap();
    administrator.execute("CREATE USER sam PASSWORD 'x' IN ROLE pg_read_all_data").unwrap();
    let own = "CREATE CAPTURE c AS SELECT count(*) FROM calls; CREATE SCENARIO s AS (DELETE FROM calls)";
    sign_in(&service, "sam", Some("x")).unwrap().execute(own).unwrap();
    assert_eq!(refusal(&mut administrator, "CREATE USER sam PASSWORD 'y'"), "42710");
    assert_eq!(administrator.execute("SELECT owner FROM whatif.scenarios").unwrap().scalar(), Some("sam"));
    administrator.execute("DROP USER sam; CREATE USER sam PASSWORD 'y' IN ROLE pg_read_all_data").unwrap();
    let mut sam = sign_in(&service, "sam", Some("y")).unwrap();
    assert_eq!([refusal(&mut sam, "DROP CAPTURE c"), refusal(&mut sam, "DROP SCENARIO s")], ["42501"; 2]);
    assert_eq!(sam.execute("WHAT IF (SCENARIO s) SELECT * FROM c").unwrap().scalar(), Some("0"), "it keeps its pins");
}

#[test]
fn the_temporary_tables_of_all_of_a_users_sessions_count_against_her_quota() {
    let service = Service::start(WHATIF, 1).unwrap();
    service
        .connect(0)
        .unwrap()
        .execute("CREATE USER ada PASSWORD 'x'; ALTER USER ada SET capture_budget = '1MB'")
        .unwrap();
    let [mut first, mut second] = [(); 2].map(|()| sign_in(&service, "ada", Some("x")).unwrap());
    let fill = "CREATE TEMP TABLE t AS SELECT md5(g::text) FROM generate_series(1, 25000) g";
    let filled = (0..10).take_while(|n| first.run(&fill.replace(" t ", &format!(" t{n} "))).unwrap().is_ok()).count();
    assert!((1..10).contains(&filled), "{filled}");
    assert_eq!(refusal(&mut second, fill), "53400");
    first.execute("DISCARD TEMP").unwrap();
    second.execute(fill).unwrap();
    for _ in 0..10 {
        second.execute("TRUNCATE t").unwrap();
        second.execute(&fill.replace("CREATE TEMP TABLE t AS", "INSERT INTO t")).unwrap();
    }
}

#[test]
fn a_temporary_table_that_is_rolled_back_gives_up_its_files_though_its_session_has_another() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut administrator = service.connect(0).unwrap();
    administrator.execute("CREATE USER ada PASSWORD 'x'; ALTER USER ada SET capture_budget = '1MB'").unwrap();
    let [mut first, mut second] = [(); 2].map(|()| sign_in(&service, "ada", Some("x")).unwrap());
    let fill = |n| format!("CREATE TEMP TABLE t{n} AS SELECT md5(g::text) FROM generate_series(1, 25000) g");
    first.execute("CREATE TEMP TABLE notes AS SELECT 7 AS n").unwrap();
    let fit = (0..10).take_while(|&n| second.run(&fill(n)).unwrap().is_ok()).count();
    assert!((1..10).contains(&fit), "{fit}");
    second.execute("DISCARD TEMP").unwrap();

    first.execute("BEGIN").unwrap();
    first.execute(&fill(0)).unwrap();
    first.execute("ROLLBACK").unwrap();
    assert_eq!(first.execute("TABLE notes").unwrap().scalar(), Some("7"));
    (0..fit).for_each(|n| drop(second.execute(&fill(n)).unwrap()));
}

#[test]
fn rows_that_no_temporary_table_has_any_more_do_not_count_against_the_quota() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut administrator = service.connect(0).unwrap();
    administrator.execute("CREATE USER ada PASSWORD 'x'; ALTER USER ada SET capture_budget = '1MB'").unwrap();
    let mut ada = sign_in(&service, "ada", Some("x")).unwrap();
    let rows = |count| format!("SELECT g AS id, md5(g::text) FROM generate_series(1, {count}) g");
    for n in 0..12 {
        ada.execute(&format!("CREATE TEMP TABLE small{n} AS SELECT {n} AS n")).unwrap();
    }
    ada.execute(&format!("CREATE TEMP TABLE t AS {}", rows(5000))).unwrap();
    for _ in 0..12 {
        ada.execute("UPDATE t SET id = id + 1").unwrap();
    }
    for _ in 0..12 {
        ada.execute("BEGIN; UPDATE t SET id = 0; ROLLBACK").unwrap();
    }
    assert_eq!(refusal(&mut ada, &format!("INSERT INTO t {}", rows(100_000))), "53400");
    ada.execute("UPDATE t SET id = id + 1").unwrap();
    assert_eq!(ada.execute("SELECT min(id + a.n + b.n) FROM t, small0 a, small11 b").unwrap().scalar(), Some("25"));
}

#[test]
fn a_running_statement_is_shown_with_its_comments() {
    let service = Service::start(WHATIF, 1).unwrap();
    let sql = "/* nightly */ SELECT query FROM pg_stat_activity WHERE pid = pg_backend_pid() -- report";
    assert_eq!(service.connect(0).unwrap().execute(sql).unwrap().scalar(), Some(sql));
}

#[test]
fn the_data_folder_is_its_owners_alone_and_a_password_has_characters_that_count() {
    use std::os::unix::fs::PermissionsExt;
    let service = Service::start(WHATIF, 1).unwrap();
    assert_eq!(refusal(&mut service.connect(0).unwrap(), "CREATE USER ada PASSWORD '\u{ad}'"), "22023");
    for path in [service.data(0), &service.data(0).join("catalog.redb")] {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{}", path.display());
    }
}

#[test]
fn analysts_cannot_take_all_connections() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    service.connect(0).unwrap().execute("CREATE USER ada PASSWORD 'x'").unwrap();
    service.restart_with_flags(0, &["--connections", "8"]).unwrap();
    let mut administrator = service.connect(0).unwrap();
    let held: Vec<_> = (0..8).filter_map(|_| sign_in(&service, "ada", Some("x")).ok()).collect();
    assert_eq!(held.len(), 5);
    sign_in(&service, "whatif", None).unwrap();
    administrator.execute("DROP USER ada").unwrap();
}

#[test]
fn a_demoted_user_gives_the_administrators_places_back() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    service.connect(0).unwrap().execute("CREATE USER eve PASSWORD 'x' ADMINISTRATOR").unwrap();
    service.restart_with_flags(0, &["--connections", "8"]).unwrap();
    let mut administrator = service.connect(0).unwrap();
    let _held: Vec<_> = (0..8).filter_map(|_| sign_in(&service, "eve", Some("x")).ok()).collect();
    administrator.execute("ALTER USER eve ANALYST").unwrap();
    eventually("there is a place", || sign_in(&service, "whatif", None).is_ok());
}

#[test]
fn the_audit_line_names_what_the_names_stood_for() {
    let service = prepared_service();
    let mut connection = service.connect(0).unwrap();
    connection
        .execute("CREATE SCHEMA hr; CREATE TABLE hr.pay (n integer); CREATE VIEW v AS SELECT * FROM hr.pay")
        .unwrap();
    for (sql, relations) in [
        ("SELECT * FROM answer('SELECT * FROM plans')", "plans"),
        ("SELECT * FROM v", r#"\"hr.pay\", v"#),
        ("SET search_path = hr; ALTER TABLE pay ADD m integer", r#"\"hr.pay\""#),
        ("DROP TABLE pay CASCADE", r#"\"hr.pay\", v"#),
    ] {
        let start = service.log().len();
        connection.execute(&format!("{sql}; RESET jit")).unwrap();
        let log = service.log();
        assert!(log[start..].contains(&format!(r#"{relations}","sql""#)), "{sql}: {}", &log[start..]);
    }
}

#[test]
fn the_audit_log_has_an_implicit_commit_that_fails() {
    let service = prepared_service();
    let mut client = Raw::connect(&service.addresses()[0]);
    let update = raw::parse("", "UPDATE plans SET rate = 1", &[]);
    client.exchange(&[update, raw::bind("", "", false, &[]), raw::execute("", 0), raw::message(b'H', b"")], b'C');
    service.connect(0).unwrap().execute("UPDATE plans SET rate = 2").unwrap();
    assert_eq!(client.exchange(&[raw::sync()], b'Z')[0], "E 40001");
    let is_logged = |line: &str| line.contains(r#""sqlstate":"40001""#) && line.contains("COMMIT");
    eventually("the commit is logged", || service.log().lines().any(is_logged));
}

#[test]
fn a_user_cannot_undo_her_own_dropping_by_changing_herself_meanwhile() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut administrator = service.connect(0).unwrap();
    for _ in 0..10 {
        administrator.execute("CREATE USER eve PASSWORD 'x' ADMINISTRATOR").unwrap();
        let mut eve = sign_in(&service, "eve", Some("x")).unwrap();
        eve.send(&"ALTER USER eve ADMINISTRATOR;".repeat(200)).unwrap();
        eventually("she is dropped", || administrator.run("DROP USER eve").unwrap().is_ok());
        eve.receive().ok();
        assert_eq!(refusal(&mut administrator, "DROP USER eve"), "42704");
    }
}

#[test]
fn a_user_cannot_raise_her_quotas() {
    let service = prepared_service();
    let mut administrator = service.connect(0).unwrap();
    administrator.execute("CREATE USER ada PASSWORD 'x' IN ROLE pg_read_all_data").unwrap();
    let mut ada = sign_in(&service, "ada", Some("x")).unwrap();
    ada.execute("SET statement_timeout = '1h'; BEGIN").unwrap();
    administrator
        .execute("ALTER USER ada SET capture_budget TO '1B'; ALTER USER ada SET statement_timeout = '1min'")
        .unwrap();
    for undoing in ["ROLLBACK", "RESET statement_timeout", "RESET ALL", "DISCARD ALL"] {
        assert_eq!(ada.execute(&format!("{undoing}; SHOW statement_timeout")).unwrap().scalar(), Some("1min"));
    }
    for sql in ["SET statement_timeout = 0", "SET capture_budget = '1GB'", "ALTER USER ada RESET capture_budget"] {
        assert_eq!(refusal(&mut ada, sql), "42501", "{sql}");
    }
    ada.execute("SET statement_timeout = '50s'").unwrap();
    let capture = "CREATE CAPTURE own AS SELECT count(*) FROM calls ALLOW (DELETE FROM calls)";
    assert_eq!(refusal(&mut ada, capture), "WI003");
    administrator.execute(&format!("{}; GRANT SELECT ON theirs TO ada", capture.replace("own", "theirs"))).unwrap();
    assert_eq!(refusal(&mut ada, "CREATE CAPTURE own CLONE theirs"), "WI003");
    administrator.execute("ALTER USER ada RESET capture_budget").unwrap();
    ada.execute(capture).unwrap();
    administrator.execute("ALTER USER ada SET statement_timeout = 200").unwrap();
    assert_eq!(refusal(&mut ada, bench::hostile::SLOW_CONSTANT.sql), "57014");
}

#[test]
fn an_analyst_can_neither_read_nor_stop_anothers_statement() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut administrator = service.connect(0).unwrap();
    let pid = administrator
        .execute("CREATE USER ada PASSWORD 'x'; SELECT pg_backend_pid()")
        .unwrap()
        .scalar()
        .unwrap()
        .to_owned();
    let mut ada = sign_in(&service, "ada", Some("x")).unwrap();
    let seen = ada
        .execute(&format!("SELECT query FROM pg_stat_activity WHERE pid = {pid} AND now() - backend_start IS NULL"))
        .unwrap();
    assert_eq!(seen.scalar(), Some("<insufficient privilege>"));
    assert_eq!(refusal(&mut ada, &format!("SELECT pg_terminate_backend({pid})")), "42501");
    assert_eq!(ada.execute("SELECT pg_cancel_backend(0)").unwrap().scalar(), Some("f"));
    administrator.describe(&format!("SELECT pg_terminate_backend({pid})")).unwrap();
    administrator.execute("SELECT * FROM pg_catalog.pg_stat_activity").unwrap();
}

#[test]
fn guessing_passwords_is_throttled_and_keeps_nobody_else_out() {
    let service = Service::start(WHATIF, 1).unwrap();
    service.connect(0).unwrap().execute("CREATE USER ada PASSWORD 'x'; CREATE USER grace PASSWORD 'y'").unwrap();
    let guesses = (0..200).map(|guess| sign_in(&service, "ada", Some(&guess.to_string())).err().unwrap());
    assert!(guesses.into_iter().any(|error| error.contains("53000")));
    sign_in(&service, "grace", Some("y")).unwrap();
}

#[test]
fn silent_sockets_do_not_crowd_out_signing_in() {
    use nix::sys::resource::{Resource, getrlimit, setrlimit};
    let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max).unwrap();
    let service = Service::start(WHATIF, 1).unwrap();
    let mut silent: Vec<_> = (0..1500).map(|_| TcpStream::connect(&service.addresses()[0]).unwrap()).collect();
    sign_in(&service, "whatif", None).unwrap().execute("SELECT 1").unwrap();
    // Had it got in only because they timed out, the newest would be closed too, or soon.
    assert_eq!(silent[0].read(&mut [0]).unwrap(), 0);
    silent[1200].set_nonblocking(true).unwrap();
    assert!(silent[1200].read(&mut [0]).is_err());
}

#[test]
fn the_audit_line_names_what_was_read_however_the_text_is_padded() {
    let service = prepared_service();
    let padded = format!("SELECT /* {} */ count(*) FROM revenue JOIN plans USING (name); SELECT 1", "x".repeat(5000));
    service.connect(0).unwrap().execute(&padded).unwrap();
    assert!(service.log().contains(r#""relations":"plans, revenue""#), "{}", service.log_tail());
    let scenario = "WHAT IF (UPDATE plans SET rate = (SELECT count(*) FROM calls)) SELECT * FROM revenue; SELECT 1";
    service.connect(0).unwrap().execute(scenario).unwrap();
    assert!(service.log().contains(r#""relations":"calls, "#), "{}", service.log_tail());
}

#[test]
fn the_log_has_a_statement_whose_node_is_killed() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    let mut administrator = service.connect(0).unwrap();
    administrator.execute("CREATE TABLE salaries AS SELECT generate_series(1, 9) AS pay").unwrap();
    administrator.execute("CREATE VIEW v AS TABLE salaries; RESET jit").unwrap();
    let start = service.log().len();
    let [mut reading, mut loading] = [(); 2].map(|()| Raw::connect(&service.addresses()[0]));
    let first_row = [raw::parse("", "TABLE v", &[]), raw::bind("", "", false, &[]), raw::execute("", 1)];
    reading.exchange(&[first_row.concat(), raw::message(b'H', b"")], b's');
    loading.exchange(&[raw::query("COPY salaries FROM STDIN")], b'G');
    service.kill(0).unwrap();
    let log = &service.log()[start..];
    for line in [r#""names":"salaries, v","text":"TABLE v""#, r#""names":"salaries","text":"COPY salaries"#] {
        assert!(log.contains(line), "{log}");
    }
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
    let (http, authority) = Http::enable_off_loopback(&mut service);
    let mut script = client(&service, python());
    output(script.args(["guarded.py", &http.address]).env("PGSSLROOTCERT", authority));
}
