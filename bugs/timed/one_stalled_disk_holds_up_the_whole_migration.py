"""If the disk of one node stalls as an upgraded cluster starts, no node serves for as long as the stall lasts.

Promise: docs/operating.md: "On five nodes or more, any two may fail at once and every scenario is still answered". "A
node whose disk fails or stalls … loses its shards like a lost one". The migration waits only for what any write needs.
What happens: six nodes are upgraded from 0.4, and the store of the one that becomes the controller is stalled. The five
sound ones log "the migration waits for the controller, whose log tells more" without end. That log tells nothing.
Any voter may become the controller. So the script stalls all voters' stores until a log names it, and frees the others.
Cause: `finish` (crates/migrate/src/lib.rs) leaves the migration to the controller, with no stand-in. `Node::join`
(crates/cluster/src/node.rs) stands for controller first, and then hangs in `claim_folder`, before its watchdog is
started and before it can migrate. The controller's rounds need no disk, so it keeps the role.
Control: the same, but another voter stays stalled. The others then serve. EARLIER is 0.4's program.
"""
import os
import re
import subprocess
import time
import lab


def await_line(c, node, pattern):
    end = time.time() + 90
    while not (found := re.search(pattern, c.log(node, 50))):
        assert time.time() < end, f"no line has {pattern}: {c.log(node)}"
        time.sleep(0.1)
    return found


def others_serve(name, stalls_the_controller):
    c = lab.Cluster(name, n=6, flags=["--memory-mib", "512"])
    c.program = dict.fromkeys(range(c.n), os.environ["EARLIER"])
    on_store = lambda i, *command: subprocess.run([*command, f"{c.data(i)}/store"], stderr=subprocess.DEVNULL)
    for i in range(c.n): os.makedirs(c.data(i)), lab.mount_disk(f"{c.data(i)}/store")
    with c:
        lab.must(c.connect(), "CREATE TABLE t AS SELECT 1 AS v; CREATE CAPTURE k AS SELECT sum(v) FROM t")
        assert c.whole() is not None
        voters, (spare,) = [[i for i in range(c.n) if c.votes(i) == votes] for votes in (True, False)]
        c.kill(*range(c.n)), c.program.clear(), c.start(*range(c.n))
        await_line(c, spare, "earlier format")
        try:
            for i in voters: on_store(i, "fsfreeze", "-f").check_returncode()
            controller = await_line(c, spare, '"controller":"([^"]*)"')[1]
            victim = next(i for i in voters if (c.peer(i) == controller) == stalls_the_controller)
            others = [i for i in range(c.n) if i != victim]
            for i in others: on_store(i, "fsfreeze", "-u")
            serve, took = lab.timed(c.wait, *others, within=130)
            print(f"{name}: after {took} s, {c.sql(spare, 'TABLE k')}\n{c.log(spare, 1)}{c.log(victim, 1)}")
            return serve
        finally:
            for i in range(c.n): on_store(i, "fsfreeze", "-u"), on_store(i, "umount", "-l")


serve = others_serve("controller", stalls_the_controller=True)
assert others_serve("control", stalls_the_controller=False), "the control fails"
lab.verdict(not serve, "one stalled disk keeps five sound nodes from serving")
