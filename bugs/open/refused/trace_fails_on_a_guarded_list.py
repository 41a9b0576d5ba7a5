"""trace() fails on rows that WHERE keeps away from a series or jsonb_array_elements. New: 0.6 traces it.

Promise: P13, and trace() in docs/sql.md.
Cause: by reading, Decorrelator::correlated join (build/decorrelate/mod.rs) no longer keeps a series on top of its rows if `marks_outer_rows`, so it goes through a domain.
"""

import lab

SET_UP = [
    "CREATE TABLE inv (id integer, kind text, txt text, ns integer[], doc jsonb); INSERT INTO inv VALUES (1, 'list', '7', '{9,1,5}', '[{\"a\": 9}, {\"a\": 1}]'), (2, 'other', 'n/a', '{}', '[]')",
    "CREATE CAPTURE q AS SELECT id, g FROM inv, generate_series(1, txt::int) g WHERE kind = 'list' ALLOW (WHY NOT)",
]
CONTROL = ("SELECT count(*) FROM q", [(7,)])
QUESTIONS = [("SELECT count(*) > 0 FROM trace('q', 'id = 1')", [(True,)])]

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
lab.verdict(not all(lab.same(got, right) for got, right in answers), "trace() fails on a guarded list")
