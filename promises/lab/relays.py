"""Episodes aimed at the nodes through which others reach a placement group, or exchange rows.

A node takes a group's members as its relays in the order in which they joined, from a place of its
own. So two neighbours are the first and the second choice of some nodes in every other group.
"""

import time
from contextlib import ExitStack

from ..record import ANSWERING, PROMPT, now
from ..session import ask
from . import faults

# Longer than a statement's timeout, and than any connection's.
OUTAGE_S = 15
AWAITING_SHUFFLE_S = 15
# So many nodes are asked how many are up.
WITNESSES = 12


def two_relays_down(stage, rng):
    relays, _ = _neighbours(stage.cluster, rng)
    stage.phase(PROMPT, relays)
    with ExitStack() as stack:
        for relay in relays:
            stack.enter_context(stage.inflict(rng.choice(faults.OUTAGES), relay, rng))
        time.sleep(OUTAGE_S)


def two_relays_cut_off_from_their_group(stage, rng):
    """They still answer those who chose them, and say that nobody else in the group does."""
    relays, group = _neighbours(stage.cluster, rng)
    _cut(stage, rng, relays, [node for node in group if node not in relays])


def two_relays_cut_off_from_other_groups(stage, rng):
    """Their own group still reaches them, so they may well stay listed as up."""
    relays, group = _neighbours(stage.cluster, rng)
    _cut(stage, rng, relays, stage.cluster.others(*group))


def _cut(stage, rng, relays, others):
    cluster = stage.cluster
    stage.phase(ANSWERING, relays)
    stage.note("cut-off relay", relays)
    with cluster.network.cut(relays, others), cluster.network.cut(others, relays):
        time.sleep(OUTAGE_S)
        for node in rng.sample(cluster.others(*relays), len(cluster.nodes) - 2)[:WITNESSES]:
            for (up,) in ask(node.address, "SELECT nodes_up FROM whatif.health") or []:
                if up < len(cluster.nodes) - len(relays):
                    stage.breach(f"node {node.index} counts only {up} nodes as up")


def _neighbours(cluster, rng):
    """Two of them, and their group. Voters are passed over, since they may be the last choice."""
    voters = cluster.voters()
    group = rng.choice(cluster.cells())
    candidates = [node for node in group if node not in voters]
    if len(candidates) < 2:
        candidates = group
    start = rng.randrange(len(candidates) - 1)
    return candidates[start : start + 2], group


def exchange_interrupted(stage, rng):
    """Two nodes are lost while rows move: any two but the coordinator, which is owed its answer."""
    cluster = stage.cluster
    with stage.exchanging() as session:
        deadline = now() + AWAITING_SHUFFLE_S
        while not (call := session.current) and now() < deadline:
            time.sleep(0.005)
        victims = rng.sample([n for n in cluster.nodes if not call or n.index != call.node], 2)
        stage.phase(PROMPT, victims)
        time.sleep(rng.uniform(0, 0.15))
        with ExitStack() as stack:
            for victim in victims:
                stack.enter_context(stage.inflict(rng.choice(faults.OUTAGES), victim, rng))
            time.sleep(rng.uniform(2, 8))


# These need several placement groups.
DECK = [two_relays_down, two_relays_cut_off_from_their_group, two_relays_cut_off_from_other_groups]
