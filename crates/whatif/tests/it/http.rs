//! The HTTP API, on loopback. `access.rs` has it behind TLS.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use bench::Service;
use serde_json::{Value, json};

use crate::WHATIF;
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
fn the_metrics_tell_how_far_behind_each_capture_is() {
    let mut service = prepared_service();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    assert!(http.get("/metrics").1.contains("whatif_capture_behind_seconds{capture=\"revenue\"} 0\n"));
    http.sql(json!({ "sql": "INSERT INTO plans SELECT * FROM plans LIMIT 1" }));
    assert!(http.get("/metrics").1.contains("whatif_capture_behind_rows{capture=\"revenue\"} 1\n"));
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
fn a_body_is_loaded_whole_or_not_at_all() {
    let mut service = prepared_service();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let head = |content_type: &str| {
        let sql = "CREATE+TABLE+t+(a+int);COPY+t+FROM+STDIN";
        format!("POST /api/copy?sql={sql} HTTP/1.1\r\nHost: localhost\r\nContent-Type: {content_type}")
    };
    let bytes = head("application/octet-stream");
    assert_eq!(http.request(&head("text/plain"), "1\n").0, 400);
    assert_eq!(http.request(&bytes, "1\nx\n").0, 400);

    let mut broken = TcpStream::connect(&http.address).unwrap();
    write!(broken, "{bytes}\r\nContent-Length: 9\r\n\r\n1\n").unwrap();
    broken.shutdown(Shutdown::Write).unwrap();
    broken.read_to_end(&mut vec![]).ok();
    assert_eq!(http.sql(json!({ "sql": "SELECT * FROM t" })).1["error"]["code"], "42P01");

    let (status, response) = http.request(&bytes, "1\n2\n");
    assert!(status == 200 && response.contains("COPY 2"), "{response}");
    assert_eq!(http.sql(json!({ "sql": "SELECT sum(a) FROM t" })).1["results"][0]["rows"], json!([["3"]]));
}

#[test]
fn the_workbench_in_a_browser() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    output(client(&service, python()).args(["workbench.py", &http.address]));
}
