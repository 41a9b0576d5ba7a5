"""A declared scenario whose subquery counts rows of a captured table gets `WI001` once that table is dropped.

Promise (docs/sql.md): a capture "answers the same after its tables grow or are dropped".
"""
from lab import *

SCENARIO = "WHAT IF (UPDATE p SET v = (SELECT count(*) FROM s)) SELECT * FROM c"
with Cluster() as c:
    must(ours := c.connect(), """CREATE TABLE p (k integer, v integer); INSERT INTO p VALUES (1, 10), (2, 20);
        CREATE TABLE s (k integer, q integer, z integer); INSERT INTO s VALUES (1, 1, 1), (1, 1, 2), (2, 0, 3);
        CREATE CAPTURE c AS SELECT sum(v * q) FROM p JOIN s USING (k) ALLOW (UPDATE p SET v; UPDATE s SET q BY (k));
        SET undeclared = 'refuse'""")
    print("before:", before := must(ours, SCENARIO))
    must(ours, "DROP TABLE s")
    print("after: ", after := run(ours, SCENARIO))
verdict(not same(after, before), "a declared scenario is refused once a table is dropped")
