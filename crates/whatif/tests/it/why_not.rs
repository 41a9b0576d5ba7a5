//! `WHY NOT`: a slice of its fuzzer, whose other seeds `whatif-bench why-not` runs, and its cost.

use std::ops::Range;

use bench::fuzz::Shapes;
use bench::why_not::{self, Tally, Verdict};
use bench::{Campaign, Service};

use crate::WHATIF;

fn without_differences(seeds: Range<u64>, shapes: Shapes) -> Tally {
    let campaign = Campaign { binary: WHATIF.into(), nodes: 1, threads: 4, seeds };
    let tally = why_not::run(&campaign, shapes, |seed, script| {
        println!("seed {seed}:\n{script}");
        Ok(())
    });
    let tally = tally.unwrap();
    assert!(!tally.contains_key(&Verdict::Difference), "{tally:?}");
    tally
}

#[test]
fn lists_and_whole_rows_are_explained_as_by_brute_force() {
    let tally = without_differences(200..230, Shapes { whole_rows: true, ..Shapes::default() });
    assert!(tally.contains_key(&Verdict::Explained(1)), "{tally:?}");
}

#[test]
fn explanations_are_those_of_brute_force() {
    let tally = without_differences(0..150, Shapes::default());
    for verdict in [Verdict::Present, Verdict::NoSource, Verdict::Explained(1), Verdict::Explained(3)] {
        assert!(tally.get(&verdict).is_some_and(|counts| !counts.contains(&0)), "no {verdict:?} in {tally:?}");
    }
}

#[test]
fn explain_suggests_pinning_a_narrow_filter_and_no_other() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut connection = service.connect(0).unwrap();
    let rows: Vec<_> = (0..3000).map(|n| format!("({n}, DATE '2026-01-01' + {})", n % 365)).collect();
    connection
        .execute(&format!("CREATE TABLE t (id integer, day date); INSERT INTO t VALUES {}", rows.join(", ")))
        .unwrap();
    let month = "day BETWEEN '2026-03-01' AND '2026-03-31'";
    let query = format!("SELECT day, count(*) FROM t WHERE id > 5 AND {month} GROUP BY 1");
    let sizes = connection.execute(&format!("EXPLAIN CREATE CAPTURE c AS {query} ALLOW (WHY NOT)")).unwrap();
    let classes: Vec<_> = sizes.rows.iter().filter_map(|row| row[0].as_deref()).collect();
    assert_eq!(classes, ["all together", "WHY NOT", &format!("WHY NOT EXCEPT ({month})")]);
}

/// Captures with a condition on each of many columns. Each row is given with the conditions that it fails.
mod many_operators {
    use bench::{Answer, Connection, Service};
    use itertools::Itertools;

    use crate::WHATIF;

    const OPERATORS: usize = 60;

    fn capture(service: &Service, rows: &[(&str, &[usize])], select: &str, tail: &str) -> Connection {
        let mut connection = service.connect(0).unwrap();
        let columns = (0..OPERATORS).map(|place| format!("c{place} integer")).join(", ");
        let row = |(name, failed): &(&str, &[usize])| {
            format!("('{name}', {})", (0..OPERATORS).map(|place| u8::from(failed.contains(&place))).format(", "))
        };
        let conditions = (0..OPERATORS).map(|place| format!("c{place} = 0")).join(" AND ");
        let statements = [
            format!("CREATE TABLE wide (name text, {columns})"),
            format!("INSERT INTO wide VALUES {}", rows.iter().map(row).format(", ")),
            format!("CREATE CAPTURE q AS SELECT {select} FROM wide WHERE {conditions} {tail} ALLOW (WHY NOT)"),
        ];
        connection.execute(&statements.join("; ")).unwrap();
        connection
    }

    fn sizes(answer: &Answer) -> Vec<usize> {
        answer.rows.iter().map(|row| row[1].as_deref().unwrap().split(',').count()).collect()
    }

    #[test]
    fn every_explanation_is_found_however_large() {
        let service = Service::start(WHATIF, 1).unwrap();
        let (most, rest) = (Vec::from_iter(0..40), Vec::from_iter(38..OPERATORS));
        let rows = [("a", &[][..]), ("b", &[]), ("z", &most), ("z", &rest), ("z", &[5, 50]), ("y", &[7])];
        let mut connection = capture(&service, &rows, "name, count(*)", "GROUP BY 1 ORDER BY 1 LIMIT 2");
        let answer = connection.execute("WHY NOT q WHERE name = 'z'").unwrap();
        // Each also needs the limit dropped, since nothing can take the first two rows away.
        assert_eq!(sizes(&answer), [3, 23, 41]);
        assert!(!answer.rows[2][4].as_deref().unwrap().contains("further explanations"));
    }

    #[test]
    fn a_question_that_can_fail_still_rules_operators_out() {
        let service = Service::start(WHATIF, 1).unwrap();
        let failed: Vec<[usize; 1]> = (0..OPERATORS).map(|place| [place]).collect();
        let rows: Vec<_> = failed.iter().map(|failed| (if failed[0] == 0 { "a" } else { "bb" }, &failed[..])).collect();
        let mut connection = capture(&service, &rows, "length(name) AS g, count(*) AS n", "GROUP BY 1");
        let answer = connection.execute("WHY NOT q WHERE g * 2 = 2 AND n = 7").unwrap();
        assert_eq!(answer.rows[0][0].as_deref(), Some("no_source"));
    }

    #[test]
    fn a_search_that_cannot_end_says_so() {
        let service = Service::start(WHATIF, 1).unwrap();
        let failed: Vec<[usize; 1]> = (0..OPERATORS).map(|place| [place]).collect();
        let rows: Vec<_> = failed.iter().map(|failed| ("a", &failed[..])).collect();
        let mut connection = capture(&service, &rows, "sum(1 + 1000 * c0) AS total", "");
        let answer = connection.execute("WHY NOT q WHERE total = 1001").unwrap();
        assert_eq!(sizes(&answer), [1]);
        assert!(answer.rows[0][4].as_deref().unwrap().contains("further explanations"));
    }
}

/// Numbering them sorts the whole table for each scan, which a node that is short of memory cannot do.
#[test]
fn sources_numbers_twins_only_if_there_are_any() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut connection = service.connect(0).unwrap();
    connection.execute("CREATE TABLE t AS SELECT i AS id, i % 3 AS k FROM generate_series(1, 9) i").unwrap();
    connection.execute("CREATE CAPTURE c AS SELECT sum(k) FROM (SELECT k FROM t ORDER BY k LIMIT 2) s").unwrap();
    for (statements, has_twins) in [("", false), ("UPDATE t SET id = 1", true)] {
        let sources = format!("SELECT * FROM sources('c', 't', 'true', '{statements}')");
        assert_eq!(connection.execute(&sources).unwrap().rows.len(), 2);
        let plan = connection.execute(&format!("EXPLAIN {sources}")).unwrap().rows;
        assert_eq!(plan.iter().flatten().flatten().any(|line| line.contains("row_number")), has_twins);
    }
}

#[test]
fn a_capture_with_a_row_for_each_customer_finds_its_clues_in_the_tables() {
    let service = Service::start(WHATIF, 3).unwrap();
    let mut connection = service.connect(1).unwrap();
    let statements = "
        CREATE TABLE t (customer integer, day integer, seconds integer) DISTRIBUTED BY (customer);
        INSERT INTO t SELECT n / 3, n % 3, n % 50 FROM generate_series(0, 599999) n";
    connection.execute(statements).unwrap();
    let query = "SELECT customer, day, sum(seconds) - 1 AS over FROM t WHERE seconds > 5 GROUP BY 1, 2";
    connection.execute(&format!("CREATE CAPTURE c AS {query} ALLOW (UPDATE t SET seconds BY (); WHY NOT)")).unwrap();
    assert!(!connection.notices.iter().any(|notice| notice.ends_with("terms for WHY NOT")), "{:?}", connection.notices);
    let mut detail = |sql: &str| connection.execute(sql).unwrap().rows[0][4].clone().unwrap();
    let held_back = detail("WHY NOT c WHERE customer = 1");
    assert!(held_back.starts_with("seconds > 5 held back 3 rows, such as t with customer 1."), "{held_back}");
    let narrowed = detail("WHY NOT c WHERE day = 7 AND customer = 1");
    assert_eq!(narrowed, "Even with everything relaxed, no row with customer = 1 has day = 7.");
    assert!(detail("DROP TABLE t; COMMIT; WHY NOT c WHERE customer = 1").starts_with("seconds > 5 held back 3 rows."));
}

#[test]
fn explain_counts_the_terms_of_keys_that_depend_on_each_other() {
    let service = Service::start(WHATIF, 3).unwrap();
    let mut connection = service.connect(1).unwrap();
    let statements = "
        CREATE TABLE t (id integer, a integer, b integer, price integer) DISTRIBUTED BY (id);
        INSERT INTO t SELECT n, n % 300, n % 300 + 1, n % 3 FROM generate_series(1, 250000) n";
    connection.execute(statements).unwrap();
    let create = "EXPLAIN CREATE CAPTURE c AS SELECT a, sum(price) FROM t GROUP BY 1 ALLOW (UPDATE t SET price BY (b))";
    assert_eq!(connection.execute(create).unwrap().rows[1][1].as_deref(), Some("300"));
}
