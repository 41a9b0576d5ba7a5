//! Levels that are made on demand, and only cached.

use anyhow::{Context, Result};

use crate::circuits::{analyzed, terms_read};
use crate::factorised::Star;
use crate::governing::eventually;

const TOTALS: &str = "SELECT h, sum(x) FROM f GROUP BY 1";

/// With `TOTALS` captured so that each fact is a variable.
fn wide(nodes: usize, mode: &str) -> Result<Star> {
    let mut star = Star::on(nodes)?;
    star.client.execute(&format!("SET level_cache = {mode}"))?;
    star.capture(TOTALS, "DELETE FROM f; UPDATE f SET h, x")?;
    Ok(star)
}

fn cached(star: &mut Star, columns: &str) -> Vec<String> {
    let rows = star.client.execute(&format!("SELECT {columns} FROM whatif.cached_levels ORDER BY 1")).unwrap();
    rows.golden_rows().iter().map(|row| row.join(" | ")).collect()
}

#[test]
fn one_column_of_a_wide_class_has_a_small_level() -> Result<()> {
    let mut star = wide(1, "wait")?;
    assert!(star.ask(TOTALS, "DELETE FROM f WHERE h < 12")?.contains("24 terms, for DELETE FROM f BY (h)"));
    assert!(star.ask(TOTALS, "UPDATE f SET h = 3 WHERE b < 9")?.contains("for UPDATE f SET h BY (b)"));
    let by_id = star.ask(TOTALS, "UPDATE f SET x = 1, h = 2 WHERE id % 2 = 0; DELETE FROM f WHERE a + b + id < 99")?;
    assert!(by_id.contains("level 0") && by_id.contains("not worth making"), "{by_id}");

    let query = "SELECT tag, sum(x * w) FROM f JOIN tags USING (b) WHERE x >= least AND tag = 0 GROUP BY 1";
    star.capture(query, "UPDATE tags SET w, least")?;
    assert!(star.ask(query, "UPDATE tags SET w = w * 2")?.contains("for UPDATE tags SET w BY ()"));
    assert!(star.ask(query, "UPDATE tags SET least = 3")?.contains("level 0"));

    let query = "SELECT sum(x) FROM f";
    star.capture(query, "DELETE FROM f")?;
    assert!(star.ask(query, "DELETE FROM f WHERE h < 12")?.contains("for DELETE FROM f BY (h)"));
    assert!(star.ask(query, "DELETE FROM f WHERE h < 12; DELETE FROM f WHERE x < 500")?.contains("level 0"));
    Ok(())
}

#[test]
fn a_join_is_made_for_each_of_the_few_values_that_its_one_live_key_could_take() -> Result<()> {
    let mut star = wide(1, "wait")?;
    let query = "SELECT sum(x * z) FROM f JOIN a USING (a) JOIN b USING (b) JOIN p USING (k, m, h)";
    star.capture(query, "UPDATE b SET m; UPDATE a SET k; DELETE FROM f")?;
    star.ask(query, "UPDATE b SET m = 2 WHERE b > 50; DELETE FROM f WHERE b = 7")?;
    assert_eq!(cached(&mut star, "terms"), [(200 * 6).to_string()]);
    Ok(())
}

#[test]
fn the_first_of_a_shape_does_not_wait_and_other_values_find_its_level() -> Result<()> {
    let mut star = wide(1, "on")?;
    let first = star.client.execute("EXPLAIN WHAT IF (DELETE FROM f WHERE b < 90) SELECT * FROM c")?;
    assert!(first.golden_rows().concat().concat().contains("is not cached yet"), "{first}");
    eventually("the level is made", || {
        cached(&mut star, "capture, allows, terms") == ["c | DELETE FROM f BY (b) | 4800"]
    });
    assert!(star.ask(TOTALS, "DELETE FROM f WHERE b % 7 = 1")?.contains("A cached level"));
    Ok(())
}

/// Levels are made in the order in which they were ordered.
#[test]
fn a_scenario_that_gets_no_answer_orders_no_level() -> Result<()> {
    let mut star = wide(1, "on")?;
    assert!(star.client.run("WHAT IF (DELETE FROM f WHERE h < 12) SELECT 1 / (count(*) - 12) FROM c")?.is_err());
    star.client.execute("WHAT IF (DELETE FROM f WHERE b < 90) SELECT * FROM c")?;
    let answered = "DELETE FROM f BY (b)".to_owned();
    eventually("the level is made", || cached(&mut star, "allows").contains(&answered));
    assert_eq!(cached(&mut star, "allows"), [answered]);
    Ok(())
}

#[test]
fn no_long_pass_is_made_for_a_version_that_its_schedule_will_soon_replace() -> Result<()> {
    let mut star = wide(1, "on")?;
    star.client.execute("SET shrink_thresholds = 100000")?;
    for (period, verdict) in [("1 minute", "would not pay before the next refresh"), ("30 days", "is not cached yet")] {
        star.client.execute(&format!("ALTER CAPTURE c REFRESH EVERY '{period}'"))?;
        let told = star.client.execute("EXPLAIN WHAT IF (DELETE FROM f WHERE b < 90) SELECT * FROM c")?;
        assert!(told.golden_rows().concat().concat().contains(verdict), "{told}");
    }
    Ok(())
}

#[test]
fn no_level_outlives_its_captures_version_on_any_node() -> Result<()> {
    let mut star = wide(3, "wait")?;
    let mut other = star.service.connect(2)?;
    other.execute("SET level_cache = wait")?;
    for (change, ending) in [("a < 99", "REFRESH CAPTURE c"), ("a < 500", "PURGE TABLE f"), ("a < 0", "DROP CAPTURE c")]
    {
        assert!(star.ask(TOTALS, "DELETE FROM f WHERE h < 12")?.contains("A cached level"));
        other.execute("WHAT IF (DELETE FROM f WHERE h = 1) SELECT * FROM c")?;
        assert_eq!(cached(&mut star, "nodes"), ["2"]);
        star.client.execute(&format!("DELETE FROM f WHERE {change}"))?;
        star.client.execute(ending)?;
        // After a refresh both nodes have a new level, which no scenario has read yet.
        let left = Vec::from_iter(ending.starts_with("REFRESH").then_some("2 | 0"));
        eventually("the levels go", || cached(&mut star, "nodes, scenarios") == left);
    }
    Ok(())
}

#[test]
fn a_level_beside_its_shards_may_lose_any_node() -> Result<()> {
    let mut star = wide(5, "wait")?;
    star.client.execute("SET merge_limit_terms = 0")?;
    let statement = "DELETE FROM f WHERE h < 12";
    assert!(star.ask(TOTALS, statement)?.contains("A cached level"));
    assert_eq!(cached(&mut star, "merged::text"), ["false"]);
    star.service.kill(3)?;
    assert!(star.ask(TOTALS, statement).context("without the node")?.contains("A cached level"));
    star.service.restart(3)?;
    star.service.connect(3)?;
    star.ask(TOTALS, statement).context("with its memory empty").map(drop)
}

#[test]
fn a_level_that_was_needless_beside_a_lost_one_is_made() -> Result<()> {
    let mut star = Star::on(3)?;
    let rows = "SELECT id, id % 24 AS h, id % 2 AS odd, id % 997 AS x FROM f";
    star.client.execute(&format!("CREATE TABLE g DISTRIBUTED BY (id) AS {rows}"))?;
    star.client.execute("SET merge_limit_terms = 0; SET level_cache = wait; SET unreachable_timeout = '2min'")?;
    let (query, statement) = ("SELECT sum(x) FROM g", "DELETE FROM g WHERE h < 12");
    star.capture(query, "DELETE FROM g")?;
    star.ask(query, "DELETE FROM g WHERE h + odd < 12")?;
    assert!(star.ask(query, statement)?.contains("not worth making"));
    star.service.kill(2)?;
    star.ask(query, statement).context("as the loss is found")?;
    let told = star.ask(query, statement)?;
    assert!(told.contains("A cached level") && !told.contains("just this shape"), "{told}");
    Ok(())
}

#[test]
fn a_level_that_one_node_has_had_made_serves_the_first_scenario_on_any_other() -> Result<()> {
    let mut star = wide(3, "wait")?;
    for (node, merge_limit_terms, column) in [(1, 0, "h"), (2, 5000, "b")] {
        let settings = format!("SET merge_limit_terms = {merge_limit_terms}; SET long_scan_terms = 5000");
        star.client.execute(&settings)?;
        star.ask(TOTALS, &format!("DELETE FROM f WHERE {column} < 12"))?;
        let mut other = star.service.connect(node)?;
        other.execute(&settings)?;
        let first = other.execute(&format!("EXPLAIN WHAT IF (DELETE FROM f WHERE {column} = 1) SELECT * FROM c"))?;
        assert!(first.golden_rows().concat().concat().contains("A cached level"), "{first}");
    }
    Ok(())
}

#[test]
fn terms_that_cannot_fold_are_sorted_by_what_a_scattered_change_picks() -> Result<()> {
    let mut star = Star::on(1)?;
    star.client.execute("SET level_cache = on")?;
    let query = "SELECT a % 7, sum(round(x * 1.7 / (id + 1), 1)) FROM f GROUP BY 1";
    star.capture(query, "UPDATE f SET x BY (a, h)")?;
    let statement = "UPDATE f SET x = x / 2 WHERE h = 3";
    eventually("they are found without a sieve, in a circuit's leaf or in a level", || {
        star.ask(query, statement).unwrap();
        let told = analyzed(&mut star, statement, "SELECT * FROM c").unwrap();
        told.contains("In circuits") && !told.contains("sieves") && terms_read(&told).unwrap() < 4000
    });
    Ok(())
}

#[test]
fn a_level_is_made_only_for_its_order_where_the_leaf_has_another() -> Result<()> {
    let mut star = Star::on(1)?;
    star.client.execute("SET level_cache = on")?;
    let query = "SELECT sum(round(x * 1.7 / (id + 1), 1) + a + b + h) FROM f";
    let finest = star.capture(query, "UPDATE f SET x")?[0];
    // The leaf is sorted by `h`, which has the fewest values, and its cells are then too short for `b`.
    let statement = "UPDATE f SET x = x / 2 WHERE b < 10";
    eventually("a level has as many terms, and finds those without a sieve", || {
        star.ask(query, statement).unwrap();
        let told = analyzed(&mut star, statement, "SELECT * FROM c").unwrap();
        told.contains("A cached level covers it") && told.contains("In circuits") && !told.contains("sieves")
    });
    assert!(cached(&mut star, "terms").contains(&finest.to_string()));
    Ok(())
}

#[test]
fn a_rounded_sum_of_quotients_folds_and_a_tie_is_left_to_the_rows() -> Result<()> {
    let mut star = wide(1, "wait")?;
    star.service.expect_fallbacks(&[bench::fallbacks::PLAIN_RESIDUAL]);
    let query =
        "SELECT round(sum(id * w / 12), 2), round(avg(x * id / (w + 3)), 4) FROM f JOIN tags USING (b) WHERE tag = 0";
    star.capture(query, "UPDATE tags SET w; DELETE FROM f")?;
    assert!(star.ask(query, "UPDATE tags SET w = nullif(w + 0.01, 2.01)")?.contains("Bracketed"));
    let by_zero = star.client.run("WHAT IF (UPDATE tags SET w = w - 4) SELECT * FROM c")?;
    assert_eq!(by_zero.err().map(|failure| failure.code).as_deref(), Some("22012"));

    // Each third is rounded down, so that the sum stays below the whole number that it would be.
    let query = "SELECT floor(sum((3 * id + 1) * w / 3)) FROM f JOIN tags USING (b) WHERE tag = 0";
    star.capture(query, "UPDATE tags SET w; DELETE FROM f")?;
    assert!(star.ask(query, "UPDATE tags SET w = 1")?.contains("level 0"));
    eventually("it has the level", || cached(&mut star, "terms") == ["7"]);
    Ok(())
}

#[test]
fn integers_fold_and_still_overflow_just_where_a_row_does() -> Result<()> {
    let mut star = wide(1, "wait")?;
    star.service.expect_fallbacks(&[bench::fallbacks::PLAIN_RESIDUAL]);
    let query = "SELECT sum(id * m + (60000 - id) * m) FROM f JOIN b USING (b)";
    star.capture(query, "UPDATE b SET m")?;
    assert!(star.ask(query, "UPDATE b SET m = m + 1")?.contains("Bracketed"));
    star.ask(query, "UPDATE b SET m = 35000")?;
    let too_large = star.client.run("WHAT IF (UPDATE b SET m = 36000) SELECT * FROM c")?;
    assert_eq!(too_large.err().map(|failure| failure.code).as_deref(), Some("22003"));
    Ok(())
}

#[test]
fn a_level_tells_apart_only_the_times_and_ids_that_its_statements_can() -> Result<()> {
    let mut star = wide(1, "wait")?;
    star.client.execute(
        "CREATE TABLE g AS SELECT id - 99 AS id, x, TIMESTAMP '1999-12-20' + id * INTERVAL '1 minute' AS t FROM f",
    )?;
    let query = "SELECT sum(x), max(t) FROM g";
    star.capture(query, "DELETE FROM g")?;
    for (condition, level) in [
        ("id % 10 = -3", "19 terms, for DELETE FROM g BY (id % 10)"),
        ("t < '1999-12-25'", "42 terms, for DELETE FROM g BY (the day of t)"),
        ("extract(hour FROM t) > 17", "24 terms, for DELETE FROM g BY (the hour of t)"),
        ("extract(hour FROM t) > 17 AND extract(dow FROM t) = 0", "BY (the day and hour of t)"),
        ("t <= '1999-12-25'", "60000 terms"),
        ("id % 10 = 3 OR id % 7 = 1", "60000 terms"),
    ] {
        let explained = star.ask(query, &format!("DELETE FROM g WHERE {condition}"))?;
        assert!(explained.contains(level), "{condition}: {explained}");
    }
    Ok(())
}

#[test]
fn distinct_values_are_counted_in_advance_if_each_lies_in_one_term() -> Result<()> {
    let mut star = wide(1, "wait")?;
    let query = "SELECT h, count(DISTINCT f.a), sum(x) FROM f JOIN a USING (a) JOIN b ON b.b < 3 AND m < k GROUP BY 1";
    star.capture(query, "UPDATE a SET k; DELETE FROM f")?;
    star.ask(query, "UPDATE a SET k = k - 2")?;
    assert_eq!(cached(&mut star, "(terms < 500)::text"), ["true"]);
    star.ask(query, "UPDATE a SET k = k - 2; DELETE FROM f WHERE id % 2 = 0").map(drop)
}

#[test]
fn a_percentile_and_a_capped_extreme_fold() -> Result<()> {
    let mut star = wide(1, "off")?;
    for aggregates in [
        "percentile_cont(0.3) WITHIN GROUP (ORDER BY h * w), count(*)",
        "max(least(id * w, 99999.00)), bool_or(id * w > 9)",
    ] {
        let query = format!("SELECT b % 2, {aggregates} FROM f JOIN tags USING (b) WHERE tag = 0 GROUP BY 1");
        assert!(star.capture(&query, "UPDATE tags SET w BY ()")?[0] < 3000, "{query}");
        star.ask(&query, "UPDATE tags SET w = nullif(w - 2, 1)")?;
    }
    Ok(())
}

#[test]
fn a_sweep_may_have_a_statement_that_reads_only_a_remainder() -> Result<()> {
    let mut star = wide(1, "on")?;
    star.capture("SELECT m FROM b", "UPDATE b SET m; SET $p integer DEFAULT 0")?;
    let swept = "WHAT IF (UPDATE b SET m = b % 28; SET $p = $i) SWEEP ($i) IN (VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8))";
    assert_eq!(star.client.execute(&format!("{swept} SELECT * FROM c"))?.golden_rows().len(), 9 * 200);
    Ok(())
}
