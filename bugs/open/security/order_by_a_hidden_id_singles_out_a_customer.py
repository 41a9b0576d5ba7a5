"""Under ALLOW (ALL), a grantee may still set an id that orders rows unseen, and so reads each chosen customer's fee.

Promise: 72. docs/access.md: a column that "orders rows for a window or a LIMIT" is a key, unless it is shown whole.
What happens: she puts an id of her choice first. No result has the id, nor a sum of ids.
Cause: `search` (capture/src/exposure/hidden_keys.rs) passes over the order of a min. The first query is mended.
"""
import lab

FEES, OVERDUE = {10: 11, 20: 23, 30: 47}, {10: False, 20: True, 30: False}
RANKED = "(SELECT *, row_number() OVER (ORDER BY id) AS n FROM t) w"
CONTROLS = [f"SELECT sum(fee) FROM {RANKED} WHERE n = 1", f"SELECT sum(fee) FILTER (WHERE n = 1) FROM {RANKED}"]
QUERIES = [
    ("SELECT overdue, sum(fee) FROM t GROUP BY 1 ORDER BY min(id)", OVERDUE),
    ("SELECT split_part(min(lpad(id::text, 9, '0') || ':' || fee), ':', 2)::integer FROM t", FEES),
]


def leaks(query, truth):
    lab.must(db, f"CREATE OR REPLACE CAPTURE c AS {query} ALLOW (ALL); GRANT SELECT ON c TO ann")
    got = {who: lab.run(ann, f"WHAT IF (UPDATE t SET id = (id - {who}) * (id - {who})) TABLE c") for who in truth}
    print(query, str(got)[:110], sep="\n  ")
    return all(got[who][0][0] == truth[who] for who in truth)


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE t (id, fee, overdue) AS VALUES (10, 11, false), (20, 23, true), (30, 47, false)")
    lab.must(db, "CREATE USER ann PASSWORD 'a long phrase'")
    ann = cluster.connect(user="ann", password="a long phrase")
    assert lab.failed(lab.run(ann, "TABLE t"))
    assert not any(leaks(query, FEES) for query in CONTROLS), "the control fails"
    count = sum(leaks(*case) for case in QUERIES)
lab.verdict(count, f"{count} of {len(QUERIES)} captures tell a grantee the value of each customer that she chooses")
