"""A node that retires leaves the replicated tables on its disk, and no later PURGE reaches them.

Promise (docs/sql.md, Erasing a customer): PURGE makes deleted rows leave the disks. Version 0.2 did not list this disk among the exceptions.

Cause: a node sheds only the copies of shards (cluster/src/replication/repair.rs), and exits once it is struck off.
"""
import glob, subprocess, time
from lab import *

NAME, RETIRED = "Jane Roe", 3


def has_the_name(node):
    def has_it(path):
        try: return NAME.encode() in open(path, "rb").read()
        except OSError: return False
    return any(map(has_it, glob.glob(f"{c.data(node)}/store/**", recursive=True)))


with Cluster(n=4, flags=["--memory-mib", "512"]) as c:
    c.whole()
    db = c.connect()
    must(db, f"CREATE TABLE people (name text) DISTRIBUTED REPLICATED; INSERT INTO people VALUES ('{NAME}')")
    c.whole()
    assert has_the_name(RETIRED)
    subprocess.run([WHATIF, "cluster", "retire", c.peer(RETIRED), "--credentials", f"{c.dir}/credentials"], check=True)
    c.procs[RETIRED].wait(40)
    must(db, "DELETE FROM people"), must(db, "PURGE TABLE people")
    end = time.time() + 10
    while any(map(has_the_name, range(RETIRED))) and time.time() < end: time.sleep(0.5)
    print("which nodes have the name:", found := [has_the_name(node) for node in range(4)])
verdict(found[RETIRED], "a retired node's disk keeps a row that was purged")
