"""A cluster could not be brought up at other addresses. Now its backup is restored there, beside the original.

Promise (docs/operating.md, "Drill: the cluster is lost"): a backup or a restore that is interrupted does not exist, and one whose coordinator lives is whole.
"""
from lab import *
from s3 import Store

ARCHIVE, PATIENT = "'s3://bucket/whatif'", "SET unreachable_timeout = '60s'; "
QUESTIONS = ["SELECT count(*), sum(b) FROM t", "WHAT IF (UPDATE t SET b = 0 WHERE a % 3 = 0) SELECT * FROM c ORDER BY 1"]
store = Store()


def answers(cluster, i):
    return [must(cluster.connect(i, "ada", "x"), PATIENT + question) for question in QUESTIONS]


def losing(cluster, victim, i, statement):
    """The victim is killed when the statement's third file is copied."""
    files = iter(range(1 << 30))

    def before(request):
        if "/shards/" in (request.key or "") and next(files) == 2:
            cluster.kill(victim)

    store.before = before
    outcome = cluster.sql(i, PATIENT + statement)
    assert cluster.procs[victim].wait(10) == -signal.SIGKILL, outcome
    cluster.start(victim)
    assert cluster.wait(victim) and cluster.whole(victim) is not None
    return outcome


with Cluster("old", n=4) as old, Cluster("new", n=5, port=16432) as new:
    must(old.connect(), """CREATE TABLE t AS SELECT n AS a, n * 2 AS b FROM generate_series(1, 50000) n;
        CREATE CAPTURE c AS SELECT a % 7, sum(b) FROM t GROUP BY 1 ALLOW (UPDATE t SET b); CREATE USER ada PASSWORD 'x' IN ROLE pg_read_all_data""")
    assert failed(losing(old, 0, 0, f"BACKUP TO {ARCHIVE}")) and old.sql(1, f"SHOW BACKUPS IN {ARCHIVE}") == []
    store.objects.clear()  # or the next might find nothing left to copy
    assert not failed(made := losing(old, 2, 1, f"BACKUP TO {ARCHIVE}")), made
    assert failed(losing(new, 0, 0, f"RESTORE FROM {ARCHIVE}")) and new.sql(1, "TABLE whatif.tables") == []
    assert not failed(restored := losing(new, 2, 1, f"RESTORE FROM {ARCHIVE}")), restored
    new.kill(1, 3)
    theirs, ours = answers(old, 0), answers(new, 4)
verdict(ours != theirs, f"the new cluster answers {ours}")
