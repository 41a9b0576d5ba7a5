//! `pg_catalog` and `information_schema` tell of the same tables what PostgreSQL's do. Each line of `pg_catalog.sql` is a query.

use bench::{Connection, Outcome, Service};
use oracle::Oracle;

use crate::WHATIF;

const SETUP: &str = "
    CREATE SCHEMA sales;
    CREATE TABLE plans (id integer NOT NULL, name varchar(20) DEFAULT 'it''s', rate numeric(10,6) DEFAULT 3, since date);
    CREATE TABLE sales.\"Calls\" (plan bigint, at timestamp, is_free boolean DEFAULT false, weight double precision, note text,
      code varchar, currency char(3) DEFAULT 'US', padded bpchar, valid daterange DEFAULT '[2026-01-01,)');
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

#[test]
fn it_shows_constraints_as_postgresql_does() {
    const TABLES: &str = r#"
        CREATE SCHEMA s;
        CREATE TABLE tariffs (id int PRIMARY KEY, zone text, fee int CHECK (fee >= 0), UNIQUE NULLS NOT DISTINCT (zone, id));
        CREATE TABLE s."Lines" (tariff int REFERENCES tariffs ON DELETE RESTRICT, "Zone" text, low int, high int,
          CHECK ("Lines".low < high), CONSTRAINT zoned FOREIGN KEY (tariff, "Zone") REFERENCES tariffs (id, zone) MATCH FULL);
        CREATE UNIQUE INDEX ON s."Lines" (high, low);
        ALTER TABLE s."Lines" RENAME low TO "Low";
        ALTER TABLE tariffs RENAME TO rates;
        CREATE TABLE tariffs (id int PRIMARY KEY, a_name_that_is_long_enough_for_its_constraint_to_be_cut_short int UNIQUE)"#;
    const OWN: &str = "constraint_schema IN ('public', 's') AND constraint_name NOT LIKE '%not_null'";
    const RELATIONS: &str = "relnamespace IN ('public'::regnamespace, 's'::regnamespace)";
    let views = "table_constraints check_constraints key_column_usage referential_constraints constraint_column_usage constraint_table_usage";
    let of_view = |view| format!("SELECT * FROM information_schema.{view} WHERE {OWN}");
    let queries = views.split(' ').map(of_view).chain([
        format!("SELECT relname, relkind, relchecks, relhasindex, relhastriggers, relnatts FROM pg_class WHERE {RELATIONS} ORDER BY 1"),
        format!(
            "SELECT conname, contype, conrelid::regclass, confrelid::regclass, conindid::regclass, conkey, confkey, confupdtype, confdeltype,
               confmatchtype, conparentid, pg_get_constraintdef(c.oid), pg_get_constraintdef(c.oid, true)
             FROM pg_constraint c JOIN pg_class r ON r.oid = conrelid WHERE {RELATIONS} ORDER BY 1"
        ),
        format!(
            "SELECT relname, indisprimary, indisunique, indnullsnotdistinct, indkey, indkey[0], pg_get_indexdef(indexrelid),
               pg_get_indexdef(indexrelid, 0, true), pg_get_indexdef(indexrelid, 1, true), (information_schema._pg_expandarray(indkey)).n,
               (information_schema._pg_expandarray(indkey)).x, generate_subscripts(indkey, 1)
             FROM pg_index JOIN pg_class ON oid = indexrelid WHERE {RELATIONS} ORDER BY 1, 10"
        ),
        "SELECT * FROM pg_indexes WHERE schemaname IN ('public', 's') ORDER BY 3".to_owned(),
    ]);
    let (service, oracle) = (Service::start(WHATIF, 1).unwrap(), Oracle::start().unwrap());
    let mut servers = [service.connect(0).unwrap(), Connection::to_oracle(&oracle).unwrap()];
    servers.iter_mut().for_each(|server| drop(server.execute(TABLES).unwrap()));
    for query in queries {
        let [ours, theirs] = servers.each_mut().map(|server| {
            let database = server.execute("SELECT current_database()").unwrap().rows[0][0].clone();
            let mut rows = server.execute(&query).unwrap().rows;
            rows.iter_mut().flatten().filter(|value| **value == database).for_each(|value| *value = None);
            rows.sort();
            rows
        });
        assert!(!theirs.is_empty() && ours == theirs, "{query}\n{ours:?}\nPostgreSQL:\n{theirs:?}");
    }
}

#[test]
fn a_default_is_listed_in_a_form_that_makes_the_same_column() {
    let service = Service::start(WHATIF, 1).unwrap();
    let table = "CREATE TABLE t (tags varchar(5)[] DEFAULT '{}', since timestamptz DEFAULT DATE '2026-02-01')";
    let query =
        "SELECT column_default FROM information_schema.columns WHERE table_name = 't' ORDER BY ordinal_position";
    let listed = service.connect(0).unwrap().execute(&format!("{table}; {query}")).unwrap().rows.concat();
    assert_eq!(listed, ["'{}'::character varying[]", "'2026-02-01'::date"].map(|text| Some(text.to_owned())));
}
