"""Clients that stop reading the rows of their committed RETURNING hold a node's memory for good, and other statements get no answer, or 53200.

Promise: 62 and 67. "A statement that waits for its client … keeps no other out" (docs/limits.md), and silent sockets keep nobody out.
What happens: 45 programs each delete 9 MB of rows with RETURNING, and stall. A query of a second then waits until its timeout of 40 s. Beside the same in open blocks, it is answered.
Cause: crates/scheduler/src/memory.rs, `relieve`, passes over an account that `is_committing`, and a lone write's stays so until its last row is sent.
A mend must not give those clients an error that says that nothing was written: spill the rows, or end their connections.
"""

import time
import lab
import wire

CLIENTS, ROWS = 45, "SELECT i, repeat(md5(i::text), 6) AS note FROM generate_series(1, 45000) i"
QUERY = "SELECT count(*) FROM (SELECT DISTINCT md5(i::text) FROM generate_series(1, 700000) i) t"


def is_answered_beside(statement):
    with lab.Cluster(flags=["--memory-mib", "512"]) as cluster:
        sql, silent = cluster.connect(), []
        for i in range(CLIENTS):
            lab.must(sql, f"CREATE TABLE t{i} AS {ROWS}")
        for i in range(CLIENTS):
            silent.append(wire.Wire(cluster.port))
            silent[-1].send(b"Q", statement.format(f"t{i}"))
            time.sleep(0.35)
        time.sleep(3)
        held, outcome = cluster.rss(0), lab.run(sql, f"SET statement_timeout = '40s'; {QUERY}")
        print(f"beside {CLIENTS} of {statement.format('t')}, and {held} MiB: {outcome}")
        return outcome == [(700000,)]


assert is_answered_beside("BEGIN; DELETE FROM {} RETURNING *"), "the control fails"
lab.verdict(not is_answered_beside("DELETE FROM {} RETURNING *"), "silent clients of RETURNING keep a query out")
