"""A recovery from a log with a damaged record leaves the voters with different databases, and the nodes refuse the catalog again.

Promise (docs/operating.md): "The catalog goes on from the best log among the voters that answer."

Cause: the log is cut at the damage, but its database has the later changes. The new voters replayed the log, and so had not.
"""
import glob, socket, struct, subprocess, time
from lab import Cluster, WHATIF, failed, verdict

KEY = b"whatif/state/names/late"

def damage_the_record_with(key, path):
    with open(path, "r+b") as log:
        content, start, end = log.read(), 0, 0
        place = content.index(key)
        while end <= place:
            start, (frame,) = end, struct.unpack_from("<Q", content, end)
            end += 8 + frame % 2**56 + (frame >> 56 & 7)
        log.seek(start + 6), log.write(b"\x01")  # in its length

def is_stored(node):
    return any(KEY in open(path, "rb").read() for path in glob.glob(f"{c.data(node)}/voter/etcd/member/snap/db"))

def count(node):
    end = time.time() + 30
    while failed(got := c.sql(node, "SELECT count(*) FROM late")) and time.time() < end: time.sleep(0.2)
    return got

with Cluster(n=3, flags=["--memory-mib", "512"]) as c:
    assert c.whole() is not None and not failed(c.sql(0, "CREATE TABLE late (id int)"))
    while not is_stored(0): time.sleep(0.1)
    time.sleep(1)
    c.kill(0, 1, 2), c.wipe(1, 2)
    damage_the_record_with(KEY, max(glob.glob(f"{c.data(0)}/voter/etcd/member/wal/*.wal")))
    c.start(0)
    while socket.socket().connect_ex(("127.0.0.1", int(c.peer(0).split(":")[1]))): time.sleep(0.1)
    subprocess.run([WHATIF, "cluster", "recover", "--via", c.peer(0), "--credentials", f"{c.dir}/credentials"], timeout=200, check=True)
    c.start(1, 2), c.wait(1, 2), c.whole(within=60)
    got = [is_stored(node) for node in range(3)]
    if all(got): got = [c.sql(0, "CREATE TABLE after (id int)"), *map(count, range(3))]
    print("we give", got, "\nright  ", right := ["CREATE TABLE", *[[(0,)]] * 3])
    verdict(got != right, "voters that join after a recovery have another database than their leader")
