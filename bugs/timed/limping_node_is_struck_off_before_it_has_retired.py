"""Promise 95: `retire` lets writes finish, and empties the node's store. The manual tells the operator to retire a
node that limps, says that a living node "lets its running writes finish, removes its copies of all rows, and exits
once whatif.nodes no longer lists it", and that its machine may be taken away once it is no longer listed.

A living node that limps is struck off within seconds, as a dead one is. It then still runs and has its files, which
no PURGE will reach if the machine is taken away, and the load that it was running fails.

Cause: `Controller::strike_off` in crates/cluster/src/control/controller.rs takes `!member.is_up()` for silence, and
then needs only `no_copy_is_missing`. But a node that has stepped aside is `Down` while its heartbeats go on. Once
it is off the map, `abandoned_writes` fails its writes.
Controls: a sound node stays listed until its load has ended and its store is empty; a limping node that is not
retired finishes the same load.
"""
import signal
import subprocess
import threading
import time
import psycopg
from lab import WHATIF, Cluster, must, verdict

LOAD_S = 40


def limp(node, ended):
    while not ended.wait(0.05): c.kill(node, sig=signal.SIGSTOP), time.sleep(0.45), c.kill(node, sig=signal.SIGCONT)


def state(node): return c.sql(0, f"SELECT state FROM whatif.nodes WHERE address = '{c.peer(node)}'")


def files_with_rows(node):
    search = ["grep", "-rlsa", "--exclude=ballast", "a private note", f"{c.data(node)}/store"]
    return len(subprocess.run(search, capture_output=True).stdout.split())


def until(holds, within_s):
    end = time.time() + within_s
    while not (held := holds()) and time.time() < end: time.sleep(0.3)
    return held


def trial(node, limps, retires):
    """Whether the load was acknowledged, and how many files had rows when the node was first seen unlisted."""
    assert c.whole() is not None and files_with_rows(node)
    ended, left, outcome = threading.Event(), None, "acknowledged"
    try:
        with c.connect(node).cursor().copy("COPY late FROM STDIN") as copy:
            copy.write("".join(f"{row}\n" for row in range(1000)))
            if limps:
                threading.Thread(target=limp, args=(node, ended), daemon=True).start()
                assert until(lambda: state(node) == [("limping",)], 60)
            if retires:
                flags = ["--via", c.peer(0), "--credentials", f"{c.dir}/credentials"]
                subprocess.run([WHATIF, "cluster", "retire", c.peer(node), *flags], check=True, capture_output=True)
            if until(lambda: state(node) == [], LOAD_S): left = files_with_rows(node)
            copy.write("0\n")
    except psycopg.Error as error: outcome = f"{error.sqlstate} {str(error).splitlines()[0]}"
    if retires and left is None:
        assert until(lambda: state(node) == [], 120)
        left = files_with_rows(node)
    ended.set()
    print(f"{limps=} {retires=}: the load: {outcome}; files with rows when it was no longer listed: {left}")
    return outcome == "acknowledged" and not left


with Cluster(n=7, flags=["--memory-mib", "768"]) as c:
    assert c.whole() is not None
    must(c.connect(), "CREATE TABLE late (a integer); "
         "CREATE TABLE notes AS SELECT i, 'a private note' AS note FROM generate_series(1, 1000) i")
    assert trial(6, limps=False, retires=True) and trial(5, limps=True, retires=False), "a control"
    is_kept = trial(5, limps=True, retires=True)
verdict(not is_kept, "a limping node is struck off with its rows on its disk, or its running load fails")
