//! That polynomials stay factorised whatever the joins, and that a scenario's cost follows what it changes.

use anyhow::{Context, Result};
use bench::{Connection, Service};

use crate::WHATIF;
use crate::circuits::{analyzed, comes_to_be_wired, terms_read};
use crate::governing::eventually;

pub const FACTS: u64 = 60_000;
const SETTINGS: &str = "SET merge_limit_terms = 5000; SET long_scan_terms = 5000; SET level_cache = off";

/// A table of facts `f`, and small tables around it. Thresholds are shrunk to suit their size, and only committed
/// levels are read.
pub struct Star {
    pub client: Connection,
    pub service: Service,
    /// Whether a missing circuit will stay missing.
    pub do_builds_stall: bool,
}

/// A value below `count` that looks random, and differs with the salt.
fn scattered(row: u64, salt: u64, count: u64) -> u64 {
    let mixed = (row + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15_u64.wrapping_add(salt * 2_654_435_762));
    ((mixed ^ (mixed >> 31)).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 33) % count
}

impl Star {
    pub fn on(nodes: usize) -> Result<Star> {
        Star::of(Service::start(WHATIF, nodes)?)
    }

    /// However late a shard's first holder is, no other is asked. That one would have no circuit.
    pub fn without_hedges(nodes: usize, more_failpoints: &str) -> Result<Star> {
        let failpoints = format!("peers::patient=return;{more_failpoints}");
        Star::of(Service::start_in_with(&std::env::temp_dir(), WHATIF, nodes, &[("FAILPOINTS", &failpoints)])?)
    }

    fn of(service: Service) -> Result<Star> {
        let mut star = Star { client: service.connect(0)?, service, do_builds_stall: false };
        let fact = |id| {
            let [a, b, h, x] =
                [(1, 3000), (2, 200), (3, 24), (4, 1000)].map(|(salt, count)| scattered(id, salt, count));
            vec![id, a, b, h, x + 1]
        };
        star.table("f (id int, a int, b int, h int, x int) DISTRIBUTED BY (a)", FACTS, fact)?;
        star.table("a (a bigint, k int) DISTRIBUTED BY (a)", 3000, |a| vec![a, a % 12])?;
        star.table("b (b int, m int) DISTRIBUTED REPLICATED", 200, |b| vec![b, b % 6])?;
        let price = |row| vec![row % 12, row / 12 % 6, row / 72, row % 97];
        star.table("p (k int, m int, h int, z numeric(6, 2)) DISTRIBUTED REPLICATED", 12 * 6 * 24, price)?;
        let tag = |row| vec![row % 200, row / 200, row % 7, row % 500];
        star.table("tags (b int, tag int, w numeric(6, 2), least int) DISTRIBUTED REPLICATED", 2000, tag)?;
        star.client.execute(SETTINGS)?;
        Ok(star)
    }

    pub fn reconnect(&mut self) -> Result<()> {
        self.client = self.service.connect(0)?;
        self.client.execute(SETTINGS).map(drop)
    }

    fn table(&mut self, definition: &str, rows: u64, row: impl Fn(u64) -> Vec<u64>) -> Result<()> {
        self.client.execute(&format!("CREATE TABLE {definition}"))?;
        let line = |number| row(number).iter().map(u64::to_string).collect::<Vec<_>>().join(",") + "\n";
        let name = definition.split(' ').next().context("no name")?;
        self.client.copy(name, (0..rows).map(line).collect::<String>().as_bytes())??;
        Ok(())
    }

    /// Captures the query as `c`, and tells how many terms each level has, the finest first.
    pub fn capture(&mut self, query: &str, allow: &str) -> Result<Vec<u64>> {
        self.client.notices.clear();
        self.client.execute(&format!("CREATE OR REPLACE CAPTURE c AS {query} ALLOW ({allow})"))?;
        Ok(self.client.notices.iter().filter_map(|notice| notice.split_once(" terms for ")?.0.parse().ok()).collect())
    }

    /// Holds three answers to the query's on the changed tables: the first, a scan's, and one that lacks no circuit. Gives the first lines
    /// of the first one's explanation.
    pub fn ask(&mut self, query: &str, statements: &str) -> Result<String> {
        let scenario = format!("WHAT IF ({statements}) SELECT * FROM c");
        let rerun = self.client.execute(&format!("WHAT IF ({statements}) {query}"))?;
        let answer = self.client.execute(&scenario)?;
        assert!(answer.equals(&rerun, false), "{statements}\n{answer}\n{rerun}");
        let explained = self.explain(&scenario)?;
        self.client.execute("SET circuits = off")?;
        let scanned = self.client.execute(&scenario)?;
        assert!(scanned.equals(&rerun, false), "by a scan: {statements}\n{scanned}\n{rerun}");
        self.client.execute("RESET circuits")?;
        if !self.do_builds_stall {
            eventually("no circuit is missing", || {
                !analyzed(self, statements, "SELECT * FROM c").unwrap().contains("not built yet")
            });
            let wired = self.client.execute(&scenario)?;
            assert!(wired.equals(&rerun, false), "by its circuits: {statements}\n{wired}\n{rerun}");
        }
        Ok(explained.split("Stage").next().unwrap_or_default().into())
    }

    /// The whole plan. An answer's own `Display` shows only its first rows.
    fn explain(&mut self, statement: &str) -> Result<String> {
        Ok(self.client.execute(&format!("EXPLAIN {statement}"))?.golden_rows().concat().join("\n"))
    }

    /// Whether circuits answer it, and compute again only a small part of what a scan would read.
    pub fn is_patched(&mut self, query: &str, statements: &str) -> Result<bool> {
        Ok(terms_read(&comes_to_be_wired(self, query, statements))? < FACTS / 4)
    }
}

#[test]
fn a_further_class_adds_terms_and_does_not_multiply_them() -> Result<()> {
    let mut star = Star::on(1)?;
    let cycle = "SELECT k, sum(x * z) FROM f JOIN a USING (a) JOIN b USING (b) JOIN p USING (k, m, h) GROUP BY 1";
    let chain = "SELECT tag, sum(round(x * w / 7, 2)) FROM f JOIN b USING (b) JOIN tags ON tags.b = m GROUP BY 1";
    let rays = "SELECT k, tag, sum(round(x * w / 7, 2)) FROM f JOIN a USING (a) JOIN tags USING (b) GROUP BY 1, 2";
    let any_row = ("DELETE FROM f", "DELETE FROM f WHERE id % 3 = 0");
    let a = ("UPDATE a SET k", "UPDATE a SET k = 1 WHERE a < 99");
    let b = ("UPDATE b SET m", "UPDATE b SET m = 2 WHERE b > 50");
    let p = ("UPDATE p SET z", "UPDATE p SET z = z * 2 WHERE h < 9");
    let tags = ("UPDATE tags SET w", "UPDATE tags SET w = 1 WHERE tag = 3");
    for (query, classes) in
        [(cycle, vec![p, a, b, any_row]), (chain, vec![tags, b, any_row]), (rays, vec![tags, a, any_row])]
    {
        for count in 1..=classes.len() {
            let (allow, statements): (Vec<_>, Vec<_>) = classes[..count].iter().copied().unzip();
            let levels = star.capture(query, &allow.join("; "))?;
            assert!(levels[0] <= FACTS + 6000 && levels.iter().sum::<u64>() <= 2 * FACTS, "{levels:?} for {allow:?}");
            star.ask(query, &statements.join("; "))?;
        }
    }
    Ok(())
}

#[test]
fn a_join_that_multiplies_against_all_estimates_is_taken_apart() -> Result<()> {
    let mut star = Star::on(1)?;
    // Nearly every key is unique, but the one that all facts have is there 40 times.
    star.table("skewed (key int, w int) DISTRIBUTED REPLICATED", 5000, |row| vec![row.saturating_sub(39), row])?;
    let query = "SELECT sum(x % (w + 1)) FROM f JOIN skewed ON key = h / 24";
    assert_eq!(star.capture(query, "UPDATE f SET x")?[0], FACTS + 5000);
    star.ask(query, "UPDATE f SET x = 5 WHERE b < 50").map(drop)
}

#[test]
fn a_join_that_multiplies_is_made_if_its_product_folds() -> Result<()> {
    let mut star = Star::on(1)?;
    star.table("twins (id int, side int) DISTRIBUTED REPLICATED", 4 * 5000, |row| vec![row / 4, row % 4])?;
    let query = "SELECT side, sum(x * z) FROM f JOIN twins ON twins.id = f.id / 12 JOIN p ON (p.h, k, m) = (f.h, 0, 0) GROUP BY 1";
    assert!(star.capture(query, "UPDATE p SET z")?[0] <= 4 * 24);
    star.ask(query, "UPDATE p SET z = h").map(drop)
}

#[test]
fn a_window_that_no_live_column_feeds_is_computed_in_advance() -> Result<()> {
    let mut star = Star::on(1)?;
    let query = "SELECT k, sum(so_far * z) FROM (
        SELECT k, z, sum(x) OVER (PARTITION BY a ORDER BY id) AS so_far FROM f JOIN a USING (a) JOIN p USING (k, h) WHERE m = 0
    ) s GROUP BY 1";
    assert!(star.capture(query, "UPDATE p SET z")?[0] <= 12 * 24);
    star.ask(query, "UPDATE p SET z = z + k")?;
    star.capture(query, "UPDATE p SET z; DELETE FROM p")?;
    star.ask(query, "UPDATE p SET z = z + k; DELETE FROM p WHERE h = 3").map(drop)
}

#[test]
fn a_parameter_in_whole_days_or_units_tells_apart_only_those() -> Result<()> {
    let mut star = Star::on(1)?;
    star.client.execute(
        "CREATE TABLE t (at timestamp, n numeric(4, 2)) DISTRIBUTED REPLICATED;
         INSERT INTO t VALUES ('1969-12-30 23:59:59.999999', -2.01), ('1969-12-31', -2), ('1969-12-31 00:00:00.000001', -1.99),
           ('1969-12-31 12:00', -1.5), ('1970-01-01', -1), (NULL, NULL)",
    )?;
    for comparison in ["<", "<=", ">", ">="] {
        let query = format!(
            "SELECT count(*) FILTER (WHERE at {comparison} $day) a, count(*) FILTER (WHERE n {comparison} $n) b FROM t"
        );
        star.capture(&query, "SET $day date DEFAULT '2000-01-01'; SET $n integer DEFAULT 0")?;
        let answer = star.client.execute("WHAT IF (SET $day = DATE '1969-12-31'; SET $n = -2) SELECT * FROM c")?;
        let rerun = star.client.execute(&query.replace("$day", "DATE '1969-12-31'").replace("$n", "-2"))?;
        assert!(answer.equals(&rerun, true), "{comparison}: {answer}");
    }
    Ok(())
}

#[test]
fn variables_are_not_copied_and_still_cover_the_rows_that_the_query_drops() -> Result<()> {
    let mut star = Star::on(1)?;
    star.client.execute("SET shrink_thresholds = 10")?;
    star.capture("SELECT sum(x) FROM f WHERE id < 100", "UPDATE f SET x; DELETE FROM f WHERE h < 12")?;
    let bytes = star.client.execute("SELECT bytes FROM whatif.captures")?;
    assert!(bytes.scalar().context("no capture")?.parse::<u64>()? < FACTS, "{bytes}");
    star.client.execute("DROP TABLE f")?;
    for (statement, code) in [
        ("UPDATE f SET x = 1 / (id - 50000)", Err("22012")),
        ("UPDATE f SET x = 1 / (2 * id - 50001)", Ok(())),
        ("DELETE FROM f WHERE id > 50000", Err("WI001")),
        ("DELETE FROM f WHERE h * h < 100", Ok(())),
    ] {
        let outcome = star.client.run(&format!("WHAT IF ({statement}) SELECT * FROM c"))?;
        assert_eq!(outcome.as_ref().map(drop).map_err(|failure| failure.code.as_str()), code, "{statement}");
    }
    Ok(())
}

#[test]
fn sums_are_patched_through_any_operator_that_keeps_runs_apart() -> Result<()> {
    let mut star = Star::on(1)?;
    for query in [
        "SELECT k, sum(x) FROM f JOIN a USING (a) GROUP BY 1",
        "SELECT k, count(*), sum(least(total, 9000)) FROM (SELECT a, sum(x) total FROM f GROUP BY 1) t JOIN a USING (a) GROUP BY 1",
        "SELECT k, sum(so_far) FROM (SELECT a, sum(x) OVER (PARTITION BY a ORDER BY id) so_far FROM f) t JOIN a USING (a) GROUP BY 1",
        "SELECT k, count(*) FROM a WHERE EXISTS (SELECT FROM f WHERE f.a = a.a AND x > 950) GROUP BY 1",
    ] {
        star.capture(query, "UPDATE f SET x; DELETE FROM f; INSERT INTO f; UPDATE a SET k")?;
        for statements in [
            "UPDATE f SET x = 999 WHERE id IN (7, 4711)",
            "INSERT INTO f VALUES (-1, 5, 5, 5, 5000); DELETE FROM f WHERE a = 9 AND id <> 0",
            "UPDATE f SET x = 999 WHERE a = 9; UPDATE a SET k = 0 WHERE a IN (9, 10)",
        ] {
            assert!(star.is_patched(query, statements)?, "{query}: {statements}");
        }
        // For one of the queries a side level serves this, and is as quick.
        star.ask(query, "INSERT INTO f VALUES (-1, 5, 5, 5, 5000); DELETE FROM f WHERE a = 9")?;
        assert!(!star.is_patched(query, "UPDATE f SET x = 999 WHERE id > 100")?);
    }
    Ok(())
}

#[test]
fn a_group_that_loses_its_extreme_is_recomputed() -> Result<()> {
    let mut star = Star::on(1)?;
    let query = "SELECT h, max(id + x), min(id), count(*) FROM f GROUP BY 1";
    star.capture(query, "UPDATE f SET x; DELETE FROM f")?;
    assert!(star.is_patched(query, "UPDATE f SET x = 99999 WHERE id = 4711; DELETE FROM f WHERE id = 5000")?);
    assert!(star.is_patched(query, "DELETE FROM f WHERE id = 0")?);
    Ok(())
}

#[test]
fn a_patched_sum_shows_the_places_of_the_rows_that_are_left() -> Result<()> {
    let mut star = Star::on(1)?;
    let query = "SELECT h, sum(CASE WHEN id >= 1000 THEN 1 ELSE x * 0.000001 END)::text FROM f GROUP BY 1";
    star.capture(query, "DELETE FROM f")?;
    assert!(star.is_patched(query, "DELETE FROM f WHERE id IN (7, 4711)")?);
    // Every group loses its longest values, and so is added up again, once.
    assert!(terms_read(&comes_to_be_wired(&mut star, query, "DELETE FROM f WHERE id < 1000"))? < FACTS + 3000);
    Ok(())
}

#[test]
fn inserted_rows_join_their_key_where_it_lies() -> Result<()> {
    let mut star = Star::on(3)?;
    let query = "SELECT max(total), count(*) FROM (SELECT a, h, sum(x) total FROM f GROUP BY 1, 2) t";
    star.capture(query, "INSERT INTO f; UPDATE f SET x")?;
    let rows = (0..40).map(|a| format!("(-1, {a}, 0, 0, {})", 5000 + a)).collect::<Vec<_>>().join(", ");
    let statements = format!("INSERT INTO f VALUES {rows}, (-2, NULL, 0, 0, 1); UPDATE f SET x = x + id % 2");
    star.client.execute("SET gather_limit_rows = 100")?;
    star.ask(query, &statements)?;
    let explained = star.explain(&format!("WHAT IF ({statements}) SELECT * FROM c"))?;
    assert!(!explained.contains("Shuffle") && !explained.contains("table executor"), "{explained}");
    Ok(())
}

#[test]
fn inserted_keys_of_any_type_find_their_shard() -> Result<()> {
    let mut star = Star::on(3)?;
    for (ty, key) in [("text", "a::text"), ("numeric(8, 2)", "a / 4.0"), ("date", "DATE '2020-01-01' + a")] {
        star.client.execute(&format!(
            "DROP TABLE IF EXISTS g; CREATE TABLE g (id int, k {ty}, x int) DISTRIBUTED BY (k); \
             INSERT INTO g SELECT id, {key}, x FROM f"
        ))?;
        let query = "SELECT max(total), count(*) FROM (SELECT k, sum(x) total FROM g GROUP BY 1) t";
        star.capture(query, "INSERT INTO g; UPDATE g SET x")?;
        let rows = Vec::from_iter((0..40).map(|a| format!("(-1, {}, 1)", key.replacen('a', &a.to_string(), 1))));
        let statements = format!("INSERT INTO g VALUES {}; UPDATE g SET x = x + id % 2", rows.join(", "));
        star.ask(query, &statements)?;
        let explained = star.explain(&format!("WHAT IF ({statements}) SELECT * FROM c"))?;
        assert!(explained.contains("Semi join hash(") && explained.contains("own hashes"), "{explained}");
    }
    Ok(())
}

#[test]
fn a_join_on_the_hour_alone_is_known_to_multiply() -> Result<()> {
    let mut star = Star::on(1)?;
    star.client.execute(
        "CREATE TABLE g (made timestamp, x int); \
         INSERT INTO g SELECT TIMESTAMP '2026-01-01' + id * INTERVAL '7 minutes', x FROM f",
    )?;
    let explained = star.explain(
        "SELECT sum(x * z) FROM g JOIN b ON b = x \
         JOIN p ON p.m = b.m AND p.h = extract(hour FROM made)::integer",
    )?;
    let on_hour = Vec::from_iter(explained.lines().filter(|line| line.contains("join") && line.contains("extract")));
    assert!(!on_hour.is_empty() && on_hour.iter().all(|line| line.contains(';')), "{explained}");
    Ok(())
}

#[test]
fn a_table_that_is_read_twice_is_patched_on_both_ends() -> Result<()> {
    let mut star = Star::on(1)?;
    let query = "SELECT near.k, far.k AS far, sum(x) FROM f JOIN a near USING (a) LEFT JOIN a far ON far.a = f.id % 4000 GROUP BY 1, 2";
    star.capture(query, "UPDATE a SET k; DELETE FROM a")?;
    assert!(star.is_patched(query, "DELETE FROM a WHERE a IN (1, 2, 3); UPDATE a SET k = 0 WHERE a = 4")?);
    Ok(())
}

#[test]
fn changed_runs_are_swapped_in_where_nothing_can_be_subtracted() -> Result<()> {
    let mut star = Star::on(1)?;
    let query = "SELECT a, max(x), count(DISTINCT h) FROM f GROUP BY 1 HAVING min(x) < 50";
    star.capture(query, "UPDATE f SET x; DELETE FROM f")?;
    assert!(star.is_patched(query, "UPDATE f SET x = 1 WHERE id IN (7, 4711); DELETE FROM f WHERE a = 1")?);
    Ok(())
}

#[test]
fn a_ranking_opens_the_changed_runs_and_the_best_of_the_others() -> Result<()> {
    let mut star = Star::on(1)?;
    for order in ["DESC", "ASC", "DESC NULLS LAST"] {
        let query = format!(
            "SELECT a, h, nullif(sum(x), 777) AS total FROM f GROUP BY 1, 2 ORDER BY 3 {order}, 1, 2 LIMIT 20 OFFSET 3"
        );
        star.capture(&query, "UPDATE f SET x; DELETE FROM f; INSERT INTO f")?;
        let leaders = star.client.execute("SELECT a FROM c")?.golden_rows().concat().join(", ");
        assert!(star.is_patched(&query, &format!("DELETE FROM f WHERE a IN ({leaders})"))?);
        assert!(star.is_patched(&query, "INSERT INTO f VALUES (-1, NULL, 0, 0, 9999), (-2, 7, 0, 99, -5)")?);
    }
    Ok(())
}

#[test]
fn a_sum_of_zero_is_told_from_a_group_that_has_vanished() -> Result<()> {
    let mut star = Star::on(3)?;
    let query = "SELECT b, sum(x) FROM f GROUP BY 1";
    star.capture(query, "UPDATE f SET x; DELETE FROM f")?;
    assert!(star.is_patched(query, "DELETE FROM f WHERE id IN (7, 4711)")?);
    for statement in ["DELETE FROM f", "UPDATE f SET x = 0", "UPDATE f SET x = NULL"] {
        assert!(star.is_patched(query, &format!("{statement} WHERE b = 7 AND id >= 0"))?);
    }
    Ok(())
}

#[test]
fn terms_keep_the_scale_of_each_number() -> Result<()> {
    let mut star = Star::on(1)?;
    let query = "SELECT id % 7, sum(n * k)::text FROM g JOIN a USING (a) GROUP BY 1";
    for numbers in [
        "NULL",
        "CASE WHEN id % 7 < 3 THEN 1.5 WHEN id % 7 < 6 THEN 1.50 END",
        "CASE WHEN id % 7 = 0 THEN 1e30 WHEN id % 7 = 1 THEN 1e-20 WHEN id % 7 = 2 THEN -x * 0.1 END",
        "CASE WHEN id = 59000 THEN 1e60 WHEN id % 7 = 0 THEN x ELSE x * 0.01 END",
    ] {
        star.client.execute(&format!(
            "DROP TABLE IF EXISTS g; CREATE TABLE g (id int, a int, n numeric); \
             INSERT INTO g SELECT id, a, {numbers} FROM f"
        ))?;
        star.capture(query, "UPDATE a SET k")?;
        star.ask(query, "UPDATE a SET k = k + a % 3")?;
    }
    Ok(())
}

#[test]
fn an_answer_that_does_not_fit_the_node_is_streamed() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    service.set_flag(0, "--memory-mib", "512");
    service.restart(0)?;
    let mut client = service.connect(0)?;
    client.execute(
        "CREATE TABLE plans DISTRIBUTED REPLICATED AS SELECT i AS plan, i / 100.0 AS rate FROM generate_series(0, 19) i;
         CREATE TABLE calls AS SELECT i AS id, i % 20 AS plan, repeat(md5(i::text), 20) AS note FROM generate_series(1, 300000) i",
    )?;
    client.execute("CREATE CAPTURE c AS SELECT id, note, id * rate FROM calls JOIN plans USING (plan) ALLOW (UPDATE plans SET rate)")?;
    for (scenario, rows) in
        [("UPDATE plans SET rate = rate * 0.9", 300_000), ("DELETE FROM calls WHERE id = 1", 299_999)]
    {
        assert_eq!(client.execute(&format!("WHAT IF ({scenario}) TABLE c"))?.rows.len(), rows);
    }
    Ok(())
}
