//! A bug in one statement fails that statement, on whichever node it strikes.

use bench::Service;

use crate::WHATIF;
use crate::governing::{connect, eventually, scalar};

const PLAIN: &str = "SELECT sum(n) FROM numbers";
const SCENARIO: &str = "WHAT IF (UPDATE numbers SET n = 0 WHERE m = 0) SELECT total FROM totals";
const SHUFFLE: &str = "SELECT sum(a.n) FROM numbers a JOIN numbers b ON a.m = b.m";
const SUM: &str = "200010000";

/// Each place panics the first time that a statement comes to it.
fn plant(service: &mut Service, node: usize, places: &[&str]) {
    let failpoints: Vec<_> = places.iter().map(|place| format!("statement::{place}=1*panic")).collect();
    service.restart_with(node, &[("FAILPOINTS", &failpoints.join(";"))]).unwrap();
    service.wait_until_listening(node).unwrap();
}

fn numbers(nodes: usize) -> Service {
    let service = Service::start(WHATIF, nodes).unwrap();
    let mut client = connect(&service, 0);
    client
        .execute("CREATE TABLE numbers DISTRIBUTED BY (n) AS SELECT n, 20001 - n AS m FROM generate_series(1, 20000) n")
        .unwrap();
    client.execute("SET merge_limit_terms = 0").unwrap();
    client
        .execute("CREATE CAPTURE totals AS SELECT sum(n) AS total FROM numbers ALLOW (UPDATE numbers SET n)")
        .unwrap();
    service
}

#[test]
fn a_panic_on_the_coordinator_fails_its_statement_and_no_more() {
    let mut service = numbers(1);
    let places = ["parse", "bind", "plan", "rows", "terms"];
    plant(&mut service, 0, &places);
    let mut client = crate::raw::Raw::connect(&service.addresses()[0]);
    let mut ask = |sql| client.exchange(&[crate::raw::query(sql)], b'Z');
    for sql in [PLAIN, PLAIN, PLAIN, PLAIN, SCENARIO] {
        assert_eq!(ask(sql), ["E XX000", "Z I"]);
    }
    for sql in [PLAIN, SCENARIO] {
        assert!(ask(sql)[1].ends_with(SUM));
    }
    eventually("each is logged", || service.log().matches("a statement's work panicked").count() == places.len());
}

#[test]
fn a_panic_on_a_worker_fails_its_statement_and_no_more() {
    let mut service = numbers(3);
    for (place, sql) in [("rows", PLAIN), ("terms", SCENARIO), ("rows", SHUFFLE), ("receive", SHUFFLE)] {
        plant(&mut service, 2, &[place]);
        let mut client = connect(&service, 0);
        client.execute("SET gather_limit_rows = 100").unwrap();
        // Others answer for the worker until it is known to be back, or if they are quicker.
        eventually("the statement fails", || match client.run(sql).unwrap() {
            Ok(answer) => {
                assert_eq!(answer.scalar(), Some(SUM), "{place}");
                service.log().matches(&format!("statement::{place} panic")).count()
                    > usize::from(sql == SHUFFLE && place == "rows")
            }
            Err(error) => {
                assert_eq!(error.code, "XX000", "{place}");
                true
            }
        });
        assert_eq!(scalar(&mut client, sql), SUM);
        assert_eq!(scalar(&mut connect(&service, 2), "SELECT 1"), "1");
    }
}
