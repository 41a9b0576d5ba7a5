//! Integers whose equal differences add up to more than 32 bits, over which the Parquet library cannot skip.

use crate::loading::Loading;

const ROWS: i64 = 5000;

fn bucket(id: i64) -> i64 {
    id * 2_654_435_761 % (1 << 32) - (1 << 31)
}

fn count_and_sum(keeps: impl Fn(&i64) -> bool) -> String {
    let ids = Vec::from_iter((1..=ROWS).filter(keeps));
    format!("{}|{}", ids.len(), ids.into_iter().map(bucket).sum::<i64>())
}

#[test]
fn a_column_of_wide_steps_is_read_past_deleted_and_filtered_rows() {
    let mut node = Loading::start("unused integer");
    let rows = |first, last| {
        format!(
            "INSERT INTO m SELECT g, g * 2654435761 % 4294967296 - 2147483648, g % 100 FROM generate_series({first}, {last}) g"
        )
    };
    let table = "CREATE TABLE m (id integer, bucket integer, part integer) DISTRIBUTED REPLICATED";
    for statement in [table, &rows(1, 3000), "ALTER TABLE m ADD note text DEFAULT 'old'", &rows(3001, ROWS)] {
        assert_eq!(node.run(statement), "");
    }
    let total = "SELECT count(*), sum(bucket) FROM m";
    assert_eq!(node.run(&format!("{total} WHERE part = 7")), count_and_sum(|id| id % 100 == 7));

    let external =
        "COPY m TO '~/m.parquet' (FORMAT parquet); CREATE EXTERNAL TABLE e STORED AS parquet LOCATION '~/m.parquet'";
    external.split("; ").for_each(|statement| assert_eq!(node.run(statement), ""));
    assert_eq!(node.run("SELECT count(*), sum(bucket) FROM e WHERE part = 7"), count_and_sum(|id| id % 100 == 7));

    let is_left = |id: &i64| !(100..=102).contains(id) && !(4000..=4040).contains(id) && *id != ROWS;
    assert_eq!(node.run("DELETE FROM m WHERE id BETWEEN 100 AND 102 OR id BETWEEN 4000 AND 4040 OR id = 5000"), "");
    assert_eq!(node.run(total), count_and_sum(is_left));
    assert_eq!(
        node.run(&format!("{total} WHERE part = 1 AND note = 'old'")),
        count_and_sum(|id| is_left(id) && id % 100 == 1)
    );

    // These read each row's place beside the column.
    assert_eq!(node.run(&format!("DELETE FROM m WHERE bucket IN ({}, {})", bucket(103), bucket(4041))), "");
    assert_eq!(node.run("UPDATE m SET note = 'new' WHERE part = 50"), "");
    assert_eq!(node.run(total), count_and_sum(|id| is_left(id) && ![103, 4041].contains(id)));
}
