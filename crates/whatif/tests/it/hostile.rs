//! No input crashes a node: neither statements, nor messages, nor data for `COPY`.
//!
//! Each test mutates good input at random. `WHATIF_FUZZ_SEED` and `WHATIF_FUZZ_CASES` choose other and more cases.

use std::io::{ErrorKind, Write};
use std::net::{Shutdown, TcpStream};

use bench::{Connection, Service};
use larkspur::{Capture, Generator, Workload};
use rand::prelude::*;

use crate::WHATIF;
use crate::raw::*;

const CASES_DEFAULT: u64 = 2000;

const WORDS: &str = "( ) , ; . * - / % :: $1 $0 $x ' \" '' /* -- E'\\u0000' é 0 -1 0.0 1e400 1e-400 2147483648 \
    9223372036854775808 99999999999999999999999999999999999999 NULL true 'infinity' '294276-12-31' '' date interval \
    numeric(38,38) numeric(1000) varchar(0) SELECT DISTINCT FROM WHERE GROUP BY HAVING ORDER LIMIT OFFSET UNION ALL \
    EXCEPT JOIN LEFT FULL CROSS LATERAL USING ON AS IN NOT EXISTS CASE WHEN END CAST BETWEEN LIKE OVER FILTER WITH \
    VALUES ARRAY [ ] sum avg count round substring calls plans revenue pg_class whatif.nodes ALLOW SET DEFAULT";

const STATEMENTS: &str = "
    SELECT family, avg(rate), count(DISTINCT name) FILTER (WHERE plan_id % 3 = 0) FROM plans GROUP BY 1 ORDER BY 2 LIMIT 3
    WITH p AS (SELECT * FROM plans WHERE name LIKE 'P%1') SELECT (SELECT max(rate) FROM p), EXISTS (SELECT 1 FROM p)
    SELECT plan_id FROM plans WHERE plan_id NOT IN (SELECT plan_id FROM customers) UNION ALL SELECT 1 EXCEPT SELECT 2
    SELECT date_trunc('month', joined + 1) + interval '1 day', to_char(joined, 'YYYY-MM'), extract(dow FROM joined) FROM customers
    SELECT round(1.5, 2) / 3, CAST('12' AS numeric(4,1)), substring('abc', 2, 1), power(2, 10), greatest(1, NULL)
    SELECT c.relname, pg_catalog.format_type(a.atttypid, a.atttypmod) FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid
    CREATE TABLE IF NOT EXISTS scratch (a numeric(10,2) NOT NULL DEFAULT 1, b varchar(3), c timestamp) DISTRIBUTED BY (a)
    INSERT INTO scratch (a, b) VALUES (1.005, 'abc'), (2, NULL)
    COPY (SELECT * FROM plans) TO STDOUT (FORMAT csv, HEADER true, DELIMITER ';')
    EXPLAIN WHAT IF (SET $min_seconds = 2) SELECT region FROM revenue
    CREATE OR REPLACE SCENARIO cut AS (UPDATE plans SET rate = rate * 0.9; SET $min_seconds = 2); DESCRIBE CAPTURE rated
    WHAT IF (SCENARIO cut; DELETE FROM customers) COMPARE STEPWISE BY (region, month) SELECT * FROM revenue
    WHAT IF (UPDATE plans SET rate = $x WHERE family = $f) SWEEP $x FROM 0 TO 0.2 STEP 0.1, $f IN ('iot', 'x') TABLE rated
    WHAT IF (SET $min_seconds = $x) SEEK $x FROM 1 TO 9 SO THAT (SELECT sum(calls) FROM revenue) = 100
    SHOW POLYNOMIAL revenue WHERE region = 'Capital' LIMIT 3
    BEGIN; SAVEPOINT a; SET LOCAL application_name = 'x'; ROLLBACK TO a; SHOW ALL; COMMIT
    CREATE USER ada PASSWORD 'SCRAM-SHA-256$4096:AA==$AA==:AA==' ANALYST";

/// Runs the cases, each of which gives its input, and checks after each that the node still answers.
fn fuzz(service: &Service, mut case: impl FnMut(&mut StdRng) -> Result<(), String>) {
    let variable = |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let first = variable("WHATIF_FUZZ_SEED", 0);
    let mut witness = service.connect(0).unwrap();
    for seed in first..first + variable("WHATIF_FUZZ_CASES", CASES_DEFAULT) {
        let outcome = case(&mut StdRng::seed_from_u64(seed));
        if let Err(failure) = outcome.and_then(|()| witness.execute("SHOW timezone").map_err(|error| error.to_string()))
        {
            panic!("seed {seed}: {failure}\n{}", service.log_tail());
        }
    }
}

fn mutate<T: Clone>(items: &mut Vec<T>, pool: &[T], rng: &mut StdRng) {
    for _ in 0..rng.random_range(1..=3) {
        let start = rng.random_range(0..=items.len());
        let end = items.len().min(start + rng.random_range(0..=2));
        let replacement = match rng.random_range(0..40) {
            0 => vec![&items[start..end]; rng.random_range(2..3000)].concat(),
            1..10 => vec![],
            10..20 => items.choose(rng).cloned().into_iter().collect(),
            _ => pool.choose(rng).cloned().into_iter().collect(),
        };
        items.splice(start..end, replacement);
    }
}

/// An error is a fine answer, unless it says that we are at fault.
fn judge(input: &str, outcome: anyhow::Result<bench::Outcome>) -> Result<(), String> {
    match outcome {
        Ok(Err(failure)) if failure.code == "XX000" => Err(format!("{failure} for {input:.3000}")),
        Err(error) => Err(format!("{error} for {input:.3000}")),
        Ok(_) => Ok(()),
    }
}

pub fn load_larkspur(connection: &mut Connection, workload: &Workload, generator: &Generator) {
    for table in &workload.tables {
        connection.execute(&format!("{}; {}", table.create(generator), generator.copy(table.name))).unwrap();
    }
    for capture in &workload.captures {
        connection.execute(&capture.create(&capture.name)).unwrap();
    }
}

#[test]
fn statements() {
    let (service, workload, generator) =
        (Service::start(WHATIF, 1).unwrap(), Workload::larkspur(), Generator::new(200, 1));
    let mut connection = service.connect(0).unwrap();
    load_larkspur(&mut connection, &workload, &generator);
    let mut corpus: Vec<_> = STATEMENTS.trim().lines().map(str::to_owned).collect();
    for capture in &workload.captures {
        corpus.push(capture.create("remade").replacen("CREATE", "CREATE OR REPLACE", 1));
        corpus.extend(capture.questions.iter().map(|question| question.ask(&capture.name)));
        let drawn = capture.scenarios.iter().map(|scenario| scenario.draw(&generator, &mut StdRng::seed_from_u64(0)));
        corpus.extend(drawn.map(|statements| Capture::what_if(&capture.name, &statements)));
    }
    let pool: Vec<_> = WORDS.split(' ').collect();
    fuzz(&service, |rng| {
        let spaced = corpus.choose(rng).unwrap().replace('(', " ( ").replace(')', " ) ").replace(',', " , ");
        let mut words = spaced.split_whitespace().collect();
        mutate(&mut words, &pool, rng);
        let sql = words.join(" ");
        judge("the reset", connection.run("ROLLBACK; SET statement_timeout = '5s'"))?;
        judge(&sql, connection.run(&sql))
    });
}

#[test]
fn messages() {
    let service = Service::start(WHATIF, 1).unwrap();
    service.connect(0).unwrap().execute("CREATE TABLE t (a integer, b text)").unwrap();
    let oids = [16, 20, 21, 23, 25, 700, 701, 1082, 1114, 1184, 1186, 1700, 0, 17];
    let bytes = [0, 1, 4, 0x7f, 0x80, 0xff, b'S', b'P', b'd', b'\n'];
    fuzz(&service, |rng| {
        let length = *[0, 1, 2, 4, 8, 8, 10, 12, 16].choose(rng).unwrap();
        let value: Vec<u8> = (0..length).map(|_| *bytes.choose(rng).unwrap()).collect();
        let mut messages = vec![
            parse("s", "SELECT $1, $1::text", &[*oids.choose(rng).unwrap()]),
            describe('S', "s"),
            bind("p", "s", rng.random(), &[Some(&value)]),
            describe('P', "p"),
            execute("p", rng.random_range(-1..3)),
            close('P', "p"),
            sync(),
            query("COPY t FROM STDIN; SELECT 1"),
            message(b'd', b"1\tone\n"),
            message(b'f', b"no\0"),
        ];
        let pool =
            [&messages[..], &[message(b'p', b"SCRAM-SHA-256\0\0\0\0\x0an,,n=,r=ab"), message(b'c', b"")]].concat();
        mutate(&mut messages, &pool, rng);
        let user = if rng.random_ratio(1, 10) { "stranger" } else { "whatif" };
        let mut input = [startup(user, "whatif"), messages.concat()].concat();
        if rng.random() {
            mutate(&mut input, &bytes, rng);
        }
        converse(&service.addresses()[0], &input).map_err(|error| format!("{error} for {:.3000}", input.escape_ascii()))
    });
}

/// Sends it all, and reads until the node has had its say.
fn converse(address: &str, input: &[u8]) -> std::io::Result<()> {
    let stream = TcpStream::connect(address)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    std::thread::scope(|scope| {
        // The node may hang up at any point.
        scope.spawn(|| (&stream).write_all(input).and_then(|()| stream.shutdown(Shutdown::Write)).ok());
        match std::io::copy(&mut &stream, &mut std::io::sink()) {
            Err(error) if error.kind() != ErrorKind::ConnectionReset => Err(error),
            _ => Ok(()),
        }
    })
}

#[test]
fn copy_data() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut connection = service.connect(0).unwrap();
    let columns = "a smallint, b numeric(38,6), c varchar(9), d date, e timestamp, f boolean, g double precision";
    connection.execute(&format!("CREATE TABLE t ({columns}) DISTRIBUTED BY (b)")).unwrap();
    let good = "1,-12.5,\"a \"\"b\"\",\n\",2026-02-28,2026-01-01 10:00:00.5,t,1e3\n,,,,,,\n7,1e9,é,0001-01-01 BC,epoch,no,NaN\n";
    let pool = b"\0\xff\xc3\"\\,.\t\r\n-+ e9:N";
    let mut raw = Raw::connect(&service.addresses()[0]);
    fuzz(&service, |rng| {
        let (format, delimiter) = *[("csv", ","), ("text", "\t")].choose(rng).unwrap();
        let good = if format == "csv" {
            good.to_owned()
        } else {
            good.replace("\"a \"\"b\"\",\n\"", "a\\tb\\101").replace(",,,,,,\n", "")
        };
        let mut data = good.replace(',', delimiter).into_bytes();
        mutate(&mut data, pool, rng);
        let mut messages =
            vec![query(&format!("COPY t FROM STDIN (FORMAT {format}, HEADER {})", rng.random_ratio(1, 5)))];
        messages.extend(data.chunks(rng.random_range(1..200)).map(|piece| message(b'd', piece)));
        messages.push(message(b'c', b""));
        let is_our_fault = raw.exchange(&messages, b'Z').contains(&"E XX000".to_owned());
        if is_our_fault { Err(format!("an internal error for {}", data.escape_ascii())) } else { Ok(()) }
    });
    connection.execute("SELECT * FROM t").unwrap();
}
