//! Random queries in which subqueries, windows, outer and lateral joins, `WITH` and guards stand inside one another. Each
//! must give PostgreSQL's rows: by itself, as a capture, and under a scenario. `NESTED_SEEDS=1000..50000` runs others,
//! and `NESTED_NODES=5` runs them on a cluster.

use std::ops::Range;

use bench::{Agreement, Connection, Service};
use oracle::Oracle;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::WHATIF;
use crate::dialect::{ALLOW, SCENARIO, TABLES};

const SEEDS: Range<u64> = 0..150;
/// Longer queries only take longer, and may pass the bounds on a statement's size.
const QUERY_BYTES_MAX: usize = 700;
const NUMBER_COLUMNS: [(&str, &[&str]); 4] =
    [("a", &["id", "k", "x"]), ("b", &["id", "k", "y"]), ("c", &["k", "z"]), ("nothing", &["k"])];

/// Every method takes the values in sight, and how many levels may still be nested.
struct Writer {
    rng: StdRng,
    aliases: usize,
    /// The `WITH` queries in sight. Like every subquery in `FROM`, each has the columns `c0` and `c1`.
    named: Vec<String>,
}

impl Writer {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.rng).expect("there is a choice").clone()
    }

    fn chance(&mut self, percent: u32) -> bool {
        self.rng.random_ratio(percent, 100)
    }

    fn alias(&mut self) -> String {
        self.aliases += 1;
        format!("t{}", self.aliases)
    }

    fn value(&mut self, values: &[String], depth: i32) -> String {
        let below = depth - 1;
        match if depth > 0 { self.rng.random_range(0..14) } else { 0 } {
            0..7 if self.chance(90) => self.pick(values),
            0..7 => self.rng.random_range(0..4).to_string(),
            7 => {
                format!("({} {} {})", self.value(values, below), self.pick(&["+", "-", "*"]), self.value(values, below))
            }
            8 => {
                let divisor = self.pick(values);
                let quotients = vec![format!("(30 / {divisor})::integer"); 3];
                format!("CASE WHEN {divisor} <> 0 THEN {} END", self.value(&[values, &quotients].concat(), depth))
            }
            9 => format!("CASE WHEN {} THEN {} ELSE 1 END", self.condition(values, below), self.value(values, below)),
            10 => format!("coalesce({}, {})", self.value(values, below), self.value(values, below)),
            11 | 12 => {
                let (fold, alias) = (self.pick(&["max", "sum", "count"]), self.alias());
                format!("(SELECT {fold}({alias}.c0) FROM ({}) {alias})", self.query(values, below, 1))
            }
            _ => format!("(({}) ORDER BY 1 LIMIT 1)", self.select(values, below, 1)),
        }
    }

    fn condition(&mut self, values: &[String], depth: i32) -> String {
        let below = depth - 1;
        let (left, sign, right) = match if depth > 0 { self.rng.random_range(0..7) } else { 0 } {
            0..4 => (self.value(values, below), self.pick(&["=", "=", "<", "<>"]), self.value(values, below)),
            4 => (self.condition(values, below), self.pick(&["OR", "AND"]), self.condition(values, below)),
            5 => (String::new(), self.pick(&["EXISTS", "NOT EXISTS"]), self.query(values, below, 1)),
            _ => (self.value(values, below), self.pick(&["IN", "NOT IN", "> ALL"]), self.query(values, below, 1)),
        };
        format!("({left} {sign} ({right}))")
    }

    /// An item of `FROM`, which may be lateral to the values on its `left`, and its own values.
    fn item(&mut self, outer: &[String], left: &[String], depth: i32) -> (String, Vec<String>) {
        let (item, columns): (_, &[_]) = if !self.named.is_empty() && self.chance(40) {
            (self.pick(&self.named.clone()), &["c0", "c1"])
        } else if depth > 0 && self.chance(30) {
            let lateral = if left.is_empty() { "" } else { "LATERAL " };
            (format!("{lateral}({})", self.query(&[outer, left].concat(), depth - 1, 2)), &["c0", "c1"])
        } else {
            let tables = if self.chance(20) { 4 } else { 3 };
            let (table, columns) = self.pick(&NUMBER_COLUMNS[..tables]);
            (table.to_owned(), columns)
        };
        let alias = self.alias();
        (format!("{item} {alias}"), columns.iter().map(|column| format!("{alias}.{column}")).collect())
    }

    fn query(&mut self, outer: &[String], depth: i32, width: usize) -> String {
        if depth > 0 && self.chance(8) {
            let [left, right] = [(); 2].map(|()| self.query(outer, depth - 1, width));
            return format!("({left}) {} ({right})", self.pick(&["UNION", "UNION ALL", "EXCEPT", "INTERSECT"]));
        } else if depth > 0 && self.chance(10) {
            let (name, definition) = (self.alias(), self.query(outer, depth - 1, 2));
            self.named.push(name.clone());
            let body = self.select(outer, depth, width);
            self.named.pop();
            return format!("WITH {name} AS {}({definition}) {body}", self.pick(&["", "MATERIALIZED "]));
        }
        let limit = if self.chance(15) { [" ORDER BY 1 LIMIT 2", " ORDER BY 1, 2 LIMIT 3"][width - 1] } else { "" };
        self.select(outer, depth, width) + limit
    }

    fn select(&mut self, outer: &[String], mut depth: i32, width: usize) -> String {
        let (mut clauses, mut own) = self.item(outer, &[], depth);
        if self.chance(40) {
            let kind = self.pick(&["JOIN", "LEFT JOIN", "LEFT JOIN", "FULL JOIN"]);
            let (item, joined) = self.item(outer, if kind == "FULL JOIN" { &[] } else { &own }, depth);
            clauses += &format!(" {kind} {item} ON {} = {}", self.pick(&own), self.pick(&joined));
            own.extend(joined);
            if kind != "FULL JOIN" && self.chance(40) {
                clauses += &format!(" AND {}", self.condition(&[&own, outer].concat(), depth - 1));
            }
        }
        let mut values = [&own, &own, outer].concat();
        if self.chance(60) {
            clauses += &format!(" WHERE {}", self.condition(&values, depth));
        }
        if self.chance(25) {
            let key = self.pick(&own);
            clauses += &format!(" GROUP BY {key}");
            let total =
                format!("{}({} + {})", self.pick(&["sum", "count", "max"]), self.pick(&own), self.pick(&values));
            (values, depth) = (vec![key, total], 0);
        }
        let targets: Vec<_> = (0..width).map(|at| format!("{} AS c{at}", self.target(&values, outer, depth))).collect();
        let distinct = if self.chance(10) { "DISTINCT " } else { "" };
        format!("SELECT {distinct}{} FROM {clauses}", targets.join(", "))
    }

    fn target(&mut self, values: &[String], outer: &[String], depth: i32) -> String {
        if !self.chance(20) {
            return self.value(values, depth);
        }
        let call =
            if self.chance(30) { "rank()".to_owned() } else { format!("sum({})", self.value(values, depth - 1)) };
        let keys = [values, outer].concat();
        format!("{call} OVER (PARTITION BY {} ORDER BY {})", self.pick(&keys), self.pick(&keys))
    }
}

fn seeds() -> Range<u64> {
    let Ok(range) = std::env::var("NESTED_SEEDS") else { return SEEDS };
    let (first, end) = range.split_once("..").expect("NESTED_SEEDS is a range");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn nested_queries_give_postgresqls_rows() {
    let nodes = std::env::var("NESTED_NODES").map_or(1, |count| count.parse().unwrap());
    let (service, oracle) = (Service::start(WHATIF, nodes).unwrap(), Oracle::start().unwrap());
    let (mut ours, mut postgres) = (service.connect(0).unwrap(), Connection::to_oracle(&oracle).unwrap());
    ours.execute(TABLES).unwrap();
    postgres.execute(TABLES).unwrap();
    let mut failures = Vec::new();
    let mut statement_count = 0;
    for seed in seeds() {
        let query = Writer { rng: StdRng::seed_from_u64(seed), aliases: 0, named: Vec::new() }.query(&[], 2, 2);
        if query.len() > QUERY_BYTES_MAX {
            continue;
        }
        let baseline = postgres.run(&query).unwrap();
        postgres.execute(&format!("BEGIN; {SCENARIO}")).unwrap();
        let changed = postgres.run(&query).unwrap();
        postgres.execute("ROLLBACK").unwrap();
        let captured = format!("CREATE OR REPLACE CAPTURE q AS {query} {ALLOW}; SELECT * FROM q");
        let asked = format!("WHAT IF ({SCENARIO}) SELECT * FROM q");
        for (sql, theirs) in [(&query, &baseline), (&captured, &baseline), (&asked, &changed)] {
            statement_count += 1;
            match (ours.run(sql).unwrap_or_else(|error| panic!("{sql}: {error}\n{}", service.log_tail())), theirs) {
                (Ok(got), Ok(theirs)) if got.compare(theirs, false) != Agreement::Different => continue,
                (Ok(got), Ok(theirs)) => {
                    failures.push(format!("seed {seed}: {query}\n{sql}\n{got}\nPostgreSQL:\n{theirs}"))
                }
                (Err(error), _) if theirs.is_ok() || error.is_a_fault() => {
                    failures.push(format!("seed {seed}: {query}\n{sql}\n{error}"))
                }
                // PostgreSQL's own errors here come of its plan: it may divide before the guard.
                _ => {}
            }
            break;
        }
    }
    println!("{statement_count} statements, {} failures", failures.len());
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}
