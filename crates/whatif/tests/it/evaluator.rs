//! That the evaluator reads only what a scenario changes, and tells so. `factorised` has more on each operator.

use anyhow::{Context, Result};

use crate::factorised::Star;

const CHARGES: &str = "SELECT a.k, count(*), sum(round(x * z / 7, 2)), sum(round(x * w / 3, 1)) \
    FROM f JOIN a USING (a) JOIN p ON (p.k, p.m, p.h) = (a.k, 0, 0) JOIN tags ON (tags.b, tag) = (f.b, 0) GROUP BY 1";

fn analyzed(star: &mut Star, statement: &str) -> Result<String> {
    Ok(star.client.execute(&format!("EXPLAIN ANALYZE {statement}"))?.golden_rows().concat().join("\n"))
}

fn terms_read(analyzed: &str) -> Result<u64> {
    let (_, count) = analyzed.split_once("Read in all: ").with_context(|| analyzed.to_owned())?;
    Ok(count.split(' ').next().unwrap_or_default().parse()?)
}

#[test]
fn a_small_table_is_compared_so_that_only_what_really_changes_is_read() -> Result<()> {
    let mut star = Star::without_circuits(1)?;
    star.capture(CHARGES, "UPDATE p SET z; UPDATE a SET k; UPDATE tags SET w")?;
    let one_price = "UPDATE p SET z = CASE WHEN k = 3 THEN z / (k - 1) ELSE z END";
    let explained = star.ask(CHARGES, one_price)?;
    assert!(explained.contains("Compared a side") && explained.contains("for 1 of 3 aggregates"), "{explained}");
    let told = analyzed(&mut star, "WHAT IF (UPDATE a SET k = 0 WHERE a IN (77, 78)) SELECT * FROM c")?;
    assert!((40..600).contains(&terms_read(&told)?) && told.contains("ms in steps"), "{told}");

    let everything = "UPDATE p SET z = z + 1; UPDATE tags SET w = w + 1";
    let told = analyzed(&mut star, &format!("WHAT IF ({everything}) SELECT * FROM c"))?;
    assert!(terms_read(&told)? > 50_000 && !told.contains("Step"), "{told}");
    assert!(analyzed(&mut star, CHARGES)?.starts_with("12 rows, from 1 node, in "));
    Ok(())
}

#[test]
fn a_patch_has_the_errors_of_a_rerun_and_no_others() -> Result<()> {
    let mut star = Star::without_circuits(1)?;
    let query = "SELECT h, sum(1000000 / x), sum(x)::integer FROM f WHERE x <> 1 GROUP BY 1";
    star.capture(query, "UPDATE f SET x; INSERT INTO f; DELETE FROM f")?;
    for (statements, code) in [
        ("UPDATE f SET x = 0 WHERE id = 7", "22012"),
        ("INSERT INTO f VALUES (-1, 1, 1, 99, 0)", "22012"),
        ("UPDATE f SET x = 2147483647 WHERE id = 7", "22003"),
    ] {
        let outcome = star.client.run(&format!("WHAT IF ({statements}) SELECT * FROM c"))?;
        assert_eq!(outcome.err().map(|failure| failure.code).as_deref(), Some(code), "{statements}");
    }
    // The second condition fails on the captured value of a row that it never sees.
    star.ask(query, "DELETE FROM f WHERE id = 7; UPDATE f SET x = 5 WHERE 1 / (id - 7) = 1").map(drop)
}

#[test]
fn a_query_that_fails_at_its_baseline_is_still_answered() -> Result<()> {
    let mut star = Star::without_circuits(1)?;
    let query = "SELECT h, sum(x / (id - 7)) FROM f GROUP BY 1";
    star.capture(query, "DELETE FROM f")?;
    assert!(star.ask(query, "DELETE FROM f WHERE id = 7")?.contains("cannot be kept"));
    Ok(())
}

#[test]
fn a_parameter_changes_only_the_rows_between_its_values() -> Result<()> {
    let mut star = Star::without_circuits(1)?;
    let query = "SELECT h, count(DISTINCT b % 3), sum(id / 7.0), min(x) FROM f WHERE id >= $first GROUP BY 1";
    star.capture(query, "SET $first integer DEFAULT 100")?;
    for first in ["0", "700"] {
        let scenario = format!("WHAT IF (SET $first = {first}) SELECT * FROM c");
        let rerun = star.client.execute(&query.replace("$first", first))?;
        assert!(star.client.execute(&scenario)?.equals(&rerun, false));
        let told = analyzed(&mut star, &scenario)?;
        assert!(told.contains("Summed the changed terms"), "{told}");
    }
    Ok(())
}

#[test]
fn a_parameter_that_is_left_alone_has_its_default_in_a_joins_keys() -> Result<()> {
    let mut star = Star::without_circuits(1)?;
    let query = "SELECT sum(round(id * w / 7, 2)) FROM f JOIN tags ON f.b = tags.b + $shift AND tag = 0";
    star.capture(query, "UPDATE tags SET w; DELETE FROM f; SET $shift integer DEFAULT 1")?;
    let explained = star.ask(&query.replace("$shift", "1"), "UPDATE tags SET w = 9 WHERE b = 7")?;
    assert!(explained.contains("Compared a side"), "{explained}");
    Ok(())
}

#[test]
fn a_distinct_count_of_many_values_is_kept_while_only_a_sum_beside_it_changes() -> Result<()> {
    let mut star = Star::without_circuits(1)?;
    let query = "SELECT h, sum(x), count(DISTINCT a) FROM f GROUP BY 1";
    star.capture(query, "UPDATE f SET x; DELETE FROM f")?;
    assert!(star.is_patched(query, "UPDATE f SET x = x + id")?);
    star.ask(query, "DELETE FROM f WHERE id < 50").map(drop)
}

#[test]
fn a_with_query_is_computed_once() -> Result<()> {
    let mut star = Star::without_circuits(1)?;
    let query = "WITH t AS (SELECT b, sum(x) AS total FROM f GROUP BY 1) SELECT b FROM t WHERE total > (SELECT avg(total) FROM t)";
    star.capture(query, "UPDATE f SET x")?;
    assert!(star.ask(query, "UPDATE f SET x = x + id")?.contains("Computed once"));
    assert_eq!(star.ask(query, "UPDATE f SET x = 99999 WHERE id = 7")?.matches("Summed the changed terms").count(), 1);
    Ok(())
}

#[test]
fn a_scenario_that_names_a_key_goes_to_its_shard_alone() -> Result<()> {
    let mut star = Star::without_circuits(3)?;
    star.capture(CHARGES, "UPDATE a SET k; UPDATE f SET x")?;
    let statements = "UPDATE a SET k = 5 WHERE a = 77; UPDATE f SET x = x + id WHERE a = 77";
    star.ask(CHARGES, statements)?;
    let told = analyzed(&mut star, &format!("WHAT IF ({statements}) SELECT * FROM c"))?;
    assert!(told.contains("for 1 of ") && told.contains("from 1 node") && !told.contains("for each of"), "{told}");
    Ok(())
}

#[test]
fn the_rows_as_they_were_are_not_read_once_their_slices_are_kept() -> Result<()> {
    let mut star = Star::without_circuits(1)?;
    let query = "SELECT b % 2, sum(round(x * 1.7 / 7, 1)), sum(nullif(x, 9)), max(x) FROM f GROUP BY 1";
    star.capture(query, "UPDATE f SET x BY (a, h)")?;
    for statement in ["UPDATE f SET x = x / 2 WHERE h = 3", "UPDATE f SET x = nullif(x / 2, 7) WHERE h = 4"] {
        assert!(star.ask(query, statement)?.contains("kept baseline in slices"));
    }
    Ok(())
}

#[test]
fn a_long_baseline_that_is_missing_is_not_waited_for() -> Result<()> {
    let mut star = Star::without_circuits(1)?;
    star.capture(CHARGES, "UPDATE a SET k")?;
    // Other thresholds have baselines of their own.
    star.client.execute("SET shrink_thresholds = 64")?;
    let statement = "UPDATE a SET k = 0 WHERE a = 77";
    assert!(analyzed(&mut star, &format!("WHAT IF ({statement}) SELECT * FROM c"))?.contains("Did without a baseline"));
    crate::governing::eventually("it is made", || star.is_patched(CHARGES, statement).unwrap());
    Ok(())
}

#[test]
fn a_distinct_count_of_many_values_is_patched_by_those_that_change() -> Result<()> {
    let mut star = Star::without_circuits(1)?;
    let query = "SELECT h, count(DISTINCT a), count(*), sum(x) FROM f GROUP BY 1";
    star.capture(query, "UPDATE f SET h; DELETE FROM f")?;
    assert!(star.is_patched(query, "UPDATE f SET h = 1 WHERE a IN (77, 78)")?);
    assert!(star.is_patched(query, "DELETE FROM f WHERE id IN (5, 6000)")?);
    Ok(())
}

#[test]
fn a_short_baseline_is_waited_for_only_so_long() -> Result<()> {
    let mut star = Star::without_circuits(1)?;
    star.capture(CHARGES, "UPDATE a SET k")?;
    star.service.restart_with(0, &[("FAILPOINTS", "baseline::never_made=return")])?;
    star.client = crate::governing::connect(&star.service, 0);
    star.client.execute("SET merge_limit_terms = 5000; SET long_scan_terms = 5000; SET level_cache = off")?;
    star.client.execute("SET queue_timeout = 10; SET circuits = off")?;
    let statement = "UPDATE a SET k = 0 WHERE a = 77";
    assert!(analyzed(&mut star, &format!("WHAT IF ({statement}) SELECT * FROM c"))?.contains("Did without a baseline"));
    star.ask(CHARGES, statement).map(drop)
}
