//! Cursors, binary `COPY` and runs of `INSERT`s, message by message against PostgreSQL.

use bench::{Connection, Login, Service};

use crate::WHATIF;
use crate::bounds::is_on_disk;
use crate::governing::eventually;
use crate::protocol::{ALL_OF_T, assert_as_postgres, open, run};
use crate::raw::*;

const FIVE_ROWS: &str = "CREATE TABLE t (a integer NOT NULL); INSERT INTO t VALUES (1), (2), (3), (4), (5)";

/// Each line is one message, and `@` stands for all the rows of `t`.
fn assert_script_as_postgres(script: &str) {
    let lines = [FIVE_ROWS].into_iter().chain(script.lines());
    let messages: Vec<_> = lines.map(|line| [query(&line.replace('@', ALL_OF_T))]).collect();
    assert_as_postgres(&messages.iter().map(|message| (&message[..], b'Z')).collect::<Vec<_>>());
}

#[test]
fn a_cursor_goes_forwards_through_the_rows_of_its_moment() {
    assert_script_as_postgres(
        "DECLARE c CURSOR FOR @
         BEGIN; INSERT INTO t VALUES (6); INSERT INTO t VALUES (7); DECLARE c NO SCROLL CURSOR FOR @
         DECLARE b BINARY CURSOR FOR @; DELETE FROM t; FETCH c; FETCH 2 FROM b
         MOVE FORWARD 2 IN c; FETCH NEXT FROM c; FETCH ALL c; FETCH c; MOVE ALL b
         CLOSE c; DECLARE c CURSOR FOR SELECT nspname || '' FROM pg_namespace WHERE oid = 11; FETCH 5 c
         DECLARE c CURSOR FOR @
         FETCH b
         ROLLBACK; FETCH b
         DECLARE c CURSOR FOR @; FETCH c; CLOSE ALL; CLOSE c",
    );
}

#[test]
fn a_cursor_ends_with_its_savepoint_and_a_held_one_outlasts_only_a_commit() {
    assert_script_as_postgres(
        "DECLARE alone CURSOR WITH HOLD FOR @
         BEGIN; DECLARE early CURSOR FOR @; DECLARE held CURSOR WITH HOLD FOR @; SAVEPOINT s
         DECLARE late CURSOR WITH HOLD FOR @; FETCH early; ROLLBACK TO s; FETCH early; FETCH late
         ROLLBACK TO s; COMMIT; DELETE FROM t
         FETCH held; FETCH alone; FETCH early
         BEGIN; DECLARE undone CURSOR WITH HOLD FOR @; FETCH held; ROLLBACK; FETCH held; FETCH undone
         DECLARE failed CURSOR WITH HOLD FOR @; SELECT nothing
         FETCH failed
         DROP TABLE t
         FETCH ALL alone
         DISCARD ALL
         FETCH held",
    );
}

#[test]
fn a_cursor_takes_parameters_and_is_a_portal() {
    let declare = "DECLARE c CURSOR FOR SELECT a + $1 AS a FROM t ORDER BY 1";
    assert_as_postgres(&[
        (&[query(&format!("{FIVE_ROWS}; BEGIN"))], b'Z'),
        (
            &[parse("", declare, &[]), describe('S', ""), bind("", "", false, &[Some(b"10")]), execute("", 0), sync()],
            b'Z',
        ),
        (&[describe('P', "c"), execute("c", 1), sync()], b'Z'),
        (&[parse("f", "FETCH 2 c", &[]), describe('S', "f"), sync()], b'Z'),
        (&[bind("", "f", true, &[]), describe('P', ""), execute("", 0), sync()], b'Z'),
        (&[close('P', "c"), run("FETCH c"), sync()], b'Z'),
    ]);
}

#[test]
fn a_cursor_that_has_failed_does_not_seem_to_have_ended() {
    let service = Service::start(WHATIF, 1).unwrap();
    let user = "CREATE USER ada PASSWORD 'x'; ALTER USER ada SET statement_timeout = '3s'";
    service.connect(0).unwrap().execute(user).unwrap();
    let mut login = Login::default();
    (login.user, login.password) = ("ada".into(), Some("x".into()));
    let mut connection = Connection::open(&service.addresses()[0], &login, TIMEOUT).unwrap();
    connection.execute("BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 5); SAVEPOINT s").unwrap();
    // A user's quota is for all the fetches together.
    std::thread::sleep(std::time::Duration::from_secs(4));
    let mut code = |sql: &str| connection.run(sql).unwrap().unwrap_err().code;
    assert_eq!(code("FETCH c"), "57014");
    assert_eq!(code("ROLLBACK TO s; FETCH c"), "55000");
    assert_eq!(code("ROLLBACK TO s; FETCH BACKWARD c"), "0A000");
    let many: String = (0..100).map(|number| format!("; DECLARE c{number} CURSOR FOR SELECT 1")).collect();
    assert_eq!(code(&format!("ROLLBACK TO s{many}")), "53400");
}

#[test]
fn binary_copy_in_and_out() {
    let copy = |data: &[u8]| {
        let bytes = data.chunks(3).flat_map(|chunk| message(b'd', chunk)).collect();
        [query("COPY t (a, b) FROM STDIN (FORMAT binary)"), bytes, message(b'c', b"")]
    };
    let file = |rows: &[u8]| [b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0", rows, b"\xff\xff"].concat();
    assert_as_postgres(&[
        (&[query("CREATE TABLE t (a integer NOT NULL, b varchar(2), c numeric(4,2) DEFAULT 1.5)")], b'Z'),
        (&[query("COPY t TO STDOUT BINARY")], b'Z'),
        (&copy(&file(b"\0\x02\0\0\0\x04\0\0\0\x07\0\0\0\x02\xc3\xa9\0\x02\0\0\0\x04\0\0\0\x08\xff\xff\xff\xff")), b'Z'),
        (&copy(&file(b"\0\x02\xff\xff\xff\xff\xff\xff\xff\xff")), b'Z'),
        (&copy(&file(b"\0\x02\0\0\0\x04\0\0\0\x07\0\0\0\x03abc")), b'Z'),
        (&copy(&file(b"\0\x02\0\0\0\x04\0\0\0\x07\0\0\0\x01\xc3")), b'Z'),
        (&copy(&file(b"\0\x02\0\0\0\x08\0\0\0\0\0\0\0\x07\0\0\0\0")), b'Z'),
        (&copy(&file(b"\0\x02\0\0\0\x04\0\0\0\x07\0\0\0\x09a")), b'Z'),
        (&copy(&file(b"\0\x01\0\0\0\x04\0\0\0\x07")), b'Z'),
        (&copy(&file(b"\xff\xff")), b'Z'),
        (&copy(b"1,a\n2,b\n3,c\n4,d\n5,e\n6,f\n"), b'Z'),
        (&[query("COPY (SELECT *, DATE '2026-01-05', 0.5::real FROM t ORDER BY a) TO STDOUT (FORMAT binary)")], b'Z'),
    ]);
}

#[test]
fn the_rows_of_a_run_of_inserts_are_seen_and_undone_like_any_others() {
    let three = |first: u32| (first..first + 3).map(|a| format!("INSERT INTO t VALUES ({a}); ")).collect::<String>();
    let steps = [
        "BEGIN; # @",
        "# SAVEPOINT s; # ROLLBACK TO s; # COMMIT; @",
        "BEGIN; # UPDATE t SET a = a + 1; # SAVEPOINT s; # INSERT INTO t VALUES (NULL)",
        "ROLLBACK TO s; # RELEASE s; # COMMIT AND CHAIN; # ROLLBACK; @",
        "# INSERT INTO t SELECT count(*) FROM t; # INSERT INTO t VALUES ((SELECT count(*) FROM t)); #",
        "@; # TRUNCATE t; # ALTER TABLE t RENAME TO u; CREATE TEMPORARY TABLE t (a integer); # INSERT INTO u VALUES (0); #",
        "BEGIN; # SELECT nothing",
        "COMMIT; @; SELECT sum(a) FROM u",
    ];
    let script = steps.join("\n");
    let parts = script
        .split('#')
        .zip(0..)
        .map(|(part, number)| if number == 0 { part.into() } else { three(10 * number) + part });
    assert_script_as_postgres(&parts.collect::<String>());
    let insert = |a: u32| run(&format!("INSERT INTO t VALUES ({a})"));
    assert_as_postgres(&[
        (&[query(FIVE_ROWS)], b'Z'),
        (&[insert(6), insert(7), open("p", ALL_OF_T), insert(8), insert(9), execute("p", 0), insert(10), sync()], b'Z'),
        (&[query(ALL_OF_T)], b'Z'),
    ]);
}

#[test]
fn a_held_cursor_keeps_the_files_that_its_own_transaction_wrote() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut client = service.connect(0).unwrap();
    let [held, witness] = [7738194026550913, 4929173655018264];
    let fill = |table, number| format!("CREATE TABLE {table} AS SELECT {number} AS n FROM generate_series(1, 9)");
    let (t, u) = (fill("t", held), fill("u", witness));
    client
        .execute(&format!(
            "BEGIN; {t}; {u}; DECLARE c CURSOR WITH HOLD FOR TABLE t; COMMIT; TRUNCATE t; COMMIT; TRUNCATE u"
        ))
        .unwrap();
    eventually("what no cursor reads is collected", || !is_on_disk(&service, witness));
    assert!(is_on_disk(&service, held));
    client.execute("CLOSE c").unwrap();
    eventually("the cursor has let go", || !is_on_disk(&service, held));
}

#[test]
fn a_held_cursor_keeps_its_files_whatever_becomes_of_their_table() {
    // `@` is the table, `#` has nine rows of a number that is this case's own, and `?` declares the cursor.
    const CASES: [&str; 7] = [
        "BEGIN; CREATE TABLE @ AS #; ?; TRUNCATE @; COMMIT",
        "BEGIN; CREATE TABLE @ AS #; ?; DROP TABLE @; COMMIT",
        "CREATE TABLE @ (n bigint) | BEGIN; INSERT INTO @ #; ?; UPDATE @ SET n = 0; COMMIT",
        "CREATE TABLE old AS # | BEGIN; ALTER TABLE old RENAME TO @; ?; COMMIT | DROP TABLE @",
        "CREATE TEMP TABLE @ AS # | ? | DROP TABLE @",
        "BEGIN; CREATE TEMP TABLE @ AS #; ?; TRUNCATE @; COMMIT",
        "CREATE TABLE @ AS SELECT 4929173655018264 AS n | BEGIN; TRUNCATE @; INSERT INTO @ #; ?; COMMIT | DROP TABLE @",
    ];
    let service = Service::start(WHATIF, 1).unwrap();
    let mut client = service.connect(0).unwrap();
    let numbers = (0..CASES.len() as i64).map(|case| 7738194026550913 + case * 1111111111111);
    for (case, number) in CASES.iter().zip(numbers.clone()) {
        let script = case.replace('?', "DECLARE @ CURSOR WITH HOLD FOR TABLE @").replace('@', &format!("t{number}"));
        let script = script.replace('#', &format!("SELECT {number} AS n FROM generate_series(1, 9)"));
        script.split(" | ").for_each(|sql| drop(client.execute(sql).unwrap()));
    }
    eventually("what no cursor reads is collected", || !is_on_disk(&service, 4929173655018264));
    for (case, number) in CASES.iter().zip(numbers.clone()) {
        assert!(is_on_disk(&service, number), "{case}");
        assert_eq!(client.execute(&format!("FETCH 8 t{number}")).unwrap().rows.len(), 8);
    }
    client.execute("CLOSE ALL").unwrap();
    eventually("the cursors have let go", || numbers.clone().all(|number| !is_on_disk(&service, number)));
}

#[test]
fn a_held_cursor_keeps_no_file_that_its_transaction_had_replaced_before_it() {
    const KEPT: i64 = 7738194026550913;
    const ERASED: i64 = 4929173655018264;
    let try_with = |failpoints: &str| {
        let mut service = Service::start(WHATIF, 1).unwrap();
        service.restart_with(0, &[("FAILPOINTS", failpoints)]).unwrap();
        let mut client = service.connect(0).unwrap();
        let script = format!(
            "CREATE TABLE t (id integer, n bigint) DISTRIBUTED BY (id)
             INSERT INTO t VALUES (0, {ERASED})
             INSERT INTO t SELECT id, {KEPT} FROM generate_series(1, 200000) id
             BEGIN; DELETE FROM t WHERE id = 0; DECLARE c CURSOR WITH HOLD FOR TABLE t; COMMIT
             PURGE TABLE t
             DROP TABLE t"
        );
        script.lines().for_each(|sql| drop(client.execute(sql).unwrap()));
        eventually("the erased row has left the disk", || !is_on_disk(&service, ERASED));
        assert!(is_on_disk(&service, KEPT));
        assert_eq!(client.execute("FETCH ALL c").unwrap().rows.len(), 200000);
        client.execute("CLOSE c").unwrap();
        eventually("the cursor has let go", || !is_on_disk(&service, KEPT));
    };
    std::thread::scope(|threads| {
        threads.spawn(|| try_with(""));
        try_with("listing::loose_files_max=return(0)");
    });
}

#[test]
fn the_unnamed_portal_has_room_beside_all_the_cursors() {
    let cursors: String = (0..64).map(|number| format!("; DECLARE c{number} CURSOR FOR SELECT 1")).collect();
    assert_as_postgres(&[
        (&[query(&format!("BEGIN{cursors}"))], b'Z'),
        (&[run("FETCH c0"), run("CLOSE c0"), run("DECLARE c0 CURSOR FOR SELECT 1"), run("ROLLBACK"), sync()], b'Z'),
    ]);
}
