"""A scenario that halves the price of calls during a promotion is refused if it has five million calls, and its dates come from a table of one row.

Promise: P11, P14 and P47. docs/sql.md: a statement may read other tables through FROM or subqueries, and take up to four million rows from them. This takes one.
What happens: 53200 on a node of 3 GiB, with a hint about distribution keys. More memory would meet the limit of four million rows.
A promotion of one day is answered, in 0.7 s. With the dates written out either takes about 0.1 s.
Cause: crates/edits/src/inline.rs, `by_distinct_rows`. A join that is not on equal keys "is run whole, on each distinct combination of the values that it reads from the changed table",
so the statement holds the timestamps of all calls that match, and not the promotion.
"""

import lab

TABLES = """CREATE TABLE calls (line bigint, started_at timestamp, seconds integer, discount numeric(4,3));
INSERT INTO calls SELECT i % 29989, TIMESTAMP '2026-01-01' + i * INTERVAL '2 seconds', i % 601, 0 FROM generate_series(1, 6000000) i;
CREATE TABLE promotions (starts timestamp, ends timestamp, discount numeric(4,3)) DISTRIBUTED REPLICATED;
INSERT INTO promotions VALUES ('2026-01-01', '2026-05-01', 0.5)"""

with lab.Cluster(flags=["--memory-mib", "3072"]) as cluster:
    sql = cluster.connect()
    (
        lab.must(sql, TABLES),
        lab.must(sql, "CREATE CAPTURE revenue AS SELECT sum(seconds * 0.01 * (1 - discount)) FROM calls ALLOW (ALL)"),
    )

    def ask(statement):
        print(statement, *(outcome := lab.timed(lab.run, sql, f"WHAT IF ({statement}) TABLE revenue")), sep="\n  ")
        return outcome[0]

    right = ask("UPDATE calls SET discount = 0.5 WHERE started_at >= '2026-01-01' AND started_at < '2026-05-01'")
    assert not lab.failed(right), "the control fails"
    got = ask(
        "UPDATE calls c SET discount = p.discount FROM promotions p WHERE c.started_at >= p.starts AND c.started_at < p.ends"
    )
lab.verdict(got != right, "a scenario that joins a table of one row by a period is refused")
