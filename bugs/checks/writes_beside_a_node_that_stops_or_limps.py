"""P48: no write waits for a node that stops cleanly or limps. On SIGTERM running statements may finish for `--drain-s`.

A write that does wait for a node waits out its lease, which is 7 s at most and was renewed lately. So each is held to the longest
wait with all nodes up, plus `GRACE_S`. That is also what docs/operating.md allows if the node was a voter,
a shorter wait that is a known issue: journal/bugs/writes_wait_for_a_limping_voter.md.
"""
from concurrent.futures import ThreadPoolExecutor
from lab import *

GRACE_S, WATCH_S, DRAIN_S, NOTICED_WITHIN_S, EXIT_WITHIN_S = 2, 10, 5, 60, 10
broken = []


def write_for(seconds):
    """The longest wait. A refusal is a broken promise."""
    waits, end = [], time.time() + seconds
    while time.time() < end:
        outcome, wait_s = timed(run, writer, "INSERT INTO t SELECT generate_series(1, 200)")
        if failed(outcome): broken.append(outcome)
        waits.append(wait_s)
    return max(waits)


def hold(circumstance):
    print(f"{circumstance}: {(wait_s := write_for(WATCH_S))} s")
    if wait_s > calm_s + GRACE_S: broken.append(f"a write waited {wait_s} s {circumstance}")


def restart(node):
    c.procs[node].wait(), c.start(node), c.wait(node)
    assert all(c.whole(other) is not None for other in range(c.n))


def pick(votes): return next(node for node in range(1, c.n) if c.votes(node) == votes)


def limp(node, ended):
    while not ended.wait(0.03): c.kill(node, sig=signal.SIGSTOP), time.sleep(0.97), c.kill(node, sig=signal.SIGCONT)


def load_through_a_stop(node, rest_s):
    """A COPY that is half sent when its node is told to stop. Returns whether it was acknowledged, and when the node was gone."""
    exit_s = None
    try:
        with c.connect(node).cursor().copy("COPY drained FROM STDIN") as copy:
            copy.write("1\n"), time.sleep(1), c.procs[node].terminate()
            with suppress(subprocess.TimeoutExpired): exit_s = timed(c.procs[node].wait, rest_s)[1]
            copy.write("2\n")
    except psycopg.Error: return False, exit_s
    return True, exit_s


with Cluster(n=7, flags=["--drain-s", str(DRAIN_S)]) as c, c.connect(0) as writer, ThreadPoolExecutor(1) as pool:
    assert c.whole() is not None
    must(writer, "CREATE TABLE t (a integer) DISTRIBUTED BY (a); CREATE TABLE drained (a integer)")
    print(f"with all up: {(calm_s := write_for(WATCH_S))} s")
    for votes in False, True:
        threading.Timer(1, c.procs[node := pick(votes)].terminate).start()
        hold(f"beside a stopped node {'with' if votes else 'without'} a vote")
        restart(node)
    for votes in False, True:
        limping = pool.submit(limp, pick(votes), ended := threading.Event())
        try:
            deadline = time.time() + NOTICED_WITHIN_S
            while "limping" not in str(run(writer, "SELECT * FROM whatif.nodes")) and time.time() < deadline: time.sleep(0.3)
            if time.time() > deadline: broken.append("a limping node was not put aside")
            hold(f"beside a limping node {'with' if votes else 'without'} a vote")
        finally: ended.set()
        limping.result()
        assert all(c.whole(node) is not None for node in range(c.n))

    print("a statement that ends in time:", in_time := load_through_a_stop(node := pick(False), 1))
    restart(node)
    print("one that does not:", too_late := load_through_a_stop(node, DRAIN_S + EXIT_WITHIN_S))
    if not in_time[0]: broken.append("a running statement was not let finish")
    if too_late[0] or (too_late[1] or 0) < DRAIN_S: broken.append("the node did not go by --drain-s")
    if (rows := run(writer, "SELECT a FROM drained ORDER BY a")) != [(1,), (2,)]: broken.append(f"the two loads left {rows}")
verdict(broken, f"P48 {broken}")
