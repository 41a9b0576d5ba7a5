//! `WHY NOT`: a slice of its fuzzer, whose other seeds `whatif-bench why-not` runs, and its cost.

use bench::why_not::{self, Verdict};
use bench::{Campaign, Service};

use crate::WHATIF;

#[test]
fn explanations_are_those_of_brute_force() {
    let campaign = Campaign { binary: WHATIF.into(), nodes: 1, threads: 4, seeds: 0..150 };
    let tally = why_not::run(&campaign, |seed, script| {
        println!("seed {seed}:\n{script}");
        Ok(())
    });
    let tally = tally.unwrap();
    assert!(!tally.contains_key(&Verdict::Difference), "{tally:?}");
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
