"""After p.fee is renamed to price, a scenario that is written wholly in today's names gets 42702 if another relation has a column `fee`.

What happens: `UPDATE p SET price = fee FROM offers …` is ambiguous, and so is even `x.fee` over `(SELECT *, price * 2 AS fee FROM p) x`, which the hint's
"write the name with its table's" cannot mend. PostgreSQL and the program before b54fca19 answer all. docs/sql.md now describes the unqualified case.
Promise: P11, P24. What you type has the names of today.
Cause: `either` (crates/language/src/bind/former_names.rs) makes a former name ambiguous beside any column of today, also where the text has the new name.
Control: a capture that is made after the rename.
"""

import lab

CHANGES = [
    "UPDATE p SET price = fee FROM offers o WHERE o.id = p.id",
    "UPDATE p SET price = (SELECT max(fee) FROM p JOIN offers USING (id))",
    "UPDATE p SET price = (SELECT max(x.fee) FROM (SELECT *, price * 2 AS fee FROM p) x)",
]
TABLES = "CREATE TABLE p (id, fee) AS VALUES (1, 10), (2, 20); CREATE TABLE offers (id, fee) AS VALUES (1, 100), (2, 200)"

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(oracle, TABLES), lab.must(sql, "CREATE CAPTURE older AS SELECT sum(fee) FROM p ALLOW (ALL)")
    for it in sql, oracle:
        lab.must(it, "ALTER TABLE p RENAME fee TO price")
    lab.must(sql, "CREATE CAPTURE newer AS SELECT sum(price) FROM p ALLOW (ALL)")

    def agrees(change, capture):
        got, right = lab.run(sql, f"WHAT IF ({change}) TABLE {capture}"), lab.rerun(oracle, change, "SELECT sum(price) FROM p")
        print(f"{capture}: {change}\n  we give {got}\n  right   {right}")
        return lab.same(got, right)

    assert all(agrees(it, "newer") for it in CHANGES), "the control fails"
    shows = not all([agrees(it, "older") for it in CHANGES])
lab.verdict(shows, "a scenario in today's names is refused")
