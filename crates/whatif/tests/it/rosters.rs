//! That a long list of keys stays beside its shards, and picks the same rows as if it were written out.

use anyhow::Result;

use crate::factorised::Star;
use crate::http::Http;

const CHARGES: &str = "SELECT a.k, count(*), sum(round(x * z / 7, 2)) \
    FROM f JOIN a USING (a) JOIN p ON (p.k, p.m, p.h) = (a.k, 0, 0) GROUP BY 1";
const ALLOW: &str = "UPDATE a SET k; UPDATE f SET x; DELETE FROM f; UPDATE p SET z; INSERT INTO a";
/// One key in 29, as a condition on a column of this name.
const LISTED: &str = "(KEY % 29 = 3 AND KEY >= 0)";

/// With the table `listed`, most of whose keys are nobody's.
fn star(nodes: usize) -> Result<Star> {
    let mut star = Star::on(nodes)?;
    star.client.execute(
        "CREATE TABLE listed (a int, score int) DISTRIBUTED BY (a);
         INSERT INTO listed SELECT n * 29 + 3, n % 2 FROM generate_series(0, 19999) n;
         INSERT INTO listed VALUES (3, 0), (NULL, 1)",
    )?;
    Ok(star)
}

/// Holds the capture and a rerun under `statements`, in which `LISTED` is a subquery, to a rerun in which it is arithmetic.
fn check(star: &mut Star, statements: &str, key: &str) -> Result<()> {
    let plain = statements.replace("LISTED", &LISTED.replace("KEY", key));
    let wanted = star.client.execute(&format!("WHAT IF ({plain}) {CHARGES}"))?;
    let listed = statements.replace("LISTED", &format!("{key} IN (SELECT a FROM listed)"));
    for select in [CHARGES, "SELECT * FROM c"] {
        let answer = star.client.execute(&format!("WHAT IF ({listed}) {select}"))?;
        assert!(answer.equals(&wanted, false), "{listed}: {select}\n{answer}\n{wanted}");
    }
    Ok(())
}

fn keys_read(http: &Http, extent: &str) -> u64 {
    let name = format!("whatif_roster_keys_total{{read=\"{extent}\"}} ");
    http.get("/metrics").1.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok()).unwrap_or(0)
}

#[test]
fn a_holder_reads_only_its_own_keys_and_only_once() -> Result<()> {
    let mut star = star(1)?;
    let http = Http::enable(&mut star.service, "127.0.0.1", &[]);
    star.client = star.service.connect(0)?;
    star.client.execute("SET merge_limit_terms = 100; SET long_scan_terms = 5000; SET level_cache = off")?;
    star.capture(CHARGES, ALLOW)?;
    let scenario = "WHAT IF (UPDATE a SET k = 7 WHERE a IN (SELECT a FROM listed)) SELECT * FROM c";
    let explained = star.client.execute(&format!("EXPLAIN {scenario}"))?.golden_rows().concat().join("\n");
    star.client.execute(scenario)?;
    assert_eq!([keys_read(&http, "shards"), keys_read(&http, "whole")], [20_000, 0], "{explained}");
    star.client.execute(&scenario.replace('7', "8"))?;
    assert_eq!(keys_read(&http, "shards"), 20_000);
    Ok(())
}

#[test]
fn a_list_picks_the_same_rows_wherever_it_is_tested() -> Result<()> {
    let mut star = star(3)?;
    // A heavy key's rows lie in every shard.
    star.client.execute("INSERT INTO f SELECT -n, 32, n % 200, 0, 5 FROM generate_series(1, 200000) n")?;
    for merge_limit in [100, 1_000_000] {
        star.client.execute(&format!("SET merge_limit_terms = {merge_limit}"))?;
        star.capture(CHARGES, ALLOW)?;
        for (statements, key) in [
            ("UPDATE a SET k = 7 WHERE LISTED", "a"),
            ("UPDATE a SET k = CASE WHEN LISTED THEN 1 ELSE 2 END", "a"),
            ("INSERT INTO a VALUES (32, 1), (33, 1); UPDATE a SET k = 7 WHERE LISTED AND k < 5", "a"),
            ("UPDATE p SET z = z + 1; DELETE FROM f WHERE LISTED", "a"),
            ("UPDATE f SET x = 1 WHERE LISTED", "b"),
            ("UPDATE f SET x = x + 1 WHERE h = 3 OR LISTED", "(a + 1)"),
            ("UPDATE f SET a = a + 1; DELETE FROM f WHERE LISTED", "a"),
        ] {
            check(&mut star, statements, key)?;
        }
    }
    for (subquery, condition) in [
        ("UPDATE a SET k = 7 FROM listed l WHERE l.a = a.a AND score = 1", "UPDATE a SET k = 7 WHERE a % 58 = 32"),
        (
            "DELETE FROM listed WHERE score = 0; DELETE FROM f WHERE NOT EXISTS (SELECT FROM listed l WHERE l.a = f.a)",
            "DELETE FROM f WHERE a % 58 <> 32",
        ),
        ("UPDATE a SET k = 7 WHERE a NOT IN (SELECT a FROM listed)", "UPDATE a SET k = k"),
    ] {
        let [answer, wanted] =
            [subquery, condition].map(|it| star.client.execute(&format!("WHAT IF ({it}) SELECT * FROM c")));
        assert!(answer?.equals(&wanted?, false), "{subquery}");
    }
    star.client.execute("ALTER TABLE a ADD PRIMARY KEY (a), ADD CHECK (k < 99); REFRESH CAPTURE c")?;
    for (key, code) in [(3019, Some("23514")), (3020, None)] {
        let statements = format!(
            "INSERT INTO a VALUES ({key}, 1); UPDATE a SET k = a WHERE a > 3000 AND a IN (SELECT a FROM listed)"
        );
        let outcome = star.client.run(&format!("WHAT IF ({statements}) SELECT * FROM c"))?;
        assert_eq!(outcome.err().map(|failure| failure.code).as_deref(), code);
    }
    star.client.execute("DELETE FROM listed WHERE a < 5000")?;
    let answer = star.client.execute("WHAT IF (DELETE FROM f WHERE a IN (SELECT a FROM listed)) SELECT * FROM c")?;
    assert!(answer.equals(&star.client.execute(CHARGES)?, false));
    Ok(())
}
