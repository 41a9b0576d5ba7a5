"""A cluster whose first seed has a later etcd than the others never starts, and no node's log says why.

Promise: docs/operating.md: a node whose etcd is too old says so, and the cluster starts once that is replaced.
What happened: the seed founded the catalog alone, at its version. The others were added, exited and were removed, without
  end. Their logs said only "this node's voter has exited; see voter/etcd.log", and each attempt emptied that file.
Cause: etcd raises a catalog's version to that of its oldest member, never lowers it, and exits under a higher one.
The older etcd is a stand-in: a copy of the installed one with a lower number, which makes etcd's own check fail.
"""

import os
import re
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import lab

PATH = os.environ["PATH"]
minor, patch = re.search(r"3\.(\d+)\.(\d+)", subprocess.check_output(["etcd", "--version"], text=True)).groups()
installed, older = f"3.{minor}.{patch}", f"3.{int(minor) - 1}.{patch}"
stand_in = Path(lab.LAB, "older/etcd")
stand_in.parent.mkdir()
stand_in.write_bytes(Path(shutil.which("etcd")).read_bytes().replace(installed.encode(), older.encode()))
stand_in.chmod(0o700)


def comes_true(holds: Callable[[], bool]) -> bool:
    end = time.monotonic() + 120
    while not holds():
        if time.monotonic() > end:
            return False
        time.sleep(0.3)
    return True


def names_the_cause(node: int) -> bool:
    return any(f"etcd {older}" in line and "version" in line for line in cluster.log(node, 1000).splitlines())


def writes() -> bool:
    return not lab.failed(cluster.sql(0, "CREATE TABLE IF NOT EXISTS t (a integer); INSERT INTO t VALUES (1)"))


cluster = lab.Cluster(n=3, flags=["--memory-mib", "768"])
cluster.start(0)
cluster.start(1, 2, prefix=["env", f"PATH={stand_in.parent}:{PATH}"])
# It does start if the others join before the seed's etcd has set the catalog's version.
is_stuck = not comes_true(lambda: names_the_cause(1) or names_the_cause(2) or writes())
print(cluster.log(1), cluster.log(2), sep="\n")
stand_in.unlink()
assert comes_true(writes), "the cluster does not start with the same etcd on all nodes"
lab.verdict(is_stuck, "the cluster does not start, and does not say why")
