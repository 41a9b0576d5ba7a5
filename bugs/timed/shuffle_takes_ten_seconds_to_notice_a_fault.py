"""A large query that shuffles waits for seconds before it does without one end of a cut link. Needs nft.

Promise: a fault costs only the round that it meets (promises/list.md, P92), and reads go on. E25 admits the wait.
What happens: of five nodes, one cannot reach another. Neither has the query's client.
Cause: only scenarios and small queries watch the links between their shuffle's nodes, and those only for four attempts.
"""
import subprocess

import lab

ROWS, QUERY = 5_000_000, "SELECT count(DISTINCT follows) FROM calls"


class Marked(lab.Cluster):
    def start(self, *nodes):  # a group id for each, by which nft knows its packets
        for i in nodes: super().start(i, prefix=["setpriv", f"--regid={4000 + i}", "--clear-groups"])


with Marked(n=5, flags=["--memory-mib", "768"]) as cluster:
    assert cluster.whole() is not None
    db = cluster.connect()
    lab.must(db, f"CREATE TABLE calls DISTRIBUTED BY (id) AS SELECT n AS id, n::bigint * 7919 AS follows FROM generate_series(1, {ROWS}) n")
    usual = max(lab.timed(lab.must, db, QUERY)[1] for _ in range(2))
    rule = f"meta skgid 4003 tcp dport {cluster.peer(4).split(':')[1]} drop"
    subprocess.run(["nft", f"table ip cut {{ chain leaving {{ type filter hook output priority 0; {rule}; }}; }}"], check=True)
    answer, seconds = lab.timed(lab.must, db, QUERY)
assert answer == [(ROWS,)]
lab.verdict(seconds > 2 * usual + 2, f"it takes at most {usual} s with all links, and {seconds} s with one cut")
