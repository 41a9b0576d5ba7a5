"""Of two overlapping `PURGE`s of different tables that one capture reads, one gets `WI004`, on a healthy node.

Promises: 38 ("A lone statement is retried after a conflict"), 77 and 78.
What happens: `PURGE TABLE calls` and `PURGE TABLE customers` are sent at once. One says 'capture "c" may still hold deleted rows: "customers" was purged
while it was captured (40001)', and tells the user to mend or drop what is `unpurged`. Nothing is. The same two, one after the other, succeed.
Cause: `refresh` in session/src/purge/mod.rs gives up at its first conflict, unless the rival has already committed its refresh. It is never tried again.
"""

from concurrent.futures import ThreadPoolExecutor
import lab

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster, ThreadPoolExecutor() as pool:
    sessions, purges = [cluster.connect(), cluster.connect()], ["PURGE TABLE calls", "PURGE TABLE customers"]
    db = sessions[0]
    for table in "calls", "customers":
        lab.must(
            db,
            f"CREATE TABLE {table} (id integer, v bigint) DISTRIBUTED BY (id); INSERT INTO {table} SELECT i, i FROM generate_series(1, 30000) i",
        )
    lab.must(
        db, "CREATE CAPTURE c AS SELECT sum(calls.v * customers.v) FROM calls JOIN customers USING (id) ALLOW (ALL)"
    )
    assert [lab.run(db, text) for text in purges] == ["PURGE TABLE"] * 2, "the control fails"
    outcomes = []
    for customer in range(1, 9):
        lab.must(db, f"DELETE FROM calls WHERE id = {customer}; DELETE FROM customers WHERE id = {customer}")
        outcomes += pool.map(lab.run, sessions, purges)
        print(outcomes[-2:], "unpurged:", lab.must(db, "SELECT name FROM whatif.captures WHERE unpurged"))
    assert all(o == "PURGE TABLE" or "WI004" in o for o in outcomes)
lab.verdict(
    any(map(lab.failed, outcomes)), f"{sum(map(lab.failed, outcomes))} of {len(outcomes)} purges fail for a conflict"
)
