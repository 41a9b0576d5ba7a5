//! Whole rows after random changes of columns, held to PostgreSQL. Aliases and columns are drawn from the same five names.

use anyhow::{Context, Result, ensure};
use bench::random::Random;
use bench::{Connection, Service};
use itertools::Itertools;
use oracle::Oracle;

use crate::WHATIF;
use crate::access::refusal;
use crate::rights::value;

const NAMES: [&str; 5] = ["a", "b", "c", "d", "e"];

/// Over `t (k, a, b, s)`, `u (k)` and the view `below` of some of `t`'s columns. Each has one column, `r`.
const VIEWS: [&str; 12] = [
    "SELECT to_jsonb(t)::text AS r FROM t",
    "SELECT row_to_json(o.*)::text || a AS r FROM t o",
    "SELECT json_agg(ROW(o, 1) ORDER BY k)::text AS r FROM t o",
    "SELECT to_jsonb(o)::text AS r FROM u LEFT JOIN t o ON o.k = u.k + 1",
    "SELECT to_jsonb(o)::text AS r FROM (SELECT * FROM t) o",
    "SELECT to_jsonb(q)::text AS r FROM (SELECT *, to_jsonb(o) AS own FROM t o) q",
    "SELECT to_jsonb(o)::text AS r FROM t o JOIN u USING (k)",
    "SELECT k::text AS r FROM t WHERE to_jsonb(t) ?| ARRAY['c', 'd']",
    "SELECT (SELECT max(to_jsonb(t)::text) FROM t WHERE t.k = u.k) AS r FROM u",
    "SELECT to_jsonb(o)::text AS r FROM below o",
    "SELECT card_of(k)::text AS r FROM u",
    "SELECT to_jsonb(t)::text AS r FROM t, (SELECT 1 AS c, 2 AS d) o WHERE c < d",
];
/// Each changes `s` by whole rows. `@` is a name that no column has today.
const CHANGES: [&str; 6] = [
    "UPDATE t @ SET s = to_jsonb(@)::text",
    "UPDATE t SET s = to_json(t)::text WHERE k IN (SELECT @ FROM (VALUES (1)) q (@))",
    "UPDATE t SET s = (SELECT max(to_jsonb(x)::text) FROM (SELECT *, 1 AS @ FROM t) x)",
    "UPDATE t SET s = to_jsonb(t)::text FROM u @ WHERE @.k = t.k",
    "UPDATE t SET s = (WITH @ AS (TABLE t) SELECT min(to_json(@)::text) FROM @)",
    "UPDATE t SET s = (SELECT count(*)::text FROM t NATURAL JOIN (SELECT 1 AS k, 5 AS @) o)",
];

struct Both([Connection; 2]);

impl Both {
    fn execute(&mut self, sql: &str) -> Result<()> {
        self.0.iter_mut().try_for_each(|db| db.execute(sql).map(drop)).context(sql.to_owned())
    }

    fn compare(&mut self, ours: &str, theirs: &str) -> Result<()> {
        let rows =
            |db: &mut Connection, sql: &str| db.execute(sql).map(|it| it.rows.into_iter().sorted().collect_vec());
        let (got, right) = (rows(&mut self.0[0], ours).context(ours.to_owned())?, rows(&mut self.0[1], theirs)?);
        ensure!(got == right, "{ours} gives {got:?} for {right:?}");
        Ok(())
    }
}

fn with_both(seeds: std::ops::Range<u64>, check: impl Fn(&mut Both, &mut Random, usize) -> Result<()>) -> Result<()> {
    let (service, oracle) = (Service::start(WHATIF, 1)?, Oracle::start()?);
    let both = &mut Both([service.connect(0)?, Connection::to_oracle(&oracle)?]);
    for seed in oracle::seeds(seeds) {
        both.execute(
            "DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; SET search_path = s;
             CREATE TABLE t (k, a, b, s) AS VALUES (1, 10, 100, ''), (2, 20, 200, ''); CREATE TABLE u (k) AS VALUES (1), (2)",
        )?;
        check(both, &mut Random::new(seed), seed as usize).context(format!("seed {seed}"))?;
    }
    Ok(())
}

fn free_name(random: &mut Random, taken: &[&str]) -> &'static str {
    random.pick::<&str>(&NAMES.into_iter().filter(|name| !taken.contains(name)).collect_vec())
}

#[test]
fn a_views_whole_row_is_that_of_today_and_its_capture_keeps_that_of_then() -> Result<()> {
    with_both(0..12, |both, random, seed| {
        both.execute(&format!(
            "CREATE VIEW below AS SELECT k FROM t;
             CREATE FUNCTION card_of(integer) RETURNS jsonb RETURN (SELECT to_jsonb(t) FROM t WHERE k = $1);
             CREATE VIEW v AS {}; CREATE OR REPLACE VIEW below AS SELECT k, s FROM t",
            VIEWS[seed % VIEWS.len()]
        ))?;
        let (mut names, mut captured) = (vec!["a", "b"], None);
        for round in 0..3 {
            let (free, place) = (free_name(random, &names), random.between(0..=names.len() - 1));
            if names.len() < 4 && (round == 1 || random.chance(50)) {
                names.push(free);
                both.execute(&format!("ALTER TABLE t ADD {free} integer DEFAULT 7"))?;
            } else {
                both.execute(&format!(
                    "ALTER TABLE t RENAME {} TO {free}",
                    std::mem::replace(&mut names[place], free)
                ))?;
            }
            both.compare("TABLE v", "TABLE v")?;
            let db = &mut both.0[0];
            let step = if round == 0 { "CREATE CAPTURE kept AS TABLE v" } else { "PURGE TABLE t" };
            db.execute(step)?;
            let rows = db.execute("TABLE kept ORDER BY r")?.rows;
            ensure!(*captured.get_or_insert_with(|| rows.clone()) == rows, "a purge makes {rows:?} of {captured:?}");
        }
        Ok(())
    })
}

#[test]
fn a_typed_whole_row_is_that_of_today_whatever_words_stand_around_it() -> Result<()> {
    with_both(0..12, |both, random, seed| {
        both.0[0].execute("CREATE CAPTURE kept AS SELECT k, s FROM t ALLOW (ALL)")?;
        let mut names = vec!["a", "b"];
        for _ in 0..2 {
            let (free, place) = (free_name(random, &names), random.between(0..=names.len() - 1));
            // No name passes from one column to another, which would be in doubt.
            let old = match ["a", "b"].contains(&free) || random.chance(20) {
                true => names.remove(place),
                false => std::mem::replace(&mut names[place], free),
            };
            let change = if names.contains(&free) { format!("RENAME {old} TO {free}") } else { format!("DROP {old}") };
            both.execute(&format!("ALTER TABLE t {change}"))?;
            for word in ["a", "b"].into_iter().filter(|word| !names.contains(word)) {
                let change = CHANGES[seed % CHANGES.len()].replace('@', word);
                both.compare(
                    &format!("WHAT IF ({change}) TABLE kept"),
                    &format!("BEGIN; {change}; SELECT k, s FROM t"),
                )?;
                both.0[1].execute("ROLLBACK")?;
            }
        }
        Ok(())
    })
}

#[test]
fn a_former_name_is_known_wherever_a_column_can_be_named() {
    let service = Service::start(WHATIF, 1).unwrap();
    let db = &mut service.connect(0).unwrap();
    db.execute("CREATE TABLE plans AS SELECT 9 AS fee, 1 AS gone; CREATE TABLE other AS SELECT 9 AS fee").unwrap();
    db.execute("CREATE CAPTURE fees AS SELECT sum(fee) FROM plans ALLOW (ALL)").unwrap();
    db.execute("ALTER TABLE plans DROP gone; ALTER TABLE plans RENAME fee TO price").unwrap();
    for ten in [
        "fee + gone",
        "plans.fee + price - 8",
        "(SELECT max(fee) + 1 FROM plans)",
        "(WITH w AS (TABLE plans UNION TABLE plans) SELECT w.fee + 1 FROM w)",
        "(SELECT fee + 1 FROM (plans JOIN other USING (fee)) j)",
        "(SELECT * FROM (WHAT IF () SELECT max(fee) + 1 FROM plans) q)",
        "(SELECT * FROM (WHAT IF (UPDATE plans SET fee = fee + 1) SELECT fee FROM (TABLE plans) p) q)",
        "(SELECT * FROM answer('SELECT * FROM (WHAT IF () SELECT fee + 1 FROM plans) q'))",
    ] {
        let question = format!("WHAT IF (UPDATE plans SET fee = {ten}) TABLE fees");
        assert_eq!(value(db, &question), "10", "{ten}");
        // A named statement is described when it is prepared.
        let mut client = crate::raw::Raw::connect(&service.addresses()[0]);
        let replies = client.exchange(&[crate::raw::parse("named", &question, &[]), crate::raw::sync()], b'Z');
        assert!(replies[0].starts_with('1'), "{ten}: {replies:?}");
    }
    assert_eq!(value(db, "WHAT IF (UPDATE plans SET fee = (SELECT max(gone) FROM plans)) TABLE fees"), "1");
    for change in [
        "UPDATE plans SET price = (SELECT (SELECT fee FROM plans) FROM other)",
        "UPDATE plans SET price = fee FROM other",
    ] {
        let question = format!("WHAT IF ({change}; UPDATE plans SET price = (TABLE other)) TABLE fees");
        assert_eq!(refusal(db, &question), "42702", "{change}");
    }
}

#[test]
fn a_temporary_view_fails_if_another_session_retypes_a_column_that_it_needs() {
    let service = Service::start(WHATIF, 1).unwrap();
    let [own, other] = &mut [(); 2].map(|()| service.connect(0).unwrap());
    own.execute("CREATE TABLE t AS SELECT 1 AS a, 2 AS b").unwrap();
    own.execute("CREATE TEMPORARY VIEW ratio AS SELECT a / b AS q, b FROM t").unwrap();
    other.execute("ALTER TABLE t ALTER a TYPE numeric").unwrap();
    assert_eq!([refusal(own, "TABLE ratio"), value(own, "SELECT b FROM ratio")], ["42703", "2"]);
    other.execute("ALTER TABLE t ALTER a TYPE integer").unwrap();
    assert_eq!(value(own, "SELECT q FROM ratio"), "0");
}
