"""A retyped CHECK loses the cast of a varchar to character, and that of an integer argument to a wider one.

Promise: 107 and 111.
Cause: `cast_operands` in language/src/bind/implicit_casts.rs writes neither.
"""

import lab

CONTROL = "CREATE TABLE t (n integer, m bigint, CHECK (coalesce(n, m) / 2 <> 1)); INSERT INTO t VALUES (3, 1)"
CASES = [
    """CREATE TABLE t (v varchar(5), c char(3), CHECK (v <> c)); ALTER TABLE t ALTER v TYPE text; INSERT INTO t VALUES ('a ', 'a')""",
    """CREATE TABLE t (n smallint CHECK (repeat('a', n) <> 'aa')); ALTER TABLE t ALTER n TYPE bigint""",
]

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()

    def agrees(text):
        got, right = (lab.rerun(it, "SELECT 1", text) for it in (db, oracle))
        print(f"{text}\n  we give {got}\n  right   {right}")
        return lab.same(got, right)

    assert agrees(CONTROL), "the control fails"
    shows = not all([agrees(it) for it in CASES])
lab.verdict(shows, "retyped check still loses some casts")
