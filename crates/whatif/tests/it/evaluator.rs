//! That a scenario computes only what it changes, and tells so. `factorised` has more on each operator.

use anyhow::Result;

use crate::circuits::{analyzed, comes_to_be_wired, terms_read};
use crate::factorised::{FACTS, Star};

const CHARGES: &str = "SELECT a.k, count(*), sum(round(x * z / 7, 2)), sum(round(x * w / 3, 1)) \
    FROM f JOIN a USING (a) JOIN p ON (p.k, p.m, p.h) = (a.k, 0, 0) JOIN tags ON (tags.b, tag) = (f.b, 0) GROUP BY 1";

fn read_for(star: &mut Star, query: &str, statements: &str) -> Result<u64> {
    terms_read(&comes_to_be_wired(star, query, statements))
}

#[test]
fn a_small_table_is_compared_so_that_only_what_really_changes_is_read() -> Result<()> {
    let mut star = Star::on(1)?;
    star.capture(CHARGES, "UPDATE p SET z; UPDATE a SET k; UPDATE tags SET w")?;
    let everything = read_for(&mut star, CHARGES, "UPDATE p SET z = z + 1; UPDATE tags SET w = w + 1")?;
    let one_price = read_for(&mut star, CHARGES, "UPDATE p SET z = CASE WHEN k = 3 THEN z / (k - 1) ELSE z END")?;
    let two_keys = read_for(&mut star, CHARGES, "UPDATE a SET k = 0 WHERE a IN (77, 78)")?;
    assert!(
        everything > 50_000 && one_price < 10_000 && (40..600).contains(&two_keys),
        "{everything}, {one_price}, {two_keys}"
    );
    let plain = star.client.execute(&format!("EXPLAIN ANALYZE {CHARGES}"))?.golden_rows().concat().join("\n");
    assert!(plain.starts_with("12 rows, from 1 node, in "));
    Ok(())
}

#[test]
fn a_parameter_changes_only_the_rows_between_its_values() -> Result<()> {
    let mut star = Star::on(1)?;
    let query = "SELECT h, count(DISTINCT b % 3), sum(id / 7.0), min(x) FROM f WHERE id >= $first GROUP BY 1";
    star.capture(query, "SET $first integer DEFAULT 100")?;
    star.client.execute("SET level_cache = wait")?;
    for first in ["0", "700"] {
        let rerun = star.client.execute(&query.replace("$first", first))?;
        assert!(star.client.execute(&format!("WHAT IF (SET $first = {first}) SELECT * FROM c"))?.equals(&rerun, false));
        let told = analyzed(&mut star, &format!("SET $first = {first}"), "SELECT * FROM c")?;
        assert!(told.contains("In circuits") && terms_read(&told)? < 15_000, "{told}");
    }
    Ok(())
}

#[test]
fn a_parameter_that_is_left_alone_has_its_default_in_a_joins_keys() -> Result<()> {
    let mut star = Star::on(1)?;
    let query = "SELECT sum(round(id * w / 7, 2)) FROM f JOIN tags ON f.b = tags.b + $shift AND tag = 0";
    star.capture(query, "UPDATE tags SET w; DELETE FROM f; SET $shift integer DEFAULT 1")?;
    assert!(star.is_patched(&query.replace("$shift", "1"), "UPDATE tags SET w = 9 WHERE b = 7")?);
    Ok(())
}

#[test]
fn a_distinct_count_of_many_values_is_patched_by_those_that_change() -> Result<()> {
    let mut star = Star::on(1)?;
    let query = "SELECT h, count(DISTINCT a), count(*), sum(x) FROM f GROUP BY 1";
    star.capture(query, "UPDATE f SET h, x; DELETE FROM f")?;
    assert!(star.is_patched(query, "UPDATE f SET h = 1 WHERE a IN (77, 78)")?);
    assert!(star.is_patched(query, "DELETE FROM f WHERE id IN (5, 6000)")?);
    comes_to_be_wired(&mut star, query, "UPDATE f SET x = x + id");
    Ok(())
}

#[test]
fn a_sum_beside_a_distinct_count_reads_each_term_and_each_distinct_value_once() -> Result<()> {
    let mut star = Star::on(1)?;
    let query = "SELECT h, sum(x), count(DISTINCT a) FROM f GROUP BY 1";
    star.capture(query, "UPDATE f SET x; DELETE FROM f")?;
    let values = star.client.execute("SELECT count(*) FROM (SELECT DISTINCT h, a FROM f) t")?;
    let values: u64 = values.golden_rows()[0][0].parse()?;
    assert!(read_for(&mut star, query, "UPDATE f SET x = x + id")? < FACTS + values + 100);
    assert!(read_for(&mut star, query, "DELETE FROM f WHERE id < 50")? < 1000);
    Ok(())
}

#[test]
fn a_with_query_that_is_read_twice_is_computed_once() -> Result<()> {
    let mut star = Star::on(1)?;
    let query = "WITH t AS (SELECT b, sum(x) AS total FROM f GROUP BY 1) SELECT b FROM t WHERE total > (SELECT avg(total) FROM t)";
    star.capture(query, "UPDATE f SET x")?;
    assert!(read_for(&mut star, query, "UPDATE f SET x = x + id")? < FACTS + 1000);
    assert!(star.is_patched(query, "UPDATE f SET x = 99999 WHERE id = 7")?);
    Ok(())
}

#[test]
fn an_extreme_and_a_sum_with_nulls_follow_a_share_of_the_rows() -> Result<()> {
    let mut star = Star::on(1)?;
    let query = "SELECT b % 2, sum(round(x * 1.7 / 7, 1)), sum(nullif(x, 9)), max(x) FROM f GROUP BY 1";
    star.capture(query, "UPDATE f SET x BY (a, h)")?;
    // A statement picks a 24th of the rows, which are read only as they are now.
    assert!(read_for(&mut star, query, "UPDATE f SET x = x / 2 WHERE h = 3")? < FACTS / 16);
    // One of the two groups loses its extreme, and is read again.
    assert!(read_for(&mut star, query, "UPDATE f SET x = nullif(x / 2, 7) WHERE h = 4")? < FACTS / 2 + FACTS / 8);
    Ok(())
}
