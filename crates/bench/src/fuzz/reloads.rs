//! Histories in which rows change their places: tables are reloaded, keys become heavy and light again, and lakes gain and
//! lose files. Each refreshed capture is held to its query.
//!
//! A heavy key takes ten thousand rows, which is far more than the cases of [`super::refreshes`] have.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use itertools::Itertools;
use serde_json::{Value, json};

use super::refreshes::History;
use crate::random::Random;

const CHANGES_A_CASE: usize = 6;
const COLUMNS: [&str; 3] = ["id", "customer", "amount"];
const QUERIES: [&str; 8] = [
    "SELECT customer % 3, count(*), sum(amount) FROM calls c WHERE EXISTS (SELECT FROM payments p WHERE p.customer = c.customer) GROUP BY 1",
    "SELECT count(*), sum(amount) FROM calls c WHERE NOT EXISTS (SELECT FROM payments p WHERE p.customer = c.customer)",
    "SELECT customer % 3, min(id), max(id), sum(amount) FROM payments GROUP BY 1",
    "SELECT customer, count(*), max(id) FROM payments GROUP BY 1 HAVING count(*) > 2",
    "SELECT count(*), sum(amount * paid) FROM calls JOIN (SELECT customer, sum(amount) AS paid FROM payments GROUP BY 1) p USING (customer)",
    "SELECT count(p.customer), sum(amount) FROM calls c LEFT JOIN (SELECT DISTINCT customer FROM payments) p ON p.customer = c.customer",
    "SELECT amount % 5, count(DISTINCT customer) FROM payments GROUP BY 1",
    "SELECT count(*), sum(greatest(total - 100, 0)) FROM (SELECT sum(amount) AS total FROM (TABLE calls UNION ALL TABLE payments) u GROUP BY customer) b",
];

/// A table, or a Delta table whose log is written here. A file that such a log removes can still be read.
struct Source {
    name: &'static str,
    rows: usize,
    /// The customer who may have many rows.
    heavy: usize,
    lake: Option<PathBuf>,
    files: Vec<Value>,
    commits: usize,
}

impl Source {
    fn create(
        history: &mut History,
        random: &mut Random,
        name: &'static str,
        rows: usize,
        folder: &Path,
    ) -> Result<Source> {
        let lake = random.chance(30).then(|| folder.join(name));
        let mut source = Source { name, rows, heavy: random.between(4..=7), lake, files: vec![], commits: 0 };
        let layout = *random.pick(&["BY (customer)", "BY (customer)", "BY (customer)", "BY (id)"]);
        if let Some(lake) = source.lake.clone() {
            fs::create_dir_all(lake.join("_delta_log"))?;
            let fields = COLUMNS.map(|name| json!({"name": name, "type": "integer", "nullable": true, "metadata": {}}));
            let table = json!({
                "id": name, "format": {"provider": "parquet", "options": {}}, "partitionColumns": [], "configuration": {},
                "schemaString": json!({"type": "struct", "fields": fields}).to_string(),
            });
            source.commit(
                &lake,
                &[json!({"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}}), json!({"metaData": table})],
            )?;
            history.execute(format!(
                "CREATE EXTERNAL TABLE {name} STORED AS delta LOCATION '{}' DISTRIBUTED {layout}",
                lake.display()
            ))?;
        } else {
            history.execute(format!(
                "CREATE TABLE {name} ({} integer) DISTRIBUTED {layout}",
                COLUMNS.join(" integer, ")
            ))?;
        }
        source.add(history, random, rows)?;
        source.add(history, random, 300)?;
        Ok(source)
    }

    fn commit(&mut self, lake: &Path, actions: &[Value]) -> Result<()> {
        self.commits += 1;
        Ok(fs::write(lake.join(format!("_delta_log/{:020}.json", self.commits - 1)), actions.iter().join("\n"))?)
    }

    /// So many rows, and perhaps more of one customer: just enough to be heavy, or just too few.
    fn add(&mut self, history: &mut History, random: &mut Random, rows: usize) -> Result<()> {
        self.heavy = if random.chance(25) { random.between(4..=7) } else { self.heavy };
        let (first, heavy) = (history.sent.len() * 1_000_000, self.heavy);
        let more =
            if rows == self.rows || random.chance(10) { *random.pick(&[0, 9000, 9000, 12_000, 12_000]) } else { 0 };
        let query = format!(
            "SELECT {first} + g AS id, CASE WHEN g > {rows} THEN {heavy} ELSE (g + 8) % 20000 + {} END AS customer, g % 97 AS amount
             FROM generate_series(1, {rows} + {more}) g",
            if self.name == "calls" { 0 } else { 8 }
        );
        let Some(lake) = self.lake.clone() else {
            return history.execute(format!("INSERT INTO {} {query}", self.name)).map(drop);
        };
        let name = format!("{}.parquet", self.commits);
        history.execute(format!("COPY ({query}) TO '{}/{name}' (FORMAT parquet)", lake.display()))?;
        let size = fs::metadata(lake.join(&name))?.len();
        let file =
            json!({"path": name, "size": size, "partitionValues": {}, "modificationTime": 0, "dataChange": true});
        self.files.push(file.clone());
        self.commit(&lake, &[json!({"add": file})])
    }

    /// All its rows, or else a few.
    fn remove(&mut self, history: &mut History, random: &mut Random, is_all: bool) -> Result<()> {
        let name = self.name;
        match self.lake.clone() {
            Some(lake) => {
                let removed = self.files.split_off(if is_all { 0 } else { self.files.len().saturating_sub(1) });
                let actions = removed.iter().map(|file| json!({"remove": file})).chain([json!({"commitInfo": {}})]);
                self.commit(&lake, &actions.collect_vec())
            }
            None if is_all => history.execute(format!("TRUNCATE {name}")).map(drop),
            None => {
                history.execute(format!("DELETE FROM {name} WHERE customer = {}", random.between(4..=10))).map(drop)
            }
        }
    }
}

/// The first difference, if there is one. The service may read and write under the `folder`.
pub(super) fn run(
    history: &mut History,
    seed: u64,
    folder: &Path,
    count: &mut dyn FnMut(&str),
) -> Result<Option<String>> {
    let (random, folder) = (&mut Random::new(seed), tempfile::tempdir_in(folder)?);
    history.execute(format!(
        "DROP TABLE IF EXISTS calls, payments; SET shrink_thresholds = {}",
        random.pick(&[1, 1, 10, 100])
    ))?;
    let sizes = [
        ("calls", *random.pick(&[100_000, 900_000, 900_000])),
        ("payments", *random.pick(&[4000, 36_000, 36_000, 60_000])),
    ];
    let mut sources: Vec<_> =
        sizes.iter().map(|&(name, rows)| Source::create(history, random, name, rows, folder.path())).try_collect()?;
    let mut captures = vec![];
    for (name, queries) in [("tested", &QUERIES[..2]), ("extremes", &QUERIES[2..4]), ("folded", &QUERIES[4..])] {
        let query = *random.pick(queries);
        let changed = if query.contains("calls") && random.chance(75) { "calls" } else { "payments" };
        let (class, scenario) =
            random.pick(&[("DELETE FROM @", "DELETE FROM @"), ("UPDATE @ SET amount", "UPDATE @ SET amount = 5")]);
        let allow = if random.chance(75) { format!("ALLOW ({})", class.replace('@', changed)) } else { String::new() };
        history.execute(format!("CREATE OR REPLACE CAPTURE {name} AS {query} {allow}"))?;
        captures.push((name, query, format!("WHAT IF ({} WHERE customer % 2 = 0)", scenario.replace('@', changed))));
    }
    for _ in 0..CHANGES_A_CASE {
        let source = &mut sources[usize::from(random.chance(80))];
        match random.between(0..=3) {
            0 => source.add(history, random, 300)?,
            1 => source.remove(history, random, false)?,
            _ => source.remove(history, random, true).and_then(|()| source.add(history, random, source.rows))?,
        }
        for (name, query, scenario) in &captures {
            if let Err(failure) = history.send(format!("REFRESH CAPTURE {name}"))? {
                return Ok(Some(format!("the refresh fails: {failure}")));
            }
            count(&history.way());
            for what_if in ["", scenario] {
                let got = history.execute(format!("{what_if} TABLE {name}"))?;
                let expected = history.execute(format!("{what_if} {query}"))?;
                if !got.equals(&expected, false) {
                    return Ok(Some(format!("other rows\n{got}\n{expected}")));
                }
            }
        }
    }
    Ok(None)
}
