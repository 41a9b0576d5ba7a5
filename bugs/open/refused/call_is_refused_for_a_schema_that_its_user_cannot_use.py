"""With `search_path = a, b` and no USAGE on b, fee(1) gets 42501 for b.fee(integer). PostgreSQL and 0.6 call a.fee(numeric).

Promise: P135. A call means the function that PostgreSQL would choose, which passes over such schemas.
Cause: `SearchPath::qualify` (crates/tables/src/schemas.rs) lists every schema that has the name, and the withheld definition then wins.
Control: before b.fee exists.
"""

import lab

with lab.Cluster(flags=["--memory-mib", "512"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, "CREATE USER bob PASSWORD 'a long phrase'")
    lab.must(
        sql,
        "CREATE SCHEMA a; CREATE SCHEMA b; GRANT USAGE ON SCHEMA a TO bob; CREATE FUNCTION a.fee(x numeric) RETURNS integer RETURN 1",
    )
    ask = lambda: cluster.sql(0, "SET search_path = a, b; SELECT fee(1)", user="bob", password="a long phrase")
    assert ask() == [(1,)], "the control fails"
    lab.must(sql, "CREATE FUNCTION b.fee(x integer) RETURNS integer RETURN 2")
    print(got := ask())
lab.verdict(got != [(1,)], "a function in a closed schema stops a call")
