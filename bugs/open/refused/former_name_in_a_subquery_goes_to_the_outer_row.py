"""After a column is dropped or renamed, a scenario's subquery silently takes the outer row's value for it, and the scenario deletes every row.

What happens: `DELETE FROM p WHERE grade IN (SELECT grade FROM (SELECT * FROM p WHERE id = 1) x)` deletes one row of three. Once `grade` is dropped
it deletes all three, with no error. So does a renamed column behind a recursion or a sorted union, and the name of today behind `USING (former)`.
The program before b54fca19 answers the first four rightly, and refuses the last.
Promise: P11, P15, P24. docs/sql.md: a capture also answers to the names that it was made with, and a mismatch is an error.
Cause: language/src/bind. A subquery loses a name that the updated table's row still has, so the name is taken for an outer reference. A `*` hands on only
the former names of the columns that it shows (select.rs, `former_names::of_value`), and so no dropped one. A recursion and the ORDER BY of a set operation
make outputs without `former_names`. `Scope::call_by_former_name` removes the column's name of today.
Control: the same scenarios before the ALTER.
"""

import lab

PICKS = [
    "grade IN (SELECT grade FROM (SELECT * FROM p WHERE id = 1) x)",
    "grade IN (WITH x AS (SELECT * FROM p WHERE id = 1) SELECT grade FROM x)",
    "fee IN (SELECT fee FROM (TABLE p UNION TABLE p ORDER BY id LIMIT 1) x)",
    "fee IN (WITH RECURSIVE w AS (SELECT * FROM p WHERE id = 1 UNION SELECT p.* FROM p JOIN w ON p.id = w.id - 1) SELECT fee FROM w)",
    "{today} IN (SELECT {today} FROM p a JOIN (SELECT 10 AS fee) b USING (fee))",
]
RIGHT = [(2,), (3,)]

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, "CREATE TABLE p (id integer, fee integer, grade integer); INSERT INTO p VALUES (1, 10, 5), (2, 20, 6), (3, 30, 7)")
    lab.must(sql, "CREATE CAPTURE c AS SELECT id FROM p ORDER BY id ALLOW (ALL)")

    def answers(today):
        got = [lab.run(sql, f"WHAT IF (DELETE FROM p WHERE {pick.format(today=today)}) TABLE c") for pick in PICKS]
        print(f"we give {got}\nright   {RIGHT} for each")
        return got

    assert answers("fee") == [RIGHT] * len(PICKS), "the control fails"
    lab.must(sql, "ALTER TABLE p RENAME fee TO price; ALTER TABLE p DROP grade")
    got = answers("price")
    # Only the last, which has both names, may be refused.
    shows = any(it != RIGHT for it in got[:-1]) or not (got[-1] == RIGHT or lab.failed(got[-1]))
lab.verdict(shows, "a subquery's column is taken from the outer row")
