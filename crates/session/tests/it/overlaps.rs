//! Two writes that overlap end as they would have in some order, and neither is run again without need.

use std::cell::{Cell, RefCell};
use std::sync::{Arc, Once, mpsc};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, ok};
use session::{Authority, Role, RoleRef, User};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::node::{Client, Node};

/// `grace` and `whatif` are administrators, and any other name is an analyst's.
struct Roles;

impl Authority for Roles {
    fn find<'a>(&'a self, name: &'a str) -> BoxFuture<'a, exact::Result<Option<User>>> {
        let role = if ["grace", "whatif"].contains(&name) { Role::Administrator } else { Role::Analyst };
        ok(Some(User::new(name, role))).boxed()
    }
}

pub fn client(node: &Node) -> Client {
    let mut client = node.client();
    client.session.set_authority(Arc::new(Roles));
    client
}

pub async fn outcome(client: &mut Client, sql: &str) -> String {
    client.try_run(sql).await.map_or_else(|error| error.code.as_str().into(), |_| "done".into())
}

thread_local! {
    /// What this thread does when it next is about to commit.
    static BEFORE_COMMIT: RefCell<Option<Box<dyn FnOnce()>>> = RefCell::default();
    static COMMITS_BEGUN: Cell<usize> = Cell::default();
}

/// Holds the `slow` statement back before its commit, until the `other` has ended. Gives both outcomes, and how often the slow
/// one has come to a commit.
pub async fn overlapped(node: &Node, mut one: Client, slow: &str, other: &str) -> ([String; 2], usize) {
    static HOOK: Once = Once::new();
    let hook = || {
        COMMITS_BEGUN.set(COMMITS_BEGUN.get() + 1);
        BEFORE_COMMIT.take().into_iter().for_each(|hold| hold());
    };
    HOOK.call_once(|| fail::cfg_callback("commit::staged", hook).unwrap());
    let slow = slow.to_owned();
    let ((arrive, has_arrived), (release, is_released)) = (oneshot::channel(), mpsc::channel());
    let held = tokio::task::spawn_blocking(move || {
        BEFORE_COMMIT.set(Some(Box::new(move || arrive.send(()).map(|()| is_released.recv().unwrap()).unwrap())));
        COMMITS_BEGUN.set(0);
        let outcome = Handle::current().block_on(outcome(&mut one, &slow));
        assert!(BEFORE_COMMIT.take().is_none(), "{slow} gave {outcome} before any commit");
        (outcome, COMMITS_BEGUN.get())
    });
    has_arrived.await.unwrap();
    let other = outcome(&mut client(node), other).await;
    release.send(()).unwrap();
    let (slow, attempts) = held.await.unwrap();
    ([slow, other], attempts)
}

const SET_UP: &str = "
    DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO PUBLIC;
    CREATE TABLE s.t DISTRIBUTED REPLICATED AS SELECT 1 AS a;
    CREATE CAPTURE s.source AS SELECT sum(-a) AS total FROM s.t;
    CREATE CAPTURE s.c AS SELECT sum(a) AS total FROM s.t;
    BEGIN; GRANT SELECT ON s.c TO bob; COMMENT ON CAPTURE s.c IS 'signed'; INSERT INTO s.t VALUES (2); COMMIT";

/// All that the statements below can change.
async fn state(client: &mut Client) -> String {
    let listed = "SELECT owner, refresh_every, cloned, definition FROM whatif.captures WHERE name = 's.c' AND state = 'committed'";
    let mut state = vec![];
    for sql in [listed, "TABLE s.c", "TABLE s.v"] {
        state.push(client.try_run(sql).await.unwrap_or_else(|error| error.code.as_str().into()));
    }
    let entries = client.session.listing().await.unwrap();
    let capture = entries.iter().find(|entry| entry.table.name == "s.c").map(|entry| &entry.annotations);
    format!("{state:?} {:?}", capture.map(|it| (&it.grants, &it.comment)))
}

/// Each of the `others` beside the `slow` statement, which must end as if it had come last. Only those that are marked may have it
/// start again.
async fn check_pairs(set_up: &str, slow: &str, others: &[(&str, bool)]) {
    let node = Node::start().await;
    let mut ann = client(&node);
    for &(other, may_conflict) in others {
        ann.run(set_up).await;
        let (outcomes, attempts) = overlapped(&node, client(&node), slow, other).await;
        let got = (outcomes, state(&mut ann).await);
        ann.run(set_up).await;
        let first = outcome(&mut ann, other).await;
        let in_turn = ([outcome(&mut ann, slow).await, first], state(&mut ann).await);
        assert_eq!(got, in_turn, "{other} during {slow}");
        assert!(attempts == 1 || may_conflict, "{other} has had {slow} start again");
    }
}

const REPLACE: &str = "CREATE OR REPLACE CAPTURE s.c AS SELECT sum(10 * a) AS total FROM s.t";
const CLONE: &str = "CREATE OR REPLACE CAPTURE s.c CLONE s.source";
const ALLOW: &str = "ALTER CAPTURE s.c ALLOW (DELETE FROM s.t)";
const SCHEDULE: &str = "ALTER CAPTURE s.c REFRESH EVERY '2 hours'";

/// Every write to a capture. Those of its content are marked, if they are to conflict.
fn writes(content_conflicts: bool) -> [(&'static str, bool); 11] {
    [
        ("ALTER CAPTURE s.c REFRESH EVERY '1 hour'", false),
        ("ALTER CAPTURE s.c OWNER TO grace", false),
        ("ALTER CAPTURE s.c OWNER TO ann", false),
        ("REVOKE SELECT ON s.c FROM bob; GRANT SELECT ON s.c TO ann; COMMENT ON CAPTURE s.c IS 'new'", false),
        ("CREATE VIEW s.v AS TABLE s.c", false),
        ("REFRESH CAPTURE s.c", content_conflicts),
        ("ALTER CAPTURE s.c ALLOW (UPDATE s.t SET a)", content_conflicts),
        ("CREATE OR REPLACE CAPTURE s.c AS SELECT sum(100 * a) AS total FROM s.t", content_conflicts),
        (CLONE, content_conflicts),
        ("DROP CAPTURE s.c", content_conflicts),
        ("DROP CAPTURE s.c; CREATE CAPTURE s.c AS SELECT 7 AS total; CREATE VIEW s.v AS TABLE s.c", content_conflicts),
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_keeps_what_others_did_while_it_ran() {
    check_pairs(SET_UP, REPLACE, &writes(false)).await;
    let scheduled = format!("{SET_UP}; {SCHEDULE}");
    check_pairs(&scheduled, REPLACE, &[("ALTER CAPTURE s.c REFRESH MANUALLY", false), ("DROP CAPTURE s.c", false)])
        .await;
    let made = "CREATE CAPTURE s.c AS SELECT 7 AS total; CREATE VIEW s.v AS TABLE s.c";
    check_pairs(&format!("{SET_UP}; DROP CAPTURE s.c"), REPLACE, &[(made, false)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clone_keeps_what_others_did_while_it_was_made() {
    let brings_later_rows = |other: &str| other.starts_with("REFRESH") || other.contains("100 * a");
    check_pairs(SET_UP, CLONE, &writes(false).map(|(other, _)| (other, brings_later_rows(other)))).await;
    check_pairs(SET_UP, "CREATE OR REPLACE CAPTURE s.c CLONE s.c", &writes(true)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_capture_goes_back_to_rows_that_were_refreshed_or_purged_away() {
    let reload = "CREATE TABLE s.next AS TABLE s.t; DROP TABLE s.t; ALTER TABLE s.next RENAME TO t";
    let swap = "ALTER TABLE s.t RENAME TO kept; CREATE TABLE s.t AS SELECT 9 AS a";
    let [inserted, swapped] =
        ["INSERT INTO s.t VALUES (4)", swap].map(|it| format!("{it}; REFRESH CAPTURE s.c, s.source"));
    let erased = format!("DELETE FROM s.t WHERE a = 1; PURGE TABLE s.t; {reload}");
    for slow in [REPLACE, CLONE] {
        check_pairs(SET_UP, slow, &[(&inserted, true), (&swapped, true), (&erased, true)]).await;
        check_pairs(&format!("{SET_UP}; DROP CAPTURE s.c"), slow, &[(&erased, true)]).await;
    }
    let through = REPLACE.replace("s.t", "s.w");
    let narrowed = "CREATE OR REPLACE VIEW s.w AS SELECT a FROM s.t WHERE a > 1; REFRESH CAPTURE s.c";
    check_pairs(&format!("{SET_UP}; CREATE VIEW s.w AS TABLE s.t; {through}"), &through, &[(narrowed, true)]).await;
}

#[tokio::test]
async fn a_block_that_sets_what_its_snapshot_had_is_not_taken_for_idle() {
    let node = Node::start().await;
    let (mut ann, mut bob) = (client(&node), client(&node));
    ann.run(SET_UP).await;
    for (setting, first, second) in [
        ("CREATE OR REPLACE VIEW s.v AS SELECT", "1 AS n", "2 AS n"),
        ("ALTER TABLE s.t OWNER TO", "grace", "whatif"),
        ("ALTER VIEW s.v OWNER TO", "grace", "whatif"),
        ("COMMENT ON CAPTURE s.c IS", "NULL", "'new'"),
        ("COMMENT ON COLUMN s.t.a IS", "'old'", "'new'"),
        ("ALTER TABLE s.t ALTER COLUMN a SET DEFAULT", "1", "2"),
    ] {
        ann.run(&format!("{setting} {first}; BEGIN; TABLE s.t")).await;
        bob.run(&format!("{setting} {second}")).await;
        assert_eq!(ann.code(&format!("{setting} {first}; COMMIT")).await, "40001", "{setting}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refresh_conflicts_only_with_a_change_of_content() {
    check_pairs(SET_UP, "REFRESH CAPTURE s.c", &writes(true)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_class_conflicts_only_with_a_change_of_content() {
    check_pairs(SET_UP, ALLOW, &writes(true)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_schedule_undoes_nothing() {
    check_pairs(SET_UP, SCHEDULE, &writes(true)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refresh_fails_if_its_owner_loses_the_table_meanwhile() {
    let node = Node::start().await;
    client(&node).run(&format!("{SET_UP}; GRANT SELECT ON s.t TO ann; ALTER CAPTURE s.c OWNER TO ann")).await;
    assert_eq!(
        overlapped(&node, client(&node), "REFRESH CAPTURE s.c", "REVOKE SELECT ON s.t FROM ann").await.0,
        ["42501", "done"]
    );
}

#[tokio::test]
async fn no_purge_changes_a_clone_whatever_schedules_it_has_had() {
    let node = Node::start().await;
    let mut ann = client(&node);
    for change in [SCHEDULE, ALLOW, "ALTER CAPTURE s.c REFRESH MANUALLY"] {
        ann.run(&format!("{SET_UP}; {CLONE}; {SCHEDULE}; {change}")).await;
        assert_eq!(ann.code("PURGE TABLE s.t").await, "WI004", "{change}");
        assert_eq!(ann.run("TABLE s.c").await, "-1");
    }
    ann.run(&format!("{SCHEDULE}; REFRESH CAPTURE s.c; DELETE FROM s.t WHERE a = 1; PURGE TABLE s.t")).await;
    assert_eq!(ann.run("TABLE s.c").await, "-2");
}

#[tokio::test]
async fn a_clone_is_protected_and_made_again_without_a_change_to_its_figures_or_holders() {
    let node = Node::start().await;
    let mut admin = client(&node);
    admin.run(&format!("{SET_UP}; {ALLOW}; GRANT SELECT ON s.t TO ann; GRANT CREATE ON SCHEMA s TO ann")).await;
    admin.run(&format!("ALTER CAPTURE s.c OWNER TO ann; {SCHEDULE}")).await;
    let protected = state(&mut admin).await.replacen("|f|", "|t|", 1);
    admin.run(&format!("SET ROLE ann; CREATE OR REPLACE CAPTURE s.c CLONE s.c; {SCHEDULE}; RESET ROLE; {ALLOW}")).await;
    assert_eq!(admin.code("PURGE TABLE s.t").await, "WI004");
    assert_eq!(state(&mut admin).await, protected);
}

#[tokio::test]
async fn a_grant_on_its_table_leaves_a_refresh_incremental() {
    let node = Node::start().await;
    let mut ann = client(&node);
    ann.run("CREATE TABLE t AS SELECT a FROM generate_series(1, 1000) a; CREATE CAPTURE c AS SELECT sum(a) FROM t")
        .await;
    for change in ["GRANT SELECT ON t TO bob", "COMMENT ON TABLE t IS 'sales'", "ALTER TABLE t OWNER TO grace"] {
        ann.run(&format!("{change}; INSERT INTO t VALUES (1); REFRESH CAPTURE c")).await;
        assert_eq!(ann.run("SELECT refreshed FROM whatif.captures").await, "incrementally", "{change}");
    }
}

#[tokio::test]
async fn a_view_that_was_dropped_cannot_be_renamed() {
    let node = Node::start().await;
    let (mut ann, mut bob) = (client(&node), client(&node));
    ann.run("CREATE SCHEMA s").await;
    for moved in ["RENAME TO w", "SET SCHEMA s"] {
        ann.run(&format!("CREATE VIEW v AS SELECT 1; BEGIN; ALTER VIEW v {moved}")).await;
        bob.run("DROP VIEW v").await;
        assert_eq!(ann.code("COMMIT").await, "40001", "{moved}");
    }
}

#[tokio::test]
async fn loads_that_overlap_a_rebuild_take_each_file_once() {
    let node = Node::start().await;
    let (mut ann, mut bob) = (client(&node), client(&node));
    for day in ["monday", "tuesday"] {
        std::fs::write(node.import(&format!("{day}.csv")), day).unwrap();
    }
    let copy =
        |path: &str, options: &str| format!("COPY t FROM '{}' (FORMAT csv{options})", node.import(path).display());
    let (monday, all, new) = (copy("monday.csv", ""), copy("", ""), copy("", ", NEW_FILES"));
    let [truncated, deleted] = ["TRUNCATE t", "DELETE FROM t"].map(|emptied| format!("{emptied}; {all}"));
    let (truncate, renewed) = ("TRUNCATE t".to_owned(), format!("TRUNCATE t; {new}"));
    for (block, between) in [
        (&truncated, &new),
        (&new, &truncated),
        (&deleted, &new),
        (&new, &deleted),
        (&new, &truncate),
        (&truncate, &new),
        (&monday, &renewed),
        (&renewed, &monday),
    ] {
        ann.run(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t (day text); {monday}; BEGIN; {block}")).await;
        bob.run(&format!("BEGIN; {between}; COMMIT")).await;
        assert_eq!(ann.code("COMMIT").await, "40001", "{between} during {block}");
    }
    // A plain load is an append. It comes after the TRUNCATE, so its file is remembered.
    for (block, between) in [(&monday, &truncate), (&truncate, &monday), (&all, &truncate), (&truncate, &all)] {
        ann.run(&format!("DROP TABLE t; CREATE TABLE t (day text); {monday}")).await;
        ann.run(&format!("BEGIN; {block}")).await;
        bob.run(&format!("BEGIN; {between}; COMMIT")).await;
        let days = ann.run(&format!("COMMIT; {new}; SELECT string_agg(day, ' ' ORDER BY day) FROM t")).await;
        assert_eq!(days, "monday tuesday", "{between} during {block}");
    }
    // This DELETE finds no row, so the rebuild is a mere append.
    ann.run(&format!("TRUNCATE t; BEGIN; {deleted}")).await;
    bob.run(&new).await;
    assert_eq!(ann.code("COMMIT").await, "40001");
    // Neither takes it for new, though an earlier load did.
    std::fs::write(node.import("tuesday.csv"), "again").unwrap();
    ann.run(&format!("BEGIN; {}", copy("tuesday.csv", ""))).await;
    bob.run(&copy("tuesday.csv", "")).await;
    ann.run("COMMIT").await;
    // Rows that come from no file still commute with it.
    ann.run("BEGIN; TRUNCATE t").await;
    bob.run("INSERT INTO t VALUES ('sunday')").await;
    assert_eq!(ann.run(&format!("COMMIT; {new}; SELECT count(*) FROM t")).await, "3");
}

/// Is asked in each attempt to commit, and has a row inserted unless that is made to wait.
struct Inserter(Arc<Node>);

impl Authority for Inserter {
    fn find<'a>(&'a self, name: &'a str) -> BoxFuture<'a, exact::Result<Option<User>>> {
        let mut rival = client(&self.0);
        let insert = tokio::spawn(async move { rival.run("INSERT INTO s.t VALUES (0)").await });
        timeout(Duration::from_millis(200), insert).then(|_| Roles.find(name)).boxed()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refresh_that_keeps_losing_to_inserts_takes_its_turn() {
    let node = Arc::new(Node::start().await);
    let mut ann = client(&node);
    ann.run(SET_UP).await;
    ann.session.set_authority(Arc::new(Inserter(node.clone())));
    ann.run("REFRESH CAPTURE s.c").await;
    assert_eq!(client(&node).run("SELECT count(*) < 100 FROM s.t").await, "t");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_capture_of_a_refresh_is_listed_from_its_start() {
    let node = Node::start().await;
    let (mut ann, cluster) = (client(&node), node.engine.cluster().clone());
    ann.run(SET_UP).await;
    let (sender, heard) = mpsc::channel();
    let notices: session::Notices = Arc::new(move |_| {
        let pending = tokio::task::block_in_place(|| Handle::current().block_on(cluster.pending()));
        sender.send(pending.unwrap().names).unwrap();
    });
    let refresh = &language::parse("REFRESH CAPTURE s.c, s.source").unwrap()[0];
    ann.session.execute(refresh, &[], &notices).await.unwrap();
    assert!(heard.recv().unwrap().contains("s.source"));
    assert_eq!(ann.run("SELECT DISTINCT state FROM whatif.captures").await, "committed");
}

#[tokio::test]
async fn a_table_with_as_many_captures_as_it_takes_can_be_revoked_and_dropped() {
    let node = Node::start().await;
    let (mut admin, mut eve) = (client(&node), node.client_as("eve", Role::Analyst));
    let (schema, long) = ("s".repeat(63), "c".repeat(58));
    admin.run(&format!("CREATE SCHEMA {schema} AUTHORIZATION eve; CREATE TABLE t (a integer)")).await;
    admin.run("GRANT SELECT ON t TO bob; CREATE CAPTURE c AS SELECT count(*) FROM t").await;
    let mut made = 0;
    for client in [&mut eve, &mut admin] {
        let before = made;
        while outcome(client, &format!("CREATE CAPTURE {schema}.{long}{made} CLONE c")).await == "done" {
            made += 1;
            assert!(made < 1000, "nothing bounds them");
        }
        assert!(made > before + 50, "{before}, then {made}");
    }
    assert_eq!(admin.code(&format!("CREATE CAPTURE {schema}.{long}more CLONE c")).await, "53400");
    admin.run("REFRESH CAPTURE c; REVOKE SELECT ON t FROM bob; DROP TABLE t").await;
    // Nor can one refresh bring more to a table that has its name, though each alone would fit.
    admin.run("CREATE TABLE t (a integer); GRANT SELECT ON t TO eve; REFRESH CAPTURE c").await;
    for number in 10..made {
        admin.run(&format!("CREATE CAPTURE {schema}.{}{number} CLONE c", "d".repeat(58))).await;
    }
    let older = Vec::from_iter((0..20).map(|number| format!("{schema}.{long}{number}")));
    assert_eq!(admin.code(&format!("REFRESH CAPTURE {}", older.join(", "))).await, "53400");
    admin.run(&format!("REFRESH CAPTURE {}", older[0])).await;
}

#[tokio::test]
async fn a_serializable_writer_has_read_the_grants_and_comments_of_what_it_has_read() {
    let node = Node::start().await;
    let (mut ann, mut bob) = (client(&node), client(&node));
    ann.run(&format!("{SET_UP}; CREATE TABLE log (n integer)")).await;
    for change in ["GRANT SELECT ON s.t TO bob", "COMMENT ON TABLE s.t IS 'sales'", "ALTER TABLE s.t OWNER TO grace"] {
        for read in ["TABLE s.t", "CREATE TABLE IF NOT EXISTS s.t (a integer)"] {
            ann.run(&format!("BEGIN ISOLATION LEVEL SERIALIZABLE; {read}; INSERT INTO log VALUES (1)")).await;
            bob.run(&format!("BEGIN; {change}; COMMIT")).await;
            assert_eq!(ann.code("COMMIT").await, "40001", "{change} after {read}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_is_dropped_during_a_statement_is_not_for_the_owner_of_its_capture() {
    let node = Arc::new(Node::start().await);
    client(&node).run(&format!("{SET_UP}; ALTER CAPTURE s.c OWNER TO ann")).await;
    let mut ann = Client { session: node.engine.session(User::new("ann", Role::Analyst)) };
    ann.run("CREATE TEMP TABLE own (a integer)").await;
    let other = node.clone();
    let notices: session::Notices = Arc::new(move |_| {
        let dropping = async { client(&other).run("DROP TABLE IF EXISTS s.t").await };
        tokio::task::block_in_place(|| Handle::current().block_on(dropping));
    });
    // The question's notice comes after the snapshot, and before the pin is read.
    let sql = "SELECT * FROM (WHAT IF (DELETE FROM own) SELECT 1) q, sources('s.c', 's.t', 'true')";
    let error = ann.session.execute(&language::parse(sql).unwrap()[0], &[], &notices).await.err().unwrap();
    assert!(error.code.as_str() == "42501" && error.hint.is_some_and(|hint| hint.contains("dropped")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_that_starts_again_has_its_rights_checked_again() {
    let node = Node::start().await;
    client(&node)
        .run(&format!("{SET_UP}; {SCHEDULE}; GRANT SELECT ON s.t TO PUBLIC; ALTER CAPTURE s.c OWNER TO team"))
        .await;
    // She was in the team when her statement began, and `Roles` has her in none.
    let member = User { groups: vec![RoleRef::first("team")], ..User::new("ann", Role::Analyst) };
    let mut ann = Client { session: node.engine.session(member) };
    ann.session.set_authority(Arc::new(Roles));
    let (outcomes, attempts) = overlapped(&node, ann, ALLOW, "REFRESH CAPTURE s.c").await;
    assert_eq!((outcomes.join(" "), attempts), ("42501 done".to_owned(), 2));
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_that_was_begun_before_a_restore_is_merged_with_what_that_brings() {
    let archive = tempfile::tempdir().unwrap();
    let node = Node::start_with(|options| options.backup_folders.push(archive.path().into())).await;
    let (mut ann, mut bob, archive) = (client(&node), client(&node), archive.path().display());
    let restore = format!("DROP SCHEMA s CASCADE; COMMIT; RESTORE FROM '{archive}'; INSERT INTO s.t VALUES (4)");
    ann.run(&format!("{SET_UP}; COMMIT; BACKUP TO '{archive}'")).await;
    for write in ["UPDATE s.t SET a = a + 1", "INSERT INTO s.t VALUES (8)"] {
        bob.run("DELETE FROM s.t WHERE a = 2; BEGIN; TABLE s.t").await;
        ann.script(&restore).await.unwrap();
        bob.run(write).await;
        assert_eq!(bob.code("COMMIT").await, "40001", "{write}");
    }
    ann.run("INSERT INTO s.t VALUES (8)").await;
    assert_eq!(overlapped(&node, client(&node), "REFRESH CAPTURE s.c", &restore).await.0, ["done"; 2]);
    assert_eq!(ann.run("TABLE s.c").await, "7");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_beside_a_load_that_finds_no_new_file_conflicts_with_a_truncate() {
    let node = Node::start().await;
    let (mut ann, mut bob) = (client(&node), client(&node));
    std::fs::write(node.import("monday.csv"), "monday").unwrap();
    let new = format!("COPY t FROM '{}' (FORMAT csv, NEW_FILES)", node.import("").display());
    let insert = "INSERT INTO t VALUES ('sunday')";
    for both in [format!("{new}; {insert}"), format!("{insert}; {new}")] {
        for (block, between, end) in
            [(&*both, "TRUNCATE t", "40001"), ("TRUNCATE t", &both, "40001"), (&both, &both, "done")]
        {
            ann.run(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t (day text); {new}; BEGIN; {block}")).await;
            bob.run(&format!("BEGIN; {between}; COMMIT")).await;
            assert_eq!(outcome(&mut ann, "COMMIT").await, end, "{between} during {block}");
        }
    }
}
