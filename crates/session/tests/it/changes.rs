//! Statements that change tables, held against PostgreSQL.

use oracle::Oracle;
use oracle::postgres::SimpleQueryMessage;

use crate::node::Node;

/// Runs each line of the script on both, and compares the errors, the rows and the counts of rows. PostgreSQL is not told
/// what follows a `--`.
pub async fn agrees_with_postgresql(script: &str) {
    agrees_but_for_the_order_of(&[], script).await
}

/// The same, where a statement may have several of these errors, of which PostgreSQL gives that of the earliest row.
pub async fn agrees_but_for_the_order_of(errors: &[&str], script: &str) {
    let lines: Vec<_> = script.lines().map(str::trim).filter(|line| !line.is_empty()).map(str::to_owned).collect();
    let theirs = {
        let lines = lines.clone();
        tokio::task::spawn_blocking(move || {
            let oracle = Oracle::start().unwrap();
            let mut postgres = oracle.client().unwrap();
            let outcome = |line: &String| {
                postgres.simple_query(line).map(shown).map_err(|error| error.code().unwrap().code().to_owned())
            };
            lines.iter().map(outcome).collect::<Vec<_>>()
        })
    };
    let node = Node::start().await;
    let mut client = node.client();
    let mut differences = vec![];
    for (line, theirs) in lines.iter().zip(theirs.await.unwrap()) {
        let ours = client.try_run(&line.replace("--", "")).await;
        let agrees = match (&ours, &theirs) {
            (Ok(ours), Ok((Some(rows), _))) => ours == rows,
            (Ok(tag), Ok((None, count))) => {
                tag.rsplit(' ').next().and_then(|last| last.parse().ok()).unwrap_or(0) == *count
            }
            (Err(ours), Err(code)) => {
                ours.code.as_str() == code || [ours.code.as_str(), code].iter().all(|it| errors.contains(it))
            }
            _ => false,
        };
        differences.extend((!agrees).then(|| format!("{line}\n  ours:   {ours:?}\n  theirs: {theirs:?}")));
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

/// The last statement's rows, if it has any columns, and its count.
fn shown(messages: Vec<SimpleQueryMessage>) -> (Option<String>, u64) {
    let mut lines = None;
    let mut last = (None, 0);
    for message in messages {
        match message {
            SimpleQueryMessage::Row(row) => {
                let values: Vec<_> = (0..row.len()).map(|column| row.get(column).unwrap_or("NULL")).collect();
                lines.get_or_insert_with(Vec::new).push(values.join("|"));
            }
            SimpleQueryMessage::CommandComplete(count) => last = (lines.take().map(|lines| lines.join("\n")), count),
            _ => lines = Some(vec![]),
        }
    }
    last
}

#[tokio::test]
async fn rows_change_as_in_postgresql() {
    agrees_with_postgresql(
        "CREATE TABLE calls (id int, customer int, price numeric(5,2) NOT NULL DEFAULT 1) --DISTRIBUTED BY (customer)
        CREATE TABLE customers (customer int, region varchar(5)) --DISTRIBUTED BY (customer)
        CREATE TABLE sheet (region text, factor numeric) --DISTRIBUTED REPLICATED
        INSERT INTO customers SELECT n, CASE WHEN n % 3 = 0 THEN 'north' WHEN n % 3 = 1 THEN 'south' END FROM generate_series(1, 30) n
        INSERT INTO calls SELECT n, n % 31, n / 7.0 FROM generate_series(1, 3000) n
        INSERT INTO calls (id) SELECT max(id) + 1 FROM calls
        INSERT INTO calls SELECT * FROM calls WHERE id < 5
        INSERT INTO sheet VALUES ('north', 1.5), ('south', (SELECT count(*) FROM customers) / 100.0)
        UPDATE calls SET price = price / 3 WHERE id % 5 = 0
        UPDATE calls SET customer = customer + 1, id = -id WHERE customer < 10
        UPDATE calls SET price = price * 100
        UPDATE calls SET price = NULL WHERE id = 20
        UPDATE calls SET price = NULL WHERE id = 99999
        UPDATE calls SET price = DEFAULT WHERE customer = 12
        UPDATE customers SET region = 'far too long' WHERE customer = 1
        UPDATE calls c SET price = price * factor FROM customers JOIN sheet USING (region) WHERE c.customer = customers.customer
        UPDATE sheet SET factor = (SELECT sum(price) FROM calls JOIN customers USING (customer) WHERE region = sheet.region)
        DELETE FROM calls WHERE 10 / (id - 20) > 0
        DELETE FROM calls WHERE price > (SELECT avg(price) * 2 FROM calls)
        DELETE FROM calls USING customers c WHERE c.customer = calls.customer AND region IS NULL
        DELETE FROM customers c WHERE NOT EXISTS (SELECT FROM calls WHERE calls.customer = c.customer)
        SELECT region, count(*), sum(id), sum(price) FROM calls LEFT JOIN customers USING (customer) GROUP BY 1 ORDER BY 1
        SELECT * FROM sheet ORDER BY 1
        BEGIN; UPDATE calls SET id = 0; INSERT INTO calls VALUES (1, 1, 1); DELETE FROM calls WHERE id = 0
        SELECT * FROM calls
        ROLLBACK; DELETE FROM calls
        SELECT count(*) FROM calls
        CREATE TABLE copy (who) AS SELECT customer, region, customer / 7.0 AS share, customer * 1.5 AS more FROM customers
        INSERT INTO copy VALUES (0, 'x', 1, 0.12345)
        SELECT who, region, share, more FROM copy ORDER BY 1
        CREATE TABLE exact AS SELECT price, who::numeric(4,1), region FROM copy LEFT JOIN calls ON false JOIN customers USING (region)
        INSERT INTO exact VALUES (1.239, 1.25)
        INSERT INTO exact (region) SELECT region || 'ern' FROM customers
        SELECT sum(price), sum(who) FROM exact
        CREATE TABLE roomy AS SELECT id::numeric, p, 1.5::numeric(4,1) AS c FROM (SELECT id, price::numeric AS p FROM calls) c
        INSERT INTO roomy VALUES (1.234, 1.234, 1.234); SELECT * FROM roomy
        CREATE TABLE copy AS SELECT 1
        CREATE TABLE IF NOT EXISTS copy AS SELECT 1
        CREATE TABLE twice AS SELECT 1 AS a, 2 AS a
        CREATE TABLE failing AS SELECT 1 / (who - who) FROM copy
        SELECT * FROM failing
        CREATE TABLE bare AS SELECT * FROM copy WITH NO DATA
        SELECT count(who) FROM bare",
    )
    .await;
}

#[tokio::test]
async fn tables_are_altered_as_in_postgresql() {
    agrees_with_postgresql(
        "CREATE TABLE t (a int, k int, day date) --DISTRIBUTED BY (k) PARTITION BY day
        INSERT INTO t SELECT n, n % 7, DATE '2026-01-01' + n % 3 FROM generate_series(1, 20) n
        ALTER TABLE t ADD COLUMN b numeric(4,1) DEFAULT 2.55, ADD c text
        ALTER TABLE t ADD d int NOT NULL
        ALTER TABLE t ADD b int
        ALTER TABLE t ADD IF NOT EXISTS b int, ALTER b SET DEFAULT 7
        INSERT INTO t (a, c) VALUES (21, 'new')
        SELECT count(*) FROM t WHERE b = 2.6 AND c IS NULL
        UPDATE t SET c = 'old' WHERE a < 3
        ALTER TABLE t ALTER c SET NOT NULL
        ALTER TABLE t ALTER b SET NOT NULL, ALTER b DROP DEFAULT
        INSERT INTO t (a) VALUES (22)
        ALTER TABLE t RENAME c TO note
        ALTER TABLE t ALTER k TYPE numeric(3,1) USING k / 2.0
        ALTER TABLE t ALTER note TYPE varchar(2)
        ALTER TABLE t ALTER note TYPE int
        ALTER TABLE t ADD n int; UPDATE t SET n = a; ALTER TABLE t ALTER n TYPE date USING day + n
        SELECT max(n) FROM t; ALTER TABLE t DROP n
        SELECT * FROM t ORDER BY 1
        ALTER TABLE t DROP a, DROP IF EXISTS none
        INSERT INTO t VALUES (1.5, '2026-02-01', 1, 'last')
        SELECT * FROM t WHERE k = 1.5 ORDER BY 2
        ALTER TABLE t DROP k
        BEGIN; ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT day FROM old; INSERT INTO old VALUES (NULL, 1); COMMIT
        ALTER TABLE t RENAME TO old
        ALTER TABLE IF EXISTS none RENAME TO other
        SELECT (SELECT count(*) FROM t), count(*), sum(b) FROM old",
    )
    .await;
}

#[tokio::test]
async fn the_parts_of_one_alteration_go_in_postgresqls_order() {
    agrees_with_postgresql(
        "CREATE TABLE t (id int, price int, total int, note text NOT NULL) --DISTRIBUTED BY (total)
        INSERT INTO t VALUES (1, 1000, 3, 'a'), (2, NULL, 4, '')
        ALTER TABLE t ALTER price TYPE numeric(10,2) USING price / 100.0, ALTER total TYPE bigint USING total * price
        SELECT * FROM t ORDER BY 1
        ALTER TABLE t ALTER price SET NOT NULL, ALTER price TYPE numeric(10,3) USING coalesce(price, id)
        ALTER TABLE t ALTER note TYPE text USING nullif(note, ''), ALTER note DROP NOT NULL
        ALTER TABLE t ALTER total SET DEFAULT 1.55, ALTER total TYPE numeric(8,2)
        ALTER TABLE t ALTER price SET DEFAULT 5, ALTER price DROP DEFAULT
        INSERT INTO t (id) VALUES (3)
        ALTER TABLE t ADD more int DEFAULT 7, ALTER id TYPE bigint USING more
        ALTER TABLE t ALTER id TYPE bigint, ALTER id TYPE text
        ALTER TABLE t ALTER id TYPE int USING id + 1, ALTER id TYPE bigint USING id * 10
        ALTER TABLE t ADD IF NOT EXISTS note text PRIMARY KEY
        SELECT * FROM t ORDER BY 1
        ALTER TABLE t ADD price int DEFAULT 9, DROP price, ALTER note TYPE text USING price::text
        SELECT * FROM t ORDER BY 1
        CREATE VIEW v AS SELECT id FROM t; ALTER TABLE t ADD later int; ALTER TABLE t ALTER later TYPE text
        SELECT * FROM v ORDER BY 1
        ALTER TABLE t DROP later
        CREATE TABLE d (id int, a numeric(5,2) DEFAULT 1.555, b int DEFAULT 1.5, c numeric(5,2) DEFAULT 2.5)
        ALTER TABLE d ALTER a TYPE numeric(6,3), ALTER b TYPE numeric, ALTER c TYPE text
        INSERT INTO d (id) VALUES (1); SELECT * FROM d
        SELECT * FROM v ORDER BY 1",
    )
    .await;
}

#[tokio::test]
async fn files_whose_hashes_begin_alike_are_told_apart() {
    // As Parquet is written today, the hashes of these two days' files share their first 32 bits.
    agrees_with_postgresql(
        "CREATE TABLE t (day int, amount int) --DISTRIBUTED REPLICATED PARTITION BY day
        INSERT INTO t VALUES (270275, 10), (270275, 20), (321854, 10), (321854, 20), (321854, 30), (321854, 40), (321854, 50), (321854, 60)
        SELECT sum(amount) FROM t WHERE day = 270275
        SELECT sum(amount) FROM t WHERE day = 321854",
    )
    .await;
}

#[tokio::test]
async fn only_the_files_that_change_are_rewritten() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t (n int, month int) DISTRIBUTED BY (n) PARTITION BY month").await;
    client.run("INSERT INTO t SELECT n, n % 12 FROM generate_series(1, 12000) n").await;
    client.run("INSERT INTO t SELECT n, 12 FROM generate_series(20001, 44000) n").await;
    let segments = async || node.engine.cluster().lookup("t").await.unwrap().unwrap().segments().to_vec();
    for (change, files_gone, files_new) in [
        ("DELETE FROM t WHERE month = 0", 8, 0),
        ("DELETE FROM t WHERE n = 77", 0, 0),
        ("DELETE FROM t WHERE n > 32000", 8, 8),
    ] {
        let before = segments().await;
        client.run(change).await;
        let after = segments().await;
        let missing = |from: &[_], all: &[_]| all.iter().filter(|segment| !from.contains(*segment)).count();
        assert_eq!((missing(&after, &before), missing(&before, &after)), (files_gone, files_new), "{change}");
    }
}

#[tokio::test]
async fn no_update_is_lost_and_none_conflicts_with_an_append() {
    let node = Node::start().await;
    node.client().run("CREATE TABLE t (id int, n int); INSERT INTO t VALUES (0, 0)").await;
    let client = async |id: usize| {
        let change = format!("UPDATE t SET n = n + 1 WHERE id = 0; INSERT INTO t VALUES ({id}, 100);");
        node.client().run(&change.repeat(5)).await
    };
    futures::future::join_all((1..=4).map(client)).await;
    assert_eq!(node.client().run("SELECT count(*), sum(n) FROM t").await, "21|2020");
}

#[tokio::test]
async fn answers_can_be_stored() {
    let node = Node::start().await;
    let mut client = node.client();
    client.numbers("t", "BY (n)", 10, |_| 1).await;
    client.run("CREATE CAPTURE c AS SELECT sum(k) FROM t ALLOW (UPDATE t SET k)").await;
    client.run("CREATE TABLE kept AS WHAT IF (UPDATE t SET k = 2) SELECT * FROM c").await;
    client.run("INSERT INTO kept SELECT * FROM what_if('c', 'UPDATE t SET k = 3')").await;
    client.run("UPDATE kept SET sum = kept.sum - c.sum FROM c").await;
    assert_eq!(client.run("SELECT * FROM kept ORDER BY 1").await, "10\n20");
}

#[tokio::test]
async fn a_foreign_key_compares_as_its_parent_does_and_restricts_another_spelling() {
    let strings = ["text", "varchar(3)", "char(3)", "char(5)", "bpchar"];
    let mut cases = Vec::from_iter(strings.iter().flat_map(|parent| strings.map(|child| (*parent, child, "a", "a "))));
    for (ty, one, other) in [
        ("numeric", "1.0", "1.00"),
        ("float8", "0", "-0"),
        ("jsonb", "[1]", "[1.0]"),
        ("numeric[]", "{1}", "{1.0}"),
        ("numrange", "[1,2)", "[1.0,2)"),
    ] {
        cases.push((ty, ty, one, other));
    }
    let mut script = String::new();
    for (parent, child, one, other) in cases {
        for (one, other) in [(one, other), (other, one)] {
            script += &format!(
                "CREATE TABLE p (k {parent} PRIMARY KEY)
                CREATE TABLE c (k {child} REFERENCES p ON UPDATE RESTRICT)
                INSERT INTO p VALUES ('{one}')
                INSERT INTO c VALUES ('{other}')
                INSERT INTO c VALUES ('{one}')
                UPDATE p SET k = '{one}'
                UPDATE p SET k = '{other}'
                DELETE FROM p
                DROP TABLE c, p\n"
            );
        }
    }
    agrees_with_postgresql(&script).await;
}
