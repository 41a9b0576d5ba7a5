"""whatif.health counted a rotten copy until something read it, however long that took.

Promise (promises/list.md, P47): `under_replicated` is 0 exactly when everything has all its copies, each verified within the period.
What happens: a bit flips in one node's copy of a table. For 20 s nothing is said to be missing, and nothing is repaired.
Cause: rot leaves no trace, and nothing bounded the time until the scrub read the file again.
"""
import mmap
import os
import time
from pathlib import Path

import lab


def on_the_disk(path):
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return file.read()


cluster = lab.Cluster(n=3, flags=["--memory-mib", "512", "--verified-within-s", "10"])
lab.mount_disk(cluster.data(2))
with cluster:
    lab.must(db := cluster.connect(), "CREATE TABLE t AS SELECT md5(i::text) FROM generate_series(1, 20000) i")
    assert cluster.whole() is not None
    time.sleep(3)
    copy = max(Path(cluster.data(2), "store/segments").iterdir(), key=lambda path: path.stat().st_size)
    sound = copy.read_bytes()
    # Beneath the file system, since a write to the file would leave a trace.
    with open(cluster.data(2) + ".image", "r+b") as image, mmap.mmap(image.fileno(), 0) as blocks:
        assert (place := blocks.find(sound[8192:8256])) >= 0
        blocks[place] ^= 1
    assert on_the_disk(copy) != sound, "the copy has not rotted"

    def is_noticed():
        time.sleep(0.5)
        return lab.must(db, "SELECT under_replicated FROM whatif.health") != [(0,)] or not copy.exists() or on_the_disk(copy) == sound

    shows = not any(is_noticed() for _ in range(40))
lab.verdict(shows, "a file has two sound copies, and no copy is said to be missing")
