//! An error other than `40003` means that nothing was written, wherever a write's reply fails.

use std::collections::BTreeSet;
use std::net::TcpStream;

use bench::Service;
use rand::prelude::*;
use serde_json::json;

use crate::WHATIF;
use crate::http::Http;
use crate::raw::{self, Raw};

const WRITES: [&str; 4] = [
    "INSERT INTO ledger (id, n) VALUES (2, 5)",
    "INSERT INTO ledger (id, n) VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET n = 5",
    "UPDATE ledger SET n = n - 10",
    "DELETE FROM ledger",
];
/// More than the sockets take, and over a third of what an answer over HTTP may have.
const LONG: &str = "repeat(repeat('x', 1000), 12000 + id)";
const FRESH_LEDGER: &str = "DROP TABLE IF EXISTS ledger; CREATE TABLE ledger (id integer PRIMARY KEY, n integer); \
    INSERT INTO ledger VALUES (1, 100)";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Simple,
    Prepared,
    /// With another statement before its `Sync`.
    Pipelined,
    Http,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    ValueFails,
    ColumnIsAdded,
    TooManyFormats,
    BadClose,
    OverHttpsLimit,
    CopyOverHttp,
    /// While a long reply waits for its client.
    Signal(&'static str),
}

struct Bank {
    service: Service,
    http: Http,
}

impl Bank {
    fn start() -> Bank {
        let mut service = Service::start(WHATIF, 1).unwrap();
        let archives = service.folder().to_str().unwrap().to_owned();
        let http = Http::enable(&mut service, "127.0.0.1", &["--backup-folder", &archives]);
        Bank { service, http }
    }

    fn fail_at(&mut self, failpoint: &str) {
        self.service.restart_with(0, &[("FAILPOINTS", &format!("{failpoint}=return"))]).unwrap();
        self.service.wait_until_listening(0).unwrap();
    }

    fn connect(&self) -> Raw<TcpStream> {
        Raw::connect(&self.service.addresses()[0])
    }

    fn rows(&self, sql: &str) -> Vec<String> {
        self.connect().exchange(&[raw::query(sql)], b'Z').into_iter().filter(|it| it.starts_with('D')).collect()
    }

    fn ledger(&self) -> Vec<String> {
        self.rows("SELECT id, n FROM ledger ORDER BY id")
    }

    /// Gives the first error's code, and whether the ledger has changed.
    fn write(&self, write: &str, way: Way, fault: Fault) -> (Option<String>, bool) {
        self.rows(FRESH_LEDGER);
        let before = self.ledger();
        assert_eq!(before.len(), 1);
        let sql = match fault {
            Fault::ValueFails => format!("{write} RETURNING 1 / (id - id)"),
            Fault::OverHttpsLimit => format!("{write} RETURNING {LONG}, {LONG}, {LONG}"),
            Fault::Signal(_) => format!("{write} RETURNING {LONG}"),
            Fault::CopyOverHttp => format!("COPY ({write} RETURNING id) TO STDOUT"),
            _ => format!("{write} RETURNING *"),
        };
        (self.send(&sql, way, fault, || self.ledger() != before), self.ledger() != before)
    }

    fn send(&self, sql: &str, way: Way, fault: Fault, has_committed: impl Fn() -> bool) -> Option<String> {
        if way == Way::Http {
            return self.http.sql(json!({ "sql": sql })).1["error"]["code"].as_str().map(str::to_owned);
        }
        let (mut client, mut messages) = (self.connect(), vec![raw::query(sql)]);
        if way != Way::Simple {
            client.exchange(&[raw::parse("write", sql, &[]), raw::describe('S', "write"), raw::sync()], b'Z');
            let formats: &[u8] = if fault == Fault::TooManyFormats { &[0, 4, 0, 0, 0, 0, 0, 0, 0, 0] } else { &[0, 0] };
            messages = vec![raw::message(b'B', &[b"\0write\0\0\0\0\0", formats].concat()), raw::execute("", 0)];
            messages.extend((fault == Fault::BadClose).then(|| raw::close('X', "write")));
            if way == Way::Pipelined {
                messages.extend([raw::parse("", "SELECT 1", &[]), raw::bind("", "", false, &[]), raw::execute("", 0)]);
            }
            messages.push(raw::sync());
        }
        if fault == Fault::ColumnIsAdded {
            self.rows("ALTER TABLE ledger ADD note text");
        }
        client.send(&messages);
        if let Fault::Signal(function) = fault {
            let deadline = std::time::Instant::now() + raw::TIMEOUT;
            while !has_committed() {
                assert!(std::time::Instant::now() < deadline, "the write waits for its client");
                std::thread::sleep(std::time::Duration::from_millis(20));
            }
            self.rows(&format!("SELECT {function}({})", i32::from_be_bytes(client.key[..4].try_into().unwrap())));
        }
        // A connection that ends without a word has told nothing.
        loop {
            match client.read() {
                Ok((b'E', body)) => {
                    let code = body.split(|&byte| byte == 0).find(|field| field[0] == b'C').unwrap();
                    return Some(String::from_utf8_lossy(&code[1..]).into());
                }
                Ok((b'Z', _)) => return None,
                Ok(_) => {}
                Err(_) => return Some("closed".into()),
            }
        }
    }
}

fn seeded() -> StdRng {
    StdRng::seed_from_u64(std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap()))
}

#[test]
fn a_write_whose_reply_fails_is_undone_or_called_committed() {
    use Way::*;
    let (bank, mut random) = (Bank::start(), seeded());
    let faults: [(Fault, &[Way], &[&str]); 9] = [
        (Fault::None, &[Simple, Prepared, Pipelined, Http], &[]),
        (Fault::ValueFails, &[Simple, Prepared, Pipelined, Http], &["22012"]),
        (Fault::ColumnIsAdded, &[Prepared, Pipelined], &["0A000"]),
        (Fault::TooManyFormats, &[Prepared, Pipelined], &["08P01"]),
        (Fault::BadClose, &[Prepared, Pipelined], &["08P01"]),
        (Fault::OverHttpsLimit, &[Http], &["53400"]),
        (Fault::CopyOverHttp, &[Http], &["0A000"]),
        (Fault::Signal("pg_cancel_backend"), &[Simple, Prepared], &["40003"]),
        (Fault::Signal("pg_terminate_backend"), &[Simple, Prepared], &["40003", "closed"]),
    ];
    let mut cases = Vec::from_iter(
        faults.iter().flat_map(|(fault, ways, codes)| ways.iter().map(move |way| (*fault, *way, *codes))),
    );
    cases.shuffle(&mut random);
    for (fault, way, codes) in cases {
        let write = WRITES.choose(&mut random).unwrap();
        let (code, has_changed) = bank.write(write, way, fault);
        let case = format!("{write}, {way:?}, {fault:?}: {code:?}");
        assert_eq!(has_changed, matches!(code.as_deref(), None | Some("40003" | "closed")), "{case}");
        assert!(code.map_or(codes.is_empty(), |code| codes.contains(&&*code)), "{case}");
    }
}

#[test]
fn a_failure_after_the_commit_is_40003() {
    use Way::*;
    let (mut bank, mut random) = (Bank::start(), seeded());
    for (failpoint, ways) in [("commit::in_doubt", &[Simple, Prepared, Pipelined, Http][..]), ("http::send", &[Http])] {
        bank.fail_at(failpoint);
        for way in ways {
            let write = WRITES.choose(&mut random).unwrap();
            assert_eq!(
                bank.write(write, *way, Fault::None),
                (Some("40003".into()), true),
                "{write}, {way:?}, {failpoint}"
            );
        }
    }
}

#[test]
fn a_backup_that_is_called_failed_is_not_in_its_archive() {
    use Way::*;
    let mut bank = Bank::start();
    let archive = bank.service.folder().join("archive").display().to_string();
    let (backup, listing) = (format!("BACKUP TO '{archive}'"), format!("SHOW BACKUPS IN '{archive}'"));
    assert_eq!(bank.send(&backup, Prepared, Fault::None, || false), None);
    assert_eq!(bank.send(&backup, Prepared, Fault::TooManyFormats, || false).as_deref(), Some("08P01"));
    assert_eq!(bank.rows(&listing).len(), 1);

    bank.fail_at("reply::after_commit");
    let codes =
        BTreeSet::from([Simple, Prepared, Pipelined, Http].map(|way| bank.send(&backup, way, Fault::None, || false)));
    assert_eq!((codes, bank.rows(&listing).len()), ([Some("40003".into())].into(), 5));
}

#[test]
fn a_parameter_has_one_type_in_a_write_and_in_its_returning() {
    let bank = Bank::start();
    bank.rows(FRESH_LEDGER);
    let sql = "INSERT INTO ledger VALUES ($1, 0) ON CONFLICT (id) DO UPDATE SET n = 1 RETURNING $1";
    let run = [raw::parse("write", sql, &[]), raw::bind("", "write", true, &[Some(&7_i32.to_be_bytes())])];
    let replies = bank.connect().exchange(&[&run[..], &[raw::execute("", 0), raw::sync()]].concat(), b'Z');
    assert_eq!(replies[2..4], [r"D \x00\x01\x00\x00\x00\x04\x00\x00\x00\x07", r"C INSERT 0 1\x00"]);
}

#[test]
fn a_write_gives_as_many_rows_as_were_asked_for() {
    let bank = Bank::start();
    bank.rows(FRESH_LEDGER);
    let sql = "INSERT INTO ledger VALUES (2), (3) RETURNING id";
    let run = [raw::parse("", sql, &[]), raw::bind("", "", false, &[]), raw::execute("", 1), raw::sync()];
    assert_eq!(bank.connect().exchange(&run, b'Z')[2..], [r"D \x00\x01\x00\x00\x00\x012", "s ", "Z I"]);
    assert_eq!(bank.ledger().len(), 3);
}

#[test]
fn a_parameter_gets_its_type_from_the_clause_that_is_written_first() {
    let bank = Bank::start();
    let merge = "MERGE INTO ledger USING (VALUES (1), (2)) s (m) ON id = m
        WHEN NOT MATCHED THEN INSERT (id, n) VALUES (m, $1) WHEN MATCHED THEN UPDATE SET note = $1";
    let upsert = "INSERT INTO ledger VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET note = $1";
    for (sql, name) in [merge, upsert].into_iter().flat_map(|sql| [(sql, ""), (sql, "described")]) {
        bank.rows(&format!("{FRESH_LEDGER}; ALTER TABLE ledger ADD note text"));
        let run =
            [raw::parse(name, sql, &[]), raw::bind("", name, false, &[Some(b"007")]), raw::execute("", 0), raw::sync()];
        bank.connect().exchange(&run, b'Z');
        assert_eq!(bank.rows("SELECT note FROM ledger WHERE id = 1"), bank.rows("SELECT '7'"), "{sql}, {name}");
    }
}
