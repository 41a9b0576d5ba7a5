//! Views and captures are listed with the limits that somebody has declared, and with those of today.

use bench::{Connection, Service};
use oracle::Oracle;

use crate::WHATIF;
use crate::loading::{Loading, assert_says};
use crate::raw::*;

fn types_of(relation: &str) -> String {
    format!(
        "SELECT string_agg(format_type(atttypid, atttypmod), ' ' ORDER BY attnum) FROM pg_attribute
         WHERE attrelid = '{relation}'::regclass AND attnum > 0"
    )
}

#[test]
fn a_view_is_listed_and_replaced_as_in_postgresql() {
    let (service, oracle) = (Service::start(WHATIF, 1).unwrap(), Oracle::start().unwrap());
    let mut servers = [service.connect(0).unwrap(), Connection::to_oracle(&oracle).unwrap()];
    let replace = |columns: &str| format!("CREATE OR REPLACE VIEW v AS SELECT {columns} FROM t");
    let statements = [
        "CREATE TABLE t (fee numeric(6,2), code varchar(3), note varchar)".to_owned(),
        replace("fee, code, note, fee * 0.9 AS net, 0.5 AS share, upper(code), fee::numeric(8,3) AS wide"),
        replace("fee, code, note, fee * 0.95 AS net, 0.25 AS share, lower(code) AS upper, 1::numeric(8,3) AS wide"),
        replace("fee + 0 AS fee, code, note, fee * 0.9 AS net, 0.5 AS share, upper(code), fee::numeric(8,3) AS wide"),
        replace("fee, code, note, fee AS net, 0.5 AS share, upper(code), fee::numeric(8,3) AS wide"),
        replace("fee, code, note, fee * 0.9 AS net, 1 AS share, upper(code), fee::numeric(8,3) AS wide"),
        "CREATE VIEW w (a, b) AS SELECT * FROM v".to_owned(),
        types_of("w"),
    ];
    for sql in statements.iter().flat_map(|sql| [sql.clone(), types_of("v")]) {
        let shown = |server: &mut Connection| server.run(&sql).unwrap().map(|it| it.rows).map_err(|error| error.code);
        let [ours, theirs] = servers.each_mut().map(shown);
        assert_eq!(ours, theirs, "{sql}");
    }
}

#[test]
fn the_views_of_a_capture_are_listed_with_its_types_of_today() {
    let mut node = Loading::start("fee numeric(6,2)");
    let capture = |columns: &str| format!("CREATE OR REPLACE CAPTURE c AS SELECT {columns} FROM t ALLOW (ALL)");
    let views = "CREATE SCENARIO s AS (DELETE FROM t); CREATE VIEW v AS SELECT * FROM c; CREATE VIEW w AS SELECT * FROM v;
                 CREATE VIEW under AS SELECT * FROM s.c; CREATE VIEW asks AS SELECT * FROM (WHAT IF (DELETE FROM t) TABLE c) q";
    assert_eq!(node.run(&capture("sum(fee * 0.9) AS a, sum(fee)::numeric(9,2) AS b, count(*) AS c")), "");
    assert_eq!(node.run(views), "");
    let relations = ["c", "s.c", "v", "w", "under", "asks"];
    relations.iter().for_each(|it| assert_eq!(node.run(&types_of(it)), "numeric numeric(9,2) bigint", "{it}"));
    assert_eq!(node.run(&capture("sum(fee * 0.95) AS a, sum(fee)::numeric(9,3) AS b, sum(fee) AS c")), "");
    relations.iter().for_each(|it| assert_eq!(node.run(&types_of(it)), "numeric numeric(9,3) numeric", "{it}"));
    assert_eq!(node.run("CREATE OR REPLACE VIEW v AS SELECT * FROM c"), "");
    assert_says(node.run("CREATE OR REPLACE VIEW v AS SELECT a, b, c::bigint FROM c"), &["42P16"]);
}

#[test]
fn a_prepared_statement_does_not_send_other_digits_than_it_was_described_with() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut raw = Raw::connect(&service.addresses()[0]);
    raw.exchange(&[query("CREATE TABLE t (fee numeric(6,2)); INSERT INTO t VALUES (1)")], b'Z');
    raw.exchange(&[parse("fee", "TABLE t", &[]), describe('S', "fee"), sync()], b'Z');
    raw.exchange(&[query("ALTER TABLE t ALTER fee TYPE numeric(6,3)")], b'Z');
    assert_says(raw.exchange(&[bind("", "fee", false, &[]), execute("", 0), sync()], b'Z').concat(), &["E 0A000"]);
}
