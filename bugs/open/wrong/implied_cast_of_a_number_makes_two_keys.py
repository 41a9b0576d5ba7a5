"""Of a numeric, `fee + 2` and `fee + 2::numeric` are two keys of grouping sets, and one in PostgreSQL.

Promise: an answer equals PostgreSQL's.

Cause: the two are bound to different expressions, so crates/language/src/bind/twin_keys.rs does not take them for twins.
"""
from lab import *

SETUP = "CREATE TABLE t (fee numeric(6,2)); INSERT INTO t VALUES (1.5)"
QUERY = "SELECT fee + 2, fee + 2::numeric FROM t GROUP BY GROUPING SETS (fee + 2, fee + 2::numeric)"

with Cluster() as c, postgres() as oracle:
    must(ours := c.connect(), SETUP), must(oracle, SETUP)
    got, right = run(ours, QUERY), must(oracle, QUERY)
verdict(not failed(got) and not same(got, right), f"we give {got}, PostgreSQL {right}")
