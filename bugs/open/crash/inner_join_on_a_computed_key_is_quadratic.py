"""An inner join on a region and the day before pairs all rows of a region, so its time grows with their square.

Promise: 55, "No statement on a healthy node goes 60 s without a reply", which larger tables should break.
What happens: `ON a.region = b.region AND a.day + 1 = b.day`, on 100,000 rows a side, passes a timeout of 5 s. The same
LEFT JOIN takes under a second, and PostgreSQL 0.1 s. So it is with `+ interval '1 month'`, `id + 1` and casts of text.
Cause: crates/algebra/src/optimize/order.rs, at `needs_key`, takes a key that can fail "only for want of another",
however few values the other has. The plan joins on the region alone, and filters the pairs.
"""
import lab

ROWS = "SELECT g AS id, g % 3 AS region, DATE '2000-01-01' + g / 3 AS day FROM generate_series(1, 100000) g"
QUERY = "SELECT count(b.id) FROM a {} JOIN b ON a.region = b.region AND a.day + 1 = b.day"

with lab.Cluster(flags=["--memory-mib", "1536"]) as cluster:
    db = cluster.connect()
    for table in "ab":
        lab.must(db, f"CREATE TABLE {table} AS {ROWS}")
    lab.must(db, "SET statement_timeout = '5s'")
    assert lab.must(db, QUERY.format("LEFT")) == [(99997,)], "the control, a left join, fails"
    print(answer := lab.run(db, QUERY.format("INNER")))
    lab.verdict(answer != [(99997,)], "an inner join leaves out its selective key")
