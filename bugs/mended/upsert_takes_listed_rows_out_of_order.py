"""Of two listed rows with one key, ON CONFLICT DO NOTHING stores the later, if the earlier has a subquery.

Promise: "PostgreSQL defines every answer" (docs/sql.md). It goes through VALUES in order, and keeps the first.
Cause: the rows of a VALUES with a subquery come from a plan that has no order, and session/src/upsert.rs walks them in
whatever order `few_rows` gives them. A plain INSERT … RETURNING lists them out of order too.
"""
from lab import Cluster, must, verdict

TABLES = """CREATE TABLE list (price integer) DISTRIBUTED BY (price); INSERT INTO list SELECT generate_series(1, 30);
CREATE TABLE prices (plan integer PRIMARY KEY, price integer)"""
UPSERT = "INSERT INTO prices VALUES ({0}, {1}), ({0}, 0) ON CONFLICT DO NOTHING"

with Cluster(n=3, flags=["--memory-mib", "512"]) as cluster, cluster.connect() as db:
    must(db, TABLES)
    must(db, UPSERT.format(0, 30))
    assert must(db, "TABLE prices") == [(0, 30)], "the control"
    for plan in range(1, 11): must(db, UPSERT.format(plan, "(SELECT max(price) FROM list)"))
    print(stored := must(db, "SELECT price, count(*) FROM prices GROUP BY 1"))
verdict(stored != [(30, 11)], "the later row is stored")
