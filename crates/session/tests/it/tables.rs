//! Creating, filling, reading and dropping tables.

use crate::node::Node;

#[tokio::test]
async fn rows_of_every_type_come_back_as_they_went_in() {
    let node = Node::start().await;
    let mut client = node.client();
    let columns = "a smallint, b integer, c bigint, d numeric(38,2), e numeric(6,3), f numeric, g varchar(5), \
                   h boolean, i date, j timestamp, k double precision";
    let values = "-1, 2, 9223372036854775807, 999999999999999999999999999999999999.99, 1.0005, 1.500, 'né', true, \
                  '2026-03-01', '2026-03-01 12:00:00.5', 0.25";
    let expected = "-1|2|9223372036854775807|999999999999999999999999999999999999.99|1.001|1.500|né|t|2026-03-01|\
                    2026-03-01 12:00:00.5|0.25\nNULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL";
    for layout in ["BY (g)", "BY (f)", "REPLICATED", "RANDOMLY"] {
        client.run(&format!("CREATE TABLE t ({columns}) DISTRIBUTED {layout}")).await;
        assert_eq!(client.run("SELECT count(*), sum(d) FROM t").await, "0|NULL");
        assert_eq!(client.run(&format!("INSERT INTO t VALUES ({values})")).await, "INSERT 0 1");
        client.run("INSERT INTO t (a) VALUES (NULL)").await;
        assert_eq!(client.run("SELECT * FROM t ORDER BY a").await, expected);
        assert_eq!(client.run("DROP TABLE t").await, "DROP TABLE");
    }
}

#[tokio::test]
async fn names_are_checked() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t (a integer); CREATE TABLE IF NOT EXISTS t (b text); DROP TABLE IF EXISTS u").await;
    assert_eq!(client.code("CREATE TABLE t (a integer)").await, "42P07");
    assert_eq!(client.code("DROP TABLE t, u").await, "42P01");
    assert_eq!(client.code("DROP CAPTURE t").await, "42809");
    assert_eq!(client.code("INSERT INTO u VALUES (1)").await, "42P01");
    assert_eq!(client.run("SELECT a FROM t").await, "");
    assert_eq!(client.session.listing().await.unwrap().len(), 1);
}

#[tokio::test]
async fn concurrent_appends_all_succeed_and_small_segments_get_merged() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t (k integer, n integer) DISTRIBUTED BY (k)").await;
    let writers = (0..4).map(|writer| {
        let mut client = node.client();
        async move {
            for n in 0..50 {
                client.run(&format!("INSERT INTO t VALUES (1, {n}), ({writer}, {n})")).await;
            }
        }
    });
    futures::future::join_all(writers).await;
    while client.run("SELECT segments <= 20 FROM whatif.tables").await == "f" {
        assert_eq!(client.run("SELECT count(*), sum(n) FROM t").await, "400|9800");
    }
    assert_eq!(client.run("SELECT count(*), sum(n) FROM t").await, "400|9800");
}

#[tokio::test]
async fn a_load_is_invisible_until_it_ends_and_never_fills_a_later_table_of_the_same_name() {
    let node = Node::start().await;
    let (mut loader, mut other) = (node.client(), node.client());
    other.run("CREATE TABLE t (a integer)").await;
    let mut copy = loader.start_copy("COPY t FROM STDIN").await.unwrap();
    copy.write("1\n".repeat(2_000_000).into()).await.unwrap();
    assert_eq!(other.run("SELECT count(*) FROM t").await, "0");
    other.run("DROP TABLE t; CREATE TABLE t (a text)").await;
    assert_eq!(copy.finish().await.unwrap_err().code.as_str(), "40001");
    assert_eq!(other.run("SELECT count(*) FROM t").await, "0");
}

#[tokio::test]
async fn a_heavy_key_is_spread_and_still_joins_and_groups_exactly() {
    let node = Node::start().await;
    let mut client = node.client();
    client.numbers("calls", "BY (k)", 500_000, |n| if n % 10 < 3 { 7 } else { 10 + n % 30_000 }).await;
    client.numbers("customers", "BY (n)", 40_000, |n| n % 2).await;
    let spread = "SELECT split_keys, largest_shard_rows < rows / 8 * 1.25 FROM whatif.tables WHERE name = 'calls'";
    assert_eq!(client.run(spread).await, "1|t");
    assert_eq!(client.run("SELECT k, count(*) FROM calls GROUP BY 1 HAVING count(*) > 100").await, "7|150000");
    let joined =
        "SELECT u.k, count(*), count(DISTINCT u.n) FROM calls c JOIN customers u ON u.n = c.k GROUP BY 1 ORDER BY 1";
    assert_eq!(client.run(joined).await, "0|150000|9000\n1|350000|12001");
    let idle = "SELECT count(*) FROM customers u LEFT JOIN calls c ON u.n = c.k WHERE c.n IS NULL";
    assert_eq!(client.run(idle).await, "18999");
}

#[tokio::test]
async fn explain_shows_the_stages() {
    let node = Node::start().await;
    let mut client = node.client();
    client.numbers("t", "BY (n)", 100, |n| n % 3).await;
    let plan = client.run("EXPLAIN SELECT k, count(*) FROM t GROUP BY 1").await;
    assert!(plan.contains("Stage 0, for each of 8 shards") && plan.contains("Stage 1, once"), "{plan}");
    assert_eq!(client.run("SELECT under_replicated FROM whatif.health").await, "0");
    assert_eq!(client.run("SELECT state FROM whatif.nodes").await, "up");
}

#[tokio::test]
async fn an_unreadable_entry_spoils_no_listing_and_can_be_dropped() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE sound (n integer)").await;
    let write = node.engine.cluster().begin("strange", ::tables::encode(&"a later note")).await.unwrap();
    assert_eq!(client.run("SELECT count(*) FROM whatif.captures").await, "0");
    let later = cluster::Change::Put {
        body: ::tables::encode(&"a later entry"),
        segments: vec![],
        trees: vec![],
        sources: vec![],
    };
    write.commit(vec![], async |_| Ok(cluster::Decision::of("strange", later.clone()))).await.unwrap();

    assert_eq!(client.run("SELECT name FROM whatif.tables").await, "sound");
    assert_eq!(client.session.listing().await.unwrap().len(), 1);
    assert_eq!(client.run("SELECT name FROM whatif.unreadable").await, "strange");
    assert_eq!(client.code("SELECT * FROM strange").await, "XX001");
    assert_eq!(node.client_as("ada", session::Role::Analyst).code("DROP CAPTURE strange").await, "XX001");
    assert_eq!(client.code("PURGE TABLE sound").await, "WI004");
    client.run("DROP TABLE strange; PURGE TABLE sound").await;
    assert_eq!(client.run("SELECT count(*) FROM whatif.unreadable").await, "0");
}
