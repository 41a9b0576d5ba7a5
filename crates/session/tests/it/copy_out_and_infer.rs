//! `COPY` to files, and from files whose columns it has to infer.

use std::fs;

use crate::node::Node;

#[tokio::test]
async fn the_types_of_text_hold_all_its_values() {
    let node = Node::start().await;
    let mut client = node.client();
    let header = "id,price,code,day,moment,instant,ok,nothing,mixed,huge\n";
    for (month, row) in [
        (1, "1,2,10115,2026-01-05,2026-01-05,2026-01-05 10:00:00+02,true,,7,1\n"),
        (2, "-2,0.125,01067,2026-02-05,2026-02-05 10:30:00,2026-02-05T10:00:00Z,f,,\"x,y\",12345678901234567890\n"),
    ] {
        fs::create_dir_all(node.import(&format!("t/month={month}"))).unwrap();
        fs::write(node.import(&format!("t/month={month}/rows.csv")), [header, row].concat()).unwrap();
    }
    let copy =
        format!("COPY t FROM '{}' (FORMAT csv, HEADER, INFER) DISTRIBUTED BY (code)", node.import("t").display());
    assert_eq!(client.run(&copy).await, "COPY 2");
    assert_eq!(
        client.run("SELECT * FROM t WHERE id + price + month + huge > 0 AND day < instant ORDER BY id").await,
        "-2|0.125|01067|2026-02-05|2026-02-05 10:30:00|2026-02-05 10:00:00+00|f|NULL|x,y|12345678901234567890|2\n\
         1|2.000|10115|2026-01-05|2026-01-05 00:00:00|2026-01-05 08:00:00+00|t|NULL|7|1|1"
    );
    assert_eq!(client.run("SELECT distribution FROM whatif.tables").await, "by (code)");
    fs::copy(node.import("t/month=1/rows.csv"), node.import("t/month=2/more.csv")).unwrap();
    assert_eq!(client.run(&copy).await, "COPY 1");
    assert_eq!(client.run("SELECT count(*) FROM t WHERE month = 2").await, "2");
    fs::write(node.import("t/month=2/swapped.csv"), header.replace("id,price", "price,id")).unwrap();
    assert!(client.error(&copy).await.message.contains("swapped.csv"));
}

#[tokio::test]
async fn a_load_that_fails_creates_no_table() {
    let node = Node::start().await;
    let mut client = node.client();
    fs::write(node.import("file"), "1,2\n3\n").unwrap();
    let copy = format!("COPY t FROM '{}' (FORMAT csv, INFER)", node.import("file").display());
    assert_eq!(client.code(&copy).await, "22P04");
    assert_eq!(client.code("SELECT * FROM t").await, "42P01");
    fs::write(node.import("file"), "1,2\n").unwrap();
    client.run(&format!("CREATE SCHEMA s; SET search_path = s; {copy}")).await;
    assert_eq!(client.run("SELECT column1 + column2 FROM s.t").await, "3");
}

#[tokio::test]
async fn what_is_written_is_loaded_again_unchanged() {
    let node = Node::start().await;
    let mut client = node.client();
    let query = "SELECT n, n::bigint * 1.25 AS amount, 1.0 / n AS share, nullif('row ' || n, 'row 2') AS note
                 FROM generate_series(1, 30000) AS n";
    for (table, file, format) in [("a", "a.parquet", "parquet"), ("b", "b.csv.gz", "csv, HEADER")] {
        let path = node.import(file).display().to_string();
        assert_eq!(client.run(&format!("COPY ({query}) TO '{path}' (FORMAT {format})")).await, "COPY 30000");
        assert_eq!(client.run(&format!("COPY {table} FROM '{path}' (FORMAT {format}, INFER)")).await, "COPY 30000");
        let same = format!(
            "SELECT count(*) FROM (SELECT n, amount, share::numeric, note FROM {table} INTERSECT {query}) AS same"
        );
        assert_eq!(client.run(&same).await, "30000");

        let before = fs::read(&path).unwrap();
        let failing = format!("COPY (SELECT 1 / (n - 29999) FROM {table}) TO '{path}' (FORMAT {format})");
        assert_eq!(client.code(&failing).await, "22012");
        assert_eq!(fs::read(&path).unwrap(), before);
    }
}
