//! Which shards a plain query asks.

use bench::Service;

use crate::WHATIF;
use crate::factorised::Star;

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

#[test]
fn a_quote_asks_its_customers_shard_and_nothing_else_also_after_a_refresh() -> anyhow::Result<()> {
    let mut star = Star::on(1)?;
    star.client.execute("SET level_cache = on")?;
    for key in ["u.a", "a.a"] {
        let query = format!(
            "SELECT {key} AS customer, u.h, round(u.x * z / 7, 2) AS bill \
             FROM (SELECT a, h, sum(x) AS x FROM f GROUP BY 1, 2) u JOIN a ON a.a = u.a \
             LEFT JOIN p ON p.k = a.k AND p.h = u.h AND m = 0"
        );
        star.capture(&query, "UPDATE a SET k; UPDATE p SET z")?;
        let quote = |from| {
            format!("WHAT IF (UPDATE a SET k = 7 WHERE a = 123) SELECT h, bill FROM {from} WHERE customer = 123")
        };
        for _ in 0..2 {
            let plan =
                star.client.execute(&format!("EXPLAIN {}", quote("c".into())))?.golden_rows().concat().join("\n");
            assert!(plan.contains("only the keys that are asked for") && plan.contains("for 1 of 8 shards"), "{plan}");
            let answer = star.client.execute(&quote("c".into()))?;
            assert!(
                answer.golden_rows().len() > 1
                    && answer.equals(&star.client.execute(&quote(format!("({query}) q")))?, false)
            );
            star.client.execute("INSERT INTO f VALUES (0, 123, 1, 2, 500)")?;
            star.client.execute("REFRESH CAPTURE c")?;
        }
    }
    Ok(())
}
