"""A REVOKE stops neither an open cursor nor an uncommitted write, if the table is dropped afterwards, as a nightly reload does.

Promise: docs/access.md: a revocation holds for an open cursor "after half a second, from its next batch of rows", and for a write "at the
commit, which gets 42501 and changes nothing".
What happens: ann has a cursor on a table, and an uncommitted copy of it. Her SELECT is revoked, and a second later the table is reloaded by
DROP and CREATE. She then fetches all rows, and commits her copy. Without the reload both get 42501.
Cause: rights are judged only when she next asks, and check_now (crates/statement/src/clearance.rs) falls back on the grants that the
statement saw if the entry is gone (IfDropped::Stay).
"""
import time
import lab

def outcomes(reload):
    lab.must(admin, "DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT a FROM generate_series(1, 300000) a; GRANT SELECT ON t TO ann")
    reader, writer = (cluster.connect(user="ann", password="x") for _ in range(2))
    lab.must(reader, "BEGIN; DECLARE k CURSOR FOR TABLE t; FETCH 1 FROM k"), lab.must(writer, "BEGIN; CREATE TABLE ann.mine AS TABLE t")
    lab.must(admin, "REVOKE SELECT ON t FROM ann"), time.sleep(1)
    if reload: lab.must(admin, "DROP TABLE t; CREATE TABLE t (a integer)")
    rows = lab.run(reader, "FETCH ALL FROM k")
    return [rows if lab.failed(rows) else f"{len(rows)} rows", lab.run(writer, "COMMIT")]

with lab.Cluster(flags=["--memory-mib", "512"]) as cluster:
    admin = cluster.connect()
    lab.must(admin, "CREATE USER ann PASSWORD 'x'"), lab.must(admin, "CREATE SCHEMA AUTHORIZATION ann")
    assert all(it.startswith("ERROR 42501") for it in outcomes(False)), "the control fails"
    print(got := outcomes(True))
lab.verdict(not all(map(lab.failed, got)), "a revoked user's cursor and commit go through once the table is dropped")
