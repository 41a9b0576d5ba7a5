"""WHY NOT gives 53400 where more than 16 operators can affect the row, though an explanation exists.

Promise: WHY NOT names the operators that keep a row out. docs/sql.md admits the limit.
What happens: each filter drops one sale, and the total that is asked about needs half of them back.
Cause: sets of operators are tried by size, and the search stops after some seconds' work.
"""
import lab


def verdict_among(filters):
    kept = " AND ".join(f"id <> {n}" for n in range(1, filters + 1))
    lab.must(db, f"CREATE OR REPLACE CAPTURE sold AS SELECT sum(amount) AS total FROM sales WHERE {kept} ALLOW (WHY NOT)")
    return lab.run(db, f"SELECT DISTINCT verdict FROM why_not('sold', 'total = {40 - filters // 2}')")


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE sales AS SELECT n AS id, 1 AS amount FROM generate_series(1, 40) n")
    assert not lab.failed(explained := verdict_among(4)) and explained not in ([("present",)], [("no_source",)]), explained
    got = verdict_among(30)
lab.verdict(got != explained, f"among 30 filters it gives {got}")
