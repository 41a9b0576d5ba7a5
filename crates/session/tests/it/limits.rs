//! More work than a node has cores or memory for.

use futures::{FutureExt, TryStreamExt};

use crate::node::Node;
use crate::sessions::ENDLESS;

/// So little that the node uses one core, whatever the machine has.
const ONE_CORE_BYTES: usize = 768 << 20;
const LITTLE_MEMORY_BYTES: usize = 48 << 20;

#[tokio::test(flavor = "multi_thread")]
async fn endless_queries_hold_up_no_small_one_and_free_their_turns_when_their_clients_leave() {
    let node = Node::start().await;
    let mut client = node.client();
    client.numbers("t", "BY (n)", 100_000, |n| n).await;
    client.numbers("small", "BY (n)", 10, |n| n).await;
    let mut hogs: Vec<_> = (0..16).map(|_| node.client()).collect();
    let endless = futures::future::select_all(hogs.iter_mut().map(|hog| hog.try_run(ENDLESS).boxed()));
    let small = async {
        for _ in 0..50 {
            assert_eq!(client.run("SELECT sum(k) FROM small").await, "45");
        }
    };
    tokio::select! {
        (ended, ..) = endless => panic!("{ended:?}"),
        () = small => {}
    }
    assert_eq!(client.run("SELECT count(*) FROM t WHERE k % 2 = 0").await, "50000");
}

#[tokio::test]
async fn a_join_stops_when_it_is_cancelled_whether_or_not_it_makes_rows() {
    let node = Node::start_with(|options| options.memory_bytes = ONE_CORE_BYTES).await;
    let mut client = node.client();
    client.numbers("t", "REPLICATED", 1_000_000, |_| 0).await;
    client.numbers("few", "REPLICATED", 200, |n| n).await;
    let joins = [
        "few a, few b, few c, few d, few e, few f",
        "t a JOIN t b ON a.n * b.n % 1000003 < a.k + b.k",
        "t a JOIN t b ON a.k = b.k AND a.n * b.n % 1000003 < a.k + b.k",
    ];
    for join in joins {
        assert_eq!(client.code(&format!("SET statement_timeout = 300; SELECT count(*) FROM {join}")).await, "57014");
        assert_eq!(client.run("RESET statement_timeout; SELECT sum(k) FROM t").await, "0");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_that_does_not_fit_the_memory_for_results_is_read_and_written_in_portions() {
    let node = Node::start_with(|options| options.memory_bytes = LITTLE_MEMORY_BYTES).await;
    let mut client = node.client();
    client.numbers("t", "BY (n)", 0, |_| 0).await;
    client.run("ALTER TABLE t ADD note text").await;
    for first in (0..400_000).step_by(20_000) {
        let rows = format!("SELECT n, 1, repeat((n % 10)::text, 400) FROM generate_series({first}, {first} + 19999) n");
        client.run(&format!("INSERT INTO t {rows}")).await;
    }
    for sql in ["DELETE FROM t WHERE n % 1000 = 0", "PURGE TABLE t", "UPDATE t SET k = k + 1"] {
        client.run(sql).await;
    }
    assert_eq!(client.run("SELECT count(*), sum(n), sum(k) FROM t").await, "399600|79920000000|799200");
    let Ok(session::Outcome::Rows(rows)) = client.execute("TABLE t").await else { panic!("it is not read out") };
    assert_eq!(rows.batches.try_fold(0, async |count, batch| Ok(count + batch.rows)).await, Ok(399_600));
    client.run("CREATE TABLE u AS TABLE t UNION ALL SELECT 7, 0, '' UNION ALL SELECT * FROM t WHERE n < 3").await;
    assert_eq!(client.run("SELECT count(*), sum(n) FROM u").await, "399603|79920000010");
    assert_eq!(client.run("CREATE TABLE v AS TABLE t LIMIT 333333").await, "SELECT 333333");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_whose_lookups_do_not_fit_goes_in_lots_and_meets_no_row_twice() {
    let node = Node::start_with(|options| options.memory_bytes = LITTLE_MEMORY_BYTES).await;
    let mut client = node.client();
    client.numbers("a", "BY (n)", 60_000, |n| n).await;
    client.numbers("b", "BY (n)", 60_000, |n| n % 2).await;
    // Each changed row takes the key of another.
    let merge = "MERGE INTO a USING b ON a.n = b.n WHEN MATCHED AND b.n = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET n = b.n - 1";
    assert_eq!(client.run(merge).await, "MERGE 60000");
    assert_eq!(client.run("SELECT count(*), min(k - n), max(k - n) FROM a").await, "59999|1|1");
    assert_eq!(client.run("UPDATE a SET n = b.n + 3 FROM b WHERE a.n = b.n").await, "UPDATE 59999");
    assert_eq!(client.run("SELECT count(*), min(k - n), max(k - n) FROM a").await, "59999|-2|-2");
    client.run("INSERT INTO b VALUES (777, 1)").await;
    assert_eq!(client.code(merge).await, "21000");
    assert_eq!(client.run("DELETE FROM a USING b WHERE a.n = b.n AND a.k >= b.k").await, "DELETE 59997");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_in_lots_keeps_restrict_and_returns_its_rows() {
    let node = Node::start_with(|options| options.memory_bytes = LITTLE_MEMORY_BYTES).await;
    let mut client = node.client();
    client.numbers("b", "BY (n)", 60_000, |n| n).await;
    client
        .run("CREATE TABLE a (id bigint PRIMARY KEY, parent bigint REFERENCES a ON DELETE RESTRICT, fee bigint)")
        .await;
    client.run("INSERT INTO a SELECT n FROM b WHERE n > 0").await;
    // Another row takes the key 5, and refers to it.
    let merge = "MERGE INTO a USING b ON id = n WHEN MATCHED AND n = 5 THEN DELETE WHEN MATCHED THEN UPDATE SET fee = k
        WHEN NOT MATCHED THEN INSERT VALUES (5, 5)";
    assert_eq!(client.code(merge).await, "23503");
    assert_eq!(client.run(&merge.replace("(5, 5)", "(5, 6)")).await, "MERGE 60000");
    let returned = client.run("UPDATE a SET fee = k + 1 FROM b WHERE id = n RETURNING fee - n").await;
    assert_eq!(returned, ["1"; 59_999].join("\n"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_new_values_of_a_change_may_take_over_half_of_the_memory_for_results() {
    let node = Node::start_with(|options| options.memory_bytes = LITTLE_MEMORY_BYTES).await;
    let mut client = node.client();
    client.numbers("a", "BY (n)", 8000, |n| n).await;
    client.run("ALTER TABLE a ADD note text").await;
    assert_eq!(
        client.run("UPDATE a SET note = repeat(md5(b.k::text), 28) FROM a b WHERE a.n = b.n").await,
        "UPDATE 8000"
    );
}

#[tokio::test]
async fn a_long_text_can_be_used_twice_and_handed_on() {
    let node = Node::start().await;
    let mut client = node.client();
    client.numbers("t", "REPLICATED", 9000, |n| n).await;
    let long = "rpad(n::text, 17000, repeat('x', 1000))";
    for sql in [
        format!("SELECT max(left({long}, 4)), sum(octet_length({long})) FROM t"),
        format!("SELECT max(left(x, 4)), sum(octet_length(x)) FROM (SELECT {long} AS x FROM t UNION ALL SELECT '') s"),
    ] {
        assert_eq!(client.run(&sql).await, "9xxx|153000000", "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_are_read_twice_need_not_fit_the_memory_for_results() {
    let node = Node::start_with(|options| options.memory_bytes = LITTLE_MEMORY_BYTES).await;
    let mut client = node.client();
    client.numbers("t", "BY (n)", 80_000, |n| n).await;
    let rows = "SELECT n, repeat(md5(n::text), 6) FROM t";
    let outcome = client.execute(&format!("{rows} UNION ALL {rows} LIMIT 110000")).await;
    let session::Outcome::Rows(rows) = outcome.unwrap() else { panic!("it is not read out") };
    assert_eq!(rows.batches.try_fold(0, async |count, batch| Ok(count + batch.rows)).await, Ok(110_000));
}

#[tokio::test]
async fn a_short_statement_cannot_fill_the_memory_with_long_values() {
    let node = Node::start().await;
    let mut client = node.client();
    client.numbers("t", "REPLICATED", 10_000, |n| n).await;
    for value in ["repeat('x', 10000000 + n::int)", "n || repeat('x', 10000000)"] {
        assert_eq!(client.code(&format!("SELECT max({value}) FROM t")).await, "53200", "{value}");
    }
    // These are long only on the way.
    assert_eq!(client.run("SELECT sum(length(right(n || repeat('x', 19000), 20))) FROM t").await, "200000");
    assert_eq!(client.code("SELECT replace(repeat('x', 1000000), 'x', repeat('y', 1000000))").await, "54000");
}

#[tokio::test]
async fn a_result_larger_than_memory_streams_or_spills() {
    let node = Node::start_with(|options| options.memory_bytes = LITTLE_MEMORY_BYTES).await;
    let mut client = node.client();
    client.numbers("t", "BY (n)", 2_000_000, |n| n * 7 % 1_999_999).await;
    assert_eq!(client.run("COPY t TO STDOUT").await.lines().count(), 2_000_000);
    assert_eq!(client.run("SELECT k, count(*) FROM t GROUP BY 1 HAVING count(*) > 1").await, "0|2");
    assert_eq!(client.run("SELECT k FROM t ORDER BY k OFFSET 1999999").await, "1999998");
}

#[tokio::test]
async fn what_cannot_spill_is_refused_and_gives_its_memory_back() {
    let node = Node::start_with(|options| options.memory_bytes = LITTLE_MEMORY_BYTES).await;
    let mut client = node.client();
    client.numbers("t", "BY (n)", 2_000_000, |n| n).await;
    for _ in 0..2 {
        match client.try_run("SELECT count(*), sum(a.n - b.n) FROM t a JOIN t b ON a.k = b.k + 1").await {
            Ok(answer) => assert_eq!(answer, "1999999|1999999"),
            Err(error) => assert_eq!(error.code.as_str(), "53200", "{error}"),
        }
        assert_eq!(client.run("SELECT count(*) FROM t a JOIN t b ON a.k = b.n WHERE a.k < 200000").await, "200000");
    }
}

#[tokio::test]
async fn rows_that_are_longer_than_was_guessed_come_in_smaller_waves() {
    let node = Node::start_with(|options| options.memory_bytes = LITTLE_MEMORY_BYTES).await;
    let mut client = node.client();
    // The planner would gather the first all at once, and the second in two waves.
    for (table, rows) in [("few", 100_000), ("many", 200_000)] {
        client.numbers(table, "BY (n)", rows, |n| n).await;
        let texts = format!("SELECT count(DISTINCT repeat(md5(n::text), 5)) FROM {table}");
        assert_eq!(client.run(&texts).await, rows.to_string());
    }
}

#[tokio::test]
async fn a_join_of_long_rows_is_shuffled_if_no_side_can_be_copied() {
    let node = Node::start_with(|options| options.memory_bytes = 2 * LITTLE_MEMORY_BYTES).await;
    let mut client = node.client();
    client.run("CREATE TABLE t (n integer, k integer, note text)").await;
    for first in (0..160_000).step_by(20_000) {
        let rows = format!("SELECT n, n + 1, repeat(md5(n::text), 5) FROM generate_series({first}, {first} + 19999) n");
        client.run(&format!("INSERT INTO t {rows}")).await;
    }
    assert_eq!(client.run("SELECT count(*) FROM t a JOIN t b USING (k) WHERE a.note <= b.note").await, "160000");
}
