"""After a successful PURGE, erased rows stay on the disk for a held cursor that was declared after their DELETE.

Promise: 77 (after DELETE and PURGE no file holds the rows, within seconds of the end of open transactions). A cursor
  keeps the rows of the moment of its declaration (42), but these are not among them.
What happens: BEGIN, DELETE, DECLARE … WITH HOLD, COMMIT, PURGE. No transaction is open, and the erased value is in a
  file until the cursor is closed. With the DECLARE just after the COMMIT, the cursor has the same rows and the value
  goes. Version 0.4 erases it.
Cause: `complete_holds` (crates/tables/src/holds.rs) holds the table's whole manifest from before the transaction if the
  cursor's version has any earlier file, and so also the files that the DELETE replaced.
"""
import time
from contextlib import suppress
from pathlib import Path

import lab
from lab import must

CONTROL, ERASED = 7738194026550913, 4929173655018264


def erase(number, is_in_the_block):
    db, table = cluster.connect(), f"t{number}"
    must(db, f"CREATE TABLE {table} AS SELECT {number} AS n")
    must(db, f"INSERT INTO {table} SELECT generate_series(1, 100000)")
    assert is_on_disk(number)
    steps = [f"DECLARE export CURSOR WITH HOLD FOR TABLE {table}", "COMMIT"]
    for step in "BEGIN", f"DELETE FROM {table} WHERE n > 1e9", *(steps if is_in_the_block else reversed(steps)):
        must(db, step)
    must(db, f"PURGE TABLE {table}")
    return db


def is_on_disk(number):
    for path in Path(cluster.data(0), "store/segments").iterdir():
        with suppress(OSError):
            if number.to_bytes(8, "little") in path.read_bytes():
                return True
    return False


with lab.Cluster() as cluster:
    sessions = erase(CONTROL, False), erase(ERASED, True)
    time.sleep(30)
    assert not is_on_disk(CONTROL), "the control"
    lab.verdict(is_on_disk(ERASED), "a held cursor keeps purged rows that it cannot read")
