//! `ON CONFLICT` and `RETURNING`, held against PostgreSQL.

use rand::prelude::*;
use session::{Role, User};

use crate::changes::{agrees_but_for_the_order_of, agrees_with_postgresql};
use crate::node::{Client, Node};

/// The rows of `RETURNING` have no order, so each statement here gives at most one.
#[tokio::test]
async fn conflicts_are_settled_and_rows_returned_as_in_postgresql() {
    let script = "CREATE TABLE t (id int PRIMARY KEY, code char(3) UNIQUE, n numeric(5,2) NOT NULL DEFAULT 1 CONSTRAINT small CHECK (n < 100)) --DISTRIBUTED BY (n)
        CREATE TABLE s (id int, d int)
        CREATE VIEW v AS SELECT sum(d) AS total FROM s
        CREATE FUNCTION twice(x numeric) RETURNS numeric RETURN x * 2
        INSERT INTO s VALUES (1, 2), (2, 0), (2, 5), (7, 1)
        INSERT INTO t VALUES (1, 'a', 10.555) RETURNING *, twice(n) AS double, (SELECT count(*) FROM t), (SELECT total + id FROM v), 'x'
        INSERT INTO t (id) SELECT 2 RETURNING t.*
        INSERT INTO t (id) SELECT id FROM s WHERE false RETURNING id
        INSERT INTO t VALUES (1, 'b'), (3, 'a  '), (4, 'c'), (4, 'd'), (5, 'c'), (6, 'd') ON CONFLICT DO NOTHING
        INSERT INTO t VALUES (8, 'a') ON CONFLICT (id) DO NOTHING
        INSERT INTO t VALUES (1, 'x', 100) ON CONFLICT DO NOTHING
        INSERT INTO t VALUES (1, 'x', NULL) ON CONFLICT DO NOTHING
        INSERT INTO t VALUES (1), (9) ON CONFLICT ON CONSTRAINT t_pkey DO NOTHING RETURNING id
        INSERT INTO t VALUES (1) ON CONFLICT ON CONSTRAINT small DO NOTHING
        INSERT INTO t VALUES (1) ON CONFLICT ON CONSTRAINT absent DO NOTHING
        INSERT INTO t VALUES (1) ON CONFLICT (n) DO NOTHING
        INSERT INTO t VALUES (1) ON CONFLICT (absent) DO NOTHING
        INSERT INTO t VALUES (1) ON CONFLICT DO UPDATE SET n = 1
        INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET n = n + 1
        INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET n = NULL
        INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 100
        INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET code = 'c'
        INSERT INTO t AS old VALUES (1, 'z', 2) ON CONFLICT (id) DO UPDATE SET n = old.n + excluded.n + (SELECT total FROM v) RETURNING old.*
        INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 2 RETURNING excluded.n
        INSERT INTO t VALUES (20, 'a') ON CONFLICT (code) DO UPDATE SET (id, n) = (excluded.id, DEFAULT) RETURNING id
        INSERT INTO t (id, n) SELECT id, d FROM s ON CONFLICT (id) DO UPDATE SET n = excluded.n
        INSERT INTO t (id, n) SELECT id, d FROM s ORDER BY d ON CONFLICT (id) DO UPDATE SET n = excluded.n WHERE excluded.n > 0
        INSERT INTO t (id, n) SELECT id, d FROM s ORDER BY d DESC ON CONFLICT (id) DO UPDATE SET n = excluded.n + 1 WHERE excluded.n > 0
        INSERT INTO t (id, n) VALUES (2, 0), (7, 4) ON CONFLICT (id) DO UPDATE SET n = t.n / excluded.n WHERE excluded.n <> 0
        INSERT INTO t (id, n) VALUES (30, 0) ON CONFLICT (id) DO UPDATE SET n = 1 WHERE 1 / excluded.n = 1
        INSERT INTO t (id) VALUES (40), (40) ON CONFLICT (id) DO UPDATE SET n = 1 WHERE false
        UPDATE t SET n = n / 3, id = -id WHERE id = 7 RETURNING id, n, n < 1, (SELECT max(d) FROM s WHERE s.id = -t.id)
        UPDATE t SET n = 0 WHERE id = 2 RETURNING 1 / n
        UPDATE t SET n = 0 RETURNING count(*)
        UPDATE t SET n = 0 RETURNING rank() OVER ()
        UPDATE t x SET n = n + d FROM s WHERE s.id = x.id AND d = 5 RETURNING *
        DELETE FROM t USING s WHERE s.id = t.id AND d = 2 RETURNING d, t.id
        DELETE FROM t WHERE id = (SELECT max(id) FROM t) RETURNING to_jsonb(t)
        DELETE FROM t WHERE false RETURNING *
        BEGIN
        INSERT INTO t VALUES (50)
        INSERT INTO t VALUES (50) ON CONFLICT (id) DO UPDATE SET n = t.n + 1 RETURNING n
        INSERT INTO t VALUES (50) ON CONFLICT (id) DO UPDATE SET n = t.n + 1 RETURNING n
        COMMIT";
    let shown = |line: &str| format!("{line}\nSELECT * FROM t ORDER BY id\n");
    agrees_with_postgresql(&script.lines().map(shown).collect::<String>()).await;
}

#[tokio::test]
async fn random_upserts_agree_with_postgresql() {
    let mut random = StdRng::seed_from_u64(1);
    let mut pick = |among: &'static str| *among.split('|').collect::<Vec<_>>().choose(&mut random).unwrap();
    let mut script = String::new();
    for _ in 0..60 {
        let (nulls, layout) = (pick("|NULLS NOT DISTINCT"), pick("BY (a)|BY (n)|RANDOMLY|REPLICATED"));
        script += &format!(
            "CREATE TABLE t (a int UNIQUE {nulls}, b numeric, c text, n int, UNIQUE {nulls} (b, c)) --DISTRIBUTED {layout}\n"
        );
        for rows in [4, 3, 2, 2, 1] {
            let row = |_| {
                let key =
                    [pick("0|1|2|3|4|5|6|7|NULL"), pick("1|1.0|2.50|3|4|5|NULL"), pick("'x'|'y'|NULL")].join(", ");
                format!("({key}, {})", pick("0|1|2"))
            };
            let rows = Vec::from_iter((0..rows).map(row)).join(", ");
            let clause = match pick("|||(a)|(c, b)|(a)|(c, b)") {
                "" => "DO NOTHING".into(),
                target => {
                    format!("{target} DO {}", pick("NOTHING|UPDATE SET n = t.n + excluded.n + 1 WHERE excluded.n > 0"))
                }
            };
            script += &format!(
                "INSERT INTO t VALUES {rows} ON CONFLICT {clause}\nSELECT * FROM t ORDER BY a, b::text, c, n\n"
            );
        }
        script += "DROP TABLE t\n";
    }
    agrees_but_for_the_order_of(&["21000", "23505"], &script).await;
}

#[tokio::test]
async fn a_key_that_an_update_has_freed_is_taken_by_the_next_row() {
    let mut random = StdRng::seed_from_u64(1);
    let mut pick = |among: &'static str| *among.split('|').collect::<Vec<_>>().choose(&mut random).unwrap();
    let mut script = String::new();
    for _ in 0..40 {
        script += "CREATE TABLE t (n int, k numeric UNIQUE NULLS NOT DISTINCT)\nINSERT INTO t VALUES (0, 1.0), (0, 2), (0, NULL)\n";
        for round in 1..=3 {
            let rows = (0..4).map(|_| format!("({}, {})", pick("0|0|1|2"), pick("1|1.00|2|2|3|NULL")));
            let rows = Vec::from_iter(rows).join(", ");
            let moved = pick(
                "coalesce(t.k, 0) + 10 * #|CASE excluded.n WHEN 1 THEN t.k * 1.0 ELSE coalesce(t.k, 0) + 10 * # END",
            );
            let set = format!("k = {}, n = 6 / excluded.n", moved.replace('#', &round.to_string()));
            script += &format!(
                "INSERT INTO t VALUES {rows} ON CONFLICT (k) DO UPDATE SET {set} WHERE excluded.n > 0\nSELECT * FROM t ORDER BY k\n"
            );
        }
        script += "DROP TABLE t\n";
    }
    agrees_with_postgresql(&script).await;
}

#[tokio::test]
async fn returning_gives_a_row_once_if_its_partners_do_not_matter() {
    agrees_with_postgresql(
        "CREATE TABLE t AS SELECT generate_series(1, 3) AS n
        CREATE TABLE s AS SELECT 1 + i % 2 AS m FROM generate_series(1, 5) i
        UPDATE t SET n = -n FROM s WHERE m = n AND m = 1 RETURNING n, n * 2
        UPDATE t SET n = (SELECT max(m) + t.n FROM s) WHERE n = 3 RETURNING n, (SELECT min(m) + t.n FROM s)
        DELETE FROM t USING s, s other WHERE s.m = n AND other.m < n RETURNING t.*
        SELECT * FROM t ORDER BY n",
    )
    .await;
}

#[tokio::test]
async fn returning_shows_the_partner_that_the_write_has_taken() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t AS SELECT 1 AS n, 'x' AS word FROM generate_series(1, 2)").await;
    let partners = "(VALUES (3, 'a'), (2, 'b')) s (m, name)";
    for returned in ["n, m, name", "n, (SELECT m), name"] {
        let rows = client.run(&format!("UPDATE t SET n = m, word = name FROM {partners} RETURNING {returned}")).await;
        assert_eq!(rows, client.run("SELECT n, n, word FROM t").await);
    }
    let deleted = client.run(&format!("DELETE FROM t USING {partners} RETURNING m, name")).await;
    assert!(["3|a\n3|a", "2|b\n2|b"].contains(&&*deleted), "{deleted}");
}

#[tokio::test]
async fn returning_runs_no_subquery_of_its_statement_again() {
    agrees_with_postgresql(
        "CREATE TABLE calls (id int, plan int, kind text, charge numeric, minutes float8)
        INSERT INTO calls VALUES (1, 1, 'voice', 2, 0.5), (2, 1, 'data', 3.0, 0.25), (3, 2, 'text', 4, 2)
        CREATE TABLE plans (plan int CHECK (plan > 0), kinds text, minutes float8, doc json DEFAULT '{}')
        INSERT INTO plans VALUES (1)
        UPDATE plans SET minutes = (SELECT sum(minutes) FROM calls) RETURNING *
        UPDATE plans SET kinds = c.kind FROM (SELECT DISTINCT ON (plan) * FROM calls ORDER BY plan, id) c WHERE c.plan = plans.plan RETURNING *, to_jsonb(c)
        UPDATE plans SET kinds = (SELECT string_agg(kind, ',' ORDER BY kind) FROM calls WHERE calls.plan = plans.plan) RETURNING kinds
        UPDATE plans SET plan = 2 RETURNING *, to_jsonb(plans), (SELECT max(kind) FROM calls WHERE calls.plan = plans.plan), NULL, interval '1 day' * plan
        UPDATE plans SET plan = plan - 2 RETURNING 1 / plan
        INSERT INTO plans VALUES (0) RETURNING 1 / plan
        UPDATE plans SET plan = 3 WHERE false RETURNING (SELECT id FROM calls)
        UPDATE plans SET plan = 3 RETURNING (SELECT id FROM calls)
        DELETE FROM calls WHERE id IN (SELECT id FROM (SELECT *, row_number() OVER (PARTITION BY plan ORDER BY id) FROM calls) c WHERE row_number > 1) RETURNING *
        DELETE FROM calls WHERE id > 2 AND 6 / (id - 1) = 3 RETURNING 'gone', (SELECT count(*) FROM calls)
        SELECT * FROM calls, plans",
    )
    .await;
}

#[tokio::test]
async fn an_insert_returns_its_rows_in_the_order_proposed() {
    let mut random = StdRng::seed_from_u64(1);
    let mut script =
        "CREATE TABLE t (id int UNIQUE, n int)\nCREATE TABLE s AS SELECT generate_series(0, 30) AS m\n".to_owned();
    for round in 0..20 {
        let mut rows = Vec::from_iter((0..30).map(|id| format!("({id}, {round})")));
        rows.shuffle(&mut random);
        rows.truncate(8);
        let action = ["NOTHING", "UPDATE SET n = excluded.n", "UPDATE SET n = 0 WHERE t.id % 3 > 0"]
            .choose(&mut random)
            .unwrap();
        let returned = ["*", "id, (SELECT count(*) FROM s WHERE m < id)"].choose(&mut random).unwrap();
        script +=
            &format!("INSERT INTO t VALUES {} ON CONFLICT (id) DO {action} RETURNING {returned}\n", rows.join(", "));
    }
    script += "INSERT INTO t SELECT m, 0 FROM s ORDER BY m DESC ON CONFLICT (id) DO UPDATE SET n = 1 RETURNING id";
    agrees_with_postgresql(&script).await;
}

#[tokio::test]
async fn copy_sends_the_rows_of_a_change() {
    let node = Node::start().await;
    let (mut client, mut ada) = (node.client(), node.client_as("ada", Role::Analyst));
    client.run("CREATE TABLE t (n int, word text); CREATE VIEW v AS SELECT 2 AS m").await;
    let insert = "COPY (INSERT INTO t VALUES (1, 'a,b'), (2, NULL) RETURNING *) TO STDOUT (FORMAT csv, HEADER)";
    assert_eq!(ada.code(insert).await, "42501");
    assert_eq!(client.run(insert).await, "n,word\n1,\"a,b\"\n2,\n");
    assert_eq!(client.run("COPY (UPDATE t SET n = 3 FROM v WHERE n = m RETURNING n, m) TO STDOUT").await, "3\t2\n");
    assert_eq!(client.run("COPY (DELETE FROM t WHERE n = 1 RETURNING word) TO STDOUT").await, "a,b\n");
    for refused in ["COPY (DELETE FROM t) TO STDOUT", "COPY (DELETE FROM t RETURNING n) TO '/t.csv'"] {
        assert_eq!(client.code(refused).await, "0A000");
    }
    assert_eq!(client.run("SELECT n FROM t").await, "3");
}

#[tokio::test]
async fn to_see_or_change_stored_rows_takes_its_privilege() {
    let node = Node::start().await;
    let (mut owner, mut ada) =
        (node.client(), Client { session: node.engine.session(User::new("ada", Role::Analyst)) });
    owner.script("CREATE TABLE t (n int PRIMARY KEY); CREATE TABLE hidden AS SELECT 5 AS m").await.unwrap();
    for (lacking, statement) in [
        ("INSERT ON t", "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING"),
        ("SELECT ON t", "INSERT INTO t VALUES (1) ON CONFLICT (n) DO NOTHING"),
        ("UPDATE ON t", "INSERT INTO t VALUES (1) ON CONFLICT (n) DO UPDATE SET n = 1"),
        ("SELECT ON hidden", "INSERT INTO t VALUES (1) ON CONFLICT (n) DO UPDATE SET n = (TABLE hidden)"),
        ("SELECT ON t", "UPDATE t SET n = 2 RETURNING n"),
        ("SELECT ON hidden", "UPDATE t SET n = 2 RETURNING (TABLE hidden)"),
        ("SELECT ON t", "DELETE FROM t RETURNING *"),
    ] {
        owner.script(&format!("GRANT ALL ON t, hidden TO PUBLIC; REVOKE {lacking} FROM PUBLIC")).await.unwrap();
        assert_eq!(ada.code(statement).await, "42501", "{statement}");
        owner.run(&format!("GRANT {lacking} TO PUBLIC")).await;
        ada.run(statement).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn upserts_that_race_for_a_key_all_count() {
    let node = Node::start().await;
    let (mut ann, mut bob) = (node.client(), node.client());
    ann.run("CREATE TABLE t (id int PRIMARY KEY, n int)").await;
    let add = |id: usize| format!("INSERT INTO t VALUES ({id}, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + 1");
    ann.script(&format!("BEGIN; {}", add(0))).await.unwrap();
    bob.run(&add(0)).await;
    assert_eq!(ann.code("COMMIT").await, "40001");

    let racing = (0..3).map(|_| async {
        let mut client = node.client();
        for id in 1..=10 {
            client.run(&add(id)).await;
        }
    });
    futures::future::join_all(racing).await;
    assert_eq!(ann.run("SELECT count(*), min(n), max(n) FROM t WHERE id > 0").await, "10|3|3");
}
