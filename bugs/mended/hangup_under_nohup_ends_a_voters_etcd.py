"""A terminal's hangup ends the etcd of a node that was started under `nohup`.

Promise: 53, and the table in docs/recovery.md. A shell passes its hangup to each job's process group.
Cause: `outlast_hangups` (whatif/src/process.rs) replaces the inherited SIG_IGN by a handler, so etcd starts with the default.
Control: the same signal to the nodes alone.
"""

import os
import pathlib
import signal
import time

import lab


def etcds() -> set[str]:
    lists = [path for node in c.procs.values() for path in pathlib.Path(f"/proc/{node.pid}/task").glob("*/children")]
    return {pid for path in lists for pid in path.read_text().split()}


def ended_by(send) -> int:
    before = etcds()
    for node in c.procs.values():
        send(node.pid, signal.SIGHUP)
    time.sleep(0.2)
    print(lab.timed(c.sql, 0, "INSERT INTO t VALUES (1)"))
    time.sleep(3)
    return len(before - etcds())


class Nodes(lab.Cluster):
    def start(self, *nodes):
        super().start(*nodes, prefix=["nohup"])


with Nodes(n=3, flags=["--memory-mib", "512"]) as c:
    assert c.whole() is not None and not lab.failed(c.sql(0, "CREATE TABLE t (n int)"))
    assert ended_by(os.kill) == 0, "the control fails"
    ended = ended_by(os.killpg)
    print("whole after", c.whole(within=60))
lab.verdict(ended > 0, f"{ended} of 3 voters' etcds ended")
