//! Random questions, each asked in ways that must agree.
//!
//! A question gives the same rows in `FROM`, through a view, for an analyst, and once its tables have moved on. Each point of a sweep,
//! each step and each subset of a comparison, and the value that `SEEK` finds, equal their scenario written out.
//! A question in a statement equals a plain subquery, whatever is asked beside it.

use std::ops::Range;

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
    for_each_seed(0..12, |rng| {
        let (question, right) = checked_question(rng, &mut client)?;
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
    })
}

fn for_each_seed(seeds: Range<u64>, mut check: impl FnMut(&mut StdRng) -> Result<()>) -> Result<()> {
    let failure = |seed| Some(format!("seed {seed}: {:#}", check(&mut StdRng::seed_from_u64(seed)).err()?));
    let failures = Vec::from_iter(oracle::seeds(seeds).filter_map(failure));
    ensure!(failures.is_empty(), "{}", failures.join("\n\n"));
    Ok(())
}

/// `older` and `newer` have a version of `plans` each, today has a third, and `budget` has none. All relations have a column `n`.
const VERSIONS: [&str; 8] = [
    "CREATE TABLE plans (id integer, n integer DEFAULT 3); INSERT INTO plans VALUES (1, 10), (2, 20);
     CREATE TABLE costs AS SELECT 7 AS n",
    "CREATE CAPTURE older AS SELECT sum(n) AS n FROM plans ALLOW (ALL)",
    "CREATE CAPTURE budget AS SELECT sum(n) + $extra AS n FROM costs ALLOW (ALL; SET $extra integer DEFAULT 0)",
    "UPDATE plans SET n = n * 5; ALTER TABLE plans ALTER n SET DEFAULT 4",
    "CREATE CAPTURE newer AS SELECT sum(n) AS n FROM plans ALLOW (ALL)",
    "UPDATE plans SET n = n * 3; UPDATE costs SET n = 11; ALTER TABLE plans ALTER n SET DEFAULT 9",
    "CREATE ROLE analyst",
    "GRANT SELECT ON plans, costs, older, newer, budget TO analyst",
];

/// One of the ways to write a question in `FROM`.
fn spelled(rng: &mut StdRng, question: &str) -> String {
    let text = format!("'{}'", question.replace('\'', "''"));
    match pick(rng, &["", "", "answer(@)", "answer(CAST(@ AS text))", "\"answer\"((@))"]) {
        "" => format!("({question})"),
        call => call.replace('@', &text),
    }
}

#[test]
fn a_statements_question_equals_a_subquery_whatever_is_beside_it() -> Result<()> {
    const CHANGES: [&str; 7] = [
        "UPDATE plans SET n = (SELECT n FROM @ q) WHERE id = 1",
        "UPDATE plans SET n = plans.n + q.n FROM @ q",
        "UPDATE costs SET n = n + (SELECT n FROM @ q)",
        "INSERT INTO costs SELECT n FROM @ q",
        "INSERT INTO plans (id) VALUES (3)",
        "UPDATE plans SET n = DEFAULT WHERE id = 2",
        "UPDATE costs SET n = n + (SELECT max(n) FROM plans)",
    ];
    const READ: [&str; 6] = ["plans", "plans", "costs", "older", "newer", "budget"];
    let service = Service::start(WHATIF, 1)?;
    let (mut client, mut analyst) = (service.connect(0)?, service.connect(0)?);
    VERSIONS.iter().try_for_each(|sql| client.execute(sql).map(drop))?;
    analyst.execute("SET ROLE analyst")?;
    for_each_seed(0..24, |rng| {
        // Few enough for twins to be common.
        let twins = [(); 2].map(|()| {
            let select = format!("SELECT sum(n) AS n FROM {}", pick(rng, &READ));
            [format!("({select})"), spelled(rng, &format!("WHAT IF () {select}"))]
        });
        let (mut items, mut right) = (vec![twins[0][1].clone()], rows(&mut client, &twins[0][0])?.concat());
        for name in ["a", "b", "c"] {
            let steps =
                Vec::from_iter((0..rng.random_range(1..4)).map(|_| (pick(rng, &CHANGES), rng.random_range(0..2usize))));
            let [plain, asking] =
                [0, 1].map(|way| steps.iter().map(|(step, twin)| step.replace('@', &twins[*twin][way])).join("; "));
            client.execute(&format!(
                "CREATE OR REPLACE SCENARIO {name} AS ({asking}); GRANT USAGE ON SCENARIO {name} TO analyst"
            ))?;
            let (capture, other) = (pick(rng, &READ[3..]), pick(rng, &READ));
            right.extend(rows(&mut client, &format!("WHAT IF ({plain}) TABLE {capture}"))?.concat());
            let beside = format!("SELECT max(c.n) AS n FROM {capture} c, {other} o");
            items.push(match rng.random_range(0..5) {
                0 => format!("{name}.{capture}"),
                1 => format!("what_if('{capture}', 'SCENARIO {name}')"),
                2 => format!("what_if('{capture}', $${asking}$$)"),
                3 => spelled(rng, &format!("WHAT IF (SCENARIO {name}) {beside}")),
                _ => spelled(rng, &format!("WHAT IF ({asking}) {beside}")),
            });
        }
        let from = items.iter().enumerate().map(|(place, item)| format!("{item} t{place}")).join(", ");
        let all = format!("SELECT t0.n, t1.n AS a, t2.n AS b, t3.n AS c FROM {from}");
        let swept = format!("SELECT DISTINCT n, a, b, c FROM (SWEEP $x IN (1, 2) {all} WHERE $x > 0) s");
        for (way, got) in [
            ("side by side", rows(&mut client, &all)),
            ("in a sweep", rows(&mut client, &swept)),
            (
                "through a view",
                rows(&mut client, &format!("DROP VIEW IF EXISTS asked; CREATE VIEW asked AS {all}; TABLE asked")),
            ),
            ("for an analyst", rows(&mut analyst, &all)),
        ] {
            let got = got.with_context(|| format!("{way}: {all}"))?.concat();
            ensure!(got == right, "{all}\n{way}: {got:?}\nwith subqueries, and each alone: {right:?}");
        }
        Ok(())
    })
}

#[test]
fn a_questions_own_statements_have_the_columns_of_today() -> Result<()> {
    const ALTERATIONS: [&str; 8] = [
        "ALTER n SET DEFAULT 99",
        "ALTER note DROP DEFAULT",
        "ALTER n DROP NOT NULL",
        "ALTER note TYPE varchar(9)",
        "ALTER n TYPE numeric(8,2)",
        "ALTER id SET NOT NULL",
        "DROP COLUMN old",
        "ADD COLUMN newer integer DEFAULT 1",
    ];
    const CHANGES: [&str; 7] = [
        "INSERT INTO offers (id) VALUES (2)",
        "INSERT INTO offers (n) SELECT 8",
        "INSERT INTO offers VALUES (5, 6)",
        "UPDATE offers SET n = DEFAULT, note = DEFAULT",
        "UPDATE offers SET n = NULL",
        "UPDATE offers SET n = n / 3",
        "UPDATE offers SET note = 'longer'",
    ];
    let service = Service::start(WHATIF, 1)?;
    let mut client = service.connect(0)?;
    for_each_seed(0..12, |rng| {
        client.execute(&format!(
            "DROP TABLE IF EXISTS offers;
             CREATE TABLE offers (old integer, id integer, n integer NOT NULL DEFAULT 50, note varchar(3) DEFAULT 'x');
             INSERT INTO offers VALUES (0, 1, 20, 'a');
             CREATE OR REPLACE CAPTURE offered AS SELECT count(*) FROM offers ALLOW (ALL); ALTER TABLE offers {}",
            ALTERATIONS.choose_multiple(rng, 3).join(", ")
        ))?;
        for change in CHANGES {
            client.execute(&format!("CREATE OR REPLACE SCENARIO s AS ({change})"))?;
            let question = format!(
                "WHAT IF ({}) SELECT concat(sum(n), max(note)) FROM offers",
                pick(rng, &[change, "SCENARIO s"])
            );
            let in_axis = format!("SWEEP $x IN (SELECT * FROM {} q) SELECT $x FROM offered", spelled(rng, &question));
            let mut outcome =
                |sql: &str| anyhow::Ok(client.run(sql)?.map(|it| it.rows[0][0].clone()).map_err(|it| it.code));
            let (got, right) = (outcome(&in_axis)?, outcome(&question)?);
            ensure!(got == right || got == Err("42702".into()), "{change}: {in_axis}\n{got:?}\nalone: {right:?}");
        }
        Ok(())
    })
}
