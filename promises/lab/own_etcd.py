"""An operator's own etcd, and the episodes in which it is not what it was.

In each the true one is away for a time, and a false one answers in its place. Then the true one is
back, so nothing may have been lost: the nodes must have deleted nothing, and acknowledged nothing.
"""

import base64
import json
import shutil
import subprocess
import time
import urllib.request

from ..record import SAFE, now
from . import faults
from .disk import run
from .strain import repeating

URL, PRIVATE_URL = "http://127.0.0.1:2379", "http://127.0.0.1:2479"
# Longer than a node takes to collect what no name refers to.
ABSENCE_S = 25
START_S = 60


class OwnEtcd:
    def __init__(self, scratch, logs):
        self.folder, self.false_folder = scratch / "etcd", scratch / "false-etcd"
        self._log, self._process = logs / "etcd.log", None

    def start(self, folder, url=URL):
        flags = ["--listen-client-urls", url, "--advertise-client-urls", url]
        with self._log.open("ab") as log:
            self._process = subprocess.Popen(["etcd", "--data-dir", folder, *flags], stderr=log)
        deadline = now() + START_S
        while True:
            try:
                return _request(url, "range", key="whatif")
            except OSError:
                if now() > deadline:
                    raise
                time.sleep(0.1)

    def stop(self):
        self._process.kill()
        self._process.wait()

    def stop_and_copy(self):
        self.stop()
        run("cp", "--archive", "--sparse=always", self.folder, self.false_folder)


def _request(url, action, **fields):
    body = {name: base64.b64encode(text.encode()).decode() for name, text in fields.items()}
    urllib.request.urlopen(f"{url}/v3/kv/{action}", json.dumps(body).encode(), timeout=10).close()


def own_etcd_without_its_volume(stage, rng):
    _begin(stage, "emptied etcd").stop()
    _answer_falsely(stage, rng)


def own_etcd_loses_keys(stage, rng):
    """Somebody cleans up a shared etcd: all of the cluster's keys, or those of its names."""
    etcd = _begin(stage, "deleted keys")
    etcd.stop_and_copy()
    etcd.start(etcd.false_folder, PRIVATE_URL)
    prefix = rng.choice(["whatif", "whatif/state/names"])
    _request(PRIVATE_URL, "deleterange", key=f"{prefix}/", range_end=f"{prefix}0")
    etcd.stop()
    _answer_falsely(stage, rng)


def own_etcd_from_a_backup(stage, rng):
    """The backup lacks only a few commits, so its revision soon passes the true one's."""
    etcd = _begin(stage, "old etcd")
    etcd.stop_and_copy()
    etcd.start(etcd.folder)
    for _ in range(5):
        stage.expect_commit("after a restart of etcd")
    etcd.stop()
    _answer_falsely(stage, rng)


def _begin(stage, fault):
    stage.phase(SAFE, stage.cluster.nodes)
    stage.note(fault, [])
    return stage.cluster.own_etcd


def _answer_falsely(stage, rng):
    """At times all nodes restart meanwhile, and then know only what their disks say."""
    cluster, etcd = stage.cluster, stage.cluster.own_etcd
    etcd.start(etcd.false_folder)
    with repeating(lambda: stage.count_copies(since=now()), every_s=2):
        time.sleep(ABSENCE_S)
        if rng.random() < 0.5:
            stage.note("restart of all", cluster.nodes)
            with faults.all_down(cluster):
                pass
            time.sleep(ABSENCE_S)
    etcd.stop()
    shutil.rmtree(etcd.false_folder)
    etcd.start(etcd.folder)


DECK = [own_etcd_without_its_volume, own_etcd_loses_keys, own_etcd_from_a_backup]
