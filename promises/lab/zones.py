"""Episodes in which a whole zone fails.

Each first gives the loaded cluster the zones that it needs, by a rolling restart, and strikes as soon as `survives_a_zone` is
true. The zones stay for the episodes that follow.
"""

from __future__ import annotations

import random
import signal
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from typing import TYPE_CHECKING

from ..record import ANSWERING, CALM, COPIES, PROMPT
from ..session import ask
from . import faults, members
from .cluster import Node

if TYPE_CHECKING:
    from ..witnesses import Witnesses
    from .stage import Stage

# Four must be left for a write.
NODES_MIN = 7
WRITES_RESUME_S = 30
# The second is long enough for the other zones to make the copies anew.
OUTAGES_S = [5, 40]
LOSSY_S = 30


def _zones(stage: Stage) -> list[list[Node]]:
    """The largest first."""
    zones = defaultdict(list)
    for node in stage.cluster.nodes:
        zones[node.zone].append(node)
    return sorted(zones.values(), key=len, reverse=True)


def _give(stage: Stage, names: list[str]) -> None:
    for node, name in zip(stage.cluster.nodes, names, strict=True):
        if node.zone != name:
            stage.phase(PROMPT, [node])
            stage.note("restart into a zone", [node])
            node.terminate()
            stage.await_exit(node, "stop")
            node.zone = name
            node.start()
            if not stage.await_whole(stage.cluster.nodes):
                return


def _any_zone(stage: Stage, rng: random.Random) -> list[Node]:
    if len(_zones(stage)) == 1:
        _give(stage, [f"zone-{node.index % 3}" for node in stage.cluster.nodes])
    return rng.choice(_zones(stage))


@contextmanager
def _amid_writes(stage: Stage, zone: list[Node], rng: random.Random) -> Iterator[Witnesses]:
    rest = stage.cluster.others(*zone)
    if stage.await_zones():
        stage.phase(CALM, [])
    with stage.witnessing(rest, [rng.choice(zone), rng.choice(rest)]) as witnesses:
        stage.await_coordinator(rng.choice(["create capture", "load"]))
        stage.phase(ANSWERING, zone)
        yield witnesses


def _expect_writes(stage: Stage, witnesses: Witnesses, zone: list[Node]) -> None:
    if not witnesses.await_write(WRITES_RESUME_S):
        stage.breach(f"no write was acknowledged within {WRITES_RESUME_S} s of the loss of a zone")
    if ask(stage.cluster.others(*zone)[0].address, "SELECT survives_a_zone FROM whatif.health") == [(True,)]:
        stage.breach("survives_a_zone is true with two zones left")


def _lose_for_good(stage: Stage, zone: list[Node], rng: random.Random) -> None:
    """The others must become whole without it. Then its nodes are retired, and new ones come in a new zone."""
    cluster, rest = stage.cluster, stage.cluster.others(*zone)
    with _amid_writes(stage, zone, rng) as witnesses:
        stage.note("zone lost for good", zone)
        for node in zone:
            node.signal(signal.SIGSTOP)
        with cluster.network.cut(zone, rest) if rng.random() < 0.5 else nullcontext():
            for node in zone:
                node.kill()
            _expect_writes(stage, witnesses, zone)
            if stage.await_whole(rest):
                stage.await_copies(rest, "without a zone")
    for node in zone:
        cluster.retire_dead(node.peer, via=rest[0])
        node.zone = f"{node.zone}-anew"
    stage.await_forgotten(zone, via=rest[0])
    members.join_anew(zone)


def zone_lost_for_good(stage: Stage, rng: random.Random) -> None:
    _lose_for_good(stage, _any_zone(stage, rng), rng)


def large_zone_lost_for_good(stage: Stage, rng: random.Random) -> None:
    """It has about half the nodes, or more. Every zone keeps a seed."""
    size = len(stage.cluster.nodes)
    spread = 3 * max(2, size // rng.choice([4, 6]))
    _give(stage, [f"zone-{index % 3 if index < spread else 0}" for index in range(size)])
    _lose_for_good(stage, _zones(stage)[0], rng)


def zone_down_and_back(stage: Stage, rng: random.Random) -> None:
    zone = _any_zone(stage, rng)
    with _amid_writes(stage, zone, rng) as witnesses, ExitStack() as stack:
        fault = rng.choice([faults.kill, faults.pause, faults.power_loss])
        for node in zone:
            node.signal(signal.SIGSTOP)
        for node in zone:
            stack.enter_context(stage.inflict(fault, node, rng))
        _expect_writes(stage, witnesses, zone)
        time.sleep(rng.choice(OUTAGES_S))


def zone_cut_off(stage: Stage, rng: random.Random) -> None:
    """Its nodes still hear each other, and their clients."""
    zone = _any_zone(stage, rng)
    network, rest = stage.cluster.network, stage.cluster.others(*zone)
    with _amid_writes(stage, zone, rng) as witnesses, network.cut(zone, rest), network.cut(rest, zone):
        stage.note("zone cut off", zone)
        _expect_writes(stage, witnesses, zone)
        time.sleep(rng.choice(OUTAGES_S))


def zone_drops_half_its_packets(stage: Stage, rng: random.Random) -> None:
    zone = _any_zone(stage, rng)
    with _amid_writes(stage, zone, rng) as witnesses, stage.cluster.network.lose(zone, stage.cluster.others(*zone), 50):
        stage.note("lossy zone", zone)
        began = time.monotonic()
        for after_s in (0, LOSSY_S):
            time.sleep(max(0, began + after_s - time.monotonic()))
            if not witnesses.await_write(WRITES_RESUME_S):
                stage.breach(f"no write was acknowledged in {WRITES_RESUME_S} s beside a zone that loses packets")


def load_without_two_holders(stage: Stage, rng: random.Random) -> None:
    """Only the largest zone still has a holder of some shard, and its substitutes must not all be there too."""
    cluster = stage.cluster
    _any_zone(stage, rng)
    stage.await_zones()
    *silent, left = sorted(cluster.holders_of_one_shard(rng), key=lambda node: node in _zones(stage)[0])
    with stage.lone_load(left, rng) as load:
        earlier = set(cluster.copies(cluster.nodes))
        stage.phase(ANSWERING, silent)
        stage.note("silent holder", silent)
        for node in silent:
            node.signal_alone(signal.SIGSTOP)
        is_acknowledged = load().ok
        copies = [cluster.copies(zone) for zone in _zones(stage)]
        for node in silent:
            node.signal_alone(signal.SIGCONT)
    crowded = {name for zone in copies for name in zone if zone[name] >= COPIES} - earlier
    if is_acknowledged and (exposed := [name for name in crowded if sum(name in zone for zone in copies) == 1]):
        stage.breach(f"{len(exposed)} files of an acknowledged load are in one zone only: {min(exposed)}")


# A card more changes every shuffle, so lower seeds go without.
LATER_DECK = [load_without_two_holders]
DECK = [zone_lost_for_good, large_zone_lost_for_good, zone_down_and_back, zone_cut_off, zone_drops_half_its_packets]
