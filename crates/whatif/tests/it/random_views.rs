//! Random views over questions, beneath which the capture is replaced.
//!
//! Each gives the rows that it gave when it was made, and is refused just if a column that it reads is gone.

use anyhow::{Context, Result, ensure};
use bench::Service;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::WHATIF;

const COLUMNS: [&str; 3] = ["shop", "revenue", "cost"];
const ITEMS: [&str; 12] = [
    "what_if('s', '')",
    "whatif.WHAT_IF ( $$s$$ )",
    "what_if(E's', ('UPDATE l SET cost = (cost * 2)')::text)",
    "answer('TABLE s')",
    "(WHAT IF (UPDATE l SET cost = 1 WHERE shop <> 'é') TABLE s)",
    "(WHAT IF () SELECT * FROM what_if('s'))",
    "(WHAT IF () SELECT * FROM (WHAT IF () TABLE answer('TABLE s'))i)",
    "(TABLE what_if('s'))",
    "(what_if('s') j CROSS JOIN (SELECT) o)",
    "(SELECT a AS shop, b AS revenue, c AS cost FROM
       (SWEEP $n IN (2) SELECT * FROM (WHAT IF (UPDATE l SET cost = cost * $n) TABLE what_if('s')) i (a, b, c)) p)",
    "(WITH s AS (SELECT what_if.* FROM what_if('s')) TABLE s)",
    "below",
];
/// Over the item `@`, with the columns that each reads.
const VIEWS: [(&str, &str); 13] = [
    ("AS SELECT * FROM @ w", "shop revenue cost"),
    ("(a, b) AS SELECT w.* FROM @ AS w", "shop revenue cost"),
    ("AS SELECT b FROM @ w (a, b)", "revenue"),
    ("(a) AS SELECT revenue FROM @ w WHERE (cost > 0)", "revenue cost"),
    ("AS WITH f (a, b, c) AS (SELECT * FROM @ w) SELECT f.c + g.c AS n FROM f, f g", "cost"),
    ("AS SELECT shop FROM (SELECT * FROM @ w ORDER BY 3 LIMIT 1) o", "shop cost"),
    ("AS SELECT revenue FROM @ w NATURAL JOIN (SELECT 'n' AS shop, 5 AS extra) o", "shop revenue"),
    ("AS SELECT cost FROM (SELECT * FROM @ w UNION ALL SELECT 'x', 1, 2) u", "cost"),
    ("AS SELECT count(*) FROM (SELECT DISTINCT * FROM @ w) d", "shop revenue cost"),
    ("AS SELECT count(*) FROM @ w", ""),
    ("AS SELECT (SELECT max(cost + extra) FROM @ w) AS n FROM (SELECT 1000 AS cost, 5 AS extra) o", "cost"),
    ("AS SELECT c FROM ((SELECT 1) o CROSS JOIN @ w) j (n, a, b, c)", "cost"),
    ("AS SELECT 1 AS n WHERE EXISTS (SELECT * FROM @ w WHERE revenue > 0)", "revenue"),
];

fn capture(columns: &[&str], is_sorted: bool) -> String {
    let order = if is_sorted { "ORDER BY 1" } else { "" };
    format!("CREATE OR REPLACE CAPTURE s AS SELECT {} FROM l {order} ALLOW (ALL)", columns.join(", "))
}

/// `VIEWS_SEED` and `VIEWS_ROUNDS` give it others.
#[test]
fn a_view_keeps_its_rows_unless_a_column_that_it_reads_is_gone() -> Result<()> {
    let number = |name: &str, default: u64| std::env::var(name).map_or(Ok(default), |it| it.parse());
    let mut random = StdRng::seed_from_u64(number("VIEWS_SEED", 1)?);
    let service = Service::start(WHATIF, 1)?;
    let client = &mut service.connect(0)?;
    client.execute("CREATE TABLE l (shop, revenue, cost) AS VALUES ('n', 100, 9), ('s', 200, 7)")?;
    client.execute(&capture(&COLUMNS, false))?;
    client.execute("CREATE VIEW below AS TABLE what_if('s')")?;
    for _ in 0..number("VIEWS_ROUNDS", 12)? {
        client.execute(&capture(&COLUMNS, random.random()))?;
        let mut made = vec![];
        for (number, (view, read)) in VIEWS.iter().enumerate() {
            let view = format!("CREATE VIEW v{number} {}", view.replace('@', ITEMS.choose(&mut random).unwrap()));
            client.execute(&view).context(view.clone())?;
            let asked = ["TABLE @", "SELECT * FROM (WHAT IF () TABLE @) q"].choose(&mut random).unwrap();
            let asked = format!("{} ORDER BY 1", asked.replace('@', &format!("v{number}")));
            made.push((client.execute(&asked).context(view.clone())?.rows, view, asked, read));
        }
        let gone = COLUMNS.get(random.random_range(0..5));
        let mut columns = Vec::from_iter(COLUMNS.into_iter().filter(|column| Some(column) != gone));
        columns.extend(random.random_bool(0.5).then_some("0 AS extra"));
        columns.shuffle(&mut random);
        client.execute(&capture(&columns, random.random()))?;
        for (rows, view, asked, read) in made {
            let now = client.run(&asked)?.map(|it| it.rows);
            // A question is asked for all its columns.
            let is_asked_whole = view.contains("(WHAT IF");
            let is_right = match gone.is_some_and(|gone| read.contains(gone) || is_asked_whole) {
                true => now.as_ref().is_err_and(|failure| ["55000", "42703"].contains(&failure.code.as_str())),
                false => now.as_ref().is_ok_and(|now| *now == rows),
            };
            ensure!(is_right, "{view}; {asked} gave {rows:?}, and with {columns:?} gives {now:?}");
        }
        client.execute(&format!("DROP VIEW {}", (0..VIEWS.len()).map(|number| format!("v{number}")).join(", ")))?;
    }
    Ok(())
}
