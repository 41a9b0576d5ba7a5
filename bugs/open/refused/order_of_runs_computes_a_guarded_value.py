"""array_agg beside a series gets 22P02 for a subquery's cast that a CASE guards. New: 0.6 and PostgreSQL answer.

Promise: P12.
Cause: by reading, order_of_runs (build/inherit/expose.rs) makes every column that is read above a sort key, so it is computed for all rows.
"""

import lab

SET_UP = [
    "CREATE TABLE inv (id integer, kind text, txt text, ns integer[], doc jsonb); INSERT INTO inv VALUES (1, 'list', '7', '{9,1,5}', '[{\"a\": 9}, {\"a\": 1}]'), (2, 'other', 'n/a', '{}', '[]')"
]
CONTROL = (
    "SELECT id, sum(CASE WHEN kind = 'list' THEN x * m END) FROM (SELECT id, txt::int x, kind FROM inv) s, generate_series(1, 2) m GROUP BY id ORDER BY 1",
    [(1, 21), (2, None)],
)
QUESTIONS = [
    (
        "SELECT id, array_agg(CASE WHEN kind = 'list' THEN x * m END)::text FROM (SELECT id, txt::int x, kind FROM inv) s, generate_series(1, 2) m GROUP BY id",
        [(1, "{7,14}"), (2, "{NULL,NULL}")],
    )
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
lab.verdict(not all(lab.same(got, right) for got, right in answers), "a guarded value is computed")
