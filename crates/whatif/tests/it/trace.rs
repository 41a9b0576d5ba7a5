//! `trace()` against the plain SQL that defines it, on PostgreSQL.
//!
//! The query is a random chain of joins. Each row has an `id`, so a row after some joins is a list of ids. It counts at an
//! operator if it meets the question once all later joins are made as left joins.

use bench::{Connection, Service};
use itertools::Itertools;
use oracle::Oracle;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::WHATIF;

const TABLES: usize = 4;

struct Join {
    kind: &'static str,
    /// Of an earlier table.
    key: String,
    on: String,
}

struct Chain {
    joins: Vec<Join>,
    /// Each with the column that it tests.
    filters: Vec<(String, String)>,
}

impl Chain {
    fn random(rng: &mut StdRng) -> Chain {
        let joins = Vec::from_iter((1..TABLES).map(|table| {
            let earlier = rng.random_range(0..table);
            let key = format!("t{earlier}.{}", ["k", "j"].choose(rng).unwrap());
            let further =
                if rng.random_ratio(1, 3) { format!(" AND t{table}.v <= t{earlier}.v + 1") } else { String::new() };
            let on = format!("t{table}.k = {key}{further}");
            Join { kind: ["", "", "", "LEFT"].choose(rng).unwrap(), key, on }
        }));
        let filters = (0..TABLES).filter_map(|table| {
            let test = ["> 1", "<> 2", "IS NULL", "IN (1, 3)"].choose(rng).unwrap();
            rng.random_ratio(1, 3).then(|| (format!("t{table}.v {test}"), format!("t{table}.v")))
        });
        Chain { joins, filters: filters.collect() }
    }

    /// With only so many of the joins as they are written.
    fn from(&self, as_written: usize) -> String {
        let join = |(place, Join { kind, on, .. }): (usize, &Join)| {
            format!("{} JOIN t{} ON {on}", if place < as_written { kind } else { "LEFT" }, place + 1)
        };
        format!("t0 {}", self.joins.iter().enumerate().map(join).format(" "))
    }

    fn condition(&self, filters: usize) -> String {
        self.filters[..filters].iter().map(|(text, _)| format!("{text} AND ")).collect()
    }

    fn query(&self) -> String {
        let keys = (0..TABLES).flat_map(|table| ["k", "v"].map(|column| format!("t{table}.{column}"))).collect_vec();
        let items = keys.iter().map(|key| format!("{key} AS {}", key.replace('.', "_"))).join(", ");
        let filters = self.filters.iter().map(|(text, _)| text).join(" AND ");
        let filters = if filters.is_empty() { filters } else { format!("WHERE {filters}") };
        format!("SELECT {items}, count(*) FROM {} {filters} GROUP BY {}", self.from(TABLES), keys.join(", "))
    }

    /// The earliest column that inner joins set equal to this one.
    fn equal_to(&self, column: String) -> String {
        let join =
            self.joins.iter().zip(1..).find(|(join, table)| join.kind.is_empty() && column == format!("t{table}.k"));
        join.map_or(column, |(join, _)| self.equal_to(join.key.clone()))
    }

    /// One `SELECT` for each row of `trace()`.
    fn definition(&self, question: &str) -> Vec<String> {
        let rows = |joins: usize, filters: usize, of_first: usize, key: &str| {
            let ids = |joins| (0..=joins).map(|table| format!("t{table}.id")).join(", ");
            let (from, condition) = (self.from(joins), self.condition(filters));
            let (own, whole) = (ids(of_first), ids(joins));
            format!(
                "SELECT DISTINCT ROW({own})::text AS own, ROW({whole})::text, {key} AS key FROM {from} WHERE {condition} ({question})"
            )
        };
        let operator = |name: &str, key: &str, before: String, after: String| {
            format!(
                "WITH fates AS (SELECT key, (SELECT count(*) FROM ({after}) a WHERE a.own = b.own) AS n FROM ({before}) b),
                keys AS (SELECT key, count(*) AS came, count(*) FILTER (WHERE n = 0) AS dropped, sum(greatest(n - 1, 0)) AS added FROM fates GROUP BY 1)
                SELECT '{name}', coalesce(sum(came), 0), coalesce(sum(dropped), 0), coalesce(sum(added), 0),
                  coalesce(jsonb_agg(jsonb_build_object('key', jsonb_build_object('{key}', key))
                    || jsonb_strip_nulls(jsonb_build_object('dropped', nullif(dropped, 0), 'added', nullif(added, 0)))
                    ORDER BY dropped + added DESC, key) FILTER (WHERE dropped + added > 0), '[]')
                FROM keys"
            )
        };
        let joins = self
            .joins
            .iter()
            .enumerate()
            .map(|(at, Join { key, on, .. })| operator(on, key, rows(at, 0, at, key), rows(at + 1, 0, at, key)));
        let all = self.joins.len();
        let filters = self
            .filters
            .iter()
            .enumerate()
            .map(|(at, (text, key))| operator(text, key, rows(all, at, all, key), rows(all, at + 1, all, key)));
        joins.chain(filters).collect()
    }
}

fn random_rows(rng: &mut StdRng, ids: std::ops::Range<u32>) -> String {
    let mut value = || *["1", "2", "3", "4", "1", "2", "NULL"].choose(rng).unwrap();
    ids.map(|id| format!("({id}, {}, {}, {})", value(), value(), value())).join(", ")
}

#[test]
fn counts_and_examples_are_those_of_plain_sql() {
    let (oracle, service) = (Oracle::start().unwrap(), Service::start(WHATIF, 3).unwrap());
    let (mut postgres, mut ours) = (Connection::to_oracle(&oracle).unwrap(), service.connect(2).unwrap());
    let (rng, mut totals) = (&mut StdRng::seed_from_u64(0), [0; 2]);
    for (table, spread) in ["BY (k)", "BY (k)", "REPLICATED", "BY (id)"].into_iter().enumerate() {
        let create = format!("CREATE TABLE t{table} (id integer, k bigint, j integer, v integer)");
        let insert = format!("INSERT INTO t{table} VALUES {}", random_rows(rng, 0..if table == 0 { 30 } else { 6 }));
        postgres.execute(&format!("{create}; {insert}; ANALYZE t{table}")).unwrap();
        ours.execute(&format!("{create} DISTRIBUTED {spread}; {insert}")).unwrap();
    }
    for _ in 0..20 {
        let chain = Chain::random(rng);
        ours.execute(&format!("CREATE OR REPLACE CAPTURE chain AS {}", chain.query())).unwrap();
        for _ in 0..6 {
            let [a, b] = [(); 2].map(|()| rng.random_range(0..TABLES));
            let (key, equal) = (format!("t{a}.k"), chain.equal_to(format!("t{a}.k")));
            let others =
                ["true", "A.v = 2", "A.v IS NULL", "A.v > B.v", "A.v = 1 OR B.v IS NULL", "A.v < 3 AND B.k > 1"];
            let question = [&others[..], &["KEY = 3", "KEY IN (1, 4) AND B.v < 4"]]
                .concat()
                .choose(rng)
                .unwrap()
                .replace("A.", &format!("t{a}."))
                .replace("B.", &format!("t{b}."));
            let insert =
                format!("INSERT INTO t{b} VALUES {}; DELETE FROM t{a} WHERE v = 3", random_rows(rng, 100..102));
            let scenario =
                [String::new(), format!("UPDATE t{a} SET k = j WHERE v = 1"), insert].choose(rng).unwrap().clone();

            postgres.execute(&format!("BEGIN; {scenario}")).unwrap();
            let definition = chain.definition(&question.replace("KEY", &equal));
            let expected = definition.iter().flat_map(|sql| postgres.execute(sql).unwrap().rows).collect_vec();
            postgres.execute("ROLLBACK").unwrap();
            let sql = format!(
                "SELECT * FROM trace('chain', '{}', '{scenario}')",
                question.replace("KEY", &key).replace('.', "_")
            );
            assert_eq!(ours.execute(&sql).unwrap().rows, expected, "{}\n{sql}", chain.query());
            for (total, column) in totals.iter_mut().zip([2, 3]) {
                *total += expected.iter().filter(|row| row[column].as_deref() != Some("0")).count();
            }
        }
    }
    assert!(totals.iter().all(|operators| *operators > 50), "too few operators dropped or added rows: {totals:?}");
}
