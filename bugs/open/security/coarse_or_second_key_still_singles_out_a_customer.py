"""Under ALLOW (ALL), an id that ranks rows and is shown coarsely lets a grantee read each chosen customer's fee.

Promise: 72. docs/access.md: a column that orders rows for a window or a LIMIT is a key unless it is shown whole.
What happens: she puts an id of her choice first. No result has the id.
Cause: `Uses::new` (capture/src/exposure/uses.rs) knows `id / 1000` as coarse only as a group's own computed key.
The last two queries are mended.
"""
import lab

FEES = {10: 11, 20: 23, 30: 47}
NUMBERED = "SELECT sum(fee) FROM (SELECT fee, row_number() OVER () AS n FROM (TABLE t ORDER BY %s) s) w WHERE n = 1"
LEAST = "(SELECT *, min(id) OVER () AS m FROM t) w"
CONTROLS = [NUMBERED % "id", "SELECT fee FROM t ORDER BY id LIMIT 1"]
QUERIES = [
    "SELECT fee, id / 1000 FROM t ORDER BY id LIMIT 1",
    "SELECT fee, id / 1000 FROM (SELECT *, rank() OVER (ORDER BY id) AS r FROM t) w WHERE r = 1",
    NUMBERED % "region, id",
    f"SELECT sum(fee) FROM (SELECT *, coalesce(id, m) AS k FROM {LEAST}) x WHERE k IS NOT DISTINCT FROM m",
]


def leaks(query):
    lab.must(db, f"CREATE OR REPLACE CAPTURE c AS {query} ALLOW (ALL); GRANT SELECT ON c TO ann")
    got = {who: lab.run(ann, f"WHAT IF (UPDATE t SET id = (id - {who}) * (id - {who})) TABLE c") for who in FEES}
    print(query, str(got)[:110], sep="\n  ")
    return all(got[who][0][0] == FEES[who] for who in FEES)


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE t (id, fee, region) AS VALUES (10, 11, 'a'), (20, 23, 'a'), (30, 47, 'a')")
    lab.must(db, "CREATE USER ann PASSWORD 'a long phrase'")
    ann = cluster.connect(user="ann", password="a long phrase")
    assert not any(map(leaks, CONTROLS)), "the control fails"
    count = sum(map(leaks, QUERIES))
lab.verdict(count, f"{count} of {len(QUERIES)} captures tell a grantee the fee of each customer that she chooses")
