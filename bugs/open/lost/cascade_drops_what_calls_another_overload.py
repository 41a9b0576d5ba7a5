"""DROP FUNCTION dbl(text) CASCADE drops a view that calls only dbl(integer).

Promise: P12, P137. A statement does what PostgreSQL's would, or fails. The manual tells of the wider dependency, but not of this loss.
Cause: `Transaction::bind_functions` (crates/tables/src/functions.rs) records every overload with so many arguments, and `drop` (crates/session/src/drop.rs) cascades by that.
"""

import lab

SETUP = """CREATE FUNCTION dbl(x integer) RETURNS integer RETURN x * 2;
CREATE FUNCTION dbl(x text) RETURNS text RETURN x || x;
CREATE VIEW doubled AS SELECT dbl(2) AS x"""

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, SETUP), lab.must(oracle, SETUP)
    assert lab.run(sql, "TABLE doubled") == [(4,)], "the control fails"
    for it in sql, oracle:
        lab.must(it, "DROP FUNCTION dbl(text) CASCADE")
    got, right = lab.run(sql, "TABLE doubled"), lab.must(oracle, "TABLE doubled")
    print(f"we give {got}\nright   {right}")
lab.verdict(got != right, "CASCADE drops what never called the dropped function")
