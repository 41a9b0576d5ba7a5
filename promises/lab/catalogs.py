"""Episodes in which a copy of the catalog is damaged, is another cluster's, or is old."""

import os
import re
import shutil
import signal
import time
from contextlib import ExitStack, suppress

from ..record import ANSWERING, SAFE
from . import faults
from .disk import copy_paused

# Of names that are written once, and that the clients keep reading.
LASTING_KEYS = [b"names/shops", b"names/products", b"names/large"]
DAMAGE_S, ABSENCE_S = 6, 35


def damaged_catalog(stage, rng):
    """A bit flips in a key in the database of one running voter after another. etcd checks only its log."""
    damaged = []
    for node in stage.cluster.voters():
        key = rng.choice(LASTING_KEYS)
        at = rng.randrange(len(key))
        flipped = key[:at] + bytes([key[at] ^ 1]) + key[at + 1 :]
        stage.phase(ANSWERING, [node])
        stage.note("damaged catalog", [node])
        damaged.append(_overwrite(node, key, flipped))
        time.sleep(DAMAGE_S)
        # Damage that nothing has come across must not add to the next.
        _overwrite(node, flipped, key)
        if not stage.await_whole(stage.cluster.nodes):
            return
    if not any(damaged):
        raise RuntimeError("no voter's database has the keys that were to be damaged")


def _overwrite(node, old, new):
    """In the live record, and in stale copies that cannot be told from it. Tells whether it had any."""
    database = node.disk.folder / "voter/etcd/member/snap/db"
    with suppress(FileNotFoundError), database.open("r+b") as file:
        places = [found.start() for found in re.finditer(re.escape(old), file.read())]
        for place in places:
            os.pwrite(file.fileno(), new, place)
        return bool(places)
    return False


def foreign_folder(stage, rng):
    """All restart, and the first of them on its disk from an earlier cluster."""
    cluster = stage.cluster
    node = rng.choice(cluster.nodes[:5])
    folder, voters = cluster.foreign_folder(node), cluster.voters()
    stage.phase(SAFE, cluster.nodes)
    stage.note("foreign folder", [node])
    with faults.all_down(cluster):
        node.disk.replace_with_copy_of(folder)
        node.start()
        time.sleep(1)
    stage.expect_service_without([node], voters, "beside another cluster's folder")
    with stage.inflict(faults.empty_disk, node, rng):
        pass


def old_catalog_on_three_voters(stage, rng):
    """Three voters get old logs back while the other two are away. Nodes without a vote know better.

    Only the voters' own folders are old, so every file keeps its copies. Where all nodes vote, all
    restart, and what they remember is what their disks say.
    """
    cluster = stage.cluster
    voters = cluster.voters()
    rng.shuffle(voters)
    restored = voters[:3]
    stage.phase(SAFE, cluster.nodes)
    backups = {node: cluster.scratch / f"voter-{node.index}" for node in restored}
    for node in restored:
        node.signal(signal.SIGSTOP)
    for node, backup in backups.items():
        copy_paused(node.disk.folder / "voter", backup)
    for node in restored:
        node.signal(signal.SIGCONT)
    for _ in range(5):
        stage.await_commit()
    with ExitStack() as absent:
        for node in voters[3:]:
            absent.enter_context(stage.inflict(faults.kill, node, rng))
        for node in restored:
            node.kill()
        for node, backup in backups.items():
            stage.note("old catalog", [node])
            with suppress(FileNotFoundError):
                shutil.rmtree(node.disk.folder / "voter")
            shutil.move(backup, node.disk.folder / "voter")
            node.start()
        time.sleep(ABSENCE_S)


DECK = [damaged_catalog, foreign_folder, old_catalog_on_three_voters]
