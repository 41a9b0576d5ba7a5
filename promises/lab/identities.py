"""Episodes in which a process takes itself for what it no longer is, or never was."""

import re
import signal
import struct
import time
from contextlib import ExitStack, contextmanager

from ..record import ANSWERING, PROMPT, SAFE, now
from ..session import ask
from . import faults
from .network import ELSEWHERE
from .strain import repeating

# Longer than a lease, so that writes go on without the node.
SUSPENSION_S = 12
# Long enough to be given up for lost, or to be let in.
ABSENCE_S = 20
WAKING_S = 3
# A clone wins about every second race.
RACES = 5


def suspended_machine(stage, rng):
    """Its monotonic clock stands still meanwhile, and its clients reach it before its peers do."""
    cluster = stage.cluster
    (node,) = stage.aim(1, rng)
    suspended = cluster.scratch / "suspended"
    suspended.write_bytes(struct.pack("l", 0))
    stage.phase(PROMPT, [node])
    node.kill()
    node.start(environment=cluster.shims(SUSPENDED_FILE=suspended))
    if not stage.await_whole(cluster.nodes):
        return
    stage.note("suspension", [node])
    with stage.reading_through(node), faults.isolation(cluster, node, rng):
        began = now()
        node.signal(signal.SIGSTOP)
        stage.await_commit()
        time.sleep(max(0, began + SUSPENSION_S - now()))
        with suspended.open("r+b") as file:
            file.write(struct.pack("l", int(now() - began)))
        node.signal(signal.SIGCONT)
        time.sleep(WAKING_S)
    time.sleep(WAKING_S)
    node.kill()
    node.start()


def replaced_machine_wakes(stage, rng):
    """A machine hangs, and another is given its address. Then it wakes, with its clients still there."""
    node = _without_a_vote(stage.cluster, rng)
    stage.phase(ANSWERING, [node])
    node.signal(signal.SIGSTOP)
    node.signal_voter(signal.SIGKILL)
    with _twin(stage, node, cloned=rng.random() < 0.5):
        time.sleep(ABSENCE_S)
        node.signal(signal.SIGCONT)
        with stage.reading_through(node):
            time.sleep(ABSENCE_S)


def twin_beside_a_living_node(stage, rng):
    """A second machine is started from a snapshot of a running one, and the address leads to it."""
    node = _without_a_vote(stage.cluster, rng)
    stage.phase(ANSWERING, [node])
    with _twin(stage, node, cloned=True), stage.cluster.network.strand(node):
        with stage.reading_through(node):
            time.sleep(2 * ABSENCE_S)


def _without_a_vote(cluster, rng):
    """If there is one. The twins' voters would need the same ports, where only nodes can be moved."""
    return rng.choice(cluster.others(*cluster.voters()) or cluster.nodes)


@contextmanager
def _twin(stage, node, cloned):
    """Afterwards the twin is switched off with its disk, and the node is restarted."""
    cluster = stage.cluster
    stage.note("twin", [node])
    folder = cluster.scratch / "twin"
    with node.twin(folder, cloned) as twin, cluster.network.redirect(node):
        twin.start(environment=cluster.shims(LISTEN_ON=ELSEWHERE))
        yield
        twin.kill()
    node.kill()
    node.start()


def clone_races_its_original(stage, rng):
    """All restart, several times, and one of them on a copy of the disk with the best log."""
    cluster = stage.cluster
    clone = _without_a_vote(cluster, rng)
    stage.phase(SAFE, cluster.nodes)
    for _ in range(RACES):
        original = next(node for node in cluster.voters() if node is not clone)
        vote, missing = _vote_of(original), [clone] if clone.votes() else []
        stage.note("cloned disk", [clone])
        for node in cluster.others(original):
            node.kill()
        time.sleep(0.5)
        # Without the flag it would only exit.
        with clone.configured(**{"moved-from": original.peer}), faults.all_down(cluster):
            clone.disk.replace_with_copy_of(original.disk.folder)
        votes = set()
        with repeating(lambda votes=votes: votes.add(_vote_of(clone)), every_s=0.05):
            stage.recover_if_asked(missing)
            is_serving = stage.await_catalog(cluster.others(clone))
        if vote and vote in votes:
            stage.breach(f"node {clone.index} votes as node {original.index}, whose clone it is")
        with stage.inflict(faults.empty_disk, clone, rng):
            pass
        if not is_serving or not stage.await_whole(cluster.nodes):
            return


def _vote_of(node):
    """The number by which the other voters know its voter, if it runs one."""
    found = re.search(r'\netcd_server_id\{server_id="(\w+)"', node.voter_metrics())
    return found and found[1]


def all_under_other_names(stage, rng):
    """All restart with every address spelt another way, and later with the old spelling again.

    A node's certificate has only the host that it goes by, so the old addresses lead nowhere.
    """
    _respell(stage, "localhost")


def all_under_names_in_capitals(stage, rng):
    """The same, with `--by-name`. Certificates ignore case, so each node answers to both names."""
    _respell(stage, "LOCALHOST")


def _respell(stage, host):
    cluster = stage.cluster
    stage.phase(SAFE, cluster.nodes)
    stage.note("other name", cluster.nodes)
    seeds = ",".join(f"{host}:{node.peer_port}" for node in cluster.nodes[:5])
    with ExitStack() as names, faults.all_down(cluster):
        for node in cluster.nodes:
            names.enter_context(node.configured(peer=f"{host}:{node.peer_port}"))
            if not cluster.own_etcd:
                names.enter_context(node.configured(seeds=seeds))
    # No disk is lost, so no file may lack a copy at any time.
    with repeating(lambda: stage.count_copies(since=now()), every_s=2):
        time.sleep(ABSENCE_S)
    with faults.all_down(cluster):
        pass
    # Those that joined under the other names are dead nodes now, which the operator is to retire.
    if stage.await_catalog(cluster.nodes):
        listed = ask(cluster.nodes[0].address, "SELECT address FROM whatif.nodes") or []
        for (address,) in listed:
            if address.startswith(host):
                cluster.retire_dead(address)


DECK = [
    suspended_machine,
    replaced_machine_wakes,
    twin_beside_a_living_node,
    clone_races_its_original,
    all_under_other_names,
]
BY_NAME_DECK = [all_under_names_in_capitals]
