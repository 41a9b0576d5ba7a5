//! Questions inside questions: each point or subset equals its scenario written out.

use anyhow::Result;
use bench::{Connection, Service};

use crate::WHATIF;

const SETUP: &str = "
    CREATE TABLE plans (plan_id integer, rate numeric(10,6), fee numeric(8,2));
    CREATE TABLE calls (plan_id integer, seconds integer);
    INSERT INTO plans VALUES (1, 0.01, 0.50), (2, 0.02, 0.25);
    INSERT INTO calls SELECT 1 + n % 2, n * 7 % 400 FROM generate_series(1, 200) n;
    CREATE TABLE sheet AS SELECT plan_id, rate FROM plans";
const CAPTURES: [&str; 2] = [
    "revenue AS SELECT plan_id, sum(p.fee + greatest(c.seconds - $free, 0) * p.rate) AS total
     FROM calls c JOIN plans p USING (plan_id) GROUP BY 1 ALLOW (ALL; SET $free integer DEFAULT 0)",
    "fees AS SELECT sum(fee) AS total FROM plans ALLOW (ALL)",
];
/// The factor on the fees that breaks even. Its own input is written `$X`, so that the sweep's can be written out.
const BREAK_EVEN: &str = "(WHAT IF (UPDATE plans SET fee = fee * $X) SEEK $X FROM 0 TO 10 STEP 0.01
    SO THAT (SELECT sum(total) FROM revenue) = (SELECT sum(total) FROM revenue)) s";
const CUT: &str = "UPDATE plans SET rate = rate * $x";

fn started() -> Result<(Service, Connection)> {
    let service = Service::start(WHATIF, 1)?;
    let mut client = service.connect(0)?;
    client.execute(SETUP)?;
    for capture in CAPTURES {
        client.execute(&format!("CREATE CAPTURE {capture}"))?;
    }
    Ok((service, client))
}

/// The rows of a sweep, behind its one input.
fn swept(client: &mut Connection, sweep: &str) -> Result<Vec<Vec<Option<String>>>> {
    Ok(client.execute(sweep)?.rows.into_iter().map(|row| row[1..].to_vec()).collect())
}

#[test]
fn each_point_equals_its_scenario_written_out() -> Result<()> {
    let (_service, mut client) = started()?;
    let changed = "SELECT plan_id FROM (COMPARE SELECT * FROM revenue) c WHERE change = 'changed'";
    let cases = [
        (CUT.into(), format!("SELECT x FROM {BREAK_EVEN}"), &["0.8", "0.9"][..]),
        (CUT.into(), format!("SELECT * FROM (COMPARE SELECT x FROM {BREAK_EVEN}) c"), &["0.8", "0.9"]),
        (CUT.into(), "SELECT * FROM (SWEEP $y IN (1, 2) SELECT sum(total) * $x * $y FROM revenue) s".into(), &["1", "2"]),
        (format!("{CUT}; UPDATE plans SET fee = fee * (SELECT x FROM {BREAK_EVEN})"), "TABLE fees".into(), &["0.8", "0.9"]),
        (
            format!("UPDATE plans SET rate = 0 WHERE plan_id = $x; UPDATE plans SET fee = 0 WHERE plan_id IN ({changed})"),
            "TABLE fees".into(),
            &["1", "2"],
        ),
        (
            "UPDATE plans SET fee = (SELECT total FROM (WHAT IF (UPDATE plans SET fee = $x) TABLE fees) q)".into(),
            "SELECT * FROM (WHAT IF (UPDATE plans SET fee = fee * $X) SWEEP $X IN (5, 7) TABLE fees) s".into(),
            &["1", "2"],
        ),
        (
            "UPDATE plans SET fee = (SELECT * FROM (WHAT IF () SELECT * FROM what_if('fees', 'UPDATE plans SET fee = $x')) q)".into(),
            "TABLE fees".into(),
            &["1", "2"],
        ),
        (String::new(), "SELECT total_baseline FROM (COMPARE SELECT total FROM revenue WHERE plan_id = $x) c".into(), &["1", "2"]),
        (String::new(), "SELECT * FROM (WHAT IF () SELECT round(total / 7, $x) FROM fees) q".into(), &["1", "4"]),
        (String::new(), "SELECT * FROM what_if('fees', 'UPDATE plans SET fee = $x')".into(), &["1", "2"]),
        (
            "UPDATE plans SET rate = 0".into(),
            "SELECT rows_in FROM trace('revenue', 'plan_id <= $x'), fees".into(),
            &["0", "1", "2", "3", "4", "5", "6", "7"],
        ),
        (
            "UPDATE plans SET fee = (SELECT total FROM what_if('fees', 'UPDATE plans SET fee = $x'));
             UPDATE plans SET fee = (SELECT * FROM (WHAT IF () TABLE fees) q)".into(),
            "TABLE fees".into(),
            &["1", "2"],
        ),
        (String::new(), "SELECT n / 2 FROM (WHAT IF () SELECT $x AS n FROM fees) q".into(), &["3", "3.5"]),
    ];
    for (statements, select, values) in cases {
        let mut alone = vec![];
        for value in values {
            alone.extend(client.execute(&format!("WHAT IF ({statements}) {select}").replace("$x", value))?.rows);
        }
        let sweep = format!("WHAT IF ({statements}) SWEEP $x IN ({}) {select}", values.join(", "));
        assert_eq!(swept(&mut client, &sweep)?, alone, "{sweep}");
        assert_eq!(swept(&mut client, &format!("SELECT * FROM ({sweep}) whole"))?, alone, "{sweep}");
    }
    Ok(())
}

#[test]
fn an_input_sets_the_parameter_of_a_capture_in_a_question() -> Result<()> {
    let (_service, mut client) = started()?;
    let direct = swept(&mut client, "SWEEP $free IN (30, 60) SELECT sum(total) FROM revenue")?;
    for from in [
        "(COMPARE SELECT sum(total) FROM revenue) c",
        "(WHAT IF () SELECT * FROM (COMPARE SELECT sum(total) FROM revenue) c) q",
        "(COMPARE SELECT sum(total) FROM revenue) c, (COMPARE TABLE fees) lacking",
    ] {
        assert_eq!(swept(&mut client, &format!("SWEEP $free IN (30, 60) SELECT sum_scenario FROM {from}"))?, direct);
    }
    let unused = format!("SWEEP $x IN (1, 2) SELECT * FROM {BREAK_EVEN}");
    assert!(client.run(&unused)?.is_err_and(|failure| failure.to_string().starts_with("42P02")));
    Ok(())
}

#[test]
fn a_named_scenario_is_swept_as_its_statements_are() -> Result<()> {
    let (_service, mut client) = started()?;
    let by_sheet =
        "UPDATE sheet SET rate = rate * $x; UPDATE plans p SET rate = s.rate FROM sheet s WHERE s.plan_id = p.plan_id";
    for (statements, select) in
        [(CUT, "SELECT * FROM (COMPARE TABLE revenue) c"), (by_sheet, "SELECT sum(total) FROM revenue")]
    {
        client.execute(&format!("CREATE OR REPLACE SCENARIO cut AS ({statements})"))?;
        let [typed, named] =
            [statements, "SCENARIO cut"].map(|own| format!("WHAT IF ({own}) SWEEP $x IN (0.8, 0.9) {select}"));
        assert_eq!(swept(&mut client, &named)?, swept(&mut client, &typed)?);
    }
    Ok(())
}

#[test]
fn shapley_asks_a_statements_question_in_each_subset() -> Result<()> {
    let (_service, mut client) = started()?;
    let (a, b) = (CUT.replace("$x", "0.8"), format!("UPDATE plans SET fee = fee * (SELECT x FROM {BREAK_EVEN})"));
    let mut worth = vec![];
    for statements in ["", &a, &b, &format!("{a}; {b}")] {
        let answer = client.execute(&format!("WHAT IF ({statements}) SELECT sum(total) FROM revenue"))?;
        worth.push(answer.scalar().unwrap().to_owned());
    }
    let [none, only_a, only_b, both] = &worth[..] else { unreachable!() };
    let shapley = format!("WHAT IF ({a}; {b}) COMPARE SHAPLEY SELECT sum(total) FROM revenue");
    let shares = format!("({only_a} - {none} + {both} - {only_b}) / 2, ({only_b} - {none} + {both} - {only_a}) / 2");
    let right = client.execute(&format!("SELECT count(*) FROM ({shapley}) s WHERE sum_difference IN ({shares})"))?;
    assert_eq!(right.scalar(), Some("2"));
    Ok(())
}

#[test]
fn a_range_goes_by_the_same_places_for_an_analyst() -> Result<()> {
    let (_service, mut client) = started()?;
    client.execute("CREATE ROLE analyst; GRANT SELECT ON fees, plans TO analyst")?;
    client.execute("SET ROLE analyst")?;
    let set = "WHAT IF (UPDATE plans SET fee = $fee)";
    for (outer, inner) in [(set, ""), ("", set)] {
        let seek = format!(
            "{outer} SEEK $fee FROM 0 TO 9 SO THAT (SELECT total_scenario FROM ({inner} COMPARE TABLE fees) c) = 5"
        );
        assert_eq!(client.execute(&seek)?.rows[0][1].as_deref(), Some("2.50"));
    }
    Ok(())
}

#[test]
fn compare_finds_the_keys_of_a_question_and_of_distinct() -> Result<()> {
    let (_service, mut client) = started()?;
    for (key, select) in [
        ("plan_id", "SELECT * FROM (WHAT IF (UPDATE plans SET fee = 1) SELECT * FROM revenue ORDER BY total) q"),
        ("band", "SELECT DISTINCT round(total / 100) AS band FROM revenue"),
    ] {
        let [by, plain] =
            [&format!("BY ({key})"), ""].map(|by| format!("WHAT IF (UPDATE plans SET rate = 1) COMPARE {by} {select}"));
        assert_eq!(client.execute(&plain)?.rows, client.execute(&by)?.rows);
    }
    Ok(())
}

/// The terms are too many for one node, so the points are sent to the others.
#[test]
fn seek_tries_integers_and_bigints_apart() -> Result<()> {
    let service = Service::start(WHATIF, 3)?;
    let mut client = service.connect(0)?;
    client.execute(
        "CREATE TABLE plans (plan_id integer, included bigint) DISTRIBUTED REPLICATED;
         CREATE TABLE sessions (id bigint, plan_id integer, bytes bigint);
         INSERT INTO plans VALUES (1, 1000000000);
         INSERT INTO sessions SELECT n, 1, n * 4000::bigint FROM generate_series(1, 2500000) n",
    )?;
    client.execute(
        "CREATE CAPTURE overage AS SELECT sum(greatest(bytes - included, 0)) FROM sessions JOIN plans USING (plan_id)
         ALLOW (UPDATE plans SET included)",
    )?;
    let found = client.execute(
        "WHAT IF (UPDATE plans SET included = $bytes) SEEK $bytes FROM 0 TO 10000000000 STEP 100000000
         SO THAT (TABLE overage) = 2000002000000000",
    )?;
    assert_eq!(found.rows[0][..2], [Some("exact".into()), Some("6000000000".into())]);
    Ok(())
}

#[test]
fn points_targets_and_questions_in_statements_see_the_tables_as_captured() -> Result<()> {
    let (_service, mut client) = started()?;
    let in_statement = "UPDATE plans SET fee = (SELECT max_baseline FROM (COMPARE SELECT max(fee) FROM plans) q)";
    let axis = "WHAT IF (UPDATE plans SET fee = $fee) SWEEP $fee IN (SELECT max(fee) FROM plans)";
    let statements = [
        format!("{axis} TABLE fees"),
        format!("SELECT * FROM what_if('fees', '{in_statement}')"),
        format!("{axis} SELECT total_scenario FROM (COMPARE TABLE fees) c"),
        format!("WHAT IF ({in_statement}) TABLE fees"),
        format!("WHAT IF ({in_statement}) COMPARE TABLE fees"),
        "WHAT IF (UPDATE plans SET fee = $fee) SEEK $fee FROM 0 TO 9 SO THAT (TABLE fees) = (SELECT 4 * max(fee) FROM plans)".into(),
    ];
    let answers =
        |client: &mut Connection| statements.iter().map(|it| Ok(client.execute(it)?.rows)).collect::<Result<Vec<_>>>();
    let before = answers(&mut client)?;
    client.execute("UPDATE plans SET fee = 2")?;
    assert_eq!(answers(&mut client)?, before);

    client.execute("CREATE CAPTURE newer AS SELECT sum(fee) AS total FROM plans ALLOW (ALL)")?;
    let both = format!("WHAT IF ({in_statement}) SELECT newer.total FROM fees, newer");
    let refusal = |client: &mut Connection, text: &str| format!("{:?}", client.execute(text).map(|it| it.rows));
    assert_eq!(client.execute(&both)?.scalar(), Some("4.00"));
    assert!(refusal(&mut client, &format!("{axis} SELECT * FROM fees, newer")).contains("have different versions of"));
    assert_eq!(client.execute(&format!("SELECT f.* FROM what_if('fees', '{in_statement}') f, newer"))?.rows, before[1]);
    client.execute("REFRESH CAPTURE fees")?;
    assert_eq!(client.execute(&both)?.scalar(), Some("4.00"));

    let first = "SWEEP $x IN (SELECT max(x) FROM plans p (x)) SELECT $x FROM fees";
    client.execute("ALTER TABLE plans DROP COLUMN plan_id")?;
    assert_eq!(client.execute(first)?.rows[0][0].as_deref(), Some("0.020000"));
    client.execute("ALTER TABLE plans ADD COLUMN promo integer")?;
    client.execute("UPDATE plans SET fee = 3")?;
    assert_eq!(client.execute(&statements[0])?.rows[0][0].as_deref(), Some("2.00"));
    assert_eq!(client.execute(&statements[3])?.scalar(), Some("4.00"));
    let newer = "SWEEP $x IN (SELECT promo FROM (VALUES (9)) o (promo) WHERE promo IN (SELECT promo FROM plans)) SELECT $x FROM fees";
    assert!(refusal(&mut client, newer).contains("is newer than capture"));
    client.execute("CREATE OR REPLACE CAPTURE fees AS SELECT sum(fee) AS total FROM plans ALLOW (ALL)")?;
    assert_eq!(client.execute(first)?.rows[0][0].as_deref(), Some("0.020000"));
    client.execute("DROP TABLE plans")?;
    client.execute("CREATE TABLE plans AS SELECT 1 AS fee")?;
    assert!(refusal(&mut client, first).contains("was made from is gone"));
    Ok(())
}

#[test]
fn seek_names_a_neighbour_of_the_crossing() -> Result<()> {
    let (_service, mut client) = started()?;
    let found =
        client.execute("WHAT IF (UPDATE plans SET fee = $n / 100) SEEK $n FROM 0 TO 999 SO THAT (TABLE fees) = 6.5")?;
    assert_eq!(found.rows[0][..2], [Some("nearest".into()), Some("399".into())]);
    Ok(())
}

#[test]
fn a_sum_beside_a_key_under_distinct_is_compared() -> Result<()> {
    let (_service, mut client) = started()?;
    for select in [
        "plan_id::text, total FROM revenue",
        "plan_id, total FROM revenue JOIN calls USING (plan_id)",
        "total FROM revenue WHERE plan_id = 1",
    ] {
        let compare = format!("WHAT IF (UPDATE plans SET rate = 1) COMPARE SELECT DISTINCT {select}");
        assert_eq!(client.execute(&format!("SELECT DISTINCT change FROM ({compare}) c"))?.scalar(), Some("changed"));
    }
    Ok(())
}

#[test]
fn an_exploration_in_from_hands_on_declared_types() -> Result<()> {
    let (_service, mut client) = started()?;
    let compare = "COMPARE BY (fee) SELECT fee FROM plans";
    for question in [
        compare,
        "SWEEP $x IN (1, 2) SELECT fee, $x AS n FROM plans",
        &format!("SWEEP $x IN (1, 2) SELECT * FROM ({compare} WHERE plan_id = $x) c"),
    ] {
        client.execute(&format!("DROP VIEW IF EXISTS asked; CREATE VIEW asked AS SELECT fee FROM ({question}) q"))?;
        let listed =
            client.execute("SELECT numeric_precision FROM information_schema.columns WHERE table_name = 'asked'")?;
        assert_eq!(listed.scalar(), Some("8"), "{question}");
    }
    Ok(())
}

#[test]
fn a_parameter_beside_an_input_has_a_type_for_all_points() -> Result<()> {
    const NUMERIC: u32 = 1700;
    const NUMERIC_ARRAY: u32 = 1231;
    let (_service, mut client) = started()?;
    let in_axis = "SWEEP $n IN (SELECT generate_series(1, $1)) SELECT total * $n / $1 FROM fees";
    assert_eq!(client.parameter_types(in_axis)?, client.parameter_types("SELECT $1::integer")?);
    for points in ["0.9, 1", "1, 0.9"] {
        for (fee, select, right) in [
            ("$f + $1", "TABLE fees", NUMERIC),
            ("$f + $1", "SELECT * FROM (COMPARE TABLE fees) c", NUMERIC),
            ("$f", "SELECT total * ($f * $1) FROM fees", NUMERIC),
            ("0 WHERE $f = ANY ($1)", "TABLE fees", NUMERIC_ARRAY),
        ] {
            let sweep = format!("WHAT IF (UPDATE plans SET fee = {fee}) SWEEP $f IN ({points}) {select}");
            assert_eq!(client.parameter_types(&sweep)?, Some(vec![right]), "{sweep}");
        }
    }
    Ok(())
}

#[test]
fn a_new_captures_parameters_have_the_types_of_their_uses() -> Result<()> {
    let (_service, mut client) = started()?;
    client.execute("CREATE VIEW offered AS TABLE plans")?;
    for (table, allow) in [("plans", ""), ("offered", "ALLOW (ALL; WHY NOT; SET $p integer DEFAULT 1 IN (1, 2))")] {
        let query = format!("SELECT sum(fee * $1) FROM {table} WHERE plan_id >= $2");
        let create = format!("CREATE OR REPLACE CAPTURE bound AS {query} {allow}");
        assert_eq!(client.parameter_types(&create)?, client.parameter_types(&query)?);
        assert!(client.run_bound(&create, &[Some("1.5".into()), Some("1".into())])?.is_ok());
    }
    Ok(())
}

/// Each question takes the statements before it in again, and must find the rows of theirs.
#[test]
fn a_row_of_large_questions_does_not_nest() -> Result<()> {
    let (_service, mut client) = started()?;
    client.execute("CREATE TABLE notes AS SELECT repeat('x', 1000) || n AS note FROM generate_series(1, 1000) n")?;
    let step = "UPDATE plans SET fee = fee + (SELECT count(note) FROM (WHAT IF () SELECT note || fee AS note FROM notes, plans) q)";
    let total = client.execute(&format!("WHAT IF ({}) TABLE fees", [step; 10].join("; ")))?;
    assert_eq!(total.scalar(), Some("40000.75"));
    Ok(())
}

#[test]
fn a_sweep_of_many_points_tells_of_a_mistyped_number() -> Result<()> {
    let (_service, mut client) = started()?;
    for (plans, is_told) in [("1, 21, 2", true), ("1, 2", false)] {
        client.notices.clear();
        client.execute(&format!(
            "WHAT IF (UPDATE plans SET fee = $fee WHERE plan_id = $plan) SWEEP $plan IN ({plans}), $fee FROM 1 TO 5 TABLE fees"
        ))?;
        assert_eq!(client.notices.iter().any(|notice| notice.contains("changes no row")), is_told);
    }
    Ok(())
}

#[test]
fn a_question_counts_its_own_changes_beside_those_that_it_takes_over() -> Result<()> {
    let (_service, mut client) = started()?;
    client.execute(
        "SET count_changes = on;
         WHAT IF (UPDATE plans SET fee = 1 WHERE plan_id = 1; DELETE FROM sheet WHERE plan_id = 77; DELETE FROM plans WHERE plan_id = 77;
           UPDATE plans SET fee = (SELECT * FROM (WHAT IF () SELECT count(*) FROM sheet, plans) q)) TABLE fees",
    )?;
    assert!(!client.notices.iter().any(|notice| notice.contains("UPDATE plans changes no row")));
    Ok(())
}
