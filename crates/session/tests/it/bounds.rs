//! After any write, each file's bounds are the extremes of its own rows.

use std::collections::BTreeSet;

use exact::{Type, Value, Vector};
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tables::{Entry, File};

use crate::node::Node;

/// Each with a value of that type for the integer `@`.
const TYPES: [(&str, &str); 10] = [
    ("smallint", "@ % 30000"),
    ("integer", "@"),
    ("bigint", "@ * 4000000007"),
    ("numeric(12,2)", "@ * 0.25"),
    ("numeric(30,4)", "@ * 12345678901234567.0001"),
    ("numeric", "@ / 8.0"),
    ("date", "DATE '2026-01-01' + @ % 9000"),
    ("timestamp", "TIMESTAMP '2026-01-01' + @ * interval '1 minute'"),
    ("text", "'n' || @ % 500"),
    ("boolean", "@ > 0"),
];

fn condition(random: &mut StdRng) -> String {
    let (modulus, edge) = (random.random_range(2..40), random.random_range(0..3000));
    [format!("id % {modulus} = 1"), format!("id % {modulus} > 0"), format!("id < {edge}"), format!("id > {edge}")]
        .choose(random)
        .unwrap()
        .clone()
}

/// An expression over `id`, which may hide some of the values that it computes.
fn value(random: &mut StdRng, of: &str) -> String {
    let mut plain = || of.replace('@', &format!("(id * {} % 100003 - 50000)", random.random_range(1..5000)));
    let (one, other, test) = (plain(), plain(), condition(random));
    match random.random_range(0..5) {
        0 => format!("CASE WHEN {test} THEN {one} END"),
        1 => format!("CASE WHEN {test} THEN {one} ELSE {other} END"),
        2 => format!("least({one}, {other})"),
        3 => format!("nullif({one}, greatest({one}, {other}))"),
        _ => one,
    }
}

fn write(random: &mut StdRng, [(a_type, a), (_, b)]: [(&str, &str); 2]) -> String {
    let (a, b, test) = (value(random, a), value(random, b), condition(random));
    let ids = format!("generate_series(1, {}) id", [3, 200, 3000].choose(random).unwrap());
    match random.random_range(0..10) {
        0 => format!("UPDATE t SET a = {a} WHERE {test}"),
        1 => format!("UPDATE t SET id = id + 7, b = NULL WHERE {test}"),
        2 => format!("DELETE FROM t WHERE {test}"),
        3 => format!("DELETE FROM t WHERE {test}; PURGE TABLE t"),
        4 => format!("INSERT INTO t SELECT id, CASE WHEN {test} THEN a END, b FROM t ORDER BY b, id LIMIT 150"),
        5 => format!("ALTER TABLE t ALTER a TYPE {a_type} USING {a}"),
        6 => format!("CREATE TABLE u AS SELECT * FROM t WHERE {test}; DROP TABLE t; ALTER TABLE u RENAME TO t"),
        7 => format!(
            "MERGE INTO t USING (SELECT id, {a} AS a FROM {ids} WHERE {test}) s ON s.id = t.id
             WHEN MATCHED THEN UPDATE SET a = s.a WHEN NOT MATCHED THEN INSERT (id, a) VALUES (s.id, s.a)"
        ),
        _ => format!("INSERT INTO t SELECT id, {a}, {b} FROM {ids} WHERE {test}"),
    }
}

/// Gives the count of the columns that have a range.
async fn check(node: &Node, file: &File, types: &[Type], story: &str) -> usize {
    let content = node.engine.cluster().read(&file.segment).await.unwrap();
    let batches = Vec::from_iter(ParquetRecordBatchReader::try_new(content, 4096).unwrap().map(Result::unwrap));
    for (position, bounds) in file.columns.iter().enumerate() {
        let vectors = batches.iter().map(|batch| Vector::from_arrow(batch.column(position), types[position]));
        let all = vectors.flat_map(|vector| (0..vector.len).map(move |row| vector.value(row)));
        let (nulls, mut values): (Vec<_>, Vec<_>) = all.partition(Value::is_null);
        values.sort_by(Value::compare);
        let is = |end: Option<&Value>, bound| end.is_some_and(|end| end.compare(bound).is_eq());
        let is_tight =
            bounds.range.as_ref().is_none_or(|(least, most)| is(values.first(), least) && is(values.last(), most));
        assert!(is_tight, "{story}\n{bounds:?} for {:?} to {:?}", values.first(), values.last());
        assert!(bounds.nullable || nulls.is_empty(), "{story}");
    }
    file.columns.iter().filter(|bounds| bounds.range.is_some()).count()
}

#[tokio::test]
async fn random_writes_store_the_extremes_of_their_rows() {
    let (node, mut ranges) = (Node::start().await, 0);
    let (mut client, cluster) = (node.client(), node.engine.cluster());
    for seed in oracle::seeds(0..10) {
        let (random, mut checked) = (&mut StdRng::seed_from_u64(seed), BTreeSet::new());
        let columns = [TYPES[seed as usize % TYPES.len()], *TYPES.choose(random).unwrap()];
        let layout =
            ["REPLICATED", "RANDOMLY", "BY (id)", "BY (a)", "BY (id) PARTITION BY id % 3"].choose(random).unwrap();
        let mut story = format!(
            "-- seed {seed}\nDROP TABLE IF EXISTS t; CREATE TABLE t (id integer, a {}, b {}) DISTRIBUTED {layout}",
            columns[0].0, columns[1].0
        );
        client.run(&story).await;
        for _ in 0..12 {
            let sql = write(random, columns);
            story = format!("{story};\n{sql}");
            client.run(&sql).await;
            let manifest = cluster.lookup("t").await.unwrap().unwrap();
            let relation = &Entry::of(&manifest).unwrap().relations[0];
            for file in relation.files_for(cluster, &Vec::from_iter(0..cluster.shard_count())).await.unwrap() {
                if checked.insert(file.segment) {
                    ranges += check(&node, &file, &relation.types, &story).await;
                }
            }
        }
    }
    assert!(ranges > 0);
}
