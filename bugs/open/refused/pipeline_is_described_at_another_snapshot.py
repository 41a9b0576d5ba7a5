"""A pipeline up to its Sync is one transaction, and reads one snapshot (P28, P29).

But if a table is altered between Describe and Execute, a statement that was prepared in the same pipeline gets 0A000. The
pipeline's block begins only at Execute, so Describe has a snapshot of its own. In PostgreSQL the ALTER would wait.
"""

import wire
from lab import Cluster, must, verdict

with Cluster() as cluster:
    other, pipeline = cluster.connect(), wire.Wire(cluster.port)
    must(other, "CREATE TABLE t AS SELECT 1 AS a")
    pipeline.prepare("SELECT * FROM t")
    must(other, "ALTER TABLE t ADD COLUMN b integer")
    try:
        outcome = list(pipeline.execute("SELECT * FROM t", []))
    except wire.Refused as refusal:
        outcome = refusal.message
    verdict(outcome != [["1"]], f"the statement gives {outcome}")
