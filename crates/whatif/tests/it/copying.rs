//! No rewrite doubles with each step of a computation. Any that did would run out of memory or time here.

use anyhow::{Context, Result};

use crate::factorised::Star;

const STEPS: usize = 30;

fn star() -> Result<Star> {
    let mut star = Star::on(1)?;
    star.client.execute("DELETE FROM f WHERE id >= 300; DELETE FROM tags WHERE tag > 0")?;
    star.client.execute("SET level_cache = wait; SET shrink_thresholds = 1000; SET statement_timeout = '20s'")?;
    Ok(star)
}

/// A chain of queries, of which each computes `v` from the one before.
fn chain(first: &str, step: &str, last: &str) -> String {
    let steps = String::from_iter((0..STEPS).map(|n| format!(", s{} AS (SELECT w, {step} AS v FROM s{n})", n + 1)));
    format!("WITH s0 AS ({first}){steps} SELECT {last} FROM s{STEPS}")
}

fn check(star: &mut Star, query: &str) -> Result<()> {
    star.capture(query, "UPDATE tags SET w")?;
    star.ask(query, "UPDATE tags SET w = w + 0.01")?;
    star.client.execute("SHOW POLYNOMIAL c LIMIT 1").with_context(|| query.to_owned()).map(drop)
}

#[test]
fn steps_under_a_sum() -> Result<()> {
    let mut star = star()?;
    for step in [
        "coalesce(v + w, 0)",
        "coalesce(v / 2 + w, 0)",
        "coalesce(nullif(v, 3), w)",
        "round(v + v * w / 100, 2)",
        "greatest(v - w, 0)",
        "abs(v - w)",
        "v + v",
        "v / 3 + v / 7",
        "CASE WHEN v IS NULL THEN w ELSE v + w END",
        "CASE WHEN v > w THEN v - w ELSE v END",
        "CASE WHEN w > 3 THEN v * 1.1 END",
    ] {
        check(&mut star, &chain("SELECT w, x * w AS v FROM f JOIN tags USING (b)", step, "round(sum(v), 2)"))?;
    }
    Ok(())
}

#[test]
fn steps_over_a_sum_of_quotients() -> Result<()> {
    let mut star = star()?;
    for (before, after) in
        [("", " * 1.001"), ("", " / 1.001"), ("", " * (1 + sum(w / 7000))"), ("nullif(", ", 3)"), ("(1 + 1 / ", ")")]
    {
        let value = format!("{}sum(x * w / 12){}", before.repeat(STEPS), after.repeat(STEPS));
        check(&mut star, &format!("SELECT round({value}, 2) FROM f JOIN tags USING (b)"))?;
    }
    Ok(())
}
