"""A LIMIT over an endless recursion joined to unnest gets 53400. New: 0.6 and PostgreSQL answer.

Promise: P12. (docs/sql.md promises the stop only through conditions, but it worked.)
Cause: by reading, order_of_runs (build/inherit/expose.rs) puts a window between the recursion and the sort, which reads all rounds.
"""

import lab

SET_UP = []
CONTROL = ("WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n FROM r LIMIT 2", [(1,), (2,)])
QUESTIONS = [
    (
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n, m FROM r, unnest(ARRAY[n * 2 + 1, n * 2]) m LIMIT 3",
        [(1, 3), (1, 2), (2, 5)],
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
lab.verdict(not all(lab.same(got, right) for got, right in answers), "the limit does not stop it")
