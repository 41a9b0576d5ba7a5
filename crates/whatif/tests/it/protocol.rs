//! The wire protocol, message by message. PostgreSQL's replies to the same messages are the right ones.

use std::io::Write;
use std::net::TcpStream;
use std::os::unix::net::UnixStream;

use bench::{Connection, Login, Service};
use oracle::Oracle;

use crate::WHATIF;
use crate::raw::*;

/// Never ends by itself, and holds next to no memory.
pub const ENDLESS: &str = "SELECT count(*) FROM n a, n b, n c WHERE a.i + b.i < c.i";

pub fn prepare_endless(connection: &mut Connection) {
    connection.execute("CREATE TABLE n (i integer)").unwrap();
    connection.copy("n", (0..20_000).map(|i| format!("{i}\n")).collect::<String>().as_bytes()).unwrap().unwrap();
}

pub fn assert_as_postgres(exchanges: &[(&[Vec<u8>], u8)]) {
    let (service, oracle) = (Service::start(WHATIF, 1).unwrap(), Oracle::start().unwrap());
    let mut ours = Raw::connect(&service.addresses()[0]);
    let mut theirs = Raw::sign_in(UnixStream::connect(oracle.socket()).unwrap(), oracle::SUPERUSER, "postgres");
    for (index, (messages, last)) in exchanges.iter().enumerate() {
        assert_eq!(ours.exchange(messages, *last), theirs.exchange(messages, *last), "exchange {index}");
    }
}

const THREE_ROWS: &str = "SELECT column1 + 0 AS n FROM (VALUES (1), (2), (3)) v ORDER BY 1";

#[test]
fn simple_queries() {
    assert_as_postgres(&[
        (&[query("SELECT 1 AS a, NULL::text AS b; SELECT 2.50 + 0 AS c")], b'Z'),
        (&[query(" ; -- nothing")], b'Z'),
        (&[query("SELECT 1 AS a; SELECT nothing; SELECT 2")], b'Z'),
        (&[query("SELECT 1 AS a; SELEC")], b'Z'),
        (&[message(b'Q', b"SELECT '\xff'\0")], b'Z'),
        (&[query("SET application_name = 'ledger'")], b'Z'),
        (&[query("BEGIN")], b'Z'),
        (&[query("SELECT * FROM nothing")], b'Z'),
        (&[query("SELECT 1")], b'Z'),
        (&[query("SELECT count(*) FROM pg_class")], b'Z'),
        (&[query("COMMIT")], b'Z'),
    ]);
}

#[test]
fn parameters_and_results_in_text_and_binary() {
    let all =
        "SELECT $1::int8 + 1 AS a, $2::numeric * 2 AS b, $3::text || '' AS c, $4::date + 1 AS d, NOT $5::bool AS e";
    let numeric = b"\0\x02\0\0\x40\0\0\x03\0\x0c\x0d\x7a";
    let (int8, date) = (7i64.to_be_bytes(), 9000i32.to_be_bytes());
    let binary = [&int8[..], numeric, "é".as_bytes(), &date, b"\x01"].map(Some);
    let text = [Some(&b"7"[..]), Some(b"-12.345"), None, Some(b"2026-02-28"), Some(b"t")];
    assert_as_postgres(&[
        (&[parse("all", all, &[]), describe('S', "all"), sync()], b'Z'),
        (&[bind("", "all", false, &text), describe('P', ""), execute("", 0), sync()], b'Z'),
        (&[bind("", "all", true, &binary), describe('P', ""), execute("", 0), sync()], b'Z'),
        (&[bind("", "all", true, &binary), describe('P', ""), sync()], b'Z'),
        (&[bind("", "all", false, &text[..2]), execute("", 0), sync()], b'Z'),
        (&[parse("", "SELECT $1 + 1 AS n", &[21]), bind("", "", false, &[Some(b"x")]), execute("", 0), sync()], b'Z'),
        (&[parse("", "SELECT $1 || '' AS t", &[1043, 23]), describe('S', ""), sync()], b'Z'),
    ]);
}

#[test]
fn a_parameter_keeps_the_type_of_its_first_use() {
    let ask = |text: &str, values: &[&str]| {
        let values: Vec<_> = values.iter().map(|value| Some(value.as_bytes())).collect();
        [parse("", text, &[]), bind("", "", false, &values), execute("", 0), sync()]
    };
    assert_as_postgres(&[
        (&ask("SELECT 3 BETWEEN $1 AND $2 AND $1 <= $2", &["2", "10"]), b'Z'),
        (&ask("SELECT $1::numeric, 90 / $1", &["60"]), b'Z'),
        (&ask("SELECT 90 / $1 WHERE 1.5 < $1", &["60"]), b'Z'),
        (&ask("SELECT $1 UNION SELECT 1", &["01"]), b'Z'),
        (&ask("SELECT substr('+4420794', $1)", &["3"]), b'Z'),
        (&ask("SELECT 2.0 * $1, count(*) OVER w FROM (SELECT 1) t WINDOW w AS (ORDER BY 1 + $1)", &["1.5"]), b'Z'),
        (&ask("SELECT count(*) OVER (ORDER BY 1 + $1), 2.0 * $1", &["1.5"]), b'Z'),
        (&ask("SELECT 7 / $1 IN (SELECT 3 WHERE 2.5 > $1)", &["2"]), b'Z'),
        (&ask("VALUES (1, 1.0 * $1), (7 / $1, 2)", &["2"]), b'Z'),
        (&ask("SELECT $1 * INTERVAL '1 day', $1 / 3", &["2"]), b'Z'),
    ]);
}

#[test]
fn statements_and_portals() {
    let unnamed = |sql| [parse("", sql, &[]), bind("", "", false, &[]), describe('P', ""), execute("", 0), sync()];
    assert_as_postgres(&[
        (&unnamed(""), b'Z'),
        (&unnamed("SELECT 1; SELECT 2"), b'Z'),
        (&[parse("s", THREE_ROWS, &[]), parse("s", THREE_ROWS, &[]), sync()], b'Z'),
        (&[parse("t", "SELECT * FROM nothing", &[]), bind("", "t", false, &[]), sync()], b'Z'),
        (&[bind("p", "s", false, &[]), execute("p", 2), message(b'H', b"")], b's'),
        (&[sync()], b'Z'),
        (&[execute("p", 0), sync()], b'Z'),
        (&unnamed("BEGIN"), b'Z'),
        (&[bind("p", "s", false, &[]), bind("q", "s", false, &[]), execute("p", 2), sync()], b'Z'),
        (&[execute("q", 1), execute("p", 2), execute("p", 2), close('P', "q"), sync()], b'Z'),
        (&[execute("q", 1), sync()], b'Z'),
        (&unnamed("ROLLBACK"), b'Z'),
        (&[query("DEALLOCATE s")], b'Z'),
        (&[close('S', "s"), describe('S', "s"), sync()], b'Z'),
    ]);
}

pub fn run(sql: &str) -> Vec<u8> {
    [parse("", sql, &[]), bind("", "", false, &[]), execute("", 0)].concat()
}

pub fn open(portal: &str, sql: &str) -> Vec<u8> {
    [parse("", sql, &[]), bind(portal, "", false, &[])].concat()
}

pub const ALL_OF_T: &str = "SELECT a + 0 AS a FROM t ORDER BY 1";

#[test]
fn all_that_comes_before_one_sync_is_one_transaction() {
    let insert = |value: &str| run(&format!("INSERT INTO t VALUES ({value})"));
    assert_as_postgres(&[
        (&[query("CREATE TABLE t (a integer NOT NULL)")], b'Z'),
        (&[insert("1"), insert("NULL"), insert("2"), sync()], b'Z'),
        (&[insert("3"), message(b'H', b"")], b'C'),
        (&[insert("NULL"), sync()], b'Z'),
        (&[insert("4"), insert("5"), sync()], b'Z'),
        (&[insert("6"), run("COMMIT"), insert("7"), insert("NULL"), sync()], b'Z'),
        (&[insert("8"), run("BEGIN"), insert("9"), sync()], b'Z'),
        (&[query("ROLLBACK")], b'Z'),
        (&[insert("10"), query(ALL_OF_T)], b'Z'),
        (&[insert("12"), execute("", 0), sync()], b'Z'),
        (&[query("BEGIN READ ONLY"), open("p", "INSERT INTO t VALUES (13)")], b'Z'),
        (&[sync()], b'Z'),
        (&[execute("p", 0), sync()], b'Z'),
        (&[query("ROLLBACK")], b'Z'),
        (&[run("COPY t FROM STDIN"), sync()], b'G'),
        (&[message(b'd', b"11\n"), message(b'c', b""), insert("NULL"), sync()], b'Z'),
        (&[query(ALL_OF_T)], b'Z'),
    ]);
}

#[test]
fn a_portal_reads_the_moment_of_its_bind_and_ends_with_its_savepoint() {
    assert_as_postgres(&[
        (&[query("CREATE TABLE t (a integer); INSERT INTO t VALUES (1), (2)")], b'Z'),
        (&[open("p", ALL_OF_T), run("INSERT INTO t VALUES (3)"), execute("p", 0), sync()], b'Z'),
        (&[query("BEGIN; INSERT INTO t VALUES (4)")], b'Z'),
        (&[open("before", ALL_OF_T), sync()], b'Z'),
        (&[query("DELETE FROM t WHERE a = 1; SAVEPOINT s; INSERT INTO t VALUES (9)")], b'Z'),
        (&[open("after", ALL_OF_T), execute("after", 1), execute("before", 1), sync()], b'Z'),
        (&[query("ROLLBACK TO s")], b'Z'),
        (&[execute("after", 0), sync()], b'Z'),
        (&[execute("before", 1), sync()], b'Z'),
        (&[query("ROLLBACK TO s")], b'Z'),
        (&[open("last", ALL_OF_T), sync()], b'Z'),
        (&[query("COMMIT; BEGIN")], b'Z'),
        (&[execute("last", 0), sync()], b'Z'),
    ]);
}

#[test]
fn an_array_keeps_the_type_of_its_members() {
    let ask = |column: &str, oid, is_binary, value: &[u8]| {
        let sql = format!("SELECT id + 0 AS id FROM t WHERE {column} = ANY($1) ORDER BY 1");
        [parse("", &sql, &[oid]), describe('S', ""), bind("", "", is_binary, &[Some(value)]), execute("", 0), sync()]
    };
    let binary: Vec<_> = [1, 1, 23, 2, 1, 4, 2, -1i32].into_iter().flat_map(i32::to_be_bytes).collect();
    let rows = "(1, '2026-01-31 10:00', '2026-01-31', 'a'), (2, '2026-01-31 11:00', '2026-02-01', 'a ')";
    assert_as_postgres(&[
        (
            &[query(&format!(
                "CREATE TABLE t (id integer, at timestamp, day date, s text); INSERT INTO t VALUES {rows}"
            ))],
            b'Z',
        ),
        (&ask("at", 1185, false, br#"{"2026-01-31 11:00+01"}"#), b'Z'),
        (&ask("day", 1115, false, br#"{"2026-01-31 11:00",2026-02-01}"#), b'Z'),
        (&ask("id", 1231, false, b"{1.0,2.4,NULL}"), b'Z'),
        (&ask("id", 0, false, b"{2}"), b'Z'),
        (&ask("id", 0, true, &binary), b'Z'),
        (
            &[
                parse("", "SELECT id FROM t WHERE s = $1", &[1042]),
                bind("", "", false, &[Some(b"a ")]),
                execute("", 0),
                sync(),
            ],
            b'Z',
        ),
        (
            &[
                parse("", "SELECT id + 0 AS id FROM t WHERE s::varchar = $1 ORDER BY 1", &[1042]),
                bind("", "", false, &[Some(b"a  ")]),
                execute("", 0),
                sync(),
            ],
            b'Z',
        ),
        (&[parse("", "SELECT $1::text", &[26]), bind("", "", true, &[Some(&[255; 4])]), execute("", 0), sync()], b'Z'),
    ]);
}

#[test]
fn a_character_parameter_keeps_its_spaces_where_they_count() {
    let text = "SELECT concat($1, 'b'), concat_ws($1, $1, 'b'), $1 || 'b', length($1), $1 LIKE 'a', $1 ~~ 'a  ', \
                $1 ILIKE 'A _', $1 ~ 'a$', $1 ~* 'A $', regexp_like($1, 'a$'), 'a' LIKE $1, $1 = 'a'";
    assert_as_postgres(&[(
        &[parse("", text, &[1042]), bind("", "", false, &[Some(b"a  ")]), execute("", 0), sync()],
        b'Z',
    )]);
}

#[test]
fn a_chained_block_has_the_modes_of_the_last() {
    assert_as_postgres(&[
        (&[query("COMMIT AND CHAIN")], b'Z'),
        (&[query("BEGIN ISOLATION LEVEL SERIALIZABLE; CREATE TABLE t (a integer); COMMIT AND CHAIN")], b'Z'),
        (&[query("SHOW transaction_isolation; INSERT INTO t VALUES (1); SELECT nothing")], b'Z'),
        (&[query("ROLLBACK AND CHAIN; INSERT INTO t VALUES (2); END AND NO CHAIN")], b'Z'),
        (&[query(ALL_OF_T)], b'Z'),
    ]);
}

#[test]
fn a_time_zone_at_the_start_is_honoured_or_refused() {
    let service = Service::start(WHATIF, 1).unwrap();
    for (parameters, shown) in [
        ("options\0-cTimeZone=Asia/Tokyo", Some("2026-02-01 08:30:00+09")),
        ("timezone\0asia/tokyo", Some("2026-02-01 08:30:00+09")),
        ("DateStyle\0ISO\0TimeZone\0Europe/Paris", Some("2026-02-01 00:30:00+01")),
        ("DateStyle\0ISO\0TimeZone\0GMT-05:30", Some("2026-02-01 05:00:00+05:30")),
        ("DateStyle\0ISO\0TimeZone\0Europe/Atlantis", None),
    ] {
        let mut raw = Raw { stream: TcpStream::connect(&service.addresses()[0]).unwrap(), key: vec![] };
        raw.send(&[packet(format!("\0\x03\0\0user\0whatif\0{parameters}\0\0").as_bytes())]);
        let last = std::iter::repeat_with(|| raw.read().unwrap().0).find(|tag| b"EZ".contains(tag));
        assert_eq!(last == Some(b'E'), shown.is_none(), "{parameters}");
        if let Some(shown) = shown {
            let replies = raw.exchange(&[query("SELECT TIMESTAMPTZ '2026-01-31 23:30+00'")], b'Z');
            crate::loading::assert_says(replies.concat(), &[shown]);
        }
    }
}

#[test]
fn a_parameter_keeps_its_type_when_its_column_gets_another() {
    let with = |statement, value: &[u8]| [bind("", statement, false, &[Some(value)]), execute("", 0), sync()];
    assert_as_postgres(&[
        (&[query("CREATE TABLE t (id integer, fee numeric(6,2)); INSERT INTO t VALUES (2, 6)")], b'Z'),
        (&[parse("share", "SELECT (fee / $1)::text FROM t", &[]), sync()], b'Z'),
        (&[parse("set", "UPDATE t SET fee = $1", &[]), sync()], b'Z'),
        (&[parse("add", "INSERT INTO t VALUES ($1)", &[]), sync()], b'Z'),
        (&[query("ALTER TABLE t ALTER fee TYPE integer, ALTER id TYPE text")], b'Z'),
        (&with("share", b"4"), b'Z'),
        (&with("set", b"2.5"), b'Z'),
        (&with("add", b"05"), b'Z'),
        (&[query("SELECT id || '', fee + 0 FROM t ORDER BY 1")], b'Z'),
    ]);
}

#[test]
fn an_array_keeps_its_type_when_its_column_gets_another() {
    let with = |value| [bind("", "among", false, &[value]), execute("", 0), sync()];
    assert_as_postgres(&[
        (&[query("CREATE TABLE t (fee numeric(6,2)); INSERT INTO t VALUES (6)")], b'Z'),
        (&[parse("among", "SELECT count(*) FROM t WHERE fee = ANY ($1)", &[]), sync()], b'Z'),
        (&[query("ALTER TABLE t ALTER fee TYPE integer")], b'Z'),
        (&with(Some(&b"{6.0,NULL}"[..])), b'Z'),
        (&with(None), b'Z'),
    ]);
}

#[test]
fn a_portal_that_writes_keeps_the_search_path_of_its_bind() {
    assert_as_postgres(&[
        (&[query("CREATE SCHEMA other; CREATE TABLE other.k (i integer); CREATE TABLE k (i integer)")], b'Z'),
        (&[query("BEGIN")], b'Z'),
        (&[parse("add", "INSERT INTO k VALUES (1), (2)", &[]), bind("add", "add", false, &[]), sync()], b'Z'),
        (&[parse("cut", "DELETE FROM k WHERE i = 1", &[]), bind("cut", "cut", false, &[]), sync()], b'Z'),
        (&[query("SET LOCAL search_path = other; CREATE TABLE unrelated (i integer)")], b'Z'),
        (&[execute("add", 0), execute("cut", 0), sync()], b'Z'),
        (&[query("SELECT count(*) FROM k; COMMIT; SELECT sum(i) FROM public.k")], b'Z'),
    ]);
}

#[test]
fn a_portal_does_not_write_to_a_table_made_after_its_bind() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut raw = Raw::connect(&service.addresses()[0]);
    raw.exchange(&[query("CREATE TABLE k (i integer); BEGIN")], b'Z');
    raw.exchange(&[parse("", "INSERT INTO k VALUES (1)", &[]), bind("add", "", false, &[]), sync()], b'Z');
    raw.exchange(&[query("CREATE TEMPORARY TABLE k (i integer)")], b'Z');
    let replies = format!("{:?}", raw.exchange(&[execute("add", 0), sync()], b'Z'));
    assert!(replies.contains("55000"), "{replies}");
}

#[test]
fn a_text_parameter_stays_a_text_when_its_column_gets_another_type() {
    let with = |statement, value: &[u8]| [bind("", statement, false, &[Some(value)]), execute("", 0), sync()];
    let service = Service::start(WHATIF, 1).unwrap();
    let mut raw = Raw::connect(&service.addresses()[0]);
    raw.exchange(&[query("CREATE TABLE t (id text); INSERT INTO t VALUES ('9'), ('10')")], b'Z');
    raw.exchange(&[parse("above", "DELETE FROM t WHERE id > $1", &[]), sync()], b'Z');
    raw.exchange(&[parse("among", "DELETE FROM t WHERE id = ANY ($1)", &[]), sync()], b'Z');
    let executions = [with("above", b"9"), with("among", b"{09}")];
    for messages in &executions {
        assert_eq!(raw.exchange(messages, b'Z'), ["2 ", "C DELETE 0\\x00", "Z I"]);
    }
    raw.exchange(&[query("ALTER TABLE t ALTER id TYPE integer USING id::integer")], b'Z');
    for messages in &executions {
        assert_eq!(raw.exchange(messages, b'Z'), ["2 ", "E 42883", "Z I"]);
    }
}

#[test]
fn columns_and_arrays_on_the_catalog_are_spelt_as_in_postgres() {
    let ask = |items: &str| {
        let sql = format!("SELECT {items} FROM (SELECT nspname::text AS n FROM pg_namespace) s WHERE n = 'public'");
        [query(&sql)]
    };
    assert_as_postgres(&[
        (&ask("S.N::text, n || 'a', n || 'b', 'c'::text, CASE WHEN n = '' THEN 'd' END"), b'Z'),
        (&ask("upper(n)::text, (SELECT min('e'::text)), n AS \"f(n)\""), b'Z'),
        (&ask("ARRAY[n, 'a b', '', NULL, 'null', '\"']::text, concat(ARRAY[true, false])"), b'Z'),
        (&ask("'2026-03-04 05:06:07'::timestamp"), b'Z'),
        (&ask("date_trunc('month', '2026-03-04'::date)"), b'Z'),
        (&ask("(SELECT * FROM (SELECT 'f'::text AS inner_name) i)"), b'Z'),
        (&[query("SELECT max(last_vacuum), min(last_analyze) FROM pg_stat_user_tables")], b'Z'),
    ]);
}

#[test]
fn subqueries_zones_and_schemas_on_the_catalog_are_as_in_postgres() {
    let ask = |items: &str| [query(&format!("SELECT {items} FROM pg_namespace WHERE nspname = 'public'"))];
    let inner =
        "SELECT nspname::text, upper(nspname)::text, 'a'::text, 'b'::text FROM pg_namespace WHERE nspname = 'public'";
    assert_as_postgres(&[
        (&[query(&format!("SELECT * FROM ({inner}) s"))], b'Z'),
        (&[query(&format!("WITH w AS ({inner}) SELECT upper FROM w"))], b'Z'),
        (&[query(&format!("SELECT * FROM (SELECT * FROM ({inner}) a, ({inner}) b) s"))], b'Z'),
        (&ask("(SELECT * FROM (SELECT 'f'::text AS a) q)::text"), b'Z'),
        (&ask("TIMESTAMPTZ '2026-03-04 05:06:07+02' AT TIME ZONE 'UTC', DATE '2026-03-04' AT TIME ZONE 'UTC'"), b'Z'),
        (&ask("TIMESTAMP '2026-03-04 05:06:07' AT TIME ZONE 'UTC'"), b'Z'),
        (&[query("CREATE SCHEMA s; CREATE TABLE s.t (k integer); CREATE VIEW v AS SELECT 1 AS k")], b'Z'),
        (&[query("SET search_path = s, absent, public")], b'Z'),
        (&ask("current_schemas(true)::text, current_schemas(false)::text"), b'Z'),
        (&[query("SELECT schemaname::text, relname::text FROM pg_stat_user_tables")], b'Z'),
    ]);
}

#[test]
fn intervals_on_the_catalog_are_compared_by_their_lengths() {
    let age = "TIMESTAMPTZ '2026-03-04 00:00:00+00' - TIMESTAMPTZ '2026-03-01 00:00:00+00'";
    let both = "(SELECT '1 day'::interval AS i UNION ALL SELECT '30 hours'::interval) v, pg_namespace WHERE nspname = 'public'";
    let ask = |test: &str| [query(&format!("SELECT {test} FROM pg_namespace WHERE nspname = 'public'"))];
    assert_as_postgres(&[
        (&ask(&format!("{age} > INTERVAL '1 day'")), b'Z'),
        (&ask(&format!("{age} BETWEEN '2 days' AND INTERVAL '4 days'")), b'Z'),
        (&ask("'1 day'::interval IN ('24 hours'::interval, '1 hour'::interval)"), b'Z'),
        (&ask("'1 month'::interval = '30 days'::interval"), b'Z'),
        (&ask("greatest('1 day'::interval, '30 hours'::interval)"), b'Z'),
        (&ask("'1 day'::interval IS DISTINCT FROM '24 hours'::interval"), b'Z'),
        (&[query(&format!("SELECT max(i), min(i) FROM {both}"))], b'Z'),
        (&[query(&format!("SELECT i FROM {both} ORDER BY i"))], b'Z'),
    ]);
}

#[test]
fn a_prepared_statement_fails_once_its_columns_have_other_names() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut raw = Raw::connect(&service.addresses()[0]);
    raw.exchange(&[query("CREATE TABLE t AS SELECT 100 AS revenue, 60 AS cost")], b'Z');
    raw.exchange(&[parse("s", "SELECT * FROM t", &[]), describe('S', "s"), sync()], b'Z');
    raw.exchange(&[query("DROP TABLE t; CREATE TABLE t AS SELECT 60 AS cost, 100 AS revenue")], b'Z');
    assert_eq!(raw.exchange(&[bind("", "s", false, &[]), execute("", 0), sync()], b'Z'), ["2 ", "E 0A000", "Z I"]);

    raw.exchange(&[query("ALTER TABLE t ADD COLUMN tax integer")], b'Z');
    let with_two_formats = crate::raw::message(b'B', b"\0s\0\0\0\0\0\0\x02\0\0\0\x01");
    let messages = [with_two_formats, describe('P', ""), execute("", 0), sync()];
    assert_eq!(raw.exchange(&messages, b'Z'), ["2 ", "E 0A000", "Z I"]);
}

#[test]
fn a_prepared_query_on_the_catalog_runs_with_a_long_alias() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut raw = Raw::connect(&service.addresses()[0]);
    let sql = format!("SELECT nspname AS {} FROM pg_namespace LIMIT 1", "n".repeat(70));
    raw.exchange(&[parse("s", &sql, &[]), describe('S', "s"), sync()], b'Z');
    let replies = raw.exchange(&[bind("", "s", false, &[]), execute("", 0), sync()], b'Z');
    assert!(replies.iter().any(|reply| reply.starts_with('D')), "{replies:?}");
}

#[test]
fn a_value_in_a_query_on_the_catalog_is_never_read_as_sql() {
    let ask = |name: &str| [bind("", "s", false, &[Some(name.as_bytes())]), execute("", 0), sync()];
    assert_as_postgres(&[
        (&[query(r#"CREATE TABLE "a'b" (x integer)"#)], b'Z'),
        (
            &[
                parse("s", "SELECT count(*), $1::text FROM information_schema.tables WHERE table_name = $1", &[25]),
                sync(),
            ],
            b'Z',
        ),
        (&ask(r"nothing\' OR true --"), b'Z'),
        (&ask("a''b"), b'Z'),
        (&ask("a'b"), b'Z'),
        (&[run("SELECT count(*) FROM pg_class WHERE relname = 'a''''b'"), sync()], b'Z'),
    ]);
}

#[test]
fn what_is_around_a_call_of_the_servers_functions_is_computed_exactly() {
    let sql = "SELECT 'é' AS e, (0.1 + 0.2)::text AS sum, current_user IS NULL AS b, 'abc'::varchar(2)::text AS cut,\n\
        pg_catalog.current_setting('server_version_num')::int / 10000 AS major, current_setting($1), 2.5::int + $2 AS n";
    let values = [Some(&b"client_encoding"[..]), Some(b"1")];
    assert_as_postgres(&[
        (&[parse("s", sql, &[]), describe('S', "s"), sync()], b'Z'),
        (&[bind("", "s", false, &values), describe('P', ""), execute("", 0), sync()], b'Z'),
    ]);
}

#[test]
fn the_catalogs_engine_is_given_only_what_it_computes_rightly_and_within_bounds() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut connection = service.connect(0).unwrap();
    connection.execute("SELECT DISTINCT relname FROM pg_class ORDER BY 1 LIMIT 100000000000").unwrap();
    let nested = format!("SELECT {}oid{} FROM pg_class", "coalesce(".repeat(30), ", 0)".repeat(30));
    let doubling: String = (1..30).map(|n| format!(", q{n} AS (SELECT 1 FROM q{0} a, q{0} b)", n - 1)).collect();
    let doubling = format!("WITH q0 AS (SELECT 1 FROM pg_class){doubling} SELECT 1 FROM q29");
    let joins: String = (1..60).map(|n| format!(" JOIN pg_type t{n} ON t{n}.oid = t{}.oid", n - 1)).collect();
    let joins = format!("SELECT count(*) FROM pg_type t0{joins}");
    let windows: String = (1..60).map(|n| format!(", rank() OVER (ORDER BY oid + {n}) AS r{n}")).collect();
    let windows = format!("SELECT oid{windows} FROM pg_class");
    for (sql, code) in [
        ("SELECT 2147483647 + 1 AS version", "22003"),
        ("SELECT 'pg_x', no_such_function(1)", "42883"),
        ("SELECT version(), 2147483647 + 1", "22003"),
        ("SELECT 16777216 * 16777216 * 16777216 FROM pg_class", "22003"),
        ("SELECT lag(oid, 2000000000) OVER () FROM pg_class", "0A000"),
        ("SELECT 1 FROM pg_class GROUP BY CUBE (oid, relname)", "0A000"),
        (&doubling, "53200"),
        (&doubling.replace("SELECT 1", "SELECT *"), "53200"),
        (&joins.replace("count(*)", "never_planned"), "42703"),
        ("SELECT * FROM pg_type a, pg_type b, pg_type c, pg_type d", "53200"),
        ("SELECT count(*) FROM pg_am, generate_series(1, 2000000000)", "53200"),
        ("SELECT repeat('a', 1000000) FROM pg_type a, pg_type b", "53200"),
        ("WITH RECURSIVE r AS (SELECT amname::text AS t FROM pg_am UNION ALL SELECT t || t FROM r) TABLE r", "53200"),
    ] {
        assert_eq!(connection.run(sql).unwrap().unwrap_err().code, code, "{sql}");
    }
    let subqueries =
        format!("SELECT 1 FROM pg_class WHERE true{}", " AND oid IN (SELECT oid FROM pg_class)".repeat(60));
    let mut rows = |sql: &str| connection.execute(sql).unwrap().rows;
    assert_eq!(rows(&joins), rows("SELECT count(*) FROM pg_type"));
    for sql in [nested, windows, subqueries] {
        assert_eq!(rows(&sql).len(), rows("TABLE pg_class").len(), "{sql}");
    }
}

#[test]
fn a_timeout_stops_a_pattern_on_the_catalog() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut connection = service.connect(0).unwrap();
    connection.execute("SELECT 1 FROM pg_type WHERE typname LIKE 'int_'").unwrap();
    connection.execute("SET statement_timeout = 300").unwrap();
    let text = format!("'{}' || a.typname || b.typname", "a".repeat(20_000));
    let sql = format!("SELECT count(*) FROM pg_type a, pg_type b WHERE {text} LIKE '%{}b%'", "a_".repeat(5000));
    let began = std::time::Instant::now();
    assert_eq!(connection.run(&sql).unwrap().unwrap_err().code, "57014");
    // One batch takes minutes.
    assert!(began.elapsed().as_secs() < 20);
}

#[test]
fn a_timeout_stops_a_replacement_on_the_catalog() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut connection = service.connect(0).unwrap();
    let replaced = "SELECT 1 FROM pg_type WHERE regexp_replace(typname, 'I(n)', '<\\&\\1>', 'gi') = '<inn>t4'";
    assert_eq!(connection.run(replaced).unwrap().unwrap().rows.len(), 1);
    let similar = "SELECT 1 FROM pg_type WHERE typname SIMILAR TO 'int_'";
    assert_eq!(connection.run(similar).unwrap().unwrap_err().code, "0A000");
    connection.execute("SET statement_timeout = 300").unwrap();
    // Digits without a period, so that the search meets ever new states.
    let digits: String = (0..900).map(|number| format!("{number:b}")).collect();
    let replaced = format!("regexp_replace('{digits}' || a.typname || b.typname, '[01]*1([01]{{200}}){{8}}[XY]', '')");
    let sql = format!("SELECT count({replaced}) FROM pg_type a, pg_type b");
    let began = std::time::Instant::now();
    assert_eq!(connection.run(&sql).unwrap().unwrap_err().code, "57014");
    // One batch takes longer than that.
    assert!(began.elapsed().as_secs() < 10);
}

#[test]
fn a_prepared_statement_whose_tree_is_too_large_to_keep_still_runs() {
    let long = format!("SELECT length('{}') + $1 AS n", "x".repeat(3 << 19));
    let run = |name| [bind("", name, false, &[Some(b"1")]), execute("", 0), sync()];
    assert_as_postgres(&[
        (&[parse("s", &long, &[]), parse("", &long, &[]), describe('S', ""), sync()], b'Z'),
        (&run("s"), b'Z'),
        (&run(""), b'Z'),
        (&run("s"), b'Z'),
    ]);
}

#[test]
fn copy_in_and_out() {
    let (copy, data) = ("COPY t FROM STDIN (FORMAT csv)", |text: &str| message(b'd', text.as_bytes()));
    let done = || message(b'c', b"");
    assert_as_postgres(&[
        (&[query("CREATE TABLE t (a integer, b text)")], b'Z'),
        (&[query(copy), data("1,o"), data(""), data("ne\n2,"), data("two\n"), done()], b'Z'),
        (&[query(copy), data("3,three\n"), message(b'f', b"second thoughts\0")], b'Z'),
        (&[query(copy), data("4,four\nfive,5\n"), data("6,six\n"), done()], b'Z'),
        (&[parse("", copy, &[]), bind("", "", false, &[]), execute("", 0), sync()], b'G'),
        (&[data(&"7,seven\n".repeat(100_000)), done(), sync()], b'Z'),
        (&[query("COPY (SELECT a, b, count(*) FROM t GROUP BY 1, 2 ORDER BY 1) TO STDOUT (FORMAT csv, HEADER)")], b'Z'),
    ]);
}

#[test]
fn a_cancel_request_with_the_right_key_stops_a_statement() {
    let service = Service::start(WHATIF, 1).unwrap();
    prepare_endless(&mut service.connect(0).unwrap());
    let address = &service.addresses()[0];
    let mut raw = Raw::connect(address);
    let request = packet(&[&80877102u32.to_be_bytes(), &raw.key[..]].concat());
    std::thread::scope(|scope| {
        let replies = scope.spawn(|| raw.exchange(&[query(ENDLESS)], b'Z'));
        // A request that overtakes its statement has no effect.
        while !replies.is_finished() {
            TcpStream::connect(address).unwrap().write_all(&request).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
        assert!(replies.join().unwrap().ends_with(&["E 57014".to_owned(), "Z I".to_owned()]));
    });
}

#[test]
fn a_statement_over_the_limit_is_refused_and_the_connection_goes_on() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut connection = service.connect(0).unwrap();
    let long = |bytes| format!("SELECT length('{}')", "x".repeat(bytes));
    assert_eq!(connection.run(&long(5 << 20)).unwrap().unwrap_err().code, "53400");
    assert_eq!(connection.execute(&long(1 << 20)).unwrap().scalar(), Some("1048576"));
    let most = (2 << 20) - long(0).len();
    connection.execute(&long(most)).map_err(|_| "2 MiB are refused").unwrap();
    assert_eq!(connection.run(&long(most + 1)).unwrap().unwrap_err().code, "53400");
}

#[test]
fn idle_and_stalled_clients_hold_no_room_that_a_long_statement_needs() {
    let service = Service::start(WHATIF, 1).unwrap();
    let long = format!("SELECT length('{}')", "x".repeat(1_900_000));
    let mut stalled = Raw::connect(&service.addresses()[0]);
    stalled.send(&[query(&long)[..1000].to_vec()]);
    let mut clients = [(); 3].map(|()| Raw::connect(&service.addresses()[0]));
    for raw in &mut clients {
        assert_eq!(raw.exchange(&[parse("", &long, &[]), sync()], b'Z'), ["1 ", "Z I"]);
    }
    for raw in &mut clients {
        assert!(raw.exchange(&[bind("", "", false, &[]), execute("", 0), sync()], b'Z')[1].ends_with("1900000"));
    }
}

#[test]
fn connections_over_the_limit_are_told_so() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    service.restart_with_flags(0, &["--connections", "2"]).unwrap();
    let mut connections = vec![service.connect(0).unwrap(), service.connect(0).unwrap()];
    let refusal = Connection::open(&service.addresses()[0], &Login::default(), TIMEOUT).err().unwrap();
    assert!(refusal.to_string().contains("53300"), "{refusal}");
    connections.pop();
    service.connect(0).unwrap();
}

#[test]
fn parameters_are_bounded_once_they_are_decoded() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut client = Raw::connect(&service.addresses()[0]);
    let mut replies = |oids: &[u32], is_binary, values: &[Option<&[u8]>]| {
        client.exchange(&[parse("", "SELECT 1", oids), bind("", "", is_binary, values), sync()], b'Z')
    };
    let header = [1, 0, 1700, 1000, 1].map(i32::to_be_bytes).concat();
    let zeros_of_a_long_scale = [header, [0, 8, 0, 0, 0, 16383].map(u16::to_be_bytes).concat().repeat(1000)].concat();
    assert_eq!(replies(&[1231], true, &[Some(&zeros_of_a_long_scale)])[1], "E 53400");
    assert_eq!(replies(&[1700; 200], false, &[Some(&b"1e131000"[..]); 200])[1], "E 53400");
}

#[test]
fn an_array_that_is_taken_for_a_text_is_spelt_as_in_postgresql() {
    let run = |oid, is_binary, array: &[u8]| {
        let parsing = parse("", "SELECT $1::text", &[oid]);
        [parsing, bind("", "", is_binary, &[Some(array)]), execute("", 0), sync()]
    };
    assert_as_postgres(&[
        (&run(1007, true, &[1, 0, 23, 2, 1, 4, 1, 4, 2].map(i32::to_be_bytes).concat()), b'Z'),
        (&run(1007, false, br#"{"01", 2,NULL}"#), b'Z'),
        (&run(1009, false, br#"{"a","b c","","null"}"#), b'Z'),
        (&run(1000, false, b"{true,no}"), b'Z'),
    ]);
}

#[test]
fn neither_a_timeout_nor_a_cancel_ends_a_portal_between_its_fetches() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut client = Raw::connect(&service.addresses()[0]);
    client.exchange(&[query("SET statement_timeout = '5s'; BEGIN")], b'Z');
    let rows = parse("", "SELECT generate_series(1, 5)", &[]);
    client.exchange(&[rows, bind("p", "", false, &[]), execute("p", 1), sync()], b'Z');
    let pid = i32::from_be_bytes(client.key[..4].try_into().unwrap());
    service.connect(0).unwrap().execute(&format!("SELECT pg_cancel_backend({pid})")).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(5100));
    assert_eq!(client.exchange(&[execute("p", 0), sync()], b'Z')[4..], ["C SELECT 4\\x00", "Z T"]);
}

/// The description of each takes 120 KB.
pub fn wide_and_empty_results(connection: &mut Connection, count: usize) -> String {
    let columns: Vec<_> = (0..1500).map(|number| format!("{}{number} integer", "c".repeat(58))).collect();
    connection.execute(&format!("CREATE TABLE w ({})", columns.join(", "))).unwrap();
    "TABLE w;".repeat(count)
}

#[test]
fn results_without_rows_are_sent_before_their_message_ends() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut connection = service.connect(0).unwrap();
    prepare_endless(&mut connection);
    for (sql, tag) in
        [(wide_and_empty_results(&mut connection, 10), b'T'), ("COPY w TO STDOUT (HEADER);".repeat(10), b'H')]
    {
        let mut client = Raw::connect(&service.addresses()[0]);
        client.send(&[query(&(sql + ENDLESS))]);
        assert_eq!(client.read().unwrap().0, tag);
    }
}

#[test]
fn a_client_is_idle_though_a_flush_follows_its_sync() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut client = Raw::connect(&service.addresses()[0]);
    client.send(&[query("BEGIN; SET idle_in_transaction_session_timeout = '1s'"), sync(), message(b'H', b"")]);
    assert_eq!(client.exchange(&[], b'E').last().unwrap(), "E 25P03");
}
