//! Inner joins on a coarse key, and on a fine one that can fail.

use crate::node::Node;

#[tokio::test]
async fn a_key_that_can_fail_is_hashed_on_and_fails_only_for_a_row_with_a_partner() {
    const JOINS: [(&str, &str); 7] = [
        ("a JOIN b ON a.region = b.region AND least(a.n, 0) = least(b.n, 0) AND a.code::int = b.n", "3000"),
        ("a JOIN b ON a.region = b.region AND a.code::int + 3 = b.n", "2997"),
        ("a JOIN b ON a.region = b.region AND a.n = b.code::int", "3000"),
        ("a, b WHERE a.region = b.region AND b.code::numeric = a.code::int AND a.n + 1 = b.n + 1", "3000"),
        ("a JOIN b ON a.region = b.region AND nullif(a.code::int, a.n) = b.code::int", "0"),
        ("a JOIN b ON a.region = b.region AND a.code::int IS NOT DISTINCT FROM b.code::int", "3001"),
        ("(SELECT region, code::int - 3 AS n FROM a) a JOIN b USING (region, n)", "2997"),
    ];
    let node = Node::start().await;
    let mut client = node.client();
    for (table, lone_region) in [("a", 7), ("b", 8)] {
        let rows = "SELECT n, n % 3 AS region, n::text AS code FROM generate_series(1, 3000) n";
        client.run(&format!("CREATE TABLE {table} AS {rows}")).await;
        client.run(&format!("INSERT INTO {table} VALUES (0, {lone_region}, 'x'), (0, NULL, 'x'), (0, 1, NULL)")).await;
    }
    for (join, count) in JOINS {
        let sql = format!("SELECT count(*) FROM {join}");
        assert_eq!(client.run(&sql).await, count, "{join}");
        let plan = client.run(&format!("EXPLAIN {sql}")).await;
        assert!(plan.contains("fails("), "{join}: {plan}");
    }
    client.run("INSERT INTO a VALUES (0, 1, 'x'); INSERT INTO b VALUES (0, 2, 'x')").await;
    for (join, _) in JOINS {
        assert_eq!(client.code(&format!("SELECT count(*) FROM {join}")).await, "22P02", "{join}");
    }
}
