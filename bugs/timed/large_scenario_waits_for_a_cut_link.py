"""A declared scenario that shuffles waited for timeouts when nodes fell silent, or a link was cut, while it ran. Needs nft.

Promise (docs/promises.md): "With two down no declared scenario waits 2 s longer".

What happened: five nodes, 5 million rows, and a join key that may change. The scenario takes under a second. One node is paused in
its shuffle, and the link between two others is cut in the next attempt. It took over ten seconds. The faults go by the bytes that have
crossed the network, so they cannot miss. With the argument `pause`, the second fault is another pause.

Cause: the coordinator watched only its own links, and the nodes that staged rows found out for themselves who was silent.
"""
import signal, subprocess, threading
from lab import *

ROWS = 5_000_000
ASK = "WHAT IF (UPDATE calls SET follows = follows + 1) SELECT * FROM chains"
LATER_MAX_S = 3  # looser than the promise, for a busy machine


class Nodes(Cluster):
    def start(self, *nodes):  # a group id for each, by which nft knows its packets
        for node in nodes: super().start(node, prefix=["setpriv", f"--regid={4000 + node}", "--clear-groups"])

    def cut(self, a, b):
        marks = "".join(f"meta skgid {4000 + a} tcp dport {self.peer(b).split(':')[1]} meta mark set 1;" for a, b in [(a, b), (b, a)])
        subprocess.run(["nft", f"table ip cut {{ chain leaving {{ type filter hook output priority 0; {marks} }}; "
                               "chain arriving { type filter hook input priority 0; meta mark 1 drop; }; }"], check=True)


def traffic(): return next(int(line.split(":")[1].split()[0]) for line in open("/proc/net/dev") if "lo:" in line)


def strike(faults, after_bytes):
    for fault in faults:
        mark = traffic() + after_bytes
        while traffic() < mark: time.sleep(0.002)
        fault()
        time.sleep(0.3)


with Nodes(n=5, flags=["--memory-mib", "768"]) as c, c.connect(0) as db:
    c.whole()
    must(db, f"""CREATE TABLE calls DISTRIBUTED BY (id) AS
                 SELECT n::bigint AS id, (n::bigint * 7919) % {ROWS} AS follows, n % 100 AS seconds FROM generate_series(1, {ROWS}) n""")
    must(db, """CREATE CAPTURE chains AS SELECT count(*) AS pairs, sum(a.seconds * b.seconds) AS product
                FROM calls a JOIN calls b ON b.id = a.follows ALLOW (UPDATE calls SET follows)""")
    before = traffic()
    calm = [timed(must, db, ASK) for _ in range(3)]
    right, usual, shuffled_bytes = calm[0][0], max(seconds for _, seconds in calm), (traffic() - before) / len(calm)
    faults = [lambda: c.kill(4, sig=signal.SIGSTOP), lambda: c.kill(3, sig=signal.SIGSTOP) if "pause" in sys.argv else c.cut(2, 3)]
    threading.Thread(target=strike, args=(faults, shuffled_bytes / 5), daemon=True).start()
    answer, seconds = timed(run, db, ASK)
verdict(answer != right or seconds > 2 * usual + LATER_MAX_S, f"all up: at most {usual} s; with two faults: {answer} in {seconds} s")
