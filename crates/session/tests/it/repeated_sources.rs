//! What is computed for several plans, captures or points does not depend on the order in which its rows are read.

use crate::changes::agrees_with_postgresql;
use crate::node::{Client, Node};

/// Both customers have the same calls, and in the order of their rows only the sum of one keeps the small ones.
async fn with_calls(node: &Node) -> Client {
    let mut client = node.client();
    let tables = "CREATE TABLE calls (customer int, minutes float8) DISTRIBUTED REPLICATED;
        INSERT INTO calls VALUES (1, 1e16), (1, 1), (1, 1), (2, 1), (2, 1), (2, 1e16);
        CREATE VIEW used AS SELECT customer, sum(minutes) AS total FROM calls GROUP BY customer;
        CREATE TABLE bills AS SELECT generate_series(1, 2) AS id, 0 AS fee";
    client.run(tables).await;
    client
}

#[tokio::test]
async fn each_clause_of_a_merge_meets_the_same_source() {
    let node = Node::start().await;
    let mut client = with_calls(&node).await;
    for (source, on, when) in [
        ("used", "false", "total > 1e16"),
        ("(TABLE used ORDER BY total, customer DESC) used", "id = customer AND total = 1e16", "true"),
        (
            "(SELECT DISTINCT customer FROM calls) c",
            "false",
            "(SELECT total FROM used WHERE customer = c.customer) > 1e16",
        ),
    ] {
        let merge = format!(
            "BEGIN; MERGE INTO bills USING {source} ON {on} WHEN MATCHED THEN DELETE
            WHEN NOT MATCHED AND {when} THEN INSERT VALUES (customer, 1) WHEN NOT MATCHED THEN INSERT VALUES (customer, 10);
            SELECT sum(fee) FROM bills"
        );
        assert_eq!(client.run(&merge).await, "2", "{merge}");
        client.run("ROLLBACK").await;
    }
}

#[tokio::test]
async fn each_capture_and_point_of_a_scenario_meets_the_same_change() {
    let node = Node::start().await;
    let mut client = with_calls(&node).await;
    for name in ["a", "b"] {
        client.run(&format!("CREATE CAPTURE {name} AS SELECT sum(fee) AS fees FROM bills ALLOW (ALL)")).await;
    }
    let what_if = |fee| {
        format!("WHAT IF (UPDATE bills SET fee = {fee} WHERE id IN (SELECT customer FROM used WHERE total > 1e16))")
    };
    let together = format!("{} SELECT a.fees, b.fees, (SELECT sum(fee) FROM bills) FROM a, b", what_if("1"));
    assert_eq!(client.run(&together).await, "2|2|2");
    client.run(&what_if("1").replace("WHAT IF", "CREATE SCENARIO spring AS")).await;
    assert_eq!(client.run("SELECT * FROM spring.a, spring.b").await, "2|2");
    assert_eq!(client.run(&format!("{} SWEEP $fee IN (1, 2) SELECT * FROM a", what_if("$fee"))).await, "1|2\n2|4");
}

#[tokio::test]
async fn a_repeated_sum_is_postgresqls_wherever_that_has_only_one() {
    let groups = [
        "0.1, 0.2",
        "0.1",
        "NULL",
        "0.5, 0.5, 2, NULL",
        "'NaN', 1, 2",
        "'Infinity', 1, 2",
        "'Infinity', '-Infinity', 2",
        "1e30, 0, 0",
        "0.1, 0.1, 0.1",
        "0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1",
    ];
    let rows =
        groups.iter().zip(0..).flat_map(|(terms, id)| terms.split(", ").map(move |term| format!("({id}, {term})")));
    agrees_with_postgresql(&format!(
        "CREATE TABLE terms (id int, x float8)
        INSERT INTO terms VALUES {}
        CREATE TABLE sums (id int, plain float8, once float8, short real, mean float8)
        CREATE VIEW source AS SELECT id, sum(x) a, sum(DISTINCT x) b, sum(x::real) c, avg(x) d FROM terms GROUP BY id UNION ALL SELECT -1, sum(x), 0, 0, 0 FROM terms WHERE id = 3
        MERGE INTO sums USING source s ON sums.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (id, a, b, c, d)
        SELECT * FROM sums ORDER BY id",
        Vec::from_iter(rows).join(", ")
    ))
    .await;
}

#[tokio::test]
async fn a_repeated_sum_takes_every_term_of_small_and_large_lots() {
    agrees_with_postgresql(
        "CREATE TABLE terms AS SELECT 1 AS id, g::float8 AS x FROM generate_series(1, 265000) g UNION ALL SELECT 2, 0.1 FROM generate_series(1, 5000)
        CREATE TABLE sums (id int, total float8)
        MERGE INTO sums USING (SELECT id, sum(x) FROM terms GROUP BY id) s ON sums.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (id, sum)
        SELECT * FROM sums ORDER BY id",
    )
    .await;
}
