//! The bounds that are stored with rows tell nothing of other rows.

use std::fs;

use anyhow::Result;
use bench::Service;

use crate::WHATIF;
use crate::governing::eventually;

/// Whether one of a lone node's files has the number, in either order of bytes.
pub fn is_on_disk(service: &Service, number: i64) -> bool {
    let files = fs::read_dir(service.data(0).join("store/segments")).expect("the node has a store").flatten();
    let mut contents = files.filter_map(|file| fs::read(file.path()).ok());
    contents.any(|bytes| bytes.windows(8).any(|it| it == number.to_be_bytes() || it == number.to_le_bytes()))
}

#[test]
fn a_purged_number_is_in_no_other_files_bounds() -> Result<()> {
    const CARD: i64 = 4929173655018264;
    let service = Service::start(WHATIF, 1)?;
    let mut client = service.connect(0)?;
    client.execute(&format!(
        "CREATE TABLE cards (id integer, card bigint);
         INSERT INTO cards SELECT i, CASE i WHEN 7 THEN {CARD} ELSE 4000000000000000 + i END FROM generate_series(1, 300) i"
    ))?;
    client
        .execute("CREATE CAPTURE held AS SELECT id % 2, max(card) FROM cards GROUP BY 1 ALLOW (DELETE FROM cards)")?;
    client.execute("DELETE FROM cards WHERE id = 7")?;
    assert!(is_on_disk(&service, CARD));
    client.execute("PURGE TABLE cards")?;
    eventually("it is erased", || !is_on_disk(&service, CARD));
    Ok(())
}

#[test]
fn a_copy_of_a_view_keeps_nothing_of_what_that_hides() -> Result<()> {
    const HIDDEN: i64 = 7738194026550913;
    let service = Service::start(WHATIF, 1)?;
    let mut client = service.connect(0)?;
    client.execute(&format!(
        "CREATE TABLE staff AS SELECT i AS id, CASE i WHEN 21 THEN {HIDDEN} ELSE i END AS salary FROM generate_series(1, 1000) i;
         CREATE VIEW blanked AS SELECT id, CASE WHEN id <> 21 THEN salary END AS salary FROM staff;
         CREATE TABLE copy AS SELECT * FROM blanked;
         DROP TABLE staff CASCADE"
    ))?;
    client.execute("CREATE CAPTURE paid AS SELECT sum(salary) FROM copy ALLOW (UPDATE copy SET salary)")?;
    eventually("only its own table had it", || !is_on_disk(&service, HIDDEN));
    Ok(())
}

#[test]
fn a_capture_is_described_by_the_rows_that_it_has() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let mut client = service.connect(0)?;
    // A capture borrows the files of so large a table, with their statistics.
    client.execute("CREATE TABLE staff AS SELECT i AS id, i::bigint AS salary FROM generate_series(1, 300000) i")?;
    client.execute("DELETE FROM staff WHERE id IN (1, 300000)")?;
    client.execute("CREATE CAPTURE paid AS SELECT sum(salary) FROM staff ALLOW (DELETE FROM staff)")?;
    let rows = client.execute("DESCRIBE CAPTURE paid")?.rows;
    let ranges = Vec::from_iter(rows.iter().map(|row| [row[8].as_deref(), row[9].as_deref()]));
    assert_eq!(ranges, [[Some("2"), Some("299999")]; 2]);
    Ok(())
}
