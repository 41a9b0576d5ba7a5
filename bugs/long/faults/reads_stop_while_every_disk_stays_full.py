"""Reads are refused while something else keeps every disk full to the last block, the ballast's room too.

Promise (docs/operating.md, "When disks fill"): "Other reads and `DROP` go on". The same page admits the exception.

What happens: another program takes each block of five disks as soon as it is free. The catalog's log is then made to grow as
in some hours of heartbeats. Each voter exits when it saves a snapshot, and with three gone no lease is renewed.

Cause: a lease is renewed by a write to the catalog. See the journal for why that stays.
"""
import ssl
from http.client import HTTPException, HTTPSConnection
from lab import *

# Enough entries for four snapshots of each voter, since one may win the race for a block that has just been freed.
DISK_BYTES, ENTRIES, CLIENTS, WITHIN_S = 2 << 30, 60_000, 20, 300


def keep_full(folder):
    with open(folder + "/filler", "wb") as filler:
        size = 0
        while True:
            step = DISK_BYTES
            while step >= 1024:
                try:
                    os.posix_fallocate(filler.fileno(), size, step)
                    size += step
                except OSError: step //= 2
            time.sleep(0.05)


def append(client):
    """Deleting a key that is not there takes an entry, and changes nothing. A voter's exit must not end the entries."""
    folder, tls = f"{c.data(0)}/voter", ssl._create_unverified_context()
    tls.load_cert_chain(f"{folder}/voter.pem", f"{folder}/voter.key")
    etcd = HTTPSConnection("127.0.0.1", c.port + 31 + 3 * (client % c.n), context=tls, timeout=2)
    while not done.is_set():
        try:
            etcd.request("POST", "/v3/kv/deleterange", json.dumps({"key": "eA=="}))
            with etcd.getresponse() as response:
                if response.read() and response.status == 200: appended[client] += 1
        except (OSError, HTTPException): etcd.close(), time.sleep(0.2)


c, appended, done = Cluster(n=5, flags=["--memory-mib", "512"]), [0] * CLIENTS, threading.Event()
for node in range(c.n): mount_disk(c.data(node))
with c, c.connect(0) as db:
    c.whole()
    must(db, "CREATE TABLE notes (n int); SET unreachable_timeout = '2s'")
    for node in range(c.n): threading.Thread(target=keep_full, args=[c.data(node)], daemon=True).start()
    for client in range(CLIENTS): threading.Thread(target=append, args=[client], daemon=True).start()
    end = time.time() + WITHIN_S
    while not failed(answer := run(db, "SELECT count(*) FROM notes")) and sum(appended) < ENTRIES:
        assert time.time() < end, f"only {sum(appended)} entries were appended"
        time.sleep(0.2)
    done.set()
    verdict(failed(answer), f"after {sum(appended)} entries, with {sum(map(c.votes, range(c.n)))} voters: {answer}")
