"""WHY NOT gets 22P02 for a cast in a lateral subquery that WHERE guards, though the capture answers. New: 0.6 explains the row.

Promise: the brief's fifth; P13.
Cause: by reading, Switches::inner_join (bind/relax.rs) now makes it a left join, whose right side is computed before conditions with switches. padded.rs spares only a lone series.
"""

import lab

SET_UP = [
    "CREATE TABLE inv (id integer, kind text, txt text, ns integer[], doc jsonb); INSERT INTO inv VALUES (1, 'list', '7', '{9,1,5}', '[{\"a\": 9}, {\"a\": 1}]'), (2, 'other', 'n/a', '{}', '[]')",
    "CREATE TABLE pr (id integer, price integer); INSERT INTO pr VALUES (1, 5), (2, 6)",
    "CREATE CAPTURE q AS SELECT id, q FROM inv, LATERAL (SELECT price * txt::int q FROM pr WHERE pr.id = inv.id) s WHERE kind = 'list' AND id > 1 ALLOW (WHY NOT)",
]
CONTROL = ("SELECT count(*) FROM q", [(0,)])
QUESTIONS = [("SELECT verdict FROM why_not('q', 'id = 1')", [("explained",)])]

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
lab.verdict(not all(lab.same(got, right) for got, right in answers), "WHY NOT fails on a guarded cast")
