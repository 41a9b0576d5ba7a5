//! The HTTP API, on loopback. `access.rs` has it behind TLS.

use std::io::{Read, Write};
use std::net::TcpStream;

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

    fn post(&self, host: &str, content_type: &str, body: &Value) -> (u16, Value) {
        let head = format!("POST /api/sql HTTP/1.1\r\nHost: {host}\r\nContent-Type: {content_type}");
        let (status, body) = self.request(&head, &body.to_string());
        (status, serde_json::from_str(&body).unwrap())
    }

    fn sql(&self, body: Value) -> (u16, Value) {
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
fn the_workbench_in_a_browser() {
    let mut service = prepared_service();
    // Its sums have more digits than a float.
    let capture = "CREATE CAPTURE usage AS
        SELECT p.name, date_trunc('month', c.started_at)::date AS month,
               sum((c.seconds * 1e18 + 1) * p.rate) AS revenue
        FROM calls c JOIN plans p USING (plan_id) GROUP BY 1, 2 ALLOW (UPDATE plans SET rate BY (name); WHY NOT)";
    service.connect(0).unwrap().execute(capture).unwrap();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    output(client(&service, python()).args(["workbench.py", &http.address]));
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
