//! Every pair of writes to a table, its view and its capture. One is held back before its commit while the other runs. They must
//! end as they do in one order or the other, or else a block must get `40001` and have changed nothing.

use std::collections::BTreeMap;
use std::sync::Mutex;

use futures::future::try_join_all;

use crate::node::Node;
use crate::overlaps::{client, outcome, overlapped};

const NOTHING: &str = "SELECT 1";
const NODES: usize = 24;
const SET_UP: &str = "
    BEGIN; DROP SCHEMA IF EXISTS s, r CASCADE; CREATE SCHEMA s; CREATE SCHEMA r;
    CREATE TABLE s.t (a integer, b integer DEFAULT 7) DISTRIBUTED REPLICATED; INSERT INTO s.t VALUES (1, 10), (2, 20);
    GRANT SELECT ON s.t TO bob";
/// These are there only for a pair that needs them.
const VIEW: &str = "CREATE VIEW s.v AS SELECT a FROM s.t";
const CAPTURE: &str = "CREATE CAPTURE s.c AS SELECT sum(a) FROM s.t; UPDATE s.t SET a = 3 WHERE a = 2";

/// `@` is the folder of imports.
const LOAD_NEW: &str = "COPY s.t (a) FROM '@' (FORMAT csv, NEW_FILES)";
const WRITES: &[&str] = &[
    "INSERT INTO s.t VALUES (4)",
    "INSERT INTO s.t (a, b) VALUES (1, NULL)",
    "COPY s.t (a) FROM '@' (FORMAT csv)",
    LOAD_NEW,
    "UPDATE s.t SET b = b + 1",
    "DELETE FROM s.t WHERE a = 1",
    "MERGE INTO s.t USING (VALUES (1), (4)) n (k) ON a = k WHEN MATCHED THEN UPDATE SET b = 2 * b \
     WHEN NOT MATCHED THEN INSERT VALUES (k)",
    "TRUNCATE s.t",
    "PURGE TABLE s.t",
    "ALTER TABLE s.t ADD COLUMN c integer DEFAULT 5",
    "ALTER TABLE s.t DROP COLUMN b",
    "ALTER TABLE s.t RENAME COLUMN b TO c",
    "ALTER TABLE s.t ALTER COLUMN b TYPE numeric(6, 2)",
    "ALTER TABLE s.t ALTER COLUMN b SET NOT NULL",
    "ALTER TABLE s.t ALTER COLUMN b SET DEFAULT 8",
    "ALTER TABLE s.t RENAME TO u",
    "ALTER TABLE s.t SET SCHEMA r",
    "ALTER TABLE s.t OWNER TO grace",
    "DROP TABLE s.t CASCADE",
    "CREATE TABLE s.u AS SELECT 9 AS a",
    "GRANT INSERT ON s.t TO bob",
    "REVOKE ALL ON s.t FROM bob",
    "COMMENT ON COLUMN s.t.b IS 'fee'",
    "CREATE VIEW s.u AS SELECT b FROM s.t",
    "CREATE VIEW r.t AS TABLE s.v",
    "CREATE OR REPLACE VIEW s.v AS SELECT a, b FROM s.t",
    "ALTER VIEW s.v RENAME TO u",
    "GRANT SELECT ON s.v TO bob",
    "DROP VIEW s.v",
    "DROP SCHEMA r",
    "DROP SCHEMA s CASCADE",
    "REFRESH CAPTURE s.c",
    "CREATE OR REPLACE CAPTURE s.c AS SELECT sum(-a) FROM s.v",
    "DROP CAPTURE s.c",
];

/// These read rows and change none of them, so only `SERIALIZABLE` promises a serial order to a pair that has one.
const READERS: &[&str] = &[
    "INSERT INTO s.t SELECT sum(a) FROM s.t",
    "MERGE INTO s.t USING (VALUES (4)) n (k) ON a = k WHEN NOT MATCHED THEN INSERT VALUES (k)",
    "CREATE TABLE s.u AS TABLE s.v",
];

/// Both outcomes, and all that is stored afterwards.
type Ending = ([String; 2], Vec<String>);

/// By the set-up, and the two statements that have run in turn.
static SERIAL_ENDINGS: Mutex<BTreeMap<(String, [&str; 2]), Ending>> = Mutex::new(BTreeMap::new());

fn set_up_for(pair: [&str; 2]) -> String {
    let has = |text| pair.iter().any(|write| write.contains(text));
    let view = if has("s.v") { VIEW } else { "" };
    let capture = if has("CAPTURE") || has("PURGE") { CAPTURE } else { "" };
    format!("{SET_UP}; {view}; COMMIT; {capture}")
}

fn spelled(node: &Node, write: &str) -> String {
    write.replace('@', &node.import("").display().to_string())
}

async fn state(node: &Node) -> Vec<String> {
    let (mut admin, mut state) = (client(node), vec![]);
    for entry in admin.session.listing().await.unwrap().iter() {
        let rows = admin.try_run(&format!("TABLE {}", entry.table.name)).await;
        let rows = rows.unwrap_or_else(|error| error.code.as_str().into());
        let mut rows = Vec::from_iter(rows.lines());
        rows.sort_unstable();
        let comments = Vec::from_iter((0..entry.table.columns.len()).map(|column| entry.column_comment(column)));
        state.push(format!("{:?} {:?} {:?} {comments:?} {rows:?}", entry.table, entry.owner, entry.annotations.grants));
    }
    state.push(admin.run("SELECT unpurged FROM whatif.captures WHERE state = 'committed'").await);
    state.push(admin.try_run(&spelled(node, &format!("BEGIN; {LOAD_NEW}"))).await.unwrap_or_default());
    state
}

async fn in_turn(node: &Node, set_up: &str, pair: [&'static str; 2]) -> Ending {
    let (key, mut admin) = ((set_up.to_owned(), pair), client(node));
    if let Some(ending) = SERIAL_ENDINGS.lock().unwrap().get(&key) {
        return ending.clone();
    }
    admin.run(set_up).await;
    let [first, second] = pair.map(|write| spelled(node, write));
    let ending = ([outcome(&mut admin, &first).await, outcome(&mut admin, &second).await], state(node).await);
    SERIAL_ENDINGS.lock().unwrap().entry(key).or_insert(ending).clone()
}

/// What is wrong with how the two end.
async fn anomaly(node: &Node, is_in_block: bool, held: &'static str, other: &'static str) -> Option<String> {
    let has_reader = READERS.contains(&held) || READERS.contains(&other);
    let level = if has_reader { "SET default_transaction_isolation = serializable;" } else { "" };
    let sent = if is_in_block { format!("{level} BEGIN; {held}; COMMIT") } else { format!("{level} {held}") };
    let set_up = set_up_for([held, other]);
    if in_turn(node, &set_up, [held, NOTHING]).await.0[0] == "2BP01" {
        // The view is in its way, so it comes to no commit.
        return None;
    }
    client(node).run(&set_up).await;
    let (outcomes, _) =
        overlapped(node, client(node), &spelled(node, &sent), &spelled(node, &format!("{level} {other}"))).await;
    let mut got = (outcomes, state(node).await);
    // Two may drop one view, as when each drops one of its inputs.
    let is_idle = got.0[0] == "40001" || (got.0[0] == "done" && held == other && held.starts_with("DROP VIEW"));
    let held = if is_in_block && is_idle {
        got.0[0] = "done".into();
        NOTHING
    } else {
        held
    };
    let mut held_last = in_turn(node, &set_up, [other, held]).await;
    held_last.0.reverse();
    if got == held_last {
        return None;
    }
    let held_first = in_turn(node, &set_up, [held, other]).await;
    (got != held_first).then(|| format!("{other} during {sent}:\n{got:?}\n{held_first:?}\n{held_last:?}"))
}

#[tokio::test(flavor = "multi_thread")]
async fn any_two_writes_end_in_a_serial_order_or_a_clean_conflict() {
    let writes = || WRITES.iter().chain(READERS).copied();
    let in_blocks = writes().filter(|write| !write.contains("CAPTURE") && !write.contains("PURGE"));
    let held = Vec::from_iter(writes().map(|write| (false, write)).chain(in_blocks.map(|write| (true, write))));
    let anomalies = |share: Vec<(bool, &'static str)>| async move {
        let (node, mut found) = (Node::start().await, vec![]);
        std::fs::write(node.import("monday.csv"), "5").unwrap();
        for (is_in_block, held) in share {
            for other in WRITES.iter().chain(READERS) {
                found.extend(anomaly(&node, is_in_block, held, other).await);
            }
        }
        found
    };
    let shares = (0..NODES).map(|node| held.iter().copied().skip(node).step_by(NODES).collect());
    let found = try_join_all(shares.map(anomalies).map(tokio::spawn)).await.unwrap().concat();
    assert!(found.is_empty(), "each is followed by its serial endings:\n\n{}", found.join("\n\n"));
}
