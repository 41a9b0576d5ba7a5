"""Episodes aimed at the node that carries a placement group's heartbeats, and so its leases.

That is the first of the group to have joined, and after it the first of the next groups, and the next of its own. A voter
needs none. Commits never cease meanwhile, and each is looked for on the delegate and on some of its members.
"""

from __future__ import annotations

import random
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from typing import TYPE_CHECKING

from ..record import ANSWERING, PROMPT
from ..session import connect
from . import faults
from .cluster import Cluster, Node

if TYPE_CHECKING:
    from .stage import Stage

# Over two leases.
OUTAGE_S = 16
# About when a delegate is overdue, and when a lease ends.
STUTTERS_S = [0.8, 1.5, 3.2, 6.5, 7.5]
# A node that has had no reader for so long gets fewer notices.
QUIET_S = 122
MEMBERS_WATCHED = 3
# Together they are less than a heartbeat's timeout.
UNSUSPECTED_S, ANSWERED_S, LATE_S = 0.2, 1, 5.5


@dataclass
class Delegation:
    delegate: Node
    stand_in: Node
    members: list[Node]


def _delegation(cluster: Cluster, rng: random.Random) -> Delegation:
    groups, voters = cluster.cells(), cluster.voters()
    place = rng.randrange(len(groups))
    delegate, *rest = groups[place]
    stand_in = groups[(place + 1) % len(groups)][0] if len(groups) > 1 else rest[0]
    members = [node for node in rest if node not in voters] or rest
    return Delegation(delegate, stand_in, rng.sample(members, len(members)))


@contextmanager
def _amid_commits(stage: Stage, rng: random.Random) -> Iterator[Delegation]:
    aim = _delegation(stage.cluster, rng)
    watched = [aim.delegate, *aim.members[:MEMBERS_WATCHED]]
    writers = stage.cluster.others(aim.delegate, aim.stand_in, aim.members[0])
    with stage.witnessing(writers, watched):
        time.sleep(rng.uniform(1, 4))
        yield aim
        time.sleep(2)


@contextmanager
def _parted(cluster: Cluster, these: list[Node], those: list[Node]) -> Iterator[None]:
    with cluster.network.cut(these, those), cluster.network.cut(those, these):
        yield


def delegate_and_its_stand_in_down(stage: Stage, rng: random.Random) -> None:
    """The second goes at once, or as the members turn to it."""
    with _amid_commits(stage, rng) as aim, ExitStack() as stack:
        stage.phase(PROMPT, [aim.delegate, aim.stand_in])
        for node in (aim.delegate, aim.stand_in):
            stack.enter_context(stage.inflict(rng.choice(faults.OUTAGES), node, rng))
            time.sleep(rng.choice([0, 1.2, 3]))
        time.sleep(OUTAGE_S)


def delegate_cut_one_way(stage: Stage, rng: random.Random) -> None:
    """From the voters, from its members, or from all."""
    cluster = stage.cluster
    with _amid_commits(stage, rng) as aim:
        voters = [node for node in cluster.voters() if node is not aim.delegate]
        sides = rng.sample([[aim.delegate], rng.choice([voters, aim.members, cluster.others(aim.delegate)])], 2)
        stage.phase(ANSWERING, [aim.delegate])
        stage.note("delegate cut one way", [aim.delegate])
        with rng.choice([cluster.network.cut, cluster.network.bar])(*sides):
            time.sleep(OUTAGE_S)


def delegate_marooned_with_a_member(stage: Stage, rng: random.Random) -> None:
    """The two still hear each other, and neither may take that for a lease."""
    with _amid_commits(stage, rng) as aim:
        island = [aim.delegate, aim.members[0]]
        stage.phase(ANSWERING, island)
        stage.note("marooned delegate", island)
        with _parted(stage.cluster, island, stage.cluster.others(*island)):
            time.sleep(OUTAGE_S)


def member_hears_only_a_stuttering_delegate(stage: Stage, rng: random.Random) -> None:
    """No writer can warn the member, and its heartbeats and their answers are held up for about a lease."""
    with _amid_commits(stage, rng) as aim:
        victims = [aim.delegate, aim.members[0]]
        stage.phase(ANSWERING, victims)
        stage.note("stuttering delegate", victims)
        with _parted(stage.cluster, aim.members[:1], stage.cluster.others(*victims)):
            _stutter(aim.delegate, rng)


def _stutter(node: Node, rng: random.Random) -> None:
    for stutter_s in rng.sample(STUTTERS_S, len(STUTTERS_S)):
        time.sleep(rng.uniform(0.05, 2))
        node.signal_alone(signal.SIGSTOP)
        time.sleep(stutter_s)
        node.signal_alone(signal.SIGCONT)


def member_wakes_to_its_delegates_old_answer(stage: Stage, rng: random.Random) -> None:
    """The answer waits in its socket for longer than a lease, and is then all that it hears."""
    cluster = stage.cluster
    with _amid_commits(stage, rng) as aim:
        member = aim.members[0]
        stage.phase(PROMPT, [aim.delegate, member])
        stage.note("old answer of a delegate", [aim.delegate, member])
        aim.delegate.signal_alone(signal.SIGSTOP)
        time.sleep(0.9)
        member.signal(signal.SIGSTOP)
        aim.delegate.signal_alone(signal.SIGCONT)
        time.sleep(OUTAGE_S)
        with _parted(cluster, [member], cluster.others(member)):
            member.signal(signal.SIGCONT)
            time.sleep(OUTAGE_S / 3)


def members_last_answer_comes_late(stage: Stage, rng: random.Random) -> None:
    """Unlike the old answer, this one is still awaited, and no writer's warning waits beside it.

    An unknown name has the member send its heartbeat at once, before it can suspect the delegate.
    """
    cluster = stage.cluster
    with _amid_commits(stage, rng) as aim:
        member = aim.members[0]
        stage.phase(ANSWERING, [aim.delegate, member])
        stage.note("late answer of a delegate", [aim.delegate, member])
        with closing(connect(member.address)) as connection, _parted(cluster, [member], cluster.others(aim.delegate, member)):
            aim.delegate.signal_alone(signal.SIGSTOP)
            connection.pgconn.send_query(b"TABLE unknown_name")
            time.sleep(UNSUSPECTED_S)
            member.signal(signal.SIGSTOP)
            aim.delegate.signal_alone(signal.SIGCONT)
            time.sleep(ANSWERED_S)
            with _parted(cluster, [member], [aim.delegate]):
                time.sleep(LATE_S)
                member.signal(signal.SIGCONT)
                time.sleep(OUTAGE_S / 2)


def idle_members_are_asked(stage: Stage, rng: random.Random) -> None:
    """Each has its first reader for minutes just after a write in another group, while its delegate stutters."""
    writers, (delegate, *members) = rng.sample(stage.cluster.cells(), 2)
    with stage.hushed():
        time.sleep(QUIET_S)
        with stage.witnessing(writers, *([member] for member in members)):
            stage.phase(ANSWERING, [delegate])
            stage.note("stuttering delegate", [delegate])
            _stutter(delegate, rng)


# These need several placement groups.
GROUPS_DECK = [idle_members_are_asked]
# A card more changes every shuffle, so lower seeds go without.
LATER_DECK = [members_last_answer_comes_late]
DECK = [
    delegate_and_its_stand_in_down,
    delegate_cut_one_way,
    delegate_marooned_with_a_member,
    member_hears_only_a_stuttering_delegate,
    member_wakes_to_its_delegates_old_answer,
]
