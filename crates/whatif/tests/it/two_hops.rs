//! The exchange in two hops, which shrunk thresholds give to a few nodes, and queries whose rows go straight into a table.

use std::net::TcpStream;

use bench::{Connection, Service};

use crate::WHATIF;
use crate::cluster::{await_all_at_work, await_health};
use crate::governing::scalar;

const NODES: usize = 7;
/// A fifth of them have one `heavy`, and a seventh no `up`.
const NUMBERS: &str =
    "SELECT n, CASE WHEN n % 7 > 0 THEN n + 1 END AS up, CASE WHEN n % 5 = 0 THEN 5 ELSE n END AS heavy,
    'the text of row ' || n AS note, n / 8.0 AS eighth FROM generate_series(1, 60000) n";

fn start() -> Service {
    let service = Service::start(WHATIF, NODES).unwrap();
    let tables = format!(
        "CREATE TABLE numbers DISTRIBUTED BY (n) AS {NUMBERS}; CREATE TABLE skewed DISTRIBUTED BY (heavy) AS {NUMBERS}"
    );
    service.connect(0).unwrap().execute(&tables).unwrap();
    service
}

fn connect(service: &Service) -> Connection {
    let mut client = service.connect(0).unwrap();
    client.execute("SET shrink_thresholds = 16; SET gather_limit_rows = 100").unwrap();
    client
}

/// The table has each row so many times, and where a join on its key looks for it.
fn assert_copied(service: &Service, table: &str, key: &str, times: u64) {
    let mut client = service.connect(0).unwrap();
    let mut totals = |table: &str, times: u64| {
        let totals = format!(
            "SELECT count(*) * {times}, count(o.n) * {times}, sum(t.eighth) * {times}, sum(t.up) * {times}
             FROM {table} t LEFT JOIN numbers o ON o.n = t.{key} WHERE t.note = 'the text of row ' || t.n"
        );
        client.execute(&totals).unwrap().golden_rows()
    };
    assert_eq!(totals(table, 1), totals("numbers", times), "{table} by {key}");
}

#[test]
fn a_querys_rows_reach_their_shards_without_being_gathered() {
    let service = start();
    let mut client = connect(&service);
    assert_eq!(scalar(&mut client, "SELECT split_keys FROM whatif.tables WHERE name = 'skewed'"), "1");
    for (source, layout, key) in [
        ("numbers", "BY (n)", "n"),
        ("numbers", "BY (up)", "up"),
        ("numbers", "BY (eighth)", "eighth"),
        ("numbers", "RANDOMLY", "n"),
        ("skewed", "BY (heavy)", "heavy"),
        ("(SELECT a.* FROM skewed a JOIN skewed b ON a.note = b.note) joined", "BY (n)", "n"),
        ("(SELECT DISTINCT n, up, heavy, note, eighth FROM skewed, (VALUES (1), (2)) twice (x)) once", "BY (n)", "n"),
    ] {
        client.execute(&format!("CREATE TABLE copied DISTRIBUTED {layout} AS SELECT * FROM {source}")).unwrap();
        client.execute("INSERT INTO copied SELECT * FROM copied").unwrap();
        let failing = format!("INSERT INTO copied SELECT n, up, heavy, note, 1 / (n - 59000) FROM {source}");
        assert_eq!(client.run(&failing).unwrap().unwrap_err().code, "22012");
        assert_copied(&service, "copied", key, 2);
        client.execute("DROP TABLE copied").unwrap();
    }
}

/// Each dies with some rows passed on and others not. That they do die shows that the rows take two hops.
#[test]
fn two_relays_die_under_a_shuffle_and_under_an_insert() {
    let mut service = start();
    connect(&service).execute("CREATE TABLE copied DISTRIBUTED BY (up) AS SELECT * FROM numbers WITH NO DATA").unwrap();
    let mut inserts = 0;
    for is_insert in [false, true] {
        for (victim, parcels) in [(NODES - 1, 1), (NODES - 2, 2)] {
            service.restart_with(victim, &[("FAILPOINTS", &format!("exchange::relay={parcels}*off->return"))]).unwrap();
            await_health(&service, victim).unwrap();
        }
        await_all_at_work(&service).unwrap();
        let mut client = connect(&service);
        let are_both_dead = (0..20).any(|_| {
            if is_insert {
                client.execute("INSERT INTO copied SELECT * FROM numbers").unwrap();
                inserts += 1;
            } else {
                let join = "SELECT sum(a.n) FROM numbers a JOIN numbers b ON a.note = b.note";
                assert_eq!(scalar(&mut client, join), "1800030000");
            }
            service.addresses()[NODES - 2..].iter().all(|address| TcpStream::connect(address).is_err())
        });
        assert!(are_both_dead);
    }
    assert_copied(&service, "copied", "up", inserts);
}
