"""A division by zero in the 70th materialised WITH query is not raised, though that of the 10th is.

Promise: P127. Errors that PostgreSQL is sure to raise are raised though no row needs the value. A refusal by a limit would be right too.
Cause: `Checks::add` (crates/algebra/src/side_checks/mod.rs) drops every check after the 64th.
"""

import lab


def query(count):
    divisors = [f"id + {n}" for n in range(1, count)] + ["id - 1"]
    queries = ", ".join(f"w{n} AS MATERIALIZED (SELECT id, 1 / ({it}) AS q FROM t)" for n, it in enumerate(divisors))
    return f"WITH {queries} SELECT count(*) FROM ({' UNION ALL '.join(f'SELECT id FROM w{n}' for n in range(count))}) s"


with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    for it in sql, oracle:
        lab.must(it, "CREATE TABLE t (id integer); INSERT INTO t VALUES (1), (2), (3)")
    assert lab.failed(right := lab.run(oracle, query(10))) and lab.same(lab.run(sql, query(10)), right), (
        "the control fails"
    )
    got, right = lab.run(sql, query(70)), lab.run(oracle, query(70))
    print(f"we give {got}\nright   {right}")
    shows = not (lab.same(got, right) or str(got).startswith(("ERROR 54", "ERROR 53400", "ERROR 0A000")))
lab.verdict(shows, "an error is missed in a query with over 64 side checks")
