//! Seeded compositions of the forms that the main fuzzer cannot judge, since PostgreSQL leaves their order open or computes them unasked.
//!
//! `SEED` and `SEEDS` choose the first seed and how many there are.

use bench::{Connection, Service};
use itertools::Itertools;
use oracle::Oracle;
use rand::prelude::*;

use crate::WHATIF;
use crate::relaxed_sql::unfounded_explanations;

/// Runs `check` for each seed, on new tables in both databases. It gives its failures.
fn for_each_seed(seeds: u64, check: impl Fn(&mut StdRng, &mut Connection, &mut Connection) -> Vec<String>) {
    let (service, oracle) = (Service::start(WHATIF, 1).unwrap(), Oracle::start().unwrap());
    let (mut ours, mut theirs) = (service.connect(0).unwrap(), Connection::to_oracle(&oracle).unwrap());
    let setting = |name, default| std::env::var(name).map_or(default, |text: String| text.parse().unwrap());
    let (first, mut failures) = (setting("SEED", 0), vec![]);
    for seed in first..first + setting("SEEDS", seeds) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let tables = format!("CREATE SCHEMA s{seed}; SET search_path = s{seed}; {}", tables(rng));
        ours.execute(&tables).unwrap();
        theirs.execute(&tables).unwrap();
        failures.extend(check(rng, &mut ours, &mut theirs).into_iter().map(|it| format!("seed {seed}: {it}")));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

/// Five accounts under the first, stored in any order. Each has a list, one has a divisor of 0, and account 3 is not live.
fn tables(rng: &mut StdRng) -> String {
    let (mut ids, zero) = ([2, 3, 4, 5, 6], rng.random_range(2..=6));
    ids.shuffle(rng);
    let rows = ids.map(|id| {
        let list = (0..rng.random_range(2..=4)).map(|_| rng.random_range(1..=9)).join(",");
        let (divisor, hour) = (i32::from(id != zero), rng.random_range(10..20));
        format!("({id}, 1, '{{{list}}}', {divisor}, {}, '2026-01-31 {hour}:00+00')", id != 3)
    });
    format!(
        "CREATE TABLE accounts (id integer, parent integer, list integer[], d integer, live boolean, at timestamptz);
        INSERT INTO accounts VALUES {}; SET TIME ZONE 'Asia/Tokyo';
        CREATE VIEW periods AS SELECT id, live, width_bucket(at, '{{2026-02-01,2026-03-01}}'::timestamptz[]) AS period,
            at >= ANY ('{{\"2026-02-01 02:00\",NULL}}') AS is_late FROM accounts; SET TIME ZONE 'UTC'",
        rows.join(", ")
    )
}

fn pick<'a>(rng: &mut StdRng, forms: &[&'a str]) -> &'a str {
    forms.choose(rng).expect("there are forms")
}

/// A query of `id` and `m`, with a run of its list's members for each account that passes the filter.
fn members(rng: &mut StdRng, filter: &str, layers_max: usize) -> String {
    const SOURCES: &[&str] = &[
        "SELECT id, m FROM accounts, unnest(list) m WHERE {}",
        "SELECT id, unnest(list) AS m FROM accounts WHERE {}",
        "SELECT id, unnest(list) AS m FROM accounts WHERE {} ORDER BY id DESC",
        "SELECT id, m FROM accounts LEFT JOIN unnest(list) m ON true WHERE {}",
    ];
    const LAYERS: &[&str] = &[
        "SELECT id, m FROM ({}) s ORDER BY id",
        "SELECT id, m FROM accounts JOIN ({}) s USING (id)",
        "SELECT id, m FROM ({}) s JOIN accounts USING (id)",
        "SELECT id, m FROM accounts LEFT JOIN ({}) s USING (id)",
        "SELECT id, m FROM ({}) s RIGHT JOIN accounts USING (id)",
        "SELECT id, m FROM (SELECT id, m, count(*) OVER (PARTITION BY id) AS n FROM ({}) s) s WHERE n > 0",
        "SELECT id, m FROM (SELECT id, m, row_number() OVER (ORDER BY id) AS n FROM ({}) s) s WHERE n > 0",
    ];
    let source = pick(rng, SOURCES).replace("{}", filter);
    (0..rng.random_range(0..=layers_max)).fold(source, |inner, _| pick(rng, LAYERS).replace("{}", &inner))
}

#[test]
fn a_list_is_rebuilt_whatever_lies_between() {
    for_each_seed(20, |rng, ours, _| {
        let rebuilt =
            format!("SELECT id, array_agg(m)::text FROM ({}) s GROUP BY id ORDER BY id", members(rng, "true", 3));
        let lists = ours.execute("SELECT id, list::text FROM accounts ORDER BY id").unwrap().rows;
        let captured =
            format!("CREATE CAPTURE q AS {rebuilt} ALLOW (ALL); WHAT IF (UPDATE accounts SET d = 2) TABLE q");
        [rebuilt, captured].into_iter().filter(|query| ours.execute(query).unwrap().rows != lists).collect()
    });
}

#[test]
fn relaxed_sql_gives_its_row_in_postgresql() {
    const TREE: &str = "WITH RECURSIVE tree (depth, id) AS (SELECT 0, 1
        UNION ALL SELECT depth + 1, a.id FROM tree t JOIN accounts a ON a.parent = t.id WHERE a.live)";
    for_each_seed(6, |rng, ours, theirs| {
        let (array, filter) = (pick(rng, &["id", "DISTINCT -id", "to_json(id)"]), "live AND id = 3");
        let member = pick(rng, &["$rates[parent]", "($rates)[2]", "$rates[1:parent]"]);
        let questions = [
            format!(
                "SELECT id, ARRAY(SELECT {array} FROM accounts o WHERE o.parent = a.parent)::text FROM accounts a WHERE live"
            ),
            "SELECT id, ARRAY(SELECT id FROM accounts UNION SELECT a.d) FROM accounts a WHERE live".to_owned(),
            format!("SELECT id, {member} AS rate FROM accounts WHERE live AND $rates[2] > 0"),
            "SELECT id, period, is_late FROM periods WHERE live".to_owned(),
            format!("{TREE} SELECT id FROM tree {}", pick(rng, &["LIMIT 3", "OFFSET 2 LIMIT 1"])),
            format!("{TREE} SELECT id, {} OVER () AS n FROM tree", pick(rng, &["row_number()", "lag(id)"])),
            format!(
                "{TREE} SELECT id, id % 2 AS odd FROM (SELECT -id AS k, id, row_number() OVER () AS n FROM tree) s WHERE n > 1"
            ),
            format!("{TREE} SELECT min(id) FILTER (WHERE id = 3) AS id, array_agg(id) FROM tree"),
            format!("SELECT id, m FROM ({}) s WHERE m > 0 ORDER BY id LIMIT 1", members(rng, filter, 0)),
            format!("SELECT id, unnest(list) AS m FROM accounts WHERE {filter} ORDER BY id OFFSET 1 LIMIT 1"),
        ];
        let allow = |query: &str| if query.contains('$') { "; SET $rates integer[] DEFAULT ARRAY[5, 3]" } else { "" };
        questions
            .iter()
            .flat_map(|query| unfounded_explanations([ours, theirs], query, allow(query), "id = 3"))
            .collect()
    });
}

#[test]
fn what_postgresql_computes_whole_fails_here_too() {
    const PARTS: &[&str] = &[
        "WITH w AS MATERIALIZED (SELECT id, 6 / d AS q FROM accounts) SELECT id FROM w",
        "SELECT id FROM accounts, jsonb_to_record(jsonb_build_object('v', (1 - d) * 99999)) r (v smallint)",
        "SELECT id FROM accounts LEFT JOIN jsonb_to_record(jsonb_build_object('v', (1 - d) * 99999)) r (v smallint) ON true",
        "WITH RECURSIVE r (id, d, q) AS (SELECT id, d, 0 FROM accounts UNION ALL SELECT id, d, 6 / d FROM r WHERE q = 0) SELECT id FROM r",
        "WITH RECURSIVE w AS MATERIALIZED (SELECT id, parent, 6 / d AS q FROM accounts),
            r (id) AS (SELECT 1 UNION ALL SELECT w.id FROM r JOIN w ON w.parent = r.id) SELECT id FROM r",
        "WITH RECURSIVE r (id) AS (SELECT 2 UNION ALL SELECT id + 1 FROM r JOIN accounts USING (id),
            jsonb_to_record(jsonb_build_object('v', (1 - d) * 99999)) f (v smallint)) SELECT id FROM r",
    ];
    const USES: &[&str] =
        &["", "WHERE id = 4", "WHERE id > 3", "ORDER BY id LIMIT 2", "WHERE id < 5 ORDER BY -id LIMIT 1"];
    for_each_seed(6, |rng, ours, theirs| {
        // The last of many checks is the one that fails.
        let count = rng.random_range(65..80);
        let many =
            (1..=count).map(|n| format!("w{n} AS MATERIALIZED (SELECT id, 6 / (d + {}) FROM accounts)", count - n));
        let uses = (1..=count).map(|n| format!("SELECT id FROM w{n}")).join(" UNION ALL ");
        let many = format!("WITH {} SELECT count(*) FROM ({uses}) s", many.format(", "));
        let queries = PARTS.iter().map(|part| format!("{part} {}", pick(rng, USES))).chain([many]);
        let code = |connection: &mut Connection, query: &str| connection.run(query).unwrap().err().map(|it| it.code);
        queries.filter(|query| code(ours, query) != code(theirs, query)).collect()
    });
}
