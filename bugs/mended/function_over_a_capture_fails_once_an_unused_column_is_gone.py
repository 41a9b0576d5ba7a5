"""A function that reads a capture gets `42883: function as stored does not exist`, once the capture is replaced by one without a column that it never read.

Promise: P24. journal/whole-rows-after-an-alter.md: a lost column fails "only if the plan needs it". 0.6 has this too.
Cause, not traced: the body's relation is wrapped by AsStored::around (tables/src/write_out.rs), and that marker is then bound as a plain call.
Control: a view with the same query, and the function before the capture is replaced.
"""

import lab

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, "CREATE TABLE c (id, n, name) AS VALUES (1, 10, 'a'); CREATE CAPTURE k AS SELECT id, n, name FROM c")
    lab.must(
        sql,
        "CREATE FUNCTION total() RETURNS bigint RETURN (SELECT sum(n) FROM k); CREATE VIEW v AS SELECT sum(n) FROM k",
    )
    assert lab.run(sql, "SELECT total()") == [(10,)], "the control fails"
    lab.must(sql, "CREATE OR REPLACE CAPTURE k AS SELECT id, n FROM c")
    assert lab.run(sql, "TABLE v") == [(10,)], "the control fails"
    print(got := lab.run(sql, "SELECT total()"))
lab.verdict(got != [(10,)], "a function fails for a column that it does not read")
