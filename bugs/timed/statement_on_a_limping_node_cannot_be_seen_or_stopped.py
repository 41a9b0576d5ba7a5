"""Promise 66: `pg_cancel_backend` and `pg_terminate_backend` stop a statement within 5 s, "from any node".

Once a node has been put aside as limping, it goes on serving its clients. But `pg_stat_activity` lists none of them,
with no notice, and both functions give false for their pids. That is so even when the limping node itself is asked.
A load that the administrator has tried to stop runs on and commits.

Cause: `Cluster::broadcast` in crates/cluster/src/cluster.rs asks only `map.up()`, and a node that has stepped aside
is `Down`. `survey` and `deliver` in crates/server/src/activity.rs use it, so that node is neither asked nor named
among the silent ones. Control: the same on that node before it limps.
"""
import signal
import threading
import time
import psycopg
from lab import Cluster, must, verdict

SLOW = 5


def limp():
    while not ended.wait(0.02): c.kill(SLOW, sig=signal.SIGSTOP), time.sleep(0.28), c.kill(SLOW, sig=signal.SIGCONT)


def is_stopped(function, asked):
    client, administrator, notices = c.connect(SLOW), c.connect(asked), []
    administrator.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    pid, outcome = client.info.backend_pid, "committed"
    try:
        with client.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("1\n"), time.sleep(1)
            listed = must(administrator, f"SELECT count(*) FROM pg_stat_activity WHERE pid = {pid}")
            said = must(administrator, f"SELECT {function}({pid})")
            time.sleep(7)
    except psycopg.Error as error: outcome = f"stopped with {error.sqlstate}"
    print(f"  on node {asked}: listed {listed}, {function} gives {said}, notices {notices}; the load is {outcome}")
    return outcome != "committed"


def all_are_stopped():
    return all([is_stopped(f"pg_{way}_backend", asked) for way in ("cancel", "terminate") for asked in (0, SLOW)])


with Cluster(n=6, flags=["--memory-mib", "768"]) as c:
    assert c.whole() is not None
    must(c.connect(), "CREATE TABLE t (a integer)")
    print(f"a client of node {SLOW}, which is sound")
    assert all_are_stopped(), "the control"
    ended, deadline = threading.Event(), time.time() + 60
    threading.Thread(target=limp, daemon=True).start()
    while c.sql(0, f"SELECT state FROM whatif.nodes WHERE address = '{c.peer(SLOW)}'") != [("limping",)]:
        assert time.time() < deadline
        time.sleep(0.3)
    print("and once it limps"), time.sleep(3)
    is_kept = all_are_stopped()
    ended.set()
verdict(not is_kept, "the statements of a limping node's clients are not listed, and cannot be stopped")
