"""A declared scenario that shuffles waited many seconds when two nodes fell silent while it ran.

Promise (docs/promises.md): "With two down no declared scenario waits 2 s longer".

What happened: five nodes with the default settings, 5 million rows, and a join key that may change. The scenario takes under
a second. Two nodes are paused during it, half a second apart, and it took about ten. The answer was right.

Cause: a shuffle began again from nothing for each lost node, and its later roll calls waited 3 s for each silent one.
"""
import signal, threading, time
from lab import *

ROWS = 5_000_000
ASK = "WHAT IF (UPDATE calls SET follows = follows + 1) SELECT * FROM chains"

with Cluster(n=5, flags=["--memory-mib", "768"]) as c, c.connect(0) as db:
    c.whole()
    must(db, f"""CREATE TABLE calls DISTRIBUTED BY (id) AS
                 SELECT n::bigint AS id, (n::bigint * 7919) % {ROWS} AS follows, n % 100 AS seconds FROM generate_series(1, {ROWS}) n""")
    must(db, """CREATE CAPTURE chains AS SELECT count(*) AS pairs, sum(a.seconds * b.seconds) AS product
                FROM calls a JOIN calls b ON b.id = a.follows ALLOW (UPDATE calls SET follows)""")
    late = []
    for _ in range(3):
        calm = [timed(must, db, ASK) for _ in range(3)]
        right, usual = calm[0][0], max(seconds for _, seconds in calm)
        pauses = [threading.Timer(after, c.kill, [i], {"sig": signal.SIGSTOP}) for i, after in ((4, usual / 3), (3, usual * 2 / 3 + 0.5))]
        for pause in pauses: pause.start()
        answer, seconds = timed(run, db, ASK)
        for pause in pauses: pause.join()
        print(f"all up: at most {usual} s; two paused: {answer} in {seconds} s; load {os.getloadavg()[0]:.0f}")
        late.append(answer != right or seconds > 2 * usual + 3)  # looser than the promise, for a busy machine
        c.kill(3, 4, sig=signal.SIGCONT), time.sleep(3), c.whole()
verdict(any(late), f"{sum(late)} of 3 scenarios waited far more than 2 s longer with two nodes down")
