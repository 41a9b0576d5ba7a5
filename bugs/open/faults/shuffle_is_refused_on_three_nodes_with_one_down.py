"""On three nodes in three zones, the loss of one has every query that shuffles refused, after 50 s.

Promise: docs/operating.md, Zones: "With three zones or more, the loss of any one loses nothing, and scenarios go on." whatif.health
says `survives_a_zone` and `losses_survived` = 1. WI002 is for a shard or the catalog that is out of reach, and neither is.
What happens: with one node of three down, a join off the distribution key, a count(DISTINCT) and an undeclared scenario over such a join
get WI002 "only 2 of the 3 nodes needed for its copies are reachable", each after five times `unreachable_timeout`. All settings that
choose a plan are the defaults. Every shard has two living copies, and queries that do not shuffle are answered.
Cause: a shuffle's receivers stage their rows like a commit's (`stage`, dataflow/src/shuffle.rs), and `Replicator::replicate`
(cluster/src/replication/copies.rs) demands `Map::copies()` = 3 copies of these scratch segments too, though a read promises none.
"""
import time
from lab import Cluster, failed, must, run, timed, verdict

JOIN = "SELECT sum(a.price * b.price) FROM sales a JOIN sales b ON b.id = a.next"
QUERIES = [JOIN, "SELECT count(DISTINCT next) FROM sales", f"WHAT IF (UPDATE sales SET price = 2 WHERE id % 2 = 0) {JOIN}"]


class Zoned(Cluster):
    def start(self, *nodes):
        for node in nodes: super().start(node, extra=["--zone", "abc"[node]])


with Zoned(n=3, flags=["--memory-mib", "700"]) as cluster:
    cluster.whole()
    client = cluster.connect()
    must(client, "CREATE TABLE sales (id integer, next integer, price numeric(8,2)) DISTRIBUTED BY (id)")
    must(client, "INSERT INTO sales SELECT i, i + 1, 1 FROM generate_series(1, 5000000) i")
    right = [must(client, query) for query in QUERIES]  # the control
    cluster.whole()
    assert must(client, "SELECT survives_a_zone, losses_survived FROM whatif.health") == [(True, 1)]
    cluster.kill(2)
    time.sleep(10)
    assert must(client, "SELECT count(next) FROM sales") == [(5000000,)]
    must(client, "SET unreachable_timeout = '2s'")  # only so that the refusals come sooner
    ours = [timed(run, client, query) for query in QUERIES]
for query, answer in zip(QUERIES, ours, strict=True): print(query, "\n ", *answer, "s")
assert all(failed(answer) or answer == expected for (answer, _), expected in zip(ours, right, strict=True))
verdict(any(failed(answer) for answer, _ in ours), "a read that shuffles is refused after the one loss that is to be survived")
