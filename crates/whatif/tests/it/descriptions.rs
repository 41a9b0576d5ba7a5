//! Random queries are described, listed, and answered for bound parameters as in PostgreSQL, or are refused by name.
//!
//! As the manual says, a description has `text` for a `varchar`. A query that PostgreSQL finds ambiguous is not judged.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

use bench::{Connection, Service};
use itertools::Itertools;
use oracle::Oracle;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::raw::*;
use crate::{WHATIF, pick};

const TABLE: &str = "
    CREATE TABLE t (i2 smallint, i4 integer, i8 bigint, n numeric, n62 numeric(6,2), n83 numeric(8,3), n50 numeric(5), f4 real,
        f8 float8, tx text, vc varchar, v3 varchar(3), v9 varchar(9), dt date, ts timestamp, tz timestamptz, tm time, bo boolean, uu uuid);
    INSERT INTO t VALUES (2, 3, 5, 1.5, 2.25, 7.125, 4, 0.1, 0.7, 'ab', 'abc', 'b', 'cab', '2024-01-31', '2024-03-01 08:30',
        '2024-03-02 09:00+00', '10:00', true, '00000000-0000-0000-0000-000000000001')";
const UNSUPPORTED: &str = "0A000";

struct Draw {
    choices: BTreeMap<&'static str, Vec<&'static str>>,
    rng: StdRng,
    parameters: usize,
}

impl Draw {
    fn symbol(&mut self, symbol: &str, depth: usize) -> String {
        if symbol == "$" {
            self.parameters += 1;
            return format!("${}", self.parameters);
        }
        let is_value = symbol.len() == 1;
        let symbol = if is_value && depth == 0 { symbol.to_uppercase() } else { symbol.to_owned() };
        let (template, depth) = (pick(&mut self.rng, &self.choices[&*symbol]), depth.saturating_sub(is_value.into()));
        let pieces = bench::sql::Expr::pieces(template);
        pieces
            .map(|(text, hole)| text.to_owned() + &hole.map(|it| self.symbol(it, depth)).unwrap_or_default())
            .collect()
    }
}

fn random_query(seed: u64) -> String {
    let mut draw = Draw { choices: BTreeMap::new(), rng: StdRng::seed_from_u64(seed), parameters: 0 };
    let lines = include_str!("../descriptions.grammar").lines().filter(|line| !line.starts_with('#'));
    for (symbol, choices) in lines.filter_map(|line| line.split_once(": ")) {
        draw.choices.entry(symbol).or_default().extend(choices.split(" | "));
    }
    let depth = pick(&mut draw.rng, &[1, 1, 2]);
    draw.symbol("query", depth)
}

#[derive(Debug, Default, PartialEq)]
struct Description {
    parameters: Vec<u32>,
    /// Each one's name, type and modifier.
    columns: Vec<(String, u32, i32)>,
}

fn without_varchar(oid: u32) -> u32 {
    match oid {
        1043 => 25,
        1015 => 1009,
        other => other,
    }
}

/// Prepares the unnamed statement. An error is given by its code.
fn prepare(server: &mut Raw<impl Read + Write>, sql: &str) -> Result<Description, String> {
    let number = |bytes: &[u8]| u32::from_be_bytes(bytes[..4].try_into().unwrap());
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes.split(|byte| *byte == 0).next().unwrap()).into_owned();
    let (mut description, mut code) = (Description::default(), None);
    server.send(&[parse("", sql, &[]), describe('S', ""), sync()]);
    loop {
        match server.read().unwrap() {
            (b't', body) => description.parameters = body[2..].chunks(4).map(number).map(without_varchar).collect(),
            (b'T', body) => {
                let mut rest = &body[2..];
                while !rest.is_empty() {
                    let name = text(rest);
                    let (numbers, after) = rest[name.len() + 1..].split_at(18);
                    rest = after;
                    let (oid, modifier) = (number(&numbers[6..]), number(&numbers[12..]) as i32);
                    let shown = without_varchar(oid);
                    description.columns.push((name, shown, if shown == oid { modifier } else { -1 }));
                }
            }
            (b'E', body) => code = body.split(|byte| *byte == 0).find_map(|field| field.strip_prefix(b"C")).map(text),
            (b'Z', _) => return code.map_or(Ok(description), Err),
            _ => {}
        }
    }
}

/// The rows of that statement, in any order, or its error. Its values have more digits than some columns do.
fn answer(server: &mut Raw<impl Read + Write>, parameters: &[u32]) -> Vec<String> {
    let value = |oid: &u32| match oid {
        16 => "t",
        20 | 21 | 23 => "3",
        25 => "abcd",
        700 | 701 => "0.3",
        1082 => "2024-03-01",
        1083 => "11:00",
        1114 | 1184 => "2024-03-01 08:30+02",
        1186 => "36 hours",
        1700 => "1.255",
        2950 => "00000000-0000-0000-0000-000000000001",
        _array => "{2,3}",
    };
    let values = parameters.iter().map(|oid| Some(value(oid).as_bytes())).collect_vec();
    let replies = server.exchange(&[bind("", "", false, &values), execute("", 0), sync()], b'Z');
    replies.into_iter().filter(|reply| reply.starts_with(['D', 'E'])).sorted().collect()
}

#[test]
fn random_queries_are_described_and_answered_as_in_postgresql() {
    let (service, oracle) = (Service::start(WHATIF, 1).unwrap(), Oracle::start().unwrap());
    let mut ours = Raw::connect(&service.addresses()[0]);
    let mut theirs = Raw::sign_in(UnixStream::connect(oracle.socket()).unwrap(), oracle::SUPERUSER, "postgres");
    assert_eq!(ours.exchange(&[query(TABLE)], b'Z'), theirs.exchange(&[query(TABLE)], b'Z'));
    let (seeds, mut judged, mut differences) = (oracle::seeds(0..1500), 0, vec![]);
    for (seed, sql) in seeds.clone().map(|seed| (seed, random_query(seed))) {
        match (prepare(&mut ours, &sql), prepare(&mut theirs, &sql)) {
            (_, Err(_)) => {}
            (Err(code), _) if code == UNSUPPORTED => {}
            // We compute the constants of a statement without parameters when it is prepared.
            (Err(code), Ok(right)) if answer(&mut theirs, &right.parameters) == [format!("E {code}")] => {}
            (Ok(got), Ok(right)) if got == right => {
                let (got, right) = (answer(&mut ours, &got.parameters), answer(&mut theirs, &right.parameters));
                if got != right && got != [format!("E {UNSUPPORTED}")] {
                    differences.push(format!("seed {seed}: {sql}\n  {got:?}\n  {right:?}"));
                }
                judged += 1;
            }
            (got, right) => differences.push(format!("seed {seed}: {sql}\n  {got:?}\n  {right:?}")),
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    assert!(judged > seeds.count() * 2 / 3, "only {judged} were judged");
}

#[test]
fn random_views_and_tables_are_listed_as_in_postgresql() {
    const LISTINGS: [&str; 2] = [
        "SELECT relname, attname, attnum, atttypid, atttypmod, format_type(atttypid, atttypmod), attnotnull
         FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relname LIKE 'seed%' AND attnum > 0",
        "SELECT table_name, column_name, ordinal_position, data_type, udt_name, character_maximum_length, numeric_precision,
         numeric_scale, datetime_precision, is_nullable FROM information_schema.columns WHERE table_name LIKE 'seed%'",
    ];
    let (service, oracle) = (Service::start(WHATIF, 1).unwrap(), Oracle::start().unwrap());
    let mut servers = [service.connect(0).unwrap(), Connection::to_oracle(&oracle).unwrap()];
    for seeds in &oracle::seeds(0..400).chunks(100) {
        servers.iter_mut().for_each(|server| drop(server.execute(&format!("BEGIN; {TABLE}")).unwrap()));
        let mut made = BTreeMap::new();
        for (seed, sql) in seeds.map(|seed| (seed, random_query(seed))).filter(|(_, sql)| !sql.contains('$')) {
            for (kind, name) in [("VIEW", format!("seed_{seed}_view")), ("TABLE", format!("seed_{seed}_table"))] {
                let create = format!("SAVEPOINT s; CREATE {kind} {name} AS {sql}");
                let [got, right] = servers.each_mut().map(|it| it.run(&create).unwrap().err().map(|error| error.code));
                assert!(right.is_some() || got.as_ref().is_none_or(|code| code == UNSUPPORTED), "{create}: {got:?}");
                let end = if got.is_none() && right.is_none() { "RELEASE s" } else { "ROLLBACK TO s; RELEASE s" };
                servers.iter_mut().for_each(|server| drop(server.execute(end).unwrap()));
                made.insert(Some(name), create);
            }
        }
        for listing in LISTINGS {
            let [got, right] = servers.each_mut().map(|it| it.execute(listing).unwrap().rows.into_iter().sorted());
            assert!(right.len() >= made.len() / 2, "too few were made");
            got.zip_eq(right).for_each(|(got, right)| assert_eq!(got, right, "{}", made[&right[0]]));
        }
        servers.iter_mut().for_each(|server| drop(server.execute("ROLLBACK").unwrap()));
    }
}
