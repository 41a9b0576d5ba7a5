"""Episodes in which a machine fails in part: its disk, one of its links, or one of its processes."""

import signal
import time
from contextlib import ExitStack

from ..record import ANSWERING, PROMPT, SAFE
from ..session import PATIENCE_S
from . import faults

SHORT_DISK_BYTES = 100 << 20
# Longer than a statement's timeout, and than any connection's.
OUTAGE_S = 15
# Longer than several attempts at a shuffle.
LINK_OUTAGE_S = 40


def failed_disk(stage, rng):
    """Every call on a disk fails, under a node that lives on. The others must make its copies."""
    (node,) = stage.aim(1, rng)
    stage.phase(ANSWERING, [node])
    stage.note("failed disk", [node])
    node.disk.cut_power()
    stage.await_copies(stage.cluster.others(node), "beside a failed disk")
    stage.expect_commit("beside a failed disk")
    node.kill()
    node.disk.replace_with_empty()
    node.start()


def stalled_disk(stage, rng):
    """Every write to a disk blocks, for longer than a client of another node may be kept waiting."""
    (node,) = stage.aim(1, rng)
    with stage.rush(stage.cluster.others(node)) as begin:
        stage.phase(ANSWERING, [node])
        stage.note("stalled disk", [node])
        with node.disk.stalled():
            begin()
            time.sleep(PATIENCE_S + 5)


def full_disk_beside_a_loss(stage, rng):
    """The copies of a lost node must go to disks that have room."""
    full, lost = stage.aim(2, rng)
    stage.phase(ANSWERING, [full, lost])
    with stage.inflict(faults.full_disk, full, rng), stage.inflict(faults.empty_disk, lost, rng):
        stage.await_copies(stage.cluster.others(lost), "beside a full disk")


def two_short_disks_through_a_restart(stage, rng):
    """Two voters have too little room to start again. The other three have to do without them."""
    cluster = stage.cluster
    short = rng.sample(cluster.voters(), 2)
    stage.phase(ANSWERING, short)
    stage.note("short disk", short)
    # The later times take the room of the ballast.
    for _ in range(3):
        for node in short:
            node.disk.leave_free(SHORT_DISK_BYTES)
        time.sleep(1)
    stage.phase(SAFE, cluster.nodes)
    with faults.all_down(cluster):
        pass
    if stage.await_catalog(cluster.others(*short)):
        stage.phase(ANSWERING, short)
        time.sleep(OUTAGE_S / 3)
    for node in short:
        node.disk.free()


def frozen_machine_is_power_cycled(stage, rng):
    """Its kernel accepts connections that nothing reads, and is then switched off without a reset."""
    (node,) = stage.aim(1, rng)
    stage.phase(PROMPT, [node])
    stage.note("frozen machine", [node])
    node.signal(signal.SIGSTOP)
    time.sleep(OUTAGE_S)
    with stage.inflict(faults.power_loss, node, rng):
        time.sleep(1)


def frozen_node_whose_voter_leads(stage, rng):
    """Two other voters restart meanwhile, one after the other, and have to be let back in."""
    leader, *followers = stage.cluster.voters()
    stage.phase(PROMPT, [leader])
    stage.note("frozen node", [leader])
    leader.signal_alone(signal.SIGSTOP)
    for node in rng.sample(followers, 2):
        time.sleep(OUTAGE_S)
        stage.phase(ANSWERING, [leader, node])
        with stage.inflict(faults.kill, node, rng):
            pass
    stage.expect_commit("with one node frozen")
    leader.signal_alone(signal.SIGCONT)


def cut_link_under_shuffles(stage, rng):
    """Two nodes cannot reach each other, and all others reach both."""
    cluster = stage.cluster
    one, other = stage.aim(2, rng)
    stage.phase(ANSWERING, [one, other])
    stage.note("cut link", [one, other])
    with stage.shuffling(cluster.others(one, other)):
        with cluster.network.cut([one], [other]), cluster.network.cut([other], [one]):
            time.sleep(LINK_OUTAGE_S)


def two_down_under_shuffles(stage, rng):
    _under_shuffles(stage, rng, PROMPT, rng.choices(faults.OUTAGES, k=2))


def two_ailing_under_shuffles(stage, rng):
    ailments = [faults.full_disk, faults.one_way_partition, faults.partial_partition]
    _under_shuffles(stage, rng, ANSWERING, rng.choices(ailments, k=2))


def _under_shuffles(stage, rng, duty, chosen):
    victims = stage.aim(len(chosen), rng)
    with stage.shuffling(stage.cluster.others(*victims)), ExitStack() as stack:
        stage.phase(duty, victims)
        for fault, victim in zip(chosen, victims):
            stack.enter_context(stage.inflict(fault, victim, rng))
        time.sleep(OUTAGE_S if duty == PROMPT else LINK_OUTAGE_S)


DECK = [
    failed_disk,
    stalled_disk,
    full_disk_beside_a_loss,
    two_short_disks_through_a_restart,
    frozen_machine_is_power_cycled,
    frozen_node_whose_voter_leads,
    cut_link_under_shuffles,
    two_down_under_shuffles,
    two_ailing_under_shuffles,
]
