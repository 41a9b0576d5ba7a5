"""PURGE succeeds though the disk of a node that was retired while dead still has the erased row.

Promise (promises/list.md, P38): it erases deleted rows everywhere, or else gives WI004.
Cause: no process has that disk, and the catalog cannot learn whether it has been emptied.
"""
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import lab

NAME = "Quirin Oxholm"


def has_the_row(node):
    for path in Path(cluster.data(node), "store/segments").rglob("*"):
        with suppress(OSError):  # a folder, or a file that has just been collected
            if NAME.encode() in path.read_bytes(): return True
    return False


def comes_true(test): return any(test() or time.sleep(0.5) for _ in range(80))


with lab.Cluster(n=6, flags=["--memory-mib", "512"]) as cluster:
    db = cluster.connect()
    lab.must(db, f"CREATE TABLE people (name text) DISTRIBUTED REPLICATED; INSERT INTO people VALUES ('{NAME}')")
    assert cluster.whole() is not None
    dead = next(node for node in range(1, 6) if has_the_row(node))
    cluster.kill(dead)
    flags = ["--via", cluster.peer(0), "--credentials", f"{cluster.dir}/credentials"]
    subprocess.run([lab.WHATIF, "cluster", "retire", cluster.peer(dead), *flags], check=True)
    lab.must(db, "SET unreachable_timeout = '40s'"), lab.must(db, "DELETE FROM people")
    outcome = lab.run(db, "PURGE TABLE people")
    assert comes_true(lambda: not any(has_the_row(node) for node in range(6) if node != dead)), "the control fails"
    shows = not lab.failed(outcome) and has_the_row(dead)
lab.verdict(shows, f"the outcome is {outcome}, and the dead node's disk has the row")
