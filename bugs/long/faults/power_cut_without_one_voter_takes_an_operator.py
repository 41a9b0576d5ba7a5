"""After a power cut that one of five voters does not survive, nothing is served until an operator recovers the catalog.

Promise (promises/list.md, P46): the cluster becomes whole by itself, also after all nodes have restarted.
Cause: crates/cluster/src/voters/resume.rs needs proof that the catalog is current, even if two disks are old images.
"""
import lab

with lab.Cluster(n=5, flags=["--memory-mib", "512"]) as cluster:
    assert cluster.whole() is not None
    lab.must(cluster.connect(), "CREATE TABLE t AS SELECT 1 AS a")
    cluster.kill(*range(5)), cluster.start(*range(4))
    shows = not cluster.wait(*range(4), within=25)
    cluster.start(4)
    assert cluster.wait(*range(5)) and cluster.sql(0, "TABLE t") == [(1,)], "the control, with all five back, fails"
lab.verdict(shows, "four of five nodes, each on its own disk, do not serve")
