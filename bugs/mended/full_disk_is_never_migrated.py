"""A folder of format 1 on a disk that has only its reserve left is never served again.

Promise (docs/operating.md): on a full disk "other reads and `DROP` go on".

Cause: the new manifests were refused like any file. No client could drop a table,
and the old program refused the folder.
"""
import os
import shutil
import subprocess

from lab import Cluster, mount_disk, must, verdict

ARCHIVE = os.path.dirname(__file__) + "/../../crates/whatif/tests/formats/0.2.3-alone.tar.gz"

c = Cluster()
mount_disk(c.data(0))
subprocess.run(["tar", "--extract", "--no-same-owner", "--file", ARCHIVE, "--directory", c.dir], check=True)
with open(c.data(0) + "/filler", "wb") as filler:
    os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(c.data(0)).free - (300 << 20))
with c:
    if serves := c.wait(0, within=0):
        assert c.sql(0, "SELECT count(*) FROM plans") == [(3,)]
        assert "53100" in c.sql(0, "INSERT INTO plans VALUES (9)"), "the reserve is not kept afterwards"
        must(c.connect(), "DROP TABLE calls CASCADE")
verdict(not serves, "the migration waits for room that only it can make")
