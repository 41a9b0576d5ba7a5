//! That scenarios are answered by circuits, which are built ahead and go with their capture's version.

use anyhow::{Context, Result};

use crate::factorised::Star;
use crate::governing::eventually;
use crate::http::Http;

/// Nothing folds in it.
const CHARGES: &str = "SELECT k, count(*), sum(round(x * 1.7 / (id + 1), 2)) FROM f JOIN a USING (a) GROUP BY 1";
const BILLS: &str = "SELECT a, sum(round(x * 1.7 / (id + 1), 2)) AS bill FROM f GROUP BY 1";
const BUILT: &str = "whatif_circuit_builds_total{outcome=\"built\"}";
const FOLLOWED: &str = "whatif_circuit_builds_total{outcome=\"followed\"}";
const ONE_ROW: &str = "UPDATE f SET x = 999 WHERE id = 4711";

pub fn analyzed(star: &mut Star, statements: &str, select: &str) -> Result<String> {
    let explained = star.client.execute(&format!("EXPLAIN ANALYZE WHAT IF ({statements}) {select}"))?;
    Ok(explained.golden_rows().concat().join("\n"))
}

pub fn terms_read(analyzed: &str) -> Result<u64> {
    let (_, count) = analyzed.split_once("Read in all: ").with_context(|| analyzed.to_owned())?;
    Ok(count.split(' ').next().unwrap_or_default().parse()?)
}

fn is_all_wired(explained: &str) -> bool {
    explained.contains("In circuits") && !explained.contains("not built yet") && !explained.contains("no circuit can")
}

/// Holds the answer to a rerun's until circuits give all of it, and explains that run.
pub fn comes_to_be_wired(star: &mut Star, query: &str, statements: &str) -> String {
    let mut explained = String::new();
    eventually(&format!("circuits answer {statements} of {query}"), || {
        star.ask(query, statements).unwrap();
        explained = analyzed(star, statements, "SELECT * FROM c").unwrap();
        is_all_wired(&explained)
    });
    star.ask(query, statements).unwrap();
    explained
}

fn metric(http: &Http, name: &str) -> f64 {
    http.get("/metrics").1.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap_or(0.0)
}

fn with_metrics() -> Result<(Star, Http)> {
    let mut star = Star::on(1)?;
    let http = Http::enable(&mut star.service, "127.0.0.1", &[]);
    star.reconnect()?;
    Ok((star, http))
}

#[test]
fn each_kind_of_stage_is_wired_on_one_node_and_on_several() -> Result<()> {
    let ranked = format!("SELECT a, bill FROM ({BILLS}) t ORDER BY bill DESC, a LIMIT 5");
    let shared_out =
        format!("WITH t AS ({BILLS}) SELECT a % 3, sum(round(bill / (SELECT sum(bill) FROM t), 6)) FROM t GROUP BY 1");
    let running =
        "SELECT h, sum(so_far) FROM (SELECT h, sum(x) OVER (PARTITION BY a ORDER BY id) so_far FROM f) t GROUP BY 1";
    for nodes in [1, 3] {
        let mut star = Star::on(nodes)?;
        for query in [CHARGES, BILLS, &ranked, &shared_out, running] {
            star.capture(query, "UPDATE f SET x, a; DELETE FROM f; INSERT INTO f")?;
            for statements in [
                ONE_ROW,
                "INSERT INTO f VALUES (-2, 5, 5, 5, 5000), (-3, NULL, 0, 0, 7); DELETE FROM f WHERE a = 9 AND id <> 0",
                // The rows then lie in other shards than their keys.
                "UPDATE f SET a = a + 1, x = 1 WHERE id < 50",
            ] {
                comes_to_be_wired(&mut star, query, statements);
            }
        }
    }
    Ok(())
}

#[test]
fn a_dear_column_is_computed_only_for_a_select_that_reads_it() -> Result<()> {
    let items = "SELECT a, h, round(sum(x * z), 1) AS amount FROM f JOIN p USING (h) WHERE k + m = 0 AND id < 6000 GROUP BY 1, 2";
    let mut star = Star::on(1)?;
    for (dear, sign, order) in [
        ("string_agg(amount::text, ',' ORDER BY h)", "string_agg", "sum(h), a"),
        ("count(DISTINCT amount)", "DISTINCT", "total DESC LIMIT 900"),
    ] {
        let query = format!(
            "SELECT a, sum(amount) AS total, {dear} AS dear, max(amount) FROM ({items}) t GROUP BY 1 ORDER BY {order}"
        );
        star.capture(&query, "UPDATE p SET z")?;
        star.client.execute("SET level_cache = wait")?;
        for (select, is_read) in [
            ("SELECT sum(total) FROM c", false),
            ("SELECT a, max FROM c LIMIT 7", false),
            ("SELECT sum(total) FROM c WHERE dear::text LIKE '%3%'", true),
            ("SELECT sum(c.total), max(d.dear::text) FROM c JOIN c d USING (a)", true),
        ] {
            let scenario = "UPDATE p SET z = z * 0.9";
            let answer = star.client.execute(&format!("WHAT IF ({scenario}) {select}"))?;
            let rerun = star.client.execute(&format!("WHAT IF ({scenario}) WITH c AS ({query}) {select}"))?;
            assert!(answer.equals(&rerun, true), "{select}\n{answer}\n{rerun}");
            let told = analyzed(&mut star, scenario, select)?;
            assert!(is_all_wired(&told) && told.contains(sign) == is_read, "{told}");
        }
    }
    Ok(())
}

#[test]
fn a_rounded_quotient_is_left_to_the_kernel() -> Result<()> {
    let query = "SELECT m, sum(round(x / 60.0 * z, 2)) FROM f JOIN p USING (h) WHERE k = 0 AND m < 2 GROUP BY 1";
    let mut star = Star::on(1)?;
    star.capture(query, "UPDATE p SET z")?;
    let told = comes_to_be_wired(&mut star, query, "UPDATE p SET z = z + 0.07");
    assert!(told.contains("/ 60.0"), "{told}");
    Ok(())
}

#[test]
fn a_small_change_reads_few_terms_and_tells_where_the_time_went() -> Result<()> {
    let mut star = Star::on(1)?;
    star.capture(CHARGES, "UPDATE a SET k; UPDATE f SET x")?;
    let statement = "UPDATE a SET k = 0 WHERE a IN (77, 78)";
    comes_to_be_wired(&mut star, CHARGES, statement);
    let told = analyzed(&mut star, statement, "SELECT * FROM c")?;
    assert!((2..100).contains(&terms_read(&told)?), "{told}");
    assert!(told.contains("Wired:") && told.contains(" recomputed, ") && told.contains("ms in steps"), "{told}");
    Ok(())
}

#[test]
fn a_short_sum_is_scanned_unless_its_shape_makes_that_dear() -> Result<()> {
    let mut star = Star::on(1)?;
    star.client.execute("RESET long_scan_terms")?;
    star.capture(CHARGES, "UPDATE f SET x")?;
    let told = star.ask(CHARGES, ONE_ROW)?;
    assert!(told.contains("Read directly") && !told.contains("Not wired"), "{told}");
    for query in [
        "SELECT sum(place * h) FROM (SELECT h, rank() OVER (ORDER BY x, id) place FROM f) t",
        "SELECT sum(round(x * w / (id + 1), 2)) FROM f JOIN tags USING (b)",
        "SELECT max(md5((x + id)::text)) FROM f",
    ] {
        star.capture(query, "UPDATE f SET x")?;
        comes_to_be_wired(&mut star, query, ONE_ROW);
    }
    Ok(())
}

#[test]
fn a_select_reads_sharded_rows_beside_their_circuits() -> Result<()> {
    let mut star = Star::without_hedges(3, "")?;
    star.capture(BILLS, "UPDATE f SET x")?;
    comes_to_be_wired(&mut star, BILLS, ONE_ROW);
    for select in [
        "SELECT sum(bill) FROM c WHERE a % 2 = 0",
        "SELECT k, max(bill) FROM c JOIN a USING (a) GROUP BY 1",
        "SELECT a, bill FROM c ORDER BY 2 DESC, 1 LIMIT 3",
    ] {
        let told = analyzed(&mut star, ONE_ROW, select)?;
        assert!(is_all_wired(&told) && told.contains("within the last plan"), "{told}");
        let [answer, rerun] = [select.to_owned(), format!("WITH c AS ({BILLS}) {select}")]
            .map(|select| star.client.execute(&format!("WHAT IF ({ONE_ROW}) {select}")).unwrap());
        assert!(answer.equals(&rerun, false), "{select}");
    }
    Ok(())
}

#[test]
fn circuits_are_built_before_anyone_asks_and_go_with_their_version() -> Result<()> {
    let (mut star, http) = with_metrics()?;
    let is_ready = |star: &mut Star, when: &str, builds_before: f64| {
        eventually(when, || metric(&http, BUILT) > builds_before);
        let told = analyzed(star, ONE_ROW, "SELECT * FROM c").unwrap();
        assert!(told.contains("In circuits"), "{when}: {told}");
    };
    // One run, and so one circuit, on any machine.
    star.client.execute("RESET merge_limit_terms")?;
    star.capture("SELECT h, sum(round(x * 1.7 / (id + 1), 2)) FROM f GROUP BY 1", "UPDATE f SET x")?;
    is_ready(&mut star, "it is built after the commit", 0.0);
    star.service.restart(0)?;
    star.reconnect()?;
    is_ready(&mut star, "it is built after a restart", 0.0);
    star.client.execute("DELETE FROM f WHERE id = 9; REFRESH CAPTURE c")?;
    eventually("it follows a refresh", || metric(&http, FOLLOWED) > 0.0);
    is_ready(&mut star, "it is ready after a refresh", 0.0);
    assert!(metric(&http, "whatif_circuit_bytes") > 0.0);
    star.client.execute("DROP CAPTURE c")?;
    eventually("it goes", || metric(&http, "whatif_circuit_bytes") == 0.0);
    Ok(())
}

#[test]
fn a_node_that_takes_over_shards_keeps_its_own_circuit_and_gets_another() -> Result<()> {
    let mut star = Star::on(5)?;
    star.capture(CHARGES, "UPDATE f SET x")?;
    comes_to_be_wired(&mut star, CHARGES, ONE_ROW);
    star.service.kill(3)?;
    assert!(analyzed(&mut star, ONE_ROW, "SELECT * FROM c")?.contains("In circuits"));
    comes_to_be_wired(&mut star, CHARGES, ONE_ROW);
    Ok(())
}

#[test]
fn a_baseline_that_fails_is_tried_once_and_its_scenarios_are_scanned() -> Result<()> {
    let (mut star, http) = with_metrics()?;
    let query = "SELECT h, sum(x / (id - 7)) FROM f GROUP BY 1";
    star.capture(query, "DELETE FROM f")?;
    let (statement, failures) = ("DELETE FROM f WHERE id = 7", "whatif_circuit_builds_total{outcome=\"failed\"}");
    star.client.execute("SET level_cache = wait")?;
    for _ in 0..3 {
        let told = star.ask(query, statement)?;
        assert!(told.contains("baseline cannot be computed") || told.contains("no circuit can spare"), "{told}");
    }
    assert_eq!(metric(&http, failures), 1.0);
    Ok(())
}

#[test]
fn a_circuit_has_the_errors_of_a_rerun_and_no_others() -> Result<()> {
    let mut star = Star::on(1)?;
    let query = "SELECT h, sum(1000000 / x), sum(x)::integer FROM f WHERE x <> 1 GROUP BY 1";
    star.capture(query, "UPDATE f SET x; INSERT INTO f; DELETE FROM f")?;
    comes_to_be_wired(&mut star, query, ONE_ROW);
    for (statements, code) in [
        ("UPDATE f SET x = 0 WHERE id = 7", "22012"),
        ("INSERT INTO f VALUES (-1, 1, 1, 99, 0)", "22012"),
        ("UPDATE f SET x = 2147483647 WHERE id = 7", "22003"),
    ] {
        let outcome = star.client.run(&format!("WHAT IF ({statements}) SELECT * FROM c"))?;
        assert_eq!(outcome.err().map(|failure| failure.code).as_deref(), Some(code), "{statements}");
    }
    star.ask(query, "DELETE FROM f WHERE id = 7; UPDATE f SET x = 5 WHERE 1 / (id - 7) = 1").map(drop)
}

/// From now on a build never ends.
fn stall_builds(star: &mut Star, after: u32) -> Result<()> {
    star.do_builds_stall = true;
    star.service.restart_with(0, &[("FAILPOINTS", &format!("circuit::never_built={after}*off->return"))])?;
    star.reconnect()
}

#[test]
fn a_scenario_does_not_wait_for_a_missing_circuit() -> Result<()> {
    let mut star = Star::on(1)?;
    star.capture(CHARGES, "UPDATE f SET x")?;
    stall_builds(&mut star, 0)?;
    star.client.execute("SET statement_timeout = '20s'")?;
    for _ in 0..3 {
        let told = star.ask(CHARGES, ONE_ROW)?;
        assert!(told.contains("not built yet") && !told.contains("by 1 circuit"), "{told}");
    }
    Ok(())
}

#[test]
fn a_circuit_follows_refreshes_and_merges_without_being_built_again() -> Result<()> {
    let (mut star, http) = with_metrics()?;
    let query = "SELECT k, max(bill), sum(bill), count(*) FROM \
        (SELECT a, sum(round(x * 1.7 / (id + 1), 2)) AS bill FROM f GROUP BY 1) t JOIN a USING (a) GROUP BY 1";
    star.client.execute("RESET merge_limit_terms")?;
    star.capture(query, "UPDATE f SET x")?;
    stall_builds(&mut star, 1)?;
    comes_to_be_wired(&mut star, query, ONE_ROW);
    for round in 1..12 {
        star.client.execute(&format!(
            "INSERT INTO f SELECT 60000 + {round} * 100 + i, i * 131, 0, 0, 900 FROM generate_series(0, 29) i;
             DELETE FROM f WHERE id IN ({round}, 60000 + {round} * 100 - 95);
             UPDATE a SET k = 99 WHERE a = {round}"
        ))?;
        star.client.execute("REFRESH CAPTURE c")?;
        let told = analyzed(&mut star, ONE_ROW, "SELECT * FROM c")?;
        assert!(is_all_wired(&told) && told.contains(" terms behind") && terms_read(&told)? < 15_000, "{told}");
        star.ask(query, ONE_ROW)?;
    }
    assert_eq!(metric(&http, BUILT), 1.0);
    Ok(())
}

#[test]
fn holders_follow_a_refresh_and_then_build_what_is_worn() -> Result<()> {
    let first_after_a_refresh = |star: &mut Star| {
        star.capture(BILLS, "UPDATE f SET x")?;
        comes_to_be_wired(star, BILLS, ONE_ROW);
        star.client.execute("UPDATE f SET x = x + 1 WHERE id % 500 = 0")?;
        star.client.execute("REFRESH CAPTURE c")?;
        let first = analyzed(star, ONE_ROW, "SELECT * FROM c")?;
        assert!(is_all_wired(&first), "{first}");
        star.ask(BILLS, ONE_ROW).map(|_| first)
    };
    // Or a circuit could be built again before the first scenario comes.
    let first = first_after_a_refresh(&mut Star::without_hedges(3, "circuit::never_built=1*off->return")?)?;
    assert!(first.contains("by 3 circuits, 240 terms behind"), "{first}");

    let mut star = Star::without_hedges(3, "")?;
    first_after_a_refresh(&mut star)?;
    eventually("no circuit is behind", || {
        star.ask(BILLS, ONE_ROW).unwrap();
        let told = analyzed(&mut star, ONE_ROW, "SELECT * FROM c").unwrap();
        assert!(is_all_wired(&told), "{told}");
        !told.contains("behind")
    });
    Ok(())
}

#[test]
fn a_circuit_does_not_outlive_a_purge() -> Result<()> {
    let (mut star, http) = with_metrics()?;
    star.client.execute("RESET merge_limit_terms")?;
    star.capture(CHARGES, "UPDATE f SET x")?;
    stall_builds(&mut star, 1)?;
    comes_to_be_wired(&mut star, CHARGES, ONE_ROW);
    star.client.execute("DELETE FROM f WHERE a = 77")?;
    star.client.execute("REFRESH CAPTURE c")?;
    assert!(star.ask(CHARGES, ONE_ROW)?.contains(" terms behind"));
    star.client.execute("PURGE TABLE f")?;
    assert!(star.ask(CHARGES, ONE_ROW)?.contains("not built yet"));
    eventually("it goes", || metric(&http, "whatif_circuit_bytes") == 0.0);
    Ok(())
}

#[test]
fn statements_that_ask_one_scenario_at_once_share_its_rows() -> Result<()> {
    const SHARED: &str = "whatif_circuit_runs_total{outcome=\"shared\"}";
    let (mut star, http) = with_metrics()?;
    star.capture(BILLS, "UPDATE f SET x")?;
    star.service.restart_with(0, &[("FAILPOINTS", "statement::terms=sleep(200)")])?;
    star.reconnect()?;
    let statement = |x| format!("UPDATE f SET x = {x} WHERE id < 50");
    eventually("it is wired", || is_all_wired(&analyzed(&mut star, &statement(1), "SELECT * FROM c").unwrap()));
    let at_once = |values: [u32; 3]| {
        std::thread::scope(|scope| {
            for (x, fold) in values.into_iter().zip(["sum", "max", "min"]) {
                let mut client = crate::governing::connect(&star.service, 0);
                scope.spawn(move || {
                    client.execute("SET level_cache = off; SET long_scan_terms = 5000").unwrap();
                    let [answer, rerun] = [String::new(), format!("WITH c AS ({BILLS})")].map(|with| {
                        client.execute(&format!("WHAT IF ({}) {with} SELECT {fold}(bill) FROM c", statement(x)))
                    });
                    assert!(answer.unwrap().equals(&rerun.unwrap(), false), "{x}, {fold}");
                });
            }
        })
    };
    at_once([1, 2, 3]);
    assert_eq!(metric(&http, SHARED), 0.0, "another scenario's rows were taken, or an earlier statement's");
    eventually("rows are shared", || {
        at_once([7, 7, 8]);
        metric(&http, SHARED) > 0.0
    });
    Ok(())
}

#[test]
fn a_small_table_beside_a_scenario_is_read_by_the_term_executor_in_its_latest_version() -> Result<()> {
    for nodes in [1, 3] {
        let mut star = Star::on(nodes)?;
        star.capture(BILLS, "UPDATE f SET x")?;
        star.client.execute("CREATE TABLE today (a int, note text, was numeric) DISTRIBUTED BY (a)")?;
        let select = "SELECT count(*), max(bill - was) FROM c JOIN today USING (a)";
        for change in [
            "INSERT INTO today SELECT a, 'n', bill FROM c",
            "DELETE FROM today WHERE a % 3 = 0",
            "UPDATE today SET was = 1",
        ] {
            star.client.execute(change)?;
            for _ in 0..2 {
                let [answer, rerun] = [select.to_owned(), format!("WITH c AS ({BILLS}) {select}")]
                    .map(|select| star.client.execute(&format!("WHAT IF ({ONE_ROW}) {select}")).unwrap());
                assert!(answer.equals(&rerun, false), "{change}");
            }
            let told = analyzed(&mut star, ONE_ROW, select)?;
            assert!(!told.contains("table executor"), "{told}");
        }
    }
    Ok(())
}

/// A node whose circuits may take 80 MiB.
fn with_little_memory() -> Result<(Star, Http)> {
    let (mut star, http) = with_metrics()?;
    star.service.set_flag(0, "--memory-mib", "256");
    star.service.restart(0)?;
    star.reconnect()?;
    star.client.execute("CREATE TABLE n DISTRIBUTED REPLICATED AS SELECT i, i AS w FROM generate_series(1, 500) i")?;
    Ok((star, http))
}

/// So many for each row of `a`.
fn with_many_groups(count: u32) -> String {
    format!(
        "SELECT max(total) FROM (SELECT a, i, sum(round(k * 1.7 / w, 2)) total FROM a, n WHERE i <= {count} GROUP BY 1, 2) t"
    )
}

#[test]
fn a_circuit_that_is_too_large_is_tried_once_and_its_scenarios_are_scanned() -> Result<()> {
    let (mut star, http) = with_little_memory()?;
    let query = with_many_groups(500);
    star.capture(&query, "UPDATE a SET k; UPDATE n SET w")?;
    let statements = "UPDATE a SET k = 50 WHERE a = 7; UPDATE n SET w = 2 WHERE i = 1";
    let failures = || metric(&http, "whatif_circuit_builds_total{outcome=\"too_large\"}");
    eventually("it is refused", || star.ask(&query, statements).unwrap().contains("no room"));
    let before = failures();
    assert!(star.ask(&query, statements)?.contains("no room"));
    assert!(before > 0.0 && failures() == before);
    assert!(metric(&http, "whatif_unwired_scenarios_total{reason=\"too_large\"}") > 0.0);
    star.client.execute("INSERT INTO a VALUES (5000, 3)")?;
    star.client.execute("REFRESH CAPTURE c")?;
    assert!(star.ask(&query, statements)?.contains("no room"));
    assert_eq!(failures(), before, "it was tried again after a refresh");
    Ok(())
}

#[test]
fn a_circuit_that_is_wanted_displaces_those_that_nobody_has_asked() -> Result<()> {
    let (mut star, http) = with_little_memory()?;
    let (query, statements) =
        (with_many_groups(100), "UPDATE a SET k = 50 WHERE a = 7; UPDATE n SET w = 2 WHERE i = 400");
    let builds = |outcome| metric(&http, &format!("whatif_circuit_builds_total{{outcome=\"{outcome}\"}}"));
    for number in 0.. {
        let before = builds("built") + builds("too_large");
        star.client
            .execute(&format!("CREATE CAPTURE idle{number} AS {query} ALLOW (UPDATE a SET k; UPDATE n SET w)"))?;
        eventually("it is tried", || builds("built") + builds("too_large") > before);
        assert!(number < 20, "they never fill the cache");
        if builds("too_large") > 0.0 {
            break;
        }
    }
    star.capture(&query, "UPDATE a SET k; UPDATE n SET w")?;
    assert_eq!(metric(&http, "whatif_circuit_evictions_total"), 0.0);
    comes_to_be_wired(&mut star, &query, statements);
    assert!(metric(&http, "whatif_circuit_evictions_total") > 0.0 && metric(&http, "whatif_circuit_bytes") < 80e6);
    let [displaced, rerun] =
        ["TABLE idle0", &query].map(|select| star.client.execute(&format!("WHAT IF ({statements}) {select}")));
    assert!(displaced?.equals(&rerun?, false));
    // This changes both sides of a product, and need not fit the memory that so small a node gives a circuit's answer.
    star.ask(&query, "UPDATE a SET k = 50 WHERE a = 7; UPDATE n SET w = 2 WHERE i = 1").map(drop)
}

#[test]
fn more_circuits_than_fit_are_not_built_in_turn() -> Result<()> {
    const CAPTURES: usize = 8;
    let (mut star, http) = with_little_memory()?;
    let (query, statements) =
        (with_many_groups(100), "UPDATE a SET k = 50 WHERE a = 7; UPDATE n SET w = 2 WHERE i = 400");
    for number in 0..CAPTURES {
        star.client.execute(&format!("CREATE CAPTURE c{number} AS {query} ALLOW (UPDATE a SET k; UPDATE n SET w)"))?;
    }
    // Each scenario first has its circuit built, if that is to be.
    star.client.execute("SET level_cache = wait")?;
    let mut refresh_and_ask_all = || {
        let wired = (0..CAPTURES).filter(|number| {
            star.client.execute(&format!("REFRESH CAPTURE c{number}")).unwrap();
            is_all_wired(&analyzed(&mut star, statements, &format!("TABLE c{number}")).unwrap())
        });
        let tried = "whatif_circuit_builds_total{outcome=\"too_large\"}";
        (Vec::from_iter(wired), [BUILT, tried, "whatif_circuit_evictions_total"].map(|name| metric(&http, name)))
    };
    (0..2).for_each(|_| _ = refresh_and_ask_all());
    let settled = refresh_and_ask_all();
    assert!((1..CAPTURES).contains(&settled.0.len()), "{settled:?}");
    (0..3).for_each(|_| assert_eq!(refresh_and_ask_all(), settled));
    Ok(())
}

#[test]
fn a_circuit_that_nobody_asks_waits_through_refreshes_but_not_through_a_purge() -> Result<()> {
    let (mut star, http) = with_metrics()?;
    let query = "SELECT h, sum(round(x * 1.7 / (id + 1), 2)) FROM f GROUP BY 1";
    star.client.execute("RESET merge_limit_terms")?;
    star.capture(query, "UPDATE f SET x")?;
    stall_builds(&mut star, 1)?;
    eventually("it is built", || metric(&http, BUILT) == 1.0);
    for id in 1..6 {
        star.client.execute(&format!("DELETE FROM f WHERE id = {id}"))?;
        star.client.execute("REFRESH CAPTURE c")?;
    }
    assert_eq!(metric(&http, FOLLOWED), 0.0);
    assert!(star.ask(query, ONE_ROW)?.contains("5 terms behind"));
    assert_eq!([BUILT, FOLLOWED].map(|name| metric(&http, name)), [1.0; 2]);
    // The sweep may never see the version that the purge has made.
    star.client.execute("PURGE TABLE f")?;
    star.client.execute("REFRESH CAPTURE c")?;
    eventually("it goes", || metric(&http, "whatif_circuit_bytes") == 0.0);
    Ok(())
}

#[test]
fn a_level_that_has_too_many_terms_is_not_tried_again_after_each_refresh() -> Result<()> {
    let (mut star, http) = with_metrics()?;
    let (query, statement) = ("SELECT h, sum(x) FROM f GROUP BY 1", "DELETE FROM f WHERE a + b + x < 99");
    star.client.execute("SET level_cache = wait")?;
    star.capture(query, "DELETE FROM f; UPDATE f SET h, x")?;
    let tries = || metric(&http, "whatif_cache_fills_total{kind=\"declined\"}");
    assert!(star.ask(query, statement)?.contains("not worth making"));
    let first = tries();
    for id in 1..4 {
        star.client.execute(&format!("DELETE FROM f WHERE id = {id}"))?;
        star.client.execute("REFRESH CAPTURE c")?;
        assert!(star.ask(query, statement)?.contains("not worth making"));
    }
    assert!(first > 0.0 && tries() == first, "{first}, and then {}", tries());
    Ok(())
}
