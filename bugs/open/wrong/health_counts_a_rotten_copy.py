"""whatif.health counts a rotten copy until something reads it.

Promise (promises/list.md, P47): `under_replicated` is 0 exactly when everything has all its copies.
What happens: a bit flips in one node's copy of a table. For 20 s nothing is said to be missing, and nothing is repaired.
Cause: rot leaves no trace, and the scrub (crates/cluster/src/replication/repair.rs) rests ten minutes before each pass.
"""
import time
from pathlib import Path

import lab

with lab.Cluster(n=3, flags=["--memory-mib", "512"]) as cluster:
    lab.must(cluster.connect(), "CREATE TABLE t AS SELECT md5(i::text) FROM generate_series(1, 20000) i")
    assert cluster.whole() is not None
    files = [path for path in Path(cluster.data(2), "store/segments").rglob("*") if path.is_file()]
    copy = max(files, key=lambda path: path.stat().st_size)
    sound = copy.read_bytes()
    with copy.open("r+b") as file:
        file.seek(len(sound) // 2), file.write(bytes([sound[len(sound) // 2] ^ 1]))

    def is_noticed():
        time.sleep(0.5)
        is_missing = lab.must(cluster.connect(), "SELECT under_replicated FROM whatif.health") != [(0,)]
        return is_missing or not copy.exists() or copy.read_bytes() == sound

    shows = not any(is_noticed() for _ in range(40))
lab.verdict(shows, "a file has two sound copies, and no copy is said to be missing")
