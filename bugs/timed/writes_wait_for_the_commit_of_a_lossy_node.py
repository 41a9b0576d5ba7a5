"""A node that has stepped aside for its lossy links still commits, and then holds up that table's writes on all nodes.

Promise: docs/operating.md, Slow nodes: once a node or zone is `limping`, "no write or scenario on another node waits
for it".
What happens: six nodes in three zones. One zone loses 30% of its packets, and both its nodes are shown as `limping`.
An INSERT on node 0 takes 0.05 s, also while a client of the lossy zone writes another table (the control). While such
a client writes the same table, some take 7 to 19 s.
Cause: (read, not traced) the limping node's slow commit loses three times, and `Turn::take` (tables/src/turns.rs) then
reserves the table on all nodes for twice its last attempt, up to `RESERVED_FOR_MAX` = 10 s, at each further attempt.
Neither it nor `Reservations::serve` asks whether that node has stepped aside. Needs nft.
"""
import subprocess
import threading
import time
import lab

PORT, LOSSY, SOUND = 15432, [2, 5], [0, 1, 3, 4]
LIMPING = "SELECT count(*) FROM whatif.nodes WHERE state = 'limping'"


class Zoned(lab.Cluster):
    def start(self, *nodes):  # a group id for each, by which nft knows its packets
        for i in nodes:
            marked = ["setpriv", f"--regid={PORT + i}", "--clear-groups"]
            super().start(i, extra=["--zone", "abc"[i % 3]], prefix=marked)


def keep_inserting(client, table):
    while not client.closed: lab.run(client, f"INSERT INTO {table} VALUES (2)"), time.sleep(0.2)


def slowest_insert(seconds):
    end, calls = time.time() + seconds, []
    while time.time() < end and all(took <= 5 for _, took in calls):
        calls.append(lab.timed(lab.run, db, "INSERT INTO sales VALUES (1)")), time.sleep(0.2)
    print(len(calls), "inserts; over 1 s:", [call for call in calls if call[1] > 1], "limping:", lab.run(db, LIMPING))
    return max(took for _, took in calls)


subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16G", "lab", lab.LAB], check=True)  # so that no disk sets the pace
with Zoned(n=6, port=PORT, flags=["--memory-mib", "512"]) as cluster:
    cluster.whole()
    db, first, *rivals = map(cluster.connect, [0, LOSSY[0], *LOSSY])
    lab.must(db, "CREATE TABLE sales (a integer); CREATE TABLE other (a integer)")
    marks = "".join(f"meta skgid {PORT + a} tcp dport {PORT + 30 + 3 * b}-{PORT + 32 + 3 * b} ct mark set 1;"
                    for x in LOSSY for y in SOUND for a, b in [(x, y), (y, x)])
    leaving = f"chain leaving {{ type filter hook output priority 0; {marks} }}"
    arriving = "chain arriving { type filter hook input priority 0; ct mark 1 numgen random mod 100 < 30 drop; }"
    subprocess.run(["nft", f"table ip lossy {{ {leaving}; {arriving}; }}"], check=True)
    time.sleep(25)
    assert any(lab.run(db, LIMPING) == [(2,)] or time.sleep(1) for _ in range(60)), "the zone does not step aside"
    threading.Thread(target=keep_inserting, args=(first, "other"), daemon=True).start()
    control = slowest_insert(20)
    for rival in rivals: threading.Thread(target=keep_inserting, args=(rival, "sales"), daemon=True).start()
    trial = slowest_insert(180)
assert control < 3, "the control fails"
lab.verdict(trial > 5, f"an insert takes {trial} s beside a limping node that writes its table, and else {control} s")
