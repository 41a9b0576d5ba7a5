"""Reads are refused while something else keeps every disk full to the last block, the ballast's room too.

Promise (docs/operating.md, "When disks fill"): "Other reads and `DROP` go on". The same page admits the exception.

What happens: another program takes each block of five disks as soon as it is free. The catalog's log is then made to grow by as
many entries as an hour's heartbeats bring. Each voter exits when it saves a snapshot, and with three gone no lease is renewed.

Cause: a lease is renewed by a write to the catalog. See the journal for why that stays.
"""
import itertools, ssl
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException, HTTPSConnection
from lab import *

DISK_BYTES, ENTRIES, CLIENTS = 2 << 30, 15_000, 20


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
    """Deleting a key that is not there takes an entry, and changes nothing."""
    folder, tls = f"{c.data(0)}/voter", ssl._create_unverified_context()
    tls.load_cert_chain(f"{folder}/voter.pem", f"{folder}/voter.key")
    etcd = HTTPSConnection("127.0.0.1", c.port + 31 + 3 * (client % c.n), context=tls, timeout=4)
    try:
        while next(entries) < ENTRIES:
            etcd.request("POST", "/v3/kv/deleterange", json.dumps({"key": "eA=="}))
            etcd.getresponse().read()
    except (OSError, HTTPException): pass


c, entries = Cluster(n=5, flags=["--memory-mib", "512"]), itertools.count()
for node in range(c.n): mount_disk(c.data(node))
with c, c.connect(0) as db:
    c.whole()
    must(db, "CREATE TABLE notes (n int); SET unreachable_timeout = '2s'")
    for node in range(c.n): threading.Thread(target=keep_full, args=[c.data(node)], daemon=True).start()
    with ThreadPoolExecutor(CLIENTS) as pool: list(pool.map(append, range(CLIENTS)))
    end = time.time() + 10
    while not failed(answer := run(db, "SELECT count(*) FROM notes")) and time.time() < end: time.sleep(0.2)
    verdict(failed(answer), f"after {next(entries)} entries: {answer}")
