"""Promise 61: on SIGTERM running statements get --drain-s to finish. Only "a second signal" ends that wait.

If the node is retiring and waits for a running load, the first SIGTERM ends the load at once. So `whatif cluster
retire` and then `systemctl stop` lose a statement that either alone would have let finish.

Cause: `Node::serve_until_stopped` in crates/whatif/src/node.rs takes any signal during the drain for the second
(`again`), also where a retirement began the drain. Control: the same signal to a node that is not retiring.
"""
import subprocess
import time
import psycopg
from lab import WHATIF, Cluster, must, verdict


def finishes(node, retires):
    outcome = "acknowledged"
    try:
        with c.connect(node).cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("1\n"), time.sleep(1)
            if retires:
                flags = ["--via", c.peer(0), "--credentials", f"{c.dir}/credentials"]
                subprocess.run([WHATIF, "cluster", "retire", c.peer(node), *flags], check=True, capture_output=True)
                while '"is_retired":true' not in c.log(node, 100): time.sleep(0.2)
                time.sleep(1)
            c.procs[node].terminate(), time.sleep(12)
    except psycopg.Error as error: outcome = str(error).splitlines()[0]
    print(f"{retires=}: a load that ends 12 s after SIGTERM, of 30: {outcome}")
    return outcome == "acknowledged"


with Cluster(n=4, flags=["--memory-mib", "768", "--drain-s", "30"]) as c:
    assert c.whole() is not None
    must(c.connect(), "CREATE TABLE t (a integer)")
    assert finishes(3, retires=False), "the control"
    c.procs[3].wait(), c.start(3)
    assert c.whole(3) is not None
    is_kept = finishes(3, retires=True)
verdict(not is_kept, "the first SIGTERM ends a retiring node's running statement")
