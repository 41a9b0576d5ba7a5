"""avg of floats that are all -0 is -0, where PostgreSQL gives 0.

Promise: P12.
Cause: PostgreSQL's mean starts from 0, and ours is the sum over the count (language/src/build/aggregate.rs).
Control: their sum.
"""

import lab

TABLES = "CREATE TABLE t (x float8); INSERT INTO t VALUES ('-0')"

assert not lab.differences(TABLES, ["SELECT sum(x)::text FROM t"]), "the control fails"
lab.verdict(lab.differences(TABLES, ["SELECT avg(x)::text FROM t"]) > 0, "a mean keeps the sign of a zero")
