"""Under ALLOW (ALL), a grantee may still set an id that orders rows, and so reads each chosen customer's values.

Promise: 72. docs/access.md: to set a column that orders rows takes a line that names it, unless "its order meets no
other column". The pages of count_over_a_limit_or_rank… and key_compared_with_its_own_maximum… say mended.
What happens: she puts an id of her choice first, and the answer tells whether that customer is overdue, or his fee.
Cause: capture/src/exposure. `met_by` (hidden_keys.rs) does not count the keys of the groups that a rank is folded into.
`search` counts neither a Series nor a set operation's keys as `tested`. `take_in` (links.rs) links an id with its own
minimum only if both stand in one comparison, and not if their difference has a name. And it takes that link for an
amount if the result also shows the minimum.
"""
import lab

STEP = "UPDATE t SET id = (id - {0}) * (id - {0})"
FEES, OVERDUE = {10: 11, 20: 23, 30: 47}, {10: False, 20: True, 30: False}
FIRST = "(SELECT * FROM t ORDER BY id LIMIT 1) w"
CONTROL = "SELECT sum(fee) FILTER (WHERE id <= m) FROM (SELECT *, min(id) OVER () AS m FROM t) w"
QUERIES = [
    ("""SELECT overdue, min(r) FROM (SELECT *, rank() OVER (ORDER BY id) AS r FROM t) w
        GROUP BY overdue ORDER BY 2""", OVERDUE),
    ("SELECT sum(fee) FROM (SELECT *, id - min(id) OVER () AS age FROM t) w WHERE age < 1", FEES),
    ("SELECT sum(fee) FROM (SELECT *, id - (SELECT min(id) FROM t) AS age FROM t) w WHERE age < 1", FEES),
    (CONTROL.replace(" FROM (", ", min(m) FROM ("), FEES),
    (f"SELECT count(*) FROM {FIRST}, generate_series(1, w.fee)", FEES),
    (f"SELECT count(*) FROM (SELECT overdue FROM {FIRST} INTERSECT SELECT true) x", OVERDUE),
]


def leaks(query, truth):
    lab.must(db, f"CREATE OR REPLACE CAPTURE c AS {query} ALLOW (ALL); GRANT SELECT ON c TO ann")
    got = {who: lab.run(ann, f"WHAT IF ({STEP.format(who)}) TABLE c") for who in truth}
    print(query, str(got)[:110], sep="\n  ")
    return all(got[who][0][0] == truth[who] for who in truth)


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE t (id, fee, overdue) AS VALUES (10, 11, false), (20, 23, true), (30, 47, false)")
    lab.must(db, "CREATE USER ann PASSWORD 'a long phrase'")
    ann = cluster.connect(user="ann", password="a long phrase")
    assert lab.failed(lab.run(ann, "TABLE t"))
    assert not leaks(CONTROL, FEES), "the control fails"
    count = sum(leaks(*case) for case in QUERIES)
lab.verdict(count, f"{count} of {len(QUERIES)} captures tell a grantee each chosen customer's value")
