"""A grantee gets 42501 for a statement that ALLOW declared, if the query does not read its table.

Promise: SELECT on a capture lets one ask its declared scenarios (docs/access.md). One ALLOW list for several captures is enough.
Cause: `leave_out` (capture/src/build/mod.rs) drops the line, so the statement needs rights on the table itself.
Control: the same scenario on a capture with the same lines, whose query reads both tables.
"""

import lab

ALLOW = "ALLOW (UPDATE costs SET cost; UPDATE plans SET fee)"
ASK = "WHAT IF (UPDATE costs SET cost = 1; UPDATE plans SET fee = fee * 2) TABLE "

with lab.Cluster(flags=["--memory-mib", "512"]) as cluster, cluster.connect() as db:
    for step in [
        "CREATE TABLE plans (fee) AS VALUES (10), (20); CREATE TABLE costs (cost) AS VALUES (5)",
        f"CREATE CAPTURE margin AS SELECT sum(fee - cost) FROM plans, costs {ALLOW}",
        f"CREATE CAPTURE revenue AS SELECT sum(fee) FROM plans {ALLOW}",
        "CREATE USER ann PASSWORD 'a long phrase'; GRANT SELECT ON margin, revenue TO ann",
        "SET ROLE ann",
    ]:
        lab.must(db, step)
    assert lab.must(db, ASK + "margin") == [(58,)], "the control fails"
    got = lab.run(db, ASK + "revenue")
lab.verdict(got != [(60,)], f"the grantee gets {got}")
