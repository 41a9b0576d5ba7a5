//! `pg_catalog` and `information_schema` tell of the same tables what PostgreSQL's do. Each line of `pg_catalog.sql` is a query.

use bench::{Connection, Outcome, Service};
use oracle::Oracle;

use crate::WHATIF;

const SETUP: &str = "
    CREATE SCHEMA sales;
    CREATE TABLE plans (id integer NOT NULL, name varchar(20) DEFAULT 'it''s', rate numeric(10,6) DEFAULT 3, since date);
    CREATE TABLE sales.\"Calls\" (plan bigint, at timestamp, is_free boolean DEFAULT false, weight double precision, note text,
      code varchar);
    CREATE VIEW cheap AS SELECT id, name FROM plans WHERE rate < 1;
    CREATE USER ann PASSWORD 'x' IN ROLE pg_read_all_data";

fn shown(outcome: Outcome) -> String {
    let shown = outcome.map_or_else(|error| format!("error {}", error.code), |answer| answer.to_string());
    // Without the types, since we send a `regclass` and its kin as text.
    let without_type = |part: &str| part.trim_start_matches(|it: char| it.is_ascii_digit()).to_owned();
    shown.split("(type ").map(without_type).collect()
}

#[test]
fn the_catalog_answers_as_postgresql_does() {
    let service = Service::start(WHATIF, 1).unwrap();
    let oracle = Oracle::start().unwrap();
    let mut servers = [service.connect(0).unwrap(), Connection::to_oracle(&oracle).unwrap()];
    servers.iter_mut().for_each(|server| drop(server.execute(SETUP).unwrap()));
    servers[1].execute("GRANT SELECT ON plans TO ann; GRANT USAGE ON SCHEMA sales TO ann").unwrap();
    let mut failures = vec![];
    for query in include_str!("../pg_catalog.sql").lines().filter(|line| !line.is_empty() && !line.starts_with("--")) {
        let [ours, theirs] = servers.each_mut().map(|server| shown(server.run(query).unwrap()));
        if ours != theirs {
            failures.push(format!("{query}\n{ours}\nPostgreSQL:\n{theirs}"));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
    let day_first = "SET DateStyle = 'ISO, DMY'; SELECT version(), DATE '01/04/2026'";
    assert_eq!(shown(servers[0].run(day_first).unwrap()), "error 0A000");
    assert_eq!(shown(servers[0].run("SELECT * FROM pg_class, plans").unwrap()), "error 0A000");
    let [alone, beside] = ["BEGIN; SELECT now()", "SELECT now(), current_user"];
    assert_eq!(servers[0].execute(alone).unwrap().rows[0][0], servers[0].execute(beside).unwrap().rows[0][0]);
}
