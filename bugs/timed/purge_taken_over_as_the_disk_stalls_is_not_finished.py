"""A PURGE that the controller takes over in the first seconds of its disk's stall is not finished.

Promise: docs/sql.md, Erasing a customer: if a purge takes effect and its node dies, "the captures are refreshed without
its client". The page purge_is_not_finished_while_the_controllers_disk_stalls says mended.
What happens: one of seven nodes is killed in a PURGE, and restarts at once. Just then the controller's store stalls.
The cluster becomes whole again, but after 130 s the captures still show the erased customer.
Cause: the controller resigns only once its watchdog has counted some 17 s. Before that, `keep_taking_over`
(crates/session/src/purge/unattended.rs) has made the purge its node's own. `finish_unattended` hands a purge on only
after an error, and a stalled disk gives none. The node keeps its lease, so the next controller sees no orphan.
Control: the same with another voter's store stalled.
"""
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
import lab

UNPURGED = "SELECT count(*) FROM whatif.captures WHERE unpurged"


def comes_true(condition, within):
    end = time.time() + within
    while not (is_true := condition()) and time.time() < end: time.sleep(0.05)
    return is_true


def is_finished(name, stalls_the_controller):
    c = lab.Cluster(name, n=7, flags=["--memory-mib", "512"])
    on_store = lambda i, *command: subprocess.run([*command, f"{c.data(i)}/store"], check=True)
    for i in range(c.n): os.makedirs(c.data(i)), lab.mount_disk(f"{c.data(i)}/store")
    with c, ThreadPoolExecutor() as pool:
        sql = c.connect()
        lab.must(sql, "CREATE TABLE calls (customer int, amount int); INSERT INTO calls VALUES (7, 10), (8, 20)")
        for n in range(15): lab.must(sql, f"CREATE CAPTURE k{n} AS SELECT customer, sum(amount) FROM calls GROUP BY 1")
        lab.must(sql, "DELETE FROM calls WHERE customer = 7")
        sender, watcher = [i for i in range(c.n) if not c.votes(i)]
        # Only the controller logs that a node is down.
        controllers = lambda: [i for i in range(c.n) if "a node's state changes" in c.log(i, 100)]
        c.kill(sender)
        controller, = comes_true(controllers, 60)
        c.start(sender), c.wait(sender), c.whole()
        victim = next(i for i in range(c.n) if c.votes(i) and (i == controller) == stalls_the_controller)
        try:
            purge = pool.submit(c.sql, sender, "PURGE TABLE calls")
            while c.sql(watcher, UNPURGED) == [(0,)]: assert not purge.done(), purge.result()
            c.kill(sender), on_store(victim, "fsfreeze", "-f"), c.start(sender)
            is_done, took = lab.timed(comes_true, lambda: c.sql(watcher, UNPURGED) == [(0,)], 130)
            print(f"{name}: after {took} s {c.sql(watcher, UNPURGED)} are unpurged: {c.sql(watcher, 'TABLE k9')}")
            print("pending:", c.sql(watcher, "SELECT count(*) FROM whatif.pending"))
            print("under-replicated:", c.sql(watcher, "SELECT under_replicated FROM whatif.health"))
            return is_done
        finally:
            on_store(victim, "fsfreeze", "-u")
            for i in range(c.n): on_store(i, "umount", "-l")


is_done = is_finished("controller", stalls_the_controller=True)
assert is_finished("control", stalls_the_controller=False), "the control fails"
lab.verdict(not is_done, "a purge that has taken effect is not finished")
