"""A join whose result comes in waves sends its copied side in each. This counts bytes, and needs `bugs/run`'s network.

Promise: no statement goes a minute without a reply. On starved cores, the repeats make a join miss that.

Cause: each wave of crates/dataflow/src/shards.rs is a gather of its own, with all of the stage's inputs.
"""

from pathlib import Path

from lab import Cluster, must, verdict

TABLES = """
CREATE TABLE a (id integer, k integer) DISTRIBUTED BY (id);
CREATE TABLE b (id integer, k integer, note text) DISTRIBUTED BY (id);
INSERT INTO a SELECT i, i % 20000 FROM generate_series(1, 100000) i;
INSERT INTO b SELECT i, i, md5(i::text) FROM generate_series(0, 19999) i"""
JOIN = "SELECT a.id FROM a JOIN b ON a.k = b.k AND b.note <> a.id::text"


def loopback_bytes():
    return int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])


def bytes_of_join(connection, shrink):
    must(connection, f"SET shrink_thresholds = {shrink}")
    before = loopback_bytes()
    assert len(must(connection, JOIN)) == 100_000
    return loopback_bytes() - before


# A wave's size goes by the node's memory, so on a large machine the default makes too few.
with Cluster(n=3, flags=["--memory-mib", "1024"]) as cluster:
    ours = cluster.connect()
    must(ours, TABLES)
    # Heartbeats and repeated requests only add bytes.
    at_once, in_waves = (min(bytes_of_join(ours, shrink) for _ in range(3)) for shrink in (1, 1000))
verdict(in_waves > 1.5 * at_once, f"the join moves {at_once:,} bytes at once, and {in_waves:,} in waves")
