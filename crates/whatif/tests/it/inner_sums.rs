//! Sums that go through inner sums, and the aggregates of subqueries that are kept.

use anyhow::Result;

use crate::factorised::Star;
use crate::http::Http;

const HOURLY: &str = "(SELECT b, h, sum(nullif(x, 7) * 0.5 * k) AS s, count(nullif(x, 9)) AS n \
    FROM f JOIN a USING (a) GROUP BY 1, 2) hourly JOIN b USING (b)";

#[test]
fn an_inner_sum_goes_only_where_no_answer_can_tell() -> Result<()> {
    let mut star = Star::on(1)?;
    for (list, rest, goes) in [
        ("sum(s * h), sum(-s), sum(n * 1.5), max(h), count(DISTINCT h)", "", true),
        ("sum(s) FILTER (WHERE h < 5), sum(CASE WHEN h > 9 THEN s * 2 ELSE 0 END)", "WHERE h <> m", true),
        ("sum(s), count(*)", "", false),
        ("sum(s), max(s)", "", false),
        ("sum(s + 1)", "", false),
        ("sum(s + n)", "", false),
        ("sum(s * n)", "", false),
        ("sum(round(s))", "", false),
        ("sum(s), sum(h)", "", false),
        ("sum(s)", "WHERE s > 30000", false),
    ] {
        let query = format!("SELECT m, {list} FROM {HOURLY} {rest} GROUP BY 1");
        let levels = star.capture(&query, "UPDATE a SET k BY (k)")?;
        assert_eq!(levels[0] < 5000, goes, "{levels:?} for {query}");
        star.ask(&query, "UPDATE a SET k = nullif(k, 3) + 1 WHERE k > 1")?;
    }
    Ok(())
}

#[test]
fn sums_under_a_rollup_are_not_kept_apart_by_what_is_counted_beside_them() -> Result<()> {
    let mut star = Star::on(1)?;
    for (list, folds) in [
        ("sum(nullif(x, 7) * 0.5 * m), count(nullif(m, 2))", true),
        ("sum(x * m) FILTER (WHERE h < 5), grouping(h)", true),
        ("sum(x * m), max(x * m)", false),
    ] {
        let query = format!("SELECT h, count(DISTINCT a), {list} FROM f JOIN b USING (b) GROUP BY ROLLUP (h)");
        let levels = star.capture(&query, "UPDATE b SET m BY (m)")?;
        assert_eq!(levels[0] < 1000, folds, "{levels:?} for {query}");
        star.ask(&query, "UPDATE b SET m = nullif(m, 3) + 1 WHERE m > 1")?;
        star.capture(&query, "UPDATE b SET m BY (m); DELETE FROM f BY (a, h)")?;
        star.ask(&query, "UPDATE b SET m = 9 WHERE m = 1; DELETE FROM f WHERE a % 3 = 0 OR h = 4")?;
        star.ask(&query, "DELETE FROM f")?;
    }
    Ok(())
}

#[test]
fn a_subquerys_groups_are_made_once_for_all_bounds() -> Result<()> {
    let mut star = Star::on(1)?;
    let http = Http::enable(&mut star.service, "127.0.0.1", &[]);
    star.client = star.service.connect(0)?;
    star.client.execute("SET level_cache = off")?;
    let query = "SELECT k, sum(x) FROM f JOIN a USING (a) GROUP BY 1";
    star.capture(query, "UPDATE a SET k; UPDATE f SET x")?;
    let moved =
        |bound: u32| format!("UPDATE a SET k = 5 WHERE a IN (SELECT a FROM f GROUP BY a HAVING sum(x) > {bound})");
    let fills = || {
        let metrics = http.get("/metrics").1;
        metrics.lines().find(|line| line.starts_with("whatif_cache_fills_total{kind=\"merge\"}")).map(String::from)
    };
    star.ask(query, "UPDATE a SET k = 5 WHERE a % 2 = 0")?;
    let before = fills();
    star.ask(query, &moved(9000))?;
    let made = fills();
    star.ask(query, &moved(12_000))?;
    assert!(made != before && fills() == made, "{before:?} {made:?}");
    // Neither an earlier statement nor a refresh may meet the old sums.
    star.ask(query, &format!("UPDATE f SET x = h; {}", moved(250)))?;
    star.client.execute("UPDATE f SET x = x * 2 WHERE b < 100; REFRESH CAPTURE c")?;
    star.ask(query, &moved(12_000)).map(drop)
}
