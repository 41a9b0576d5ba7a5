//! What a table keeps of its checks, defaults and limits, held against PostgreSQL.

use rand::prelude::*;

use crate::changes::agrees_with_postgresql;
use crate::node::Node;

#[tokio::test]
async fn a_check_keeps_its_literals_types_when_its_column_gets_another() {
    agrees_with_postgresql(
        r#"CREATE TABLE t (n integer CHECK (n > '10'), c char(3) CHECK (c IN ('a  ', 'b  ')), noon date CHECK (noon > '2026-01-01 12:00'), day date CHECK (day > '2026-01-01'), v varchar(3) CHECK (v <> 'x'), m integer CHECK (m > 0 OR v = 'a'), "o""dd" varchar(5) CHECK ("o""dd" > '10' AND "o""dd" <> '9\''x'), w varchar(3) CHECK (w = c))
        ALTER TABLE t ALTER n TYPE text
        ALTER TABLE t ALTER n TYPE bigint, ALTER c TYPE char(5), ALTER day TYPE timestamp, ALTER v TYPE text, ALTER m TYPE numeric, ALTER w TYPE varchar(4)
        INSERT INTO t (c, w) VALUES ('a', 'a ')
        DELETE FROM t
        ALTER TABLE t ALTER noon TYPE timestamp, ALTER "o""dd" TYPE integer USING 0
        ALTER TABLE t ALTER c TYPE text
        INSERT INTO t (n) VALUES (9)
        INSERT INTO t (c, day, noon, "o""dd") VALUES ('a', '2026-01-01 06:00', '2026-01-01 06:00', 9)
        INSERT INTO t (c) VALUES ('a  ')
        INSERT INTO t (v) VALUES ('x')
        INSERT INTO t ("o""dd") VALUES (1)"#,
    )
    .await;
}

#[tokio::test]
async fn random_checks_keep_their_casts_through_changes_of_type() {
    let mut random = StdRng::seed_from_u64(std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap()));
    let mut pick = |among: &'static str| *among.split('|').collect::<Vec<_>>().choose(&mut random).unwrap();
    let mut script = String::new();
    for _ in 0..40 {
        let value = pick(
            "round(n) / 2|n / 2|n / 2.0|(n + '1') / 2|coalesce(n, 0) / 2|CASE WHEN n > 0 THEN n ELSE 0.0 END / 2|- -n / 2|-n / -2|floor(n) / 2|greatest(n, 1) / 2",
        );
        let test = pick("<> 1|= 1|IN (1, 2)|NOT BETWEEN 1 AND 1.25|> 1");
        script += &format!(
            "CREATE TABLE t (n {} CHECK ({value} {test}))\n",
            pick("integer|bigint|numeric|numeric(4,1)|float8")
        );
        for _ in 0..2 {
            script += &format!("TRUNCATE t\nALTER TABLE t ALTER n TYPE {}\n", pick("integer|numeric|float8"));
            script += "INSERT INTO t VALUES (2.5)\nINSERT INTO t VALUES (3)\n";
        }
        script += "DROP TABLE t\n";
    }
    agrees_with_postgresql(&script).await;
}

#[tokio::test]
async fn a_default_keeps_its_literals_and_is_computed_in_the_writers_zone() {
    let defaults = [
        "timestamptz DEFAULT '2026-02-01'",
        "timestamptz DEFAULT timestamptz '2026-02-01'",
        "timestamptz DEFAULT DATE '2026-02-01'",
        "timestamptz DEFAULT '2026-02-01'::date::timestamptz",
        "timestamptz DEFAULT timestamp '2026-02-01' + interval '1 hour'",
        "timestamptz DEFAULT timestamptz '2026-02-01' + interval '3 months'",
        "date DEFAULT timestamptz '2026-02-01'",
        "date DEFAULT date_trunc('month', timestamptz '2026-02-01')::date",
        "integer DEFAULT extract(hour FROM timestamptz '2026-02-01')",
        "timestamptz[] DEFAULT ARRAY[DATE '2026-02-01']",
        "timestamp DEFAULT '2026-02-01'",
    ];
    let columns = Vec::from_iter(defaults.iter().zip(0..).map(|(default, place)| format!("c{place} {default}")));
    let script = format!(
        "SET TIME ZONE 'Europe/Paris'
        CREATE TABLE t (id integer, {})
        ALTER TABLE t ALTER c10 TYPE timestamptz, ALTER c2 TYPE timestamp, ADD later timestamptz
        ALTER TABLE t ALTER later SET DEFAULT DATE '2026-02-01'
        CREATE TABLE u (LIKE t INCLUDING DEFAULTS)
        INSERT INTO t (id) VALUES (1), (2)
        SET TIME ZONE 'America/Lima'
        INSERT INTO t (id) VALUES (3)
        INSERT INTO u (id) SELECT 4
        UPDATE t SET c3 = DEFAULT, c8 = DEFAULT WHERE id = 2
        SET TIME ZONE 'UTC'
        INSERT INTO u (id) VALUES (5)
        SELECT * FROM t UNION ALL SELECT * FROM u ORDER BY id",
        columns.join(", ")
    );
    agrees_with_postgresql(&script).await;
}

#[tokio::test]
async fn a_copy_gets_the_defaults_of_its_own_zone() {
    let node = Node::start().await;
    let mut client = node.client();
    client
        .run("CREATE TABLE t (id integer, since timestamptz DEFAULT DATE '2026-02-01'); SET TIME ZONE 'America/Lima'")
        .await;
    assert_eq!(client.copy("COPY t (id) FROM STDIN", "1\n").await, Ok(1));
    assert_eq!(client.run("SELECT since::text FROM t").await, "2026-02-01 00:00:00-05");
}

#[tokio::test]
async fn a_new_table_has_the_limits_that_its_columns_declare() {
    let mut script = "CREATE TABLE p (price numeric(6,2), v varchar(3), a numeric(6,2)[], va varchar(3)[])
        CREATE FUNCTION prices() RETURNS SETOF numeric LANGUAGE sql AS 'SELECT price FROM p'
        CREATE FUNCTION pairs() RETURNS TABLE (price numeric, v varchar) LANGUAGE sql AS 'SELECT price, v FROM p'
        CREATE VIEW listed AS SELECT * FROM pairs()\n"
        .to_owned();
    let (scalars, arrays) = (["0.004", "'long'"], ["'{0.004}'", "'{long}'"]);
    for (query, [number, text]) in [
        ("SELECT price, v FROM p", scalars),
        ("SELECT * FROM pairs()", scalars),
        ("TABLE listed", scalars),
        ("SELECT prices, v FROM p, prices()", scalars),
        ("SELECT a[1], va[1] FROM p", scalars),
        ("SELECT * FROM jsonb_to_recordset('[]') r (x numeric(6,2), y varchar(3))", scalars),
        ("SELECT a, va FROM p", arrays),
        ("SELECT a[1:1], va[1:1] FROM p", arrays),
        ("SELECT ARRAY[price] AS x, ARRAY[v] AS y FROM p", arrays),
    ] {
        script += &format!(
            "CREATE TABLE s (n, t) AS {query}\nINSERT INTO s (n) VALUES ({number}) RETURNING n\nINSERT INTO s (t) VALUES ({text})\nDROP TABLE s\n"
        );
    }
    agrees_with_postgresql(&script).await;
}

#[tokio::test]
async fn a_key_needs_a_type_with_equality() {
    agrees_with_postgresql(
        "CREATE TABLE t (doc json PRIMARY KEY)
        CREATE TABLE t (id integer, docs json[], doc json, parsed jsonb UNIQUE)
        CREATE UNIQUE INDEX ON t (id, doc)
        ALTER TABLE t ALTER parsed TYPE json",
    )
    .await;
}

#[tokio::test]
async fn a_retyped_check_has_just_the_casts_that_postgresqls_has() {
    let cases = [
        ("v varchar(5), c char(3), CHECK (v = ANY (ARRAY[c]))", "v TYPE varchar(9)", "'a ', 'a'"),
        ("v varchar(5), c char(3), CHECK ((v, 1) <> (c, 1))", "v TYPE varchar(9)", "'a ', 'a'"),
        ("v varchar(5) CHECK (to_jsonb(v) <> '1')", "v TYPE integer USING 1", "1"),
        ("v varchar(5) CHECK (length(v) < 2)", "v TYPE integer USING 1", "10"),
        (
            "v varchar, w varchar, CHECK (greatest(v, w)::int < 10)",
            "v TYPE int USING 1, ALTER w TYPE int USING 1",
            "9, 10",
        ),
        ("rate real CHECK (rate IN (0.1, 0.2))", "rate TYPE real", "0.1"),
        ("rate real CHECK (rate IN (0.1, 0.2))", "rate TYPE float8", "0.1::real"),
        ("n integer, m bigint, CHECK (coalesce(n, m) / 2 <> 1)", "n TYPE numeric", "3, 1"),
    ];
    let lines = |(columns, change, row)| {
        format!(
            "CREATE TABLE t ({columns})\nALTER TABLE t ALTER {change}\nINSERT INTO t VALUES ({row})\nDROP TABLE t\n"
        )
    };
    agrees_with_postgresql(&cases.map(lines).concat()).await;
}

#[tokio::test]
async fn a_default_is_computed_for_the_rows_that_take_it() {
    agrees_with_postgresql(
        "SET TIME ZONE 'UTC'
        CREATE TABLE t (n integer DEFAULT 24 / extract(hour FROM timestamptz '2026-01-01 05:00+00'), days date[] DEFAULT '{2026-01-01}')
        ALTER TABLE t ALTER days TYPE timestamptz[]
        SET TIME ZONE 'America/Lima'
        INSERT INTO t VALUES (1) RETURNING days::text
        INSERT INTO t SELECT 1
        INSERT INTO t DEFAULT VALUES",
    )
    .await;
}
