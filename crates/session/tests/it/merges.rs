//! `MERGE`, held against PostgreSQL.

use rand::prelude::*;

use crate::changes::agrees_with_postgresql;

#[tokio::test]
async fn a_merge_needs_the_privilege_of_each_action() {
    let node = crate::node::Node::start().await;
    let (mut owner, mut ada) = (node.client(), node.client_as("ada", session::Role::Analyst));
    owner.run("CREATE TABLE t AS SELECT 1 AS n").await;
    let merge = "MERGE INTO t USING (VALUES (1), (2)) s (m) ON n = m WHEN MATCHED AND n = 5 THEN DELETE
        WHEN MATCHED THEN UPDATE SET n = 3 WHEN NOT MATCHED THEN INSERT VALUES (m)";
    for lacking in ["INSERT", "UPDATE", "DELETE"] {
        owner.run(&format!("GRANT ALL ON t TO PUBLIC; REVOKE {lacking} ON t FROM PUBLIC")).await;
        assert_eq!(ada.code(merge).await, "42501", "{lacking}");
    }
    owner.run("GRANT ALL ON t TO PUBLIC").await;
    assert_eq!(ada.run(merge).await, "MERGE 2");
}

#[tokio::test]
async fn rows_merge_as_in_postgresql() {
    let script = "CREATE TABLE t (id int, n numeric(5,2) NOT NULL DEFAULT 1, note varchar(4)) --DISTRIBUTED BY (id)
        CREATE TABLE s (id int, d int, word text) --DISTRIBUTED BY (d)
        CREATE VIEW v AS SELECT id + 1 AS key, d FROM s
        INSERT INTO t VALUES (1, 10, 'a'), (2, 20, NULL), (2, 20, NULL), (3, 0, 'c'), (NULL, 5, 'n')
        INSERT INTO s VALUES (1, 2, 'one'), (2, 4, 'two'), (7, 0, 'seven'), (NULL, 1, NULL)
        MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = n / d
        MERGE INTO t USING s ON t.id = s.id WHEN MATCHED AND 4 / d = 1 THEN UPDATE SET note = word
        MERGE INTO t USING s ON t.id = s.id WHEN MATCHED AND 10 / n > 1 THEN UPDATE SET n = n + 1
        MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (id, d, word)
        MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (id, 1 / d)
        MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED AND d = 0 THEN DO NOTHING WHEN NOT MATCHED THEN INSERT VALUES (id, 1 / d)
        MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED THEN INSERT (n) VALUES (t.n)
        MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED AND n > 0 THEN DO NOTHING
        MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED THEN INSERT (id, n) VALUES (1)
        MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (1), (2)
        MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED THEN INSERT (n) VALUES (NULL)
        MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED AND d > 9 THEN INSERT (n) VALUES (NULL)
        MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED THEN DELETE
        MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = NULL
        MERGE INTO t USING s ON t.id = s.id WHEN MATCHED AND d > 9 THEN UPDATE SET n = NULL WHEN MATCHED THEN UPDATE SET note = 'x'
        MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = 1, n = 2
        MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = sum(d)
        MERGE INTO t USING s ON t.id = s.id WHEN MATCHED AND d THEN DELETE
        MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN DELETE WHEN MATCHED AND d = 1 THEN DELETE
        MERGE INTO t USING s ON t.id = s.id
        MERGE INTO t USING s ON id = 1 WHEN NOT MATCHED THEN DO NOTHING
        MERGE INTO t USING t ON true WHEN MATCHED THEN DELETE
        MERGE INTO nothing USING s ON true WHEN MATCHED THEN DELETE
        MERGE INTO t USING s ON t.id >= s.id WHEN MATCHED THEN DELETE
        MERGE INTO t USING (VALUES (2), (2)) x (id) ON t.id = x.id WHEN MATCHED THEN UPDATE SET n = 3
        MERGE INTO t USING s ON t.id >= s.id WHEN MATCHED AND d = 4 THEN DO NOTHING WHEN MATCHED THEN UPDATE SET n = n + d
        MERGE INTO t USING (SELECT 1) x ON true WHEN MATCHED THEN UPDATE SET note = 'all'
        MERGE INTO t USING s ON false WHEN MATCHED THEN DELETE WHEN NOT MATCHED AND d = 0 THEN INSERT DEFAULT VALUES
        MERGE INTO public.t AS x USING v ON id = key WHEN MATCHED THEN UPDATE SET (id, n) = (id + 6, DEFAULT) WHEN NOT MATCHED THEN INSERT VALUES (key, DEFAULT)
        MERGE INTO t USING s ON t.id = s.id + 1 WHEN NOT MATCHED AND 4 / d = 1 THEN INSERT VALUES (id, 8 / d)
        MERGE INTO t USING s JOIN v USING (d) ON t.id = s.id WHEN MATCHED AND EXISTS (SELECT FROM t u WHERE u.id = key) THEN UPDATE SET n = (SELECT count(*) FROM t u WHERE u.id > t.id) WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.id, (SELECT count(*) FROM t))
        MERGE INTO t USING s ON t.id = s.id WHEN MATCHED AND d > 9 THEN UPDATE SET n = (SELECT d FROM s) WHEN MATCHED THEN UPDATE SET n = 2
        MERGE INTO t USING (SELECT id, max(n) FROM t GROUP BY 1) x ON t.id IS NOT DISTINCT FROM x.id WHEN MATCHED AND n < max THEN DELETE
        BEGIN
        CREATE TEMP TABLE late AS SELECT n AS id FROM generate_series(5, 12) n
        MERGE INTO late USING s ON late.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.id)
        MERGE INTO t USING late ON t.id = late.id WHEN MATCHED THEN UPDATE SET note = 'late' WHEN NOT MATCHED THEN INSERT VALUES (id)
        ROLLBACK
        MERGE INTO t USING s ON true WHEN MATCHED THEN DO NOTHING";
    let shown = |line: &str| {
        format!("{line}\n{}", if line.contains("MERGE") { "SELECT * FROM t ORDER BY 1, 2, 3\n" } else { "" })
    };
    agrees_with_postgresql(&script.lines().map(shown).collect::<String>()).await;
}

#[tokio::test]
async fn random_merges_agree_with_postgresql() {
    let mut random = StdRng::seed_from_u64(1);
    let mut pick = |among: &'static str| *among.split('|').collect::<Vec<_>>().choose(&mut random).unwrap();
    let mut script = String::new();
    for case in 0..300 {
        for (table, rows) in [("t", 7), ("s", 4)] {
            let layout = pick("BY (a)|BY (b) PARTITION BY a|RANDOMLY|REPLICATED");
            let row =
                |_| format!("({}, {}, {})", pick("0|1|2|3|4|5|6|NULL"), pick("0|1|2|NULL"), pick("1|1.0|2.50|NULL"));
            let rows = Vec::from_iter((0..rows).map(row)).join(", ");
            script += &format!(
                "CREATE TABLE {table} (a int, b bigint, c numeric) --DISTRIBUTED {layout}\nINSERT INTO {table} VALUES {rows}\n"
            );
        }
        let on = pick(
            "t.a = s.a|t.a = s.a|t.a = s.a AND t.b = s.b|t.c = s.c AND s.a = 1|t.a > s.a + 3|t.a IS NOT DISTINCT FROM s.a|t.a = s.b AND t.b > 0",
        );
        // Which of two errors comes first is open, so a statement can divide by zero or change a row twice, and not both.
        let (divides, begins) = (case % 2 == 0, script.len());
        script += &match divides {
            true => "MERGE INTO t USING (SELECT a, min(b) b, sum(c) c FROM s GROUP BY a) s ON t.a = s.a".into(),
            false => format!("MERGE INTO t USING s ON {on}"),
        };
        for condition in [
            "AND t.b > s.b|AND s.c IS NULL|AND t.c = 1|AND 2 / s.b = 1|AND 2 / t.b = 1",
            "|AND s.a IN (SELECT b FROM t)",
        ] {
            let action = pick(
                "DELETE|DO NOTHING|UPDATE SET c = t.c * 2|UPDATE SET a = t.b, b = t.a|UPDATE SET b = 6 / s.b, c = s.c",
            );
            script += &format!(" WHEN MATCHED {} THEN {action}", pick(condition));
        }
        for condition in ["AND b = 1|AND 2 / b = 1|AND a NOT IN (SELECT b FROM t)", "|AND c > 1"] {
            let action = pick("DO NOTHING|INSERT VALUES (a, b, c)|INSERT (c, a) VALUES (a, c)|INSERT DEFAULT VALUES");
            script += &format!(" WHEN NOT MATCHED {} THEN {action}", pick(condition));
        }
        let merge = script.split_off(begins);
        script += &merge.replace('/', if divides { "/" } else { "-" });
        script += "\nSELECT a, b, c::text FROM t ORDER BY 1, 2, 3\nDROP TABLE s, t\n";
    }
    agrees_with_postgresql(&script).await;
}
