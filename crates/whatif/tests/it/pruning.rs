//! Which shards a plain query asks.

use bench::Service;

use crate::WHATIF;

#[test]
fn a_lookup_by_the_distribution_key_asks_one_shard_unless_the_key_is_split() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut client = service.connect(0).unwrap();
    client.execute("CREATE TABLE calls (customer integer, n integer) DISTRIBUTED BY (customer)").unwrap();
    let rows: String = (0..100_000).map(|n| format!("{},{n}\n", if n % 2 == 0 { 7 } else { n })).collect();
    client.copy("calls", rows.as_bytes()).unwrap().unwrap();
    let cases = [
        ("customer = 11", "for 1 of 8 shards", 1),
        ("customer = 11.0", "for 1 of 8 shards", 1),
        ("customer IN (11, 12)", "of 8 shards", 1),
        ("customer = 7", "for each of 8 shards", 50_001),
        ("customer = 11 OR n = 13", "for each of 8 shards", 2),
    ];
    for (condition, shards, rows) in cases {
        let query = format!("SELECT count(*) FROM calls WHERE {condition}");
        let plan = client.execute(&format!("EXPLAIN {query}")).unwrap();
        assert!(plan.scalar().unwrap().contains(shards), "{plan}");
        assert_eq!(client.execute(&query).unwrap().scalar(), Some(&*rows.to_string()), "{condition}");
    }
}
