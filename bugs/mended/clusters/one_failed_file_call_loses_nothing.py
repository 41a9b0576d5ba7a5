"""Each file call fails once, in turn, at a lone node's start, recovery, backup and restore. Nothing may be lost.

Promise: docs/operating.md: a restart loses nothing. docs/recovery.md: a backup that succeeds can be restored, and a restore is whole or absent.
"""
import itertools
import os
import shutil
import signal
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import lab
from file_calls import Fault

ARCHIVES, SOUND = f"{lab.LAB}/archives", f"{lab.LAB}/sound"
FLAGS = ["--memory-mib", "512", "--backup-folder", ARCHIVES, "--shards", "1"]
SUM, RIGHT = "SELECT sum(n) FROM payments", [(5050,)]


class Trial(Fault):
    """A node on a copy of the sound folder, and one call that is to fail."""

    def __init__(self, node: lab.Cluster, failing: int) -> None:
        super().__init__(f"{node.dir}/armed", failing)
        self.node = node
        node.wipe(0), shutil.copytree(SOUND, node.data(0))

    def restart(self) -> None:
        self.node.kill(0), self.node.start(0)
        assert self.node.wait(0), self.node.log(0)


def start(trial: Trial) -> bool:
    trial.arm(), trial.node.start(0, prefix=trial.prefix(trial.node.data(0))), trial.node.wait(0)
    has_failed = trial.disarm()
    trial.restart()
    return has_failed


def recovery(trial: Trial) -> bool:
    data = trial.node.data(0)
    trial.arm(), subprocess.run([*trial.prefix(data), lab.WHATIF, "cluster", "recover", "--data", data], capture_output=True)
    has_failed = trial.disarm()
    trial.node.start(0)
    assert trial.node.wait(0), trial.node.log(0)
    return has_failed


def backup(trial: Trial) -> bool:
    node, archive = trial.node, f"{ARCHIVES}/{trial.failing}"
    node.start(0, prefix=trial.prefix(archive)), node.wait(0), trial.arm()
    outcome, has_failed = node.sql(0, f"BACKUP TO '{archive}'"), trial.disarm()
    if not lab.failed(outcome) or node.sql(0, f"SHOW BACKUPS IN '{archive}'"):
        lab.must(node.connect(), "DROP TABLE payments"), lab.must(node.connect(), f"RESTORE FROM '{archive}'")
    return has_failed


def restore(trial: Trial) -> bool:
    node, archive = trial.node, f"{ARCHIVES}/sound"
    node.start(0, prefix=trial.prefix(archive)), node.wait(0), lab.must(node.connect(), "DROP TABLE payments"), trial.arm()
    outcome, has_failed = node.sql(0, f"RESTORE FROM '{archive}'"), trial.disarm()
    if lab.failed(outcome):
        lab.must(node.connect(), f"RESTORE FROM '{archive}'")
    return has_failed


def losses(place: int, step: Callable[[Trial], bool]) -> list[str]:
    node, found = lab.Cluster(step.__name__, port=15432 + place, flags=FLAGS), []
    for failing in itertools.count():
        try:
            has_failed = step(Trial(node, failing))
            assert (got := node.sql(0, SUM)) == RIGHT, got
        except AssertionError as loss:
            has_failed = True
            found.append(f"{step.__name__}, call {failing}: {loss}")
        node.kill(0)
        if not has_failed or len(found) > 3:
            print(f"{step.__name__}: {failing} calls have failed in turn", *found, sep="\n  ")
            assert failing > 0, "the shim does nothing"
            return found


os.mkdir(ARCHIVES)
with lab.Cluster(flags=FLAGS) as first:
    for text in "CREATE TABLE payments AS SELECT generate_series(1, 99) AS n", "INSERT INTO payments VALUES (100)":
        lab.must(first.connect(), text), lab.must(first.connect(), f"BACKUP TO '{ARCHIVES}/sound'")
    first.kill(0, sig=signal.SIGTERM), shutil.copytree(first.data(0), SOUND)
with ThreadPoolExecutor(4) as pool:
    lab.verdict(any(list(pool.map(losses, range(4), [start, recovery, backup, restore]))), "one failed call has lost data")
