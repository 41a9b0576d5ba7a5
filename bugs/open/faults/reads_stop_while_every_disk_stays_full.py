"""Reads are refused while something else keeps every disk full to the last block, the ballast's room too.

Promise (docs/operating.md, "When disks fill"): "Other reads and `DROP` go on". The same page admits the exception.

What happens: another program takes each block of five disks as soon as it is free, beside statements that ask the catalog. Once a voter's
files have used the room that was allocated ahead, it exits. With three gone, no lease is renewed.

Cause: a lease is renewed by a write to the catalog. See the journal for why that stays.
"""
from lab import *

DISK_BYTES, WAIT_S = 2 << 30, 50


def mount(folder):
    with open(folder + ".image", "wb") as image: image.truncate(DISK_BYTES)
    os.makedirs(folder)
    subprocess.run(["mkfs.ext4", "-qF", "-m0", "-Jsize=16", "-Elazy_journal_init=1", image.name], check=True)
    subprocess.run(["mount", "-o", "loop,discard", image.name, folder], check=True)
    os.rmdir(folder + "/lost+found")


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


def write(node):
    with c.connect(node) as db:
        while True: run(db, "INSERT INTO notes VALUES (1)"), run(db, "SELECT * FROM missing"), time.sleep(0.002)


c = Cluster(n=5, flags=["--memory-mib", "512"])
for node in range(c.n): mount(c.data(node))
with c, c.connect(0) as db:
    c.whole()
    must(db, "CREATE TABLE notes (n int); SET unreachable_timeout = '5s'")
    for node in range(c.n):
        for _ in range(3): threading.Thread(target=write, args=[node], daemon=True).start()
        threading.Thread(target=keep_full, args=[c.data(node)], daemon=True).start()
    began = time.time()
    while not failed(answer := run(db, "SELECT count(*) FROM notes")) and time.time() < began + WAIT_S: time.sleep(0.2)
    verdict(failed(answer), f"after {time.time() - began:.0f} s: {answer}")
