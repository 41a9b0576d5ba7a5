//! A call means one function: the one that PostgreSQL chooses, for as long as its text is stored.

use bench::{Connection, Service};
use oracle::Oracle;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::WHATIF;
use crate::access::refusal;
use crate::random_rights::seeds;
use crate::rights::value;

const TYPES: [&str; 13] = [
    "integer",
    "bigint",
    "numeric",
    "float8",
    "text",
    "varchar",
    "bpchar",
    "date",
    "timestamptz",
    "time",
    "interval",
    "boolean",
    "jsonb",
];

/// Ours and PostgreSQL.
struct Both {
    connections: [Connection; 2],
    history: Vec<String>,
    _servers: (Service, Oracle),
}

impl Both {
    fn start() -> Both {
        let (service, oracle) = (Service::start(WHATIF, 1).unwrap(), Oracle::start().unwrap());
        let connections = [service.connect(0).unwrap(), Connection::to_oracle(&oracle).unwrap()];
        Both { connections, history: vec![], _servers: (service, oracle) }
    }

    /// Fails unless both give the same rows or the same SQLSTATE. True if they give rows.
    fn agree(&mut self, sql: &str) -> bool {
        self.history.push(sql.to_owned());
        let run = |db: &mut Connection| db.run(sql).unwrap().map(|answer| answer.rows).map_err(|failure| failure.code);
        let [ours, theirs] = self.connections.each_mut().map(run);
        assert_eq!(ours, theirs, "{:#?}", self.history);
        ours.is_ok()
    }
}

/// Each function gives the number of the step that has made it.
#[test]
fn random_overloads_are_chosen_kept_and_dropped_as_in_postgresql() {
    let (mut both, mut answered) = (Both::start(), 0);
    for seed in seeds(0..8) {
        let random = &mut StdRng::seed_from_u64(seed);
        let (types, schemas) =
            (Vec::from_iter(TYPES.choose_multiple(random, 4).copied()), [format!("a{seed}"), format!("b{seed}")]);
        let ([a, b], mut made, mut callers) = (&schemas, vec![], vec![]);
        both.history.clear();
        assert!(both.agree(&format!("CREATE SCHEMA {a}; CREATE SCHEMA {b}; SET search_path = {a}, {b}")));
        for step in 0..50 {
            let mut some_types =
                || Vec::from_iter((0..random.random_range(1..3)).map(|_| *types.choose(random).unwrap()));
            let (declared, given) = (some_types(), some_types());
            let argument = |ty: &&str| if random.random_bool(0.3) { "NULL".to_owned() } else { format!("NULL::{ty}") };
            let call = format!("f({})", Vec::from_iter(given.iter().map(argument)).join(", "));
            let (schema, declared) = match made.choose(random).filter(|_| random.random_bool(0.4)) {
                Some(old) => Clone::clone(old),
                None => (schemas.choose(random).unwrap(), declared.join(", ")),
            };
            match random.random_range(if step < 6 { 0..1 } else { 0..10 }) {
                0 | 1 => {
                    let default = if random.random_bool(0.3) { " DEFAULT NULL" } else { "" };
                    both.agree(&format!(
                        "CREATE OR REPLACE FUNCTION {schema}.f({declared}{default}) RETURNS integer RETURN {step}"
                    ));
                    made.push((schema, declared));
                }
                2 | 3 if both.agree(&format!("CREATE VIEW v{step} AS SELECT {call} AS n")) => {
                    callers.push(format!("TABLE v{step}"))
                }
                4 if both.agree(&format!("CREATE FUNCTION g{step}() RETURNS integer RETURN {call}")) => {
                    callers.push(format!("SELECT g{step}()"))
                }
                5 => {
                    _ = both.agree(&format!("DROP FUNCTION f({declared}) {}", ["", "CASCADE"].choose(random).unwrap()))
                }
                _ => answered += usize::from(both.agree(&format!("SELECT {call}"))),
            }
            callers.choose(random).map(|caller| both.agree(caller));
        }
        callers.iter().for_each(|caller| _ = both.agree(caller));
    }
    assert!(answered > 30, "{answered}");
}

#[test]
fn a_functions_defaults_and_columns_are_kept_as_in_postgresql() {
    let mut both = Both::start();
    for sql in [
        "SET TIME ZONE 'Europe/Berlin'; CREATE TABLE plans (id integer, rate integer, name text); INSERT INTO plans VALUES (1, 2, 'a')",
        "CREATE FUNCTION base(x numeric) RETURNS integer RETURN 1",
        "CREATE FUNCTION since(t timestamptz DEFAULT '2026-01-01', n integer DEFAULT base(1)) RETURNS text LANGUAGE sql
           AS $$SELECT (t - '2026-01-01'::timestamptz)::text || ARRAY[n, base(1)]::text$$",
        "SET TIME ZONE 'America/New_York'; CREATE FUNCTION base(x integer) RETURNS integer RETURN 2",
        "SELECT since()",
        "CREATE FUNCTION rate_of(plan integer) RETURNS integer STRICT RETURN (SELECT rate FROM plans WHERE id = plan)",
        "CREATE FUNCTION name_of(plan integer) RETURNS text RETURN (SELECT name FROM plans WHERE id = plan)",
        "CREATE VIEW rated AS SELECT rate_of(1); CREATE VIEW named AS SELECT name_of(1)",
        "ALTER TABLE plans DROP rate CASCADE",
        "TABLE named",
    ] {
        assert!(both.agree(sql), "{sql}");
    }
    for sql in ["DROP FUNCTION base(numeric)", "SELECT rate_of(1)", "TABLE rated"] {
        assert!(!both.agree(sql), "{sql}");
    }
}

#[test]
fn scenarios_questions_and_captures_keep_the_function_that_was_chosen() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut db = service.connect(0).unwrap();
    let db = &mut db;
    for sql in [
        "CREATE TABLE t AS SELECT 1 AS n, false AS is_live; CREATE SCHEMA b; SET search_path = public, b",
        "CREATE FUNCTION fee(x numeric) RETURNS integer RETURN x * 2; CREATE FUNCTION fee(x text) RETURNS integer RETURN 0",
        "CREATE FUNCTION b.fee(x integer) RETURNS integer RETURN x * 3",
        "CREATE SCENARIO raised AS (UPDATE t SET n = fee(n))",
        "CREATE SCENARIO swept AS (UPDATE t SET n = fee($x))",
        "CREATE VIEW asking AS SELECT * FROM (WHAT IF (UPDATE t SET n = fee(n)) SELECT fee(n) FROM t) q",
        "CREATE VIEW sweeping AS SELECT sum(fee) FROM (SWEEP $x IN (1, 2) SELECT fee($x)) q",
        "CREATE CAPTURE c AS SELECT fee(n) FROM t WHERE is_live ALLOW (WHY NOT)",
        "RESET search_path; REFRESH CAPTURE c; REFRESH SCENARIO raised",
    ] {
        db.execute(sql).unwrap();
    }
    assert_eq!(value(db, "SELECT relaxed_sql FROM why_not('c', 'fee = 3')"), "SELECT b.fee(n) FROM t");
    assert_eq!(value(db, "SELECT n FROM (WHAT IF (SCENARIO swept) SWEEP $x IN (2) TABLE t) q"), "6");
    assert_eq!(refusal(db, "DROP FUNCTION fee(text) CASCADE"), "2BP01");
    assert_eq!(value(db, "TABLE sweeping"), "9");
    db.execute("DROP VIEW sweeping; DROP FUNCTION fee(text), fee(numeric)").unwrap();
    assert_eq!([value(db, "TABLE asking"), value(db, "WHAT IF (SCENARIO raised) SELECT n FROM t")], ["9", "3"]);
    assert_eq!(refusal(db, "CREATE FUNCTION b.concat(a text, b text) RETURNS text RETURN a"), "0A000");
}

#[test]
fn relaxed_sql_has_a_plain_call_only_if_that_gives_the_row() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut db = service.connect(0).unwrap();
    for sql in [
        "CREATE TABLE t AS SELECT 1 AS id, false AS is_live; CREATE TABLE fees AS SELECT 1 AS id, 20 AS fee, 99 AS next",
        "CREATE FUNCTION fee_of(n integer) RETURNS integer LANGUAGE sql STABLE AS 'SELECT fee FROM fees WHERE id = n'",
        "CREATE FUNCTION clock() RETURNS timestamptz STABLE RETURN now()",
        "CREATE CAPTURE priced AS SELECT fee_of(id) AS v FROM t WHERE is_live ALLOW (WHY NOT)",
        "CREATE CAPTURE timed AS SELECT clock() AS v FROM t WHERE is_live ALLOW (WHY NOT)",
    ] {
        db.execute(sql).unwrap();
    }
    let mut relaxed = |change: &str, capture: &str| {
        let sql = value(&mut db, &format!("{change}; SELECT relaxed_sql FROM why_not('{capture}', 'v IS NOT NULL')"));
        (sql.contains("as defined"), value(&mut db, &sql))
    };
    assert_eq!(relaxed("", "timed"), relaxed("", "timed"));
    assert_eq!(relaxed("", "priced"), (false, "20".into()));
    assert_eq!(
        relaxed("ALTER TABLE fees RENAME fee TO old; ALTER TABLE fees RENAME next TO fee", "priced"),
        (true, "20".into())
    );
    assert_eq!(
        relaxed("ALTER TABLE fees RENAME TO earlier; CREATE TABLE fees AS TABLE earlier", "priced"),
        (true, "20".into())
    );
}

#[test]
fn a_drop_takes_no_more_than_postgresqls() {
    let mut both = Both::start();
    for sql in [
        "CREATE TABLE plans (id integer, rate integer); CREATE SCHEMA billing",
        "CREATE FUNCTION billing.fee(x integer) RETURNS integer RETURN 1",
        "CREATE FUNCTION all_plans() RETURNS TABLE (id integer, rate integer) LANGUAGE sql AS 'SELECT * FROM plans'",
        "CREATE VIEW ids AS SELECT p.id FROM plans p JOIN all_plans() a USING (id)",
        "ALTER TABLE plans DROP rate CASCADE",
        "SELECT count(*) FROM pg_views WHERE viewname = 'ids'",
    ] {
        assert!(both.agree(sql), "{sql}");
    }
    assert!(!both.agree("DROP FUNCTION staging.billing.fee(integer)"));
    assert!(both.agree("SELECT billing.fee(1)"));
}

#[test]
fn a_scenario_chooses_again_after_a_retyping_and_only_among_what_it_had() {
    let service = Service::start(WHATIF, 1).unwrap();
    let db = &mut service.connect(0).unwrap();
    for sql in [
        "CREATE TABLE t AS SELECT 1 AS n, 'a'::text AS name",
        "CREATE FUNCTION fee(x integer) RETURNS integer RETURN 10; CREATE FUNCTION fee(x numeric) RETURNS integer RETURN 20",
        "CREATE FUNCTION label(x text) RETURNS text RETURN 'of text'",
        "CREATE SCENARIO raised AS (UPDATE t SET n = fee(n))",
        "CREATE SCENARIO labelled AS (UPDATE t SET name = label(name))",
        "CREATE VIEW asking AS SELECT * FROM (WHAT IF () SELECT fee(n) FROM t) q",
        "CREATE FUNCTION fee(x bigint) RETURNS integer RETURN 30",
        "CREATE FUNCTION label(x varchar) RETURNS text RETURN 'of varchar'; DROP FUNCTION label(text)",
    ] {
        db.execute(sql).unwrap();
    }
    for (ty, fee) in [("numeric", "20"), ("bigint", "20"), ("integer", "10")] {
        db.execute(&format!("ALTER TABLE t ALTER n TYPE {ty}")).unwrap();
        assert_eq!([value(db, "WHAT IF (SCENARIO raised) SELECT n FROM t"), value(db, "TABLE asking")], [fee; 2]);
    }
    db.execute("DROP FUNCTION fee(integer) CASCADE").unwrap();
    for scenario in ["raised", "labelled"] {
        assert_eq!(refusal(db, &format!("WHAT IF (SCENARIO {scenario}) TABLE t")), "42883");
    }
}

#[test]
fn a_capture_reads_nothing_for_an_overload_that_it_does_not_call() {
    let service = Service::start(WHATIF, 1).unwrap();
    let db = &mut service.connect(0).unwrap();
    for sql in [
        "CREATE SCHEMA b; SET search_path = public, b; CREATE TABLE t AS SELECT 1 AS n; CREATE CAPTURE total AS TABLE t",
        "CREATE FUNCTION fee(x integer) RETURNS integer STABLE RETURN x * (SELECT 2 * n FROM t)",
        "CREATE FUNCTION outer_fee(x integer) RETURNS integer LANGUAGE sql STABLE AS 'SELECT fee(x)'",
    ] {
        db.execute(sql).unwrap();
    }
    for other in ["b.fee(x integer)", "fee(x text)"] {
        for (read, before) in [("total", ""), ("other", ""), ("other", "DROP TABLE other")] {
            db.execute("CREATE TABLE IF NOT EXISTS other (n integer)").unwrap();
            db.execute(&format!(
                "CREATE FUNCTION {other} RETURNS integer LANGUAGE sql AS 'SELECT n FROM {read}'; {before}"
            ))
            .unwrap();
            let capture = "CREATE OR REPLACE CAPTURE c AS SELECT fee(n) + outer_fee(n) AS v FROM t WHERE n > 0 ALLOW (ALL; WHY NOT)";
            for statement in [capture, "REFRESH CAPTURE c"] {
                db.execute(statement).unwrap();
                db.execute(if before.is_empty() { "INSERT INTO other VALUES (1)" } else { "SELECT 1" }).unwrap();
                assert_eq!(
                    value(db, "SELECT stale::text FROM whatif.captures WHERE name = 'c'"),
                    "false",
                    "{other} {read}"
                );
                assert_eq!(value(db, "WHAT IF (UPDATE t SET n = 2) TABLE c"), "16");
            }
            db.execute(&format!("DROP FUNCTION {other}")).unwrap();
        }
    }
}

#[test]
fn a_schema_that_the_user_may_not_use_is_passed_over() {
    let mut both = Both::start();
    for sql in [
        "CREATE ROLE bob; CREATE SCHEMA a; CREATE SCHEMA b; GRANT USAGE, CREATE ON SCHEMA b TO bob",
        "CREATE FUNCTION a.fee(x integer) RETURNS integer RETURN 1; CREATE FUNCTION b.fee(x numeric) RETURNS integer RETURN 2",
        "CREATE TABLE a.t AS SELECT 1 AS n; CREATE TABLE b.t AS SELECT 2 AS n; GRANT SELECT ON a.t, b.t TO bob",
        "SET search_path = a, b; SELECT fee(1), n FROM t",
        "SET ROLE bob",
        "SELECT fee(1), n FROM t",
        "CREATE VIEW his AS SELECT fee(1), n FROM t",
        "TABLE b.his",
    ] {
        assert!(both.agree(sql), "{sql}");
    }
    assert!(!both.agree("SELECT a.fee(1)"));
}
