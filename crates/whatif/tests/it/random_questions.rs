//! Random questions, each asked in ways that must agree.
//!
//! A question gives the same rows in `FROM`, through a view, for an analyst, and once its tables have moved on. Each point of a sweep,
//! each step and each subset of a comparison, and the value that `SEEK` finds, equal their scenario written out.

use anyhow::{Context, Result, ensure};
use bench::{Connection, Service};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::{WHATIF, pick};

const SETUP: [&str; 5] = [
    "CREATE TABLE plans (note integer, plan_id integer, rate numeric(12,4), fee numeric(12,2));
     CREATE TABLE calls (plan_id integer, seconds integer);
     INSERT INTO plans VALUES (9, 1, 0.01, 0.50), (9, 2, 0.02, 2.25), (9, 3, NULL, 1);
     INSERT INTO calls SELECT 1 + n % 4, n * 7 % 40 FROM generate_series(1, 60) n",
    "CREATE CAPTURE revenue AS SELECT plan_id, sum(p.fee + greatest(c.seconds - $free, 0) * p.rate) AS total
     FROM calls c JOIN plans p USING (plan_id) GROUP BY 1 ALLOW (ALL; SET $free integer DEFAULT 0)",
    "CREATE CAPTURE fees AS SELECT sum(fee) AS total FROM plans ALLOW (ALL)",
    "CREATE ROLE analyst",
    "GRANT SELECT ON plans, calls, revenue, fees TO analyst",
];
const LATER: &str = "UPDATE plans SET fee = fee * 5, rate = 1; DELETE FROM calls WHERE seconds > 9;
    ALTER TABLE plans DROP COLUMN note, ADD COLUMN newer integer";

/// Of the value `@`.
const STATEMENTS: [&str; 11] = [
    "UPDATE plans SET rate = rate * @",
    "UPDATE plans SET fee = fee + 1 WHERE plan_id = @",
    "DELETE FROM calls WHERE seconds < 3 * @",
    "INSERT INTO plans (plan_id, rate, fee) VALUES (4, 0.5, @)",
    "SET $free = @",
    "UPDATE calls SET seconds = seconds + (SELECT count(*) FROM plans WHERE fee < @)",
    "UPDATE plans SET fee = fee + (SELECT total FROM fees) WHERE plan_id <= @",
    "UPDATE plans SET fee = @ + (SELECT top FROM (WHAT IF () SELECT max(fee) AS top FROM plans) q)",
    "UPDATE plans SET fee = (SELECT total FROM (WHAT IF (UPDATE plans SET fee = fee + @) TABLE fees) q)",
    "UPDATE plans SET fee = @ WHERE plan_id IN (SELECT plan_id FROM (COMPARE TABLE revenue) c WHERE change = 'changed')",
    "UPDATE plans SET rate = (SELECT total FROM what_if('fees', 'DELETE FROM plans WHERE plan_id = @'))",
];
/// Each gives one number, `n`.
const SELECTS: [&str; 6] = [
    "SELECT coalesce(sum(total), 0) AS n FROM revenue",
    "SELECT coalesce(sum(r.total + f.total), 0) AS n FROM revenue r, fees f WHERE plan_id <> @",
    "SELECT coalesce(sum(total_difference), 0) AS n FROM (COMPARE SELECT * FROM revenue) c",
    "SELECT coalesce(max(total), 0) AS n FROM (WHAT IF (UPDATE plans SET fee = fee * @) TABLE revenue) q",
    "SELECT coalesce(sum(total), 0) AS n FROM (WHAT IF (UPDATE plans SET fee = fee * $y) SWEEP $y IN (2, 3) TABLE revenue) q",
    "SELECT coalesce(sum(total), 0) AS n FROM (SWEEP $y IN (SELECT c FROM (SELECT fee FROM (TABLE plans) t) p (c)) SELECT total * $y AS total FROM revenue) q",
];

type Rows = Vec<Vec<String>>;

fn rows(client: &mut Connection, sql: &str) -> Result<Rows> {
    Ok(client.execute(sql)?.golden_rows())
}

/// A view shows its statements as it keeps them, with whole names.
fn with_bare_names(mut rows: Rows) -> Rows {
    for (row, name) in (0..rows.len()).cartesian_product(["plans", "calls", "revenue", "fees"]) {
        rows[row][1] =
            rows[row][1].replace(&format!("public.{name} AS {name}"), name).replace(&format!("public.{name}"), name);
    }
    rows
}

fn started() -> Result<(Service, Connection)> {
    let service = Service::start(WHATIF, 1)?;
    let mut client = service.connect(0)?;
    SETUP.iter().try_for_each(|sql| client.execute(sql).map(drop))?;
    Ok((service, client))
}

/// A question, whose rows have been held to its scenarios written out.
fn checked_question(rng: &mut StdRng, client: &mut Connection) -> Result<(String, Rows)> {
    let count = rng.random_range(2..5);
    let mut steps = Vec::from_iter(STATEMENTS.choose_multiple(rng, count).map(|step| step.to_string()));
    steps[1..].iter_mut().for_each(|step| *step = step.replace('@', pick(rng, &["@", "1", "2"])));
    steps.shuffle(rng);
    let (select, last, kind) = (pick(rng, &SELECTS), pick(rng, &[2, 9]), rng.random_range(0..5));
    let text =
        |steps: &[String], how: &str, value: &str| format!("WHAT IF ({}) {how}", steps.join("; ")).replace('@', value);
    let mut number = |sql: String| rows(client, &sql).map(|mut rows| rows.remove(0).remove(0));
    let (question, column, right): (_, _, Vec<String>) = match kind {
        0 | 1 => {
            let points = (1..=last).map(|value| number(text(&steps, select, &value.to_string())));
            (text(&steps, &format!("SWEEP $x FROM 1 TO {last} STEP 1 {select}"), "$x"), 1, points.try_collect()?)
        }
        2 => {
            let target = number(text(&steps, select, "2"))?;
            (
                text(&steps, &format!("SEEK $x FROM 1 TO {last} STEP 1 SO THAT ({select}) = {target}"), "$x"),
                2,
                vec![target],
            )
        }
        3 => {
            let after = (1..=steps.len()).map(|count| number(text(&steps[..count], select, "2")));
            (text(&steps, &format!("COMPARE STEPWISE {select}"), "2"), 3, after.try_collect()?)
        }
        _ => {
            let [none, a, b, both] = [0..0, 0..1, 1..2, 0..2].map(|subset| number(text(&steps[subset], select, "2")));
            let share = format!("({} - ({}) + {} - ({})) / 2.0", a?, none?, both?, b?);
            let question = text(&steps[..2], &format!("COMPARE SHAPLEY {select}"), "2");
            let got = rows(client, &question)?;
            let is_near = format!("SELECT abs({share} - ({})) <= 0.0001", got[0][2]);
            ensure!(client.execute(&is_near)?.scalar() == Some("t"), "{question}\n{is_near}");
            return Ok((question, got));
        }
    };
    let got = rows(client, &question)?;
    ensure!(got.iter().map(|row| &row[column]).eq(&right), "{question}\n{got:?}\nwritten out: {right:?}");
    Ok((question, got))
}

#[test]
fn a_question_is_the_same_however_it_is_asked() -> Result<()> {
    let ((service, mut client), (_other, mut later)) = (started()?, started()?);
    let mut analyst = service.connect(0)?;
    analyst.execute("SET ROLE analyst")?;
    later.execute(LATER)?;
    let mut check = |seed| {
        let (question, right) = checked_question(&mut StdRng::seed_from_u64(seed), &mut client)?;
        let in_from = format!("SELECT * FROM ({question}) q");
        client.execute(&format!("DROP VIEW IF EXISTS asked; CREATE VIEW asked AS {in_from}"))?;
        for (way, got) in [
            ("in FROM", rows(&mut client, &in_from)),
            ("through a view", rows(&mut client, "TABLE asked").map(with_bare_names)),
            ("for an analyst", rows(&mut analyst, &in_from)),
            ("after the tables have changed", rows(&mut later, &question)),
        ] {
            let got = got.with_context(|| format!("{way}: {question}"))?;
            ensure!(got == right, "{question}\n{right:?}\n{way}: {got:?}");
        }
        Ok(())
    };
    let failures =
        Vec::from_iter(oracle::seeds(0..12).filter_map(|seed| Some(format!("seed {seed}: {:#}", check(seed).err()?))));
    ensure!(failures.is_empty(), "{}", failures.join("\n\n"));
    Ok(())
}
