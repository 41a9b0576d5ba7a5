//! Random writes, alterations and scenarios on tables with random constraints, each held to PostgreSQL.
//!
//! Where a statement breaks several constraints in several rows, PostgreSQL's error depends on the order of its pages. So only those of
//! a single row, or of rows that are spelled out, must have its very message. No statement moves a key to where another is about to leave.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bench::{Connection, Outcome, Service};
use itertools::Itertools;
use oracle::Oracle;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{WHATIF, pick};

const STEPS: usize = 120;
/// Each has `id`, `up`, which may refer to the table before it, and `boss`, which may refer to its own.
const TABLES: [&str; 3] = ["plans", "customers", "calls"];
const QUERIES: [&str; 3] = [
    "SELECT count(*), sum(c.rate * p.rate) FROM customers c JOIN plans p ON p.id = c.up",
    "SELECT kind, count(*), sum(rate) FROM customers GROUP BY kind",
    "SELECT count(*), sum(rate) FROM plans",
];

struct Statement {
    sql: String,
    /// Whether PostgreSQL's message is the only right one.
    is_exact: bool,
}

struct Dice(StdRng);

impl Dice {
    fn of(&mut self, choices: &[&'static str]) -> &'static str {
        pick(&mut self.0, choices)
    }

    fn id(&mut self) -> String {
        if self.0.random_ratio(1, 12) { "NULL".into() } else { self.0.random_range(0..14).to_string() }
    }

    fn row(&mut self) -> [String; 5] {
        let boss = if self.0.random_ratio(2, 3) { "NULL".into() } else { self.id() };
        let rate = self.of(&["0", "1.5", "1.50", "2", "3", "4", "7.25", "9", "-1", "NULL"]);
        let kind = self.of(&["'a'", "'a'", "'a'", "'b'", "'c'", "NULL"]);
        [self.0.random_range(0..14).to_string(), self.id(), boss, kind.into(), rate.into()]
    }

    fn constraints(&mut self, place: usize) -> Vec<String> {
        let mut all = vec![
            "CHECK (rate >= 0)".to_owned(),
            "CHECK (rate < 9 OR kind = 'a')".into(),
            format!("UNIQUE {} (up, rate)", self.of(&["", "NULLS NOT DISTINCT"])),
            format!("FOREIGN KEY (boss) REFERENCES {} {}", TABLES[place], self.actions()),
        ];
        if let Some(parent) = place.checked_sub(1).map(|place| TABLES[place]) {
            let full = self.of(&["", "MATCH FULL"]);
            all.push(format!("FOREIGN KEY (kind, up) REFERENCES {parent} (kind, id) {full}"));
            all.extend([(); 2].map(|()| format!("FOREIGN KEY (up) REFERENCES {parent} {}", self.actions())));
        }
        all
    }

    fn actions(&mut self) -> &'static str {
        self.of(&["", "", "ON DELETE RESTRICT", "ON UPDATE RESTRICT"])
    }

    fn condition(&mut self) -> (String, bool) {
        match self.0.random_range(0..8) {
            0..3 => (format!("id = {}", self.id()), true),
            3 => (format!("up = {}", self.id()), false),
            4 => (format!("kind = {}", self.of(&["'a'", "'b'", "'z'"])), false),
            5 => (format!("id % 4 = {} AND rate > 1", self.0.random_range(0..4)), false),
            6 => (format!("id NOT IN (SELECT coalesce(up, 0) FROM {})", self.of(&TABLES[1..])), false),
            _ => ("true".into(), false),
        }
    }

    /// One that a scenario can have too.
    fn change(&mut self) -> Statement {
        let (table, (condition, is_exact)) = (self.of(&TABLES), self.condition());
        let [id, up, boss, kind, rate] = self.row();
        let set = match self.0.random_range(0..16) {
            0..4 => {
                let rows =
                    (0..pick(&mut self.0, &[1, 1, 2, 4])).map(|_| format!("({})", self.row().join(", "))).join(", ");
                return Statement { sql: format!("INSERT INTO {table} VALUES {rows}"), is_exact: true };
            }
            4 => {
                let (shift, source) = (self.0.random_range(0..16), self.of(&TABLES));
                let sql = format!(
                    "INSERT INTO {table} SELECT id + {shift}, up, boss, kind, rate FROM {source} WHERE {condition}"
                );
                return Statement { sql, is_exact };
            }
            5..7 => return Statement { sql: format!("DELETE FROM {table} WHERE {condition}"), is_exact },
            7 => format!("id = {id} WHERE"),
            8 => "id = id + 7 WHERE id < 7 AND".into(),
            9 => format!("up = {up} WHERE"),
            10 => format!("up = CASE WHEN rate > 2 THEN {id} ELSE {up}::int END WHERE"),
            11 => format!("boss = {boss} WHERE"),
            12 => format!("kind = {kind} WHERE"),
            13 => format!("rate = {rate}, id = id WHERE"),
            14 => "rate = rate - 3 WHERE rate >= 0 AND rate < 3 AND".into(),
            _ => "rate = rate + 5 WHERE rate >= 0 AND rate < 5 AND".into(),
        };
        Statement { sql: format!("UPDATE {table} SET {set} {condition}"), is_exact }
    }

    fn other_write(&mut self) -> Statement {
        let place = self.0.random_range(0..TABLES.len());
        let (table, [id, up, ..]) = (TABLES[place], self.row());
        let (sql, is_exact) = match self.0.random_range(0..12) {
            0..3 => {
                let all = self.constraints(place);
                (format!("ALTER TABLE {table} ADD {}", all[self.0.random_range(0..all.len())]), true)
            }
            3..6 => {
                let name = self.of(&[
                    "rate_check",
                    "check",
                    "up_rate_key",
                    "boss_fkey",
                    "up_fkey",
                    "kind_up_fkey",
                    "id_kind_key",
                ]);
                (format!("ALTER TABLE {table} DROP CONSTRAINT {table}_{name}"), true)
            }
            6 => (
                format!(
                    "ALTER TABLE {table} ALTER rate TYPE {}",
                    self.of(&["numeric", "numeric(6,2)", "numeric(6,0)"])
                ),
                false,
            ),
            7 => (format!("ALTER TABLE {table} ALTER id TYPE bigint USING id + {}", self.of(&["0", "0", "1"])), false),
            8 => (format!("TRUNCATE {}", self.of(&["calls", "calls", "customers", "customers, calls"])), true),
            _ => {
                let action = self.of(&["DELETE", "UPDATE SET up = s.up", "UPDATE SET kind = 'b'"]);
                let source = format!("(VALUES ({id}, {up}::int), (20, 1)) s (id, up) ON t.id = s.id");
                let insert = "INSERT (id, up, kind) VALUES (s.id, s.up, 'a')";
                (
                    format!(
                        "MERGE INTO {table} t USING {source} WHEN MATCHED THEN {action} WHEN NOT MATCHED THEN {insert}"
                    ),
                    false,
                )
            }
        };
        Statement { sql, is_exact }
    }
}

struct Pair {
    ours: Connection,
    theirs: Connection,
    /// PostgreSQL makes a column's constraints anew with its type, and from then on tries those of one kind in another order.
    is_retyped: bool,
    /// How often each code has come, by the kind of statement.
    codes: BTreeMap<(&'static str, String), usize>,
}

impl Pair {
    fn agree(&mut self, kind: &'static str, ours: &Outcome, theirs: &Outcome, is_exact: bool) -> Result<()> {
        // After a change of type only the constraint's name may differ.
        let said = |failure: &bench::Failure| match failure.message.split_once(" constraint \"") {
            Some((before, _)) if self.is_retyped => before.to_owned(),
            _ => failure.message.clone(),
        };
        let agree = match (ours, theirs) {
            (Ok(ours), Ok(theirs)) => ours.rows.iter().sorted().eq(theirs.rows.iter().sorted()),
            (Err(ours), Err(theirs)) if is_exact && theirs.code != "23502" => {
                ours.code == theirs.code && said(ours) == said(theirs)
            }
            (Err(ours), Err(theirs)) => ours.class() == theirs.class(),
            _ => false,
        };
        ensure!(agree, "we give {ours:?}\nPostgreSQL gives {theirs:?}");
        *self.codes.entry((kind, theirs.as_ref().map_or_else(|it| it.code.clone(), |_| "ok".into()))).or_default() += 1;
        Ok(())
    }

    /// Gives whether it succeeded.
    fn write(&mut self, Statement { sql, is_exact }: &Statement) -> Result<bool> {
        let (ours, theirs) = (self.ours.run(sql)?, self.theirs.run(sql)?);
        self.is_retyped |= theirs.is_ok() && sql.contains(" TYPE ");
        self.agree("write", &ours, &theirs, *is_exact).context(sql.clone()).map(|()| ours.is_ok())
    }

    fn suppose(&mut self, statements: &[Statement], asked: &str, query: &str) -> Result<()> {
        let sql = format!("WHAT IF ({}) {asked}", statements.iter().map(|it| &it.sql).join("; "));
        self.theirs.execute("BEGIN")?;
        let mut failed = None;
        for statement in statements {
            if let (None, error @ Err(_)) = (&failed, self.theirs.run(&statement.sql)?) {
                failed = Some((error, statement.is_exact));
            }
        }
        let (theirs, is_exact) = failed.map_or_else(|| self.theirs.run(query).map(|rows| (rows, true)), Ok)?;
        self.theirs.execute("ROLLBACK")?;
        let ours = self.ours.run(&sql)?;
        self.agree("scenario", &ours, &theirs, is_exact).context(sql)
    }

    fn tables(&mut self) -> String {
        let constraints =
            "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 2200".to_owned();
        let queries = TABLES.map(|table| format!("TABLE {table}")).into_iter().chain([constraints]);
        queries
            .map(|query| self.theirs.execute(&query).map_or_else(|error| error.to_string(), |rows| rows.to_string()))
            .join("\n")
    }

    fn set_up(&mut self, dice: &mut Dice) -> Result<()> {
        self.is_retyped = false;
        for server in [&mut self.ours, &mut self.theirs] {
            server.execute("DROP TABLE IF EXISTS plans, customers, calls")?;
        }
        for (place, table) in TABLES.iter().enumerate() {
            let mut constraints = dice.constraints(place);
            constraints.retain(|_| dice.0.random_bool(0.45));
            let constraints = constraints.iter().map(|it| format!(", {it}")).join("");
            let (up, rate) = (dice.of(&["int", "bigint", "smallint"]), dice.of(&["numeric", "numeric(6,2)"]));
            let columns = format!("id int PRIMARY KEY, up {up}, boss int, kind text, rate {rate}, UNIQUE (id, kind)");
            let create = format!("CREATE TABLE {table} ({columns}{constraints})");
            let layout = dice.of(&["REPLICATED", "RANDOMLY", "BY (id)", "BY (up)", "BY (kind)"]);
            self.theirs.execute(&create)?;
            self.ours.execute(&format!("{create} DISTRIBUTED {layout}"))?;
            for _ in 0..30 {
                self.write(&Statement {
                    sql: format!("INSERT INTO {table} VALUES ({})", dice.row().join(", ")),
                    is_exact: true,
                })?;
            }
        }
        Ok(())
    }

    fn step(&mut self, dice: &mut Dice) -> Result<()> {
        match dice.0.random_range(0..12) {
            0..5 => _ = self.write(&dice.change())?,
            5..7 => _ = self.write(&dice.other_write())?,
            7 => {
                let field = |value: String| if value == "NULL" { String::new() } else { value.replace('\'', "") };
                let csv = (0..dice.0.random_range(1..4)).map(|_| dice.row().map(field).join(",") + "\n").join("");
                let table = dice.of(&TABLES);
                let (ours, theirs) = (self.ours.copy(table, csv.as_bytes())?, self.theirs.copy(table, csv.as_bytes())?);
                self.agree("write", &ours, &theirs, csv.lines().count() == 1).context(csv)?;
            }
            8..10 => {
                self.write(&Statement { sql: "BEGIN".into(), is_exact: true })?;
                for _ in 0..6 {
                    let sql = format!("INSERT INTO {} VALUES ({})", dice.of(&TABLES), dice.row().join(", "));
                    let next = if dice.0.random_bool(0.7) { Statement { sql, is_exact: true } } else { dice.change() };
                    if !self.write(&next)? {
                        break;
                    }
                }
                self.write(&Statement { sql: "COMMIT".into(), is_exact: true })?;
            }
            _ => self.ask(dice)?,
        }
        for table in TABLES {
            self.write(&Statement { sql: format!("SELECT id, up, boss, kind, rate FROM {table}"), is_exact: true })?;
        }
        Ok(())
    }

    fn ask(&mut self, dice: &mut Dice) -> Result<()> {
        let query = dice.of(&QUERIES);
        let table = if query.contains("customers") { "customers" } else { "plans" };
        let lines = [
            "ALL".to_owned(),
            format!("UPDATE {table} SET rate, up BY (kind); DELETE FROM {table} BY (kind); INSERT INTO {table}"),
            format!("UPDATE {table} SET rate"),
        ];
        let allow = &lines[dice.0.random_range(0..lines.len())];
        self.ours.execute(&format!("CREATE OR REPLACE CAPTURE c AS {query} ALLOW ({allow})"))?;
        for _ in 0..25 {
            // The longer ones would hardly ever get to their ends.
            let mut statements = vec![];
            self.theirs.execute("BEGIN")?;
            for _ in 0..dice.0.random_range(0..6) {
                let next = dice.change();
                match self.theirs.run(&format!("SAVEPOINT s; {}", next.sql))? {
                    Ok(_) => statements.push(next),
                    Err(_) => _ = self.theirs.execute("ROLLBACK TO s")?,
                }
            }
            self.theirs.execute("ROLLBACK")?;
            statements
                .insert(dice.0.random_range(statements.len().saturating_sub(1)..=statements.len()), dice.change());
            let asked = if dice.0.random_bool(0.7) { "TABLE c" } else { query };
            self.suppose(&statements, asked, query).context(format!("{query} ALLOW ({allow})"))?;
        }
        Ok(())
    }
}

fn hold_to_postgresql(nodes: usize, seeds: std::ops::Range<u64>) -> Result<()> {
    let (service, oracle) = (Service::start(WHATIF, nodes)?, Oracle::start()?);
    let mut pair = Pair {
        ours: service.connect(0)?,
        theirs: Connection::to_oracle(&oracle)?,
        is_retyped: false,
        codes: BTreeMap::new(),
    };
    for seed in oracle::seeds(seeds) {
        let dice = &mut Dice(StdRng::seed_from_u64(seed));
        // So that a few keys count as many, and rows are masked.
        pair.ours.execute(&format!("SET shrink_thresholds = {}", if seed % 2 == 0 { 1 } else { 100_000 }))?;
        pair.set_up(dice).context(format!("seed {seed}"))?;
        for step in 0..STEPS {
            pair.step(dice).with_context(|| format!("seed {seed}, step {step}, over\n{}", pair.tables()))?;
        }
    }
    println!("{:?}", pair.codes);
    for (kind, code) in ["write", "scenario"].into_iter().cartesian_product(["ok", "23503", "23505", "23514"]) {
        ensure!(pair.codes.contains_key(&(kind, code.to_owned())), "no {kind} gave {code}");
    }
    Ok(())
}

#[test]
fn writes_and_scenarios_keep_constraints_as_postgresql_does() -> Result<()> {
    hold_to_postgresql(1, 0..4)
}

#[test]
fn they_do_so_on_a_cluster() -> Result<()> {
    hold_to_postgresql(3, 101..102)
}
