//! The HTTP API, on loopback. `access.rs` has it behind TLS.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::Command;

use bench::Service;
use serde_json::{Value, json};

use crate::clients::{client, output, prepared_service, python};

pub struct Http {
    pub address: String,
}

impl Http {
    /// Starts the node again, with HTTP on this host.
    pub fn enable(service: &mut Service, host: &str, flags: &[&str]) -> Http {
        let port = bench::free_ports(1).unwrap();
        service.restart_with_flags(0, &[&["--http", &format!("{host}:{port}")], flags].concat()).unwrap();
        service.wait_until_listening(0).unwrap();
        Http { address: format!("127.0.0.1:{port}") }
    }

    /// The same behind TLS, where the administrator's password is "first". Also gives the authority's certificate.
    pub fn enable_off_loopback(service: &mut Service) -> (Http, std::path::PathBuf) {
        let [credentials, password] = ["credentials", "password"].map(|name| service.folder().join(name));
        output(Command::new(crate::WHATIF).args(["cluster", "credentials"]).arg(&credentials));
        std::fs::write(&password, "first\n").unwrap();
        let flags = ["--credentials", credentials.to_str().unwrap(), "--password-file", password.to_str().unwrap()];
        (Http::enable(service, "0.0.0.0", &flags), credentials.join("ca.pem"))
    }

    fn request(&self, head: &str, body: &str) -> (u16, String) {
        let mut stream = TcpStream::connect(&self.address).unwrap();
        write!(stream, "{head}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.to_owned())
    }

    pub fn get(&self, path: &str) -> (u16, String) {
        self.request(&format!("GET {path} HTTP/1.1\r\nHost: {}", self.address), "")
    }

    pub fn get_with(&self, path: &str, header: &str) -> (u16, String) {
        self.request(&format!("GET {path} HTTP/1.1\r\nHost: {}\r\n{header}", self.address), "")
    }

    fn post(&self, host: &str, content_type: &str, body: &Value) -> (u16, Value) {
        let head = format!("POST /api/sql HTTP/1.1\r\nHost: {host}\r\nContent-Type: {content_type}");
        let (status, body) = self.request(&head, &body.to_string());
        (status, serde_json::from_str(&body).unwrap())
    }

    pub fn sql(&self, body: Value) -> (u16, Value) {
        self.post(&self.address, "application/json", &body)
    }
}

#[test]
fn statements_run_and_numbers_come_back_as_text() {
    let mut service = prepared_service();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let sql = "SET application_name = 'x'; WHAT IF (UPDATE plans SET rate = rate * $1) SELECT *, NULL AS n FROM revenue ORDER BY 1";
    let (status, response) = http.sql(json!({ "sql": sql, "parameters": ["0.9"] }));
    assert_eq!(status, 200, "{response}");
    assert_eq!(response["results"][0]["tag"], "SET");
    assert_eq!(response["results"][1]["columns"][1], json!({ "name": "revenue", "type": "numeric" }));
    assert_eq!(response["results"][1]["rows"], json!([["Basic", "1.350000", null], ["Plus", "0.180000", null]]));

    let (status, response) = http.sql(json!({ "sql": "SELECT nothing FROM plans" }));
    assert_eq!((status, &response["error"]["code"], &response["error"]["position"]), (400, &json!("42703"), &json!(8)));

    for request in [json!({ "sql": "SELECT 'a\0'" }), json!({ "sql": "SELECT $1", "parameters": ["a\0"] })] {
        assert_eq!(http.sql(request).1["error"]["code"], "22021");
    }
}

#[test]
fn a_request_is_in_the_time_zone_that_it_sets() {
    let mut service = prepared_service();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let sql = "SET TIME ZONE 'Europe/Paris'; SELECT $1::timestamptz, (TIMESTAMPTZ '2026-01-31 23:30+00')::date";
    let (_, response) = http.sql(json!({ "sql": sql, "parameters": ["2026-07-01"] }));
    assert_eq!(response["results"][1]["rows"], json!([["2026-07-01 00:00:00+02", "2026-02-01"]]));
}

#[test]
fn the_baseline_is_without_the_scenario_and_of_the_same_snapshot() {
    let mut service = prepared_service();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let set_up = "CREATE VIEW report AS SELECT sum(revenue) FROM revenue; CREATE SCHEMA s; CREATE VIEW s.v AS SELECT * FROM revenue";
    service.connect(0).unwrap().execute(set_up).unwrap();
    for (before, query) in
        [("", "SELECT * FROM report"), ("SET search_path = s, public;", "SELECT count(*), sum(revenue) FROM v")]
    {
        let last = |sql| {
            http.sql(json!({ "sql": sql, "with_baseline": true })).1["results"].as_array().unwrap().last().cloned()
        };
        let compared = last(format!("{before} WHAT IF (UPDATE plans SET rate = 0 /* é) */) {query}")).unwrap();
        assert_eq!(compared["baseline"]["rows"], last(format!("{before} {query}")).unwrap()["rows"]);
        assert_ne!(compared["baseline"]["rows"], compared["rows"]);
    }
    // Only the statements of one transaction agree on the time.
    let sql = "WHAT IF (UPDATE plans SET rate = 0) SELECT now() FROM revenue";
    let compared = &http.sql(json!({ "sql": sql, "with_baseline": true })).1["results"][0];
    assert_eq!(compared["baseline"]["rows"], compared["rows"]);
}

#[test]
fn a_request_is_one_transaction_or_says_that_it_was_not() {
    let mut service = prepared_service();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let send = |sql: &str| http.sql(json!({ "sql": sql }));
    assert_eq!(send("CREATE TABLE t (a integer); INSERT INTO t VALUES (1)").0, 200);
    assert_eq!(send("INSERT INTO t VALUES (2); SELECT 1 / 0").0, 400);
    assert_eq!(send("BEGIN; INSERT INTO t VALUES (4)").1["error"]["code"], "25001");
    let (status, response) = send("INSERT INTO t VALUES (8); COMMIT; SELECT 1 / 0");
    assert_eq!((status, &response["error"]["committed_in_part"]), (500, &json!(true)));
    let upload =
        "POST /api/copy?sql=COPY+t+FROM+STDIN HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/octet-stream";
    assert_eq!(http.request(upload, "16\nx\n").0, 400);
    assert_eq!(send("SELECT sum(a) FROM t").1["results"][0]["rows"], json!([["9"]]));
}

#[test]
fn the_columns_of_empty_results_count_towards_the_limit() {
    let mut service = Service::start(crate::WHATIF, 1).unwrap();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let sql = crate::protocol::wide_and_empty_results(&mut service.connect(0).unwrap(), 250);
    assert_eq!(http.sql(json!({ "sql": sql })).1["error"]["code"], "53400");
}

#[test]
fn long_headers_are_refused() {
    let mut service = Service::start(crate::WHATIF, 1).unwrap();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let mut stream = TcpStream::connect(&http.address).unwrap();
    // The node may close the socket before all is sent, and then its reply may be lost.
    _ = write!(stream, "GET /healthz HTTP/1.1\r\nConnection: close\r\nX: {}\r\n\r\n", "a".repeat(100_000));
    let mut response = String::new();
    _ = stream.read_to_string(&mut response);
    assert!(!response.contains("alive"), "{response}");
}

#[test]
fn another_site_cannot_use_the_administrators_browser() {
    let mut service = prepared_service();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let drop = json!({ "sql": "DROP TABLE calls" });
    assert_eq!(http.post("rebound.example:80", "application/json", &drop).0, 401);
    assert_eq!(http.post("localhost", "text/plain", &drop).0, 400);
    assert_eq!(http.sql(json!({ "sql": "SELECT * FROM calls" })).0, 200);
}

#[test]
fn a_request_with_credentials_is_never_the_administrators_by_default() {
    let mut service = prepared_service();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    assert_eq!(http.sql(json!({ "sql": "CREATE USER ann PASSWORD 'grün'" })).0, 200);
    let [utf8, latin1] = ["YW5uOmdyw7xu", "YW5uOmdy/G4="];
    for (scheme, encoded, status) in
        [("basic", utf8, 403), ("Basic", latin1, 403), ("Bearer", utf8, 401), ("Basic", "?", 401), ("", "", 401)]
    {
        let head = "POST /api/sql HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json";
        let head = format!("{head}\r\nAuthorization: {scheme} {encoded}");
        assert_eq!(http.request(&head, r#"{"sql": "DELETE FROM calls"}"#).0, status, "{scheme} {encoded}");
    }
}

#[test]
fn a_body_is_loaded_whole_or_not_at_all() {
    let mut service = prepared_service();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let head = |content_type: &str| {
        let sql = "CREATE+TABLE+t+(a+int);COPY+t+FROM+STDIN";
        format!("POST /api/copy?sql={sql} HTTP/1.1\r\nHost: localhost\r\nContent-Type: {content_type}")
    };
    let bytes = head("application/octet-stream");
    assert_eq!(http.request(&head("text/plain"), "1\n").0, 400);
    assert_eq!(http.request(&bytes.replace(";COPY+t+FROM+STDIN", ""), "1\n").0, 400);
    assert_eq!(http.request(&bytes, "1\nx\n").0, 400);

    let mut broken = TcpStream::connect(&http.address).unwrap();
    write!(broken, "{bytes}\r\nContent-Length: 9\r\n\r\n1\n").unwrap();
    broken.shutdown(Shutdown::Write).unwrap();
    broken.read_to_end(&mut vec![]).ok();
    assert_eq!(http.sql(json!({ "sql": "SELECT * FROM t" })).1["error"]["code"], "42P01");

    let (status, response) = http.request(&bytes, "1\n2\n");
    assert!(status == 200 && response.contains("COPY 2"), "{response}");
    assert_eq!(http.sql(json!({ "sql": "SELECT sum(a) FROM t" })).1["results"][0]["rows"], json!([["3"]]));

    let long = format!("/* {} */ COPY t FROM STDIN", "ü".repeat(100_000));
    let in_body = bytes.replace("sql=CREATE+TABLE+t+(a+int);COPY+t+FROM+STDIN", &format!("sql_bytes={}", long.len()));
    assert_eq!(http.request(&in_body, "COPY t FROM STDIN").0, 400);
    assert!(http.request(&in_body, &format!("{long}4\n5\n")).1.contains("COPY 2"));
    let too_long = in_body.replace(&format!("sql_bytes={}", long.len()), "sql_bytes=30000000");
    let (_, response) = http.request(&too_long, &" ".repeat(40_000_000));
    assert!(response.contains("53400"), "{response}");
}

#[test]
fn the_plan_tells_keys_totals_and_subtotals() {
    let mut service = prepared_service();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let set_up = "CREATE CAPTURE by_plan AS SELECT count(*) AS calls, plan_id, avg(seconds) FROM calls GROUP BY 2;
        CREATE CAPTURE rolled AS SELECT plan_id, sum(seconds) FROM calls GROUP BY ROLLUP (1) ORDER BY 1;
        CREATE VIEW seen AS SELECT plan_id + 1 AS next, calls FROM by_plan";
    service.connect(0).unwrap().execute(set_up).unwrap();
    // A letter for each column: key, stored, figure, or `n` for one with no total. Then the subtotals' places.
    for (query, expected) in [
        ("SELECT sum(seconds), extract(month FROM started_at) FROM calls GROUP BY 2", "fk"),
        ("SELECT rate, plan_id, max(plan_id * 2) FROM plans GROUP BY 1, 2", "kkn"),
        ("SELECT rate::float8, count(DISTINCT name), rate::float8 * count(*) FROM plans GROUP BY 1", "knf"),
        ("SELECT * FROM by_plan", "fkn"),
        ("SELECT * FROM what_if('by_plan')", "fkn"),
        ("SELECT * FROM seen", "kf"),
        ("SELECT calls, count(*) FROM by_plan GROUP BY 1", "kf"),
        ("SELECT * FROM plans", "sks"),
        ("SELECT avg(seconds) FROM calls", "f"),
        ("SELECT plan_id, max(started_at) FROM calls GROUP BY 1", "kn"),
        ("SELECT min(name), sum(rate) FROM plans GROUP BY plan_id", "kf"),
        ("SELECT name, round(revenue / 1000, 2), revenue / sum(revenue) OVER (), rank() OVER () FROM revenue", "kfnn"),
        ("SELECT name, revenue, (SELECT sum(revenue) FROM revenue) FROM revenue", "kfn"),
        (
            "SELECT name, revenue - lag(revenue) OVER (), (SELECT sum(revenue) FROM revenue) - revenue FROM revenue",
            "knn",
        ),
        ("SELECT name, 1.0 / count(*) * sum(rate), coalesce(avg(rate), sum(rate)) FROM plans GROUP BY 1", "knn"),
        ("SELECT name, (SELECT sum(rate) FROM plans) - rate FROM plans", "kn"),
        ("SELECT name, sum(DISTINCT rate), sum(DISTINCT rate / 3) FROM plans GROUP BY 1", "knn"),
        ("SELECT name, s * CASE WHEN s > 0 THEN 2 END FROM plans, (SELECT sum(rate) AS s FROM plans) q", "kn"),
        ("SELECT name, s * CASE WHEN rate > 0 THEN 2 END FROM plans, (SELECT sum(rate) AS s FROM plans) q", "kf"),
        ("SELECT name, sum(rate) + max(rate) FROM plans GROUP BY 1", "kf"),
        ("SELECT plan_id, calls, calls * rate FROM plans JOIN by_plan USING (plan_id)", "knf"),
        (
            "WITH m AS (SELECT extract(month FROM started_at) AS m, count(*) FROM calls GROUP BY 1) SELECT * FROM m JOIN m n USING (m)",
            "kff",
        ),
        ("SELECT name, revenue FROM revenue UNION ALL SELECT 'All', sum(revenue) FROM revenue", "kn"),
        ("SELECT name, revenue FROM revenue UNION SELECT 'All', sum(revenue) FROM revenue", "kn"),
        ("SELECT name, sum(revenue) FROM revenue GROUP BY ROLLUP (1) ORDER BY 1", "kf[2]"),
        ("SELECT coalesce(name, 'All'), sum(revenue) FROM revenue GROUP BY ROLLUP (name) ORDER BY 1", "kf[0]"),
        (
            "SELECT plan_id, extract(month FROM started_at), count(*) FROM calls GROUP BY CUBE (1, 2) ORDER BY 1, 2",
            "kkf[2,4,5,6,7]",
        ),
        ("SELECT * FROM rolled", "kf[2]"),
        ("SELECT n, grouping(n), count(*) FROM (VALUES (1), (NULL)) v (n) GROUP BY ROLLUP (n) ORDER BY 2", "kkf[2]"),
        ("SELECT n, count(*) FROM (VALUES (1), (NULL)) v (n) GROUP BY ROLLUP (n)", "kn"),
        ("SELECT n, count(*) FROM (VALUES (0), (1), (2)) v (n) GROUP BY n", "kf"),
        ("SELECT * FROM rolled WHERE sum > 100", "kn"),
        ("SELECT plan_id, sum(sum) FROM rolled GROUP BY 1", "kn"),
        ("SELECT plan_id, seconds, count(*) FROM calls GROUP BY GROUPING SETS (1, 2)", "kkn"),
        ("SELECT plan_id, count(*) FROM calls GROUP BY GROUPING SETS (1, 1)", "kn"),
        ("SELECT plan_id, count(*) FROM calls GROUP BY GROUPING SETS (1, 1, ())", "kn"),
        ("SELECT name, sum(rate) FROM plans GROUP BY name, ROLLUP (name)", "kn"),
        ("SELECT count(*) FROM calls GROUP BY GROUPING SETS ((), ())", "n"),
        ("SELECT name, sqrt(sum(rate)), ln(count(*)) + sum(rate), count(*) % 2 FROM plans GROUP BY 1", "knnn"),
        ("SELECT name, sum(rate) * count(*), power(sum(rate), 2), sign(sum(rate)) FROM plans GROUP BY 1", "knnn"),
        ("SELECT name, greatest(ceil(sum(rate)), 5), -coalesce(sum(rate), 0)::float8 FROM plans GROUP BY 1", "kff"),
        ("SELECT name, CASE WHEN count(*) > 1 THEN sum(rate)::float8 END FROM plans GROUP BY 1", "kf"),
    ] {
        let (status, response) = http.sql(json!({ "sql": format!("WHAT IF () {query}"), "with_baseline": true }));
        assert_eq!(status, 200, "{query}: {response}");
        let result = &response["results"][0];
        let letter = |column: &Value| match column.get("no_total") {
            Some(_) => "n".to_owned(),
            None => column["role"].as_str().unwrap()[..1].to_owned(),
        };
        let letters = result["columns"].as_array().unwrap().iter().map(letter);
        assert_eq!(
            letters.chain(result.get("subtotals").map(Value::to_string)).collect::<String>(),
            expected,
            "{query}"
        );
    }
}

#[test]
fn compare_pairs_rows_by_the_numbers_that_they_are_grouped_by() {
    let service = prepared_service();
    let sql =
        "WHAT IF (UPDATE calls SET seconds = seconds * 2) COMPARE SELECT sum(seconds), plan_id FROM calls GROUP BY 2";
    let rows = service.connect(0).unwrap().execute(sql).unwrap().rows;
    assert_eq!(json!(rows), json!([["1", "150", "300", "150", "changed"], ["2", "10", "20", "10", "changed"]]));
}

#[test]
fn a_cluster_on_this_machine_serves_the_workbench() {
    let service = Service::start(crate::WHATIF, 3).unwrap();
    let described: Value =
        serde_json::from_slice(&std::fs::read(service.folder().join("data/cluster.json")).unwrap()).unwrap();
    let http = Http { address: described["nodes"][0]["http"].as_str().unwrap().to_owned() };
    assert!(http.get("/").1.contains("app.js"));
    assert_eq!(http.sql(json!({ "sql": "SELECT nodes FROM whatif.health" })).1["results"][0]["rows"], json!([["3"]]));
}

#[test]
fn an_analyst_gets_from_files_to_answers_in_a_browser() {
    let mut service = Service::start(crate::WHATIF, 1).unwrap();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    output(client(&service, python()).args(["workbench_job.py", &http.address]));
}

#[test]
fn an_analyst_signs_in_to_the_workbench_over_https() {
    let mut service = prepared_service();
    service
        .connect(0)
        .unwrap()
        .execute(
            "CREATE USER ada PASSWORD 'lové:lace'; CREATE USER bob PASSWORD 'b'; GRANT SELECT ON revenue TO ada, bob",
        )
        .unwrap();
    let (http, _) = Http::enable_off_loopback(&mut service);
    let certificate = service.folder().join("credentials/node.pem");
    output(client(&service, python()).arg("workbench_https.py").arg(certificate).arg(&http.address));
}

#[test]
#[cfg(target_os = "linux")]
fn the_workbench_off_loopback_is_encrypted_and_asks_who_is_there() {
    let folder = tempfile::tempdir().unwrap();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients/workbench_off_loopback.py");
    let mut alone = Command::new("unshare");
    output(
        alone.args(["--map-root-user", "--net"]).arg(python()).args(["-B", script, crate::WHATIF]).arg(folder.path()),
    );
}

#[test]
fn the_workbench_in_a_browser() {
    in_a_browser("workbench.py");
}

#[test]
fn the_workbench_shows_one_version_of_what_changes_under_it() {
    in_a_browser("workbench_versions.py");
}

#[test]
fn the_workbench_shows_and_stores_the_values_that_were_meant() {
    in_a_browser("workbench_values.py");
}

#[test]
fn a_request_tells_which_version_of_a_capture_it_has_seen() {
    let mut service = prepared_service();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let ask = |capture| http.sql(json!({ "sql": "SELECT captured_at FROM whatif.captures", "capture": capture })).1;
    let before = ask("revenue");
    assert_eq!(before["captured_at"], before["results"][0]["rows"][0][0]);
    http.sql(json!({ "sql": "UPDATE plans SET rate = 1; DELETE FROM plans WHERE plan_id = 2" }));
    let captured = http.sql(json!({ "sql": "SELECT name, rate FROM sources('revenue', 'plans') ORDER BY 1" })).1;
    assert_eq!(captured["results"][0]["rows"], json!([["Basic", "0.010000"], ["Plus", "0.020000"]]));
    assert_eq!(ask("revenue")["captured_at"], before["captured_at"]);
    http.sql(json!({ "sql": "REFRESH CAPTURE revenue" }));
    assert_ne!(ask("revenue")["captured_at"], before["captured_at"]);
    assert_eq!(ask("plans").get("captured_at"), None);
}

fn in_a_browser(script: &str) {
    let mut service = prepared_service();
    // Its sums have more digits than a float.
    let capture = "CREATE CAPTURE usage AS
        SELECT p.name, date_trunc('month', c.started_at)::date AS month,
               sum((c.seconds * 1e18 + 1) * p.rate) AS revenue
        FROM calls c JOIN plans p USING (plan_id) GROUP BY 1, 2 ALLOW (UPDATE plans SET rate BY (name); WHY NOT)";
    service.connect(0).unwrap().execute(capture).unwrap();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    output(client(&service, python()).args([script, &http.address]));
}

#[test]
fn clients_that_stall_keep_neither_room_nor_memory_from_others() {
    let mut service = Service::start(crate::WHATIF, 1).unwrap();
    let http = Http::enable(&mut service, "127.0.0.1", &["--memory-mib", "256"]);
    let begin = |length: usize, body: &str| {
        let mut stream = TcpStream::connect(&http.address).unwrap();
        let head = format!("POST /api/sql HTTP/1.1\r\nHost: {}\r\nContent-Type: application/json", http.address);
        write!(stream, "{head}\r\nContent-Length: {length}\r\n\r\n{body}").unwrap();
        stream
    };
    let long = json!({ "sql": "SELECT repeat('x', 1000000) FROM generate_series(1, 15)" });
    let unread = |_| {
        let mut stream = begin(long.to_string().len(), &long.to_string());
        _ = stream.read(&mut [0]);
        stream
    };
    let _unread: Vec<_> = (0..30).map(unread).collect();
    let resident_mib = service.process_status(0, "RssAnon").unwrap() >> 10;
    assert!(resident_mib < 256 * 4 / 3, "{resident_mib} MiB");
    let _unsent: Vec<_> = (0..70).map(|_| begin(2 << 20, "{")).collect();
    let (status, response) =
        http.sql(json!({ "sql": format!("SELECT repeat('x', 300000) --{}", "x".repeat(200_000)) }));
    assert_eq!((status, response["results"][0]["rows"][0][0].as_str().map(str::len)), (200, Some(300_000)));
}
