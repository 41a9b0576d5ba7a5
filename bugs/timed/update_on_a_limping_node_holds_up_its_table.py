"""A node that has stepped aside still holds up all writes to a table, if its client updates or deletes rows of it.

Promise: docs/operating.md, Slow nodes: once a node is `limping`, "no write or scenario on another node waits for it",
and "its own clients' writes give way to others'". journal/bugs/writes_wait_for_the_commit_of_a_lossy_node.md: mended.
What happens: six nodes. One loses 30% of its packets, and is shown as `limping`. A client of a sound node updates one
row of a table again and again. That takes a tenth of a second, also while a client of the limping node inserts into the
same table (the control). While that client updates another row of it, the sound node's updates take many seconds.
Cause: only `Turn::take` (tables/src/turns.rs) asks `has_stepped_aside`. A statement that keeps conflicting has a second
way to hold all nodes back: `Session::run_in_transaction` (session/src/session.rs) claims `Precedence`
(load/src/precedence.rs) for three times its longest attempt, and does so again in each further attempt. Needs nft.
"""
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
import lab

PORT, LOSSY, SOUND = 15432, 5, range(5)
LIMPING = "SELECT count(*) FROM whatif.nodes WHERE state = 'limping'"


class Marked(lab.Cluster):
    def start(self, *nodes):  # a group id for each, by which nft knows its packets
        for i in nodes: super().start(i, prefix=["setpriv", f"--regid={PORT + i}", "--clear-groups"])


def slowest_update_beside(text, seconds):
    end, calls = time.time() + seconds, []

    def keep_sending():
        while time.time() < end: print("  the limping node:", lab.timed(lab.run, rival, text))

    with ThreadPoolExecutor() as pool:
        pool.submit(keep_sending)
        while time.time() < end:
            call = lab.timed(lab.run, db, "UPDATE sales SET n = n + 1 WHERE id = 1")
            assert lab.run(db, LIMPING) == [(1,)], "the node has returned"
            calls.append(call), time.sleep(0.2)
    print(f"beside {text}: {len(calls)} updates; over 1 s:", [call for call in calls if call[1] > 1])
    return max(took for _, took in calls)


subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16G", "lab", lab.LAB], check=True)  # so that no disk sets the pace
with Marked(n=6, port=PORT, flags=["--memory-mib", "512", "--shards", "8"]) as cluster:
    cluster.whole()
    db, rival = cluster.connect(0), cluster.connect(LOSSY)
    lab.must(db, "CREATE TABLE sales (id int, n int); INSERT INTO sales VALUES (1, 0), (2, 0)")
    marks = "".join(f"meta skgid {PORT + a} tcp dport {PORT + 30 + 3 * b}-{PORT + 32 + 3 * b} ct mark set 1;"
                    for sound in SOUND for a, b in [(LOSSY, sound), (sound, LOSSY)])
    leaving = f"chain leaving {{ type filter hook output priority 0; {marks} }}"
    arriving = "chain arriving { type filter hook input priority 0; ct mark 1 numgen random mod 100 < 30 drop; }"
    subprocess.run(["nft", f"table ip lossy {{ {leaving}; {arriving}; }}"], check=True)
    time.sleep(25)
    assert any(lab.run(db, LIMPING) == [(1,)] or time.sleep(1) for _ in range(60)), "the node does not step aside"
    control = slowest_update_beside("INSERT INTO sales VALUES (3, 0)", 30)
    trial = slowest_update_beside("UPDATE sales SET n = n + 1 WHERE id = 2", 120)
assert control < 2, "the control fails"
lab.verdict(trial > 4, f"an update takes {trial} s beside a limping node that updates its table, and else {control} s")
