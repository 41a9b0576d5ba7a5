"""A capture's statement still fails on today's table if a question comes after it.

Promise: docs/sql.md: a question in a statement is like any subquery there.
What happens: with a plain subquery all are answered. With a question they get 42702 after a column is widened, 42703
after one is dropped, and 42P01 after the table is. The first case is mended.
Cause: capture/src/ask/question.rs, statements_for_tables does not count a capture that only a question reads. And in
Database::apply a statement that is_as_captured is still bound by today's columns (check_places).
"""
import lab

LATER = "UPDATE plans SET fee = (SELECT * FROM ({} SELECT max(fee) FROM plans) q)) TABLE fees"
CASES = [
    ("UPDATE costs SET cost = 0", "WHAT IF (UPDATE costs SET cost = 70 / cost) SELECT * FROM ({} TABLE budget) q"),
    ("ALTER TABLE plans DROP COLUMN old", f"WHAT IF (UPDATE plans SET fee = old; {LATER}"),
    ("ALTER TABLE plans ALTER fee TYPE bigint", f"WHAT IF (UPDATE plans SET fee = fee * 2; {LATER}"),
    ("DROP TABLE costs", "WHAT IF (DELETE FROM costs; " + LATER.replace("SELECT max(fee) FROM plans", "TABLE budget")),
]

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE plans AS SELECT 10 AS fee, 3 AS old; CREATE TABLE costs AS SELECT 7 AS cost")
    lab.must(db, "CREATE CAPTURE fees AS SELECT sum(fee) AS total FROM plans ALLOW (ALL)")
    lab.must(db, "CREATE CAPTURE budget AS SELECT sum(cost) FROM costs ALLOW (ALL)")
    count = 0
    for change, ask in CASES:
        lab.must(db, change)
        right, got = lab.must(db, ask.format("")), lab.run(db, ask.format("WHAT IF ()"))
        print(f"{change}\n  we give {got}\n  the control {right}")
        count += got != right
    lab.verdict(count, f"{count} of {len(CASES)} differ from a plain subquery")
