//! That captures really fold, and that scenarios really take the short ways.

use anyhow::{Context, Result};
use bench::{Connection, Service};
use larkspur::{Generator, Workload};

use crate::WHATIF;

const REVENUE: &str = "
    SELECT cu.region, date_trunc('month', c.started_at)::date AS month, count(*) AS calls,
           sum((p.setup_fee + c.seconds * p.rate) * (1 - c.discount)) AS revenue
    FROM calls c JOIN customers cu USING (customer_id) JOIN plans p USING (plan_id)
    WHERE c.billable AND cu.status = 'active' AND c.seconds >= $min_seconds
    GROUP BY 1, 2";

struct Larkspur {
    client: Connection,
    service: Service,
}

impl Larkspur {
    fn with_calls(calls: u64) -> Result<Larkspur> {
        let (service, generator) = (Service::start(WHATIF, 1)?, Generator::new(calls, 1));
        let mut client = service.connect(0)?;
        for table in Workload::larkspur().tables {
            client.execute(&table.create(&generator))?;
            client.execute(&generator.copy(table.name))?;
        }
        Ok(Larkspur { client, service })
    }

    /// Captures the query as `c`, and tells how many terms its finest level has.
    fn finest(&mut self, query: &str, allow: &str) -> Result<u64> {
        self.client.notices.clear();
        self.client.execute(&format!("CREATE OR REPLACE CAPTURE c AS {query} ALLOW ({allow})"))?;
        let notice = self
            .client
            .notices
            .iter()
            .find(|notice| notice.contains(" terms for ") && !notice.contains("storing"))
            .context("no level")?;
        Ok(notice.split(' ').next().context("no count")?.parse()?)
    }

    fn text(&mut self, statement: &str) -> Result<String> {
        Ok(self.client.execute(statement)?.to_string())
    }
}

fn revenue() -> String {
    REVENUE.replace("$min_seconds", "1")
}

#[test]
fn prices_alone_keep_under_fifty_thousand_terms_however_many_calls() -> Result<()> {
    for calls in [300_000, 6_000_000] {
        let terms = Larkspur::with_calls(calls)?.finest(&revenue(), "UPDATE plans SET rate, setup_fee")?;
        assert!(terms < 50_000, "{terms} terms for {calls} calls");
    }
    Ok(())
}

#[test]
fn plans_to_move_to_add_terms_and_do_not_multiply_them() -> Result<()> {
    let mut larkspur = Larkspur::with_calls(300_000)?;
    let allow = "UPDATE customers SET plan_id BY (region, segment)";
    let among_200 = larkspur.finest(&revenue(), allow)?;
    let more: Vec<_> = (1001..=2800).map(|id| format!("({id}, 'New', 'prepaid', 0.001, 0.01, 5, 0)")).collect();
    larkspur.client.execute(&format!("INSERT INTO plans VALUES {}", more.join(", ")))?;
    assert!(among_200 <= 1000 * 12 + 200, "{among_200} terms for 1,000 customers in 12 months");
    assert_eq!(larkspur.finest(&revenue(), allow)?, among_200 + 1800);
    Ok(())
}

#[test]
fn terms_are_pruned_and_merged_to_what_the_declaration_can_tell_apart() -> Result<()> {
    let mut larkspur = Larkspur::with_calls(300_000)?;
    let query = "SELECT kind, sum(seconds) FROM calls WHERE seconds >= $least GROUP BY 1";
    let kinds = 4;
    assert_eq!(larkspur.finest(query, "SET $least integer DEFAULT 5 IN (5, 10, 30)")?, kinds * 3);
    assert_eq!(larkspur.finest(query, "SET $least integer DEFAULT 5 BETWEEN 5 AND 14")?, kinds * 11);
    assert!(larkspur.finest(query, "SET $least integer DEFAULT 5")? > kinds * 500);

    let query = "SELECT sum(seconds * discount) FROM calls";
    let discounts = 2;
    assert_eq!(larkspur.finest(query, "UPDATE calls SET discount BY (seconds) WHERE seconds <= 10")?, discounts * 11);
    Ok(())
}

#[test]
fn extremes_integers_and_left_joins_fold_too() -> Result<()> {
    let mut larkspur = Larkspur::with_calls(300_000)?;
    let query = "SELECT max(c.seconds * p.rate), sum(c.seconds * p.included_seconds)
                 FROM calls c JOIN customers USING (customer_id) JOIN plans p USING (plan_id)";
    assert!(larkspur.finest(query, "UPDATE plans SET rate, included_seconds")? <= 200);
    let overflow = larkspur.client.run("WHAT IF (UPDATE plans SET included_seconds = 2000000) SELECT * FROM c")?;
    assert_eq!(overflow.expect_err("one call's product overflows").code, "22003");

    let query = "SELECT cu.segment, count(*) FROM calls LEFT JOIN customers cu USING (customer_id) GROUP BY 1";
    assert_eq!(larkspur.finest(query, "DELETE FROM customers BY (segment)")?, 5);
    Ok(())
}

#[test]
fn a_distinct_aggregate_adds_terms_and_does_not_multiply_them() -> Result<()> {
    let mut larkspur = Larkspur::with_calls(600_000)?;
    let query = "SELECT p.family, count(DISTINCT extract(month FROM started_at)), sum(round(seconds / 60 * p.rate, 2))
                 FROM calls JOIN customers USING (customer_id) JOIN plans p USING (plan_id) GROUP BY 1 ORDER BY 1";
    let finest = larkspur.finest(query, "UPDATE plans SET rate")?;
    let scenario = "WHAT IF (UPDATE plans SET rate = rate * 2) SELECT * FROM c";
    let together = larkspur.text(
        "SELECT count(*) FROM (SELECT DISTINCT plan_id, extract(month FROM started_at), seconds / 60
                               FROM calls JOIN customers USING (customer_id) JOIN plans USING (plan_id)) keys",
    )?;
    let together = together.lines().find_map(|line| line.trim().parse::<u64>().ok()).context("no count")?;
    assert!(finest * 3 < together, "{finest} of {together} terms");
    let explained = larkspur.text(&format!("EXPLAIN {scenario}"))?;
    let terms = explained.split_once(" terms, for ").and_then(|(head, _)| head.rsplit(' ').next());
    assert!(terms.context("no level")?.parse::<u64>()? * 3 < together, "{explained}");
    let rerun = larkspur.client.execute(&query.replace("p.rate", "p.rate * 2"))?;
    assert!(larkspur.client.execute(scenario)?.equals(&rerun, true));
    Ok(())
}

#[test]
fn a_live_join_keeps_and_sums_only_the_rows_that_can_find_a_partner() -> Result<()> {
    let mut larkspur = Larkspur::with_calls(300_000)?;
    let (allow, halve) = ("UPDATE calls SET seconds BY (kind)", "UPDATE calls SET seconds = seconds / 2");
    let query = "SELECT count(*) FROM customers cu WHERE region = 'Islands'
                 AND EXISTS (SELECT FROM calls c WHERE c.customer_id = cu.customer_id AND seconds > 600)";
    let terms = larkspur.finest(query, allow)?;
    assert!(terms < 20_000, "{terms} terms for a twentieth of the customers");
    let rerun = larkspur.client.execute(&query.replace("seconds", "seconds / 2"))?;
    assert!(larkspur.client.execute(&format!("WHAT IF ({halve}) SELECT * FROM c"))?.equals(&rerun, true));

    let query = "SELECT max(total) FROM (SELECT customer_id, sum(seconds) AS total FROM calls GROUP BY 1) u
                 JOIN customers USING (customer_id) WHERE region = 'Islands'";
    larkspur.finest(query, &format!("{allow}; UPDATE customers SET region"))?;
    let merge = "UPDATE customers SET region = 'Islands' WHERE region = 'Highlands'";
    let scenario = format!("WHAT IF ({halve}; {merge}) SELECT * FROM c");
    assert!(larkspur.text(&format!("EXPLAIN {scenario}"))?.contains("Semi join"));
    let rerun = query.replace("(seconds)", "(seconds / 2)").replace("= 'Islands'", "IN ('Islands', 'Highlands')");
    let rerun = larkspur.client.execute(&rerun)?;
    assert!(larkspur.client.execute(&scenario)?.equals(&rerun, true));
    Ok(())
}

#[test]
fn why_not_shares_the_finest_terms_and_leaves_scenarios_no_more_to_read() -> Result<()> {
    let mut larkspur = Larkspur::with_calls(600_000)?;
    let folded = "UPDATE customers SET plan_id BY (region, segment); UPDATE calls SET discount BY (seconds)";
    let merged = larkspur.finest(&revenue(), folded)?;
    assert_eq!(larkspur.finest(&revenue(), &format!("{folded}; WHY NOT"))?, merged);

    larkspur.client.execute("SET merge_limit_terms = 0")?;
    // Each bound is less than a second copy of the finest terms would take.
    for (allow, extra_bytes_max) in
        [(folded, 900_000), ("DELETE FROM calls BY (call_id, seconds, started_at)", 2_000_000)]
    {
        let mut size = |allow: &str| {
            let terms = larkspur.finest(&revenue(), allow)?;
            let bytes = larkspur.client.execute("SELECT bytes FROM whatif.captures")?;
            anyhow::Ok((terms, bytes.scalar().context("no capture")?.parse::<u64>()?))
        };
        let (alone, with) = (size(allow)?, size(&format!("{allow}; WHY NOT"))?);
        assert!(with.0 == alone.0 && with.1 < alone.1 + extra_bytes_max, "{with:?} terms and bytes against {alone:?}");
    }
    Ok(())
}

#[test]
fn variables_and_clues_are_made_on_the_scan_for_the_terms() -> Result<()> {
    let mut larkspur = Larkspur::with_calls(300_000)?;
    larkspur.service.restart_with(0, &[("WHATIF_LOG", "dataflow::outputs=debug")])?;
    larkspur.client = larkspur.service.connect(0)?;
    larkspur.client.execute("SET merge_limit_terms = 100000")?;
    larkspur.finest(&revenue(), "UPDATE customers SET plan_id; UPDATE calls SET discount BY (seconds); WHY NOT")?;
    assert!(larkspur.service.log().contains(r#""plans":3"#), "{}", larkspur.service.log_tail());

    let fails = "WHAT IF (UPDATE calls SET discount = 0.0 / (seconds - 7)) SELECT * FROM c";
    assert_eq!(larkspur.client.run(fails)?.map(drop).map_err(|failure| failure.code), Err("22012".into()));
    let question = "WHY NOT c WHERE region = 'Highlands' AND month = DATE '2026-03-01'";
    assert!(larkspur.text(question)?.contains("c.billable"));
    Ok(())
}

#[test]
fn a_parameter_that_adds_no_terms_joins_a_small_level() -> Result<()> {
    let mut larkspur = Larkspur::with_calls(300_000)?;
    let query = "SELECT kind, sum(seconds * $factor * p.rate)
                 FROM calls JOIN customers USING (customer_id) JOIN plans p USING (plan_id) GROUP BY 1";
    larkspur.client.execute("SET merge_limit_terms = 0; SET level_cache = wait")?;
    larkspur
        .finest(query, "DELETE FROM calls BY (kind); UPDATE customers SET plan_id; SET $factor integer DEFAULT 1")?;
    let scenario = "WHAT IF (DELETE FROM calls WHERE kind = 'local'; SET $factor = 2) SELECT * FROM c";
    let explained = larkspur.text(&format!("EXPLAIN {scenario}"))?;
    assert!(explained.contains("for DELETE FROM calls BY (kind); SET $factor"), "{explained}");
    Ok(())
}

#[test]
fn variables_that_do_not_fold_are_stored_once_and_still_cover_the_rows_that_the_query_drops() -> Result<()> {
    let mut larkspur = Larkspur::with_calls(600_000)?;
    let mut bytes = |allow: &str| {
        larkspur.finest(
            "SELECT kind, sum(seconds) FROM calls JOIN customers USING (customer_id) WHERE billable GROUP BY 1",
            allow,
        )?;
        let bytes = larkspur.client.execute("SELECT bytes FROM whatif.captures")?;
        anyhow::Ok(bytes.scalar().context("no capture")?.parse::<u64>()?)
    };
    // Twenty bits for the call and twelve for its seconds. A second copy would be as much again.
    let stored = bytes("UPDATE calls SET seconds BY (call_id)")?;
    assert!(stored < 600_000 * 6, "{stored} bytes");
    let dropped = larkspur.client.execute("SELECT min(call_id) FROM calls WHERE NOT billable")?;
    let dropped = dropped.scalar().context("no such call")?;
    let failure = larkspur
        .client
        .run(&format!("WHAT IF (UPDATE calls SET seconds = 1 / (call_id - {dropped})) SELECT * FROM c"))?;
    assert_eq!(failure.expect_err("one call divides by zero").code, "22012");
    Ok(())
}

#[test]
fn each_scenario_takes_the_shortest_way_and_gets_the_same_answer() -> Result<()> {
    let mut larkspur = Larkspur::with_calls(600_000)?;
    let allow = "UPDATE plans SET rate; UPDATE customers SET plan_id; UPDATE calls SET discount BY (call_id, seconds)";
    larkspur.finest(&revenue(), allow)?;
    let ways = [
        ("UPDATE plans SET rate = rate * 0.9", "for UPDATE plans SET rate", "Read directly"),
        ("UPDATE calls SET discount = 0.5 WHERE seconds < 100", "level 0", "Read directly"),
        ("UPDATE calls SET discount = 0.5 WHERE call_id IN (7, 4711)", "level 0", FEW_BY_CIRCUIT),
        ("UPDATE calls SET discount = 0.5 WHERE call_id BETWEEN 300000 AND 300900", "level 0", FEW_BY_CIRCUIT),
        ("UPDATE calls SET discount = 0.5 WHERE seconds > 9 AND call_id IN (7, 4711)", "level 0", FEW_BY_CIRCUIT),
    ];
    ways.into_iter().try_for_each(|(statement, level, way)| assert_way(&mut larkspur, statement, level, way))?;
    // One kernel cannot do two aggregations.
    larkspur.client.execute("RESET ALL; SET circuits = off")?;
    larkspur.finest(&format!("SELECT region, max(revenue) FROM ({}) months GROUP BY 1", revenue()), allow)?;
    assert_way(&mut larkspur, "UPDATE calls SET discount = 0.5 WHERE seconds < 100", "level 0", "Factorised")
}

const FEW_BY_CIRCUIT: &str = "In circuits";

fn assert_way(larkspur: &mut Larkspur, statement: &str, level: &str, way: &str) -> Result<()> {
    let scenario = format!("WHAT IF ({statement}) SELECT * FROM c ORDER BY 1, 2");
    larkspur.client.execute("RESET ALL; SET circuits = off")?;
    let explained = larkspur.client.execute(&format!("EXPLAIN {scenario}"))?.golden_rows().concat().join("\n");
    assert!(explained.contains(level) && (way == FEW_BY_CIRCUIT || explained.contains(way)), "{explained}");
    let quick = larkspur.client.execute(&scenario)?;
    larkspur.client.execute("RESET circuits; SET level_cache = off")?;
    let explained = larkspur.text(&format!("EXPLAIN {scenario}"))?;
    assert!(explained.contains(level), "{explained}");
    if way == FEW_BY_CIRCUIT {
        crate::governing::eventually(statement, || {
            let told = larkspur.text(&format!("EXPLAIN ANALYZE {scenario}")).unwrap();
            told.contains(way) && crate::circuits::terms_read(&told).unwrap() < 5000
        });
    }
    assert!(quick.equals(&larkspur.client.execute(&scenario)?, true), "by circuits: {statement}");
    larkspur.client.execute("SET long_scan_terms = '1000M'")?;
    larkspur.client.execute("SET fast_paths = off")?;
    assert!(quick.equals(&larkspur.client.execute(&scenario)?, true), "{statement}");
    Ok(())
}

#[test]
fn groups_that_no_value_of_a_parameter_lets_through_are_not_read() -> Result<()> {
    let mut larkspur = Larkspur::with_calls(300_000)?;
    let totals = "SELECT sum(seconds) FROM calls GROUP BY customer_id ORDER BY 1 DESC LIMIT 1 OFFSET";
    let mut total_after = |customers: u32| {
        let total = larkspur.client.execute(&format!("{totals} {customers}"))?;
        anyhow::Ok(total.scalar().context("too few customers")?.to_owned())
    };
    let (low, high) = (total_after(20)?, total_after(5)?);
    let query = "SELECT customer_id, max(started_at), sum(seconds) FROM calls
        WHERE customer_id IN (SELECT customer_id FROM calls GROUP BY 1 HAVING sum(seconds) > $least)
        GROUP BY 1 ORDER BY 1";
    let allow =
        format!("UPDATE calls SET seconds BY (kind); SET $least bigint DEFAULT {high} BETWEEN {low} AND {high}");
    larkspur.client.execute("SET shrink_thresholds = 10")?;
    larkspur.client.execute(&format!("CREATE CAPTURE c AS {query} ALLOW ({allow})"))?;
    let scenario = format!("WHAT IF (SET $least = {low}) SELECT * FROM c");
    let explained = larkspur.text(&format!("EXPLAIN {scenario}"))?;
    assert!(explained.contains(", 40 terms"), "{explained}");
    larkspur.client.execute("SET long_scan_terms = 1")?;
    for (statement, seconds) in [("", "seconds"), ("UPDATE calls SET seconds = seconds * 2;", "seconds * 2")] {
        let rerun = query.replace("$least", &low).replace("seconds", seconds);
        let scenario = format!("WHAT IF ({statement} SET $least = {low}) SELECT * FROM c");
        assert!(larkspur.client.execute(&scenario)?.equals(&larkspur.client.execute(&rerun)?, true), "{statement}");
    }
    Ok(())
}

#[test]
fn a_few_rows_are_patched_in_even_if_only_their_table_has_classes() -> Result<()> {
    let mut larkspur = Larkspur::with_calls(600_000)?;
    let query = "SELECT kind, sum(seconds * discount) FROM calls GROUP BY 1 ORDER BY 1";
    larkspur.finest(query, "UPDATE calls SET discount BY (call_id)")?;
    let scenario = "WHAT IF (UPDATE calls SET discount = 0.5 WHERE call_id IN (7, 4711)) SELECT * FROM c";
    crate::governing::eventually("a circuit computes few rows", || {
        let told = larkspur.text(&format!("EXPLAIN ANALYZE {scenario}")).unwrap();
        told.contains("In circuits") && crate::circuits::terms_read(&told).unwrap() < 100
    });
    let rerun = query.replace("discount", "CASE WHEN call_id IN (7, 4711) THEN 0.5 ELSE discount END");
    let rerun = larkspur.client.execute(&rerun)?;
    assert!(larkspur.client.execute(scenario)?.equals(&rerun, true));
    larkspur.client.execute("SET circuits = off")?;
    assert!(larkspur.client.execute(scenario)?.equals(&rerun, true));
    Ok(())
}

#[test]
fn a_capture_over_its_budget_names_the_class_that_costs_most() -> Result<()> {
    let mut larkspur = Larkspur::with_calls(300_000)?;
    let create = format!("CREATE CAPTURE c AS {} ALLOW (UPDATE plans SET rate; DELETE FROM calls)", revenue());
    assert!(larkspur.text(&format!("EXPLAIN {create}"))?.contains("DELETE FROM calls"));
    larkspur.client.execute("SET capture_budget = '100kB'")?;
    let failure = larkspur.client.run(&create)?.expect_err("each call is a term");
    assert!(failure.code == "WI003" && failure.message.contains("DELETE FROM calls"), "{failure}");
    assert_eq!(larkspur.client.run("SELECT * FROM c")?.expect_err("it was never committed").code, "42P01");
    Ok(())
}

#[test]
fn a_polynomial_can_be_read() -> Result<()> {
    let mut larkspur = Larkspur::with_calls(60_000)?;
    larkspur
        .finest(REVENUE, "UPDATE plans SET rate BY (plan_id); SET $min_seconds integer DEFAULT 1 BETWEEN 1 AND 30")?;
    let shown = larkspur.text("SHOW POLYNOMIAL c WHERE region = 'Capital' AND month = DATE '2026-12-01' LIMIT 3")?;
    for piece in ["region=Capital, month=2026-12-01", ">= $min_seconds]", "plans(plan_id=", ").rate"] {
        assert!(shown.contains(piece), "{shown}");
    }
    Ok(())
}

#[test]
fn a_property_is_extracted_once_though_the_terms_hold_its_document() -> Result<()> {
    let mut larkspur = Larkspur::with_calls(1_000)?;
    larkspur.client.execute(
        "CREATE TABLE events AS SELECT n % 5 AS plan_id, jsonb_build_object('quantity', n) AS properties
         FROM generate_series(1, 1000) n",
    )?;
    let query = "SELECT sum((properties ->> 'quantity')::numeric * rate) FROM events JOIN plans USING (plan_id)";
    larkspur.finest(query, "UPDATE events SET plan_id")?;
    let plan = larkspur.text("EXPLAIN WHAT IF (UPDATE events SET plan_id = 1 WHERE properties ? 'a') TABLE c")?;
    assert!(plan.contains("Scan terms") && !plan.contains("->>"), "{plan}");
    Ok(())
}
