//! How far captures are behind their tables, and behind each other.

use crate::node::Node;

#[tokio::test]
async fn a_statement_is_told_of_captures_of_different_versions() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t AS SELECT 1 AS n; CREATE CAPTURE a AS SELECT sum(n) FROM t").await;
    client
        .run("INSERT INTO t VALUES (2), (3); INSERT INTO t VALUES (4); CREATE CAPTURE b AS SELECT max(n) FROM t")
        .await;
    let behind = "SELECT name, behind > '0', behind_versions, behind_rows FROM whatif.captures ORDER BY 1";
    assert_eq!(client.run(behind).await, "a|t|2|3\nb|f|0|0");
    let both = [
        "SELECT * FROM a, b",
        "SELECT * FROM what_if('a', 'DELETE FROM t') x, b",
        "SELECT * FROM (WHAT IF (DELETE FROM t) SELECT * FROM a) x, b",
        "WHAT IF (UPDATE t SET n = (SELECT * FROM b)) SELECT * FROM a",
    ];
    let mut times_told = async |sql| {
        client.notices_of(sql).await.iter().filter(|notice| notice.contains("different versions of \"t\"")).count()
    };
    for sql in both {
        assert_eq!(times_told(sql).await, 1, "{sql}");
    }
    for sql in ["SELECT * FROM a, t", "REFRESH CAPTURE a, b"].into_iter().chain(both) {
        assert_eq!(times_told(sql).await, 0, "{sql}");
    }
    assert_eq!(client.run(behind).await, "a|f|0|0\nb|f|0|0");
}
