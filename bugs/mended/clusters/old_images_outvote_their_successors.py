"""On seven nodes, two former voters and two old images are four of the five voters that they know, and answer without a load.

Promise (docs/promises.md): "A node with an old or empty disk catches up before it votes or answers."

Cause: only voters were counted, though the silent nodes without a vote may have been given votes since.
"""
import signal
import subprocess

from lab import Cluster, failed, must, verdict

COUNT = "SET unreachable_timeout = '2s'; SELECT count(*) FROM payments"

with Cluster(n=7, flags=["--memory-mib", "512"]) as c:
    assert c.whole() is not None
    must(c.connect(), "CREATE TABLE payments AS SELECT 0 AS n")
    nodes = sorted(range(7), key=c.votes, reverse=True)
    former, restored, away = nodes[:2], nodes[2:4], nodes[4:]
    c.kill(*nodes, sig=signal.SIGSTOP), c.kill(*former)
    for i in restored:
        c.back_up(i, ".old")
    c.kill(*restored, *away, sig=signal.SIGCONT)
    assert c.whole(away[0]) is not None
    must(c.connect(away[0]), "INSERT INTO payments SELECT generate_series(1, 1000)")
    c.kill(*restored, *away)
    for data in map(c.data, restored):
        subprocess.run(f"find {data} -type f -delete && cp -a {data}.old/. {data}", shell=True, check=True)
    c.start(*former, *restored), c.wait(former[0], within=45)
    meanwhile = c.sql(former[0], COUNT)
    if failed(meanwhile):
        assert "whatif cluster recover --via" in c.log(former[0], 1000)
        c.start(*away)
        assert c.wait(*nodes) and c.whole() is not None and c.sql(former[0], COUNT) == [(1001,)]
verdict(not failed(meanwhile), f"four of five voters of an old membership give {meanwhile}")
