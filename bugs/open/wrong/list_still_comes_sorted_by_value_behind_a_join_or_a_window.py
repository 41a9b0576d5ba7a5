"""array_agg over unnest still sorts a list by value if the view with the list is a join's right side, or a window or an ORDER BY of the row's key lies between. 0.6 too.

Promise: P11, P12; docs/sql.md: "array_agg over unnest rebuilds each list". The right answers are PostgreSQL's.
Cause: Order::of (build/inherit/mod.rs) drops the runs of a keyed join's right side, and those under a Sort or a Window.
"""

import lab

SET_UP = [
    "CREATE TABLE inv (id integer, kind text, txt text, ns integer[], doc jsonb); INSERT INTO inv VALUES (1, 'list', '7', '{9,1,5}', '[{\"a\": 9}, {\"a\": 1}]'), (2, 'other', 'n/a', '{}', '[]')",
    "CREATE TABLE cu (id integer); INSERT INTO cu VALUES (1); CREATE VIEW members AS SELECT id, m FROM inv, unnest(ns) m",
]
CONTROL = ("SELECT array_agg(m)::text FROM members JOIN cu USING (id) GROUP BY id", [("{9,1,5}",)])
QUESTIONS = [
    ("SELECT array_agg(m)::text FROM cu LEFT JOIN members USING (id) GROUP BY id", [("{9,1,5}",)]),
    (
        "SELECT array_agg(m)::text FROM (SELECT *, count(*) OVER (PARTITION BY id) c FROM members) s WHERE c > 1 GROUP BY id",
        [("{9,1,5}",)],
    ),
    ("SELECT array_agg(m)::text FROM (SELECT * FROM members ORDER BY id) s GROUP BY id", [("{9,1,5}",)]),
]

with lab.Cluster(flags=["--memory-mib", "700"]) as cluster:
    db = cluster.connect()
    for step in SET_UP:
        lab.must(db, step)
    print("control", got := lab.run(db, CONTROL[0]))
    assert got == CONTROL[1], "the control fails"
    answers = [(lab.run(db, question), right) for question, right in QUESTIONS]
    for got, right in answers:
        print("we give", got, "\n  right", right)
    if "XX000" in str(answers):
        print(cluster.log(0, 3)[:900])
lab.verdict(not all(lab.same(got, right) for got, right in answers), "a list loses its order")
