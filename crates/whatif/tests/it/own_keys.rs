//! That a holder is sent only the keys of its own shards, and that no answer changes by it.

use anyhow::Result;
use bench::{Connection, Service};

use crate::WHATIF;
use crate::http::Http;

/// Customer 32 is heavy, and some calls are nobody's. `picked` is spread by another column, so it is gathered for a join.
const TABLES: &str = "
    CREATE TABLE calls (id int, customer bigint, month int, seconds int) DISTRIBUTED BY (customer);
    CREATE TABLE customers (customer bigint, plan int) DISTRIBUTED BY (customer);
    CREATE TABLE picked (id int, customer int) DISTRIBUTED BY (id);
    INSERT INTO customers SELECT n, n % 7 FROM generate_series(0, 9999) n;
    INSERT INTO calls SELECT n, CASE WHEN n % 1000 = 0 THEN NULL WHEN n % 5 < 3 THEN 32 ELSE n / 5 % 10000 END, n % 3, n % 90
        FROM generate_series(1, 300000) n;
    INSERT INTO picked SELECT n, nullif(n * 8, 8) FROM generate_series(1, 4000) n";

struct Pair {
    http: Http,
    cluster: Connection,
    alone: Connection,
    _services: [Service; 2],
}

impl Pair {
    fn start() -> Result<Pair> {
        let mut services = [Service::start(WHATIF, 3)?, Service::start(WHATIF, 1)?];
        let http = Http::enable(&mut services[0], "127.0.0.1", &[]);
        let (cluster, alone) = (services[0].connect(0)?, services[1].connect(0)?);
        let mut pair = Pair { http, cluster, alone, _services: services };
        pair.cluster.execute(TABLES)?;
        pair.alone.execute(TABLES)?;
        Ok(pair)
    }

    fn unsent(&self) -> u64 {
        let metrics = self.http.get("/metrics").1;
        metrics.lines().find_map(|line| line.strip_prefix("whatif_unsent_bytes_total ")?.parse().ok()).unwrap_or(0)
    }

    /// Holds the cluster's answer to that of a lone node, which sends nothing. Tells how many bytes the cluster has left unsent.
    fn check(&mut self, sql: &str) -> Result<u64> {
        let before = self.unsent();
        let (answer, wanted) = (self.cluster.execute(sql)?, self.alone.execute(sql)?);
        assert!(answer.equals(&wanted, false), "{sql:.200}\n{answer}\n{wanted}");
        Ok(self.unsent() - before)
    }
}

#[test]
fn a_holder_gets_only_its_own_part_of_a_joins_side_a_list_or_a_refreshs_groups() -> Result<()> {
    let mut pair = Pair::start()?;
    let list = Vec::from_iter((1..2000).map(|n| (n * 8).to_string())).join(", ");
    for rows in [
        "calls c JOIN picked p USING (customer)".to_owned(),
        "picked p JOIN calls c USING (customer)".to_owned(),
        "calls c LEFT JOIN picked p USING (customer) WHERE p.id IS NULL OR p.id < 900".to_owned(),
        "calls c JOIN picked p ON p.customer IS NOT DISTINCT FROM c.customer".to_owned(),
        "calls c WHERE NOT EXISTS (SELECT FROM picked p WHERE p.customer = c.customer)".to_owned(),
        format!("calls c WHERE customer IN ({list})"),
        format!("calls c WHERE customer NOT IN ({list})"),
        format!("calls c WHERE (customer IN ({list}, NULL)) IS NULL"),
    ] {
        let unsent = pair.check(&format!("SELECT count(*), sum(c.seconds) FROM {rows}"))?;
        assert!(unsent > 8000, "{unsent}: {rows:.200}");
    }
    // Here a run uses rows and keys of other shards too.
    for rows in [
        "calls c JOIN picked p ON p.customer = c.customer + 1".to_owned(),
        "calls c JOIN picked p ON p.customer = c.id".to_owned(),
        "calls c FULL JOIN picked p USING (customer)".to_owned(),
        "picked p LEFT JOIN calls c USING (customer)".to_owned(),
        "calls c JOIN picked p ON p.customer = c.customer JOIN picked q ON q.customer = c.seconds".to_owned(),
        format!("calls c WHERE id IN ({list}) OR customer + 1 IN ({list})"),
    ] {
        pair.check(&format!("SELECT count(*), sum(c.seconds) FROM {rows}"))?;
    }

    // With a heavy key, no table of terms is patched shard by shard.
    let bills = "SELECT plan, month, sum(greatest(0, seconds - 40 * plan)) AS billed FROM customers
        JOIN (SELECT customer, month, sum(seconds) AS seconds FROM calls GROUP BY 1, 2) used USING (customer) GROUP BY 1, 2";
    pair.cluster.execute("SET merge_limit_terms = 100")?;
    pair.cluster.execute(&format!("CREATE CAPTURE bills AS {bills} ALLOW (UPDATE customers SET plan)"))?;
    for batch in [1, 2, 0] {
        pair.cluster.execute(&format!(
            "INSERT INTO calls SELECT -n, n * 8, {batch}, 100 FROM generate_series(1, 1200) n;
             UPDATE customers SET plan = {batch} WHERE customer IN (7, 8, 9)"
        ))?;
        let before = pair.unsent();
        pair.cluster.execute("REFRESH CAPTURE bills")?;
        // The first refresh stores totals, and computes from them all that reads them.
        assert!(batch == 1 || pair.unsent() > before + 8000, "{:?}", pair.cluster.notices);
        for what_if in ["", "WHAT IF (UPDATE customers SET plan = 1 WHERE customer % 16 = 0)"] {
            let rerun = pair.cluster.execute(&format!("{what_if} {bills}"))?;
            assert!(pair.cluster.execute(&format!("{what_if} SELECT * FROM bills"))?.equals(&rerun, false));
        }
    }
    Ok(())
}
